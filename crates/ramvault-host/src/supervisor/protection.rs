//! Keeps the daemon from the OOM killer, and a deployment's shards from swap.

use std::fs;
use std::io;

use anyhow::{Context, Result, ensure};
use ramvault_memory::{get_lock_limit_bytes, is_swap_enabled};
use rustix::fs::{Mode, OFlags};
use rustix::thread::{CapabilitySet, capabilities};

const OOM_SCORE_PATH: &std::ffi::CStr = c"/proc/self/oom_score_adj";
/// The lowest value that leaves a process eligible, so that a host that leaks memory is still killed.
const HOST_OOM_SCORE: &[u8] = b"-999";

/// Makes this process the OOM killer's last choice, if it may. Returns the `oom_score_adj` for its enclaves,
/// which is never negative, and above its own.
pub(super) fn lower_oom_score() -> Result<String> {
    if let Err(error) = write_oom_score(HOST_OOM_SCORE) {
        tracing::info!(%error, "oom_score_adj is unchanged; lowering it needs CAP_SYS_RESOURCE");
    }
    let score = fs::read_to_string(OOM_SCORE_PATH.to_str()?).context("cannot read oom_score_adj")?;
    Ok(compute_enclave_oom_score(score.trim().parse()?).to_string())
}

/// One point is 0.1% of the machine's memory. More would offer shards before another program's larger heap.
fn compute_enclave_oom_score(host_score: i32) -> i32 {
    (host_score + 1).clamp(0, 1000)
}

/// It does not allocate, so a child may call it between `fork` and `exec`.
pub(super) fn write_oom_score(score: &[u8]) -> io::Result<()> {
    let file = rustix::fs::open(OOM_SCORE_PATH, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?;
    Ok(rustix::io::write(file, score).map(drop)?)
}

/// Fails if swap is on and an enclave that this process starts may be unable to lock its memory.
pub(super) fn check_memory_lock() -> Result<()> {
    let Some(limit_bytes) = get_lock_limit_bytes() else { return Ok(()) };
    if capabilities(None)?.effective.contains(CapabilitySet::IPC_LOCK) {
        return Ok(());
    }
    ensure!(
        !is_swap_enabled()?,
        "swap is on and RLIMIT_MEMLOCK is {limit_bytes} bytes, so shards could be written to disk; \
         run `swapoff -a`, or set LimitMEMLOCK=infinity (ulimit -l unlimited)"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_enclave_does_not_inherit_the_protection_of_its_host() {
        assert_eq!([-999, 0, 1000].map(compute_enclave_oom_score), [0, 1, 1000]);
    }
}
