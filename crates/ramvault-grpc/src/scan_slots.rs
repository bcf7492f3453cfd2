//! Limits the open scans. A slow client loses its scan only to another one, never to a timer.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// The volume's other snapshots stay free for its backups.
pub(crate) const MAX_SCANS: usize = 2;
/// A client reopens its flow-control window in steps of several responses, so even a steady one can exceed this.
pub(crate) const EVICTION_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct ScanSlots(Mutex<Vec<Weak<ScanSlot>>>);

/// Dropping it frees the slot.
#[derive(Default)]
pub(crate) struct ScanSlot {
    blocked_since: Mutex<Option<Instant>>,
    eviction: Notify,
}

impl ScanSlots {
    /// If all slots are taken, it evicts the scan that has waited longest for its client, and for `EVICTION_DELAY` or more.
    pub fn acquire_slot(&self, now: Instant) -> Option<Arc<ScanSlot>> {
        let mut slots = self.0.lock();
        slots.retain(|slot| slot.strong_count() > 0);
        if slots.len() >= MAX_SCANS {
            let get_blocked_time = |slot: &Weak<ScanSlot>| *slot.upgrade()?.blocked_since.lock();
            let times =
                slots.iter().enumerate().filter_map(|(index, slot)| Some((get_blocked_time(slot)?, index)));
            let (_, index) = times.min().filter(|&(time, _)| time + EVICTION_DELAY <= now)?;
            slots.swap_remove(index).upgrade().inspect(|slot| slot.eviction.notify_one());
        }
        let slot = Arc::default();
        slots.push(Arc::downgrade(&slot));
        Some(slot)
    }
}

impl ScanSlot {
    /// Returns `None` if the scan is evicted before `send` has finished.
    pub async fn wait_for_client<T>(&self, send: impl Future<Output = T>) -> Option<T> {
        *self.blocked_since.lock() = Some(Instant::now());
        let result = tokio::select! {
            biased;
            () = self.eviction.notified() => None,
            result = send => Some(result),
        };
        *self.blocked_since.lock() = None;
        result
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn only_a_new_scan_without_a_slot_ends_a_blocked_one() {
        let (slots, start) = (ScanSlots::default(), Instant::now());
        let late_time = start + 100 * EVICTION_DELAY;
        let (blocked, active) = (slots.acquire_slot(start).unwrap(), slots.acquire_slot(start).unwrap());
        let mut wait = pin!(blocked.wait_for_client(pending::<()>()));
        assert_eq!(wait.as_mut().now_or_never(), None);
        assert!(slots.acquire_slot(start).is_none(), "a scan was evicted before EVICTION_DELAY");

        drop(active);
        let active = slots.acquire_slot(late_time).unwrap();
        assert_eq!(wait.as_mut().now_or_never(), None, "a scan was evicted beside a free slot");
        assert_eq!(active.wait_for_client(ready(())).now_or_never(), Some(Some(())));
        let _third = slots.acquire_slot(late_time).unwrap();
        assert_eq!(wait.now_or_never(), Some(None));
        assert!(slots.acquire_slot(late_time).is_none(), "a scan that waits for the volume was evicted");
    }
}
