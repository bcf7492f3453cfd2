//! One enclave process, from its start to its exit.
//!
//! Requests are written without blocking and a thread reads the responses, so a paused enclave delays
//! nobody and finds its requests waiting when it resumes.

use std::io::{self, BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::{Condvar, Mutex};
use ramvault_channel::{Evidence, Measurement, ReleaseCertificate};
use ramvault_enclave::control::{Assignment, EnclaveStatus, MAX_LINE_BYTES, Request, Response};
use ramvault_protocol::{NodeKey, Slot};
use rustix::net::SendFlags;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

use super::launcher::Launcher;
use super::refill_pacing::RefillPacing;
use crate::system::count_cores;
use crate::{ArrayLayout, ArrayRole, MemberReport, MemberState, SlotId};

const MAX_LOG_LINE_BYTES: usize = 4096;
/// Covers the time from an upgrade's status request to the last replacement that it selects.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);

/// A running or exited enclave. It is never restarted: a slot gets a new one.
pub struct Enclave {
    id: SlotId,
    pid: u32,
    listen_address: SocketAddr,
    certificate: ReleaseCertificate,
    started_at: Instant,
    refill_pacing: Arc<Mutex<RefillPacing>>,
    socket: UnixStream,
    child: Mutex<Child>,
    state: Mutex<State>,
    state_changed: Condvar,
}

#[derive(Default)]
struct State {
    attestation: Option<(NodeKey, Evidence)>,
    array: Option<Arc<ArrayLayout>>,
    is_assignment_sent: bool,
    is_assigned: bool,
    /// Why the enclave could not start serving.
    refusal: Option<String>,
    is_status_pending: bool,
    status: Option<(Instant, Box<EnclaveStatus>)>,
    exit_status: Option<ExitStatus>,
}

impl Enclave {
    /// Starts a blank enclave. `handle_exit` runs on the enclave's thread once the process is reaped.
    pub(super) fn start(
        launcher: &Arc<Launcher>,
        id: SlotId,
        listen_address: SocketAddr,
        certificate: &ReleaseCertificate,
        handle_exit: impl FnOnce(&Arc<Self>, ExitStatus) + Send + 'static,
    ) -> Result<Arc<Self>> {
        let (path, measurement) = launcher.measure_build(certificate.measurement)?;
        let (socket, enclave_socket) = UnixStream::pair()?;
        let mut child = Command::new(&path)
            .stdin(OwnedFd::from(enclave_socket))
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {}", path.display()))?;
        let (pid, log) = (child.id(), child.stderr.take().expect("standard error is piped"));
        let enclave = Arc::new(Self {
            id,
            pid,
            listen_address,
            certificate: certificate.clone(),
            started_at: Instant::now(),
            refill_pacing: launcher.refill_pacing.clone(),
            socket,
            child: Mutex::new(child),
            state: Mutex::default(),
            state_changed: Condvar::new(),
        });
        tracing::info!(array = id.array, slot = id.slot, pid, release = certificate.release, %listen_address, "enclave started");
        launcher.add_process(pid);
        enclave.send_request(&Request::Listen(listen_address.into()));
        enclave.send_request(&Request::GetBootKey);

        let (monitored, monitor_launcher) = (enclave.clone(), launcher.clone());
        let monitor_process = move || {
            monitored.read_responses(&monitor_launcher, measurement);
            handle_exit(&monitored, monitored.reap_process(&monitor_launcher));
        };
        let spawned =
            spawn_thread(move || forward_log(id, pid, log)).and_then(|()| spawn_thread(monitor_process));
        if let Err(error) = spawned {
            enclave.send_kill_signal();
            enclave.reap_process(launcher);
            return Err(error).context("cannot start a thread");
        }
        Ok(enclave)
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    pub fn listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    pub fn has_exited(&self) -> bool {
        self.state.lock().exit_status.is_some()
    }

    /// Returns why the enclave refused to listen or to take its assignment. It has then been killed.
    pub fn get_refusal(&self) -> Option<String> {
        self.state.lock().refusal.clone()
    }

    /// Returns `None` if the enclave has no array, has exited, or does not answer within `timeout`.
    pub fn get_status(&self, timeout: Duration) -> Option<EnclaveStatus> {
        let start = Instant::now();
        self.request_status();
        self.wait_for_status(start, start + timeout)
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub fn kill(&self) {
        self.send_kill_signal();
        self.state_changed.wait_while(&mut self.state.lock(), |state| state.exit_status.is_none());
    }

    pub(super) fn send_kill_signal(&self) {
        // `Child` sends nothing after the reaping, when the pid may belong to another process.
        self.child.lock().kill().ok();
    }

    pub(super) fn get_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// False only if a recent status shows a voter without a signer. A signer may not have dialed a joiner yet.
    pub(super) fn may_have_signer(&self) -> bool {
        let status = self.state.lock().status.clone();
        let status = status.filter(|(received_at, _)| received_at.elapsed() < MAX_STATUS_AGE);
        let report = status.map(|(_, status)| MemberReport::from(*status));
        report.is_none_or(|report| report.state != MemberState::Voter || report.is_signer_connected)
    }

    /// Assigns the enclave as soon as it has booted. A later call only updates the addresses.
    pub(super) fn set_array(&self, array: Arc<ArrayLayout>) {
        let mut state = self.state.lock();
        let previous = state.array.replace(array.clone()).filter(|_| state.is_assignment_sent);
        let Some(previous) = previous else { return self.send_assignment(&mut state) };
        for (slot, (old, new)) in (0..).zip(previous.members.iter().zip(&array.members)) {
            if old.address != new.address {
                self.send_request(&Request::SetAddress { slot: Slot(slot), address: new.address.into() });
            }
        }
    }

    pub(super) fn wait_for_attestation(&self, deadline: Instant) -> Result<(NodeKey, Evidence)> {
        let mut state = self.state.lock();
        let is_booting = |state: &mut State| state.attestation.is_none() && state.exit_status.is_none();
        self.state_changed.wait_while_until(&mut state, is_booting, deadline);
        match (&state.refusal, &state.attestation, state.exit_status) {
            (Some(refusal), ..) => Err(anyhow!("the enclave of {} refused to start: {refusal}", self.id)),
            (_, _, Some(status)) => {
                Err(anyhow!("the enclave of {} ended during its start: {status}", self.id))
            }
            (_, None, _) => Err(anyhow!("the enclave of {} did not report a boot key in time", self.id)),
            (_, Some(attestation), _) => Ok(attestation.clone()),
        }
    }

    /// Keeps at most one request outstanding, so that none pile up at a paused enclave.
    pub(super) fn request_status(&self) {
        self.send_status_request(&mut self.state.lock());
    }

    fn send_status_request(&self, state: &mut State) {
        if state.is_assignment_sent && !state.is_status_pending {
            state.is_status_pending = self.send_request(&Request::GetStatus);
        }
    }

    /// Waits for an answer that arrives after `start`.
    pub(super) fn wait_for_status(&self, start: Instant, deadline: Instant) -> Option<EnclaveStatus> {
        let mut state = self.state.lock();
        while state.exit_status.is_none() && state.array.is_some() {
            if let Some((_, status)) = state.status.as_ref().filter(|(received_at, _)| *received_at >= start)
            {
                return Some(EnclaveStatus::clone(status));
            }
            self.send_status_request(&mut state);
            if self.state_changed.wait_until(&mut state, deadline).timed_out() {
                break;
            }
        }
        None
    }

    /// Returns whether the request was written. The socket's buffer holds hundreds of requests, and
    /// takes each one whole or not at all, because all are far below 32 KiB.
    pub(super) fn send_request(&self, request: &Request) -> bool {
        let mut line = serde_json::to_vec(request).expect("a request has no map with non-string keys");
        line.push(b'\n');
        rustix::net::send(&self.socket, &line, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) == Ok(line.len())
    }

    fn send_assignment(&self, state: &mut State) {
        let (Some((_, evidence)), Some(array)) = (&state.attestation, &state.array) else { return };
        let addresses = array.get_addresses().into_iter().map(Some).collect();
        let mut member_config = array.member_config.clone();
        // The cache array guards the whole volume, so it keeps its pace.
        if array.role == ArrayRole::Home {
            let sector_count = array.genesis.sector_count;
            self.refill_pacing.lock().limit_refill_rate(
                Instant::now(),
                count_cores(),
                sector_count,
                &mut member_config,
            );
        }
        let assignment = Assignment {
            member_config,
            cpu_affinity: array.members[usize::from(self.id.slot)].cpu_affinity.clone(),
            polling_time: Duration::from_micros(array.polling_us),
            ..Assignment::new(array.genesis.clone(), Slot(self.id.slot), evidence.clone(), addresses)
        };
        state.is_assignment_sent = self.send_request(&Request::Assign(Box::new(assignment)));
    }

    /// Returns when the enclave closes the socket, which it does by exiting.
    fn read_responses(&self, launcher: &Launcher, measurement: Measurement) {
        for line in read_lines(&self.socket, MAX_LINE_BYTES) {
            let mut state = self.state.lock();
            match serde_json::from_slice(&line) {
                Ok(Response::Listening(_)) => {}
                Ok(Response::BootKey(key)) => {
                    let quote = launcher.platform_key.sign_quote(measurement, key);
                    state.attestation =
                        Some((key, Evidence { quote, certificate: self.certificate.clone() }));
                    self.send_assignment(&mut state);
                }
                Ok(Response::Done) => {
                    state.is_assigned = true;
                    // This thread starts the next enclave, which must stay off the CPUs of the commit path.
                    if let Some(array) = state.array.as_ref().filter(|array| array.role == ArrayRole::Home)
                        && let Some(affinity) = &array.members[usize::from(self.id.slot)].cpu_affinity
                    {
                        ramvault::set_thread_cpus(&affinity.bulk_cpus);
                    }
                }
                Ok(Response::Status(status)) => {
                    state.status = Some((Instant::now(), status));
                    state.is_status_pending = false;
                }
                Ok(Response::Refused(error)) => self.handle_refusal(&mut state, error.to_string()),
                Err(error) => self.handle_refusal(&mut state, format!("invalid response: {error}")),
            }
            self.state_changed.notify_all();
        }
    }

    /// Only an enclave that holds no shards yet is killed for a refusal.
    fn handle_refusal(&self, state: &mut State, cause: String) {
        tracing::warn!(array = self.id.array, slot = self.id.slot, pid = self.pid, cause, "request refused");
        if !state.is_assigned {
            state.refusal.get_or_insert(cause);
            self.send_kill_signal();
        }
    }

    fn reap_process(&self, launcher: &Launcher) -> ExitStatus {
        // The zombie keeps its CPU time readable, and the lock stays free for `kill`.
        let pid = Pid::from_child(&self.child.lock());
        rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT))
            .ok();
        launcher.remove_process(self.pid);
        let status = self.child.lock().wait().unwrap_or_default();
        tracing::info!(array = self.id.array, slot = self.id.slot, pid = self.pid, %status, "enclave exited");
        self.state.lock().exit_status = Some(status);
        self.state_changed.notify_all();
        status
    }
}

pub(super) fn spawn_thread(task: impl FnOnce() + Send + 'static) -> io::Result<()> {
    std::thread::Builder::new().stack_size(512 << 10).spawn(task).map(drop)
}

/// Yields lines until the stream ends. A line above `max_line_bytes` comes in pieces.
fn read_lines(stream: impl Read, max_line_bytes: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut reader = BufReader::new(stream);
    std::iter::from_fn(move || {
        let mut line = Vec::new();
        (&mut reader).take(max_line_bytes as u64).read_until(b'\n', &mut line).ok()?;
        (!line.is_empty()).then_some(line)
    })
}

fn forward_log(id: SlotId, pid: u32, log: impl Read) {
    for line in read_lines(log, MAX_LOG_LINE_BYTES) {
        let line = String::from_utf8_lossy(&line);
        // A line is `TIMESTAMP LEVEL TEXT`. Anything else, such as a panic, deserves a warning.
        match line.trim_end().split_once("  INFO ") {
            Some((_, line)) => tracing::info!(array = id.array, slot = id.slot, pid, line, "enclave output"),
            None => tracing::warn!(
                array = id.array,
                slot = id.slot,
                pid,
                line = line.trim_end(),
                "enclave output"
            ),
        }
    }
}
