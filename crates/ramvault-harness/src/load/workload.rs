//! What to request, and when.

use std::str::FromStr;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Trace;

/// One of this many consecutive sectors is hot.
const HOT_BLOCK_LENGTH: u64 = 100;
const HOT_REQUEST_PROBABILITY: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OperationKind {
    Read,
    Write,
    /// A read, then a write that is conditional on the version read.
    Update,
    Discard,
    /// An update through `update_many`.
    UpdateMany,
    /// Moves an amount from the sector to one hot wallet, atomically.
    Transfer,
}

impl FromStr for OperationKind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.to_ascii_lowercase().as_str() {
            "read" => Ok(Self::Read),
            "write" => Ok(Self::Write),
            "update" => Ok(Self::Update),
            "discard" => Ok(Self::Discard),
            _ => Err("expected read, write, update or discard".to_owned()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub kind: OperationKind,
    pub sector: u64,
}

/// How a synthetic workload selects sectors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Distribution {
    /// 90% of requests on 1% of the sectors, which are scattered over the range and the same for every seed.
    #[default]
    Hot,
    Uniform,
    /// Each generator thread scans upward from its own offset, and wraps around.
    Sequential,
}

impl FromStr for Distribution {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.to_ascii_lowercase().as_str() {
            "hot" => Ok(Self::Hot),
            "uniform" => Ok(Self::Uniform),
            "sequential" => Ok(Self::Sequential),
            _ => Err("expected hot, uniform or sequential".to_owned()),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Workload {
    Synthetic {
        kind: OperationKind,
        distribution: Distribution,
        /// Requests select from sectors `0..sector_count`, which must not be empty.
        sector_count: u64,
        /// The mean of Poisson arrivals per second, or 0 for a closed loop.
        rate: u64,
        duration: Duration,
        seed: u64,
    },
    Trace {
        trace: Trace,
        /// Ignore the trace's times.
        is_closed_loop: bool,
    },
}

/// One thread's requests, each with its start time as an offset into the run.
pub(super) type Schedule<'a> = Box<dyn Iterator<Item = (Duration, Request)> + Send + 'a>;

impl Workload {
    pub fn is_closed_loop(&self) -> bool {
        match self {
            Self::Synthetic { rate, .. } => *rate == 0,
            Self::Trace { is_closed_loop, .. } => *is_closed_loop,
        }
    }

    /// The time over which requests start, or `None` if that depends on the target's speed.
    pub fn get_duration(&self) -> Option<Duration> {
        match self {
            Self::Synthetic { duration, .. } => Some(*duration),
            Self::Trace { trace, is_closed_loop } => (!is_closed_loop).then(|| trace.get_duration()),
        }
    }

    pub fn has_kind(&self, expected: OperationKind) -> bool {
        match self {
            Self::Synthetic { kind, .. } => *kind == expected,
            Self::Trace { trace, .. } => trace.rows().iter().any(|(_, request)| request.kind == expected),
        }
    }

    /// The highest rate that the workload offers per second, or `None` for a closed loop.
    pub(super) fn get_peak_rate(&self) -> Option<u64> {
        (!self.is_closed_loop()).then(|| match self {
            Self::Synthetic { rate, .. } => *rate,
            Self::Trace { trace, .. } => trace.get_peak_rate(),
        })
    }

    /// Returns the share of one thread. The sum of independent Poisson processes is a Poisson process.
    pub(super) fn create_schedule(&self, thread_index: u64, thread_count: u64) -> Schedule<'_> {
        match *self {
            Self::Synthetic { kind, distribution, sector_count, rate, duration, seed } => {
                let mut random = ChaCha8Rng::seed_from_u64(seed);
                random.set_stream(thread_index);
                let mean_interval_s = if rate == 0 { 0.0 } else { thread_count as f64 / rate as f64 };
                let mut time_s = 0.0;
                let mut scan_position = sector_count / thread_count * thread_index;
                Box::new(std::iter::from_fn(move || {
                    time_s -= mean_interval_s * (1.0 - random.random::<f64>()).ln();
                    let sector = match distribution {
                        Distribution::Hot => select_hot_sector(&mut random, sector_count),
                        Distribution::Uniform => random.random_range(0..sector_count),
                        Distribution::Sequential => {
                            scan_position += 1;
                            (scan_position - 1) % sector_count
                        }
                    };
                    let time = Duration::from_secs_f64(time_s);
                    (time < duration).then_some((time, Request { kind, sector }))
                }))
            }
            // Partitioning by sector keeps the order of the requests for each sector.
            Self::Trace { ref trace, .. } => Box::new(
                trace
                    .rows()
                    .iter()
                    .copied()
                    .filter(move |(_, row)| row.sector % thread_count == thread_index),
            ),
        }
    }
}

fn select_hot_sector(random: &mut ChaCha8Rng, sector_count: u64) -> u64 {
    if sector_count == 1 || random.random_bool(HOT_REQUEST_PROBABILITY) {
        return find_hot_sector(
            random.random_range(0..sector_count.div_ceil(HOT_BLOCK_LENGTH)),
            sector_count,
        );
    }
    loop {
        let sector = random.random_range(0..sector_count);
        if sector != find_hot_sector(sector / HOT_BLOCK_LENGTH, sector_count) {
            return sector;
        }
    }
}

/// The offset varies by block, so that no stride favors some homes. A contiguous hot set would be loaded early by the
/// signer's background load, and so hide a cold start's latency.
fn find_hot_sector(block: u64, sector_count: u64) -> u64 {
    let first_sector = block * HOT_BLOCK_LENGTH;
    let hash = block.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    first_sector + hash % HOT_BLOCK_LENGTH.min(sector_count - first_sector)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_workload(distribution: Distribution, sector_count: u64) -> Workload {
        let duration = Duration::from_secs(5);
        Workload::Synthetic {
            kind: OperationKind::Write,
            distribution,
            sector_count,
            rate: 20_000,
            duration,
            seed: 1,
        }
    }

    #[test]
    fn threads_together_offer_poisson_arrivals_at_the_rate() {
        let workload = create_workload(Distribution::Uniform, 1000);
        let mut times: Vec<_> =
            (0..4).flat_map(|index| workload.create_schedule(index, 4)).map(|row| row.0).collect();
        times.sort();
        assert!((99_000..101_000).contains(&times.len()), "{} requests", times.len());
        // An exponential interval exceeds its mean with probability 1/e.
        let long_count =
            times.windows(2).filter(|pair| pair[1] - pair[0] > Duration::from_micros(50)).count();
        assert!((36_000..37_600).contains(&long_count), "{long_count} intervals over the mean");
    }

    #[test]
    fn hot_distribution_puts_90_percent_on_a_scattered_1_percent() {
        let workload = create_workload(Distribution::Hot, 100_000);
        let mut counts = vec![0; 100_000];
        workload.create_schedule(0, 1).for_each(|row| counts[row.1.sector as usize] += 1);
        let hot_sectors = Vec::from_iter((0..counts.len()).filter(|&sector| counts[sector] >= 30));
        let hot_fraction = f64::from(hot_sectors.iter().map(|&sector| counts[sector]).sum::<u32>())
            / f64::from(counts.iter().sum::<u32>());
        assert!((0.895..0.905).contains(&hot_fraction), "hot fraction {hot_fraction}");
        assert!(hot_sectors.iter().map(|sector| sector / 100).eq(0..1000), "expected one in each block");
    }

    #[test]
    fn every_distribution_supports_a_single_sector() {
        for distribution in [Distribution::Hot, Distribution::Uniform, Distribution::Sequential] {
            assert!(create_workload(distribution, 1).create_schedule(1, 2).all(|row| row.1.sector == 0));
        }
    }

    #[test]
    fn sequential_distribution_wraps_around() {
        let workload = create_workload(Distribution::Sequential, 4);
        let sectors: Vec<_> = workload.create_schedule(1, 2).take(5).map(|row| row.1.sector).collect();
        assert_eq!(sectors, [2, 3, 0, 1, 2]);
    }
}
