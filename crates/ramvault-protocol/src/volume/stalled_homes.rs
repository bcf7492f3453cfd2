//! Refuses calls to silent and paused homes while those together have half of `max_open_operations`.
//!
//! The limit applies at admission, because a sent write cannot fail without effect.

use super::lock_scan::SILENCE_DIVISOR;
use super::scheduler::is_later_generation;
use super::{HomeLocation, Overload, VolumeError, VolumeState};

/// The last 1 / this of `max_open_operations` is kept from homes that are late.
const RESERVE_DIVISOR: usize = 8;

/// What a new call does with one of its sectors.
#[derive(Clone, Copy)]
pub(super) enum SectorAccess {
    Read,
    /// A write or an update.
    Write,
    /// A discard or `WaitErased`, which needs the home even if the sector has a line.
    Erase,
}

impl<C> VolumeState<C> {
    /// Refuses an `access` of `sector` that would wait for a stalled `home`, if the stalled homes are at the limit.
    pub(super) fn check_stalled_home_limit(
        &self,
        sector: u64,
        location: HomeLocation,
        access: SectorAccess,
    ) -> Result<(), VolumeError> {
        let home = location.home;
        let limit = self.get_paused_write_limit();
        // Another quarter is divided among the homes, so that one fault refuses no call to a home that is only late.
        let is_within_reserve =
            || self.arrays[home].open_operation_count < limit.div_ceil(2 * self.layout.home_count());
        if self.scheduler.get_open_weight() < limit {
            return Ok(());
        }
        // A call that tests a reported home has its own limit, and must succeed if the fault has ended.
        if !self.has_stalled_requests(home)
            || !self.would_wait_for_home(sector, location, access, self.has_stalled_reads(home))
            || is_within_reserve()
            || self.can_await_recovery(home)
            || self.count_stalled_operations() < limit
        {
            return self.check_late_home_limit(sector, location, access);
        }
        let timeout = self.config.operation_timeout / SILENCE_DIVISOR;
        let cause =
            self.get_reported_cause(home).unwrap_or_else(|| self.describe_timeout_after(home, timeout));
        Err(VolumeError::Unavailable(cause))
    }

    /// At a high rate, a silent home takes every operation before it counts as stalled. It is late if an operation that
    /// began after its last answer has succeeded, or for a write, one that began during its pause at the spare limit.
    fn check_late_home_limit(
        &self,
        sector: u64,
        location: HomeLocation,
        access: SectorAccess,
    ) -> Result<(), VolumeError> {
        let (state, limit) = (&self.arrays[location.home], self.config.max_open_operations);
        let is_paused = state.members.is_spare_memory_full
            && !matches!(access, SectorAccess::Read)
            && is_later_generation(self.newest_success_generation, state.recovery.pause_generation);
        let is_late = state.silent_since.is_some()
            && is_later_generation(self.newest_success_generation, state.answer_generation);
        if self.scheduler.get_open_weight() >= limit - limit / RESERVE_DIVISOR
            && state.open_operation_count * self.layout.home_count() > limit + limit / 2
            && (is_late || is_paused)
            && self.would_wait_for_home(sector, location, access, true)
        {
            let array = self.layout.get_array_name(location.home);
            return Err(VolumeError::Overloaded(Overload::LateHome { array, limit }));
        }
        Ok(())
    }

    /// A batch counts once for each of its stalled homes.
    fn count_stalled_operations(&self) -> usize {
        let homes = (0..self.layout.home_count()).filter(|&home| self.has_stalled_requests(home));
        homes.map(|home| self.arrays[home].open_operation_count).sum()
    }

    fn has_stalled_requests(&self, home: usize) -> bool {
        let state = &self.arrays[home];
        // A report ends the silence of a home that has not attached, whose calls still wait for `attach_timeout`.
        self.is_home_stalled(home)
            || self.has_stalled_reads(home)
            || (!state.is_attached && state.unavailability.is_some())
    }

    fn has_stalled_reads(&self, home: usize) -> bool {
        let (state, timeout) = (&self.arrays[home], self.config.operation_timeout / SILENCE_DIVISOR);
        state.has_open_read()
            && state.reads_silent_since.is_some_and(|since| since.saturating_add(timeout) <= self.now)
    }

    fn would_wait_for_home(
        &self,
        sector: u64,
        location: HomeLocation,
        access: SectorAccess,
        has_late_reads: bool,
    ) -> bool {
        let home = location.home;
        let entry = self.sectors.find_key(sector as u32).map(|key| &self.sectors[key]);
        let (has_line, is_attached) =
            (entry.is_some_and(|entry| entry.line.is_some()), self.arrays[home].is_attached);
        match access {
            SectorAccess::Read if has_line => false,
            SectorAccess::Read => {
                !is_attached
                    || self.has_uncommitted_write(sector as u32)
                    || (has_late_reads && !self.sectors.has_value(sector as u32, location))
            }
            SectorAccess::Write => !has_line || !is_attached,
            SectorAccess::Erase => true,
        }
    }
}
