//! Signed enclave binaries, and the directory that stores them by measurement.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ramvault_channel::{Measurement, MinReleaseOrder, ReleaseCertificate, ReleaseKey};
use ramvault_protocol::Release;
use serde::{Deserialize, Serialize};

use crate::ClusterDirectory;
use crate::files::{load_json, remove_path, save_json, write_atomically};

const ENCLAVE_FILE_NAME: &str = "ramvault-enclave";

/// Returns the `ramvault-enclave` that is installed beside the running program.
pub fn find_enclave_binary() -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(ENCLAVE_FILE_NAME);
    ensure!(
        path.exists(),
        "{} does not exist; build or install the package ramvault-enclave",
        path.display()
    );
    Ok(path)
}

/// The content of `BINARY.sig`. With it, an upgrade needs no access to the release key.
#[derive(Clone, Serialize, Deserialize)]
struct SignatureFile {
    certificate: ReleaseCertificate,
    min_release_order: MinReleaseOrder,
}

/// An enclave binary with the release key's signatures.
pub struct Build {
    executable: Vec<u8>,
    signatures: SignatureFile,
}

impl Build {
    pub fn sign(binary_path: &Path, release: Release, key: &ReleaseKey) -> Result<Self> {
        let executable = read_executable(binary_path)?;
        let certificate = key.sign_release(Measurement::compute(&executable), release);
        let min_release_order = key.sign_min_release(release);
        Ok(Self { executable, signatures: SignatureFile { certificate, min_release_order } })
    }

    pub fn get_signature_path(binary_path: &Path) -> PathBuf {
        binary_path.with_added_extension("sig")
    }

    /// Loads a binary and the signature file beside it.
    pub fn load(binary_path: &Path) -> Result<Self> {
        let executable = read_executable(binary_path)?;
        let shown_path = binary_path.display();
        let signatures: SignatureFile = load_json(&Self::get_signature_path(binary_path))
            .with_context(|| format!("{shown_path} is not signed; run `ramvault sign`"))?;
        let (actual, expected) = (Measurement::compute(&executable), signatures.certificate.measurement);
        ensure!(
            actual == expected,
            "{shown_path} is not signed: its measurement is {actual}, but its signature covers {expected}"
        );
        Ok(Self { executable, signatures })
    }

    pub fn save_signatures(&self, binary_path: &Path) -> Result<()> {
        save_json(&Self::get_signature_path(binary_path), &self.signatures, 0o644)
    }

    pub fn certificate(&self) -> &ReleaseCertificate {
        &self.signatures.certificate
    }

    pub fn executable(&self) -> &[u8] {
        &self.executable
    }

    pub(crate) fn min_release_order(&self) -> &MinReleaseOrder {
        &self.signatures.min_release_order
    }

    /// Reports early what the members would refuse anyway.
    pub(crate) fn check_signer(&self, release_key: &[u8; 32]) -> Result<()> {
        ensure!(
            self.certificate().is_signed_by(release_key)
                && self.min_release_order().is_signed_by(release_key),
            "enclave binary {} is not signed by this cluster's release key {}",
            self.certificate().measurement,
            hex::encode(release_key)
        );
        Ok(())
    }
}

fn read_executable(path: &Path) -> Result<Vec<u8>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(bytes.starts_with(b"\x7fELF"), "{} is not an ELF executable", path.display());
    Ok(bytes)
}

impl ClusterDirectory {
    pub(crate) fn get_executable_path(&self, measurement: Measurement) -> PathBuf {
        self.get_builds_path().join(measurement.to_string()).join(ENCLAVE_FILE_NAME)
    }

    /// Enclaves run from this copy, so that replacing the installed binary cannot break a restart.
    /// It replaces a damaged copy.
    pub(crate) fn store_executable(&self, executable: &[u8]) -> Result<()> {
        let measurement = Measurement::compute(executable);
        if self.has_executable(measurement) {
            return Ok(());
        }
        write_atomically(&self.get_executable_path(measurement), executable, 0o500)
    }

    /// Removes only what `store_executable` writes, because `builds` is also a common name of users' directories.
    pub(crate) fn remove_executables(&self) -> Result<()> {
        let builds_path = self.get_builds_path();
        if !builds_path.is_dir() {
            return Ok(());
        }
        let entries = builds_path.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
        for entry in entries.with_context(|| format!("cannot list {}", builds_path.display()))? {
            let path = entry.path().join(ENCLAVE_FILE_NAME);
            let is_measurement =
                hex::decode_to_slice(entry.file_name().as_encoded_bytes(), &mut [0; 32]).is_ok();
            if is_measurement && path.is_file() {
                remove_path(&path)?;
                // Each fails unless it is empty.
                std::fs::remove_dir(entry.path()).and_then(|()| std::fs::remove_dir(&builds_path)).ok();
            }
        }
        Ok(())
    }

    pub(crate) fn has_executable(&self, measurement: Measurement) -> bool {
        self.is_executable_intact(measurement).unwrap_or(false)
    }

    /// Returns whether the stored file has the hash `measurement`, and its owner may execute it.
    pub(crate) fn is_executable_intact(&self, measurement: Measurement) -> std::io::Result<bool> {
        let path = self.get_executable_path(measurement);
        Ok(path.metadata()?.mode() & 0o100 != 0 && Measurement::compute(&std::fs::read(path)?) == measurement)
    }

    pub(crate) fn load_executable(&self, measurement: Measurement) -> Result<Vec<u8>> {
        let path = self.get_executable_path(measurement);
        let executable = read_executable(&path)?;
        ensure!(Measurement::compute(&executable) == measurement, "{} is damaged", path.display());
        Ok(executable)
    }
}
