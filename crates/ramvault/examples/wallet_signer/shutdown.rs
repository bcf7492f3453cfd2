//! Every exit closes the volume first, because this process may have the only copy of a wallet.

use std::io::Write;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{mem, ptr};

use anyhow::Context;
use ramvault::{Error, Volume};
use ramvault_backup::BackupLoop;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

const WARNING_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// Lets a request that is already queued start, so that its caller is told to retry.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The backup disk may hang, and a standby waits until the volume is closed.
const LAST_BACKUP_TIMEOUT: Duration = Duration::from_secs(20);

/// A stop signal forces the exit only after an earlier one, and after this is set.
static HAS_WARNED: AtomicBool = AtomicBool::new(false);
static IS_STOPPING: AtomicBool = AtomicBool::new(false);
static REQUEST_LOCK: Mutex<()> = Mutex::new(());

/// The first exit takes the loop.
pub type SharedBackups = Arc<Mutex<Option<BackupLoop>>>;

/// The last backup waits until the result is dropped, and no request begins after it.
pub fn begin_request() -> Result<MutexGuard<'static, ()>, Error> {
    let guard = REQUEST_LOCK.lock().map_err(|_| Error::Closed)?;
    (!IS_STOPPING.load(SeqCst)).then_some(guard).ok_or(Error::Closed)
}

/// Covers every request that has succeeded.
pub fn write_last_backup(backups: &SharedBackups) -> anyhow::Result<()> {
    IS_STOPPING.store(true, SeqCst);
    let ((sender, receiver), backups) = (mpsc::channel(), Arc::clone(backups));
    std::thread::spawn(move || {
        // A concurrent exit waits for this lock, and so for the backup.
        let _guard = REQUEST_LOCK.lock();
        let backups = backups.lock().expect("no holder panics").take();
        sender.send(backups.map_or(Ok(()), BackupLoop::stop)).ok();
    });
    let result = receiver.recv_timeout(LAST_BACKUP_TIMEOUT).context("the last backup did not finish")?;
    result.context("the last backup failed")
}

/// Says why, if the close has to wait.
pub fn close_volume(volume: &Volume) -> Result<(), Error> {
    let (_close_sender, close_receiver) = mpsc::channel::<()>();
    let observed_volume = volume.clone();
    std::thread::spawn(move || {
        let mut delay = WARNING_DELAY;
        while close_receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
            let sector_count = observed_volume.get_metrics().only_copy_sector_count;
            if sector_count > 0 {
                if !HAS_WARNED.swap(true, SeqCst) {
                    std::thread::spawn(refuse_requests);
                }
                delay = WARNING_INTERVAL;
                tracing::warn!(
                    "not exiting: this signer may have the only copy of {sector_count} sectors; restore the network \
                     or run `ramvault recover`; a second SIGTERM ends it, and risks those sectors"
                );
            }
        }
    });
    ramvault::block_on(volume.close()).inspect_err(|error| {
        let sector_count = volume.get_metrics().only_copy_sector_count;
        tracing::error!(
            "the close failed, and dropped what may be the only copy of {sector_count} sectors: {error}"
        );
    })
}

/// Answers the requests that arrive after the main thread has stopped reading, so that no caller waits for the exit.
fn refuse_requests() {
    while let Ok(Some(_)) = super::read_line(&mut std::io::stdin().lock()) {
        writeln!(std::io::stdout(), "{}", serde_json::json!({ "retry": Error::Closed.to_string() })).ok();
    }
}

/// Ends an idle process too. The volume proves each answer current, so an outage needs no timeout here.
pub fn exit_when_fenced(volume: &Volume) {
    let volume = volume.clone();
    std::thread::spawn(move || {
        let error = ramvault::block_on(volume.wait_fenced(Duration::MAX));
        if error != Error::Closed {
            std::thread::sleep(GRACE_PERIOD);
            close_volume(&volume).ok();
            let _output = std::io::stdout().lock();
            writeln!(std::io::stderr(), "Error: {error}").ok();
            std::process::exit(1);
        }
    });
}

pub fn exit_on_stop_signal(volume: &Volume, backups: Option<SharedBackups>) -> std::io::Result<()> {
    // A handler would override the disposition that `nohup` has set.
    let hangup = (!is_signal_ignored(SIGHUP)).then_some(SIGHUP);
    let (mut signals, volume) = (Signals::new(hangup.into_iter().chain([SIGINT, SIGTERM]))?, volume.clone());
    std::thread::spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        let closing_volume = volume.clone();
        // The status of a process that the signal has killed. A caller that does not read must not delay the exit.
        std::thread::spawn(move || {
            if let Some(Err(error)) = backups.as_ref().map(write_last_backup) {
                tracing::error!("{error:#}");
            }
            close_volume(&closing_volume).ok();
            std::process::exit(128 + signal)
        });
        // A closed terminal sends SIGHUP more than once, and is no decision to drop sectors.
        signals.forever().find(|&signal| signal != SIGHUP && HAS_WARNED.load(SeqCst));
        let sector_count = volume.get_metrics().only_copy_sector_count;
        tracing::error!("a second signal dropped what may be the only copy of {sector_count} sectors");
        std::process::exit(1)
    });
    Ok(())
}

fn is_signal_ignored(signal: libc::c_int) -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and without a new action the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
