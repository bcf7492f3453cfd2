//! Measures `VolumeState` alone: 3 million sectors on 64 homes, virtual time, and arrays that answer
//! after 200 us. Bodies are shared, so no allocation or wipe of a body is included.
//!
//! `cargo run --release -p ramvault-protocol --example volume_cost`

use std::sync::Arc;
use std::time::{Duration, Instant};

use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::{
    Body, Operation, OperationId, Outcome, SectorWrite, UpdateDecision, VolumeConfig, VolumeLayout,
    VolumeState, compute_default_line_count,
};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayProbe, StoredValue};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const CAPACITY: u64 = 3_000_000;
const HOME_COUNT: usize = 64;
const ROUND_TRIP: Duration = Duration::from_micros(200);
const OPERATION_COUNT: usize = 2_000_000;

#[derive(Clone, Copy, Debug)]
enum OperationKind {
    Read,
    Write,
    Update,
}

#[derive(Clone, Copy, Debug)]
enum Pattern {
    /// 90% of operations on 1% of the sectors.
    Skewed,
    Uniform,
    Scan,
    OneSector,
}

struct Driver {
    /// An operation's context is its index in `update_ids`.
    state: VolumeState<usize>,
    now: Duration,
    body: Body,
    update_ids: Vec<Option<OperationId>>,
    events: Vec<(usize, ArrayEvent)>,
    home_entry_count: u64,
}

impl Driver {
    fn submit(&mut self, kind: OperationKind, index: usize, sector: u64) {
        match kind {
            OperationKind::Read => self.state.submit(self.now, Operation::Read { sector }, index),
            OperationKind::Write => {
                let write = SectorWrite { sector, body: Some(self.body.clone()), expected_version: None };
                self.state.submit(self.now, Operation::Write(write), index);
            }
            OperationKind::Update => {
                let start =
                    self.state.begin_update(self.now, sector, |_| index).expect("the update was refused");
                self.update_ids[index] = Some(start.id);
                if start.value.is_some() {
                    self.finish_update(index);
                }
            }
        }
    }

    fn finish_update(&mut self, index: usize) {
        let id = self.update_ids[index].expect("the update has begun");
        self.state.finish_update(self.now, id, UpdateDecision::Write(self.body.clone()), index);
    }

    fn run_round_trip(&mut self) {
        while let Some((array, command)) = self.state.poll_command() {
            let event = match command {
                ArrayCommand::RetryNow
                | ArrayCommand::FinishQueuedWrites
                | ArrayCommand::AnnounceExport
                | ArrayCommand::SetCopyTargetRecord(_)
                | ArrayCommand::SetBackupRecord(_)
                | ArrayCommand::CheckLabels
                | ArrayCommand::CheckPeers
                | ArrayCommand::CheckLifecycle
                | ArrayCommand::QueryOwner
                | ArrayCommand::ReportToStandby { .. }
                | ArrayCommand::Stop => continue,
                ArrayCommand::Probe => {
                    ArrayEvent::Probed(ArrayProbe { is_reachable: true, ..Default::default() })
                }
                ArrayCommand::Attach { .. }
                | ArrayCommand::AttachFirst { .. }
                | ArrayCommand::AttachInLifecycle { .. } => ArrayEvent::Attached { epoch: 1 },
                ArrayCommand::ChangeLifecycle(_) => ArrayEvent::LifecycleChanged,
                ArrayCommand::Write { token, .. } => {
                    self.home_entry_count += u64::from(array < HOME_COUNT);
                    ArrayEvent::Acknowledged { token }
                }
                ArrayCommand::Read { token, .. }
                | ArrayCommand::ReadLabel { token, .. }
                | ArrayCommand::ReadHeader { token, .. } => {
                    ArrayEvent::Read { token, result: Ok(StoredValue::Unwritten) }
                }
                ArrayCommand::ReadBulk { token, sectors } => {
                    let results =
                        sectors.into_iter().map(|sector| (sector, Ok(StoredValue::Unwritten))).collect();
                    ArrayEvent::BulkRead { token, results }
                }
                ArrayCommand::ScanLabels => {
                    let labels =
                        vec![ramvault_protocol::Label::Empty; self.state.get_layout().line_count() as usize];
                    ArrayEvent::Labels { first_sector: 0, labels }
                }
                ArrayCommand::Confirm { token } => ArrayEvent::Confirmed { token },
                ArrayCommand::WaitStable { token } => ArrayEvent::Stable { token },
            };
            self.events.push((array, event));
        }
        self.now += ROUND_TRIP;
        for (array, event) in self.events.drain(..) {
            self.state.handle_event(self.now, array, event);
        }
        if self.state.poll_timeout().is_some_and(|deadline| deadline <= self.now) {
            self.state.handle_timeout(self.now);
        }
        while let Some(completion) = self.state.poll_completion() {
            if let Outcome::UpdateReady(_) = completion.result.expect("the operation failed") {
                self.finish_update(completion.context);
            }
        }
    }
}

fn measure_workload(kind: OperationKind, pattern: Pattern, rate: f64, line_count: u32) {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let sectors: Vec<u64> = (0..OPERATION_COUNT as u64)
        .map(|index| match pattern {
            Pattern::Skewed if random.random_bool(0.9) => random.random_range(0..CAPACITY / 100) * 100,
            Pattern::Skewed | Pattern::Uniform => random.random_range(0..CAPACITY),
            Pattern::Scan => index,
            Pattern::OneSector => 0,
        })
        .collect();
    let layout = VolumeLayout::new(CAPACITY, HOME_COUNT, line_count, 4096, [1; 16]).expect("valid layout");
    let mut driver = Driver {
        state: VolumeState::new(layout, VolumeConfig::default(), Duration::ZERO),
        now: Duration::ZERO,
        body: Arc::new(SecretBytes::zeroed(4096).into()),
        update_ids: vec![None; OPERATION_COUNT],
        events: Vec::new(),
        home_entry_count: 0,
    };
    for _ in 0..100 {
        driver.run_round_trip();
    }

    let round_operation_count = (rate * ROUND_TRIP.as_secs_f64()).round() as usize;
    let (mut max_dirty_count, start) = (0, Instant::now());
    for (index, &sector) in sectors.iter().enumerate() {
        driver.submit(kind, index, sector);
        if (index + 1) % round_operation_count == 0 {
            driver.run_round_trip();
            max_dirty_count = max_dirty_count.max(driver.state.get_dirty_count());
        }
    }
    let counters = driver.state.get_counters();
    let per_operation = |count: u64| count as f64 / OPERATION_COUNT as f64;
    println!(
        "| {kind:?} | {pattern:?} | {rate} | {line_count} | {:.0} | {:.2} | {:.2} | {:.2} | {:.3} | {max_dirty_count} |",
        per_operation(start.elapsed().as_nanos() as u64),
        per_operation(counters.home_read_count),
        per_operation(counters.direct_write_count),
        per_operation(counters.write_back_count),
        per_operation(driver.home_entry_count),
    );
}

fn main() {
    println!("Time and counts are per operation.");
    println!(
        "| operation | pattern | rate | lines | ns | home reads | direct | write-backs | home writes | max dirty |"
    );
    let default_line_count = compute_default_line_count(CAPACITY);
    for (kind, pattern, rate) in [
        (OperationKind::Update, Pattern::Skewed, 20_000.0),
        (OperationKind::Update, Pattern::OneSector, 50_000.0),
        (OperationKind::Write, Pattern::Skewed, 200_000.0),
        (OperationKind::Write, Pattern::Skewed, 600_000.0),
        (OperationKind::Read, Pattern::Scan, 500_000.0),
        (OperationKind::Read, Pattern::Uniform, 500_000.0),
    ] {
        measure_workload(kind, pattern, rate, default_line_count);
    }
    for rate in [20_000.0, 200_000.0] {
        for line_count in [4_096, 16_384, 65_536] {
            measure_workload(OperationKind::Write, Pattern::Skewed, rate, line_count);
        }
    }
}
