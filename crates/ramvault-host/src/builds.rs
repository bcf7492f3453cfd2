//! Signed enclave binaries, and the directory that stores them by measurement.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ramvault_channel::{Measurement, MinReleaseOrder, ReleaseCertificate, ReleaseKey};
use ramvault_protocol::Release;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};

use crate::ClusterDirectory;
use crate::files::{create_private_directory, load_json, remove_path, save_json};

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

#[derive(Debug, thiserror::Error)]
#[error("cannot write a build to {}", .0.display())]
pub(crate) struct StoreError(PathBuf);

/// A complete executable that is not in the store yet. Dropping it removes the file.
pub(crate) struct StagedExecutable {
    path: TempPath,
    measurement: Measurement,
}

impl StagedExecutable {
    pub fn check_measurement(self, expected: Measurement) -> Result<Self> {
        ensure!(self.measurement == expected, "its copy has another measurement");
        Ok(self)
    }
}

// A daemon shares its memory limit with the enclaves, so it never holds a whole executable.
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
        self.commit_executable(self.stage_executable(executable)?)
    }

    /// Stores all of `file` if it has the hash `measurement`.
    pub(crate) fn copy_executable(&self, mut file: &File, measurement: Measurement) -> Result<()> {
        file.rewind()?;
        ensure!(Measurement::compute_from_reader(file)? == measurement, "its copy has another measurement");
        file.rewind()?;
        self.commit_executable(self.stage_executable(file)?.check_measurement(measurement)?)
    }

    pub(crate) fn stage_executable(&self, mut source: impl Read) -> Result<StagedExecutable> {
        let builds_path = self.get_builds_path();
        create_private_directory(&builds_path).with_context(|| StoreError(builds_path.clone()))?;
        let mut write_file = || -> io::Result<_> {
            let mut file = NamedTempFile::new_in(&builds_path)?;
            io::copy(&mut source, &mut file)?;
            file.as_file().set_permissions(PermissionsExt::from_mode(0o500))?;
            file.as_file().sync_all()?;
            let path = file.into_temp_path();
            Ok(StagedExecutable { measurement: Measurement::compute_from_reader(File::open(&path)?)?, path })
        };
        write_file().with_context(|| StoreError(builds_path))
    }

    pub(crate) fn commit_executable(&self, staged: StagedExecutable) -> Result<()> {
        if self.has_executable(staged.measurement) {
            return Ok(());
        }
        let path = self.get_executable_path(staged.measurement);
        let directory = path.parent().expect("an executable is in a directory");
        create_private_directory(directory)?;
        let rename_file = || -> io::Result<()> {
            staged.path.persist(&path)?;
            File::open(directory)?.sync_all()
        };
        rename_file().with_context(|| format!("cannot write {}", path.display()))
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
    pub(crate) fn is_executable_intact(&self, measurement: Measurement) -> io::Result<bool> {
        let path = self.get_executable_path(measurement);
        Ok(path.metadata()?.mode() & 0o100 != 0
            && Measurement::compute_from_reader(File::open(path)?)? == measurement)
    }

    pub(crate) fn open_executable(&self, measurement: Measurement) -> Result<File> {
        let path = self.get_executable_path(measurement);
        let context = || format!("cannot read {}", path.display());
        let mut file = File::open(&path).with_context(context)?;
        let actual = Measurement::compute_from_reader(&file).with_context(context)?;
        ensure!(actual == measurement, "{} is damaged", path.display());
        file.rewind().with_context(context)?;
        Ok(file)
    }
}
