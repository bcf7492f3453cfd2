//! Keeps a process's memory out of core files and swap, wipes stacks, and tells how much more it may use.
//!
//! Each setting covers the whole process, because secrets also reach stacks and callers' buffers
//! (`journal/signer-memory.md`).

#![deny(unsafe_code)]

mod available_memory;
#[allow(unsafe_code)]
mod registers;
mod stack;

use std::io;

use memmap2::MmapOptions;
use rustix::mm::{MlockAllFlags, mlockall};
use rustix::process::{DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit};

pub use available_memory::{CgroupCharge, read_available_bytes, read_uncharged_bytes};
pub use stack::{StackWiper, wipe_stack};

/// Excludes this process from core dumps. It also denies `ptrace` and `/proc/PID/mem` to processes
/// without `CAP_SYS_PTRACE`.
pub fn disable_core_dumps() -> io::Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    // A change of the user id resets the dumpable flag, but not this limit.
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), ..getrlimit(Resource::Core) })?)
}

/// Returns the hard `RLIMIT_MEMLOCK`, or `None` if it is unlimited.
pub fn get_lock_limit_bytes() -> Option<u64> {
    getrlimit(Resource::Memlock).maximum
}

/// Locks all current and future pages as they are touched, if the lock limit allows the address space to grow by
/// `growth_bytes`. Otherwise it locks nothing, because an allocation above the limit would abort the process.
pub fn lock_all_pages(growth_bytes: u64) -> io::Result<()> {
    let limit_bytes = get_lock_limit_bytes();
    setrlimit(Resource::Memlock, Rlimit { current: limit_bytes, maximum: limit_bytes })?;
    // `mlockall` compares the whole address space, including this untouched mapping, with the limit.
    let _reservation = MmapOptions::new().len(growth_bytes as usize).no_reserve_swap().map_anon()?;
    Ok(mlockall(MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)?)
}

/// Returns whether the machine has a swap device or file.
pub fn is_swap_enabled() -> io::Result<bool> {
    match std::fs::read_to_string("/proc/swaps") {
        // The first line is a header.
        Ok(swaps) => Ok(swaps.lines().count() > 1),
        // The kernel was built without swap.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read /proc/swaps: {error}"))),
    }
}

/// Returns the lower of `RLIMIT_AS` and `RLIMIT_DATA`, or `None` if both are unlimited.
pub fn get_allocation_limit_bytes() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|resource| getrlimit(resource).current).min()
}
