//! The connections of a transport, and the channels that they carry.
//!
//! A **link** is one connection with its session. A **channel** joins one endpoint to one peer of its array.
//! Endpoints see only channels: they call [`Links`], and get [`ChannelEvent`]s back.

mod channels;
mod dialing;
mod handshake;
mod io;
mod offload;
mod paused_client;
mod records;
mod version_5;

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use mio::Registry;
use ramvault_channel::{ArrayPolicy, LocalNode, Refusal, VersionRange};
use ramvault_protocol::{ArrayId, Lease, Message, NodeKey, Peer, Slot, Timestamp};
use socket2::Socket;

use self::channels::{ChannelTable, ControlRetry};
use self::handshake::{Phase, SessionPeer};
use self::io::{Listeners, Readiness};
use self::offload::Deferred;
pub use self::offload::SendJob;
use self::paused_client::ClientPath;
use crate::client_sockets::ClientSocketEntry;
use crate::dialer::AddressHint;
use crate::liveness::Liveness;
use crate::peer_delay::PeerDelay;
use crate::record::{ChannelId, MemberClaim};
use crate::sender::SendHalf;
use crate::verifier::Signal;
use crate::{Address, EndpointId, FrameReader, TransportCounters};

/// The first protocol version whose sessions carry channels.
pub(crate) const SHARED_SESSION_VERSION: u16 = 6;
/// The most that one read takes, which bounds how long one link delays the others.
const SCRATCH_BYTES: usize = 128 << 10;

/// The other side of a channel.
#[derive(Clone)]
pub(crate) struct Remote {
    pub(crate) peer: Peer,
    /// `None` for a client.
    pub(crate) slot: Option<Slot>,
    pub(crate) version: u16,
    pub(crate) advertised_address: Option<Address>,
}

#[derive(Clone)]
pub(crate) enum CloseCause {
    Closed,
    /// The peer stopped answering.
    TimedOut,
    /// Nothing listens at the address.
    NoListener,
    Refused(Refusal),
}

/// What an endpoint learns. It gets no event for a channel that it closes itself.
pub(crate) enum ChannelEvent {
    Message {
        from: Peer,
        message: Message,
    },
    /// `dial` is what `start_dial` returned. It leads to an earlier channel if the session had one.
    Opened {
        channel: ChannelId,
        remote: Remote,
        dial: Option<ChannelId>,
    },
    /// A dial test has reached the member `key`.
    Tested {
        dial: ChannelId,
        key: NodeKey,
    },
    /// Also ends a dial.
    Closed {
        channel: ChannelId,
        cause: CloseCause,
    },
    HintRequest(ChannelId),
    Hints {
        from: NodeKey,
        hints: Vec<AddressHint>,
    },
    DialRequest {
        requester: NodeKey,
        target: AddressHint,
    },
    DialSuccess {
        client: NodeKey,
        key: NodeKey,
    },
}

/// Who an endpoint is, and whom it admits.
pub(crate) struct Admission {
    pub(crate) policy: ArrayPolicy,
    /// `None` in a client.
    pub(crate) member: Option<MemberClaim>,
    /// `None` for a member without evidence for its own key.
    pub(crate) version_5_node: Option<Arc<LocalNode>>,
    pub(crate) counters: TransportCounters,
    /// The last refusal of a peer that dialed.
    pub(crate) last_inbound_refusal: Option<Refusal>,
}

impl Admission {
    /// Logs a refusal only when its cause changes, so that retries do not fill the log.
    fn record_inbound_refusal(&mut self, refusal: &Refusal) {
        self.counters.refusal_count += 1;
        if self.last_inbound_refusal.replace(refusal.clone()).as_ref() != Some(refusal) {
            tracing::warn!(array_id = %self.policy.get_array_id(), %refusal, "a peer that dialed was refused");
        }
    }
}

/// What a link is for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// Has channels. `bulk` is its established bulk link, and `bulk_dial_at` when to dial one.
    Primary { bulk: Option<usize>, bulk_dial_at: Timestamp },
    /// Carries the refill and scrub replies of the channels of `primary`.
    Bulk { primary: Option<usize> },
    /// Is the one channel of a session of protocol version 5.
    Version5(EndpointId),
}

impl Role {
    const PRIMARY: Self = Self::Primary { bulk: None, bulk_dial_at: Timestamp::MAX };
}

struct Link {
    /// A later link has a higher one.
    serial: u64,
    /// `None` in an enclave. It precedes `socket`, so that it is dropped first.
    client_socket_entry: Option<ClientSocketEntry>,
    socket: Arc<Socket>,
    sender: SendHalf,
    reader: FrameReader,
    readiness: Readiness,
    liveness: Liveness,
    client_path: ClientPath,
    phase: Phase,
    role: Role,
    /// Known from the peer's handshake message on.
    peer: Option<SessionPeer>,
    /// `None` if the link was accepted.
    dial_address: Option<Address>,
    /// The addresses whose dials use this link, each until its lease ends.
    bindings: Vec<(Address, Lease)>,
    /// The link serves the arrays that share this one's lane, of `lane_count`.
    lane_array_id: ArrayId,
    lane_count: u8,
    /// Its dials and open channels.
    channels: Vec<ChannelId>,
    control: ControlRetry,
    deferred: Deferred,
    /// When a read last ended inside a frame.
    partial_frame_time: Option<Timestamp>,
}

pub(crate) struct Links {
    registry: Arc<Registry>,
    /// A client's node, or an enclave's once it has evidence.
    pub(crate) node: Option<Arc<LocalNode>>,
    is_enclave: bool,
    pub(crate) versions: VersionRange,
    pub(crate) lane_count: u8,
    /// By endpoint index.
    admissions: Vec<Option<Admission>>,
    endpoint_ids: HashMap<ArrayId, EndpointId>,
    links: Vec<Option<Link>>,
    last_link_serial: u64,
    free_indexes: Vec<usize>,
    /// They become free in the next `handle_timeout`, so that no call in progress meets another link at an index.
    closed_indexes: Vec<usize>,
    channels: ChannelTable,
    listeners: Listeners,
    pub(crate) events: VecDeque<(EndpointId, ChannelEvent)>,
    /// What belongs to no endpoint.
    pub(crate) counters: TransportCounters,
    peer_delay: PeerDelay,
    verifier_signal: Option<Arc<Signal>>,
    /// The links that await a verification.
    verifying_links: Vec<usize>,
    /// Readable links on which a commit, a read or a seal can wait.
    foreground_reads: VecDeque<usize>,
    background_reads: VecDeque<usize>,
    /// The links that remain to be read in this iteration, once it has begun.
    iteration_reads: Option<usize>,
    is_background_iteration: bool,
    pending_writes: Vec<usize>,
    /// The links with deferred messages and no job, oldest first.
    pending_jobs: VecDeque<usize>,
    scratch: Box<[u8]>,
    /// No timer expires before this. It may be early, so that traffic does not have to update it.
    deadline: Timestamp,
}

impl Links {
    /// `client_node` is `None` in an enclave.
    pub(crate) fn new(registry: Arc<Registry>, client_node: Option<Arc<LocalNode>>) -> Self {
        Self {
            registry,
            is_enclave: client_node.is_none(),
            versions: client_node.as_ref().map_or(VersionRange::SUPPORTED, |node| node.get_versions()),
            node: client_node,
            lane_count: 1,
            admissions: Vec::new(),
            endpoint_ids: HashMap::new(),
            links: Vec::new(),
            last_link_serial: 0,
            free_indexes: Vec::new(),
            closed_indexes: Vec::new(),
            channels: ChannelTable::default(),
            listeners: Listeners::default(),
            events: VecDeque::new(),
            counters: TransportCounters::default(),
            peer_delay: PeerDelay::default(),
            verifier_signal: None,
            verifying_links: Vec::new(),
            foreground_reads: VecDeque::new(),
            background_reads: VecDeque::new(),
            iteration_reads: None,
            is_background_iteration: false,
            pending_writes: Vec::new(),
            pending_jobs: VecDeque::new(),
            scratch: vec![0; SCRATCH_BYTES].into(),
            deadline: Timestamp::MAX,
        }
    }

    pub(crate) fn add_admission(&mut self, admission: Admission) -> std::io::Result<EndpointId> {
        let array_id = admission.policy.get_array_id();
        if self.endpoint_ids.contains_key(&array_id) {
            let message = format!("array {array_id} has an endpoint");
            return Err(std::io::Error::new(std::io::ErrorKind::AlreadyExists, message));
        }
        self.register_verifier_signal()?;
        let index = self.admissions.iter().position(Option::is_none).unwrap_or(self.admissions.len());
        self.admissions.resize_with(self.admissions.len().max(index + 1), || None);
        self.admissions[index] = Some(admission);
        self.endpoint_ids.insert(array_id, EndpointId(index));
        self.schedule_accept();
        Ok(EndpointId(index))
    }

    /// Closes the endpoint's channels, and wipes their queued messages.
    pub(crate) fn remove_admission(&mut self, now: Timestamp, id: EndpointId) {
        for channel in self.channels.list_ids(id) {
            self.close_channel(now, channel);
        }
        for index in 0..self.links.len() {
            if self.links[index].as_ref().is_some_and(|link| link.role == Role::Version5(id)) {
                self.close_link(now, index, CloseCause::Closed);
            }
        }
        self.endpoint_ids.retain(|_, other| *other != id);
        self.admissions[id.0] = None;
        self.events.retain(|(other, _)| *other != id);
    }

    pub(crate) fn get_admission(&self, id: EndpointId) -> &Admission {
        self.admissions[id.0].as_ref().expect("the endpoint exists")
    }

    pub(crate) fn get_admission_mut(&mut self, id: EndpointId) -> &mut Admission {
        self.admissions[id.0].as_mut().expect("the endpoint exists")
    }

    /// Returns the endpoint that reports what belongs to none.
    pub(crate) fn find_first_endpoint(&self) -> Option<EndpointId> {
        self.admissions.iter().position(Option::is_some).map(EndpointId)
    }

    pub(crate) fn count_links(&self) -> usize {
        self.links.len() - self.free_indexes.len() - self.closed_indexes.len()
    }

    pub(crate) fn is_verifying(&self) -> bool {
        !self.verifying_links.is_empty()
    }

    fn get_link(&mut self, index: usize) -> &mut Link {
        self.links[index].as_mut().expect("close_link removes every reference to a link")
    }

    fn iter_links(&self) -> impl DoubleEndedIterator<Item = (usize, &Link)> {
        self.links.iter().enumerate().filter_map(|(index, link)| Some((index, link.as_ref()?)))
    }
}
