//! The memory that other volumes on this machine have planned, and that is not resident yet.
//!
//! A daemon publishes its amount in the name of an abstract socket, which needs no disk and ends with the daemon.
//! An enclave whose daemon publishes nothing, because it is stopped or older, is charged its largest possible plan.
//! A volume in another container has no visible socket or process, and counts by its [`locks`].
//! A volume without any process, as after a reboot, counts by its [`saved`] reservation.

mod locks;
mod saved;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use ramvault_enclave::CgroupCharge;
use serde::{Deserialize, Serialize};

use self::locks::{LockListing, compute_directory_tag};
pub(crate) use self::locks::{LockedAmounts, ReservationLocks, compute_volume_tag};
pub(crate) use self::saved::{SavedReservation, describe_reservation_files};
use crate::ClusterDirectory;
use crate::system::{get_anonymous_bytes, get_data_bytes};

/// Followed by `VOLUME/RANDOM_ID-PID-DIRECTORY_HASH/BYTES`.
const NAME_PREFIX: &str = "ramvault-reservation/";
/// A sector has at most one spare, of two cells.
const MAX_PLAN_TO_TABLE_RATIO: u64 = 3;

pub(crate) struct Reservation {
    /// `None` if no daemon has named it.
    pub volume_tag: Option<u64>,
    pub charge: CgroupCharge,
    /// The file of a [`saved`] reservation.
    pub path: Option<PathBuf>,
}

/// Something that a reboot of the machine would end.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Occupant {
    /// A host in any container that has enclaves or may start one. Release 0.3.0 does not publish this.
    Host { tag: u64 },
    /// An enclave of any release in the same network namespace.
    Enclave { port: u16, socket_name: String },
}

/// A daemon, a command or an enclave.
struct ProcessEntry {
    pid: u32,
    network_id: u64,
    /// For an enclave, the hash of the directory of builds that it was started from.
    directory_hash: Option<String>,
}

pub(crate) fn compute_path_hash(path: &Path) -> String {
    hex::encode(&ramvault_codec::compute_digest(path.as_os_str().as_bytes())[..8])
}

fn compute_directory_hash(directory: &ClusterDirectory) -> String {
    compute_path_hash(&std::path::absolute(directory.get_builds_path()).unwrap_or_default())
}

pub(crate) fn create_reservation_name(
    directory: &ClusterDirectory,
    volume: &str,
    instance_id: u64,
    bytes: u64,
) -> String {
    let (pid, hash) = (std::process::id(), compute_directory_hash(directory));
    format!("{NAME_PREFIX}{volume}/{instance_id:x}-{pid}-{hash}/{bytes}")
}

pub(crate) fn create_reservation_locks(
    directory: &ClusterDirectory,
    host_name: &str,
) -> io::Result<ReservationLocks> {
    let network_id = get_network_id("self").unwrap_or(0);
    ReservationLocks::new(compute_directory_tag(network_id, &compute_directory_hash(directory)), host_name)
}

/// A container's `/proc/meminfo` may describe its own limit, which other containers do not share.
fn does_meminfo_describe_machine() -> bool {
    let system = rustix::system::sysinfo();
    let total_kib = (system.totalram * u64::from(system.mem_unit) / 1024).to_string();
    let text = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    text.lines().any(|line| line.split_whitespace().eq(["MemTotal:", &total_kib, "kB"]))
}

/// Unlike the link in `/proc/PID/ns`, this file needs no right to trace the process.
fn get_network_id(pid: &str) -> Option<u64> {
    Some(fs::metadata(format!("/proc/{pid}/net/unix")).ok()?.ino())
}

fn read_process(name: &str) -> Option<ProcessEntry> {
    let pid = name.parse().ok()?;
    let command = fs::read(format!("/proc/{pid}/comm")).ok().filter(|name| name.starts_with(b"ramvault"))?;
    let read_directory_hash = || {
        let arguments = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
        let program = Path::new(OsStr::from_bytes(arguments.split(|&byte| byte == 0).next()?));
        program.ancestors().nth(2).filter(|path| path.ends_with("builds")).map(compute_path_hash)
    };
    let directory_hash = command.starts_with(b"ramvault-encla").then(read_directory_hash).flatten();
    Some(ProcessEntry { pid, network_id: get_network_id(name)?, directory_hash })
}

/// Returns the id that a process has in its own PID namespace.
fn read_inner_pid(pid: u32) -> Option<u32> {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("NSpid:"))?.split_whitespace().last()?.parse().ok()
}

fn create_charge(pid: Option<u32>, bytes: u64) -> CgroupCharge {
    let memberships = pid.and_then(|pid| fs::read_to_string(format!("/proc/{pid}/cgroup")).ok());
    CgroupCharge { memberships: memberships.unwrap_or_default(), bytes }
}

/// The table is mapped whole when the enclave is assigned, so the size of its data bounds its plan.
fn estimate_unused_bytes(pid: u32) -> Option<u64> {
    Some((MAX_PLAN_TO_TABLE_RATIO * get_data_bytes(pid)?).saturating_sub(get_anonymous_bytes(pid)?))
}

/// Returns the bytes by volume and publisher, in the network namespace of `pid`.
fn list_published_amounts(pid: &str) -> Option<BTreeMap<(String, String), u64>> {
    // The kernel may skip a line while other sockets close, so one listing is not enough.
    let read_listing = || fs::read(format!("/proc/{pid}/net/unix")).ok();
    let (listing, mut amounts) = ([read_listing()?, read_listing()?].concat(), BTreeMap::new());
    let parse_line = |line: &str| {
        let mut fields = line.split_once(" @")?.1.strip_prefix(NAME_PREFIX)?.split('/');
        Some(((fields.next()?.to_owned(), fields.next()?.to_owned()), fields.next()?.parse::<u64>().ok()?))
    };
    for (key, bytes) in String::from_utf8_lossy(&listing).lines().filter_map(parse_line) {
        // A daemon that updates its amount during the listing appears twice.
        amounts.entry(key).and_modify(|other: &mut u64| *other = bytes.max(*other)).or_insert(bytes);
    }
    Some(amounts)
}

/// Covers every visible process, and every network namespace of one. It omits the enclaves of `directory`, and
/// those with `own_pids`. It reads files of each process, so no request for the status may wait for it.
pub(crate) fn survey_reservations(
    directory: &ClusterDirectory,
    own_pids: &BTreeSet<u32>,
    locked_amounts: &LockedAmounts,
) -> Vec<Reservation> {
    let own_network_id = get_network_id("self").unwrap_or(0);
    let mut networks = BTreeMap::from([(own_network_id, Vec::new())]);
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    for process in entries.filter_map(|entry| read_process(entry.file_name().to_str()?)) {
        networks.entry(process.network_id).or_default().push(process);
    }
    // Only an enclave without a daemon needs them.
    let directory_volumes =
        LazyCell::new(|| LockListing::read().unwrap_or_default().list_directory_volumes());
    let mut reservations = Vec::new();
    for (network_id, processes) in networks {
        let is_own_network = network_id == own_network_id;
        let pids = processes.iter().map(|process| process.pid.to_string());
        let mut pids = is_own_network.then(|| "self".to_owned()).into_iter().chain(pids);
        let amounts = pids.find_map(|pid| list_published_amounts(&pid)).unwrap_or_default();
        let daemons = processes.iter().filter(|process| process.directory_hash.is_none());
        let daemon_pids: BTreeMap<_, _> =
            daemons.filter_map(|process| Some((read_inner_pid(process.pid)?, process.pid))).collect();
        let mut covered_hashes =
            BTreeSet::from_iter(is_own_network.then(|| compute_directory_hash(directory)));
        for ((volume, publisher), bytes) in amounts {
            let mut fields = publisher.split('-').skip(1);
            let pid = fields.next().and_then(|pid| daemon_pids.get(&pid.parse().ok()?).copied());
            covered_hashes.extend(fields.next().map(str::to_owned));
            let volume_tag = Some(compute_volume_tag(&volume));
            reservations.push(Reservation { volume_tag, charge: create_charge(pid, bytes), path: None });
        }
        let uncovered = processes.iter().filter(|process| {
            !own_pids.contains(&process.pid)
                && process.directory_hash.as_ref().is_some_and(|hash| !covered_hashes.contains(hash))
        });
        reservations.extend(uncovered.filter_map(|&ProcessEntry { pid, ref directory_hash, .. }| {
            let volume_tags =
                directory_volumes.get(&compute_directory_tag(network_id, directory_hash.as_ref()?));
            let volume_tag =
                volume_tags.filter(|tags| tags.len() == 1).and_then(|tags| tags.first().copied());
            Some(Reservation {
                volume_tag,
                charge: create_charge(Some(pid), estimate_unused_bytes(pid)?),
                path: None,
            })
        }));
    }
    if does_meminfo_describe_machine() {
        add_hidden_reservations(&mut reservations, locked_amounts);
    }
    add_saved_reservations(&mut reservations);
    reservations
}

/// Adds the whole plan of each volume that has none of `reservations`, and so no process.
fn add_saved_reservations(reservations: &mut Vec<Reservation>) {
    let running_tags = BTreeSet::from_iter(reservations.iter().map(|other| other.volume_tag));
    for (path, SavedReservation { volume, bytes, .. }) in SavedReservation::list_all() {
        let volume_tag = Some(compute_volume_tag(&volume));
        if !running_tags.contains(&volume_tag) {
            reservations.push(Reservation {
                volume_tag,
                charge: create_charge(None, bytes),
                path: Some(path),
            });
        }
    }
}

/// Adds the part of each volume's `locked_amounts` that `reservations` does not cover yet.
fn add_hidden_reservations(reservations: &mut Vec<Reservation>, locked_amounts: &LockedAmounts) {
    for (&tag, &locked_bytes) in &locked_amounts.volume_bytes {
        let visible = reservations.iter().filter(|other| other.volume_tag == Some(tag));
        let bytes = visible.map(|other| other.charge.bytes).fold(locked_bytes, u64::saturating_sub);
        reservations.push(Reservation {
            volume_tag: Some(tag),
            charge: create_charge(None, bytes),
            path: None,
        });
    }
}
