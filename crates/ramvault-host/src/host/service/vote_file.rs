//! The file of a host's votes. A copy from a backup lacks the later ones, so a daemon trusts only the file that its
//! predecessor has last written (`journal/bugs/restored-votes-decided-two-layouts.md`).
//!
//! A snapshot of the file system restores the file's stamp too, so a second stamp is in memory. A reboot ends that one.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::agreement::Acceptor;
use crate::files::{find_json, find_shared_json, load_json, save_json, save_json_with_checksum};

/// The longest time from a file's last write to its rename, after which a daemon's write fails.
const MAX_RENAME_DELAY_SECONDS: i64 = 10;
const MEMORY_DIRECTORY: &str = "/dev/shm";
const MEMORY_FILE_PREFIX: &str = "ramvault-votes-";

/// Identifies one write of the file. No copy or restore can set `change_time`.
#[derive(PartialEq, Serialize, Deserialize)]
struct Stamp {
    inode: u64,
    change_time: (i64, i64),
}

#[derive(Serialize, Deserialize)]
struct MemoryStamp {
    /// That of the votes.
    path: PathBuf,
    stamp: Stamp,
}

pub(super) struct VoteFile {
    path: PathBuf,
    stamp_path: PathBuf,
}

impl VoteFile {
    pub fn new(host_path: &Path) -> Self {
        Self { path: host_path.join("votes.json"), stamp_path: host_path.join("votes-stamp.json") }
    }

    pub fn save_acceptor(&self, acceptor: &Acceptor) -> Result<()> {
        save_json_with_checksum(&self.path, acceptor, 0o600)?;
        // An outdated stamp only makes the next daemon recover.
        if let Err(error) = self.save_stamps() {
            tracing::warn!(error = format!("{error:#}"), "cannot save the stamp of the votes");
        }
        Ok(())
    }

    fn save_stamps(&self) -> Result<()> {
        let (path, stamp) = (std::path::absolute(&self.path)?, self.read_stamp()?);
        save_json(&self.stamp_path, &stamp, 0o600)?;
        save_json(&self.get_memory_stamp_path()?, &MemoryStamp { path, stamp }, 0o600)
    }

    fn get_memory_stamp_path(&self) -> Result<PathBuf> {
        let hash = crate::reservations::compute_path_hash(&std::path::absolute(&self.path)?);
        Ok(Path::new(MEMORY_DIRECTORY).join(format!("{MEMORY_FILE_PREFIX}{hash}.json")))
    }

    /// The result is recovering unless it has every vote that the host has cast.
    pub fn load_acceptor(&self) -> Acceptor {
        remove_stale_memory_stamps();
        let Ok(mut acceptor) = load_json::<Acceptor>(&self.path) else { return Acceptor::new_recovering() };
        if !self.is_last_write().unwrap_or(false) {
            acceptor.begin_recovery();
        }
        acceptor
    }

    fn is_last_write(&self) -> Result<bool> {
        Ok(match find_json::<Stamp>(&self.stamp_path)? {
            Some(stamp) => {
                let newest = find_shared_json::<MemoryStamp>(&self.get_memory_stamp_path()?)?;
                stamp == self.read_stamp()? && newest.is_none_or(|(newest, _)| newest.stamp == stamp)
            }
            // Release 0.4.0 writes none. A restore keeps the time of the last write, but not that of the last change.
            None => {
                let metadata = self.path.metadata()?;
                metadata.ctime() - metadata.mtime() <= MAX_RENAME_DELAY_SECONDS
            }
        })
    }

    fn read_stamp(&self) -> Result<Stamp> {
        let metadata = self.path.metadata()?;
        Ok(Stamp { inode: metadata.ino(), change_time: (metadata.ctime(), metadata.ctime_nsec()) })
    }
}

/// Removes those of deleted directories.
fn remove_stale_memory_stamps() {
    for entry in std::fs::read_dir(MEMORY_DIRECTORY).into_iter().flatten().flatten() {
        if entry.file_name().as_encoded_bytes().starts_with(MEMORY_FILE_PREFIX.as_bytes())
            && let Ok(Some((other, _))) = find_shared_json::<MemoryStamp>(&entry.path())
            && matches!(other.path.try_exists(), Ok(false))
        {
            std::fs::remove_file(entry.path()).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn only_the_last_file_needs_no_recovery() {
        let root = tempfile::tempdir().unwrap();
        let file = VoteFile::new(root.path());
        assert!(file.load_acceptor().is_recovering, "a missing file passed as no vote");
        file.save_acceptor(&Acceptor::default()).unwrap();
        assert!(!file.load_acceptor().is_recovering);

        let backup = [&file.path, &file.stamp_path].map(|path| (path, fs::read(path).unwrap()));
        file.save_acceptor(&Acceptor::default()).unwrap();
        backup.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
        assert!(file.load_acceptor().is_recovering, "a restored file passed as the last one");
        fs::remove_file(file.get_memory_stamp_path().unwrap()).unwrap();
        assert!(file.load_acceptor().is_recovering, "a restored file passed as the last one after a reboot");
    }

    #[test]
    fn a_fifo_at_the_path_of_the_memory_stamp_does_not_block_the_load() {
        let root = tempfile::tempdir().unwrap();
        let file = VoteFile::new(root.path());
        file.save_acceptor(&Acceptor::default()).unwrap();
        let path = file.get_memory_stamp_path().unwrap();
        fs::remove_file(&path).unwrap();
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RUSR).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(file.load_acceptor().is_recovering));
        let result = receiver.recv_timeout(std::time::Duration::from_secs(60));
        fs::remove_file(&path).unwrap();
        assert_eq!(result, Ok(true), "the load has blocked, or has trusted the votes");
    }

    #[test]
    fn a_file_of_an_earlier_release_needs_a_recovery_only_if_it_was_restored() {
        let root = tempfile::tempdir().unwrap();
        let file = VoteFile::new(root.path());
        save_json(&file.path, &Acceptor::default(), 0o600).unwrap();
        assert!(!file.load_acceptor().is_recovering);
        File::open(&file.path).unwrap().set_modified(UNIX_EPOCH).unwrap();
        assert!(file.load_acceptor().is_recovering);
    }
}
