//! The sending half of a control connection. The assignments of a shared enclave exceed the socket's buffer.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::os::unix::net::UnixStream;

use ramvault_enclave::control::{MAX_MEMBERS, Request};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, send, sendmsg};

use super::member::MemberIndex;

/// After an adoption, each member gets the address of each of its peers.
const MAX_PENDING_REQUESTS: usize = 32 * MAX_MEMBERS;
const MAX_UNSENT_BYTES: usize = 8 << 20;
const FLAGS: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);

/// What the response to a request means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RequestKind {
    /// An enclave that refuses one holds no shards, and is killed.
    Boot,
    /// The `WatchMembers` of a shared enclave.
    FirstList,
    /// A later `ListMembers` of a shared enclave.
    List,
    /// The `ListMembers` of a dedicated enclave, which release 0.3.0 refuses.
    EnclaveKey,
    ListenAtPrimary,
    CloseSpare,
    Exit,
    /// The request for a member's key, or its assignment. A member that refuses one holds no shards, and is ended.
    MemberStart(MemberIndex),
    Status(MemberIndex),
    Limit(MemberIndex),
    MinRelease(MemberIndex),
    Other,
}

#[derive(Default)]
pub(super) struct Connection {
    /// In the order of their responses.
    pending_requests: VecDeque<RequestKind>,
    /// The enclave answers what the socket's buffer holds, so each response is followed by a `flush`.
    unsent_bytes: VecDeque<u8>,
}

fn encode_line(request: &Request) -> Vec<u8> {
    let mut line = serde_json::to_vec(request).expect("a request has no map with non-string keys");
    line.push(b'\n');
    line
}

impl Connection {
    /// Sends `descriptor` with a short `request`, which the empty buffer takes whole.
    pub fn send_first_request(&mut self, socket: &UnixStream, request: &Request, descriptor: BorrowedFd) {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut ancillary, descriptors) = (SendAncillaryBuffer::new(&mut space), [descriptor]);
        ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
        if sendmsg(socket, &[IoSlice::new(&encode_line(request))], &mut ancillary, FLAGS).is_ok() {
            self.pending_requests.push_back(RequestKind::Other);
        }
    }

    /// Returns false if the queue is full.
    pub fn send_request(&mut self, socket: &UnixStream, kind: RequestKind, request: &Request) -> bool {
        if self.pending_requests.len() >= MAX_PENDING_REQUESTS || self.unsent_bytes.len() >= MAX_UNSENT_BYTES
        {
            return false;
        }
        self.pending_requests.push_back(kind);
        self.unsent_bytes.extend(encode_line(request));
        self.flush(socket);
        true
    }

    pub fn flush(&mut self, socket: &UnixStream) {
        while !self.unsent_bytes.is_empty()
            && let Ok(byte_count @ 1..) = send(socket, self.unsent_bytes.as_slices().0, FLAGS)
        {
            self.unsent_bytes.drain(..byte_count);
        }
        if self.unsent_bytes.is_empty() {
            self.unsent_bytes = VecDeque::new();
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.unsent_bytes.is_empty()
    }

    /// Returns the kind of the request that the next response answers.
    pub fn pop_request(&mut self) -> RequestKind {
        self.pending_requests.pop_front().unwrap_or(RequestKind::Other)
    }

    pub fn count_pending_requests(&self) -> usize {
        self.pending_requests.len()
    }

    pub fn count_pending(&self, kind: RequestKind) -> usize {
        self.pending_requests.iter().filter(|&&other| other == kind).count()
    }

    /// Returns whether a request is unanswered behind which the enclave obeys `Abort`.
    pub fn has_pending_probe(&self) -> bool {
        self.pending_requests.iter().any(|kind| matches!(kind, RequestKind::Status(_) | RequestKind::List))
    }
}
