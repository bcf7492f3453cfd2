//! Creates nonblocking stream sockets of any supported family.

use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileTypeExt;
use std::path::Path;
use std::{fs, io};

use socket2::{SockAddr, Socket, Type};

use crate::Address;

const LISTEN_BACKLOG: i32 = 256;

/// A listening socket. Connections wait in its backlog until a `Transport` takes it.
#[derive(Debug)]
pub struct Listener {
    socket: Socket,
    address: Address,
}

impl Listener {
    /// Listens at `address`, also right after the previous listener there was killed.
    pub fn bind(address: &Address) -> io::Result<Self> {
        if let Address::Unix(path) = address {
            remove_stale_socket(address, path)?;
        }
        let socket_address = address.to_socket_address()?;
        let socket = create_socket(&socket_address)?;
        socket.bind(&socket_address)?;
        socket.listen(LISTEN_BACKLOG)?;
        let address = socket.local_addr()?.as_socket().map_or_else(|| address.clone(), Address::Tcp);
        Ok(Self { socket, address })
    }

    /// Returns the bound address, with the port that the kernel chose for TCP port 0.
    pub fn get_address(&self) -> &Address {
        &self.address
    }

    /// The new socket inherits `TCP_NODELAY`.
    pub fn accept_socket(&self) -> io::Result<Socket> {
        Ok(self.socket.accept4(libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC)?.0)
    }
}

impl AsRawFd for Listener {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

/// Starts to connect. The first read or write reports a later failure.
pub fn connect_socket(address: &Address) -> io::Result<Socket> {
    let socket_address = address.to_socket_address()?;
    let socket = create_socket(&socket_address)?;
    match socket.connect(&socket_address) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

fn create_socket(address: &SockAddr) -> io::Result<Socket> {
    let socket = Socket::new(address.domain(), Type::STREAM.nonblocking(), None)?;
    if address.as_socket().is_some() {
        socket.set_tcp_nodelay(true)?;
        // Also on dialing sockets: one that takes a dead member's port as its source port would
        // otherwise block that member's restart.
        socket.set_reuse_address(true)?;
    }
    Ok(socket)
}

fn remove_stale_socket(address: &Address, path: &Path) -> io::Result<()> {
    let is_stale = fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket())
        && connect_socket(address).is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
    if is_stale { fs::remove_file(path) } else { Ok(()) }
}
