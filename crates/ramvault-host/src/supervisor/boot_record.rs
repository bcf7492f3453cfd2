//! Remembers across a reboot which members ran on this machine (journal/bugs/reboot-paused-writes.md).
//!
//! The same hardware with another boot id has lost its memory. A copy of the disk on other hardware proves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use ramvault_protocol::{NodeKey, Role};
use serde::{Deserialize, Serialize};

use super::{HostedMember, Supervisor};
use crate::SlotId;
use crate::files::{load_json, save_json_with_checksum};

/// The `addr_assign_type` of a MAC address that the device itself supplies.
const PERMANENT_ADDRESS_TYPE: &str = "0";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct BootFile {
    boot_id: String,
    /// The digest of the machine's identifiers.
    machine_digest: String,
    members: Vec<(SlotId, Vec<NodeKey>)>,
}

pub(super) struct BootRecord {
    path: PathBuf,
    /// Its `members` are the last that this daemon has saved.
    file: BootFile,
}

impl BootRecord {
    /// Returns `None` if no identifier of the hardware is readable under `root_directory`.
    pub fn new(host_directory: &Path, root_directory: &Path) -> Option<Self> {
        let read_text = |path: &Path| Some(fs::read_to_string(path).ok()?.trim().to_owned());
        let interfaces = fs::read_dir(root_directory.join("sys/class/net")).into_iter().flatten().flatten();
        let is_permanent = |path: &PathBuf| {
            path.join("device").exists()
                && read_text(&path.join("addr_assign_type")).as_deref() == Some(PERMANENT_ADDRESS_TYPE)
        };
        let hardware_ids: BTreeSet<_> = (interfaces.map(|entry| entry.path()).filter(is_permanent))
            .map(|path| path.join("address"))
            .chain([root_directory.join("sys/class/dmi/id/product_uuid")])
            .filter_map(|path| read_text(&path))
            .collect();
        hardware_ids.first()?;
        let identifiers = hardware_ids.into_iter().chain(read_text(&root_directory.join("etc/machine-id")));
        let digest = ramvault_codec::compute_digest(Vec::from_iter(identifiers).join("\n").as_bytes());
        let boot_id = read_text(&root_directory.join("proc/sys/kernel/random/boot_id"))?;
        let file = BootFile { boot_id, machine_digest: hex::encode(digest), members: Vec::new() };
        Some(Self { path: host_directory.join("boot.json"), file })
    }

    /// Returns the members that the file lists for an earlier boot of this machine. A damaged file lists none.
    pub fn load_rebooted_members(&self) -> BTreeMap<SlotId, Vec<NodeKey>> {
        let is_earlier_boot = |saved: &BootFile| {
            saved.machine_digest == self.file.machine_digest && saved.boot_id != self.file.boot_id
        };
        load_json(&self.path).into_iter().filter(is_earlier_boot).flat_map(|saved| saved.members).collect()
    }

    /// Keeps the file while no member votes, so that a daemon that has started none leaves it to the next.
    fn save_members(&mut self, members: Vec<(SlotId, Vec<NodeKey>)>) -> Result<()> {
        if !members.is_empty() && members != self.file.members {
            let file = BootFile { members, ..self.file.clone() };
            save_json_with_checksum(&self.path, &file, 0o600)?;
            self.file = file;
        }
        Ok(())
    }
}

/// Omits a joiner. A machine that reboots during each refill would otherwise join every time, and end each standby's fill.
fn find_voter_key(member: &HostedMember) -> Option<NodeKey> {
    let is_voter = member.read_last_status(|status| status.member.role == Role::Voter)?;
    member.get_key().filter(|_| is_voter)
}

impl Supervisor {
    /// A member that the file misses is replaced after a prefill, as without the file.
    pub(crate) fn save_boot_record(&self) {
        let Some(record) = &self.boot_record else { return };
        let members = (self.shared.table.lock().slots.values())
            .map(|slot| (slot.id, Vec::from_iter(slot.members.iter().filter_map(find_voter_key))))
            .filter(|(_, keys)| !keys.is_empty())
            .collect();
        if let Err(error) = record.lock().save_members(members) {
            tracing::debug!(error = format!("{error:#}"), "cannot save the members of this boot");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: NodeKey = NodeKey([3; 32]);
    const BOOT_ID_PATH: &str = "proc/sys/kernel/random/boot_id";
    const HARDWARE_PATHS: [&str; 2] = ["sys/class/net/eth0/address", "sys/class/dmi/id/product_uuid"];

    fn write_file(root_directory: &Path, path: &str, text: &str) {
        let path = root_directory.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }

    /// Returns what a daemon loads after `changed_paths` have changed.
    fn load_after_change(changed_paths: &[&str]) -> Vec<NodeKey> {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let paths = [BOOT_ID_PATH, "etc/machine-id", "sys/class/net/eth0/device"];
        paths.iter().chain(&HARDWARE_PATHS).for_each(|path| write_file(root, path, path));
        write_file(root, "sys/class/net/eth0/addr_assign_type", "0\n");
        BootRecord::new(root, root)
            .unwrap()
            .save_members(vec![(SlotId { array: 1, slot: 2 }, vec![KEY])])
            .unwrap();
        changed_paths.iter().for_each(|path| write_file(root, path, "changed"));
        BootRecord::new(root, root).unwrap().load_rebooted_members().into_values().flatten().collect()
    }

    #[test]
    fn only_another_boot_of_the_same_machine_has_rebooted_members() {
        assert_eq!(load_after_change(&[BOOT_ID_PATH]), [KEY]);
        assert_eq!(load_after_change(&[BOOT_ID_PATH, "sys/class/net/veth0/address"]), [KEY]);
        assert_eq!(load_after_change(&[]), [], "a restart of the daemon");
        assert_eq!(load_after_change(&[BOOT_ID_PATH, "boot.json"]), [], "a damaged file");
        for path in HARDWARE_PATHS.into_iter().chain(["etc/machine-id"]) {
            assert_eq!(load_after_change(&[BOOT_ID_PATH, path]), [], "a copy with another {path}");
        }
    }

    #[test]
    fn a_machine_without_a_hardware_identifier_has_no_boot_record() {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        for path in [BOOT_ID_PATH, "etc/machine-id", "sys/class/net/lo/address"] {
            write_file(root, path, path);
        }
        write_file(root, "sys/class/net/lo/addr_assign_type", "0\n");
        assert!(BootRecord::new(root, root).is_none());
    }
}
