//! The control thread's loop: it serves the host's requests, accepts connections and handles the lanes' notices.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry};
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::control::join_gate::JoinGate;
use crate::control::server::{ControlServer, ControlState};
use crate::control::{MAX_BATCH_REQUESTS, MemberRequest, Request};
use crate::enclave::Enclave;
use crate::lane::LaneContext;
use crate::memory::wipe_stack;
use crate::notice::{NoticeReceiver, create_notice_channel};

const MAX_EVENTS: usize = 16;
/// See `ControlState::Retrying`.
const CONTROL_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs an enclave until its host ends it, or no host can control it any longer. The caller must then exit.
pub fn run_enclave(control_socket: UnixStream) -> io::Result<()> {
    #[cfg(target_env = "gnu")]
    crate::heap::configure_heap();
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(MAX_EVENTS));
    let mut control = ControlServer::new(control_socket, poll.registry())?;
    let (notices, notice_receiver) = create_notice_channel()?;
    let join_gate = JoinGate::new(poll.registry().try_clone()?);
    let context = Arc::new(LaneContext { origin: Instant::now(), join_gate, notices });
    let mut enclave = Box::new(Enclave::new(Arc::clone(&context))?);
    let mut state = ControlState::Ready;
    loop {
        let control_timeout = match state {
            ControlState::Ready => Some(Duration::ZERO),
            ControlState::Retrying => Some(CONTROL_RETRY_DELAY),
            ControlState::Blocked | ControlState::Closed => None,
        };
        let timeout =
            enclave.get_deadline().map(|deadline| deadline.saturating_sub(context.origin.elapsed()));
        let timeout = timeout.into_iter().chain(control_timeout).min();
        let [has_request, has_notice, has_connection] =
            wait_for_input(poll.registry(), &notice_receiver, enclave.acceptor.get_registry(), timeout)?;
        if has_request || control_timeout.is_some() {
            context.join_gate.set_serving(true);
            // An interrupted call leaves its events for the next one.
            let _ = poll.poll(&mut events, Some(Duration::ZERO));
            state = serve_batch(&mut enclave, &mut control, poll.registry());
            if state == ControlState::Closed {
                tracing::debug!("exiting: the host closed its connection, or sent Exit or Abort");
                return Ok(());
            }
            context.join_gate.set_serving(false);
        }
        if has_notice {
            notice_receiver.take_notices().into_iter().for_each(|notice| enclave.handle_notice(notice));
        }
        enclave.handle_listeners(has_connection);
        wipe_stack();
        let ended_members = enclave.take_ended_members();
        for ended in &ended_members {
            control.announce_end(*ended);
            state = ControlState::Ready;
        }
        let has_boot_member_ended = ended_members.iter().any(|ended| enclave.is_boot_member(ended.key));
        if enclave.count_assigned() == 0 && (has_boot_member_ended || !control.has_connection()) {
            tracing::info!("exiting: the last member has ended");
            return Ok(());
        }
    }
}

/// Returns which of the three is readable. It takes no event, as `JoinGate` requires.
fn wait_for_input(
    control: &Registry,
    notices: &NoticeReceiver,
    acceptor: &Registry,
    timeout: Option<Duration>,
) -> io::Result<[bool; 3]> {
    let mut sources = [
        PollFd::new(control, PollFlags::IN),
        PollFd::new(notices, PollFlags::IN),
        PollFd::new(acceptor, PollFlags::IN),
    ];
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    match rustix::event::poll(&mut sources, timeout.as_ref()) {
        Ok(_) | Err(rustix::io::Errno::INTR) => Ok(sources.map(|source| !source.revents().is_empty())),
        Err(error) => Err(error.into()),
    }
}

/// Serves the queued requests. The caller keeps the `JoinGate` closed, so that no member joins ahead of an `Abort`.
// Its frame must be below that of the caller, which wipes it.
#[inline(never)]
fn serve_batch(enclave: &mut Enclave, control: &mut ControlServer, registry: &Registry) -> ControlState {
    let (mut has_status_request, mut should_exit) = (false, false);
    // A request takes one step, and at most one more to read it.
    for _ in 0..2 * MAX_BATCH_REQUESTS {
        let state = control.serve_request(registry, enclave.count_assigned() > 0, |request| {
            has_status_request |= matches!(
                request,
                Request::ListMembers
                    | Request::ForMember { request: MemberRequest::GetStatus, .. }
                    | Request::ForBootMember(MemberRequest::GetStatus)
            );
            let is_exit =
                matches!(request, Request::Exit) || (has_status_request && matches!(request, Request::Abort));
            enclave.handle_request(request).inspect(|_| should_exit |= is_exit)
        });
        if should_exit {
            return ControlState::Closed;
        }
        if state != ControlState::Ready {
            return state;
        }
    }
    ControlState::Ready
}
