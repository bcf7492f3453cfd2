//! One simulated process and its clock.

use std::fmt;
use std::time::Duration;

use ramvault_protocol::{ArrayWriter, EncodeJob, NodeKey, Peer, Role, Service, Slot, Timestamp, Transmit};

use super::sessions::ScriptedSessions;

/// Names one process for its whole life. A restart creates a new one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeId(pub(super) usize);

impl NodeId {
    /// Returns the process's boot key, which a trace prints as this id in hexadecimal.
    pub fn get_key(self) -> NodeKey {
        let mut key = [0xA5; 32];
        key[..4].copy_from_slice(&(self.0 as u32).to_be_bytes());
        NodeKey(key)
    }

    pub fn from_key(NodeKey([a, b, c, d, ..]): NodeKey) -> Self {
        Self(u32::from_be_bytes([a, b, c, d]) as usize)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "#{:x}", self.0)
    }
}

/// A monotonic clock that the host can stop and move forward.
#[derive(Default)]
pub(super) struct Clock {
    /// The local and the global time at the last adjustment.
    local_origin: Timestamp,
    global_origin: Timestamp,
    is_frozen: bool,
}

impl Clock {
    /// Every process's clock starts at zero.
    pub fn start(&mut self, global_time: Timestamp) {
        self.global_origin = global_time;
    }

    pub fn get_time(&self, global_time: Timestamp) -> Timestamp {
        if self.is_frozen {
            self.local_origin
        } else {
            self.local_origin + (global_time - self.global_origin)
        }
    }

    /// Returns `None` if the clock is frozen before `local_time`.
    pub fn convert_to_global(&self, local_time: Timestamp, global_time: Timestamp) -> Option<Timestamp> {
        let remaining = local_time.saturating_sub(self.get_time(global_time));
        global_time.checked_add(remaining).filter(|_| !self.is_frozen || remaining.is_zero())
    }

    pub fn advance(&mut self, duration: Duration) {
        self.local_origin += duration;
    }

    pub fn set_frozen(&mut self, is_frozen: bool, global_time: Timestamp) {
        *self = Self { local_origin: self.get_time(global_time), global_origin: global_time, is_frozen };
    }
}

pub(super) enum Process {
    Member { service: Box<Service>, slot: Slot, view_index: usize },
    Writer(Box<ArrayWriter>),
}

pub(super) struct Node {
    pub array: usize,
    pub peer: Peer,
    pub process: Process,
    pub is_alive: bool,
    pub clock: Clock,
    /// The local time of the last timeout, and how many came before it at that time.
    pub last_timeout: (Timestamp, u32),
    /// Set by an input that can change the stored shards and leave the status as it is.
    pub may_store_shards: bool,
    /// A writer's entries that another thread is encoding.
    pub encode_jobs: Vec<EncodeJob>,
    pub sessions: ScriptedSessions,
}

impl Node {
    pub fn new(array: usize, peer: Peer, process: Process) -> Self {
        Self {
            array,
            peer,
            process,
            is_alive: true,
            clock: Clock::default(),
            last_timeout: Default::default(),
            may_store_shards: false,
            encode_jobs: Vec::new(),
            sessions: ScriptedSessions::default(),
        }
    }

    pub fn get_slot(&self) -> Option<Slot> {
        match self.process {
            Process::Member { slot, .. } => Some(slot),
            Process::Writer(_) => None,
        }
    }

    pub fn is_retired(&self) -> bool {
        matches!(&self.process, Process::Member { service, .. } if service.get_member().role() == Role::Retired)
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        match &self.process {
            Process::Member { service, .. } => service.poll_timeout(),
            Process::Writer(writer) => writer.poll_timeout(),
        }
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        match &mut self.process {
            Process::Member { service, .. } => service.poll_transmit(),
            Process::Writer(writer) => writer.poll_transmit(),
        }
    }
}

/// Formats as `a0.s3#1f` for slot 3 of array 0, or `a0.w#1f` for a writer.
impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let id = NodeId::from_key(self.peer.key());
        match self.get_slot() {
            Some(slot) => write!(formatter, "a{}.s{slot}{id:?}", self.array),
            None => write!(formatter, "a{}.w{id:?}", self.array),
        }
    }
}
