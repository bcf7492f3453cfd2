//! Decides the state of each sector from the newest backup that has one.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use ramvault::Version;
use roaring::RoaringBitmap;

use crate::fallback::FallbackQueue;
use crate::reader::PartResults;
use crate::{
    Backup, BackupError, BackupName, BackupReader, Catalog, Chain, Content, Defect, Fallback, Part, Record,
};

/// The newest backed-up state of each sector, once. A sector that it omits is unwritten in that state.
///
/// Only an erased sector hides its copies in earlier backups. For a lost or missing one, the stream gives the newest
/// earlier state, with that state's version. The sector stays lost or missing if there is none, or if that state has no
/// body and a later write is known. The stream fails if a backup that may have a newer state cannot be read.
///
/// A salvaged copy that may be outdated starts the same search, and the newer of the two states applies.
pub struct SectorStream<'a> {
    reader: &'a BackupReader,
    catalog: Catalog,
    /// `None` once every search has ended.
    search: Option<Search>,
    queue: FallbackQueue,
    /// The sectors that the newest chain has a record of.
    seen_sectors: RoaringBitmap,
    /// Each is a lost or missing record, with the highest version that any such record of the sector has.
    undecided_records: BTreeMap<u32, Record<'static>>,
    missing_sectors: RoaringBitmap,
    salvage: Salvage,
    part_count: u64,
}

/// The salvaged copies that may be outdated. Their bodies could fill the memory, so their parts are read again last.
#[derive(Default)]
struct Salvage {
    /// The highest version of each undecided sector's copies.
    versions: BTreeMap<u32, Version>,
    /// The sectors whose copy is known to be the newest state, so that their search has ended.
    newest_sectors: RoaringBitmap,
    backups: BTreeMap<BackupName, Arc<Backup>>,
    parts: Option<PartResults<Part>>,
}

/// The read of one chain, newest backup first.
struct Search {
    parts: PartResults<Part>,
    oldest_backup: Arc<Backup>,
    /// The sectors that it looks for. `None` in the newest chain, which decides all.
    sectors: Option<RoaringBitmap>,
    /// Whether it has skipped a backup or a part, so that the absence of a record proves nothing.
    has_gap: bool,
    /// The full backups that the chain lacks, oldest first, each with the number of parts that are older than it.
    omitted_fulls: Vec<(usize, Fallback)>,
}

fn list_omitted_fulls(chain: &Chain, queue: &FallbackQueue) -> Vec<(usize, Fallback)> {
    let count_older_parts = |fallback: &Fallback| {
        let backups = chain.list_backups().iter().filter(|backup| backup.manifest.get_name() < fallback.name);
        backups.map(|backup| backup.manifest.parts.len()).sum()
    };
    chain
        .list_omitted_fulls(queue)
        .into_iter()
        .map(|fallback| (count_older_parts(&fallback), fallback))
        .collect()
}

impl<'a> SectorStream<'a> {
    pub(crate) fn start(reader: &'a BackupReader) -> Result<Self, BackupError> {
        let chain = reader.get_chain();
        let parts = reader.decrypt_parts(chain.list_backups().iter().rev())?;
        let search = Search {
            parts,
            oldest_backup: Arc::clone(chain.get_full()),
            sectors: None,
            has_gap: false,
            omitted_fulls: list_omitted_fulls(chain, &FallbackQueue::default()),
        };
        Ok(Self {
            reader,
            catalog: reader.catalog.clone(),
            search: Some(search),
            queue: FallbackQueue::default(),
            seen_sectors: RoaringBitmap::new(),
            undecided_records: BTreeMap::new(),
            missing_sectors: RoaringBitmap::new(),
            salvage: Salvage::default(),
            part_count: 0,
        })
    }

    /// Calls `visit` for each sector that the next part decides. Returns false once every sector has been given.
    pub fn read_part(&mut self, visit: impl FnMut(Record<'_>)) -> Result<bool, BackupError> {
        self.check_omitted_fulls()?;
        let Some(search) = &mut self.search else { return self.read_salvaged_part(visit) };
        let is_finished = search.sectors.as_ref().is_some_and(RoaringBitmap::is_empty);
        match (if is_finished { None } else { search.parts.next() }, &search.sectors) {
            (Some(Ok(part)), sectors) => {
                self.part_count += u64::from(sectors.is_none());
                part.iter_records().filter_map(|record| self.decide_sector(record)).for_each(visit);
            }
            (Some(Err(error)), None) => return Err(error),
            (Some(Err(_)), Some(_)) if self.reader.are_older_copies_allowed => search.has_gap = true,
            (Some(Err(error)), Some(sectors)) => return Err(create_fallback_error(sectors, error)),
            (None, _) => {
                let search = self.search.take().expect("a search is open");
                self.finish_search(search);
                self.search = self.start_next_search()?;
                if self.search.is_none() {
                    self.salvage.parts = Some(self.reader.decrypt_parts(self.salvage.backups.values())?);
                }
            }
        }
        Ok(true)
    }

    /// Gives the salvaged copies that no earlier state has replaced, and after the last part every undecided sector.
    fn read_salvaged_part(&mut self, visit: impl FnMut(Record<'_>)) -> Result<bool, BackupError> {
        let Some(parts) = &mut self.salvage.parts else { return Ok(false) };
        let Some(part) = parts.next().transpose()? else {
            self.salvage.parts = None;
            mem::take(&mut self.undecided_records).into_values().for_each(visit);
            return Ok(true);
        };
        let decide_copy = |record| {
            let Record { sector, version, may_be_outdated, .. } = record;
            let is_newest = may_be_outdated && self.salvage.versions.get(&sector) == Some(&version);
            is_newest.then(|| self.apply_earlier_state(Record { may_be_outdated: false, ..record })).flatten()
        };
        part.iter_records().filter_map(decide_copy).for_each(visit);
        Ok(true)
    }

    /// Fails if the search has reached a removed full backup that may have had the state of an undecided sector.
    fn check_omitted_fulls(&mut self) -> Result<(), BackupError> {
        let Some(search) = &mut self.search else { return Ok(()) };
        let remaining_count = search.parts.get_remaining_count();
        while let Some((_, full)) =
            search.omitted_fulls.pop_if(|(part_count, _)| *part_count >= remaining_count)
        {
            let is_needed = |sector: &u32| {
                self.undecided_records.contains_key(sector)
                    && !self.salvage.newest_sectors.contains(*sector)
                    && search.sectors.as_ref().is_none_or(|sectors| sectors.contains(*sector))
            };
            let sectors = RoaringBitmap::from_iter(full.sectors.iter().filter(is_needed));
            if !sectors.is_empty() && !self.reader.are_older_copies_allowed {
                let cause = self.catalog.refuse_backup(full.name, Defect::Missing);
                return Err(create_fallback_error(&sectors, cause));
            }
        }
        Ok(())
    }

    /// Returns the sector's state, if `record`, which is older than all before it, decides that.
    fn decide_sector<'r>(&mut self, record: Record<'r>) -> Option<Record<'r>> {
        let (sector, search) = (record.sector, self.search.as_mut()?);
        match &search.sectors {
            None if self.seen_sectors.insert(sector) => {
                let (version, content) = match record.content {
                    _ if record.may_be_outdated => (Version::UNWRITTEN, Content::Missing),
                    Content::Lost => (record.version, Content::Lost),
                    Content::Missing => (record.version, Content::Missing),
                    _ => return Some(record),
                };
                self.missing_sectors.extend((record.content == Content::Missing).then_some(sector));
                let is_unverified = record.is_unverified;
                let undecided = Record { sector, version, content, is_unverified, may_be_outdated: false };
                self.undecided_records.insert(sector, undecided);
            }
            Some(sectors) if !sectors.contains(sector) => return None,
            _ => {}
        }
        let undecided = self
            .undecided_records
            .get_mut(&sector)
            .filter(|_| !self.salvage.newest_sectors.contains(sector))?;
        if record.content.is_unknown() {
            if record.version > undecided.version {
                (undecided.version, undecided.content) = (record.version, Content::Lost);
            }
            return None;
        }
        if record.may_be_outdated {
            let backup = search.parts.get_last_backup();
            self.salvage.backups.entry(backup.manifest.get_name()).or_insert_with(|| Arc::clone(backup));
            let version = self.salvage.versions.entry(sector).or_insert(record.version);
            *version = record.version.max(*version);
            return None;
        }
        search.sectors.as_mut().map(|sectors| sectors.remove(sector));
        // An erased record has no version. The home's copy follows it, because the erasure waited for that home.
        if self.salvage.versions.get(&sector).is_some_and(|&version| version > record.version) {
            self.salvage.newest_sectors.insert(sector);
            return None;
        }
        self.apply_earlier_state(record)
    }

    /// Decides an undecided sector, whose newest backed-up state is `record`.
    fn apply_earlier_state<'r>(&mut self, record: Record<'r>) -> Option<Record<'r>> {
        let undecided = self.undecided_records.remove(&record.sector)?;
        self.salvage.versions.remove(&record.sector);
        Some(match record.content {
            Content::Written(_) => record,
            Content::Discarded | Content::Unwritten if record.version >= undecided.version => record,
            // Any earlier body was deleted, and must not come back.
            _ => undecided,
        })
    }

    /// Queues the search's undecided sectors for earlier chains, except those that its full backup proves unwritten.
    fn finish_search(&mut self, Search { oldest_backup, sectors, has_gap, .. }: Search) {
        let sectors = sectors.unwrap_or_else(|| self.undecided_records.keys().copied().collect())
            - &self.salvage.newest_sectors;
        if has_gap {
            let name = self.catalog.iter_names_before(oldest_backup.manifest.get_name()).next_back();
            return name.into_iter().for_each(|name| {
                self.queue.push_fallback(Fallback { name, digest: None, sectors: sectors.clone() })
            });
        }
        for sector in &sectors - oldest_backup.manifest.list_unknown_sectors() {
            if self.undecided_records.get(&sector).is_some_and(|record| record.version == Version::UNWRITTEN)
                && !self.salvage.versions.contains_key(&sector)
            {
                self.undecided_records.remove(&sector);
            }
        }
        self.queue.push_fallbacks(&mut self.catalog, &oldest_backup, &sectors);
    }

    fn start_next_search(&mut self) -> Result<Option<Search>, BackupError> {
        while let Some(fallback) = self.queue.pop_newest() {
            // A sector can have two references: to a chain, and to that chain's full backup.
            let version = self.catalog.load_backup(fallback.name).ok().map(|backup| backup.manifest.version);
            let has_newer_copy = |sector: &u32| {
                self.salvage.newest_sectors.contains(*sector)
                    || self
                        .salvage
                        .versions
                        .get(sector)
                        .zip(version)
                        .is_some_and(|(&copy, backup)| copy >= backup)
            };
            let sectors = (fallback.sectors.iter())
                .filter(|sector| self.undecided_records.contains_key(sector) && !has_newer_copy(sector));
            let Some(fallback) = fallback.restrict_to(&sectors.collect()) else { continue };
            let mut omitted_fulls = Vec::new();
            let result = self
                .catalog
                .load_fallback_chain(&fallback)
                .inspect(|chain| omitted_fulls = list_omitted_fulls(chain, &self.queue));
            let (backups, has_gap) = match result {
                Ok(chain) => (chain.list_backups().to_vec(), false),
                Err(_) if self.reader.are_older_copies_allowed => {
                    let names = self.catalog.list_names().into_iter().filter(|&name| name <= fallback.name);
                    (names.filter_map(|name| self.catalog.load_backup(name).ok()).collect(), true)
                }
                Err(error) => return Err(create_fallback_error(&fallback.sectors, error)),
            };
            if let Some(oldest_backup) = backups.first().cloned() {
                let parts = self.reader.decrypt_parts(backups.iter().rev())?;
                return Ok(Some(Search {
                    parts,
                    oldest_backup,
                    sectors: Some(fallback.sectors),
                    has_gap,
                    omitted_fulls,
                }));
            }
        }
        Ok(None)
    }

    /// Returns the number of the newest chain's parts that it has read.
    pub fn get_part_count(&self) -> u64 {
        self.part_count
    }

    /// Returns the sectors read so far that the newest snapshot has as missing. Their states are from earlier snapshots.
    pub fn get_missing_sectors(&self) -> &RoaringBitmap {
        &self.missing_sectors
    }
}

fn create_fallback_error(sectors: &RoaringBitmap, cause: BackupError) -> BackupError {
    BackupError::BrokenFallback { sector_count: sectors.len(), cause: Box::new(cause) }
}
