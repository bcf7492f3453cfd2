//! Requests to a host. A connection carries one request and one response, as JSON, so that hosts and
//! commands of adjacent versions ignore each other's new fields.

mod authentication;
mod change;
mod channel;
mod client;
mod key_chain;
mod keyring;
#[cfg(test)]
mod tests;
mod ticket;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use authentication::{Admission, Caller, accept_request, get_requester};
pub(crate) use change::{ChangeRequest, ClaimStep, DrainedHost, LEASE_DURATION, generate_random_id};
pub(crate) use channel::{ChannelError, ControlChannel, SessionChannel};
pub(crate) use client::{HostClient, query_hosts, query_hosts_bounded};
pub(crate) use key_chain::{Digest, KeyChain, KeySet, MAX_ENDORSED_DIGEST_COUNT, PublicKey};
pub use keyring::ValueSignature;
pub(crate) use keyring::{Claim, HostKeys, HostProof, Keyring};
use ramvault_channel::{Evidence, Measurement, MinReleaseOrder, ReleaseCertificate};
use ramvault_protocol::{ArrayId, NodeKey};
use serde::{Deserialize, Serialize};
pub(crate) use ticket::TICKET_BYTES;

use crate::layout::LayoutChange;
use crate::probe::Probe;
use crate::{Layout, SlotId, SlotStatus};

pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers the slowest requests: an upload, or starting or stopping a thousand processes.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
/// Fits the name of any request, with its JSON delimiters.
const MAX_NAME_BYTES: usize = 64;

/// A host refuses a request that is meant for another host or another volume.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub host_name: String,
    /// That of the layout, and so of the deployment.
    pub volume_id: Option<ArrayId>,
    /// Release 0.3.0 omits it. It would take all arrays of a layout for one volume.
    #[serde(default)]
    pub supports_volumes: bool,
    /// Release 0.4.0 omits it. Its commands would drop `Layout::retired_hosts`, and place members on those hosts.
    #[serde(default)]
    pub supports_retired_hosts: bool,
    pub request: Request,
}

/// The comments name each response.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// [`HostReport`].
    GetStatus { known_generation: u64 },
    /// `Option<Layout>`: the host's layout, if it is newer. A host without a volume may ask too.
    /// With `is_header_only`, an `Option<LayoutHeader>`. Release 0.3.0 sends the layout, which has the same fields.
    GetLayout {
        known_generation: u64,
        #[serde(default)]
        is_header_only: bool,
    },
    /// `Option<LayoutChange>`: the difference of the host's layout from the generation before it.
    GetLayoutChange,
    /// `Vec<String>`: the names in the host's `hosts.toml`.
    ListHosts,
    /// [`HostReport`], up to 4 s old and without a layout.
    GetRecentStatus,
    /// `Vec<SlotStatus>`, without waiting for the enclaves of `silent_slots`.
    GetSlotStatuses { silent_slots: Vec<SlotId> },
    /// `Report`.
    GetHeartbeat,
    /// `()`. The connection then carries the reports of `host_name`, and the receiver's orders.
    OpenSession { host_name: String },
    /// `BTreeSet<Occupant>`: what else a reboot of the host's machine would end.
    ListOtherOccupants,
    /// `Vec<(usize, PeerAnswer)>`, by array: what the members in `slots` tell this host's members.
    SurveyMembers { slots: Vec<SlotId> },
    /// `Vec<u16>`: those of `ports` at which the host cannot open a connection to its peer `peer_name`.
    ProbePeer { peer_name: String, ports: Vec<u16> },
    /// `Vec<Probe>`: listens for 30 s, or until the next such request of `check_id`, where `count` new enclaves would.
    OpenProbePorts { check_id: u64, count: usize },
    /// `Vec<Result<(), ProbeFailure>>`.
    ProbeAddresses { probes: Vec<Probe> },
    /// `bool`.
    HasBuild { measurement: Measurement },
    /// `()`. The executable follows as a second message.
    InstallBuild,
    /// `()`, then the executable as a second message.
    GetBuild { measurement: Measurement },
    /// `Vec<InitialMember>`: starts blank members for a new volume.
    #[serde(rename = "StartFounders")]
    StartInitialMembers {
        enclaves: Vec<InitialMemberEnclave>,
        certificate: ReleaseCertificate,
        creation_id: u64,
    },
    /// `SocketAddr`: where the slot will be advertised once a layout moves it here.
    ReserveSlot { slot: SlotId },
    /// `()`. The layout is decided, or is the first one of `creation_id`. The members that it replaces leave later.
    ApplyLayout { layout: Arc<Layout>, creation_id: Option<u64> },
    /// `()`: like `ApplyLayout`, for a host that has the change's base.
    ApplyLayoutChange { change: Arc<LayoutChange> },
    /// `Acceptor`: the host's votes on the next generation.
    GetVotes,
    /// `Ballots`: those votes without a layout.
    GetBallots,
    /// See [`ChangeRequest`].
    Change(ChangeRequest),
    /// `()`: passes the order to these slots' enclaves.
    RaiseMinRelease { slots: Vec<SlotId>, order: MinReleaseOrder },
    /// `()`, once every enclave has exited.
    EraseVolume,
    /// `Option<Claim>`: the claim on the next key generation.
    GetRotationClaim,
    /// [`Claim`].
    ClaimRotation { key_set: KeySet, ballot: u64 },
    /// `()`, once the host has saved the keys that it last promised.
    CommitRotation { key_set: KeySet },
}

/// What a key permits. Each level includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Access {
    /// The status key.
    Read,
    /// The platform key, with which a host asks another one. It changes nothing.
    Peer,
    /// The control key.
    Change,
}

impl Request {
    /// Returns the least access that permits this request.
    pub fn get_access(&self) -> Access {
        match self {
            Self::GetStatus { .. }
            | Self::GetLayout { .. }
            | Self::GetLayoutChange
            | Self::ListHosts
            | Self::SurveyMembers { .. }
            | Self::ProbePeer { .. }
            | Self::GetSlotStatuses { .. }
            | Self::ListOtherOccupants
            | Self::GetRecentStatus => Access::Read,
            Self::HasBuild { .. }
            | Self::GetBuild { .. }
            | Self::GetVotes
            | Self::GetBallots
            | Self::GetHeartbeat
            | Self::OpenSession { .. } => Access::Peer,
            _ => Access::Change,
        }
    }

    /// Keys belong to the hosts, not to a volume, and their rotation starts and stops no enclave.
    pub fn is_rotation(&self) -> bool {
        matches!(
            self,
            Self::ListHosts
                | Self::GetRotationClaim
                | Self::ClaimRotation { .. }
                | Self::CommitRotation { .. }
        )
    }

    pub fn get_session_host(&self) -> Option<String> {
        if let Self::OpenSession { host_name } = self { Some(host_name.clone()) } else { None }
    }

    /// Returns the name of the variant.
    pub fn get_name(&self) -> String {
        // The name is the first string of the JSON, and the full buffer stops the serializer before any layout.
        let mut prefix = [0; MAX_NAME_BYTES];
        let _ = match self {
            Self::Change(request) => serde_json::to_writer(&mut prefix[..], request),
            _ => serde_json::to_writer(&mut prefix[..], self),
        };
        String::from_utf8_lossy(&prefix).split('"').nth(1).unwrap_or_default().to_owned()
    }
}

/// A host's claim about its layout. Only the layout itself is signed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LayoutHeader {
    pub volume_id: ArrayId,
    pub generation: u64,
    /// Whether the host answers `GetLayoutChange`.
    #[serde(default)]
    pub has_change: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct InitialMemberEnclave {
    pub slots: Vec<SlotId>,
    /// The advertised address of an enclave that already runs. Without it, the host starts one.
    pub address: Option<SocketAddr>,
    /// Whether it can take further members later.
    pub is_shared: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InitialMember {
    pub slot: SlotId,
    pub address: SocketAddr,
    pub boot_key: NodeKey,
    pub evidence: Evidence,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HostReport {
    pub pid: u32,
    pub available_memory_bytes: u64,
    pub memory_capacity_bytes: Option<u64>,
    /// Some of the files by which volumes without a process have lowered both amounts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reservation_files: Vec<String>,
    pub cpu_seconds: f64,
    #[serde(default)]
    pub is_drained: bool,
    pub boot_id: Option<String>,
    /// The other hosts whose drains this one has recorded, each with the boot of its drain.
    #[serde(default)]
    pub drained_peers: BTreeMap<String, String>,
    #[serde(flatten, skip_deserializing)]
    pub capabilities: Capabilities,
    pub relay_port: Option<u16>,
    pub newer_layout: Option<Arc<Layout>>,
    pub version: Option<String>,
    pub layout_generation: Option<u64>,
    /// The members of its arrays to which the host cannot open a connection.
    #[serde(default)]
    pub unreachable_addresses: Vec<SocketAddr>,
    /// Its free standbys on whose ports another process listens.
    #[serde(default)]
    pub blocked_standbys: Vec<SocketAddr>,
    pub slots: Vec<SlotStatus>,
}

/// Commands and daemons of release 0.3.0 take a host that omits these flags for an older one.
#[derive(Clone, Default)]
pub(crate) struct Capabilities;

impl Serialize for Capabilities {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let names = ["supports_standbys", "supports_memory_claims", "supports_slot_statuses"];
        serializer.collect_map(names.map(|name| (name, true)))
    }
}
