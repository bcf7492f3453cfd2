//! Fencing without a cache array: a signer commits only while it owns a quorum of the homes.
//!
//! An attach skips a home that seems lost, so the predecessor may still own that one. Any two quorums share a home.
//! A signer that never had a quorum is read-only: refusing it would make the intact homes unreadable for good.

use super::barrier::Barrier;
use super::scheduler::OpenOperation;
use super::{OperationId, UnavailableCause, VolumeError, VolumeState};
use crate::ArrayCommand;

/// Rounds of confirmations on all homes. At most one is open, and concurrent operations share the next.
#[derive(Default)]
pub(super) struct HomeQuorum {
    pub rounds: Barrier,
    is_round_requested: bool,
}

/// One home's part in the rounds.
#[derive(Default)]
pub(super) struct QuorumProgress {
    confirmed_round: u64,
    /// The round and the token of its open confirmation. A silent home gets no second one.
    open_request: Option<(u64, u64)>,
}

impl<C> VolumeState<C> {
    /// Returns true if `contains` holds for more than half of the homes, or for exactly half and home 0.
    fn is_home_quorum(&self, contains: impl Fn(usize) -> bool) -> bool {
        let home_count = self.layout.home_count();
        2 * (0..home_count).filter(|&home| contains(home)).count() + usize::from(contains(0)) > home_count
    }

    /// A migration serves no caller before its activation, and the lifecycle changes fence its steps.
    fn needs_home_quorum(&self, home: usize) -> bool {
        self.layout.cache_array().is_none()
            && (self.serving_config.is_none() || self.get_committed_change().is_some())
            && !self.is_home_quorum(|other| other == home)
    }

    fn is_read_only(&self) -> bool {
        self.is_ready() && !self.is_home_quorum(|home| self.arrays[home].is_attached)
    }

    /// Call at admission. The operation takes the next round, because the open one may have earlier answers.
    pub(super) fn request_home_quorum(&mut self, id: OperationId) {
        if self.needs_home_quorum(self.get_deciding_array(id)) {
            self.scheduler[id].quorum_round = self.home_quorum.rounds.get_last_token() + 1;
            self.home_quorum.is_round_requested = true;
        }
    }

    /// Blocks the operation until a quorum has confirmed this signer since its admission, unless that is read-only.
    pub(super) fn wait_for_home_quorum(&mut self, id: OperationId) {
        let round = self.scheduler[id].quorum_round;
        if round != 0 && !self.is_read_only() {
            self.home_quorum.rounds.wait_for(round, id, &mut self.scheduler);
        }
    }

    pub(super) fn check_writable(&self, id: OperationId) -> Result<(), VolumeError> {
        if self.scheduler[id].quorum_round == 0 || !self.is_read_only() {
            return Ok(());
        }
        let home = self.arrays.iter().position(|state| !state.is_attached).expect("all homes are a quorum");
        Err(VolumeError::Unavailable(UnavailableCause::ReadOnly { array: self.layout.get_array_name(home) }))
    }

    /// Refuses an operation on `home` if no round can finish any more.
    pub(super) fn check_home_quorum(&self, home: usize) -> Result<(), VolumeError> {
        if !self.needs_home_quorum(home)
            || !self.is_ready()
            || self.is_home_quorum(|other| !self.is_permanently_unavailable(other))
            || self.is_read_only()
        {
            return Ok(());
        }
        if self.is_permanently_unavailable(home) {
            return Err(self.create_refusal(home));
        }
        let lost_home = (0..self.arrays.len())
            .find(|&other| self.arrays[other].is_attached && self.is_permanently_unavailable(other))
            .expect("the attached homes are a quorum, and the available ones are not");
        let array = self.layout.get_array_name(lost_home);
        Err(VolumeError::Unavailable(UnavailableCause::HomeQuorumLost { array }))
    }

    pub(super) fn fail_operations_without_home_quorum(&mut self) {
        if (0..self.layout.home_count()).all(|home| self.check_home_quorum(home).is_ok()) {
            return;
        }
        for id in self.scheduler.list_oldest_first() {
            // A write is sent only after its round, so these have had no effect.
            if !self.home_quorum.rounds.has_reached(self.scheduler[id].quorum_round)
                && let Err(error) = self.check_home_quorum(self.get_deciding_array(id))
            {
                self.fail_operation(id, error);
            }
        }
        self.home_quorum.rounds.remove_closed_waiters(&self.scheduler);
    }

    /// Returns the homes whose confirmation `operation` waits for. A lost one is not the cause of its timeout.
    pub(super) fn list_unconfirmed_homes(&self, operation: &OpenOperation<C>) -> Vec<usize> {
        if self.home_quorum.rounds.has_reached(operation.quorum_round) || self.is_read_only() {
            return Vec::new();
        }
        Vec::from_iter((0..self.arrays.len()).filter(|&home| {
            self.arrays[home].quorum.confirmed_round < self.home_quorum.rounds.get_last_token()
                && !self.is_permanently_unavailable(home)
        }))
    }

    pub(super) fn start_quorum_round(&mut self) {
        if self.home_quorum.is_round_requested
            && self.home_quorum.rounds.get_open_count() == 0
            && self.is_ready()
        {
            self.home_quorum.is_round_requested = false;
            self.home_quorum.rounds.issue_token();
            (0..self.arrays.len()).for_each(|home| self.send_quorum_request(home));
        }
    }

    /// Asks `home` to confirm the open round, if it can and has not.
    pub(super) fn send_quorum_request(&mut self, home: usize) {
        let (rounds, state) = (&self.home_quorum.rounds, &mut self.arrays[home]);
        let round = rounds.get_last_token();
        if !rounds.has_reached(round)
            && state.is_attached
            && state.quorum.open_request.is_none()
            && state.quorum.confirmed_round < round
        {
            state.record_read_start(self.now);
            let token = state.confirmations.issue_token();
            state.quorum.open_request = Some((round, token));
            self.counters.confirmation_count += 1;
            self.commands.push_back((home, ArrayCommand::Confirm { token }));
        }
    }

    pub(super) fn handle_quorum_confirmation(&mut self, home: usize, token: u64) {
        let progress = &mut self.arrays[home].quorum;
        let Some((round, _)) = progress.open_request.take_if(|(_, awaited)| *awaited <= token) else {
            return;
        };
        progress.confirmed_round = round;
        if self.is_home_quorum(|other| self.arrays[other].quorum.confirmed_round >= round) {
            self.home_quorum.rounds.advance_to(round, &mut self.scheduler);
        }
        self.send_quorum_request(home);
    }
}
