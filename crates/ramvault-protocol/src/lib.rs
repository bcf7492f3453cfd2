//! The ramvault protocols as state machines without I/O. Time and randomness are inputs, so the
//! simulator runs the same code as production. `docs/protocol.md` is the specification.

#![forbid(unsafe_code)]

mod array_interface;
mod backoff;
mod body_bytes;
mod domain;
mod flow_window;
mod gather;
mod identifiers;
mod lease;
mod lifecycle;
mod limits;
mod log_position;
mod member;
pub mod message;
pub mod migration;
mod prefetch;
mod record;
mod recover_order;
mod request_tracker;
mod sector_set;
mod service;
mod shard_batch;
pub mod volume;
mod writer;

pub use array_interface::{
    ArrayCommand, ArrayEvent, ArrayProbe, HeaderReport, Label, LabelCheckReport, MemberStates, Plaintext,
    RESTORE_OBJECTION, ReadError, StoredValue, Unavailability,
};
pub use backoff::Backoff;
pub use body_bytes::BodyBytes;
pub use domain::{DomainId, SlotDomains};
pub use flow_window::{FlowLimits, FlowWindow};
pub use identifiers::{
    ArrayId, Destination, Epoch, Identity, NodeKey, Peer, Release, SectorIndex, Segment, Slot, SlotSet,
    Timestamp, Version,
};
pub use lease::Lease;
pub use lifecycle::{Lifecycle, LifecycleHistory, VolumeId};
pub use limits::{Cap, Limits};
pub use member::{
    CatchUpBudget, CellLayout, Counters, LeaveRefusal, Member, MemberConfig, MemberSetup, MemberStatus,
    MemoryPlan, PrefillKind, PrefillStage, PrefillStatus, RefillMode, Role, SetupError, TableMemory,
    UNATTAINABLE_MARGIN,
};
#[cfg(feature = "inspection")]
pub use member::{HeldShard, ShardLocation};
pub use message::{
    MAX_MESSAGE_BYTES, MIN_PROTOCOL_VERSION, Message, MessageError, PROTOCOL_VERSION, Transmit,
};
pub use record::{Genesis, GenesisError, Occupancy, Owner, Record, RecordFormat};
pub use recover_order::{RecoverError, RecoverOrder};
pub use service::{Admission, JoinPolicy, PeerAnswer, PeerView, Service, Sessions};
pub use shard_batch::{Content, SectorShards, ShardBatch};
pub use writer::{ArrayWriter, EncodeJob, EncodedEntry, LabelJob, PendingMessage, WriterConfig, WriterSetup};

/// The most sector writes in one entry, which commits as a whole.
pub const MAX_ENTRY_WRITES: usize = 64;

/// The most sector writes that a writer has uncommitted, which bounds a member's provisional entries.
/// An empty entry counts as one write.
pub const MAX_WINDOW: usize = 2048;
