//! A successor on its incumbent's machine takes over the slot's port, so that no signer needs a new address.

use std::time::Duration;

use ramvault_protocol::{NodeKey, Timestamp};
use ramvault_transport::Address;

use crate::acceptor::Acceptor;

/// The incumbent closes its listener within a millisecond of the swap, unless it is paused.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The port is free before the swap if a standby has replaced the enclave that had it.
const CANDIDATE_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct ListenerTakeover {
    /// The enclave's only member.
    pub(crate) member_key: NodeKey,
    address: Address,
    is_candidate: bool,
    retry_time: Timestamp,
    retry_delay: Duration,
}

impl ListenerTakeover {
    pub(crate) fn new(member_key: NodeKey, address: Address, is_candidate: bool) -> Self {
        Self {
            member_key,
            address,
            is_candidate,
            retry_time: Timestamp::ZERO,
            retry_delay: FIRST_RETRY_DELAY,
        }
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
        if self.retry_delay < MAX_RETRY_DELAY && self.retry_delay * 2 >= MAX_RETRY_DELAY {
            tracing::warn!(address = %self.address, %error, "cannot take over the slot's address yet");
        }
        self.retry_time = now + self.retry_delay;
        self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
        false
    }
}
