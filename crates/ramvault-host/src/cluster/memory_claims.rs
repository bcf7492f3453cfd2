//! Claims a plan's memory on its hosts before any enclave uses it. Placement goes by reports, which may be old.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use serde::de::DeserializeOwned;

use super::{Cluster, HostSet, is_reachable};
use crate::control::{ChangeRequest, ClaimStep, HostClient, Request, generate_random_id};
use crate::reservations::LockedAmounts;
use crate::{ClusterStatus, Layout};

#[derive(Clone, Copy)]
struct Claim<'a> {
    host: &'a str,
    id: u64,
    bytes: u64,
}

impl HostSet {
    /// Claims the planned bytes of each host, or of none. With 0 bytes, a host only surveys its machine.
    pub fn claim_memory(&self, claim_id: u64, host_bytes: &BTreeMap<String, u64>) -> Result<()> {
        let claims =
            Vec::from_iter(host_bytes.iter().map(|(host, &bytes)| Claim { host, id: claim_id, bytes }));
        self.publish_and_check_claims(&claims).inspect_err(|_| {
            // A claim that is not released expires.
            let releases = claims.iter().map(|&claim| (Claim { bytes: 0, ..claim }, ClaimStep::Publish));
            self.send_claim_steps::<String>(releases).ok();
        })
    }

    /// The hosts of a machine take turns on `/proc/locks`, which lists all of them. So only the first of each machine
    /// reads it, once all have published their claims.
    fn publish_and_check_claims(&self, claims: &[Claim]) -> Result<()> {
        let boot_ids: BTreeMap<_, String> =
            self.send_claim_steps(claims.iter().map(|&claim| (claim, ClaimStep::Publish)))?;
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        for (claim, boot_id) in claims.iter().filter_map(|&claim| Some((claim, boot_ids.get(claim.host)?))) {
            // The first has the largest claim, because a host without one may reuse its last survey.
            let claims = machines.entry(boot_id).or_default();
            claims.insert(claims.partition_point(|other: &Claim| other.bytes >= claim.bytes), claim);
        }
        let amounts: BTreeMap<_, LockedAmounts> =
            self.send_claim_steps(machines.values().map(|claims| (claims[0], ClaimStep::Check(None))))?;
        let other_checks = machines.values().flat_map(|claims| {
            claims[1..].iter().map(|&claim| (claim, ClaimStep::Check(amounts.get(claims[0].host).cloned())))
        });
        self.send_claim_steps::<LockedAmounts>(other_checks).map(drop)
    }

    /// Returns the responses by host. It omits a host of release 0.3.0, which has done all steps at once.
    fn send_claim_steps<'a, T: DeserializeOwned + Send + 'static>(
        &self,
        steps: impl Iterator<Item = (Claim<'a>, ClaimStep)>,
    ) -> Result<BTreeMap<String, T>> {
        let requests = Arc::new(BTreeMap::from_iter(steps.map(|(Claim { host, id, bytes }, step)| {
            (host.to_owned(), ChangeRequest::ClaimMemory { claim_id: id, bytes, step: Some(step) })
        })));
        let selected = requests.clone();
        let send_step = move |client: &HostClient| {
            let request = Request::Change(requests[&client.host.name].clone());
            Ok(client
                .send_request::<Option<T>>(request)?
                .map(|response| (client.host.name.clone(), response)))
        };
        Ok(self
            .run_on_hosts(|host| selected.contains_key(&host.name), send_step)?
            .into_iter()
            .flatten()
            .collect())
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
