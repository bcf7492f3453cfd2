//! The layout: which host runs each slot, at which address, with which build.

mod change;
mod download;
mod encoding;
mod groups;
mod retired_hosts;
mod selection;
mod standbys;
mod volumes;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
pub(crate) use change::LayoutChange;
pub(crate) use download::{download_change, download_layouts, query_headers};
use ramvault_channel::ReleaseCertificate;
pub use ramvault_control::SlotId;
use ramvault_protocol::{ArrayId, Genesis, MemberConfig, MemoryPlan, PrefillKind, Release};
use ramvault_transport::Address;
pub(crate) use selection::ReportedLayouts;
use serde::{Deserialize, Serialize};
pub(crate) use standbys::is_zonal_tolerance;
pub use standbys::{StandbyLayout, StandbyPolicy};
pub use volumes::VolumeEntry;
#[cfg(test)]
pub(crate) use volumes::tests::create_volume_generations;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ArrayRole {
    Home,
    Cache,
}

impl fmt::Display for ArrayRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(if *self == Self::Home { "home" } else { "cache" })
    }
}

/// Holds no secret. Every host stores all of it, and a majority of them decides each `generation`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Layout {
    /// The id of array 0. It names the deployment, also once that array's volume is erased.
    pub volume_id: ArrayId,
    pub generation: u64,
    /// That of the only volume, or 0 with `volumes`. Release 0.3.0 refuses a layout without the field.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub capacity: u64,
    /// Empty until a second volume is added: see [`Layout::list_volumes`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) volumes: Vec<VolumeEntry>,
    pub arrays: Vec<ArrayLayout>,
    #[serde(default)]
    pub signer_cpus: crate::SignerCpus,
    #[serde(default, skip_serializing_if = "StandbyPolicy::is_default")]
    pub standby_policy: StandbyPolicy,
    /// By host, the advertised address at which the successor of any of its enclaves starts. Empty in the literal
    /// layout, where each member has its own enclave.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub spare_addresses: BTreeMap<String, SocketAddr>,
    /// The most enclaves of members and standbys that a command gives one host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub enclave_limit: Option<usize>,
    /// Empty in a local cluster. A daemon of release 0.3.0 has none.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) host_keys: crate::control::HostKeys,
    /// The hosts that `move` has emptied or begun to empty. `None` if a command of release 0.4.0 or earlier has made
    /// this generation: see [`Layout::list_retired_hosts`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) retired_hosts: Option<BTreeSet<String>>,
    /// The retired hosts that the operator has declared dead. They do not vote on the next generation.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) dead_hosts: BTreeSet<String>,
    /// An upgrade has begun to raise the arrays' `min_release` to this, so no later generation assigns an older build.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) min_release: Option<Release>,
    /// The operator's signature on the other fields, so that no host can forge a layout.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<crate::ValueSignature>,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArrayLayout {
    pub role: ArrayRole,
    pub genesis: Genesis,
    pub member_config: MemberConfig,
    /// How long a busy member polls its sockets before it sleeps.
    pub polling_us: u64,
    /// Indexed by slot. Empty once its volume is erased.
    pub members: Vec<MemberLayout>,
    /// In the order of their use.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub standbys: Vec<StandbyLayout>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberLayout {
    pub host: String,
    /// The advertised address. Members with the same one share an enclave.
    pub address: SocketAddr,
    pub certificate: ReleaseCertificate,
    /// Set only in a local cluster on a large machine.
    #[serde(default, rename = "cpu_set", skip_serializing_if = "Option::is_none")]
    pub cpu_affinity: Option<crate::CpuAffinity>,
    /// Set when `host` or `certificate` changes: see [`Layout::get_leave_margin`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leave_margin: Option<u8>,
    /// The join segment of the member that the last `move` left behind. It may still run on its old host.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abandoned_join_segment: Option<u64>,
    /// The margin that the array must have to replace that member if it does not answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub join_margin: Option<u8>,
    /// How the slot's enclave fills its table before it replaces a member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefill: Option<PrefillKind>,
}

impl ArrayLayout {
    /// Returns the margin that remains when one member leaves and all others vote.
    pub(crate) fn get_max_leave_margin(&self) -> u8 {
        self.genesis.geometry.loss_tolerance().saturating_sub(1) as u8
    }

    /// Ignores the `spare_limit` that a volume from before 0.4.0 has for its cache array, whose pause would stop every write.
    pub(crate) fn get_member_config(&self) -> MemberConfig {
        let spare_limit = self.member_config.spare_limit.filter(|_| self.role != ArrayRole::Cache);
        MemberConfig { spare_limit, ..self.member_config.clone() }
    }

    /// Returns the memory of one member, with the part of its plan that `get_bytes` selects.
    pub(crate) fn compute_member_bytes(&self, get_bytes: fn(MemoryPlan) -> u64) -> u64 {
        let plan =
            MemoryPlan::new(self.genesis.geometry, self.genesis.sector_count, &self.get_member_config());
        get_bytes(plan) + crate::cluster::MEMBER_OVERHEAD_BYTES
    }

    pub fn get_addresses(&self) -> Vec<Address> {
        self.members.iter().map(|member| member.address.into()).collect()
    }
}

impl Layout {
    /// Returns whether the hosts that `is_included` accepts have most of [`Self::list_deciding_slots`]: by this layout,
    /// or because they run one of `members`. A drain is recorded by such hosts, and ruled out by such hosts.
    pub(crate) fn has_drain_quorum<'a>(
        &self,
        members: impl IntoIterator<Item = &'a crate::SlotStatus>,
        is_included: impl Fn(&str) -> bool,
    ) -> bool {
        let (index, ArrayLayout { members: planned, .. }) = self.get_deciding_array();
        let voters = members.into_iter().filter(|member| member.array == index && member.is_voter());
        let voter_slots =
            Vec::from_iter(voters.filter(|member| is_included(&member.host)).map(|member| member.slot));
        let slots = self.list_deciding_slots();
        let included = slots
            .iter()
            .filter(|&&slot| is_included(&planned[usize::from(slot)].host) || voter_slots.contains(&slot));
        2 * included.count() > slots.len()
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (SlotId, &MemberLayout)> {
        self.arrays.iter().enumerate().flat_map(|(array, layout)| {
            (0..=u8::MAX).zip(&layout.members).map(move |(slot, member)| (SlotId { array, slot }, member))
        })
    }

    pub fn get_host_slots(&self, host_name: &str) -> Vec<SlotId> {
        self.iter_members().filter(|(_, member)| member.host == host_name).map(|(id, _)| id).collect()
    }

    /// Returns the advertised IP address of the host's members and standbys, if it has any.
    pub(crate) fn find_host_ip(&self, host_name: &str) -> Option<IpAddr> {
        self.iter_host_addresses(host_name).next().map(|address| address.ip())
    }

    /// Returns how many further losses the array must survive once the slot's previous enclave has left.
    pub fn get_leave_margin(&self, id: SlotId) -> u8 {
        self.get_member(id).leave_margin.unwrap_or(self.arrays[id.array].get_max_leave_margin())
    }

    pub(crate) fn has_slot(&self, id: SlotId) -> bool {
        self.arrays.get(id.array).is_some_and(|array| usize::from(id.slot) < array.members.len())
    }

    pub(crate) fn get_member(&self, id: SlotId) -> &MemberLayout {
        &self.arrays[id.array].members[usize::from(id.slot)]
    }

    pub(crate) fn get_member_mut(&mut self, id: SlotId) -> &mut MemberLayout {
        &mut self.arrays[id.array].members[usize::from(id.slot)]
    }

    /// Compares only what `move` and `upgrade` change. An older release drops the settings that it
    /// does not know, so two copies of one generation may differ in those.
    pub(crate) fn has_same_members(&self, other: &Self) -> bool {
        let list_members = |layout: &Self| -> Vec<_> {
            let members = layout.iter_members();
            members
                .map(|(id, member)| (id, member.host.clone(), member.address, member.certificate.clone()))
                .collect()
        };
        list_members(self) == list_members(other)
    }

    /// Compares all that a command can change.
    pub(crate) fn has_same_plan(&self, other: &Self) -> bool {
        (self.standby_policy, &self.arrays) == (other.standby_policy, &other.arrays)
            && (self.enclave_limit, &self.spare_addresses) == (other.enclave_limit, &other.spare_addresses)
            && (&self.host_keys, &self.retired_hosts) == (&other.host_keys, &other.retired_hosts)
            && (&self.dead_hosts, self.min_release) == (&other.dead_hosts, other.min_release)
    }

    /// Returns false if this layout differs from `base` only in arrays and spare addresses that `host_name` has no part
    /// in. Every generation affects the hosts that decide the next one.
    pub(crate) fn affects_host(&self, base: &Self, host_name: &str) -> bool {
        let has_host = |array: &ArrayLayout| array.iter_hosts().any(|host| host == host_name);
        let mut arrays = self.arrays.iter().zip(&base.arrays);
        has_host(self.get_deciding_array().1)
            || self.dead_hosts != base.dead_hosts
            || arrays.any(|(array, old)| (has_host(array) || has_host(old)) && array != old)
            || self.spare_addresses.get(host_name) != base.spare_addresses.get(host_name)
            || (self.standby_policy, self.enclave_limit) != (base.standby_policy, base.enclave_limit)
            || (&self.volumes, &self.host_keys) != (&base.volumes, &base.host_keys)
    }

    /// Checks a layout that another process has sent.
    pub(crate) fn validate(&self) -> Result<()> {
        self.check_sizes().and_then(|()| self.check_geometry())
    }

    /// Checks what indexing relies on.
    fn check_sizes(&self) -> Result<()> {
        self.check_volumes()?;
        self.standby_policy.validate()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_affects_the_hosts_of_its_array_and_the_acceptors() {
        let [_, mut base, _] = create_volume_generations();
        for (index, array) in base.arrays.iter_mut().enumerate() {
            array.members.iter_mut().for_each(|member| member.host = format!("h{index}"));
        }
        base.arrays[1].members[0].host = "source".to_owned();
        let mut layout = base.clone();
        layout.arrays[1].members[0].host = "target".to_owned();
        let hosts = ["h0", "h1", "source", "target", "h2", "idle"];
        assert_eq!(
            hosts.map(|host| layout.affects_host(&base, host)),
            [true, true, true, true, false, false]
        );
        layout.standby_policy.grace_seconds += 1;
        assert!(layout.affects_host(&base, "h2"));
    }
}
