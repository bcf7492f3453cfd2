//! The keys that sign and verify the manifests of a volume's backups.

use std::fmt;
use std::str::FromStr;

use ramvault_channel::{CredentialKey, Signature};
use ramvault_protocol::ArrayId;

use crate::{Credential, Volume, VolumeId};

const TEXT_PREFIX: &str = "ramvault-volume-key-";

/// Signs manifests with the credential's key. No such signature admits a client to an array.
#[derive(Clone, Debug)]
pub struct ManifestSigningKey {
    credential_key: CredentialKey,
    verifying_key: ManifestVerifyingKey,
}

/// The public half of a [`ManifestSigningKey`]. Its text form is one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ManifestVerifyingKey {
    /// The volume whose manifests it verifies.
    pub volume_id: VolumeId,
    /// An Ed25519 key.
    pub public_key: [u8; 32],
}

impl ManifestSigningKey {
    /// Creates the key of a volume from its Ed25519 `seed`. Tests of the backup format need no credential with it.
    #[cfg(feature = "testing")]
    pub fn from_seed(volume_id: [u8; 32], seed: [u8; 32]) -> Self {
        Self::new(VolumeId(ArrayId(volume_id)), CredentialKey::from_bytes(seed))
    }

    fn new(volume_id: VolumeId, credential_key: CredentialKey) -> Self {
        let verifying_key = ManifestVerifyingKey { volume_id, public_key: credential_key.get_public_key() };
        Self { credential_key, verifying_key }
    }

    /// Returns the Ed25519 signature of `bytes`.
    pub fn sign_manifest(&self, bytes: &[u8]) -> [u8; 64] {
        self.credential_key.sign_manifest(bytes).0
    }

    /// Returns the public half.
    pub fn get_verifying_key(&self) -> ManifestVerifyingKey {
        self.verifying_key
    }
}

impl ManifestVerifyingKey {
    /// Returns whether a holder of the volume's credential has signed `bytes` as a manifest.
    pub fn verify_manifest(&self, bytes: &[u8], signature: &[u8; 64]) -> bool {
        Signature(*signature).is_valid_manifest(&self.public_key, bytes)
    }
}

impl fmt::Display for ManifestVerifyingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{TEXT_PREFIX}{}",
            hex::encode([self.volume_id.0.0, self.public_key].as_flattened())
        )
    }
}

impl FromStr for ManifestVerifyingKey {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut fields = [[0; 32]; 2];
        (text.strip_prefix(TEXT_PREFIX))
            .and_then(|digits| hex::decode_to_slice(digits, fields.as_flattened_mut()).ok())
            .map(|()| Self { volume_id: VolumeId(ArrayId(fields[0])), public_key: fields[1] })
            .ok_or_else(|| format!("expected {TEXT_PREFIX} and 128 hexadecimal digits"))
    }
}

impl Credential {
    /// Returns the key of this volume's backups.
    pub fn get_manifest_key(&self) -> ManifestSigningKey {
        ManifestSigningKey::new(self.compute_volume_id(), self.credential_key.clone())
    }
}

impl Volume {
    /// Returns the key of this volume's backups. An online migration changes it to the target's.
    pub fn get_manifest_key(&self) -> &ManifestSigningKey {
        &self.get_current().get_attachment().manifest_key
    }
}
