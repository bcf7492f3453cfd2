//! A process held by a pidfd, so that no signal can reach another process that reuses its pid.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{
    Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
};

/// Covers freeing the largest tables, and is below the timeout of a control request.
pub(super) const EXIT_TIMEOUT: Duration = Duration::from_secs(100);

pub(super) struct Process {
    pub pid: u32,
    pidfd: OwnedFd,
}

impl Process {
    /// The caller must know that `pid` still names the intended process after this call.
    pub fn open(pid: Pid) -> io::Result<Self> {
        Ok(Self { pid: pid.as_raw_pid() as u32, pidfd: pidfd_open(pid, PidfdFlags::empty())? })
    }

    pub fn send_kill_signal(&self) {
        // It fails if the process has exited.
        pidfd_send_signal(&self.pidfd, Signal::KILL).ok();
    }

    /// Waits for the exit of a child. Returns `None` at once for any other process.
    pub fn reap(&self) -> Option<ExitStatus> {
        let status = retry_on_intr(|| waitid(WaitId::PidFd(self.as_fd()), WaitIdOptions::EXITED)).ok()??;
        let raw_status = status.terminating_signal().or(status.exit_status().map(|code| code << 8))?;
        Some(ExitStatus::from_raw(raw_status))
    }

    fn wait_for_exit(&self, deadline: Instant) -> bool {
        let poll_pidfd = || {
            let timeout = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
            poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], timeout.as_ref())
        };
        retry_on_intr(poll_pidfd) == Ok(1)
    }
}

impl AsFd for Process {
    /// It is readable once the process has exited.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.pidfd.as_fd()
    }
}

/// Returns the number of `processes` once all have exited.
pub(super) fn kill_processes(processes: &[&Process]) -> Result<usize> {
    // Signalling all first lets the kernel free their memory in parallel.
    processes.iter().for_each(|process| process.send_kill_signal());
    wait_for_exits(processes).map(|()| processes.len())
}

pub(super) fn wait_for_exits(processes: &[&Process]) -> Result<()> {
    let deadline = Instant::now() + EXIT_TIMEOUT;
    let running = processes.iter().filter(|process| !process.wait_for_exit(deadline));
    let pids: Vec<_> = running.map(|process| process.pid).collect();
    ensure!(pids.is_empty(), "the enclaves with pids {pids:?} did not exit within {EXIT_TIMEOUT:?}");
    Ok(())
}
