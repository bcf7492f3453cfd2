//! Keeps the credential and the plaintext out of core files and swap (`journal/signer-memory.md`), and
//! decides whether a whole volume fits.

use std::io;

use ramvault_memory::{
    disable_core_dumps, get_allocation_limit_bytes, get_lock_limit_bytes, is_swap_enabled, lock_all_pages,
    read_available_bytes,
};

use crate::{Address, Addresses, Error};

/// Set to 1 where swap is encrypted, or disabled for the signer's cgroup.
const ALLOW_SWAP_VARIABLE: &str = "RAMVAULT_ALLOW_SWAP";
/// A body with its allocation and its table slots.
const RESIDENT_SECTOR_BYTES: u64 = 4_400;
/// A smaller volume takes no more than the lines and the read cache may.
const MIN_WATCHED_BYTES: u64 = 512 << 20;
/// Memory is short once less than 1 / this of the volume's size is available.
const RESERVE_DIVISOR: u64 = 8;

/// The caller's heap has no known bound. Growth by the whole limit fits only if the kernel does not enforce it.
fn lock_process_memory() -> io::Result<()> {
    lock_all_pages(get_lock_limit_bytes().unwrap_or(0))
}

/// Call it before a credential's keys enter memory. [`require_memory_protection`] reports its failures.
pub(crate) fn protect_process_memory() {
    disable_core_dumps().ok();
    lock_process_memory().ok();
}

/// Repeats the protection, which `fork` and `setuid` end, and fails if plaintext could reach a disk.
///
/// Every attach calls it. A program that handles sectors without one passes `None`, or else the volume's addresses,
/// which exempt a local test cluster from the check of swap.
pub fn require_memory_protection<'a>(addresses: impl Into<Option<&'a Addresses>>) -> Result<(), Error> {
    disable_core_dumps().map_err(|error| Error::System(format!("cannot disable core dumps: {error}")))?;
    let Err(lock_error) = lock_process_memory() else { return Ok(()) };
    if addresses.into().is_some_and(is_local_cluster)
        || std::env::var_os(ALLOW_SWAP_VARIABLE).is_some_and(|value| value == "1")
        || !is_swap_enabled().map_err(|error| Error::System(error.to_string()))?
    {
        return Ok(());
    }
    let limit = get_lock_limit_bytes().map_or("unlimited".to_owned(), |bytes| format!("{bytes} bytes"));
    Err(Error::InvalidConfiguration(format!(
        "swap is on and this process cannot lock its memory, so plaintext could be written to disk: {lock_error}; \
         RLIMIT_MEMLOCK is {limit}; run `swapoff -a`, set LimitMEMLOCK=infinity (ulimit -l unlimited), or set \
         {ALLOW_SWAP_VARIABLE}=1 if the swap is encrypted"
    )))
}

/// Returns how many sectors fit in half of the memory that the machine and the cgroups have available.
pub(crate) fn count_fitting_sectors(addresses: &Addresses) -> u64 {
    // The tables of a local cluster grow on this machine too, by 1.6 times the volume.
    let is_local = is_local_cluster(addresses);
    let factor = if is_local { 4 } else { 2 };
    let available_bytes =
        read_available_bytes().unwrap_or(0).min(get_allocation_limit_bytes().unwrap_or(u64::MAX));
    available_bytes / (RESIDENT_SECTOR_BYTES * factor)
}

/// Returns the available memory below which a volume of `sector_count` is freed, as when several signers share it.
pub(crate) fn get_reserve_bytes(sector_count: u64) -> u64 {
    let volume_bytes = sector_count * RESIDENT_SECTOR_BYTES;
    if volume_bytes < MIN_WATCHED_BYTES {
        0
    } else {
        (volume_bytes / RESERVE_DIVISOR).max(MIN_WATCHED_BYTES / 2)
    }
}

/// A cluster from `ramvault up` is a test, whose credential is on this machine's disk anyway.
fn is_local_cluster(addresses: &Addresses) -> bool {
    let is_loopback =
        |address: &Address| matches!(address, Address::Tcp(address) if address.ip().is_loopback());
    addresses.iter_arrays().flatten().all(is_loopback)
}
