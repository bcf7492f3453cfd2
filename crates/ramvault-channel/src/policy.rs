//! Who this node is, and whom an array admits.

use ramvault_protocol::{ArrayId, Genesis, NodeKey, Peer, Release, Slot};
use serde::{Deserialize, Serialize};

use crate::keys::Statement;
use crate::{BootKey, CredentialKey, Evidence, EvidenceVerifier, Refusal, Signature, VersionRange};

/// Why a boot key may talk to an array.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Proof {
    Member { slot: Slot, evidence: Evidence },
    Client { signature: Signature },
}

impl Proof {
    pub(crate) fn get_slot(&self) -> Option<Slot> {
        match self {
            Self::Member { slot, .. } => Some(*slot),
            Self::Client { .. } => None,
        }
    }
}

/// This process's side of every handshake. A client shares one between all its arrays.
#[derive(Debug)]
pub struct LocalNode {
    pub(crate) boot_key: BootKey,
    pub(crate) proof: Proof,
    pub(crate) versions: VersionRange,
}

impl LocalNode {
    /// Creates an enclave's node. `evidence` covers `boot_key`.
    pub fn member(boot_key: BootKey, slot: Slot, evidence: Evidence) -> Self {
        Self { boot_key, proof: Proof::Member { slot, evidence }, versions: VersionRange::SUPPORTED }
    }

    /// Creates a client's node, with a fresh boot key that `credential_key` signs.
    pub fn client(credential_key: &CredentialKey) -> Self {
        let boot_key = BootKey::generate();
        let signature = credential_key.sign_statement(Statement::Credential, &[&boot_key.get_public_key().0]);
        Self { boot_key, proof: Proof::Client { signature }, versions: VersionRange::SUPPORTED }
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

    /// Returns a member's slot, or `None` for a client.
    pub fn get_slot(&self) -> Option<Slot> {
        self.proof.get_slot()
    }
}

/// The admission rules of one array, all taken from its record 0.
pub struct ArrayPolicy {
    pub(crate) array_id: ArrayId,
    slot_count: usize,
    credential_key: [u8; 32],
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
            credential_key: genesis.credential_key,
            min_member_version: 0,
            verifier: EvidenceVerifier::simulated(
                genesis.platform_key,
                genesis.release_key,
                genesis.min_release,
            ),
        }
    }

    /// Returns the lowest admitted release.
    pub fn get_min_release(&self) -> Release {
        self.verifier.get_min_release()
    }

    /// Raises the lowest admitted release. A lower value is ignored.
    pub fn raise_min_release(&mut self, min_release: Release) {
        self.verifier.raise_min_release(min_release);
    }

    /// Raises the lowest protocol version of a session with a member. Returns false if `version` is not higher.
    pub fn raise_min_member_version(&mut self, version: u16) -> bool {
        let is_higher = version > self.min_member_version;
        self.min_member_version = self.min_member_version.max(version);
        is_higher
    }

    /// Returns whether the present minimums admit a session of protocol `version` with the verified `peer`.
    pub fn admits_session(&self, peer: Peer, version: u16) -> bool {
        match peer {
            Peer::Member(identity) => {
                identity.release >= self.get_min_release() && version >= self.min_member_version
            }
            Peer::Client(_) => true,
        }
    }

    pub(crate) fn verify_proof(&mut self, boot_key: NodeKey, proof: &Proof) -> Result<Peer, Refusal> {
        match proof {
            Proof::Member { slot, .. } if slot.index() >= self.slot_count => Err(Refusal::MalformedFrame),
            Proof::Member { evidence, .. } => {
                self.verifier.verify_evidence(boot_key, evidence).map(Peer::Member)
            }
            Proof::Client { signature } => signature
                .is_valid(&self.credential_key, Statement::Credential, &[&boot_key.0])
                .then_some(Peer::Client(boot_key))
                .ok_or(Refusal::WrongCredential),
        }
    }
}
