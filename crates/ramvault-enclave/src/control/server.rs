//! The enclave's control connections: its standard input, and those of later host processes.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};

use mio::net::UnixListener;
use mio::{Interest, Registry, Token};

use super::connection::Connection;
use super::publication::{Publication, format_slot_fields};
use super::{EndedMember, MemberRequest, Request, RequestError, Response};

pub(crate) const CONTROL_TOKEN: Token = Token(usize::MAX);
/// Further connections are closed at once. A host needs one.
const MAX_CONNECTIONS: usize = 8;

pub(crate) struct ControlServer {
    /// Oldest first, so that an earlier host's requests precede those of its successor.
    connections: Vec<Connection>,
    listener: Option<UnixListener>,
    publication: Publication,
}

/// The result of one step of the server.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ControlState {
    /// Call again without waiting for an event.
    Ready,
    Blocked,
    /// Call again soon. No event announces a connection that could not be accepted.
    Retrying,
    /// The enclave must exit.
    Closed,
}

impl ControlServer {
    pub(crate) fn new(stream: UnixStream, registry: &Registry) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        let connection = Connection::new(mio::net::UnixStream::from_std(stream), registry)?;
        Ok(Self { connections: vec![connection], listener: None, publication: Publication::default() })
    }

    /// Handles at most one request or connection.
    pub(crate) fn serve_request(
        &mut self,
        registry: &Registry,
        has_assigned_member: bool,
        mut handle_request: impl FnMut(Request) -> Result<Response, RequestError>,
    ) -> ControlState {
        let (mut idle_state, mut has_new_member) = (ControlState::Blocked, false);
        for index in 0..self.connections.len() {
            let result = self.connections[index].exchange_line(registry, |request| match request {
                Request::Supervise { socket_name: Some(ref name), .. } => {
                    self.listener = Some(bind_listener(name, registry)?);
                    self.publication.socket_name = Some(name.clone());
                    handle_request(request)
                }
                Request::ForBootMember(MemberRequest::Assign(ref assignment))
                | Request::ForMember { request: MemberRequest::Assign(ref assignment), .. } => {
                    let (array_id, slot_fields) =
                        (assignment.genesis.compute_id(), format_slot_fields(assignment));
                    let response = self
                        .publication
                        .publish_member(array_id, &slot_fields, || handle_request(request))?;
                    has_new_member = true;
                    Ok(response)
                }
                request => handle_request(request),
            });
            match result.map_err(|error| error.kind()) {
                Ok(()) | Err(io::ErrorKind::Interrupted) => return ControlState::Ready,
                Err(io::ErrorKind::WouldBlock) => {}
                Err(
                    io::ErrorKind::UnexpectedEof | io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset,
                ) => {
                    self.connections.remove(index);
                    // A host that starts could miss an enclave that is still booting.
                    let is_needed = has_assigned_member || has_new_member || self.has_connection();
                    return if is_needed && self.listener.is_some() {
                        ControlState::Ready
                    } else {
                        ControlState::Closed
                    };
                }
                // Such as `ENOBUFS`.
                Err(_) => idle_state = ControlState::Retrying,
            }
        }
        match self.accept_connection(registry).map_err(|error| error.kind()) {
            Ok(()) => ControlState::Ready,
            Err(io::ErrorKind::WouldBlock) => idle_state,
            Err(_) => ControlState::Retrying,
        }
    }

    pub(crate) fn has_connection(&self) -> bool {
        !self.connections.is_empty()
    }

    /// Call `serve_request` next.
    pub(crate) fn announce_end(&mut self, ended: EndedMember) {
        ended.array.into_iter().for_each(|(array_id, _)| self.publication.withdraw_member(array_id));
        self.connections.iter_mut().for_each(|connection| connection.announce_end(ended));
    }

    /// An abstract socket has no permissions, so this checks the peer's user.
    fn accept_connection(&mut self, registry: &Registry) -> io::Result<()> {
        let (stream, _) = self.listener.as_ref().ok_or(io::ErrorKind::WouldBlock)?.accept()?;
        let is_same_user =
            get_peer_credentials(&stream).is_ok_and(|peer| peer.uid == rustix::process::geteuid().as_raw());
        if is_same_user && self.connections.len() < MAX_CONNECTIONS {
            self.connections.push(Connection::new(stream, registry)?);
        }
        Ok(())
    }
}

fn bind_listener(name: &str, registry: &Registry) -> Result<UnixListener, RequestError> {
    let bind_socket = || -> io::Result<UnixListener> {
        let mut listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
        registry.register(&mut listener, CONTROL_TOKEN, Interest::READABLE)?;
        Ok(listener)
    };
    bind_socket().map_err(|error| RequestError::SystemCall {
        operation: "bind the control socket".to_owned(),
        cause: error.to_string(),
    })
}

/// The `pid` is 0 if the peer is outside this PID namespace, which the type of `rustix` cannot hold.
pub fn get_peer_credentials(socket: impl AsFd) -> io::Result<libc::ucred> {
    let mut credentials = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (descriptor, mut length) = (socket.as_fd().as_raw_fd(), size_of::<libc::ucred>() as libc::socklen_t);
    // SAFETY: The call writes at most `length` bytes, and any bytes are a valid `ucred`.
    let result = unsafe {
        libc::getsockopt(
            descriptor,
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            (&raw mut credentials).cast(),
            &mut length,
        )
    };
    if result == 0 { Ok(credentials) } else { Err(io::Error::last_os_error()) }
}
