//! Serves the table to peers and candidates, and runs this member's own gathers.

use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::ErasureCode;

use super::refill_decoder::RefillReply;
use super::scrub::ScrubFaults;
use crate::backoff::compute_backoff;
use crate::gather::{Gather, Resolution};
use crate::member::Member;
use crate::member::membership::Targets;
use crate::member::replication::ReplyKind;
use crate::message::{Body, Fetch};
use crate::request_tracker::RequestTracker;
use crate::{Cap, SectorIndex, ShardBatch, Slot, SlotSet, Timestamp, Version};

/// A gather with a quorum stops waiting for the other voters after this many timeouts.
const FINAL_ATTEMPT: u32 = 3;

/// A gather without a quorum is dropped after this many timeouts. Whoever needs it asks again.
const MAX_ATTEMPTS: u32 = 6;

/// The shortest timeout of a gather, in units of `retry_timeout`.
pub(super) const FETCH_TIMEOUT_FACTOR: u32 = 5;

/// Limits the effect on later timeouts of replies that an outage has delayed.
const MAX_FETCH_LATENCY: Duration = Duration::from_millis(500);

/// The longest that replies which are still arriving postpone the retry of a request.
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Refill { range: u32 },
    Repair,
    Scrub,
}

/// The slots whose answers a gather lacks. It decides only when to stop waiting.
#[derive(Clone, Copy)]
pub(super) enum AwaitedSlots {
    /// All have responded, or the gather has timed out.
    None,
    /// Each has been silent for `vacancy_timeout`, so a sector that is proven lost does not wait for them.
    Silent,
    Responsive,
}

pub(super) struct GatherTask {
    pub gather: Gather,
    pub purpose: Purpose,
    pub deadline: Timestamp,
    /// This member's committed version of each sector. The host could damage the cells before a late answer.
    own_versions: Vec<Version>,
    /// The slots whose members had restarted when the gather began.
    pub restarted_slots: SlotSet,
    start_time: Timestamp,
    attempt_count: u32,
    /// The loss probes that followed the last request, which have the gather's `request_id`.
    tracker: RequestTracker,
    /// The slots whose retained shards arrived before a majority of answers, or before an intact one. They are asked
    /// again after it.
    pub deferred_slots: SlotSet,
    /// Set once the answers may suffice.
    pub decode: Option<Decode>,
}

/// The progress of a gather's decode, which takes several steps.
#[derive(Default)]
pub(super) struct Decode {
    next_index: usize,
    pub refill_replies: Vec<RefillReply>,
    scrub_faults: ScrubFaults,
}

impl GatherTask {
    /// A reply may have been delayed past a write that this member has applied since.
    fn erase_superseded_shards(&self, shards: &mut ShardBatch) {
        for (index, &version) in self.own_versions.iter().enumerate().take(shards.len()) {
            shards.supersede(self.gather.geometry(), index, version, self.gather.request.position);
        }
    }

    /// Returns `None` if the sector needs more answers, and waits for one of the `awaited` slots.
    pub fn resolve_sector(
        &self,
        code: &mut ErasureCode,
        index: usize,
        awaited: AwaitedSlots,
    ) -> Option<Resolution> {
        let position = self.gather.request.position;
        let resolution = match self.gather.find_newest_version(index) {
            None => Resolution::Unknown,
            // Above this version a sector is being written, and the log delivers it.
            Some(version) if version > position && self.purpose != Purpose::Repair => {
                Resolution::Undecodable(version)
            }
            Some(version) => self.gather.decode(code, index, version),
        };
        let needs_more_shards = match resolution {
            Resolution::Undecodable(version) => version <= position,
            _ => !resolution.is_complete(),
        };
        let is_final = match awaited {
            AwaitedSlots::None => true,
            AwaitedSlots::Silent => self.gather.has_earlier_loss_proof(index),
            AwaitedSlots::Responsive => false,
        };
        (is_final || !needs_more_shards).then_some(resolution)
    }
}

impl Member {
    pub(in crate::member) fn handle_peer_fetch(&mut self, from: Slot, fetch: &Fetch) {
        let answer = self.create_fetch_answer(fetch);
        self.send_to_slot(from, answer);
    }

    /// Returns the answer to a peer or a candidate.
    pub(in crate::member) fn create_fetch_answer(&mut self, fetch: &Fetch) -> Body {
        if !self.is_voter() {
            let shards = self.read_retained_shards(fetch);
            return Body::FetchDeclined {
                request_id: fetch.request_id,
                progress: self.get_progress(),
                shards,
            };
        }
        self.create_fetch_reply(fetch, ReplyKind::ShardsAndHeader)
            .unwrap_or_else(|| Body::Status { progress: self.get_progress(), is_request: false })
    }

    /// Allows for a few large replies queued on a slow link, and for more once replies are that slow:
    /// a reply that is only queued must not be requested again.
    pub(in crate::member) fn get_fetch_timeout(&self, attempt_count: u32) -> Duration {
        compute_backoff(
            (self.config.retry_timeout * FETCH_TIMEOUT_FACTOR).max(self.recovery.fetch_latency * 2),
            attempt_count,
        )
    }

    pub(super) fn has_gather(&self, purpose: Purpose) -> bool {
        self.recovery.gathers.iter().any(|task| task.purpose == purpose)
    }

    pub(super) fn start_gather(
        &mut self,
        purpose: Purpose,
        position: Version,
        sectors: Arc<[SectorIndex]>,
        sources: Targets,
    ) {
        let mut gather = Gather::new(self.geometry, self.create_request_id(), position, sectors);
        gather.occupied_slots = (purpose != Purpose::Scrub).then(|| self.record.get_occupied_slots());
        let mut task = GatherTask {
            own_versions: self.storage.list_versions(&gather.request.sectors),
            gather,
            purpose,
            deadline: self.now + self.get_fetch_timeout(0),
            restarted_slots: self.list_restarted_slots(),
            start_time: self.now,
            attempt_count: 0,
            tracker: RequestTracker::default(),
            deferred_slots: SlotSet::default(),
            decode: None,
        };
        self.ask_sources(&mut task, sources);
        self.recovery.gathers.push(task);
    }

    fn ask_sources(&mut self, GatherTask { gather, purpose, .. }: &mut GatherTask, sources: Targets) {
        let is_suspect = *purpose == Purpose::Repair && self.has_hinted_sector(&gather.request.sectors);
        let create_body = if is_suspect { Body::FetchSuspect } else { Body::Fetch };
        gather.asked = gather.asked.union(self.ask_targets(sources, &create_body(gather.request.clone())));
    }

    /// A gather may outlive a write, and must not keep the shards that the write erases.
    pub(in crate::member) fn supersede_gathered_shards(&mut self, sector: SectorIndex, version: Version) {
        for task in &mut self.recovery.gathers {
            if let Some(index) = task.gather.find_index(sector) {
                task.gather.supersede(index, version);
                task.own_versions[index] = version.max(task.own_versions[index]);
                if let Some(decode) = &mut task.decode {
                    decode.refill_replies.iter_mut().for_each(|reply| {
                        reply.supersede(self.geometry, sector, version, task.gather.request.position)
                    });
                }
            }
        }
    }

    fn find_gather(&self, request_id: u64) -> Option<usize> {
        self.recovery.gathers.iter().position(|task| task.gather.request.request_id == request_id)
    }

    pub(in crate::member) fn handle_fetch_declined(
        &mut self,
        from: Slot,
        request_id: u64,
        mut shards: ShardBatch,
    ) {
        if let Some(task_index) = self.find_gather(request_id) {
            let mut task = self.recovery.gathers.swap_remove(task_index);
            // A retained shard may be stale, and only the voters' answers show that.
            if !task.gather.has_majority() && (!shards.is_empty() || task.deferred_slots.contains(from)) {
                task.deferred_slots.insert(from);
            } else {
                task.erase_superseded_shards(&mut shards);
                if task.gather.add_decline(from, shards) {
                    task.deferred_slots.insert(from);
                }
            }
            self.vote_without_repair(&task);
            self.advance_gather(task);
        }
    }

    pub(in crate::member) fn handle_fetch_reply(
        &mut self,
        from: Slot,
        request_id: u64,
        mut shards: ShardBatch,
    ) {
        if shards.is_empty() {
            return self.handle_loss_probe_reply(from, request_id);
        }
        let Some(task_index) = self.find_gather(request_id) else { return };
        self.recovery.gathers[task_index].erase_superseded_shards(&mut shards);
        if self.recovery.gathers[task_index].gather.add_reply(from, shards) {
            let mut task = self.recovery.gathers.swap_remove(task_index);
            if task.gather.has_majority() && !task.deferred_slots.is_empty() {
                let sources = std::mem::take(&mut task.deferred_slots);
                task.gather.declined = task.gather.declined.difference(sources);
                self.ask_sources(&mut task, sources.into());
            }
            let latency = self.now.saturating_sub(task.start_time).min(MAX_FETCH_LATENCY);
            self.recovery.fetch_latency = (self.recovery.fetch_latency * 7 + latency) / 8;
            self.advance_gather(task);
        }
    }

    pub(super) fn handle_gather_timeouts(&mut self) {
        while let Some(index) =
            self.recovery.gathers.iter().position(|task| task.decode.is_none() && task.deadline <= self.now)
        {
            let mut task = self.recovery.gathers.swap_remove(index);
            let awaited = task.gather.asked.difference(task.gather.get_responding_slots());
            if self.guess_is_any_sending(awaited) && self.now < task.start_time + MAX_RETRY_DELAY {
                self.postpone_gather_retry(task);
                continue;
            }
            task.attempt_count += 1;
            task.deadline =
                self.now + self.get_fetch_timeout(task.attempt_count).max(Duration::from_nanos(1));
            task.gather.asked = task.gather.get_answered_slots();
            if task.attempt_count <= MAX_ATTEMPTS {
                if let Purpose::Refill { range } = task.purpose {
                    self.send_refill_pending(range, task.gather.request.position, None);
                    task.gather.asked = task.gather.asked.union(awaited);
                    task.tracker = RequestTracker::new(task.gather.request.request_id, awaited);
                    self.send_loss_probe(awaited, task.gather.request.request_id);
                }
                self.ask_remaining_sources(&mut task);
                self.advance_gather(task);
            }
        }
    }

    /// Sends the probe of a [`RequestTracker`] as a `Fetch` without sectors, which waits behind the earlier ones.
    pub(super) fn send_loss_probe(&mut self, slots: SlotSet, request_id: u64) {
        self.send_request(
            slots,
            &Body::Fetch(Fetch { request_id, position: Version(0), sectors: Arc::default() }),
        );
    }

    fn handle_loss_probe_reply(&mut self, from: Slot, request_id: u64) {
        let Some(task_index) = self.find_gather(request_id) else {
            return self.handle_lost_range(from, request_id);
        };
        let mut task = self.recovery.gathers.swap_remove(task_index);
        let lost_slots =
            task.tracker.handle_answer(from, request_id).difference(task.gather.get_answered_slots());
        if !lost_slots.is_empty() {
            self.ask_sources(&mut task, lost_slots.into());
        }
        self.recovery.gathers.push(task);
    }

    /// Still asks the sources that have not been asked, so that one slow source does not set the rate.
    fn postpone_gather_retry(&mut self, mut task: GatherTask) {
        let age = self.now.saturating_sub(task.start_time);
        task.deadline = self.now + age.min(self.get_fetch_timeout(MAX_ATTEMPTS)).max(Duration::from_nanos(1));
        if let Purpose::Refill { range } = task.purpose {
            self.send_refill_pending(range, task.gather.request.position, None);
        }
        self.ask_remaining_sources(&mut task);
        self.recovery.gathers.push(task);
    }

    fn ask_remaining_sources(&mut self, task: &mut GatherTask) {
        let sources = self.record.get_occupied_slots().difference(task.gather.asked);
        self.ask_sources(task, sources.into());
    }

    /// This decides only when to stop waiting. Giving up on a sector takes a `LossProof`.
    fn expects_no_answer(&self, task: &GatherTask) -> bool {
        task.gather.get_responding_slots() == self.record.get_occupied_slots()
            || (task.attempt_count >= FINAL_ATTEMPT
                && task.gather.get_answered_slots().len() >= self.geometry.read_quorum())
    }

    /// Returns the silent members without which a majority seal and its refill may proceed, as long as every write
    /// decodes. One without a session is awaited, because the proof of a blocked refill counts on that.
    pub(in crate::member) fn list_slow_slots(&self) -> SlotSet {
        let connected_slots = self.get_other_slots().difference(self.recovery.disconnected_slots);
        connected_slots
            .iter()
            .filter(|&slot| !self.geometry.has_spares() && self.guess_is_silent(slot))
            .collect()
    }

    fn classify_awaited_slots(&self, task: &GatherTask) -> AwaitedSlots {
        let awaited = self.record.get_occupied_slots().difference(task.gather.get_responding_slots());
        match () {
            () if self.expects_no_answer(task) => AwaitedSlots::None,
            () if awaited.iter().all(|slot| self.guess_is_silent(slot)) => AwaitedSlots::Silent,
            () => AwaitedSlots::Responsive,
        }
    }

    /// Keeps `task`, which has a decode only while its answers may suffice or no more are expected.
    fn advance_gather(&mut self, mut task: GatherTask) {
        if matches!(task.purpose, Purpose::Refill { .. }) && self.awaits_read_quorum() {
            task.gather.occupied_slots =
                Some(self.record.get_occupied_slots().difference(self.list_slow_slots()));
        }
        let is_ready =
            task.gather.has_quorum() && (task.purpose != Purpose::Scrub || self.expects_no_answer(&task));
        if !is_ready {
            // A slot that is asked again no longer counts as responding. Without a quorum every sector is `Unknown`.
            task.decode = None;
        } else if task.decode.is_none() {
            let refill_replies = self.create_refill_replies(&task);
            task.decode = Some(Decode { refill_replies, ..Decode::default() });
        }
        self.recovery.gathers.push(task);
    }

    /// Returns the index of the oldest gather that has a decode.
    pub(super) fn find_decoding_gather(&self) -> Option<usize> {
        let tasks = self.recovery.gathers.iter().enumerate().filter(|(_, task)| task.decode.is_some());
        tasks.min_by_key(|(_, task)| task.start_time).map(|(task_index, _)| task_index)
    }

    /// Decodes the next sectors of a gather, and finishes it after the last. One that needs more answers starts again.
    pub(super) fn continue_decode(&mut self, task_index: usize) {
        let mut task = self.recovery.gathers.swap_remove(task_index);
        let Some(mut decode) = task.decode.take() else { return self.recovery.gathers.push(task) };
        let (awaited, sector_count) = (self.classify_awaited_slots(&task), task.gather.request.sectors.len());
        // A repair must store what one set of answers shows, and is rare.
        let step_length = if task.purpose == Purpose::Repair {
            sector_count
        } else {
            self.config.limits.decode_step_sectors
        };
        let indexes = decode.next_index
            ..decode.next_index
                + Cap::DecodeStepSectors.truncate(sector_count - decode.next_index, step_length);
        decode.next_index = indexes.end;
        let result = match task.purpose {
            Purpose::Refill { .. } => {
                self.decode_refill_sectors(&task, indexes, awaited, &mut decode.refill_replies)
            }
            Purpose::Scrub => self.scrub_sectors(&task, indexes, &mut decode.scrub_faults),
            Purpose::Repair => {
                let resolutions: Option<Vec<_>> = indexes
                    .map(|index| task.resolve_sector(&mut self.recovery.code, index, awaited))
                    .collect();
                resolutions.map(|resolutions| self.finish_repair(&task.gather, &resolutions))
            }
        };
        match task.purpose {
            _ if result.is_none() => {
                self.ask_remaining_sources(&mut task);
                self.recovery.gathers.push(task);
            }
            _ if decode.next_index < sector_count => {
                self.recovery.gathers.push(GatherTask { decode: Some(decode), ..task })
            }
            Purpose::Refill { range } => self.send_refill_replies(range, decode.refill_replies),
            Purpose::Scrub => self.finish_scrub(&task.gather, decode.scrub_faults),
            Purpose::Repair => {}
        }
    }
}
