//! Makes a daemon's writes fail on a disk that blocks, as they do on a full one.
//!
//! The daemon saves its state under the lock that also ends drains and activates standbys.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Condvar, Mutex};

const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
/// The deadline of each directory's running write. No other starts there, so a late one overwrites no newer content.
static DEADLINES: Mutex<BTreeMap<PathBuf, Instant>> = Mutex::new(BTreeMap::new());
static WRITE_FINISHED: Condvar = Condvar::new();

/// The write may still take effect, so its caller must tolerate that as it does a failed `fsync`.
#[derive(Debug, thiserror::Error)]
#[error("a write in {} has not finished after {WRITE_TIMEOUT:?}; check the disk", .0.display())]
pub(crate) struct WriteTimeout(PathBuf);

/// Applies to the whole process. A command does not call it, because its operator can interrupt it.
pub(crate) fn enable_write_timeout() {
    IS_ENABLED.store(true, Ordering::Relaxed);
}

struct WriteGuard(PathBuf);

impl WriteGuard {
    fn acquire(directory: &Path) -> Result<Self> {
        let mut deadlines = DEADLINES.lock();
        while let Some(&deadline) = deadlines.get(directory) {
            ensure!(Instant::now() < deadline, WriteTimeout(directory.to_owned()));
            WRITE_FINISHED.wait_until(&mut deadlines, deadline);
        }
        deadlines.insert(directory.to_owned(), Instant::now() + WRITE_TIMEOUT);
        Ok(Self(directory.to_owned()))
    }
}

impl Drop for WriteGuard {
    fn drop(&mut self) {
        DEADLINES.lock().remove(&self.0);
        WRITE_FINISHED.notify_all();
    }
}

/// Runs `write`, which changes an entry of `directory`.
pub(super) fn run_write(directory: &Path, write: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
    if !IS_ENABLED.load(Ordering::Relaxed) {
        return write();
    }
    let (guard, (sender, receiver)) = (WriteGuard::acquire(directory)?, channel());
    let run_task = move || {
        let _guard = guard;
        sender.send(write()).ok();
    };
    std::thread::Builder::new().spawn(run_task).context("cannot start a thread")?;
    receiver.recv_timeout(WRITE_TIMEOUT).map_err(|_| WriteTimeout(directory.to_owned()))?
}
