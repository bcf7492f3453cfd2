//! The rules that depend on a member's sessions or on its host's reports.

use std::time::Duration;

use ramvault_protocol::{PrefillKind, Role};
use ramvault_simulator::MessageKind;

use crate::script::*;

#[test]
fn a_member_that_was_replaced_in_an_idle_array_learns_that_from_a_new_session() {
    let mut script = Script::start();
    let initial_member = script.initial_members[0];
    let writer = script.writer;
    script.kill(writer);
    script.run_for(SETTLING_TIME);
    // Its scrub would tell it too.
    script.set_clock_frozen(initial_member, true);
    let partition = script.isolate(&[initial_member]);
    let joiner = script.start_member(0, 0);
    script.wait_until_role(joiner, Role::Voter);
    script.run_for(SETTLING_TIME);
    script.remove_rule(partition);
    script.run_for(SETTLING_TIME);
    assert!(script.is_alive(initial_member));
    script.reconnect_slot(initial_member, 1);
    script.run_for(SETTLING_TIME);
    assert!(!script.is_alive(initial_member), "the replaced member still runs");
}

#[test]
fn a_successor_does_not_tell_a_signer_that_its_incumbents_slot_is_blank() {
    for is_successor in [false, true] {
        let mut script = Script::start();
        let node = if is_successor { script.start_successor(0, 0, 0) } else { script.start_member(0, 0) };
        script.set_route(0, 0, node);
        script.drop_messages(|envelope| envelope.get_kind() == MessageKind::Join);
        script.hold_messages(|envelope| envelope.get_kind() == MessageKind::Blank);
        script.run_for(SETTLING_TIME);
        // A signer uses a slot's address only while its member is silent.
        let initial_member = script.initial_members[0];
        script.isolate(&[initial_member]);
        script.begin_attach(0);
        script.run_for(Duration::from_secs(2));
        assert_eq!(script.iter_held().any(|envelope| envelope.from == node), !is_successor);
    }
}

#[test]
fn a_report_of_a_restarted_daemon_does_not_revive_the_incumbent() {
    let mut script = Script::start();
    let initial_member = script.initial_members[0];
    script.kill(initial_member);
    let joiner = script.start_member(0, 0);
    script.drop_messages(|envelope| envelope.get_kind() == MessageKind::Join);
    script.run_for(SETTLING_TIME);
    for dead_members in [&[initial_member][..], &[]] {
        script.set_dead_members(joiner, dead_members, PrefillKind::Successor);
        assert_eq!(script.get_status(joiner).role, Role::Blank);
    }
}
