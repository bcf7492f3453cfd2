//! Reservations that outlast a reboot, after which nothing in the kernel tells of a volume until its daemon starts.
//!
//! Each host keeps one small file in a directory that all users of the machine share. Later releases must keep its format.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use ramvault_protocol::VolumeId;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::compute_path_hash;
use crate::Layout;
use crate::files::{find_shared_json, remove_path, save_json};

/// Names another directory than `DEFAULT_DIRECTORY`, such as one that several containers share.
const DIRECTORY_VARIABLE: &str = "RAMVAULT_RESERVATION_DIR";
const DEFAULT_DIRECTORY: &str = "/var/tmp";
const FILE_PREFIX: &str = "ramvault-reservation-";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedReservation {
    pub volume: String,
    /// All that the layout plans for the host.
    pub bytes: u64,
    /// The reservation ends with this file, so a deployment whose directory was deleted leaves none.
    pub state_path: PathBuf,
    /// The reservation holds only on the machine with this address, and so not on a clone of its disk.
    pub ip: IpAddr,
}

fn get_directory() -> PathBuf {
    std::env::var_os(DIRECTORY_VARIABLE).map_or_else(|| DEFAULT_DIRECTORY.into(), PathBuf::from)
}

impl SavedReservation {
    /// Removes the file if `bytes` is 0. `is_listed` tells whether `hosts.toml` has a host of that name.
    pub fn save(&self, is_listed: impl Fn(&str) -> bool) -> Result<()> {
        self.save_in(&get_directory(), is_listed)
    }

    fn save_in(&self, directory: &Path, is_listed: impl Fn(&str) -> bool) -> Result<()> {
        let path = directory.join(self.get_file_name()?);
        match self.bytes {
            0 if !path.exists() => Ok(()),
            0 => remove_path(&path),
            _ => save_json(&path, self, 0o644),
        }?;
        let current_files = iter_current_files(directory, load_volume);
        let mut others = current_files.filter(|(other_path, _)| *other_path != path);
        others.try_for_each(|(other_path, other)| match self.is_superseding(&other, &is_listed) {
            true => remove_path(&other_path),
            false => Ok(()),
        })
    }

    /// Containers can have different directories at one path, so the name also has the directory's inode and creation
    /// time. Both outlast a reboot.
    fn get_file_name(&self) -> std::io::Result<String> {
        let metadata = self.state_path.parent().unwrap_or(&self.state_path).metadata()?;
        let creation_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let (hash, nanoseconds) =
            (compute_path_hash(&self.state_path), creation_time.unwrap_or_default().as_nanos());
        Ok(format!("{FILE_PREFIX}{hash}-{:x}-{nanoseconds:x}.json", metadata.ino()))
    }

    /// Returns whether no daemon will update `other`. It is this host's under another spelling of the cluster
    /// directory, or that of a host of the same directory which `hosts.toml` no longer lists.
    fn is_superseding(&self, other: &Self, is_listed: impl Fn(&str) -> bool) -> bool {
        let (Some(own_path), Some(other_path)) = (self.resolve_host_path(), other.resolve_host_path()) else {
            return false;
        };
        let is_unlisted = other_path.file_name().is_some_and(|name| !is_listed(&name.to_string_lossy()));
        own_path == other_path || (own_path.parent() == other_path.parent() && is_unlisted)
    }

    /// Leaves the host's name as it is, because its directory may be a link.
    fn resolve_host_path(&self) -> Option<PathBuf> {
        let host_path = self.state_path.parent()?;
        Some(host_path.parent()?.canonicalize().ok()?.join(host_path.file_name()?))
    }

    /// Returns those of the hosts that could start on this machine, each with its file.
    pub(super) fn list_all() -> Vec<(PathBuf, Self)> {
        iter_current_files(&get_directory(), load_volume)
            .filter(|(_, saved)| may_exist(&saved.state_path))
            .filter(|(_, saved)| UdpSocket::bind((saved.ip, 0)).is_ok())
            .collect()
    }
}

/// Returns the part of a refusal that names `paths`, unless there is none.
pub(crate) fn describe_reservation_files(paths: &[String]) -> Option<String> {
    let advice = "delete a file only if its deployment will not start again";
    (!paths.is_empty())
        .then(|| format!("stopped deployments reserve memory by {}; {advice}", paths.join(", ")))
}

/// Also returns each file's uid.
fn iter_files(directory: &Path) -> impl Iterator<Item = (PathBuf, (SavedReservation, u32))> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let entries =
        entries.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(FILE_PREFIX.as_bytes()));
    entries.filter_map(|entry| Some((entry.path(), find_shared_json(&entry.path()).ok()??)))
}

/// Omits each file of another directory than the one that has its `state_path` here. A restored directory has another
/// inode, and the same volume.
///
/// Deleted deployments can leave thousands of files with one `state_path`, so `load_volume` gets each path once.
/// It gets none from another user's file, which could name a FIFO or a device. Such a file counts.
fn iter_current_files(
    directory: &Path,
    mut load_volume: impl FnMut(&Path) -> Option<String>,
) -> impl Iterator<Item = (PathBuf, SavedReservation)> {
    let mut volumes = BTreeMap::<PathBuf, _>::new();
    let files = iter_files(directory).filter(move |(path, (saved, uid))| {
        ![0, geteuid().as_raw()].contains(uid)
            || saved.get_file_name().ok().is_none_or(|name| path.ends_with(name))
            || volumes.entry(saved.state_path.clone()).or_insert_with_key(|path| load_volume(path)).as_ref()
                == Some(&saved.volume)
    });
    files.map(|(path, (saved, _))| (path, saved))
}

fn load_volume(state_path: &Path) -> Option<String> {
    Some(VolumeId(Layout::load(state_path).ok()?.volume_id).to_string())
}

/// Another user's directory is unreadable.
fn may_exist(path: &Path) -> bool {
    !path.metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_directories_at_one_path_keep_separate_files() {
        let root = tempfile::tempdir().unwrap();
        let host_path = root.path().join("h1");
        for (volume, bytes) in [("first", 1), ("second", 1), ("erased", 0)] {
            std::fs::create_dir(&host_path).unwrap();
            let (state_path, ip) = (host_path.join("state.json"), [10, 0, 0, 1].into());
            let saved = SavedReservation { volume: volume.to_owned(), bytes, state_path, ip };
            saved.save_in(root.path(), |_| true).unwrap();
            std::fs::rename(&host_path, root.path().join(volume)).unwrap();
        }
        std::fs::rename(root.path().join("first"), &host_path).unwrap();
        assert_eq!(iter_files(root.path()).count(), 2);
        let volumes = iter_current_files(root.path(), load_volume).map(|(_, saved)| saved.volume);
        assert_eq!(Vec::from_iter(volumes), ["first"]);
    }

    #[test]
    fn the_files_of_deleted_directories_cost_one_load_of_the_layout() {
        let root = tempfile::tempdir().unwrap();
        let (state_path, ip) = (root.path().join("state.json"), [10, 0, 0, 1].into());
        for index in 0..20 {
            let saved =
                SavedReservation { volume: index.to_string(), bytes: 1, state_path: state_path.clone(), ip };
            save_json(&root.path().join(format!("{FILE_PREFIX}{index}.json")), &saved, 0o644).unwrap();
        }
        let mut load_count = 0;
        let files = iter_current_files(root.path(), |_| {
            load_count += 1;
            Some("7".to_owned())
        });
        assert_eq!(Vec::from_iter(files.map(|(_, saved)| saved.volume)), ["7"]);
        assert_eq!(load_count, 1);
    }

    #[test]
    fn a_save_removes_the_files_of_another_spelling_and_of_an_unlisted_host() {
        let root = tempfile::tempdir().unwrap();
        for name in ["cluster/hosts", "other/hosts"] {
            std::fs::create_dir_all(root.path().join(name)).unwrap();
        }
        std::os::unix::fs::symlink("cluster", root.path().join("link")).unwrap();
        let save_reservation = |host_path: &str, bytes, listed_names: &[&str]| {
            std::fs::create_dir_all(root.path().join(host_path)).unwrap();
            let state_path = root.path().join(host_path).join("state.json");
            let saved = SavedReservation {
                volume: host_path.to_owned(),
                bytes,
                state_path,
                ip: [10, 0, 0, 1].into(),
            };
            saved.save_in(root.path(), |name| listed_names.contains(&name)).unwrap();
        };
        for host_path in ["link/hosts/a", "link/hosts/renamed", "cluster/hosts/b", "other/hosts/c"] {
            save_reservation(host_path, 1, &["a", "b", "c", "renamed"]);
        }
        assert_eq!(iter_files(root.path()).count(), 4);

        save_reservation("cluster/hosts/a", 0, &["a", "b"]);
        let mut volumes = Vec::from_iter(iter_files(root.path()).map(|(_, (saved, _))| saved.volume));
        volumes.sort();
        assert_eq!(volumes, ["cluster/hosts/b", "other/hosts/c"]);
    }
}
