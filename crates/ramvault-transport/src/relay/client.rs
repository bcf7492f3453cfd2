//! The client's end of the relays.

use std::io;
use std::net::{Shutdown, SocketAddr};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use super::Relay;
use super::tunnel::Tunnel;
use crate::Address;
use crate::socket::connect_socket;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A failed tunnel collects dials this long, so that a dead host does not cost a thread for each.
const FAILURE_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
struct RelayState {
    tunnel: Option<Arc<Tunnel>>,
    stream_count: u32,
}

/// Dials the members behind a relay through it, and all others directly. Each relay in use has two threads.
pub struct RelayDialer {
    relays: Vec<(Relay, Mutex<RelayState>)>,
    interval: Duration,
    /// All tunnels send at the same multiples of `interval` from here, or a quorum would always wait for
    /// the one that has just sent.
    origin: Instant,
}

impl RelayDialer {
    /// Each tunnel sends at most once per `interval`, unless it has a backlog.
    pub fn new(relays: &[Relay], interval: Duration) -> Self {
        let relays = relays.iter().map(|relay| (relay.clone(), Mutex::default())).collect();
        Self { relays, interval, origin: Instant::now() }
    }

    /// Returns a nonblocking socket. Its first read or write reports a later failure.
    pub(crate) fn connect_socket(&self, address: &Address) -> io::Result<Socket> {
        let find_relay =
            |member| Some((member, self.relays.iter().find(|(relay, _)| relay.has_member(member))?));
        let Some((member, (relay, state))) = address.as_tcp().and_then(find_relay) else {
            return connect_socket(address);
        };
        let mut state = state.lock().unwrap_or_else(PoisonError::into_inner);
        let tunnel = match state.tunnel.clone().filter(|tunnel| !tunnel.is_closed()) {
            Some(tunnel) => tunnel,
            None => state.tunnel.insert(self.start_tunnel(relay.address)?).clone(),
        };
        let (socket, stream) = Socket::pair(Domain::UNIX, Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        state.stream_count = state.stream_count.wrapping_add(1);
        tunnel.add_stream(state.stream_count, stream, member.port())?;
        Ok(socket)
    }

    fn start_tunnel(&self, address: SocketAddr) -> io::Result<Arc<Tunnel>> {
        let connection = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        let tunnel = Arc::new(Tunnel::new(connection)?);
        let (interval_ns, origin, result) =
            (self.interval.as_nanos().max(1), self.origin, Arc::clone(&tunnel));
        let get_delay =
            move || Duration::from_nanos((interval_ns - origin.elapsed().as_nanos() % interval_ns) as u64);
        let refuse_stream = |port| Err(io::Error::other(format!("the relay opened a stream to port {port}")));
        thread::Builder::new().name("ramvault-relay".into()).spawn(move || {
            let result = tunnel.connection.connect_timeout(&address.into(), CONNECT_TIMEOUT);
            if let Err(error) = result.and_then(|()| tunnel.run(get_delay, None, refuse_stream)) {
                tracing::debug!(%address, %error, "the connection to a relay failed");
                thread::sleep(FAILURE_DELAY);
                tunnel.close();
            }
        })?;
        Ok(result)
    }
}

impl Drop for RelayDialer {
    /// Each tunnel sends what its streams have written, and ends.
    fn drop(&mut self) {
        for (_, state) in &mut self.relays {
            if let Some(tunnel) = &state.get_mut().unwrap_or_else(PoisonError::into_inner).tunnel {
                let _ = tunnel.connection.shutdown(Shutdown::Read);
            }
        }
    }
}
