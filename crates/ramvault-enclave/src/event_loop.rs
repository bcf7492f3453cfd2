//! The enclave's only thread: waits for sockets and timers, and serves the host's requests.

use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Registry};
use ramvault_channel::BootKey;
use ramvault_protocol::{DomainId, NodeKey, Timestamp};
use ramvault_transport::{Address, Listener};

use crate::control::server::{CONTROL_TOKEN, ControlServer, ControlState};
use crate::control::{Assignment, MAX_BATCH_REQUESTS, MemberRequest, Request, RequestError, Response};
use crate::service::{PreparedMember, Service};

const MAX_EVENTS: usize = 64;
/// About twice the depth at which an iteration leaves fragments of shards.
const STACK_WIPE_BYTES: usize = 64 * 1024;

struct Enclave {
    key: NodeKey,
    /// Moves into `service` at the assignment, like `listener`.
    boot_key: Option<BootKey>,
    listener: Option<Listener>,
    service: Option<Service>,
    registry: Arc<Registry>,
    wakeup_count: u64,
    /// That of the last `Supervise`.
    domain: Option<DomainId>,
}

/// Runs an enclave until its member leaves or is replaced, or no host can control it any longer.
pub fn run_enclave(control_socket: UnixStream) -> io::Result<()> {
    crate::memory::configure_heap();
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(MAX_EVENTS));
    let registry = Arc::new(poll.registry().try_clone()?);
    let mut control = ControlServer::new(control_socket, &registry)?;
    let boot_key = BootKey::generate();
    let key = boot_key.get_public_key();
    let mut enclave = Enclave {
        key,
        boot_key: Some(boot_key),
        listener: None,
        service: None,
        registry,
        wakeup_count: 0,
        domain: None,
    };
    let mut control_state = ControlState::Ready;
    let origin = Instant::now();
    loop {
        let now = origin.elapsed();
        let is_polling = enclave.service.as_ref().is_some_and(|service| service.scheduling.is_polling(now));
        let timeout = match &enclave.service {
            _ if is_polling || control_state == ControlState::Ready => Some(Duration::ZERO),
            service => {
                service.as_ref().and_then(Service::get_deadline).map(|deadline| deadline.saturating_sub(now))
            }
        };
        match poll.poll(&mut events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            result => result?,
        }
        enclave.wakeup_count += u64::from(timeout != Some(Duration::ZERO));
        for event in &events {
            match &mut enclave.service {
                Some(service) if event.token() != CONTROL_TOKEN => service.transport.handle_event(event),
                _ => control_state = ControlState::Ready,
            }
        }

        let now = origin.elapsed();
        // After a pause, an iteration could ask to join ahead of an `Abort`, which `events` may not show yet.
        if enclave.service.as_ref().is_some_and(Service::may_join) {
            control_state = enclave.serve_batch(&mut control, poll.registry(), now);
        }
        if let Some(service) = enclave.service.as_mut().filter(|_| control_state != ControlState::Closed) {
            service.run_iteration(now);
        }
        if let Some(service) = enclave.service.take_if(|service| service.is_retired()) {
            service.shut_down();
            return Ok(());
        }
        if matches!(control_state, ControlState::Ready | ControlState::Retrying) {
            control_state = enclave.serve_batch(&mut control, poll.registry(), now);
        }
        if control_state == ControlState::Closed {
            tracing::debug!("exiting: the control socket closed, or the host sent Abort");
            return Ok(());
        }
        zeroize::zeroize_stack::<STACK_WIPE_BYTES>();
        // Also after a message: the same round has probably reached the next member on this CPU.
        if let Some(service) = enclave.service.as_mut().filter(|_| is_polling) {
            service.scheduling.yield_cpu(now);
        }
    }
}

impl Enclave {
    /// Serves the queued requests without running the member, so that it cannot join ahead of a queued `Abort`.
    // Its frame must be below that of the caller, which wipes it.
    #[inline(never)]
    fn serve_batch(
        &mut self,
        control: &mut ControlServer,
        registry: &Registry,
        now: Timestamp,
    ) -> ControlState {
        let is_assigned = self.service.is_some();
        let (mut has_status_request, mut is_aborted) = (false, false);
        // A request takes one step, and at most one more to read it.
        for _ in 0..2 * MAX_BATCH_REQUESTS {
            let state = control.serve_request(registry, is_assigned, |request| {
                has_status_request |= matches!(request, Request::ForBootMember(MemberRequest::GetStatus));
                is_aborted |= has_status_request && matches!(request, Request::Abort);
                self.handle_request(now, request)
            });
            if is_aborted {
                return ControlState::Closed;
            }
            if state != ControlState::Ready
                || !is_assigned
                || self.service.as_ref().is_some_and(Service::is_retired)
            {
                return state;
            }
        }
        ControlState::Ready
    }

    fn handle_request(&mut self, now: Timestamp, request: Request) -> Result<Response, RequestError> {
        match (request, &mut self.service) {
            (Request::Supervise { domain, .. }, service) => {
                self.domain = domain;
                if let Some(service) = service {
                    service.set_domain(now, domain);
                }
                Ok(Response::Done)
            }
            (Request::Abort, _) => Ok(Response::Done),
            (Request::GetBootKey, _) => Ok(Response::BootKey(self.key)),
            (Request::Listen(address), None) => self.bind_listener(address),
            (Request::ForBootMember(request), _) => self.handle_member_request(now, request),
            (request, _) => Err(RequestError::Malformed { cause: format!("{request:?} is not supported") }),
        }
    }

    fn handle_member_request(
        &mut self,
        now: Timestamp,
        request: MemberRequest,
    ) -> Result<Response, RequestError> {
        match (request, &mut self.service) {
            (MemberRequest::Assign(assignment), None) => self.start_service(now, *assignment),
            (MemberRequest::Assign(_), Some(service)) => {
                Err(RequestError::AlreadyAssigned { array_id: service.array_id, slot: service.slot })
            }
            (_, None) => Err(RequestError::NotAssigned),
            (MemberRequest::GetStatus, Some(service)) => {
                Ok(Response::Status(Box::new(service.get_status(now, self.wakeup_count))))
            }
            (MemberRequest::SetAddress { slot, address }, Some(service)) => {
                service.set_address(slot, address).map(|()| Response::Done)
            }
            (MemberRequest::RaiseMinRelease(order), Some(service)) => {
                service.raise_min_release(now, &order).map(|()| Response::Done)
            }
            (MemberRequest::SurveyPeers(slots), Some(service)) => {
                service.survey_peers(now, slots);
                Ok(Response::Done)
            }
            (MemberRequest::LimitRefill { range_count }, Some(service)) => {
                service.limit_refill(now, range_count);
                Ok(Response::Status(Box::new(service.get_status(now, self.wakeup_count))))
            }
            (MemberRequest::SetDeadMembers { keys, exited_keys, prefill }, Some(service)) => {
                service.set_dead_members(now, keys, exited_keys, prefill);
                Ok(Response::Done)
            }
            (MemberRequest::Recover(order), Some(service)) => {
                service.request_recovery(now, &order).map(|()| Response::Done)
            }
            (MemberRequest::HandOver { margin }, Some(service)) => {
                service.request_handover(now, margin);
                Ok(Response::Done)
            }
            (MemberRequest::Leave { margin, companions }, Some(service)) => {
                service.request_leave(now, margin, companions);
                Ok(Response::Done)
            }
        }
    }

    fn bind_listener(&mut self, address: Address) -> Result<Response, RequestError> {
        if let Some(listener) = &self.listener {
            return Err(RequestError::AlreadyListening { address: listener.get_address().clone() });
        }
        let listener = crate::listener::bind_listener(&address)
            .map_err(|error| RequestError::CannotListen { address, cause: error.to_string() })?;
        Ok(Response::Listening(self.listener.insert(listener).get_address().clone()))
    }

    fn start_service(&mut self, now: Timestamp, assignment: Assignment) -> Result<Response, RequestError> {
        let member = PreparedMember::new(self.key, &assignment, now)?;
        let listener = self.listener.take().ok_or(RequestError::NotListening)?;
        // `Service::start` fails only if the kernel cannot register the listener. The boot key is gone
        // then, so the host must start another enclave.
        let service = self
            .boot_key
            .take()
            .ok_or_else(|| io::Error::other("an earlier assignment consumed the boot key"))
            .and_then(|boot_key| {
                Service::start(member, assignment, boot_key, listener, Arc::clone(&self.registry), now)
            });
        let service = self.service.insert(service.map_err(|error| RequestError::SystemCall {
            operation: "start the endpoint".to_owned(),
            cause: error.to_string(),
        })?);
        service.set_domain(now, self.domain);
        Ok(Response::Done)
    }
}
