//! Key files. Each key has its own owner-only file, so that each party can be given only its own.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use ramvault_channel::{PlatformKey, ReleaseKey, generate_random_bytes};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::ClusterDirectory;
use crate::files::{load_json, save_json};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum KeyKind {
    /// Signs simulated attestations; every host has it
    Platform,
    /// Signs enclave builds; only the release manager has it
    Release,
    /// Authenticates requests to hosts; operators and hosts have it
    Control,
}

impl KeyKind {
    pub const ALL: [Self; 3] = [Self::Platform, Self::Release, Self::Control];

    fn get_name(self) -> &'static str {
        match self {
            Self::Platform => "platform",
            Self::Release => "release",
            Self::Control => "control",
        }
    }
}

#[derive(Serialize, Deserialize)]
struct SecretKeyFile {
    kind: KeyKind,
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct PublicKeyFile {
    #[serde(with = "hex")]
    public_key: [u8; 32],
}

impl ClusterDirectory {
    pub fn get_key_path(&self, kind: KeyKind) -> PathBuf {
        self.path().join("keys").join(kind.get_name()).with_extension("key")
    }

    fn get_public_key_path(&self, kind: KeyKind) -> PathBuf {
        self.get_key_path(kind).with_extension("pub")
    }

    /// Generates a key unless either of its halves exists. Returns whether it did.
    pub fn generate_key(&self, kind: KeyKind) -> Result<bool> {
        if self.get_key_path(kind).exists() || self.get_public_key_path(kind).exists() {
            return Ok(false);
        }
        let secret_key = generate_random_bytes();
        save_json(&self.get_key_path(kind), &SecretKeyFile { kind, secret_key }, 0o600)?;
        let public_key = match kind {
            KeyKind::Platform => PlatformKey::from_bytes(secret_key).get_public_key(),
            KeyKind::Release => ReleaseKey::from_bytes(secret_key).get_public_key(),
            KeyKind::Control => return Ok(true),
        };
        save_json(&self.get_public_key_path(kind), &PublicKeyFile { public_key }, 0o644)?;
        Ok(true)
    }

    pub fn load_release_key(&self) -> Result<ReleaseKey> {
        Ok(ReleaseKey::from_bytes(*self.load_secret_key(KeyKind::Release)?))
    }

    pub(crate) fn load_secret_key(&self, kind: KeyKind) -> Result<Zeroizing<[u8; 32]>> {
        let (path, name) = (self.get_key_path(kind), kind.get_name());
        let shown_path = path.display();
        let metadata = path.metadata().with_context(|| {
            format!("cannot read the {name} key {shown_path}; `ramvault keygen` creates keys")
        })?;
        let mode = metadata.permissions().mode() & 0o777;
        ensure!(mode & 0o077 == 0, "{shown_path} has mode {mode:03o}; run `chmod 600 {shown_path}`");
        let file: SecretKeyFile = load_json(&path)?;
        ensure!(
            file.kind == kind,
            "{shown_path} holds a {} key; expected a {name} key",
            file.kind.get_name()
        );
        Ok(Zeroizing::new(file.secret_key))
    }

    pub(crate) fn load_public_key(&self, kind: KeyKind) -> Result<[u8; 32]> {
        Ok(load_json::<PublicKeyFile>(&self.get_public_key_path(kind))?.public_key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_never_replaced_and_must_be_private_and_of_its_kind() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary_directory.path());
        assert!(directory.generate_key(KeyKind::Release).unwrap());
        assert!(!directory.generate_key(KeyKind::Release).unwrap());
        let public_key = directory.load_public_key(KeyKind::Release).unwrap();
        assert_eq!(directory.load_release_key().unwrap().get_public_key(), public_key);

        let control_path = directory.get_key_path(KeyKind::Control);
        std::fs::rename(directory.get_key_path(KeyKind::Release), &control_path).unwrap();
        assert!(!directory.generate_key(KeyKind::Release).unwrap(), "the secret half may be kept offline");
        let get_error = || directory.load_secret_key(KeyKind::Control).unwrap_err().to_string();
        assert!(get_error().contains("holds a release key"));
        std::fs::set_permissions(&control_path, PermissionsExt::from_mode(0o640)).unwrap();
        assert!(get_error().contains("has mode 640"));
    }
}
