//! Open bugs beside members of released versions, which lack a message or a field. Each schedule runs first with the
//! current version, which must pass.

use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::volume::{VolumeConfig, VolumeState};
use ramvault_protocol::{Message, PROTOCOL_VERSION, SlotSet};
use ramvault_simulator::{Envelope, MessageKind};

use crate::old_sessions::deliver_held_in_version;
use crate::script::{SETTLING_TIME, SLOT_COUNT, Script, match_kind};
use crate::scripted_signer::{CACHE_ARRAY, Signer, start_volume_cluster};

const RELEASE_4_PROTOCOL_VERSION: u16 = 6;
const STEP: Duration = Duration::from_millis(1);

/// Returns whether the attach with which a closing signer offers its copies fences an owner that is cut off.
fn is_cut_off_owner_fenced(version: u16) -> bool {
    let mut cluster = start_volume_cluster();
    let owner = Signer::attach(&mut cluster);
    cluster.isolate(&owner.get_writers());
    for member in [0, CACHE_ARRAY].map(|array| cluster.get_members(array)).concat() {
        cluster.set_owner_connected(member, false);
    }
    let mut closer = Signer::begin_attach(&mut cluster, VolumeConfig::default());
    let (layout, writers) = (closer.volume.get_layout().clone(), closer.get_writers());
    closer.volume = VolumeState::new_detach_standby(layout, VolumeConfig::default(), Some(0), Duration::ZERO);
    cluster.hold_messages(move |envelope| writers.contains(&envelope.to));
    for step in 0..2_000 {
        closer.volume.handle_timeout(STEP * step);
        closer.run_until(&mut cluster, STEP, |_| false);
        deliver_held_in_version(&mut cluster, version, |_| true);
    }
    cluster.get_record(CACHE_ARRAY).get_epoch() > 1
}

/// See `journal/bugs/closing-signer-fences-a-cut-off-successor.md`.
#[test]
#[should_panic(expected = "the successor is fenced")]
fn a_closing_signer_spares_a_cut_off_successor_beside_members_of_version_6() {
    assert!(!is_cut_off_owner_fenced(PROTOCOL_VERSION), "the current version fails too");
    assert!(!is_cut_off_owner_fenced(RELEASE_4_PROTOCOL_VERSION), "the successor is fenced");
}

/// Replaces all members after the owner has closed. Returns how many of the new ones know that, as `down` requires.
fn count_detach_notices_after_upgrade(old_version: u16) -> usize {
    let mut script = Script::start();
    let (writer, old_members) = (script.writer, script.initial_members.clone());
    let message = Message { segment: script.get_record(0).segment, body: Body::OwnerHasDetached };
    for &member in &old_members {
        script.deliver(Envelope { from: writer, to: member, message: message.clone() });
        assert!(script.get_status(member).has_owner_detached);
    }
    script.kill(writer);
    script.drop_messages(move |envelope| {
        old_members.contains(&envelope.from) && envelope.clone().convert_to_version(old_version).is_none()
    });
    let new_members = Vec::from_iter((0..SLOT_COUNT).map(|slot| script.cycle_member(slot)));
    script.run_for(SETTLING_TIME);
    new_members.into_iter().filter(|&member| script.get_status(member).has_owner_detached).count()
}

/// See `journal/bugs/down-needed-force-after-an-upgrade.md`.
#[test]
#[should_panic(expected = "the new members lack the detach notice")]
fn the_successors_of_members_of_version_6_know_that_the_volume_is_closed() {
    assert_eq!(count_detach_notices_after_upgrade(PROTOCOL_VERSION), SLOT_COUNT);
    let notice_count = count_detach_notices_after_upgrade(RELEASE_4_PROTOCOL_VERSION);
    assert_eq!(notice_count, SLOT_COUNT, "the new members lack the detach notice");
}

/// Returns whether a member leaves although the owner has sessions with only it and 9 others.
fn does_member_leave_owners_quorum(version: u16) -> bool {
    let mut script = Script::start();
    let members = script.initial_members.clone();
    members[1..4].iter().for_each(|&member| script.set_owner_connected(member, false));
    script.hold_messages(match_kind(MessageKind::ProbeReply));
    for step in 0..8_000 {
        if step % 1_000 == 0 {
            script.request_leave(members[0], 0, SlotSet::default());
        }
        script.run_for(STEP);
        deliver_held_in_version(&mut script, version, |_| true);
    }
    !script.is_alive(members[0])
}

/// See `journal/bugs/drain-counted-voters-without-the-signer.md`.
#[test]
#[should_panic(expected = "the owner has lost its quorum")]
fn a_voter_of_version_6_without_the_owners_session_counts_as_down() {
    assert!(!does_member_leave_owners_quorum(PROTOCOL_VERSION), "the current version fails too");
    assert!(!does_member_leave_owners_quorum(RELEASE_4_PROTOCOL_VERSION), "the owner has lost its quorum");
}
