//! Keeps the credential and the plaintext out of core files and swap (`journal/signer-memory.md`), and
//! decides whether a whole volume fits.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ramvault_memory::{
    disable_core_dumps, get_allocation_limit_bytes, get_lock_limit_bytes, is_swap_enabled, lock_all_pages,
    read_available_bytes,
};

use crate::{Address, Addresses, Error};

/// Set to 1 where swap is encrypted, or disabled for the signer's cgroup.
const ALLOW_SWAP_VARIABLE: &str = "RAMVAULT_ALLOW_SWAP";
/// A body with its allocation and its table slots.
const RESIDENT_SECTOR_BYTES: u64 = 4_400;
/// Ten signers together load about 1 GB in this time.
const WATCH_INTERVAL: Duration = Duration::from_millis(100);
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

/// Sets `is_short` if the memory that a volume was expected to fit is running out, as when several signers share it.
/// The thread ends then, or with the last reference to `is_short`.
pub(crate) fn watch_available_memory(sector_count: u64, is_short: &Arc<AtomicBool>) -> io::Result<()> {
    let (volume_bytes, is_short) = (sector_count * RESIDENT_SECTOR_BYTES, Arc::downgrade(is_short));
    if volume_bytes >= MIN_WATCHED_BYTES {
        let reserve_bytes = (volume_bytes / RESERVE_DIVISOR).max(MIN_WATCHED_BYTES / 2);
        let run_thread = move || wait_for_shortage(reserve_bytes, &is_short, read_available_bytes);
        std::thread::Builder::new().name("ramvault-memory".into()).spawn(run_thread)?;
    }
    Ok(())
}

fn wait_for_shortage(
    reserve_bytes: u64,
    is_short: &Weak<AtomicBool>,
    mut read_bytes: impl FnMut() -> Option<u64>,
) {
    while is_short.strong_count() > 0 && read_bytes().is_none_or(|bytes| bytes >= reserve_bytes) {
        std::thread::sleep(WATCH_INTERVAL);
    }
    is_short.upgrade().inspect(|is_short| is_short.store(true, Relaxed));
}

/// A cluster from `ramvault up` is a test, whose credential is on this machine's disk anyway.
fn is_local_cluster(addresses: &Addresses) -> bool {
    let is_loopback =
        |address: &Address| matches!(address, Address::Tcp(address) if address.ip().is_loopback());
    addresses.iter_arrays().flatten().all(is_loopback)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_short_only_below_the_reserve() {
        let (is_short, mut readings) =
            (Arc::new(AtomicBool::new(false)), [Some(10), None, Some(9)].into_iter());
        wait_for_shortage(10, &Arc::downgrade(&is_short), || readings.next().unwrap());
        assert!(is_short.load(Relaxed) && readings.len() == 0);
    }
}
