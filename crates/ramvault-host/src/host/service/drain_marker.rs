//! A record of a held drain that is no file: an empty System V message queue, which lasts until the machine reboots.

use std::io;
use std::mem::MaybeUninit;

use anyhow::{Context, Result};
use ramvault_codec::compute_digest;
use rustix::process::geteuid;

pub(super) struct DrainMarker {
    key: libc::key_t,
}

impl DrainMarker {
    pub fn new(name: &str) -> Self {
        let bytes = *compute_digest(name.as_bytes()).first_chunk().expect("a digest has 32 bytes");
        // Key 0 is `IPC_PRIVATE`.
        Self { key: libc::key_t::from_le_bytes(bytes) | 1 }
    }

    pub fn exists(&self) -> bool {
        self.find_queue().is_some()
    }

    pub fn create(&self) -> Result<()> {
        // SAFETY: the call takes no pointer.
        if !self.exists() && unsafe { libc::msgget(self.key, libc::IPC_CREAT | libc::IPC_EXCL | 0o400) } < 0 {
            return Err(io::Error::last_os_error()).with_context(|| {
                format!("cannot create the System V message queue with key {:#x}", self.key)
            });
        }
        Ok(())
    }

    pub fn remove(&self) -> Result<()> {
        let Some(id) = self.find_queue() else { return Ok(()) };
        // SAFETY: `IPC_RMID` ignores the buffer.
        if unsafe { libc::msgctl(id, libc::IPC_RMID, std::ptr::null_mut()) } < 0 {
            return Err(io::Error::last_os_error()).context("cannot remove the drain's message queue");
        }
        Ok(())
    }

    /// Any user can create a queue with this key, so only one of this user counts.
    fn find_queue(&self) -> Option<libc::c_int> {
        let mut status = MaybeUninit::<libc::msqid_ds>::zeroed();
        // SAFETY: `status` has the type that `IPC_STAT` writes, and is valid as zeros.
        unsafe {
            let id = libc::msgget(self.key, 0);
            let is_readable = id >= 0 && libc::msgctl(id, libc::IPC_STAT, status.as_mut_ptr()) == 0;
            (is_readable && status.assume_init().msg_perm.cuid == geteuid().as_raw()).then_some(id)
        }
    }
}
