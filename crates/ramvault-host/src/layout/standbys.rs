//! Standbys: addresses on other hosts at which a slot runs while its own host is dead (`journal/standby-hosts.md`).
//!
//! The layout reserves each standby like one more member of its array, and any one slot of that array may use it.
//! So every combination of them is within the limits of domains, memory and ports, and healing needs no new layout.
//! A domain-local standby serves only the slots of its own failure domain, so it needs no capacity there.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use ramvault::Geometry;
use ramvault_control::{ArrayPlan, Group, Location, Plan, select_controllers};
use ramvault_protocol::{MemoryPlan, Slot};
use serde::{Deserialize, Serialize};

use crate::{ArrayLayout, Deployment, Layout, MemberLayout};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyLayout {
    pub host: String,
    /// The advertised address.
    pub address: SocketAddr,
    /// It serves only the slots whose hosts are in its own failure domain. Set only if `Layout::is_zonal`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_domain_local: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StandbyPolicy {
    /// The free standbys that each array gets, if the hosts have room.
    pub count: u8,
    /// How long a slot is down before a standby starts to fill.
    pub grace_seconds: u32,
}

impl Default for StandbyPolicy {
    fn default() -> Self {
        Self { count: Self::MAX_COUNT, grace_seconds: 30 }
    }
}

impl StandbyPolicy {
    /// Three hosts that die at once can take three members and three standbys of an array of 10+3.
    pub const MAX_COUNT: u8 = 6;
    pub const MAX_GRACE_SECONDS: u32 = 86_400;

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { count, grace_seconds } = *self;
        ensure!(count <= Self::MAX_COUNT, "the standby count is {count}; expected 0 to {}", Self::MAX_COUNT);
        ensure!(
            (1..=Self::MAX_GRACE_SECONDS).contains(&grace_seconds),
            "grace_seconds is {grace_seconds}; expected 1 to {}",
            Self::MAX_GRACE_SECONDS
        );
        Ok(())
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn get_grace_period(&self) -> Duration {
        Duration::from_secs(self.grace_seconds.into())
    }
}

impl ArrayLayout {
    /// Returns the hosts that may run an enclave of this array, some of them repeatedly.
    pub(crate) fn iter_hosts(&self) -> impl Iterator<Item = &str> {
        let standby_hosts = self.standbys.iter().map(|standby| standby.host.as_str());
        self.members.iter().map(|member| member.host.as_str()).chain(standby_hosts)
    }
}

/// Returns whether home arrays with this `loss_tolerance` are meant for three or four failure domains, which they fill.
pub(crate) fn is_zonal_tolerance(loss_tolerance: usize) -> bool {
    loss_tolerance > Geometry::STANDARD.loss_tolerance()
}

impl Layout {
    /// See [`is_zonal_tolerance`]. No layout of release 0.3.0 is zonal.
    pub(crate) fn is_zonal(&self) -> bool {
        is_zonal_tolerance(self.get_first_array().1.genesis.geometry.loss_tolerance())
    }

    /// `deployment` gives the failure domains over which the controllers are spread.
    pub(crate) fn create_plan(&self, deployment: &Deployment) -> Plan {
        let convert_member =
            |member: &MemberLayout| Location { host: member.host.clone(), address: member.address };
        let convert_standby =
            |standby: &StandbyLayout| Location { host: standby.host.clone(), address: standby.address };
        let domains = BTreeMap::from_iter(
            deployment.hosts.iter().map(|host| (host.name.as_str(), host.domain.as_str())),
        );
        // This host's `hosts.toml` may lack a new host. The arrays enforce the domain limit in any case.
        let may_share_domain = |first: &str, second: &str| {
            domains.get(first).zip(domains.get(second)).is_none_or(|(first, second)| first == second)
        };
        let create_group = |indexes: Vec<usize>| {
            let arrays = indexes.iter().map(|&index| &self.arrays[index]);
            let widest = arrays.max_by_key(|array| array.members.len()).expect("a group has an array");
            let describe_array = |index: usize| {
                let ArrayLayout { members, genesis, .. } = &self.arrays[index];
                ArrayPlan { index, slot_count: members.len(), read_quorum: genesis.geometry.read_quorum() }
            };
            let list_domain_slots = |standby: &StandbyLayout| {
                let slots = (0..=u8::MAX).zip(&widest.members);
                let slots = slots.filter(|(_, member)| may_share_domain(&member.host, &standby.host));
                (standby.address, slots.map(|(slot, _)| Slot(slot)).collect())
            };
            let domain_local = widest.standbys.iter().filter(|standby| standby.is_domain_local);
            Group {
                arrays: indexes.into_iter().map(describe_array).collect(),
                slots: widest.members.iter().map(convert_member).collect(),
                standbys: widest.standbys.iter().map(convert_standby).collect(),
                domain_slots: domain_local.map(list_domain_slots).collect(),
            }
        };
        let groups = Vec::from_iter(self.list_groups().into_iter().map(create_group));
        let controllers = select_controllers(&groups, |host| domains.get(host).copied());
        Plan {
            generation: self.generation,
            grace_period: self.standby_policy.get_grace_period(),
            groups,
            controllers,
        }
    }

    /// Returns each standby with the index of its array.
    pub fn iter_standbys(&self) -> impl Iterator<Item = (usize, &StandbyLayout)> {
        let arrays = self.arrays.iter().enumerate();
        arrays.flat_map(|(index, array)| array.standbys.iter().map(move |standby| (index, standby)))
    }

    /// Returns the planned memory of the host's members and standbys.
    pub(crate) fn compute_host_bytes(&self, host_name: &str) -> u64 {
        let member_arrays = self.get_host_slots(host_name).into_iter().map(|id| id.array);
        let standbys = self.iter_standbys().filter(|(_, standby)| standby.host == host_name);
        (member_arrays.chain(standbys.map(|(array, _)| array)))
            .map(|array| self.arrays[array].compute_member_bytes(MemoryPlan::get_total_bytes))
            .sum()
    }

    /// Returns the advertised addresses of the host's members and standbys, and its spare one. They may repeat.
    pub(crate) fn iter_host_addresses<'a>(&'a self, host_name: &'a str) -> impl Iterator<Item = SocketAddr> {
        let members = self.iter_members().map(|(_, member)| (&member.host, member.address));
        let standbys = self.iter_standbys().map(|(_, standby)| (&standby.host, standby.address));
        let spares = self.spare_addresses.iter().map(|(host, &address)| (host, address));
        members
            .chain(standbys)
            .chain(spares)
            .filter(move |(host, _)| *host == host_name)
            .map(|(_, address)| address)
    }
}
