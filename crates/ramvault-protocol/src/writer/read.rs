//! Quorum reads, in batches.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::{SecretBytes, StripeId};

use super::headers::{decrypt_header, resolve_header};
use super::log::{Log, SectorWrite};
use super::read_lag::LagMeter;
use super::read_window::ReadWindow;
use super::{ArrayWriter, WriterConfig};
use crate::backoff::{compute_backoff, find_earliest, is_due};
use crate::gather::{Gather, Resolution};
use crate::member::Shortage;
use crate::message::Body;
use crate::request_tracker::RequestTracker;
use crate::{
    ArrayEvent, BodyBytes, Cap, HeaderReport, Plaintext, ReadError, SectorIndex, ShardBatch, Slot, SlotSet,
    StoredValue, Timestamp, Version,
};

/// The replies to this many batches of labels or headers are under half the bytes of one batch of whole sectors.
const LABEL_BATCH_FACTOR: usize = 4;

/// After this many retries, a batch that waits for members beyond its quorum moves its reads to the end of the queue.
const SUSPECT_RETRY_COUNT: u32 = 4;

/// The answers to a batch of at most this many sectors are too small to fill a link, so it is repeated on a timer.
const SMALL_BATCH_SECTORS: usize = 4;

/// While a batch has been open for this long, the link may be saturated, and no larger batch asks every member.
const SATURATION_DELAY: Duration = Duration::from_millis(100);

/// A round trip of several times this length has as many rounds of reads.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReadKind {
    Value,
    Label,
    Header,
    /// A `Value` whose body is proven lost. It is `Corrupt` unless the header is a tombstone's.
    LostValue,
}

type CopyBody = fn(&[u8]) -> Arc<BodyBytes>;

struct Read {
    token: u64,
    sector: SectorIndex,
    kind: ReadKind,
    is_bulk: bool,
    /// It restarts when the read is first sent, so that no reply is wasted on one that waited long in the queue.
    deadline: Timestamp,
    is_sent: bool,
    /// The value of a write that committed after the request was sent. Members may have erased the older
    /// shards, so the read returns this instead and a hot sector cannot starve it.
    overtaking_value: Option<StoredValue>,
    /// What the previous gather found, for this one to confirm.
    shortage: Option<Box<Shortage>>,
}

impl Read {
    /// Adjacent results of one `ReadBulk` share an event.
    fn report_result(&self, result: Result<StoredValue, ReadError>, events: &mut VecDeque<ArrayEvent>) {
        let Self { token, sector, .. } = *self;
        match events.back_mut() {
            _ if !self.is_bulk => events.push_back(ArrayEvent::Read { token, result }),
            Some(ArrayEvent::BulkRead { token: last_token, results }) if *last_token == token => {
                results.push((sector, result))
            }
            _ => events.push_back(ArrayEvent::BulkRead { token, results: vec![(sector, result)] }),
        }
    }
}

struct ReadBatch {
    gather: Gather,
    kind: ReadKind,
    is_bulk: bool,
    /// The unanswered reads, ascending by sector.
    reads: Vec<Read>,
    send_time: Timestamp,
    /// When to ask the remaining members. It is set once their answers could complete a quorum.
    hedge_time: Option<Timestamp>,
    /// Whether the answers that set `hedge_time` have taken `SATURATION_DELAY`.
    is_queued: bool,
    retry_time: Timestamp,
    retry_count: u32,
    /// Set once a decode has failed, after which the answers are checked for the slot at fault.
    is_suspect: bool,
    /// The id of a probe is the `last_stamp` before it, and the acknowledgment of any higher stamp answers it.
    tracker: RequestTracker,
    /// Of a bulk batch.
    lag_meter: Option<LagMeter>,
}

impl ReadBatch {
    fn get_missing_slots(&self) -> SlotSet {
        self.gather.asked.difference(self.gather.get_answered_slots())
    }

    fn get_due_time(&self) -> Timestamp {
        self.hedge_time.map_or(self.retry_time, |time| time.min(self.retry_time))
    }
}

#[derive(Default)]
pub(super) struct Reads {
    /// Ascending by deadline, except for suspect reads that have yielded to the others.
    queue: VecDeque<Read>,
    batches: Vec<ReadBatch>,
    window: ReadWindow,
    /// When a batch last got its quorum.
    progress_time: Option<Timestamp>,
    copy_body: Option<CopyBody>,
}

impl Reads {
    pub fn find_deadline(&self, timeout: Duration) -> Option<Timestamp> {
        let retry_time = self.batches.iter().map(ReadBatch::get_due_time).min();
        find_earliest([retry_time, self.find_queue_deadline(timeout)])
    }

    /// While batches finish, a read that waits for the window keeps its position for up to another `timeout`.
    fn find_queue_deadline(&self, timeout: Duration) -> Option<Timestamp> {
        let Read { deadline, is_sent, .. } = *self.queue.front()?;
        let progress_time = self.progress_time.filter(|_| !is_sent);
        Some(progress_time.map_or(deadline, |time| (time + timeout / 5).clamp(deadline, deadline + timeout)))
    }

    /// A batch that has timed out does not count, because it may never finish.
    fn count_open_batches(&self) -> usize {
        self.batches.iter().filter(|batch| batch.retry_count == 0 && !batch.is_bulk).count()
    }

    /// A partial batch waits behind `max_open_entries` others, so batches grow with the round trip. It shares the
    /// packets of an entry if it can, and waits for one that is coming unless no read is open.
    fn can_start_batch(&self, config: &WriterConfig, log: &Log) -> bool {
        let Some(read) = self.queue.front() else { return false };
        let limit =
            config.limits.read_batches * if read.kind == ReadKind::Value { 1 } else { LABEL_BATCH_FACTOR };
        let is_due = || {
            let max_open_count = if log.has_pending_writes() { 1 } else { config.max_open_entries };
            log.has_unsent_entry()
                || self.queue.len() >= config.limits.fetch_sectors
                || self.count_open_batches() < max_open_count
        };
        !Cap::ReadBatches.mark_if(self.batches.len() >= limit)
            && (read.is_bulk || (is_due() && (read.kind != ReadKind::Value || self.has_window(config))))
    }

    /// A batch that has its quorum waits for a member, not for the link.
    fn has_window(&self, config: &WriterConfig) -> bool {
        let open_batches = self
            .batches
            .iter()
            .filter(|batch| batch.kind == ReadKind::Value && !batch.is_suspect && !batch.is_bulk);
        let sector_count: usize = open_batches.map(|batch| batch.gather.request.sectors.len()).sum();
        sector_count <= self.window.get_batch_count() * config.limits.fetch_sectors
    }

    /// Puts `read` into a new gather, under its old deadline.
    fn requeue_read(&mut self, read: Read) {
        let index = self.queue.partition_point(|other| other.deadline <= read.deadline);
        self.queue.insert(index, read);
    }

    pub fn record_commit(&mut self, writes: &[SectorWrite]) {
        for batch in &mut self.batches {
            for (sector, value) in writes {
                let first = batch.reads.partition_point(|read| read.sector < *sector);
                for read in batch.reads[first..].iter_mut().take_while(|read| read.sector == *sector) {
                    read.overtaking_value = Some(match value {
                        None => StoredValue::Discarded,
                        Some(value) if read.kind == ReadKind::Header => StoredValue::Header(HeaderReport {
                            header: Some(value.header),
                            is_replicated: true,
                            has_enough_shards: true,
                        }),
                        Some(value) => StoredValue::Written(value.clone()),
                    });
                }
            }
        }
    }
}

impl ArrayWriter {
    /// Makes `copy_body` create the body of each value that is read. All reads then decode in one buffer, which stays
    /// in the CPU's cache.
    pub fn set_body_allocator(&mut self, copy_body: CopyBody) {
        self.reads.copy_body = Some(copy_body);
    }

    /// Returns how far apart reads should be sent so that they share packets, if one other than a bulk read is open and
    /// has not timed out.
    pub fn get_read_interval(&self) -> Option<Duration> {
        (self.reads.count_open_batches() > 0)
            .then(|| self.round_trip.average / self.round_trip.count_sends(MIN_READ_INTERVAL))
    }

    pub(super) fn queue_read(&mut self, token: u64, sector: SectorIndex, kind: ReadKind) {
        self.reads.queue.push_back(self.create_read(token, sector, kind));
    }

    pub(super) fn queue_bulk_read(&mut self, token: u64, sectors: &[SectorIndex]) {
        for &sector in sectors {
            self.reads
                .queue
                .push_back(Read { is_bulk: true, ..self.create_read(token, sector, ReadKind::Value) });
        }
    }

    fn create_read(&self, token: u64, sector: SectorIndex, kind: ReadKind) -> Read {
        assert!(sector.0 < self.sector_count, "sector {sector} is out of range");
        let deadline = self.now + self.config.read_timeout;
        Read {
            token,
            sector,
            kind,
            is_bulk: false,
            deadline,
            is_sent: false,
            overtaking_value: None,
            shortage: None,
        }
    }

    /// Answers count in one segment only.
    pub(super) fn restart_reads(&mut self) {
        let open_reads = self.reads.batches.drain(..).flat_map(|batch| batch.reads);
        self.reads.queue.extend(open_reads.map(|read| Read { overtaking_value: None, ..read }));
        self.reads.queue.make_contiguous().sort_by_key(|read| read.deadline);
    }

    pub(super) fn expire_reads(&mut self) {
        while is_due(self.reads.find_queue_deadline(self.config.read_timeout), self.now)
            && let Some(read) = self.reads.queue.pop_front()
        {
            let result = Err(ReadError::Unavailable(self.describe_unavailability()));
            read.report_result(result, &mut self.events);
        }
    }

    pub(super) fn send_reads(&mut self) {
        while let Some(index) = self.reads.batches.iter().position(|batch| batch.get_due_time() <= self.now) {
            let mut batch = self.reads.batches.swap_remove(index);
            if batch.hedge_time.is_some() && self.are_answers_queued(&batch) {
                batch.hedge_time = Some(self.now + SATURATION_DELAY);
            }
            if batch.get_due_time() <= self.now {
                self.retry_batch(batch)
            } else {
                self.reads.batches.push(batch)
            }
        }
        self.repeat_lost_requests();
        while self.reads.can_start_batch(&self.config, &self.log) {
            let limit = Cap::ReadSectors.truncate(self.reads.queue.len(), self.config.limits.fetch_sectors);
            let Read { kind, is_bulk, token, .. } = self.reads.queue[0];
            let is_in_batch = |read: &&Read| {
                (read.kind, read.is_bulk) == (kind, is_bulk) && (!is_bulk || read.token == token)
            };
            let read_count = self.reads.queue.iter().take(limit).take_while(is_in_batch).count();
            let geometry = self
                .geometry
                .get_label_geometry()
                .filter(|_| kind == ReadKind::Label)
                .unwrap_or(self.geometry);
            let mut reads: Vec<_> = self.reads.queue.drain(..read_count).collect();
            for read in reads.iter_mut().filter(|read| !read.is_sent) {
                (read.is_sent, read.deadline) = (true, self.now + self.config.read_timeout);
            }
            reads.sort_by_key(|read| read.sector);
            let mut sectors: Vec<_> = reads.iter().map(|read| read.sector).collect();
            sectors.dedup();
            let gather = Gather::new(geometry, self.create_stamp(), self.log.commit, sectors.into());
            // The first read quorum to answer decides, so no slow member delays a read. A full or bulk batch is
            // limited by the link instead, and asks the others only after a timeout.
            let is_saturated = read_count > SMALL_BATCH_SECTORS
                && self.reads.batches.iter().any(|batch| batch.send_time + SATURATION_DELAY <= self.now);
            let slots = if read_count == self.config.limits.fetch_sectors || is_bulk || is_saturated {
                self.choose_read_quorum(is_bulk, is_saturated)
            } else {
                self.record.get_occupied_slots()
            };
            let retry_time = self.now + self.get_retry_timeout().min(self.config.read_timeout / 2);
            let mut batch = ReadBatch {
                gather,
                kind,
                is_bulk,
                reads,
                send_time: self.now,
                hedge_time: None,
                is_queued: false,
                retry_time,
                retry_count: 0,
                is_suspect: false,
                tracker: RequestTracker::default(),
                lag_meter: is_bulk.then(|| LagMeter::new(slots)),
            };
            self.ask_slots(&mut batch, slots);
            self.reads.batches.push(batch);
        }
    }

    /// Like `choose_voters`. But behind a saturated link every member seems late, and their connections get unequal
    /// shares, so it takes those with the fewest unanswered sectors.
    fn choose_read_quorum(&self, is_bulk: bool, is_saturated: bool) -> SlotSet {
        let count = self.geometry.read_quorum();
        let prompt_slots = if is_bulk { self.choose_bulk_voters(count) } else { self.choose_voters(count) };
        let voters = self.find_reachable_voters();
        if (prompt_slots.len() == count && !is_saturated) || voters.len() < count {
            return prompt_slots;
        }
        let mut slots: Vec<_> = voters.iter().collect();
        slots.sort_by_cached_key(|&slot| {
            let link = &self.links[slot.index()];
            let open_batches =
                self.reads.batches.iter().filter(|batch| batch.get_missing_slots().contains(slot));
            (
                link.tally.gap.is_some() || link.is_silent(self.now, self.get_stall_timeout()),
                open_batches.map(|batch| batch.gather.request.sectors.len()).sum::<usize>(),
                link.awaiting_since.map(|since| self.now.saturating_sub(since)),
            )
        });
        slots.into_iter().take(count).collect()
    }

    /// Whether the link is saturated, and each missing member still delivers earlier answers. A hedge would then only
    /// take a share of that link.
    fn are_answers_queued(&self, batch: &ReadBatch) -> bool {
        let is_recent = |time: Timestamp| self.now < time + self.config.read_timeout / 5;
        batch.is_queued
            && batch
                .get_missing_slots()
                .iter()
                .all(|slot| self.links[slot.index()].last_read_reply_time.is_some_and(is_recent))
    }

    /// The missing answers get as long again as the others took, because they may only be queued behind those.
    fn schedule_hedge(&mut self, index: usize) {
        // After an outage, the estimated round trip can exceed `read_timeout`.
        let timeout = self.get_hedge_timeout().min(self.config.read_timeout / 2);
        let batch = &mut self.reads.batches[index];
        let unasked = self.record.get_occupied_slots().difference(batch.gather.asked);
        if !unasked.is_empty()
            && batch.gather.get_answered_slots().len() + unasked.len() >= self.geometry.read_quorum()
        {
            let delay = self.now.saturating_sub(batch.send_time).min(self.config.read_timeout / 4);
            batch.is_queued |= batch.hedge_time.is_none() && batch.send_time + SATURATION_DELAY <= self.now;
            batch.hedge_time.get_or_insert((batch.send_time + timeout).max(self.now + delay));
        }
    }

    fn repeat_lost_requests(&mut self) {
        let mut batches = std::mem::take(&mut self.reads.batches);
        for batch in batches.iter_mut().filter(|batch| batch.tracker.get_probe_id().is_some()) {
            let lost_slots = batch
                .tracker
                .take_lost_slots(|slot, stamp| self.links[slot.index()].tally.acknowledged_stamp > stamp);
            let slots = lost_slots.difference(batch.gather.get_answered_slots());
            self.ask_slots(batch, slots);
        }
        self.reads.batches = batches;
    }

    /// Makes `send_writes` send each of `slots` a message, whose acknowledgment follows any queued answer.
    fn mark_overdue(&mut self, batch: &mut ReadBatch, slots: SlotSet) {
        for slot in batch.tracker.add_probe(self.last_stamp, slots).iter() {
            self.links[slot.index()].retry_now(self.now);
        }
    }

    fn ask_slots(&mut self, ReadBatch { gather, kind, .. }: &mut ReadBatch, slots: SlotSet) {
        gather.asked = gather.asked.union(slots);
        for slot in slots.iter() {
            self.links[slot.index()].record_request(self.now);
            let create_body = match kind {
                ReadKind::Value => Body::Fetch,
                ReadKind::Label => Body::FetchLabels,
                ReadKind::Header | ReadKind::LostValue => Body::FetchHeaders,
            };
            self.send_to_slot(slot, create_body(gather.request.clone()));
        }
    }

    /// Ends the gather for each sector that the silent members could not complete. `Corrupt` invites an overwrite,
    /// and one gather's answers are from different times, so it takes the same proof of loss as a member needs.
    fn resolve_shortages(&mut self, batch: &mut ReadBatch) {
        for read in std::mem::take(&mut batch.reads) {
            let index = batch.gather.find_index(read.sector).filter(|_| read.overtaking_value.is_none());
            match index.and_then(|index| Shortage::find(&batch.gather, index, &self.record, self.log.stable))
            {
                None => batch.reads.push(read),
                Some(later) if read.shortage.as_ref().and_then(|first| first.confirm(&later)).is_some() => {
                    if read.kind == ReadKind::Value {
                        self.reads.requeue_read(Read { kind: ReadKind::LostValue, shortage: None, ..read });
                    } else {
                        read.report_result(Err(ReadError::Corrupt), &mut self.events);
                    }
                }
                Some(first) => self.reads.requeue_read(Read { shortage: Some(Box::new(first)), ..read }),
            }
        }
    }

    fn retry_batch(&mut self, mut batch: ReadBatch) {
        // A commit may have overtaken an undecodable read after the last answer.
        if batch.gather.has_quorum() && batch.reads.iter().any(|read| read.overtaking_value.is_some()) {
            return self.complete_reads(batch);
        }
        self.resolve_shortages(&mut batch);
        let is_blocking = batch.is_suspect
            && batch.retry_count >= SUSPECT_RETRY_COUNT
            && self.reads.batches.len() + 1 >= self.config.limits.read_batches
            && self.reads.batches.iter().all(|other| other.is_suspect)
            && !self.reads.queue.is_empty();
        let unavailable = ReadError::Unavailable(self.describe_unavailability());
        for read in batch.reads.extract_if(.., |read| read.deadline <= self.now) {
            read.report_result(Err(unavailable), &mut self.events);
        }
        if is_blocking {
            return self
                .reads
                .queue
                .extend(batch.reads.into_iter().map(|read| Read { overtaking_value: None, ..read }));
        }
        let Some(deadline) = batch.reads.iter().map(|read| read.deadline).min() else { return };

        let unanswered = self.record.get_occupied_slots().difference(batch.gather.get_answered_slots());
        let asked = batch.gather.asked;
        if batch.hedge_time.take_if(|time| *time <= self.now).is_some() {
            self.ask_slots(&mut batch, unanswered.difference(asked));
        } else if batch.gather.request.sectors.len() <= SMALL_BATCH_SECTORS {
            self.ask_slots(&mut batch, unanswered);
            // A member that answers again is asked at once, not after this backoff.
            batch.tracker = RequestTracker::new(self.last_stamp, unanswered);
        } else {
            self.mark_overdue(&mut batch, unanswered.intersection(asked));
        }
        batch.retry_count += 1;
        let backoff =
            compute_backoff(self.get_retry_timeout(), batch.retry_count - 1).max(Duration::from_nanos(1));
        batch.retry_time = deadline.min(self.now + backoff);
        self.reads.batches.push(batch);
    }

    pub(super) fn handle_read_reply(&mut self, slot: Slot, request_id: u64, shards: ShardBatch) {
        self.links[slot.index()].last_read_reply_time = Some(self.now);
        let Some(index) =
            self.reads.batches.iter().position(|batch| batch.gather.request.request_id == request_id)
        else {
            return;
        };
        let batch = &mut self.reads.batches[index];
        if !batch.gather.add_reply(slot, shards) {
            return;
        }
        if let ReadBatch { lag_meter: Some(meter), gather, .. } = batch {
            meter.record_answers(self.now, gather.get_answered_slots(), gather.has_quorum(), &mut self.links);
        }
        if batch.retry_count <= 1 {
            self.round_trip.add_sample(self.now, request_id);
        }
        if batch.gather.has_quorum() {
            let batch = self.reads.batches.swap_remove(index);
            self.round_trip.add_quorum_sample(self.now.saturating_sub(batch.send_time));
            if batch.kind == ReadKind::Value && !batch.is_suspect && !batch.is_bulk {
                self.reads.progress_time = Some(self.now);
                let limits = &self.config.limits;
                let is_full = batch.reads.len() >= limits.fetch_sectors;
                self.reads.window.add_sample(
                    self.now.saturating_sub(batch.send_time),
                    is_full,
                    limits.read_batches,
                );
            }
            self.complete_reads(batch);
        } else {
            self.schedule_hedge(index);
        }
    }

    /// A read quorum of unsealed answers to this request proves that no later segment had begun.
    fn complete_reads(&mut self, mut batch: ReadBatch) {
        let gather = &batch.gather;
        let occupied = self.record.get_occupied_slots();
        // A member that was refilling may have become a voter, whose answer is on its way.
        let is_exhausted = occupied.difference(gather.get_answered_slots()).is_empty();
        let mut faults = Vec::new();
        for mut read in std::mem::take(&mut batch.reads) {
            let Read { sector, kind, .. } = read;
            let is_label = kind == ReadKind::Label;
            let result = read.overtaking_value.take().map(Ok).or_else(|| {
                let index = gather.find_index(sector)?;
                if let Some(result) = self.answer_from_header(gather, index, kind) {
                    return Some(result);
                }
                let code = self.label_code.as_mut().filter(|_| is_label).unwrap_or(&mut self.code);
                let resolution = gather.resolve(code, index);
                if batch.is_suspect {
                    faults.extend(gather.list_faults(code, [(index, &resolution)].into_iter()));
                }
                let value = self.decrypt_resolution(sector, resolution, is_label);
                value.or_else(|| self.find_tombstone(gather, index).filter(|_| !is_label)).map(Ok)
            });
            match result {
                Some(result) => read.report_result(result, &mut self.events),
                None => batch.reads.push(read),
            }
        }
        if is_exhausted {
            self.resolve_shortages(&mut batch);
        }
        for (slot, sectors) in faults {
            self.send_to_slot(slot, Body::RepairHint { sectors });
        }
        if !batch.reads.is_empty() {
            batch.is_suspect = true;
            let unasked = occupied.difference(batch.gather.asked);
            self.ask_slots(&mut batch, unasked);
            self.reads.batches.push(batch);
        }
    }

    /// Returns `None` if a read of `kind` needs shards, or more answers.
    fn answer_from_header(
        &self,
        gather: &Gather,
        index: usize,
        kind: ReadKind,
    ) -> Option<Result<StoredValue, ReadError>> {
        let cipher = &self.encoder.header_cipher;
        match kind {
            ReadKind::Value => None,
            ReadKind::Label => Some(Ok(StoredValue::Label(decrypt_header(cipher, gather, index)?))),
            ReadKind::Header => resolve_header(cipher, gather, index).map(Ok),
            ReadKind::LostValue => {
                gather.find_newest_version(index)?;
                Some(self.find_tombstone(gather, index).ok_or(ReadError::Corrupt))
            }
        }
    }

    /// Returns the newest write of the sector at `index` if it is a tombstone, which is complete without its body.
    fn find_tombstone(&self, gather: &Gather, index: usize) -> Option<StoredValue> {
        let header = decrypt_header(&self.encoder.header_cipher, gather, index)?;
        (u128::from_le_bytes(header) & Plaintext::TOMBSTONE_BIT != 0).then(|| {
            let body = Arc::new(SecretBytes::zeroed(self.geometry.body_bytes()).into());
            StoredValue::Written(Plaintext { header, body })
        })
    }

    fn decrypt_resolution(
        &mut self,
        sector: SectorIndex,
        resolution: Resolution,
        is_label: bool,
    ) -> Option<StoredValue> {
        match resolution {
            Resolution::Unknown | Resolution::Undecodable(_) => None,
            Resolution::Empty(Version(0)) => Some(StoredValue::Unwritten),
            Resolution::Empty(_) => Some(StoredValue::Discarded),
            Resolution::Decoded(version, stripe) => {
                let (cipher, id) = (&self.encoder.cipher, StripeId { sector: sector.0, version: version.0 });
                if is_label {
                    return cipher.decrypt_label(id, stripe).ok().map(StoredValue::Label);
                }
                let (header, body) = cipher.decrypt(id, stripe).ok()?;
                let Some(copy_body) = self.reads.copy_body else {
                    return Some(StoredValue::Written(Plaintext { header, body: Arc::new(body.into()) }));
                };
                let plaintext = Plaintext { header, body: copy_body(&body) };
                self.code.recycle_buffer(body);
                Some(StoredValue::Written(plaintext))
            }
        }
    }
}
