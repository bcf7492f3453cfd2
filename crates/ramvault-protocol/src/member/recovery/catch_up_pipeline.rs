//! Requests the later parts of a long gap while the first is open (`journal/catch-up-pipeline.md`).
//!
//! A part only collects replies. Once the frontier reaches its start, it becomes the request of `catch_up.rs`, which
//! alone retries and decodes. So the log is stored in order, and an early reply is equivalent to a delayed one.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::catch_up::{Reply, Request};
use crate::backoff::RetryTimer;
use crate::flow_window::{FlowLimits, FlowWindow};
use crate::member::Member;
use crate::{SlotSet, Version};

/// A peer's replies to this many parts fit the transport's queue of one channel.
const MAX_MEMBER_PARTS: usize = 32;
/// Usually 30 MB of replies, and at most 80. It exceeds `MAX_MEMBER_PARTS`, so that one stalled member cannot take all.
const MAX_ENCLAVE_PARTS: usize = 48;
const INITIAL_WINDOW_SIZE: usize = 4;

/// Counts the later parts of all members that share it. A member's first part needs no permit.
#[derive(Clone, Default)]
pub struct CatchUpBudget(Arc<AtomicUsize>);

struct Permit(CatchUpBudget);

impl CatchUpBudget {
    fn acquire_permit(&self) -> Option<Permit> {
        let earlier_count = self.0.fetch_add(1, Ordering::Relaxed);
        Some(Permit(self.clone())).filter(|_| earlier_count < MAX_ENCLAVE_PARTS)
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}

struct Part {
    request: Box<Request>,
    _permit: Permit,
}

pub(super) struct Pipeline {
    /// Ascending, and above the frontier. So `applied` is below each of their writes, and no erasure can cover one.
    parts: Vec<Part>,
    pub estimate: Estimate,
    /// When to probe the peers that have not answered the first part.
    pub probe_timer: RetryTimer,
}

/// How many parts to request, and how long each.
pub(super) struct Estimate {
    /// Limits the parts that lack a decode quorum of replies.
    pub window: FlowWindow,
    /// In versions, whose entries differ in size and may be superseded.
    part_length: u64,
    /// Below the size limit of a reply, because the rest of a truncated part takes another round trip.
    target_bytes: u64,
}

impl Estimate {
    /// Returns the end of a new part that starts at `after`.
    pub fn get_part_end(&self, after: Version) -> Version {
        Version(after.0.saturating_add(self.part_length))
    }

    fn adjust_part_length(&mut self, after: Version, reply: &Reply) {
        let length = (reply.through.0 - after.0).saturating_mul(self.target_bytes)
            / reply.shards.estimate_encoded_bytes() as u64;
        self.part_length = length.clamp(1, self.part_length.saturating_mul(2));
    }

    /// Takes a `request` that has reached a decode quorum of replies, and ends it where they do.
    pub fn measure_part(&mut self, request: &mut Request) {
        if let Some(reply) = request.iter_listing_replies().min_by_key(|reply| reply.through) {
            self.adjust_part_length(request.after, reply);
            request.until = request.until.min(reply.through);
            if let Some(time) = request.arrival_time {
                self.window.record_delivery(time, time.saturating_sub(request.send_time), 1);
            }
        }
    }
}

impl Pipeline {
    /// Drops the parts that start below `frontier`, and takes the one that starts there.
    pub fn take_part(&mut self, frontier: Version) -> Option<Box<Request>> {
        let count = self.parts.partition_point(|part| part.request.after <= frontier);
        self.parts.drain(..count).map(|part| part.request).find(|request| request.after == frontier)
    }

    pub fn clear_parts(&mut self) {
        self.parts.clear();
    }

    /// Returns the start of the second part, at which the first must end.
    pub fn get_next_start(&self) -> Option<Version> {
        self.parts.first().map(|part| part.request.after)
    }

    pub fn iter_requests(&self) -> impl Iterator<Item = &Request> {
        self.parts.iter().map(|part| &*part.request)
    }

    pub fn iter_requests_mut(&mut self) -> impl Iterator<Item = &mut Request> {
        self.parts.iter_mut().map(|part| &mut *part.request)
    }
}

impl Member {
    /// Makes this member share `budget` with the other members of its enclave.
    pub fn set_catch_up_budget(&mut self, budget: CatchUpBudget) {
        self.recovery.catch_up_budget = budget;
    }

    /// Takes the `request` for a gap whose replies were stored through `through`. A full reply starts the pipeline.
    pub(super) fn start_pipeline(&mut self, request: &Request, through: Version) {
        let message_bytes = self.config.limits.message_bytes;
        let is_full = |reply: &&Reply| {
            reply.through >= through && reply.shards.estimate_encoded_bytes() >= message_bytes
        };
        if let Some(reply) = request.replies.iter().find(is_full)
            && self.recovery.catch_up.pipeline.is_none()
        {
            let window = FlowWindow::new(FlowLimits {
                min_size: 1,
                initial_size: INITIAL_WINDOW_SIZE,
                max_size: MAX_MEMBER_PARTS,
                max_queue_delay: self.config.retry_timeout * 2,
            });
            let mut estimate =
                Estimate { window, part_length: u64::MAX, target_bytes: message_bytes as u64 * 3 / 4 };
            estimate.adjust_part_length(request.after, reply);
            let probe_timer = RetryTimer::new(self.now);
            self.recovery.catch_up.pipeline =
                Some(Box::new(Pipeline { parts: Vec::new(), estimate, probe_timer }));
        }
    }

    /// Fills the window with the lowest ranges through `end` that no part covers.
    pub(super) fn request_later_parts(&mut self, end: Version) {
        let decode_quorum = self.geometry.decode_quorum();
        loop {
            let catch_up = &mut self.recovery.catch_up;
            let (Some(first), Some(pipeline)) = (&catch_up.request, &mut catch_up.pipeline) else { return };
            let requests = || [&**first].into_iter().chain(pipeline.iter_requests());
            let open_count =
                requests().filter(|request| request.iter_listing_replies().count() < decode_quorum).count();
            let index = (requests().zip(pipeline.iter_requests()))
                .take_while(|(request, next)| request.until >= next.after)
                .count();
            let after = requests().nth(index).map_or(end, |request| request.until);
            let next_start = pipeline.parts.get(index).map(|part| part.request.after);
            // While the end moves with `commit`, the last part is left to an unbounded request.
            let gap_end = self.sequence.find_gap_end();
            let until =
                next_start.or(gap_end).into_iter().fold(pipeline.estimate.get_part_end(after), Version::min);
            if open_count >= pipeline.estimate.window.get_size() || until <= after || until > end {
                return;
            }
            // The rest of a truncated part is needed sooner than the last part.
            let mut permit = None;
            if pipeline.parts.len() + 1 < MAX_MEMBER_PARTS {
                permit = self.recovery.catch_up_budget.acquire_permit();
            }
            let Some(_permit) =
                permit.or_else(|| Some(pipeline.parts.pop_if(|_| next_start.is_some())?._permit))
            else {
                return;
            };
            let mut request = Request::new(self.create_request_id(), after, until, self.now);
            let sources = self.ask_targets(self.choose_holders(after), &request.create_body());
            request.record_send(sources, request.request_id);
            if let Some(pipeline) = &mut self.recovery.catch_up.pipeline {
                pipeline.parts.insert(index, Part { request, _permit });
            }
        }
    }

    /// The first part has needed further `suppliers`. Each later one would otherwise wait for the same timeout.
    pub(super) fn widen_later_parts(&mut self, suppliers: SlotSet) {
        let parts = self.recovery.catch_up.pipeline.iter_mut().flat_map(|pipeline| &mut pipeline.parts);
        let requests = Vec::from_iter(parts.map(|Part { request, .. }| {
            let slots = suppliers.difference(request.asked);
            request.record_send(slots, self.request_count);
            (slots, request.create_body())
        }));
        requests.iter().for_each(|(slots, body)| self.send_request(*slots, body));
    }

    /// Keeps `reply` if it lists the log of a later part. Any other could be outdated when that part is decoded.
    pub(super) fn add_later_reply(&mut self, request_id: u64, reply: Reply) {
        let Some(pipeline) = &mut self.recovery.catch_up.pipeline else { return };
        let mut requests = pipeline.parts.iter_mut().map(|part| &mut part.request);
        if let Some(request) = requests.find(|request| request.request_id == request_id)
            && reply.through > request.after
            && reply.unknown_through.is_none()
        {
            request.add_reply(self.now, reply, Some(&mut pipeline.estimate), self.geometry.decode_quorum());
        }
    }
}
