//! A successor on its incumbent's machine takes over the slot's port, so that no signer needs a new address.

use std::time::Duration;

use ramvault_protocol::Timestamp;
use ramvault_transport::{Address, EndpointId, Transport};

use crate::listener::bind_listener;

/// The incumbent closes its listener within a millisecond of the swap, unless it is paused.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(1);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The port is free before the swap if a standby has replaced the enclave that had it.
const CANDIDATE_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct ListenerTakeover {
    address: Address,
    pub(crate) retry_time: Option<Timestamp>,
    retry_delay: Duration,
    /// It needs no timer, because a candidate repeats its request at least as often.
    candidate_retry_time: Timestamp,
}

impl ListenerTakeover {
    pub(crate) fn new(address: Address, transport: &mut Transport, id: EndpointId) -> Self {
        transport.get_endpoint_mut(id).set_incumbent_address(Some(address.clone()));
        Self {
            address,
            retry_time: None,
            retry_delay: FIRST_RETRY_DELAY,
            candidate_retry_time: Timestamp::ZERO,
        }
    }

    /// Returns true once `transport` listens at the slot's address.
    pub(crate) fn try_listen(
        &mut self,
        now: Timestamp,
        is_candidate: bool,
        transport: &mut Transport,
        id: EndpointId,
    ) -> bool {
        let retry_time = if is_candidate { Some(self.candidate_retry_time) } else { self.retry_time };
        self.retry_time.take_if(|_| is_candidate);
        if retry_time.is_some_and(|retry_time| now < retry_time) {
            return false;
        }
        let Err(error) = bind_listener(&self.address).and_then(|listener| transport.add_listener(listener))
        else {
            let previous_address = transport.iter_listen_addresses().next().cloned();
            previous_address.map(|address| transport.remove_listener(&address));
            transport.get_endpoint_mut(id).set_incumbent_address(None);
            tracing::info!(address = %self.address, "listening at the slot's address");
            return true;
        };
        if is_candidate {
            self.candidate_retry_time = now + CANDIDATE_RETRY_DELAY;
            return false;
        }
        if self.retry_delay < MAX_RETRY_DELAY && self.retry_delay * 2 >= MAX_RETRY_DELAY {
            tracing::warn!(address = %self.address, %error, "cannot take over the slot's address yet");
        }
        self.retry_time = Some(now + self.retry_delay);
        self.retry_delay = (self.retry_delay * 2).min(MAX_RETRY_DELAY);
        false
    }
}
