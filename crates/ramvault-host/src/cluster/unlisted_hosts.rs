//! Members on hosts that the operator's `hosts.toml` does not list.
//!
//! Such a host may be in any failure domain, or be a listed machine under its previous name. So nothing is placed
//! beside its members, and no machine is called safe to reboot.

use anyhow::{Result, ensure};

use super::standbys::has_missing_member;
use super::{Cluster, is_reachable};
use crate::status::Presence;
use crate::{ClusterStatus, Layout, SlotId};

impl Cluster {
    /// Fails unless `hosts.toml` lists every host on which a member may vote.
    pub fn check_member_hosts(&self, status: &ClusterStatus) -> Result<()> {
        status.check_releases()?;
        let layout = self.get_layout();
        self.check_standby_hosts(&layout, status)?;
        (0..layout.arrays.len()).try_for_each(|array| self.check_array_hosts(&layout, &layout, status, array))
    }

    /// Like [`Self::check_member_hosts`], for the arrays of which `layout` places a member or standby anew.
    /// Such a layout is also refused while two failure domains share a machine.
    pub(super) fn check_placement_hosts(
        &self,
        base: &Layout,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> Result<()> {
        self.check_standby_hosts(base, status)?;
        let mut has_placement = false;
        for (index, (old, new)) in base.arrays.iter().zip(&layout.arrays).enumerate() {
            if old.members.iter().zip(&new.members).any(|(old, new)| old.host != new.host)
                || new.standbys.iter().any(|standby| !old.standbys.contains(standby))
            {
                self.check_array_hosts(base, layout, status, index)?;
                has_placement = true;
            }
        }
        if has_placement { status.check_machines() } else { Ok(()) }
    }

    pub(super) fn check_standby_hosts(&self, layout: &Layout, status: &ClusterStatus) -> Result<()> {
        for (array, standby) in layout.iter_standbys() {
            ensure!(
                self.deployment().get_host(&standby.host).is_ok()
                    || !has_missing_member(&status.arrays[array]),
                "a member of array {array} may run on a standby of host {}, but hosts.toml does not list that host; \
                 list it until every member answers",
                standby.host
            );
        }
        Ok(())
    }

    /// `status` describes `base`. A host from which `layout` takes all slots needs no entry, as in `move --dead`.
    fn check_array_hosts(
        &self,
        base: &Layout,
        layout: &Layout,
        status: &ClusterStatus,
        array: usize,
    ) -> Result<()> {
        for (slot, member) in (0..).zip(&layout.arrays[array].members) {
            let id = SlotId { array, slot };
            ensure!(
                self.deployment().get_host(&member.host).is_ok(),
                "{id} belongs to host {}, which hosts.toml does not list; list it under that name",
                member.host
            );
            ensure!(
                !has_unreported_incumbent(base, status, id),
                "{id} still votes on the host that it was moved from, which does not report it; list that host in \
                 hosts.toml under the name that it had, and start its daemon"
            );
        }
        Ok(())
    }
}

/// The layout does not name the host that a slot was moved from, so only its peers' sessions show that member.
fn has_unreported_incumbent(layout: &Layout, status: &ClusterStatus, id: SlotId) -> bool {
    let (array, planned) = (&status.arrays[id.array], layout.get_member(id));
    let member = &array.members[usize::from(id.slot)];
    let reported = array.slot_hosts.clone().filter_entries(|_, _, presence| presence != Presence::Unknown);
    array.lists_abandoned_member(id.slot, planned)
        && is_reachable(status, &planned.host)
        && (member.pid.is_none() || member.report.is_blank)
        && !reported.list_slots(|host| host != planned.host).contains(&id.slot)
        && array.members.iter().any(|peer| peer.report.connected_members.contains(&id.slot))
}
