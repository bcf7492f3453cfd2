//! Sessions of an earlier protocol version, which lose the messages and fields that it lacks.

use ramvault_simulator::{Cluster, Envelope};

/// Delivers the held messages that match `predicate` through the encoding of protocol `version`.
pub fn deliver_held_in_version(cluster: &mut Cluster, version: u16, predicate: impl Fn(&Envelope) -> bool) {
    cluster.admit_version_5_writes();
    for envelope in cluster.take_held(predicate) {
        envelope.convert_to_version(version).into_iter().for_each(|envelope| cluster.deliver(envelope));
    }
}
