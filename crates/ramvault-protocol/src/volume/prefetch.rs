//! Overlaps the cache misses of a batch of inputs (`journal/throughput.md`).
//!
//! An operation misses the cache about ten times, on the one thread that limits
//! throughput. Nothing in this file changes any state.

use std::sync::Arc;

use super::sectors::EntryKey;
use super::{Body, Operation, OperationId, SectorContent, UpdateDecision, VolumeState};
use crate::prefetch::{Access, prefetch_range};
use crate::{ArrayEvent, StoredValue};

/// How many items ahead a loop prefetches.
pub(super) const PREFETCH_DISTANCE: usize = 4;

/// Covers the reference counts and the length, not the bytes.
fn prefetch_body(body: &Body) {
    prefetch_range(Arc::as_ptr(body).cast::<u8>().wrapping_sub(16), 40, Access::Write);
}

impl<C> VolumeState<C> {
    /// A hint that `operation` is submitted soon. These hints work best a few dozen inputs ahead.
    pub fn prefetch_operation(&self, operation: &Operation) {
        if let Operation::Write(write) | Operation::WriteCold(write) = operation
            && let Some(body) = &write.body
        {
            prefetch_body(body);
        }
    }

    /// A hint that operations on `sectors` begin next. Each pass starts the misses on which the next would wait.
    pub fn prefetch_sectors(&self, sectors: &[u64]) {
        let locate = |sector| move || self.layout.locate_sector(sector);
        sectors.iter().for_each(|&sector| self.sectors.prefetch_index(sector as u32));
        sectors.iter().for_each(|&sector| self.sectors.prefetch_sector(sector as u32, locate(sector)));
        for value in
            sectors.iter().filter_map(|&sector| self.sectors.find_value(sector as u32, locate(sector)))
        {
            if let SectorContent::Written(body) = &value.content {
                prefetch_body(body);
            }
        }
    }

    /// A hint that update `id` finishes soon. `prefetch_updates` follows it.
    pub fn prefetch_decision(&self, id: OperationId, decision: &UpdateDecision) {
        if let UpdateDecision::Write(body) = decision {
            prefetch_body(body);
        }
        self.scheduler.prefetch(id);
    }

    /// A hint that the updates `ids` finish next.
    pub fn prefetch_updates(&self, ids: impl Iterator<Item = OperationId>) {
        for id in ids.filter(|&id| self.scheduler.is_open(id)) {
            self.scheduler[id].targets.iter().for_each(|target| self.sectors.prefetch_entry(target.entry));
        }
    }

    /// A hint that `events` are handled next.
    pub fn prefetch_events(&self, events: &[(usize, ArrayEvent)]) {
        for (_, event) in events {
            if let ArrayEvent::Read { result: Ok(StoredValue::Written(plaintext)), .. } = event {
                prefetch_body(&plaintext.body);
            }
        }
        let loaded_keys = events.iter().filter_map(|(array, event)| match event {
            // Only the token of a body's load is its entry's key.
            ArrayEvent::Read { token, .. } if *array < self.layout.home_count() => {
                EntryKey::try_from(*token).ok()
            }
            _ => None,
        });
        loaded_keys.clone().for_each(|key| self.sectors.prefetch_entry(key));
        for entry in loaded_keys.filter_map(|key| self.sectors.get_entry(key)) {
            entry.load_waiters.iter().for_each(|&id| self.scheduler.prefetch(id));
        }
    }
}
