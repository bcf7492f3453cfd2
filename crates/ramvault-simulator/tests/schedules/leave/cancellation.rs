//! A partition ends during a standby's swap, and the standby's host cancels it by an outdated status.

use ramvault_protocol::{PrefillKind, Role, SlotSet};
use ramvault_simulator::FIRST_RELEASE;

use super::request_leaves;
use crate::script::*;

/// Cancels with `margin` at every fourth step of the swap, and after it. Returns how many runs ended both enclaves.
fn count_lost_slots(margin: u8) -> usize {
    let mut lost_count = 0;
    for step_count in (0..2_000).step_by(4) {
        let mut script = Script::start();
        let (incumbent, peer) = (script.initial_members[0], script.initial_members[1]);
        script.isolate(&[incumbent]);
        let standby = script.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Standby);
        script.wait_until("the swap begins", |cluster| cluster.get_status(peer).is_sealed);
        let deadline = script.get_time() + SETTLING_TIME;
        (0..step_count).for_each(|_| _ = script.run_step(deadline));
        let has_swapped = script.get_status(standby).role == Role::Voter;
        script.heal();
        request_leaves(&mut script, &[standby], margin, SlotSet::default());
        lost_count += usize::from(!script.is_alive(incumbent) && !script.is_alive(standby));
        if has_swapped {
            return lost_count;
        }
    }
    panic!("the swap did not finish within 2,000 steps");
}

#[test]
fn a_cancellation_during_a_swap_leaves_the_slot_a_voter() {
    assert_eq!(count_lost_slots(u8::MAX), 0);
    assert!(count_lost_slots(2) > 0, "margin 2, which release 0.2.0 sends, did not reach the race");
}
