//! What `status` reports.

mod array;
mod collection;
mod domains;
#[cfg(test)]
pub(crate) mod fixtures;
mod handover;
mod host_tolerance;
mod lifecycle;
mod report_cache;
mod slot_hosts;
mod slow_members;
mod standby;
mod volumes;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use anyhow::Result;
use array::Observations;
pub(crate) use collection::{OwnHost, STATUS_TIMEOUT, StatusSources};
pub use lifecycle::{LifecycleState, LifecycleStatus};
use ramvault_enclave::control::{EnclaveStatus, MemoryLock, PeerAnswer};
use ramvault_protocol::{DomainId, Epoch, MemberStatus, Release, Role};
pub(crate) use report_cache::ReportCache;
use serde::{Deserialize, Serialize};
pub(crate) use slot_hosts::Presence;
pub use slot_hosts::SlotHosts;
pub use standby::StandbyStatus;
pub use volumes::VolumeStatus;

use crate::control::HostReport;
use crate::{ArrayRole, HostConfig, Layout, PendingLeave, SlotId, StandbyPolicy, SuccessorStatus};

/// Describes a deployment, or one of its volumes. For a deployment, `volume` and `capacity` are its first volume's, and
/// `arrays` includes the erased ones, which are healthy and have no members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The name by which the lifecycle of another volume refers to this one.
    #[serde(default)]
    pub volume: String,
    pub capacity: u64,
    #[serde(default)]
    pub standby_policy: StandbyPolicy,
    /// All of the deployment that are not erased.
    #[serde(default)]
    pub volumes: Vec<VolumeStatus>,
    pub hosts: Vec<HostStatus>,
    pub arrays: Vec<ArrayStatus>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostStatus {
    pub name: String,
    pub domain: String,
    /// Identifies its machine until that reboots.
    pub boot_id: Option<String>,
    /// The domain that the arrays count for it. Its daemon may have another `hosts.toml`.
    #[serde(skip)]
    pub enclave_domain_id: Option<DomainId>,
    /// The slots whose enclaves on this host cannot join, because its domain is full.
    #[serde(default)]
    pub domain_refusals: Vec<SlotId>,
    /// Why the host did not answer.
    pub error: Option<String>,
    pub pid: Option<u32>,
    /// Absent, like `layout_generation`, if the host did not answer.
    pub version: Option<String>,
    /// Also absent while the host has no layout.
    pub layout_generation: Option<u64>,
    /// A drain is under way or has finished, so the host starts no member.
    #[serde(default)]
    pub is_drained: bool,
    /// `move` has emptied it or begun to, so no command gives it a member or a standby.
    #[serde(default)]
    pub is_retired: bool,
    /// Its free standbys on whose ports another process listens.
    #[serde(default)]
    pub blocked_standbys: Vec<SocketAddr>,
    /// Where the relay of a daemon of release 0.3.0 listens.
    pub relay_port: Option<u16>,
    pub available_memory_bytes: u64,
    /// The available memory plus what the host's slots hold.
    pub memory_capacity_bytes: Option<u64>,
    /// Used by the host process and all its enclaves so far, including those that have exited.
    pub cpu_seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ArrayState {
    Healthy,
    Degraded,
    /// Too few voters answer, and the others may return.
    Unavailable,
    /// Too many members are dead for a refill, so only a majority seal helps.
    Recoverable,
    /// Too many members are dead for any seal. Nothing that destroys data may depend on this.
    Lost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArrayStatus {
    pub role: ArrayRole,
    pub state: ArrayState,
    /// The healthy members beyond a read quorum. Negative while there are fewer.
    pub loss_tolerance: i32,
    /// How many more hosts it can lose, whichever they are.
    #[serde(default)]
    pub host_loss_tolerance: usize,
    /// From the newest record. Absent if no member answers.
    pub lifecycle: Option<LifecycleStatus>,
    pub members: Vec<SlotStatus>,
    #[serde(default)]
    pub standbys: Vec<StandbyStatus>,
    #[serde(default)]
    pub slot_hosts: SlotHosts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    Voter,
    /// Also a blank enclave that no record lists yet.
    Refilling,
    /// Also a voter that answers its host, while its peers or signers cannot reach it.
    #[default]
    Unreachable,
}

/// A slot as its host sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotStatus {
    pub array: usize,
    pub slot: u8,
    pub host: String,
    pub address: SocketAddr,
    /// Absent between two processes, and when the host does not answer.
    pub pid: Option<u32>,
    pub release: Release,
    pub restart_count: u64,
    /// Why the last start failed, while starts keep failing.
    pub crash_loop_cause: Option<String>,
    pub resident_bytes: u64,
    #[serde(default)]
    pub pending_leave: Option<PendingLeave>,
    /// Why the host stopped the slot's last member before it started the successor.
    #[serde(default)]
    pub stop_first_cause: Option<String>,
    /// The hosts from whose voters the member is cut off, if that is why it is unreachable.
    #[serde(default)]
    pub disconnected_hosts: Vec<String>,
    #[serde(flatten)]
    pub report: MemberReport,
}

/// What an enclave says about itself. If it did not answer, all is zero but the `state`, and a `damaged_count`
/// of 0 or 1, that it told its peers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct MemberReport {
    pub state: MemberState,
    pub provisional_count: u64,
    pub spare_count: u64,
    pub spare_limit: u64,
    pub damaged_count: u64,
    /// It has damaged sectors, and each is damaged beyond parity.
    pub has_only_lost_sectors: bool,
    /// No record lists this enclave yet.
    pub is_blank: bool,
    /// The voters refuse it, because its failure domain has as many slots as the array can lose.
    pub is_domain_full: bool,
    /// The domain that its daemon gave it.
    pub domain_id: Option<DomainId>,
    /// It waits for a record that lists that domain.
    pub has_domain_update: bool,
    /// From 0 to 1.
    pub refill_progress: f64,
    /// It has proven that its refill cannot finish.
    pub is_refill_blocked: bool,
    pub is_signer_connected: bool,
    /// The connected signers of release 0.3.0.
    pub version_5_client_count: usize,
    /// The signer's session ended in silence, so it may be paused or cut off.
    pub has_signer_timed_out: bool,
    /// The signer has said that it closed the volume, or none has attached.
    pub has_signer_detached: bool,
    /// A signer has begun to migrate the volume.
    pub is_migration_source: bool,
    /// It has promised to take no more writes, so a newer record may exist.
    pub is_sealed: bool,
    pub is_memory_locked: bool,
    /// Its enclave can take further members. Its host sets this.
    pub has_shared_enclave: bool,
    pub segment: u64,
    pub epoch: Epoch,
    pub min_release: Release,
    pub lifecycle: Option<LifecycleStatus>,
    pub commit: u64,
    pub last: u64,
    pub stable: u64,
    /// Per slot of the member's record: the segment in which its occupant joined, unless it is vacant.
    pub join_segments: Vec<Option<u64>>,
    /// The other slots with whose enclaves it has no session.
    pub disconnected_slots: Vec<u8>,
    /// The slots in which it has a session with the member that its record lists.
    pub connected_members: Vec<u8>,
    /// By slot, the microseconds that each has recently taken to answer it. One member of an enclave measures them.
    pub peer_round_trips_us: Vec<(u8, u64)>,
    /// The median of the times that its peers have measured to its enclave. Absent without a signer.
    pub round_trip_us: Option<u64>,
    /// `round_trip_us` is far above that of its array's other members.
    pub is_slow: bool,
    /// It is blank, and the listed member may still run elsewhere.
    pub may_have_incumbent: bool,
    /// It is blank, and the listed member's exit was observed or declared.
    pub is_incumbent_dead: bool,
    /// Only commands of release 0.3.0 read it.
    pub supports_standbys: bool,
    /// False for an enclave below protocol version 5.
    pub has_tag_check: bool,
    /// False until an upgrade from release 0.3.0 has raised `min_release`.
    pub supports_majority_seal: bool,
    /// Its record lacks the failure domain of some slot.
    pub lacks_domains: bool,
    /// Protocol and transport events since the enclave started. Zero counts are omitted.
    pub counters: BTreeMap<String, u64>,
}

pub(crate) fn compute_refill_progress(member: &MemberStatus) -> f64 {
    f64::from(member.refilled_range_count) / f64::from(member.range_count.max(1))
}

impl From<EnclaveStatus> for MemberReport {
    fn from(status: EnclaveStatus) -> Self {
        let (member, record) = (&status.member, &status.member.record);
        // Serialization lists the transport's counters by name, including any that are added later.
        let transport_counters =
            serde_json::to_value(status.transport.counters).and_then(serde_json::from_value);
        let mut counters: BTreeMap<String, u64> = transport_counters.unwrap_or_default();
        counters.extend(member.counters.iter().map(|(name, count)| (name.to_owned(), count)));
        counters.retain(|_, count| *count > 0);
        let links = (0..).zip(&status.transport.slots).filter(|&(slot, _)| slot != status.slot.0);
        Self {
            disconnected_slots: links.filter(|(_, link)| !link.is_connected).map(|(slot, _)| slot).collect(),
            connected_members: status.peers.connected.iter().map(|slot| slot.0).collect(),
            peer_round_trips_us: (status.peers.round_trips.iter())
                .map(|(slot, time)| (slot.0, time.as_micros() as u64))
                .collect(),
            round_trip_us: None,
            is_slow: false,
            may_have_incumbent: status.may_have_incumbent,
            is_incumbent_dead: member.role == Role::Blank && !status.may_have_incumbent,
            supports_standbys: status.supports_standbys,
            has_tag_check: status.has_tag_check,
            supports_majority_seal: member.supports_majority_seal,
            lacks_domains: (0..record.slots.len() as u8)
                .any(|slot| record.domains.get_domain(ramvault_protocol::Slot(slot)).is_none()),
            state: match member.role {
                Role::Voter if status.is_port_blocked => MemberState::Unreachable,
                Role::Voter => MemberState::Voter,
                Role::Blank | Role::Prefilling | Role::Refilling => MemberState::Refilling,
                Role::Retired => MemberState::Unreachable,
            },
            provisional_count: member.provisional_count,
            spare_count: member.spare_count,
            spare_limit: member.spare_limit,
            damaged_count: member.damaged_count,
            has_only_lost_sectors: member.has_only_lost_sectors,
            is_blank: matches!(member.role, Role::Blank | Role::Prefilling),
            is_domain_full: member.is_domain_full,
            domain_id: member.domain,
            has_domain_update: member.has_domain_update,
            refill_progress: compute_refill_progress(member),
            is_refill_blocked: member.is_refill_blocked,
            is_signer_connected: status.is_owner_connected,
            version_5_client_count: status.transport.version_5_client_count,
            has_signer_timed_out: status.has_owner_timed_out,
            has_signer_detached: member.has_owner_detached || record.owner.is_none(),
            is_migration_source: member.is_migration_source,
            is_sealed: member.is_sealed,
            is_memory_locked: status.memory_lock == MemoryLock::Locked,
            has_shared_enclave: false,
            segment: record.segment.0,
            epoch: record.get_epoch(),
            min_release: record.min_release,
            lifecycle: Some(record.lifecycle.into()),
            commit: member.commit.0,
            last: member.last.0,
            stable: member.stable.0,
            join_segments: record.slots.iter().map(|slot| slot.member.map(|_| slot.join_segment.0)).collect(),
            counters,
        }
    }
}

impl fmt::Display for ArrayState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Healthy => "healthy",
            Self::Degraded => "degraded",
            Self::Unavailable => "unavailable",
            Self::Recoverable => "recoverable",
            Self::Lost => "lost",
        })
    }
}

impl SlotStatus {
    fn new_unanswered(id: SlotId, host: &str, address: SocketAddr, release: Release) -> Self {
        Self {
            array: id.array,
            slot: id.slot,
            host: host.to_owned(),
            address,
            pid: None,
            release,
            restart_count: 0,
            crash_loop_cause: None,
            resident_bytes: 0,
            pending_leave: None,
            stop_first_cause: None,
            disconnected_hosts: Vec::new(),
            report: MemberReport::default(),
        }
    }

    /// Returns whether `report` is the enclave's own answer to its host.
    pub fn has_answered(&self) -> bool {
        !self.report.join_segments.is_empty()
    }

    /// Returns the enclave for which the member waits before it leaves.
    pub fn get_successor(&self) -> Option<&SuccessorStatus> {
        self.pending_leave.as_ref()?.successor.as_ref()
    }

    /// Returns why the slot's enclave, or else its successor, keeps failing to start.
    pub fn find_start_failure(&self) -> Option<&String> {
        self.crash_loop_cause.as_ref().or_else(|| self.get_successor()?.crash_loop_cause.as_ref())
    }

    pub fn get_id(&self) -> SlotId {
        SlotId { array: self.array, slot: self.slot }
    }

    /// Returns whether the slot has a voter that its peers reach, or a member that refills.
    pub(crate) fn holds_slot(&self) -> bool {
        self.report.state != MemberState::Unreachable && !self.report.is_blank
    }

    pub fn is_voter(&self) -> bool {
        self.report.state == MemberState::Voter
    }

    /// Returns whether the member counts toward its array's `loss_tolerance`: it is a voter that its peers
    /// reach, and has no damaged sector. Its host may be down.
    pub fn is_healthy(&self) -> bool {
        self.is_voter() && self.report.damaged_count == 0
    }

    /// Returns whether planned work may count on the member. A sector that is already lost needs no margin.
    pub(crate) fn counts_toward_margin(&self) -> bool {
        self.is_healthy() || (self.is_voter() && self.report.has_only_lost_sectors)
    }
}

impl HostStatus {
    pub(crate) fn new(host: &HostConfig, report: &Result<HostReport>) -> Self {
        let status = Self { name: host.name.clone(), domain: host.domain.clone(), ..Self::default() };
        match report {
            Ok(report) => Self {
                pid: Some(report.pid),
                enclave_domain_id: report.slots.iter().find_map(|slot| slot.report.domain_id),
                domain_refusals: (report.slots.iter().filter(|slot| slot.report.is_domain_full))
                    .map(SlotStatus::get_id)
                    .collect(),
                boot_id: report.boot_id.clone(),
                version: report.version.clone(),
                layout_generation: report.layout_generation,
                is_drained: report.is_drained,
                blocked_standbys: report.blocked_standbys.clone(),
                relay_port: report.relay_port,
                available_memory_bytes: report.available_memory_bytes,
                memory_capacity_bytes: report.memory_capacity_bytes,
                cpu_seconds: report.cpu_seconds,
                ..status
            },
            Err(error) => Self { error: Some(format!("{error:#}")), ..status },
        }
    }

    fn new_unlisted(name: &str) -> Self {
        let error = format!("host {name} holds slots, but hosts.toml does not list it");
        Self { name: name.to_owned(), error: Some(error), ..Self::default() }
    }
}

impl ClusterStatus {
    /// Combines the hosts' reports. A member's answer counts only for a slot that `layout` gives its host,
    /// that occupies a standby, or whose member waits for its successor.
    fn new(
        layout: &Layout,
        reports: &[(&HostConfig, Result<HostReport>)],
        peer_answers: &[(usize, PeerAnswer)],
    ) -> Self {
        let mut hosts: Vec<_> = reports.iter().map(|(host, report)| HostStatus::new(host, report)).collect();
        let slot_holders: BTreeSet<_> =
            layout.iter_members().map(|(_, member)| member.host.as_str()).collect();
        let is_listed = |name: &str| reports.iter().any(|(host, _)| host.name == name);
        hosts.extend(slot_holders.into_iter().filter(|name| !is_listed(name)).map(HostStatus::new_unlisted));
        let retired_hosts = layout.list_retired_hosts(reports.iter().map(|(host, _)| *host));
        hosts.iter_mut().for_each(|host| host.is_retired = retired_hosts.contains(&host.name));

        let (mut answers, mut failed_probes) = (BTreeMap::new(), Vec::new());
        for (host, report) in reports.iter().filter_map(|(host, report)| Some((host, report.as_ref().ok()?)))
        {
            answers.extend(
                report.slots.iter().cloned().map(|status| ((status.get_id(), status.host.clone()), status)),
            );
            failed_probes.extend(report.unreachable_addresses.iter().map(|&address| (host, address)));
        }
        let used_ports =
            answers.values().map(|answer| (answer.host.as_str(), answer.address.port())).collect();
        let describe_standbys =
            |(index, array)| standby::describe_standbys(index, array, &hosts, &answers, &used_ports);
        let standbys: Vec<_> = layout.arrays.iter().enumerate().map(describe_standbys).collect();
        let take_answer = |(id, member): (SlotId, &crate::MemberLayout)| {
            let answer = standby::take_answer(&mut answers, id, &member.host, &standbys[id.array]);
            handover::prefer_incumbent(&mut answers, id, &member.host, answer).unwrap_or_else(|| {
                SlotStatus::new_unanswered(id, &member.host, member.address, member.certificate.release)
            })
        };
        let mut members: Vec<_> = layout.iter_members().map(take_answer).collect();
        slow_members::mark_slow_members(&mut members);

        let mut observations = BTreeMap::<usize, Observations>::new();
        let mut slots_by_address = BTreeMap::<_, Vec<_>>::new();
        members
            .iter()
            .for_each(|member| slots_by_address.entry(member.address).or_default().push(member.get_id()));
        for (host, address) in &failed_probes {
            for id in slots_by_address.get(address).into_iter().flatten() {
                observations.entry(id.array).or_default().failed_probes.insert((host.name.clone(), id.slot));
            }
        }
        for &(array, answer) in peer_answers {
            observations.entry(array).or_default().peer_answers.push(answer);
        }
        let failed_addresses = BTreeSet::from_iter(failed_probes.iter().map(|&(_, address)| address));
        let mut members = members.into_iter();
        let arrays = layout.arrays.iter().zip(standbys).enumerate().map(|(index, (array, standbys))| {
            let members = members.by_ref().take(array.members.len()).collect();
            let mut seen = observations.remove(&index).unwrap_or_default();
            seen.silent_hosts
                .extend(hosts.iter().filter(|host| host.error.is_some()).map(|host| host.name.clone()));
            let listening = standbys.iter().filter(|standby| {
                seen.silent_hosts.contains(&standby.host) && !failed_addresses.contains(&standby.address)
            });
            seen.listening_standby_count = listening.count();
            let status = ArrayStatus {
                standbys,
                ..ArrayStatus::new(array.role, array.genesis.geometry, members, &seen)
            };
            let other_answers: Vec<_> = answers.values().filter(|answer| answer.array == index).collect();
            ArrayStatus { slot_hosts: SlotHosts::new(array, &status, &other_answers, &hosts), ..status }
        });
        let arrays = Vec::from_iter(arrays);
        let volumes = volumes::list_volume_statuses(layout, &arrays);
        Self {
            volume: volumes[0].volume.clone(),
            capacity: volumes[0].capacity,
            volumes,
            standby_policy: layout.standby_policy,
            arrays,
            hosts,
        }
    }

    /// Returns the state of the worst array.
    pub fn get_state(&self) -> ArrayState {
        self.arrays.iter().map(|array| array.state).max().unwrap_or(ArrayState::Unavailable)
    }

    /// Returns whether every member is healthy, and has a host that answers and so would restart it.
    pub fn is_healthy(&self) -> bool {
        self.get_state() == ArrayState::Healthy && self.iter_members().all(SlotStatus::has_answered)
    }

    pub fn get_member(&self, id: SlotId) -> &SlotStatus {
        &self.arrays[id.array].members[usize::from(id.slot)]
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &SlotStatus> {
        self.arrays.iter().flat_map(|array| &array.members)
    }

    pub fn is_signer_connected(&self) -> bool {
        self.iter_members().any(|member| member.report.is_signer_connected)
    }

    /// Returns whether enough members have reported that a working signer has a session with one of them.
    /// It has one with a read quorum of the cache array.
    pub fn can_rule_out_signer(&self) -> bool {
        self.arrays.iter().filter(|array| array.role == ArrayRole::Cache).any(|array| {
            let read_quorum = array.count_healthy() as i32 - array.loss_tolerance;
            let get_join_segment = |member: &SlotStatus| {
                member.report.join_segments.get(usize::from(member.slot)).copied().flatten()
            };
            let timed_out = array.members.iter().filter(|member| member.report.has_signer_timed_out);
            let last_join_segment = timed_out.map(get_join_segment).max();
            // A member that joined after each of those may never have had a session with the signer.
            let has_joined_later = |member: &SlotStatus| {
                let is_later = |last| get_join_segment(member).is_none_or(|segment| Some(segment) > last);
                !member.report.has_signer_detached && last_join_segment.is_some_and(is_later)
            };
            let silent = array.members.iter().filter(|member| {
                !member.has_answered() || member.report.has_signer_timed_out || has_joined_later(member)
            });
            (silent.count() as i32) < read_quorum
        })
    }

    /// Returns the CPU time of all hosts that answered, and of their enclaves.
    pub fn get_cpu_seconds(&self) -> f64 {
        self.hosts.iter().map(|host| host.cpu_seconds).sum()
    }
}
