//! A decoder's side of refill: gathers one range and sends every joiner its finished shards.

use std::ops::Range;

use ramvault_codec::{Geometry, SecretBytes};

use super::fetch::{AwaitedSlots, GatherTask, Purpose};
use crate::gather::{Resolution, encode_resolution};
use crate::member::Member;
use crate::member::membership::Targets;
use crate::message::Body;
use crate::{Cap, Destination, NodeKey, SectorIndex, ShardBatch, Slot, SlotSet, Timestamp, Version};

pub(super) struct SentRange {
    range: u32,
    joiners: SlotSet,
    time: Timestamp,
}

/// One receiver's shards of a range.
pub(super) struct RefillReply {
    pub slot: Slot,
    /// `None` for a joiner.
    candidate_key: Option<NodeKey>,
    pub shards: ShardBatch,
}

impl RefillReply {
    /// Erases the shards of `sector` that are older than the committed `version`, as its gather does.
    pub fn supersede(
        &mut self,
        geometry: Geometry,
        sector: SectorIndex,
        version: Version,
        position: Version,
    ) {
        let index = self.shards.iter_sectors().position(|other| other == sector);
        index.into_iter().for_each(|index| self.shards.supersede(geometry, index, version, position));
    }
}

impl Member {
    pub(in crate::member) fn handle_refill_request(
        &mut self,
        joiner: Slot,
        range: u32,
        first_needed_range: u32,
    ) {
        if range >= self.refill_ranges.count() {
            self.counters.refused_messages += 1;
            return;
        }
        self.membership.hints_mut().record_refill_request(joiner, first_needed_range.min(range));
        self.decode_range(joiner, range);
    }

    /// `joiner` is the slot of the joiner or candidate that asks.
    pub(in crate::member) fn decode_range(&mut self, joiner: Slot, range: u32) {
        let purpose = Purpose::Refill { range };
        let max_count = self.get_gather_limit();
        if self.has_just_sent_range(joiner, range) {
            return;
        }
        // A repair that waits for a dead source repeats for ever, so it must not count toward the cap.
        let count = self
            .recovery
            .gathers
            .iter()
            .filter(|task| matches!(task.purpose, Purpose::Refill { .. }))
            .count();
        if self.has_gather(purpose) || Cap::RefillGathers.mark_if(count >= max_count) {
            return;
        }
        // Every joiner's `join_start` is at or below `start`, so each source has applied all that they need.
        let (sectors, sources) = (self.refill_ranges.list_sectors(range), self.choose_refill_sources());
        let position =
            self.record.start.max(self.membership.candidates().find_highest_base().unwrap_or_default());
        self.start_gather(purpose, position, sectors, sources);
        self.send_refill_pending(range, position, Some(joiner));
    }

    /// Returns the most refill gathers that this member may have open.
    fn get_gather_limit(&self) -> usize {
        self.refill_ranges.scale_limit(self.config.limits.refill_gathers) as usize
    }

    /// Joiners on different hosts request the same range at slightly different times, so a request often crosses
    /// its reply. A joiner repeats a request only after a longer timeout.
    fn has_just_sent_range(&self, joiner: Slot, range: u32) -> bool {
        let timeout = self.get_fetch_timeout(0);
        let mut recent = self.recovery.sent_ranges.iter().filter(|sent| self.now < sent.time + timeout);
        recent.any(|sent| sent.range == range && sent.joiners.contains(joiner))
    }

    /// Takes the decoder's own slot, which saves a transfer, and the voters that owe it the fewest answers,
    /// so that a slow one does not set the rate. Ties go to the next slots, which spreads the load.
    fn choose_refill_sources(&self) -> Targets {
        let (source_count, slot_count) = (self.geometry.read_quorum(), self.geometry.slot_count());
        let mut owed_counts = [0; Geometry::MAX_SLOTS];
        for GatherTask { gather, .. } in &self.recovery.gathers {
            let awaited = gather.asked.difference(gather.get_responding_slots());
            awaited.iter().filter(|&slot| slot != self.slot).for_each(|slot| owed_counts[slot.index()] += 1);
        }
        let sources = self.guess_responsive_voters().take_by_key(source_count, |slot| {
            (owed_counts[slot.index()], (slot_count + slot.index() - self.slot.index()) % slot_count)
        });
        sources.require_count(source_count, self.record.get_occupied_slots())
    }

    /// Tells the receivers of `range` that it is on its way, so that they need not request it.
    pub(super) fn send_refill_pending(&mut self, range: u32, position: Version, excluded_slot: Option<Slot>) {
        let is_included = |slot: &Slot| Some(*slot) != excluded_slot;
        for joiner in self.membership.hints().guess_refill_receivers(range).filter(is_included) {
            self.send_to_slot(joiner, Body::RefillPending { range });
        }
        let candidates = self.membership.candidates().iter_receivers(range, position);
        let candidates = candidates.filter(|candidate| is_included(&candidate.slot));
        for key in Vec::from_iter(candidates.map(|candidate| candidate.identity.key)) {
            self.send(Destination::Node(key), Body::RefillPending { range });
        }
    }

    /// Returns an empty reply for each joiner and candidate that is likely to need the range of `task`.
    pub(super) fn create_refill_replies(&self, task: &GatherTask) -> Vec<RefillReply> {
        let Purpose::Refill { range } = task.purpose else { return Vec::new() };
        let joiners = self.membership.hints().guess_refill_receivers(range).map(|slot| (slot, None));
        let candidates = self.membership.candidates().iter_receivers(range, task.gather.request.position);
        let sector_count = task.gather.request.sectors.len();
        let create_reply = |(slot, candidate_key)| {
            let shards = ShardBatch::with_capacity(sector_count, sector_count * self.geometry.shard_bytes());
            RefillReply { slot, candidate_key, shards }
        };
        let candidates = candidates.map(|candidate| (candidate.slot, Some(candidate.identity.key)));
        joiners.chain(candidates).map(create_reply).collect()
    }

    /// Appends the sectors at `indexes` to `replies`. Returns `None` if one of them needs more answers.
    pub(super) fn decode_refill_sectors(
        &mut self,
        task: &GatherTask,
        mut indexes: Range<usize>,
        awaited: AwaitedSlots,
        replies: &mut [RefillReply],
    ) -> Option<()> {
        let has_candidates = replies.iter().any(|reply| reply.candidate_key.is_some());
        // A version above `position` is not decoded, and one above `stable` needs its spare.
        let (position, mut buffer) = (task.gather.request.position, SecretBytes::default());
        let max_run_version =
            if self.geometry.has_spares() { position.min(self.sequence.stable()) } else { position };
        while let Some(index) = indexes.next() {
            if let Some(run) = task.gather.decode_run(
                &mut self.recovery.code,
                index..indexes.end,
                max_run_version,
                &mut buffer,
            ) {
                for RefillReply { slot, shards, .. } in replies.iter_mut() {
                    run.encode_primaries(&task.gather, &self.recovery.code, *slot, shards);
                }
                indexes.start = run.indexes.end;
                continue;
            }
            task.gather.prefetch_shards(index + 1);
            let resolution = match task.resolve_sector(&mut self.recovery.code, index, awaited)? {
                // A joiner gets such a version from the writer. A candidate repairs it if this fails too.
                Resolution::Undecodable(version) if has_candidates && version > position => {
                    task.gather.decode(&mut self.recovery.code, index, version)
                }
                resolution => resolution,
            };
            if matches!(resolution, Resolution::Empty(Version(0))) {
                continue;
            }
            let (sector, header) =
                (task.gather.request.sectors[index], task.gather.find_header(index, &resolution));
            for RefillReply { slot, shards, .. } in replies.iter_mut() {
                let receiver = (*slot, self.sequence.stable());
                encode_resolution(
                    self.geometry,
                    &self.recovery.code,
                    receiver,
                    (sector, &resolution),
                    header,
                    shards,
                );
            }
            if let Resolution::Decoded(_, stripe) = resolution {
                self.recovery.code.recycle_stripe(stripe);
            }
        }
        Some(())
    }

    pub(super) fn send_refill_replies(&mut self, range: u32, replies: Vec<RefillReply>) {
        self.counters.shared_refill_ranges += u64::from(replies.len() > 1);
        if self.recovery.sent_ranges.len() >= self.config.limits.refill_gathers as usize {
            self.recovery.sent_ranges.pop_front();
        }
        let joiners = replies.iter().map(|reply| reply.slot).collect();
        self.recovery.sent_ranges.push_back(SentRange { range, joiners, time: self.now });
        for RefillReply { slot, candidate_key, shards } in replies {
            let reply = Body::RefillReply { range, progress: self.get_progress(), shards };
            match candidate_key {
                Some(key) => self.send(Destination::Node(key), reply),
                None => self.send_to_slot(slot, reply),
            }
        }
    }
}
