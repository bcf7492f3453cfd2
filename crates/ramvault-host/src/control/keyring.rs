//! The keys of one command or one host: the cluster's key chain, and the secret keys that it holds.

mod host_keys;
mod host_state;
mod signed_value;

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
pub(crate) use host_keys::{HostKeys, HostProof};
pub(crate) use host_state::Claim;
use host_state::HostState;
use parking_lot::Mutex;
use ramvault_channel::{ControlKey, ControlStatement, Signature};
pub use signed_value::ValueSignature;

use super::{Access, ChannelError, KeyChain, KeySet, PublicKey};
use crate::{ClusterDirectory, KeyKind};

pub(crate) struct Keyring {
    directory: ClusterDirectory,
    /// Identify the hosts: the one in the key file and the one in the directory.
    platform_keys: Vec<PublicKey>,
    verified_platform_key: OnceLock<PublicKey>,
    /// Whether a command has loaded `keys/control.key`.
    has_control_key: bool,
    /// A host's platform key, or an operator's control and status keys.
    secret_keys: Mutex<Vec<ControlKey>>,
    /// Identifies a host. A command has none.
    own_key: Option<ControlKey>,
    known_hosts: Mutex<host_keys::KnownHosts>,
    state: Mutex<State>,
    /// When a host that this party has dialed last sent its rotations.
    last_exchange_time: Mutex<Option<Instant>>,
}

struct State {
    chain: KeyChain,
    /// `None` in a command.
    host: Option<HostState>,
}

impl Keyring {
    /// Loads `keys/control.key`, or `keys/status.key` if the directory has only that.
    pub fn load_for_operator(directory: &ClusterDirectory) -> Result<Arc<Self>> {
        let has_key = |kind| directory.get_key_path(kind).exists();
        let is_read_only = !has_key(KeyKind::Control) && has_key(KeyKind::Status);
        let file = directory.load_key_file(if is_read_only { KeyKind::Status } else { KeyKind::Control })?;
        file.get_key_chain().check_not_shared()?;
        let secret_key = ControlKey::from_bytes(file.secret_key);
        Ok(Arc::new(Self {
            directory: directory.clone(),
            platform_keys: file
                .platform_key
                .into_iter()
                .chain(directory.find_platform_public_key()?)
                .collect(),
            verified_platform_key: OnceLock::new(),
            has_control_key: !is_read_only,
            secret_keys: Mutex::new(vec![secret_key]),
            own_key: None,
            known_hosts: Mutex::default(),
            last_exchange_time: Mutex::default(),
            state: Mutex::new(State { chain: file.get_key_chain(), host: None }),
        }))
    }

    pub fn get_chain(&self) -> KeyChain {
        self.state.lock().chain.clone()
    }

    pub fn get_current_keys(&self) -> KeySet {
        self.state.lock().chain.get_current().clone()
    }

    pub fn get_key_sets_after(&self, generation: u64) -> Vec<KeySet> {
        self.state.lock().chain.get_key_sets_after(generation)
    }

    /// Checks that the first of a host's `signatures` on `bytes` is by a platform key.
    pub(super) fn verify_host(&self, signatures: &[Signature], bytes: &[u8]) -> Result<()> {
        let has_signed = |key: &PublicKey| {
            signatures
                .first()
                .is_some_and(|signature| signature.is_valid_control(&key.0, ControlStatement::Host, bytes))
        };
        if let Some(&key) = self.platform_keys.iter().find(|key| has_signed(key)) {
            self.verified_platform_key.get_or_init(|| key);
        } else {
            // A retired key explains the failure better.
            self.select_key(Access::Read)?;
            ensure!(!self.platform_keys.is_empty(), "cannot authenticate the host without keys/platform.pub");
            bail!(ChannelError::Handshake);
        }
        Ok(())
    }

    /// Returns the platform key that a host has proved to hold.
    pub fn get_verified_platform_key(&self) -> Option<PublicKey> {
        self.verified_platform_key.get().copied()
    }

    /// Learns the rotations that another party knows. A host that cannot save them still stops
    /// accepting the retired keys, and tries to save them again at the next call.
    pub fn append_key_sets(&self, key_sets: &[KeySet]) {
        let State { chain, host } = &mut *self.state.lock();
        let is_changed = chain.append_successors(key_sets);
        if let Some(host) = host {
            host.record_chain(chain, is_changed);
        }
    }

    pub(super) fn record_exchange(&self) {
        *self.last_exchange_time.lock() = Some(Instant::now());
    }

    pub fn has_exchanged_keys_within(&self, duration: Duration) -> bool {
        self.last_exchange_time.lock().is_some_and(|time| time.elapsed() < duration)
    }

    /// Returns each valid key with its access, highest first.
    pub(super) fn list_grants(&self) -> impl Iterator<Item = (PublicKey, Access)> {
        let current = self.get_current_keys();
        let grants = [
            (Some(current.control_key), Access::Change),
            (self.platform_keys.first().copied(), Access::Peer),
            (current.status_key, Access::Read),
        ];
        grants.into_iter().filter_map(|(key, access)| Some((key?, access)))
    }

    /// Returns what a request that `key` has signed may do.
    pub fn get_access(&self, key: PublicKey) -> Option<Access> {
        self.list_grants().find(|&(candidate, _)| candidate == key).map(|(_, access)| access)
    }

    /// Returns a secret key that grants `access`.
    pub fn select_key(&self, access: Access) -> Result<ControlKey> {
        let has_access = |key: &&ControlKey| self.get_access(PublicKey::from_secret(key)) >= Some(access);
        let mut secret_keys = self.secret_keys.lock();
        if !secret_keys.iter().any(|key| has_access(&key)) && self.state.lock().host.is_none() {
            // A rotation from this directory was interrupted, or has run since this command started.
            *secret_keys = self.directory.load_operator_keys()?;
        }
        if let Some(key) = secret_keys.iter().find(has_access) {
            return Ok(key.clone());
        }
        let KeySet { generation, control_key, author, .. } = self.get_current_keys();
        let kind = match (self.has_control_key, access) {
            (true, _) => KeyKind::Control,
            (false, Access::Read) => KeyKind::Status,
            (false, _) => bail!(
                "the status key is read-only; this command needs {}",
                self.directory.get_key_path(KeyKind::Control).display()
            ),
        };
        bail!(
            "{} is retired: {author:?} rotated the keys to generation {generation}, with control key {}; copy \
             the file from the cluster directory in which `ramvault rotate-key` ran",
            self.directory.get_key_path(kind).display(),
            control_key.get_fingerprint()
        )
    }
}
