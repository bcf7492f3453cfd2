//! Finds the layouts that must stay valid although a retired key has signed them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};

use super::ROTATION_TIMEOUT;
use crate::Layout;
use crate::agreement::Acceptor;
use crate::cluster::{HostSet, load_layout};
use crate::control::{Digest, HostClient, MAX_ENDORSED_DIGEST_COUNT, Request, query_hosts};

impl HostSet {
    /// Returns the digests of the newest layout that is valid under the current keys.
    pub(super) fn get_layout_digests(&self) -> Result<Vec<Digest>> {
        let layouts = self.collect_valid_layouts()?;
        let generation = layouts.iter().map(|layout| layout.generation).max();
        // Copies of one generation can differ, because a host drops the fields that its release does not know.
        collect_digests(layouts.iter().filter(|layout| Some(layout.generation) == generation))
    }

    /// Returns the digests of what other commands signed with the old key while the rotation ran: the hosts'
    /// layouts, and their accepted proposals, which may be decided. One host could forge either with a leaked
    /// key, so each must come from more of array 0 than a failure domain holds.
    pub(super) fn find_unendorsed_digests(&self) -> Result<Vec<Digest>> {
        let layouts = self.collect_valid_layouts()?;
        let Some(base) = layouts.iter().max_by_key(|layout| layout.generation) else { return Ok(Vec::new()) };
        let mut clients = self.create_clients(|_| true);
        clients.iter_mut().for_each(|client| client.volume_id = Some(base.volume_id));
        let reports = query_hosts(clients, ROTATION_TIMEOUT, query_signed_layouts);

        let (chain, array) = (self.keyring.get_chain(), base.get_deciding_array().1);
        // The hosts' layout may then be newer than the directory's, although no majority agrees on it.
        let is_key_lost = self.has_lost_signature(base);
        let is_unendorsed = |layout: &Layout| {
            layout.has_same_deployment(base)
                && layout.generation >= base.generation
                && chain.verify_layout(layout).is_err()
                && (is_key_lost || self.has_retired_signature(layout))
        };
        let mut candidates = BTreeMap::new();
        for (host_name, layouts) in reports.into_iter().flatten() {
            for layout in layouts.into_iter().filter(is_unendorsed) {
                let (_, holders) =
                    candidates.entry(layout.compute_digests()?).or_insert((layout, BTreeSet::new()));
                holders.insert(host_name.clone());
            }
        }
        let confirmed = candidates.values().filter(|(_, holders)| {
            let vote_count = array.members.iter().filter(|member| holders.contains(&member.host)).count();
            vote_count > array.genesis.geometry.loss_tolerance()
        });
        let trusted = layouts.iter().filter(|layout| is_unendorsed(layout));
        collect_digests(confirmed.map(|(layout, _)| layout).chain(trusted))
    }

    /// Returns the newest layout of the volume that the hosts run, if there is one.
    pub(super) fn find_running_layout(&self) -> Result<Option<Layout>> {
        let newest = self.collect_valid_layouts()?.into_iter().max_by_key(|layout| layout.generation);
        Ok(newest
            .filter(|newest| self.query_layouts().iter().any(|layout| layout.has_same_deployment(newest))))
    }

    fn has_retired_signature(&self, layout: &Layout) -> bool {
        let retired = self.keyring.get_chain().get_retired_chain();
        retired.is_some_and(|retired| retired.verify_layout(layout).is_ok())
    }

    /// After the control key was lost, no key verifies any layout.
    fn has_lost_signature(&self, layout: &Layout) -> bool {
        self.keyring.verify_layout(layout).is_err() && !self.has_retired_signature(layout)
    }

    /// Without a valid layout, nothing tells which hosts hold array 0, so a majority of all hosts must agree.
    fn find_majority_layout(&self, has_own_layout: bool) -> Result<Option<Layout>> {
        let (layouts, required_count) = (self.query_layouts(), self.deployment.hosts.len() / 2 + 1);
        let digests = layouts.iter().map(Layout::compute_digests).collect::<Result<Vec<_>, _>>()?;
        let has_majority = |index: &usize| {
            digests.iter().filter(|other| **other == digests[*index]).count() >= required_count
        };
        let layout = (0..layouts.len()).find(has_majority).map(|index| layouts[index].clone());
        ensure!(
            layout.is_some() || has_own_layout || layouts.len() < required_count,
            "no key verifies the hosts' layouts, and no {required_count} hosts report the same one; start every \
             host, or restore layout.json"
        );
        Ok(layout)
    }

    /// Returns the running volume's layouts: the hosts' that the current keys verify, and the directory's own.
    /// After a lost key, the directory's may be of any age or volume, so the hosts' majority comes first.
    fn collect_valid_layouts(&self) -> Result<Vec<Layout>> {
        let (reported, own_layout) =
            (self.query_verified_layouts(ROTATION_TIMEOUT), load_layout(&self.directory)?);
        let served = reported.select_served_volume().or_else(|| reported.select_volume(|_| true));
        let is_key_lost =
            reported.0.is_empty() && own_layout.as_ref().is_none_or(|layout| self.has_lost_signature(layout));
        let majority_layout =
            if is_key_lost { self.find_majority_layout(own_layout.is_some())? } else { None };
        let volume_id = served
            .as_deref()
            .or(majority_layout.as_ref())
            .or(own_layout.as_ref())
            .map(|layout| layout.volume_id);
        let verified = reported.0.iter().map(|(_, layout)| Layout::clone(layout));
        let mut layouts: Vec<_> = verified.chain(majority_layout).chain(own_layout).collect();
        ensure!(
            volume_id.is_some() || layouts.is_empty(),
            "the hosts report several volumes, and too few answer to tell which one runs"
        );
        layouts.retain(|layout| Some(layout.volume_id) == volume_id);
        Ok(layouts)
    }
}

fn query_signed_layouts(client: &HostClient) -> Result<(String, Vec<Layout>)> {
    // The proposal comes first, because the host forgets it when it becomes the layout.
    let proposal = client.send_request::<Acceptor>(Request::GetVotes)?.get_accepted_layout().cloned();
    let layout: Option<Layout> =
        client.send_request(Request::GetLayout { known_generation: 0, is_header_only: false })?;
    Ok((client.host.name.clone(), proposal.into_iter().chain(layout).collect()))
}

fn collect_digests<'a>(layouts: impl Iterator<Item = &'a Layout>) -> Result<Vec<Digest>> {
    let mut digests = BTreeSet::new();
    for layout in layouts {
        digests.extend(layout.compute_digests()?);
    }
    Ok(digests.into_iter().take(MAX_ENDORSED_DIGEST_COUNT).collect())
}
