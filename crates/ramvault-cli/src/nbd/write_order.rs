//! Keeps overlapping writes in their order of arrival, so that a retry cannot overwrite a later write.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::SetOnce;

/// Every sector write locks a map twice, so the worker threads must rarely need the same one.
const SHARD_COUNT: usize = 32;

type OpenWrites = HashMap<u64, Vec<Arc<OpenWrite>>>;

struct OpenWrite {
    range: Range<usize>,
    completion: SetOnce<()>,
}

/// The open writes of each sector, oldest first. The connections' budgets bound their number.
#[derive(Default)]
pub struct WriteOrder([Mutex<OpenWrites>; SHARD_COUNT]);

/// Blocks later writes to the same bytes until it is dropped.
pub struct WriteGuard<'a> {
    order: &'a WriteOrder,
    sector: u64,
    write: Arc<OpenWrite>,
}

impl WriteOrder {
    fn lock_shard(&self, sector: u64) -> MutexGuard<'_, OpenWrites> {
        self.0[sector as usize % SHARD_COUNT].lock().expect("no holder panics")
    }

    /// Waits for every earlier write that overlaps `range` of `sector`. Writes to other bytes stay concurrent.
    pub async fn lock_range(&self, sector: u64, range: Range<usize>) -> WriteGuard<'_> {
        let write = Arc::new(OpenWrite { range, completion: SetOnce::new() });
        self.lock_shard(sector).entry(sector).or_default().push(write.clone());
        let guard = WriteGuard { order: self, sector, write };
        // The predecessor may have been cancelled before its own predecessor finished, so search again.
        while let Some(predecessor) = guard.find_predecessor() {
            predecessor.completion.wait().await;
        }
        guard
    }
}

impl WriteGuard<'_> {
    fn find_predecessor(&self) -> Option<Arc<OpenWrite>> {
        let sectors = self.order.lock_shard(self.sector);
        let earlier = sectors[&self.sector].iter().take_while(|write| !Arc::ptr_eq(write, &self.write));
        let Range { start, end } = self.write.range;
        earlier.filter(|write| write.range.start < end && start < write.range.end).last().cloned()
    }
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        let mut sectors = self.order.lock_shard(self.sector);
        let writes = sectors.get_mut(&self.sector).expect("a guard's write is listed");
        writes.retain(|write| !Arc::ptr_eq(write, &self.write));
        if writes.is_empty() {
            sectors.remove(&self.sector);
        }
        drop(sectors);
        let _ = self.write.completion.set(());
    }
}
