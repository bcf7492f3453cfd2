//! Checks a history against the promises while it is recorded.

use foldhash::HashMap;
use serde::Serialize;

use super::window::{Call, Checkpoint, Window};
use super::{Access, Content, Event, Operation, Outcome, Refusal, Snapshot};

/// Violations beyond this many are only counted.
const MAX_STORED_VIOLATIONS: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum ViolationKind {
    /// A stale read, a lost write, or a value that no write may have produced.
    NotLinearizable,
    /// A read returned bytes that are not one whole written value.
    CorruptContent,
    /// Two acknowledged spends used one `spend_count`.
    DoubleSpend,
    /// A signer succeeded in an operation that it received after a successor had attached.
    FencedSignerServed,
    /// Two signers attached with one epoch.
    DuplicateEpoch,
    /// The balances of an account group do not sum to zero, so a batch was not atomic.
    BalanceNotConserved,
    /// A signer reported an array as lost. No run exceeds the fault limit, so that is false or a loss of data.
    ReportedLost,
    /// The same for a sector that a signer reported as damaged beyond repair.
    ReportedCorrupt,
    /// A backup that a restore accepts is not the volume's state at the backup's version.
    WrongBackup,
    /// After the faults ended, an operation was still refused or an array stayed degraded.
    NoProgress,
    /// A process exited without being killed.
    UnexpectedExit,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub sector: Option<u64>,
    pub description: String,
}

/// Uses 56 bytes per sector, plus the open operations and the unresolved writes of unknown outcome.
pub struct Checker {
    time: i64,
    first_epoch: u32,
    attached_epochs: Vec<u32>,
    /// Each open call, and whether a successor of its signer had attached before it.
    open_calls: HashMap<u64, (Call, bool)>,
    checkpoints: Vec<Checkpoint>,
    windows: HashMap<u64, Window>,
    violations: Vec<Violation>,
    violation_count: u64,
}

impl Checker {
    /// The history must begin each sector with a write, unless the sector is unwritten.
    pub fn new(sector_count: u64) -> Self {
        Self::with_first_epoch(sector_count, 0)
    }

    /// A sector's history may also begin with any one value of an epoch below `first_epoch`.
    pub fn with_first_epoch(sector_count: u64, first_epoch: u32) -> Self {
        let checkpoint = Checkpoint { snapshot: Snapshot::UNWRITTEN, epoch: 0, is_touched: false };
        Self {
            time: 0,
            first_epoch,
            attached_epochs: Vec::new(),
            open_calls: HashMap::default(),
            checkpoints: vec![checkpoint; sector_count as usize],
            windows: HashMap::default(),
            violations: Vec::new(),
            violation_count: 0,
        }
    }

    /// # Panics
    /// If a sector is out of range, or an operation returns without an open call.
    pub fn handle_event(&mut self, event: &Event) {
        self.time += 2;
        match *event {
            Event::Attached { epoch } => match self.attached_epochs.binary_search(&epoch) {
                Ok(_) => self.add_violation(ViolationKind::DuplicateEpoch, None, format!("epoch {epoch}")),
                Err(index) => self.attached_epochs.insert(index, epoch),
            },
            Event::Called { id, epoch, operation } => {
                let call = Call { id, time: self.time, epoch, operation };
                self.open_calls.insert(id, (call, self.attached_epochs.last() > Some(&epoch)));
                for sector in operation.get_sectors() {
                    self.checkpoints[sector as usize].is_touched = true;
                    self.windows.entry(sector).or_default().open_call(call);
                }
            }
            Event::Returned { id, ref outcome } => self.handle_return(id, outcome),
        }
    }

    fn handle_return(&mut self, id: u64, outcome: &Outcome) {
        let (call, is_fenced) =
            self.open_calls.remove(&id).expect("an operation returns once, after its call");
        let accesses = match outcome {
            Outcome::Succeeded(accesses) => self.check_accesses(call, is_fenced, accesses),
            Outcome::Refused(Refusal::Lost) => {
                self.add_violation(ViolationKind::ReportedLost, None, format!("{call:?}"));
                &[]
            }
            Outcome::Refused(Refusal::Corrupt) => {
                self.add_violation(ViolationKind::ReportedCorrupt, None, format!("{call:?}"));
                &[]
            }
            _ => &[],
        };
        for sector in call.operation.get_sectors() {
            let window = self.windows.get_mut(&sector).expect("an open call keeps its window");
            window.close_call(call);
            if *outcome == Outcome::Unknown && !call.operation.is_read_only() {
                window.add_unknown_write(call);
            }
            for &access in accesses.iter().filter(|access| access.sector == sector) {
                window.add_access(call, self.time, access);
            }
            let result = window.check_prefix(&mut self.checkpoints[sector as usize], self.first_epoch);
            if window.is_empty() {
                self.windows.remove(&sector);
            }
            if let Err((kind, description)) = result {
                self.add_violation(kind, Some(sector), description);
            }
        }
    }

    /// Runs the checks that need only one operation. Returns the accesses that are worth ordering.
    fn check_accesses<'a>(&mut self, call: Call, is_fenced: bool, accesses: &'a [Access]) -> &'a [Access] {
        let sector = accesses.first().map(|access| access.sector);
        let describe = || format!("{call:?} returned {accesses:?}");
        let contents = || accesses.iter().filter_map(|access| access.read).map(|read| read.content);
        if is_fenced {
            self.add_violation(ViolationKind::FencedSignerServed, sector, describe());
        }
        if contents().any(|content| content == Content::Corrupt) {
            self.add_violation(ViolationKind::CorruptContent, sector, describe());
            return &[];
        }
        if matches!(call.operation, Operation::Audit { .. })
            && contents().map(|content| content.get_wallet().balance).sum::<i64>() != 0
        {
            self.add_violation(ViolationKind::BalanceNotConserved, sector, describe());
        }
        accesses
    }

    pub fn add_violation(&mut self, kind: ViolationKind, sector: Option<u64>, description: String) {
        self.violation_count += 1;
        if self.violations.len() < MAX_STORED_VIOLATIONS {
            self.violations.push(Violation { kind, sector, description });
        }
    }

    /// Returns the first violations. A sector's history is fully checked once none of its calls is open.
    pub fn get_violations(&self) -> &[Violation] {
        &self.violations
    }

    pub fn get_violation_count(&self) -> u64 {
        self.violation_count
    }

    pub fn is_touched(&self, sector: u64) -> bool {
        self.checkpoints[sector as usize].is_touched
    }

    /// Counts the steps and writes of unknown outcome that are still in memory.
    pub fn count_retained_entries(&self) -> usize {
        self.windows.values().map(Window::get_entry_count).sum()
    }
}
