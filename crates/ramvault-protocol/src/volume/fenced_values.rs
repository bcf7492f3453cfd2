//! What a fenced signer does with its values. It keeps those of each array until that has shown a quorum, because the
//! successor has no copy (`journal/only-copy.md`). So does the source of an online cutover, until its target is active.
//!
//! It rewrites a home that it still owns after a majority seal. That is as safe as a signer whose notice of its
//! successor is late: the successor uses no sector of a home before it has fenced that home.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use super::array::ArrayWrites;
use super::header::encode_value;
use super::sectors::SectorTable;
use super::{HomeLocation, SectorValue, VolumeState, VolumeStatus};
use crate::{ArrayCommand, ArrayEvent, RESTORE_OBJECTION, SectorIndex};

/// The indexes that one `handle_timeout` wipes.
const WIPE_STEP_LENGTH: u32 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// No majority seal is known. The values are redundant once the confirmation `token` has arrived.
    Confirming { token: u64 },
    /// The array has another owner. The record that said so may have waited in a socket during a later majority seal, so
    /// the values are redundant only once a probe has found a quorum.
    Probing,
    /// After a majority seal. Only a home is rewritten, because the successor owns the cache array.
    Restoring { next_index: u32 },
    /// The successor has attached before the restore ended, so only the version proof can take the values.
    AwaitingOffer,
    /// The array is lost, and its values only wait for the target of a cutover. They hold no close back.
    AwaitingHandOver,
}

struct KeptArray {
    phase: Phase,
    is_available: bool,
    last_write_token: u64,
    /// Whether a rewrite, or a discard of a body, is uncommitted.
    has_open_writes: bool,
    /// The bodies beneath the discards that were open at the fencing.
    discarded_body_count: usize,
    /// The lines of a home's sectors that have a body. A successor may have written them back, and evicted them.
    line_count: usize,
    /// By sector, the values that the open writes had replaced in memory at the fencing.
    replaced_values: Vec<(u64, SectorValue)>,
}

pub(super) struct FencedValues {
    pub sectors: SectorTable,
    /// The sectors whose value in `sectors` had not committed.
    pub uncommitted_sectors: BTreeSet<u32>,
    cache_array: usize,
    /// Not empty.
    kept_arrays: BTreeMap<usize, KeptArray>,
    /// The homes that are no longer kept, each with the next index to wipe.
    wipe_cursors: Vec<(usize, u32)>,
}

impl FencedValues {
    pub fn count_kept_bodies(&self) -> u64 {
        let is_cache_kept = self.is_kept(self.cache_array);
        let count_bodies = |(&array, kept): (&usize, &KeptArray)| {
            let line_count = if is_cache_kept { 0 } else { kept.line_count };
            (self.sectors.get_body_count(array) + kept.discarded_body_count + line_count) as u64
        };
        self.kept_arrays
            .iter()
            .filter(|(_, kept)| kept.phase != Phase::AwaitingHandOver)
            .map(count_bodies)
            .sum()
    }

    pub fn has_pending_wipe(&self) -> bool {
        !self.wipe_cursors.is_empty() || !self.sectors.is_wiped()
    }

    pub fn is_kept(&self, array: usize) -> bool {
        self.kept_arrays.contains_key(&array)
    }
}

impl<C> VolumeState<C> {
    /// Takes the sectors of a volume that is being fenced, if it may have an only copy.
    pub(super) fn keep_fenced_values(&mut self) {
        if !matches!(self.status, VolumeStatus::Serving { .. }) {
            return;
        }
        let (mut kept_arrays, cache_array) = (BTreeMap::new(), self.layout.cache_array());
        let mut line_counts = vec![0; self.arrays.len()];
        for (_, entry) in self.sectors.iter().filter(|(_, entry)| entry.line.is_some() && entry.has_body()) {
            line_counts[entry.location.home] += 1;
        }
        for (array, line_count) in line_counts.into_iter().enumerate() {
            let is_restorable = self.is_restorable(array);
            if self.count_bodies(array) + line_count > 0 && (is_restorable || self.is_frozen()) {
                // Members also report a successor only in answer to a request.
                let token = self.arrays[array].confirmations.issue_token();
                self.commands.extend(is_restorable.then_some((array, ArrayCommand::Confirm { token })));
                let phase = if !is_restorable {
                    Phase::AwaitingHandOver
                } else if self.is_restoring(array) {
                    Phase::Restoring { next_index: 0 }
                } else {
                    Phase::Confirming { token }
                };
                let state = &self.arrays[array];
                let (is_available, last_write_token) = (!state.is_refusing, state.commits.get_last_token());
                let discarded_body_count = state.open_discard_tokens.len();
                let replaced_values = Vec::from_iter(state.iter_open_values().filter_map(|(key, value)| {
                    let entry = &self.sectors[key];
                    (entry.value.as_ref().map(|newest| newest.version) != Some(value.version))
                        .then(|| (entry.sector.into(), value.clone()))
                }));
                kept_arrays.insert(
                    array,
                    KeptArray {
                        phase,
                        is_available,
                        last_write_token,
                        has_open_writes: discarded_body_count > 0,
                        discarded_body_count,
                        line_count,
                        replaced_values,
                    },
                );
            }
        }
        if kept_arrays.is_empty() {
            return;
        }
        let unkept_arrays =
            Vec::from_iter((0..self.arrays.len()).filter(|array| !kept_arrays.contains_key(array)));
        let uncommitted = self.sectors.iter().filter(|(_, entry)| !self.is_committed(entry.last_write));
        let uncommitted_sectors = uncommitted.map(|(_, entry)| entry.sector).collect();
        let sectors = mem::replace(&mut self.sectors, SectorTable::create_empty());
        self.fenced_values = Some(Box::new(FencedValues {
            sectors,
            uncommitted_sectors,
            cache_array,
            kept_arrays,
            wipe_cursors: Vec::new(),
        }));
        unkept_arrays.into_iter().for_each(|array| self.start_fenced_wipe(array));
        (0..self.layout.home_count()).for_each(|home| self.continue_fenced_restore(home));
    }

    /// Takes every event of a volume that has failed.
    pub(super) fn handle_fenced_event(&mut self, array: usize, event: ArrayEvent) {
        let is_in_cutover = self.is_frozen();
        let Some(values) = &mut self.fenced_values else { return };
        let Some(kept) = values.kept_arrays.get_mut(&array) else { return };
        match (event, kept.phase) {
            (_, Phase::AwaitingHandOver) => {}
            // Before the target is active, one loss can still take both volumes.
            (ArrayEvent::Confirmed { .. } | ArrayEvent::Probed(_), _) if is_in_cutover => {}
            (ArrayEvent::MajoritySealed { .. }, Phase::Probing | Phase::AwaitingOffer) => {
                kept.phase = Phase::AwaitingOffer
            }
            (ArrayEvent::MajoritySealed { .. }, _) => kept.phase = Phase::Restoring { next_index: 0 },
            (ArrayEvent::Fenced { .. } | ArrayEvent::WrongLifecycle(_), Phase::Restoring { .. }) => {
                kept.phase = Phase::AwaitingOffer
            }
            (ArrayEvent::Fenced { .. } | ArrayEvent::WrongLifecycle(_), Phase::Confirming { .. }) => {
                kept.phase = Phase::Probing;
                self.commands.push_back((array, ArrayCommand::Probe));
            }
            (ArrayEvent::Probed(probe), Phase::Probing) if probe.is_reachable => {
                self.release_fenced_array(array)
            }
            (ArrayEvent::Confirmed { token }, Phase::Confirming { token: expected }) if token >= expected => {
                self.release_fenced_array(array)
            }
            (ArrayEvent::Acknowledged { token }, _) => kept.has_open_writes &= token < kept.last_write_token,
            (ArrayEvent::Availability(Err(cause)), _) if cause.is_lost() => {
                let arrays = if array == self.layout.cache_array() { 0..=array } else { array..=array };
                if is_in_cutover {
                    values
                        .kept_arrays
                        .range_mut(arrays)
                        .for_each(|(_, kept)| kept.phase = Phase::AwaitingHandOver);
                } else {
                    arrays.for_each(|array| self.release_fenced_array(array));
                }
            }
            (ArrayEvent::Availability(availability), _) => kept.is_available = availability.is_ok(),
            (ArrayEvent::OwnerQuery { slot, query }, phase) => {
                let is_restoring = matches!(phase, Phase::Restoring { .. });
                let unavailable_arrays = Vec::from_iter(is_restoring.then_some(RESTORE_OBJECTION));
                self.commands
                    .push_back((array, ArrayCommand::ReportToStandby { slot, query, unavailable_arrays }));
            }
            _ => {}
        }
        if array != self.layout.cache_array() {
            self.continue_fenced_restore(array);
        }
    }

    /// Sends `home` its next batch of values under their versions, or releases it after the last one.
    fn continue_fenced_restore(&mut self, home: usize) {
        let Some(values) = self.fenced_values.as_deref_mut() else { return };
        let Some(KeptArray {
            phase: Phase::Restoring { next_index },
            is_available: true,
            has_open_writes: has_open_writes @ false,
            last_write_token,
            ..
        }) = values.kept_arrays.get_mut(&home)
        else {
            return;
        };
        let mut remaining_count = self.config.limits.preload_sectors;
        while remaining_count > 0 && *next_index < self.layout.get_home_sector_count() {
            let location = HomeLocation { home, index: SectorIndex(*next_index) };
            *next_index += 1;
            if let Some(sector) = self.layout.find_sector(location)
                && let Some(value) = values.sectors.find_home_body(sector, location)
            {
                let plaintext = encode_value(sector, value, &self.zero_body);
                let writes = ArrayWrites::from_buf([(location.index, Some(plaintext))]);
                (*last_write_token, *has_open_writes) = (*last_write_token + 1, true);
                self.commands.push_back((home, ArrayCommand::Write { token: *last_write_token, writes }));
                self.counters.rewrite_count += 1;
                remaining_count -= 1;
            }
        }
        if !*has_open_writes {
            self.release_fenced_array(home);
        }
    }

    /// Returns the values of a fenced volume that only `Operation::OfferCopies` of a later attach can restore. The
    /// caller then has their only copy.
    pub fn take_unrestored_copies(&mut self) -> Vec<(u64, SectorValue)> {
        let Some(values) = &self.fenced_values else { return Vec::new() };
        let arrays = values.kept_arrays.iter().filter(|(_, kept)| kept.phase == Phase::AwaitingOffer);
        let (arrays, mut copies) = (Vec::from_iter(arrays.map(|(&array, _)| array)), Vec::new());
        if arrays.is_empty() {
            return copies;
        }
        let needs_line = |home| arrays.contains(&values.cache_array) || arrays.contains(&home);
        // The line has one of the two, because an open write may have committed.
        for (_, entry) in
            values.sectors.iter().filter(|(_, entry)| entry.line.is_some() && needs_line(entry.location.home))
        {
            let committed =
                entry.write_back_value.iter().filter(|&value| Some(value) != entry.value.as_ref());
            copies.extend(committed.chain(&entry.value).map(|value| (entry.sector.into(), value.clone())));
        }
        for &array in &arrays {
            copies.extend_from_slice(&values.kept_arrays[&array].replaced_values);
            if array == values.cache_array {
                continue;
            }
            copies.extend((0..self.layout.get_home_sector_count()).filter_map(|index| {
                let location = HomeLocation { home: array, index: SectorIndex(index) };
                let sector = self.layout.find_sector(location)?;
                Some((sector.into(), values.sectors.find_home_body(sector, location)?.clone()))
            }));
        }
        arrays.into_iter().for_each(|array| self.release_fenced_array(array));
        copies
    }

    /// Asks each kept array for a quorum again, because a cutover has ignored its answer. Releases the lost ones.
    pub(super) fn repeat_fenced_checks(&mut self) {
        let mut lost_arrays = Vec::new();
        for (&array, kept) in self.fenced_values.iter_mut().flat_map(|values| &mut values.kept_arrays) {
            match &mut kept.phase {
                Phase::Confirming { token } => {
                    *token += 1;
                    self.commands.push_back((array, ArrayCommand::Confirm { token: *token }));
                }
                Phase::Probing => self.commands.push_back((array, ArrayCommand::Probe)),
                Phase::Restoring { .. } | Phase::AwaitingOffer => {}
                Phase::AwaitingHandOver => lost_arrays.push(array),
            }
        }
        lost_arrays.into_iter().for_each(|array| self.release_fenced_array(array));
    }

    pub(super) fn release_fenced_array(&mut self, array: usize) {
        if self.fenced_values.as_mut().and_then(|values| values.kept_arrays.remove(&array)).is_none() {
            return;
        }
        self.commands.retain(|&(other, _)| other != array);
        self.commands.push_back((array, ArrayCommand::Stop));
        match self.fenced_values.take_if(|values| values.kept_arrays.is_empty()) {
            Some(values) => {
                self.sectors = values.sectors;
                self.sectors.clear();
            }
            None => self.start_fenced_wipe(array),
        }
    }

    /// Another array may be kept for hours, and this one's values include keys that the successor deletes.
    fn start_fenced_wipe(&mut self, array: usize) {
        let values = self.fenced_values.as_mut().expect("another array is kept");
        if array == self.layout.cache_array() {
            values.sectors.wipe_line_values(|home| !values.kept_arrays.contains_key(&home));
        } else {
            values.wipe_cursors.push((array, 0));
        }
    }

    pub(super) fn continue_fenced_wipe(&mut self) {
        let Some(values) = self.fenced_values.as_deref_mut() else { return };
        values.sectors.continue_wipe();
        let Some((home, start)) = values.wipe_cursors.pop() else { return };
        let end = self.layout.get_home_sector_count().min(start.saturating_add(WIPE_STEP_LENGTH));
        let should_wipe_lines = !values.is_kept(values.cache_array);
        for location in (start..end).map(|index| HomeLocation { home, index: SectorIndex(index) }) {
            if let Some(sector) = self.layout.find_sector(location) {
                values.sectors.wipe_home_value(sector, location, should_wipe_lines);
            }
        }
        values.wipe_cursors.extend((end < self.layout.get_home_sector_count()).then_some((home, end)));
    }
}
