//! Tests whether this machine can open a TCP connection to an address, and opens ports for such tests.

use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;

use crate::PortReservation;

/// Bounds the descriptors of one call.
pub(crate) const MAX_PROBE_COUNT: usize = 4096;
/// The timeout of a probe that decides whether a command refuses.
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// Below the time that a report waits for a silent enclave.
const PROBE_TIMEOUT: Duration = Duration::from_millis(750);
/// TCP repeats a lost SYN only after 1 s, so an unanswered probe starts again at each third of its timeout.
const ATTEMPT_COUNT: u32 = 3;
/// Open ports close by themselves after this, in case their command was interrupted.
const PORT_LIFETIME: Duration = Duration::from_secs(30);
const ACCEPT_INTERVAL: Duration = Duration::from_millis(5);

/// Tells the intended listener from another one at its address, such as the prober's own at a loopback address.
type ProbeToken = [u8; 16];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub address: SocketAddr,
    /// What the listener must send. An enclave sends nothing.
    #[serde(rename = "greeting")]
    pub probe_token: Option<ProbeToken>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum ProbeFailure {
    #[error("no answer")]
    Timeout,
    #[error("{0}")]
    Refused(String),
    #[error("another program answers there")]
    #[serde(rename = "WrongGreeting")]
    WrongProbeToken,
}

/// Runs all probes at once. It fails as a whole if this machine cannot create the sockets.
pub(crate) fn run_probes(probes: &[Probe], timeout: Duration) -> Result<Vec<Result<(), ProbeFailure>>> {
    ensure!(probes.len() <= MAX_PROBE_COUNT, "{} probes exceed the limit of {MAX_PROBE_COUNT}", probes.len());
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (mut results, mut attempts) = (vec![Err(ProbeFailure::Timeout); probes.len()], JoinSet::new());
        let mut pending_count = probes.len();
        for _ in 0..ATTEMPT_COUNT {
            for (index, &probe) in probes.iter().enumerate() {
                if results[index] == Err(ProbeFailure::Timeout) {
                    let socket =
                        create_socket(probe.address).context("cannot create a socket for a probe")?;
                    attempts.spawn(async move { (index, run_probe(socket, probe).await) });
                }
            }
            let deadline = tokio::time::Instant::now() + timeout / ATTEMPT_COUNT;
            while pending_count > 0
                && let Ok(Some(attempt)) = tokio::time::timeout_at(deadline, attempts.join_next()).await
            {
                let (index, result) = attempt?;
                if results[index] == Err(ProbeFailure::Timeout) {
                    (results[index], pending_count) = (result, pending_count - 1);
                }
            }
        }
        Ok(results)
    })
}

/// Probes enclaves' ports. A probe that this machine cannot run, as without free descriptors, has failed.
pub(crate) fn probe_members(addresses: &[SocketAddr]) -> Vec<Result<(), ProbeFailure>> {
    let probes = Vec::from_iter(addresses.iter().map(|&address| Probe { address, probe_token: None }));
    let run_chunk = |probes: &[Probe]| {
        run_probes(probes, PROBE_TIMEOUT).unwrap_or_else(|error| {
            let error = format!("{error:#}");
            tracing::warn!(error, "cannot probe other hosts' members");
            vec![Err(ProbeFailure::Refused(error)); probes.len()]
        })
    };
    probes.chunks(MAX_PROBE_COUNT).flat_map(run_chunk).collect()
}

fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // A source port must not block the restart of an enclave at that port.
    socket.set_reuseaddr(true)?;
    // Closing with a reset leaves no TIME_WAIT, and never wakes an enclave, which defers its accept until data.
    socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    Ok(socket)
}

async fn run_probe(socket: TcpSocket, probe: Probe) -> Result<(), ProbeFailure> {
    let convert_error = |error: io::Error| ProbeFailure::Refused(error.to_string());
    let mut stream = socket.connect(probe.address).await.map_err(convert_error)?;
    let Some(expected) = probe.probe_token else { return Ok(()) };
    let mut actual = ProbeToken::default();
    tokio::io::AsyncReadExt::read_exact(&mut stream, &mut actual).await.map_err(convert_error)?;
    if actual == expected { Ok(()) } else { Err(ProbeFailure::WrongProbeToken) }
}

/// Listens where enclaves will, until it is dropped or `PORT_LIFETIME` has passed.
pub(crate) struct ProbePorts {
    pub addresses: Vec<SocketAddr>,
    pub probe_token: ProbeToken,
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl ProbePorts {
    /// Listens on each reservation before it takes the next, so that they get distinct ports.
    pub fn open(reservations: impl Iterator<Item = Result<PortReservation>>) -> Result<Self> {
        let bind_listener = |reservation: PortReservation| -> Result<_> {
            let address = reservation.address();
            let listener =
                TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
            listener.set_nonblocking(true)?;
            Ok((listener, reservation))
        };
        let listeners =
            reservations.map(|reservation| bind_listener(reservation?)).collect::<Result<Vec<_>>>()?;
        let addresses = listeners.iter().map(|(_, reservation)| reservation.address()).collect();
        let (probe_token, is_stopping) =
            (ramvault_channel::generate_random_bytes(), Arc::<AtomicBool>::default());
        let (deadline, should_stop) = (Instant::now() + PORT_LIFETIME, is_stopping.clone());
        let send_probe_tokens = move || {
            while !should_stop.load(Ordering::Relaxed) && Instant::now() < deadline {
                let streams = listeners.iter().filter_map(|(listener, _)| listener.accept().ok());
                if streams.map(|(mut stream, _)| stream.write_all(&ProbeToken::from(probe_token))).count()
                    == 0
                {
                    thread::sleep(ACCEPT_INTERVAL);
                }
            }
        };
        Ok(Self {
            addresses,
            probe_token,
            is_stopping,
            thread: Some(thread::Builder::new().spawn(send_probe_tokens)?),
        })
    }
}

impl Drop for ProbePorts {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[test]
    fn a_probe_tells_the_intended_listener_from_another_and_from_none() {
        let reserve_port = || PortReservation::reserve_address(([127, 0, 0, 1], 0).into()).unwrap();
        let (open, closed) = (reserve_port(), reserve_port());
        let address = open.address();
        let ports = ProbePorts::open([Ok(open)].into_iter()).unwrap();
        let probes = [
            Probe { address, probe_token: Some(ports.probe_token) },
            Probe { address, probe_token: None },
            Probe { address, probe_token: Some([0; 16]) },
            Probe { address: closed.address(), probe_token: None },
        ];
        let results = run_probes(&probes, TIMEOUT).unwrap();
        assert_eq!(results[..3], [Ok(()), Ok(()), Err(ProbeFailure::WrongProbeToken)]);
        assert!(matches!(results[3], Err(ProbeFailure::Refused(_))));
        drop(ports);
        TcpListener::bind(address).unwrap();
    }

    #[test]
    fn too_many_probes_are_refused() {
        let probes =
            vec![Probe { address: ([127, 0, 0, 1], 1).into(), probe_token: None }; MAX_PROBE_COUNT + 1];
        assert!(run_probes(&probes, TIMEOUT).unwrap_err().to_string().contains("limit of 4096"));
    }
}
