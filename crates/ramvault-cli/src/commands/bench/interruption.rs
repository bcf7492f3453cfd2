//! Ends a run in order on a signal, so that paused enclaves are resumed.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::stop_signal::is_signal_ignored;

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
