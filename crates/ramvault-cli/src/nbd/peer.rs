//! Tells whether a client is gone, even while its socket holds unread requests.

use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::UnixStream;

pub struct Peer(OwnedFd);

impl Peer {
    pub fn new(stream: &UnixStream) -> io::Result<Self> {
        stream.as_fd().try_clone_to_owned().map(Self)
    }

    /// A client that has hung up may have sent the same writes, and then newer ones, on another connection.
    pub fn has_hung_up(&self) -> bool {
        let mut descriptors = [PollFd::new(&self.0, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())).is_ok()
            && descriptors[0].revents().contains(PollFlags::HUP)
    }
}
