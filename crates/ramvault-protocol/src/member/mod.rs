//! One storage enclave's part of the array protocol. This file routes inputs; each phase has its own.

mod config;
mod evidence;
#[cfg(feature = "inspection")]
mod inspection;
mod membership;
mod memory_plan;
mod ranges;
mod recovery;
mod replication;
mod seal;
mod status;
mod storage;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::{ErasureCode, Geometry, KeyPurpose, derive_key};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::config::{MemberConfig, RefillMode};
pub(crate) use self::evidence::Shortage;
#[cfg(feature = "inspection")]
pub use self::inspection::{HeldShard, ShardLocation};
pub use self::memory_plan::MemoryPlan;
pub use self::recovery::prefill::{PrefillKind, PrefillStage, PrefillStatus};
use self::replication::labels::ReplyKind;
pub use self::seal::leave::{LeaveRefusal, UNATTAINABLE_MARGIN};
pub use self::status::{Counters, MemberStatus, Role};
pub use self::storage::cell::CellLayout;
pub use self::storage::table::TableMemory;
use crate::backoff::find_earliest;
use crate::message::{Body, Fetch};
use crate::{Destination, Genesis, GenesisError, Identity, Message, Peer, Record, Slot, Timestamp, Transmit};

pub struct MemberSetup {
    pub genesis: Genesis,
    pub identity: Identity,
    pub slot: Slot,
    /// Zeroed, and at least [`Member::get_table_bytes`] long.
    pub memory: Box<dyn TableMemory>,
    /// Secret and fresh: the key of the shard tags derives from it.
    pub seed: [u8; 32],
    pub config: MemberConfig,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetupError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("slot {slot} does not exist, the array has {slot_count} slots")]
    SlotOutOfRange { slot: Slot, slot_count: usize },
    #[error("the genesis lists this enclave in slot {expected}, not in slot {actual}")]
    WrongSlot { expected: Slot, actual: Slot },
    #[error("table memory has {actual} bytes, expected at least {expected}")]
    TableTooSmall { expected: usize, actual: usize },
    #[error("{name} is {actual:?}, expected {min:?} to {max:?}")]
    DurationOutOfRange { name: &'static str, actual: Duration, min: Duration, max: Duration },
}

/// Call [`Member::handle_message`] and [`Member::handle_timeout`] with a batch of inputs, then drain
/// [`Member::poll_transmit`], then sleep until [`Member::poll_timeout`]. Once its role is `Retired`, send its
/// last output and drop it. Its table memory and its buffers wipe themselves.
pub struct Member {
    array_id: crate::ArrayId,
    geometry: Geometry,
    identity: Identity,
    slot: Slot,
    domain: Option<crate::DomainId>,
    config: MemberConfig,
    spare_limit: u64,
    /// For bounds checks and the scrub.
    ranges: ranges::Ranges,
    refill_ranges: ranges::Ranges,
    code: ErasureCode,
    random: ChaCha8Rng,
    /// The time of the input being handled.
    now: Timestamp,

    role: Role,
    record: Arc<Record>,
    sequence: replication::sequence::Sequence,
    storage: storage::Storage,

    peers: membership::peers::Peers,
    writer: replication::writes::WriterLink,
    is_owner_connected: bool,
    detached_owner: Option<crate::NodeKey>,
    is_migration_source: bool,
    /// When the current series of peer checks for a signer began, and when the last one did.
    peer_check_times: Option<(Timestamp, Timestamp)>,
    /// The voters whose `ProbeReply` has arrived since the last peer check. Each shows a round trip.
    linked_voters: crate::SlotSet,
    /// When the owner last reported that a read quorum answers it.
    owner_quorum_time: Option<Timestamp>,
    acceptor: seal::acceptor::Acceptor,
    proposer: seal::proposer::Proposer,
    reasons: seal::proposal_reasons::Reasons,
    announcer: membership::install::Announcer,
    replacement: Option<membership::replacement::Replacement>,
    /// The occupancy that its last `Join` named.
    joined_segment: Option<crate::Segment>,
    /// See `set_incumbent`.
    incumbent: Option<(crate::Segment, u8)>,
    dead_members: Option<membership::dead_members::DeadMembers>,
    /// See `set_exited_members`.
    exited_keys: Vec<crate::NodeKey>,
    catch_up: recovery::catch_up::CatchUp,
    /// The owner's reads that wait for catch-up, oldest first, each with its reply's kind.
    deferred_reads: VecDeque<(Fetch, ReplyKind)>,
    /// The requests of other enclaves for cells, oldest first.
    queued_requests: VecDeque<(Identity, Body)>,
    gathers: Vec<recovery::fetch::GatherTask>,
    /// The moving average of the time from the start of a gather to a reply.
    fetch_latency: std::time::Duration,
    refill: Option<recovery::refill::Refill>,
    refill_check: Option<recovery::refill_check::RefillCheck>,
    /// See `set_disconnected_slots`.
    disconnected_slots: crate::SlotSet,
    /// Set while the role is `Prefilling`.
    prefill: Option<recovery::prefill::Prefill>,
    /// A joiner that was a candidate may hold shards that writes above this version have replaced.
    retained_version: Option<crate::Version>,
    candidates: membership::candidates::Candidates,
    host_refill_limit: Option<recovery::refill::HostLimit>,
    /// The last ranges that this member has decoded in this segment.
    sent_ranges: VecDeque<recovery::refill_decoder::SentRange>,
    repair: recovery::repair::Repair,
    suspect_shards: recovery::suspect_shards::SuspectShards,
    scrub: recovery::scrub::Scrub,
    /// Set only while the member asks to leave.
    tag_check: Option<seal::tag_check::TagCheck>,

    request_count: u64,
    /// Messages to this member's own slot, which take the same path as a peer's.
    loopback: VecDeque<Message>,
    outbox: VecDeque<Transmit>,
    reply_hold: replication::reply_hold::ReplyHold,
    counters: Counters,
}

impl Member {
    pub fn get_table_bytes(genesis: &Genesis) -> usize {
        genesis.sector_count as usize * CellLayout::get_cell_bytes(genesis.geometry)
    }

    /// Starts as a voter if the genesis lists this enclave's key, and otherwise as a blank joiner.
    pub fn new(setup: MemberSetup, now: Timestamp) -> Result<Self, SetupError> {
        let MemberSetup { genesis, identity, slot, memory, seed, config } = setup;
        genesis.validate()?;
        config.validate()?;
        let (geometry, limits) = (genesis.geometry, config.limits);
        if slot.index() >= geometry.slot_count() {
            return Err(SetupError::SlotOutOfRange { slot, slot_count: geometry.slot_count() });
        }
        let (expected, actual) = (Self::get_table_bytes(&genesis), (*memory).as_ref().len());
        if actual < expected {
            return Err(SetupError::TableTooSmall { expected, actual });
        }
        let record = Arc::new(genesis.create_first_record());
        let role = match record.find_slot(identity.key) {
            None => Role::Blank,
            Some(expected) if expected == slot => Role::Voter,
            Some(expected) => return Err(SetupError::WrongSlot { expected, actual: slot }),
        };
        let mut member = Self {
            array_id: genesis.compute_id(),
            geometry,
            identity,
            slot,
            domain: None,
            spare_limit: MemoryPlan::new(geometry, genesis.sector_count, &config).spare_limit,
            config,
            ranges: ranges::Ranges::new(genesis.sector_count, &limits),
            refill_ranges: ranges::Ranges::for_refill(genesis.sector_count, geometry, &limits),
            code: ErasureCode::new(geometry),
            random: ChaCha8Rng::from_seed(derive_key(&seed, KeyPurpose::MemberJitter)),
            now,
            role,
            sequence: replication::sequence::Sequence::default(),
            storage: storage::Storage::new(geometry, genesis.sector_count, memory, seed, &limits),
            peers: membership::peers::Peers::new(&record),
            record,
            writer: replication::writes::WriterLink::new(now),
            is_owner_connected: true,
            detached_owner: None,
            is_migration_source: false,
            peer_check_times: None,
            linked_voters: Default::default(),
            owner_quorum_time: None,
            acceptor: seal::acceptor::Acceptor::default(),
            proposer: seal::proposer::Proposer::default(),
            reasons: seal::proposal_reasons::Reasons::default(),
            announcer: membership::install::Announcer::default(),
            replacement: None,
            joined_segment: None,
            incumbent: None,
            dead_members: None,
            exited_keys: Vec::new(),
            catch_up: recovery::catch_up::CatchUp::default(),
            deferred_reads: VecDeque::new(),
            queued_requests: VecDeque::new(),
            gathers: Vec::new(),
            fetch_latency: Default::default(),
            refill: None,
            refill_check: None,
            disconnected_slots: Default::default(),
            prefill: None,
            retained_version: None,
            candidates: membership::candidates::Candidates::default(),
            sent_ranges: VecDeque::new(),
            host_refill_limit: None,
            repair: recovery::repair::Repair::default(),
            suspect_shards: recovery::suspect_shards::SuspectShards::default(),
            scrub: recovery::scrub::Scrub::default(),
            tag_check: None,
            request_count: 0,
            loopback: VecDeque::new(),
            outbox: VecDeque::new(),
            reply_hold: Default::default(),
            counters: Counters::default(),
        };
        member.schedule_announcement();
        member.start_scrub();
        Ok(member)
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn record(&self) -> &Arc<Record> {
        &self.record
    }

    pub fn handle_message(&mut self, now: Timestamp, from: Peer, message: Message) {
        self.now = now;
        self.route_message(from, message);
        self.finish_input();
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.now = now;
        self.reply_hold.deadline.take_if(|deadline| *deadline <= now);
        self.handle_announcement_timeout();
        if self.is_listed() {
            self.handle_replacement_timeout();
            self.handle_status_timeout();
            self.handle_recovery_timeouts();
            self.handle_scrub_timeout();
            self.handle_tag_check_timeout();
            self.expire_candidates();
            self.handle_proposer_timeout();
        } else if self.role == Role::Prefilling {
            self.handle_prefill_timeout();
        }
        self.finish_input();
    }

    /// Drives the phases that fetch shards, which a candidate runs too.
    fn handle_recovery_timeouts(&mut self) {
        self.storage.spares.remove_through(self.sequence.stable());
        self.handle_catch_up_timeout();
        self.run_background_step();
        self.handle_gather_timeouts();
        self.drive_refill();
        self.handle_repair_timeout();
    }

    fn get_recovery_deadline(&self) -> Option<Timestamp> {
        find_earliest([
            (self.storage.spares.has_any_through(self.sequence.stable()) || self.has_background_work())
                .then_some(self.now),
            self.catch_up.find_deadline(),
            self.gathers.iter().map(|task| task.deadline).min(),
            self.get_refill_deadline(),
            self.repair.deadline,
        ])
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        if !self.is_listed() {
            return find_earliest([self.announcer.deadline, self.get_prefill_deadline()]);
        }
        find_earliest([
            self.announcer.deadline,
            self.replacement.as_ref().and_then(|replacement| replacement.deadline),
            self.peers.status_deadline,
            self.reply_hold.deadline,
            self.get_recovery_deadline(),
            self.scrub.deadline,
            self.tag_check.as_ref().and_then(|check| check.find_deadline()),
            self.get_candidate_deadline(),
            self.get_proposer_deadline(),
        ])
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        if self.outbox.is_empty() && self.reply_hold.outbox_version.is_some() {
            self.change_reply_hold(|hold| hold.outbox_version = None);
        }
        let transmit = self.take_ack().or_else(|| self.outbox.pop_front());
        if transmit.is_none() {
            // The unused bytes of a message are copies from the stack, and can be part of a shard that is erased later.
            self.outbox.shrink_to_fit();
            self.loopback.shrink_to_fit();
        }
        transmit
    }

    fn is_listed(&self) -> bool {
        matches!(self.role, Role::Refilling | Role::Voter)
    }

    fn is_voter(&self) -> bool {
        self.role == Role::Voter
    }

    /// Handles the messages that this member sent to itself, and reacts to whatever progress it made.
    fn finish_input(&mut self) {
        if self.role == Role::Prefilling {
            self.advance_prefill();
        }
        while self.is_listed() {
            self.update_stable();
            self.finish_refill();
            self.answer_level_request();
            self.answer_deferred_reads();
            self.schedule_catch_up();
            self.schedule_status_exchange();
            let Some(message) = self.loopback.pop_front() else { return };
            if message.segment == self.record.segment {
                self.handle_peer_message(self.slot, message.body);
            }
        }
    }

    fn route_message(&mut self, from: Peer, Message { segment, body }: Message) {
        if self.role == Role::Retired {
            return;
        }
        let sender = Destination::Node(from.key());
        let is_retired_by =
            |record: &Record| matches!(from, Peer::Member(member) if member.release < record.min_release);
        let is_retired_build = is_retired_by(&self.record);
        match body {
            // A replaced member whose peers have all been replaced too reaches the others only with this message.
            Body::Record(record)
                if record.segment < self.record.segment
                    && self.record.find_slot(from.key()).is_none()
                    && matches!(from, Peer::Member(_)) =>
            {
                self.send(sender, Body::Record(self.record.clone()));
            }
            Body::Record(record)
                if matches!(from, Peer::Client(_)) && record.format < crate::RecordFormat::V6 =>
            {
                self.request_complete_record(&record)
            }
            // A blank enclave knows only the genesis's `min_release`, and passes the record on to the voters.
            Body::Record(record) if !is_retired_build && !is_retired_by(&record) => {
                self.handle_record(from.key(), record)
            }
            Body::Record(_) => self.counters.refused_messages += 1,
            Body::OwnerHasDetached if self.record.is_owner(from.key()) => {
                self.detached_owner = Some(from.key())
            }
            Body::OwnerHasStartedExport if self.record.is_owner(from.key()) => {
                self.is_migration_source = true
            }
            _ if segment < self.record.segment || is_retired_build => {
                self.counters.refused_messages += 1;
                self.send(sender, Body::Record(self.record.clone()));
            }
            _ if segment > self.record.segment => self.send(sender, Body::GetRecord),
            body if self.role == Role::Prefilling => self.handle_message_as_candidate(from, body),
            body => match from {
                Peer::Client(_) if !self.is_listed() => self.send(sender, Body::Blank),
                Peer::Member(_) if !self.is_listed() => {}
                Peer::Client(key) => self.handle_client_message(key, body),
                Peer::Member(identity) => self.admit_enclave_message(identity, body),
            },
        }
    }

    fn handle_enclave_message(&mut self, identity: Identity, body: Body) {
        match (self.record.find_slot(identity.key), body) {
            (Some(slot), body) => self.handle_peer_message(slot, body),
            (None, Body::Join { slot, domain, .. }) if !self.has_domain_capacity(slot, domain) => {
                self.counters.domain_refusals += 1
            }
            (None, Body::Join { slot, replaces, margin, has_seen_exit, domain }) => {
                self.handle_join(identity, slot, replaces, margin, has_seen_exit, domain);
                self.send_refill_check()
            }
            (None, body) => {
                self.forward_repair_hints(identity.key, &body);
                self.handle_candidate_message(identity, body)
            }
        }
    }

    fn handle_client_message(&mut self, key: crate::NodeKey, body: Body) {
        match body {
            Body::Inquire { should_check_peers } => self.handle_inquiry(key, should_check_peers),
            Body::Attach(attach) => self.handle_attach(key, attach),
            Body::GetRecord => {}
            Body::OwnerQuery(query) => self.forward_owner_query(key, query.stamp),
            Body::FetchLabels(fetch) if !self.record.is_owner(key) => self.handle_label_check(key, fetch),
            _ if !self.record.is_owner(key) => self.counters.refused_messages += 1,
            Body::ChangeLifecycle(lifecycle) => self.handle_lifecycle_request(lifecycle),
            body @ Body::OwnerReport { query, .. } => self.send(Destination::Node(query.standby), body),
            Body::OwnerHasQuorum => self.owner_quorum_time = Some(self.now),
            Body::Write(write) => self.handle_write(write),
            Body::Fetch(fetch) => self.handle_read(fetch, ReplyKind::Shards),
            Body::FetchLabels(fetch) => self.handle_read(fetch, ReplyKind::LabelAndHeader),
            Body::LabelScan(scan) => self.handle_label_scan(key, scan),
            Body::FetchHeaders(fetch) => self.handle_read(fetch, ReplyKind::Header),
            Body::RepairHint { sectors } => self.handle_repair_hint(&sectors),
            _ => self.counters.refused_messages += 1,
        }
    }

    fn handle_peer_message(&mut self, from: Slot, body: Body) {
        self.peers.record_answer(from);
        self.refill_check.take_if(|check| check.restarted_slots.contains(from));
        if let Some(progress) = body.get_progress() {
            self.adopt_progress(from, progress);
            if !progress.is_voter && from != self.slot && matches!(body, Body::Status { .. }) {
                self.replace_decoder(from);
            }
        }
        if let Body::ProbeReply { probe_id, progress, .. } = body {
            if progress.is_voter {
                self.linked_voters.insert(from);
            }
            self.repeat_lost_catch_up(from, probe_id);
        }
        let Some(body) = self.handle_shard_reply(from, body) else { return };
        match body {
            Body::Status { is_request: true, .. } => self.send_status(from),
            Body::Status { is_request: false, .. } | Body::GetRecord => {}
            Body::RepairHint { sectors } => self.handle_repair_hint(&sectors),
            Body::Refill { range, first_needed_range } if self.is_voter() || from == self.slot => {
                self.handle_refill_request(from, range, first_needed_range);
            }
            Body::RefillCheck { request_id, restarted_slots } => {
                self.handle_refill_check(from, request_id, restarted_slots)
            }
            Body::RefillCheckReply { request_id, needs_gather } => {
                self.handle_refill_check_reply(from, request_id, needs_gather)
            }
            Body::UnknownSectors(page) => self.handle_unknown_sectors(from, page),
            Body::Probe { probe_id } => self.handle_probe(from, probe_id),
            Body::Fetch(fetch) => self.handle_peer_fetch(from, &fetch),
            Body::FetchSuspect(fetch) => {
                self.record_peer_repair(from, &fetch.sectors);
                self.handle_peer_fetch(from, &fetch)
            }
            Body::MajorityPrepare { ballot, round_trip } => self.handle_prepare(from, ballot, round_trip),
            // This joiner's repair may wait for a dead slot, whose replacement may wait for a forced level.
            Body::Prepare { ballot, round_trip } if self.has_copied_all_ranges() => {
                self.handle_prepare(from, ballot, round_trip)
            }
            Body::CatchUp { request_id, .. } if !self.is_voter() => {
                let (progress, shards) = (self.get_progress(), Default::default());
                self.send_to_slot(from, Body::FetchDeclined { request_id, progress, shards })
            }
            // A member that is still refilling cannot tell "never written" from "not copied yet".
            _ if !self.is_voter() => self.send_status(from),
            Body::FetchLabels(fetch) => self.handle_tag_check(from, fetch),
            Body::CatchUp { request_id, after, until } => {
                self.handle_catch_up(from, request_id, after, until)
            }
            Body::GetUnknownSectors { first_sector } => {
                self.handle_unknown_sectors_request(from, first_sector)
            }
            Body::PartialCatchUp { request_id, after, until } => {
                self.handle_partial_catch_up(from, request_id, after, until)
            }
            Body::Prepare { ballot, round_trip } => self.handle_prepare(from, ballot, round_trip),
            Body::Level { ballot, start, is_forced } => self.handle_level(
                from,
                seal::acceptor::LevelRequest { ballot, start, is_forced, majority: None },
            ),
            Body::MajorityLevel { ballot, start, promisers } => {
                let majority = Some(promisers);
                self.handle_level(
                    from,
                    seal::acceptor::LevelRequest { ballot, start, is_forced: true, majority },
                )
            }
            Body::Accept { ballot, record } => self.handle_accept(from, ballot, record),
            body => self.handle_proposal_reply(from, body),
        }
    }

    /// Returns `body` unless it answers a request for shards.
    fn handle_shard_reply(&mut self, from: Slot, body: Body) -> Option<Body> {
        match body {
            Body::FetchReply { request_id, shards, .. } => {
                self.handle_tag_check_reply(from, request_id);
                self.handle_fetch_reply(from, request_id, shards)
            }
            Body::FetchDeclined { request_id, shards, .. } => {
                self.handle_fetch_declined(from, request_id, shards);
                self.handle_catch_up_declined(from, request_id)
            }
            Body::CatchUpReply { request_id, progress, through, shards } => {
                self.handle_catch_up_reply(
                    request_id,
                    recovery::catch_up::Reply {
                        from,
                        commit: progress.commit,
                        protected: progress.protected,
                        through,
                        unknown_through: None,
                        shards,
                    },
                );
            }
            Body::PartialCatchUpReply { request_id, progress, through, unknown_through, shards } => {
                self.update_unknown_sector_list(from, unknown_through);
                let (commit, protected, unknown_through) =
                    (progress.commit, progress.protected, Some(unknown_through));
                let reply =
                    recovery::catch_up::Reply { from, commit, protected, through, unknown_through, shards };
                self.handle_catch_up_reply(request_id, reply);
            }
            Body::RefillReply { range, shards, .. } => self.handle_refill_reply(from, range, &shards),
            Body::RefillPending { range } => self.handle_refill_pending(range),
            body => return Some(body),
        }
        None
    }

    fn create_request_id(&mut self) -> u64 {
        self.request_count += 1;
        self.request_count
    }

    /// Returns a random duration below `limit`, which spreads the timers of different members.
    fn draw_jitter(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.random.random())
    }

    fn send(&mut self, destination: Destination, body: Body) {
        let message = Message { segment: self.record.segment, body };
        self.reply_hold.outbox_version = self.reply_hold.outbox_version.or(message.get_shard_version());
        self.outbox.push_back(Transmit { destination, message });
    }

    fn send_to_slot(&mut self, slot: Slot, body: Body) {
        // The member in a candidate's slot is the incumbent.
        if slot == self.slot && self.role != Role::Prefilling {
            self.loopback.push_back(Message { segment: self.record.segment, body });
        } else if let Some(destination) = self.record.get_destination(slot) {
            self.send(destination, body);
        }
    }

    /// Sends a message that expects an answer, so that silence counts against the slot.
    fn send_request(&mut self, slots: crate::SlotSet, body: &Body) {
        for slot in slots.iter() {
            self.peers.record_request(slot, self.now);
            self.send_to_slot(slot, body.clone());
        }
    }
}
