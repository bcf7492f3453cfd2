//! Collects the status of every slot.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Enclave, Supervisor};
use crate::system::get_resident_bytes;
use crate::{SlotId, SlotStatus};

/// How long all enclaves together have to answer a status request.
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Between the requests to two enclaves. Waking 845 at once delays cold reads by tens of milliseconds.
const STATUS_INTERVAL: Duration = Duration::from_micros(200);
const MAX_STATUS_SPREAD: Duration = Duration::from_millis(200);

impl Supervisor {
    pub(crate) fn list_restart_counts(&self) -> Vec<(SlotId, u64)> {
        let table = self.shared.table.lock();
        table.slots.values().map(|slot| (slot.id, slot.start_count.saturating_sub(1))).collect()
    }

    pub(crate) fn get_statuses(&self) -> Vec<SlotStatus> {
        self.collect_statuses(&[])
    }

    /// Asks all enclaves before it waits, so that any number of paused ones costs one timeout. It does not wait
    /// for those of `silent_slots`.
    pub(crate) fn collect_statuses(&self, silent_slots: &[SlotId]) -> Vec<SlotStatus> {
        let start = Instant::now();
        let enclaves: Vec<_> =
            self.shared.table.lock().slots.values().flat_map(|slot| slot.enclaves.iter().cloned()).collect();
        request_statuses(&enclaves, start);
        let wait_for_answer = |enclave: &Arc<Enclave>| {
            let timeout =
                if silent_slots.contains(&enclave.label.id) { Duration::ZERO } else { STATUS_TIMEOUT };
            Some((Arc::as_ptr(enclave), enclave.wait_for_status(start, start + timeout)?))
        };
        let mut answers: HashMap<_, _> = enclaves.iter().filter_map(wait_for_answer).collect();

        let table = self.shared.table.lock();
        let statuses = table.slots.values().filter_map(|slot| {
            // The answer of a process that has exited since is dropped.
            let answer = slot.get_member_enclave().and_then(|enclave| answers.remove(&Arc::as_ptr(enclave)));
            table.get_status(slot, &self.config.name, answer)
        });
        let mut statuses: Vec<_> = statuses.collect();
        drop(table);
        for status in &mut statuses {
            status.resident_bytes = status.pid.and_then(get_resident_bytes).unwrap_or(0);
        }
        statuses
    }
}

/// Spreads the requests over time, unless the first enclave's answer shows no signer that they could delay.
fn request_statuses(enclaves: &[Arc<Enclave>], start: Instant) {
    let Some(first) = enclaves.first() else { return };
    let interval = STATUS_INTERVAL.min(MAX_STATUS_SPREAD / enclaves.len() as u32);
    for (index, enclave) in (0..).zip(enclaves) {
        // `first` goes by its previous answer until the new one arrives.
        if first.may_have_signer() {
            std::thread::sleep((start + interval * index).saturating_duration_since(Instant::now()));
        }
        enclave.request_status();
    }
}
