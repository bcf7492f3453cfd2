//! Lets this host's candidates join for as long as the layout has room for them here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Service;
use super::synchronization::PEER_TIMEOUT;
use crate::Layout;
use crate::control::{Request, query_hosts};
use crate::standby::{Heartbeat, Round};

impl Service {
    pub fn renew_join_leases(&self) {
        // Read before the layout, so that each lease starts before the check that permits it.
        let mut requests = self.supervisor.list_lease_requests();
        let Some(layout) = self.get_layout() else { return };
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
            for request in requests.iter().filter(|request| arrays.contains(&request.id.array)) {
                request.grant_lease();
            }
        }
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
