//! Inspects, lists and accepts the sectors that a restore could not prove current.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use ramvault_protocol::volume::{Acceptance, Operation as VolumeOperation, Outcome, UpdateDecision};

use crate::operation::extract_sector;
use crate::sector::copy_to_body;
use crate::{Error, Operation, Sector, Version, Volume};

const MAX_OPEN_CALLS: usize = 4_096;
/// A pass over many sectors takes at most 1 / this of `max_open_operations`.
const OPEN_OPERATIONS_DIVISOR: usize = 4;

impl Volume {
    /// Like [`read`](Self::read), but also returns a sector that [is unverified](Sector::is_unverified).
    ///
    /// Such a sector may be older than the last acknowledged write. Check it against outside records, and then call
    /// [`accept`](Self::accept) or [`accept_as`](Self::accept_as).
    pub fn inspect(&self, sector: u64) -> Operation<Sector> {
        Operation::new(self.submit(Ok(VolumeOperation::Inspect { sector })), extract_sector)
    }

    /// Makes an unverified sector of version `expected` serve, and returns its version from then on.
    ///
    /// It writes the same data or tombstone under a new version. An unwritten sector stays unwritten. Any other
    /// version gives [`Error::Conflict`]. A sector that is not unverified stays as it is.
    pub fn accept(&self, sector: u64, expected: Version) -> Operation<Version> {
        self.submit_acceptance(sector, expected, Ok(UpdateDecision::Keep))
    }

    /// Like [`write_if`](Self::write_if), but also replaces an unverified sector. `None` discards it.
    pub fn accept_as(&self, sector: u64, expected: Version, data: Option<&[u8]>) -> Operation<Version> {
        let decision =
            data.map_or(Ok(UpdateDecision::Discard), |data| copy_to_body(data).map(UpdateDecision::Write));
        self.submit_acceptance(sector, expected, decision)
    }

    fn submit_acceptance(
        &self,
        sector: u64,
        expected: Version,
        decision: Result<UpdateDecision, Error>,
    ) -> Operation<Version> {
        let acceptance =
            decision.map(|decision| Acceptance { sector, expected_version: Some(expected), decision });
        let receiver = self.submit(acceptance.map(|acceptance| VolumeOperation::Accept(acceptance.into())));
        Operation::new(receiver, |outcome| match outcome {
            Outcome::Written(version) => Some(version),
            outcome => extract_sector(outcome).map(|sector| sector.version()),
        })
    }

    /// Accepts every unverified sector in `sectors` **without a check**, and returns their number. It skips lost sectors.
    ///
    /// After an error, some are accepted, and the same call continues.
    pub async fn accept_sectors(&self, sectors: impl IntoIterator<Item = u64>) -> Result<u64, Error> {
        Ok(self.accept_sectors_and_count_lost(sectors).await?.0)
    }

    /// Like [`accept_sectors`](Self::accept_sectors), but also returns the number of lost sectors that it has skipped.
    pub async fn accept_sectors_and_count_lost(
        &self,
        sectors: impl IntoIterator<Item = u64>,
    ) -> Result<(u64, u64), Error> {
        let mut accepted_count = 0;
        let create_operation = |sector| {
            VolumeOperation::Accept(
                Acceptance { sector, expected_version: None, decision: UpdateDecision::Keep }.into(),
            )
        };
        let count_sector = |_, outcome| {
            accepted_count += u64::from(matches!(outcome, Outcome::Written(_)));
            ControlFlow::Continue(())
        };
        let lost_count = self.visit_restored_sectors(sectors, create_operation, count_sector).await?;
        Ok((accepted_count, lost_count))
    }

    /// Returns the first `max_count` unverified sectors from `first_sector` on, in ascending order. If there are that
    /// many, continue after the last one.
    pub async fn list_unverified_sectors(
        &self,
        first_sector: u64,
        max_count: usize,
    ) -> Result<Vec<u64>, Error> {
        let mut sectors = Vec::new();
        let add_sector = |sector, outcome| {
            sectors
                .extend(extract_sector(outcome).is_some_and(|value| value.is_unverified()).then_some(sector));
            if sectors.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        let create_operation = |sector| VolumeOperation::Inspect { sector };
        self.visit_restored_sectors(first_sector..self.capacity(), create_operation, add_sector).await?;
        sectors.truncate(max_count);
        Ok(sectors)
    }

    /// Runs one operation per sector, and passes their outcomes on in order. It skips the lost sectors, whose number it
    /// returns, and every sector of a volume that nothing was imported into.
    async fn visit_restored_sectors(
        &self,
        sectors: impl IntoIterator<Item = u64>,
        create_operation: impl Fn(u64) -> VolumeOperation,
        mut handle_outcome: impl FnMut(u64, Outcome) -> ControlFlow<()>,
    ) -> Result<u64, Error> {
        let attachment = self.get_current().get_attachment();
        if !attachment.description.layout.may_have_unverified_sectors() {
            return Ok(0);
        }
        let window =
            (attachment.options.max_open_operations / OPEN_OPERATIONS_DIVISOR).clamp(1, MAX_OPEN_CALLS);
        let submit = |sector| Operation::new(self.submit(Ok(create_operation(sector))), Some);
        let mut new_calls = sectors.into_iter().map(|sector| (sector, submit(sector)));
        let mut calls: VecDeque<_> = new_calls.by_ref().take(window).collect();
        let mut lost_count = 0;
        while let Some((sector, call)) = calls.pop_front() {
            let result = match call.await {
                Err(error) if error.is_retryable() => submit(sector).await,
                result => result,
            };
            match result.map(|outcome| handle_outcome(sector, outcome)) {
                Ok(ControlFlow::Break(())) => break,
                Ok(_) => {}
                Err(Error::Corrupt { .. }) => lost_count += 1,
                Err(Error::Lost { cause }) if cause.get_array() != crate::ArrayName::Cache => lost_count += 1,
                Err(error) => return Err(error),
            }
            calls.extend(new_calls.next());
        }
        Ok(lost_count)
    }
}
