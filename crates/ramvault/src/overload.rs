//! Passes the volume thread's delay estimate to the callers, which refuse their own calls with it.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ramvault_protocol::volume::DelayEstimate;

/// The fields, in nanoseconds. A reader may mix two consecutive estimates, which is as good as either.
#[derive(Default)]
#[repr(align(64))]
pub(crate) struct SharedEstimate([AtomicU64; 5]);

impl SharedEstimate {
    pub fn store(&self, estimate: DelayEstimate) {
        let DelayEstimate { min_latency, queue_delay, delay_per_call, success_interval, expiry_time } =
            estimate;
        for (field, value) in
            self.0.iter().zip([min_latency, queue_delay, delay_per_call, success_interval, expiry_time])
        {
            let nanoseconds = value.as_nanos().try_into().unwrap_or(u64::MAX);
            // An unchanged field stays in the callers' caches.
            if field.load(Relaxed) != nanoseconds {
                field.store(nanoseconds, Relaxed);
            }
        }
    }

    pub fn load(&self) -> DelayEstimate {
        let [min_latency, queue_delay, delay_per_call, success_interval, expiry_time] =
            self.0.each_ref().map(|field| Duration::from_nanos(field.load(Relaxed)));
        DelayEstimate { min_latency, queue_delay, delay_per_call, success_interval, expiry_time }
    }
}
