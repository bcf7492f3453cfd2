//! More losses than `loss_tolerance`, real or pretended, and the operator who recovers from them.

use std::collections::BTreeMap;
use std::time::Duration;

use ramvault_protocol::{PrefillKind, PrefillStage, RecoverOrder, Role, Timestamp};

use super::{Adversary, Expiry, list_live_nodes};
use crate::cluster::RuleAction;
use crate::{Cluster, FaultLimit, NodeId};

/// How often `ramvault recover` repeats its order.
const ORDER_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum LossKind {
    /// The host sees the member exit.
    Crash,
    /// The operator declares the member dead, so its replacement is a joiner.
    DeclaredDeath,
    /// The host knows nothing of the member, so its replacement is a standby.
    Reboot,
    /// The host claims a crash, and keeps the member running behind a partition.
    Hiding,
}

#[derive(Default)]
pub(super) struct Losses {
    /// Any other dead member has crashed.
    members: BTreeMap<NodeId, LossKind>,
    /// The enclaves that rebooted hosts have started.
    standbys: Vec<NodeId>,
    /// Every order so far, with its array.
    orders: Vec<(usize, RecoverOrder)>,
    next_order_time: Timestamp,
}

impl Losses {
    /// Returns `None` for a live member that the host does not hide.
    fn get_kind(&self, cluster: &Cluster, member: NodeId) -> Option<LossKind> {
        let kind = self.members.get(&member).copied();
        kind.or((!cluster.is_alive(member)).then_some(LossKind::Crash))
    }

    fn is_exit_claimed(&self, cluster: &Cluster, member: NodeId) -> bool {
        matches!(self.get_kind(cluster, member), Some(LossKind::Crash | LossKind::Hiding))
    }
}

impl Adversary {
    /// Takes slots of `array` until more than `loss_tolerance` are missing.
    pub(super) fn lose_members(&mut self, cluster: &mut Cluster, array: usize) {
        use LossKind::*;
        let geometry = cluster.get_geometry(array);
        let max_count = match self.fault_limit {
            FaultLimit::Parity => return,
            FaultLimit::Majority => geometry.slot_count() - cluster.get_oracle(array).get_min_voter_count(),
            FaultLimit::Unlimited => geometry.blocking_quorum(),
        };
        let loss_count = self.random.draw_in_range(max_count.min(geometry.loss_tolerance() + 1)..=max_count);
        let kinds: [&[LossKind]; 6] = [
            &[Crash],
            &[Crash],
            &[Reboot],
            &[Hiding],
            &[Crash, Reboot, DeclaredDeath],
            &[Crash, Reboot, Hiding],
        ];
        let (kinds, outage_probability) = (self.random.choose(&kinds), self.random.choose(&[0.0, 0.5]));
        let (mut slots, mut hidden_nodes) = (Vec::from_iter(0..geometry.slot_count()), Vec::new());
        // Often first the slots whose candidate has shards, which a majority seal lists.
        let mut filled_slots = self.list_filled_slots(cluster, array);
        filled_slots.retain(|_| self.random.draw_bool(0.7));
        while !slots.is_empty() {
            let index = filled_slots.pop().and_then(|slot| slots.iter().position(|&other| other == slot));
            let slot = slots.swap_remove(index.unwrap_or_else(|| self.random.draw_index(slots.len())));
            let member =
                cluster.get_record(array).slots[slot].member.map(|member| NodeId::from_key(member.key));
            let is_allowed = count_missing_slots_with(cluster, array, slot) <= loss_count;
            let Some(member) = member.filter(|&member| is_allowed && cluster.is_alive(member)) else {
                continue;
            };
            let kind = self.random.choose(kinds);
            cluster.trace(format_args!("{kind:?} of {member:?}"));
            self.losses.members.insert(member, kind);
            if kind == Hiding {
                hidden_nodes.push(member);
                self.start_member(cluster, array, slot);
                continue;
            }
            cluster.kill(member);
            if self.random.draw_bool(outage_probability) {
                self.schedule_expiry(cluster, Expiry::Outage(array, slot));
            }
        }
        if !hidden_nodes.is_empty() {
            self.hide_members(cluster, array, hidden_nodes);
        }
    }

    /// Leaves `members` at their addresses for each other and for some of the writers.
    fn hide_members(&mut self, cluster: &mut Cluster, array: usize, members: Vec<NodeId>) {
        self.coverage.add("hidden_members", members.len() as u64);
        let mut nodes = list_live_nodes(cluster, array);
        nodes.retain(|&node| cluster.get_slot(node).is_none() && self.random.draw_bool(0.7));
        nodes.extend(&members);
        for member in members {
            let slot = cluster.get_slot(member).expect("it is a member").index();
            nodes.iter().for_each(|&sender| cluster.set_sender_route(sender, slot, member));
        }
        let action = self.random.choose(&[RuleAction::Hold, RuleAction::Drop]);
        cluster.trace(format_args!("{action:?} between {nodes:?} and the others"));
        let rule =
            cluster.add_rule(action, move |sent| nodes.contains(&sent.from) != nodes.contains(&sent.to));
        if self.random.draw_bool(0.3) {
            self.expiries.push((Timestamp::MAX, Expiry::Rule(rule)));
        } else {
            self.schedule_expiry(cluster, Expiry::Rule(rule));
        }
    }

    /// Tells the new enclave `node` what its host knows of the slot's member.
    pub(super) fn assign_member(&mut self, cluster: &mut Cluster, node: NodeId, slot: usize) {
        let member = cluster.get_record(cluster.get_array(node)).slots[slot].member;
        let kind = member.and_then(|member| self.losses.get_kind(cluster, NodeId::from_key(member.key)));
        if kind == Some(LossKind::Reboot) {
            self.coverage.add("standbys_after_reboots", 1);
            self.losses.standbys.push(node);
        }
        self.report_exits(cluster, node);
    }

    /// Tells an unlisted enclave which members of its slot have exited, or were declared dead.
    pub(super) fn report_exits(&self, cluster: &mut Cluster, node: NodeId) {
        if !cluster.is_alive(node)
            || self.retired_nodes.contains(&node)
            || !matches!(cluster.get_member(node).role(), Role::Blank | Role::Prefilling)
        {
            return;
        }
        let get_position = |node| (cluster.get_array(node), cluster.get_slot(node));
        let mut members = Vec::from_iter(cluster.iter_nodes().filter(|&other| {
            get_position(other) == get_position(node)
                && self.losses.get_kind(cluster, other).is_some_and(|kind| kind != LossKind::Reboot)
        }));
        if self.losses.standbys.contains(&node) {
            // Each call restarts the standby's wait for its swap.
            if cluster.get_member(node).may_have_live_incumbent() {
                cluster.set_dead_members(node, &members, PrefillKind::Standby);
            }
            if cluster.get_prefill_status(node).is_some_and(|status| status.stage == PrefillStage::Filling)
                && !cluster.get_member(node).may_have_live_incumbent()
            {
                // It may wait for the dead member's shards, so the host starts a joiner instead.
                cluster.request_cancellation(node);
            }
        }
        members.retain(|&member| self.losses.is_exit_claimed(cluster, member));
        cluster.set_exited_members(node, &members);
    }

    /// Orders the removal of the dead and the hidden members. Only some members may get the order.
    pub(super) fn start_recovery(&mut self, cluster: &mut Cluster) {
        for array in 0..cluster.get_array_count() {
            let missing_slots = cluster.get_oracle(array).get_missing_slots();
            let members =
                cluster.get_record(array).iter_members().filter(|&(slot, _)| missing_slots.contains(slot));
            let mut members = Vec::from_iter(members.map(|(_, member)| NodeId::from_key(member.key)));
            members.retain(|&member| {
                self.losses.get_kind(cluster, member).is_some() && self.random.draw_bool(0.95)
            });
            if !members.is_empty() {
                self.losses.orders.push((array, cluster.create_recover_order(array, &members)));
                self.send_order(cluster, self.losses.orders.len() - 1);
            }
        }
    }

    pub(super) fn replay_order(&mut self, cluster: &mut Cluster) {
        if !self.losses.orders.is_empty() {
            let index = self.random.draw_index(self.losses.orders.len());
            self.send_order(cluster, index);
        }
    }

    fn send_order(&mut self, cluster: &mut Cluster, index: usize) {
        let ((array, order), probability) = (&self.losses.orders[index], self.random.choose(&[0.2, 1.0]));
        for node in list_live_nodes(cluster, *array) {
            if cluster.get_slot(node).is_some() && self.random.draw_bool(probability) {
                let is_accepted = cluster.request_recovery(node, order).is_ok();
                self.coverage.add(if is_accepted { "accepted_orders" } else { "refused_orders" }, 1);
            }
        }
    }

    /// After the faults, the operator recovers each array that must not do that by itself.
    pub(super) fn repeat_recovery(&mut self, cluster: &mut Cluster) {
        if self.stop_time.is_none() || cluster.get_time() < self.losses.next_order_time {
            return;
        }
        self.losses.next_order_time = cluster.get_time() + ORDER_INTERVAL;
        for array in 0..cluster.get_array_count() {
            let members = cluster
                .get_visible_record(array)
                .iter_members()
                .map(|(_, member)| NodeId::from_key(member.key));
            let mut dead_members = Vec::from_iter(members.filter(|&member| !cluster.is_alive(member)));
            let needs_order = dead_members.iter().any(|&member| {
                cluster.get_geometry(array).has_spares() || !self.losses.is_exit_claimed(cluster, member)
            });
            let oracle = cluster.get_oracle(array);
            if oracle.is_lost() || (!oracle.lacks_read_quorum() && oracle.may_have_lost_any()) {
                // A standby neither shows that an array is lost, nor can it prove that a sector is.
                dead_members.retain(|&member| !self.losses.is_exit_claimed(cluster, member));
                self.losses
                    .members
                    .extend(dead_members.iter().map(|&member| (member, LossKind::DeclaredDeath)));
            } else if needs_order && oracle.lacks_read_quorum() {
                cluster.order_recovery(array, &dead_members);
            }
        }
    }
}

pub(super) fn count_missing_slots_with(cluster: &Cluster, array: usize, slot: usize) -> usize {
    let missing_slots = cluster.get_oracle(array).get_missing_slots();
    missing_slots.iter().filter(|other| other.index() != slot).count() + 1
}
