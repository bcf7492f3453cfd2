//! Hosts with an outdated layout start enclaves in any failure domain, also a full one.

use ramvault_protocol::{PrefillStage, RecordFormat};

use super::{Adversary, list_live_nodes};
use crate::{Cluster, NodeId};

impl Adversary {
    pub(super) fn draw_domain(&mut self, cluster: &mut Cluster, node: NodeId) {
        if self.stop_time.is_some() || !cluster.get_config().has_domains {
            return;
        }
        let (array, geometry) = (cluster.get_array(node), cluster.get_config().geometry);
        if cluster.get_record(array).format == RecordFormat::V5 {
            // The first domain stays full, because in format 5 no other enclave changes a slot's domain.
            let is_foreign =
                cluster.get_slot(node).is_some_and(|slot| slot.index() >= geometry.loss_tolerance());
            if is_foreign && self.random.draw_bool(0.2) {
                cluster.set_domain(node, 0);
                cluster.enable_join_leases(node);
                self.retired_nodes.push(node);
            }
        } else if cluster.has_all_domains(array) && self.random.draw_bool(0.7) {
            let domain_count = geometry.slot_count() / geometry.loss_tolerance() + 1;
            cluster.set_domain(node, self.random.draw_index(domain_count));
        }
    }

    /// After the faults, every host has the current layout, and ends the enclaves that their domain has no capacity for,
    /// or that got no lease.
    pub(super) fn end_refused_enclaves(&self, cluster: &mut Cluster, array: usize) {
        if self.stop_time.is_none() || !cluster.get_config().has_domains {
            return;
        }
        for node in list_live_nodes(cluster, array) {
            let is_refused = cluster.get_slot(node).map(|_| cluster.get_status(node)).is_some_and(|status| {
                // A host asks such a candidate to leave, which one that has promised a swap refuses.
                let has_promised =
                    status.prefill.is_some_and(|prefill| prefill.stage == PrefillStage::Promised);
                status.is_domain_full
                    && !has_promised
                    && (status.record.segment == cluster.get_record(array).segment
                        || !cluster.can_deliver_newest_record(array))
            });
            if is_refused || cluster.needs_join_lease(node) {
                cluster.kill(node);
            }
        }
    }
}
