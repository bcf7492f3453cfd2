//! Verifies the stored builds that a host's slots need, and restores one whose file was deleted or replaced.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use ramvault_channel::Measurement;

use crate::ClusterDirectory;

/// The inode and its change time, in seconds and nanoseconds.
type FileVersion = (u64, i64, i64);

#[derive(Default)]
struct StoredBuild {
    /// Whether that version of the file was intact. It saves hashing the file for each start.
    last_check: Option<(FileVersion, bool)>,
    /// The last intact file. It stays readable after a deletion.
    intact_file: Option<File>,
}

pub(super) struct BuildStore {
    directory: ClusterDirectory,
    builds: HashMap<Measurement, StoredBuild>,
}

impl BuildStore {
    pub fn new(directory: ClusterDirectory) -> Self {
        Self { directory, builds: HashMap::new() }
    }

    /// Returns the path of a file whose hash is `measurement`, which is what the platform attests.
    /// `/proc/PID/exe` cannot serve, because an enclave makes itself non-dumpable and so unreadable.
    pub fn prepare_build(&mut self, measurement: Measurement) -> Result<PathBuf> {
        self.verify_file(measurement).or_else(|error| {
            let build = self.builds.entry(measurement).or_default();
            let Some(file) = build.find_intact_file(measurement) else { return Err(error) };
            self.directory.copy_executable(file, measurement)?;
            tracing::warn!(%measurement, cause = format!("{error:#}"), "build restored");
            self.verify_file(measurement)
        })
    }

    pub fn retain_builds(&mut self, measurements: &HashSet<Measurement>) {
        self.builds.retain(|measurement, _| measurements.contains(measurement));
    }

    fn verify_file(&mut self, measurement: Measurement) -> Result<PathBuf> {
        let path = self.directory.get_executable_path(measurement);
        let context = || format!("cannot read {}", path.display());
        let metadata = path.metadata().with_context(context)?;
        let version = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        let build = self.builds.entry(measurement).or_default();
        if build.last_check.is_none_or(|(checked_version, _)| checked_version != version) {
            let is_intact = self.directory.is_executable_intact(measurement).with_context(context)?;
            if is_intact {
                build.intact_file = Some(File::open(&path).with_context(context)?);
            }
            build.last_check = Some((version, is_intact));
        }
        ensure!(build.last_check == Some((version, true)), "{} is damaged", path.display());
        Ok(path)
    }
}

impl StoredBuild {
    fn find_intact_file(&mut self, measurement: Measurement) -> Option<&File> {
        let file = self.intact_file.as_mut()?;
        let actual = file.rewind().and_then(|()| Measurement::compute_from_reader(file)).ok()?;
        self.intact_file.take_if(|_| actual != measurement);
        self.intact_file.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn a_deleted_build_is_restored_and_an_overwritten_one_is_refused() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(temporary_directory.path());
        let (executable, mut store) = (b"\x7fELF build", BuildStore::new(directory.clone()));
        let measurement = Measurement::compute(executable);
        directory.store_executable(executable).unwrap();
        let path = store.prepare_build(measurement).unwrap();

        fs::remove_dir_all(directory.get_builds_path()).unwrap();
        assert_eq!(fs::read(store.prepare_build(measurement).unwrap()).unwrap(), executable);

        // The change time has the resolution of a timer tick.
        std::thread::sleep(std::time::Duration::from_millis(20));
        fs::set_permissions(&path, PermissionsExt::from_mode(0o700)).unwrap();
        fs::write(&path, b"\x7fELF").unwrap();
        assert!(store.prepare_build(measurement).unwrap_err().to_string().ends_with("is damaged"));
        directory.store_executable(executable).unwrap();
        assert_eq!(store.prepare_build(measurement).unwrap(), path);
    }
}
