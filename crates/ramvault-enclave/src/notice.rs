//! What the other threads tell the control thread.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use ramvault_protocol::{NodeKey, Role};
use rustix::event::{EventfdFlags, eventfd};

use crate::control::EndCause;
use crate::lane::LaneMember;
use crate::population::Priority;

/// The queue needs no limit: a member causes a few notices in its life, and a lane two for each burst.
pub(crate) enum Notice {
    RoleChanged(NodeKey, Role),
    Populate(NodeKey, Priority),
    /// The member's lane has no trace of it left.
    Stopped(Box<LaneMember>, EndCause),
    Wiped(NodeKey, EndCause),
    /// A lane's burst of traffic has begun or ended.
    Burst {
        is_active: bool,
    },
}

#[derive(Clone)]
pub(crate) struct NoticeSender {
    sender: Sender<Notice>,
    signal: Arc<OwnedFd>,
}

pub(crate) struct NoticeReceiver {
    receiver: Receiver<Notice>,
    signal: Arc<OwnedFd>,
}

pub(crate) fn create_notice_channel() -> io::Result<(NoticeSender, NoticeReceiver)> {
    let signal = Arc::new(eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?);
    let (sender, receiver) = channel();
    Ok((NoticeSender { sender, signal: Arc::clone(&signal) }, NoticeReceiver { receiver, signal }))
}

impl NoticeSender {
    pub(crate) fn send_notice(&self, notice: Notice) {
        // Both fail only while the process exits.
        let _ = self.sender.send(notice);
        let _ = rustix::io::write(&self.signal, &1u64.to_ne_bytes());
    }
}

impl NoticeReceiver {
    pub(crate) fn take_notices(&self) -> Vec<Notice> {
        let _ = rustix::io::read(&self.signal, &mut [0; 8]);
        self.receiver.try_iter().collect()
    }
}

/// Readable while a notice waits.
impl AsFd for NoticeReceiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.signal.as_fd()
    }
}
