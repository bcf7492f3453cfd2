//! Retry timing.

use std::time::Duration;

use crate::Timestamp;

/// No retry waits longer, so recovery starts within this time after any outage.
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Doubles `timeout` for each earlier attempt.
pub(crate) fn compute_backoff(timeout: Duration, attempt_count: u32) -> Duration {
    timeout.saturating_mul(1 << attempt_count.min(16)).min(MAX_BACKOFF.max(timeout))
}

pub(crate) fn is_due(deadline: Option<Timestamp>, now: Timestamp) -> bool {
    deadline.is_some_and(|deadline| deadline <= now)
}

pub(crate) fn find_earliest(deadlines: impl IntoIterator<Item = Option<Timestamp>>) -> Option<Timestamp> {
    deadlines.into_iter().flatten().min()
}
