//! Packs queued writes into entries, encrypts and encodes them once, and keeps them for resending.

use std::collections::VecDeque;
use std::sync::Arc;

use ramvault_codec::StripeId;
use rand::RngExt;
use smallvec::SmallVec;

use super::ArrayWriter;
use super::link::Link;
use crate::message::Entry;
use crate::{
    Content, MAX_ENTRY_WRITES, Plaintext, SectorIndex, SectorShards, ShardBatch, Timestamp, Version,
};

pub(super) type SectorWrite = (SectorIndex, Option<Plaintext>);

#[derive(Clone, Copy)]
pub(super) enum Token {
    Write(u64),
    Stable(u64),
}

pub(super) struct QueuedWrite {
    pub token: Token,
    pub writes: SmallVec<[SectorWrite; 1]>,
}

pub(super) struct LogEntry {
    /// Indexed by slot.
    pub parts: SmallVec<[Arc<Entry>; 16]>,
    /// Kept until the commit, for the reads that it overtakes.
    pub writes: Vec<SectorWrite>,
    /// The share of the window. An empty entry takes one.
    pub weight: usize,
    pub last_write_token: Option<u64>,
    pub created: Timestamp,
}

#[derive(Default)]
pub(super) struct Log {
    pub queue: VecDeque<QueuedWrite>,
    /// The newest entries, ending at `assigned`. It includes every uncommitted one.
    pub tail: VecDeque<LogEntry>,
    pub assigned: Version,
    pub commit: Version,
    pub stable: Version,
    pub uncommitted_weight: usize,
    pub committed_weight: usize,
}

impl Log {
    pub fn start_at(&mut self, start: Version) {
        (self.assigned, self.commit) = (start, start);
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

    fn has_full_entry_queued(&self) -> bool {
        let weights = self.queue.iter().take(MAX_ENTRY_WRITES).map(|queued| queued.writes.len().max(1));
        weights.sum::<usize>() >= MAX_ENTRY_WRITES
    }

    /// Erases the committed entries that every member holds, and those beyond `limit`.
    pub fn trim_tail(&mut self, held_by_all: Version, limit: usize) {
        while self.get_tail_start() <= self.commit
            && (self.get_tail_start() <= held_by_all || self.committed_weight > limit)
        {
            let Some(entry) = self.tail.pop_front() else { break };
            self.committed_weight -= entry.weight;
        }
    }
}

impl ArrayWriter {
    pub(super) fn create_entries(&mut self) {
        if self.log.queue.is_empty() || !self.has_read_quorum() || self.is_spare_memory_full() {
            return;
        }
        while let Some(first) = self.log.queue.front() {
            // A write larger than the window goes alone, so that a small window refuses nothing.
            let room = self.config.window.saturating_sub(self.log.uncommitted_weight);
            let has_room = room >= first.writes.len().max(1) || self.log.uncommitted_weight == 0;
            let open_count = (self.log.assigned.0 - self.log.commit.0) as usize;
            if !has_room || (open_count >= self.config.max_open_entries && !self.log.has_full_entry_queued())
            {
                break;
            }
            self.create_entry(room.max(first.writes.len()).min(MAX_ENTRY_WRITES));
        }
    }

    fn is_spare_memory_full(&self) -> bool {
        let is_blocking = |link: &Link| {
            link.tally.is_spare_memory_full && !link.is_silent(self.now, self.config.unreachable_timeout)
        };
        !self.select_slots(is_blocking).is_empty()
    }

    fn create_entry(&mut self, write_limit: usize) {
        let version = self.log.assigned.next();
        let (mut writes, mut last_write_token) = (Vec::<SectorWrite>::new(), None);
        while let Some(queued) =
            self.log.queue.pop_front_if(|queued| writes.len() + queued.writes.len() <= write_limit)
        {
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
        let (parts, weight) = (self.encode_entry(version, &writes), writes.len().max(1));
        self.log.tail.push_back(LogEntry { parts, writes, weight, last_write_token, created: self.now });
        self.log.assigned = version;
        self.log.uncommitted_weight += weight;
    }

    fn can_omit_spares(&self) -> bool {
        let (timeout, tail_start) = (self.get_retry_timeout(), self.log.get_tail_start());
        let is_keeping_up =
            |link: &Link| !link.is_silent(self.now, timeout) && link.tally.last.next() >= tail_start;
        self.config.omit_spares && self.iter_links().all(|(_, link)| is_keeping_up(link))
    }

    fn encode_entry(&mut self, version: Version, writes: &[SectorWrite]) -> SmallVec<[Arc<Entry>; 16]> {
        let geometry = self.geometry;
        let has_spares = !self.can_omit_spares();
        let byte_count = writes.iter().filter(|(_, value)| value.is_some()).count()
            * (1 + usize::from(has_spares))
            * geometry.shard_bytes();
        let mut batches: SmallVec<[_; 16]> =
            (0..geometry.slot_count()).map(|_| ShardBatch::with_capacity(writes.len(), byte_count)).collect();
        for &(sector, ref value) in writes {
            let Some(Plaintext { header, body }) = value else {
                batches
                    .iter_mut()
                    .for_each(|batch| batch.push(SectorShards { sector, version, content: Content::Empty }));
                continue;
            };
            // Versions repeat after a rollback and across arrays, so the nonce is random.
            let id = StripeId { sector: sector.0, version: version.0 };
            let stripe = self.cipher.encrypt(id, self.nonces.random(), header, body);
            let mut outputs: SmallVec<[_; 16]> = batches
                .iter_mut()
                .map(|batch| batch.reserve_shards(geometry, sector, version, has_spares))
                .collect();
            self.code.encode(&stripe, &mut outputs);
        }
        batches.into_iter().map(|shards| Arc::new(Entry { version, shards })).collect()
    }
}
