//! One enclave process, from its start or adoption to its exit.
//!
//! Requests are written without blocking and the monitor thread reads the responses, so a paused enclave
//! delays nobody and finds its requests waiting when it resumes.

mod abort;
mod output;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::{Condvar, Mutex};
use ramvault_channel::{Evidence, MinReleaseOrder, ReleaseCertificate};
use ramvault_enclave::control::{Assignment, EnclaveStatus, MemberRequest, Request};
use ramvault_protocol::{ArrayId, DomainId, NodeKey, PrefillKind, RecoverOrder, Role, Slot, SlotSet};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};

use super::dead_members::DeadMembers;
use super::discovery::{EnclaveLabel, FoundEnclave};
use super::leave_rule::create_cancellation;
use super::line_reader::LineReader;
use super::process::Process;
use super::repair_budget::RefillProgress;
use crate::ArrayLayout;
use crate::standby::FillProgress;

/// Covers the time from a request to leave to the exit.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);
/// A changed limit must be able to follow an unanswered renewal.
const MAX_PENDING_LIMITS: usize = 4;

/// A running or exited enclave. It is never restarted: a slot gets a new one.
pub struct Enclave {
    pub(super) label: EnclaveLabel,
    /// Where a later host finds it. Absent if it exits with this process.
    pub(super) socket_name: Option<String>,
    pub(super) process: Process,
    pub(super) socket: UnixStream,
    /// The read end of its standard error.
    pub(super) log: OwnedFd,
    listen_address: SocketAddr,
    pub(super) started_at: Instant,
    state: Mutex<State>,
    state_changed: Condvar,
}

/// What the response to a request means.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    /// Up to the assignment. An enclave that refuses one holds no shards, and is killed.
    Boot,
    Status,
    Limit,
    Other,
}

#[derive(Default)]
struct State {
    /// Absent for an adopted enclave.
    certificate: Option<ReleaseCertificate>,
    attestation: Option<(NodeKey, Evidence)>,
    array: Option<Arc<ArrayLayout>>,
    is_assignment_sent: bool,
    /// See [`Assignment::dead_members`].
    dead_members: Option<DeadMembers>,
    is_adopted: bool,
    /// The last `LimitRefill`.
    refill_limit: Option<u32>,
    /// That of its assignment, or what an adopted enclave or an earlier host process has published.
    published_array_id: Option<ArrayId>,
    /// When the unanswered `GetStatus` was sent.
    status_requested_at: Option<Instant>,
    /// When the monitor thread last read from the control socket.
    last_read_time: Option<Instant>,
    /// Set by `check_responsiveness`, until the next status.
    is_unresponsive: bool,
    /// By slot, the addresses that the enclave has been told.
    sent_addresses: Vec<Option<SocketAddr>>,
    /// In the order of their responses. The socket's buffer bounds their number.
    pending_requests: VecDeque<RequestKind>,
    is_founder: bool,
    /// Whether this host process started it beside an incumbent.
    is_successor: bool,
    leave_request: Option<MemberRequest>,
    /// Why the enclave could not start serving.
    refusal: Option<String>,
    status: Option<(Instant, Box<EnclaveStatus>)>,
    /// How the process ended.
    exit_cause: Option<String>,
    response_reader: LineReader,
    log_reader: LineReader,
}

impl Enclave {
    pub(super) fn new(
        label: EnclaveLabel,
        listen_address: SocketAddr,
        socket_name: Option<String>,
        process: Process,
        (socket, log): (UnixStream, OwnedFd),
    ) -> Self {
        Self {
            label,
            socket_name,
            process,
            socket,
            log,
            listen_address,
            started_at: Instant::now(),
            state: Mutex::default(),
            state_changed: Condvar::new(),
        }
    }

    /// Sends the first requests to a new process.
    pub(super) fn boot(
        &self,
        certificate: &ReleaseCertificate,
        is_successor: bool,
        domain: Option<DomainId>,
    ) {
        let mut state = self.state.lock();
        (state.certificate, state.is_successor) = (Some(certificate.clone()), is_successor);
        // A successor dials all its peers, so nobody needs its first port.
        let port = if is_successor { 0 } else { self.listen_address.port() };
        let requests = [
            Request::Supervise { socket_name: self.socket_name.clone(), domain },
            Request::Listen(SocketAddr::new(self.listen_address.ip(), port).into()),
            Request::GetBootKey,
        ];
        if !requests.iter().all(|request| self.send_request(&mut state, RequestKind::Boot, request, &[])) {
            self.process.send_kill_signal();
        }
    }

    /// Takes over an enclave of an earlier host process. It has an array, because one without exits with its host.
    pub(super) fn adopt(
        found: FoundEnclave,
        published_array_id: Option<ArrayId>,
        ip: IpAddr,
        domain: Option<DomainId>,
    ) -> io::Result<Self> {
        let FoundEnclave { socket_name, label, process, socket, .. } = found;
        let (log, enclave_log) = io::pipe()?;
        let address = SocketAddr::new(ip, label.port);
        let enclave = Self::new(label, address, Some(socket_name), process, (socket, log.into()));
        let mut state = enclave.state.lock();
        (state.is_assignment_sent, state.is_adopted) = (true, true);
        state.published_array_id = published_array_id;
        let request = Request::Supervise { socket_name: None, domain };
        enclave.send_request(&mut state, RequestKind::Other, &request, &[enclave_log.as_fd()]);
        enclave.send_status_request(&mut state);
        drop(state);
        Ok(enclave)
    }

    pub fn pid(&self) -> u32 {
        self.process.pid
    }

    pub fn listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    pub fn has_exited(&self) -> bool {
        self.state.lock().exit_cause.is_some()
    }

    /// Returns why the enclave refused to listen or to take its assignment. It has then been killed.
    pub fn get_refusal(&self) -> Option<String> {
        self.state.lock().refusal.clone()
    }

    /// Returns `None` if the enclave has no array, has exited, or does not answer within `timeout`.
    pub fn get_status(&self, timeout: Duration) -> Option<EnclaveStatus> {
        let start = Instant::now();
        self.wait_for_status(start, start + timeout)
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub fn kill(&self) {
        self.process.send_kill_signal();
        self.state_changed.wait_while(&mut self.state.lock(), |state| state.exit_cause.is_none());
    }

    /// Returns whether the enclave was killed. One that was never sent an assignment holds no shards.
    pub(super) fn kill_if_unassigned(&self) -> bool {
        let mut state = self.state.lock();
        if !state.is_assignment_sent {
            // Without a certificate it cannot be assigned before the signal arrives.
            (state.certificate, state.attestation) = (None, None);
            self.process.send_kill_signal();
        }
        !state.is_assignment_sent
    }

    /// Kills an enclave that has not reported its key after `timeout`. It holds no shards.
    pub(super) fn check_responsiveness(&self, timeout: Duration) {
        let mut state = self.state.lock();
        let delay = state.status_requested_at.map(|time| time.elapsed());
        state.is_unresponsive = delay >= Some(timeout);
        // Without a certificate it cannot be assigned before the signal arrives.
        if self.get_uptime() >= timeout && state.certificate.take().is_some() {
            state.refusal.get_or_insert_with(|| format!("it did not report a boot key within {timeout:?}"));
            self.process.send_kill_signal();
        }
    }

    pub(super) fn has_overdue_status(&self, timeout: Duration) -> bool {
        self.state.lock().status_requested_at.is_some_and(|time| time.elapsed() >= timeout)
    }

    pub(super) fn is_unresponsive(&self) -> bool {
        self.state.lock().is_unresponsive
    }

    /// Returns whether a status request from before the start of `successor` is still unanswered.
    pub(super) fn was_silent_before(&self, successor: &Self) -> bool {
        successor.is_successor()
            && self.state.lock().status_requested_at.is_some_and(|time| time < successor.started_at)
    }

    pub(super) fn is_adopted(&self) -> bool {
        self.state.lock().is_adopted
    }

    pub(super) fn has_recent_status(&self, max_age: Duration) -> bool {
        self.state.lock().status.as_ref().is_some_and(|(received_at, _)| received_at.elapsed() < max_age)
    }

    pub(super) fn is_successor(&self) -> bool {
        self.state.lock().is_successor
    }

    pub(super) fn may_hold_shards(&self) -> bool {
        self.state.lock().is_assignment_sent
    }

    /// Returns the array that its last status or its assignment named, or that was published before its adoption.
    pub(super) fn get_array_id(&self) -> Option<ArrayId> {
        self.read_last_status(|status| status.array_id).or_else(|| self.state.lock().published_array_id)
    }

    /// Returns the occupancy that its last status showed, if that record listed it.
    pub(super) fn get_join_segment(&self) -> Option<u64> {
        self.read_last_status(|status| {
            let occupancy = status.member.record.slots.get(status.slot.index())?;
            (occupancy.member?.key == status.key).then_some(occupancy.join_segment.0)
        })?
    }

    pub(super) fn get_key(&self) -> Option<NodeKey> {
        let attested_key = self.state.lock().attestation.as_ref().map(|(key, _)| *key);
        attested_key.or_else(|| self.read_last_status(|status| status.key))
    }

    pub(super) fn read_last_status<T>(&self, read: impl FnOnce(&EnclaveStatus) -> T) -> Option<T> {
        self.state.lock().status.as_ref().map(|(_, status)| read(status))
    }

    pub(super) fn get_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// False only if a recent status shows a voter without a signer. A signer may not have dialed a joiner yet.
    pub(super) fn may_have_signer(&self) -> bool {
        let state = self.state.lock();
        let status = state.status.as_ref().filter(|(received_at, _)| received_at.elapsed() < MAX_STATUS_AGE);
        status.is_none_or(|(_, status)| status.member.role != Role::Voter || status.is_owner_connected)
    }

    /// Assigns the enclave as soon as it has booted. A later call sends the addresses and `dead_members` that it lacks.
    /// Only a fault test omits `dead_members`, for a clone that replaces any silent member.
    pub(super) fn set_array(&self, array: &Arc<ArrayLayout>, dead_members: Option<&DeadMembers>) {
        let mut state = self.state.lock();
        state.array = Some(array.clone());
        let dead_members = dead_members.cloned();
        if !state.is_assignment_sent {
            state.dead_members = dead_members;
            return self.send_assignment(&mut state);
        }
        let may_join = state.status.as_ref().is_none_or(|(_, status)| status.member.role != Role::Voter);
        if let Some(members) =
            dead_members.filter(|members| may_join && state.dead_members.as_ref() != Some(members))
        {
            let DeadMembers { keys, exited_keys } = members.clone();
            let request =
                MemberRequest::SetDeadMembers { keys, exited_keys, prefill: self.get_prefill_kind(array) };
            state.dead_members =
                self.send_request(&mut state, RequestKind::Other, &request, &[]).then_some(members);
        }
        state.sent_addresses.resize(array.members.len(), None);
        for (index, member) in array.members.iter().enumerate() {
            if state.sent_addresses[index] != Some(member.address) {
                let request = MemberRequest::SetAddress {
                    slot: Slot(index as u8),
                    address: self.get_dial_address(array, index).into(),
                };
                let is_sent = self.send_request(&mut state, RequestKind::Other, &request, &[]);
                state.sent_addresses[index] = is_sent.then_some(member.address);
            }
        }
    }

    pub(super) fn set_domain(&self, domain: DomainId) {
        let request = Request::Supervise { socket_name: None, domain: Some(domain) };
        self.send_request(&mut self.state.lock(), RequestKind::Other, &request, &[]);
    }

    /// The log shows a refusal.
    pub fn request_recovery(&self, order: &RecoverOrder) {
        self.send_request(
            &mut self.state.lock(),
            RequestKind::Other,
            &MemberRequest::Recover(order.clone()),
            &[],
        );
    }

    /// Makes the enclave exit, unless it votes by then.
    pub(super) fn cancel_candidacy(&self) {
        self.send_request(&mut self.state.lock(), RequestKind::Other, &create_cancellation(), &[]);
    }

    /// Returns `None` unless the enclave may need a refill, and takes a limit for it.
    pub(super) fn get_refill_progress(&self) -> Option<RefillProgress> {
        let state = self.state.lock();
        let progress = match &state.status {
            Some((_, status)) => RefillProgress::from_status(status),
            None => Some(RefillProgress::default()),
        };
        progress.filter(|_| !state.is_founder)
    }

    /// Returns `None` without a status, and once the enclave has every range.
    pub(super) fn get_fill_progress(&self) -> Option<FillProgress> {
        let state = self.state.lock();
        let member = &state.status.as_ref()?.1.member;
        let (range_count, is_waiting) = (member.refilled_range_count, state.refill_limit == Some(0));
        (range_count < member.range_count).then_some(FillProgress { range_count, is_waiting })
    }

    /// Also requests the status. A paused enclave collects at most `MAX_PENDING_LIMITS` of these.
    pub(super) fn limit_refill(&self, range_count: u32) {
        let mut state = self.state.lock();
        let pending_count = state.pending_requests.iter().filter(|&&kind| kind == RequestKind::Limit).count();
        state.refill_limit = Some(range_count);
        if state.is_assignment_sent && pending_count < MAX_PENDING_LIMITS {
            self.send_request(
                &mut state,
                RequestKind::Limit,
                &MemberRequest::LimitRefill { range_count },
                &[],
            );
        }
    }

    pub(super) fn raise_min_release(&self, order: &MinReleaseOrder) {
        let request = MemberRequest::RaiseMinRelease(order.clone());
        self.send_request(&mut self.state.lock(), RequestKind::Other, &request, &[]);
    }

    /// Returns whether the request was sent.
    pub(crate) fn survey_peers(&self, slots: SlotSet) -> bool {
        self.send_request(&mut self.state.lock(), RequestKind::Other, &MemberRequest::SurveyPeers(slots), &[])
    }

    /// Sends `request` once, right after the enclave's next status. A paused enclave would otherwise find it
    /// long after a later call has cancelled it with `None`.
    pub(super) fn set_leave_request(&self, request: Option<MemberRequest>) {
        let mut state = self.state.lock();
        state.leave_request = request;
        if state.leave_request.is_some() {
            self.send_status_request(&mut state);
        }
    }

    pub(super) fn wait_for_attestation(&self, deadline: Instant) -> Result<(NodeKey, Evidence)> {
        let (mut state, id) = (self.state.lock(), self.label.id);
        let is_booting = |state: &mut State| state.attestation.is_none() && state.exit_cause.is_none();
        self.state_changed.wait_while_until(&mut state, is_booting, deadline);
        match (&state.refusal, &state.attestation, &state.exit_cause) {
            (Some(refusal), ..) => Err(anyhow!("the enclave of {id} refused to start: {refusal}")),
            (_, _, Some(cause)) => Err(anyhow!("the enclave of {id} ended during its start: {cause}")),
            (_, None, _) => Err(anyhow!("the enclave of {id} did not report a boot key in time")),
            (_, Some(attestation), _) => Ok(attestation.clone()),
        }
    }

    /// Keeps at most one request outstanding, so that none pile up at a paused enclave.
    pub(super) fn request_status(&self) {
        self.send_status_request(&mut self.state.lock());
    }

    fn send_status_request(&self, state: &mut State) {
        if state.is_assignment_sent && !state.pending_requests.contains(&RequestKind::Status) {
            state.status_requested_at.get_or_insert_with(Instant::now);
            self.send_request(state, RequestKind::Status, &MemberRequest::GetStatus, &[]);
        }
    }

    /// Waits for an answer that arrives after `start`.
    pub(super) fn wait_for_status(&self, start: Instant, deadline: Instant) -> Option<EnclaveStatus> {
        let mut state = self.state.lock();
        while state.exit_cause.is_none() && (state.array.is_some() || state.is_assignment_sent) {
            if let Some((_, status)) = state.status.as_ref().filter(|(received_at, _)| *received_at >= start)
            {
                return Some(EnclaveStatus::clone(status));
            }
            self.send_status_request(&mut state);
            if self.state_changed.wait_until(&mut state, deadline).timed_out() {
                break;
            }
        }
        None
    }

    /// Returns whether the request was written. The socket's buffer holds hundreds of requests, and
    /// takes each one whole or not at all, because all are far below 32 KiB.
    fn send_request(
        &self,
        state: &mut State,
        kind: RequestKind,
        request: &impl serde::Serialize,
        descriptors: &[BorrowedFd],
    ) -> bool {
        let mut line = serde_json::to_vec(request).expect("a request has no map with non-string keys");
        line.push(b'\n');
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if !descriptors.is_empty() {
            ancillary.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        let is_sent = sendmsg(&self.socket, &[IoSlice::new(&line)], &mut ancillary, flags) == Ok(line.len());
        state.pending_requests.extend(is_sent.then_some(kind));
        is_sent
    }

    /// Returns the advertised address of a slot, or for another slot of this host its listen address, because
    /// many NAT gateways do not route a machine's packets back to it.
    fn get_dial_address(&self, array: &ArrayLayout, index: usize) -> SocketAddr {
        let own_index = usize::from(self.label.id.slot);
        let mut address = array.members[index].address;
        if index != own_index && array.members[index].host == array.members[own_index].host {
            address.set_ip(self.listen_address.ip());
        }
        address
    }

    /// On the slot's own host, the enclave takes the slot back from a standby.
    fn get_prefill_kind(&self, array: &ArrayLayout) -> PrefillKind {
        let address = array.members[usize::from(self.label.id.slot)].address;
        let is_standby = array.standbys.iter().any(|standby| standby.address == address);
        if is_standby { PrefillKind::Standby } else { PrefillKind::Successor }
    }

    /// Returns whether it started on a standby that is now the slot's own address, and voters refuse it because they
    /// hear the incumbent. Only a successor would copy from that.
    pub(super) fn is_obsolete_standby(&self, array: &ArrayLayout) -> bool {
        self.read_last_status(|status| status.member.prefill).flatten().is_some_and(|prefill| {
            (prefill.kind, self.get_prefill_kind(array)) == (PrefillKind::Standby, PrefillKind::Successor)
                && prefill.refusing_voters.len() > array.genesis.geometry.loss_tolerance()
        })
    }

    fn send_assignment(&self, state: &mut State) {
        let (Some((key, evidence)), Some(array)) = (&state.attestation, &state.array) else { return };
        let slot = self.label.id.slot;
        let member = &array.members[usize::from(slot)];
        let incumbent_join_segment = member.abandoned_join_segment.filter(|_| member.prefill.is_none());
        let prefill = match state.is_successor {
            true => Some(PrefillKind::Successor),
            false => state.dead_members.as_ref().map(|_| self.get_prefill_kind(array)),
        };
        state.is_founder = array.genesis.create_first_record().find_slot(*key).is_some();
        let addresses =
            (0..array.members.len()).map(|index| Some(self.get_dial_address(array, index).into())).collect();
        if let Some(affinity) = &member.cpu_affinity {
            affinity.pin_process(self.pid());
        }
        let assignment = Assignment {
            member_config: array.member_config.clone(),
            // An enclave that is not in a slot, such as a clone, gets no other limit, and this one expires.
            refill_limit: array.member_config.max_refill_rate.is_none().then_some(0),
            incumbent_margin: member.join_margin.unwrap_or(0),
            prefill,
            dead_members: state.dead_members.clone().map(|members| members.keys),
            exited_members: state.dead_members.clone().unwrap_or_default().exited_keys,
            incumbent_join_segment,
            incumbent_address: state.is_successor.then(|| self.listen_address.into()),
            polling_time: Duration::from_micros(array.polling_us),
            ..Assignment::new(array.genesis.clone(), Slot(slot), evidence.clone(), addresses)
        };
        state.sent_addresses = array.members.iter().map(|member| Some(member.address)).collect();
        state.published_array_id = Some(array.genesis.compute_id());
        let request = MemberRequest::Assign(Box::new(assignment));
        state.is_assignment_sent = self.send_request(state, RequestKind::Boot, &request, &[]);
    }
}
