//! A candidate's side of prefill: it fills its table and follows the log while no record lists it.
//!
//! It copies from the incumbent, or decodes from the voters as a joiner does. Its sources hold `stable` back for
//! it, so at the swap it is like any voter that lags.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::log_copy::{LogParts, is_copy_request};
use crate::backoff::{compute_backoff, find_earliest};
use crate::member::replication::Sequence;
use crate::member::{Member, Role};
use crate::message::{Body, PrefillPosition, PrefillRequest};
use crate::{Destination, Peer, Record, Slot, SlotSet, Timestamp, Version};

/// How long a ready candidate tries to reach a voter's hold by catch-up. A new one starts at the holds.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PrefillKind {
    /// Copies the incumbent, and replaces it when it asks to leave. While the incumbent is silent it acts as a
    /// standby, except that it keeps its shards if the incumbent returns.
    Successor,
    /// Decodes and replaces only a silent incumbent, and exits if that answers first.
    Standby,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PrefillStage {
    /// Holds no shards. It waits for its host's repair budget, or for its sources to accept it.
    Waiting,
    Filling,
    /// Has every range, and no sector waits for repair.
    Ready,
    /// A seal of this segment may list it, so it does not exit before the next record.
    Promised,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefillStatus {
    pub kind: PrefillKind,
    pub stage: PrefillStage,
    /// Whether its source is the incumbent, and not the other voters.
    pub is_copying: bool,
    /// The voters that refused its last request, usually because they hear the incumbent.
    pub refusing_voters: SlotSet,
}

pub(super) struct Prefill {
    status: PrefillStatus,
    /// The voters that hold `stable` back for this candidate, by their last replies.
    holders: SlotSet,
    /// The highest of their holds.
    highest_hold: Version,
    /// Since when it has been ready, and below every hold that a voter has reported.
    behind_since: Option<Timestamp>,
    request_time: Timestamp,
    /// The requests since the stage or the record changed.
    request_count: u32,
    /// Whether a member of the record has sent anything since the last request.
    has_contact: bool,
    pub log_parts: LogParts,
}

impl Prefill {
    pub fn get_status(&self) -> PrefillStatus {
        self.status
    }

    pub fn request_now(&mut self, now: Timestamp) {
        (self.request_time, self.request_count) = (now, 0);
    }
}

impl Member {
    /// Makes a blank enclave a candidate for its slot. It has no effect on an initial member.
    pub fn start_prefill(&mut self, kind: PrefillKind) {
        if self.role != Role::Blank {
            return;
        }
        let (is_copying, refusing_voters) = (kind == PrefillKind::Successor, SlotSet::default());
        self.role = Role::Prefilling;
        self.recovery.prefill = Some(Prefill {
            status: PrefillStatus { kind, stage: PrefillStage::Waiting, is_copying, refusing_voters },
            holders: SlotSet::default(),
            highest_hold: Version(0),
            behind_since: None,
            request_time: self.now,
            request_count: 0,
            has_contact: false,
            log_parts: LogParts::default(),
        });
        self.schedule_announcement();
    }

    /// Gives this member `role`, which is not `Prefilling`.
    pub(in crate::member) fn end_prefill(&mut self, role: Role) {
        self.role = role;
        self.recovery.prefill = None;
    }

    pub(in crate::member) fn has_promised_swap(&self) -> bool {
        self.recovery.prefill.as_ref().is_some_and(|prefill| prefill.status.stage == PrefillStage::Promised)
    }

    /// Returns `None` for a joiner.
    pub(super) fn get_prefill_sources(&self) -> Option<SlotSet> {
        let Prefill { status, holders, .. } = self.recovery.prefill.as_ref()?;
        let incumbent = SlotSet::from_iter([self.slot]);
        Some(if status.is_copying { incumbent } else { holders.difference(incumbent) })
    }

    /// Takes a record that does not list this candidate.
    pub(in crate::member) fn install_as_candidate(&mut self, old_record: &Record) {
        let has_same_incumbent = old_record.slots[self.slot.index()] == self.record.slots[self.slot.index()];
        if self.recovery.refill.is_none() && self.has_outlived_incumbent() {
            self.end_prefill(Role::Blank);
        } else if self.recovery.refill.is_some() {
            if !has_same_incumbent || self.identity.release < self.record.min_release {
                return self.abandon_prefill();
            }
            self.resolve_provisional_entries(old_record);
            self.enter_segment(old_record);
        }
        if let Some(prefill) = &mut self.recovery.prefill {
            prefill.status.stage = prefill.status.stage.min(PrefillStage::Ready);
            prefill.status.refusing_voters = SlotSet::default();
            prefill.holders = if has_same_incumbent { prefill.holders } else { SlotSet::default() };
            prefill.request_now(self.now);
        }
    }

    fn abandon_prefill(&mut self) {
        self.counters.abandoned_prefills += 1;
        self.retire();
    }

    pub(in crate::member) fn handle_message_as_candidate(&mut self, from: Peer, body: Body) {
        // A signer would take the answer `Blank` for the loss of the incumbent.
        let Some(from) = self.record.find_slot(from.key()) else { return };
        self.membership.hints_mut().record_answer(from);
        self.recovery.prefill.iter_mut().for_each(|prefill| prefill.has_contact = true);
        self.advance_prefill();
        if let Some(progress) = body.get_progress().filter(|_| self.recovery.refill.is_some()) {
            // No source held `stable` back, and the logs now omit writes that this candidate lacks.
            if progress.stable > self.sequence.frontier() {
                return self.abandon_prefill();
            }
            self.adopt_progress(from, progress);
        }
        match body {
            Body::PrefillReply { hold, needs_promise, .. } => {
                self.handle_prefill_reply(from, hold, needs_promise)
            }
            _ if self.recovery.refill.is_none() => {}
            Body::RepairHint { sectors } => self.handle_repair_hint(&sectors),
            Body::CatchUpReply { request_id, progress, through, shards } if is_copy_request(request_id) => {
                self.store_copied_log(request_id, progress, through, &shards)
            }
            body => _ = self.handle_shard_reply(from, body),
        }
    }

    fn handle_prefill_reply(&mut self, from: Slot, hold: Option<Version>, needs_promise: bool) {
        let responsive_slots: SlotSet =
            self.get_other_slots().iter().filter(|&slot| !self.guess_is_silent(slot)).collect();
        let Some(Prefill { status, holders, highest_hold, behind_since, request_time, .. }) =
            &mut self.recovery.prefill
        else {
            return;
        };
        let voter = SlotSet::from_iter([from]);
        let Some(hold) = hold else {
            (*holders, status.refusing_voters) =
                (holders.difference(voter), status.refusing_voters.union(voter));
            let is_refused = status.kind == PrefillKind::Standby
                && status.refusing_voters.len() > self.geometry.loss_tolerance();
            if is_refused && matches!(status.stage, PrefillStage::Filling | PrefillStage::Ready) {
                self.abandon_prefill();
            }
            return;
        };
        (*holders, status.refusing_voters) = (holders.union(voter), status.refusing_voters.difference(voter));
        *highest_hold = hold.max(*highest_hold);
        // Without a read quorum no new candidate could fill, and a majority seal needs these shards.
        let is_behind = status.stage == PrefillStage::Ready
            && !status.is_copying
            && self.sequence.applied() < hold
            && responsive_slots.len() >= self.geometry.read_quorum();
        *behind_since = is_behind.then(|| behind_since.unwrap_or(self.now));
        if behind_since.is_some_and(|since| since + CATCH_UP_TIMEOUT <= self.now) {
            return self.abandon_prefill();
        }
        if needs_promise && status.stage >= PrefillStage::Ready {
            (status.stage, *request_time) = (PrefillStage::Promised, self.now);
        }
        let has_sources = holders.contains(self.slot) || holders.len() >= self.geometry.read_quorum();
        if status.stage == PrefillStage::Waiting && has_sources {
            let base = *highest_hold;
            self.sequence = Sequence::start_at(base);
            self.start_refill(base);
        }
    }

    /// Updates the source and the stage after an input.
    pub(in crate::member) fn advance_prefill(&mut self) {
        let is_incumbent_silent = self.guess_is_silent(self.slot);
        let stage = match () {
            () if self.recovery.refill.is_none() => PrefillStage::Waiting,
            () if self.has_promised_swap() => PrefillStage::Promised,
            () if self.is_refill_complete() => PrefillStage::Ready,
            () => PrefillStage::Filling,
        };
        let Some(prefill) = &mut self.recovery.prefill else { return };
        let is_copying = prefill.status.kind == PrefillKind::Successor && !is_incumbent_silent;
        if (prefill.status.stage, prefill.status.is_copying) != (stage, is_copying) {
            (prefill.status.stage, prefill.status.is_copying) = (stage, is_copying);
            prefill.request_now(self.now);
        }
        // Catch-up moves many times the writer's bytes, and the silent incumbent blocks `stable` anyway.
        if is_copying || !self.has_copied_all_ranges() {
            self.recovery.catch_up.restart();
        } else {
            self.schedule_catch_up();
        }
    }

    pub(in crate::member) fn get_prefill_deadline(&self) -> Option<Timestamp> {
        let scrub_deadline = self.recovery.refill.as_ref().and(self.recovery.scrub.deadline);
        find_earliest([
            Some(self.recovery.prefill.as_ref()?.request_time),
            self.get_recovery_deadline(),
            scrub_deadline,
        ])
    }

    pub(in crate::member) fn handle_prefill_timeout(&mut self) {
        // First, because a decoder serves a candidate only once it knows the `base`.
        self.send_prefill_request();
        if self.recovery.refill.is_some() {
            self.handle_recovery_timeouts();
            self.handle_scrub_timeout();
        }
    }

    fn send_prefill_request(&mut self) {
        let Some(prefill) = self.recovery.prefill.as_mut().filter(|prefill| prefill.request_time <= self.now)
        else {
            return;
        };
        let PrefillStatus { kind, stage, is_copying, .. } = prefill.status;
        // A copy follows the log closely, because it delays the erasure of spares in a healthy array.
        let is_following = is_copying && stage != PrefillStage::Waiting;
        let attempt_count = if is_following { 0 } else { prefill.request_count };
        let interval = compute_backoff(self.config.retry_timeout, attempt_count);
        prefill.request_time = self.now + interval.min(self.config.status_timeout);
        prefill.request_count = prefill.request_count.saturating_add(1);
        if !std::mem::take(&mut prefill.has_contact) {
            // The record may be so old that none of its members is alive.
            for slot in self.list_other_addresses().iter() {
                self.send(Destination::Address(slot), Body::GetRecord);
            }
        }
        self.join_after_swap_timeout();
        // A standby does not wait, so that it gets the ranges that other candidates and joiners request.
        let is_deferred =
            kind == PrefillKind::Successor && stage == PrefillStage::Waiting && self.is_refill_paused();
        if is_deferred || self.record.slots[self.slot.index()].member.is_none() {
            return;
        }
        let position = self.recovery.refill.as_ref().map(|refill| PrefillPosition {
            base: refill.base,
            applied: self.get_progress().applied,
            frontier: self.sequence.frontier(),
        });
        let voters = match kind {
            PrefillKind::Successor if is_copying => [self.slot].into_iter().collect(),
            PrefillKind::Successor => self.record.get_occupied_slots(),
            PrefillKind::Standby => self.get_other_slots(),
        };
        let has_seen_exit = self.has_seen_incumbent_exit();
        let request = PrefillRequest {
            slot: self.slot,
            stage,
            position,
            domain: self.membership.domain(),
            has_seen_exit,
        };
        self.send_request(voters, &Body::Prefill(request));
    }
}
