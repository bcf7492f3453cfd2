//! The messages of protocol version 1, which a rolling upgrade from release 0.1.0 still needs.
//!
//! These types never change. A type that is shared with the current version gets a copy here before it does.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Ballot, Entry, Fetch, Progress};
use crate::shard_batch::without_shards;
use crate::{
    Epoch, Lifecycle, NodeKey, Occupancy, Release, SectorIndex, Segment, ShardBatch, Slot, SlotSet, Version,
};

#[derive(Serialize, Deserialize)]
pub(super) struct Message {
    segment: Segment,
    body: Body,
}

#[derive(Serialize, Deserialize)]
enum Body {
    GetRecord,
    Record(Record),
    Blank,
    Attach {
        epoch: Epoch,
    },
    Join {
        slot: Slot,
        replaces: Segment,
    },
    Write {
        stamp: u64,
        commit: Version,
        stable: Version,
        sent_through: Version,
        entries: Vec<Arc<Entry>>,
    },
    Ack {
        stamp: u64,
        progress: Progress,
        gap: Option<(Version, Version)>,
        is_spare_memory_full: bool,
    },
    Sealed,
    Fetch(Fetch),
    FetchReply {
        request_id: u64,
        progress: Progress,
        #[serde(with = "without_shards")]
        shards: ShardBatch,
    },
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
        silent_slots: SlotSet,
    },
    Prepare {
        ballot: Ballot,
    },
    Promise {
        ballot: Ballot,
        last: Version,
        protected: Version,
        accepted: Option<(Ballot, Record)>,
    },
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
        record: Record,
    },
    Accepted {
        ballot: Ballot,
    },
    Rejected {
        promised: Ballot,
    },
    CatchUp {
        request_id: u64,
        after: Version,
        until: Version,
    },
    CatchUpReply {
        request_id: u64,
        progress: Progress,
        through: Version,
        #[serde(with = "without_shards")]
        shards: ShardBatch,
    },
    Refill {
        range: u32,
        first_needed_range: u32,
    },
    RefillReply {
        range: u32,
        progress: Progress,
        #[serde(with = "without_shards")]
        shards: ShardBatch,
    },
    RepairHint {
        sectors: Vec<SectorIndex>,
    },
}

#[derive(Serialize, Deserialize)]
struct Record {
    segment: Segment,
    start: Version,
    slots: Vec<Occupancy>,
    owner: Option<(NodeKey, Epoch)>,
    min_release: Release,
}

/// Converts the variants that both versions share, and leaves the others to `$arms`.
macro_rules! convert_body {
    ($body:expr, $from:ident => $to:ident, $($arms:tt)*) => {
        convert_body!(@ $body, $from, $to, [
            GetRecord, Blank, Sealed, Fetch(fetch),
            FetchReply { request_id, progress, shards }, Status { progress, is_request }, Probe { probe_id },
            Prepare { ballot }, Level { ballot, start, is_forced }, Leveled { ballot }, Accepted { ballot },
            Rejected { promised }, CatchUp { request_id, after, until },
            CatchUpReply { request_id, progress, through, shards }, Refill { range, first_needed_range },
            RefillReply { range, progress, shards }, RepairHint { sectors }
        ], $($arms)*)
    };
    (@ $body:expr, $from:ident, $to:ident,
     [$($variant:ident $(($value:ident))? $({ $($field:ident),* })?),*], $($arms:tt)*) => {
        match $body {
            $($from::$variant $(($value))? $({ $($field),* })? => $to::$variant $(($value))? $({ $($field),* })?,)*
            $($arms)*
        }
    };
}

type CurrentBody = super::Body;

impl Record {
    /// Returns `None` if version 1 cannot express `record`.
    fn downgrade(record: &crate::Record) -> Option<Self> {
        let crate::Record {
            segment,
            start,
            slots,
            owner,
            min_release,
            lifecycle,
            swapped_slot: _,
            history: _,
        } = record.clone();
        // Without `is_version_2` the owner looks like one of version 1, which only restricts its successor.
        let owner = owner.map(|owner| (owner.key, owner.epoch));
        (lifecycle == Lifecycle::Active).then_some(Self { segment, start, slots, owner, min_release })
    }

    fn upgrade(self) -> Arc<crate::Record> {
        let Self { segment, start, slots, owner, min_release } = self;
        let owner = owner.map(|(key, epoch)| crate::Owner { key, epoch, is_version_2: false });
        Arc::new(crate::Record {
            segment,
            start,
            slots,
            owner,
            min_release,
            lifecycle: Lifecycle::Active,
            swapped_slot: None,
            history: crate::LifecycleHistory::Unknown,
        })
    }
}

impl Message {
    /// Returns `None` if version 1 cannot express `message`. Dropping it is as safe as losing it.
    pub fn downgrade(super::Message { segment, body }: super::Message) -> Option<Self> {
        let body = convert_body!(body, CurrentBody => Body,
            CurrentBody::Write(super::Write { stamp, commit, stable, sent_through, entries }) => {
                Body::Write { stamp, commit, stable, sent_through, entries }
            }
            CurrentBody::Ack(super::Ack { stamp, progress, gap, is_spare_memory_full, counts_shards: _ }) => {
                Body::Ack { stamp, progress, gap, is_spare_memory_full }
            }
            CurrentBody::Join { slot, replaces, margin: _ } => Body::Join { slot, replaces },
            CurrentBody::Record(record) => Body::Record(Record::downgrade(&record)?),
            CurrentBody::Accept { ballot, record } => Body::Accept { ballot, record: Record::downgrade(&record)? },
            CurrentBody::Promise { ballot, last, protected, accepted, is_damaged: _ } => {
                let accepted = match accepted {
                    Some((ballot, record)) => Some((ballot, Record::downgrade(&record)?)),
                    None => None,
                };
                Body::Promise { ballot, last, protected, accepted }
            }
            CurrentBody::ProbeReply { probe_id, progress, is_writer_silent, silent_slots, is_damaged: _ } => {
                Body::ProbeReply { probe_id, progress, is_writer_silent, silent_slots }
            }
            CurrentBody::Attach(attach) if attach.spares_version_1_owner => return None,
            CurrentBody::Attach(attach) if attach.lifecycle != Lifecycle::Active => return None,
            CurrentBody::WrongLifecycle | CurrentBody::ChangeLifecycle(_) | CurrentBody::FetchLabels(_) => return None,
            CurrentBody::Prefill(_) | CurrentBody::PrefillReply { .. } | CurrentBody::OwnerHasQuorum => return None,
            CurrentBody::RefillCheck { .. } | CurrentBody::RefillCheckReply { .. } => return None,
            CurrentBody::IncumbentIsMissing { .. } | CurrentBody::RefillPending { .. } => return None,
            CurrentBody::GetServedRanges { .. } | CurrentBody::ServedRanges { .. } => return None,
            CurrentBody::OwnerQuery(_) | CurrentBody::OwnerReport { .. } => return None,
            CurrentBody::FetchPeerLabels { .. } | CurrentBody::PeerLabels { .. } => return None,
            CurrentBody::GetUnknownSectors { .. } | CurrentBody::UnknownSectors(_) => return None,
            CurrentBody::PartialCatchUp { .. } | CurrentBody::PartialCatchUpReply { .. } => return None,
            CurrentBody::FetchSuspect(fetch) => Body::Fetch(fetch),
            CurrentBody::OwnerHasDetached | CurrentBody::OwnerHasStartedExport => return None,
            CurrentBody::Attach(attach) => Body::Attach { epoch: attach.epoch },
            // No owner's epoch is below 0, so a member only answers with its status.
            CurrentBody::Inquire { .. } => Body::Attach { epoch: 0 },
            CurrentBody::FetchDeclined { progress, .. } => Body::Status { progress, is_request: false },
            CurrentBody::Presence(presence) => Body::Status { progress: presence.progress, is_request: false },
        );
        Some(Self { segment, body })
    }

    pub fn upgrade(self) -> super::Message {
        let body = convert_body!(self.body, Body => CurrentBody,
            Body::Write { stamp, commit, stable, sent_through, entries } => {
                CurrentBody::Write(super::Write { stamp, commit, stable, sent_through, entries })
            }
            Body::Ack { stamp, progress, gap, is_spare_memory_full } => {
                CurrentBody::Ack(super::Ack { stamp, progress, gap, is_spare_memory_full, counts_shards: false })
            }
            Body::Join { slot, replaces } => CurrentBody::Join { slot, replaces, margin: 0 },
            Body::Record(record) => CurrentBody::Record(record.upgrade()),
            Body::Accept { ballot, record } => CurrentBody::Accept { ballot, record: record.upgrade() },
            Body::Promise { ballot, last, protected, accepted } => {
                let accepted = accepted.map(|(ballot, record)| (ballot, record.upgrade()));
                CurrentBody::Promise { ballot, last, protected, accepted, is_damaged: false }
            }
            Body::ProbeReply { probe_id, progress, is_writer_silent, silent_slots } => {
                CurrentBody::ProbeReply { probe_id, progress, is_writer_silent, silent_slots, is_damaged: false }
            }
            Body::Attach { epoch } => {
                let lifecycle = Lifecycle::Active;
                CurrentBody::Attach(super::Attach { epoch, challenge: None, spares_version_1_owner: false, lifecycle })
            }
        );
        super::Message { segment: self.segment, body }
    }
}
