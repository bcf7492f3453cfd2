//! The host's benign side: it ends faults and restarts enclaves.

use std::time::Duration;

use ramvault_protocol::{PrefillKind, Role, Slot, Timestamp};

use super::{Adversary, Expiry, count_down_slots_with, list_live_nodes};
use crate::cluster::NetworkFaults;
use crate::{Cluster, NodeId};

/// A blank clone at a live member's address takes the messages for it. That fault outlasts the others by at most this.
const MAX_MISROUTING_TIME: Duration = Duration::from_secs(10);

impl Adversary {
    /// Ends the faults that have expired, and repairs the slots that are not in an outage.
    pub fn supervise(&mut self, cluster: &mut Cluster) {
        self.repeat_leaves(cluster);
        self.repeat_handovers(cluster);
        self.repeat_recovery(cluster);
        let now = cluster.get_time();
        for (_, expiry) in self.expiries.extract_if(.., |(time, _)| *time <= now) {
            match expiry {
                Expiry::Rule(rule) => {
                    cluster.trace(format_args!("end of {rule:?}"));
                    let spread = self.random.choose(&[Duration::ZERO, Duration::from_millis(5)]);
                    // A bounded share, because a long outage holds mostly repeats of the same requests.
                    let held = cluster.remove_rule(rule);
                    let probability = 200.0 / held.len().max(1) as f64;
                    for envelope in held {
                        if self.random.draw_bool(probability) {
                            cluster.send(envelope, self.random.draw_duration(spread));
                        }
                    }
                }
                Expiry::FrozenClock(node) => cluster.set_clock_frozen(node, false),
                Expiry::Outage(..) => {}
            }
        }
        for array in 0..cluster.get_array_count() {
            self.end_refused_enclaves(cluster, array);
            route_to_listed_clones(cluster, array);
            for slot in cluster.get_down_slots(array).iter().map(Slot::index) {
                let is_outage = |(_, expiry): &(_, Expiry)| matches!(*expiry, Expiry::Outage(a, s) if (a, s) == (array, slot));
                if !self.expiries.iter().any(is_outage) {
                    self.repair_slot(cluster, array, slot);
                }
            }
        }
    }

    /// Leaves one process at the slot's address that is, or can become, its member.
    fn repair_slot(&mut self, cluster: &mut Cluster, array: usize, slot: usize) {
        let routed = cluster.get_members(array)[slot];
        let listed = cluster.get_record(array).slots[slot].member.map(|member| NodeId::from_key(member.key));
        let is_overdue = self.stop_time.is_some_and(|time| time + MAX_MISROUTING_TIME <= cluster.get_time());
        match listed.filter(|&listed| cluster.is_alive(listed)) {
            Some(listed) if self.random.draw_bool(0.05) || is_overdue => {
                cluster.set_route(array, slot, listed);
                for node in list_live_nodes(cluster, array) {
                    let is_rival = node != listed && cluster.get_slot(node) == Some(Slot(slot as u8));
                    if is_rival && cluster.get_member(node).role() == Role::Blank {
                        cluster.kill(node);
                    }
                }
            }
            None if !cluster.is_alive(routed) => self.start_member(cluster, array, slot),
            None => self.report_exits(cluster, routed),
            Some(_) => {}
        }
    }

    /// Kills as many slots as parity allows, and leaves them dead until the next `stop_faults`.
    pub fn start_outage(&mut self, cluster: &mut Cluster) {
        for array in 0..cluster.get_array_count() {
            let geometry = cluster.get_geometry(array);
            for _ in 0..2 * geometry.loss_tolerance() {
                let slot = self.random.draw_index(geometry.slot_count());
                if count_down_slots_with(cluster, array, slot) > geometry.loss_tolerance() {
                    continue;
                }
                for node in list_live_nodes(cluster, array) {
                    if cluster.get_slot(node) == Some(Slot(slot as u8)) {
                        cluster.kill(node);
                    }
                }
                self.expiries.push((Timestamp::MAX, Expiry::Outage(array, slot)));
            }
        }
    }

    /// Starts a standby for each dead member of an array, but only while a live one is at its `spare_limit`, and
    /// once `advance_reads` has returned true.
    pub fn end_write_pauses(
        &mut self,
        cluster: &mut Cluster,
        mut advance_reads: impl FnMut(&mut Cluster) -> bool,
    ) {
        for array in 0..cluster.get_array_count() {
            let members = cluster.get_record(array).iter_members();
            let (live_members, dead_members): (Vec<_>, Vec<_>) = members
                .map(|(slot, member)| (slot, NodeId::from_key(member.key)))
                .partition(|&(_, node)| cluster.is_alive(node));
            let mut statuses = live_members.iter().map(|&(_, node)| cluster.get_status(node));
            if statuses.all(|status| status.spare_count < status.spare_limit) || !advance_reads(cluster) {
                continue;
            }
            let live_nodes = list_live_nodes(cluster, array);
            for (slot, _) in dead_members {
                if live_nodes.iter().any(|&node| cluster.get_slot(node) == Some(slot)) {
                    continue;
                }
                if cluster.get_oracle(array).has_exempt_sector() {
                    // No standby can prove that sector lost, so the operator declares the member dead.
                    self.start_member(cluster, array, slot.index());
                } else {
                    cluster.start_candidate(array, slot.index(), self.release, PrefillKind::Standby);
                }
            }
        }
    }

    /// From here on the network is reliable, clocks run, and only `supervise` acts.
    pub fn stop_faults(&mut self, cluster: &mut Cluster) {
        cluster.trace(format_args!("the faults stop"));
        self.stop_time.get_or_insert(cluster.get_time());
        cluster.set_network_faults(NetworkFaults::default(), 0.0);
        self.expiries.iter_mut().for_each(|(time, _)| *time = Timestamp::ZERO);
        self.supervise(cluster);
        cluster.heal();
        // A supervisor runs one process per slot, so clones that no record lists end here.
        for node in cluster.iter_nodes() {
            let (array, Some(slot)) = (cluster.get_array(node), cluster.get_slot(node)) else { continue };
            if cluster.get_member(node).role() == Role::Blank
                && cluster.get_members(array)[slot.index()] != node
            {
                cluster.kill(node);
            }
        }
    }
}

/// Gives a dead process's address to the clone that won its slot. That slot is not down, so `repair_slot` does
/// not see it, and a joiner that reaches no member at any address can never join.
fn route_to_listed_clones(cluster: &mut Cluster, array: usize) {
    let (record, routes) = (cluster.get_record(array).clone(), cluster.get_members(array));
    for (slot, member) in record.iter_members() {
        let listed = NodeId::from_key(member.key);
        if !cluster.is_alive(routes[slot.index()]) && cluster.is_alive(listed) {
            cluster.set_route(array, slot.index(), listed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::Random;
    use crate::scenario::Scenario;
    use crate::{ClusterConfig, FIRST_RELEASE, Level, MessageKind};

    #[test]
    fn a_joiner_gets_its_address_back_from_a_clone_after_the_faults_stop() {
        let mut cluster = Cluster::new(ClusterConfig::new(4, 1));
        let mut adversary =
            Adversary::new(&Scenario::draw(&mut Random::new(0), Some(Level::Array), None), &mut cluster, 0);
        adversary.stop_faults(&mut cluster);
        cluster.drop_messages(|envelope| envelope.get_kind() == MessageKind::RefillReply);
        let joiner = cluster.restart_member(0, 1);
        cluster.wait_until("it is listed", |cluster| cluster.get_status(joiner).role == Role::Refilling);
        cluster.start_member(0, 1);
        cluster.run_for(MAX_MISROUTING_TIME);
        adversary.supervise(&mut cluster);
        assert_eq!(cluster.get_members(0)[1], joiner);
    }

    /// The schedule of seed 900037602 on 8437cdd.
    #[test]
    fn a_joiner_finds_members_that_all_joined_as_clones() {
        let mut cluster = Cluster::new(ClusterConfig::new(4, 2));
        let mut adversary =
            Adversary::new(&Scenario::draw(&mut Random::new(0), Some(Level::Array), None), &mut cluster, 0);
        adversary.stop_faults(&mut cluster);
        let initial_members = cluster.get_members(0);
        for (slot, &initial_member) in initial_members.iter().enumerate().take(4) {
            cluster.kill(initial_member);
            cluster.start_clone(0, slot, FIRST_RELEASE);
            cluster.wait_until("the clone votes", |cluster| cluster.get_down_slots(0).is_empty());
        }
        initial_members[4..].iter().for_each(|&initial_member| cluster.kill(initial_member));
        adversary.supervise(&mut cluster);
        cluster.wait_until("both joiners vote", |cluster| cluster.get_down_slots(0).is_empty());
    }
}
