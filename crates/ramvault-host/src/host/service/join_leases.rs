//! Lets this host's members join an array that cannot check their failure domain, while no later layout changes its slots.
//!
//! That is the case only during an upgrade from release 0.3.0 (`journal/failure-domains.md`).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ramvault_control::{SlotActivity, Stage};

use super::Service;
use super::synchronization::PEER_TIMEOUT;
use crate::agreement::{Acceptor, is_acceptor, is_placement_current};
use crate::control::{Request, query_hosts};
use crate::{Layout, SlotId};

/// Outlasts the publication of a new layout, during which the older one is not confirmed.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct JoinLeases {
    /// Since when each slot's lease has been refused.
    refusal_times: Mutex<BTreeMap<SlotId, Instant>>,
    /// Whether the acceptors have confirmed this host's placement since the daemon started. No command of this release
    /// reuses its capacity afterwards, unless it has the newer layout (`cluster/upgrade_window.rs`).
    has_confirmation: AtomicBool,
}

impl JoinLeases {
    fn set_refused_slots(&self, slots: impl Iterator<Item = SlotId>) {
        let mut times = self.refusal_times.lock();
        let record_refusal = |id: SlotId| {
            tracing::warn!(array = id.array, slot = id.slot, "no lease to join: the layout is not confirmed");
            Instant::now()
        };
        *times =
            slots.map(|id| (id, times.get(&id).copied().unwrap_or_else(|| record_refusal(id)))).collect();
    }

    /// Makes a slot that waits for its lease count as down, so that another host's standby starts.
    pub fn mark_activities(&self, mut activities: Vec<SlotActivity>) -> Vec<SlotActivity> {
        let times = self.refusal_times.lock();
        for activity in activities.iter_mut().filter(|activity| !activity.stage.is_member()) {
            if times.get(&activity.id).is_some_and(|time| time.elapsed() >= REFUSAL_TIMEOUT) {
                activity.stage = Stage::Stalled;
                activity.responsive_stage = activity.responsive_stage.and(Some(Stage::Stalled));
            }
        }
        activities
    }
}

impl Service {
    /// The replacement of a member that this host saw exit needs only one confirmation per start of the daemon.
    pub fn renew_join_leases(&self) {
        // Read first, so that each lease starts before the check that permits it.
        let mut requests = self.supervisor.list_lease_requests();
        let has_confirmation = self.join_leases.has_confirmation.load(Ordering::Relaxed);
        let needs_confirmation = !has_confirmation && self.supervisor.may_need_leases();
        if let Some(layout) = self.get_layout().filter(|_| needs_confirmation || !requests.is_empty()) {
            let own_slots = self.list_own_slots(&layout);
            requests.retain(|request| own_slots.contains(&request.id));
            let replacements =
                requests.extract_if(.., |request| has_confirmation && request.replaces_own_member);
            replacements.for_each(|request| request.grant_lease());
            if (needs_confirmation || !requests.is_empty()) && self.confirm_own_placement(&layout) {
                self.join_leases.has_confirmation.store(true, Ordering::Relaxed);
                requests.drain(..).for_each(|request| request.grant_lease());
            }
        }
        self.join_leases.set_refused_slots(requests.iter().map(|request| request.id));
    }

    fn confirm_own_placement(&self, layout: &Layout) -> bool {
        let clients = self.create_peer_clients(|name| is_acceptor(layout, name));
        let results = query_hosts(clients, PEER_TIMEOUT, |client| {
            Ok((client.host.name.clone(), client.send_request::<Acceptor>(Request::GetVotes)?))
        });
        let own_votes = (self.config.name.clone(), self.acceptor.lock().clone());
        let answers = Vec::from_iter(results.into_iter().flatten().chain([own_votes]));
        is_placement_current(layout, &self.config.name, &answers)
    }
}
