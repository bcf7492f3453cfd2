//! Chooses between the cache array and the home for each write.

use std::mem;

use super::header_scan::ScanPurpose;
use super::sectors::{EntryKey, WritePosition};
use super::{OperationId, VolumeError, VolumeState, WriteRouting};
use crate::{ArrayCommand, Cap, MemberStates, SectorIndex};

impl<C> VolumeState<C> {
    /// Returns the array that takes the write now, or blocks the operation and returns `None`.
    pub(super) fn choose_array(&mut self, id: OperationId) -> Result<Option<usize>, VolumeError> {
        let array = self.route_write(id)?;
        // Once it is sent, reads of its sectors wait for its commit, which the pause may delay indefinitely.
        if let Some(array) = array.filter(|&array| self.arrays[array].members.is_spare_memory_full) {
            self.scheduler.block(id);
            self.arrays[array].paused_writes.push(id);
            self.schedule_lock_scan();
            return Ok(None);
        }
        Ok(array)
    }

    /// Starts a backfill of headers, and starts or ends a pause at the spare limit.
    pub(super) fn handle_members(&mut self, array: usize, members: MemberStates) {
        if members.has_headerless_sectors && !self.arrays[array].members.has_headerless_sectors {
            self.start_scan(array, ScanPurpose::Backfill);
        }
        let state = &mut self.arrays[array];
        let was_paused = mem::replace(&mut state.members, members).is_spare_memory_full;
        if !members.is_spare_memory_full {
            state.recovery.paused_since = None;
            state.paused_writes.drain(..).for_each(|id| self.scheduler.wake(id));
        } else if !was_paused {
            state.recovery.paused_since = Some(self.now);
            state.recovery.pause_generation = self.scheduler.get_generation();
            self.commands.push_back((array, ArrayCommand::FinishQueuedWrites));
        }
    }

    fn route_write(&mut self, id: OperationId) -> Result<Option<usize>, VolumeError> {
        let cache = self.layout.cache_array();
        self.scheduler[id].is_waiting_for_lines = false;
        // The operation may have waited since its admission. A refusal now is still certain.
        self.check_availability(cache)?;
        for target in &self.scheduler[id].targets {
            self.check_availability(self.sectors[target.entry].location.home)?;
        }
        if !self.should_bypass_cache(id) && !self.scheduler[id].is_routed_to_home {
            self.record_line_demand(id);
        }
        let targets = &self.scheduler[id].targets;
        if self.should_write_directly(id, cache) {
            let home = self.sectors[targets[0].entry].location.home;
            return Ok((!self.wait_for_write_window(id, home)?).then_some(home));
        }

        if self.wait_for_write_window(id, cache)? {
            return Ok(None);
        }
        let targets = &self.scheduler[id].targets;
        for target in targets.iter().filter(|target| target.is_discard) {
            self.check_write_limit(self.sectors[target.entry].location.home)?;
        }
        // Only one array orders commits. Sent now, the line could commit without the direct write
        // whose version it expects.
        if let Some(position) =
            targets.iter().find_map(|target| self.get_open_direct_write(target.entry, cache))
        {
            self.wait_for_commit(position, id);
            return Ok(None);
        }
        if Cap::CacheLines.mark_if(!self.has_lines_for(id)) {
            // Once its release has committed, it goes to its home. Line waiters are all retried after each commit.
            if let [target] = &self.scheduler[id].targets[..]
                && self.config.write_routing != WriteRouting::AlwaysCache
                && let release =
                    (WritePosition { array: cache, token: self.sectors[target.entry].release_token })
                && !self.is_committed(release)
            {
                self.wait_for_commit(release, id);
                return Ok(None);
            }
            self.wait_for_lines(id);
            self.schedule_lock_scan();
            return Ok(None);
        }
        Ok(Some(cache))
    }

    /// Direct writes and updates that wait for their read count too. Cold sectors then leave the cache array,
    /// instead of keeping it saturated with sectors that are written twice.
    pub(super) fn has_write_backlog(&self) -> bool {
        Cap::DirectWriteBacklog.mark_if(self.awaited_write_count > self.config.direct_write_backlog)
    }

    /// The routing rule. If the sector still has a line, the write goes there and then gives the line up.
    pub(super) fn should_bypass_cache(&self, id: OperationId) -> bool {
        let [target] = &self.scheduler[id].targets[..] else { return false };
        match self.config.write_routing {
            _ if self.corrupt_sectors.contains(SectorIndex(self.sectors[target.entry].sector)) => true,
            WriteRouting::Automatic if self.scheduler[id].is_cold => true,
            // Giving up a line would send a hot sector twice, and prolong the backlog (`journal/commit-path.md`).
            WriteRouting::Automatic => self.has_write_backlog() && self.sectors[target.entry].line.is_none(),
            WriteRouting::AlwaysCache => false,
            WriteRouting::AlwaysDirect => true,
        }
    }

    fn get_open_direct_write(&self, key: EntryKey, cache: usize) -> Option<WritePosition> {
        Some(self.sectors[key].last_write).filter(|&write| write.array != cache && !self.is_committed(write))
    }

    fn should_write_directly(&self, id: OperationId, cache: usize) -> bool {
        // A successor can change a kept sector before it fences this home. Only the cache array orders the two.
        if !self.scheduler[id].kept_entries.is_empty() {
            return false;
        }
        // Until its release commits, a successor would load the line, which would hide the write.
        let targets = &self.scheduler[id].targets;
        let mut entries = targets.iter().map(|target| &self.sectors[target.entry]);
        if entries
            .any(|entry| entry.line.is_some() || !self.arrays[cache].commits.has_reached(entry.release_token))
        {
            return false;
        }
        if self.scheduler[id].is_routed_to_home {
            return true;
        }
        let [target] = &targets[..] else { return self.should_write_batch_directly(id) };
        // In each of these cases, the write would wait for a home's commit through the cache array too.
        self.should_bypass_cache(id)
            || self.config.write_routing == WriteRouting::Automatic
                && (target.is_discard
                    || self.get_open_direct_write(target.entry, cache).is_some()
                    || !self.lines.waiters.is_empty())
            || self.may_bypass_full_cache() && !self.has_lines_for(id)
    }

    /// No eviction frees the line of a lost sector, so `AlwaysCache` could wait for ever beside one.
    fn may_bypass_full_cache(&self) -> bool {
        self.config.write_routing != WriteRouting::AlwaysCache || !self.corrupt_sectors.is_empty()
    }

    /// A lost home keeps its lines. So a batch within one home, which is atomic there too, neither exceeds that
    /// home's quota nor waits for a line.
    fn should_write_batch_directly(&self, id: OperationId) -> bool {
        let targets = &self.scheduler[id].targets;
        let home = self.sectors[targets[0].entry].location.home;
        self.may_bypass_full_cache()
            && targets.iter().all(|target| self.sectors[target.entry].location.home == home)
            && (self.arrays[home].dirty_count + targets.len() > self.lines.quota || !self.has_lines_for(id))
    }
}
