//! One member of an enclave, from the request for its key until it has been wiped or its enclave has exited.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::{MappedMutexGuard, MutexGuard};
use ramvault_channel::{Evidence, MinReleaseOrder};
use ramvault_control::FillProgress;
use ramvault_enclave::control::{EnclaveStatus, MemberRequest, Request};
use ramvault_protocol::{ArrayId, NodeKey, RecoverOrder, Role, SlotSet, Timestamp};

use super::assignment::AssignmentPlan;
use super::connection::RequestKind;
use super::{Enclave, Proof, State};
use crate::SlotId;
use crate::supervisor::leave_rule::create_cancellation;
use crate::supervisor::repair_budget::{RefillProgress, RefillSample};

/// Covers the time from a request to leave to the member's end.
const MAX_STATUS_AGE: Duration = Duration::from_secs(1);
/// A changed limit must be able to follow an unanswered renewal.
const MAX_PENDING_LIMITS: usize = 4;
/// The most samples that wait for the repair budget's next decision.
const MAX_REFILL_SAMPLES: usize = 512;

/// Names a member within its enclave, also before its key is known.
pub(super) type MemberIndex = u64;

#[derive(Default)]
pub(super) struct MemberState {
    /// Each handle has a clone.
    handle_token: Arc<()>,
    /// Absent for an adopted member that its shared enclave has not published, until a layout lists its array.
    pub id: Option<SlotId>,
    pub slot: u8,
    /// That of its assignment, or what its enclave has published.
    pub array_id: Option<ArrayId>,
    pub key: Option<NodeKey>,
    /// Covers `key`. Absent for an adopted member.
    pub evidence: Option<Evidence>,
    pub plan: AssignmentPlan,
    pub is_assignment_sent: bool,
    pub is_adopted: bool,
    pub is_initial_member: bool,
    /// Whether this host process started it beside an incumbent.
    pub is_successor: bool,
    /// It belongs to no slot, and is not restarted.
    pub is_clone: bool,
    /// The last `LimitRefill`.
    refill_limit: Option<u32>,
    refill_samples: Vec<RefillSample>,
    /// The lowest challenge that gets the next `RenewJoinLease`.
    pub lease_renewal_time: Timestamp,
    pub leave_request: Option<MemberRequest>,
    pub status: Option<(Instant, Box<EnclaveStatus>)>,
    pub proof: Option<Proof>,
    /// Why it could not start serving, or that it panicked.
    pub failure_cause: Option<String>,
    /// It answers nothing, and may not have been wiped yet.
    pub is_ending: bool,
    pub is_end_request_sent: bool,
    /// Its enclave has exited, or has reported it as wiped.
    pub has_ended: bool,
    is_end_handled: bool,
    created_at: Option<Instant>,
}

impl MemberState {
    fn new(id: Option<SlotId>, slot: u8) -> Self {
        Self { id, slot, created_at: Some(Instant::now()), ..Self::default() }
    }

    pub fn new_adopted(id: Option<SlotId>, array_id: Option<ArrayId>, slot: u8) -> Self {
        Self { array_id, is_assignment_sent: true, is_adopted: true, ..Self::new(id, slot) }
    }

    /// Keeps the samples of `status`, which has arrived at `now`, because the next status lacks them.
    pub fn move_refill_samples(&mut self, now: Instant, status: &mut EnclaveStatus) {
        let samples = status.refill_samples.as_mut().map(std::mem::take).unwrap_or_default();
        let samples = samples.into_iter().filter_map(|(time, latency)| {
            Some(RefillSample { time: now.checked_sub(status.clock.saturating_sub(time))?, latency })
        });
        self.refill_samples.extend(samples.take(MAX_REFILL_SAMPLES - self.refill_samples.len()));
    }
}

/// A handle to a running or ended member. A member is never restarted: its slot gets a new one.
#[derive(Clone)]
pub struct HostedMember {
    pub(in crate::supervisor) enclave: Arc<Enclave>,
    pub(super) index: MemberIndex,
    /// Keeps the member's state in its enclave.
    token: Arc<()>,
}

impl PartialEq for HostedMember {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.token, &other.token)
    }
}

impl Enclave {
    /// Requests the key of a blank member. A dedicated enclave takes one in its life.
    pub(in crate::supervisor) fn create_member(
        self: &Arc<Self>,
        id: SlotId,
        is_successor: bool,
    ) -> HostedMember {
        let mut state = self.state.lock();
        let index = state.insert_member(MemberState { is_successor, ..MemberState::new(Some(id), id.slot) });
        let request = if self.is_shared() { Request::CreateMember } else { Request::GetBootKey };
        let is_sent = self.send_request(&mut state, RequestKind::MemberStart(index), &request);
        let has_exited = state.exit_cause.is_some();
        let member = state.members.get_mut(&index).expect("it was just inserted");
        member.has_ended = has_exited || !is_sent;
        member.failure_cause = (!is_sent).then(|| "its enclave has too many unanswered requests".to_owned());
        HostedMember::new(self, index, member)
    }

    /// Returns the members that the table may have to add or to remove, and forgets those that it has removed.
    pub(in crate::supervisor) fn list_unhandled_members(self: &Arc<Self>) -> Vec<HostedMember> {
        let mut state = self.state.lock();
        state
            .members
            .retain(|_, member| !member.is_end_handled || Arc::strong_count(&member.handle_token) > 1);
        let members = state.members.iter().filter(|(_, member)| !member.is_end_handled && !member.is_clone);
        members.map(|(&index, member)| HostedMember::new(self, index, member)).collect()
    }

    /// Returns whether the request was queued.
    pub(super) fn send_member_request(
        &self,
        state: &mut State,
        index: MemberIndex,
        kind: RequestKind,
        request: MemberRequest,
    ) -> bool {
        let member = &state.members[&index];
        let request = match member.key {
            _ if member.is_ending || member.has_ended => return false,
            _ if !self.is_shared() => Request::ForBootMember(request),
            Some(key) => Request::ForMember { key, request },
            None => return false,
        };
        self.send_request(state, kind, &request)
    }

    /// Keeps at most one request per member outstanding, so that none pile up at a paused enclave.
    pub(super) fn send_status_request(&self, state: &mut State, index: MemberIndex) {
        let kind = RequestKind::Status(index);
        if state.members[&index].is_assignment_sent
            && (state.connection.count_pending(kind) > 0
                || self.send_member_request(state, index, kind, MemberRequest::GetStatus))
        {
            state.silent_since.get_or_insert_with(Instant::now);
        } else if self.is_shared() {
            self.send_probe(state);
        }
    }
}

impl HostedMember {
    pub(super) fn new(enclave: &Arc<Enclave>, index: MemberIndex, member: &MemberState) -> Self {
        Self { enclave: enclave.clone(), index, token: member.handle_token.clone() }
    }

    pub(super) fn get_state_mut<'a>(&self, state: &'a mut State) -> &'a mut MemberState {
        state.members.get_mut(&self.index).expect("a handle keeps its member")
    }

    /// Locks the whole enclave.
    fn lock_state(&self) -> MappedMutexGuard<'_, MemberState> {
        MutexGuard::map(self.enclave.state.lock(), |state| self.get_state_mut(state))
    }

    fn send_request(&self, request: MemberRequest) -> bool {
        self.enclave.send_member_request(
            &mut self.enclave.state.lock(),
            self.index,
            RequestKind::Other,
            request,
        )
    }

    /// Returns that of its enclave.
    pub fn pid(&self) -> u32 {
        self.enclave.pid()
    }

    /// Returns its enclave's primary address.
    pub fn listen_address(&self) -> SocketAddr {
        self.enclave.primary_address
    }

    /// Returns whether its enclave has exited, or has reported it as wiped.
    pub fn has_exited(&self) -> bool {
        self.lock_state().has_ended
    }

    /// Returns why the member or its enclave refused to start, or that the member panicked. It is then being ended.
    pub fn get_refusal(&self) -> Option<String> {
        let state = self.enclave.state.lock();
        state.refusal.clone().or_else(|| state.members[&self.index].failure_cause.clone())
    }

    /// Returns `None` if the member has no array, has ended, or does not answer within `timeout`.
    pub fn get_status(&self, timeout: Duration) -> Option<EnclaveStatus> {
        let start = Instant::now();
        self.wait_for_status(start, start + timeout)
    }

    /// The log shows a refusal.
    pub fn request_recovery(&self, order: &RecoverOrder) {
        self.send_request(MemberRequest::Recover(order.clone()));
    }

    /// Returns whether the request was sent.
    pub(crate) fn survey_peers(&self, slots: SlotSet) -> bool {
        self.send_request(MemberRequest::SurveyPeers(slots))
    }

    /// Returns `None` before its enclave has reported it.
    pub(crate) fn get_key(&self) -> Option<NodeKey> {
        self.lock_state().key
    }
}

impl HostedMember {
    pub(in crate::supervisor) fn get_id(&self) -> Option<SlotId> {
        self.lock_state().id
    }

    /// Returns its slot. `find_array_index` gives an adopted member of a shared enclave one.
    pub(in crate::supervisor) fn resolve_id(
        &self,
        find_array_index: impl FnOnce(ArrayId) -> Option<usize>,
    ) -> Option<SlotId> {
        let mut member = self.lock_state();
        if member.id.is_none() {
            member.id = Some(SlotId { array: find_array_index(member.array_id?)?, slot: member.slot });
        }
        member.id
    }

    pub(in crate::supervisor) fn mark_end_handled(&self) {
        self.lock_state().is_end_handled = true;
    }

    pub(in crate::supervisor) fn mark_as_clone(&self) {
        self.lock_state().is_clone = true;
    }

    pub(in crate::supervisor) fn has_overdue_status(&self, timeout: Duration) -> bool {
        self.enclave.state.lock().silent_since.is_some_and(|time| time.elapsed() >= timeout)
    }

    pub(in crate::supervisor) fn is_unresponsive(&self) -> bool {
        self.enclave.state.lock().is_unresponsive
    }

    /// Returns whether a request to its enclave from before the creation of `successor` is still unanswered.
    pub(in crate::supervisor) fn was_silent_before(&self, successor: &Self) -> bool {
        let created_at = successor.get_creation_time();
        successor.is_successor()
            && self.enclave.state.lock().silent_since.is_some_and(|time| time < created_at)
    }

    pub(in crate::supervisor) fn is_ending(&self) -> bool {
        self.lock_state().is_ending
    }

    pub(in crate::supervisor) fn is_adopted(&self) -> bool {
        self.lock_state().is_adopted
    }

    pub(in crate::supervisor) fn has_recent_status(&self, max_age: Duration) -> bool {
        self.lock_state().status.as_ref().is_some_and(|(received_at, _)| received_at.elapsed() < max_age)
    }

    pub(in crate::supervisor) fn is_successor(&self) -> bool {
        self.lock_state().is_successor
    }

    pub(in crate::supervisor) fn may_hold_shards(&self) -> bool {
        self.lock_state().is_assignment_sent
    }

    /// Returns the array that its last status or its assignment named, or that was published before its adoption.
    pub(in crate::supervisor) fn get_array_id(&self) -> Option<ArrayId> {
        self.lock_state().array_id
    }

    /// Returns the occupancy that its last status showed, if that record listed it.
    pub(in crate::supervisor) fn get_join_segment(&self) -> Option<u64> {
        self.read_last_status(|status| {
            let occupancy = status.member.record.slots.get(status.slot.index())?;
            (occupancy.member?.key == status.key).then_some(occupancy.join_segment.0)
        })?
    }

    /// `read` runs under the lock of the member's enclave.
    pub(in crate::supervisor) fn read_last_status<T>(
        &self,
        read: impl FnOnce(&EnclaveStatus) -> T,
    ) -> Option<T> {
        self.lock_state().status.as_ref().map(|(_, status)| read(status))
    }

    /// Goes by its last status.
    pub(in crate::supervisor) fn is_voter(&self) -> bool {
        self.read_last_status(|status| status.member.role) == Some(Role::Voter)
    }

    pub(in crate::supervisor) fn get_creation_time(&self) -> Instant {
        self.lock_state().created_at.unwrap_or(self.enclave.started_at)
    }

    pub(in crate::supervisor) fn get_uptime(&self) -> Duration {
        self.get_creation_time().elapsed()
    }

    /// False only if a recent status shows a voter without a signer. A signer may not have dialed a joiner yet.
    pub(in crate::supervisor) fn may_have_signer(&self) -> bool {
        let member = self.lock_state();
        let status = member.status.as_ref().filter(|(received_at, _)| received_at.elapsed() < MAX_STATUS_AGE);
        status.is_none_or(|(_, status)| status.member.role != Role::Voter || status.is_owner_connected)
    }

    /// Makes the member end, unless it votes by then.
    pub(in crate::supervisor) fn cancel_candidacy(&self) {
        self.send_request(create_cancellation());
    }

    /// Returns `None` unless the member may need a refill, and takes a limit for it.
    pub(in crate::supervisor) fn get_refill_progress(&self) -> Option<RefillProgress> {
        let member = self.lock_state();
        let progress = match &member.status {
            Some((_, status)) => RefillProgress::from_status(status),
            None => Some(RefillProgress::default()),
        };
        progress.filter(|_| !member.is_initial_member)
    }

    pub(in crate::supervisor) fn take_refill_samples(&self) -> Vec<RefillSample> {
        std::mem::take(&mut self.lock_state().refill_samples)
    }

    /// Returns `None` without a status, and once the member has every range.
    pub(in crate::supervisor) fn get_fill_progress(&self) -> Option<FillProgress> {
        let member = self.lock_state();
        let status = &member.status.as_ref()?.1.member;
        let (range_count, is_waiting) = (status.refilled_range_count, member.refill_limit == Some(0));
        (range_count < status.range_count).then_some(FillProgress { range_count, is_waiting })
    }

    /// Also requests the status. A paused enclave collects at most `MAX_PENDING_LIMITS` of these per member.
    pub(in crate::supervisor) fn limit_refill(&self, range_count: u32) {
        let (mut state, kind) = (self.enclave.state.lock(), RequestKind::Limit(self.index));
        let member = self.get_state_mut(&mut state);
        member.refill_limit = Some(range_count);
        if member.is_assignment_sent && state.connection.count_pending(kind) < MAX_PENDING_LIMITS {
            self.enclave.send_member_request(
                &mut state,
                self.index,
                kind,
                MemberRequest::LimitRefill { range_count, is_window: true },
            );
        }
    }

    /// The command repeats its order, and a hung enclave with a full batch of requests could no longer be killed.
    pub(in crate::supervisor) fn raise_min_release(&self, order: &MinReleaseOrder) {
        let (mut state, kind) = (self.enclave.state.lock(), RequestKind::MinRelease(self.index));
        if state.connection.count_pending(kind) == 0 {
            self.enclave.send_member_request(
                &mut state,
                self.index,
                kind,
                MemberRequest::RaiseMinRelease(order.clone()),
            );
        }
    }

    /// Sends `request` once, right after the member's next status. A paused enclave would otherwise find it
    /// long after a later call has cancelled it with `None`.
    pub(in crate::supervisor) fn set_leave_request(&self, request: Option<MemberRequest>) {
        let (mut state, has_request) = (self.enclave.state.lock(), request.is_some());
        self.get_state_mut(&mut state).leave_request = request;
        if has_request {
            self.enclave.send_status_request(&mut state, self.index);
        }
    }

    pub(in crate::supervisor) fn wait_for_attestation(
        &self,
        id: SlotId,
        deadline: Instant,
    ) -> Result<(NodeKey, Evidence)> {
        let mut state = self.enclave.state.lock();
        let is_booting = |state: &mut State| {
            let member = &state.members[&self.index];
            member.evidence.is_none() && !member.has_ended
        };
        self.enclave.state_changed.wait_while_until(&mut state, is_booting, deadline);
        let member = &state.members[&self.index];
        let refusal = state.refusal.as_ref().or(member.failure_cause.as_ref());
        match (refusal, member.key.zip(member.evidence.clone()), &state.exit_cause) {
            (Some(refusal), ..) => Err(anyhow!("the enclave of {id} refused to start: {refusal}")),
            (_, _, Some(cause)) => Err(anyhow!("the enclave of {id} ended during its start: {cause}")),
            _ if member.is_ending || member.has_ended => {
                Err(anyhow!("the initial member of {id} was stopped"))
            }
            (_, None, _) => Err(anyhow!("the enclave of {id} did not report a boot key in time")),
            (_, Some(attestation), _) => Ok(attestation),
        }
    }

    pub(in crate::supervisor) fn request_status(&self) {
        self.enclave.send_status_request(&mut self.enclave.state.lock(), self.index);
    }

    /// Waits for an answer that arrives after `start`.
    pub(in crate::supervisor) fn wait_for_status(
        &self,
        start: Instant,
        deadline: Instant,
    ) -> Option<EnclaveStatus> {
        let mut state = self.enclave.state.lock();
        while let member = &state.members[&self.index]
            && !member.has_ended
            && !member.is_ending
            && (member.plan.has_array() || member.is_assignment_sent)
        {
            if let Some((_, status)) = member.status.as_ref().filter(|(received_at, _)| *received_at >= start)
            {
                return Some(EnclaveStatus::clone(status));
            }
            if member.is_assignment_sent {
                self.enclave.send_status_request(&mut state, self.index);
            }
            if self.enclave.state_changed.wait_until(&mut state, deadline).timed_out() {
                break;
            }
        }
        None
    }
}
