//! Fetches labels for a standby from peers below protocol version 3, which answer no signer but the owner.

use super::Member;
use crate::message::{Body, Fetch, MAX_FETCH_SECTORS};
use crate::{Destination, NodeKey, SectorShards, ShardBatch, Slot, Version};

/// One standby has at most 120 open. The oldest is dropped, and its signer asks again.
const MAX_FORWARDED_FETCHES: usize = 512;

pub(super) struct ForwardedFetch {
    request_id: u64,
    signer: NodeKey,
    signer_request_id: u64,
}

impl Member {
    pub(super) fn forward_label_check(&mut self, signer: NodeKey, slot: Slot, fetch: Fetch) {
        let is_valid = (1..=MAX_FETCH_SECTORS).contains(&fetch.sectors.len())
            && self.get_other_slots().iter().any(|peer| peer == slot);
        if !is_valid || !self.is_voter() {
            self.counters.refused_messages += 1;
            return;
        }
        if self.forwarded_fetches.len() >= MAX_FORWARDED_FETCHES {
            self.forwarded_fetches.pop_front();
        }
        let request_id = self.create_request_id();
        self.forwarded_fetches.push_back(ForwardedFetch {
            request_id,
            signer,
            signer_request_id: fetch.request_id,
        });
        // The peer would take the signer's `position` as committed.
        self.send_to_slot(
            slot,
            Body::Fetch(Fetch { request_id, position: Version(0), sectors: fetch.sectors }),
        );
    }

    /// Has no effect unless `request_id` is that of a forwarded fetch. The signer gets no byte of a body.
    pub(super) fn forward_peer_labels(&mut self, slot: Slot, request_id: u64, reply: &ShardBatch) {
        let index = self.forwarded_fetches.iter().position(|fetch| fetch.request_id == request_id);
        let Some(fetch) = index.and_then(|index| self.forwarded_fetches.remove(index)) else { return };
        let label_bytes = self.geometry.get_label_geometry().map_or(0, |geometry| geometry.shard_bytes());
        let mut shards = ShardBatch::default();
        for write in reply.iter(self.geometry) {
            shards.push(SectorShards { content: write.content.truncate(label_bytes), ..write });
        }
        let body = Body::PeerLabels { slot, request_id: fetch.signer_request_id, shards };
        self.send(Destination::Node(fetch.signer), body);
    }
}
