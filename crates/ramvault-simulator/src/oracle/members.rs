//! The invariants on what members hold: integrity, bounds, erasure and durability.

use std::collections::BTreeMap;

use ramvault_codec::Geometry;
use ramvault_protocol::{
    HeldShard, Member, MemberStatus, NodeKey, PrefillKind, PrefillStage, Record, Role, SectorIndex, Segment,
    ShardLocation, Slot, SlotSet, Version,
};

use super::ArrayOracle;

/// A cell or a buffered shard whose tag is valid.
#[derive(Clone, Copy, Debug)]
struct Holding {
    location: ShardLocation,
    sector: SectorIndex,
    version: Version,
    has_shard: bool,
    is_spare: bool,
    is_discard: bool,
}

/// A member as of its last step.
pub(super) struct MemberView {
    pub key: NodeKey,
    pub slot: Slot,
    pub is_alive: bool,
    pub status: MemberStatus,
    holdings: Vec<Holding>,
    /// Sectors that the host corrupted, each with the version that ends the damage.
    corrupted: Vec<(SectorIndex, Version)>,
    /// Sectors with a cell that fails its tag check.
    invalid_sectors: Vec<SectorIndex>,
    /// Those of them whose table or spare cell is not zeroed.
    unerased_sectors: Vec<SectorIndex>,
    /// The highest version that had been sent when the host last changed a cell of each sector.
    corruption_versions: BTreeMap<SectorIndex, Version>,
    /// Table cells that were given a wrong shard with a valid tag.
    retagged: Vec<(SectorIndex, Version)>,
    is_damaged: bool,
    /// Whether it has filled its table as a candidate.
    has_prefilled: bool,
    /// The `applied` that it reports while it refills over that table.
    retained_version: Option<Version>,
    /// The last segment in which it has reported that its refill cannot finish.
    blocked_segment: Option<Segment>,
}

impl MemberView {
    fn has_corrupt_cell(&self, sector: SectorIndex) -> bool {
        self.invalid_sectors.contains(&sector) || self.corrupted.iter().any(|&(other, _)| other == sector)
    }

    pub fn iter_committed_shards(&self) -> impl Iterator<Item = (SectorIndex, Version)> {
        let is_committed = |held: &&Holding| held.location != ShardLocation::Provisional;
        let shards = self.holdings.iter().filter(|held| held.has_shard);
        shards.filter(is_committed).map(|held| (held.sector, held.version))
    }

    pub fn is_voter(&self) -> bool {
        self.status.role == Role::Voter
    }

    /// A joiner repairs before it votes. A swap does not wait for what its candidate copies after the promise.
    fn has_finished_repairs(&self) -> bool {
        let is_repairing = self.status.damaged_count > 0 && !self.status.has_only_lost_sectors;
        self.is_voter() && !(self.has_prefilled && is_repairing)
    }

    pub fn get_applied(&self) -> Version {
        self.status.last.min(self.status.commit)
    }

    pub fn get_prefill_stage(&self) -> Option<PrefillStage> {
        self.status.prefill.map(|prefill| prefill.stage)
    }

    /// A blocked refill counts toward `lost`, which invites the operator to erase the volume.
    fn check_blocked_refill(&mut self) {
        let Self { key, status, blocked_segment, .. } = self;
        let segment = Some(status.record.segment);
        *blocked_segment = segment.filter(|_| status.is_refill_blocked).or(*blocked_segment);
        assert!(
            *blocked_segment != segment
                || (status.role != Role::Voter && status.refilled_range_count < status.range_count),
            "loss report: {key:?} has finished a refill that it reported as blocked"
        );
    }

    fn find_table_cell(&self, sector: SectorIndex) -> Option<&Holding> {
        self.holdings.iter().find(|held| held.location == ShardLocation::Table && held.sector == sector)
    }
}

impl ArrayOracle {
    /// Returns the index by which later calls name the member.
    pub fn add_member(&mut self, key: NodeKey, slot: Slot, member: &Member) -> usize {
        let status = member.get_status();
        if status.role == Role::Voter {
            self.listed_views[slot.index()] = Some(self.views.len());
        }
        let (holdings, corrupted, invalid_sectors) = Default::default();
        self.views.push(MemberView {
            key,
            slot,
            is_alive: true,
            status,
            holdings,
            corrupted,
            invalid_sectors,
            unerased_sectors: Vec::new(),
            corruption_versions: BTreeMap::new(),
            retagged: Vec::new(),
            is_damaged: false,
            has_prefilled: false,
            retained_version: None,
            blocked_segment: None,
        });
        self.needs_check = true;
        self.views.len() - 1
    }

    pub fn observe_kill(&mut self, index: usize) {
        self.views[index].is_alive = false;
        self.needs_check = true;
    }

    /// Call this before the table's cell of `sector` gets a wrong shard with a valid tag.
    pub fn observe_retag(&mut self, index: usize, sector: SectorIndex) {
        let view = &mut self.views[index];
        view.retagged.extend(view.find_table_cell(sector).map(|cell| (sector, cell.version)));
    }

    /// Call this before the corruption, and `observe_member` after it.
    pub fn observe_corruption(&mut self, index: usize, sector: SectorIndex) {
        let view = &mut self.views[index];
        let version = view.find_table_cell(sector).map(|cell| cell.version).unwrap_or_default();
        // The cell may be invalid already.
        let applied = view.get_applied();
        view.corrupted.push((sector, version.max(self.log.find_newest_version(sector, applied))));
        view.corruption_versions.insert(sector, self.highest_sent_version);
        self.has_corruption = true;
        self.survival.corrupted_sectors.insert(sector);
        self.survival.newly_corrupted_sectors.insert(sector);
    }

    /// Without `may_store_shards`, the memory is scanned only if the member's status has changed.
    pub fn observe_member(&mut self, index: usize, member: &Member, may_store_shards: bool) {
        // A proposer handles its own `MajorityLevel` before the oracle observes the copies in its outbox.
        self.majority_start = member.iter_queued_majority_starts().fold(self.majority_start, Version::max);
        let status = member.get_status();
        let get_position = |status: &MemberStatus| {
            (
                (status.role, status.prefill, status.is_refill_blocked),
                status.record.segment,
                status.commit,
                status.last,
                status.stable,
                status.spare_count,
            )
        };
        if !may_store_shards && get_position(&status) == get_position(&self.views[index].status) {
            return;
        }
        self.observe_record(self.views[index].key, &status.record);
        if matches!(status.role, Role::Refilling | Role::Voter) {
            self.observe_commit(status.record.segment, status.commit);
            self.observe_stable(member.progress().stable);
        }
        let is_promoted = (self.views[index].status.role, status.role) == (Role::Refilling, Role::Voter);
        let view = &mut self.views[index];
        view.status = status;
        view.has_prefilled |= view.get_prefill_stage() > Some(PrefillStage::Waiting);
        view.retained_version = member.has_retained_table().then(|| member.progress().applied);
        view.check_blocked_refill();
        self.scan_member(index, member);
        if self.views[index].status.role == Role::Prefilling || member.has_retained_table() {
            // A candidate is checked against its own `applied`, which its sources' reports never exceed.
            self.check_erasure(&self.views[index], member.progress().applied);
        }
        self.check_missing_shards(&self.views[index], is_promoted);
        self.check_member(&self.views[index]);
        if self.geometry.has_spares() && !self.has_corruption {
            self.check_spares(&self.views[index], member.progress().protected);
        }
        self.needs_check = true;
    }

    fn scan_member(&mut self, index: usize, member: &Member) {
        let mut holdings = std::mem::take(&mut self.views[index].holdings);
        let (mut invalid_sectors, mut unerased_sectors) = (Vec::new(), Vec::new());
        holdings.clear();
        member.visit_shards(|held| {
            let HeldShard { location, sector, version, is_discard, .. } = held;
            if held.is_valid && !self.is_retagged(&self.views[index], held) {
                self.check_integrity(&self.views[index], held);
                holdings.push(Holding {
                    location,
                    sector,
                    version,
                    has_shard: held.bytes.is_some(),
                    is_spare: held.shard_index >= self.geometry.slot_count(),
                    is_discard,
                });
            } else {
                invalid_sectors.push(sector);
                let is_unerased = location != ShardLocation::Provisional && version > Version(0);
                unerased_sectors.extend(is_unerased.then_some(sector));
            }
        });
        let view = &mut self.views[index];
        (view.holdings, view.unerased_sectors) = (holdings, unerased_sectors);
        assert!(
            self.has_corruption || invalid_sectors.is_empty(),
            "integrity: {:?} has an invalid cell",
            view.key
        );
        if !self.has_corruption {
            return;
        }
        let mut corrupted = std::mem::take(&mut view.corrupted);
        corrupted.retain(|(sector, version)| {
            let is_repaired = view.find_table_cell(*sector).map_or(*version == Version(0), |cell| {
                cell.version >= *version && (cell.has_shard || cell.is_discard)
            });
            !is_repaired || invalid_sectors.contains(sector)
        });
        view.corrupted = corrupted;
        let corrupted = view.corrupted.iter().map(|&(sector, _)| sector);
        let mut damaged = corrupted.chain(invalid_sectors.clone());
        view.is_damaged = damaged.any(|sector| !self.lost_sectors.contains(&sector));
        view.invalid_sectors = invalid_sectors;
    }

    fn is_retagged(&self, view: &MemberView, held: HeldShard<'_>) -> bool {
        let write = || self.log.get_write(held.sector, held.version);
        held.location == ShardLocation::Table
            && self.views.iter().any(|other| {
                let is_source = other.key == view.key || (view.has_prefilled && other.slot == view.slot);
                is_source && other.retagged.contains(&(held.sector, held.version))
            })
            && write().is_some_and(|write| !write.matches_shard(self.geometry, held.shard_index, held.bytes))
    }

    /// A cell with a valid tag has exactly the bytes that the writer encoded. So no rolled-back shard
    /// survives an install, and no refill or repair copies a corrupt one.
    fn check_integrity(&self, view: &MemberView, held: HeldShard<'_>) {
        let HeldShard { location, sector, version, .. } = held;
        let record = &view.status.record;
        let is_missing = held.bytes.is_none() && !held.is_discard;
        let write = match location {
            _ if version == Version(0) => return,
            ShardLocation::Buffer => return,
            ShardLocation::Table | ShardLocation::Spare => self.log.get_write(sector, version),
            ShardLocation::Provisional if version <= record.start => None,
            ShardLocation::Provisional => self.log.find_sent_write(record.get_epoch(), sector, version),
        };
        assert!(
            write.is_some_and(|write| (is_missing || write.is_discard() == held.is_discard)
                && write.matches_shard(self.geometry, held.shard_index, held.bytes)),
            "integrity: {:?} holds a {location:?} cell of sector {sector} version {version} that was never written so",
            view.key
        );
        let exceeds_fault_limit = self.is_corrupted(sector) && self.is_exempt(sector);
        if let Some(write) = write {
            // A refill can supply only the version of a sector that is being written. Its repair fails only if the
            // sector is corrupt beyond the fault limit.
            let may_be_missing = !self.version_5_keys.is_empty()
                || (held.bytes.is_none() && (exceeds_fault_limit || !view.has_finished_repairs()));
            self.headers.check_header(view.key, may_be_missing, exceeds_fault_limit, held, write);
        }
    }

    /// Returns the newest write of `sector` that `view` must have stored. A joiner with a retained table skips the
    /// writes through `join_start` until its refill copies them, and reports an `applied` that excludes them.
    fn find_min_spare_version(&self, view: &MemberView, sector: SectorIndex) -> Version {
        let newest = self.log.find_newest_version(sector, view.get_applied());
        let join_start = view.status.record.slots[view.slot.index()].join_start;
        match view.retained_version {
            Some(reported) if newest <= join_start => self.log.find_newest_version(sector, reported),
            _ => newest,
        }
    }

    fn check_member(&self, view: &MemberView) {
        let MemberView { key, status, .. } = view;
        assert!(
            matches!(status.role, Role::Refilling | Role::Voter)
                || view.get_prefill_stage() > Some(PrefillStage::Waiting)
                || view.holdings.is_empty(),
            "erasure: {key:?} is {:?} and holds shards",
            status.role
        );
        assert!(
            status.provisional_count <= self.limits.provisional_writes as u64,
            "bounds: {key:?} has {status:?}"
        );
        for spare in view.holdings.iter().filter(|held| held.location == ShardLocation::Spare) {
            let is_current =
                view.find_table_cell(spare.sector).is_some_and(|cell| cell.version == spare.version);
            assert!(
                is_current
                    || (view.invalid_sectors.contains(&spare.sector)
                        && spare.version >= self.find_min_spare_version(view, spare.sector)),
                "bounds: {key:?} keeps the superseded {spare:?}"
            );
        }
        if status.role == Role::Voter || view.get_prefill_stage() >= Some(PrefillStage::Ready) {
            self.check_table_versions(view, view.get_applied());
        }
    }

    /// A member counts every version that it stored without shards. Within the limit, a joiner votes with none.
    fn check_missing_shards(&self, view: &MemberView, is_promoted: bool) {
        let is_missing =
            |held: &&Holding| held.location == ShardLocation::Table && !held.has_shard && !held.is_discard;
        let sectors = Vec::from_iter(view.holdings.iter().filter(is_missing).map(|held| held.sector));
        let MemberView { key, status, .. } = view;
        assert!(
            status.damaged_count >= sectors.len() as u64,
            "integrity: {key:?} has no shards of {sectors:?}, but damaged_count {}",
            status.damaged_count
        );
        assert!(
            !is_promoted || sectors.iter().all(|&sector| self.is_exempt(sector)),
            "durability: {key:?} votes without shards of {sectors:?}, which its peers can still decode"
        );
    }

    /// Until `stable` passes a version, a member that claims it as protected has both of its shards, unless a
    /// majority seal has forced it or losses have made it undecodable.
    fn check_spares(&self, view: &MemberView, protected: Version) {
        // A forced write is damage once it has committed.
        let may_be_forced =
            |held: &Holding| held.version > view.status.commit || view.status.damaged_count > 0;
        let iter_shards = |location| {
            view.holdings.iter().filter(move |held| {
                held.location == location
                    && held.has_shard
                    && (held.version > self.majority_start || !may_be_forced(held))
                    && !self.is_undecodable(held.sector, held.version)
            })
        };
        let provisional = iter_shards(ShardLocation::Provisional);
        for shard in provisional.clone().filter(|shard| shard.version <= protected) {
            let copies = provisional
                .clone()
                .filter(|other| (other.sector, other.version) == (shard.sector, shard.version));
            assert!(
                copies.count() == 2,
                "durability: {:?} claims {protected} as protected, but has only {shard:?}",
                view.key
            );
        }
        // The refill replaces a retained cell that a write through `join_start` has overwritten, and no peer has its spare.
        let join_start = view.status.record.slots[view.slot.index()].join_start;
        let awaits_refill = |cell: &Holding| {
            view.retained_version.is_some()
                && cell.version < self.log.find_newest_version(cell.sector, join_start)
        };
        for cell in iter_shards(ShardLocation::Table)
            .filter(|cell| cell.version > self.stable && cell.version <= protected && !awaits_refill(cell))
        {
            let has_spare = iter_shards(ShardLocation::Spare).any(|spare| spare.sector == cell.sector);
            assert!(
                has_spare,
                "durability: {:?} has no spare of {cell:?}, above stable {}",
                view.key, self.stable
            );
        }
    }

    /// A voter that has applied `applied` holds, for every sector, the newest write through it or a newer one.
    fn check_table_versions(&self, view: &MemberView, applied: Version) {
        for sector in (0..self.sector_count).map(SectorIndex) {
            let expected = self.log.find_newest_version(sector, applied);
            let actual = view.find_table_cell(sector).map(|cell| cell.version).unwrap_or_default();
            assert!(
                actual >= expected || view.invalid_sectors.contains(&sector),
                "freshness: voter {:?} has applied {applied}, but holds version {actual} of sector {sector}, expected {expected}",
                view.key
            );
        }
    }

    /// Returns whether a member of the newest record has a corrupt sector that is not declared lost.
    pub fn has_damage(&self) -> bool {
        let mut sectors = (0..self.sector_count).map(SectorIndex).filter(|&sector| !self.is_exempt(sector));
        sectors.any(|sector| self.iter_listed_views().any(|view| view.has_corrupt_cell(sector)))
    }

    /// Returns whether a voter lacks a valid table cell of a corrupt sector that is within the fault limit.
    pub fn has_table_damage(&self) -> bool {
        self.iter_listed_views().filter(|view| view.status.role == Role::Voter).any(|view| {
            let applied = view.get_applied();
            view.invalid_sectors.iter().any(|&sector| {
                !self.is_exempt(sector)
                    && self.log.find_newest_version(sector, applied) > Version(0)
                    && view.find_table_cell(sector).is_none()
            })
        })
    }

    /// Returns the slots whose successor has a wrong shard of `sector`, or may still get a copy of one. Its swap for
    /// a silent incumbent brings that fault back.
    pub fn find_suspect_successors(&self, sector: SectorIndex) -> SlotSet {
        let is_suspect = |view: &&MemberView| {
            let version = view.find_table_cell(sector).map(|cell| cell.version);
            let mut retagged =
                self.views.iter().filter(|other| other.slot == view.slot).flat_map(|other| &other.retagged);
            retagged.any(|&(other, wrong_version)| other == sector && Some(wrong_version) > version)
        };
        let is_successor = |view: &&MemberView| {
            view.is_alive && view.status.prefill.is_some_and(|prefill| prefill.kind == PrefillKind::Successor)
        };
        self.views.iter().filter(is_successor).filter(is_suspect).map(|view| view.slot).collect()
    }

    /// Returns whether `record` gives `slot` to a candidate that has promised, and has kept its promise. That of
    /// `swapped_slot` must have.
    pub(super) fn check_swap(&self, record: &Record, slot: Slot) -> bool {
        let view = self.views.iter().find(|view| record.find_slot(view.key) == Some(slot));
        let has_promised = view.and_then(MemberView::get_prefill_stage) == Some(PrefillStage::Promised);
        assert!(
            has_promised || record.swapped_slot != Some(slot),
            "durability: {record:?} swaps in {:?}, which has not promised",
            view.map(|view| &view.status)
        );
        has_promised && record.may_swap_slot(slot)
    }

    /// Only a `Join`, or the member's own leave, may end the occupancy of a live member without a swap.
    pub(super) fn check_removal(&self, proposer: NodeKey, slot: Slot) {
        let is_alive = self.iter_listed_views().any(|view| view.slot == slot && view.key != proposer);
        assert!(
            !is_alive || self.contested_slots.contains(slot),
            "membership: {proposer:?} removes the live member of slot {slot} without a request of the host"
        );
    }

    /// Levels and margins count an undamaged voter as a source of every entry above `stable`.
    pub(super) fn check_catch_up_refusal(&self, sender: NodeKey, after: Version) {
        let is_undamaged =
            self.iter_listed_views().any(|view| view.key == sender && view.status.damaged_count == 0);
        assert!(
            !is_undamaged || after < self.stable,
            "progress: {sender:?} has damaged_count 0, and refuses catch-up after version {after}"
        );
    }

    /// Returns the slots that lack a voter, or whose member or promised candidate has a corrupt cell of `sector`.
    pub fn find_faulty_slots(&self, sector: SectorIndex) -> SlotSet {
        if !self.has_corruption {
            return self.missing_slots;
        }
        let views = self.iter_listed_views().chain(self.iter_promised_views());
        let corrupt_views = views.filter(|view| view.has_corrupt_cell(sector));
        self.missing_slots.union(corrupt_views.map(|view| view.slot).collect())
    }

    /// The next record may list a candidate that was killed, or was damaged, after its promise.
    fn iter_promised_views(&self) -> impl Iterator<Item = &MemberView> {
        self.views.iter().filter(|view| {
            view.get_prefill_stage() == Some(PrefillStage::Promised)
                && view.status.record == *self.get_record()
        })
    }

    pub(super) fn update_down_slots(&mut self) {
        // A listed candidate votes as soon as it gets the record, which only a voting incumbent can decide again.
        let has_voting_incumbent = |candidate: &MemberView| {
            let incumbent =
                candidate.status.record.slots[candidate.slot.index()].member.map(|member| member.key);
            let mut views = self.views.iter().filter(|view| Some(view.key) == incumbent);
            // The incumbent can itself be a candidate that has yet to get the record of its swap.
            let can_vote = |view: &MemberView| {
                view.is_voter() || view.get_prefill_stage() == Some(PrefillStage::Promised)
            };
            views.any(|view| (view.is_alive && can_vote(view)) || view.status.role == Role::Retired)
        };
        let is_up = |view: &&MemberView| {
            view.status.role == Role::Voter
                || (view.get_prefill_stage() == Some(PrefillStage::Promised) && has_voting_incumbent(view))
        };
        let up_slots: SlotSet = self.iter_listed_views().filter(is_up).map(|view| view.slot).collect();
        let all_slots: SlotSet = (0..self.geometry.slot_count() as u8).map(Slot).collect();
        // A live blank enclave will send a `Join`, even if it has not yet.
        let blank_views = self.views.iter().filter(|view| view.is_alive && view.status.role == Role::Blank);
        let dead_views = self.iter_promised_views().filter(|view| !view.is_alive);
        let claimed_slots = self.contested_slots.union(blank_views.map(|view| view.slot).collect());
        let dead_slots = dead_views.map(|view| view.slot).collect();
        let has_false_death = self.iter_listed_views().any(|view| {
            let is_rival = |other: &MemberView| {
                other.is_alive
                    && other.status.role == Role::Blank
                    && other.slot == view.slot
                    && other.key != view.key
            };
            self.contested_slots.contains(view.slot)
                || (claimed_slots.contains(view.slot) && self.views.iter().any(is_rival))
        });
        self.has_false_death |= has_false_death;
        let views = self.iter_listed_views().chain(self.iter_promised_views());
        let damaged_slots = views.filter(|view| view.is_damaged).map(|view| view.slot).collect();
        self.missing_slots = all_slots.difference(up_slots).union(claimed_slots).union(dead_slots);
        self.down_slots = self.missing_slots.union(damaged_slots);
        self.has_exceeded_limit |= self.down_slots.len() > self.geometry.loss_tolerance();
    }

    /// Returns the version below which a listed member may keep no overwritten shard.
    ///
    /// `stable` can have passed a candidate whose sources had dropped its hold. If a record lists that one without a
    /// swap, it keeps its table until its refill ends. No report from before that record exceeds `join_start`.
    pub(super) fn find_erasure_version(&self, view: &MemberView) -> Version {
        let occupancy = self.get_record().slots[view.slot.index()];
        let is_swap = self.records[occupancy.join_segment.0 as usize].may_swap_slot(view.slot)
            && view.get_prefill_stage() == Some(PrefillStage::Promised);
        let candidate_version =
            (view.status.role == Role::Prefilling && !is_swap).then(|| view.get_applied());
        let version =
            view.retained_version.or(candidate_version).filter(|_| self.stable <= occupancy.join_start);
        version.map_or(self.stable, |version| version.min(self.stable))
    }

    pub(super) fn check_erasure(&self, view: &MemberView, stable: Version) {
        for held in view.holdings.iter().filter(|held| held.has_shard && held.version < stable) {
            let newest = self.log.find_newest_version(held.sector, stable);
            assert!(
                held.version >= newest,
                "erasure: {:?} has {held:?}, although version {newest} is at or below stable {stable}",
                view.key
            );
        }
    }

    /// A changed cell still has most of its shard, so the next write of its sector must erase it too.
    pub(super) fn check_damaged_cells_are_erased(&self, view: &MemberView) {
        let stable = self.find_erasure_version(view);
        for sector in &view.unerased_sectors {
            let newest = self.log.find_newest_version(*sector, stable);
            assert!(
                view.corruption_versions.get(sector).is_none_or(|&version| version >= newest),
                "erasure: {:?} keeps a damaged cell of sector {sector} from before the stable version {newest}",
                view.key
            );
        }
    }

    /// Each sector's newest version must survive the worst choice of further losses within the limit.
    /// This finds a missing spare without having to draw the kills that would expose it.
    pub(super) fn check_durability(&mut self) {
        for (sector, shard_counts) in (0..).map(SectorIndex).zip(self.count_newest_shards()) {
            let faulty_slots = self.find_faulty_slots(sector);
            if faulty_slots.len() > self.geometry.loss_tolerance() {
                self.exempt_versions.insert(sector, self.highest_sent_version);
            } else if let Some(&version) = self.log.get_versions(sector).last()
                && self.exempt_versions.get(&sector).is_none_or(|&exempt| exempt < version)
            {
                self.check_sector_durability(sector, version, faulty_slots, &shard_counts);
            }
        }
    }

    /// Returns, by sector and slot, how many shards of the newest version the listed member will keep.
    fn count_newest_shards(&self) -> Vec<[u8; Geometry::MAX_SLOTS]> {
        let mut shard_counts = vec![[0; Geometry::MAX_SLOTS]; self.sector_count as usize];
        for view in self.iter_listed_views() {
            for held in self.iter_retained_shards(view) {
                let is_newest = self.log.get_versions(held.sector).last() == Some(&held.version);
                shard_counts[held.sector.0 as usize][view.slot.index()] += u8::from(is_newest);
            }
        }
        shard_counts
    }

    pub(super) fn count_retained_shards(
        &self,
        view: &MemberView,
        sector: SectorIndex,
        version: Version,
        counts_spares: bool,
    ) -> usize {
        self.iter_retained_shards(view)
            .filter(|held| {
                (held.sector, held.version) == (sector, version) && (counts_spares || !held.is_spare)
            })
            .count()
    }

    /// Returns the shards and discards that the member will keep when it installs the next record.
    fn iter_retained_shards<'a>(&'a self, view: &'a MemberView) -> impl Iterator<Item = &'a Holding> {
        view.holdings.iter().filter(|held| held.has_shard || held.is_discard).filter(|held| {
            match held.location {
                ShardLocation::Table | ShardLocation::Spare => true,
                ShardLocation::Provisional => self
                    .log
                    .get_entry(held.version)
                    .is_some_and(|entry| entry.segment == view.status.record.segment),
                ShardLocation::Buffer => false,
            }
        })
    }

    fn check_sector_durability(
        &self,
        sector: SectorIndex,
        version: Version,
        faulty_slots: SlotSet,
        shard_counts: &[u8],
    ) {
        let loss_count = self.geometry.loss_tolerance() - faulty_slots.len();
        let mut holder_counts = [0usize; 3];
        for (slot, &shard_count) in (0..).map(Slot).zip(shard_counts) {
            holder_counts[usize::from(shard_count.min(2))] += usize::from(!faulty_slots.contains(slot));
        }
        let [_, single_count, double_count] = holder_counts;
        let remaining = 2 * double_count.saturating_sub(loss_count)
            + single_count.saturating_sub(loss_count.saturating_sub(double_count));
        assert!(
            remaining >= self.geometry.data_count(),
            "durability: version {version} of sector {sector} has {double_count} holders of two shards and \
             {single_count} of one, with faults in slots {faulty_slots:?}, so {loss_count} more losses can leave \
             {remaining} shards"
        );
    }
}
