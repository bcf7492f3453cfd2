//! The enclave's control connections: its standard input, and those of later host processes.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};

use mio::net::UnixListener;
use mio::{Interest, Registry, Token};
use ramvault_protocol::ArrayId;

use super::connection::Connection;
use super::{EndedMember, MemberRequest, Request, RequestError, Response};

pub(crate) const CONTROL_TOKEN: Token = Token(usize::MAX);
/// Further connections are closed at once. A host needs one.
const MAX_CONNECTIONS: usize = 8;

pub(crate) struct ControlServer {
    /// Oldest first, so that an earlier host's requests precede those of its successor.
    connections: Vec<Connection>,
    listener: Option<UnixListener>,
    /// One for each assigned member. They accept nothing. See [`create_array_socket_prefix`].
    array_listeners: Vec<(ArrayId, Option<UnixListener>)>,
    /// Absent while `array_listeners` may lack a member that runs. See [`create_count_socket_name`].
    count_listener: Option<UnixListener>,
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
        Ok(Self {
            connections: vec![connection],
            listener: None,
            array_listeners: Vec::new(),
            count_listener: None,
        })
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
            let mut is_count_outdated = false;
            let result = self.connections[index].exchange_line(registry, |request| match request {
                Request::Supervise { socket_name: Some(ref name), .. } => {
                    self.listener = Some(bind_listener(name, registry)?);
                    handle_request(request)
                }
                Request::ForBootMember(MemberRequest::Assign(ref assignment))
                | Request::ForMember { request: MemberRequest::Assign(ref assignment), .. } => {
                    let array_id = assignment.genesis.compute_id();
                    let index_field =
                        assignment.array_index.map(|index| format!("{index}/")).unwrap_or_default();
                    let slot_fields = format!("{index_field}{}", assignment.slot);
                    (self.count_listener, is_count_outdated) = (None, true);
                    let response = handle_request(request)?;
                    has_new_member = true;
                    // Without it, a later host only cannot replace this enclave while it hangs.
                    let listener = self
                        .listener
                        .as_ref()
                        .and_then(|listener| publish_array(listener, array_id, &slot_fields));
                    self.array_listeners.push((array_id, listener));
                    Ok(response)
                }
                request => handle_request(request),
            });
            if is_count_outdated {
                self.publish_count();
            }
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
        self.count_listener = None;
        self.array_listeners.retain(|(array_id, _)| ended.array.is_none_or(|(other, _)| other != *array_id));
        self.publish_count();
        self.connections.iter_mut().for_each(|connection| connection.announce_end(ended));
    }

    fn publish_count(&mut self) {
        let create_name =
            |socket_name: &str| create_count_socket_name(socket_name, self.array_listeners.len());
        self.count_listener = self.listener.as_ref().and_then(|listener| publish_name(listener, create_name));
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

/// For each assigned member, an enclave listens at this abstract name followed by `[ARRAY_INDEX/]SLOT/ARRAY_ID`, so
/// that a host can identify it while it hangs. Release 0.3.0 has only `ARRAY_ID`.
/// `socket_name` is that of its control socket, whose last field is random.
pub fn create_array_socket_prefix(socket_name: &str) -> String {
    format!("ramvault-array/{}/", socket_name.rsplit('/').next().unwrap_or_default())
}

/// An enclave listens at this abstract name while it has `member_count` assigned members. A host that has found as
/// many by their sockets knows all.
pub fn create_count_socket_name(socket_name: &str, member_count: usize) -> String {
    format!("{}count-{member_count}", create_array_socket_prefix(socket_name))
}

fn publish_array(listener: &UnixListener, array_id: ArrayId, slot_fields: &str) -> Option<UnixListener> {
    let digits = String::from_iter(array_id.0.map(|byte| format!("{byte:02x}")));
    publish_name(listener, |socket_name| {
        format!("{}{slot_fields}/{digits}", create_array_socket_prefix(socket_name))
    })
}

/// `create_name` gets the name of the control socket `listener`.
fn publish_name(listener: &UnixListener, create_name: impl FnOnce(&str) -> String) -> Option<UnixListener> {
    let name = create_name(str::from_utf8(listener.local_addr().ok()?.as_abstract_name()?).ok()?);
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(name).ok()?).ok()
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
