//! Seeded schedules of operations, delays, timeouts, crashes and competing signers.
//!
//! `RAMVAULT_VOLUME_SEEDS=1000000` runs a longer sweep.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use ramvault_protocol::volume::{
    InvalidArgument, Operation, Outcome, Overload, SectorContent, SectorValue, SectorWrite, UnknownCause,
    UpdateDecision, VolumeConfig, VolumeError, VolumeStatus, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{ArrayEvent, Limits, ReadError};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::{OperationResult, parse_plaintext};
use crate::model::{ModelArray, UNAVAILABILITY};
use crate::simulation::Simulation;

const STEP_COUNT: usize = 1_200;

struct Schedule {
    simulation: Simulation,
    random: ChaCha8Rng,
    has_faults: bool,
    /// Whether arrays also lose bodies in majority seals, and have cells without a header.
    has_losses: bool,
    /// A crashed signer gets no input, but its commands can still execute.
    live_signers: Vec<usize>,
    /// An array that currently executes and delivers nothing.
    stalled_array: Option<usize>,
    /// Each array and index that has ever been corrupt, or has lost its body.
    damaged_cells: BTreeSet<(usize, u32)>,
}

impl Schedule {
    fn new(seed: u64, has_faults: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let routings = [WriteRouting::Automatic, WriteRouting::AlwaysCache, WriteRouting::AlwaysDirect];
        let mut config = VolumeConfig {
            max_open_confirmations: random.random_range(1..4),
            max_open_line_reads: random.random_range(1..4),
            read_cache_sectors: *[0, 0, 2, 16].choose(&mut random).unwrap(),
            write_back_batch_sectors: random.random_range(1..4),
            write_routing: *routings.choose(&mut random).unwrap(),
            direct_write_backlog: random.random_range(1..6),
            keep_volume_in_memory: random.random_bool(0.2),
            limits: Limits {
                entry_writes: *[1, 2, 64].choose(&mut random).unwrap(),
                preload_sectors: random.random_range(1..4),
                ..Limits::default()
            },
            ..VolumeConfig::default()
        };
        if has_faults {
            config.operation_timeout = Duration::from_millis(*[100, 5_000].choose(&mut random).unwrap());
            config.max_open_operations = *[4, 1_000].choose(&mut random).unwrap();
            config.max_open_writes = *[3, 1_000].choose(&mut random).unwrap();
        }
        let line_count = random.random_range(1..8);
        let mut simulation =
            Simulation::new(random.random_range(2..8), random.random_range(1..4), line_count, config);
        simulation.arrays.iter_mut().for_each(|array| array.can_scan_labels = seed.is_multiple_of(2));
        let live_signers = vec![simulation.start_signer()];
        Self {
            simulation,
            random,
            has_faults,
            has_losses: false,
            live_signers,
            stalled_array: None,
            damaged_cells: BTreeSet::new(),
        }
    }

    fn run_step(&mut self) {
        let signer = *self.live_signers.choose(&mut self.random).unwrap();
        match self.random.random_range(0..1_000) {
            0..90 => self.submit_operation(signer),
            90..140 => self.decide_update(),
            140..160 => {
                self.simulation.advance_time(signer, Duration::from_millis(self.random.random_range(0..30)))
            }
            160..165 => {
                let array = self.random.random_range(0..self.simulation.arrays.len());
                self.stalled_array = self.random.random_bool(0.4).then_some(array);
            }
            165..180 if self.has_faults => self.inject_fault(signer),
            180..186 if self.has_losses => self.inject_loss(signer),
            186 if self.has_faults => self.simulation.signers[signer].state.stop_keeping_volume(),
            _ => self.step_connection(signer),
        }
    }

    fn step_connection(&mut self, live_signer: usize) {
        let any_signer = self.random.random_range(0..self.simulation.signers.len());
        let signer = if self.random.random_bool(0.9) { live_signer } else { any_signer };
        let array = self.random.random_range(0..self.simulation.arrays.len());
        if self.stalled_array == Some(array) {
            return;
        }
        let connection = &mut self.simulation.signers[signer].connections[array];
        let command = match self.random.random_range(0..4) {
            0 => connection.ordered_commands.pop_front(),
            1 => remove_random(&mut connection.unordered_commands, &mut self.random),
            _ => {
                if self.live_signers.contains(&signer)
                    && let Some(event) = remove_random(&mut connection.events, &mut self.random)
                {
                    self.simulation.deliver_event(signer, array, event);
                }
                None
            }
        };
        if let Some(command) = command {
            self.simulation.execute_command(signer, array, command);
        }
    }

    fn inject_fault(&mut self, signer: usize) {
        let array = self.random.random_range(0..self.simulation.arrays.len());
        match self.random.random_range(0..20) {
            0..4 => {
                let is_crash = self.random.random_bool(0.5);
                self.simulation.signers[signer].has_crashed = is_crash;
                let signers = &self.simulation.signers;
                self.live_signers.retain(|&other| {
                    let has_failed = matches!(signers[other].state.get_status(), VolumeStatus::Failed(_));
                    !(has_failed || (is_crash && other == signer))
                });
                self.simulation.updates.retain(|update| self.live_signers.contains(&update.signer));
                self.live_signers.push(self.simulation.start_signer());
            }
            4 => self.simulation.deliver_event(signer, array, ArrayEvent::Availability(Err(*UNAVAILABILITY))),
            5..7 => {
                let index = self.random.random_range(0..self.simulation.arrays[array].cells.len() as u32);
                let errors = [ReadError::Corrupt, ReadError::Unavailable(*UNAVAILABILITY)];
                let ModelArray { read_fault, body_fault, .. } = &mut self.simulation.arrays[array];
                let fault = if self.random.random_bool(0.5) { read_fault } else { body_fault };
                *fault = Some((index, *errors.choose(&mut self.random).unwrap()));
                self.damaged_cells
                    .extend((*fault == Some((index, ReadError::Corrupt))).then_some((array, index)));
            }
            _ => {
                self.simulation.arrays[array].clear_faults();
                self.simulation.deliver_event(signer, array, ArrayEvent::Availability(Ok(())));
            }
        }
    }

    fn inject_loss(&mut self, signer: usize) {
        let array = self.random.random_range(0..self.simulation.arrays.len());
        let cell_count = self.simulation.arrays[array].cells.len() as u32;
        let indexes = Vec::from_iter((0..cell_count).filter(|_| self.random.random_bool(0.6)));
        match self.random.random_range(0..5) {
            0 => {
                self.simulation.arrays[array].headerless_cells.extend(indexes);
                self.simulation.report_headerless_sectors(signer, array);
            }
            1 => self.simulation.deliver_event(signer, array, ArrayEvent::Availability(Err(*UNAVAILABILITY))),
            _ => {
                self.damaged_cells.extend(indexes.iter().map(|&index| (array, index)));
                self.simulation.seal_array(signer, array, self.random.random_range(0..4), indexes);
                self.simulation.deliver_event(signer, array, ArrayEvent::Availability(Ok(())));
                self.simulation.submit(signer, Operation::FindDamagedSectors { first_sector: 0 });
            }
        }
    }

    /// Usually the current version; otherwise a neighbor, which is stale or still uncommitted.
    fn choose_version(&mut self, sector: u64) -> VolumeVersion {
        let version = self.simulation.checker.get_current_value(sector).version;
        let offset = *[0, 0, 0, -1, 1, 2].choose(&mut self.random).unwrap();
        VolumeVersion { counter: version.counter.saturating_add_signed(offset), ..version }
    }

    fn create_write(&mut self, sector: u64) -> SectorWrite {
        let expected_version = self.random.random_bool(0.4).then(|| self.choose_version(sector));
        let body = self.random.random_bool(0.85).then(|| self.simulation.create_body());
        SectorWrite { sector, body, expected_version }
    }

    fn submit_operation(&mut self, signer: usize) {
        let mut sectors: Vec<u64> = (0..self.simulation.layout.capacity()).collect();
        sectors.shuffle(&mut self.random);
        let sector = sectors[0];
        let has_deadline = self.has_faults && self.random.random_bool(0.1);
        self.simulation.next_deadline = has_deadline
            .then(|| self.simulation.now + Duration::from_millis(self.random.random_range(1..200)));
        let operation = match self.random.random_range(0..14) {
            0..3 => Operation::Read { sector },
            3..5 => Operation::Write(self.create_write(sector)),
            5 => Operation::WriteCold(self.create_write(sector)),
            6..8 => {
                sectors.truncate(self.random.random_range(2..4));
                Operation::WriteBatch(sectors.iter().map(|&sector| self.create_write(sector)).collect())
            }
            8 => Operation::WaitErased { sector, version: self.choose_version(sector) },
            12.. => {
                sectors.truncate(self.random.random_range(1..4));
                self.simulation.begin_update_many(signer, &sectors);
                return;
            }
            _ => {
                self.simulation.begin_update(signer, sector);
                return;
            }
        };
        self.simulation.submit(signer, operation);
    }

    fn decide_update(&mut self) {
        let Some(update) = self.simulation.updates.choose(&mut self.random) else { return };
        let record = update.record;
        let decision = match self.random.random_range(0..12) {
            0 if self.has_faults => return self.simulation.cancel_update(record),
            _ if update.input.is_none() => return,
            _ if !update.many_sectors.is_empty() => {
                let decisions =
                    (0..update.many_sectors.len()).map(|_| match self.random.random_range(0..8) {
                        0 => UpdateDecision::Discard,
                        1..4 => UpdateDecision::Keep,
                        _ => UpdateDecision::Write(self.simulation.create_body()),
                    });
                let decisions = decisions.collect();
                return self.simulation.finish_update_many(record, decisions);
            }
            1 => UpdateDecision::Discard,
            2..5 => UpdateDecision::Keep,
            _ => UpdateDecision::Write(self.simulation.create_body()),
        };
        self.simulation.finish_update(record, decision);
    }

    fn finish_operations(&mut self, signer: usize) {
        self.simulation.run_all_arrays(signer);
        while self.simulation.updates.iter().any(|update| update.signer == signer && update.input.is_some()) {
            self.decide_update();
            self.simulation.run_all_arrays(signer);
        }
    }

    /// Stops the faults. Without a timeout, every operation must finish. Then every sector must
    /// be loaded, and unpinned unless it has a line.
    fn drain_signer(&mut self, signer: usize) {
        for array in 0..self.simulation.arrays.len() {
            self.simulation.arrays[array].clear_faults();
            self.simulation.deliver_event(signer, array, ArrayEvent::Availability(Ok(())));
        }
        self.finish_operations(signer);
        // A lost line is never evicted, so a write that needs it can only time out.
        let cache = &self.simulation.arrays[self.simulation.layout.cache_array()];
        if cache.lost_bodies.iter().any(|&line| !cache.has_body(line))
            && self.simulation.signers[signer].state.get_line_waiter_count() > 0
        {
            self.simulation.advance_time(signer, Duration::from_secs(10));
            self.finish_operations(signer);
        }
        assert_eq!(self.simulation.signers[signer].state.get_open_operation_count(), 0);
        self.simulation.advance_time(signer, Duration::from_secs(10));
        let state = &self.simulation.signers[signer].state;
        assert!(state.is_idle());
        assert_eq!(state.poll_timeout(), None);
        if let &VolumeStatus::Serving { epoch } = state.get_status()
            && self.simulation.arrays.iter().all(|array| array.owner_epoch == epoch)
        {
            let line_count = self.simulation.get_used_line_count();
            assert!((self.count_lines_newer_than_homes()..=line_count).contains(&state.get_dirty_count()));
            assert_eq!(state.get_unloaded_count(), 0);
            match state.get_config().keep_volume_in_memory {
                true => {
                    // The background load skips a sector that is corrupt.
                    let layout = &self.simulation.layout;
                    let locations = (0..layout.capacity()).filter_map(|sector| layout.locate_sector(sector));
                    let intact_count = locations
                        .filter(|location| !self.damaged_cells.contains(&(location.home, location.index.0)))
                        .count();
                    assert!(
                        (intact_count..=layout.capacity() as usize).contains(&state.get_resident_count())
                    );
                }
                false => {
                    assert!(
                        state.get_resident_count() <= self.simulation.config.read_cache_sectors + line_count
                    )
                }
            }
            if self.has_losses {
                self.simulation.assert_memory_is_restored(signer, epoch);
            }
        }
    }

    /// Also asserts that no tombstone is left in a line: a discard reaches its home without an eviction.
    fn count_lines_newer_than_homes(&self) -> usize {
        let Simulation { layout, arrays, checker, .. } = &self.simulation;
        let lines = arrays[layout.cache_array()].iter_plaintexts();
        let is_newer = |(sector, line): &(u64, SectorValue)| {
            assert_ne!(line.content, SectorContent::Discarded, "sector {sector}");
            line.version > checker.read_home_copy(arrays, *sector).version
        };
        lines.map(parse_plaintext).filter(is_newer).count()
    }

    fn run(mut self) -> Simulation {
        for _ in 0..STEP_COUNT {
            self.run_step();
        }
        self.simulation.next_deadline = None;
        if self.random.random_bool(0.5) || !self.has_faults {
            for signer in self.live_signers.clone() {
                self.drain_signer(signer);
            }
        }
        for array in &mut self.simulation.arrays {
            array.clear_faults();
        }
        let (successor, _) = self.simulation.verify_successor();
        self.drain_signer(successor);
        for record in &self.simulation.records {
            self.simulation.checker.check_failed_write(record);
        }
        self.simulation
    }
}

fn remove_random<T>(items: &mut Vec<T>, random: &mut ChaCha8Rng) -> Option<T> {
    (!items.is_empty()).then(|| items.swap_remove(random.random_range(0..items.len())))
}

fn classify_result(result: Option<&OperationResult>) -> &'static str {
    match result {
        None => "abandoned",
        Some(Ok(
            Outcome::Read(_) | Outcome::Unchanged | Outcome::UpdateReady(_) | Outcome::UpdateManyReady(_),
        )) => "read",
        Some(Ok(Outcome::Written(_))) => "written",
        Some(Ok(Outcome::DamagedSectors(_))) => "listed",
        Some(
            Ok(Outcome::Snapshot(_) | Outcome::ScanBatch(_) | Outcome::Offered(_))
            | Err(VolumeError::Overloaded(Overload::Snapshots { .. } | Overload::SnapshotMemory { .. })),
        ) => "backup",
        Some(Ok(Outcome::Erased)) => "erased",
        Some(Err(VolumeError::Conflict { .. })) => "conflict",
        Some(Err(VolumeError::Corrupt(_))) => "corrupt",
        Some(Err(VolumeError::Fenced { .. })) => "fenced",
        Some(Err(VolumeError::InvalidArgument(InvalidArgument::VersionNotWritten { .. }))) => "not written",
        Some(Err(VolumeError::InvalidArgument(_))) => "invalid",
        Some(Err(VolumeError::OutcomeUnknown(UnknownCause::Fenced { .. }))) => "unknown: fenced",
        Some(Err(VolumeError::OutcomeUnknown(UnknownCause::Timeout(_) | UnknownCause::WriterFailed))) => {
            "unknown: timeout"
        }
        Some(Err(VolumeError::Overloaded(Overload::CacheLines { .. }))) => "overloaded: lines",
        Some(Err(VolumeError::Overloaded(
            Overload::OpenOperations { .. }
            | Overload::HeaderReads { .. }
            | Overload::Deadline { .. }
            | Overload::LateHome { .. },
        ))) => "overloaded: operations",
        Some(Err(VolumeError::Overloaded(Overload::OpenWrites { .. }))) => "overloaded: writes",
        Some(Err(
            VolumeError::Unavailable(_) | VolumeError::OutcomeUnknown(UnknownCause::FailedAttach(_)),
        )) => "unavailable",
        Some(
            Ok(Outcome::LifecycleChanged | Outcome::Export(_))
            | Err(VolumeError::Unverified { .. })
            | Err(VolumeError::Overloaded(Overload::LifecycleChange | Overload::UnfinishedMigration { .. }))
            | Err(VolumeError::OutcomeUnknown(UnknownCause::InactiveVolume { .. })),
        ) => panic!("the model has no lifecycle, and gave {result:?}"),
    }
}

/// Returns the kinds of result that occurred, in alphabetical order.
fn run_sweep(has_faults: bool, has_losses: bool) -> Vec<&'static str> {
    let seed_count = std::env::var("RAMVAULT_VOLUME_SEEDS").map_or(10_000, |text| text.parse().unwrap());
    let mut result_counts = BTreeMap::new();
    for seed in 0..seed_count {
        let simulation = catch_unwind(AssertUnwindSafe(|| {
            Schedule { has_losses, ..Schedule::new(seed, has_faults) }.run()
        }))
        .unwrap_or_else(|_| panic!("seed {seed} failed"));
        for record in &simulation.records {
            *result_counts.entry(classify_result(record.result.as_ref())).or_insert(0_u64) += 1;
        }
    }
    println!("{result_counts:?}");
    result_counts.into_keys().collect()
}

#[test]
fn delays_alone_fail_no_valid_operation() {
    assert_eq!(
        run_sweep(false, false),
        ["conflict", "erased", "invalid", "listed", "not written", "read", "written"]
    );
}

#[test]
fn faults_never_cause_a_wrong_result_and_reach_every_error() {
    let kinds = run_sweep(true, false);
    assert_eq!(kinds.len(), 16, "some kind of result never occurred: {kinds:?}");
}

#[test]
fn majority_seals_lose_only_the_sectors_that_have_no_provable_copy() {
    let kinds = run_sweep(true, true);
    assert_eq!(kinds.len(), 16, "some kind of result never occurred: {kinds:?}");
}
