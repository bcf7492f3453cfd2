//! The operator's requests for agreement, creation and maintenance.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::{ArrayId, Epoch, RecoverOrder};
use serde::{Deserialize, Serialize};

use crate::agreement::{CompactPhase, Phase};
use crate::reservations::LockedAmounts;
use crate::{Layout, SlotId};

/// How long a claim or an unfinished drain outlasts the command that stopped renewing it.
pub(crate) const LEASE_DURATION: Duration = Duration::from_secs(10);

/// The comments name each response.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ChangeRequest {
    /// `Vote` on the generation after `base`, which a lagging host applies first.
    CastVote { base: Arc<Layout>, phase: Phase },
    /// `Vote`: like `CastVote`, in a takeover or for a `base` with dead hosts. Release 0.4.0 refuses it, because its
    /// daemon would recover lost votes from the dead hosts.
    CastVoteWithoutDeadHosts { base: Arc<Layout>, phase: Phase, is_takeover: bool },
    /// `Vote`: like `CastVote`, for a host whose layout is the base.
    CastCompactVote(CompactPhase),
    /// `()`: takes or renews the exclusive right to create a volume on this host, whose layout must have
    /// `base_generation`.
    ClaimHost { creation_id: u64, base_generation: Option<u64> },
    /// `()`: ends a failed creation, and stops its initial members.
    ReleaseHost { creation_id: u64 },
    /// `()`: reserves a plan of `bytes` for this host until a layout has it, or fails if other volumes need that
    /// memory. With 0, the host ends the claim and surveys its machine. With `step`, it does only that part, and
    /// sends its response. Release 0.3.0 ignores `step`.
    ClaimMemory { claim_id: u64, bytes: u64, step: Option<ClaimStep> },
    /// `usize`, the number of enclaves that still run: starts or renews a drain, with a margin for each array.
    RenewDrain { margins: BTreeMap<usize, u8> },
    /// `()`: keeps a finished drain until the machine reboots.
    HoldDrain,
    /// `()`: ends a drain that is not held.
    CancelDrain,
    /// `()`: ends any drain.
    Undrain,
    /// `()`: the host of `slots` has been drained, and its silence is no sign of its death.
    AnnounceReboot {
        slots: Vec<SlotId>,
        /// The receiver saves it until that host reports the end of its drain.
        drained_host: DrainedHost,
    },
    /// `bool`, whether the host has a candidate for `slot`: that may replace the member of `join_segment` unfilled.
    DeclareDead { slot: SlotId, join_segment: u64 },
    /// `Vec<VoterChallenge>`, from this host's voters in `arrays`.
    GetVoterChallenges { arrays: BTreeSet<usize> },
    /// `()`: passes each order to the voters whose challenges it has. The request's signature is that of the orders.
    Recover { orders: Vec<RecoverOrder> },
    /// `Vec<SocketAddr>`: up to `count` further addresses for standbys, which are kept until the next layout.
    ReserveStandbys { count: usize },
    /// `()`: like `EraseVolume`, for a host whose volumes or enclaves all belong to these arrays.
    EraseArrays {
        array_ids: Vec<ArrayId>,
        /// With it, the host refuses if a signer is connected, or has attached with a higher epoch.
        #[serde(default)]
        max_epoch: Option<Epoch>,
    },
    /// `()`: wipes the members of these arrays, and keeps the layout. `max_epoch` is that of `EraseArrays`.
    WipeArrays { array_ids: Vec<ArrayId>, max_epoch: Option<Epoch> },
    /// `()`, once no member of these arrays runs.
    ConfirmErasure { array_ids: Vec<ArrayId> },
    /// `()`, once the host has saved that its first volume is to be migrated. It then reports its members as a source.
    RecordMigration,
    /// `()`: like `RecordMigration`, for an added volume.
    RecordVolumeMigration { id: ArrayId },
    /// `u64`: a random number that changes when the daemon restarts.
    GetInstanceId,
    /// `()`, after which the daemon executes its installed binary.
    Restart,
}

/// The parts of a memory claim. Between them, one host of each machine reads the amounts for all the others.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ClaimStep {
    /// `String`: the boot id of the machine.
    Publish,
    /// `LockedAmounts`: those with which the host has checked the claim. Without any, it reads them.
    Check(Option<LockedAmounts>),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DrainedHost {
    pub name: String,
    pub boot_id: String,
}

pub(crate) fn generate_random_id() -> u64 {
    u64::from_le_bytes(ramvault_channel::generate_random_bytes())
}
