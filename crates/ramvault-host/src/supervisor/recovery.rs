//! Passes an operator's `recover` to this host's voters.

use std::collections::BTreeSet;
use std::time::Instant;

use ramvault_protocol::{ArrayId, NodeKey, Record, RecoverOrder, Role, Timestamp};
use serde::{Deserialize, Serialize};

use super::Supervisor;
use super::status::STATUS_TIMEOUT;

/// What a [`RecoverOrder`] must name for one voter to obey it.
#[derive(Serialize, Deserialize)]
pub(crate) struct VoterChallenge {
    pub array_id: ArrayId,
    pub key: NodeKey,
    pub clock: Timestamp,
    pub record: Record,
}

impl Supervisor {
    pub(crate) fn collect_voter_challenges(&self, arrays: &BTreeSet<usize>) -> Vec<VoterChallenge> {
        let (start, mut enclaves) = (Instant::now(), self.shared.monitor.list_enclaves());
        enclaves.retain(|enclave| arrays.contains(&enclave.label.id.array));
        enclaves.iter().for_each(|enclave| enclave.request_status());
        let statuses =
            enclaves.iter().filter_map(|enclave| enclave.wait_for_status(start, start + STATUS_TIMEOUT));
        Vec::from_iter(statuses.filter(|status| status.member.role == Role::Voter).map(|status| {
            VoterChallenge {
                array_id: status.array_id,
                key: status.key,
                clock: status.clock,
                record: Record::clone(&status.member.record),
            }
        }))
    }

    pub(crate) fn deliver_recover_orders(&self, orders: &[RecoverOrder]) {
        for enclave in self.shared.monitor.list_enclaves() {
            let key = enclave.get_key();
            let is_receiver =
                |order: &&RecoverOrder| order.challenges.iter().any(|&(other, _)| Some(other) == key);
            orders.iter().filter(is_receiver).for_each(|order| enclave.request_recovery(order));
        }
    }
}
