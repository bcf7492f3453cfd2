//! Ends a run in order on a signal, so that paused enclaves are resumed.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::{io, mem, ptr};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// A signal sets `is_interrupted`, or exits at once if `may_exit` is set.
pub fn register_handlers(is_interrupted: &Arc<AtomicBool>, may_exit: &Arc<AtomicBool>) -> io::Result<()> {
    // A handler would override the disposition that `nohup` has set.
    let hangup = (!is_signal_ignored(SIGHUP)).then_some(SIGHUP);
    for signal in hangup.into_iter().chain([SIGINT, SIGTERM]) {
        signal_hook::flag::register_conditional_default(signal, Arc::clone(may_exit))?;
        signal_hook::flag::register(signal, Arc::clone(is_interrupted))?;
    }
    Ok(())
}

fn is_signal_ignored(signal: libc::c_int) -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and without a new action the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
