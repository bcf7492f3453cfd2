//! Ends members and enclaves. An enclave is killed only if that costs none of its members' arrays a voter.

use std::time::Instant;

use ramvault_enclave::control::{MAX_BATCH_REQUESTS, Request};
use ramvault_protocol::Epoch;
use rustix::io::ioctl_fionread;

use super::connection::RequestKind;
use super::member::{MemberIndex, MemberState};
use super::{Enclave, HostedMember, State};

/// The `MAX_BATCH_REQUESTS` of release 0.3.0, which a dedicated enclave may run.
pub(super) const MAX_DEDICATED_BATCH_REQUESTS: usize = 128;

/// Why no array needs a member. The order is by strength.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::supervisor) enum Proof {
    /// Another member had its slot after this time. It may still join, unless its enclave has been silent since.
    NoMemberAfter(Instant),
    /// It was never assigned, a record has replaced it, or its volume is erased, so it can never join.
    Final,
}

impl MemberState {
    fn get_proof(&self) -> Option<Proof> {
        if self.is_assignment_sent { self.proof } else { Some(Proof::Final) }
    }
}

/// Returns the proof that covers an enclave whose members have `proofs`.
fn combine_proofs(mut proofs: impl Iterator<Item = Option<Proof>>) -> Option<Proof> {
    proofs.try_fold(Proof::Final, |weakest, proof| Some(weakest.min(proof?)))
}

impl Enclave {
    /// Sends SIGKILL whatever the members are, and returns once the process is gone.
    pub(in crate::supervisor) fn kill(&self) {
        let mut state = self.state.lock();
        self.send_kill_signal(&mut state);
        self.state_changed.wait_while(&mut state, |state| state.exit_cause.is_none());
    }

    fn send_kill_signal(&self, state: &mut State) {
        state.is_closed = true;
        self.process.send_kill_signal();
    }

    /// Kills an enclave that could not start.
    pub(super) fn abandon_boot(&self, state: &mut State, cause: String) {
        state.refusal.get_or_insert(cause);
        self.send_kill_signal(state);
    }

    /// A shared enclave that answers ends its members itself.
    pub(super) fn kill_if_dispensable(&self, state: &mut State) {
        if self.is_shared() && !state.is_unresponsive {
            return;
        }
        let proof = combine_proofs(state.iter_live_members().map(MemberState::get_proof));
        let is_dispensable = match proof.filter(|_| state.has_all_members()) {
            Some(Proof::Final) => true,
            Some(Proof::NoMemberAfter(time)) => state.is_unresponsive && self.abort_if_silent(state, time),
            None => false,
        };
        if is_dispensable {
            self.send_kill_signal(state);
        }
    }

    /// Returns true if the enclave has answered nothing since `start_time`, and will exit if it resumes. The lock of
    /// `state` keeps the monitor thread from reading, and other threads from sending a newer `GetStatus`.
    fn abort_if_silent(&self, state: &mut State, start_time: Instant) -> bool {
        let batch_limit = if self.is_shared() { MAX_BATCH_REQUESTS } else { MAX_DEDICATED_BATCH_REQUESTS };
        self.is_silent_since(state, start_time)
            && state.connection.count_pending_requests() < batch_limit
            && self.send_request(state, RequestKind::Other, &Request::Abort)
            // Only a check after the write shows that `Abort` is queued behind the `GetStatus`.
            && self.is_silent_since(state, start_time)
    }

    fn is_silent_since(&self, state: &State, start_time: Instant) -> bool {
        state.connection.has_pending_probe()
            && state.connection.is_flushed()
            && state.last_read_time < Some(start_time)
            && ioctl_fionread(&self.socket) == Ok(0)
    }

    /// Asks a shared enclave to wipe a member in any role. Without its key, the request follows the key.
    pub(super) fn send_end_request(&self, state: &mut State, index: MemberIndex) {
        let Some(member) = state.members.get_mut(&index) else { return };
        member.is_ending = true;
        if let Some(key) = member.key.filter(|_| !member.is_end_request_sent) {
            let is_sent = self.send_request(state, RequestKind::Other, &Request::EndMember(key));
            state.members.entry(index).and_modify(|member| member.is_end_request_sent = is_sent);
        }
        self.send_probe(state);
    }

    /// Ends a member that has a [`Proof::Final`].
    pub(super) fn end_member(&self, state: &mut State, index: MemberIndex) {
        state.members.entry(index).and_modify(|member| member.is_ending = true);
        if self.is_shared() {
            self.send_end_request(state, index);
        }
        self.kill_if_dispensable(state);
    }

    /// Asks a shared enclave to exit if it has no member. The enclave checks that again.
    pub(in crate::supervisor) fn request_exit_if_empty(&self) {
        let mut state = self.state.lock();
        if self.is_shared()
            && state.has_member_list
            && !state.is_closed
            && state.iter_live_members().count() == 0
        {
            self.send_probe(&mut state);
            state.is_closed = self.send_request(&mut state, RequestKind::Exit, &Request::Exit);
        }
    }

    /// Returns whether a shared enclave has wiped all its members and exited by `deadline`.
    pub(in crate::supervisor) fn wait_for_erasure(&self, deadline: Instant) -> bool {
        let is_serving = |state: &mut State| state.iter_live_members().count() > 0;
        self.state_changed.wait_while_until(&mut self.state.lock(), is_serving, deadline);
        self.request_exit_if_empty();
        let mut state = self.state.lock();
        self.state_changed.wait_while_until(&mut state, |state| state.exit_cause.is_none(), deadline);
        state.exit_cause.is_some()
    }
}

impl HostedMember {
    /// Kills the member's enclave with all its members, as a crash would, and returns once the process is gone.
    pub fn kill(&self) {
        self.enclave.kill();
    }

    /// Ends the member in any role, and returns at once. The other members of its enclave continue.
    pub fn wipe(&self) {
        let mut state = self.enclave.state.lock();
        match self.enclave.is_shared() {
            true => self.enclave.send_end_request(&mut state, self.index),
            false => self.enclave.send_kill_signal(&mut state),
        }
    }

    /// See [`Request::EndUnusedMember`]. An enclave of release 0.4.0 or earlier refuses it.
    pub(in crate::supervisor) fn wipe_if_unused(&self, max_epoch: Epoch) {
        let mut state = self.enclave.state.lock();
        let member = state.members.get(&self.index).filter(|member| !member.is_ending && !member.has_ended);
        if let Some(key) = member.and_then(|member| member.key) {
            self.enclave.send_request(
                &mut state,
                RequestKind::Other,
                &Request::EndUnusedMember { key, max_epoch },
            );
        }
    }

    /// Returns whether the member is being ended. One that was never sent an assignment holds no shards.
    pub(in crate::supervisor) fn end_if_unassigned(&self) -> bool {
        let mut state = self.enclave.state.lock();
        let is_unassigned = !state.members[&self.index].is_assignment_sent;
        if is_unassigned {
            self.enclave.end_member(&mut state, self.index);
        }
        is_unassigned
    }

    /// Ends the member as soon as `proof` and those of its enclave's other members permit.
    pub(in crate::supervisor) fn end_with_proof(&self, proof: Proof, cause: &str) {
        let mut state = self.enclave.state.lock();
        let member = self.get_state_mut(&mut state);
        if member.proof.is_none() {
            let (array, slot) = (member.id.map(|id| id.array), member.slot);
            tracing::warn!(array, slot, pid = self.pid(), cause, "ending a replaced member");
        }
        member.proof = member.proof.max(Some(proof));
        match proof {
            Proof::Final => self.enclave.end_member(&mut state, self.index),
            Proof::NoMemberAfter(_) => self.enclave.kill_if_dispensable(&mut state),
        }
    }
}
