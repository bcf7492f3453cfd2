//! Reservations that outlast a reboot, after which nothing in the kernel tells of a volume until its daemon starts.
//!
//! Each host keeps one small file in a directory that all users of the machine share. Later releases must keep its format.

use std::io::ErrorKind;
use std::net::{IpAddr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::compute_path_hash;
use crate::files::{load_json, remove_path, save_json};

/// Names another directory than `DEFAULT_DIRECTORY`, such as one that several containers share.
const DIRECTORY_VARIABLE: &str = "RAMVAULT_RESERVATION_DIR";
const DEFAULT_DIRECTORY: &str = "/var/tmp";
const FILE_PREFIX: &str = "ramvault-reservation-";
const MAX_FILE_BYTES: u64 = 8192;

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
    /// Removes the file if `bytes` is 0.
    pub fn save(&self) -> Result<()> {
        let path = get_directory().join(format!("{FILE_PREFIX}{}.json", compute_path_hash(&self.state_path)));
        match self.bytes {
            0 if !path.exists() => Ok(()),
            0 => remove_path(&path),
            _ => save_json(&path, self, 0o644),
        }
    }

    /// Returns those of the hosts that could start on this machine.
    pub(super) fn list_all() -> Vec<Self> {
        let entries = std::fs::read_dir(get_directory()).into_iter().flatten().flatten();
        let entries = entries.filter(|entry| {
            entry.file_name().as_encoded_bytes().starts_with(FILE_PREFIX.as_bytes())
                && entry
                    .metadata()
                    .is_ok_and(|metadata| metadata.is_file() && metadata.len() <= MAX_FILE_BYTES)
        });
        let reservations = entries.filter_map(|entry| load_json::<Self>(&entry.path()).ok());
        reservations
            .filter(|saved| may_exist(&saved.state_path) && UdpSocket::bind((saved.ip, 0)).is_ok())
            .collect()
    }
}

/// Another user's directory is unreadable.
fn may_exist(path: &Path) -> bool {
    !path.metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}
