//! Keeps one slot's address served: when its enclave exits, a blank one starts.

use std::net::SocketAddr;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use ramvault_channel::ReleaseCertificate;

use super::enclave::{Enclave, spawn_thread};
use super::launcher::Launcher;
use crate::system::get_resident_bytes;
use crate::{ArrayLayout, ArrayRole, MemberReport, PortReservation, SlotId, SlotStatus};

/// An enclave that fails sooner than this after its start has crashed.
const MIN_HEALTHY_UPTIME: Duration = Duration::from_secs(2);
/// More consecutive crashes than this are a crash loop.
const IMMEDIATE_RESTART_COUNT: u32 = 3;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

fn compute_backoff(crash_count: u32) -> Duration {
    match crash_count.checked_sub(IMMEDIATE_RESTART_COUNT + 1) {
        None => Duration::ZERO,
        Some(doubling_count) => (FIRST_BACKOFF * (1 << doubling_count.min(16))).min(MAX_BACKOFF),
    }
}

pub(super) struct SlotRunner {
    pub id: SlotId,
    pub advertised_address: SocketAddr,
    launcher: Arc<Launcher>,
    state: Mutex<State>,
}

struct State {
    listen_address: SocketAddr,
    _reservation: Option<PortReservation>,
    /// The build to run. Without one, the slot is only reserved, or has been stopped.
    certificate: Option<ReleaseCertificate>,
    array: Option<Arc<ArrayLayout>>,
    enclave: Option<Arc<Enclave>>,
    start_count: u64,
    /// Consecutive crashes, and the cause of the last.
    crash_count: u32,
    crash_cause: String,
}

impl SlotRunner {
    pub fn new(
        launcher: Arc<Launcher>,
        id: SlotId,
        listen_address: SocketAddr,
        advertised_address: SocketAddr,
        reservation: Option<PortReservation>,
    ) -> Arc<Self> {
        let state = State {
            listen_address,
            _reservation: reservation,
            certificate: None,
            array: None,
            enclave: None,
            start_count: 0,
            crash_count: 0,
            crash_cause: String::new(),
        };
        Arc::new(Self { id, advertised_address, launcher, state: Mutex::new(state) })
    }

    pub fn get_listen_address(&self) -> SocketAddr {
        self.state.lock().listen_address
    }

    pub fn get_enclave(&self) -> Option<Arc<Enclave>> {
        self.state.lock().enclave.clone()
    }

    /// Waits out failed starts, unless they become a crash loop.
    pub fn wait_for_enclave(&self) -> Result<Arc<Enclave>> {
        loop {
            let state = self.state.lock();
            if let Some(enclave) = &state.enclave {
                return Ok(enclave.clone());
            }
            let is_starting = state.certificate.is_some() && state.crash_count <= IMMEDIATE_RESTART_COUNT;
            ensure!(is_starting, "the enclave of {} does not start: {}", self.id, state.crash_cause);
            drop(state);
            std::thread::sleep(FIRST_BACKOFF);
        }
    }

    /// Starting a process holds the lock, which takes long on a saturated machine. A status request
    /// waits only until `deadline`, so that restarts cannot make the whole host miss its timeout.
    pub fn get_enclave_before(&self, deadline: Instant) -> Option<Arc<Enclave>> {
        self.state.try_lock_until(deadline)?.enclave.clone()
    }

    pub fn get_array(&self) -> Result<Arc<ArrayLayout>> {
        self.state.lock().array.clone().with_context(|| format!("{} has no array yet", self.id))
    }

    /// Starts the slot, or replaces its enclave if that runs another build.
    pub fn configure(self: &Arc<Self>, certificate: &ReleaseCertificate, array: Option<Arc<ArrayLayout>>) {
        let is_other_build = self.state.lock().certificate.as_ref() != Some(certificate);
        if is_other_build && let Some(enclave) = self.stop() {
            // Pacing protects a signer's latency, so an upgrade without a signer needs none.
            if enclave.may_have_signer() {
                self.launcher.refill_pacing.lock().record_exit(Instant::now());
            }
            enclave.kill();
        }
        let mut state = self.state.lock();
        (state.certificate, state.array) = (Some(certificate.clone()), array);
        if let (Some(enclave), Some(array)) = (&state.enclave, &state.array) {
            enclave.set_array(array.clone());
        }
        self.start_enclave(&mut state);
    }

    /// Ends the restarts, and hands the running enclave to the caller.
    pub fn stop(&self) -> Option<Arc<Enclave>> {
        let mut state = self.state.lock();
        (state.certificate, state.crash_count) = (None, 0);
        state.enclave.take()
    }

    /// Starts a blank enclave at `reservation`, and returns the previous one, which keeps running.
    pub fn change_address(self: &Arc<Self>, reservation: PortReservation) -> Option<Arc<Enclave>> {
        let mut state = self.state.lock();
        (state.listen_address, state._reservation) = (reservation.address(), Some(reservation));
        let previous = state.enclave.take();
        self.start_enclave(&mut state);
        previous
    }

    /// `report` is the answer of `enclave`. It is dropped if that process has been replaced since.
    pub fn get_status(
        &self,
        host: &str,
        enclave: Option<&Arc<Enclave>>,
        report: MemberReport,
        deadline: Instant,
    ) -> Option<SlotStatus> {
        let resident_bytes = enclave.and_then(|enclave| get_resident_bytes(enclave.pid())).unwrap_or(0);
        let state = self.state.try_lock_until(deadline)?;
        let pid = state.enclave.as_ref().map(|enclave| enclave.pid());
        let is_recovered =
            state.enclave.as_ref().is_some_and(|enclave| enclave.get_uptime() >= MIN_HEALTHY_UPTIME);
        let is_crash_loop = state.crash_count > IMMEDIATE_RESTART_COUNT && !is_recovered;
        Some(SlotStatus {
            array: self.id.array,
            slot: self.id.slot,
            host: host.to_owned(),
            address: self.advertised_address,
            pid,
            release: state.certificate.as_ref()?.release,
            restart_count: state.start_count.saturating_sub(1),
            crash_loop_cause: is_crash_loop.then(|| state.crash_cause.clone()),
            resident_bytes,
            report: if pid == enclave.map(|enclave| enclave.pid()) {
                report
            } else {
                MemberReport::default()
            },
        })
    }

    fn start_enclave(self: &Arc<Self>, state: &mut State) {
        let Some(certificate) = state.certificate.as_ref().filter(|_| state.enclave.is_none()) else {
            return;
        };
        let runner = self.clone();
        let handle_exit = move |enclave: &Arc<Enclave>, status| runner.handle_exit(enclave, status);
        state.start_count += 1;
        match Enclave::start(&self.launcher, self.id, state.listen_address, certificate, handle_exit) {
            Ok(enclave) => {
                if let Some(array) = &state.array {
                    enclave.set_array(array.clone());
                }
                state.enclave = Some(enclave);
            }
            Err(error) => {
                let (runner, backoff) = (self.clone(), self.record_crash(state, format!("{error:#}")));
                if let Err(error) = spawn_thread(move || runner.restart_after(backoff.max(FIRST_BACKOFF))) {
                    tracing::error!(array = self.id.array, slot = self.id.slot, %error, "cannot schedule a restart");
                }
            }
        }
    }

    fn handle_exit(self: &Arc<Self>, enclave: &Arc<Enclave>, status: ExitStatus) {
        let mut state = self.state.lock();
        if state.enclave.take_if(|current| Arc::ptr_eq(current, enclave)).is_none() {
            return;
        }
        self.launcher.refill_pacing.lock().record_exit(Instant::now());
        // A kill from outside says nothing about the next start, however often it happens.
        let refusal = enclave.get_refusal();
        let was_killed = status.signal() == Some(libc::SIGKILL) && refusal.is_none();
        let backoff = if was_killed || enclave.get_uptime() >= MIN_HEALTHY_UPTIME {
            state.crash_count = 0;
            Duration::ZERO
        } else {
            self.record_crash(&mut state, refusal.unwrap_or_else(|| status.to_string()))
        };
        drop(state);
        self.restart_after(backoff);
    }

    fn record_crash(&self, state: &mut State, cause: String) -> Duration {
        state.crash_count = state.crash_count.saturating_add(1);
        let backoff = compute_backoff(state.crash_count);
        tracing::warn!(
            array = self.id.array,
            slot = self.id.slot,
            cause,
            ?backoff,
            "enclave failed to start"
        );
        state.crash_cause = cause;
        backoff
    }

    fn restart_after(self: &Arc<Self>, backoff: Duration) {
        // The cache array guards the whole volume, so it does not queue behind the homes.
        let is_home = self.get_array().is_ok_and(|array| array.role == ArrayRole::Home);
        let _guard = if is_home {
            Some(self.launcher.restart_limiter.wait_for_turn(self.id.array, backoff))
        } else {
            std::thread::sleep(backoff);
            None
        };
        self.start_enclave(&mut self.state.lock());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_crash_loop_backs_off() {
        let backoffs = [0, 3, 4, 5, 11, u32::MAX].map(|crash_count| compute_backoff(crash_count).as_millis());
        assert_eq!(backoffs, [0, 0, 50, 100, 5000, 5000]);
    }
}
