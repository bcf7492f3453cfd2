//! The callers' entry points: they validate an operation, apply the limits and open it.

use std::slice;

use smallvec::SmallVec;

use super::scheduler::{Step, Target};
use super::sectors::EntryKey;
use super::stalled_homes::SectorAccess;
use super::{
    Body, HomeLocation, InvalidArgument, MAX_BATCH_SECTORS, Operation, OperationId, Overload, SectorValue,
    SectorWrite, UpdateDecision, UpdateStart, VolumeError, VolumeState, VolumeStatus, compute_call_weight,
};
use crate::{Cap, Timestamp};

type Locations = SmallVec<[HomeLocation; 1]>;

impl<C> VolumeState<C> {
    /// Starts `operation`. Writes and updates of one sector take effect in the order of submission.
    pub fn submit(&mut self, now: Timestamp, operation: Operation, context: C) {
        self.submit_with_deadline(now, operation, None, context);
    }

    /// Like `submit`, followed by `set_deadline`.
    pub fn submit_with_deadline(
        &mut self,
        now: Timestamp,
        operation: Operation,
        deadline: Option<Timestamp>,
        context: C,
    ) {
        self.advance_clock(now);
        let result = match operation {
            Operation::Read { sector } => self.open_without_body(sector, Step::Read),
            Operation::Write(mut write) => self.open_writes(slice::from_mut(&mut write), Step::Write),
            Operation::WriteCold(mut write) => self
                .open_writes(slice::from_mut(&mut write), Step::Write)
                .inspect(|&id| self.scheduler[id].is_cold = true),
            Operation::WriteBatch(mut writes) => self.open_writes(&mut writes, Step::Write),
            Operation::Import { sector, value: SectorValue { version, content } } => {
                let body = content.get_body().cloned();
                self.open_writes(
                    &mut [SectorWrite { sector, body, expected_version: None }],
                    Step::Import { version, content },
                )
            }
            Operation::Inspect { sector } => self
                .open_without_body(sector, Step::Read)
                .inspect(|&id| self.scheduler[id].allows_unverified = true),
            Operation::Accept(acceptance) => self.open_acceptance(*acceptance),
            Operation::OfferCopies { copies, mode } => self.open_offer(copies, mode),
            Operation::Snapshot(id, command) => return self.run_snapshot_command(id, *command, context),
            Operation::FindDamagedSectors { first_sector } => self.open_listing(first_sector),
            Operation::Export(command) => {
                let result = self.run_export_command(command);
                return self.push_completion(context, result);
            }
            Operation::ChangeLifecycle(lifecycle) => {
                return self.start_lifecycle_change(lifecycle, deadline, context);
            }
            Operation::WaitErased { sector, version } => {
                self.open_without_body(sector, Step::CheckErasedVersion(version))
            }
        };
        match result {
            Ok(id) => {
                self.scheduler[id].context = Some(context);
                self.set_deadline(id, deadline);
                self.run_operation(id);
                self.run_woken_operations();
            }
            Err(error) => self.push_completion(context, Err(error)),
        }
    }

    /// Locks `sector` and reads it for an update's function. Follow with `finish_update` or
    /// `cancel_update`. `make_context` is called only if the value is not returned at once.
    pub fn begin_update(
        &mut self,
        now: Timestamp,
        sector: u64,
        make_context: impl FnOnce(OperationId) -> C,
    ) -> Result<UpdateStart, VolumeError> {
        self.advance_clock(now);
        let id = self
            .open_without_body(sector, Step::ReadForUpdate)
            .inspect_err(|error| self.count_error(error))?;
        if let Err(error) = self.check_verified(id, self.scheduler[id].targets[0].entry) {
            self.remove_operation(id);
            return Err(error);
        }
        // An update's read cannot fail otherwise without an event, so `id` stays open.
        self.run_operation(id);
        let operation = &mut self.scheduler[id];
        if matches!(operation.step, Step::AwaitDecision) {
            return Ok(UpdateStart { id, value: self.sectors[operation.targets[0].entry].value.clone() });
        }
        operation.context = Some(make_context(id));
        Ok(UpdateStart { id, value: None })
    }

    /// Carries out what the update's function decided, and unlocks the sector without waiting for
    /// the commit. It cannot conflict, because other writes queue behind the lock.
    pub fn finish_update(&mut self, now: Timestamp, id: OperationId, decision: UpdateDecision, context: C) {
        self.advance_clock(now);
        if let Err(error) = self.check_decision_is_awaited(id) {
            return self.push_completion(context, Err(error));
        }
        let step = match decision {
            UpdateDecision::Keep => Step::Read,
            UpdateDecision::Discard => {
                self.scheduler[id].targets[0].is_discard = true;
                Step::Write
            }
            UpdateDecision::Write(body) => match self.check_body(&body) {
                Ok(()) => {
                    self.scheduler[id].targets[0].body = Some(body);
                    Step::Write
                }
                Err(cause) => Step::Complete(Err(cause.into())),
            },
        };
        self.scheduler[id].step = step;
        self.scheduler[id].context = Some(context);
        self.scheduler.wake(id);
        self.run_woken_operations();
    }

    pub(super) fn check_decision_is_awaited(&mut self, id: OperationId) -> Result<(), VolumeError> {
        if self.scheduler.is_open(id) && matches!(self.scheduler[id].step, Step::AwaitDecision) {
            return Ok(());
        }
        Err(match (self.update_errors.remove(&id), &self.status) {
            (_, VolumeStatus::Failed(error)) => error.clone(),
            (Some(error), _) => error,
            _ => VolumeError::Unavailable(self.describe_timeout(self.layout.cache_array())),
        })
    }

    /// Abandons an update, and drops its context without a completion. It has no effect after
    /// `finish_update`, an error or a timeout.
    pub fn cancel_update(&mut self, now: Timestamp, id: OperationId) {
        self.advance_clock(now);
        self.update_errors.remove(&id);
        if self.scheduler.is_open(id)
            && matches!(
                self.scheduler[id].step,
                Step::ReadForUpdate | Step::LoadForUpdateMany | Step::AwaitDecision
            )
        {
            self.remove_operation(id);
            self.run_woken_operations();
        }
    }

    fn open_without_body(&mut self, sector: u64, step: Step) -> Result<OperationId, VolumeError> {
        let location = self.check_sector(sector)?;
        let key = self.sectors.find_key(sector as u32);
        if key.is_some_and(|key| self.is_line_read(&step, key))
            || self.is_last_copy_read(&step, sector as u32, location)
        {
            self.check_volume_admission(&[location])?;
        } else {
            self.check_admission(&[location])?;
        }
        let access = match step {
            Step::Read => SectorAccess::Read,
            Step::CheckErasedVersion(_) => SectorAccess::Erase,
            _ => SectorAccess::Write,
        };
        self.check_stalled_home_limit(sector, location, access)?;
        let entry = self.sectors.pin_sector(sector as u32, location);
        if matches!(step, Step::Read | Step::ReadForUpdate) && self.sectors[entry].value.is_some() {
            self.counters.memory_read_count += 1;
        }
        let target = Target { entry, body: None, is_discard: false, expected_version: None };
        Ok(self.open_operation(SmallVec::from_buf([target]), step))
    }

    pub(super) fn open_writes(
        &mut self,
        writes: &mut [SectorWrite],
        step: Step,
    ) -> Result<OperationId, VolumeError> {
        let locations = self.check_batch(writes.iter().map(|write| write.sector))?;
        writes.iter().filter_map(|write| write.body.as_ref()).try_for_each(|body| self.check_body(body))?;
        self.check_admission(&locations)?;
        for (write, location) in writes.iter().zip(&locations) {
            let access = if write.body.is_some() { SectorAccess::Write } else { SectorAccess::Erase };
            self.check_stalled_home_limit(write.sector, *location, access)?;
        }
        let mut targets = SmallVec::with_capacity(writes.len());
        for (write, location) in writes.iter_mut().zip(locations) {
            targets.push(Target {
                entry: self.sectors.pin_sector(write.sector as u32, location),
                is_discard: write.body.is_none(),
                body: write.body.take(),
                expected_version: write.expected_version,
            });
        }
        Ok(self.open_operation(targets, step))
    }

    pub(super) fn open_operation(&mut self, targets: SmallVec<[Target; 1]>, step: Step) -> OperationId {
        let deadline = self
            .now
            .saturating_add(self.config.operation_timeout.saturating_sub(self.delay_meter.input_delay));
        self.expiry_deadline = Some(self.expiry_deadline.map_or(deadline, |time| time.min(deadline)));
        let write_count =
            if matches!(step, Step::Read | Step::CheckErasedVersion(_)) { 0 } else { targets.len() };
        let needs_locks =
            matches!(step, Step::Write | Step::Accept | Step::ReadForUpdate | Step::LoadForUpdateMany);
        let weight = compute_call_weight(targets.len(), self.config.max_open_operations);
        let id = self.scheduler.insert(self.now, deadline, targets, step, weight);
        // Before any other wait, or a later call that has less to wait for would take effect first.
        if needs_locks {
            self.acquire_locks(id);
        }
        self.scheduler[id].first_confirmation_token = self.get_next_confirmation_token();
        self.scheduler[id].write_count = write_count;
        self.scheduler[id].preceding_count += self.delay_meter.input_count;
        self.awaited_write_count += write_count;
        self.wait_for_recovery(self.layout.cache_array(), id);
        for index in 0..self.scheduler[id].targets.len() {
            let entry = self.scheduler[id].targets[index].entry;
            if let Some(evicted) = self.sectors.record_access(entry) {
                self.retain_evicted_entry(evicted);
            }
            let home = self.sectors[entry].location.home;
            if !self.scheduler[id].homes.contains(&home) {
                self.scheduler[id].homes.push(home);
                let state = &mut self.arrays[home];
                if state.open_operation_count == 0 {
                    state.answer_generation = id.generation;
                }
                state.open_operation_count += weight;
            }
            if !self.needs_home(&self.scheduler[id].step, entry) {
                continue;
            }
            self.wait_for_recovery(home, id);
            if !self.is_home_ready(home) {
                self.scheduler.block(id);
                self.arrays[home].attach_waiters.push(id);
                if self.scheduler[id].targets.len() > 1 && self.now < self.attach.deadline {
                    self.attach_lock_deadline = Some(self.attach.deadline);
                }
            }
        }
        self.record_if_delayed(id);
        id
    }

    pub(super) fn check_sector(&self, sector: u64) -> Result<HomeLocation, InvalidArgument> {
        let capacity = self.layout.capacity();
        self.layout.locate_sector(sector).ok_or(InvalidArgument::SectorOutOfRange { sector, capacity })
    }

    pub(super) fn check_body(&self, body: &Body) -> Result<(), InvalidArgument> {
        let (expected, actual) = (self.layout.body_bytes(), body.get_length());
        if actual == expected { Ok(()) } else { Err(InvalidArgument::BodyLength { expected, actual }) }
    }

    pub(super) fn check_batch(
        &mut self,
        sectors: impl ExactSizeIterator<Item = u64> + Clone,
    ) -> Result<Locations, InvalidArgument> {
        let limit = MAX_BATCH_SECTORS.min(self.layout.line_count() as usize);
        if !(1..=limit).contains(&sectors.len()) {
            return Err(InvalidArgument::BatchLength { actual: sectors.len(), limit });
        }
        let mut locations = Locations::new();
        for (index, sector) in sectors.clone().enumerate() {
            locations.push(self.check_sector(sector)?);
            if sectors.clone().take(index).any(|earlier| earlier == sector) {
                return Err(InvalidArgument::DuplicateSector { sector });
            }
        }
        Ok(locations)
    }

    pub(super) fn needs_home(&self, step: &Step, key: EntryKey) -> bool {
        let entry = &self.sectors[key];
        !self.is_line_read(step, key) && !self.is_last_copy_read(step, entry.sector, entry.location)
    }

    /// A line is its sector's value whatever the home holds, so reading it needs no home. A write is acknowledged
    /// without the home too, which may be lost already.
    fn is_line_read(&self, step: &Step, key: EntryKey) -> bool {
        matches!(step, Step::Read) && self.is_ready() && self.sectors[key].line.is_some()
    }

    /// A committed value in memory is its sector's newest, and no other copy outlasts a lost home. A migration's reads
    /// must verify the members instead.
    fn is_last_copy_read(&self, step: &Step, sector: u32, location: HomeLocation) -> bool {
        matches!(step, Step::Read)
            && self.is_permanently_unavailable(location.home)
            && self.is_home_ready(location.home)
            && self.serving_config.is_none()
            && self.sectors.has_value(sector, location)
            && !self.has_uncommitted_write(sector)
    }

    pub(super) fn check_admission(&self, locations: &[HomeLocation]) -> Result<(), VolumeError> {
        self.check_volume_admission(locations)?;
        let mut homes =
            locations.iter().map(|location| location.home).filter(|&home| !self.can_await_recovery(home));
        if locations.iter().all(|location| location.home == locations[0].home) {
            return homes.try_for_each(|home| self.check_availability(home));
        }
        homes.try_for_each(|home| self.check_cross_home_availability(home))
    }

    /// Checks the volume, its limit and the cache array.
    pub(super) fn check_volume_admission(&self, locations: &[HomeLocation]) -> Result<(), VolumeError> {
        if let VolumeStatus::Failed(error) = &self.status {
            return Err(error.clone());
        }
        self.check_not_retiring()?;
        let cache = self.layout.cache_array();
        if !self.can_await_recovery(cache) {
            self.check_availability(cache)?;
        }
        // A load outlives a cancelled operation, so those that no open operation can account for count too.
        let open_count = self.scheduler.get_open_weight();
        let orphaned_count = self.open_load_count.saturating_sub(open_count + self.awaited_write_count);
        let limit = self.config.max_open_operations;
        // Those of a silent home must not refuse the calls of the others.
        let has_excess_loads = |array: usize| self.arrays[array].open_load_count >= limit / self.arrays.len();
        let mut arrays = locations.iter().map(|location| location.home).chain([cache]);
        let is_full =
            open_count + orphaned_count >= limit && (open_count >= limit || arrays.any(has_excess_loads));
        if Cap::OpenOperations.mark_if(is_full) {
            return Err(VolumeError::Overloaded(Overload::OpenOperations { limit }));
        }
        Ok(())
    }

    /// Refuses at once what would otherwise hold an operation's slot until its timeout.
    pub(super) fn check_availability(&self, array: usize) -> Result<(), VolumeError> {
        let state = &self.arrays[array];
        if state.is_refusing || self.is_permanently_unavailable(array) || self.has_missed_attach(array) {
            return Err(self.create_refusal(array));
        }
        Ok(())
    }
}
