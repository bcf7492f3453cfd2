//! Writes, batches and discards: check the expected versions, assign a version and send.

use super::array::{ArrayWrites, WriteKind};
use super::header::encode_value;
use super::scheduler::Step;
use super::sectors::EntryKey;
use super::{OperationId, Outcome, SectorContent, SectorValue, VolumeError, VolumeState, VolumeVersion};
use crate::SectorIndex;

impl<C> VolumeState<C> {
    /// Runs with the lock of every target, so a version that matched cannot change before the send.
    pub(super) fn run_write(&mut self, id: OperationId) -> Result<(), VolumeError> {
        if self.expire_operation_if_due(id) {
            return Ok(());
        }
        self.check_old_values(id)?;
        if let Some((key, conflict)) = self.find_conflict(id) {
            self.complete_after_proof(id, key, Err(conflict));
        } else if !self.scheduler.is_blocked(id)
            && let Some(array) = self.choose_array(id)?
        {
            // A home that the successor has not attached yet would commit a fenced signer's write.
            if array != self.layout.cache_array() {
                self.wait_for_first_confirmation(id);
                if self.scheduler.is_blocked(id) {
                    self.scheduler[id].is_routed_to_home = true;
                    return Ok(());
                }
            }
            self.check_commit_deadline(id, array)?;
            self.send_operation(id, array, self.next_version);
            self.next_version.counter += 1;
        }
        Ok(())
    }

    pub(super) fn run_import(&mut self, id: OperationId, version: VolumeVersion) -> Result<(), VolumeError> {
        if let Some(array) = self.choose_array(id)? {
            self.send_operation(id, array, version);
        }
        Ok(())
    }

    /// Blocks the operation on a load of each conditional target that is not in memory. Returns the first
    /// conflict, and so none while an earlier target is loading.
    fn find_conflict(&mut self, id: OperationId) -> Option<(EntryKey, VolumeError)> {
        for index in 0..self.scheduler[id].targets.len() {
            let target = &self.scheduler[id].targets[index];
            let key = target.entry;
            if let Some(expected) = target.expected_version
                && let Some(actual) = self.get_or_load_value(key, id).map(|value| value.version)
                && actual != expected
                && !self.scheduler.is_blocked(id)
            {
                let sector = self.sectors[key].sector.into();
                return Some((key, VolumeError::Conflict { sector, expected, actual }));
            }
        }
        None
    }

    fn send_operation(&mut self, id: OperationId, array: usize, version: VolumeVersion) {
        let is_cached = array == self.layout.cache_array();
        let should_bypass_cache = self.should_bypass_cache(id);
        if is_cached {
            self.allocate_lines(id);
        }
        let position = self.get_next_position(array);

        let sector_count = self.scheduler[id].targets.len();
        let mut writes = ArrayWrites::with_capacity(sector_count);
        let mut imported_content = match &self.scheduler[id].step {
            Step::Import { content, .. } => Some(content.clone()),
            _ => None,
        };
        let mut has_discard = false;
        for index in 0..sector_count {
            let target = &mut self.scheduler[id].targets[index];
            let key = target.entry;
            let is_discard = target.is_discard;
            has_discard |= is_discard;
            if is_discard && self.sectors[key].has_body() {
                self.arrays[array].open_discard_tokens.push_back(position.token);
            }
            let content = target.body.take().map_or(SectorContent::Discarded, SectorContent::Written);
            let content = imported_content.take().unwrap_or(content);
            let value = SectorValue { version, content };
            let plaintext = encode_value(self.sectors[key].sector, &value, &self.zero_body);
            if is_cached {
                let entry = &mut self.sectors[key];
                writes.push((entry.line.expect("allocate_lines gave the target a line"), Some(plaintext)));
                entry.is_write_through = is_discard
                    || should_bypass_cache
                    // Only a batch exceeds the quota, and the home would keep those lines if it were lost.
                    || self.arrays[entry.location.home].dirty_count > self.lines.quota
                    || self.corrupt_sectors.contains(SectorIndex(entry.sector));
                // The line's earlier body can no longer be loaded. This write's commit queues it again.
                if entry.value.is_none() {
                    self.dequeue_write_back(key);
                }
                self.add_open_write(array, key, WriteKind::Line(value.clone()));
                self.counters.cache_write_count += 1;
            } else {
                writes.push((self.sectors[key].location.index, Some(plaintext)));
                self.corrupt_sectors.remove(SectorIndex(self.sectors[key].sector));
                self.counters.direct_write_count += 1;
            }
            self.record_change(key);
            self.keep_old_value(key);
            self.sectors[key].last_write = position;
            let previous = self.swap_value(key, value);
            match is_cached {
                true => self.sectors.release_replaced_value(key, previous),
                // If the home fails now, a backup still needs the last committed value.
                false => self.add_open_write(array, key, WriteKind::Direct(previous)),
            }
        }
        self.send_writes(array, writes);

        self.scheduler[id].is_sent = true;
        self.release_locks(id);
        self.wait_for_commit(position, id);
        // A commit on the cache array is itself a confirmation.
        if !is_cached {
            self.wait_for_confirmation(id);
            self.scheduler[id].is_direct = true;
            self.direct_operation_count += 1;
        }
        self.scheduler[id].step = if is_cached && has_discard {
            Step::WriteBackTombstones(version)
        } else {
            Step::Complete(Ok(Outcome::Written(version)))
        };
    }
}
