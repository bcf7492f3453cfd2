//! Lets only one process run a host from a directory.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs_core::{FromRead, Locks};

use crate::ClusterDirectory;
use crate::files::{create_private_directory, try_lock_file};
use crate::supervisor::SocketNames;
use crate::system::is_exiting;

/// Also the delay of the refusal beside a live host in another PID namespace.
const LOCK_RELEASE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct HostLock {
    /// It cannot be deleted and needs no disk space, but only its own network namespace sees it. Absent if
    /// another user has taken its name. The file and the control port then exclude a second host.
    _socket: Option<UnixDatagram>,
    /// Covers other network namespaces. Absent if the file could not be created.
    _file: Option<File>,
}

impl HostLock {
    pub fn acquire(directory: &ClusterDirectory, name: &str) -> Result<Self> {
        directory.wait_for_lock_release(name);
        let describe_conflict =
            || format!("host {name} is already running in {}", directory.path().display());
        let names = SocketNames::new(directory, name)?;
        let socket = names.try_lock_host()?;
        if socket.is_none() {
            ensure!(!names.is_host_locked()?, describe_conflict());
            tracing::warn!("another user has taken the socket name of the host's lock");
        }
        let result = create_private_directory(&directory.get_host_path(name))
            .and_then(|()| try_lock_file(&directory.get_host_lock_path(name)))
            .inspect_err(|error| tracing::warn!(error = format!("{error:#}"), "the host has no lock file"));
        let file = result.ok().map(|file| file.with_context(describe_conflict)).transpose()?;
        Ok(Self { _socket: socket, _file: file })
    }
}

/// After `restart-host`, this process took the lock that a child of its previous daemon still shares.
fn has_live_holder(lock_inode: u64) -> bool {
    let Ok(Locks(locks)) = Locks::from_file("/proc/locks") else { return true };
    let pids = locks.iter().filter(|lock| lock.inode == lock_inode).filter_map(|lock| lock.pid);
    pids.map(|pid| pid as u32).any(|pid| pid != std::process::id() && !is_exiting(pid))
}

impl ClusterDirectory {
    /// Waits while the locks of a host that has ended are still held, by one of its threads or by a child that has yet
    /// to execute its enclave. It proves nothing, so the caller then tests the locks.
    pub(crate) fn wait_for_lock_release(&self, host_name: &str) {
        let Ok(metadata) = self.get_host_lock_path(host_name).metadata() else { return };
        let deadline = Instant::now() + LOCK_RELEASE_TIMEOUT;
        while self.is_host_running(host_name).unwrap_or(false)
            && !has_live_holder(metadata.ino())
            && Instant::now() < deadline
        {
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// Returns whether a process on this machine runs the host from this directory.
    pub fn is_host_running(&self, host_name: &str) -> Result<bool> {
        let path = self.get_host_lock_path(host_name);
        Ok(SocketNames::new(self, host_name)?.is_host_locked()?
            || (path.exists() && try_lock_file(&path)?.is_none()))
    }
}
