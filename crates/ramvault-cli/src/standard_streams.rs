//! Detects a standard output that is closed or read-only.
//!
//! The standard library hides both: it opens `/dev/null` on a closed descriptor before `main`, and turns `EBADF`
//! into a successful write.

use std::sync::atomic::{AtomicI32, Ordering};

use anyhow::ensure;

/// The result of `F_GETFL` when the process started, which is -1 for a closed descriptor.
static OUTPUT_FLAGS: AtomicI32 = AtomicI32::new(libc::O_RDWR);

// SAFETY: the section holds C function pointers, and this function needs no state of the Rust runtime.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = record_initial_flags;

extern "C" fn record_initial_flags() {
    // SAFETY: `F_GETFL` accesses no memory, and only fails for a closed descriptor.
    OUTPUT_FLAGS.store(unsafe { libc::fcntl(libc::STDOUT_FILENO, libc::F_GETFL) }, Ordering::Relaxed);
}

pub fn check_standard_output() -> anyhow::Result<()> {
    let flags = OUTPUT_FLAGS.load(Ordering::Relaxed);
    ensure!(flags != -1, "standard output is closed");
    ensure!(matches!(flags & libc::O_ACCMODE, libc::O_WRONLY | libc::O_RDWR), "standard output is read-only");
    Ok(())
}
