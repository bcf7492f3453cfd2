//! After the faults: slots heal while some machines stay off, and then return to them.

use std::time::Duration;

use ramvault_control::{Group, SlotId};

use super::Simulation;
use super::faults::Repair;
use super::machine::parse_host;

/// Covers the wait for a drained host's reboot, and one grace period for each standby.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(200);

impl Simulation {
    pub(super) fn check_progress(&mut self) {
        let (outages, repairs): (Vec<_>, Vec<_>) = std::mem::take(&mut self.repairs)
            .into_iter()
            .partition(|(_, repair)| matches!(repair, Repair::PowerOn(_)));
        repairs.into_iter().for_each(|(_, repair)| self.run_repair(repair));
        // The machines that those have powered off.
        let outages = Vec::from_iter(outages.into_iter().chain(std::mem::take(&mut self.repairs)));
        self.publish_plan();
        self.wait_until_none("every slot that a standby can take has a voter", Self::find_unhealed_slot);
        self.coverage.add("lasting_outages", outages.len() as u64);
        outages.into_iter().for_each(|(_, repair)| self.run_repair(repair));
        self.publish_plan();
        self.wait_until_none("only the slots' own hosts run them", Self::find_misplaced_slot);
        self.wait_until_none("no member of an erased volume runs", Self::find_erased_member);
        self.check_data();
    }

    /// Restored files may have removed every copy of the newest plan. The other hosts must fetch it.
    fn publish_plan(&mut self) {
        if let Some(index) = self.machines.iter().position(|machine| machine.daemon.is_some()) {
            self.apply_plan(index, &self.get_plan());
        }
    }

    fn wait_until_none(&mut self, description: &str, find_pending: fn(&Self) -> Option<SlotId>) {
        let deadline = self.cluster.get_time() + PROGRESS_TIMEOUT;
        while let Some(id) = find_pending(self) {
            if self.cluster.get_time() >= deadline {
                for (index, machine) in self.machines.iter().enumerate() {
                    let activities = self.list_activities(index, &Default::default());
                    self.cluster
                        .trace(format_args!("h{index} in domain {} runs {activities:?}", machine.domain));
                }
                panic!("progress: {id} waited {PROGRESS_TIMEOUT:?} without faults until {description}");
            }
            self.run_round();
        }
    }

    fn find_unhealed_slot(&self) -> Option<SlotId> {
        let plan = self.get_plan();
        let find_in_group = |group: &Group| {
            let mut slots = group.iter_slots().map(|(id, _)| id);
            slots.find(|&id| self.find_online_voter(id).is_none() && self.has_usable_standby(group, id))
        };
        plan.groups.iter().find_map(find_in_group)
    }

    /// Returns whether the controllers hear most slots, and a live machine has capacity for `id` at a standby.
    fn has_usable_standby(&self, group: &Group, id: SlotId) -> bool {
        let is_reported = |other: &SlotId| {
            let hosts = [&group.slots[usize::from(other.slot)]].into_iter().chain(&group.standbys);
            hosts
                .into_iter()
                .any(|location| self.machines[parse_host(&location.host)].members.contains_key(other))
        };
        let has_quorum = 2 * self.iter_array_slots(id.array).filter(is_reported).count() > group.slots.len();
        has_quorum
            && group.standbys.iter().any(|standby| {
                let (machine, port) = (&self.machines[parse_host(&standby.host)], standby.address.port());
                let is_refused = machine
                    .members
                    .get(&id)
                    .is_some_and(|member| self.cluster.get_status(member.node).is_domain_full);
                !machine.is_off
                    && group.may_serve(standby, id)
                    && !is_refused
                    && machine
                        .members
                        .iter()
                        .all(|(other, member)| member.port != port || other.slot == id.slot)
                    && machine.has_capacity(port)
            })
    }

    /// Returns whether full domains refuse as many slots as the array can lose. No member may then hand over, which
    /// alone would free a domain, so an operator must move one of those slots.
    fn is_deadlocked(&self, array: usize) -> bool {
        let is_refused = |id: &SlotId| {
            let mut members = self.machines.iter().filter_map(|machine| machine.members.get(id)).peekable();
            members.peek().is_some()
                && members.all(|member| self.cluster.get_status(member.node).is_domain_full)
        };
        self.iter_array_slots(array).filter(is_refused).count()
            >= self.cluster.get_geometry(array).loss_tolerance()
    }

    fn find_misplaced_slot(&self) -> Option<SlotId> {
        let plan = self.get_plan();
        let mut slots =
            plan.groups.iter().flat_map(Group::iter_slots).filter(|(id, _)| !self.is_deadlocked(id.array));
        let slot = slots.find(|&(id, location)| {
            let members = self
                .machines
                .iter()
                .enumerate()
                .filter_map(|(index, machine)| Some((index, machine.members.get(&id)?)));
            let expected = (parse_host(&location.host), location.address.port(), self.find_online_voter(id));
            members.map(|(index, member)| (index, member.port, Some(member.node))).ne([expected])
        });
        slot.map(|(id, _)| id)
    }
}
