//! The margin: how many further losses an array must survive while members are out for planned work.

use anyhow::{Result, ensure};

use super::Cluster;
use crate::{ClusterStatus, Layout, SlotHosts, SlotId};

/// Returns where the slots other than `absent_slots` vote or may vote, with `layout` as the next generation.
fn locate_remaining_slots(
    layout: &Layout,
    status: &ClusterStatus,
    array: usize,
    absent_slots: &[u8],
) -> SlotHosts {
    let slot_hosts = status.arrays[array].slot_hosts.with_layout(&layout.arrays[array]);
    slot_hosts.filter_entries(|slot, _, _| !absent_slots.contains(&slot))
}

/// Returns the most slots, other than `id`, that one failure domain has.
fn get_domain_margin(layout: &Layout, status: &ClusterStatus, id: SlotId) -> u8 {
    status.find_largest_domain(&locate_remaining_slots(layout, status, id.array, &[id.slot])).1
}

/// Returns the margin for a slot that is empty or given up. Should its member vote after all, it must still be
/// able to leave a healthy array, or the layout would never take effect.
pub(super) fn get_attainable_margin(
    layout: &Layout,
    status: &ClusterStatus,
    id: SlotId,
    explicit: Option<u8>,
) -> u8 {
    let margin = explicit.unwrap_or_else(|| get_domain_margin(layout, status, id));
    margin.min(layout.arrays[id.array].get_max_leave_margin())
}

impl Cluster {
    /// Returns whether the arrays survive a failure domain only with all their members, as in three zones.
    pub fn is_zonal(&self) -> bool {
        self.get_layout().is_zonal() && !self.deployment().local
    }

    /// Returns the failure domain with the most slots of `array` on other hosts than `names`, and their count. A local
    /// cluster has none, because its only domain can never be lost.
    pub fn find_largest_remaining_domain(
        &self,
        status: &ClusterStatus,
        array: usize,
        names: &[&str],
    ) -> Option<(String, u8)> {
        let remaining =
            status.arrays[array].slot_hosts.clone().filter_entries(|_, host, _| !names.contains(&host));
        (!self.deployment().local).then(|| status.find_largest_domain(&remaining))
    }

    /// Returns the `leave_margin` for replacing the member of `id`, or refuses as [`Self::plan_margin`] does.
    ///
    /// A zonal array survives a domain only with all its members. By default, its voter therefore gets a margin with
    /// which it cannot vacate its slot. It can still hand over to a filled successor, which takes no voter away.
    pub(super) fn plan_leave_margin(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        id: SlotId,
        explicit: Option<u8>,
    ) -> Result<u8> {
        let is_handover = explicit.is_none() && layout.is_zonal() && status.get_member(id).is_voter();
        match is_handover && !self.deployment().local {
            true => Ok(get_domain_margin(layout, status, id)),
            false => self.plan_margin(layout, status, id.array, &[id.slot], explicit),
        }
    }

    /// Returns the margin for taking `slots` out of `array`, or refuses if even a healthy array lacks it.
    pub(super) fn plan_margin(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        array: usize,
        slots: &[u8],
        explicit: Option<u8>,
    ) -> Result<u8> {
        let remaining = locate_remaining_slots(layout, status, array, slots);
        self.check_margin(layout, status, array, slots.len(), &remaining, explicit)
    }

    /// Like [`Self::plan_margin`], for all slots of a host. One that may also vote elsewhere counts there too.
    pub(super) fn plan_drain_margin(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        array: usize,
        host_name: &str,
        explicit: Option<u8>,
    ) -> Result<u8> {
        let slot_hosts = &status.arrays[array].slot_hosts;
        let remaining = slot_hosts.clone().filter_entries(|_, host, _| host != host_name);
        match slot_hosts.list_slots(|host| host == host_name).len() {
            0 => Ok(layout.arrays[array].get_max_leave_margin()),
            absent_count => self.check_margin(layout, status, array, absent_count, &remaining, explicit),
        }
    }

    fn check_margin(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        array: usize,
        absent_count: usize,
        remaining: &SlotHosts,
        explicit: Option<u8>,
    ) -> Result<u8> {
        let geometry = layout.arrays[array].genesis.geometry;
        let (member_count, read_quorum) = (geometry.slot_count(), geometry.read_quorum());
        let remaining_count = member_count - absent_count;
        let situation = format!(
            "array {array} would have {remaining_count} of {member_count} members and needs {read_quorum}"
        );
        ensure!(remaining_count >= read_quorum, "{situation}, so it would lose its data");
        let max_margin = (remaining_count - read_quorum) as u8;
        let (margin, reason) = match explicit {
            Some(margin) => (margin, format!("{margin} more, as --margin demands")),
            // Its only failure domain can never be lost.
            None if self.deployment().local => return Ok(max_margin),
            None => {
                // The domain of a host that `hosts.toml` does not list is unknown.
                for location in status.charge_domains(remaining) {
                    self.deployment().get_host(&location.host)?;
                }
                let (domain, count) = status.find_largest_domain(remaining);
                (count, format!("the {count} in failure domain {domain}"))
            }
        };
        ensure!(
            margin <= max_margin,
            "{situation}, so it could lose {max_margin} more, but not {reason}; pass --margin {max_margin} to accept that risk"
        );
        Ok(margin)
    }
}
