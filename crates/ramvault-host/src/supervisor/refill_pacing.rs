//! Slows refills when many start on one machine at once (`journal/refill-pacing.md`).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ramvault_protocol::MemberConfig;

/// Exits within this time count as one event.
const EXIT_WINDOW: Duration = Duration::from_secs(4);
/// The joiners of one array share the decoding, and an array tolerates this many.
const JOINERS_PER_ARRAY: usize = 3;
/// Refills of this many arrays or fewer keep their configured pace.
const MAX_UNPACED_ARRAY_COUNT: usize = 4;
/// For all refills together. It takes about a fifth of the machine.
const SECTORS_PER_CORE_PER_S: usize = 5_000;
const MIN_SECTORS_PER_S: usize = 100_000;

#[derive(Default)]
pub(super) struct RefillPacing {
    exit_times: VecDeque<Instant>,
}

impl RefillPacing {
    pub fn record_exit(&mut self, now: Instant) {
        while self.exit_times.pop_front_if(|time| now > *time + EXIT_WINDOW).is_some() {}
        self.exit_times.push_back(now);
    }

    /// Limits the refill rate in `config` to one array's share of the machine.
    pub fn limit_refill_rate(
        &self,
        now: Instant,
        core_count: usize,
        sector_count: u32,
        config: &mut MemberConfig,
    ) {
        let exit_count = self.exit_times.iter().filter(|&&time| now <= time + EXIT_WINDOW).count();
        let array_count = exit_count.div_ceil(JOINERS_PER_ARRAY);
        if array_count > MAX_UNPACED_ARRAY_COUNT {
            let sectors_per_s =
                ((SECTORS_PER_CORE_PER_S * core_count).max(MIN_SECTORS_PER_S) / array_count).max(1) as u32;
            config.min_refill_rate = config.min_refill_rate.min(sectors_per_s);
            config.refill_duration =
                config.refill_duration.max(Duration::from_secs(sector_count.into()) / sectors_per_s);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_recent_exits_slow_a_refill() {
        let start = Instant::now();
        let get_config = |exit_count, elapsed_s| {
            let (mut pacing, mut config) = (RefillPacing::default(), MemberConfig::default());
            (0..exit_count).for_each(|_| pacing.record_exit(start));
            pacing.limit_refill_rate(start + Duration::from_secs(elapsed_s), 32, 50_000, &mut config);
            config
        };
        assert_eq!(get_config(12, 0), MemberConfig::default());
        assert_eq!(get_config(192, 5), MemberConfig::default());
        let config = get_config(192, 1);
        assert_eq!((config.min_refill_rate, config.refill_duration), (2_500, Duration::from_secs(20)));
    }
}
