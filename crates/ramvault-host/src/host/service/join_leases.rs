//! Lets this host's candidates join for as long as the layout has room for them here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;

use super::Service;
use super::synchronization::PEER_TIMEOUT;
use crate::control::{Request, query_hosts};
use crate::standby::{Heartbeat, Round, Stage};
use crate::{Layout, SlotId};

/// The slots whose standby got no lease in the last check, because the layout was not confirmed.
#[derive(Default)]
pub(super) struct RefusedLeases(Mutex<BTreeSet<SlotId>>);

impl RefusedLeases {
    fn set_slots(&self, slots: BTreeSet<SlotId>) {
        let previous = std::mem::replace(&mut *self.0.lock(), slots.clone());
        for id in slots.difference(&previous) {
            tracing::warn!(array = id.array, slot = id.slot, "standby gets no lease: layout not confirmed");
        }
    }

    /// Makes these candidates count as down, so that another standby starts. Only for the heartbeat that peers
    /// get: this host would cancel its filled candidate after a single refusal.
    pub fn mark_activities(&self, mut heartbeat: Heartbeat) -> Heartbeat {
        let slots = self.0.lock();
        for activity in heartbeat.slots.iter_mut().filter(|activity| slots.contains(&activity.id)) {
            if !activity.stage.is_member() {
                activity.stage = Stage::Stalled;
                activity.responsive_stage = activity.responsive_stage.and(Some(Stage::Stalled));
            }
        }
        heartbeat
    }
}

impl Service {
    pub fn renew_join_leases(&self) {
        self.refused_leases.set_slots(self.grant_join_leases());
    }

    /// Returns the slots of [`RefusedLeases`].
    fn grant_join_leases(&self) -> BTreeSet<SlotId> {
        // Read before the layout, so that each lease starts before the check that permits it.
        let mut requests = self.supervisor.list_lease_requests();
        let Some(layout) = self.get_layout() else { return BTreeSet::new() };
        requests.retain(|request| layout.has_slot(request.id));
        let host_name = &self.config.name;
        for request in requests.extract_if(.., |request| layout.get_member(request.id).host == *host_name) {
            request.grant_lease();
        }
        // A standby that waits beside a live member gets no lease, because a command may drop it meanwhile.
        requests.retain(|request| {
            let mut standbys = layout.arrays[request.id.array].standbys.iter();
            request.is_ready
                && standbys
                    .any(|standby| standby.host == *host_name && standby.address.port() == request.port)
        });
        if !requests.is_empty() {
            let arrays =
                self.confirm_arrays(&layout, requests.iter().map(|request| request.id.array).collect());
            for request in requests.extract_if(.., |request| arrays.contains(&request.id.array)) {
                request.grant_lease();
            }
        }
        requests.iter().map(|request| request.id).collect()
    }

    /// Returns those of `arrays` for which hosts with most slots have no layout newer than `layout`.
    fn confirm_arrays(&self, layout: &Arc<Layout>, mut arrays: BTreeSet<usize>) -> BTreeSet<usize> {
        let names = BTreeSet::from_iter(arrays.iter().flat_map(|&array| layout.arrays[array].iter_hosts()));
        let mut clients = self.create_peer_clients();
        clients.retain(|client| names.contains(client.host.name.as_str()));
        let results = query_hosts(clients, PEER_TIMEOUT, |client| {
            Ok((client.host.name.clone(), client.send_request(Request::GetHeartbeat)?))
        });
        let mut heartbeats: BTreeMap<String, Heartbeat> = results.into_iter().flatten().collect();
        heartbeats.insert(self.config.name.clone(), self.create_heartbeat());
        let responders = self.confirm_layout(layout, |name| heartbeats.contains_key(name));
        let round = Round { layout, host_name: &self.config.name, heartbeats: &heartbeats };
        arrays
            .retain(|&array| responders.as_ref().is_some_and(|names| round.has_slot_majority(array, names)));
        arrays
    }
}
