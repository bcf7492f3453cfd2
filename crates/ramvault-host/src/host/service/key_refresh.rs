//! Lets a host that was cut off learn of a rotation before it obeys a key (`journal/bugs/open-limits-of-host-authentication.md`).

use std::time::Duration;

use super::Service;
use super::synchronization::PEER_TIMEOUT;
use crate::control::{Access, Request, query_hosts};

/// Longer than the interval of the synchronization, and shorter than the 10 s for which `rotate-key` tries a silent host.
const MAX_KEY_AGE: Duration = Duration::from_secs(8);
const SAMPLE_SIZE: usize = 8;

impl Service {
    /// Asks some other hosts for their rotations, unless one has answered recently. If none answers, the keys stay valid,
    /// because the survivors of an outage must obey their operator.
    pub(super) fn refresh_keys(&self, request: &Request) {
        if request.get_access() == Access::Change
            && self.get_layout().is_some()
            && !self.keyring.has_exchanged_keys_within(MAX_KEY_AGE)
        {
            // The handshake carries the rotations.
            query_hosts(self.sample_peer_clients(SAMPLE_SIZE, |_| false).0, PEER_TIMEOUT, |client| {
                client.send_request::<Vec<String>>(Request::ListHosts)
            });
        }
    }
}
