//! A first frame that shows a key before the handshake has taken a round trip.
//!
//! A ticket can be replayed, so it grants no access. It only protects its connection from eviction, and only while
//! it is among the newest, which a replay is not. The host never compares it with its own clock.

use std::time::SystemTime;

use ramvault_channel::{ControlKey, ControlStatement, Signature};

use super::Keyring;

const TIMESTAMP_BYTES: usize = 8;
/// A timestamp and its signature.
pub(crate) const TICKET_BYTES: usize = TIMESTAMP_BYTES + 64;

pub(super) struct Ticket(pub [u8; TICKET_BYTES]);

impl Ticket {
    pub fn create(key: &ControlKey, host_name: &str) -> Self {
        let nanoseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let timestamp = nanoseconds.to_be_bytes();
        let signature =
            key.sign_bytes(ControlStatement::Ticket, &[&timestamp, host_name.as_bytes()].concat());
        Self([&timestamp[..], &signature.0].concat().try_into().expect("both parts have fixed lengths"))
    }

    /// Returns the timestamp, if one of the current keys has signed it for `host_name`.
    pub fn verify_timestamp(&self, host_name: &str, keyring: &Keyring) -> Option<u64> {
        let (timestamp, signature) = self.0.split_first_chunk::<TIMESTAMP_BYTES>()?;
        let signature = Signature(signature.try_into().ok()?);
        let fields = [timestamp, host_name.as_bytes()].concat();
        let mut grants = keyring.list_grants();
        let is_valid =
            grants.any(|(key, _)| signature.is_valid_control(&key.0, ControlStatement::Ticket, &fields));
        is_valid.then_some(u64::from_be_bytes(*timestamp))
    }
}
