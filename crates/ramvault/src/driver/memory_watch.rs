//! Keeps the whole volume in memory once it fits, until memory runs out.
//!
//! The decision at the attach is only the first: a standby makes it beside its signer, and a migration's target beside
//! its source, whose memory is free later.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use ramvault_memory::read_available_bytes;

use super::Driver;
use super::call::Input;
use crate::Addresses;
use crate::memory::{count_fitting_sectors, get_reserve_bytes};

/// Ten signers together load about 1 GB in this time.
const SHORTAGE_INTERVAL: Duration = Duration::from_millis(100);
const FIT_INTERVAL: Duration = Duration::from_secs(1);

/// Its drop ends the watch.
pub(super) struct MemoryWatch {
    sender: mpsc::Sender<()>,
    has_started: bool,
    has_adopted_volume: Arc<AtomicBool>,
}

impl MemoryWatch {
    /// Starts a thread, which waits for `start`.
    pub fn new(
        driver: Arc<Driver>,
        addresses: Addresses,
        sector_count: u64,
        is_kept: bool,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let has_adopted_volume = Arc::new(AtomicBool::new(false));
        let adoption_flag = Arc::clone(&has_adopted_volume);
        let run_thread = move || {
            let reserve_bytes = get_reserve_bytes(sector_count);
            receiver.recv().ok()?;
            watch_memory(
                is_kept,
                || adoption_flag.swap(false, Relaxed) || count_fitting_sectors(&addresses) >= sector_count,
                || reserve_bytes > 0 && read_available_bytes().is_some_and(|bytes| bytes < reserve_bytes),
                |interval| (receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout)).then_some(()),
                |should_keep| driver.send_input(Input::KeepVolume(should_keep)),
            )
        };
        std::thread::Builder::new().name("ramvault-memory".into()).spawn(run_thread)?;
        Ok(Self { sender, has_started: false, has_adopted_volume })
    }

    /// Ends the wait for the volume to fit, because it is in memory already. The watch for a shortage then begins.
    pub fn report_kept_volume(&self) {
        self.has_adopted_volume.store(true, Relaxed);
    }

    /// Call once the volume serves its callers.
    pub fn start(&mut self) {
        if !std::mem::replace(&mut self.has_started, true) {
            self.sender.send(()).ok();
        }
    }
}

/// It ends when `sleep` returns `None`, or at a shortage after the load has begun. Signers that share a machine would
/// otherwise load and free their volumes in turns.
fn watch_memory(
    is_kept: bool,
    mut does_volume_fit: impl FnMut() -> bool,
    mut is_memory_short: impl FnMut() -> bool,
    mut sleep: impl FnMut(Duration) -> Option<()>,
    mut keep_volume: impl FnMut(bool),
) -> Option<()> {
    if !is_kept || is_memory_short() {
        // This input could otherwise follow a migration's hand-over, and free the adopted values.
        if is_kept {
            keep_volume(false);
        }
        while !does_volume_fit() {
            sleep(FIT_INTERVAL)?;
        }
        keep_volume(true);
    }
    while !is_memory_short() {
        sleep(SHORTAGE_INTERVAL)?;
    }
    keep_volume(false);
    Some(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    /// Each reading lasts until the next sleep. The volume fits from 20, and memory is short below 10.
    fn list_decisions(is_kept: bool, readings: &[u64]) -> Vec<(usize, bool)> {
        let (index, mut decisions) = (Cell::new(0), Vec::new());
        super::watch_memory(
            is_kept,
            || readings[index.get()] >= 20,
            || readings[index.get()] < 10,
            |_| (index.get() + 1 < readings.len()).then(|| index.set(index.get() + 1)),
            |should_keep| decisions.push((index.get(), should_keep)),
        );
        decisions
    }

    #[test]
    fn a_volume_is_kept_once_it_fits_and_freed_for_good_at_a_shortage() {
        assert_eq!(list_decisions(false, &[19, 5, 20, 10, 9, 30]), [(2, true), (4, false)]);
        assert_eq!(list_decisions(true, &[15, 10, 9, 30]), [(2, false)]);
    }

    #[test]
    fn a_shortage_that_precedes_the_load_only_delays_it() {
        assert_eq!(list_decisions(true, &[9, 20, 20]), [(0, false), (1, true)]);
    }
}
