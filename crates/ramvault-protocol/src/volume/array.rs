//! What the volume knows about one array, and the writes that it has open there.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::barrier::Barrier;
use super::only_copy::EvictedEntries;
use super::recovery::Recovery;
use super::sectors::{EntryKey, WritePosition};
use super::write_back_queue::WriteBackQueue;
use super::write_window::{CommitRoundTrip, WindowWaiters};
use super::{OperationId, Overload, SectorValue, VolumeError, VolumeState, VolumeVersion};
pub(super) use crate::array_interface::ArrayWrites;
use crate::{ArrayCommand, ArrayProbe, Cap, Lifecycle, MemberStates, Timestamp, Unavailability};

pub(super) enum WriteKind {
    /// A caller's write to a line.
    Line(SectorValue),
    /// A caller's write to a home, and the value that it has replaced in memory.
    Direct(Option<SectorValue>),
    WriteBack(VolumeVersion),
    /// A value that is sent again under its version.
    Rewrite,
    /// The discard of a line.
    Release,
}

impl WriteKind {
    fn is_from_caller(&self) -> bool {
        matches!(self, Self::Line(_) | Self::Direct(_))
    }
}

/// One uncommitted sector of a write command. It outlives the operation's timeout, because the
/// array may still commit it.
struct OpenWrite {
    token: u64,
    send_time: Timestamp,
    open_count: u32,
    entry: EntryKey,
    kind: WriteKind,
}

/// The oldest write of a commit.
#[derive(Default)]
pub(super) struct CommitSample {
    pub time: Timestamp,
    pub latency: Duration,
    /// The open writes when it was sent.
    open_count: u32,
}

#[derive(Default)]
pub(super) struct ArrayState {
    pub is_attached: bool,
    /// The lifecycle of a home that a migration has yet to activate. Its writer keeps asking to attach.
    pub inactive_lifecycle: Option<Lifecycle>,
    /// The last report before the attach.
    pub probe: Option<ArrayProbe>,
    /// Whether the signer that this one would replace has said that it cannot use this home.
    pub is_missed_by_owner: bool,
    /// Whether that signer has said that it has bodies of this home in memory.
    pub has_copies_at_owner: bool,
    /// The last cause that the array writer reported, while it lasts.
    pub unavailability: Option<Unavailability>,
    /// Whether that report came after the attach. An earlier one may only mean "still connecting".
    pub is_refusing: bool,
    /// The writer's last report, which explains a timeout.
    pub members: MemberStates,
    /// Operations that wait until this home and the volume are attached.
    pub attach_waiters: Vec<OperationId>,
    /// Writes that wait, unsent, for the end of a pause at the spare limit.
    pub paused_writes: Vec<OperationId>,
    pub window_waiters: WindowWaiters,
    pub round_trip: CommitRoundTrip,
    /// This array's part of `WriteWindow::open_count`.
    pub open_caller_write_count: usize,
    pub recovery: Recovery,
    /// Since when loads, writes or the attach have been open without any answer.
    pub silent_since: Option<Timestamp>,
    /// Since when loads or confirmations have been open without any answer. A paused home still answers those.
    pub reads_silent_since: Option<Timestamp>,
    /// For a home: the weight of the open operations that were admitted with one of its sectors.
    pub open_operation_count: usize,
    /// For a home: the newest operation's generation at its last answer, or else that of its first open operation.
    pub answer_generation: u32,
    pub last_commit: CommitSample,
    pub commits: Barrier,
    pub stable_waits: Barrier,
    pub confirmations: Barrier,
    pub open_load_count: usize,
    /// For a home: how many of its sectors have a dirty line.
    pub dirty_count: usize,
    /// For a home: its sectors whose line has a committed value that it has not been sent.
    pub write_back_queue: WriteBackQueue,
    /// For a home: its uncommitted write-backs, and those that wait for their line's body.
    pub open_write_back_count: usize,
    /// For a home: its sectors whose line has lost its body, and whose copy it could not be asked for.
    pub unproven_lines: BTreeSet<u32>,
    pub evicted_entries: EvictedEntries,
    pub last_rewrite_token: u64,
    /// The token of each uncommitted discard that has replaced a body in memory, in order. A seal may drop the discard.
    pub open_discard_tokens: VecDeque<u64>,
    open_writes: VecDeque<OpenWrite>,
}

impl ArrayState {
    pub fn get_open_write_count(&self) -> usize {
        self.open_writes.len()
    }

    pub fn get_oldest_write_age(&self, now: Timestamp) -> Duration {
        self.open_writes.front().map_or(Duration::ZERO, |oldest| now - oldest.send_time)
    }

    /// How much longer than `min_latency` a write would take behind the open ones. Both the last commit and the oldest
    /// open write must show that delay, so a stall in progress is no queue. Neither is one that has ended.
    pub fn estimate_queue_delay(&self, now: Timestamp, min_latency: Duration) -> Duration {
        let Some(oldest) = self.open_writes.front() else { return Duration::ZERO };
        let CommitSample { latency, open_count, .. } = self.last_commit;
        let delay = latency.min(now - oldest.send_time).saturating_sub(min_latency);
        // Beyond twice the sample's queue, it would extrapolate a stall.
        (delay / open_count.max(1)).saturating_mul((self.open_writes.len() as u32).min(2 * open_count))
    }

    pub fn iter_open_entries(&self) -> impl Iterator<Item = EntryKey> {
        self.open_writes.iter().map(|write| write.entry)
    }

    /// Returns the entry, the token and the replaced value of each uncommitted direct write, in order.
    pub fn iter_direct_writes(&self) -> impl Iterator<Item = (EntryKey, u64, Option<&SectorValue>)> {
        self.open_writes.iter().filter_map(|write| match &write.kind {
            WriteKind::Direct(previous) => Some((write.entry, write.token, previous.as_ref())),
            _ => None,
        })
    }

    /// Returns the values that only the open writes hold. A seal can leave any of them as its sector's last write.
    pub fn iter_open_values(&self) -> impl Iterator<Item = (EntryKey, &SectorValue)> {
        self.open_writes.iter().filter_map(|write| match &write.kind {
            WriteKind::Line(value) | WriteKind::Direct(Some(value)) => Some((write.entry, value)),
            _ => None,
        })
    }

    /// Keeps the commits of the open write-backs from releasing their lines, and returns their entries and versions.
    pub fn cancel_open_write_backs(&mut self) -> Vec<(EntryKey, VolumeVersion)> {
        Vec::from_iter(self.open_writes.iter_mut().filter_map(|write| {
            let WriteKind::WriteBack(version) = write.kind else { return None };
            write.kind = WriteKind::Rewrite;
            Some((write.entry, version))
        }))
    }

    /// Call after an answer has been handled.
    pub fn restart_silence(&mut self, now: Timestamp) {
        self.silent_since = (self.open_load_count > 0 || !self.open_writes.is_empty()).then_some(now);
        self.restart_read_silence(now);
    }

    pub fn has_open_read(&self) -> bool {
        self.open_load_count > 0 || self.confirmations.get_open_count() > 0
    }

    pub fn restart_read_silence(&mut self, now: Timestamp) {
        self.reads_silent_since = self.has_open_read().then_some(now);
    }

    /// Call before a load or a confirmation is counted as open.
    pub fn record_read_start(&mut self, now: Timestamp) {
        if !self.has_open_read() {
            self.reads_silent_since = Some(now);
        }
    }
}

impl<C> VolumeState<C> {
    pub(super) fn is_committed(&self, position: WritePosition) -> bool {
        self.arrays[position.array].commits.has_reached(position.token)
    }

    pub(super) fn wait_for_commit(&mut self, position: WritePosition, id: OperationId) {
        self.arrays[position.array].commits.wait_for(position.token, id, &mut self.scheduler);
    }

    /// For write-backs and rewrites. The callers' writes have their own limit, because they could keep this one reached.
    pub(super) fn check_write_limit(&self, array: usize) -> Result<(), VolumeError> {
        let (state, limit) = (&self.arrays[array], self.config.max_open_writes);
        if Cap::OpenWrites.mark_if(state.open_writes.len() - state.open_caller_write_count >= limit) {
            let array = self.layout.get_array_name(array);
            return Err(VolumeError::Overloaded(Overload::OpenWrites { array, limit }));
        }
        Ok(())
    }

    /// The position that the next `send_writes` to `array` will have.
    pub(super) fn get_next_position(&self, array: usize) -> WritePosition {
        WritePosition { array, token: self.arrays[array].commits.get_last_token() + 1 }
    }

    /// Records one sector of the next `send_writes` to `array`.
    pub(super) fn add_open_write(&mut self, array: usize, entry: EntryKey, kind: WriteKind) {
        let token = self.get_next_position(array).token;
        self.sectors.pin(entry);
        let open_count = self.arrays[array].open_writes.len() as u32 + 1;
        if kind.is_from_caller() {
            self.record_caller_write(array);
        }
        self.arrays[array].open_writes.push_back(OpenWrite {
            token,
            send_time: self.now,
            open_count,
            entry,
            kind,
        });
    }

    /// Sends `writes` as one atomic entry, unless it is empty.
    pub(super) fn send_writes(&mut self, array: usize, writes: ArrayWrites) {
        if !writes.is_empty() {
            let token = self.arrays[array].commits.issue_token();
            self.arrays[array].silent_since.get_or_insert(self.now);
            self.commands.push_back((array, ArrayCommand::Write { token, writes }));
        }
    }

    pub(super) fn handle_commit(&mut self, array: usize, token: u64) {
        let mut caller_write_count = 0;
        for write in self.arrays[array].open_writes.iter().take_while(|write| write.token <= token) {
            self.sectors.prefetch_entry(write.entry);
            caller_write_count += usize::from(write.kind.is_from_caller());
        }
        if let Some(oldest) = self.arrays[array].open_writes.front().filter(|write| write.token <= token) {
            self.arrays[array].last_commit = CommitSample {
                time: self.now,
                latency: self.now - oldest.send_time,
                open_count: oldest.open_count,
            };
            self.record_caller_commit(array, token, caller_write_count);
        }
        self.arrays[array].commits.advance_to(token, &mut self.scheduler);
        while self.arrays[array].open_discard_tokens.pop_front_if(|open| *open <= token).is_some() {}
        let writes = self.arrays[array].open_writes.iter().take_while(|write| write.token <= token);
        self.prefetch_write_back_positions(writes.map(|write| write.entry));
        let mut releases = ArrayWrites::new();
        while let Some(write) = self.arrays[array].open_writes.pop_front_if(|write| write.token <= token) {
            match write.kind {
                WriteKind::Line(value) => self.handle_line_commit(write.entry, value),
                WriteKind::Direct(previous) => self.sectors.release_value(previous),
                WriteKind::Rewrite => {}
                WriteKind::WriteBack(version) => {
                    self.close_write_back(array);
                    self.release_line(write.entry, version, &mut releases);
                    self.lines.should_wake_waiters = true;
                }
                // It allows a direct write, which needs no line.
                WriteKind::Release => self.lines.should_wake_waiters = true,
            }
            self.sectors.unpin(write.entry);
        }
        self.send_writes(self.layout.cache_array(), releases);
        self.resume_write_back(array);
    }
}
