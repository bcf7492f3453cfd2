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
        let (start, mut members) = (Instant::now(), self.shared.monitor.list_members());
        members.retain(|member| member.get_id().is_some_and(|id| arrays.contains(&id.array)));
        members.iter().for_each(|member| member.request_status());
        let statuses =
            members.iter().filter_map(|member| member.wait_for_status(start, start + STATUS_TIMEOUT));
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
        for member in self.shared.monitor.list_members() {
            let key = member.get_key();
            let is_receiver =
                |order: &&RecoverOrder| order.challenges.iter().any(|&(other, _)| Some(other) == key);
            orders.iter().filter(is_receiver).for_each(|order| member.request_recovery(order));
        }
    }
}
