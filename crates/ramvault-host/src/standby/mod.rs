//! Standbys: addresses on other hosts at which a slot runs while its own host is dead (`journal/standby-hosts.md`).
//!
//! The layout reserves each standby like one more member of its array, and any one slot of that array may use it.
//! So every combination of them is within the limits of domains, memory and ports, and healing needs no new layout.

mod current_record;
mod stalled_fills;
mod stalled_members;
mod watch;

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
pub(crate) use current_record::find_current_occupancy;
use ramvault_protocol::MemoryPlan;
use serde::{Deserialize, Serialize};
pub(crate) use stalled_fills::{FillProgress, StalledFills};
pub(crate) use stalled_members::{StallReport, StalledMembers};
pub(crate) use watch::{Activation, ActivationState, Activations, Round, Watch};

use crate::{ArrayLayout, Layout, SlotId};

/// A host that was drained may be silent for this many grace periods, so that its machine can reboot.
const REBOOT_GRACE_PERIOD_COUNT: u32 = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyLayout {
    pub host: String,
    /// The advertised address.
    pub address: SocketAddr,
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
    /// Three hosts that die at once can take three members and three standbys of an array.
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

    fn get_reboot_timeout(&self) -> Duration {
        self.get_grace_period() * REBOOT_GRACE_PERIOD_COUNT
    }
}

/// What a host runs. Unlike a status report, it wakes no member.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub is_drained: bool,
    pub slots: Vec<SlotActivity>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SlotActivity {
    pub id: SlotId,
    pub port: u16,
    pub stage: Stage,
    /// Set while an enclave of the slot is unresponsive: the stage without it, and without a successor that could
    /// not get its port. Healing goes by this. Only `stage` shows whether a member may still exist.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub responsive_stage: Option<Stage>,
    /// The occupancy, if the enclave has reported that it is a member.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub join_segment: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stall_report: Option<StallReport>,
    /// Set while the slot's enclave lacks ranges.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fill_progress: Option<FillProgress>,
    /// That of the enclave's record.
    #[serde(default)]
    pub min_release: ramvault_protocol::Release,
}

/// How far a slot's enclave has come, by its last status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// No enclave can start, or one that is no member reaches too few members to fill.
    Stalled,
    /// Also while the slot waits for its turn to start.
    Filling,
    /// Filled, and waits for the member of its slot to leave or fall silent.
    Ready,
    Refilling,
    Voter,
}

impl Stage {
    /// Returns whether a record lists the enclave.
    pub fn is_member(self) -> bool {
        self >= Self::Refilling
    }
}

impl Heartbeat {
    pub fn exclude_unresponsive_enclaves(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.stage = slot.responsive_stage.unwrap_or(slot.stage));
    }

    pub fn find_slot(&self, id: SlotId) -> Option<&SlotActivity> {
        self.slots.iter().find(|slot| slot.id == id)
    }
}

impl ArrayLayout {
    /// Returns the hosts that may run an enclave of this array, some of them repeatedly.
    pub(crate) fn iter_hosts(&self) -> impl Iterator<Item = &str> {
        let standby_hosts = self.standbys.iter().map(|standby| standby.host.as_str());
        self.members.iter().map(|member| member.host.as_str()).chain(standby_hosts)
    }
}

impl Layout {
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
