//! What a host stores about the control keys, and its part in a rotation.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use ramvault_channel::ControlKey;
use serde::{Deserialize, Serialize};

use super::{Keyring, State};
use crate::control::{Digest, KeyChain, KeySet, PublicKey};
use crate::files::{find_json, save_json_with_checksum};
use crate::{ClusterDirectory, KeyKind};

/// A host's promise to commit no key set of `generation` but the one with `digest`, until a higher `ballot`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub generation: u64,
    pub ballot: u64,
    pub digest: Digest,
    /// Another key set was claimed here before, so a host that does not answer may have committed it.
    pub is_contested: bool,
}

/// The content of `hosts/NAME/keys.json`.
#[derive(Serialize, Deserialize)]
struct HostKeyFile {
    installed_key: PublicKey,
    key_chain: KeyChain,
    claim: Option<Claim>,
}

pub(super) struct HostState {
    path: PathBuf,
    /// The control key of the file that the administrator copied to this host.
    installed_key: PublicKey,
    claim: Option<Claim>,
    has_unsaved_chain: bool,
}

impl HostState {
    fn save_file(&self, key_chain: &KeyChain, claim: Option<Claim>) -> Result<()> {
        let file = HostKeyFile { installed_key: self.installed_key, key_chain: key_chain.clone(), claim };
        save_json_with_checksum(&self.path, &file, 0o600)
    }

    pub(super) fn record_chain(&mut self, chain: &KeyChain, is_changed: bool) {
        if is_changed {
            log_rotation(chain.get_current());
        }
        if is_changed || self.has_unsaved_chain {
            let result = self.save_file(chain, self.claim);
            self.has_unsaved_chain = result.is_err();
            if is_changed && let Err(error) = result {
                tracing::warn!(error = format!("{error:#}"), "cannot save the rotated control keys");
            }
        }
    }
}

fn log_rotation(KeySet { generation, control_key, author, .. }: &KeySet) {
    tracing::info!(generation, key = control_key.get_fingerprint(), author, "control keys rotated");
}

impl Keyring {
    /// Trusts `keys/control.pub`, or else `keys/control.key`, and the rotations that the host has seen since.
    pub fn load_for_host(directory: &ClusterDirectory, host_name: &str) -> Result<Arc<Self>> {
        let path = directory.get_host_path(host_name).join("keys.json");
        let saved: Option<HostKeyFile> = find_json(&path).context(
            "the host's control keys are unknown; install the current keys/control.pub, and then delete keys.json",
        )?;
        let has_control_key = directory.get_key_path(KeyKind::Control).exists();
        let control_file = has_control_key.then(|| directory.load_key_file(KeyKind::Control)).transpose()?;
        let installed = directory
            .find_public_key_chain()?
            .or(control_file.as_ref().map(|file| file.get_key_chain()))
            .or(saved.as_ref().map(|saved| saved.key_chain.clone()))
            .with_context(|| {
                let path = directory.get_public_key_path(KeyKind::Control);
                format!("{} does not exist; copy it from the operator's cluster directory", path.display())
            })?;
        let installed_key = installed.get_current().control_key;
        // A key that the saved chain does not know is the administrator's replacement for a lost one.
        let (chain, claim) = saved
            .and_then(|HostKeyFile { installed_key: previous_key, mut key_chain, claim }| {
                key_chain.append_successors(installed.key_sets());
                let is_known = key_chain.key_sets().iter().any(|set| set.control_key == installed_key);
                (is_known || previous_key == installed_key).then_some((key_chain, claim))
            })
            .unwrap_or((installed, None));
        chain.check_not_shared()?;

        let platform_key = ControlKey::from_bytes(*directory.load_secret_key(KeyKind::Platform)?);
        let host = HostState { path, installed_key, claim, has_unsaved_chain: false };
        Ok(Arc::new(Self {
            directory: directory.clone(),
            platform_keys: vec![PublicKey::from_secret(&platform_key)],
            verified_platform_key: Default::default(),
            has_control_key: false,
            secret_keys: Mutex::new(vec![platform_key]),
            own_key: directory
                .load_host_key(host_name)
                .inspect_err(|error| {
                    tracing::error!(error = format!("{error:#}"), "the host has no key of its own")
                })
                .ok(),
            known_hosts: Mutex::default(),
            last_exchange_time: Mutex::default(),
            state: Mutex::new(State { chain, host: Some(host) }),
        }))
    }

    /// Returns the claim on the next generation. It fails while the keys are unsaved, because `rotate-key` takes an
    /// answer as proof that the retired keys have ended on this host.
    pub fn get_claim(&self) -> Result<Option<Claim>> {
        let State { chain, host } = &*self.state.lock();
        let host = host.as_ref().context("only a host stores rotations")?;
        ensure!(
            !host.has_unsaved_chain,
            "cannot save {}, so a restart restores the old keys",
            host.path.display()
        );
        Ok(host.claim.filter(|claim| claim.generation > chain.get_current().generation))
    }

    pub fn claim_rotation(&self, key_set: &KeySet, ballot: u64) -> Result<Claim> {
        self.update_host_state(key_set, |host, chain, previous| {
            let digest = key_set.compute_digest();
            let is_contested = previous.is_some_and(|claim| claim.is_contested || claim.digest != digest);
            ensure!(
                previous.is_none_or(|claim| (claim.ballot, claim.digest) <= (ballot, digest)),
                "another rotation has claimed key generation {} with a ballot above {ballot}",
                key_set.generation
            );
            let claim = Claim { generation: key_set.generation, ballot, digest, is_contested };
            host.save_file(chain, Some(claim))?;
            host.claim = Some(claim);
            Ok(claim)
        })
    }

    pub fn commit_rotation(&self, key_set: &KeySet) -> Result<()> {
        self.update_host_state(key_set, |host, chain, claim| {
            ensure!(
                claim.is_some_and(|claim| claim.digest == key_set.compute_digest()),
                "another rotation has claimed key generation {}",
                key_set.generation
            );
            let mut next_chain = chain.clone();
            next_chain.append_successors(std::slice::from_ref(key_set));
            // Saved first: a later rotation takes "no host has committed" as proof that this one has not.
            host.save_file(&next_chain, None)?;
            *chain = next_chain;
            log_rotation(key_set);
            Ok(())
        })
    }

    /// Calls `update` with the claim on the generation of `key_set`, if that set can be the next one.
    fn update_host_state<T>(
        &self,
        key_set: &KeySet,
        update: impl FnOnce(&mut HostState, &mut KeyChain, Option<Claim>) -> Result<T>,
    ) -> Result<T> {
        let State { chain, host } = &mut *self.state.lock();
        let host = host.as_mut().context("only a host stores rotations")?;
        ensure!(
            key_set.is_successor_of(chain.get_current()),
            "key generation {} does not follow the host's generation {}",
            key_set.generation,
            chain.get_current().generation
        );
        let claim = host.claim.filter(|claim| claim.generation == key_set.generation);
        update(host, chain, claim)
    }
}
