//! A decoder's side of refill: gathers one range and sends every joiner its finished shards.

use super::Member;
use super::fetch::{GatherTask, Purpose};
use crate::gather::{Resolution, encode_resolution};
use crate::message::Body;
use crate::{ShardBatch, Slot, SlotSet, Version};

/// Bounds a decoder's memory to about 0.6 MB for each. A joiner retries what is refused beyond it.
const MAX_REFILL_GATHERS: usize = 64;

impl Member {
    pub(super) fn handle_refill_request(&mut self, joiner: Slot, range: u32, first_needed_range: u32) {
        if range >= self.ranges.count() {
            self.counters.refused_messages += 1;
            return;
        }
        self.peers.get_mut(joiner).first_needed_range = Some(first_needed_range.min(range));
        let purpose = Purpose::Refill { range };
        if self.has_gather(purpose) || self.gathers.len() >= MAX_REFILL_GATHERS {
            return;
        }
        // Starting at the decoder's own slot saves one transfer, and spreads the load over all voters.
        let voters = self.find_responsive_voters();
        let rotated = voters
            .iter()
            .filter(|&slot| slot >= self.slot)
            .chain(voters.iter().filter(|&slot| slot < self.slot));
        let mut sources: SlotSet = rotated.take(self.geometry.read_quorum()).collect();
        if sources.len() < self.geometry.read_quorum() {
            sources = self.record.get_occupied_slots();
        }
        // Every joiner's `join_start` is at or below `start`, so each source has applied all that they need.
        self.start_gather(purpose, self.record.start, self.ranges.list_sectors(range), sources);
    }

    /// Returns `None`, and sends nothing, if `task` needs more answers.
    pub(super) fn send_refill_replies(
        &mut self,
        range: u32,
        task: &GatherTask,
        is_final: bool,
    ) -> Option<()> {
        let joiners = self.peers.select(|peer| peer.first_needed_range.is_some_and(|first| first <= range));
        let (sectors, progress) = (&task.gather.request.sectors, self.get_progress());
        let create_batch =
            || ShardBatch::with_capacity(sectors.len(), sectors.len() * self.geometry.shard_bytes());
        let mut replies: Vec<_> = joiners.iter().map(|joiner| (joiner, create_batch())).collect();
        // Each stripe is used and erased before the next, so that it stays in the CPU's first cache.
        for (index, &sector) in sectors.iter().enumerate() {
            let resolution = task.resolve_sector(&mut self.code, index, is_final)?;
            if matches!(resolution, Resolution::Empty(Version(0))) {
                continue;
            }
            for (joiner, shards) in &mut replies {
                encode_resolution(
                    self.geometry,
                    &self.code,
                    (*joiner, progress.stable),
                    (sector, &resolution),
                    shards,
                );
            }
        }
        self.counters.shared_refill_ranges += u64::from(joiners.len() > 1);
        for (joiner, shards) in replies {
            self.send_to_slot(joiner, Body::RefillReply { range, progress, shards });
        }
        Some(())
    }
}
