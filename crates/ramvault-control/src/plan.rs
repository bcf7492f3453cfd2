//! The part of the operator's layout that healing needs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use ramvault_protocol::{Slot, SlotSet};
use serde::{Deserialize, Serialize};

pub const CONTROLLER_COUNT: usize = 5;
/// With the backup controllers. It bounds the connection attempts of a host that is cut off.
pub const MAX_CONTROLLER_COUNT: usize = 6 * CONTROLLER_COUNT;
/// A death is noticed at most this fraction of the grace period late, within `ROUND_INTERVALS`.
const ROUNDS_PER_GRACE_PERIOD: u32 = 30;
const ROUND_INTERVALS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));

/// Home arrays are numbered from 0. The cache array is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SlotId {
    pub array: usize,
    pub slot: u8,
}

impl fmt::Display for SlotId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "array {} slot {}", self.array, self.slot)
    }
}

/// Where one enclave runs, or may run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub host: String,
    /// The advertised address.
    pub address: SocketAddr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArrayPlan {
    /// Unique among the arrays of every volume of the plan.
    pub index: usize,
    /// The array has the first `slot_count` of its group's slots.
    pub slot_count: usize,
    /// The members from which a candidate can fill.
    pub read_quorum: usize,
}

impl ArrayPlan {
    pub fn iter_slots(self) -> impl Iterator<Item = SlotId> + Clone {
        (0..=u8::MAX).take(self.slot_count).map(move |slot| SlotId { array: self.index, slot })
    }
}

/// Arrays, of any volumes, whose members share one enclave per slot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Group {
    pub arrays: Vec<ArrayPlan>,
    pub slots: Vec<Location>,
    /// In the order of their use. Each serves one slot at a time, in any of `arrays`.
    pub standbys: Vec<Location>,
    /// By the address of each domain-local standby, the slots of its failure domain. That domain has no capacity for
    /// another slot.
    pub domain_slots: BTreeMap<SocketAddr, SlotSet>,
}

impl Group {
    pub fn iter_slots(&self) -> impl Iterator<Item = (SlotId, &Location)> {
        self.arrays.iter().flat_map(|array| array.iter_slots().zip(&self.slots))
    }

    /// Returns `None` unless the group has `id`.
    pub fn find_location(&self, id: SlotId) -> Option<&Location> {
        let array = self.arrays.iter().find(|array| array.index == id.array)?;
        self.slots.get(usize::from(id.slot)).filter(|_| usize::from(id.slot) < array.slot_count)
    }

    /// Returns whether the group has `id`, and `standby` may take it.
    pub fn may_serve(&self, standby: &Location, id: SlotId) -> bool {
        self.find_location(id).is_some_and(|slot| slot.host != standby.host)
            && self.domain_slots.get(&standby.address).is_none_or(|slots| slots.contains(Slot(id.slot)))
    }

    /// Some hosts appear repeatedly.
    pub fn iter_hosts(&self) -> impl Iterator<Item = &str> {
        self.slots.iter().chain(&self.standbys).map(|location| location.host.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    pub generation: u64,
    /// How long a slot is down before a standby starts to fill.
    pub grace_period: Duration,
    pub groups: Vec<Group>,
    /// The result of [`select_controllers`].
    pub controllers: Vec<String>,
}

impl Plan {
    /// Returns the time between two reports of a host, and between two decisions of a controller.
    pub fn get_round_interval(&self) -> Duration {
        (self.grace_period / ROUNDS_PER_GRACE_PERIOD).clamp(ROUND_INTERVALS.0, ROUND_INTERVALS.1)
    }

    /// Returns `controllers`, and then the backup controllers: the hosts of each group's first slot, second slot and so on.
    pub(crate) fn rank_controllers(&self) -> Vec<String> {
        let slot_count =
            self.groups.iter().map(|group| group.slots.len()).max().filter(|_| !self.controllers.is_empty());
        let slots = (0..slot_count.unwrap_or(0))
            .flat_map(|slot| self.groups.iter().filter_map(move |group| group.slots.get(slot)));
        let mut seen_hosts = BTreeSet::new();
        let hosts = self.controllers.iter().chain(slots.map(|slot| &slot.host));
        hosts.filter(|&host| seen_hosts.insert(host)).take(MAX_CONTROLLER_COUNT).cloned().collect()
    }
}

/// Returns up to five of the hosts with slots in `groups`, spread evenly over the failure domains, or none if no group
/// has a standby. It omits a host for which `find_domain` returns `None`.
pub fn select_controllers<'a>(
    groups: &[Group],
    find_domain: impl Fn(&str) -> Option<&'a str>,
) -> Vec<String> {
    if groups.iter().all(|group| group.standbys.is_empty()) {
        return Vec::new();
    }
    let hosts = BTreeSet::from_iter(groups.iter().flat_map(|group| &group.slots).map(|slot| &slot.host));
    let mut counts = BTreeMap::new();
    let ranked = BTreeSet::from_iter(hosts.into_iter().filter_map(|host| {
        let count = counts.entry(find_domain(host)?).and_modify(|count| *count += 1).or_insert(0);
        Some((*count, host))
    }));
    ranked.into_iter().take(CONTROLLER_COUNT).map(|(_, host)| host.clone()).collect()
}
