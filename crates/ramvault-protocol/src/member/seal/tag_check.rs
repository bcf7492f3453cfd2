//! Makes every peer check all its tags before this member vacates its slot.
//!
//! A margin counts undamaged voters, and a voter knows of a corrupt cell only after something has read it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::member::Member;
use crate::message::{Body, Fetch, MAX_FETCH_SECTORS};
use crate::{Record, SectorIndex, Slot, SlotSet, Timestamp, Version};

/// The open requests to one peer. An answer has 2 KiB.
const MAX_OPEN_LABEL_REQUESTS: usize = 8;

/// A distant peer gets one open `FetchLabels` for each such part of its round trip, up to the limit.
const LABEL_REQUEST_INTERVAL: Duration = Duration::from_millis(10);
const MAX_DISTANT_LABEL_REQUESTS: usize = 128;

/// A peer fails the check after this many timeouts without an answer.
const MAX_TIMEOUT_COUNT: u32 = 6;

#[derive(Default)]
struct PeerCheck {
    next_range: u32,
    open_ranges: BTreeSet<u32>,
    deadline: Timestamp,
    timeout_count: u32,
    /// The time to the peer's first answer, which no queue of this check has delayed.
    round_trip: Duration,
}

pub(super) struct TagCheck {
    /// The request for range `r` has the id `first_request_id + r`.
    first_request_id: u64,
    start_time: Timestamp,
    open_peers: BTreeMap<Slot, PeerCheck>,
    checked_slots: SlotSet,
}

impl TagCheck {
    /// Returns the peers that have read all their cells, once no other is still reading.
    pub fn get_result(&self) -> Option<SlotSet> {
        self.open_peers.is_empty().then_some(self.checked_slots)
    }

    /// An answer stays true in a later segment, but only for the member that gave it.
    pub fn install(&mut self, old: &Record, new: &Record) {
        let is_kept = |slot: &Slot| old.slots[slot.index()] == new.slots[slot.index()];
        self.open_peers.retain(|slot, _| is_kept(slot));
        self.checked_slots = self.checked_slots.iter().filter(is_kept).collect();
    }

    pub fn find_deadline(&self) -> Option<Timestamp> {
        self.open_peers.values().map(|peer| peer.deadline).min()
    }
}

impl Member {
    fn count_check_ranges(&self) -> u32 {
        self.ranges.sector_count().div_ceil(MAX_FETCH_SECTORS as u32)
    }

    pub(super) fn start_tag_check(&mut self, slots: SlotSet) {
        let first_request_id = self.create_request_id();
        self.request_count += u64::from(self.count_check_ranges());
        let mut check = TagCheck {
            first_request_id,
            start_time: self.now,
            open_peers: BTreeMap::new(),
            checked_slots: SlotSet::default(),
        };
        slots.iter().for_each(|slot| self.advance_peer_check(&mut check, slot, PeerCheck::default()));
        self.seal.tag_check = Some(check);
    }

    /// Fills the peer's window, or records that it has answered for every range.
    fn advance_peer_check(&mut self, check: &mut TagCheck, slot: Slot, mut peer: PeerCheck) {
        let limit = (peer.round_trip.div_duration_f32(LABEL_REQUEST_INTERVAL) as usize)
            .clamp(MAX_OPEN_LABEL_REQUESTS, MAX_DISTANT_LABEL_REQUESTS);
        while peer.open_ranges.len() < limit && peer.next_range < self.count_check_ranges() {
            self.request_check_range(check, slot, peer.next_range);
            peer.open_ranges.insert(peer.next_range);
            peer.next_range += 1;
        }
        if peer.open_ranges.is_empty() {
            return check.checked_slots.insert(slot);
        }
        peer.deadline = self.now + self.get_fetch_timeout(peer.timeout_count);
        check.open_peers.insert(slot, peer);
    }

    fn request_check_range(&mut self, check: &TagCheck, slot: Slot, range: u32) {
        let request_id = check.first_request_id + u64::from(range);
        let sectors = (range * MAX_FETCH_SECTORS as u32..self.ranges.sector_count()).take(MAX_FETCH_SECTORS);
        let fetch = Fetch { request_id, position: Version(0), sectors: sectors.map(SectorIndex).collect() };
        self.send_to_slot(slot, Body::FetchLabels(fetch));
    }

    /// Ignores the answer to any other request.
    pub(in crate::member) fn handle_tag_check_reply(&mut self, from: Slot, request_id: u64) {
        let id_count = u64::from(self.count_check_ranges());
        let Some(mut check) = self.seal.tag_check.take_if(|check| {
            (check.first_request_id..check.first_request_id + id_count).contains(&request_id)
        }) else {
            return;
        };
        if let Some(mut peer) = check.open_peers.remove(&from) {
            if peer.round_trip.is_zero() {
                peer.round_trip = self.now.saturating_sub(check.start_time);
            }
            peer.open_ranges.remove(&((request_id - check.first_request_id) as u32));
            peer.timeout_count = 0;
            self.advance_peer_check(&mut check, from, peer);
            if check.get_result().is_some() {
                self.add_request();
            }
        }
        self.seal.tag_check = Some(check);
    }

    pub(in crate::member) fn handle_tag_check_timeout(&mut self) {
        let Some(mut check) = self.seal.tag_check.take() else { return };
        let now = self.now;
        let overdue = Vec::from_iter(check.open_peers.extract_if(.., |_, peer| peer.deadline <= now));
        for (slot, mut peer) in overdue {
            peer.timeout_count += 1;
            if peer.timeout_count > MAX_TIMEOUT_COUNT {
                continue;
            }
            for &range in peer.open_ranges.iter().take(MAX_OPEN_LABEL_REQUESTS) {
                self.request_check_range(&check, slot, range);
            }
            self.advance_peer_check(&mut check, slot, peer);
        }
        self.seal.tag_check = Some(check);
    }

    /// Answers a peer's check with only the kind of each cell.
    pub(in crate::member) fn handle_tag_check(
        &mut self,
        from: Slot,
        Fetch { request_id, sectors, .. }: Fetch,
    ) {
        if sectors.len() > MAX_FETCH_SECTORS || !sectors.iter().all(|&sector| self.ranges.contains(sector)) {
            return self.counters.refused_messages += 1;
        }
        let (shards, damaged) = self.storage.read_table(&sectors, 0, false);
        self.report_bad_tags(&damaged);
        self.send_to_slot(from, Body::FetchReply { request_id, progress: self.get_progress(), shards });
    }
}
