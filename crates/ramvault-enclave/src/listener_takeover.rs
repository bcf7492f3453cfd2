//! A successor on its incumbent's machine takes over the slot's port, so that no signer needs a new address.

use std::time::Duration;

use ramvault_protocol::{Backoff, NodeKey, Timestamp};
use ramvault_transport::Address;

use crate::acceptor::Acceptor;

/// The incumbent closes its listener within a millisecond of the swap, unless it is paused.
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), MAX_RETRY_DELAY);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The port is free before the swap if a standby has replaced the enclave that had it.
const CANDIDATE_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct ListenerTakeover {
    /// The enclave's only member.
    pub(crate) member_key: NodeKey,
    address: Address,
    is_candidate: bool,
    retry_time: Timestamp,
    /// The failed attempts while the member was no candidate.
    failure_count: u32,
}

impl ListenerTakeover {
    pub(crate) fn new(member_key: NodeKey, address: Address, is_candidate: bool) -> Self {
        Self { member_key, address, is_candidate, retry_time: Timestamp::ZERO, failure_count: 0 }
    }

    pub(crate) fn set_candidate(&mut self, is_candidate: bool) {
        (self.is_candidate, self.retry_time) = (is_candidate, Timestamp::ZERO);
    }

    pub(crate) fn get_retry_time(&self) -> Timestamp {
        self.retry_time
    }

    /// Returns true once `acceptor` listens at the slot's address.
    pub(crate) fn try_listen(&mut self, now: Timestamp, acceptor: &mut Acceptor) -> bool {
        if now < self.retry_time {
            return false;
        }
        let Err(error) = acceptor.replace_listeners(&self.address) else {
            tracing::info!(address = %self.address, "listening at the slot's address");
            return true;
        };
        if self.is_candidate {
            self.retry_time = now + CANDIDATE_RETRY_DELAY;
            return false;
        }
        let retry_delay = BACKOFF.get_delay(self.failure_count);
        self.failure_count = self.failure_count.saturating_add(1);
        if retry_delay < MAX_RETRY_DELAY && BACKOFF.get_delay(self.failure_count) == MAX_RETRY_DELAY {
            tracing::warn!(address = %self.address, %error, "cannot take over the slot's address yet");
        }
        self.retry_time = now + retry_delay;
        false
    }
}
