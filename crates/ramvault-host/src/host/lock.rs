//! Lets only one process run a host from a directory.

use std::fs::File;
use std::os::unix::net::UnixDatagram;

use anyhow::{Context, Result};

use crate::ClusterDirectory;
use crate::files::{create_private_directory, try_lock_file};
use crate::supervisor::SocketNames;

pub(super) struct HostLock {
    /// It cannot be deleted and needs no disk space, but only its own network namespace sees it.
    _socket: UnixDatagram,
    /// Covers other network namespaces. Absent if the file could not be created.
    _file: Option<File>,
}

impl HostLock {
    pub fn acquire(directory: &ClusterDirectory, name: &str) -> Result<Self> {
        let describe_conflict =
            || format!("host {name} is already running in {}", directory.path().display());
        let socket = SocketNames::new(directory, name)?.try_lock_host()?.with_context(describe_conflict)?;
        let result = create_private_directory(&directory.get_host_path(name))
            .and_then(|()| try_lock_file(&directory.get_host_lock_path(name)))
            .inspect_err(|error| tracing::warn!(error = format!("{error:#}"), "the host has no lock file"));
        let file = result.ok().map(|file| file.with_context(describe_conflict)).transpose()?;
        Ok(Self { _socket: socket, _file: file })
    }
}

impl ClusterDirectory {
    /// Returns whether a process on this machine runs the host from this directory.
    pub fn is_host_running(&self, host_name: &str) -> Result<bool> {
        let path = self.get_host_lock_path(host_name);
        Ok(SocketNames::new(self, host_name)?.is_host_locked()?
            || (path.exists() && try_lock_file(&path)?.is_none()))
    }
}
