//! Each host's own key, which tells it from the other holders of the platform key (`journal/host-keys.md`).
//!
//! The layout lists the key that a command first saw from each host. A host that it does not list needs none.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use ramvault_channel::{ControlKey, ControlStatement, Signature};
use serde::{Deserialize, Serialize};

use super::Keyring;
use crate::control::PublicKey;

/// By host.
pub(crate) type HostKeys = BTreeMap<String, PublicKey>;

#[derive(Default)]
pub(super) struct KnownHosts {
    /// Those of the newest layout.
    listed_keys: HostKeys,
    /// What each host has proved on its last connection that was not refused.
    proved_keys: BTreeMap<String, Option<PublicKey>>,
}

/// A signature of a connection's handshake hash and the signer's name, by the signer's own key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct HostProof {
    key: PublicKey,
    signature: Signature,
}

impl HostProof {
    /// Both ends of a session sign one hash. Their names keep either from returning the other's proof.
    pub fn create(own_key: &ControlKey, handshake_hash: &[u8], own_name: &str) -> Self {
        let signature =
            own_key.sign_bytes(ControlStatement::Host, &[handshake_hash, own_name.as_bytes()].concat());
        Self { key: PublicKey::from_secret(own_key), signature }
    }

    fn verify_key(self, handshake_hash: &[u8], host_name: &str) -> Option<PublicKey> {
        let fields = [handshake_hash, host_name.as_bytes()].concat();
        self.signature.is_valid_control(&self.key.0, ControlStatement::Host, &fields).then_some(self.key)
    }
}

impl Keyring {
    /// Returns `None` in a command, and on a host that can neither read nor save its key.
    pub(crate) fn create_host_proof(&self, handshake_hash: &[u8], own_name: &str) -> Option<HostProof> {
        Some(HostProof::create(self.own_key.as_ref()?, handshake_hash, own_name))
    }

    /// Fails if the layout lists a key for `host_name` that `proof` does not show.
    pub(crate) fn check_host_proof(
        &self,
        proof: Option<HostProof>,
        handshake_hash: &[u8],
        host_name: &str,
    ) -> Result<()> {
        let key = proof.and_then(|proof| proof.verify_key(handshake_hash, host_name));
        let mut hosts = self.known_hosts.lock();
        ensure!(
            hosts.listed_keys.get(host_name).is_none_or(|&listed| Some(listed) == key),
            "it has {} instead of the one that the layout lists, so another machine may answer in its name; if it was \
             reinstalled, run `ramvault trust-host {host_name}`",
            key.map_or("no host key".to_owned(), |key| format!("the host key {}", key.get_fingerprint()))
        );
        // A daemon takes the names of its sessions from the network, and has no use for their keys.
        if self.own_key.is_none() {
            hosts.proved_keys.insert(host_name.to_owned(), key);
        }
        Ok(())
    }

    pub fn get_own_fingerprint(&self) -> Option<String> {
        Some(PublicKey::from_secret(self.own_key.as_ref()?).get_fingerprint())
    }

    /// `keys` are those of a verified layout.
    pub fn set_host_keys(&self, keys: &HostKeys) {
        self.known_hosts.lock().listed_keys = keys.clone();
    }

    /// Returns `None` if the host has not answered, or has no key.
    pub fn get_proved_key(&self, host_name: &str) -> Option<PublicKey> {
        self.known_hosts.lock().proved_keys.get(host_name).copied().flatten()
    }
}
