//! Which slots run on standbys, and which would have none if their host died.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{ArrayStatus, ClusterStatus, HostStatus, SlotStatus};
use crate::{ArrayLayout, SlotId, StandbyLayout};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StandbyStatus {
    pub host: String,
    pub address: SocketAddr,
    /// It serves only the slots of its own failure domain.
    #[serde(default)]
    pub is_domain_local: bool,
    /// Its host answers, has a layout and is not drained, and nothing occupies its port.
    pub is_free: bool,
    /// The slot whose enclave runs there, as a member or while it fills.
    pub slot: Option<u8>,
    /// The host to which the layout gives that slot.
    pub layout_host: Option<String>,
    /// Why that host keeps failing to start the slot's enclave.
    #[serde(default)]
    pub layout_host_crash_loop_cause: Option<String>,
}

/// The hosts' reports, by slot and host.
pub(super) type Answers = BTreeMap<(SlotId, String), SlotStatus>;

/// `used_ports` has the host and the port of each of `answers`. A standby serves one slot of its whole group.
pub(super) fn describe_standbys(
    index: usize,
    array: &ArrayLayout,
    hosts: &[HostStatus],
    answers: &Answers,
    used_ports: &BTreeSet<(&str, u16)>,
) -> Vec<StandbyStatus> {
    let first_key = (SlotId { array: index, slot: 0 }, String::new());
    let array_answers = || {
        answers
            .range(first_key.clone()..)
            .map(|(_, answer)| answer)
            .take_while(|answer| answer.array == index)
    };
    let describe_standby = |standby: &StandbyLayout| {
        let occupant = array_answers()
            .find(|answer| answer.host == standby.host && answer.address.port() == standby.address.port());
        let is_available = |host: &HostStatus| {
            host.name == standby.host
                && host.layout_generation.is_some()
                && !host.is_drained
                && !host.blocked_standbys.contains(&standby.address)
        };
        StandbyStatus {
            host: standby.host.clone(),
            address: standby.address,
            is_domain_local: standby.is_domain_local,
            is_free: !used_ports.contains(&(&standby.host, standby.address.port()))
                && hosts.iter().any(is_available),
            slot: occupant.map(|answer| answer.slot),
            layout_host_crash_loop_cause: occupant.and_then(|answer| {
                let host = array.members.get(usize::from(answer.slot))?.host.clone();
                answers.get(&(answer.get_id(), host))?.crash_loop_cause.clone()
            }),
            layout_host: occupant
                .and_then(|answer| Some(array.members.get(usize::from(answer.slot))?.host.clone())),
        }
    };
    array.standbys.iter().map(describe_standby).collect()
}

/// Removes the answer of the enclave that is most likely the slot's member, from its own host or a standby.
pub(super) fn take_answer(
    answers: &mut Answers,
    id: SlotId,
    layout_host: &str,
    standbys: &[StandbyStatus],
) -> Option<SlotStatus> {
    let standby_hosts = standbys.iter().filter(|standby| standby.slot == Some(id.slot));
    let hosts = standby_hosts.map(|standby| standby.host.as_str()).chain([layout_host]);
    let get_rank = |answer: &SlotStatus| {
        let join_segment = answer.report.join_segments.get(usize::from(id.slot)).copied().flatten();
        let is_listed = answer.has_answered() && !answer.report.is_blank;
        (
            join_segment.filter(|_| is_listed),
            answer.pid.is_some() && !answer.report.is_blank,
            answer.pid.is_some(),
        )
    };
    // The last of equals wins, which is the slot's own host.
    let keys = hosts.map(|host| (id, host.to_owned()));
    let key = keys.max_by_key(|key| answers.get(key).map(get_rank))?;
    answers.remove(&key)
}

impl ArrayStatus {
    pub fn count_free_standbys(&self) -> usize {
        self.standbys.iter().filter(|standby| standby.is_free).count()
    }

    pub fn count_occupied_standbys(&self) -> usize {
        self.standbys.iter().filter(|standby| standby.slot.is_some()).count()
    }

    /// Returns the slot that occupies `standby`.
    pub fn find_occupant(&self, standby: &StandbyLayout) -> Option<u8> {
        self.standbys.iter().find(|status| status.address == standby.address)?.slot
    }

    /// Returns the standby at which `member` runs.
    pub fn find_standby(&self, member: &SlotStatus) -> Option<&StandbyStatus> {
        self.standbys.iter().find(|standby| standby.slot == Some(member.slot) && standby.host == member.host)
    }
}

impl ClusterStatus {
    /// Returns the members that would find no free standby if their host alone died.
    pub fn list_slots_without_standby(&self) -> Vec<&SlotStatus> {
        let mut members = Vec::new();
        for array in &self.arrays {
            let mut host_counts = BTreeMap::new();
            members.extend(array.members.iter().filter(|member| {
                let count = host_counts.entry(&member.host).or_insert(0);
                *count += 1;
                let get_domain = |host: &str| self.locate_host(host).domain;
                let is_usable = |standby: &&StandbyStatus| {
                    standby.is_free
                        && standby.host != member.host
                        && (!standby.is_domain_local || get_domain(&standby.host) == get_domain(&member.host))
                };
                *count > array.standbys.iter().filter(is_usable).count()
            }));
        }
        members
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::fixtures::{create_deployment, create_layout, create_status, create_voters};

    #[test]
    fn a_standby_that_another_array_occupies_is_not_free() {
        let (deployment, mut layout) = (create_deployment(14), create_layout());
        let (host, address) = ("h13".to_owned(), ([127, 0, 1, 13], 7401).into());
        layout.set_standbys(
            &[0, 1],
            vec![StandbyLayout { host: host.clone(), address, is_domain_local: false }],
        );
        let mut slots = create_voters(&layout);
        (slots[0].host, slots[0].address) = (host, address);
        let status = create_status(&layout, &deployment.hosts, &[], &slots);
        assert_eq!(status.arrays[0].count_occupied_standbys(), 1);
        assert_eq!(status.arrays[1].count_free_standbys(), 0, "the occupied standby is reported as free");
    }
}
