//! Fills a gap in the log, or the spares that an entry arrived without, from the peers' logs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ramvault_codec::Geometry;

use super::catch_up_pipeline::{Estimate, Pipeline};
use super::partial_catch_up::UnknownSectorLists;
use crate::backoff::{RetryTimer, compute_backoff, find_earliest, is_due};
use crate::gather::{Resolution, choose_header, decode_version, encode_resolution, is_header_verified};
use crate::log_position::LogPosition;
use crate::member::Member;
use crate::member::evidence::{DamageProof, ExhaustionProof, OmissionProof};
use crate::member::membership::Targets;
use crate::message::Body;
use crate::writer::DEFAULT_TAIL_LIMIT;
use crate::{Cap, SectorIndex, SectorShards, ShardBatch, Slot, SlotSet, Timestamp, Version};

/// The attempts that every peer gets to supply a shard before a write is stored without one.
const UNDECODABLE_ATTEMPTS: u32 = 3;

/// In units of `retry_timeout`, how long entries may be in a writer's queue. It exceeds TCP's shortest
/// retransmission timeout.
const WRITER_DELAY_FACTOR: u32 = 15;

/// A longer delay is an outage, not a measure of the path.
const MAX_LATENCY: Duration = Duration::from_millis(250);

/// A reply of this size can take longer than any backoff on a slow link.
const LARGE_REPLY_BYTES: usize = 16 << 10;
/// The longest that one large reply postpones a retry.
const MAX_RETRY_HOLD: Duration = Duration::from_secs(5);

pub(in crate::member) struct Reply {
    pub from: Slot,
    pub commit: Version,
    pub protected: Version,
    pub through: Version,
    /// Set in a partial reply, which may omit the writes of the sender's unknown sectors through this version.
    pub unknown_through: Option<Version>,
    pub shards: ShardBatch,
}

impl Reply {
    /// Returns how far the peer holds the log after `after`. A peer with a sector of unknown version lists no write,
    /// and a repair then gets its shards of the committed writes.
    pub fn get_held_version(&self, after: Version) -> Version {
        if self.through > after { self.through } else { self.protected.min(self.commit) }
    }
}

/// A request for the log range `(after, until]`.
pub(super) struct Request {
    pub request_id: u64,
    pub after: Version,
    pub until: Version,
    pub send_time: Timestamp,
    /// When it became the first part of the gap.
    started: Timestamp,
    /// The peers that were asked after `send_time`, whose latency is ambiguous.
    repeated: SlotSet,
    /// When the last reply of any other peer arrived. So a loss neither counts as a queue nor costs a sample.
    pub arrival_time: Option<Timestamp>,
    /// When the member first asked for partial logs.
    partial_start_time: Option<Timestamp>,
    pub asked: SlotSet,
    /// For each slot, the member's highest request id when it last sent this request there. 0 once that is answered.
    send_marks: [u64; Geometry::MAX_SLOTS],
    /// The members that were refilling when they got the request.
    declined: SlotSet,
    pub replies: Vec<Reply>,
    partial_replies: Vec<Reply>,
}

impl Request {
    pub fn new(request_id: u64, after: Version, until: Version, now: Timestamp) -> Box<Self> {
        Box::new(Self {
            request_id,
            after,
            until,
            send_time: now,
            started: now,
            repeated: SlotSet::default(),
            arrival_time: None,
            partial_start_time: None,
            asked: SlotSet::default(),
            send_marks: [0; _],
            declined: SlotSet::default(),
            replies: Vec::new(),
            partial_replies: Vec::new(),
        })
    }

    pub fn create_body(&self) -> Body {
        Body::CatchUp { request_id: self.request_id, after: self.after, until: self.until }
    }

    pub fn record_send(&mut self, slots: SlotSet, last_request_id: u64) {
        if !self.asked.is_empty() {
            self.repeated = self.repeated.union(slots);
        }
        self.asked = self.asked.union(slots);
        slots.iter().for_each(|slot| self.send_marks[slot.index()] = last_request_id);
    }

    /// Replaces the earlier reply of the same peer.
    pub fn add_reply(
        &mut self,
        now: Timestamp,
        reply: Reply,
        estimate: Option<&mut Estimate>,
        decode_quorum: usize,
    ) {
        let earlier_count = self.iter_listing_replies().count();
        if !self.repeated.contains(reply.from) {
            self.arrival_time = Some(now);
        }
        let replies =
            if reply.unknown_through.is_some() { &mut self.partial_replies } else { &mut self.replies };
        replies.retain(|earlier| earlier.from != reply.from);
        replies.push(reply);
        if let Some(estimate) = estimate
            && (earlier_count + 1, self.iter_listing_replies().count()) == (decode_quorum, decode_quorum)
        {
            estimate.measure_part(self);
        }
    }

    pub fn iter_listing_replies(&self) -> impl Iterator<Item = &Reply> {
        self.replies.iter().filter(|reply| reply.through > self.after)
    }

    fn get_answered_slots(&self) -> SlotSet {
        self.replies.iter().map(|reply| reply.from).collect()
    }

    /// Returns the peers that hold the log after `after`, if none of them lists it.
    fn list_refusing_slots(&self, after: Version) -> SlotSet {
        if self.replies.iter().any(|reply| reply.through > after) {
            return SlotSet::default();
        }
        self.replies
            .iter()
            .filter(|reply| reply.get_held_version(after) > after)
            .map(|reply| reply.from)
            .collect()
    }
}

/// The log range `(after, until]` that the member needs next.
#[derive(Clone, Copy)]
struct Need {
    after: Version,
    until: Version,
    /// The member holds the range and lacks only its spares, or the shards of a write that an earlier ballot has forced.
    is_for_spares: bool,
}

impl Need {
    fn exceeds_writer_tail(self) -> bool {
        !self.is_for_spares && self.until.0.saturating_sub(self.after.0) > DEFAULT_TAIL_LIMIT as u64
    }
}

#[derive(Default)]
pub(super) struct CatchUp {
    deadline: Option<Timestamp>,
    /// The start of the range that the deadline and the request refer to.
    after: Version,
    /// Boxed, because an inline `None` can keep stale stack bytes, and so a fragment of a shard.
    pub request: Option<Box<Request>>,
    /// Set from the first full reply to the end of a gap.
    pub pipeline: Option<Box<Pipeline>>,
    attempt_count: u32,
    /// The attempts at the same range in earlier segments, so that frequent seals do not postpone its end for ever.
    earlier_attempt_count: u32,
    /// The peers that supplied the previous part of this gap.
    suppliers: SlotSet,
    /// How long the first reply to the last request took.
    latency: Duration,
    /// No request is repeated before this time, because more answers are probably queued behind the last large one.
    retry_hold_until: Timestamp,
    /// The oldest entry without spares, and when the member stops waiting for `stable` to pass it.
    spare_timer: Option<(Version, Timestamp)>,
    spares_needed_through: Version,
    /// Set once a forced level of this segment has stored a write without shards.
    pub position_before_force: Option<LogPosition>,
    /// The lists last for all parts of a gap.
    pub unknown_sector_lists: UnknownSectorLists,
}

impl CatchUp {
    pub fn restart(&mut self) {
        self.pipeline.iter_mut().for_each(|pipeline| pipeline.clear_parts());
        *self = Self {
            after: self.after,
            pipeline: self.pipeline.take(),
            suppliers: self.suppliers,
            earlier_attempt_count: self.count_attempts(),
            ..Self::default()
        };
    }

    fn count_attempts(&self) -> u32 {
        self.earlier_attempt_count.saturating_add(self.attempt_count)
    }

    pub fn find_deadline(&self) -> Option<Timestamp> {
        let pipeline = self.request.as_ref().and(self.pipeline.as_ref());
        let probe_time = pipeline.map(|pipeline| pipeline.probe_timer.deadline());
        find_earliest([self.deadline, probe_time, self.spare_timer.map(|(_, deadline)| deadline)])
    }

    #[cfg(feature = "inspection")]
    pub fn iter_replies(&self) -> impl Iterator<Item = &Reply> {
        let later_requests = self.pipeline.iter().flat_map(|pipeline| pipeline.iter_requests());
        let requests = self.request.as_deref().into_iter().chain(later_requests);
        requests.flat_map(|request| request.replies.iter().chain(&request.partial_replies))
    }
}

impl Member {
    fn find_need(&self) -> Option<Need> {
        let frontier = self.sequence.frontier();
        let level_start = self.seal.level_request().map(|request| request.start).unwrap_or_default();
        let required = self.sequence.commit().max(level_start);
        let gap_end = self.sequence.find_gap_end().unwrap_or(required);
        let gap =
            (gap_end > frontier).then_some(Need { after: frontier, until: gap_end, is_for_spares: false });
        let until = self.recovery.catch_up.spares_needed_through.max(level_start).min(frontier);
        let first_unprotected =
            self.sequence.find_first_unprotected().into_iter().chain(self.iter_forced_versions());
        let first_unprotected = first_unprotected.min().filter(|&version| version <= until);
        let spares =
            first_unprotected.map(|version| Need { after: version.previous(), until, is_for_spares: true });
        // A gap above `required` may be undecodable, and must not block the spares.
        if required > frontier { gap } else { spares.or(gap) }
    }

    /// The writer gets the first chance to close a gap, because catch-up moves six times the bytes.
    fn find_start_time(&self, need: Need) -> Timestamp {
        // A sealed member stores no entry, and every commit waits for the level.
        if self.seal.level_request().is_some() {
            return self.now;
        }
        // A promise causes a seal, which restarts this delay.
        let is_urgent = need.exceeds_writer_tail()
            || self.has_promised_swap()
            || !self.recovery.catch_up.suppliers.is_empty();
        let start_time = self.now + if is_urgent { Duration::ZERO } else { self.config.retry_timeout };
        // Only peers have reported the missing entries, which may still be queued on a slow link.
        if self.replication.may_deliver_after(self.sequence.frontier())
            && self.sequence.find_gap_end().is_none()
        {
            start_time
                .max(self.replication.last_message_time() + self.config.retry_timeout * WRITER_DELAY_FACTOR)
        } else {
            start_time
        }
    }

    pub(in crate::member) fn schedule_catch_up(&mut self) {
        let need = self.find_need();
        let start_time = need.map(|need| self.find_start_time(need));
        let first_unprotected = self.sequence.find_first_unprotected();
        let timeout = self.get_catch_up_timeout();
        let catch_up = &mut self.recovery.catch_up;
        if need.is_none_or(|need| need.after != catch_up.after) {
            catch_up.after = need.map_or(Version(0), |need| need.after);
            (catch_up.deadline, catch_up.request, catch_up.attempt_count) = (None, None, 0);
            catch_up.earlier_attempt_count = 0;
            if let Some(pipeline) = &mut catch_up.pipeline {
                pipeline.probe_timer = RetryTimer::new(self.now + self.config.retry_timeout);
            }
        }
        if need.is_none_or(|need| need.is_for_spares) {
            (catch_up.suppliers, catch_up.pipeline) = (SlotSet::default(), None);
            catch_up.unknown_sector_lists.clear();
        }
        if let Some(mut request) =
            catch_up.pipeline.as_mut().and_then(|pipeline| pipeline.take_part(catch_up.after))
        {
            // Each buffered part is decoded in a step of its own, so that the owner's messages can pass.
            let is_buffered = request.replies.len() >= self.geometry.decode_quorum();
            catch_up.deadline = Some(if is_buffered { self.now } else { self.now + timeout });
            request.started = self.now;
            (catch_up.request, catch_up.attempt_count) = (Some(request), 1);
        }
        // The gap may turn out longer, or the writer may give it up, after the timer was set.
        catch_up.deadline = match catch_up.request {
            None => find_earliest([catch_up.deadline, start_time]),
            Some(_) => catch_up.deadline.or(start_time),
        };
        let waiting = first_unprotected.filter(|&version| version > catch_up.spares_needed_through);
        if waiting != catch_up.spare_timer.map(|(version, _)| version) {
            catch_up.spare_timer = waiting.map(|version| (version, self.now + self.config.spare_timeout));
        }
    }

    /// Asks at once, for a seal or for the next part of a long gap.
    pub(in crate::member) fn expedite_catch_up(&mut self) {
        self.schedule_catch_up();
        if self.recovery.catch_up.request.is_none() {
            self.request_log_range();
        } else {
            self.fill_pipeline();
        }
    }

    fn fill_pipeline(&mut self) {
        if let Some(need) = self.find_need() {
            self.request_later_parts(need.until);
        }
    }

    /// A read or a seal waits for this member, and calls could time out during a backoff that an outage has left.
    pub(in crate::member) fn shorten_catch_up_backoff(&mut self) {
        let retry_time = self.now + MAX_LATENCY.max(self.recovery.catch_up.latency * 4);
        self.recovery.catch_up.deadline =
            self.recovery.catch_up.deadline.map(|deadline| deadline.min(retry_time));
    }

    pub(super) fn handle_catch_up_timeout(&mut self) {
        if self.recovery.catch_up.spare_timer.take_if(|(_, deadline)| *deadline <= self.now).is_some() {
            self.recovery.catch_up.spares_needed_through = self.sequence.frontier();
            self.expedite_catch_up();
        }
        if is_due(self.recovery.catch_up.deadline, self.now) && !self.store_decodable_prefix() {
            if self.recovery.catch_up.request.is_some()
                && self.now < self.recovery.catch_up.retry_hold_until
                && !self.is_first_round_complete()
                && !self.is_first_round_overdue()
            {
                self.recovery.catch_up.deadline = Some(self.recovery.catch_up.retry_hold_until);
                self.probe_unanswered_peers();
            } else {
                self.request_log_range();
            }
        }
        // No later reply reveals a loss at the end of the window, and the retry timeout includes the window's queue.
        if let CatchUp { request: Some(_), pipeline: Some(pipeline), .. } = &mut self.recovery.catch_up
            && pipeline.probe_timer.start_attempt(self.now, self.config.retry_timeout)
        {
            self.probe_unanswered_peers();
        }
    }

    /// Returns true if each peer of the first attempt has answered, and further peers exist.
    fn is_first_round_complete(&self) -> bool {
        self.get_first_round_request().is_some_and(|request| request.asked == request.get_answered_slots())
    }

    /// Returns true if the first attempt has had no reply for twice as long as its last one took, and further peers
    /// exist. `retry_hold_until` is then due to an earlier request, and the silent peers may be dead.
    fn is_first_round_overdue(&self) -> bool {
        self.get_first_round_request().is_some_and(|request| {
            let is_overdue = |time: Timestamp| time + time.saturating_sub(request.send_time) * 2 <= self.now;
            request.iter_listing_replies().next().is_some() && request.arrival_time.is_some_and(is_overdue)
        })
    }

    /// Returns the open request if it had only one attempt, and that has not asked every peer.
    fn get_first_round_request(&self) -> Option<&Request> {
        self.recovery.catch_up.request.as_deref().filter(|request| {
            self.recovery.catch_up.attempt_count == 1
                && request.asked.len() < self.record.get_occupied_slots().len() - 1
        })
    }

    fn probe_unanswered_peers(&mut self) {
        // Voters ignore a candidate's probe, and no call waits for a candidate.
        if !self.is_listed() {
            return;
        }
        let probe_id = self.create_request_id();
        let Some(request) = &self.recovery.catch_up.request else { return };
        let unanswered = request.asked.difference(request.get_answered_slots());
        self.send_request(unanswered, &Body::Probe { probe_id });
    }

    /// Takes the answer of `from` to a request or a probe. A link keeps its order, so each request that was sent to
    /// `from` before that one and is still unanswered has been lost, and is repeated.
    pub(in crate::member) fn repeat_lost_catch_up(&mut self, from: Slot, answered_id: u64) {
        let CatchUp { request: first, pipeline, after, .. } = &mut self.recovery.catch_up;
        let later_requests = pipeline.iter_mut().flat_map(|pipeline| pipeline.iter_requests_mut());
        let mut bodies = Vec::new();
        for request in first.as_deref_mut().into_iter().chain(later_requests) {
            let is_needed = request.after == *after
                || request.iter_listing_replies().count() < self.geometry.decode_quorum();
            let send_mark = &mut request.send_marks[from.index()];
            if request.request_id == answered_id {
                *send_mark = 0;
            } else if is_needed && (1..answered_id).contains(send_mark) {
                request.record_send([from].into_iter().collect(), self.request_count);
                bodies.push(request.create_body());
            }
        }
        bodies.into_iter().for_each(|body| self.send_to_slot(from, body));
    }

    fn get_catch_up_timeout(&self) -> Duration {
        self.config.retry_timeout.max(self.recovery.catch_up.latency * 4)
    }

    fn request_log_range(&mut self) {
        let Some(need) = self.find_need() else { return };
        let sources = self.choose_log_sources(need);
        let timeout = self.get_catch_up_timeout();
        self.recovery.catch_up.deadline =
            Some(self.now + compute_backoff(timeout, self.recovery.catch_up.attempt_count));
        self.recovery.catch_up.attempt_count = self.recovery.catch_up.attempt_count.saturating_add(1);

        // A retry keeps the earlier answers, so that a lossy network still assembles a quorum.
        let request_id = self.create_request_id();
        let (mut until, catch_up) = (self.choose_request_end(need), &mut self.recovery.catch_up);
        let is_repeated = catch_up.request.is_some();
        match catch_up.pipeline.as_mut().map(|pipeline| &mut pipeline.estimate) {
            Some(estimate) if is_repeated => estimate.window.record_timeout(self.now),
            Some(estimate) if estimate.get_part_end(need.after) < need.until => {
                until = until.min(estimate.get_part_end(need.after))
            }
            _ => {}
        }
        let mut request =
            catch_up.request.take().unwrap_or_else(|| Request::new(request_id, need.after, until, self.now));
        request.until = until;
        request.record_send(self.ask_targets(sources, &request.create_body()), request_id);
        let refusing_slots = request.list_refusing_slots(need.after);
        let responders = request.get_answered_slots().union(request.declined);
        let is_exhausted = !refusing_slots.is_empty()
            && self
                .list_last_sources(need.is_for_spares)
                .is_some_and(|slots| slots.difference(responders).is_empty());
        let request = self.recovery.catch_up.request.insert(request);
        if refusing_slots.len() >= self.geometry.write_quorum() || is_exhausted {
            request.partial_start_time.get_or_insert(self.now);
            refusing_slots.iter().for_each(|slot| self.request_partial_log(slot));
        }
        self.request_later_parts(need.until);
    }

    fn choose_request_end(&self, need: Need) -> Version {
        // Under load, replies that end at the known `commit` never reach the skip barrier that they raise.
        let is_below_barrier = self.sequence.last() < self.sequence.frontier();
        let is_unbounded = is_below_barrier && !need.is_for_spares && self.sequence.find_gap_end().is_none();
        self.get_first_part_limit().min(if is_unbounded { LogPosition::MAX.last } else { need.until })
    }

    /// A later part is usable only if the frontier stops exactly at its start.
    fn get_first_part_limit(&self) -> Version {
        let next_start =
            self.recovery.catch_up.pipeline.as_ref().and_then(|pipeline| pipeline.get_next_start());
        next_start.unwrap_or(LogPosition::MAX.last)
    }

    /// Returns `None` unless a listed member has a request open for a gap.
    pub(super) fn create_partial_log_request(&self) -> Option<Body> {
        let request_id = self.recovery.catch_up.request.as_ref().filter(|_| self.is_listed())?.request_id;
        let need = self
            .find_need()
            .filter(|need| !need.is_for_spares && need.after == self.recovery.catch_up.after)?;
        Some(Body::PartialCatchUp { request_id, after: need.after, until: self.choose_request_end(need) })
    }

    /// Widens step by step, because a repeated request to a congested peer only adds to its queue
    /// (journal/bugs/catch-up-congestion-collapse.md).
    fn choose_log_sources(&self, need: Need) -> Targets {
        // Without spares, decoding takes a read quorum, which may have to include this member.
        let all = if need.is_for_spares { self.record.get_occupied_slots() } else { self.get_other_slots() };
        let Some(request) = &self.recovery.catch_up.request else {
            if need.is_for_spares || self.is_sealed() {
                return all.into();
            }
            // After an outage the hints may name dead peers, and each of those would cost a timeout.
            let suppliers = self.recovery.catch_up.suppliers;
            if suppliers.is_empty() && (need.exceeds_writer_tail() || self.replication.has_deferred_read()) {
                return all.into();
            }
            return self.choose_holders(need.after);
        };
        let (unasked, unanswered) =
            (all.difference(request.asked), all.difference(request.get_answered_slots()));
        if !unasked.is_empty() {
            unasked.into()
        } else if !unanswered.is_empty() && self.recovery.catch_up.attempt_count < UNDECODABLE_ATTEMPTS {
            unanswered.into()
        } else {
            all.into()
        }
    }

    /// One peer more than decoding needs hides a slow one. If they lack spares, the rest are asked next.
    pub(super) fn choose_holders(&self, after: Version) -> Targets {
        let (count, all) = (self.geometry.decode_quorum() + 1, self.get_other_slots());
        let voters = self.guess_responsive_voters().intersection(all);
        let mut holders = voters.intersection(self.membership.hints().guess_holders(after));
        if !self.recovery.catch_up.suppliers.is_empty() {
            holders = holders.take_preferring(count, self.recovery.catch_up.suppliers.into());
        }
        voters.take_preferring(count, holders).require_count(count, all)
    }

    pub(in crate::member) fn handle_catch_up(
        &mut self,
        from: Slot,
        request_id: u64,
        after: Version,
        until: Version,
    ) {
        let reply = self.create_catch_up_reply(request_id, after, until);
        self.send_to_slot(from, reply);
    }

    pub(in crate::member) fn create_catch_up_reply(
        &mut self,
        request_id: u64,
        after: Version,
        until: Version,
    ) -> Body {
        let mut through = until.min(self.sequence.last());
        if self.recovery.repair.has_unknown_version_after(after) {
            through = after;
        }
        let (through, shards) = self.read_log(after, through);
        Body::CatchUpReply { request_id, progress: self.get_progress(), through, shards }
    }

    /// Returns the logged writes in `(after, through]` that fit a message, and the version at which they end.
    pub(super) fn read_log(&mut self, after: Version, mut through: Version) -> (Version, ShardBatch) {
        let (mut shards, mut damaged, mut previous) = (ShardBatch::default(), Vec::new(), after);
        for write in self.storage.iter_log(after) {
            let SectorShards { sector, version, .. } = write.shards;
            if version > previous
                && !shards.is_empty()
                && Cap::CatchUpBytes
                    .mark_if(shards.estimate_encoded_bytes() >= self.config.limits.message_bytes)
            {
                through = through.min(version.previous());
            }
            if version > through {
                break;
            }
            previous = version;
            shards.push(write.shards);
            damaged.extend(write.has_bad_tag.then_some(sector));
        }
        self.report_bad_tags(&damaged);
        (through, shards)
    }

    /// A request for spares does not hold `applied` back, so its replies must not keep what a write erases.
    pub(in crate::member) fn supersede_catch_up_shards(&mut self, sector: SectorIndex, version: Version) {
        let is_for_spares = self.recovery.catch_up.after < self.sequence.frontier();
        let Some(request) = self.recovery.catch_up.request.as_mut().filter(|_| is_for_spares) else { return };
        for reply in request.replies.iter_mut().chain(&mut request.partial_replies) {
            reply.shards.erase_writes(self.geometry, |other, older| other == sector && older < version);
        }
    }

    /// Returns true if the table has a newer version, or if this member has applied `version` and its log does not
    /// have that write. The second test does not depend on the cell, which the host can damage.
    fn is_obsolete_write(&self, sector: SectorIndex, version: Version) -> bool {
        self.storage.find_newer_version(sector, version).is_some()
            || (version <= self.sequence.applied() && self.storage.spares().find(version, sector).is_none())
    }

    pub(in crate::member) fn handle_catch_up_reply(&mut self, request_id: u64, mut reply: Reply) {
        let was_retry_postponed = self.now < self.recovery.catch_up.retry_hold_until;
        // Also for a reply to an earlier request, which is ahead of this one's on the link.
        if let Some(request) = &self.recovery.catch_up.request
            && reply.shards.estimate_encoded_bytes() >= LARGE_REPLY_BYTES
        {
            // A partial request has waited for the previous hold, which would otherwise double with each part.
            let start_time = reply.unknown_through.and(request.partial_start_time).unwrap_or(request.started);
            let hold = self.now.saturating_sub(start_time).saturating_mul(2).min(MAX_RETRY_HOLD);
            self.recovery.catch_up.retry_hold_until =
                self.recovery.catch_up.retry_hold_until.max(self.now + hold);
        }
        if !reply.shards.iter_sectors().all(|sector| self.ranges.contains(sector)) {
            return;
        }
        reply.shards.erase_writes(self.geometry, |sector, version| self.is_obsolete_write(sector, version));
        self.repeat_lost_catch_up(reply.from, request_id);
        let two_attempts_timeout = self.get_catch_up_timeout() * 3;
        if let Some(request) =
            self.recovery.catch_up.request.as_mut().filter(|request| request.request_id == request_id)
        {
            let latency = self.now.saturating_sub(request.send_time);
            // A third attempt that is overdue shows a pause of this member, which says nothing about the path.
            let was_paused = latency > two_attempts_timeout && !was_retry_postponed;
            if request.replies.is_empty() && self.recovery.catch_up.attempt_count <= 2 && !was_paused {
                self.recovery.catch_up.latency = latency.min(MAX_LATENCY);
            }
            let estimate = self.recovery.catch_up.pipeline.as_mut().map(|pipeline| &mut pipeline.estimate);
            request.add_reply(self.now, reply, estimate, self.geometry.decode_quorum());
            if !self.store_decodable_prefix() && self.is_first_round_complete() {
                self.request_log_range();
            }
        } else {
            self.add_later_reply(request_id, reply);
        }
        self.fill_pipeline();
    }

    pub(in crate::member) fn handle_catch_up_declined(&mut self, from: Slot, request_id: u64) {
        if let Some(request) =
            self.recovery.catch_up.request.as_mut().filter(|request| request.request_id == request_id)
        {
            request.declined.insert(from);
            self.store_decodable_prefix();
        }
    }

    /// Returns the promisers during a majority seal, all members while no read quorum votes after one, and the
    /// remaining members for a joiner that has lost its read quorum.
    fn list_last_sources(&self, is_for_spares: bool) -> Option<SlotSet> {
        let promisers = self.seal.level_request().and_then(|level| level.majority);
        let sources = promisers.or(self.awaits_read_quorum().then(|| self.record.get_occupied_slots()));
        let sources = sources.or_else(|| self.list_sources_after_restarts())?;
        // This member has no shard of a gap.
        Some(if is_for_spares { sources } else { sources.intersection(self.get_other_slots()) })
    }

    /// Stores the entries that the replies determine, in order. Returns true if the frontier moved.
    fn store_decodable_prefix(&mut self) -> bool {
        // The progress that came with a reply may have changed what is needed.
        self.schedule_catch_up();
        let Some(request) = self.recovery.catch_up.request.take() else { return false };
        let frontier = self.sequence.frontier();
        let is_for_spares = self.recovery.catch_up.after < frontier;
        let mut replies = &request.replies;
        let (sources, after) = (self.list_last_sources(is_for_spares), self.recovery.catch_up.after);
        let exhaustion =
            sources.and_then(|slots| ExhaustionProof::find(slots, replies, request.declined, after));
        let mut through = self.store_entries(replies, self.get_first_part_limit(), exhaustion.as_ref());
        if through > after && !is_for_spares {
            self.start_pipeline(&request, through);
        }
        if through <= self.recovery.catch_up.after && !is_for_spares {
            let laggards = replies.iter().filter(|reply| reply.get_held_version(after) <= after);
            let empty_slots = request.declined.union(laggards.map(|reply| reply.from).collect());
            replies = &request.partial_replies;
            let exhaustion =
                sources.and_then(|slots| ExhaustionProof::find(slots, replies, empty_slots, after));
            through = self.store_partial_entries(replies, after, exhaustion.as_ref());
        }
        if through <= self.recovery.catch_up.after {
            self.recovery.catch_up.request = Some(request);
            return false;
        }
        // A write that no reply lists is skipped too, so the barrier applies whether or not a skip was seen.
        let skip_barrier = replies.iter().map(|reply| reply.commit).max().unwrap_or_default();
        if is_for_spares {
            // A candidate's replies go beyond its request, where a version that it has copied gets no spare.
            self.sequence.mark_protected(through.min(frontier));
        }
        if through > self.sequence.frontier() {
            self.sequence.advance(through, skip_barrier);
        }
        let suppliers = replies.iter().filter(|reply| reply.through >= through);
        self.recovery.catch_up.suppliers = suppliers.map(|reply| reply.from).collect();
        if self.recovery.catch_up.attempt_count > 1 {
            self.widen_later_parts(self.recovery.catch_up.suppliers);
        }
        self.replication.request_ack();
        // If the writer is cut off from this member, only the peers can raise `stable`.
        if self.is_listed()
            && !is_for_spares
            && self.replication.last_message_time() + self.config.status_timeout <= self.now
        {
            self.get_other_slots().iter().for_each(|slot| self.send_status(slot));
        }
        self.expedite_catch_up();
        true
    }

    /// Returns the sequence number through which every write is now stored or known to be superseded.
    pub(super) fn store_entries(
        &mut self,
        replies: &[Reply],
        max_version: Version,
        exhaustion: Option<&ExhaustionProof>,
    ) -> Version {
        let after = self.recovery.catch_up.after;
        let mut ends: Vec<_> = replies.iter().map(|reply| reply.get_held_version(after)).collect();
        ends.sort_unstable();
        let decodable_end = ends.into_iter().nth_back(self.geometry.decode_quorum() - 1);
        let Some(through) = decodable_end.max(exhaustion.map(ExhaustionProof::through)) else {
            return Version(0);
        };
        let through = through.min(replies.iter().map(|reply| reply.through).max().unwrap_or_default());
        let through = through.min(max_version);

        let forced_versions = BTreeSet::from_iter(self.iter_forced_versions());
        let mut entries = BTreeMap::<Version, BTreeMap<SectorIndex, Vec<(Slot, SectorShards<'_>)>>>::new();
        for reply in replies {
            for write in reply.shards.iter(self.geometry) {
                let is_needed = !self.sequence.contains(write.version)
                    || self.sequence.is_unprotected(write.version)
                    || forced_versions.contains(&write.version);
                if write.version <= through.min(reply.through) && is_needed {
                    entries
                        .entry(write.version)
                        .or_default()
                        .entry(write.sector)
                        .or_default()
                        .push((reply.from, write));
                }
            }
        }
        for (version, writes) in entries {
            let mut entry = ShardBatch::default();
            for (sector, answers) in writes {
                // Only a peer's word or a newer version in the table permits a skip. Silence never does.
                if OmissionProof::find(replies, version, answers.len()).is_some()
                    || self.is_obsolete_write(sector, version)
                {
                    self.counters.catch_up_skips += 1;
                    continue;
                }
                let resolution = decode_version(
                    self.geometry,
                    &mut self.recovery.code,
                    sector,
                    version,
                    answers.iter().copied(),
                );
                // A verified answer may lack the header, as in protocol version 5. Only a write that does not decode
                // then needs one so much that a damaged cell's will do.
                let is_verified_only = !matches!(resolution, Resolution::Undecodable(_))
                    && answers.iter().any(|&(_, answer)| is_header_verified(answer));
                let verified_answers =
                    answers.iter().copied().filter(|&(_, answer)| is_header_verified(answer));
                let header = choose_header(verified_answers)
                    .or_else(|| choose_header(answers.iter().copied()).filter(|_| !is_verified_only));
                if matches!(resolution, Resolution::Undecodable(_)) {
                    let proof = DamageProof::find(self.geometry, self.slot, replies, after, version)
                        .filter(|_| self.recovery.catch_up.count_attempts() >= UNDECODABLE_ATTEMPTS)
                        .or(exhaustion
                            .filter(|_| header.is_some() || self.may_lose_headerless_write(version))
                            .and_then(|proof| proof.prove_damage(version)));
                    if !proof.is_some_and(|proof| self.admit_undecodable_write(sector, &proof)) {
                        return version.previous();
                    }
                }
                encode_resolution(
                    self.geometry,
                    &self.recovery.code,
                    (self.slot, Version(0)),
                    (sector, &resolution),
                    header,
                    &mut entry,
                );
            }
            if forced_versions.contains(&version) {
                self.replace_forced_entry(version, &entry);
            } else if self.sequence.contains(version) {
                self.counters.late_spares += entry.len() as u64;
                entry.iter(self.geometry).for_each(|write| self.storage.add_spare(write));
            } else {
                self.counters.catch_up_writes += entry.len() as u64;
                self.store_logged_entry(version, &entry);
            }
        }
        through
    }
}
