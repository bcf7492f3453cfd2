//! Adapts an enclave's timers to the delay with which other enclaves answer.
//!
//! A full link delays answers by seconds. Fixed timeouts then replace every connection, and the handshakes alone
//! keep the link full (`journal/bugs/refill-retries-filled-slow-links.md`).

use std::time::Duration;

use ramvault_protocol::Timestamp;

/// A sample counts for one to two of these.
const WINDOW: Duration = Duration::from_secs(15);
/// TCP doubles its timeout with each loss, so this allows for two more losses than were seen.
const TIMEOUT_FACTOR: u32 = 4;
const MAX_TIMEOUT: Duration = Duration::from_secs(20);

/// The longest recent time from a `Hello` or a first probe to its answer. Silence is no sample, so a partition or a
/// dead peer changes no timer.
#[derive(Default)]
pub(crate) struct PeerDelay {
    window_index: u64,
    /// Of that window, and of the one before.
    max_delays: [Duration; 2],
}

impl PeerDelay {
    fn get_window(&self, now: Timestamp) -> Self {
        let window_index = (now.as_secs() / WINDOW.as_secs()).max(self.window_index);
        let max_delays = match window_index - self.window_index {
            0 => self.max_delays,
            1 => [Duration::ZERO, self.max_delays[0]],
            _ => Default::default(),
        };
        Self { window_index, max_delays }
    }

    pub(crate) fn record_sample(&mut self, now: Timestamp, delay: Duration) {
        *self = self.get_window(now);
        self.max_delays[0] = self.max_delays[0].max(delay);
    }

    pub(crate) fn get_delay(&self, now: Timestamp) -> Duration {
        let [current, previous] = self.get_window(now).max_delays;
        current.max(previous)
    }

    /// Returns how long a connection waits for an answer, if that exceeds its fixed timeout.
    pub(crate) fn get_timeout(&self, now: Timestamp) -> Duration {
        self.get_delay(now).saturating_mul(TIMEOUT_FACTOR).min(MAX_TIMEOUT)
    }
}
