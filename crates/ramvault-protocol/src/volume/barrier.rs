//! A sequence of tokens that an array passes in order, and the operations that wait for them.

use std::collections::VecDeque;

use smallvec::{SmallVec, smallvec};

use super::OperationId;
use super::scheduler::Scheduler;

/// Tokens start at 1, so token 0 has always been reached.
#[derive(Default)]
pub(super) struct Barrier {
    issued: u64,
    reached: u64,
    /// Sorted by token, each once. Thousands of reads can wait for an older one of a few confirmations.
    waiters: VecDeque<(u64, SmallVec<[OperationId; 2]>)>,
}

impl Barrier {
    pub fn issue_token(&mut self) -> u64 {
        self.issued += 1;
        self.issued
    }

    pub fn get_last_token(&self) -> u64 {
        self.issued
    }

    pub fn get_open_count(&self) -> u64 {
        self.issued - self.reached
    }

    pub fn has_reached(&self, token: u64) -> bool {
        token <= self.reached
    }

    /// Blocks operation `id` until `token` is reached, unless it already is.
    pub fn wait_for<C>(&mut self, token: u64, id: OperationId, scheduler: &mut Scheduler<C>) {
        if self.has_reached(token) {
            return;
        }
        scheduler.block(id);
        if self.waiters.back().is_none_or(|&(last, _)| last < token) {
            return self.waiters.push_back((token, smallvec![id]));
        }
        match self.waiters.binary_search_by_key(&token, |&(other, _)| other) {
            Ok(index) => self.waiters[index].1.push(id),
            Err(index) => self.waiters.insert(index, (token, smallvec![id])),
        }
    }

    /// Reaches every token up to `token`.
    pub fn advance_to<C>(&mut self, token: u64, scheduler: &mut Scheduler<C>) {
        assert!(token <= self.issued, "the array reported token {token}, but the last is {}", self.issued);
        self.reached = self.reached.max(token);
        for (_, ids) in self.waiters.iter().take_while(|(waited, _)| *waited <= token) {
            ids.iter().for_each(|&id| scheduler.prefetch(id));
        }
        while let Some((_, ids)) = self.waiters.pop_front_if(|(waited, _)| *waited <= token) {
            ids.into_iter().for_each(|id| scheduler.wake(id));
        }
    }

    /// Returns the waiters through `last_token`. It may include closed operations, and one operation several times.
    pub fn list_waiters(&self, last_token: u64) -> Vec<OperationId> {
        self.waiters
            .iter()
            .take_while(|(token, _)| *token <= last_token)
            .flat_map(|(_, ids)| ids)
            .copied()
            .collect()
    }

    pub fn remove_closed_waiters<C>(&mut self, scheduler: &Scheduler<C>) {
        self.waiters.retain_mut(|(_, ids)| {
            ids.retain(|id| scheduler.is_open(*id));
            !ids.is_empty()
        });
    }
}
