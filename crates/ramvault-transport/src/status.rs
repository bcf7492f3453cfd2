//! What an endpoint reports about itself. None of it is secret.

use ramvault_channel::Refusal;
use serde::{Deserialize, Serialize};

use crate::Address;

/// Totals since the endpoint was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransportCounters {
    /// Connection attempts.
    pub dial_count: u64,
    /// Sessions established, dialed or accepted.
    pub handshake_count: u64,
    /// Handshakes that either side refused.
    pub refusal_count: u64,
    /// Frames of a session that failed their authentication.
    pub tampered_count: u64,
    /// Invalid frames before a session, which anyone who can connect is able to send.
    pub junk_count: u64,
    /// Frames that were already received, or below the replay window.
    pub replayed_count: u64,
    /// Oversized frames of a session, and authentic frames that did not decode.
    pub malformed_count: u64,
    /// Outgoing messages dropped at a full queue.
    pub dropped_count: u64,
    /// Outgoing messages dropped because the destination had no session.
    pub unroutable_count: u64,
    pub sent_message_count: u64,
    pub received_message_count: u64,
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub write_call_count: u64,
    pub read_call_count: u64,
}

/// The link to one slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotStatus {
    /// The address of the newest session, or else the configured one.
    pub address: Option<Address>,
    pub is_connected: bool,
    /// The last refusal of a dial since the last session. The host can forge it.
    pub last_refusal: Option<Refusal>,
}

/// A snapshot of an endpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransportStatus {
    pub counters: TransportCounters,
    pub slots: Vec<SlotStatus>,
    /// Open connections, including those still in their handshake.
    pub connection_count: usize,
    pub client_count: usize,
    /// Those of `client_count` that cannot reach a shared enclave.
    pub version_5_client_count: usize,
    /// The last refusal on an accepted connection.
    pub last_inbound_refusal: Option<Refusal>,
}

impl TransportCounters {
    /// `sent_bytes` is what the socket took at once, or `None` for a dropped message.
    pub(crate) fn record_send(&mut self, sent_bytes: Option<usize>) {
        let Some(sent_bytes) = sent_bytes else { return self.dropped_count += 1 };
        self.sent_message_count += 1;
        self.sent_bytes += sent_bytes as u64;
        self.write_call_count += u64::from(sent_bytes > 0);
    }
}
