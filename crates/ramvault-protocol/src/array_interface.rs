//! What the volume asks of an array's writer, and what the writer reports back.

use std::fmt;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::message::OwnerQuery;
use crate::volume::{BackupRecord, CopyTargetRecord};
use crate::{BodyBytes, Epoch, Lifecycle, RecordFormat, SectorIndex, Slot, SlotSet};

/// The content of one array sector before encryption.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plaintext {
    /// The volume stores its sector index and version here. The array reads only [`Self::TOMBSTONE_BIT`].
    pub header: [u8; 16],
    /// Exactly `Geometry::body_bytes` long.
    pub body: Arc<BodyBytes>,
}

impl Plaintext {
    /// In the little-endian header, it says that the body is all zeros, so that a read needs no shard.
    pub const TOMBSTONE_BIT: u128 = 1 << 127;
}

/// In an owner's report through a home, it asks the successor not to attach that home yet. Older releases ignore it.
pub const RESTORE_OBJECTION: u32 = u32::MAX;

pub(crate) type ArrayWrites = SmallVec<[(SectorIndex, Option<Plaintext>); 1]>;

/// The tokens of `Write`, `Confirm` and `WaitStable` must each increase per array.
#[derive(Clone, Debug)]
pub enum ArrayCommand {
    /// Asks the members for their state, until an attach starts. It never fences the owner. After
    /// [`ArrayEvent::Fenced`], it starts again, and also reports each later majority seal.
    Probe,
    /// Makes the probe also check that `ReadLabel` would succeed for every sector.
    CheckLabels,
    /// Makes the probe also check that the members reach each other, without which no attach finishes.
    CheckPeers,
    /// Makes the probe end with [`ArrayEvent::WrongLifecycle`] once the members prove that the array is not active.
    CheckLifecycle,
    /// Makes the probe also ask the owner which arrays it cannot use.
    QueryOwner,
    /// The owner's answer to [`ArrayEvent::OwnerQuery`].
    ReportToStandby { slot: Slot, query: OwnerQuery, unavailable_arrays: Vec<u32> },
    /// Takes ownership with `epoch`, once a connected owner has no [`RESTORE_OBJECTION`] after a majority seal. `None`
    /// asks no owner, uses its epoch + 1 and retries until it wins.
    Attach { epoch: Option<Epoch> },
    /// Asks for `min_epoch`. If another writer takes that or a higher one, this one probes again, and so reports it.
    AttachFirst { min_epoch: Epoch },
    /// Tells the present and all later members that the volume is the source of a migration.
    AnnounceExport,
    /// Gives the record to the present and all later members.
    SetBackupRecord(Arc<BackupRecord>),
    /// Like `SetBackupRecord`.
    SetCopyTargetRecord(Arc<CopyTargetRecord>),
    /// Like `Attach` with an epoch, but the array must have `lifecycle` instead of `Active`.
    AttachInLifecycle { epoch: Epoch, lifecycle: Lifecycle },
    /// Asks for a record with this lifecycle. Members grant it only while this writer is the owner.
    ChangeLifecycle(Lifecycle),
    /// Writes up to [`MAX_ENTRY_WRITES`](crate::MAX_ENTRY_WRITES) sectors atomically; `None` discards.
    /// Writes commit in submission order and never time out, so the caller bounds the open ones.
    Write { token: u64, writes: ArrayWrites },
    /// Returns the newest write that had committed at submission, or a later one. A value also proves
    /// that this writer owned the array at some time after the submission.
    Read { token: u64, sector: SectorIndex },
    /// Like `Read`, but an array whose stripes have labels returns only the header of a written sector.
    ReadLabel { token: u64, sector: SectorIndex },
    /// Like a `ReadLabel` of every sector, with far fewer bytes. [`ArrayEvent::Labels`] reports each sector once.
    ScanLabels,
    /// Like `Read`, but returns [`StoredValue::Header`] for a written sector, even if its body is lost.
    ReadHeader { token: u64, sector: SectorIndex },
    /// A `Read` of each of the distinct `sectors`, for a scan: it asks only a read quorum, and no `Read` waits for it in
    /// the writer. The caller bounds the open ones. [`ArrayEvent::BulkRead`] answers it.
    ReadBulk { token: u64, sectors: Vec<SectorIndex> },
    /// Proves that this writer owned the array, and that it had a read quorum, at some time after the submission.
    Confirm { token: u64 },
    /// Waits until every member has applied all earlier writes, and so erased what they replace.
    WaitStable { token: u64 },
    /// Repeats the requests to silent members now, instead of after their backoff. A probe asks the others again.
    RetryNow,
    /// Exempts the writes that are queued now from a pause at the spare limit, as far as they fit the window.
    FinishQueuedWrites,
    /// Ends the writer: it sends and reports nothing more, and wipes its open writes.
    Stop,
}

/// `Committed`, `Acknowledged`, `Confirmed` and `Stable` are cumulative: they cover all lower tokens of their command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ArrayEvent {
    /// Reported on each change.
    Probed(ArrayProbe),
    /// The member of `slot` has passed on a standby's `QueryOwner`.
    OwnerQuery {
        slot: Slot,
        query: OwnerQuery,
    },
    /// The arrays that the present owner has just said it cannot use. Reported on each change, after `QueryOwner`.
    OwnerReport {
        unavailable_arrays: Vec<u32>,
    },
    /// Reported before the attach, whenever a member has a newer one.
    BackupRecord(Arc<BackupRecord>),
    /// Reported whenever a member has a newer one.
    CopyTargetRecord(Arc<CopyTargetRecord>),
    Attached {
        epoch: Epoch,
    },
    /// The writer with `epoch` owns the array. No event follows until a `Probe`; open writes have an unknown outcome.
    Fenced {
        epoch: Epoch,
    },
    /// The attach is refused, because the array has this lifecycle. No event follows, except that an attach with a
    /// fixed epoch waits for the end of an import.
    WrongLifecycle(Lifecycle),
    LifecycleChanged,
    /// A majority seal may have lost the body of any write that it has kept, so that its sector reads as corrupt.
    /// The open ones still commit, which then proves only their versions and headers.
    /// It precedes `Fenced` if one record shows both.
    MajoritySealed {
        /// The last unacknowledged write that the seal has kept, or 0. Each later one is sent again in full.
        last_kept_token: u64,
    },
    /// Follows `Attached`, if the array has ever had a majority seal.
    EarlierMajoritySeal,
    /// The array has a quorum, and the attach waits until its connected owner has restored it or has stayed silent.
    AwaitingRestore,
    Committed {
        token: u64,
    },
    /// The write has committed, and a read quorum has answered since its submission. With spares, a commit
    /// alone takes fewer members, and so is possible in an array that is lost already.
    Acknowledged {
        token: u64,
    },
    Confirmed {
        token: u64,
    },
    Stable {
        token: u64,
    },
    Read {
        token: u64,
        result: Result<StoredValue, ReadError>,
    },
    /// Results of a `ReadBulk`. Each sector is in exactly one such event, and usually all are in the same.
    BulkRead {
        token: u64,
        results: Vec<(SectorIndex, Result<StoredValue, ReadError>)>,
    },
    /// A part of the result of `ScanLabels`, for consecutive sectors.
    Labels {
        first_sector: u32,
        labels: Vec<Label>,
    },
    /// Reported on each change, also while attaching. An array starts as available.
    Availability(Result<(), Unavailability>),
    /// Reported on each change, also while the array is available. It only explains a timeout.
    Members(MemberStates),
}

/// What the members say of their array. It may be out of date, so it can only hold an attach back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArrayProbe {
    pub epoch: Epoch,
    /// Whether a read quorum of voters answers.
    pub is_reachable: bool,
    /// Whether the members lack a quorum among themselves, so that no signer can attach.
    pub is_partitioned: bool,
    /// False if there is no owner, or it has no session with a read quorum.
    pub is_owner_connected: bool,
    /// Whether there is no owner, or a read quorum of voters has no session with it.
    pub is_owner_absent: bool,
    /// Whether that absent owner may only be cut off: a read quorum denies that it has detached, and no member affirms it.
    pub may_owner_return: bool,
    /// True from `QueryOwner` until the first report, or a short timeout.
    pub is_owner_report_pending: bool,
    /// `None` before `CheckPeers`.
    pub has_peer_quorum: Option<bool>,
    pub lifecycle: Lifecycle,
    pub format: RecordFormat,
    /// `None` before `CheckLabels`.
    pub label_check: Option<LabelCheckReport>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LabelCheckReport {
    /// The sectors that have yet to pass.
    pub remaining_count: u32,
    pub unreadable_sector: Option<SectorIndex>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredValue {
    Unwritten,
    Discarded,
    Written(Plaintext),
    /// The header of a written sector. Only `ReadLabel` returns it.
    Label([u8; 16]),
    /// Only `ReadHeader` returns it.
    Header(HeaderReport),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Label {
    /// Unwritten or discarded.
    Empty,
    Written([u8; 16]),
    /// The scan has given up on the sector, which needs a `ReadLabel`.
    Unknown,
}

/// What a read quorum holds of a sector's newest write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeaderReport {
    /// Authenticated. `None` if no answer has it, as after a write in protocol version 5.
    pub header: Option<[u8; 16]>,
    /// Whether every answer with that write has the header.
    pub is_replicated: bool,
    /// Whether the answers hold enough primary shards for the body. If not, only a `Read` can tell that it is lost.
    pub has_enough_shards: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Unavailable(Unavailability),
    #[error("too few intact shards remain to decode the newest version of the sector")]
    Corrupt,
}

/// What the writer knows of each slot. A slot that is in none of the first four sets is unreachable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberStates {
    pub voters: SlotSet,
    pub refilling: SlotSet,
    /// An enclave that no record lists answers instead of the member.
    pub blank: SlotSet,
    pub vacant: SlotSet,
    /// Voters that have left a message unanswered, or a committed write unapplied, for `stall_timeout`.
    pub late: SlotSet,
    /// Whether a member is at its `spare_limit`, which pauses the writes.
    pub is_spare_memory_full: bool,
    /// A hint that every member stores headers, and that one of them has a shard without its header.
    pub has_headerless_sectors: bool,
    /// Whether a read quorum of voters has acknowledged that each of their shards has its header.
    pub has_header_quorum: bool,
    pub slot_count: u8,
}

impl MemberStates {
    pub fn get_unreachable_slots(&self) -> SlotSet {
        let known = self.voters.union(self.refilling).union(self.blank).union(self.vacant);
        (0..self.slot_count).map(Slot).filter(|&slot| !known.contains(slot)).collect()
    }

    /// Returns whether every slot has a voter that is not late.
    pub fn is_healthy(&self) -> bool {
        self.voters.difference(self.late).len() == usize::from(self.slot_count)
    }
}

/// Names each slot that is not a punctual voter, with the cause.
impl fmt::Display for MemberStates {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.is_healthy() {
            formatter.write_str("no member is known to be late")?;
        }
        let causes = [
            (self.blank, "restarted blank"),
            (self.refilling, "refilling"),
            (self.vacant, "vacant"),
            (self.get_unreachable_slots(), "unreachable"),
            (self.late, "late"),
        ];
        for (index, (slots, cause)) in causes.iter().filter(|(slots, _)| !slots.is_empty()).enumerate() {
            let slots: Vec<_> = slots.iter().map(Slot::index).collect();
            write!(formatter, "{}slots {slots:?} {cause}", if index == 0 { "" } else { ", " })?;
        }
        if self.is_spare_memory_full {
            formatter.write_str("; writes pause at the spare limit: resume the missing members, or replace them with `ramvault move`")?;
        }
        Ok(())
    }
}

/// Why an array cannot prove freshness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{} of {} members answer as voters and {required_count} must answer in time ({members}){}",
    members.voters.len(),
    members.slot_count,
    self.get_recovery_advice()
)]
pub struct Unavailability {
    pub members: MemberStates,
    pub required_count: u8,
    /// The slots that cannot vote again without a refill, once they are confirmed to be too many. A silent member
    /// is never one of them.
    pub lost_slots: SlotSet,
    /// The fewest voters that can replace the other members: a majority, or `required_count` before record format 6.
    pub seal_count: u8,
}

impl Unavailability {
    /// Returns whether too few voters remain for a seal, so that the array can never serve again. A
    /// hostile host can fake this, so nothing that destroys data may depend on it.
    pub fn is_lost(&self) -> bool {
        self.count_remaining_slots() < self.seal_count.into()
    }

    /// Returns whether the array can serve again, but only after a majority seal.
    pub fn is_recoverable(&self) -> bool {
        self.count_remaining_slots() < self.required_count.into() && !self.is_lost()
    }

    fn get_recovery_advice(&self) -> &'static str {
        match (self.is_recoverable(), self.members.voters.len() >= self.seal_count.into()) {
            (false, _) => "",
            (true, true) => "; a majority remains, so `ramvault recover` can restore the array",
            (true, false) => {
                "; `ramvault recover` needs a majority, so restore the silent members, or run `ramvault declare-dead` \
                 for those that have died"
            }
        }
    }

    fn count_remaining_slots(&self) -> usize {
        usize::from(self.members.slot_count).saturating_sub(self.lost_slots.len())
    }
}
