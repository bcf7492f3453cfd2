//! Guards the members on hosts of release 0.1.0, which end a member as soon as a layout changes its slot.

use anyhow::{Result, ensure};

use super::is_legacy_host;
use crate::cluster::replace::has_no_member;
use crate::{Cluster, ClusterStatus, Layout, MemberState, SlotStatus};

impl Cluster {
    /// Fails unless each array now has its margin without the members that such hosts would end for `layout`.
    /// Call it just before any host gets `layout`. `known_status` only tells whether there are such hosts.
    pub(super) fn check_legacy_hosts(&self, layout: &Layout, known_status: &ClusterStatus) -> Result<()> {
        let is_legacy = |name: &str| is_legacy_host(known_status, name);
        if !known_status.hosts.iter().any(|host| is_legacy(&host.name)) {
            return Ok(());
        }
        let status = self.get_status();
        for (index, array) in status.arrays.iter().enumerate() {
            let is_ended = |member: &&SlotStatus| {
                let planned = layout.get_member(member.get_id());
                let is_changed = (&member.host, member.address, member.release)
                    != (&planned.host, planned.address, planned.certificate.release);
                let may_vote =
                    !has_no_member(&status, member) && member.report.state != MemberState::Refilling;
                let ends_member = |host: &str| {
                    is_legacy(host)
                        && if host == member.host { is_changed && may_vote } else { host != planned.host }
                };
                array.slot_hosts.list_slots(ends_member).contains(&member.slot)
            };
            let ended: Vec<_> = array.members.iter().filter(is_ended).collect();
            let tolerance =
                array.loss_tolerance - ended.iter().filter(|member| member.is_healthy()).count() as i32;
            for id in ended.into_iter().map(SlotStatus::get_id) {
                let margin = layout.get_leave_margin(id);
                ensure!(
                    tolerance >= margin.into(),
                    "layout generation {} makes a host of release 0.1.0 end {id}, and array {index} lacks the margin of \
                     {margin}. Run the command again when the array is healthy, or delete layout.json to continue \
                     from the hosts' layout",
                    layout.generation
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
