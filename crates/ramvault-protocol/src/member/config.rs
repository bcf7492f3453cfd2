//! A member's tuning. The host supplies it, so no safety rule depends on any of these values.

use std::num::NonZeroU32;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::SetupError;
use crate::Limits;

const MIN_TIMER: Duration = Duration::from_millis(1);
const MAX_DURATION: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// Where a joiner's shards are decoded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RefillMode {
    /// Each range is decoded by one voter, once for all joiners.
    #[default]
    Declustered,
    /// The joiner pulls every input itself. It spares the voters the decoding, but moves `data_count`
    /// times the bytes through one link and one core, so it is off. Use it only for comparison
    /// (journal/refill.md).
    Joiner,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemberConfig {
    /// The first timeout of a request to a peer. Later attempts double it.
    pub retry_timeout: Duration,
    /// How long a proposer waits for a member before it may replace that member.
    pub probe_timeout: Duration,
    /// Slot `i` proposes `i` times this long after slot 0 would.
    pub proposal_stagger: Duration,
    /// How long the writer is silent before provisional entries are resolved without it.
    pub orphan_timeout: Duration,
    /// How long `stable` stays behind before members exchange their progress.
    pub status_timeout: Duration,
    /// How long an entry without spares may stay above `stable` before the member decodes its own. The
    /// writer usually supplies them much sooner, with a sixth of the bytes.
    pub spare_timeout: Duration,
    /// How long a slot leaves requests unanswered before it counts as silent, so that a standby may fill for it.
    pub vacancy_timeout: Duration,
    /// The spare count at which the writer must pause.
    /// `None` selects the default of [`MemoryPlan`](super::MemoryPlan), which keeps a spare for every sector.
    pub spare_limit: Option<u64>,
    /// The time for one pass of the scrub over the array, unless `min_scrub_interval` makes it longer.
    pub scrub_period: Duration,
    /// The shortest time between two ranges that one member scrubs.
    pub min_scrub_interval: Duration,
    pub refill_mode: RefillMode,
    /// The most ranges of 128 sectors that a joiner requests at a time. It requests fewer while replies queue.
    pub refill_window: u32,
    /// A fixed limit in sectors per second, instead of the host's repair budget. It keeps a refill's traffic
    /// below a known figure, and is off because it prolongs the time at reduced redundancy. Set it for a link
    /// that other services need (journal/repair-budget.md).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_refill_rate: Option<NonZeroU32>,
    /// Not serialized, so the host cannot set them.
    #[serde(skip)]
    pub limits: Limits,
}

impl Default for MemberConfig {
    fn default() -> Self {
        Self {
            retry_timeout: Duration::from_millis(20),
            probe_timeout: Duration::from_millis(40),
            proposal_stagger: Duration::from_millis(3),
            orphan_timeout: Duration::from_secs(1),
            status_timeout: Duration::from_millis(500),
            spare_timeout: Duration::from_secs(2),
            vacancy_timeout: Duration::from_millis(500),
            spare_limit: None,
            scrub_period: Duration::from_secs(15 * 60),
            min_scrub_interval: Duration::from_millis(100),
            refill_mode: RefillMode::default(),
            refill_window: 192,
            max_refill_rate: None,
            limits: Limits::default(),
        }
    }
}

impl MemberConfig {
    /// Refuses a duration that would overflow a deadline, or a timer that would never let the member sleep.
    pub(super) fn validate(&self) -> Result<(), SetupError> {
        let durations = [
            ("retry_timeout", self.retry_timeout, MIN_TIMER),
            ("probe_timeout", self.probe_timeout, Duration::ZERO),
            ("proposal_stagger", self.proposal_stagger, Duration::ZERO),
            ("orphan_timeout", self.orphan_timeout, MIN_TIMER),
            ("status_timeout", self.status_timeout, MIN_TIMER),
            ("spare_timeout", self.spare_timeout, Duration::ZERO),
            ("vacancy_timeout", self.vacancy_timeout, Duration::ZERO),
            ("scrub_period", self.scrub_period, Duration::ZERO),
            ("min_scrub_interval", self.min_scrub_interval, MIN_TIMER),
        ];
        match durations.into_iter().find(|(_, actual, min)| !(*min..=MAX_DURATION).contains(actual)) {
            Some((name, actual, min)) => {
                Err(SetupError::DurationOutOfRange { name, actual, min, max: MAX_DURATION })
            }
            None => Ok(()),
        }
    }
}
