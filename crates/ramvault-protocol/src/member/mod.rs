//! One storage enclave's part of the array protocol.
//!
//! [`Member`] has the configuration, the record and the outputs. Each other field belongs to one group, whose
//! directory has the only code that can access it: `storage`, `replication`, `seal`, `recovery` and `membership`.

mod config;
mod evidence;
mod membership;
mod ranges;
mod recovery;
mod replication;
mod routing;
mod seal;
mod status;
mod storage;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::{Geometry, KeyPurpose, derive_key};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::config::{MemberConfig, RefillMode};
pub(crate) use self::evidence::Shortage;
use self::membership::Membership;
use self::recovery::Recovery;
pub use self::recovery::{CatchUpBudget, PrefillKind, PrefillStage, PrefillStatus};
use self::replication::{Replication, Sequence};
use self::seal::Seal;
pub use self::seal::{LeaveRefusal, UNATTAINABLE_MARGIN};
pub use self::status::{Counters, MemberStatus, Role};
use self::storage::Storage;
pub use self::storage::{CellLayout, MemoryPlan, TableMemory};
#[cfg(feature = "inspection")]
pub use self::storage::{HeldShard, ShardLocation};
use crate::backoff::find_earliest;
use crate::message::Body;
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
    config: MemberConfig,
    spare_limit: u64,
    /// For bounds checks and the scrub.
    ranges: ranges::Ranges,
    refill_ranges: ranges::Ranges,
    random: ChaCha8Rng,
    /// The time of the input being handled.
    now: Timestamp,

    role: Role,
    record: Arc<Record>,
    sequence: Sequence,
    storage: Storage,
    replication: Replication,
    seal: Seal,
    recovery: Recovery,
    membership: Membership,

    request_count: u64,
    /// Messages to this member's own slot, which take the same path as a peer's.
    loopback: VecDeque<Message>,
    outbox: VecDeque<Transmit>,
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
            spare_limit: MemoryPlan::new(geometry, genesis.sector_count, &config).spare_limit,
            config,
            ranges: ranges::Ranges::new(genesis.sector_count, &limits),
            refill_ranges: ranges::Ranges::for_refill(genesis.sector_count, geometry, &limits),
            random: ChaCha8Rng::from_seed(derive_key(&seed, KeyPurpose::MemberJitter)),
            now,
            role,
            sequence: Sequence::default(),
            storage: Storage::new(geometry, genesis.sector_count, memory, seed, &limits),
            replication: Replication::new(now),
            seal: Seal::default(),
            recovery: Recovery::new(geometry),
            membership: Membership::new(&record),
            record,
            request_count: 0,
            loopback: VecDeque::new(),
            outbox: VecDeque::new(),
            counters: Counters::default(),
        };
        member.schedule_announcement();
        member.start_scrub();
        Ok(member)
    }

    /// Returns the addresses of the cells' counters and of their headers. Both are ordered by sector, start without
    /// resident memory, and never move.
    pub fn list_metadata_addresses(&self) -> [std::ops::Range<usize>; 2] {
        self.storage.list_metadata_addresses()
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
        self.replication.handle_timeout(now);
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

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        if !self.is_listed() {
            return find_earliest([self.membership.get_announcement_deadline(), self.get_prefill_deadline()]);
        }
        find_earliest([
            self.get_membership_deadline(),
            self.replication.get_deadline(),
            self.get_recovery_deadline(),
            self.recovery.get_scrub_deadline(),
            self.get_seal_deadline(),
        ])
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        if self.outbox.is_empty() {
            self.release_outbox_hold();
        }
        let transmit = self.take_ack().or_else(|| self.outbox.pop_front());
        if transmit.is_none() {
            // The unused bytes of a message are copies from the stack, and can be part of a shard that is erased later.
            self.outbox.shrink_to_fit();
            self.loopback.shrink_to_fit();
        }
        transmit
    }

    /// Returns the `start` of each `MajorityLevel` that waits in the outbox.
    #[cfg(feature = "inspection")]
    pub fn iter_queued_majority_starts(&self) -> impl Iterator<Item = crate::Version> {
        self.outbox.iter().filter_map(|transmit| match transmit.message.body {
            Body::MajorityLevel { start, .. } => Some(start),
            _ => None,
        })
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
        self.replication.record_queued_message(&message);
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
            self.membership.hints_mut().record_request(slot, self.now);
            self.send_to_slot(slot, body.clone());
        }
    }
}
