//! The host's interface to an enclave. Nothing on it is secret or trusted.
//!
//! The enclave's standard input is a Unix stream socket. The host writes one JSON request per line and
//! gets one response for each, in order. A refused request changes nothing. The enclave exits when the
//! socket closes, unless it has an assigned member and [`Request::Supervise`] has named a socket for later hosts.
//! JSON lets a host and an enclave of adjacent releases ignore each other's new fields.

mod client;
mod connection;
pub(crate) mod join_gate;
mod leave_condition;
mod publication;
pub(crate) mod server;

use std::fmt;
use std::time::Duration;

use ramvault_channel::{Evidence, MinReleaseOrder, Refusal, ReleaseCertificate};
use ramvault_protocol::{
    ArrayId, DomainId, Epoch, Genesis, MemberConfig, MemberStatus, NodeKey, PrefillKind, RecoverError,
    RecoverOrder, Release, Slot, SlotSet, Timestamp,
};
use ramvault_transport::{Address, PortForwarding, TransportStatus};
use serde::{Deserialize, Serialize};

pub use self::client::{ControlClient, ControlError};
pub use self::leave_condition::LeaveCondition;
pub use self::publication::{create_array_socket_prefix, create_digest_socket_name};
pub use self::server::get_peer_credentials;
pub use ramvault_protocol::{PeerAnswer, PeerView};

/// The longest request or response line.
pub const MAX_LINE_BYTES: usize = 128 * 1024;
/// The largest [`Assignment::polling_time`].
pub const MAX_POLLING_TIME: Duration = Duration::from_secs(1);
/// The most members of one enclave, including those without an assignment and those that are being wiped.
pub const MAX_MEMBERS: usize = 256;
/// The length of [`MemberList::ended`].
pub const MAX_ENDED_MEMBERS: usize = 128;
/// The largest [`Request::SetLaneCount`].
pub const MAX_LANES: u8 = 16;
/// A successor listens at its spare and at its primary address.
pub const MAX_LISTENERS: usize = 2;
/// An enclave answers this many queued requests before a member that may join runs again.
pub const MAX_BATCH_REQUESTS: usize = 4 * MAX_MEMBERS;

/// A request from the host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// A host's first request. With `socket_name`, the enclave also accepts control connections of its own
    /// user at that abstract Unix socket. A descriptor sent with the request replaces standard error.
    Supervise {
        socket_name: Option<String>,
        /// The host's failure domain. A local cluster has none.
        #[serde(default)]
        domain: Option<DomainId>,
        /// Whether the host sends [`MemberRequest::RenewJoinLease`]. Under one that does not, no member needs a lease.
        #[serde(default)]
        supports_join_leases: bool,
    },
    /// Sets the number of threads that run members, before the first assignment. It is a power of two, by default 1,
    /// or 2 in a large enclave. More lanes refill faster, and each needs its own sessions and packets (`journal/shared-enclaves.md`).
    SetLaneCount(u8),
    /// Binds a listener; TCP port 0 picks a port. Answered with [`Response::Listening`].
    Listen(Address),
    /// Closes one of two listeners. Its sessions stay.
    CloseListener(Address),
    /// Makes all present members advertise this address.
    Advertise(Address),
    /// Gives or renews the evidence that covers [`MemberList::enclave_key`].
    Attest(Evidence),
    /// Answered with [`Response::Members`].
    ListMembers,
    /// Like `ListMembers`. The connection then also gets a [`Response::MemberEnded`] for each member that ends.
    WatchMembers,
    /// Generates a key for one [`MemberRequest::Assign`]. Answered with [`Response::MemberKey`].
    CreateMember,
    /// A request for the member whose key is `key`.
    ForMember { key: NodeKey, request: MemberRequest },
    /// Stops a member in any role, and starts to wipe it. An unknown key is no error.
    EndMember(NodeKey),
    /// Like `EndMember`, but it has no effect if the member [has a signer](EnclaveStatus::has_new_signer). The member
    /// handles no message between that check and its end.
    EndUnusedMember { key: NodeKey, max_epoch: Epoch },
    /// Makes an enclave exit that has no assigned member.
    Exit,
    /// Makes the enclave exit whatever its members are, but only if it finds this queued behind a `GetStatus` or a
    /// `ListMembers`. A member that continued after that answer may have joined since the host decided.
    Abort,
    /// The `CreateMember` of release 0.3.0, whose enclaves have one member: the boot member. Each call returns the
    /// same key, as [`Response::BootKey`]. The enclave exits when that member ends, unless another one is assigned.
    GetBootKey,
    /// A request for the boot member, which release 0.3.0 sends and expects without a wrapper.
    #[serde(untagged)]
    ForBootMember(MemberRequest),
}

impl From<MemberRequest> for Request {
    fn from(request: MemberRequest) -> Self {
        Self::ForBootMember(request)
    }
}

/// A request for one member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MemberRequest {
    /// Makes the member an initial member or a joiner of one array, once in its life. It requires [`Request::Listen`].
    Assign(Box<Assignment>),
    /// Tells the member where a slot has moved.
    SetAddress { slot: Slot, address: Address },
    /// Answered with [`Response::Status`].
    GetStatus,
    /// Makes the member propose a record with a higher `min_release`. The status shows the outcome.
    RaiseMinRelease(MinReleaseOrder),
    /// Asks the member to wipe itself and end. The request expires after 3 s. The status shows a refusal.
    Leave(LeaveCondition),
    /// Like `Leave`, but the member stays until a successor is ready to take its slot.
    HandOver { margin: u8 },
    /// Extends [`Assignment::dead_members`] and [`Assignment::exited_members`].
    SetDeadMembers {
        keys: Vec<NodeKey>,
        #[serde(default)]
        exited_keys: Vec<NodeKey>,
        prefill: PrefillKind,
    },
    /// Lets a majority seal remove the members that the order names. The status shows the outcome.
    Recover(RecoverOrder),
    /// Asks these members for their role. The status shows their answers.
    SurveyPeers(SlotSet),
    /// Limits a joiner's open ranges for 3 s; at 0 it requests none. Answered with [`Response::Status`].
    LimitRefill {
        range_count: u32,
        /// Whether the host derives `range_count` from [`EnclaveStatus::refill_samples`]. Otherwise the joiner's own
        /// congestion window applies too.
        #[serde(default)]
        is_window: bool,
    },
    /// Lets the member ask to join until 8 s after the status that had this [`EnclaveStatus::lease_challenge`].
    RenewJoinLease { challenge: Timestamp },
    /// The lowest release that the layout gives a slot of the array. The member then proposes no enclave of a lower
    /// release that tells no failure domain.
    SetLayoutRelease(Release),
}

/// Everything that a member needs to serve one slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub genesis: Genesis,
    pub slot: Slot,
    /// Covers the member's key, for peers of protocol version 5. Others need only [`Request::Attest`].
    #[serde(default)]
    pub evidence: Option<Evidence>,
    /// The advertised addresses, by slot. The entry at `slot` is what this enclave advertises; without
    /// one it advertises its listen address.
    pub addresses: Vec<Option<Address>>,
    #[serde(default)]
    pub member_config: MemberConfig,
    /// How long to poll after a client's message before sleeping. That saves the next message a
    /// wakeup, and keeps the enclave's CPU busy, so it is zero by default. Set it only for an array
    /// that is busy and has cores of its own. See `journal/polling-and-affinity.md`.
    #[serde(default)]
    pub polling_time: Duration,
    /// A limit on the table below [`MAX_TABLE_BYTES`](crate::MAX_TABLE_BYTES).
    #[serde(default)]
    pub table_budget_bytes: Option<u64>,
    /// A member of this slot that joined in this segment or earlier may still run elsewhere. While the record
    /// lists one, this enclave does not tell signers that it is blank, which they would take for a loss.
    #[serde(default)]
    pub incumbent_join_segment: Option<u64>,
    /// This enclave replaces such a member only while the array can lose this many more.
    #[serde(default)]
    pub incumbent_margin: u8,
    /// Has the effect of [`MemberRequest::LimitRefill`] before the enclave can join.
    #[serde(default)]
    pub refill_limit: Option<u32>,
    /// Makes a blank enclave fill its table before it replaces the slot's member. With `incumbent_join_segment`,
    /// it replaces any later member as an ordinary joiner.
    #[serde(default)]
    pub prefill: Option<PrefillKind>,
    /// Where the incumbent listens, if that is on this machine. The enclave dials it there, and moves its own
    /// listener there once it is no longer a candidate.
    #[serde(default)]
    pub incumbent_address: Option<Address>,
    /// Set behind NAT.
    #[serde(default)]
    pub port_forwarding: Option<PortForwarding>,
    /// The members that the host saw exit, or that an operator has declared dead. The enclave replaces these as an
    /// ordinary joiner, and any other only after its `prefill`.
    #[serde(default)]
    pub dead_members: Option<Vec<NodeKey>>,
    /// Those of `dead_members` that the host saw exit. Only for these does a cache array seal without an operator.
    #[serde(default)]
    pub exited_members: Vec<NodeKey>,
    /// The host's number for the array. The enclave only publishes it, for a later host that has no layout.
    #[serde(default)]
    pub array_index: Option<usize>,
}

impl Assignment {
    /// Returns an assignment with default settings.
    pub fn new(genesis: Genesis, slot: Slot, evidence: Evidence, addresses: Vec<Option<Address>>) -> Self {
        Self {
            genesis,
            slot,
            evidence: Some(evidence),
            addresses,
            member_config: MemberConfig::default(),
            polling_time: Duration::ZERO,
            table_budget_bytes: None,
            incumbent_join_segment: None,
            incumbent_margin: 0,
            refill_limit: None,
            prefill: None,
            incumbent_address: None,
            port_forwarding: None,
            dead_members: None,
            exited_members: Vec::new(),
            array_index: None,
        }
    }
}

/// The answer to one [`Request`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Done,
    BootKey(NodeKey),
    Listening(Address),
    Status(Box<EnclaveStatus>),
    Refused(RequestError),
    MemberKey(NodeKey),
    Members(MemberList),
    /// Answers no request. See [`Request::WatchMembers`].
    MemberEnded(EndedMember),
}

/// What an enclave serves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberList {
    /// The key that the platform attests. It is never a member's.
    pub enclave_key: NodeKey,
    /// That of the last [`Request::Attest`]. A restarted host renews the evidence with it.
    #[serde(default)]
    pub certificate: Option<ReleaseCertificate>,
    pub listen_addresses: Vec<Address>,
    /// Every member that has not been wiped yet.
    pub members: Vec<MemberEntry>,
    /// The last [`MAX_ENDED_MEMBERS`], oldest first.
    pub ended: Vec<EndedMember>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberEntry {
    pub key: NodeKey,
    /// Absent before the assignment.
    pub array: Option<(ArrayId, Slot)>,
}

/// A member that has been wiped. Its key can never be used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedMember {
    pub key: NodeKey,
    pub array: Option<(ArrayId, Slot)>,
    pub cause: EndCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EndCause {
    /// It left, or a record replaced it.
    Retired,
    /// The host sent [`Request::EndMember`].
    Requested,
    /// Its code panicked. The log has the message.
    Panicked,
}

/// The state of an assigned member.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EnclaveStatus {
    pub key: NodeKey,
    pub release: Release,
    pub array_id: ArrayId,
    pub slot: Slot,
    /// The enclave's time, which a [`RecoverOrder`] needs as its challenge.
    #[serde(default)]
    pub clock: Timestamp,
    pub member: MemberStatus,
    pub transport: TransportStatus,
    /// Whether the owner in the member's record has a session.
    pub is_owner_connected: bool,
    /// Whether that owner's last session ended in silence, instead of being closed.
    #[serde(default)]
    pub has_owner_timed_out: bool,
    pub table_bytes: u64,
    /// Where the table is in the enclave's memory. The cells are encrypted and tagged, and fault tests change them.
    #[serde(default)]
    pub table_address: u64,
    pub memory_lock: MemoryLock,
    /// Iterations of the member's lane that followed a sleep.
    pub wakeup_count: u64,
    pub peers: PeerView,
    /// Whether the enclave is a candidate for an occupied slot, or is blank and its record lists a member that
    /// `incumbent_join_segment` covers.
    #[serde(default)]
    pub may_have_incumbent: bool,
    /// Only daemons and commands of release 0.3.0 read it.
    #[serde(default)]
    pub supports_standbys: bool,
    /// False from a build below protocol version 5, which hosts refuse.
    #[serde(default)]
    pub has_tag_check: bool,
    /// It has replaced its incumbent, but another process keeps the slot's port, so no signer reaches it.
    #[serde(default)]
    pub is_port_blocked: bool,
    /// The owner has a session in a protocol version with dial tests, so a handover waits for one.
    #[serde(default)]
    pub can_test_successor: bool,
    /// A successor is ready, and the connected owner has not shown that it can reach that one.
    #[serde(default)]
    pub has_unreachable_successor: bool,
    /// The enclave's time, while the member needs [`MemberRequest::RenewJoinLease`] to join.
    #[serde(default)]
    pub lease_challenge: Option<Timestamp>,
    /// The arrival time by `clock` and the latency of the ranges since the last status, under a
    /// [`MemberRequest::LimitRefill`] that is a window. Releases up to 0.4.0 report none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refill_samples: Option<Vec<(Timestamp, Duration)>>,
}

impl EnclaveStatus {
    /// Returns whether a signer is connected, or has attached with an epoch above `max_epoch`.
    pub fn has_new_signer(&self, max_epoch: Epoch) -> bool {
        self.is_owner_connected || self.member.record.get_epoch() > max_epoch
    }
}

/// What is protected from being swapped to disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemoryLock {
    /// The whole process.
    Locked,
    /// Nothing, because `RLIMIT_MEMLOCK` is too low and the process lacks `CAP_IPC_LOCK`.
    Unlocked { required_bytes: u64, limit_bytes: Option<u64>, cause: String },
}

impl fmt::Display for MemoryLock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Unlocked { required_bytes, limit_bytes, cause } = self else {
            return formatter.write_str("memory is locked");
        };
        let limit = limit_bytes.map_or("unlimited".to_owned(), |bytes| format!("{bytes} bytes"));
        write!(
            formatter,
            "memory is not locked and may be swapped to disk: {cause}; locking needs {required_bytes} bytes, \
             RLIMIT_MEMLOCK is {limit}"
        )
    }
}

/// Why an enclave refused a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    #[error("malformed request: {cause}")]
    Malformed { cause: String },
    #[error("cannot listen at {address}: {cause}")]
    CannotListen { address: Address, cause: String },
    #[error("the enclave already has {MAX_LISTENERS} listeners, the last at {address}")]
    AlreadyListening { address: Address },
    #[error("cannot close the listener at {address}: it does not exist, or is the enclave's only one")]
    CannotCloseListener { address: Address },
    #[error(
        "lane_count {lane_count} is not a power of two up to {MAX_LANES}, or follows the first assignment"
    )]
    InvalidLaneCount { lane_count: u8 },
    #[error("the enclave already has {MAX_MEMBERS} members")]
    TooManyMembers,
    #[error("the enclave has no member {key}: it has ended, or was never created")]
    UnknownMember { key: NodeKey },
    #[error("the enclave's member {key} already serves slot {slot} of array {array_id}")]
    ArrayAlreadyServed { key: NodeKey, array_id: ArrayId, slot: Slot },
    #[error("the enclave still has {member_count} assigned members")]
    NotEmpty { member_count: usize },
    #[error("the enclave has no listener: send Listen before Assign")]
    NotListening,
    #[error("the member already serves slot {slot} of array {array_id}, and takes one array in its life")]
    AlreadyAssigned { array_id: ArrayId, slot: Slot },
    #[error("the member has no array: send Assign first")]
    NotAssigned,
    #[error("invalid assignment: {cause}")]
    InvalidAssignment { cause: String },
    /// The array's members would refuse this enclave for the same cause.
    #[error(transparent)]
    InvalidEvidence(Refusal),
    #[error("the table needs {table_bytes} bytes, and the budget is {budget_bytes} bytes")]
    TableExceedsBudget { table_bytes: u64, budget_bytes: u64 },
    #[error("the table needs {table_bytes} bytes, and the machine has {available_bytes} bytes available")]
    TableExceedsMemory { table_bytes: u64, available_bytes: u64 },
    #[error("cannot {operation}: {cause}")]
    SystemCall { operation: String, cause: String },
    #[error("slot {slot} does not exist, the array has {slot_count} slots")]
    SlotOutOfRange { slot: Slot, slot_count: usize },
    #[error("this array's release key did not sign the order to raise min_release to {min_release}")]
    UnsignedOrder { min_release: Release },
    #[error(transparent)]
    InvalidRecoverOrder(RecoverError),
}

impl RequestError {
    pub(crate) fn from_system_call(operation: String, error: std::io::Error) -> Self {
        Self::SystemCall { operation, cause: error.to_string() }
    }
}
