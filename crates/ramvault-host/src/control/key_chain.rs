//! The public keys that control a cluster, and the signed history of their rotations.

use ramvault_channel::{ControlKey, ControlStatement, Signature};
use serde::{Deserialize, Serialize};

/// Older key sets are dropped. A host that misses more rotations needs a new `control.pub`.
pub(crate) const MAX_KEY_SET_COUNT: usize = 256;
/// Keeps a whole key chain within the limit of an unauthenticated message.
pub(crate) const MAX_ENDORSED_DIGEST_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    pub fn from_secret(key: &ControlKey) -> Self {
        Self(key.get_public_key())
    }

    /// Returns the prefix by which logs and messages name the key.
    pub fn get_fingerprint(&self) -> String {
        hex::encode(&self.0[..8])
    }
}

/// A SHA-256 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Digest(#[serde(with = "hex")] pub [u8; 32]);

impl Digest {
    pub fn compute(bytes: &[u8]) -> Self {
        Self(ramvault_codec::compute_digest(bytes))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeySet {
    pub generation: u64,
    pub control_key: PublicKey,
    pub status_key: Option<PublicKey>,
    /// Every host holds the secret of `control_key`, as in release 0.1.0. Rotated chains start with such a set.
    pub is_shared: bool,
    /// Values that stay valid although `control_key` has not signed them.
    pub endorsed_digests: Vec<Digest>,
    /// `USER@HOSTNAME` of whoever made this set.
    pub author: String,
    /// By the previous set's `control_key`. `None` in generation 0.
    pub signature: Option<Signature>,
}

impl KeySet {
    /// Covers every field but `signature`.
    pub fn compute_digest(&self) -> Digest {
        let Self { generation, control_key, status_key, is_shared, endorsed_digests, author, .. } = self;
        let fields = (generation, control_key, status_key, is_shared, endorsed_digests, author);
        Digest::compute(&serde_json::to_vec(&fields).expect("the fields serialize"))
    }

    pub fn sign_with(mut self, previous_key: &ControlKey) -> Self {
        self.signature = Some(previous_key.sign_bytes(ControlStatement::KeySet, &self.compute_digest().0));
        self
    }

    pub fn is_successor_of(&self, previous: &Self) -> bool {
        previous.generation.checked_add(1) == Some(self.generation)
            && self.signature.is_some_and(|signature| {
                let digest = self.compute_digest();
                signature.is_valid_control(&previous.control_key.0, ControlStatement::KeySet, &digest.0)
            })
    }
}

/// Consecutive key sets, oldest first, and never empty. Only the last one grants access.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<KeySet>")]
pub(crate) struct KeyChain(Vec<KeySet>);

impl TryFrom<Vec<KeySet>> for KeyChain {
    type Error = &'static str;

    fn try_from(key_sets: Vec<KeySet>) -> Result<Self, Self::Error> {
        if key_sets.is_empty() { Err("key_chain is empty") } else { Ok(Self(key_sets)) }
    }
}

impl KeyChain {
    /// Starts a chain. One without a `status_key` stands for a shared key.
    pub fn new(control_key: PublicKey, status_key: Option<PublicKey>) -> Self {
        Self(vec![KeySet {
            generation: 0,
            control_key,
            status_key,
            is_shared: status_key.is_none(),
            endorsed_digests: Vec::new(),
            author: String::new(),
            signature: None,
        }])
    }

    pub fn get_current(&self) -> &KeySet {
        self.0.last().expect("a key chain is never empty")
    }

    pub fn check_not_shared(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !self.get_current().is_shared,
            "the control key is shared with the hosts, which this release does not support; with release 0.3.0, run \
             `ramvault rotate-key control` while every host answers, and give each host the new keys/control.pub"
        );
        Ok(())
    }

    pub fn key_sets(&self) -> &[KeySet] {
        &self.0
    }

    /// Returns the chain as it was before the control key was last replaced.
    pub fn get_retired_chain(&self) -> Option<Self> {
        let index =
            self.0.iter().rposition(|key_set| key_set.control_key != self.get_current().control_key)?;
        Some(Self(self.0[..=index].to_vec()))
    }

    pub fn get_key_sets_after(&self, generation: u64) -> Vec<KeySet> {
        self.0.iter().filter(|key_set| key_set.generation > generation).cloned().collect()
    }

    /// Appends the sets that continue this chain, and returns whether there were any. A retired key
    /// cannot start a fork, because only the current key's signature counts.
    pub fn append_successors(&mut self, key_sets: &[KeySet]) -> bool {
        let generation = self.get_current().generation;
        for key_set in key_sets.iter().skip_while(|key_set| key_set.generation <= generation) {
            if !key_set.is_successor_of(self.get_current()) {
                break;
            }
            self.0.push(key_set.clone());
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_KEY_SET_COUNT));
        self.get_current().generation > generation
    }
}
