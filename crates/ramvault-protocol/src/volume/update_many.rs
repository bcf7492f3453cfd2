//! Updates of several sectors: lock and load all, hand the values to a function, and send one write.

use std::collections::VecDeque;
use std::mem;

use super::scheduler::{Step, Target};
use super::stalled_homes::SectorAccess;
use super::{OperationId, Outcome, UpdateDecision, VolumeError, VolumeState};
use crate::Timestamp;

/// The most sectors that are handed to functions between two calls of `handle_timeout`. The functions run on the
/// volume's thread, which reads no answer and expires no call meanwhile.
const MAX_DECIDED_SECTORS: usize = 1_024;

#[derive(Default)]
pub(super) struct DecisionBudget {
    sector_count: usize,
    /// Updates that have their locks and values. It is empty while `sector_count` is below the limit.
    waiters: VecDeque<OperationId>,
}

impl DecisionBudget {
    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }
}

impl<C> VolumeState<C> {
    /// Completes with `Outcome::UpdateManyReady`. Follow that with `finish_update_many` or `cancel_update`.
    pub fn begin_update_many(
        &mut self,
        now: Timestamp,
        sectors: &[u64],
        make_context: impl FnOnce(OperationId) -> C,
    ) -> Result<OperationId, VolumeError> {
        self.advance_clock(now);
        let id = self.open_update_many(sectors).inspect_err(|error| self.count_error(error))?;
        self.scheduler[id].context = Some(make_context(id));
        self.start_target_loads(id);
        self.run_operation(id);
        self.run_woken_operations();
        Ok(id)
    }

    fn open_update_many(&mut self, sectors: &[u64]) -> Result<OperationId, VolumeError> {
        let locations = self.check_batch(sectors.iter().copied())?;
        self.check_admission(&locations)?;
        for (&sector, location) in sectors.iter().zip(&locations) {
            self.check_stalled_home_limit(sector, *location, SectorAccess::Write)?;
        }
        let create_target = |(&sector, location)| {
            let entry = self.sectors.pin_sector(sector as u32, location);
            self.counters.memory_read_count += u64::from(self.sectors[entry].value.is_some());
            Target { entry, body: None, is_discard: false, expected_version: None }
        };
        let targets = sectors.iter().zip(locations).map(create_target).collect();
        Ok(self.open_operation(targets, Step::LoadForUpdateMany))
    }

    /// The loads overlap the wait for the locks, or each update in a queue would hold them for a round trip.
    fn start_target_loads(&mut self, id: OperationId) {
        for index in 0..self.scheduler[id].targets.len() {
            let key = self.scheduler[id].targets[index].entry;
            if self.sectors[key].value.is_none() && self.is_home_ready(self.sectors[key].location.home) {
                self.start_load(key);
            }
        }
    }

    pub(super) fn run_update_many(&mut self, id: OperationId) -> Result<(), VolumeError> {
        if self.expire_operation_if_due(id) {
            return Ok(());
        }
        for index in 0..self.scheduler[id].targets.len() {
            let key = self.scheduler[id].targets[index].entry;
            self.check_verified(id, key)?;
            self.get_or_load_value(key, id);
        }
        if self.scheduler.is_blocked(id) {
            return Ok(());
        }
        if self.decision_budget.sector_count >= MAX_DECIDED_SECTORS {
            self.decision_budget.waiters.push_back(id);
            self.scheduler.block(id);
            return Ok(());
        }
        let operation = &mut self.scheduler[id];
        self.decision_budget.sector_count += operation.targets.len();
        let values = operation.targets.iter().map(|target| self.sectors[target.entry].value.clone());
        let values = values.collect::<Option<_>>().expect("every sector was just found in memory");
        let context = operation.context.take().expect("only AwaitDecision lacks a context");
        operation.step = Step::AwaitDecision;
        self.push_completion(context, Ok(Outcome::UpdateManyReady(values)));
        Ok(())
    }

    pub(super) fn renew_decision_budget(&mut self) {
        self.decision_budget.sector_count = 0;
        while self.decision_budget.sector_count < MAX_DECIDED_SECTORS
            && let Some(id) = self.decision_budget.waiters.pop_front()
        {
            self.scheduler.wake(id);
            self.run_operation(id);
        }
    }

    /// Writes the sectors that are not kept as one batch, and unlocks all without waiting for the commit.
    /// Completes with `Outcome::Written`, or with `Outcome::Unchanged` if all are kept. Either proves every input.
    ///
    /// # Panics
    /// Unless there is one decision for each sector.
    pub fn finish_update_many(
        &mut self,
        now: Timestamp,
        id: OperationId,
        decisions: Vec<UpdateDecision>,
        context: C,
    ) {
        self.advance_clock_without_lock_scan(now);
        if let Err(error) = self.check_decision_is_awaited(id) {
            return self.push_completion(context, Err(error));
        }
        assert_eq!(decisions.len(), self.scheduler[id].targets.len(), "expected one decision per sector");
        self.scheduler[id].context = Some(context);
        if decisions.iter().all(|decision| matches!(decision, UpdateDecision::Keep)) {
            self.prove_inputs(id);
        } else {
            self.prepare_write(id, decisions);
        }
        self.scheduler.wake(id);
        self.run_woken_operations();
    }

    fn prove_inputs(&mut self, id: OperationId) {
        for index in 1..self.scheduler[id].targets.len() {
            self.wait_for_commit(self.sectors[self.scheduler[id].targets[index].entry].last_write, id);
        }
        self.complete_after_proof(id, self.scheduler[id].targets[0].entry, Ok(Outcome::Unchanged));
    }

    fn prepare_write(&mut self, id: OperationId, decisions: Vec<UpdateDecision>) {
        self.scheduler[id].step = Step::Write;
        for (mut target, decision) in mem::take(&mut self.scheduler[id].targets).into_iter().zip(decisions) {
            match decision {
                UpdateDecision::Keep => {
                    // The write may go to another array than this value did, and must not commit without it.
                    self.wait_for_commit(self.sectors[target.entry].last_write, id);
                    self.scheduler[id].kept_entries.push(target.entry);
                    continue;
                }
                UpdateDecision::Discard => target.is_discard = true,
                UpdateDecision::Write(body) => match self.check_body(&body) {
                    Ok(()) => target.body = Some(body),
                    Err(cause) => self.scheduler[id].step = Step::Complete(Err(cause.into())),
                },
            }
            self.scheduler[id].targets.push(target);
        }
    }
}
