//! Claims a plan's memory on its hosts before any enclave uses it. Placement goes by reports, which may be old.

use std::collections::BTreeMap;

use anyhow::Result;

use super::{Cluster, HostSet, is_reachable};
use crate::control::{ChangeRequest, HostClient, Request, generate_random_id};
use crate::{ClusterStatus, Layout};

impl HostSet {
    /// Claims the planned bytes of each host, or of none. With 0 bytes, a host only surveys its machine.
    pub fn claim_memory(&self, claim_id: u64, host_bytes: &BTreeMap<String, u64>) -> Result<()> {
        if host_bytes.is_empty() {
            return Ok(());
        }
        let send_claims = |claims: BTreeMap<String, u64>| {
            let send_claim = move |client: &HostClient| {
                let bytes = claims.get(&client.host.name).copied().unwrap_or(0);
                client.send_request::<()>(Request::Change(ChangeRequest::ClaimMemory { claim_id, bytes }))
            };
            self.run_on_hosts(|host| host_bytes.contains_key(&host.name), send_claim).map(drop)
        };
        // A claim that is not released expires.
        send_claims(host_bytes.clone()).inspect_err(|_| drop(send_claims(BTreeMap::new())))
    }
}

impl Cluster {
    /// Claims what `layout` adds to `base`. A host that will start successors surveys its machine for them.
    pub(super) fn claim_added_memory(
        &self,
        base: &Layout,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> Result<()> {
        let is_changed = |id| layout.get_member(id).certificate != base.get_member(id).certificate;
        let names = self.deployment().hosts.iter().map(|host| &host.name);
        let claims = names.filter(|name| is_reachable(status, name)).filter_map(|name| {
            let bytes = layout.compute_host_bytes(name);
            if bytes > base.compute_host_bytes(name) {
                return Some((name.clone(), bytes));
            }
            layout.get_host_slots(name).into_iter().any(is_changed).then(|| (name.clone(), 0))
        });
        self.hosts.claim_memory(generate_random_id(), &claims.collect())
    }
}
