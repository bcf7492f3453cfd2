//! An array writer's tuning. No safety rule depends on any of these values.

use std::time::Duration;

use crate::Limits;

/// A member does not wait for the writer to fill a gap of more entries.
pub(crate) const DEFAULT_TAIL_LIMIT: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WriterConfig {
    /// The most uncommitted sector writes, between 1 and `MAX_WINDOW`.
    pub window: usize,
    /// The most committed sector writes that are kept for resending. Catch-up covers older ones.
    pub tail_limit: usize,
    /// How many more members may become late without delaying a commit. Each adds two spares to an entry, and the
    /// first five. A geometry without spares always allows `loss_tolerance` (`journal/commit-bytes.md`).
    pub late_member_margin: usize,
    /// The shortest time that a member may trail a write quorum before it is late, and others get spares for it.
    pub min_spare_delay: Duration,
    /// New writes wait, and so share an entry, while this many entries are uncommitted. A full entry never waits.
    /// Reads share a request in the same way. Writes also wait until they are `2 / max_open_entries` of the
    /// uncommitted bodies, or half, which spreads the entries over the round trip. A path that takes 3 ms or more
    /// without queues raises the limit for writes, up to fourfold.
    pub max_open_entries: usize,
    /// The longest that a commit waits for another message to carry it to the members. It waits at least half of that.
    pub notice_delay: Duration,
    /// The same for `stable`, which only frees spares. It is below the members' `status_timeout`.
    pub stable_notice_delay: Duration,
    /// The shortest timeout after which a read asks the remaining members too.
    pub min_hedge_timeout: Duration,
    /// The shortest timeout after which an unanswered message is repeated.
    pub min_retry_timeout: Duration,
    /// A member that is silent this long gets no entries until it answers again. It exceeds TCP's shortest
    /// retransmission timeout, because the member must fetch what it misses from its peers at six times the bytes.
    pub stall_timeout: Duration,
    /// A member that is silent this long does not count as reachable. An array with too few reachable
    /// voters for this long is reported as unavailable.
    pub unreachable_timeout: Duration,
    pub read_timeout: Duration,
    pub limits: Limits,
}

impl Default for WriterConfig {
    fn default() -> Self {
        Self {
            window: crate::MAX_WINDOW,
            tail_limit: DEFAULT_TAIL_LIMIT,
            late_member_margin: 2,
            min_spare_delay: Duration::from_millis(10),
            max_open_entries: usize::MAX,
            notice_delay: Duration::from_millis(10),
            stable_notice_delay: Duration::from_millis(350),
            min_hedge_timeout: Duration::from_millis(1),
            min_retry_timeout: Duration::from_millis(10),
            stall_timeout: Duration::from_millis(500),
            unreachable_timeout: Duration::from_secs(2),
            read_timeout: Duration::from_secs(5),
            limits: Limits::default(),
        }
    }
}
