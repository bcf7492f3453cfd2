//! Runs overlapping writes in their order of admission, so that no part or retry of one overwrites a later one.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeMap;
use tokio::sync::SetOnce;

use super::wire::ErrorCode;

/// Set when a write ends: whether all earlier writes to its bytes had ended too.
#[derive(Clone, Default)]
struct Completion(Arc<SetOnce<bool>>);

impl PartialEq for Completion {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

/// The latest open write of each byte. It has at most two ranges per open write.
#[derive(Clone, Default)]
pub struct WriteOrder(Arc<Mutex<RangeMap<u64, Completion>>>);

/// Blocks later writes to the same bytes until it is dropped.
pub struct WriteGuard {
    order: WriteOrder,
    range: Range<u64>,
    predecessors: Vec<Completion>,
    completion: Completion,
}

impl WriteOrder {
    /// Orders a write of `range`, which must not be empty, after every open one.
    pub fn append_write(&self, range: Range<u64>) -> WriteGuard {
        let (mut writes, completion) = (self.0.lock(), Completion::default());
        let predecessors = writes.overlapping(&range).map(|(_, write)| write.clone()).collect();
        writes.insert(range.clone(), completion.clone());
        WriteGuard { order: self.clone(), range, predecessors, completion }
    }
}

impl WriteGuard {
    /// Waits for every earlier write that overlaps this one. Fails if a stopping server dropped one that still
    /// waited itself, because the writes before that one may be running.
    pub async fn wait_for_predecessors(&mut self) -> Result<(), ErrorCode> {
        while let Some(predecessor) = self.predecessors.last() {
            if !*predecessor.0.wait().await {
                return Err(ErrorCode::Shutdown);
            }
            self.predecessors.pop();
        }
        Ok(())
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        let mut writes = self.order.0.lock();
        let own_entries = writes.overlapping(&self.range).filter(|(_, write)| **write == self.completion);
        for range in Vec::from_iter(own_entries.map(|(range, _)| range.clone())) {
            writes.remove(range);
        }
        drop(writes);
        let _ = self.completion.0.set(self.predecessors.is_empty());
    }
}
