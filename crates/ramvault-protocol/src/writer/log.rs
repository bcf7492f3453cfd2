//! Packs queued writes into entries, and keeps the entries for resending.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;

use super::ArrayWriter;
use super::encoder::{EncodeJob, EncodedEntry};
use super::link::Link;
use crate::array_interface::ArrayWrites;
use crate::{Cap, Plaintext, SectorIndex, Timestamp, Version};

/// An entry may always start once it has this fraction of the uncommitted bodies (`journal/relay.md`).
const MIN_SIZE_RATIO: usize = 2;
/// A long path has more open entries than `max_open_entries`, but no more than one per this time.
const MIN_ENTRY_INTERVAL: Duration = Duration::from_millis(1);

pub(super) type SectorWrite = (SectorIndex, Option<Plaintext>);

#[derive(Clone, Copy)]
pub(super) enum Token {
    Write(u64),
    Stable(u64),
}

pub(super) struct QueuedWrite {
    pub token: Token,
    pub writes: ArrayWrites,
}

impl QueuedWrite {
    fn get_weight(&self) -> usize {
        self.writes.len().max(1)
    }
}

pub(super) struct LogEntry {
    pub source: EncodeJob,
    /// `None` before the entry is encoded, and once every member has been sent its part: memory that is reused at
    /// once stays in the CPU's cache.
    encoded: Option<EncodedEntry>,
    /// The share of the window. An empty entry takes one.
    pub weight: usize,
    pub last_write_token: Option<u64>,
    /// Only a message with at least this stamp was sent after the submission of the writes.
    pub stamp: u64,
    pub creation_time: Timestamp,
}

impl LogEntry {
    pub fn get_or_encode(&self) -> EncodedEntry {
        self.encoded.clone().unwrap_or_else(|| self.source.run())
    }
}

#[derive(Default)]
pub(super) struct Log {
    pub queue: VecDeque<QueuedWrite>,
    /// How many of the first writes of `queue` a pause at the spare limit does not hold.
    exempt_count: usize,
    /// The entries after `assigned`. Each enters `tail` once it and all earlier ones are encoded.
    encoding: VecDeque<LogEntry>,
    /// The newest entries, ending at `assigned`. It includes every uncommitted one.
    pub tail: VecDeque<LogEntry>,
    pub assigned: Version,
    /// `assigned` at the last flush.
    pub flushed: Version,
    pub commit: Version,
    pub stable: Version,
    /// The stripes through this version have been dropped.
    released: Version,
    pub uncommitted_weight: usize,
    /// The uncommitted writes that are no discards.
    pub uncommitted_body_count: usize,
    pub committed_weight: usize,
    pub unstable_entries: super::spares::UnstableEntries,
}

impl Log {
    pub fn start_at(&mut self, start: Version) {
        (self.assigned, self.commit, self.released) = (start, start, start);
    }

    pub fn get_tail_start(&self) -> Version {
        Version(self.assigned.0 + 1 - self.tail.len() as u64)
    }

    pub fn find_index(&self, version: Version) -> Option<usize> {
        version
            .0
            .checked_sub(self.get_tail_start().0)
            .map(|index| index as usize)
            .filter(|&index| index < self.tail.len())
    }

    /// Returns nothing unless the tail has `first`.
    pub fn iter_range(&self, first: Version, last: Version) -> impl Iterator<Item = &LogEntry> {
        let entries = self.tail.range(self.find_index(first).unwrap_or(self.tail.len())..);
        entries.take_while(move |entry| entry.source.version <= last)
    }

    pub fn add_encoded_entry(&mut self, encoded: EncodedEntry) {
        let index = encoded.get_version().0.checked_sub(self.assigned.next().0);
        // A fenced writer has dropped its log.
        let Some(entry) = index.and_then(|index| self.encoding.get_mut(index as usize)) else { return };
        entry.encoded = Some(encoded);
        while let Some(entry) = self.encoding.pop_front_if(|entry| entry.encoded.is_some()) {
            self.tail.push_back(entry);
            self.assigned = self.assigned.next();
        }
    }

    pub fn release_stripes(&mut self, sent_to_all: Version) {
        while self.released < sent_to_all.min(self.assigned) {
            self.released = self.released.next();
            if let Some(index) = self.find_index(self.released) {
                self.tail[index].encoded = None;
            }
        }
    }

    /// Encodes the uncommitted entries again, once for all members instead of once for each.
    pub fn restore_stripes(&mut self) {
        let uncommitted = self.tail.iter_mut().rev().take_while(|entry| entry.source.version > self.commit);
        uncommitted.for_each(|entry| entry.encoded = Some(entry.get_or_encode()));
        self.released = self.released.min(self.commit);
    }

    /// Whether this flush will send an entry for the first time.
    pub fn has_unsent_entry(&self) -> bool {
        self.flushed < self.assigned
    }

    /// Whether writes wait for an entry, or for its encoding.
    pub fn has_pending_writes(&self) -> bool {
        !self.queue.is_empty() || !self.encoding.is_empty()
    }

    fn get_last_created(&self) -> Version {
        Version(self.assigned.0 + self.encoding.len() as u64)
    }

    fn has_queued_weight(&self, weight: usize) -> bool {
        self.queue.iter().take(weight).map(QueuedWrite::get_weight).sum::<usize>() >= weight
    }

    /// Erases the oldest committed entries while `should_erase` holds for one and `committed_weight`.
    pub fn trim_tail(&mut self, should_erase: impl Fn(&LogEntry, usize) -> bool) {
        while let Some(entry) = (self.tail).pop_front_if(|entry| {
            entry.source.version <= self.commit && should_erase(entry, self.committed_weight)
        }) {
            self.committed_weight -= entry.weight;
        }
    }
}

impl ArrayWriter {
    pub(super) fn create_entries(&mut self, mut encode: impl FnMut(EncodeJob) -> Option<EncodedEntry>) {
        if self.log.queue.is_empty() || !self.has_read_quorum() {
            return;
        }
        let is_paused = self.is_spare_memory_full();
        let max_open_count = self.get_max_open_entries();
        while let Some(first) = self.log.queue.front().filter(|_| !is_paused || self.log.exempt_count > 0) {
            // A write larger than the window goes alone, so that a small window refuses nothing.
            let free_weight = self.config.window.saturating_sub(self.log.uncommitted_weight);
            let fits_window = free_weight >= first.get_weight() || self.log.uncommitted_weight == 0;
            let open_count = (self.log.get_last_created().0 - self.log.commit.0) as usize;
            let entry_writes = self.config.limits.entry_writes;
            let is_full = Cap::EntryWrites.mark_if(self.log.has_queued_weight(entry_writes));
            // A small entry would commit right behind a large one, and the open entries would travel as one.
            let size_ratio = (max_open_count / 2).max(MIN_SIZE_RATIO);
            let is_small = !self.log.has_queued_weight(self.log.uncommitted_body_count.div_ceil(size_ratio));
            if Cap::WriterWindow.mark_if(!fits_window)
                || Cap::OpenEntries.mark_if((open_count >= max_open_count || is_small) && !is_full)
            {
                break;
            }
            let write_limit = free_weight.min(entry_writes).max(first.writes.len());
            if let Some(entry) = encode(self.create_entry(write_limit)) {
                self.log.add_encoded_entry(entry);
            }
        }
    }

    fn get_max_open_entries(&self) -> usize {
        // The size rule keeps about half of the limit open.
        let send_count = self.round_trip.count_sends(MIN_ENTRY_INTERVAL) as usize;
        self.config.max_open_entries.saturating_mul(send_count.max(MIN_SIZE_RATIO)) / MIN_SIZE_RATIO
    }

    /// The members then get no more than if these writes had left just before the pause.
    pub(super) fn exempt_queued_writes(&mut self) {
        let mut weight = self.log.uncommitted_weight;
        let fits_window = |write: &&QueuedWrite| {
            weight += write.get_weight();
            weight <= self.config.window
        };
        self.log.exempt_count = self.log.queue.iter().take_while(fits_window).count();
    }

    pub(super) fn is_spare_memory_full(&self) -> bool {
        let is_blocking = |link: &Link| {
            link.is_spare_memory_full && !link.is_silent(self.now, self.config.unreachable_timeout)
        };
        // Without a read quorum, silence does not show that the pause has ended.
        !self.select_slots(is_blocking).is_empty()
            || (self.availability.reported_members.is_spare_memory_full && !self.has_read_quorum())
    }

    fn create_entry(&mut self, write_limit: usize) -> EncodeJob {
        let version = self.log.get_last_created().next();
        let (mut writes, mut last_write_token) = (Vec::<SectorWrite>::new(), None);
        while let Some(queued) =
            self.log.queue.pop_front_if(|queued| writes.len() + queued.writes.len() <= write_limit)
        {
            self.log.exempt_count = self.log.exempt_count.saturating_sub(1);
            match queued.token {
                Token::Write(token) => last_write_token = Some(token),
                Token::Stable(token) => self.waiters.stable.push_back((version, token)),
            }
            for (sector, value) in queued.writes {
                // The entry commits as a whole, so only the last write of a sector can ever be read.
                match writes.iter_mut().find(|(earlier, _)| *earlier == sector) {
                    Some(earlier) => earlier.1 = value,
                    None => writes.push((sector, value)),
                }
            }
        }
        let weight = writes.len().max(1);
        let job = EncodeJob {
            encoder: Arc::clone(&self.encoder),
            version,
            writes: writes.into(),
            spare_slots: self.spare_slots,
            nonce_seed: self.nonces.random(),
        };
        self.log.encoding.push_back(LogEntry {
            source: job.clone(),
            encoded: None,
            weight,
            last_write_token,
            stamp: self.last_stamp + 1,
            creation_time: self.now,
        });
        self.log.uncommitted_weight += weight;
        self.log.uncommitted_body_count += job.count_bodies();
        job
    }
}
