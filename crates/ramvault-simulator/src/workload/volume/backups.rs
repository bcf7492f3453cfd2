//! Snapshots and restores in place, with a host that withholds and replays backups.
//!
//! The oracle reads each sector's committed writes from the arrays' reference logs, not from any signer.

use std::collections::{BTreeMap, BTreeSet};

use ramvault_protocol::ArrayCommand;
use ramvault_protocol::volume::{
    CopyOutcome, OfferMode, Operation, Outcome, Overload, ScanItem, ScanValue, SectorContent, SectorValue,
    SnapshotCommand, SnapshotId, VolumeConfig, VolumeError, VolumeVersion,
};

use super::completion::parse_header;
use super::history::Floors;
use super::lost_sectors::is_tombstone;
use super::signer::{Request, Start};
use super::{Redundancy, VolumeWorkload};
use crate::Cluster;
use crate::random::Random;

/// A sweep also counts `lost_items`, `earlier_items`, `restored_copies` and `restored_items`. It has only a few of each,
/// so other tests require them.
pub(super) const COVERAGE_NAMES: [&str; 6] = [
    "full_scans",
    "incremental_scans",
    "scanned_old_values",
    "missing_items",
    "erased_items",
    "snapshot_overflows",
];

#[derive(Clone, Copy, Debug)]
pub(super) enum BackupRequest {
    Snapshot(SnapshotId),
    /// Its result is ignored.
    Control,
    Offer {
        offer_index: usize,
    },
}

#[derive(Default)]
struct Scan {
    /// `None` until the snapshot has started.
    version: Option<VolumeVersion>,
    since: Option<VolumeVersion>,
    floors: Floors,
    items: BTreeMap<u64, ScanValue>,
    /// The second items of a partial scan: the committed values beneath open writes.
    earlier_items: BTreeMap<u64, ScanValue>,
    /// Its signer's `SignerBackups::restores` when it was requested.
    restores: Vec<(u64, VolumeVersion)>,
    is_partial: bool,
    has_open_call: bool,
    is_complete: bool,
}

/// One signer's part.
#[derive(Default)]
pub(super) struct SignerBackups {
    open_snapshots: Vec<SnapshotId>,
    /// The version below which this signer has reported each sector erased.
    pub erased_below: BTreeMap<u64, VolumeVersion>,
    /// Each sector that this signer has restored, with the version of a snapshot that had started before that offer.
    restores: Vec<(u64, VolumeVersion)>,
}

struct Offer {
    copies: Vec<(u64, SectorValue)>,
    /// The sectors that it has restored, or may have while it has no result. An increment may have them under an old
    /// version.
    restored_sectors: BTreeSet<u64>,
    /// The last snapshot that its signer or a predecessor had started before it.
    snapshot_version: Option<VolumeVersion>,
}

/// The first steps of the final check.
#[derive(Clone, Copy)]
enum FinalOffer {
    Due,
    /// The offer follows this snapshot.
    AwaitingBase(SnapshotId),
    /// An increment since the snapshot of this version follows the offer.
    AwaitingOffer(VolumeVersion),
    AwaitingIncrement(SnapshotId, VolumeVersion),
    Finished,
}

/// It has its own random numbers, so that a run without backups does not depend on this code.
pub(super) struct Backups {
    random: Random,
    /// The probability that a backup's step accompanies an operation.
    probability: f64,
    /// By `SnapshotId`.
    scans: Vec<Scan>,
    offers: Vec<Offer>,
    /// By sector and version, each with the array of its first write.
    sent_values: BTreeMap<(u64, VolumeVersion), (usize, SectorValue)>,
    final_offer: FinalOffer,
    /// The scan of the final check.
    final_snapshot: Option<SnapshotId>,
}

impl Backups {
    pub fn new(seed: u64, config: &mut VolumeConfig) -> Self {
        let mut random = Random::new(!seed);
        config.max_snapshot_sectors = random.choose(&[1, 4, 4, 8, config.max_snapshot_sectors]);
        let probability = random.choose(&[0.0, 0.0, 0.2, 0.6]);
        Self {
            random,
            probability,
            scans: Vec::new(),
            offers: Vec::new(),
            sent_values: BTreeMap::new(),
            final_offer: FinalOffer::Due,
            final_snapshot: None,
        }
    }

    /// A value's first command is its caller's write. Later ones are write-backs and rewrites.
    pub fn record_command(&mut self, array: usize, command: &ArrayCommand) {
        let ArrayCommand::Write { writes, .. } = command else { return };
        for plaintext in writes.iter().filter_map(|(_, plaintext)| plaintext.as_ref()) {
            let (sector, version) = parse_header(plaintext);
            let content = match is_tombstone(plaintext.header) {
                // The rewrite of an unwritten sector. Every discard has a version that a signer assigned.
                true if version == VolumeVersion::UNWRITTEN => SectorContent::Unwritten,
                true => SectorContent::Discarded,
                false => SectorContent::Written(plaintext.body.clone()),
            };
            self.sent_values.entry((sector, version)).or_insert((array, SectorValue { version, content }));
        }
    }

    /// Returns each committed value of each sector. Any of them can be in some backup.
    ///
    /// A writer omits a write that a later one of the same entry replaces. An array commits in order, so that write has
    /// committed if a later one of its signer is in the same array's log.
    fn list_committed_values(&self, cluster: &Cluster) -> BTreeMap<(u64, VolumeVersion), SectorValue> {
        let mut last_versions = BTreeMap::new();
        for array in 0..cluster.get_array_count() {
            for (sector, version) in cluster.get_oracle(array).iter_committed_plaintexts().map(parse_header) {
                let last =
                    last_versions.entry((self.sent_values[&(sector, version)].0, version.epoch)).or_default();
                *last = version.max(*last);
            }
        }
        let values = self.sent_values.iter().filter(|(_, (array, value))| {
            last_versions.get(&(*array, value.version.epoch)).is_some_and(|&last| value.version <= last)
        });
        values.map(|(&key, (_, value))| (key, value.clone())).collect()
    }
}

impl VolumeWorkload {
    pub(super) fn submit_backup_step(&mut self, cluster: &mut Cluster, index: usize) {
        if !self.backups.random.draw_bool(self.backups.probability) {
            return;
        }
        let open_snapshots = &self.signers[index].backups.open_snapshots;
        let id = (!open_snapshots.is_empty()).then(|| self.backups.random.choose(open_snapshots));
        match (self.backups.random.draw_index(20), id) {
            (0..5, _) => self.offer_copies(cluster, index),
            (5, Some(id)) => self.release_snapshot(cluster, index, id),
            (9.., Some(id)) => self.read_batch(cluster, index, id),
            _ => _ = self.start_snapshot(cluster, index, self.backups.scans.len() % 2 == 1),
        }
    }

    fn submit_command(
        &mut self,
        cluster: &mut Cluster,
        index: usize,
        id: SnapshotId,
        command: SnapshotCommand,
    ) {
        let has_result = matches!(
            command,
            SnapshotCommand::Start | SnapshotCommand::StartPartial | SnapshotCommand::ReadBatch
        );
        self.backups.scans[id as usize].has_open_call |= has_result;
        let request = if has_result { BackupRequest::Snapshot(id) } else { BackupRequest::Control };
        self.submit(cluster, index, Operation::Snapshot(id, command.into()), Request::Backup(request));
    }

    fn start_snapshot(&mut self, cluster: &mut Cluster, index: usize, is_partial: bool) -> SnapshotId {
        let id = self.backups.scans.len() as SnapshotId;
        let (floors, restores) = (self.history.get_floors(), self.signers[index].backups.restores.clone());
        self.backups.scans.push(Scan { floors, restores, is_partial, ..Scan::default() });
        self.signers[index].backups.open_snapshots.push(id);
        let command = if is_partial { SnapshotCommand::StartPartial } else { SnapshotCommand::Start };
        self.submit_command(cluster, index, id, command);
        id
    }

    fn release_snapshot(&mut self, cluster: &mut Cluster, index: usize, id: SnapshotId) {
        self.signers[index].backups.open_snapshots.retain(|&other| other != id);
        self.submit_command(cluster, index, id, SnapshotCommand::Release);
    }

    /// The first call selects the changes since any earlier snapshot, or all sectors.
    fn read_batch(&mut self, cluster: &mut Cluster, index: usize, id: SnapshotId) {
        let Scan { version: Some(version), since, has_open_call: false, .. } =
            self.backups.scans[id as usize]
        else {
            return;
        };
        if since.is_none() {
            let versions = self.backups.scans.iter().filter_map(|scan| scan.version);
            let versions = Vec::from_iter(versions.filter(|&earlier| earlier <= version));
            let since = self.backups.random.draw_bool(0.6).then(|| self.backups.random.choose(&versions));
            self.select_changes(cluster, index, id, since);
        }
        self.submit_command(cluster, index, id, SnapshotCommand::ReadBatch);
    }

    fn select_changes(
        &mut self,
        cluster: &mut Cluster,
        index: usize,
        id: SnapshotId,
        since: Option<VolumeVersion>,
    ) {
        self.backups.scans[id as usize].since = Some(since.unwrap_or_default());
        if let Some(since) = since {
            let command = SnapshotCommand::SelectChanges { since, extra_sectors: Vec::new() };
            self.submit_command(cluster, index, id, command);
        }
    }

    /// Offers any subset of all values that the sectors ever had.
    fn offer_copies(&mut self, cluster: &mut Cluster, index: usize) {
        let values = self.backups.list_committed_values(cluster);
        let random = &mut self.backups.random;
        let mut copies = Vec::from_iter(values.into_iter().map(|((sector, _), value)| (sector, value)));
        let probability = random.choose(&[0.3, 0.9]);
        copies.retain(|_| random.draw_bool(probability));
        let mode = random.choose(&[OfferMode::DryRun, OfferMode::Restore, OfferMode::Restore]);
        let request = BackupRequest::Offer { offer_index: self.backups.offers.len() };
        let restorable_copies = copies.iter().filter(|_| mode == OfferMode::Restore);
        let restored_sectors = restorable_copies.map(|&(sector, _)| sector).collect();
        let versions = self.backups.scans.iter().filter_map(|scan| scan.version);
        let snapshot_version =
            versions.filter(|version| Some(version.epoch) <= self.signers[index].epoch).max();
        self.backups.offers.push(Offer { copies: copies.clone(), restored_sectors, snapshot_version });
        self.submit(cluster, index, Operation::OfferCopies { copies, mode }, Request::Backup(request));
    }

    pub(super) fn handle_backup_result(
        &mut self,
        cluster: &mut Cluster,
        index: usize,
        request: BackupRequest,
        start: &Start,
        result: Result<Outcome, VolumeError>,
    ) {
        let is_current = self.signers[index].epoch >= Some(start.owner_epoch);
        let id = match (request, &result) {
            (BackupRequest::Snapshot(id), _) => id,
            (BackupRequest::Offer { offer_index }, Ok(Outcome::Offered(outcomes))) => {
                return self.check_offer(index, offer_index, outcomes, &start.floors);
            }
            _ => return,
        };
        let scan = &mut self.backups.scans[id as usize];
        scan.has_open_call = false;
        match result {
            Ok(Outcome::Snapshot(version)) => {
                assert!(
                    is_current,
                    "fencing: snapshot {version} began after epoch {} attached",
                    start.owner_epoch
                );
                assert!(
                    scan.floors.iter().all(|&floor| floor < version),
                    "freshness: snapshot {version} is old"
                );
                scan.version = Some(version);
            }
            Ok(Outcome::ScanBatch(Some(items))) => {
                items.into_iter().for_each(|item| self.add_item(cluster, index, id, item));
                if self.backups.random.draw_bool(0.4)
                    && self.signers[index].backups.open_snapshots.contains(&id)
                {
                    self.read_batch(cluster, index, id);
                }
            }
            Ok(Outcome::ScanBatch(None)) => {
                scan.is_complete = true;
                let is_full = scan.since == Some(VolumeVersion::UNWRITTEN);
                self.coverage.add(if is_full { "full_scans" } else { "incremental_scans" }, 1);
                self.release_snapshot(cluster, index, id);
            }
            Ok(outcome) => panic!("{request:?} completed with {outcome:?}"),
            Err(VolumeError::Unavailable(_)) if scan.version.is_some() => {}
            Err(error) => {
                let is_overflow = matches!(error, VolumeError::Overloaded(Overload::SnapshotMemory { .. }));
                self.coverage.add("snapshot_overflows", is_overflow.into());
                self.release_snapshot(cluster, index, id);
            }
        }
    }

    fn add_item(
        &mut self,
        cluster: &Cluster,
        index: usize,
        id: SnapshotId,
        ScanItem { sector, value }: ScanItem,
    ) {
        let erased_below = self.signers[index].backups.erased_below.get(&sector).copied().unwrap_or_default();
        // A backup keeps the values of its instant, which `check_scans` verifies.
        let is_backup = self.backups.scans[id as usize].is_partial;
        match &value {
            ScanValue::Stored(value) => {
                assert!(
                    is_backup || value.version >= erased_below || value.content.get_body().is_none(),
                    "erasure: a scan returned version {} of sector {sector}, erased below {erased_below}",
                    value.version
                );
                let is_old = value.version < self.history.get_floors()[sector as usize];
                self.coverage.add("scanned_old_values", is_old.into());
            }
            ScanValue::Lost(_) => {
                let home = self.layout.locate_sector(sector).expect("the sector is in range").home;
                let floors = &self.backups.scans[id as usize].floors;
                assert!(
                    cluster.has_exceeded_limit(home) || self.may_have_lost(cluster, index, &[sector], floors),
                    "durability: a scan reports the decodable sector {sector} as lost"
                );
                self.coverage.add("lost_items", 1);
            }
            ScanValue::Missing => self.coverage.add("missing_items", 1),
            ScanValue::Erased => {
                assert!(!is_backup, "durability: an erasure removed sector {sector} from a backup");
                self.coverage.add("erased_items", 1);
            }
        }
        let scan = &mut self.backups.scans[id as usize];
        let is_second = scan.is_partial
            && matches!(scan.items.get(&sector), Some(ScanValue::Missing | ScanValue::Lost(None)));
        if is_second {
            self.coverage.add("earlier_items", 1);
        }
        let previous =
            if is_second { &mut scan.earlier_items } else { &mut scan.items }.insert(sector, value);
        assert_eq!(previous, None, "snapshot: a scan returned sector {sector} twice");
    }

    /// Every later read is checked too, so a wrongly restored copy also fails there.
    fn check_offer(&mut self, index: usize, offer_index: usize, outcomes: &[CopyOutcome], floors: &Floors) {
        let offer = &mut self.backups.offers[offer_index];
        let results = offer.copies.iter().zip(outcomes);
        let restored = BTreeSet::from_iter(
            results.filter(|(_, outcome)| **outcome == CopyOutcome::Restored).map(|(copy, _)| copy.0),
        );
        offer.restored_sectors.retain(|sector| restored.contains(sector));
        let restores =
            offer.restored_sectors.iter().filter_map(|&sector| Some((sector, offer.snapshot_version?)));
        self.signers[index].backups.restores.extend(restores);
        for ((sector, copy), &outcome) in offer.copies.iter().zip(outcomes) {
            let floor = floors[*sector as usize];
            assert!(
                copy.version >= floor || !matches!(outcome, CopyOutcome::Current | CopyOutcome::Restored),
                "freshness: version {} of sector {sector} is {outcome:?} after {floor}",
                copy.version
            );
            if outcome == CopyOutcome::Restored {
                self.coverage.add("restored_copies", 1);
            }
        }
    }

    /// Starts the final check with one offer, which finds the losses of the whole run. If there may be any, a snapshot
    /// precedes it, and an increment follows. Returns true until those have ended or failed.
    pub(super) fn advance_final_offer(&mut self, cluster: &mut Cluster, index: usize) -> bool {
        let is_open = |id| self.signers[index].backups.open_snapshots.contains(&id);
        self.backups.final_offer = match self.backups.final_offer {
            FinalOffer::Finished => return false,
            FinalOffer::Due if self.backups.probability == 0.0 => return false,
            FinalOffer::Due
                if (0..cluster.get_array_count())
                    .any(|array| cluster.get_oracle(array).may_have_lost_any()) =>
            {
                let open_snapshots = self.signers[index].backups.open_snapshots.clone();
                open_snapshots.into_iter().for_each(|id| self.release_snapshot(cluster, index, id));
                FinalOffer::AwaitingBase(self.start_snapshot(cluster, index, true))
            }
            FinalOffer::AwaitingBase(id) | FinalOffer::AwaitingIncrement(id, _)
                if is_open(id) && self.backups.scans[id as usize].has_open_call =>
            {
                return true;
            }
            FinalOffer::AwaitingBase(id)
                if is_open(id)
                    && let Some(since) = self.backups.scans[id as usize].version =>
            {
                self.release_snapshot(cluster, index, id);
                self.offer_copies(cluster, index);
                FinalOffer::AwaitingOffer(since)
            }
            FinalOffer::Due | FinalOffer::AwaitingBase(_) => {
                self.offer_copies(cluster, index);
                FinalOffer::Finished
            }
            FinalOffer::AwaitingOffer(since) => {
                FinalOffer::AwaitingIncrement(self.start_snapshot(cluster, index, true), since)
            }
            FinalOffer::AwaitingIncrement(id, since)
                if is_open(id) && self.backups.scans[id as usize].version.is_some() =>
            {
                if self.backups.scans[id as usize].since.is_none() {
                    self.select_changes(cluster, index, id, Some(since));
                }
                self.read_batch(cluster, index, id);
                FinalOffer::AwaitingIncrement(id, since)
            }
            FinalOffer::AwaitingIncrement(..) => FinalOffer::Finished,
        };
        self.drain_signer(cluster, index);
        true
    }

    /// Returns whether signer `index` has scanned a snapshot to its end, in a run with backups and without an outage.
    pub(super) fn advance_final_scan(&mut self, cluster: &mut Cluster, index: usize) -> bool {
        if self.backups.probability == 0.0 || self.redundancy != Redundancy::Full {
            return true;
        }
        let open_snapshots = self.signers[index].backups.open_snapshots.clone();
        match self.backups.final_snapshot {
            Some(id) if self.backups.scans[id as usize].is_complete => return true,
            Some(id) if open_snapshots.contains(&id) => self.read_batch(cluster, index, id),
            _ => {
                open_snapshots.into_iter().for_each(|id| self.release_snapshot(cluster, index, id));
                self.backups.final_snapshot = Some(self.start_snapshot(cluster, index, false));
            }
        }
        self.drain_signer(cluster, index);
        false
    }

    /// Call at the end of the run, so that a write below a snapshot's version that commits late fails the check too.
    pub(super) fn check_scans(&mut self, cluster: &Cluster) {
        let values = self.backups.list_committed_values(cluster);
        for scan in &self.backups.scans {
            let (Some(version), Some(since)) = (scan.version, scan.since) else { continue };
            for (&sector, item) in &scan.earlier_items {
                let is_correct = match item {
                    ScanValue::Stored(value) => {
                        (scan.floors[sector as usize]..version).contains(&value.version)
                            && value
                                == values.get(&(sector, value.version)).unwrap_or(&SectorValue::UNWRITTEN)
                    }
                    item => *item == ScanValue::Erased,
                };
                assert!(
                    is_correct,
                    "snapshot: the scan of {version} has {item:?} beneath an open write of sector {sector}"
                );
            }
            for sector in 0..self.layout.capacity() {
                let last_write =
                    values.range((sector, VolumeVersion::UNWRITTEN)..(sector, version)).next_back();
                let expected = last_write.map_or(SectorValue::UNWRITTEN, |(_, value)| value.clone());
                let is_restored = scan.restores.iter().any(|&(other, base)| other == sector && since <= base);
                if is_restored && expected.version < since && scan.is_complete {
                    self.coverage.add("restored_items", 1);
                }
                let is_correct = match scan.items.get(&sector) {
                    Some(ScanValue::Stored(actual)) => {
                        *actual == expected
                            && (expected.version >= since
                                || self
                                    .backups
                                    .offers
                                    .iter()
                                    .any(|offer| offer.restored_sectors.contains(&sector)))
                    }
                    Some(ScanValue::Lost(lost)) => lost.is_none_or(|lost| lost == expected.version),
                    Some(ScanValue::Erased) => expected.content.get_body().is_some(),
                    // Otherwise the changes since this snapshot would omit the sector.
                    Some(ScanValue::Missing) => {
                        let home = self.layout.locate_sector(sector).expect("the sector is in range").home;
                        let mut later_writes = self
                            .backups
                            .sent_values
                            .range((sector, version)..(sector + 1, VolumeVersion::UNWRITTEN));
                        scan.is_partial || cluster.has_exceeded_limit(home) || later_writes.next().is_some()
                    }
                    None => !scan.is_complete || (expected.version < since && !is_restored),
                };
                assert!(
                    is_correct,
                    "snapshot: the scan of {version} since {since} has {:?} for sector {sector}, expected {expected:?}",
                    scan.items.get(&sector)
                );
            }
        }
    }
}
