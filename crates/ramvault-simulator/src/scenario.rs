//! Draws everything that distinguishes one seed's run: the system's shape, its tuning and its fault mix.
//!
//! Each seed enables only some faults (swarm testing), because a mix of all of them mostly keeps the
//! array unavailable and hides the schedules that need one fault many times.

use std::num::NonZeroU32;
use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::volume::{VolumeConfig, WriteRouting, compute_home_sector_count};
use ramvault_protocol::{Limits, MAX_WINDOW, MemberConfig, RefillMode, Slot, WriterConfig};

use super::adversary::Fault;
use super::cluster::{FaultRates, NetworkFaults};
use super::random::Random;
use super::{ClusterConfig, FIRST_RELEASE, MessageKind};

/// How many slots of an array the adversary may have down at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FaultLimit {
    /// At most loss_tolerance slots are down; check every invariant, and progress after the faults stop
    Parity,
    /// A majority of the slots stays up; check that the array recovers, with every sector that those can decode
    Majority,
    /// Any number of slots is down; check durability and progress only while a majority remains
    Unlimited,
}

/// What the simulated signers call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Level {
    /// Signers call one array's writer
    Array,
    /// Signers call a volume over several arrays
    Volume,
}

/// Some seeds spend all their faults on one part of the protocol, whose bugs need several at once.
#[derive(Clone, Copy)]
enum Focus {
    None,
    /// Competing ballots.
    Seals,
    /// Several signers, each of which owns only some arrays or does not know that it is fenced.
    Signers,
    /// Successors and standbys, under partitions that heal.
    Swaps,
}

#[derive(Clone, Debug)]
pub(super) struct VolumeShape {
    pub capacity: u64,
    pub home_count: usize,
    pub line_count: u32,
    pub config: VolumeConfig,
}

#[derive(Clone, Debug)]
pub(super) struct Scenario {
    pub fault_limit: FaultLimit,
    pub cluster: ClusterConfig,
    /// `None` is an array-level run.
    pub volume: Option<VolumeShape>,
    pub network: NetworkFaults,
    pub batch_probability: f64,
    pub fault_weights: Vec<(Fault, usize)>,
    /// The probability that an action is a fault and not a client operation.
    pub fault_probability: f64,
    /// The longest virtual time between two actions, and the longest life of a partition.
    pub max_pause: Duration,
    pub max_outage: Duration,
    /// The faults stop after this many actions or steps.
    pub action_count: usize,
    pub step_count: u64,
    /// Sector 0 is corrupted on any number of members. All other sectors must be unaffected.
    pub has_lost_sector: bool,
    /// After the faults, operations must first finish while up to `loss_tolerance` slots stay dead.
    pub has_final_outage: bool,
}

const fn from_millis(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

impl Scenario {
    /// An override leaves the other draws as they are.
    pub fn draw(random: &mut Random, level: Option<Level>, fault_limit: Option<FaultLimit>) -> Self {
        let level = level.unwrap_or(random.choose(&[Level::Array, Level::Array, Level::Volume]));
        let fault_limit = fault_limit.unwrap_or(random.choose(&[
            FaultLimit::Parity,
            FaultLimit::Parity,
            FaultLimit::Majority,
            FaultLimit::Unlimited,
        ]));
        let (mut geometry, cache_geometry) = draw_geometries(random, level);
        let mut limits = draw_limits(random);
        let volume = (level == Level::Volume).then(|| draw_volume_shape(random, limits));
        let sector_counts = match &volume {
            // A refill range has more than one sector from 32 sectors on.
            None if random.draw_bool(0.02) => vec![33],
            None => vec![random.choose(&[1, 2, 2, 3, 3, 4, 6])],
            Some(shape) => {
                let sector_count = compute_home_sector_count(shape.capacity, shape.home_count);
                let homes = std::iter::repeat_n(sector_count.expect("the shape is valid"), shape.home_count);
                homes.chain([shape.line_count]).collect()
            }
        };
        // With large shards, a dozen writes fill a message, so resends and catch-up come in parts.
        let has_large_shards = level == Level::Array && geometry.data_count() == 4 && random.draw_bool(0.05);
        if has_large_shards {
            geometry = create_geometry((4, geometry.slot_count() - 4, Geometry::MAX_SHARD_BYTES));
        }
        let sector_counts = if has_large_shards { vec![16] } else { sector_counts };
        // A member must hold the largest batch, which overwrites a whole array.
        limits.provisional_writes = limits.provisional_writes.max(sector_counts[0] as usize);
        let version_5_probability =
            if random.draw_bool(0.15) { random.choose(&[0.2, 0.5, 1.0]) } else { 0.0 };
        let slots = (0..Geometry::MAX_SLOTS as u8).map(Slot);
        let mut cluster = ClusterConfig {
            geometry,
            cache_geometry,
            sector_counts,
            import_source: None,
            member: draw_member_config(random, limits),
            writer: draw_writer_config(random, limits),
            version_5_slots: slots.filter(|_| random.draw_bool(version_5_probability)).collect(),
            version_5_writer_probability: if random.draw_bool(0.15) { 0.5 } else { 0.0 },
            initial_release: FIRST_RELEASE,
            requires_headers: true,
            seed: random.draw_seed(),
            has_domains: false,
            trace: None,
        };
        // Only record format 5 admits a writer of protocol version 5.
        let is_upgrade = version_5_probability > 0.0 || cluster.version_5_writer_probability > 0.0;
        cluster.initial_release += u32::from(is_upgrade);
        // No further draw, so that the other seeds keep their schedules.
        cluster.has_domains = cluster.seed.is_multiple_of(4);
        let has_lost_sector = level == Level::Array && random.draw_bool(0.05);
        let mut fault_weights: Vec<_> = Fault::COMMON
            .iter()
            .map(|&fault| (fault, fault.get_weight() * random.choose(&[0, 0, 1, 1, 4])))
            .collect();
        let mut max_outage = from_millis(random.choose(&[50, 500, 5000]));
        let (mut max_fault_probability, mut step_factor) = (1.0, 1);
        let mut network = draw_network_faults(random);
        let focus = match level {
            Level::Array => random.choose_weighted(&[
                (Focus::None, 14),
                (Focus::Seals, 4),
                (Focus::Signers, 2),
                (Focus::Swaps, 4),
            ]),
            Level::Volume => {
                random.choose_weighted(&[(Focus::None, 4), (Focus::Signers, 4), (Focus::Swaps, 1)])
            }
        };
        match focus {
            Some(Focus::Seals) => {
                use MessageKind::{Accept, Accepted, Attach, Level, Prepare, Record, Rejected};
                for kind in [Attach, Prepare, Level, Accept, Accepted, Rejected, Record] {
                    network.rates[kind as usize] = draw_rates(random, &[0.0, 0.3, 0.6]);
                }
                fault_weights = vec![
                    (Fault::ForkSigner, 3),
                    (Fault::AdvanceClock, 6),
                    (Fault::BlockKinds, 2),
                    (Fault::Isolate, 1),
                ];
            }
            Some(Focus::Signers) => {
                network = NetworkFaults { jitter: network.jitter, ..NetworkFaults::default() };
                fault_weights = vec![
                    (Fault::ForkSigner, 2),
                    (Fault::CrashSigner, random.draw_index(2)),
                    (Fault::BlockWriter, 6),
                ];
            }
            Some(Focus::Swaps) => {
                // An incumbent refuses its successor under a small spare limit.
                cluster.member.spare_limit = None;
                cluster.member.vacancy_timeout /= random.choose(&[1, 10, 100, 100]);
                cluster.member.probe_timeout /= random.choose(&[1, 10]);
                (cluster.member.max_refill_rate, max_outage) = (None, from_millis(5000));
                fault_weights = vec![
                    (Fault::Successor, random.choose(&[0, 1, 4])),
                    (Fault::Standby, random.choose(&[1, 2])),
                    (Fault::EndCandidate, random.draw_index(2)),
                    (Fault::Restart, random.draw_index(2)),
                    (Fault::Corrupt, random.draw_index(2)),
                    (Fault::ForkSigner, random.draw_index(2)),
                    (Fault::AdvanceClock, random.choose(&[0, 4])),
                    (Fault::BlockKinds, random.choose(&[0, 3])),
                ];
                // A swap takes several timeouts, and few faults leave it the time.
                (max_fault_probability, step_factor) = (random.choose(&[0.05, 0.3]), 3);
            }
            Some(Focus::None) | None => {}
        }
        fault_weights
            .extend([(Fault::Corrupt, 20), (Fault::RestoreCell, 10)].iter().filter(|_| has_lost_sector));
        if is_upgrade && random.draw_bool(0.5) {
            // A rolling upgrade finishes only among few other faults.
            fault_weights.push((Fault::RaiseMinRelease, 200));
            (cluster.member.max_refill_rate, step_factor) = (None, 4);
        }
        if fault_limit != FaultLimit::Parity {
            // From a few of all faults to most of them.
            let total: usize = fault_weights.iter().map(|(_, weight)| weight).sum();
            let weight = 1 + total / random.choose(&[1, 5, 20]);
            fault_weights.extend([
                (
                    Fault::LoseMembers,
                    weight * usize::from(fault_limit == FaultLimit::Majority || random.draw_bool(0.5)),
                ),
                (Fault::Recover, weight * random.choose(&[0, 1, 3])),
                (Fault::ReplayOrder, weight * random.draw_index(2)),
            ]);
            step_factor = step_factor.max(2);
        }
        Self {
            fault_limit,
            network,
            batch_probability: random.choose(&[0.0, 0.1, 0.7]),
            fault_weights,
            fault_probability: f64::min(random.choose(&[0.1, 0.3, 0.6]), max_fault_probability),
            max_pause: from_millis(random.choose(&[4, 40, 40, 400])),
            max_outage,
            action_count: random.choose(&[30, 80, 200]),
            step_count: 500 * step_factor * geometry.slot_count() as u64,
            has_lost_sector,
            has_final_outage: random.draw_bool(0.4),
            cluster,
            volume,
        }
    }
}

fn create_geometry((data_count, parity_count, shard_bytes): (usize, usize, usize)) -> Geometry {
    Geometry::new(data_count, parity_count, shard_bytes).expect("the geometry is valid")
}

/// Returns the geometry of the array or the homes, and that of a cache array with the same body.
/// Small ones reach each quorum's boundary far more often per step. Those with parity above half have no spares.
fn draw_geometries(random: &mut Random, level: Level) -> (Geometry, Option<Geometry>) {
    let choices: &[_] = match level {
        Level::Array => &[
            (((4, 1, 32), None), 6),
            (((4, 2, 32), None), 7),
            (((6, 2, 32), None), 2),
            (((10, 3, 32), None), 5),
            (((10, 5, 32), None), 1),
            (((3, 2, 64), None), 4),
            (((3, 4, 64), None), 2),
            (((3, 6, 64), None), 1),
            (((7, 6, 32), None), 3),
        ],
        Level::Volume => &[
            (((5, 1, 64), Some((3, 2, 160))), 16),
            (((4, 1, 32), Some((2, 4, 128))), 10),
            (((4, 2, 32), Some((2, 4, 128))), 10),
            (((10, 3, 32), Some((7, 6, 64))), 5),
            (((10, 5, 32), Some((5, 10, 96))), 1),
            (((3, 2, 64), None), 12),
            (((3, 4, 64), None), 6),
        ],
    };
    let (geometry, cache_geometry) = random.choose_weighted(choices).expect("the weights are positive");
    (create_geometry(geometry), cache_geometry.map(create_geometry))
}

/// Each cap is either small enough for a run of a few sectors to reach it, or has its production value.
fn draw_limits(random: &mut Random) -> Limits {
    let defaults = Limits::default();
    let small_probability = random.choose(&[0.0, 0.3, 0.8]);
    let mut draw = |small_values: &[usize], default| {
        if random.draw_bool(small_probability) { random.choose(small_values) } else { default }
    };
    Limits {
        provisional_writes: draw(&[8], defaults.provisional_writes),
        entry_runs: draw(&[0, 1, 2], defaults.entry_runs),
        spare_removal_step: draw(&[1, 2], defaults.spare_removal_step),
        min_spare_limit: draw(&[1], defaults.min_spare_limit as usize) as u64,
        fetch_sectors: draw(&[1, 1, 2, 3], defaults.fetch_sectors),
        min_range_count: draw(&[1, 2], defaults.min_range_count as usize) as u32,
        refill_gathers: draw(&[1, 2], defaults.refill_gathers as usize) as u32,
        decode_step_sectors: draw(&[1], defaults.decode_step_sectors),
        queued_requests: draw(&[1], defaults.queued_requests),
        candidates: draw(&[1], defaults.candidates),
        message_bytes: draw(&[1, 200], defaults.message_bytes),
        entry_writes: draw(&[1, 2], defaults.entry_writes),
        read_batches: draw(&[1, 2], defaults.read_batches),
        released_bodies: draw(&[0, 1], defaults.released_bodies),
        second_chances: draw(&[0, 1], defaults.second_chances),
        preload_sectors: draw(&[1, 2], defaults.preload_sectors),
    }
}

fn draw_member_config(random: &mut Random, limits: Limits) -> MemberConfig {
    // Short timeouts give more seals per step. The production values run in a share of the seeds.
    let defaults = MemberConfig::default();
    let divisor = random.choose(&[1, 4, 10]);
    let has_scrub = random.draw_bool(0.3);
    MemberConfig {
        retry_timeout: defaults.retry_timeout / divisor,
        probe_timeout: defaults.probe_timeout / divisor,
        proposal_stagger: random.choose(&[
            Duration::ZERO,
            defaults.proposal_stagger / divisor,
            defaults.proposal_stagger,
        ]),
        orphan_timeout: from_millis(random.choose(&[20, 100, 1000])),
        status_timeout: defaults.status_timeout / divisor,
        spare_timeout: random.choose(&[from_millis(50), defaults.spare_timeout]) / divisor,
        vacancy_timeout: defaults.vacancy_timeout / divisor,
        spare_limit: random.choose(&[None, None, Some(1), Some(2), Some(4)]),
        scrub_period: from_millis(if has_scrub { 300 } else { 4000 }),
        refill_mode: random.choose(&[RefillMode::Declustered, RefillMode::Declustered, RefillMode::Joiner]),
        refill_window: random.choose(&[1, 2, 32]),
        max_refill_rate: NonZeroU32::new(random.choose(&[0, 800, 40])),
        limits,
        ..defaults
    }
}

fn draw_writer_config(random: &mut Random, limits: Limits) -> WriterConfig {
    let defaults = WriterConfig::default();
    WriterConfig {
        window: random.choose(&[1, 3, 8, MAX_WINDOW]),
        tail_limit: random.choose(&[0, 0, 2, defaults.tail_limit]),
        late_member_margin: random.choose(&[0, 0, 1, 2, Geometry::MAX_SLOTS]),
        min_spare_delay: from_millis(random.choose(&[0, 1, 10, 10_000])),
        max_open_entries: random.choose(&[1, 2, usize::MAX, usize::MAX]),
        notice_delay: from_millis(random.choose(&[1, 10, 100])),
        stall_timeout: from_millis(random.choose(&[20, 100])),
        unreachable_timeout: from_millis(random.choose(&[200, 2000])),
        read_timeout: from_millis(random.choose(&[500, 5000])),
        limits,
        ..defaults
    }
}

fn draw_volume_shape(random: &mut Random, limits: Limits) -> VolumeShape {
    let defaults = VolumeConfig::default();
    let line_count = random.choose(&[5, 2, 3, 4, 6]);
    let routings = [
        WriteRouting::Automatic,
        WriteRouting::Automatic,
        WriteRouting::AlwaysCache,
        WriteRouting::AlwaysDirect,
    ];
    let config = VolumeConfig {
        operation_timeout: from_millis(random.choose(&[100, 1000, 5000])),
        max_open_operations: random
            .choose_weighted(&[(1, 1), (2, 1), (4, 1), (defaults.max_open_operations, 3)])
            .expect("the weights are positive"),
        max_open_writes: random.choose(&[4, defaults.max_open_writes]),
        max_open_confirmations: random.choose(&[1, defaults.max_open_confirmations]),
        max_open_line_reads: random.choose(&[1, defaults.max_open_line_reads]),
        read_cache_sectors: random.choose(&[0, 1, 2, 16]),
        keep_volume_in_memory: random.draw_bool(0.2),
        write_back_batch_sectors: random.choose(&[1, 2, 64]),
        write_routing: random.choose(&routings),
        direct_write_backlog: random.choose(&[1, 2, defaults.direct_write_backlog]),
        limits,
        ..defaults
    };
    VolumeShape {
        capacity: random.choose(&[3, 4, 6]),
        home_count: random.choose(&[1, 2, 2, 3]),
        line_count,
        config,
    }
}

fn draw_rates(random: &mut Random, levels: &[f64]) -> FaultRates {
    FaultRates { drop: random.choose(levels), delay: random.choose(levels), replay: random.choose(levels) }
}

fn draw_network_faults(random: &mut Random) -> NetworkFaults {
    let mut rates = [draw_rates(random, &[0.0, 0.0, 0.01, 0.05, 0.15]); MessageKind::ALL.len()];
    // A few kinds suffer far more, which stalls one protocol phase while the others continue.
    for _ in 0..random.draw_index(5) {
        rates[random.draw_index(rates.len())] = draw_rates(random, &[0.0, 0.3, 0.6]);
    }
    NetworkFaults {
        rates,
        jitter: Duration::from_micros(random.choose(&[0, 100, 2000])),
        max_delay: from_millis(random.choose(&[20, 300, 3000])),
    }
}
