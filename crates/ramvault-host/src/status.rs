//! What `status` reports, and how members' answers become an array's state.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;

use ramvault_enclave::control::{EnclaveStatus, MemoryLock};
use ramvault_protocol::{Epoch, Release, Role};
use serde::{Deserialize, Serialize};

use crate::{ArrayRole, Layout, PendingLeave, SlotId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub capacity: u64,
    pub hosts: Vec<HostStatus>,
    pub arrays: Vec<ArrayStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostStatus {
    pub name: String,
    pub domain: String,
    /// Why the host did not answer.
    pub error: Option<String>,
    pub pid: Option<u32>,
    pub available_memory_bytes: u64,
    /// Used by the host process and all its enclaves so far, including those that have exited.
    pub cpu_seconds: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ArrayState {
    Healthy,
    Degraded,
    Unavailable,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArrayStatus {
    pub role: ArrayRole,
    pub state: ArrayState,
    /// How many more voters the array can lose. Negative while it is unavailable.
    pub loss_tolerance: i32,
    pub members: Vec<SlotStatus>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    Voter,
    /// Also a blank enclave that no record lists yet.
    Refilling,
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
    /// The enclave's build cannot ask to leave, and exits with its host.
    #[serde(default)]
    pub is_legacy: bool,
    #[serde(default)]
    pub pending_leave: Option<PendingLeave>,
    #[serde(flatten)]
    pub report: MemberReport,
}

/// What an enclave says about itself. All zero if it did not answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct MemberReport {
    pub state: MemberState,
    pub provisional_count: u64,
    pub spare_count: u64,
    pub spare_limit: u64,
    pub damaged_count: u64,
    /// No record lists this enclave yet.
    pub is_blank: bool,
    /// From 0 to 1.
    pub refill_progress: f64,
    pub is_signer_connected: bool,
    pub is_memory_locked: bool,
    pub segment: u64,
    pub epoch: Epoch,
    pub min_release: Release,
    pub commit: u64,
    pub last: u64,
    pub stable: u64,
    /// Per slot of the member's record: the segment in which its occupant joined, unless it is vacant.
    pub join_segments: Vec<Option<u64>>,
    /// Protocol and transport events since the enclave started. Zero counts are omitted.
    pub counters: BTreeMap<String, u64>,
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
        Self {
            state: match member.role {
                Role::Voter => MemberState::Voter,
                Role::Blank | Role::Refilling => MemberState::Refilling,
                Role::Retired => MemberState::Unreachable,
            },
            provisional_count: member.provisional_count,
            spare_count: member.spare_count,
            spare_limit: member.spare_limit,
            damaged_count: member.damaged_count,
            is_blank: member.role == Role::Blank,
            refill_progress: f64::from(member.refilled_range_count) / f64::from(member.range_count.max(1)),
            is_signer_connected: status.is_owner_connected,
            is_memory_locked: status.memory_lock == MemoryLock::Locked,
            segment: record.segment.0,
            epoch: record.get_epoch(),
            min_release: record.min_release,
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
        })
    }
}

impl SlotStatus {
    pub fn get_id(&self) -> SlotId {
        SlotId { array: self.array, slot: self.slot }
    }

    pub fn is_voter(&self) -> bool {
        self.report.state == MemberState::Voter
    }

    /// Returns whether the member counts toward its array's `loss_tolerance`: it is a voter that its peers
    /// reach, and has no damaged sector. Its host may be down.
    pub fn is_healthy(&self) -> bool {
        self.is_voter() && self.report.damaged_count == 0
    }
}

impl ArrayStatus {
    fn new(role: ArrayRole, data_count: usize, mut members: Vec<SlotStatus>) -> Self {
        // A member that was replaced or vacated while it was cut off still calls itself a voter.
        let newest = members.iter().max_by_key(|member| (member.report.segment, !member.report.is_blank));
        let join_segments = newest.map(|member| member.report.join_segments.clone()).unwrap_or_default();
        for member in members.iter_mut().filter(|member| member.is_voter()) {
            let index = usize::from(member.slot);
            if join_segments
                .get(index)
                .is_some_and(|newest| member.report.join_segments.get(index) != Some(newest))
            {
                member.report.state = MemberState::Unreachable;
            }
        }
        let voter_count = members.iter().filter(|member| member.is_voter()).count();
        let healthy_count = members.iter().filter(|member| member.is_healthy()).count();
        let state = match voter_count {
            _ if healthy_count == members.len() => ArrayState::Healthy,
            count if count >= data_count => ArrayState::Degraded,
            _ => ArrayState::Unavailable,
        };
        Self { role, state, loss_tolerance: healthy_count as i32 - data_count as i32, members }
    }

    pub fn count_healthy(&self) -> usize {
        self.members.iter().filter(|member| member.is_healthy()).count()
    }

    /// Returns the segment in which the occupant of `slot` joined, by the newest record that a member reports.
    pub fn find_join_segment(&self, slot: u8) -> Option<u64> {
        let newest =
            self.members.iter().max_by_key(|member| (member.report.segment, !member.report.is_blank))?;
        *newest.report.join_segments.get(usize::from(slot))?
    }

    pub fn count_voters(&self) -> usize {
        self.members.iter().filter(|member| member.is_voter()).count()
    }

    /// Returns the `loss_tolerance` that remains without the hosts for which `is_lost` is true.
    pub fn get_tolerance_without(&self, is_lost: impl Fn(&str) -> bool) -> i32 {
        let lost_voters = self.members.iter().filter(|member| member.is_healthy() && is_lost(&member.host));
        self.loss_tolerance - lost_voters.count() as i32
    }
}

impl ClusterStatus {
    /// Combines the hosts' answers. An answer counts only for the slots that `layout` gives its host.
    pub(crate) fn new(layout: &Layout, hosts: Vec<HostStatus>, answers: Vec<SlotStatus>) -> Self {
        let mut answers: BTreeMap<_, _> =
            answers.into_iter().map(|status| ((status.get_id(), status.host.clone()), status)).collect();
        let mut members = layout.iter_members().map(|(id, member)| {
            answers.remove(&(id, member.host.clone())).unwrap_or_else(|| SlotStatus {
                array: id.array,
                slot: id.slot,
                host: member.host.clone(),
                address: member.address,
                pid: None,
                release: member.certificate.release,
                restart_count: 0,
                crash_loop_cause: None,
                resident_bytes: 0,
                is_legacy: false,
                pending_leave: None,
                report: MemberReport::default(),
            })
        });
        let arrays = layout.arrays.iter().map(|array| {
            let members = members.by_ref().take(array.members.len()).collect();
            ArrayStatus::new(array.role, array.genesis.geometry.data_count(), members)
        });
        Self { capacity: layout.capacity, hosts, arrays: arrays.collect() }
    }

    /// Returns the state of the worst array.
    pub fn get_state(&self) -> ArrayState {
        self.arrays.iter().map(|array| array.state).max().unwrap_or(ArrayState::Unavailable)
    }

    pub fn is_healthy(&self) -> bool {
        self.get_state() == ArrayState::Healthy
    }

    pub fn iter_members(&self) -> impl Iterator<Item = &SlotStatus> {
        self.arrays.iter().flat_map(|array| &array.members)
    }

    pub fn is_signer_connected(&self) -> bool {
        self.iter_members().any(|member| member.report.is_signer_connected)
    }

    /// Returns whether enough members have reported that a working signer has a session with one of them.
    /// It has one with a read quorum of the cache array, or of home 0 without one.
    pub fn can_rule_out_signer(&self) -> bool {
        let cache = self.arrays.iter().find(|array| array.role == ArrayRole::Cache);
        cache.or(self.arrays.first()).is_some_and(|array| {
            let read_quorum = array.count_healthy() as i32 - array.loss_tolerance;
            let silent =
                array.members.iter().filter(|member| member.report.state == MemberState::Unreachable);
            (silent.count() as i32) < read_quorum
        })
    }

    /// Returns the CPU time of all hosts that answered, and of their enclaves.
    pub fn get_cpu_seconds(&self) -> f64 {
        self.hosts.iter().map(|host| host.cpu_seconds).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Creates five voters of segment 0, on hosts "0" to "4".
    fn create_members() -> Vec<SlotStatus> {
        let create_member = |slot: u8| SlotStatus {
            array: 0,
            slot,
            host: slot.to_string(),
            address: SocketAddr::from(([127, 0, 0, 1], 1)),
            pid: None,
            release: 1,
            restart_count: 0,
            crash_loop_cause: None,
            resident_bytes: 0,
            is_legacy: false,
            pending_leave: None,
            report: MemberReport {
                state: MemberState::Voter,
                join_segments: vec![Some(0); 5],
                ..Default::default()
            },
        };
        (0..5).map(create_member).collect()
    }

    #[test]
    fn each_lost_voter_lowers_the_tolerance() {
        let mut members = create_members();
        let expected = [(ArrayState::Healthy, 1), (ArrayState::Degraded, 0), (ArrayState::Unavailable, -1)];
        for (index, expected) in expected.into_iter().enumerate() {
            let status = ArrayStatus::new(ArrayRole::Home, 4, members.clone());
            assert_eq!((status.state, status.loss_tolerance), expected);
            assert_eq!(status.get_tolerance_without(|host| host == "4"), expected.1 - 1);
            members[index].report.state = MemberState::Refilling;
        }
    }

    #[test]
    fn a_voter_counts_only_if_the_newest_record_still_lists_it() {
        let mut members = create_members();
        members[0].report.segment = 1;
        assert_eq!(ArrayStatus::new(ArrayRole::Home, 4, members.clone()).state, ArrayState::Healthy);
        members[0].report.join_segments[3] = None;
        let status = ArrayStatus::new(ArrayRole::Home, 4, members);
        assert_eq!((status.state, status.members[3].is_voter()), (ArrayState::Degraded, false));
    }
}
