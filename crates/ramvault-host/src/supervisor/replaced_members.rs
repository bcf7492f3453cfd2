//! Kills enclaves that a decided record has replaced, and that cannot learn it. Each keeps its slot's port.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ramvault_protocol::{ArrayId, Release, Role};

use super::leave_rule::create_cancellation;
use super::slot::SlotState;
use super::{Enclave, Supervisor};
use crate::SlotId;

/// Exceeds the interval at which the table is updated.
const MAX_STATUS_AGE: Duration = Duration::from_secs(2);

fn kill_replaced_enclave(enclave: &Enclave, cause: &str) {
    let SlotId { array, slot } = enclave.label.id;
    tracing::warn!(array, slot, pid = enclave.pid(), cause, "killing a replaced member");
    enclave.process.send_kill_signal();
}

/// Returns whether `enclave` does not answer, and cannot be the slot's member while the record lists `successor`.
/// One whose array is unknown may vote in another volume.
pub(super) fn may_kill_after_swap(enclave: &Enclave, successor: &Enclave) -> bool {
    enclave.is_unresponsive()
        && enclave.get_array_id().is_some_and(|id| successor.get_array_id() == Some(id))
        // An enclave has one occupancy in its life.
        && (enclave.get_join_segment().zip(successor.get_join_segment())).is_none_or(|(own, other)| own < other)
}

/// An unresponsive enclave that is asked to leave, or that keeps its port from a successor.
pub(crate) struct HungEnclave {
    pub id: SlotId,
    pub array_id: ArrayId,
    /// That of its last status. Without one, it may have joined since.
    pub join_segment: Option<u64>,
    /// Precedes the requests for the proof.
    listed_at: Instant,
    enclave: Arc<Enclave>,
}

impl HungEnclave {
    pub(super) fn new(enclave: &Arc<Enclave>, array_id: ArrayId) -> Self {
        let (id, join_segment) = (enclave.label.id, enclave.get_join_segment());
        Self { id, array_id, join_segment, listed_at: Instant::now(), enclave: enclave.clone() }
    }

    /// Call it once the slot's voter has shown that this enclave is no member.
    pub fn kill_if_unresponsive(&self) {
        // A replaced member never joins again, but a candidate may have since the proof.
        if self.enclave.is_unresponsive()
            && (self.join_segment.is_some() || self.enclave.abort_if_silent(self.listed_at))
        {
            kill_replaced_enclave(
                &self.enclave,
                "it does not answer, and another enclave is the slot's voter",
            );
        }
    }
}

impl SlotState {
    /// Ends the enclaves that the slot's voter on this host has made unnecessary.
    pub fn remove_surplus_enclaves(&self) {
        let is_voter =
            |enclave: &Enclave| enclave.read_last_status(|status| status.member.role) == Some(Role::Voter);
        let Some(voter) =
            self.get_member_enclave().filter(|voter| is_voter(voter) && !voter.is_unresponsive())
        else {
            return;
        };
        let others = self.enclaves.iter().filter(|other| other.pid() != voter.pid());
        for enclave in others.filter(|other| other.get_array_id() == voter.get_array_id()) {
            let join_segment = enclave.get_join_segment();
            // It may have joined since its last status, but not after a successor that it never saw.
            let is_order_known = join_segment.is_some() || enclave.was_silent_before(voter);
            match join_segment {
                _ if is_order_known
                    && voter.get_join_segment().is_some()
                    && may_kill_after_swap(enclave, voter)
                    && (join_segment.is_some() || enclave.abort_if_silent(voter.started_at)) =>
                {
                    kill_replaced_enclave(enclave, "it does not answer")
                }
                None if !self.get_target().is_some_and(|target| target.is_served_by(voter)) => {}
                None if voter.has_recent_status(MAX_STATUS_AGE) => {
                    enclave.set_leave_request(Some(create_cancellation()))
                }
                None => voter.request_status(),
                Some(_) => {}
            }
        }
    }
}

impl Supervisor {
    /// Returns the arrays of which this host runs an enclave that the layout no longer describes.
    pub(crate) fn list_outdated_arrays(&self) -> BTreeSet<usize> {
        let table = self.shared.table.lock();
        let is_outdated =
            |slot: &&SlotState| slot.enclaves.iter().any(|enclave| slot.get_leave_cause(enclave).is_some());
        table.slots.values().filter(is_outdated).map(|slot| slot.id.array).collect()
    }

    pub(crate) fn list_hung_enclaves(&self) -> Vec<HungEnclave> {
        let table = self.shared.table.lock();
        let describe_enclave = |slot: &SlotState, enclave: &Arc<Enclave>| {
            let is_obstacle = || slot.enclaves.len() > 1 || table.get_pending_leave(slot, enclave).is_some();
            let array_id = enclave.get_array_id().filter(|_| enclave.is_unresponsive() && is_obstacle())?;
            Some(HungEnclave::new(enclave, array_id))
        };
        let enclaves =
            table.slots.values().flat_map(|slot| slot.enclaves.iter().map(move |enclave| (slot, enclave)));
        enclaves.filter_map(|(slot, enclave)| describe_enclave(slot, enclave)).collect()
    }

    /// A record with `min_release` lists no member of an older release, and its members refuse their sessions.
    pub(crate) fn kill_retired_enclaves(&self, array_id: ArrayId, min_release: Release) {
        for enclave in self.shared.table.lock().slots.values().flat_map(|slot| &slot.enclaves) {
            if enclave.read_last_status(|status| status.array_id == array_id && status.release < min_release)
                == Some(true)
            {
                kill_replaced_enclave(enclave, "its release is retired");
            }
        }
    }
}
