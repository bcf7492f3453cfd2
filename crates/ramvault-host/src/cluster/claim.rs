//! Gives one `create` the hosts, when several run at once.

use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, channel};

use anyhow::{Context, Result};

use super::{HostSet, STATUS_TIMEOUT};
use crate::control::{
    ChangeRequest, HostClient, LEASE_DURATION, Request, generate_random_id, query_hosts, query_hosts_bounded,
};
use crate::{HostConfig, Layout};

/// A claim survives several lost renewals.
const RENEWALS_PER_LEASE: u32 = 5;
/// Two commands with different lists of hosts may both fail if their first common host is not among these.
const SEQUENTIAL_CLAIM_COUNT: usize = 32;

impl HostSet {
    /// Claims the selected hosts, whose layouts have `base_generation`, and runs `task` with the claim's id. If that
    /// fails, its initial members are stopped.
    pub fn run_with_claim<T>(
        &self,
        base_generation: Option<u64>,
        is_selected: &dyn Fn(&HostConfig) -> bool,
        task: impl FnOnce(u64) -> Result<T>,
    ) -> Result<T> {
        let (creation_id, mut clients) = (generate_random_id(), self.create_clients(is_selected));
        let claim_host = move |client: &HostClient| {
            client.send_request::<()>(Request::Change(ChangeRequest::ClaimHost {
                creation_id,
                base_generation,
            }))
        };
        // In one order, so that the loser fails at the first hosts and holds none that the winner needs. The others
        // are claimed concurrently, because the first leases would expire before a thousand sequential requests end.
        clients.sort_by(|left, right| left.host.name.cmp(&right.host.name));
        let (first, others) = clients.split_at(clients.len().min(SEQUENTIAL_CLAIM_COUNT));
        let claim_others = |()| query_hosts_bounded(others.to_vec(), claim_host).into_iter().collect();
        let result = first.iter().try_for_each(claim_host).and_then(claim_others).and_then(|()| {
            let (sender, receiver) = channel::<()>();
            std::thread::scope(|scope| {
                let clients = &clients;
                scope.spawn(move || {
                    while receiver.recv_timeout(LEASE_DURATION / RENEWALS_PER_LEASE)
                        == Err(RecvTimeoutError::Timeout)
                    {
                        query_hosts(clients.clone(), STATUS_TIMEOUT, claim_host);
                    }
                });
                let result = task(creation_id);
                drop(sender);
                result
            })
        });
        result.inspect_err(|_| self.release_claim(creation_id, is_selected))
    }

    /// A claim that is not released expires.
    pub fn release_claim(&self, creation_id: u64, is_selected: &dyn Fn(&HostConfig) -> bool) {
        let request = ChangeRequest::ReleaseHost { creation_id };
        self.run_on_hosts(is_selected, move |client| {
            client.send_request::<()>(Request::Change(request.clone()))
        })
        .ok();
    }

    /// The volume exists once one host has the layout, because the others then take it from that host.
    pub fn publish_first_layout(&self, layout: Arc<Layout>, creation_id: u64) -> Result<()> {
        let apply_layout = move |client: &HostClient| {
            let (layout, creation_id) = (layout.clone(), Some(creation_id));
            client.send_request::<()>(Request::ApplyLayout { layout, creation_id })
        };
        let result = self.run_on_hosts(|_| true, apply_layout).map(drop);
        result.context(
            "the volume may not have started; see `ramvault status`, and erase it with `ramvault down`",
        )
    }
}
