//! Reservations that other containers can see: `/proc/locks` lists every open file description lock of the machine,
//! whatever the namespaces. They are locks on empty memory files. Later releases must keep this format.
//!
//! | offset, from its high bits | last byte minus offset |
//! |---|---|
//! | `AMOUNT_MAGIC`, the volume's tag, the host's tag, and 1 for a daemon's own lock | the reserved bytes |
//! | `DIRECTORY_MAGIC`, the tag of the directory and the network namespace | the volume's tag |
//! | `OCCUPANCY_MAGIC`, the tag of the boot id | the volume's tag and the host's tag |

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

const DIRECTORY_MAGIC: u64 = 0x5254;
const AMOUNT_MAGIC: u64 = 0x5256;
const OCCUPANCY_MAGIC: u64 = 0x5258;
const MAGIC_SHIFT: u32 = 48;
const VOLUME_TAG_BITS: u32 = 27;
const HOST_TAG_BITS: u32 = 20;

fn compute_tag(name: &str, bit_count: u32) -> u64 {
    let digest = ramvault_codec::compute_digest(name.as_bytes());
    u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes")) >> (u64::BITS - bit_count)
}

pub(crate) fn compute_volume_tag(volume: &str) -> u64 {
    compute_tag(volume, VOLUME_TAG_BITS)
}

/// Containers often have the same path.
pub(super) fn compute_directory_tag(network_id: u64, directory_hash: &str) -> u64 {
    compute_tag(&format!("{network_id}/{directory_hash}"), MAGIC_SHIFT)
}

pub(crate) struct ReservationLocks {
    directory_tag: u64,
    host_tag: u64,
    daemon_file: OwnedFd,
    /// Each enclave inherits it, so the last amount outlasts the daemon.
    pub enclave_file: OwnedFd,
}

/// A `length` of 0 means all later offsets.
fn change_lock(file: &OwnedFd, lock_type: libc::c_int, offset: u64, length: u64) -> io::Result<()> {
    let lock = libc::flock {
        l_type: lock_type as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: offset as i64,
        l_len: length as i64,
        l_pid: 0,
    };
    // SAFETY: The call only reads `lock`, which has the type that `F_OFD_SETLK` takes.
    let result = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_OFD_SETLK, &lock) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Leaves one lock with `magic`. The new one is taken before the rest is released, so no survey finds neither.
fn replace_lock(file: &OwnedFd, magic: u64, tags: u64, value: u64) -> io::Result<()> {
    let (start, end) = ((magic << MAGIC_SHIFT) - 1, ((magic + 2) << MAGIC_SHIFT) - 1);
    let (offset, length) = (magic << MAGIC_SHIFT | tags, value.min((1 << MAGIC_SHIFT) - 2) + 1);
    change_lock(file, libc::F_RDLCK, offset, length)?;
    change_lock(file, libc::F_UNLCK, start, offset - start)?;
    change_lock(file, libc::F_UNLCK, offset + length, end - offset - length)
}

impl ReservationLocks {
    pub(super) fn new(directory_tag: u64, host_name: &str) -> io::Result<Self> {
        let create_file = || memfd_create("ramvault-reservation", MemfdFlags::CLOEXEC);
        let host_tag = compute_tag(host_name, HOST_TAG_BITS);
        Ok(Self { directory_tag, host_tag, daemon_file: create_file()?, enclave_file: create_file()? })
    }

    pub fn publish_amount(&self, volume: &str, bytes: u64) -> io::Result<()> {
        let volume_tag = compute_volume_tag(volume);
        let tags = (volume_tag << HOST_TAG_BITS | self.host_tag) << 1;
        replace_lock(&self.daemon_file, AMOUNT_MAGIC, tags | 1, bytes)?;
        replace_lock(&self.enclave_file, AMOUNT_MAGIC, tags, bytes)?;
        replace_lock(&self.enclave_file, DIRECTORY_MAGIC, self.directory_tag, volume_tag)
    }

    pub fn withdraw_amount(&self) -> io::Result<()> {
        [&self.daemon_file, &self.enclave_file]
            .into_iter()
            .try_for_each(|file| change_lock(file, libc::F_UNLCK, 0, OCCUPANCY_MAGIC << MAGIC_SHIFT))
    }

    fn compute_occupant_tag(&self, volume: &str) -> u64 {
        compute_volume_tag(volume) << HOST_TAG_BITS | self.host_tag
    }

    /// Tells the machine's other hosts whether a reboot could end a voter of this one.
    pub fn publish_occupancy(&self, boot_id: &str, volume: &str, is_occupied: bool) -> io::Result<()> {
        if !is_occupied {
            return change_lock(&self.enclave_file, libc::F_UNLCK, OCCUPANCY_MAGIC << MAGIC_SHIFT, 0);
        }
        let machine_tag = compute_tag(boot_id, MAGIC_SHIFT);
        replace_lock(&self.enclave_file, OCCUPANCY_MAGIC, machine_tag, self.compute_occupant_tag(volume))
    }

    /// Returns the tags of the other hosts that occupy the machine.
    pub fn list_other_occupants(&self, boot_id: &str, volume: &str) -> io::Result<BTreeSet<u64>> {
        let (machine_tag, own_tag) = (compute_tag(boot_id, MAGIC_SHIFT), self.compute_occupant_tag(volume));
        let listing = LockListing::read()?;
        let locks = listing.iter_locks(OCCUPANCY_MAGIC);
        Ok(locks
            .filter_map(|(machine, tag)| (machine == machine_tag && tag != own_tag).then_some(tag))
            .collect())
    }
}

/// The reservations of a whole machine, which are the same for all of its hosts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct LockedAmounts {
    /// By volume tag.
    pub(super) volume_bytes: BTreeMap<u64, u64>,
    /// The hosts of any volume that have a reservation.
    pub host_count: u32,
}

impl LockedAmounts {
    /// Blocks every file lock of the machine meanwhile, for a time that grows with the square of their number.
    pub fn read() -> Self {
        LockListing::read().unwrap_or_default().sum_amounts()
    }
}

/// The text of `/proc/locks`.
#[derive(Default)]
pub(super) struct LockListing(String);

impl LockListing {
    pub fn read() -> io::Result<Self> {
        // The kernel may skip a line while other locks end, so one listing is not enough.
        Ok(Self(fs::read_to_string("/proc/locks")? + &fs::read_to_string("/proc/locks")?))
    }

    /// Returns the tags and the value of each lock with `magic`.
    fn iter_locks(&self, magic: u64) -> impl Iterator<Item = (u64, u64)> {
        self.0.lines().filter_map(move |line| {
            let mut fields = line.split_once(" OFDLCK ")?.1.rsplit(' ');
            let (last, first): (u64, u64) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            (first >> MAGIC_SHIFT == magic)
                .then_some((first ^ magic << MAGIC_SHIFT, last.checked_sub(first)?))
        })
    }

    /// For each host, its daemon's amount replaces those that its enclaves hold.
    pub fn sum_amounts(&self) -> LockedAmounts {
        let mut hosts = BTreeMap::<u64, (bool, u64)>::new();
        for (tags, bytes) in self.iter_locks(AMOUNT_MAGIC) {
            let amount = hosts.entry(tags >> 1).or_default();
            *amount = (tags & 1 == 1, bytes).max(*amount);
        }
        let (mut volume_bytes, host_count) = (BTreeMap::<u64, u64>::new(), hosts.len() as u32);
        for (tags, (_, bytes)) in hosts {
            let total_bytes = volume_bytes.entry(tags >> HOST_TAG_BITS).or_default();
            *total_bytes = total_bytes.saturating_add(bytes);
        }
        LockedAmounts { volume_bytes, host_count }
    }

    /// Returns the volume tags by directory tag.
    pub fn list_directory_volumes(&self) -> BTreeMap<u64, BTreeSet<u64>> {
        let mut directories = BTreeMap::<_, BTreeSet<_>>::new();
        for (directory_tag, volume_tag) in self.iter_locks(DIRECTORY_MAGIC) {
            directories.entry(directory_tag).or_default().insert(volume_tag);
        }
        directories
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_has_the_last_amount_of_each_host_while_a_daemon_or_an_enclave_runs() {
        let volume = hex::encode(ramvault_channel::generate_random_bytes::<16>());
        let (volume_tag, directory_tag) = (compute_volume_tag(&volume), compute_directory_tag(0, &volume));
        // Other tests' locks can make a listing skip these.
        let read_listing = || LockListing([(); 8].map(|()| LockListing::read().unwrap().0).concat());
        let read_amount = || read_listing().sum_amounts().volume_bytes.get(&volume_tag).copied();
        let create_locks = |name| ReservationLocks::new(directory_tag, name).unwrap();
        let [first, second] = ["h0", "h1"].map(create_locks);
        first.publish_amount("claim", 9000).unwrap();
        [5000, 300].into_iter().for_each(|bytes| first.publish_amount(&volume, bytes).unwrap());
        second.publish_amount(&volume, 20).unwrap();
        assert_eq!(read_amount(), Some(320));
        assert_eq!(read_listing().list_directory_volumes()[&directory_tag], [volume_tag].into());

        // The next daemon's amount counts, although the enclaves of the previous one hold a higher one.
        let restarted = create_locks("h0");
        change_lock(&first.daemon_file, libc::F_UNLCK, 0, 0).unwrap();
        assert_eq!(read_amount(), Some(320));
        restarted.publish_amount(&volume, 100).unwrap();
        assert_eq!(read_amount(), Some(120));
        [first, second, restarted].iter().for_each(|locks| locks.withdraw_amount().unwrap());
        assert_eq!(read_amount(), None);
    }

    #[test]
    fn other_locks_reserve_nothing() {
        let offset = AMOUNT_MAGIC << MAGIC_SHIFT;
        let listing = format!(
            "1: POSIX  ADVISORY  WRITE 7 00:01:9 {offset} {offset}\n2: OFDLCK ADVISORY  READ -1 00:01:9 100 200\n\
             3: OFDLCK ADVISORY  READ -1 00:01:9 {offset} EOF\n"
        );
        assert_eq!(LockListing(listing).sum_amounts().volume_bytes, BTreeMap::new());
    }
}
