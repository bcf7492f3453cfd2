//! The table of open operations. Each has a next step, which runs once nothing blocks it.

use std::collections::{BTreeSet, VecDeque};
use std::ops::{Index, IndexMut};
use std::time::Duration;

use smallvec::SmallVec;

use super::pool::Pool;
use super::sectors::EntryKey;
use super::{Body, OfferMode, OperationId, Outcome, SectorContent, VolumeError, VolumeVersion};
use crate::Timestamp;

pub(super) enum Step {
    Read,
    Write,
    /// Takes no lock, because an importer has one open operation per sector.
    Import {
        version: VolumeVersion,
        content: SectorContent,
    },
    Accept,
    ReadOfferedHeaders(OfferMode),
    FindDamagedSectors(u64),
    ReadForUpdate,
    LoadForUpdateMany,
    /// The caller's function has the value. Only its decision leaves this step.
    AwaitDecision,
    /// The cache array has committed a write that includes a tombstone.
    WriteBackTombstones(VolumeVersion),
    CheckErasedVersion(VolumeVersion),
    WaitStable,
    Complete(Result<Outcome, VolumeError>),
}

/// One sector of an operation. It pins `entry` until the operation closes.
pub(super) struct Target {
    pub entry: EntryKey,
    /// Moved to the sector when the write is sent.
    pub body: Option<Body>,
    pub is_discard: bool,
    pub expected_version: Option<VolumeVersion>,
}

pub(super) struct OpenOperation<C> {
    /// `None` while an update is in `Step::AwaitDecision`.
    pub context: Option<C>,
    pub start_time: Timestamp,
    /// See `compute_call_weight`.
    pub weight: usize,
    /// The weight of the calls that were open at `start_time`.
    pub preceding_count: usize,
    pub deadline: Timestamp,
    /// Set if the caller chose `deadline`.
    pub timeout: Option<Duration>,
    pub targets: SmallVec<[Target; 1]>,
    /// Sectors that an update has read and does not write. They are locked and pinned until `release_locks`.
    pub kept_entries: Vec<EntryKey>,
    /// The targets whose old value a write has stopped waiting for.
    pub unreadable_entries: Vec<EntryKey>,
    pub allows_unverified: bool,
    /// Whether the caller expects no further write of the sector soon.
    pub is_cold: bool,
    /// The distinct homes of its sectors at admission.
    pub homes: SmallVec<[usize; 2]>,
    pub step: Step,
    /// The token of a confirmation that was requested after the operation began; 0 if none was.
    pub confirmation_token: u64,
    /// The token of the cache array's first confirmation after the operation began.
    pub first_confirmation_token: u64,
    /// Whether it owns, or is queued for, the lock of each target.
    pub has_locks: bool,
    pub is_waiting_for_lines: bool,
    /// Set once the write has waited to go directly to its home, so that it is routed only once.
    pub is_routed_to_home: bool,
    /// An array that is reported unavailable, and whose recovery the operation waits for.
    pub recovering_array: Option<usize>,
    /// Once set, every failure is an unknown outcome.
    pub is_sent: bool,
    /// Whether it was sent to its home.
    pub is_direct: bool,
    /// The sectors that it may write.
    pub write_count: usize,
    is_in_deadlines: bool,
    generation: u32,
    blocker_count: u32,
}

pub(super) struct Scheduler<C> {
    operations: Pool<OpenOperation<C>>,
    open_weight: usize,
    runnable: VecDeque<OperationId>,
    /// The deadlines that callers chose, and those that precede the next scan, of open operations only.
    deadlines: BTreeSet<(Timestamp, OperationId)>,
    /// Whether wait lists may still name an expired operation.
    pub has_expired_waiters: bool,
    generation: u32,
}

/// Generations wrap.
pub(super) fn is_later_generation(generation: u32, other: u32) -> bool {
    generation.wrapping_sub(other).cast_signed() > 0
}

impl<C> Scheduler<C> {
    pub fn new() -> Self {
        Self {
            operations: Pool::with_capacity(0),
            open_weight: 0,
            runnable: VecDeque::new(),
            deadlines: BTreeSet::new(),
            has_expired_waiters: false,
            generation: 0,
        }
    }

    pub fn insert(
        &mut self,
        start_time: Timestamp,
        deadline: Timestamp,
        targets: SmallVec<[Target; 1]>,
        step: Step,
        weight: usize,
    ) -> OperationId {
        self.generation = self.generation.wrapping_add(1);
        let key = self.operations.insert(OpenOperation {
            context: None,
            start_time,
            weight,
            preceding_count: self.open_weight,
            deadline,
            timeout: None,
            targets,
            kept_entries: Vec::new(),
            unreadable_entries: Vec::new(),
            allows_unverified: false,
            is_cold: false,
            homes: SmallVec::new(),
            step,
            confirmation_token: 0,
            first_confirmation_token: 0,
            has_locks: false,
            is_waiting_for_lines: false,
            is_routed_to_home: false,
            recovering_array: None,
            is_sent: false,
            is_direct: false,
            write_count: 0,
            is_in_deadlines: false,
            generation: self.generation,
            blocker_count: 0,
        });
        self.open_weight += weight;
        OperationId { key, generation: self.generation }
    }

    pub fn remove(&mut self, id: OperationId) -> OpenOperation<C> {
        let operation = self.operations.remove(id.key);
        self.open_weight -= operation.weight;
        if operation.is_in_deadlines {
            self.deadlines.remove(&(operation.deadline, id));
        }
        operation
    }

    pub fn set_deadline(&mut self, id: OperationId, deadline: Timestamp, timeout: Duration) {
        self.deadlines.remove(&(self[id].deadline, id));
        (self[id].deadline, self[id].timeout) = (deadline, Some(timeout));
        self.queue_deadline(id);
    }

    pub fn queue_deadline(&mut self, id: OperationId) {
        self.deadlines.insert((self[id].deadline, id));
        self[id].is_in_deadlines = true;
    }

    pub fn get_first_deadline(&self) -> Option<(Timestamp, OperationId)> {
        self.deadlines.first().copied()
    }

    /// That of the newest operation.
    pub fn get_generation(&self) -> u32 {
        self.generation
    }

    pub fn get_open_count(&self) -> usize {
        self.operations.len()
    }

    pub fn get_open_weight(&self) -> usize {
        self.open_weight
    }

    pub fn is_open(&self, id: OperationId) -> bool {
        self.operations.get(id.key).is_some_and(|operation| operation.generation == id.generation)
    }

    pub fn prefetch(&self, id: OperationId) {
        self.operations.prefetch(id.key);
    }

    /// Returns the sectors of the operation that runs after `distance` others.
    pub fn peek_runnable_targets(&self, distance: usize) -> &[Target] {
        let operation = self.runnable.get(distance).and_then(|id| self.operations.get(id.key));
        operation.map_or(&[], |operation| &operation.targets)
    }

    pub fn is_blocked(&self, id: OperationId) -> bool {
        self[id].blocker_count > 0
    }

    /// The caller stores `id` in a wait list, whose owner later calls `wake` once.
    pub fn block(&mut self, id: OperationId) {
        self[id].blocker_count += 1;
    }

    /// Ignores a closed operation, so that wait lists need not forget one at once.
    pub fn wake(&mut self, id: OperationId) {
        if self.is_open(id) {
            self[id].blocker_count -= 1;
            if !self.is_blocked(id) {
                self.runnable.push_back(id);
            }
        }
    }

    pub fn pop_runnable(&mut self) -> Option<OperationId> {
        self.runnable.pop_front()
    }

    /// Operations that fail in this order are each near the front of their lock queues.
    pub fn list_oldest_first(&self) -> Vec<OperationId> {
        let mut ids = Vec::from_iter(self.iter().map(|(id, _)| id));
        ids.sort_by_key(|id| std::cmp::Reverse(self.generation.wrapping_sub(id.generation)));
        ids
    }

    pub fn iter(&self) -> impl Iterator<Item = (OperationId, &OpenOperation<C>)> {
        self.operations
            .iter()
            .map(|(key, operation)| (OperationId { key, generation: operation.generation }, operation))
    }
}

impl<C> Index<OperationId> for Scheduler<C> {
    type Output = OpenOperation<C>;

    fn index(&self, id: OperationId) -> &Self::Output {
        debug_assert!(self.is_open(id));
        &self.operations[id.key]
    }
}

impl<C> IndexMut<OperationId> for Scheduler<C> {
    fn index_mut(&mut self, id: OperationId) -> &mut Self::Output {
        debug_assert!(self.is_open(id));
        &mut self.operations[id.key]
    }
}
