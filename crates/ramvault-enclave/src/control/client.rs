//! The host's end of the control socket.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;
use std::time::{Duration, Instant};

use ramvault_protocol::NodeKey;
use ramvault_transport::Address;

use super::{
    Assignment, EnclaveStatus, MAX_LINE_BYTES, MemberList, MemberRequest, Request, RequestError, Response,
};

/// Why a request has no successful response.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    #[error(transparent)]
    Refused(#[from] RequestError),
    /// A request that was sent takes effect if the enclave resumes. The client remains usable.
    #[error("the enclave did not answer before the timeout")]
    Timeout,
    #[error("the enclave has exited")]
    Closed,
    #[error("invalid response from the enclave: {0}")]
    InvalidResponse(String),
    #[error("control socket: {0}")]
    Io(io::Error),
}

impl From<io::Error> for ControlError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => Self::Timeout,
            io::ErrorKind::BrokenPipe | io::ErrorKind::ConnectionReset => Self::Closed,
            _ => Self::Io(error),
        }
    }
}

/// A blocking client with one request outstanding, so requests never pile up at a paused enclave.
/// Dropping it makes the enclave exit.
#[derive(Debug)]
pub struct ControlClient {
    reader: BufReader<UnixStream>,
    partial_line: Vec<u8>,
    is_response_pending: bool,
}

impl ControlClient {
    /// Returns a client, and the standard input for the enclave process.
    pub fn create_pair() -> io::Result<(Self, Stdio)> {
        let (host_end, enclave_end) = UnixStream::pair()?;
        Ok((Self::new(host_end), OwnedFd::from(enclave_end).into()))
    }

    /// Wraps the host's end of a control socket.
    pub fn new(stream: UnixStream) -> Self {
        Self { reader: BufReader::new(stream), partial_line: Vec::new(), is_response_pending: false }
    }

    /// Sends a request and waits for its response.
    pub fn call(&mut self, request: &Request, timeout: Duration) -> Result<Response, ControlError> {
        let deadline = Instant::now() + timeout;
        self.send_request(request, deadline)?;
        self.receive_response(deadline)
    }

    /// The first half of [`call`](Self::call), for asking many enclaves at once. If an earlier request
    /// timed out, this first waits until `deadline` for that response, and discards it.
    pub fn send_request(&mut self, request: &Request, deadline: Instant) -> Result<(), ControlError> {
        if self.is_response_pending {
            self.read_response(deadline)?.ok();
        }
        let mut line = serde_json::to_vec(request).map_err(io::Error::from)?;
        line.push(b'\n');
        // The socket's buffer is empty and larger than a valid request, so this does not block.
        self.reader.get_ref().write_all(&line)?;
        self.is_response_pending = true;
        Ok(())
    }

    /// The second half of [`call`](Self::call). It returns a waiting response even after `deadline`.
    pub fn receive_response(&mut self, deadline: Instant) -> Result<Response, ControlError> {
        match self.read_response(deadline)? {
            Ok(Response::Refused(error)) => Err(error.into()),
            Ok(response) => Ok(response),
            Err(error) => Err(ControlError::InvalidResponse(error.to_string())),
        }
    }

    /// Skips each [`Response::MemberEnded`].
    fn read_response(&mut self, deadline: Instant) -> Result<serde_json::Result<Response>, ControlError> {
        loop {
            let response = serde_json::from_slice(&self.read_line(deadline)?);
            if !matches!(response, Ok(Response::MemberEnded(_))) {
                self.is_response_pending = false;
                return Ok(response);
            }
        }
    }

    fn read_line(&mut self, deadline: Instant) -> Result<Vec<u8>, ControlError> {
        let timeout = deadline.saturating_duration_since(Instant::now());
        let stream = self.reader.get_ref();
        // A socket timeout lasts at least one timer tick, which would add up over many paused enclaves.
        stream.set_nonblocking(timeout.is_zero())?;
        stream.set_read_timeout(Some(timeout).filter(|timeout| !timeout.is_zero()))?;
        let limit = MAX_LINE_BYTES - self.partial_line.len();
        (&mut self.reader).take(limit as u64).read_until(b'\n', &mut self.partial_line)?;
        if self.partial_line.ends_with(b"\n") {
            Ok(std::mem::take(&mut self.partial_line))
        } else if self.partial_line.len() == MAX_LINE_BYTES {
            Err(ControlError::InvalidResponse(format!("line exceeds {MAX_LINE_BYTES} bytes")))
        } else {
            Err(ControlError::Closed)
        }
    }

    /// Sends [`Request::GetBootKey`].
    pub fn get_boot_key(&mut self, timeout: Duration) -> Result<NodeKey, ControlError> {
        match self.call(&Request::GetBootKey, timeout)? {
            Response::BootKey(key) => Ok(key),
            response => Err(reject_response(&response)),
        }
    }

    /// Sends [`Request::Listen`] and returns the bound address.
    pub fn listen(&mut self, address: Address, timeout: Duration) -> Result<Address, ControlError> {
        match self.call(&Request::Listen(address), timeout)? {
            Response::Listening(address) => Ok(address),
            response => Err(reject_response(&response)),
        }
    }

    /// Sends [`Request::ListMembers`].
    pub fn list_members(&mut self, timeout: Duration) -> Result<MemberList, ControlError> {
        match self.call(&Request::ListMembers, timeout)? {
            Response::Members(list) => Ok(list),
            response => Err(reject_response(&response)),
        }
    }

    /// Sends [`Request::CreateMember`].
    pub fn create_member(&mut self, timeout: Duration) -> Result<NodeKey, ControlError> {
        match self.call(&Request::CreateMember, timeout)? {
            Response::MemberKey(key) => Ok(key),
            response => Err(reject_response(&response)),
        }
    }

    /// Sends [`Request::ForMember`].
    pub fn call_member(
        &mut self,
        key: NodeKey,
        request: MemberRequest,
        timeout: Duration,
    ) -> Result<Response, ControlError> {
        self.call(&Request::ForMember { key, request }, timeout)
    }

    /// Sends [`MemberRequest::GetStatus`] to the member `key`.
    pub fn get_member_status(
        &mut self,
        key: NodeKey,
        timeout: Duration,
    ) -> Result<EnclaveStatus, ControlError> {
        extract_status(self.call_member(key, MemberRequest::GetStatus, timeout)?)
    }

    /// Sends [`MemberRequest::Assign`] to the boot member.
    pub fn assign(&mut self, assignment: Assignment, timeout: Duration) -> Result<(), ControlError> {
        self.call(&MemberRequest::Assign(Box::new(assignment)).into(), timeout).map(drop)
    }

    /// Sends [`MemberRequest::GetStatus`] to the boot member.
    pub fn get_status(&mut self, timeout: Duration) -> Result<EnclaveStatus, ControlError> {
        extract_status(self.call(&MemberRequest::GetStatus.into(), timeout)?)
    }
}

fn extract_status(response: Response) -> Result<EnclaveStatus, ControlError> {
    match response {
        Response::Status(status) => Ok(*status),
        response => Err(reject_response(&response)),
    }
}

fn reject_response(response: &Response) -> ControlError {
    ControlError::InvalidResponse(format!("{response:?} does not match the request"))
}
