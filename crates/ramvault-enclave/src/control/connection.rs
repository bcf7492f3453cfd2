//! The enclave's end of one control connection. It never blocks, whatever the host sends or fails to read.

use std::io::{self, IoSliceMut, Write};
use std::mem::MaybeUninit;

use mio::net::UnixStream;
use mio::{Interest, Registry};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

use super::server::CONTROL_TOKEN;
use super::{EndedMember, MAX_LINE_BYTES, Request, RequestError, Response};

/// Several times the announcements of `MAX_MEMBERS` ends.
const MAX_UNREAD_BYTES: usize = 1 << 20;

pub(super) struct Connection {
    stream: UnixStream,
    input: Vec<u8>,
    /// The current line exceeded `MAX_LINE_BYTES`, and its start has been discarded.
    is_line_oversized: bool,
    output: Vec<u8>,
    /// The host has sent `WatchMembers`.
    is_watching: bool,
}

impl Connection {
    /// `stream` must be non-blocking.
    pub(super) fn new(mut stream: UnixStream, registry: &Registry) -> io::Result<Self> {
        registry.register(&mut stream, CONTROL_TOKEN, Interest::READABLE)?;
        Ok(Self {
            stream,
            input: Vec::new(),
            is_line_oversized: false,
            output: Vec::new(),
            is_watching: false,
        })
    }

    /// Handles at most one request.
    pub(super) fn exchange_line(
        &mut self,
        registry: &Registry,
        handle_request: impl FnOnce(Request) -> Result<Response, RequestError>,
    ) -> io::Result<()> {
        if !self.output.is_empty() {
            self.flush_output(registry)?;
            registry.reregister(&mut self.stream, CONTROL_TOKEN, Interest::READABLE)?;
        }
        let Some(length) = self.input.iter().position(|byte| *byte == b'\n') else {
            return self.read_input();
        };
        let line: Vec<u8> = self.input.drain(..=length).collect();
        self.input.shrink_to(0);
        let request = if std::mem::take(&mut self.is_line_oversized) || line.len() > MAX_LINE_BYTES {
            Err(format!("the line exceeds {MAX_LINE_BYTES} bytes"))
        } else {
            serde_json::from_slice(&line).map_err(|error| error.to_string().chars().take(512).collect())
        };
        self.is_watching |= matches!(request, Ok(Request::WatchMembers));
        let result = request.map_err(|cause| RequestError::Malformed { cause }).and_then(handle_request);
        self.queue_response(&result.unwrap_or_else(Response::Refused));
        self.flush_output(registry)
    }

    /// The next `exchange_line` writes it. A host that reads nothing loses its connection, and no announcement.
    pub(super) fn announce_end(&mut self, ended: EndedMember) {
        if self.output.len() > MAX_UNREAD_BYTES {
            let _ = self.stream.shutdown(std::net::Shutdown::Both);
        } else if self.is_watching {
            self.queue_response(&Response::MemberEnded(ended));
        }
    }

    fn queue_response(&mut self, response: &Response) {
        serde_json::to_writer(&mut self.output, response).expect("a response is serializable");
        self.output.push(b'\n');
    }

    fn flush_output(&mut self, registry: &Registry) -> io::Result<()> {
        let result = self.write_output();
        if result.is_err() {
            registry.reregister(&mut self.stream, CONTROL_TOKEN, Interest::READABLE | Interest::WRITABLE)?;
        }
        result
    }

    fn read_input(&mut self) -> io::Result<()> {
        if self.input.len() > MAX_LINE_BYTES {
            (self.input, self.is_line_oversized) = (Vec::new(), true);
        }
        let mut buffer = [0; 8192];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let slices = &mut [IoSliceMut::new(&mut buffer)];
        let read_bytes = recvmsg(&self.stream, slices, &mut ancillary, RecvFlags::empty())?.bytes;
        if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = ancillary.drain().next()
            && let Some(log) = descriptors.next()
        {
            // A failure only loses the log.
            rustix::stdio::dup2_stderr(log).ok();
        }
        self.input.extend_from_slice(&buffer[..read_bytes]);
        if read_bytes == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
    }

    fn write_output(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            let written_bytes = self.stream.write(&self.output)?;
            self.output.drain(..written_bytes);
        }
        Ok(())
    }
}
