//! The unchecked part of one sector's history. Checking a prefix and forgetting it bounds the memory.

use std::collections::BTreeSet;
use std::fmt::Write;

use super::model::{Action, Precondition, SectorModel};
use super::{Access, Content, Operation, Snapshot, ViolationKind};

/// A sector that always has an operation open is checked after this many steps.
const MIN_CHECK_INTERVAL: usize = 256;
const MAX_DESCRIBED_STEPS: usize = 40;

/// All that is remembered of a sector's checked history.
#[derive(Clone, Copy)]
pub(super) struct Checkpoint {
    pub snapshot: Snapshot,
    /// The highest epoch of a signer that has accessed the sector.
    pub epoch: u32,
    pub is_touched: bool,
}

/// Times are positions in the event order.
#[derive(Clone, Copy, Debug)]
pub(super) struct Call {
    pub id: u64,
    pub time: i64,
    pub epoch: u32,
    pub operation: Operation,
}

#[derive(Clone, Copy)]
struct Step {
    call: Call,
    return_time: i64,
    action: Action,
}

#[derive(Default)]
pub(super) struct Window {
    open_call_times: BTreeSet<i64>,
    steps: Vec<Step>,
    /// Writes of unknown outcome that nobody has read and that may still take effect.
    unknown_writes: Vec<Call>,
    /// The latest call among the checked steps. The steps in `steps` are ordered after it.
    checked_until: i64,
    retained_step_count: usize,
}

impl Window {
    pub fn open_call(&mut self, call: Call) {
        self.open_call_times.insert(call.time);
    }

    pub fn close_call(&mut self, call: Call) {
        self.open_call_times.remove(&call.time);
    }

    pub fn add_unknown_write(&mut self, call: Call) {
        self.unknown_writes.push(call);
    }

    pub fn add_access(&mut self, call: Call, return_time: i64, access: Access) {
        let precondition = access.read.map_or(Precondition::None, Precondition::Equals);
        let write = access.written.map(|written| Action::Write(precondition, written));
        let actions = access.read.map(Action::Read).into_iter().chain(write);
        self.steps.extend(actions.map(|action| Step { call, return_time, action }));
    }

    pub fn is_empty(&self) -> bool {
        self.open_call_times.is_empty() && self.get_entry_count() == 0
    }

    pub fn get_entry_count(&self) -> usize {
        self.steps.len() + self.unknown_writes.len()
    }

    /// Checks and forgets the steps that no open or future operation can precede, if a check is due.
    pub fn check_prefix(
        &mut self,
        checkpoint: &mut Checkpoint,
        first_epoch: u32,
    ) -> Result<(), (ViolationKind, String)> {
        let check_threshold = MIN_CHECK_INTERVAL.max(2 * self.retained_step_count);
        if !self.open_call_times.is_empty() && self.steps.len() < check_threshold {
            return Ok(());
        }
        // Whatever is still open began after these steps returned, so it must come after their versions.
        let first_open_time = self.open_call_times.first().copied().unwrap_or(i64::MAX);
        let settled_steps = self.steps.iter().filter(|step| step.return_time < first_open_time);
        let settled_version = settled_steps.map(|step| step.action.get_snapshot().version).max();
        let mut prefix: Vec<Step> = self
            .steps
            .extract_if(.., |step| Some(step.action.get_snapshot().version) <= settled_version)
            .collect();
        self.retained_step_count = self.steps.len();
        if prefix.is_empty() {
            return Ok(());
        }
        sort_by_version(&mut prefix);
        self.resolve_unknown_writes(&mut prefix, *checkpoint);
        if checkpoint.epoch < first_epoch {
            // No step is checked yet, so the value from before the history is unknown.
            match &mut prefix[0].action {
                Action::Read(read) if read.version.epoch < first_epoch => checkpoint.snapshot = *read,
                Action::Write(precondition @ Precondition::Spend { .. }, _) => {
                    *precondition = Precondition::None
                }
                _ => {}
            }
        }
        let initial = checkpoint.snapshot;
        let result = check_spends(initial, &prefix).and_then(|()| self.check_order(initial, &prefix));

        for step in &prefix {
            let snapshot = step.action.get_snapshot();
            if snapshot.version > checkpoint.snapshot.version {
                checkpoint.snapshot = snapshot;
            }
            checkpoint.epoch = checkpoint.epoch.max(step.call.epoch);
            self.checked_until = self.checked_until.max(step.call.time);
        }
        self.unknown_writes.retain(|call| call.epoch >= checkpoint.epoch);
        result.map_err(|kind| (kind, describe_steps(initial, &prefix)))
    }

    /// Adds a write step for each version that was read, but that no acknowledged write produced.
    /// If no write of unknown outcome explains it either, the read stays unexplained and is rejected.
    fn resolve_unknown_writes(&mut self, prefix: &mut Vec<Step>, checkpoint: Checkpoint) {
        if self.unknown_writes.is_empty() {
            return;
        }
        // Concurrent discards are interchangeable, so the earliest one is the best explanation.
        self.unknown_writes.sort_by_key(|call| call.time);
        let mut resolved_steps = Vec::new();
        let mut highest_epoch = checkpoint.epoch;
        for group in
            prefix.chunk_by(|a, b| a.action.get_snapshot().version == b.action.get_snapshot().version)
        {
            if let Action::Read(snapshot) = group[0].action
                && snapshot.version > checkpoint.snapshot.version
                && let Some(index) = self.unknown_writes.iter().position(|call| {
                    // A write can take effect only until a later signer has accessed the sector.
                    call.epoch >= highest_epoch && is_source(call, snapshot)
                })
            {
                let call = self.unknown_writes.remove(index);
                let precondition = match call.operation {
                    Operation::Write { .. } | Operation::Discard { .. } => Precondition::None,
                    _ => Precondition::Spend { unobserved_count: self.unknown_writes.len() as u64 },
                };
                resolved_steps.push(Step {
                    call,
                    return_time: i64::MAX,
                    action: Action::Write(precondition, snapshot),
                });
            }
            highest_epoch = group.iter().map(|step| step.call.epoch).fold(highest_epoch, u32::max);
        }
        prefix.append(&mut resolved_steps);
        sort_by_version(prefix);
    }

    fn check_order(&self, initial: Snapshot, prefix: &[Step]) -> Result<(), ViolationKind> {
        // Event times are even, so the initialization has an interval of its own.
        let initialization = (self.checked_until, self.checked_until + 1, Action::Initialize(initial));
        let intervals = prefix.iter().map(|step| (step.call.time, step.return_time, step.action));
        let operations: Vec<porcupine_rs::Operation<SectorModel>> = std::iter::once(initialization)
            .chain(intervals)
            .enumerate()
            .map(|(rank, (call_time, return_time, action))| porcupine_rs::Operation {
                client_id: None,
                call_time,
                return_time,
                op: (rank, action),
                metadata: None,
            })
            .collect();
        if porcupine_rs::check_operations(&operations) { Ok(()) } else { Err(ViolationKind::NotLinearizable) }
    }
}

fn is_source(call: &Call, snapshot: Snapshot) -> bool {
    call.epoch == snapshot.version.epoch
        && match call.operation {
            Operation::Discard { .. } => snapshot.content == Content::Discarded,
            _ => snapshot.content.get_wallet().write_id == call.id,
        }
}

/// Orders each write before the reads of its version, and those reads by their calls.
fn sort_by_version(steps: &mut [Step]) {
    steps.sort_by_key(|step| {
        (step.action.get_snapshot().version, matches!(step.action, Action::Read(_)), step.call.time)
    });
}

/// Every acknowledged spend must use a `spend_count` above all earlier ones.
fn check_spends(initial: Snapshot, steps: &[Step]) -> Result<(), ViolationKind> {
    let mut highest_count = initial.content.get_wallet().spend_count;
    for step in steps {
        let Action::Write(precondition, written) = step.action else { continue };
        let spend_count = written.content.get_wallet().spend_count;
        if matches!(precondition, Precondition::Equals(_)) && spend_count <= highest_count {
            return Err(ViolationKind::DoubleSpend);
        }
        highest_count = spend_count;
    }
    Ok(())
}

fn describe_steps(initial: Snapshot, steps: &[Step]) -> String {
    let mut text = format!("checked value {initial:?}, then {} steps in version order:", steps.len());
    for Step { call, return_time, action } in steps.iter().take(MAX_DESCRIBED_STEPS) {
        let Call { id, time, epoch, .. } = call;
        let _ = write!(text, "\n  events {time}..{return_time}, operation {id}, epoch {epoch}: {action:?}");
    }
    text
}
