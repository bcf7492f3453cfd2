//! Candidates: the host starts successors and standbys, ends some early, and asks incumbents to hand over.

use ramvault_protocol::{PrefillKind, PrefillStage};

use super::{Adversary, Expiry, list_live_nodes};
use crate::{Cluster, NodeId};

/// More than a voter accepts. A waiting standby asks for ever, and a hundred would use up a run's steps.
const MAX_CANDIDATE_COUNT: usize = 24;

impl Adversary {
    /// The slot does not count as down, because no swap may cost redundancy.
    pub(super) fn start_candidate(
        &mut self,
        cluster: &mut Cluster,
        array: usize,
        slot: usize,
        kind: PrefillKind,
    ) {
        self.candidates.retain(|&candidate| cluster.get_prefill_status(candidate).is_some());
        if self.candidates.len() >= MAX_CANDIDATE_COUNT {
            return;
        }
        let candidate = cluster.start_candidate(array, slot, self.release, kind);
        self.draw_domain(cluster, candidate);
        if let Some(range_count) = self.random.choose(&[None, None, None, Some(0), Some(1)]) {
            cluster.limit_refill(candidate, range_count);
        }
        self.candidates.push(candidate);
    }

    /// Gives each of up to `loss_tolerance` slots a standby, and cuts its member off or kills it.
    pub(super) fn start_standbys(&mut self, cluster: &mut Cluster, array: usize) {
        let geometry = cluster.get_geometry(array);
        for _ in 0..self.random.draw_in_range(1..=geometry.loss_tolerance()) {
            // Mostly the same slots, because no standby can fill without a read quorum.
            let slot_count =
                if self.random.draw_bool(0.9) { geometry.loss_tolerance() } else { geometry.slot_count() };
            let slot = self.random.draw_index(slot_count);
            let Some(member) = cluster.get_record(array).slots[slot].member else { continue };
            let member = NodeId::from_key(member.key);
            let kind =
                self.random.choose(&[PrefillKind::Standby, PrefillKind::Standby, PrefillKind::Successor]);
            self.start_candidate(cluster, array, slot, kind);
            match self.random.draw_index(4) {
                0 if self.may_take_down(cluster, array, slot) => {
                    cluster.kill(member);
                    self.schedule_expiry(cluster, Expiry::Outage(array, slot));
                }
                1 => self.block_messages(cluster, vec![member], list_live_nodes(cluster, array), u64::MAX),
                _ => {
                    let rule = cluster.isolate(&[member]);
                    self.schedule_expiry(cluster, Expiry::Rule(rule));
                }
            }
        }
    }

    pub(super) fn end_candidate(&mut self, cluster: &mut Cluster) {
        self.candidates.retain(|&candidate| cluster.get_prefill_status(candidate).is_some());
        let Some(candidate) = self.random.try_choose(&self.candidates) else { return };
        let (array, slot) = (cluster.get_array(candidate), get_slot_index(cluster, candidate));
        if self.random.draw_bool(0.5) {
            cluster.request_cancellation(candidate);
        } else if self.may_take_down(cluster, array, slot) {
            cluster.kill(candidate);
        }
    }

    pub(super) fn list_filled_slots(&self, cluster: &Cluster, array: usize) -> Vec<usize> {
        let has_shards = |&&candidate: &&NodeId| {
            cluster.get_array(candidate) == array
                && cluster
                    .get_prefill_status(candidate)
                    .is_some_and(|status| status.stage > PrefillStage::Waiting)
        };
        self.candidates
            .iter()
            .filter(has_shards)
            .map(|&candidate| get_slot_index(cluster, candidate))
            .collect()
    }

    fn iter_successors(&self, cluster: &Cluster) -> impl Iterator<Item = NodeId> {
        self.candidates.iter().copied().filter(|&candidate| {
            cluster.get_prefill_status(candidate).is_some_and(|status| status.kind == PrefillKind::Successor)
        })
    }

    pub(super) fn repeat_handovers(&mut self, cluster: &mut Cluster) {
        for successor in Vec::from_iter(self.iter_successors(cluster)) {
            let array = cluster.get_array(successor);
            let record = cluster.get_record(array);
            if let Some(incumbent) = record.slots[get_slot_index(cluster, successor)].member {
                let max_margin = cluster.get_geometry(array).loss_tolerance() - 1;
                let margin = self.random.choose(&[0, 0, max_margin as u8]);
                cluster.request_handover(NodeId::from_key(incumbent.key), margin);
            }
        }
    }
}

fn get_slot_index(cluster: &Cluster, candidate: NodeId) -> usize {
    cluster.get_slot(candidate).expect("a candidate is an enclave").index()
}
