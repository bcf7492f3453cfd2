//! The memory of one host. Tables and spares become resident late, so each member is charged its plan.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use ramvault_enclave::read_uncharged_bytes;
use ramvault_protocol::MemoryPlan;

use super::Supervisor;
use super::slot::SlotState;
use super::table::SlotTable;
use crate::reservations::{
    LockedAmounts, Reservation, ReservationLocks, compute_volume_tag, survey_reservations,
};
use crate::system::{get_anonymous_bytes, subtract_host_reserve};

/// The id of the volume, and that of the claim under which it was created.
const MAX_OWN_VOLUME_COUNT: usize = 2;
const MAX_REPORTED_FILE_COUNT: usize = 4;

/// The last survey of the machine.
#[derive(Default)]
pub(super) struct MemorySurvey {
    start_time: Option<Instant>,
    locked_amounts: LockedAmounts,
    reservations: Vec<Reservation>,
    own_volumes: VecDeque<u64>,
}

impl MemorySurvey {
    fn iter_foreign_reservations(&self) -> impl Iterator<Item = &Reservation> {
        let is_foreign =
            |other: &&Reservation| other.volume_tag.is_none_or(|tag| !self.own_volumes.contains(&tag));
        self.reservations.iter().filter(is_foreign)
    }

    /// Returns the available memory that no other volume has reserved, and how much their reservations have taken.
    fn measure_unreserved_bytes(&self) -> (u64, u64) {
        let charges = Vec::from_iter(self.iter_foreign_reservations().map(|other| &other.charge));
        let (available_bytes, unreserved_bytes) = read_uncharged_bytes(&charges).unwrap_or_default();
        (unreserved_bytes, available_bytes - unreserved_bytes)
    }
}

/// Returns the unreserved memory, plus what the processes of `plans` already hold of their planned bytes.
/// Also returns what other volumes' reservations have taken from that.
fn measure_capacity(plans: &[(u32, u64)], survey: &MemorySurvey) -> (u64, u64) {
    let read_usage =
        |&(pid, planned_bytes): &(u32, u64)| get_anonymous_bytes(pid).unwrap_or(0).min(planned_bytes);
    let earlier_usages = Vec::from_iter(plans.iter().map(read_usage));
    let (unreserved_bytes, reserved_bytes) = survey.measure_unreserved_bytes();
    // With the lower of two readings, no page counts twice if a process grows or exits meanwhile.
    let usages = plans.iter().zip(earlier_usages).map(|(plan, bytes)| read_usage(plan).min(bytes));
    (unreserved_bytes + usages.sum::<u64>(), reserved_bytes)
}

impl SlotState {
    /// Returns the memory of one member of this slot.
    pub fn get_member_bytes(&self, get_bytes: fn(MemoryPlan) -> u64) -> u64 {
        let array = self.get_target().and_then(|target| target.array.as_ref());
        array.map_or(0, |(_, array)| array.compute_member_bytes(get_bytes))
    }
}

impl SlotTable {
    /// Returns the pid of each enclave, and the planned bytes of its members. One whose slot has moved away has no plan.
    fn list_memory_plans(&self) -> Vec<(u32, u64)> {
        let mut plans = BTreeMap::<_, u64>::new();
        for slot in self.slots.values() {
            for member in &slot.members {
                *plans.entry(member.pid()).or_default() += slot.get_member_bytes(MemoryPlan::get_total_bytes);
            }
        }
        plans.into_iter().collect()
    }

    /// Returns what the members' plans leave for successors.
    pub fn compute_free_bytes(&self) -> u64 {
        let (capacity_bytes, _) = measure_capacity(&self.list_memory_plans(), &self.memory_survey.read());
        let usable_bytes = subtract_host_reserve(capacity_bytes);
        let planned_bytes =
            self.slots.values().map(|slot| slot.get_member_bytes(MemoryPlan::get_total_bytes)).sum();
        usable_bytes.min(self.memory_limit_bytes.unwrap_or(u64::MAX)).saturating_sub(planned_bytes)
    }
}

impl Supervisor {
    /// Returns the anonymous memory of the largest member of each slot that stays on this host. The members of an
    /// enclave divide its memory by their plans.
    pub(crate) fn measure_slot_bytes(&self) -> u64 {
        let table = self.shared.table.lock();
        let plans = table.list_memory_plans();
        let slots =
            Vec::from_iter(table.slots.values().filter(|slot| slot.get_target().is_some()).map(|slot| {
                let pids = Vec::from_iter(slot.members.iter().map(|member| member.pid()));
                (pids, slot.get_member_bytes(MemoryPlan::get_total_bytes))
            }));
        drop(table);
        let measure_usage = |(pid, planned_bytes): (u32, u64)| {
            Some((pid, get_anonymous_bytes(pid)? as f64 / planned_bytes.max(1) as f64))
        };
        let usages: BTreeMap<_, _> = plans.into_iter().filter_map(measure_usage).collect();
        let measure_slot = |(pids, planned_bytes): (Vec<u32>, u64)| {
            pids.iter().filter_map(|pid| Some((usages.get(pid)? * planned_bytes as f64) as u64)).max()
        };
        slots.into_iter().filter_map(measure_slot).sum()
    }

    /// Returns the capacity, and what other volumes' reservations have taken from it.
    pub(crate) fn measure_memory_capacity(&self) -> (u64, u64) {
        let plans = self.shared.table.lock().list_memory_plans();
        measure_capacity(&plans, &self.memory_survey.read())
    }

    /// Returns some of the files by which volumes without a process reserve memory.
    pub(crate) fn list_reservation_files(&self) -> Vec<String> {
        let survey = self.memory_survey.read();
        let paths = survey.iter_foreign_reservations().filter_map(|other| other.path.as_ref());
        paths.take(MAX_REPORTED_FILE_COUNT).map(|path| path.display().to_string()).collect()
    }

    pub(crate) fn get_reservation_locks(&self) -> &ReservationLocks {
        &self.shared.launcher.reservation_locks
    }

    /// Omits the reservations under this name, which the volume's other hosts on this machine publish too.
    pub(crate) fn add_own_volume(&self, volume: &str) {
        let volumes = &mut self.memory_survey.write().own_volumes;
        volumes.push_front(compute_volume_tag(volume));
        volumes.truncate(MAX_OWN_VOLUME_COUNT);
    }

    /// Surveys the machine, unless the last survey started less than `max_age` ago. `locked_amounts` are those that
    /// another host of the machine has just read.
    pub(crate) fn survey_memory(&self, max_age: Duration, locked_amounts: Option<LockedAmounts>) {
        if self.memory_survey.read().start_time.is_some_and(|time| time.elapsed() < max_age) {
            return;
        }
        let start_time = Instant::now();
        let own_pids = self.shared.monitor.list_enclaves().iter().map(|enclave| enclave.pid()).collect();
        let locked_amounts = locked_amounts.unwrap_or_else(LockedAmounts::read);
        let reservations = survey_reservations(&self.directory, &own_pids, &locked_amounts);
        let mut survey = self.memory_survey.write();
        if survey.start_time < Some(start_time) {
            (survey.start_time, survey.reservations) = (Some(start_time), reservations);
            survey.locked_amounts = locked_amounts;
        }
    }

    /// Returns those of the last survey.
    pub(crate) fn get_locked_amounts(&self) -> LockedAmounts {
        self.memory_survey.read().locked_amounts.clone()
    }
}
