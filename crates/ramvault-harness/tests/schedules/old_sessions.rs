//! Sessions of an earlier protocol version, which lose the messages and fields that it lacks.

use ramvault_codec::SecretBytes;
use ramvault_harness::simulator::{Cluster, Envelope};
use ramvault_protocol::Message;

/// Delivers the held messages that match `predicate` through the encoding of protocol `version`.
pub fn deliver_held_in_version(cluster: &mut Cluster, version: u16, predicate: impl Fn(&Envelope) -> bool) {
    for envelope in cluster.take_held(predicate) {
        let mut bytes = SecretBytes::default();
        let Some(tail) = envelope.message.encode_head(version, &mut bytes) else { continue };
        bytes.extend_from_slice(tail);
        cluster.deliver(Envelope { message: Message::decode_version(version, &bytes).unwrap(), ..envelope });
    }
}
