//! Finds the public key that verifies a volume's backups. It always comes from the operator, never from a backup.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use ramvault::{Credential, CredentialError, ManifestVerifyingKey};
use ramvault_codec::SecretBytes;
use ramvault_host::{Cluster, ClusterDirectory};

/// The limit of a credential.
const MAX_KEY_FILE_BYTES: usize = 4 << 20;

/// `path` is a cluster directory, a credential, or a file with the output of `ramvault volume-key`.
pub fn load_volume_key(path: &Path) -> Result<ManifestVerifyingKey> {
    if path.is_dir() {
        return load_directory_key(&ClusterDirectory::new(path));
    }
    let read_file = || {
        let mut bytes = SecretBytes::zeroed(MAX_KEY_FILE_BYTES);
        let length =
            std::io::copy(&mut File::open(path)?.take(MAX_KEY_FILE_BYTES as u64), &mut &mut bytes[..])?;
        bytes.truncate(length as usize);
        anyhow::Ok(bytes)
    };
    let bytes = read_file().with_context(|| format!("cannot read {}", path.display()))?;
    match Credential::from_bytes(&bytes) {
        Err(CredentialError::NotACredential) => parse_public_key(&bytes).map_err(|cause| {
            anyhow!("{} is neither a credential nor a volume's public key: {cause}", path.display())
        }),
        result => Ok(result?.get_manifest_key().get_verifying_key()),
    }
}

/// Returns the key of the volume that `directory` has now. The operator may have deleted its credential.
pub fn load_current_volume_key(directory: &ClusterDirectory) -> Result<ManifestVerifyingKey> {
    let credential_path = directory.get_credential_path();
    if credential_path.exists() {
        return Ok(Credential::load(credential_path)?.get_manifest_key().get_verifying_key());
    }
    let load_layout_key = || {
        let cluster = Cluster::open(directory.path())?;
        anyhow::Ok(cluster.get_layout().get_volume_key(&cluster.get_volume()?))
    };
    load_layout_key().map_err(|error| match &directory.list_volume_key_paths()[..] {
        [] => error,
        paths => anyhow!("{error:#}. The keys of erased volumes are in {paths:?}"),
    })
}

/// A directory without a volume stands for its only erased one.
fn load_directory_key(directory: &ClusterDirectory) -> Result<ManifestVerifyingKey> {
    let has_volume = directory.get_credential_path().exists() || directory.get_layout_path().exists();
    match (load_current_volume_key(directory), &directory.list_volume_key_paths()[..]) {
        (Err(_), [path]) if !has_volume => load_volume_key(path),
        (result, _) => result,
    }
}

fn parse_public_key(bytes: &[u8]) -> Result<ManifestVerifyingKey, String> {
    let mut lines =
        str::from_utf8(bytes).unwrap_or_default().trim_start_matches('\u{feff}').lines().map(str::trim);
    lines.find(|line| !line.is_empty() && !line.starts_with('#')).unwrap_or_default().parse()
}
