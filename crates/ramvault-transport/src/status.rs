//! What an endpoint reports about itself. None of it is secret.

use ramvault_channel::Refusal;
use serde::{Deserialize, Serialize};

use crate::Address;

/// Totals since the endpoint was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransportCounters {
    /// Attempts to open a channel.
    pub dial_count: u64,
    /// Channels opened, by either side.
    pub handshake_count: u64,
    /// Verifications of evidence that the transport has started.
    pub verification_count: u64,
    /// Dials that either side refused.
    pub refusal_count: u64,
    /// Frames of a session that failed their authentication.
    pub tampered_count: u64,
    /// Invalid frames before a session, which anyone who can connect is able to send.
    #[serde(rename = "junk_count")]
    pub unauthenticated_frame_count: u64,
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
    /// The transport's open connections, including those still in their handshake.
    pub connection_count: usize,
    pub client_count: usize,
    /// The clients that speak protocol version 5.
    pub version_5_client_count: usize,
    /// The last refusal on an accepted connection.
    pub last_inbound_refusal: Option<Refusal>,
}

impl TransportCounters {
    /// `is_queued` is `None` if the destination had no channel. Returns whether the message is on its way.
    pub(crate) fn record_send(&mut self, is_queued: Option<bool>) -> bool {
        *match is_queued {
            Some(true) => &mut self.sent_message_count,
            Some(false) => &mut self.dropped_count,
            None => &mut self.unroutable_count,
        } += 1;
        is_queued == Some(true)
    }
}

impl std::ops::Add for TransportCounters {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        macro_rules! add_fields {
            ($($field:ident)*) => { Self { $($field: self.$field + other.$field),* } };
        }
        add_fields! {
            dial_count handshake_count verification_count refusal_count tampered_count unauthenticated_frame_count replayed_count
            malformed_count dropped_count unroutable_count sent_message_count received_message_count sent_bytes
            received_bytes write_call_count read_call_count
        }
    }
}
