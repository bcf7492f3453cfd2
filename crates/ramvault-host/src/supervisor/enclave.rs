//! One enclave process, from its start or adoption to its exit.
//!
//! Requests are written without blocking and the monitor thread reads the responses, so a paused enclave
//! delays nobody and finds its requests waiting when it resumes. One mutex covers the process and its members.

mod assignment;
mod connection;
mod join_lease;
mod listeners;
mod member;
mod output;
mod termination;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use ramvault_channel::{Evidence, PlatformKey, ReleaseCertificate, UnixSeconds, get_unix_seconds};
use ramvault_enclave::control::Request;
use ramvault_protocol::{DomainId, NodeKey};

use self::connection::{Connection, RequestKind};
pub(super) use self::listeners::{Listener, SpareAddress};
pub use self::member::HostedMember;
use self::member::{MemberIndex, MemberState};
pub(super) use self::termination::Proof;
use super::discovery::{EnclaveKind, EnclaveLabel, FoundEnclave, PublishedMember};
use super::line_reader::LineReader;
use super::process::Process;
use super::sharing::{EnclaveView, Standing};
use crate::SlotId;

/// Nitro's evidence expires after 3 hours, so two renewals may fail.
const EVIDENCE_RENEWAL_INTERVAL: Duration = Duration::from_secs(3600);
/// That of Intel's collateral. A stopped daemon must not cut its enclaves off soon.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(30 * 86_400);

/// A running or exited enclave. It is never restarted: its port gets a new one.
pub(super) struct Enclave {
    pub kind: EnclaveKind,
    pub label: EnclaveLabel,
    /// Where a later host finds it. Absent if it exits with this process.
    pub socket_name: Option<String>,
    pub process: Process,
    pub socket: UnixStream,
    /// The read end of its standard error.
    pub log: OwnedFd,
    /// Where it listens once no predecessor does.
    pub primary_address: SocketAddr,
    started_at: Instant,
    state: Mutex<State>,
    state_changed: Condvar,
}

#[derive(Default)]
struct State {
    /// An ended member stays until its slot has handled the end, and its last handle is dropped.
    members: BTreeMap<MemberIndex, MemberState>,
    next_member_index: MemberIndex,
    /// Set when a member has ended or was discovered, or a listener has changed, until the table has been told.
    has_news: bool,
    connection: Connection,
    /// An adopted enclave gets it from a layout that names its build.
    certificate: Option<ReleaseCertificate>,
    enclave_key: Option<NodeKey>,
    /// When its last evidence was sent, by the clock that gave that its expiry.
    attestation_time: Option<UnixSeconds>,
    is_adopted: bool,
    /// False in a local cluster.
    has_domain: bool,
    /// False until an adopted shared enclave has listed its members and listeners.
    has_member_list: bool,
    /// An adopted enclave had published its members, and the digest of just those.
    has_published_all_members: bool,
    listeners: listeners::Listeners,
    standing: Standing,
    /// The CPUs to which it was last pinned.
    cpus: Vec<usize>,
    /// Since when a request for a status or for the member list is unanswered.
    silent_since: Option<Instant>,
    /// When the monitor thread last read from the control socket.
    last_read_time: Option<Instant>,
    /// Set by `check_responsiveness`, until the next status.
    is_unresponsive: bool,
    /// It was killed or asked to exit, so no member is added or assigned.
    is_closed: bool,
    /// Why the enclave could not start.
    refusal: Option<String>,
    /// How the process ended.
    exit_cause: Option<String>,
    response_reader: LineReader,
    log_reader: LineReader,
}

impl State {
    fn create_supervision(&mut self, socket_name: Option<String>, domain: Option<DomainId>) -> Request {
        self.has_domain = domain.is_some();
        Request::Supervise { socket_name, domain, supports_join_leases: self.has_domain }
    }

    fn has_all_members(&self) -> bool {
        self.has_member_list || self.has_published_all_members
    }

    fn iter_live_members(&self) -> impl Iterator<Item = &MemberState> {
        self.members.values().filter(|member| !member.has_ended)
    }

    fn insert_member(&mut self, member: MemberState) -> MemberIndex {
        self.next_member_index += 1;
        self.members.insert(self.next_member_index, member);
        self.next_member_index
    }

    /// Without `expiry`, peers of protocol version 5 accept it too.
    fn create_evidence(
        &self,
        platform_key: &PlatformKey,
        key: NodeKey,
        expiry: Option<UnixSeconds>,
    ) -> Option<Evidence> {
        let certificate = self.certificate.clone()?;
        let quote = match expiry {
            Some(expiry) => platform_key.sign_expiring_quote(certificate.measurement, key, expiry, &[]),
            None => platform_key.sign_quote(certificate.measurement, key),
        };
        Some(Evidence { quote, certificate })
    }
}

impl Enclave {
    pub fn new(
        kind: EnclaveKind,
        label: EnclaveLabel,
        primary_address: SocketAddr,
        socket_name: Option<String>,
        process: Process,
        (socket, log): (UnixStream, OwnedFd),
    ) -> Self {
        Self {
            kind,
            label,
            socket_name,
            process,
            socket,
            log,
            primary_address,
            started_at: Instant::now(),
            state: Mutex::default(),
            state_changed: Condvar::new(),
        }
    }

    /// Sends the first requests to a new process.
    pub fn boot(&self, certificate: &ReleaseCertificate, listener: Listener, domain: Option<DomainId>) {
        let mut state = self.state.lock();
        (state.certificate, state.has_member_list) = (Some(certificate.clone()), true);
        let request = state.create_supervision(self.socket_name.clone(), domain);
        self.send_request(&mut state, RequestKind::Boot, &request);
        self.open_first_listener(&mut state, listener);
        self.request_first_list(&mut state);
    }

    /// Takes over an enclave of an earlier host process.
    pub fn adopt(found: FoundEnclave, ip: IpAddr, domain: Option<DomainId>) -> io::Result<Self> {
        let mut published_members = found.list_published_members();
        let has_published_all_members = found.has_only_members(&published_members);
        let FoundEnclave { socket_name, kind, label, process, socket, .. } = found;
        let (log, enclave_log) = io::pipe()?;
        let address = SocketAddr::new(ip, label.port);
        let enclave = Self::new(kind, label, address, Some(socket_name), process, (socket, log.into()));
        let mut state = enclave.state.lock();
        (state.is_adopted, state.silent_since) = (true, Some(Instant::now()));
        let request = state.create_supervision(None, domain);
        state.connection.send_first_request(&enclave.socket, &request, enclave_log.as_fd());
        enclave.request_first_list(&mut state);
        match kind {
            // It has a member, because one without exits with its host.
            EnclaveKind::Dedicated(id) => {
                let array_id = published_members.pop().map(|member| member.array_id);
                let index = state.insert_member(MemberState::new_adopted(Some(id), array_id, id.slot));
                state.has_member_list = true;
                enclave.send_status_request(&mut state, index);
            }
            EnclaveKind::Shared => {
                state.has_published_all_members = has_published_all_members;
                for PublishedMember { array_id, array_index, slot } in published_members {
                    let id = array_index.map(|array| SlotId { array, slot });
                    state.insert_member(MemberState::new_adopted(id, Some(array_id), slot));
                }
            }
        }
        drop(state);
        Ok(enclave)
    }

    fn request_first_list(&self, state: &mut State) {
        match self.kind {
            EnclaveKind::Dedicated(_) => {
                self.send_request(state, RequestKind::EnclaveKey, &Request::ListMembers)
            }
            EnclaveKind::Shared => self.send_request(state, RequestKind::FirstList, &Request::WatchMembers),
        };
    }

    /// Returns whether the request was queued.
    fn send_request(&self, state: &mut State, kind: RequestKind, request: &Request) -> bool {
        state.connection.send_request(&self.socket, kind, request)
    }

    pub fn pid(&self) -> u32 {
        self.process.pid
    }

    pub fn is_shared(&self) -> bool {
        self.kind == EnclaveKind::Shared
    }

    /// Returns why the enclave refused to start. It has then been killed.
    pub fn get_refusal(&self) -> Option<String> {
        self.state.lock().refusal.clone()
    }

    pub fn get_uptime(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// False while it may have members that this host does not know.
    pub fn has_all_members(&self) -> bool {
        self.state.lock().has_all_members()
    }

    pub fn get_view(&self) -> EnclaveView {
        let state = self.state.lock();
        EnclaveView {
            label: self.label,
            is_shared: self.is_shared(),
            is_closed: state.is_closed,
            has_answered: state.has_member_list,
            is_unresponsive: state.is_unresponsive,
            has_primary_address: state.listeners.has_primary_address(),
            has_spare_address: state.listeners.has_spare_address(),
            standing: state.standing,
        }
    }

    pub fn set_standing(&self, standing: Standing) {
        self.state.lock().standing = standing;
    }

    pub fn set_domain(&self, domain: DomainId) {
        let mut state = self.state.lock();
        let request = state.create_supervision(None, Some(domain));
        self.send_request(&mut state, RequestKind::Other, &request);
    }

    /// Gives an adopted enclave that of `certificates` with which it was started.
    pub fn find_certificate(&self, certificates: &[ReleaseCertificate]) {
        self.adopt_certificate(&mut self.state.lock(), certificates);
    }

    /// The label is the host's own, so an enclave cannot get a quote for another measurement.
    fn adopt_certificate(&self, state: &mut State, certificates: &[ReleaseCertificate]) {
        if state.certificate.is_none() {
            let is_own =
                |certificate: &&_| EnclaveLabel::new(certificate, self.primary_address) == self.label;
            state.certificate = certificates.iter().find(is_own).cloned();
        }
    }

    pub fn renew_evidence(&self, platform_key: &PlatformKey) {
        self.send_due_evidence(&mut self.state.lock(), platform_key);
    }

    fn send_due_evidence(&self, state: &mut State, platform_key: &PlatformKey) {
        let now = get_unix_seconds();
        let expiry = self.is_shared().then(|| now + EVIDENCE_LIFETIME.as_secs());
        // After a step of the clock in either direction, the last expiry may be wrong.
        if state.attestation_time.is_none_or(|time| time.abs_diff(now) >= EVIDENCE_RENEWAL_INTERVAL.as_secs())
            && let Some(evidence) =
                state.enclave_key.and_then(|key| state.create_evidence(platform_key, key, expiry))
            && self.send_request(state, RequestKind::Other, &Request::Attest(evidence))
        {
            state.attestation_time = Some(now);
        }
    }

    /// Marks the enclave as unresponsive if a request is unanswered after `timeout`. It is then killed if it has
    /// never reported a key, or if its members permit that.
    pub fn check_responsiveness(&self, timeout: Duration) {
        let mut state = self.state.lock();
        state.is_unresponsive = state.silent_since.is_some_and(|time| time.elapsed() >= timeout);
        let has_booted = match self.kind {
            EnclaveKind::Dedicated(_) => state.members.values().any(|member| member.key.is_some()),
            EnclaveKind::Shared => state.enclave_key.is_some(),
        };
        if !state.is_adopted && !has_booted && self.get_uptime() >= timeout {
            self.abandon_boot(&mut state, format!("it did not report a boot key within {timeout:?}"));
        } else if state.is_unresponsive {
            self.kill_if_dispensable(&mut state);
        }
    }

    /// Shows whether a shared enclave answers, even if it has no member to ask.
    fn send_probe(&self, state: &mut State) {
        state.silent_since.get_or_insert_with(Instant::now);
        if !state.connection.has_pending_probe() {
            self.send_request(state, RequestKind::List, &Request::ListMembers);
        }
    }

    pub fn request_answer(&self) {
        self.send_probe(&mut self.state.lock());
    }

    /// Returns whether the enclave sends anything between `start` and `deadline`, or exits.
    pub fn wait_for_answer(&self, start: Instant, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        let is_silent = |state: &mut State| state.last_read_time < Some(start) && state.exit_cause.is_none();
        self.state_changed.wait_while_until(&mut state, is_silent, deadline);
        !is_silent(&mut state)
    }

    /// Returns whether `members` is complete by `deadline`.
    pub fn wait_for_member_list(&self, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        let is_waiting = |state: &mut State| !state.has_member_list && state.exit_cause.is_none();
        self.state_changed.wait_while_until(&mut state, is_waiting, deadline);
        state.has_member_list
    }

    /// Returns the members that have not ended, with or without a slot.
    pub fn list_members(self: &Arc<Self>) -> Vec<HostedMember> {
        let state = self.state.lock();
        let members = state.members.iter().filter(|(_, member)| !member.has_ended);
        members.map(|(&index, member)| HostedMember::new(self, index, member)).collect()
    }

    pub fn count_members(&self) -> usize {
        self.state.lock().iter_live_members().count()
    }
}
