//! Key files. Each key has its own owner-only file, so that each party can be given only its own.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use ramvault_channel::{ControlKey, PlatformKey, ReleaseKey, generate_random_bytes};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::ClusterDirectory;
use crate::control::{KeyChain, KeySet, PublicKey};
use crate::files::{find_json, load_json, save_json};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum KeyKind {
    /// Signs simulated attestations; every host has it
    Platform,
    /// Signs enclave builds; only the release manager has it
    Release,
    /// Signs requests to hosts; only operators have it. The read-only status key is generated with it
    Control,
    #[value(skip)]
    Status,
}

impl KeyKind {
    /// The kinds that [`ClusterDirectory::generate_key`] takes.
    pub const ALL: [Self; 3] = [Self::Platform, Self::Release, Self::Control];

    fn get_name(self) -> &'static str {
        match self {
            Self::Platform => "platform",
            Self::Release => "release",
            Self::Control => "control",
            Self::Status => "status",
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SecretKeyFile {
    kind: KeyKind,
    #[serde(with = "hex")]
    pub secret_key: [u8; 32],
    /// With these two, a control or status key and `hosts.toml` are all that a command needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub platform_key: Option<PublicKey>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    key_chain: Option<KeyChain>,
}

impl SecretKeyFile {
    /// A shared key of release 0.1.0 has no chain, and starts one.
    pub fn get_key_chain(&self) -> KeyChain {
        let get_public_key = || PublicKey::from_secret(&ControlKey::from_bytes(self.secret_key));
        self.key_chain.clone().unwrap_or_else(|| KeyChain::new(get_public_key(), None))
    }
}

#[derive(Serialize, Deserialize)]
struct HostKeyFile {
    #[serde(with = "hex")]
    secret_key: [u8; 32],
}

#[derive(Serialize, Deserialize)]
struct KeyChainFile {
    key_chain: KeyChain,
}

/// The content of `keys/rotation.json`, which is saved before any host hears of the new keys.
#[derive(Serialize, Deserialize)]
pub(crate) struct PendingRotation {
    pub key_set: KeySet,
    #[serde(with = "hex")]
    pub control_key: [u8; 32],
    /// Set if the status key is replaced.
    pub status_key: Option<[u8; 32]>,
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

    pub fn get_public_key_path(&self, kind: KeyKind) -> PathBuf {
        self.get_key_path(kind).with_extension("pub")
    }

    /// Generates a key unless either of its halves exists. Returns whether it did. It restores a missing public half.
    pub fn generate_key(&self, kind: KeyKind) -> Result<bool> {
        if self.get_public_key_path(kind).exists() {
            return Ok(false);
        }
        if self.get_key_path(kind).exists() {
            return self.save_public_key(kind).map(|()| false);
        }
        let secret_key = generate_random_bytes();
        match kind {
            KeyKind::Platform | KeyKind::Release => {}
            KeyKind::Control => {
                let status_path = self.get_key_path(KeyKind::Status);
                // While this file exists, the status key is that of a control key that was never saved.
                let marker_path = status_path.with_extension("unfinished");
                ensure!(
                    !status_path.exists() || marker_path.exists(),
                    "a new control key would replace {}; use another --dir, or delete that file",
                    status_path.display()
                );
                let (control_key, status_key) = (ControlKey::from_bytes(secret_key), ControlKey::generate());
                let [control, status] = [&control_key, &status_key].map(PublicKey::from_secret);
                let chain = KeyChain::new(control, Some(status));
                crate::files::write_atomically(&marker_path, &[], 0o600)?;
                self.save_control_keys(
                    &control_key,
                    Some(&status_key),
                    chain,
                    self.find_platform_public_key()?,
                )?;
                crate::files::remove_path(&marker_path)?;
                return Ok(true);
            }
            KeyKind::Status => bail!("the status key is generated with the control key"),
        }
        let file = SecretKeyFile { kind, secret_key, platform_key: None, key_chain: None };
        save_json(&self.get_key_path(kind), &file, 0o600)?;
        self.save_public_key(kind).map(|()| true)
    }

    fn save_public_key(&self, kind: KeyKind) -> Result<()> {
        let (file, path) = (self.load_key_file(kind)?, self.get_public_key_path(kind));
        let public_key = match (kind, file.key_chain) {
            (KeyKind::Platform, _) => PlatformKey::from_bytes(file.secret_key).get_public_key(),
            (KeyKind::Release, _) => ReleaseKey::from_bytes(file.secret_key).get_public_key(),
            (KeyKind::Control, Some(key_chain)) => {
                return save_json(&path, &KeyChainFile { key_chain }, 0o644);
            }
            // A shared key of release 0.1.0 has no public file.
            (KeyKind::Control, None) | (KeyKind::Status, _) => return Ok(()),
        };
        save_json(&path, &PublicKeyFile { public_key }, 0o644)
    }

    /// Writes `status.key`, `control.key` and `control.pub`, in that order.
    pub(crate) fn save_control_keys(
        &self,
        control_key: &ControlKey,
        status_key: Option<&ControlKey>,
        key_chain: KeyChain,
        platform_key: Option<PublicKey>,
    ) -> Result<()> {
        for (kind, key) in [(KeyKind::Status, status_key), (KeyKind::Control, Some(control_key))] {
            let Some(key) = key else { continue };
            let (secret_key, key_chain) = (*key.expose_bytes(), Some(key_chain.clone()));
            save_json(
                &self.get_key_path(kind),
                &SecretKeyFile { kind, secret_key, platform_key, key_chain },
                0o600,
            )?;
        }
        save_json(&self.get_public_key_path(KeyKind::Control), &KeyChainFile { key_chain }, 0o644)
    }

    pub(crate) fn get_rotation_path(&self) -> PathBuf {
        self.path().join("keys/rotation.json")
    }

    pub(crate) fn find_pending_rotation(&self) -> Result<Option<PendingRotation>> {
        let path = self.get_rotation_path();
        path.metadata().iter().try_for_each(|metadata| check_private_mode(&path, metadata))?;
        find_json(&path)
    }

    /// Returns every control and status key in the directory, those of a pending rotation included.
    pub(crate) fn load_operator_keys(&self) -> Result<Vec<ControlKey>> {
        // A rotation removes its file last, so this order cannot miss its keys.
        let pending = self.find_pending_rotation()?;
        let mut keys: Vec<_> = pending.iter().map(|pending| pending.control_key).collect();
        for kind in [KeyKind::Control, KeyKind::Status] {
            if self.get_key_path(kind).exists() {
                keys.push(self.load_key_file(kind)?.secret_key);
            }
        }
        Ok(keys.into_iter().map(ControlKey::from_bytes).collect())
    }

    pub(crate) fn find_public_key_chain(&self) -> Result<Option<KeyChain>> {
        let file: Option<KeyChainFile> = find_json(&self.get_public_key_path(KeyKind::Control))?;
        Ok(file.map(|file| file.key_chain))
    }

    /// Reads `platform.pub`, or else derives it from `platform.key`.
    pub(crate) fn find_platform_public_key(&self) -> Result<Option<PublicKey>> {
        if let Some(PublicKeyFile { public_key }) = find_json(&self.get_public_key_path(KeyKind::Platform))? {
            return Ok(Some(PublicKey(public_key)));
        }
        let has_secret_key = self.get_key_path(KeyKind::Platform).exists();
        let secret_key = has_secret_key.then(|| self.load_secret_key(KeyKind::Platform)).transpose()?;
        Ok(secret_key.map(|key| PublicKey(PlatformKey::from_bytes(*key).get_public_key())))
    }

    /// Generates the key if its file does not exist. It is not among the files of `hosts/NAME`, which are caches.
    pub(crate) fn load_host_key(&self, host_name: &str) -> Result<ControlKey> {
        let path = self.get_host_key_path(host_name);
        if !path.exists() {
            save_json(&path, &HostKeyFile { secret_key: generate_random_bytes() }, 0o600)?;
        }
        check_private_mode(&path, &path.metadata()?)?;
        Ok(ControlKey::from_bytes(load_json::<HostKeyFile>(&path)?.secret_key))
    }

    pub fn get_host_key_path(&self, host_name: &str) -> PathBuf {
        self.path().join(format!("keys/host-{host_name}.key"))
    }

    pub fn load_release_key(&self) -> Result<ReleaseKey> {
        Ok(ReleaseKey::from_bytes(*self.load_secret_key(KeyKind::Release)?))
    }

    pub(crate) fn load_secret_key(&self, kind: KeyKind) -> Result<Zeroizing<[u8; 32]>> {
        Ok(Zeroizing::new(self.load_key_file(kind)?.secret_key))
    }

    pub(crate) fn load_key_file(&self, kind: KeyKind) -> Result<SecretKeyFile> {
        let (path, name) = (self.get_key_path(kind), kind.get_name());
        let shown_path = path.display();
        let metadata = path.metadata().with_context(|| {
            format!("cannot read the {name} key {shown_path}; `ramvault keygen` creates keys")
        })?;
        check_private_mode(&path, &metadata)?;
        let file: SecretKeyFile = load_json(&path)?;
        ensure!(
            file.kind == kind,
            "{shown_path} holds a {} key; expected a {name} key",
            file.kind.get_name()
        );
        Ok(file)
    }

    pub(crate) fn load_public_key(&self, kind: KeyKind) -> Result<[u8; 32]> {
        Ok(load_json::<PublicKeyFile>(&self.get_public_key_path(kind))?.public_key)
    }
}

fn check_private_mode(path: &Path, metadata: &std::fs::Metadata) -> Result<()> {
    let (shown_path, mode) = (path.display(), metadata.permissions().mode() & 0o777);
    ensure!(mode & 0o077 == 0, "{shown_path} has mode {mode:03o}; run `chmod 600 {shown_path}`");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_public_half_is_restored_and_a_status_key_is_kept() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary_directory.path());
        for kind in KeyKind::ALL {
            directory.generate_key(kind).unwrap();
            let path = directory.get_public_key_path(kind);
            let expected = std::fs::read(&path).unwrap();
            std::fs::remove_file(&path).unwrap();
            assert!(!directory.generate_key(kind).unwrap());
            assert_eq!(std::fs::read(&path).unwrap(), expected);
            [path, directory.get_key_path(kind)].iter().try_for_each(std::fs::remove_file).unwrap();
        }
        let status_key = directory.load_secret_key(KeyKind::Status).unwrap();
        assert!(directory.generate_key(KeyKind::Control).unwrap_err().to_string().contains("would replace"));
        assert_eq!(directory.load_secret_key(KeyKind::Status).unwrap(), status_key);
    }

    #[test]
    fn keygen_replaces_the_status_key_of_an_interrupted_run() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary_directory.path());
        let paths = ["keys/status.unfinished", "keys/status.key"].map(|name| directory.path().join(name));
        paths.iter().for_each(|path| crate::files::write_atomically(path, &[], 0o600).unwrap());
        assert!(directory.generate_key(KeyKind::Control).unwrap());
        assert!(directory.load_secret_key(KeyKind::Status).is_ok() && !paths[0].exists());
    }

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
