//! A sector store in memory that stalls and refuses on demand.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use ramvault::{Error, SECTOR_BYTES};
use tokio::sync::{OwnedRwLockWriteGuard, RwLock};

use crate::nbd::device::SectorStore;

pub const SIZE: u64 = 64 << 20;

#[derive(Default)]
pub struct MemoryStore {
    pub started_count: AtomicUsize,
    pub finished_count: AtomicUsize,
    sectors: Mutex<HashMap<u64, Vec<u8>>>,
    refusals: Mutex<VecDeque<Error>>,
    /// The error of every operation.
    outage: Mutex<Option<Error>>,
    stall: Arc<RwLock<()>>,
    silent_sectors: Mutex<Range<u64>>,
    sector_errors: Mutex<HashMap<u64, Error>>,
}

impl MemoryStore {
    /// Makes each of the next operations fail with one of `errors`.
    pub fn refuse_next(&self, errors: impl IntoIterator<Item = Error>) {
        self.refusals.lock().unwrap().extend(errors);
    }

    pub fn set_outage(&self, error: Option<Error>) {
        *self.outage.lock().unwrap() = error;
    }

    /// No operation on `sectors` ever finishes.
    pub fn silence_sectors(&self, sectors: Range<u64>) {
        *self.silent_sectors.lock().unwrap() = sectors;
    }

    /// Makes every operation on `sector` fail with `error`.
    pub fn fail_sector(&self, sector: u64, error: Error) {
        self.sector_errors.lock().unwrap().insert(sector, error);
    }

    /// Keeps operations from finishing until the guard is dropped.
    pub async fn pause_operations(&self) -> OwnedRwLockWriteGuard<()> {
        self.stall.clone().write_owned().await
    }

    async fn start_operation(&self, sector: u64) -> Result<(), Error> {
        self.started_count.fetch_add(1, Ordering::SeqCst);
        if self.silent_sectors.lock().unwrap().contains(&sector) {
            return std::future::pending().await;
        }
        drop(self.stall.read().await);
        self.finished_count.fetch_add(1, Ordering::SeqCst);
        let refusal = self.refusals.lock().unwrap().pop_front();
        let refusal = refusal.or_else(|| self.sector_errors.lock().unwrap().get(&sector).cloned());
        refusal.or_else(|| self.outage.lock().unwrap().clone()).map_or(Ok(()), Err)
    }
}

impl SectorStore for Arc<MemoryStore> {
    fn get_sector_count(&self) -> u64 {
        SIZE / SECTOR_BYTES as u64
    }

    async fn read_sector(&self, sector: u64) -> Result<Option<impl AsRef<[u8]>>, Error> {
        self.start_operation(sector).await?;
        Ok(self.sectors.lock().unwrap().get(&sector).cloned())
    }

    async fn write_sector(&self, sector: u64, start: usize, data: &[u8], _: bool) -> Result<(), Error> {
        self.start_operation(sector).await?;
        let mut sectors = self.sectors.lock().unwrap();
        let stored = sectors.entry(sector).or_insert_with(|| vec![0; SECTOR_BYTES]);
        stored[start..][..data.len()].copy_from_slice(data);
        Ok(())
    }

    async fn discard_sector(&self, sector: u64) -> Result<(), Error> {
        self.start_operation(sector).await?;
        self.sectors.lock().unwrap().remove(&sector);
        Ok(())
    }

    async fn wait_fenced(&self, _timeout: std::time::Duration) -> Error {
        std::future::pending().await
    }
}
