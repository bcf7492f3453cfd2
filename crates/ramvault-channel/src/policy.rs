//! Who this node is, and whom an array admits.

use std::sync::Arc;

use ramvault_protocol::{ArrayId, Genesis, NodeKey, Peer, Release, Slot};
use serde::{Deserialize, Serialize};

use crate::keys::Statement;
use crate::{BootKey, CredentialKey, Evidence, EvidenceVerifier, Refusal, Signature, VersionRange};

/// Why a boot key may talk to an array. The variant order is part of the wire format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Proof {
    /// The key is a member's own, as in protocol version 5.
    Member {
        slot: Slot,
        evidence: Evidence,
    },
    Client {
        signature: Signature,
    },
    /// The key is an enclave's, which vouches for the keys of its members.
    Enclave {
        evidence: Evidence,
    },
}

impl Proof {
    pub(crate) fn get_slot(&self) -> Option<Slot> {
        if let Self::Member { slot, .. } = self { Some(*slot) } else { None }
    }

    /// Returns `None` for a client.
    pub fn get_evidence(&self) -> Option<&Evidence> {
        match self {
            Self::Member { evidence, .. } | Self::Enclave { evidence } => Some(evidence),
            Self::Client { .. } => None,
        }
    }
}

/// The public keys against which an array checks a [`Proof`]. The arrays of a volume have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrustRoot {
    pub platform_key: [u8; 32],
    pub release_key: [u8; 32],
    pub credential_key: [u8; 32],
}

impl TrustRoot {
    /// Checks that the credential key has signed a client's `boot_key`.
    pub fn verify_client(&self, boot_key: NodeKey, proof: &Proof) -> Result<(), Refusal> {
        let is_valid = matches!(proof, Proof::Client { signature }
            if signature.is_valid(&self.credential_key, Statement::Credential, &[&boot_key.0]));
        is_valid.then_some(()).ok_or(Refusal::WrongCredential)
    }
}

/// This process's side of every handshake. A client shares one between all its arrays.
#[derive(Clone, Debug)]
pub struct LocalNode {
    pub(crate) boot_key: Arc<BootKey>,
    pub(crate) proof: Proof,
    pub(crate) versions: VersionRange,
}

impl LocalNode {
    /// Creates an enclave's node for shared sessions. `evidence` covers `boot_key`.
    pub fn enclave(boot_key: Arc<BootKey>, evidence: Evidence) -> Self {
        Self { boot_key, proof: Proof::Enclave { evidence }, versions: VersionRange::SUPPORTED }
    }

    /// Creates a member's node for protocol version 5. `evidence` covers `boot_key`.
    pub fn member(boot_key: BootKey, slot: Slot, evidence: Evidence) -> Self {
        Self {
            boot_key: boot_key.into(),
            proof: Proof::Member { slot, evidence },
            versions: VersionRange::SUPPORTED,
        }
    }

    /// Creates a client's node, with a fresh boot key that `credential_key` signs.
    pub fn client(credential_key: &CredentialKey) -> Self {
        let boot_key = BootKey::generate();
        let signature = credential_key.sign_statement(Statement::Credential, &[&boot_key.get_public_key().0]);
        Self {
            boot_key: boot_key.into(),
            proof: Proof::Client { signature },
            versions: VersionRange::SUPPORTED,
        }
    }

    /// Offers the protocol versions of another release.
    pub fn with_versions(self, versions: VersionRange) -> Self {
        Self { versions, ..self }
    }

    /// Returns the protocol versions that this node offers.
    pub fn get_versions(&self) -> VersionRange {
        self.versions
    }

    /// Returns the key by which peers know this node.
    pub fn get_key(&self) -> NodeKey {
        self.boot_key.get_public_key()
    }

    /// Returns a member's slot.
    pub fn get_slot(&self) -> Option<Slot> {
        self.proof.get_slot()
    }
}

/// The admission rules of one array, all taken from its record 0.
pub struct ArrayPolicy {
    pub(crate) array_id: ArrayId,
    slot_count: usize,
    trust_root: TrustRoot,
    verifier: EvidenceVerifier,
    /// It applies in addition to the node's own `versions`.
    pub(crate) min_member_version: u16,
}

impl ArrayPolicy {
    /// Creates the policy of the array that `genesis` founds.
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            array_id: genesis.compute_id(),
            slot_count: genesis.geometry.slot_count(),
            trust_root: TrustRoot {
                platform_key: genesis.platform_key,
                release_key: genesis.release_key,
                credential_key: genesis.credential_key,
            },
            min_member_version: 0,
            verifier: EvidenceVerifier::simulated(
                genesis.platform_key,
                genesis.release_key,
                genesis.min_release,
            ),
        }
    }

    /// Returns the id of the array.
    pub fn get_array_id(&self) -> ArrayId {
        self.array_id
    }

    /// Returns the keys that a peer's proof must lead to.
    pub fn get_trust_root(&self) -> &TrustRoot {
        &self.trust_root
    }

    /// Returns whether the array has `slot`.
    pub fn has_slot(&self, slot: Slot) -> bool {
        slot.index() < self.slot_count
    }

    /// Checks the release of an enclave whose evidence is verified.
    pub fn check_release(&self, release: Release) -> Result<(), Refusal> {
        let min_release = self.get_min_release();
        (release >= min_release).then_some(()).ok_or(Refusal::RetiredRelease { release, min_release })
    }

    /// Returns whether a session with a member may have protocol `version`.
    pub fn admits_member_version(&self, version: u16) -> bool {
        version >= self.min_member_version
    }

    /// Returns the lowest admitted release.
    pub fn get_min_release(&self) -> Release {
        self.verifier.get_min_release()
    }

    /// Raises the lowest admitted release. A lower value is ignored.
    pub fn raise_min_release(&mut self, min_release: Release) {
        self.verifier.raise_min_release(min_release);
    }

    /// Raises the lowest protocol version of a session with a member or a client. Returns false if `version` is not higher.
    pub fn raise_min_member_version(&mut self, version: u16) -> bool {
        let is_higher = version > self.min_member_version;
        self.min_member_version = self.min_member_version.max(version);
        is_higher
    }

    /// Returns whether the present minimums admit a session of protocol `version` with the verified `peer`.
    pub fn admits_session(&self, peer: Peer, version: u16) -> bool {
        match peer {
            Peer::Member(identity) => {
                self.check_release(identity.release).is_ok() && self.admits_member_version(version)
            }
            Peer::Client(_) => self.admits_member_version(version),
        }
    }

    pub(crate) fn verify_proof(&mut self, boot_key: NodeKey, proof: &Proof) -> Result<Peer, Refusal> {
        match proof {
            Proof::Member { slot, .. } if !self.has_slot(*slot) => Err(Refusal::MalformedFrame),
            Proof::Member { evidence, .. } => {
                self.verifier.verify_evidence(boot_key, evidence).map(Peer::Member)
            }
            Proof::Client { .. } => {
                self.trust_root.verify_client(boot_key, proof).map(|()| Peer::Client(boot_key))
            }
            // An enclave's key outlives its members, so it must never count as a member's.
            Proof::Enclave { .. } => Err(Refusal::MalformedFrame),
        }
    }
}
