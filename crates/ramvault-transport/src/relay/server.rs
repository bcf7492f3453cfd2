//! The host's end of a relay.

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use super::Relay;
use super::tunnel::Tunnel;

/// The members' answers to one packet are ready within about this time of the first.
const REPLY_DELAY: Duration = Duration::from_micros(150);
/// A member that takes no byte for this long loses its stream, so that it cannot delay the others.
const MEMBER_TIMEOUT: Duration = Duration::from_millis(10);
/// A client probes each session every 20 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A member closes a stream that does not authenticate, so this ends a connection that is no signer's.
const EMPTY_TIMEOUT: Duration = Duration::from_secs(5);

/// Connects a client's streams to the members of `relay`, and to no other address, until the client leaves.
pub fn serve_relay_connection(connection: TcpStream, relay: &Relay) -> io::Result<()> {
    connection.set_read_timeout(Some(IDLE_TIMEOUT))?;
    let open_stream = |port| {
        let address = SocketAddr::new(relay.address.ip(), port);
        let socket = relay.has_member(address).then(|| connect_member(address).ok()).flatten();
        // A socket without a peer ends the stream as a closed member connection would.
        socket.map_or_else(|| Ok(Socket::pair(Domain::UNIX, Type::STREAM, None)?.0), Ok)
    };
    Tunnel::new(connection.into())?.run(|| REPLY_DELAY, Some(EMPTY_TIMEOUT), open_stream)
}

fn connect_member(address: SocketAddr) -> io::Result<Socket> {
    let socket = crate::socket::create_socket(&address.into())?;
    socket.connect_timeout(&address.into(), MEMBER_TIMEOUT)?;
    socket.set_nonblocking(false)?;
    socket.set_write_timeout(Some(MEMBER_TIMEOUT))?;
    Ok(socket)
}
