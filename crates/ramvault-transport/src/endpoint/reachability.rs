//! A member learns whether a client can open a session with another enclave, before that one replaces it.
//!
//! A client dials no enclave that its record does not list, and no host can test a path from the client.

use std::time::Duration;

use ramvault_protocol::{NodeKey, Timestamp};

use super::EndpointMut;
use crate::dialer::AddressHint;
use crate::record::{ChannelId, kind};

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

/// A client's dial that opens no channel, and does not affect its slot's backoff or refusal.
pub(super) struct DialTest {
    dial: ChannelId,
    requester: NodeKey,
    target: AddressHint,
}

impl EndpointMut<'_> {
    /// Returns whether `client` has a session with this member, and has not recently shown that it can open one with
    /// the enclave `key`. Calls repeat the test. An enclave that will take over this member's address is not
    /// tested. A failed test counts until one succeeds, because a client that has paused or restarts will return.
    pub fn is_unreachable_for_client(&mut self, now: Timestamp, client: NodeKey, key: NodeKey) -> bool {
        let Some(client_channel) = self.state.find_route(client).map(|route| route.channel) else {
            let route = self.state.routes.iter_mut().find(|route| route.key == key);
            return route.is_some_and(|route| {
                let state = &mut route.dial_test;
                state.first_request_time = None;
                state.has_failed
            });
        };
        let Some(route) = self.state.routes.iter_mut().find(|route| route.key == key) else { return true };
        let Some((slot, address)) = route.remote.slot.zip(route.remote.advertised_address.clone()) else {
            return true;
        };
        if self
            .shared
            .links
            .get_admission(self.state.id)
            .member
            .as_ref()
            .is_some_and(|member| member.advertised_address == address)
        {
            return false;
        }
        let state = &mut route.dial_test;
        let is_reached =
            state.last_success.is_some_and(|(other, time)| other == client && now < time + RESULT_LIFETIME);
        state.has_failed |= now >= *state.first_request_time.get_or_insert(now) + RESULT_LIFETIME;
        if now >= state.next_request_time {
            state.next_request_time = now + REQUEST_INTERVAL;
            self.shared.links.send_value(
                client_channel,
                kind::DIAL_REQUEST,
                &AddressHint { slot, key, address },
            );
            // So the session of a client that has vanished ends soon.
            self.shared.links.expect_reply(now, client_channel);
        }
        !is_reached
    }

    /// A client runs one test at a time for each slot. The member repeats a request that is dropped here.
    pub(super) fn start_dial_test(&mut self, now: Timestamp, requester: NodeKey, target: AddressHint) {
        if self.has_session(target.key) {
            return self.report_dial_success(requester, target.key);
        }
        let is_running = self.state.dial_tests.iter().any(|test| test.target.slot == target.slot);
        if !is_running && target.slot.index() < self.state.dialers.len() {
            let dial = self.shared.links.start_dial(now, self.state.id, target.address.clone(), true);
            self.state.dial_tests.push(DialTest { dial, requester, target });
        }
    }

    /// `key` is that of the member that has answered.
    pub(super) fn finish_dial_test(&mut self, dial: ChannelId, key: Option<NodeKey>) {
        let test = self.state.dial_tests.extract_if(.., |test| test.dial == dial).next();
        if let Some(test) = test.filter(|test| key == Some(test.target.key)) {
            self.report_dial_success(test.requester, test.target.key);
        }
    }

    fn report_dial_success(&mut self, requester: NodeKey, key: NodeKey) {
        if let Some(route) = self.state.find_route(requester) {
            self.shared.links.send_value(route.channel, kind::DIAL_SUCCESS, &key.0);
        }
    }

    pub(super) fn record_dial_success(&mut self, now: Timestamp, client: NodeKey, key: NodeKey) {
        for route in self.state.routes.iter_mut().filter(|route| route.key == key) {
            let state = &mut route.dial_test;
            (state.last_success, state.first_request_time, state.has_failed) =
                (Some((client, now)), None, false);
        }
    }
}
