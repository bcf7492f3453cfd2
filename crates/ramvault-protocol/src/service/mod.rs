//! A member between its sessions and its host: the rules that depend on either. Enclaves and the simulator run it.

mod join_lease;
mod survey;

use std::collections::VecDeque;
use std::time::Duration;

use self::join_lease::JoinLease;
use self::survey::PeerSurvey;
pub use self::survey::{PeerAnswer, PeerView};
use crate::message::Body;
use crate::{
    Destination, Member, MemberSetup, Message, NodeKey, Peer, PrefillKind, PrefillStage, RecordFormat,
    Release, Role, Segment, SetupError, Slot, SlotSet, Timestamp, Transmit,
};

/// A joiner's first announcement would be dropped without sessions, so its timers wait for them this long.
const MAX_JOIN_DELAY: Duration = Duration::from_millis(20);

/// What the transport knows of one member's peers. The host can close or stall any session.
pub trait Sessions {
    /// False only if every message from `key` has been handled.
    fn has_session(&self, key: NodeKey) -> bool;
    /// Returns whether a member that was assigned `slot` has a session.
    fn is_connected(&self, slot: Slot) -> bool;
    /// Returns when a part of a message from `key` last arrived.
    fn get_partial_frame_time(&self, key: NodeKey) -> Option<Timestamp>;
    /// Returns the peers of which a part of a message has arrived.
    fn iter_sending_keys(&self, now: Timestamp) -> impl Iterator<Item = NodeKey>;
    /// Returns whether the signer `client` has yet to show that it can reach the member `key`.
    fn is_unreachable_for_client(&mut self, now: Timestamp, client: NodeKey, key: NodeKey) -> bool;
}

/// How a member that the genesis does not list takes its slot. The default replaces any silent member.
#[derive(Clone, Debug, Default)]
pub struct JoinPolicy {
    /// The arguments of [`Member::set_incumbent`]. While the record lists such a member, signers get no `Blank`.
    pub incumbent: Option<(Segment, u8)>,
    pub prefill: Option<PrefillKind>,
    /// With `prefill`, the members that are replaced without one.
    pub dead_members: Option<Vec<NodeKey>>,
    pub exited_members: Vec<NodeKey>,
    pub refill_limit: Option<u32>,
}

/// The peers with which a member may have sessions. Neither field ever falls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Admission {
    pub min_release: Release,
    /// It applies to signers too.
    pub min_member_version: u16,
}

/// It is driven like a [`Member`]. Apply [`Service::get_admission`] before sending its output.
pub struct Service {
    member: Member,
    slot: Slot,
    read_quorum: usize,
    /// The member's timers are held until this time, or until `read_quorum` slots are connected.
    timers_held_until: Timestamp,
    incumbent_join_segment: Option<Segment>,
    dead_members: Vec<NodeKey>,
    exited_members: Vec<NodeKey>,
    join_lease: JoinLease,
    survey: PeerSurvey,
    outbox: VecDeque<Transmit>,
}

impl Service {
    pub fn new(setup: MemberSetup, policy: JoinPolicy, now: Timestamp) -> Result<Self, SetupError> {
        let (slot, read_quorum) = (setup.slot, setup.genesis.geometry.read_quorum());
        let member = Member::new(setup, now)?;
        let mut service = Self {
            timers_held_until: if member.role() == Role::Voter {
                Timestamp::ZERO
            } else {
                now + MAX_JOIN_DELAY
            },
            member,
            slot,
            read_quorum,
            incumbent_join_segment: policy.incumbent.map(|(join_segment, _)| join_segment),
            dead_members: Vec::new(),
            exited_members: Vec::new(),
            join_lease: JoinLease::default(),
            survey: PeerSurvey::default(),
            outbox: VecDeque::new(),
        };
        if let Some((join_segment, margin)) = policy.incumbent {
            service.member.set_incumbent(join_segment, margin);
        }
        service.set_exited_members(policy.exited_members);
        match (policy.prefill, policy.dead_members) {
            (Some(kind), Some(keys)) => service.set_dead_members(now, keys, kind),
            (Some(kind), None) => service.member.start_prefill(kind),
            (None, keys) => service.dead_members = keys.unwrap_or_default(),
        }
        if let Some(range_count) = policy.refill_limit {
            service.member.limit_refill(now, range_count);
        }
        Ok(service)
    }

    pub fn get_member(&self) -> &Member {
        &self.member
    }

    /// For the host's requests that have no method here.
    pub fn get_member_mut(&mut self) -> &mut Member {
        &mut self.member
    }

    /// Call it when `slot` has a new session.
    pub fn handle_connection(&mut self, now: Timestamp, slot: Slot, sessions: &impl Sessions) {
        let record = self.member.record();
        if self.member.role() == Role::Voter {
            // In an idle array, nothing else tells a member that it was replaced while it was cut off.
            let message = Message { segment: record.segment, body: Body::GetRecord };
            self.outbox.push_back(Transmit { destination: Destination::Address(slot), message });
        }
        let slots = (0..record.slots.len() as u8).map(Slot);
        if now < self.timers_held_until
            && slots.filter(|slot| sessions.is_connected(*slot)).count() >= self.read_quorum
        {
            self.timers_held_until = Timestamp::ZERO;
        }
    }

    pub fn handle_message(
        &mut self,
        now: Timestamp,
        from: Peer,
        message: Message,
        sessions: &mut impl Sessions,
    ) {
        if self.is_outdated_request(from, &message.body) {
            return;
        }
        if !self.member.record().is_owner(from.key()) {
            self.record_owner_activity(sessions);
        }
        // A probe can permit a leave.
        if matches!(message.body, Body::Probe { .. } | Body::ProbeReply { .. }) {
            self.member.set_owner_connected(self.is_owner_connected(sessions));
        }
        let mut is_ready_successor = false;
        match &message.body {
            // A catch-up reply can end a majority seal's level.
            Body::Inquire { .. } | Body::Attach(_) | Body::CatchUpReply { .. } => {
                self.member.set_owner_connected(self.is_owner_connected(sessions))
            }
            Body::Join { .. } | Body::RefillCheck { .. } => {
                let members = self.member.record().iter_members();
                let slots =
                    members.filter(|(_, member)| !sessions.has_session(member.key)).map(|(slot, _)| slot);
                self.member.set_disconnected_slots(slots.collect());
            }
            Body::Prefill(request) => {
                is_ready_successor = request.slot == self.slot && request.stage >= PrefillStage::Ready
            }
            _ => self.survey.observe_message(now, from, &message, self.member.record()),
        }
        self.member.handle_message(now, from, message);
        if is_ready_successor {
            let is_unreachable = (self.member.record().owner)
                .is_some_and(|owner| sessions.is_unreachable_for_client(now, owner.key, from.key()));
            self.member.set_successor_unreachable(from.key(), is_unreachable);
        }
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.member.poll_timeout().map(|deadline| deadline.max(self.timers_held_until))
    }

    pub fn handle_timeout(&mut self, now: Timestamp, sessions: &impl Sessions) {
        self.record_owner_activity(sessions);
        self.member.set_sending_peers(sessions.iter_sending_keys(now));
        self.member.handle_timeout(now);
    }

    fn record_owner_activity(&mut self, sessions: &impl Sessions) {
        if let Some(time) =
            self.member.record().owner.and_then(|owner| sessions.get_partial_frame_time(owner.key))
        {
            self.member.record_partial_message(time);
        }
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        loop {
            let mut transmit = self.outbox.pop_front().or_else(|| self.member.poll_transmit())?;
            self.withhold_unleased_request(&mut transmit.message.body);
            // A signer would take `Blank` for the loss of the incumbent.
            if !(matches!(transmit.message.body, Body::Blank) && self.may_have_incumbent()) {
                return Some(transmit);
            }
        }
    }

    pub fn get_admission(&self) -> Admission {
        let record = self.member.record();
        let min_member_version =
            if record.format >= RecordFormat::V6 { 6 } else { crate::MIN_PROTOCOL_VERSION };
        Admission { min_release: record.min_release, min_member_version }
    }

    /// Like [`Member::set_dead_members`], but the slot's listed member stays dead.
    pub fn set_dead_members(&mut self, now: Timestamp, keys: Vec<NodeKey>, prefill: PrefillKind) {
        self.dead_members = self.retain_incumbent(&self.dead_members, keys);
        self.member.set_dead_members(now, self.dead_members.clone(), prefill);
    }

    /// Like [`Member::set_exited_members`], but the exit of the slot's listed member stays known.
    pub fn set_exited_members(&mut self, keys: Vec<NodeKey>) {
        self.exited_members = self.retain_incumbent(&self.exited_members, keys);
        self.member.set_exited_members(self.exited_members.clone());
    }

    /// A restarted daemon no longer knows that the listed member is dead, so `new_keys` may lack that key.
    fn retain_incumbent(&self, known_keys: &[NodeKey], mut new_keys: Vec<NodeKey>) -> Vec<NodeKey> {
        let incumbent_key = self.member.record().slots[self.slot.index()].member.map(|member| member.key);
        new_keys.extend(incumbent_key.filter(|key| known_keys.contains(key) && !new_keys.contains(key)));
        new_keys
    }

    /// Returns whether no record has listed the member yet.
    pub fn may_join(&self) -> bool {
        matches!(self.member.role(), Role::Blank | Role::Prefilling)
    }

    /// Returns whether the member is a candidate for an occupied slot, or is blank and its record lists a member that
    /// [`JoinPolicy::incumbent`] covers.
    pub fn may_have_incumbent(&self) -> bool {
        let occupancy = self.member.record().slots[self.slot.index()];
        let is_covered = self.incumbent_join_segment.is_some_and(|segment| occupancy.join_segment <= segment);
        let role = self.member.role();
        self.member.may_have_live_incumbent()
            && (role == Role::Prefilling || (role == Role::Blank && is_covered))
    }

    pub fn is_owner_connected(&self, sessions: &impl Sessions) -> bool {
        self.member.record().owner.is_some_and(|owner| sessions.has_session(owner.key))
    }

    /// Asks the members of `slots` for their role. [`Service::get_peer_view`] has their answers.
    pub fn survey_peers(&mut self, now: Timestamp, slots: SlotSet) {
        self.outbox.extend(self.survey.create_probes(now, slots, self.member.record()));
    }

    pub fn get_peer_view(&self, now: Timestamp, sessions: &impl Sessions) -> PeerView {
        self.survey.get_view(now, self.member.record(), sessions)
    }
}
