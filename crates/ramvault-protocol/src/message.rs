//! The messages of the array protocol. The session binds them to an array id.
//!
//! Adjacent releases must understand each other, so the bytes of a released version never change
//! (`docs/compatibility.md`).

mod compact_entries;
mod encoding;
pub(crate) mod since_version_6;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::encoding::{MIN_PROTOCOL_VERSION, MessageError, PROTOCOL_VERSION};
use self::since_version_6::since_version_7;
use crate::shard_batch::without_shards;
use crate::volume::{BackupRecord, CopyTargetRecord};
use crate::{
    Destination, DomainId, Epoch, Lifecycle, NodeKey, PrefillStage, Record, SectorIndex, Segment, ShardBatch,
    Slot, SlotSet, Timestamp, Version,
};

/// The largest encoded message.
pub const MAX_MESSAGE_BYTES: usize = 256 << 10;

/// The most sectors in a read, a repair, a repair hint or a scrubbed range. A refill range may have more.
pub const MAX_FETCH_SECTORS: usize = 128;

/// The most sectors in a `LabelScan`.
pub const MAX_SCAN_SECTORS: usize = 512;

/// A sender stops adding entries to a message at this size. One more entry still fits the limit.
pub(crate) const TARGET_MESSAGE_BYTES: usize = 96 << 10;

/// Returns an upper bound on the encoded size of a message with the item, header and both shards of `sector_count` sectors.
pub(crate) fn estimate_reply_bytes(shard_bytes: usize, sector_count: usize) -> usize {
    sector_count * (2 * shard_bytes + 48) + 1024
}

/// Returns an upper bound on the encoded size of every message of an array.
pub(crate) fn estimate_largest_message_bytes(shard_bytes: usize, sector_count: u32) -> usize {
    let get_batch_bytes = |limit: usize| estimate_reply_bytes(shard_bytes, limit.min(sector_count as usize));
    get_batch_bytes(MAX_FETCH_SECTORS).max(TARGET_MESSAGE_BYTES + get_batch_bytes(crate::MAX_ENTRY_WRITES))
}

/// A message for the transport, which may drop it.
#[derive(Clone, Debug)]
pub struct Transmit {
    pub destination: Destination,
    pub message: Message,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The sender's segment. Only `Record`, the volume's records and notices about the owner have an effect in another segment.
    pub segment: Segment,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// Has no content; a receiver in a newer segment answers it, like any message, with its record.
    GetRecord,
    /// A decided record.
    Record(Arc<Record>),
    /// Tells a signer that this enclave is not in the record that it knows.
    Blank,
    /// A signer asks for a `Presence`. With `should_check_peers`, the member tests its links for the next one.
    Inquire {
        should_check_peers: bool,
    },
    Presence(Presence),
    Attach(Attach),
    /// An unsealed voter's answer to an `Attach` that does not name the lifecycle of its record.
    WrongLifecycle,
    ChangeLifecycle(ChangeLifecycle),
    /// A blank enclave asks to end the occupancy of `slot` that began in segment `replaces`. A member
    /// is removed for it only while the array can lose `margin` more.
    Join {
        slot: Slot,
        replaces: Segment,
        margin: u8,
        /// Whether the joiner's host saw that member exit. A declared death does not count.
        #[serde(default, with = "crate::message::since_version_6")]
        has_seen_exit: bool,
        #[serde(default, with = "crate::message::since_version_6")]
        domain: Option<DomainId>,
    },

    Write(Write),
    Ack(Ack),
    /// A sealed member's only answer to the writer.
    Sealed,
    Fetch(Fetch),
    FetchReply {
        request_id: u64,
        progress: Progress,
        #[serde(with = "without_shards")]
        shards: ShardBatch,
    },
    /// The sender was refilling when it got this request, which a `Status` could not prove.
    FetchDeclined {
        request_id: u64,
        progress: Progress,
        /// Empty unless the sender has kept its table as a candidate. They may be stale, so they name no version.
        #[serde(default, with = "crate::message::since_version_6")]
        shards: ShardBatch,
    },
    /// Lets catch-up and spare removal proceed without a writer. It never counts toward a commit.
    Status {
        progress: Progress,
        is_request: bool,
    },

    Probe {
        probe_id: u64,
    },
    ProbeReply {
        probe_id: u64,
        progress: Progress,
        is_writer_silent: bool,
        /// Ignored. Protocol version 5 has this field.
        silent_slots: SlotSet,
        is_damaged: bool,
        /// The sender has no session with the owner.
        #[serde(default, with = "since_version_7")]
        is_owner_disconnected: bool,
    },
    Prepare {
        ballot: Ballot,
        /// As the proposer's probe has measured it. The voters yield to the proposer for a multiple of it.
        #[serde(default, with = "crate::message::since_version_6")]
        round_trip: Duration,
    },
    Promise {
        ballot: Ballot,
        last: Version,
        protected: Version,
        accepted: Option<(Ballot, Arc<Record>)>,
        is_damaged: bool,
        #[serde(default, with = "crate::message::since_version_6")]
        domain: Option<DomainId>,
        /// Whether the sender has never voted.
        #[serde(default, with = "crate::message::since_version_6")]
        is_refilling: bool,
    },
    /// Asks a voter to catch up through `start`. With `is_forced` it may store an undecodable write without shards.
    Level {
        ballot: Ballot,
        start: Version,
        is_forced: bool,
    },
    Leveled {
        ballot: Ballot,
    },
    Accept {
        ballot: Ballot,
        record: Arc<Record>,
    },
    Accepted {
        ballot: Ballot,
    },
    Rejected {
        promised: Ballot,
    },

    /// Asks for the log range `(after, until]`.
    CatchUp {
        request_id: u64,
        after: Version,
        until: Version,
    },
    /// Lists every write in `(after, through]` that no write at or below `progress.commit` supersedes.
    CatchUpReply {
        request_id: u64,
        progress: Progress,
        through: Version,
        #[serde(with = "without_shards")]
        shards: ShardBatch,
    },

    /// Asks a voter to decode one range. The joiner has all ranges below `first_needed_range`.
    Refill {
        range: u32,
        first_needed_range: u32,
    },
    /// The joiner's own shards of every written sector in the range.
    RefillReply {
        range: u32,
        progress: Progress,
        #[serde(with = "without_shards")]
        shards: ShardBatch,
    },

    /// The receiver's shards of these sectors are stale or do not match the parity.
    RepairHint {
        sectors: Vec<SectorIndex>,
    },

    /// A signer's `Fetch` of only the first bytes of each shard, which decode to the sector's label.
    FetchLabels(Fetch),

    /// A candidate asks a voter to hold `stable` back for it. The incumbent also answers with its log.
    Prefill(PrefillRequest),
    PrefillReply {
        progress: Progress,
        /// The voter reports no `applied` above it. `None` is a refusal.
        hold: Option<Version>,
        /// The voter's probe has shown that it could propose a record that lists the candidate.
        needs_promise: bool,
    },

    /// The owner's answer to a `GetRecord` of its own segment, once a read quorum has answered it.
    OwnerHasQuorum,
    /// The owner's last message, when it closes the volume.
    OwnerHasDetached,
    /// The owner has begun to copy the volume to another.
    OwnerHasStartedExport,

    /// A joiner asks for an answer once no shard of `restarted_slots` can complete a gather.
    RefillCheck {
        request_id: u64,
        restarted_slots: SlotSet,
    },
    /// `needs_gather` is set by a joiner whose own check was answered, and which lacks a range.
    RefillCheckReply {
        request_id: u64,
        needs_gather: bool,
    },
    /// Only version 5 sends it, and members ignore it.
    IncumbentIsMissing {
        slot: Slot,
    },

    /// The `Fetch` of a repair that a `RepairHint` has caused.
    FetchSuspect(Fetch),
    /// The decoder is still receiving its sources' replies for `range`.
    RefillPending {
        range: u32,
    },

    /// Only version 5 sends it, and members ignore it.
    GetServedRanges {
        request_id: u64,
        silent_slots: SlotSet,
    },
    /// Only version 5 sends it, and members ignore it.
    ServedRanges {
        request_id: u64,
        bitmap: Vec<u64>,
    },

    /// A standby signer asks the owner, through a member, which arrays it cannot use.
    OwnerQuery(OwnerQuery),
    /// The owner's answer, which the member passes on.
    OwnerReport {
        query: OwnerQuery,
        /// Indexes in the volume's layout.
        unavailable_arrays: Vec<u32>,
    },

    /// Ignored. This variant and the next keep the indexes that the later ones have in protocol version 5.
    FetchPeerLabels {
        slot: Slot,
        fetch: Fetch,
    },
    PeerLabels {
        slot: Slot,
        request_id: u64,
        shards: ShardBatch,
    },

    /// Asks for a page of the sectors whose version the receiver does not know.
    GetUnknownSectors {
        first_sector: SectorIndex,
    },
    UnknownSectors(UnknownSectors),
    /// A `CatchUp` whose reply may omit the writes of those sectors.
    PartialCatchUp {
        request_id: u64,
        after: Version,
        until: Version,
    },
    PartialCatchUpReply {
        request_id: u64,
        progress: Progress,
        through: Version,
        /// The sender's present [`UnknownSectors::through`].
        unknown_through: Version,
        #[serde(with = "without_shards")]
        shards: ShardBatch,
    },

    /// The forced `Level` of a majority seal. Only `promisers` can supply a shard. Since version 6.
    MajorityLevel {
        ballot: Ballot,
        start: Version,
        promisers: SlotSet,
    },
    /// The owner's `Fetch` of only the versions and headers. A session of version 5 gets a `Fetch`.
    FetchHeaders(Fetch),
    /// The `Prepare` of a majority seal, which a refilling member promises too. Since version 6.
    MajorityPrepare {
        ballot: Ballot,
        round_trip: Duration,
    },
    /// The owner's read of a range of labels. Since version 6.
    LabelScan(LabelScan),
    LabelScanReply {
        request_id: u64,
        progress: Progress,
        /// `None` if the sender lacks the version of a sector.
        digest: Option<LabelDigest>,
        /// If requested: each sector's version, followed by its header unless that is 0.
        labels: ramvault_codec::SecretBytes,
    },

    /// From the owner to its members, and from them to joiners and before each `Presence`. Since version 7.
    BackupRecord(Arc<BackupRecord>),
    /// A member tells a joiner that this owner has sent `OwnerHasDetached`. Since version 7.
    DetachedOwner(NodeKey),
    /// Sent like `BackupRecord`, and from members to the owner before each new `Record`. Since version 7.
    CopyTargetRecord(Arc<CopyTargetRecord>),
}

/// The SHA-256 of the little-endian versions of a range. A sector without a value has version 0.
pub type LabelDigest = [u8; 32];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelScan {
    pub request_id: u64,
    /// As in a [`Fetch`].
    pub position: Version,
    pub sectors: std::ops::Range<u32>,
    pub needs_headers: bool,
}

/// The sender's sectors of unknown version in `first_sector..next_sector`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnknownSectors {
    /// Its log may omit their writes through this version, which rises whenever a voter adds a sector.
    pub through: Version,
    pub first_sector: SectorIndex,
    /// `None` in the last page.
    pub next_sector: Option<SectorIndex>,
    pub sectors: Vec<SectorIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerQuery {
    pub standby: crate::NodeKey,
    /// The standby's clock, in nanoseconds.
    pub stamp: u64,
}

impl Message {
    /// For a reply with shards, returns a version through which no write has replaced any of them.
    pub fn get_shard_version(&self) -> Option<Version> {
        match &self.body {
            Body::FetchReply { progress, shards, .. }
            | Body::CatchUpReply { progress, shards, .. }
            | Body::PartialCatchUpReply { progress, shards, .. }
            | Body::RefillReply { progress, shards, .. } => {
                (!shards.is_empty()).then_some(progress.last.min(progress.commit))
            }
            // A joiner's `last` does not cover its retained table.
            Body::FetchDeclined { progress, shards, .. } => (!shards.is_empty()).then_some(progress.applied),
            _ => None,
        }
    }
}

impl Body {
    /// Returns the first protocol version that has this message. An earlier session drops it.
    fn get_min_version(&self) -> u16 {
        match self {
            Self::MajorityPrepare { .. } | Self::MajorityLevel { .. } | Self::FetchHeaders(_) => 6,
            Self::LabelScan(_) | Self::LabelScanReply { .. } => 6,
            Self::BackupRecord(_) => 7,
            Self::DetachedOwner(_) => 7,
            Self::CopyTargetRecord(_) => 7,
            _ => MIN_PROTOCOL_VERSION,
        }
    }

    /// Returns the sender's progress, if this message reports it.
    pub(crate) fn get_progress(&self) -> Option<Progress> {
        match *self {
            Self::Ack(Ack { progress, .. })
            | Self::Presence(Presence { progress, .. })
            | Self::FetchReply { progress, .. }
            | Self::FetchDeclined { progress, .. }
            | Self::LabelScanReply { progress, .. }
            | Self::Status { progress, .. }
            | Self::ProbeReply { progress, .. }
            | Self::CatchUpReply { progress, .. }
            | Self::PartialCatchUpReply { progress, .. }
            | Self::PrefillReply { progress, .. }
            | Self::RefillReply { progress, .. } => Some(progress),
            _ => None,
        }
    }
}

/// A member's answer to `Inquire` and `Attach`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    pub progress: Progress,
    /// The member's clock.
    pub challenge: Timestamp,
    pub is_owner_connected: bool,
    /// Whether fewer than a read quorum answer this member, and the owner has not reported one either.
    pub lacks_quorum: bool,
    /// Whether it has proven that its refill cannot finish.
    pub is_missing_ranges: bool,
    /// Whether a read quorum has answered this member since the previous check of its peers.
    pub has_peer_quorum: Option<bool>,
    /// As in an [`Ack`].
    pub is_spare_memory_full: bool,
    /// Whether the member has the owner's `OwnerHasDetached`. `None` before protocol version 7.
    #[serde(default, with = "since_version_7")]
    pub has_owner_detached: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefillRequest {
    pub slot: Slot,
    pub stage: PrefillStage,
    /// `None` while the candidate is waiting.
    pub position: Option<PrefillPosition>,
    #[serde(default, with = "crate::message::since_version_6")]
    pub domain: Option<DomainId>,
    /// As in a `Join`, for the member that the record of this segment lists in `slot`.
    #[serde(default, with = "crate::message::since_version_6")]
    pub has_seen_exit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefillPosition {
    /// Each range must have every version through it, or a newer one.
    pub base: Version,
    pub applied: Version,
    /// It needs the log after this.
    pub frontier: Version,
}

/// A signer asks to become the owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attach {
    pub epoch: Epoch,
    /// That of the receiver's last `Presence`. A request without one is void.
    pub challenge: Option<Timestamp>,
    /// Ignored. Protocol version 5 has this byte.
    pub spares_version_1_owner: bool,
    /// The request is void under any other lifecycle.
    pub lifecycle: Lifecycle,
}

/// The owner asks for a record with this lifecycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeLifecycle {
    pub lifecycle: Lifecycle,
    /// That of the receiver's last `Presence`. A request without one is void.
    pub challenge: Option<Timestamp>,
}

/// One slot's part of an entry, or only the spares of a part that the slot has acknowledged.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub version: Version,
    pub shards: ShardBatch,
}

/// Without entries, this is a commit notice, a confirmation request or a retry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    /// Increases with each message of this writer. Its echo confirms ownership and measures the round trip.
    pub stamp: u64,
    pub commit: Version,
    pub stable: Version,
    /// The highest sequence number that the writer has sent to this member.
    pub sent_through: Version,
    #[serde(with = "compact_entries")]
    pub entries: Vec<Arc<Entry>>,
    /// Set by the decoder: the sender's session has protocol version 5.
    #[serde(skip)]
    pub is_version_5: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ack {
    /// The highest [`Write::stamp`] received in this segment.
    pub stamp: u64,
    pub progress: Progress,
    /// The first and last sequence number of the first run that was sent and has not arrived.
    pub gap: Option<(Version, Version)>,
    pub is_spare_memory_full: bool,
    /// Always true. A writer of protocol version 5 would otherwise send every spare.
    pub counts_shards: bool,
    #[serde(default, with = "since_version_6")]
    pub header_coverage: HeaderCoverage,
    /// Whether the member has a successor or is about to leave. Its seal would wait for every omitted spare.
    #[serde(default, with = "since_version_6")]
    pub expects_seal: bool,
}

/// Whether a member has the header of each sector of which it has a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HeaderCoverage {
    /// Protocol version 5 has no headers.
    #[default]
    Unknown,
    Partial,
    Complete,
}

/// Asks a voter for its table's shards. It answers only once it has applied `position`, which is committed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    pub request_id: u64,
    pub position: Version,
    #[serde(with = "sector_bytes")]
    pub sectors: Arc<[SectorIndex]>,
}

/// Encodes sectors as one string of little-endian `u32`s, which is a copy instead of a varint for each.
mod sector_bytes {
    use serde::de::Error;
    use serde::{Deserializer, Serializer};

    use super::{Arc, Deserialize, SectorIndex};

    pub fn serialize<S: Serializer>(sectors: &[SectorIndex], serializer: S) -> Result<S::Ok, S::Error> {
        let words: Vec<_> = sectors.iter().map(|sector| sector.0.to_le_bytes()).collect();
        serializer.serialize_bytes(words.as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[SectorIndex]>, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let (words, []) = bytes.as_chunks() else {
            return Err(D::Error::invalid_length(bytes.len(), &"a multiple of 4"));
        };
        Ok(words.iter().map(|&word| SectorIndex(u32::from_le_bytes(word))).collect())
    }
}

/// A member's position in the sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    pub is_voter: bool,
    pub last: Version,
    /// `last`, or less if the member holds an entry above `stable` without its spares.
    pub protected: Version,
    pub commit: Version,
    /// `min(last, commit)`, or less while the member needs its peers' spares for a repair or a candidate.
    pub applied: Version,
    pub stable: Version,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub proposer: Slot,
}
