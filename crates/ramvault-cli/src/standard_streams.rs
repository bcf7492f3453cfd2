//! Detects a standard input or output that is closed, or open in the wrong direction.
//!
//! The standard library hides both: it opens `/dev/null` on a closed descriptor before `main`, and turns `EBADF`
//! into an empty input or a successful write.

use std::sync::atomic::{AtomicI32, Ordering};

use anyhow::ensure;

/// The results of `F_GETFL` when the process started, which are -1 for a closed descriptor.
static INPUT_FLAGS: AtomicI32 = AtomicI32::new(libc::O_RDWR);
static OUTPUT_FLAGS: AtomicI32 = AtomicI32::new(libc::O_RDWR);

// SAFETY: the section holds C function pointers, and this function needs no state of the Rust runtime.
#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = record_initial_flags;

extern "C" fn record_initial_flags() {
    for (descriptor, flags) in [(libc::STDIN_FILENO, &INPUT_FLAGS), (libc::STDOUT_FILENO, &OUTPUT_FLAGS)] {
        // SAFETY: `F_GETFL` accesses no memory, and only fails for a closed descriptor.
        flags.store(unsafe { libc::fcntl(descriptor, libc::F_GETFL) }, Ordering::Relaxed);
    }
}

pub fn check_standard_input() -> anyhow::Result<()> {
    let flags = INPUT_FLAGS.load(Ordering::Relaxed);
    ensure!(flags != -1, "standard input is closed");
    ensure!(flags & libc::O_PATH == 0, "standard input is an O_PATH descriptor, which cannot be read");
    ensure!(flags & libc::O_ACCMODE != libc::O_WRONLY, "standard input is write-only");
    Ok(())
}

pub fn check_standard_output() -> anyhow::Result<()> {
    let flags = OUTPUT_FLAGS.load(Ordering::Relaxed);
    ensure!(flags != -1, "standard output is closed");
    ensure!(flags & libc::O_ACCMODE != libc::O_RDONLY, "standard output is read-only");
    Ok(())
}
