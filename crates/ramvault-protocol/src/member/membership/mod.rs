//! Who holds each slot: the installation of records, joins, candidates, and what is known of each peer.

mod candidates;
mod dead_members;
mod domains;
mod hints;
mod install;
mod peers;
mod replacement;
mod stalls;

use self::candidates::Candidates;
pub(super) use self::candidates::{COPY_REQUEST_ID, Candidate};
use self::dead_members::DeadMembers;
use self::hints::Hints;
pub(super) use self::hints::Targets;
use self::peers::Peers;
use self::replacement::Replacement;
use super::Member;
use crate::backoff::{RetryTimer, find_earliest};
use crate::{DomainId, NodeKey, Record, Segment, Timestamp};

pub(super) struct Membership {
    /// The failure domain of this enclave's host.
    domain: Option<DomainId>,
    peers: Peers,
    candidates: Candidates,
    /// Repeats a blank enclave's `Join`, or a listed member's record to the addresses of vacant slots.
    announcement_timer: Option<RetryTimer>,
    replacement: Option<Replacement>,
    /// The occupancy that this enclave's last `Join` named.
    joined_segment: Option<Segment>,
    /// See [`Member::set_incumbent`].
    incumbent: Option<(Segment, u8)>,
    dead_members: Option<DeadMembers>,
    /// See [`Member::set_exited_members`].
    exited_keys: Vec<NodeKey>,
}

impl Membership {
    pub fn new(record: &Record) -> Self {
        Self {
            domain: None,
            peers: Peers::new(record),
            candidates: Candidates::default(),
            announcement_timer: None,
            replacement: None,
            joined_segment: None,
            incumbent: None,
            dead_members: None,
            exited_keys: Vec::new(),
        }
    }

    pub fn domain(&self) -> Option<DomainId> {
        self.domain
    }

    pub fn candidates(&self) -> &Candidates {
        &self.candidates
    }

    pub fn hints(&self) -> &Hints {
        &self.peers.hints
    }

    /// Every group reports what it has sent and received. No safety rule depends on a hint.
    pub fn hints_mut(&mut self) -> &mut Hints {
        &mut self.peers.hints
    }

    pub fn get_announcement_deadline(&self) -> Option<Timestamp> {
        self.announcement_timer.map(|timer| timer.deadline())
    }
}

impl Member {
    /// Returns the earliest deadline of a listed member.
    pub(super) fn get_membership_deadline(&self) -> Option<Timestamp> {
        find_earliest([
            self.membership.get_announcement_deadline(),
            self.membership.replacement.as_ref().map(|replacement| replacement.timer.deadline()),
            self.membership.peers.status_deadline,
            self.get_candidate_deadline(),
        ])
    }
}
