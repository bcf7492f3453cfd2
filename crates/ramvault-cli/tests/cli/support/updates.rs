//! A background load of verified updates.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle};

use ramvault::{SECTOR_BYTES, Sector, Volume, block_on};

use super::wait_until;

const THREAD_COUNT: u64 = 4;

fn encode_counter(sector: u64, counter: u64) -> Vec<u8> {
    [sector.to_le_bytes(), counter.to_le_bytes()].concat().repeat(SECTOR_BYTES / 16)
}

fn assert_counter(actual: &Sector, sector: u64, counter: u64) {
    assert!(
        actual.data() == Some(&encode_counter(sector, counter)),
        "sector {sector} lost counter {counter}"
    );
}

/// Fills the volume, then increments a counter in each sector of its first half, round after round.
/// Only a refill can carry the second half to a new member. Any error or wrong answer fails the test.
pub struct UpdateLoad {
    counters: Arc<Vec<AtomicU64>>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl UpdateLoad {
    pub fn start(volume: Volume) -> Self {
        let capacity = volume.capacity();
        let writes: Vec<_> =
            (0..capacity).map(|sector| volume.write(sector, &encode_counter(sector, 0))).collect();
        for write in writes {
            write.wait().unwrap();
        }
        let counters: Arc<Vec<_>> = Arc::new((0..capacity).map(|_| AtomicU64::new(0)).collect());
        let is_stopping = Arc::new(AtomicBool::new(false));
        let start_thread = |first_sector: u64| {
            let (volume, counters, is_stopping) = (volume.clone(), counters.clone(), is_stopping.clone());
            let sectors = (first_sector..capacity / 2).step_by(THREAD_COUNT as usize).cycle();
            thread::spawn(move || {
                for sector in sectors.take_while(|_| !is_stopping.load(Relaxed)) {
                    let counter = counters[sector as usize].load(Relaxed);
                    let increment_counter = |actual: &Sector| {
                        assert_counter(actual, sector, counter);
                        Some(encode_counter(sector, counter + 1))
                    };
                    block_on(volume.update(sector, increment_counter)).unwrap();
                    counters[sector as usize].store(counter + 1, Relaxed);
                }
            })
        };
        let threads = (0..THREAD_COUNT).map(start_thread).collect();
        Self { counters, is_stopping, threads }
    }

    /// Returns once more updates have committed.
    pub fn wait_for_progress(&self) {
        let count_updates = || self.counters.iter().map(|counter| counter.load(Relaxed)).sum::<u64>();
        let expected_count = count_updates() + 100;
        wait_until("updates commit", || {
            assert!(!self.threads.iter().any(JoinHandle::is_finished), "an update failed");
            count_updates() >= expected_count
        });
    }

    /// Stops the load, and reads every sector through a new signer, which has no cached copy.
    pub fn verify_with(mut self, attach_volume: impl FnOnce() -> Volume) {
        self.wait_for_progress();
        self.is_stopping.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| thread.join().unwrap());
        let volume = attach_volume();
        let reads: Vec<_> = (0..self.counters.len() as u64).map(|sector| volume.read(sector)).collect();
        for (sector, read) in (0..).zip(reads) {
            assert_counter(&read.wait().unwrap(), sector, self.counters[sector as usize].load(Relaxed));
        }
    }
}

impl Drop for UpdateLoad {
    fn drop(&mut self) {
        self.is_stopping.store(true, Relaxed);
    }
}
