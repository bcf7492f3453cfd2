//! During a move, the slot's member is still on its old host while the layout's host fills the successor.

use super::SlotStatus;
use super::standby::Answers;
use crate::{SlotId, SuccessorStatus};

/// Returns the answer of a voter that waits for its successor, unless `answer` is from a listed member.
pub(super) fn prefer_incumbent(
    answers: &mut Answers,
    id: SlotId,
    layout_host: &str,
    answer: Option<SlotStatus>,
) -> Option<SlotStatus> {
    let is_member = answer.as_ref().is_some_and(|answer| answer.has_answered() && !answer.report.is_blank);
    let others = answers.range((id, String::new())..).take_while(|((other, _), _)| *other == id);
    let incumbent =
        others.filter(|_| !is_member).find(|(_, other)| other.is_voter() && other.get_successor().is_some());
    let Some(mut incumbent) = incumbent.map(|(key, _)| key.clone()).and_then(|key| answers.remove(&key))
    else {
        return answer;
    };
    if let Some((leave, answer)) =
        incumbent.pending_leave.as_mut().zip(answer.filter(|answer| answer.host == layout_host))
    {
        let (pid, refill_progress, crash_loop_cause) =
            (answer.pid, answer.report.refill_progress, answer.crash_loop_cause);
        leave.successor = Some(SuccessorStatus { pid, refill_progress, crash_loop_cause });
    }
    Some(incumbent)
}
