//! A joiner's side of refill: requests every range, stores its shards, and becomes a voter.

use std::collections::BTreeMap;
use std::time::Duration;

use ramvault_codec::Geometry;

use super::decoder_choice::DecoderLatencies;
use super::fetch::{FETCH_TIMEOUT_FACTOR, GatherTask, MAX_RETRY_DELAY, Purpose};
use crate::backoff::find_earliest;
use crate::member::membership::Targets;
use crate::member::storage::Origin;
use crate::member::{Member, RefillMode, Role};
use crate::message::Body;
use crate::request_tracker::RequestTracker;
use crate::{
    Backoff, Cap, Content, FlowLimits, FlowWindow, Lease, SectorShards, ShardBatch, Slot, SlotSet, Timestamp,
    Version,
};

/// After this many attempts at a range, a joiner no longer trusts its guess of who votes.
const MAX_VOTER_ATTEMPTS: u32 = 2;

/// The host repeats its limit every second. Without a host, a joiner refills at its own pace.
const HOST_LIMIT_LIFETIME: Duration = Duration::from_secs(3);

/// A decoder repeats `RefillPending` at least every second, on a link that is congested.
const PENDING_LIFETIME: Duration = Duration::from_secs(5);

/// The longest that a joiner waits for a decoder that answers nothing, whose reply may be queued.
const MAX_SILENCE_TIMEOUT: Duration = Duration::from_secs(8);

/// The smallest window of a joiner, and the ranges that it repeats under any lower limit of its host.
const MIN_WINDOW: usize = 2;

/// Keeps the replies in flight within the transport's queues, whatever the host configures.
const MAX_WINDOW: u32 = 256;

/// The most ranges that a joiner requests from one decoder at once. Their requests, and the decoder's own, then share
/// their packets (`journal/bulk-cpu.md`).
pub(super) const MAX_BATCH_RANGES: usize = 4;

/// A window has at least this many batches, so that a small one still uses several decoders.
const MIN_WINDOW_BATCHES: usize = 6;

/// The most samples that wait for the host's next request for the status.
const MAX_HOST_SAMPLES: usize = 256;

/// The share of the host's repair budget that this joiner has.
pub(super) struct HostLimit {
    range_count: usize,
    lease: Lease,
    /// Whether the host derives `range_count` from `samples`, so that it replaces the joiner's own window.
    is_window: bool,
    /// The arrival time and the latency of each range.
    samples: Vec<(Timestamp, Duration)>,
}

struct OpenRange {
    deadline: Timestamp,
    request_time: Timestamp,
    attempt_count: u32,
    decoder: SlotSet,
    /// Every decoder that was asked, and when the first one was.
    asked: SlotSet,
    open_time: Timestamp,
    /// Each `RefillPending` renews it.
    pending_lease: Lease,
    /// The loss probes to `decoder`, which share one id.
    tracker: RequestTracker,
    /// The decoders in a row that have answered nothing.
    silence_count: u32,
    /// Whether another joiner's request started the decode. The time to the reply is then less than the path's latency.
    is_shared: bool,
}

impl OpenRange {
    fn new(now: Timestamp) -> Self {
        Self {
            deadline: now,
            request_time: now,
            attempt_count: 0,
            decoder: SlotSet::default(),
            asked: SlotSet::default(),
            open_time: now,
            pending_lease: Lease::default(),
            tracker: RequestTracker::default(),
            silence_count: 0,
            is_shared: false,
        }
    }
}

pub(super) struct Refill {
    /// The ranges supply at least the versions through this one, and the log all later ones.
    pub base: Version,
    is_done: Vec<bool>,
    done_count: u32,
    /// Every lower range is done or open.
    next_range: u32,
    /// Those from `next_range` on belong to a batch or to another joiner's request, and count toward the window too.
    open_ranges: BTreeMap<u32, OpenRange>,
    /// Applies while the host has no window for all its joiners.
    window: FlowWindow,
    max_window: usize,
    /// The decaying maximum of the time that a range took.
    latency: Option<Duration>,
    decoder_latencies: DecoderLatencies,
    /// The highest version that was left to the log.
    skipped: Version,
    started: Timestamp,
    range_interval: Duration,
}

impl Refill {
    pub fn done_count(&self) -> u32 {
        self.done_count
    }

    /// Returns how many ranges may be open.
    fn get_range_limit(&self, host_limit: Option<&HostLimit>) -> usize {
        match host_limit {
            Some(limit) if limit.is_window => limit.range_count.min(self.max_window),
            Some(limit) => limit.range_count.min(self.window.get_size()),
            None => self.window.get_size(),
        }
    }

    fn get_batch_length(&self, host_limit: Option<&HostLimit>) -> usize {
        let max_length = if self.range_interval.is_zero() { MAX_BATCH_RANGES } else { 1 };
        // The last ranges have no later one with the same decoder, and must not wait for its room.
        let remaining_length = (self.is_done.len() - self.next_range as usize) / Geometry::MAX_SLOTS;
        (self.get_range_limit(host_limit) / MIN_WINDOW_BATCHES).min(remaining_length).clamp(1, max_length)
    }

    /// Returns when the range limit and `max_refill_rate` may allow the next range, if one remains.
    fn find_next_range_time(&self, host_limit: Option<&HostLimit>) -> Option<Timestamp> {
        if self.next_range as usize >= self.is_done.len() {
            None
        } else if Cap::RefillWindow.mark_if(
            self.open_ranges.len() + self.get_batch_length(host_limit) > self.get_range_limit(host_limit),
        ) {
            host_limit.map(|limit| limit.lease.expiry_time())
        } else {
            Some(self.started + self.range_interval * self.next_range)
        }
    }
}

impl Member {
    /// For the next 3 s, lets a refill open a range only while fewer than `range_count` of 128 sectors are open.
    /// At 0 the joiner still stores the ranges that other joiners request.
    pub fn limit_refill(&mut self, now: Timestamp, range_count: u32) {
        self.set_host_limit(now, range_count, false);
    }

    /// Like [`Self::limit_refill`], for a host that controls congestion with [`Self::take_refill_samples`]. The
    /// joiner then uses all of `range_count` at once.
    pub fn set_refill_window(&mut self, now: Timestamp, range_count: u32) {
        self.set_host_limit(now, range_count, true);
    }

    /// Returns the arrival time and the latency of the ranges that this joiner has requested first, since the last call.
    pub fn take_refill_samples(&mut self) -> Vec<(Timestamp, Duration)> {
        let host_limit = self.recovery.host_refill_limit.as_mut();
        host_limit.map(|limit| std::mem::take(&mut limit.samples)).unwrap_or_default()
    }

    fn get_host_limit(&self) -> Option<&HostLimit> {
        self.recovery.host_refill_limit.as_ref().filter(|limit| limit.lease.is_valid(self.now))
    }

    fn set_host_limit(&mut self, now: Timestamp, range_count: u32, is_window: bool) {
        self.now = now;
        let range_count = self.refill_ranges.scale_limit(range_count) as usize;
        let is_resumed = self.is_refill_paused() && range_count > 0;
        let (lease, samples) = (Lease::new(now, HOST_LIMIT_LIFETIME), self.take_refill_samples());
        self.recovery.host_refill_limit = Some(HostLimit { range_count, lease, is_window, samples });
        if let Some(prefill) = self.recovery.prefill.as_mut().filter(|_| is_resumed) {
            prefill.request_now(now);
        }
        if self.role == Role::Refilling {
            self.ask_unreported_peers();
        }
    }

    /// Returns true from the first range of a refill or prefill of an array that has been written.
    pub fn is_filling_written_table(&self) -> bool {
        self.recovery.refill.as_ref().is_some_and(|refill| refill.base > Version(0) && refill.done_count > 0)
    }

    pub(super) fn is_refill_paused(&self) -> bool {
        self.get_host_limit().is_some_and(|limit| limit.range_count == 0)
    }

    pub(in crate::member) fn start_refill(&mut self, base: Version) {
        let range_count = self.refill_ranges.count();
        let min_duration = self.config.max_refill_rate.map_or(Duration::ZERO, |rate| {
            Duration::from_secs(self.ranges.sector_count().into()) / rate.get()
        });
        let max_window =
            self.refill_ranges.scale_limit(self.config.refill_window).clamp(1, MAX_WINDOW) as usize;
        self.membership.hints_mut().record_refill_start(self.slot);
        self.recovery.refill = Some(Refill {
            base,
            is_done: vec![false; range_count as usize],
            done_count: 0,
            next_range: 0,
            open_ranges: BTreeMap::new(),
            window: FlowWindow::new(FlowLimits {
                min_size: MIN_WINDOW.min(max_window),
                initial_size: MIN_WINDOW,
                max_size: max_window,
                max_queue_delay: self.config.retry_timeout * 5 / 2,
            }),
            max_window,
            latency: None,
            decoder_latencies: DecoderLatencies::default(),
            skipped: Version(0),
            started: self.now,
            range_interval: min_duration / range_count,
        });
    }

    /// A new record has cancelled the decoders' gathers. Finished ranges stay valid.
    pub(super) fn restart_refill_requests(&mut self) {
        for open_range in self.recovery.refill.iter_mut().flat_map(|refill| refill.open_ranges.values_mut()) {
            *open_range = OpenRange::new(self.now);
        }
    }

    pub(super) fn get_refill_deadline(&self) -> Option<Timestamp> {
        let refill = self.recovery.refill.as_ref()?;
        let retry_count = refill.get_range_limit(self.get_host_limit()).max(MIN_WINDOW);
        let retry_time =
            refill.open_ranges.values().take(retry_count).map(|open_range| open_range.deadline).min();
        find_earliest([retry_time, refill.find_next_range_time(self.get_host_limit())])
    }

    pub(super) fn drive_refill(&mut self) {
        let Some(mut refill) = self.recovery.refill.take() else { return };
        let now = self.now;
        refill
            .open_ranges
            .retain(|&range, open_range| range < refill.next_range || now < open_range.deadline);
        while refill.find_next_range_time(self.get_host_limit()).is_some_and(|time| time <= now) {
            // Another joiner's request may have delivered this range already.
            let is_needed = |refill: &Refill, range| {
                refill.is_done.get(range as usize) == Some(&false) && !refill.open_ranges.contains_key(&range)
            };
            if is_needed(&refill, refill.next_range) {
                let batch = (refill.next_range..).step_by(self.list_decoders(0).count().max(1));
                for range in batch.take(refill.get_batch_length(self.get_host_limit())) {
                    if is_needed(&refill, range) {
                        refill.open_ranges.insert(range, OpenRange::new(now));
                    }
                }
            }
            refill.next_range += 1;
        }
        let first_needed_range =
            refill.open_ranges.first_key_value().map_or(0, |(&range, _)| range.min(refill.next_range));
        // After the window has shrunk, the ranges beyond it are not requested again yet.
        let retry_count = refill.get_range_limit(self.get_host_limit()).max(MIN_WINDOW);
        let open_ranges = refill.open_ranges.iter_mut().take(retry_count);
        for (&range, open_range) in open_ranges.filter(|(_, open_range)| open_range.deadline <= now) {
            if open_range.attempt_count > 0 {
                refill.window.record_timeout(now);
            }
            if self.should_postpone_range_retry(open_range, refill.latency) {
                open_range.deadline = now + self.get_fetch_timeout(0);
                continue;
            }
            let silence_timeout = self.get_silence_timeout(open_range.silence_count, refill.latency);
            match open_range.tracker.get_probe_id() {
                Some(probe_id) if now < open_range.request_time + silence_timeout => {
                    self.send_loss_probe(open_range.decoder, probe_id);
                    let probe_time = now + self.get_fetch_timeout(open_range.attempt_count.saturating_add(1));
                    open_range.deadline = probe_time.min(open_range.request_time + silence_timeout);
                    continue;
                }
                Some(_) => open_range.silence_count = open_range.silence_count.saturating_add(1),
                None => open_range.silence_count = 0,
            }
            let decoders = self.list_decoders(open_range.attempt_count);
            let decoder = match open_range.attempt_count {
                0 => refill.decoder_latencies.choose_decoder(
                    decoders,
                    range as usize,
                    self.config.retry_timeout,
                ),
                attempt_count => decoders.take_one(range as usize + attempt_count as usize),
            };
            open_range.decoder = self.ask_targets(decoder, &Body::Refill { range, first_needed_range });
            open_range.asked = open_range.asked.union(open_range.decoder);
            open_range.tracker = RequestTracker::new(self.create_request_id(), open_range.decoder);
            // Longer than the decoder's own first timeout, after which it replaces a dead source.
            open_range.deadline = now + self.get_fetch_timeout(open_range.attempt_count.saturating_add(2));
            open_range.request_time = now;
            open_range.attempt_count = open_range.attempt_count.saturating_add(1);
        }
        self.recovery.refill = Some(refill);
    }

    /// A reply that is on its way gets a multiple of the other ranges' `latency`, so a single slow decoder is replaced.
    fn should_postpone_range_retry(&self, open_range: &OpenRange, latency: Option<Duration>) -> bool {
        let delay = latency.map_or(MAX_RETRY_DELAY, |latency| (latency * 2).max(self.get_fetch_timeout(1)));
        let delay = Backoff::new(delay, MAX_RETRY_DELAY).get_delay(open_range.attempt_count);
        (open_range.pending_lease.is_valid(self.now) || self.guess_is_any_sending(open_range.asked))
            && self.now < open_range.request_time + delay
    }

    /// Starts at the first retry's timeout, or at twice the other ranges' `latency`, and grows fourfold with each silence.
    fn get_silence_timeout(&self, silence_count: u32, latency: Option<Duration>) -> Duration {
        let timeout = self.get_fetch_timeout(2).max(latency.unwrap_or_default() * 2);
        Backoff::new(timeout, MAX_SILENCE_TIMEOUT).get_delay(silence_count.saturating_mul(2))
    }

    /// Requests the range of `probe_id` again at once, because the decoder `from` has no reply on its way.
    pub(super) fn handle_lost_range(&mut self, from: Slot, probe_id: u64) {
        let open_ranges = self.recovery.refill.iter_mut().flat_map(|refill| refill.open_ranges.values_mut());
        for open_range in open_ranges {
            if !open_range.tracker.handle_answer(from, probe_id).is_empty() {
                open_range.deadline = self.now;
            }
        }
    }

    /// A decoder sends this to the other joiners when it starts a range, and to all after each of its timeouts.
    pub(in crate::member) fn handle_refill_pending(&mut self, from: Slot, range: u32) {
        let (now, deadline) = (self.now, self.now + self.get_fetch_timeout(2));
        let min_timeout = self.config.retry_timeout * FETCH_TIMEOUT_FACTOR;
        let is_needed = |refill: &&mut Refill| refill.is_done.get(range as usize) == Some(&false);
        let Some(refill) = self.recovery.refill.as_mut().filter(is_needed) else { return };
        let decoder = SlotSet::from_iter([from]);
        let open_range = refill.open_ranges.entry(range).or_insert_with(|| OpenRange {
            deadline,
            decoder,
            asked: decoder,
            ..OpenRange::new(now)
        });
        if !open_range.is_shared && now < open_range.open_time + min_timeout {
            open_range.is_shared = true;
        } else {
            open_range.pending_lease = Lease::new(now, PENDING_LIFETIME);
        }
    }

    /// Requests again at once what `slot` was asked to decode, because it has reported that it does not vote.
    pub(in crate::member) fn replace_decoder(&mut self, slot: Slot) {
        let open_ranges = self.recovery.refill.iter_mut().flat_map(|refill| refill.open_ranges.values_mut());
        for open_range in open_ranges.filter(|open_range| open_range.decoder.contains(slot)) {
            // Later attempts ask any member, and would repeat without a pause if no voter answers.
            if open_range.attempt_count <= MAX_VOTER_ATTEMPTS {
                (open_range.tracker, open_range.deadline) = (RequestTracker::default(), self.now);
            }
        }
    }

    /// Joiners that know the same voters choose the same decoder, which then decodes once for all.
    fn list_decoders(&self, attempt_count: u32) -> Targets {
        if let Some(sources) = self.get_prefill_sources() {
            return self.guess_responsive_voters().intersection(sources).require_count(1, sources);
        }
        if self.config.refill_mode == RefillMode::Joiner {
            return SlotSet::from_iter([self.slot]).into();
        }
        let others = self.get_other_slots();
        let responsive = self.guess_responsive_voters().intersection(others).require_count(1, others);
        if attempt_count >= MAX_VOTER_ATTEMPTS { others.into() } else { responsive }
    }

    pub(in crate::member) fn handle_refill_reply(&mut self, from: Slot, range: u32, shards: &ShardBatch) {
        let is_valid = shards.iter_sectors().all(|sector| self.ranges.contains(sector));
        let is_needed = |refill: &mut Refill| is_valid && refill.is_done.get(range as usize) == Some(&false);
        let Some(mut refill) = self.recovery.refill.take_if(is_needed) else { return };
        let mut upcoming = shards.iter_sectors();
        for (index, write) in shards.iter(self.geometry).enumerate() {
            self.storage.get_cells().prefetch(index, &mut upcoming);
            if write.content == Content::Unknown {
                if self.recovery.retained_version.is_some() {
                    self.mark_version_unknown(write.sector, refill.base);
                } else if self.storage.invalidate_unwritten(write.sector) {
                    self.recovery.repair.add_unknown_sector(write.sector, refill.base);
                    self.mark_damaged(write.sector);
                }
            } else if write.version > refill.base && self.recovery.prefill.is_none() {
                // A candidate gets no live writes, and the writer may outrun its copy of the log.
                self.counters.refill_skips += 1;
                refill.skipped = refill.skipped.max(write.version);
            } else if write.version > Version(0) {
                self.counters.refill_writes += 1;
                self.store_copied_write(write);
            }
        }
        refill.is_done[range as usize] = true;
        refill.done_count += 1;
        if let Some(open_range) = refill.open_ranges.get(&range).filter(|open| open.asked.contains(from)) {
            let is_last_decoder = open_range.decoder.contains(from);
            let request_time = if is_last_decoder { open_range.request_time } else { open_range.open_time };
            let latency = self.now.saturating_sub(request_time).min(MAX_RETRY_DELAY);
            refill.latency = refill.latency.map(|earlier| earlier * 3 / 4).max(Some(latency));
            refill.decoder_latencies.record_sample(from, latency);
        }
        if let Some(OpenRange { request_time, attempt_count: 1, is_shared: false, .. }) =
            refill.open_ranges.remove(&range)
        {
            let (now, latency) = (self.now, self.now.saturating_sub(request_time));
            match &mut self.recovery.host_refill_limit {
                Some(HostLimit { is_window: true, lease, samples, .. }) if lease.is_valid(now) => {
                    samples.extend((samples.len() < MAX_HOST_SAMPLES).then_some((now, latency)))
                }
                _ => refill.window.record_delivery(now, latency, 1),
            }
        }
        self.recovery.refill = Some(refill);
        self.drive_refill();
    }

    /// A decoder sends the spare of every version above `stable`, but an incumbent may not have got it.
    pub(super) fn store_copied_write(&mut self, write: SectorShards<'_>) {
        let lacks_spare = matches!(write.content, Content::Data { primary: Some(_), spare: None });
        if lacks_spare && self.geometry.has_spares() && write.version > self.sequence.stable() {
            self.sequence.mark_unprotected(write.version);
        }
        // The repair of a missing primary gets the header from a quorum instead.
        let header = write
            .header
            .filter(|_| self.recovery.prefill.is_none() || crate::gather::is_header_verified(write));
        self.store_committed(SectorShards { header, ..write }, Origin::Log);
    }

    /// Returns true if this joiner has every range, and has *applied* every version that it skipped. With `last`
    /// alone it could omit an older write from a peer's catch-up while its `commit` does not cover the newer one.
    pub(in crate::member) fn has_copied_all_ranges(&self) -> bool {
        let (range_count, applied) = (self.refill_ranges.count(), self.sequence.applied());
        self.recovery
            .refill
            .as_ref()
            .is_some_and(|refill| refill.done_count == range_count && applied >= refill.skipped)
    }

    /// A decoder's timeout leaves a sector pending. The slot stays down until that is repaired or proven lost.
    pub(super) fn is_refill_complete(&self) -> bool {
        self.has_copied_all_ranges() && !self.recovery.repair.has_pending_sector()
    }

    pub(in crate::member) fn finish_refill(&mut self) {
        if self.is_refill_complete() {
            self.become_voter();
        }
    }

    /// Makes a joiner that lacks only repairs a damaged voter, if `task` shows that no read quorum is left to supply
    /// them. Waiting would turn the damage of a few sectors into the loss of the array.
    pub(super) fn vote_without_repair(&mut self, task: &GatherTask) {
        // A slot that declines has been refilling since before the gather began, so all were down at one time.
        let down_slots = task.restarted_slots.union(task.gather.declined).union(task.deferred_slots);
        let source_count = self.record.get_occupied_slots().difference(down_slots).len();
        if task.purpose == Purpose::Repair
            && source_count < self.geometry.read_quorum()
            && self.role == Role::Refilling
            && self.has_copied_all_ranges()
        {
            self.become_voter();
        }
    }

    pub(in crate::member) fn become_voter(&mut self) {
        self.recovery.refill = None;
        self.role = Role::Voter;
        self.replication.request_ack();
        for slot in self.record.get_occupied_slots().iter() {
            self.send_status(slot);
        }
    }
}
