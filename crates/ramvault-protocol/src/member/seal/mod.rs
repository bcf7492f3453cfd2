//! Ends a segment: the reasons for a seal, and both sides of the Paxos instance that picks the next record.

mod acceptor;
mod leave;
mod lifecycle_request;
mod majority_seal;
mod owner_request;
mod preemptions;
mod proposal_reasons;
mod proposer;
mod swap;
mod tag_check;

use self::acceptor::Acceptor;
pub(super) use self::acceptor::LevelRequest;
pub use self::leave::{LeaveRefusal, UNATTAINABLE_MARGIN};
pub(super) use self::proposal_reasons::ProbeResult;
use self::proposal_reasons::Reasons;
use self::proposer::Proposer;
use self::tag_check::TagCheck;
use super::Member;
use crate::backoff::find_earliest;
use crate::{Record, Slot, SlotSet, Timestamp};

#[derive(Default)]
pub(super) struct Seal {
    acceptor: Acceptor,
    proposer: Proposer,
    reasons: Reasons,
    /// Set only while the member asks to leave.
    tag_check: Option<TagCheck>,
    /// When the current series of peer checks for a signer began, and when the last one did.
    peer_check_times: Option<(Timestamp, Timestamp)>,
    /// The voters whose `ProbeReply` has arrived since the last peer check. Each shows a round trip.
    linked_voters: SlotSet,
    /// When the owner last reported that a read quorum answers it.
    owner_quorum_time: Option<Timestamp>,
}

impl Seal {
    /// Call it for each `new` record, also if that does not list this member.
    pub fn install(&mut self, old: &Record, new: &Record) {
        self.tag_check.iter_mut().for_each(|check| check.install(old, new));
        // A joiner needs no lease while the record lists the domains, and an empty list has capacity for every joiner.
        if new.domains != old.domains && new.domains == crate::SlotDomains::default() {
            self.reasons.clear_joins();
        }
    }

    /// Returns the request that waits for catch-up to reach its `start`.
    pub fn level_request(&self) -> Option<LevelRequest> {
        self.acceptor.level_request
    }

    pub fn has_join(&self, slot: Slot) -> bool {
        self.reasons.has_join(slot)
    }

    pub fn has_domain_update(&self) -> bool {
        self.reasons.has_domain_update
    }

    pub fn record_linked_voter(&mut self, slot: Slot) {
        self.linked_voters.insert(slot);
    }

    pub fn record_owner_quorum(&mut self, now: Timestamp) {
        self.owner_quorum_time = Some(now);
    }
}

impl Member {
    /// Starts the Paxos instance of the segment that this member has just entered.
    pub(super) fn restart_seal(&mut self) {
        self.seal.acceptor = Default::default();
        self.seal.proposer.enter_segment(self.now, self.may_vacate_slot().then_some(self.slot));
        self.discard_finished_tag_check();
        self.seal.reasons.install(self.geometry, &self.record, self.now);
    }

    pub(super) fn get_seal_deadline(&self) -> Option<Timestamp> {
        find_earliest([
            self.seal.tag_check.as_ref().and_then(TagCheck::find_deadline),
            self.get_proposer_deadline(),
        ])
    }
}
