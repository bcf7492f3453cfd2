//! Catch-up from peers that all have sectors of unknown version, whose writes their logs may omit.
//!
//! The member fetches each peer's list of those sectors, and then its log. A sector that every source lists becomes
//! unknown here too.

use std::collections::BTreeMap;

use super::catch_up::Reply;
use crate::member::Member;
use crate::member::evidence::{ExhaustionProof, UnknownVersionProof};
use crate::message::{Body, UnknownSectors};
use crate::sector_set::SectorSet;
use crate::{SectorIndex, Slot, Version};

/// An upper bound on the encoded size of a sector index.
const SECTOR_INDEX_BYTES: usize = 8;

/// One peer's sectors of unknown version. The peer adds none without raising `through`.
pub(in crate::member) struct UnknownSectorList {
    /// The peer's log may omit their writes through this version.
    pub through: Version,
    pub sectors: SectorSet,
    /// The start of the next page, or `None` if the list is complete.
    pub next_sector: Option<SectorIndex>,
}

impl UnknownSectorList {
    fn new(through: Version) -> Self {
        Self { through, sectors: SectorSet::default(), next_sector: Some(SectorIndex(0)) }
    }
}

pub(in crate::member) type UnknownSectorLists = BTreeMap<Slot, UnknownSectorList>;

impl Member {
    /// Asks `slot` for the next page of its list, or for its log once that list is complete.
    pub(super) fn request_partial_log(&mut self, slot: Slot) {
        let Some(log_request) = self.create_partial_log_request() else { return };
        let list = self.recovery.catch_up.unknown_sector_lists.get(&slot);
        let next_sector = list.map_or(Some(SectorIndex(0)), |list| list.next_sector);
        let request =
            next_sector.map_or(log_request, |first_sector| Body::GetUnknownSectors { first_sector });
        self.send_to_slot(slot, request);
    }

    pub(in crate::member) fn handle_unknown_sectors_request(
        &mut self,
        from: Slot,
        first_sector: SectorIndex,
    ) {
        let page_length = self.config.limits.message_bytes.div_ceil(SECTOR_INDEX_BYTES);
        let mut sectors = self.recovery.repair.list_unknown_sectors(first_sector, page_length + 1);
        let next_sector = sectors.get(page_length).copied();
        sectors.truncate(page_length);
        let page = UnknownSectors {
            through: self.recovery.repair.unknown_through(),
            first_sector,
            next_sector,
            sectors,
        };
        self.send_to_slot(from, Body::UnknownSectors(page));
    }

    pub(in crate::member) fn handle_unknown_sectors(&mut self, from: Slot, page: UnknownSectors) {
        let is_valid =
            page.sectors.iter().chain(&page.next_sector).all(|&sector| self.ranges.contains(sector))
                && page.next_sector.is_none_or(|next_sector| next_sector > page.first_sector);
        if !is_valid {
            return self.counters.refused_messages += 1;
        }
        let list = self.update_unknown_sector_list(from, page.through);
        if (list.through, list.next_sector) == (page.through, Some(page.first_sector)) {
            page.sectors.into_iter().for_each(|sector| _ = list.sectors.insert(sector));
            list.next_sector = page.next_sector;
            self.request_partial_log(from);
        }
    }

    /// Restarts the list of `slot` if that peer has raised its `through`.
    pub(in crate::member) fn update_unknown_sector_list(
        &mut self,
        slot: Slot,
        through: Version,
    ) -> &mut UnknownSectorList {
        let list = self
            .recovery
            .catch_up
            .unknown_sector_lists
            .entry(slot)
            .or_insert(UnknownSectorList::new(through));
        if list.through < through {
            *list = UnknownSectorList::new(through);
        }
        list
    }

    pub(in crate::member) fn handle_partial_catch_up(
        &mut self,
        from: Slot,
        request_id: u64,
        after: Version,
        until: Version,
    ) {
        // The requester drops its copy of each such sector's label, and must be able to restore it from its sources.
        if !self.storage.labels().is_complete() {
            return;
        }
        let (through, shards) = self.read_log(after, until.min(self.sequence.last()));
        let (progress, unknown_through) = (self.get_progress(), self.recovery.repair.unknown_through());
        self.send_to_slot(
            from,
            Body::PartialCatchUpReply { request_id, progress, through, unknown_through, shards },
        );
    }

    /// Returns the sequence number through which every write is now stored, superseded, or of an unknown sector.
    pub(super) fn store_partial_entries(
        &mut self,
        replies: &[Reply],
        after: Version,
        exhaustion: Option<&ExhaustionProof>,
    ) -> Version {
        let lists = &self.recovery.catch_up.unknown_sector_lists;
        let Some(proof) = UnknownVersionProof::find(self.geometry, replies, lists, exhaustion) else {
            return Version(0);
        };
        let through = self.store_entries(replies, proof.through(), exhaustion);
        // After the entries, so that no older write among them can make the sector known again.
        let unknown_through = through.min(proof.unknown_through());
        if unknown_through > after {
            for sector in proof.iter_sectors() {
                self.mark_version_unknown(sector, unknown_through);
            }
        }
        through
    }
}
