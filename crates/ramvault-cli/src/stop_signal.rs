//! How a server stops. Every wait is bounded, except the one for the only copy of a sector.

use std::io::Write;
use std::sync::mpsc;
use std::thread::Builder;
use std::time::Duration;
use std::{mem, ptr};

use anyhow::{Context, anyhow, ensure};
use ramvault::Volume;
use ramvault_backup::BackupLoop;
use tokio::signal::unix::{SignalKind, signal};

/// A close on a healthy volume is not reported. A signal that is repeated within this time forces nothing.
const WARNING_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
/// Standard error may be a full pipe.
const PRINT_TIMEOUT: Duration = Duration::from_millis(100);
/// The backup disk may hang, and a standby waits until the volume is closed.
const LAST_BACKUP_TIMEOUT: Duration = Duration::from_secs(20);
/// It exceeds the wait of `close_log`.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

/// Handles SIGINT, SIGTERM and SIGHUP from now on. The future ends at the first.
pub fn watch_stop_signals() -> std::io::Result<impl Future<Output = ()>> {
    watch_signals(true)
}

/// Tokio never removes a handler, so a SIGHUP without a watcher has no effect once there has been one.
fn watch_signals(includes_hangup: bool) -> std::io::Result<impl Future<Output = ()>> {
    // A handler would override the disposition that `nohup` has set.
    let is_hangup_watched = includes_hangup && !is_signal_ignored(libc::SIGHUP);
    let mut hangup = is_hangup_watched.then(|| signal(SignalKind::hangup())).transpose()?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            Some(()) = async { hangup.as_mut()?.recv().await } => {}
        }
    })
}

pub fn is_signal_ignored(signal: libc::c_int) -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and without a new action the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

/// Call it when no further write can be answered.
pub fn write_last_backup(backups: Option<BackupLoop>) -> anyhow::Result<()> {
    let Some(backups) = backups else { return Ok(()) };
    let result = run_with_timeout(LAST_BACKUP_TIMEOUT, || backups.stop());
    (result.with_context(|| format!("it did not finish within {LAST_BACKUP_TIMEOUT:?}")))
        .and_then(|result| Ok(result?))
        .context("the last backup failed")
}

/// Closes `volume`, whose open operations get `timeout`. While it may have the only copy of a sector, that takes until
/// a SIGINT or SIGTERM that follows both an earlier stop signal and a warning.
pub async fn close_served_volume(
    volume: &Volume,
    timeout: Duration,
    has_stop_signal: bool,
) -> anyhow::Result<()> {
    let forcing_signal = async {
        if !has_stop_signal {
            warn_until_signal(volume, "send SIGTERM, and again after the next warning", true).await?;
        }
        // A closed terminal sends SIGHUP more than once, and is no decision to drop sectors.
        warn_until_signal(volume, "send SIGTERM again", false).await
    };
    tokio::select! {
        result = volume.close_with_timeout(timeout) => {
            return result.map_err(|error| match volume.get_metrics().only_copy_sector_count {
                0 => error.into(),
                count => anyhow!("the close dropped what may be the only copy of {count} sectors: {error}"),
            });
        }
        result = forcing_signal => result?,
    }
    let sector_count = volume.force_close(Duration::ZERO).await?;
    ensure!(
        sector_count == 0,
        "a second signal dropped what may be the only copy of {sector_count} sectors; after `ramvault recover`, \
         `ramvault list-lost` names those that need a backup"
    );
    Ok(())
}

async fn warn_until_signal(
    volume: &Volume,
    forcing_advice: &str,
    includes_hangup: bool,
) -> std::io::Result<()> {
    tokio::time::sleep(WARNING_DELAY).await;
    while volume.get_metrics().only_copy_sector_count == 0 {
        tokio::time::sleep(WARNING_DELAY).await;
    }
    let mut stop = std::pin::pin!(watch_signals(includes_hangup)?);
    loop {
        let metrics = volume.get_metrics();
        let successor_advice = if metrics.is_fenced {
            ", and then stop the signer that took over if this one still waits, or run `ramvault list-lost` if it has died"
        } else {
            ""
        };
        tracing::warn!(
            "not exiting: this signer may have the only copy of {} sectors; check `ramvault status`, restore the \
             network or run `ramvault recover`{successor_advice}; to exit now and risk those sectors, or if `ramvault down` has erased them, {forcing_advice}",
            metrics.only_copy_sector_count
        );
        if tokio::time::timeout(WARNING_INTERVAL, &mut stop).await.is_ok() {
            return Ok(());
        }
    }
}

/// Returns `None` if `function` has not returned within `timeout`. Its thread then runs until the process exits.
pub fn run_with_timeout<T: Send + 'static>(
    timeout: Duration,
    function: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (sender, receiver) = mpsc::channel();
    Builder::new().spawn(move || drop(sender.send(function()))).ok()?;
    receiver.recv_timeout(timeout).ok()
}

/// Prints `line` to standard error, without letting that block an attached server.
pub fn print_server_message(line: String) {
    run_with_timeout(PRINT_TIMEOUT, move || std::io::stderr().write_all((line + "\n").as_bytes()));
}

/// Ends the process if printing the log and `result` blocks. Call it after the volume is closed.
pub fn limit_exit_time(result: anyhow::Result<()>) -> anyhow::Result<()> {
    let exit_code = i32::from(result.is_err());
    let exit_later = move || {
        std::thread::sleep(EXIT_TIMEOUT);
        std::process::exit(exit_code)
    };
    Builder::new().name("exit".into()).spawn(exit_later).ok();
    result
}
