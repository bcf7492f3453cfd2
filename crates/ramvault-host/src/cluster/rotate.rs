//! Replaces the control and status keys on running hosts.
//!
//! The new secret keys are saved before any host hears of them, so the directory always holds a key that the
//! hosts accept. Hosts accept only successors of their own key chain, so two rotations must never both commit
//! one generation: each first claims the generation with a ballot (journal/control-keys.md).

mod endorsement;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ramvault_channel::ControlKey;
use serde::de::DeserializeOwned;

use super::{Cluster, HostSet};
use crate::agreement::is_majority;
use crate::control::{
    Access, ChannelError, Claim, Digest, KeySet, MAX_ENDORSED_DIGEST_COUNT, PublicKey, Request,
    get_requester, query_hosts,
};
use crate::files::{remove_path, save_json, try_lock_file};
use crate::keys::PendingRotation;
use crate::{ArrayLayout, ClusterDirectory, KeyKind, Layout};

/// Covers a handshake and one small synchronous write on the host.
const ROTATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Each further attempt follows a layout that another command signed with the old key meanwhile.
const MAX_ENDORSEMENT_COUNT: usize = 4;

pub struct RotationReport {
    pub generation: u64,
    pub control_key_fingerprint: String,
    /// The key files that were rewritten with a new secret.
    pub replaced_keys: Vec<KeyKind>,
    /// Why each host that may still accept the old keys could not be told.
    pub host_errors: Vec<String>,
}

impl Cluster {
    /// Replaces the keys of `kinds`, and those of an interrupted rotation, which it completes first.
    /// It works with or without a volume.
    pub fn rotate_keys(directory: &ClusterDirectory, kinds: &[KeyKind]) -> Result<RotationReport> {
        directory.load_key_file(KeyKind::Control)?;
        let _lock =
            try_lock_file(&directory.get_rotation_path().with_extension("lock"))?.with_context(|| {
                format!("another `ramvault rotate-key` is running in {}", directory.path().display())
            })?;
        let mut hosts = HostSet::load(directory, None)?;
        hosts.exclude_silent_hosts();
        hosts.query_claims()?;
        let mut replaced_keys = match directory.find_pending_rotation()? {
            Some(pending) if hosts.can_complete(&pending) => hosts.complete_rotation(pending)?,
            _ => Vec::new(),
        };
        // Copies of the directory may hold the pending keys, so those are replaced again.
        let kinds: Vec<_> = [KeyKind::Control, KeyKind::Status]
            .into_iter()
            .filter(|kind| kinds.contains(kind) || replaced_keys.contains(kind))
            .collect();
        if !kinds.is_empty() {
            // An earlier rotation may have missed a layout while hosts were down.
            let mut digests = hosts.find_unendorsed_digests()?;
            digests.extend(hosts.get_layout_digests()?);
            digests.truncate(MAX_ENDORSED_DIGEST_COUNT);
            replaced_keys = hosts.complete_rotation(hosts.begin_rotation(&kinds, digests)?)?;
        }
        let unlisted_errors = hosts.describe_unlisted_hosts();
        hosts.silent_hosts.clear();
        let host_errors = [hosts.query_claims()?.1, unlisted_errors].concat();
        let KeySet { generation, control_key, .. } = hosts.keyring.get_current_keys();
        let control_key_fingerprint = control_key.get_fingerprint();
        Ok(RotationReport { generation, control_key_fingerprint, replaced_keys, host_errors })
    }
}

impl HostSet {
    /// Each later step would wait for these hosts again, while the old key stays valid. No step takes a missing answer
    /// for consent, so the rotation runs as if they stayed off until its end.
    fn exclude_silent_hosts(&mut self) {
        let results = query_hosts(self.create_clients(|_| true), ROTATION_TIMEOUT, |client| {
            client.send_request::<Option<Claim>>(Request::GetRotationClaim)
        });
        let errors = self
            .deployment
            .hosts
            .iter()
            .zip(results)
            .filter_map(|(host, result)| Some((host, result.err()?)));
        let timeouts =
            errors.filter(|(_, error)| matches!(error.downcast_ref(), Some(ChannelError::Timeout)));
        self.silent_hosts = timeouts.map(|(host, error)| (host.name.clone(), format!("{error:#}"))).collect();
    }

    fn describe_errors(&self, errors: &[anyhow::Error]) -> Vec<String> {
        errors.iter().map(|error| format!("{error:#}")).chain(self.silent_hosts.values().cloned()).collect()
    }

    /// Returns the responses of all hosts that give one, and the errors of the others.
    fn broadcast_request<T: DeserializeOwned + Send + 'static>(
        &self,
        create_request: impl Fn() -> Request + Send + Sync + 'static,
    ) -> (Vec<T>, Vec<anyhow::Error>) {
        let clients = self.create_clients(|_| true);
        split_results(query_hosts(clients, ROTATION_TIMEOUT, move |client| {
            client.send_request(create_request())
        }))
    }

    /// Returns the highest ballot, and the errors of hosts that do not answer. Like every request, it
    /// exchanges the committed rotations with each host.
    fn query_claims(&self) -> Result<(u64, Vec<String>)> {
        let (claims, errors) = self.broadcast_request::<Option<Claim>>(|| Request::GetRotationClaim);
        self.keyring.select_key(Access::Change)?;
        let errors = self.describe_errors(&errors);
        ensure!(!claims.is_empty(), "no host answers: {}", errors.join("; "));
        Ok((claims.iter().flatten().map(|claim| claim.ballot).max().unwrap_or(0), errors))
    }

    /// Returns an error text for each host of the layout that this command cannot ask.
    fn describe_unlisted_hosts(&self) -> Vec<String> {
        match self.find_running_layout() {
            Ok(layout) => (layout.iter().flat_map(list_layout_hosts))
                .filter(|name| self.deployment.get_host(name).is_err())
                .map(|name| format!("host {name} is in the layout, but not in hosts.toml"))
                .collect(),
            Err(error) => {
                vec![format!("any host that hosts.toml lacks, because the layout is unknown: {error:#}")]
            }
        }
    }

    /// Returns false only for a rotation that no host has committed or ever can.
    fn can_complete(&self, PendingRotation { key_set, .. }: &PendingRotation) -> bool {
        let current = self.keyring.get_current_keys();
        self.is_committed(key_set)
            || key_set.is_successor_of(&current)
            || key_set.generation > current.generation.saturating_add(1)
    }

    fn is_committed(&self, key_set: &KeySet) -> bool {
        self.keyring.get_chain().key_sets().contains(key_set)
    }

    pub(super) fn query_layouts(&self) -> Vec<Layout> {
        let layouts: Vec<Option<_>> =
            self.broadcast_request(|| Request::GetLayout { known_generation: 0, is_header_only: false }).0;
        layouts.into_iter().flatten().collect()
    }

    /// Generates and saves the keys of `kinds`.
    fn begin_rotation(&self, kinds: &[KeyKind], endorsed_digests: Vec<Digest>) -> Result<PendingRotation> {
        let (current, current_key) =
            (self.keyring.get_current_keys(), self.keyring.select_key(Access::Change)?);
        let replaces_control = kinds.contains(&KeyKind::Control);
        let control_key = if replaces_control { ControlKey::generate() } else { current_key.clone() };
        let status_key = kinds.contains(&KeyKind::Status).then(ControlKey::generate);
        let key_set = KeySet {
            generation: current.generation.saturating_add(1),
            control_key: PublicKey::from_secret(&control_key),
            status_key: status_key.as_ref().map(PublicKey::from_secret).or(current.status_key),
            is_shared: false,
            endorsed_digests,
            author: get_requester(),
            signature: None,
        };
        let pending = PendingRotation {
            key_set: key_set.sign_with(&current_key),
            control_key: *control_key.expose_bytes(),
            status_key: status_key.map(|key| *key.expose_bytes()),
        };
        save_json(&self.directory.get_rotation_path(), &pending, 0o600)?;
        Ok(pending)
    }

    /// Commits `pending` on the hosts and then in the key files. Returns the keys that it replaces.
    fn complete_rotation(&self, mut pending: PendingRotation) -> Result<Vec<KeyKind>> {
        let old_key = self.directory.load_key_file(KeyKind::Control)?;
        let mut replaced_keys = Vec::new();
        replaced_keys.extend((old_key.secret_key != pending.control_key).then_some(KeyKind::Control));
        replaced_keys.extend(pending.status_key.map(|_| KeyKind::Status));
        for _ in 0..MAX_ENDORSEMENT_COUNT {
            self.commit_rotation(&pending)?;
            let digests = self.find_unendorsed_digests()?;
            if digests.is_empty() {
                break;
            }
            pending = self.begin_rotation(&[], digests)?;
        }
        remove_path(&self.directory.get_rotation_path())?;
        Ok(replaced_keys)
    }

    fn commit_rotation(&self, pending: &PendingRotation) -> Result<()> {
        if !self.is_committed(&pending.key_set) {
            self.commit_on_hosts(&pending.key_set).map_err(|error| {
                // Tells the loser of a race what to do.
                self.keyring.select_key(Access::Change).err().unwrap_or(error)
            })?;
        }
        // Another directory may have rotated again since an interruption, so only current keys are saved.
        let current_status_key = self.keyring.get_current_keys().status_key;
        let status_key = pending.status_key.map(ControlKey::from_bytes);
        let status_key = status_key.filter(|key| Some(PublicKey::from_secret(key)) == current_status_key);
        let control_key = self.keyring.select_key(Access::Change)?;
        self.directory.save_control_keys(
            &control_key,
            status_key.as_ref(),
            self.keyring.get_chain(),
            self.keyring.get_verified_platform_key(),
        )
    }

    fn commit_on_hosts(&self, key_set: &KeySet) -> Result<()> {
        let (layout, ballot) = (self.find_running_layout()?, self.query_claims()?.0.saturating_add(1));
        let claimed_set = key_set.clone();
        let (claims, errors) =
            split_results(query_hosts(self.create_clients(|_| true), ROTATION_TIMEOUT, move |client| {
                let request = Request::ClaimRotation { key_set: claimed_set.clone(), ballot };
                Ok((client.host.name.clone(), client.send_request::<Claim>(request)?))
            }));
        if let Err(error) = self.check_claims(&claims, layout.as_ref()) {
            let causes =
                String::from_iter(self.describe_errors(&errors).iter().map(|cause| format!("; {cause}")));
            bail!("{error}; the keys are unchanged{causes}");
        }
        // A contested rotation asks every host of the layout, so no other may be the only one to commit. The
        // others learn the keys from the next request.
        let clients = self.create_clients(|host| {
            layout.as_ref().is_none_or(|layout| list_layout_hosts(layout).contains(host.name.as_str()))
        });
        let committed_set = key_set.clone();
        let (commits, errors) = split_results(query_hosts(clients, ROTATION_TIMEOUT, move |client| {
            client.send_request::<()>(Request::CommitRotation { key_set: committed_set.clone() })
        }));
        if !commits.is_empty() {
            self.keyring.append_key_sets(std::slice::from_ref(key_set));
        }
        ensure!(
            self.is_committed(key_set),
            "no host confirmed the rotation; keep this directory, and run the command again: {}",
            self.describe_errors(&errors).join("; ")
        );
        Ok(())
    }

    /// Two directories may list different hosts, so only the layout makes their quorums intersect. Without one, the
    /// hosts' own files do.
    fn check_claims(&self, claims: &[(String, Claim)], layout: Option<&Layout>) -> Result<()> {
        let is_contested = claims.iter().any(|(_, claim)| claim.is_contested);
        let names = BTreeSet::from_iter(claims.iter().map(|(name, _)| name.as_str()));
        let check_list = |hosts: Vec<String>, source: &str| {
            let (host_count, claim_count) =
                (hosts.len(), hosts.iter().filter(|host| names.contains(host.as_str())).count());
            let required_count = if is_contested { host_count } else { host_count / 2 + 1 };
            ensure!(
                claim_count >= required_count,
                "only {claim_count} of {host_count} hosts{source} agreed to the rotation, and it needs {required_count}{}",
                if is_contested { ", because another rotation has started" } else { "" },
            );
            Ok(())
        };
        check_list(self.deployment.hosts.iter().map(|host| host.name.clone()).collect(), "")?;
        let Some(layout) = layout else {
            // A daemon of release 0.3.0 refuses the request.
            let mut lists = self.broadcast_request(|| Request::ListHosts).0.into_iter();
            return lists.try_for_each(|hosts| check_list(hosts, " in a host's own hosts.toml"));
        };
        let missing_hosts = &list_layout_hosts(layout) - &names;
        ensure!(
            if is_contested { missing_hosts.is_empty() } else { is_majority(layout, names.into_iter()) },
            "the rotation needs {}, and hosts {:?} of the layout are not in hosts.toml or did not agree",
            match is_contested {
                true => "every host with a slot or a standby, because another rotation has started",
                false => "hosts with more than half of array 0's slots",
            },
            Vec::from_iter(missing_hosts)
        );
        Ok(())
    }
}

fn list_layout_hosts(layout: &Layout) -> BTreeSet<&str> {
    layout.arrays.iter().flat_map(ArrayLayout::iter_hosts).collect()
}

fn split_results<T>(results: Vec<Result<T>>) -> (Vec<T>, Vec<anyhow::Error>) {
    let (mut responses, mut errors) = (Vec::new(), Vec::new());
    for result in results {
        match result {
            Ok(response) => responses.push(response),
            Err(error) => errors.push(error),
        }
    }
    (responses, errors)
}
