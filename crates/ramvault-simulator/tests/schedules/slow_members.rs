//! What the voters report to their hosts about a member that is slow.

use std::collections::VecDeque;
use std::time::Duration;

use ramvault_protocol::Slot;

use crate::script::{SLOT_COUNT, Script, V2};

const STEP: Duration = Duration::from_millis(100);
const STEPS_PER_SECOND: u32 = 10;
const GRACE_SECONDS: u32 = 30;
const SECTOR_COUNT: u32 = 256;
const MAX_QUEUED_MESSAGES: usize = 200;

/// The member handles one message per step, and about five arrive. Open: a controller starts a standby once most slots
/// have reported a member as stalled for the grace period (`journal/scaling.md`).
#[test]
#[should_panic(expected = "the slow member gets a standby")]
fn a_slow_member_that_keeps_handling_messages_gets_no_standby() {
    let mut script = Script::start_with(|config| {
        (config.sector_counts, config.writer.tail_limit) = (vec![SECTOR_COUNT], 0)
    });
    let (writer, members) = (script.writer, script.initial_members.clone());
    let slow_member = members[0];
    script.hold_messages(move |envelope| envelope.to == slow_member);
    let (mut queue, mut stalled_seconds) = (VecDeque::new(), 0);
    for step in 1..=3 * GRACE_SECONDS * STEPS_PER_SECOND {
        script.begin_write(writer, step % SECTOR_COUNT, V2);
        script.run_for(STEP);
        queue.extend(script.take_held(|_| true));
        queue.truncate(MAX_QUEUED_MESSAGES);
        script.deliver(queue.pop_front().unwrap());
        if step % STEPS_PER_SECOND == 0 {
            let reporters =
                members.iter().filter(|&&member| script.get_status(member).stalled_slots.contains(Slot(0)));
            stalled_seconds = if reporters.count() > SLOT_COUNT / 2 { stalled_seconds + 1 } else { 0 };
            assert!(stalled_seconds <= GRACE_SECONDS, "the slow member gets a standby");
        }
    }
}
