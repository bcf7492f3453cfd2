//! Signers that start as standbys, and the rule that they fence no signer that has its sessions.

use ramvault_protocol::Epoch;
use ramvault_protocol::volume::{VolumeConfig, VolumeLayout, VolumeState};

use super::VolumeWorkload;
use super::signer::Signer;
use crate::{Cluster, NodeId};

impl Signer {
    pub fn start_standby(cluster: &mut Cluster, layout: &VolumeLayout, config: &VolumeConfig) -> Self {
        let volume = VolumeState::new_standby(layout.clone(), config.clone(), cluster.get_time());
        Self { volume, is_standby: true, ..Self::start(cluster, layout, config) }
    }

    /// Call when a standby asks for `epoch` on the cache array, whose index is `cache`.
    pub fn check_takeover(cluster: &Cluster, cache: usize, epoch: Epoch) {
        // The members refuse the request if the owner has another epoch.
        let owner = cluster.get_record(cache).owner.filter(|owner| owner.epoch < epoch);
        assert!(
            owner.is_none_or(|owner| !cluster.is_alive(NodeId::from_key(owner.key))),
            "fencing: a standby has asked for epoch {epoch}, although {owner:?} is connected"
        );
    }
}

impl VolumeWorkload {
    /// Ends the standbys of a live owner, which would wait for ever. Any other standby must take over.
    pub(super) fn stop_waiting_standbys(&mut self, cluster: &mut Cluster) {
        let owner = cluster.get_record(self.layout.cache_array()).owner;
        let Some(writer) = owner.map(|owner| NodeId::from_key(owner.key)) else { return };
        while cluster.is_alive(writer)
            && let Some(index) = self.signers.iter().position(|signer| {
                signer.is_standby && signer.epoch.is_none() && !signer.writers.contains(&writer)
            })
        {
            self.stop_signer(cluster, index);
        }
    }
}
