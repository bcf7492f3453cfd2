//! Has the kernel back the tables of an enclave, so that its lanes take no page faults (`journal/bulk-cpu.md`).

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ramvault_memory::read_available_bytes;
use ramvault_transport::YieldTimer;

use crate::memory::HEAP_ALLOWANCE_BYTES;
use crate::table::{STEP_BYTES, TableRange};

/// For all tables together. Each thread holds the address space's lock, for which a lane's heap may wait.
const MAX_THREADS: usize = 3;
const MIN_BYTES_PER_THREAD: usize = 256 << 20;
const STACK_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// A joiner that waits for its refill stores live writes, each of which may fault a huge page.
    Early,
    /// The member writes its table now.
    Urgent,
}

struct Job {
    range: TableRange,
    priority: Priority,
    next_offset: usize,
}

#[derive(Default)]
struct Queue {
    /// At most one for each table.
    jobs: VecDeque<Job>,
    thread_count: usize,
}

impl Queue {
    fn add_job(&mut self, range: TableRange, priority: Priority) {
        match self.jobs.iter_mut().find(|job| job.range.is_same_table(&range)) {
            Some(job) => job.priority = job.priority.max(priority),
            None => self.jobs.push_back(Job { range, priority, next_offset: 0 }),
        }
    }

    /// Urgent tables take turns. The others follow one by one.
    fn take_step(&mut self) -> Option<(TableRange, Priority, usize)> {
        let index = self.jobs.iter().position(|job| job.priority == Priority::Urgent).unwrap_or(0);
        let mut job = self.jobs.remove(index)?;
        let step = (job.range.clone(), job.priority, job.next_offset);
        job.next_offset += STEP_BYTES;
        if job.next_offset < job.range.byte_count {
            self.jobs.insert(if job.priority == Priority::Urgent { self.jobs.len() } else { 0 }, job);
        }
        Some(step)
    }

    fn count_needed_threads(&self) -> usize {
        let byte_count: usize = self.jobs.iter().map(|job| job.range.byte_count - job.next_offset).sum();
        (byte_count / MIN_BYTES_PER_THREAD).clamp(1, MAX_THREADS)
    }
}

/// Its threads run only while a table waits. After any failure, pages are backed when they are first written.
#[derive(Clone, Default)]
pub(crate) struct Populator(Arc<Mutex<Queue>>);

impl Populator {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Backs `range` in ascending order.
    pub(crate) fn add_table(&self, range: TableRange, priority: Priority) {
        let mut queue = self.lock_queue();
        queue.add_job(range, priority);
        for _ in queue.thread_count..queue.count_needed_threads() {
            let builder = std::thread::Builder::new().name("populate".to_owned()).stack_size(STACK_BYTES);
            let populator = self.clone();
            queue.thread_count += usize::from(builder.spawn(move || populator.run_steps()).is_ok());
        }
    }

    fn run_steps(&self) {
        let mut yield_timer = YieldTimer::default();
        loop {
            yield_timer.yield_if_due();
            let mut queue = self.lock_queue();
            let Some((range, priority, offset)) = queue.take_step() else { return queue.thread_count -= 1 };
            drop(queue);
            // The table that this one replaces may not have been freed yet.
            let lacks_memory = (priority, offset) == (Priority::Early, 0)
                && read_available_bytes()
                    .is_some_and(|bytes| bytes < range.byte_count as u64 + HEAP_ALLOWANCE_BYTES);
            if lacks_memory || range.populate_step(offset).is_none() {
                self.lock_queue()
                    .jobs
                    .retain(|job| job.priority > priority || !job.range.is_same_table(&range));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::Table;

    #[test]
    fn urgent_tables_take_turns_before_early_ones_and_keep_their_progress() {
        let tables = [(); 4].map(|()| Table::map(2 * STEP_BYTES as u64).unwrap());
        let mut queue = Queue::default();
        tables.iter().for_each(|table| queue.add_job(table.get_range(), Priority::Early));
        let take_step = |queue: &mut Queue| {
            let (range, _, offset) = queue.take_step()?;
            Some((
                tables.iter().position(|table| table.get_range().is_same_table(&range))?,
                offset / STEP_BYTES,
            ))
        };
        assert_eq!(take_step(&mut queue), Some((0, 0)));
        [0, 2, 3].into_iter().for_each(|index| queue.add_job(tables[index].get_range(), Priority::Urgent));
        let steps = Vec::from_iter(std::iter::from_fn(|| take_step(&mut queue)));
        assert_eq!(steps, [(0, 1), (2, 0), (3, 0), (2, 1), (3, 1), (1, 0), (1, 1)]);
    }

    #[test]
    fn many_tables_share_at_most_three_threads() {
        for (table_count, expected) in [(1, 1), (4, 2), (96, MAX_THREADS)] {
            let tables = Vec::from_iter((0..table_count).map(|_| Table::map(128 << 20).unwrap()));
            let mut queue = Queue::default();
            tables.iter().for_each(|table| queue.add_job(table.get_range(), Priority::Early));
            assert_eq!(queue.count_needed_threads(), expected);
        }
    }
}
