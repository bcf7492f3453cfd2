//! A member learns whether a client can open a session with another enclave, before that one replaces it.
//!
//! A client dials no enclave that its record does not list, and no host can test a path from the client.

use std::time::Duration;

use ramvault_protocol::{NodeKey, Timestamp};

use super::Endpoint;
use crate::dialer::AddressHint;
use crate::socket::connect_socket;

const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Exceeds `REQUEST_INTERVAL` and the longest handshake together.
const RESULT_LIFETIME: Duration = Duration::from_secs(5);

/// What a member knows about one enclave that it has a session with.
#[derive(Default)]
pub(super) struct DialTestState {
    next_request_time: Timestamp,
    /// The last client that reached the enclave, and when it reported that.
    last_success: Option<(NodeKey, Timestamp)>,
    /// The first request since then, while a client has had a session.
    first_request_time: Option<Timestamp>,
    /// The requests of `RESULT_LIFETIME` had no success, and none has had one since.
    has_failed: bool,
}

/// Marks a client's link that closes as soon as its handshake has authenticated the listener.
pub(super) struct DialTest {
    requester: NodeKey,
    target: AddressHint,
}

impl Endpoint {
    /// Returns whether `client` has a session with this member, and has not recently shown that it can open one with
    /// the enclave `key`. Calls repeat the test. An enclave that will take over this member's address is not
    /// tested. A failed test counts until one succeeds, because a client that has paused or restarts will return.
    pub fn is_unreachable_for_client(&mut self, now: Timestamp, client: NodeKey, key: NodeKey) -> bool {
        let Some(client_index) =
            self.routes.iter().rfind(|route| route.key == client).map(|route| route.link_index)
        else {
            let route = self.routes.iter_mut().find(|route| route.key == key);
            return route.is_some_and(|route| {
                let state = &mut route.dial_test;
                state.first_request_time = None;
                state.has_failed
            });
        };
        let Some(route) = self.routes.iter_mut().find(|route| route.key == key) else { return true };
        let Some((slot, address)) = route.remote.slot.zip(route.remote.advertised_address.clone()) else {
            return true;
        };
        if String::from(address.clone()) == self.context.advertised_address {
            return false;
        }
        let state = &mut route.dial_test;
        let is_reached =
            state.last_success.is_some_and(|(other, time)| other == client && now < time + RESULT_LIFETIME);
        state.has_failed |= now >= *state.first_request_time.get_or_insert(now) + RESULT_LIFETIME;
        if now >= state.next_request_time {
            state.next_request_time = now + REQUEST_INTERVAL;
            self.get_link(client_index)
                .connection
                .queue_dial_request(now, &AddressHint { slot, key, address });
            self.schedule_write(client_index);
        }
        !is_reached
    }

    /// A client runs one test at a time for each slot. The member repeats a request that is dropped here.
    pub(super) fn start_dial_test(&mut self, now: Timestamp, requester: NodeKey, target: AddressHint) {
        if self.has_session(target.key) {
            return self.report_dial_success(requester, target.key);
        }
        let mut tests = self.links.iter().flatten().filter_map(|link| link.dial_test.as_ref());
        let is_running = tests.any(|test| test.target.slot == target.slot);
        if is_running || target.slot.index() >= self.dialers.len() {
            return;
        }
        let carrier = connect_socket(&target.address);
        self.context.counters.dial_count += 1;
        match carrier
            .and_then(|carrier| self.add_link(now, carrier, Some((target.slot, target.address.clone()))))
        {
            Ok(index) => {
                let link = self.get_link(index);
                // The link must not affect the slot's backoff, refusal or session.
                (link.dial_target, link.dial_test) = (None, Some(DialTest { requester, target }));
            }
            Err(error) => tracing::debug!(slot = target.slot.0, %error, "dial test failed"),
        }
    }

    /// Closes the link before it is confirmed, so that it replaces no session at the listener.
    pub(super) fn finish_dial_test(&mut self, now: Timestamp, index: usize, test: DialTest) {
        let key = self.get_link(index).connection.get_remote().map(|remote| remote.get_key());
        self.close_link(now, index);
        if key == Some(test.target.key) {
            self.report_dial_success(test.requester, test.target.key);
        }
    }

    fn report_dial_success(&mut self, requester: NodeKey, key: NodeKey) {
        if let Some(index) =
            self.routes.iter().rfind(|route| route.key == requester).map(|route| route.link_index)
        {
            self.get_link(index).connection.queue_dial_success(key);
            self.schedule_write(index);
        }
    }

    pub(super) fn record_dial_success(&mut self, now: Timestamp, client: NodeKey, key: NodeKey) {
        for route in self.routes.iter_mut().filter(|route| route.key == key) {
            let state = &mut route.dial_test;
            (state.last_success, state.first_request_time, state.has_failed) =
                (Some((client, now)), None, false);
        }
    }
}
