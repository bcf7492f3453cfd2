//! All slots of a host. Nothing here blocks.

use std::collections::{BTreeMap, HashMap};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use ramvault_channel::Measurement;
use ramvault_enclave::control::EnclaveStatus;

use super::enclave::Enclave;
use super::leave_rule::{LeaveTerms, create_cancellation};
use super::memory::MemorySurvey;
use super::repair_budget::{Joiner, RepairShare};
use super::slot::{Intent, SlotState};
use super::standby::StandbyPorts;
use super::successor::ReplacementMethod;
use crate::{MemberReport, SlotId, SlotStatus};

/// A build that is unusable for less time may be on its way from another host, and is no crash loop.
const BUILD_RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// The starter thread passes through its loop every second, unless a call on the file system blocks.
const STARTER_TIMEOUT: Duration = Duration::from_secs(10);

/// Why a build cannot start.
pub(super) struct BuildError {
    cause: String,
    first_seen_at: Instant,
}

#[derive(Default)]
pub(super) struct SlotTable {
    pub slots: BTreeMap<SlotId, SlotState>,
    /// For every slot of the layout. Empty without a layout.
    pub leave_terms: BTreeMap<SlotId, LeaveTerms>,
    /// That of the layout.
    pub generation: Option<u64>,
    /// When the starter thread last looked for an empty slot.
    pub starter_progress_time: Option<Instant>,
    pub standby_ports: StandbyPorts,
    pub repair_share: RepairShare,
    /// The host's `memory_mib`.
    pub memory_limit_bytes: Option<u64>,
    pub memory_survey: Arc<RwLock<MemorySurvey>>,
    /// Successors have borrowed the memory of a new slot, such as a standby's. They leave, and then it starts.
    pub is_memory_overcommitted: bool,
    /// By array, while the host drains.
    pub drain_margins: Option<BTreeMap<usize, u8>>,
    /// Whether each build that a slot needs could start when it was last checked, or else why not.
    pub build_checks: HashMap<Measurement, Result<(), BuildError>>,
}

impl SlotTable {
    /// Adds a process to its slot. The slot is missing if the layout omits it, or if there is no layout yet.
    pub fn add_enclave(&mut self, enclave: Arc<Enclave>) {
        let (id, address) = (enclave.label.id, enclave.listen_address());
        let slot = self.slots.entry(id).or_insert_with(|| {
            let mut slot = SlotState::new(id, address, address);
            slot.intent = if self.leave_terms.is_empty() { Intent::Keep } else { Intent::Vacate };
            slot
        });
        slot.start_count += 1;
        // Among equals the first counts as the member, and one that was adopted late holds the shards.
        slot.enclaves.insert(0, enclave);
        self.update_slot(&self.slots[&id]);
    }

    pub fn set_build_checks(&mut self, checks: Vec<(Measurement, anyhow::Result<()>)>) {
        let convert_check = |(measurement, check): (Measurement, anyhow::Result<()>)| {
            let previous = self.build_checks.get(&measurement).and_then(|check| check.as_ref().err());
            let first_seen_at = previous.map_or_else(Instant::now, |error| error.first_seen_at);
            (measurement, check.map_err(|error| BuildError { cause: format!("{error:#}"), first_seen_at }))
        };
        self.build_checks = checks.into_iter().map(convert_check).collect();
    }

    fn get_build_error(&self, slot: &SlotState) -> Option<&BuildError> {
        self.build_checks.get(&slot.get_target()?.certificate.measurement)?.as_ref().err()
    }

    /// Returns why `slot` has no working enclave, once that is unlikely to pass by itself.
    pub fn get_crash_loop_cause<'a>(&'a self, slot: &'a SlotState) -> Option<&'a str> {
        if slot.enclaves.is_empty()
            && self.starter_progress_time.is_some_and(|time| time.elapsed() >= STARTER_TIMEOUT)
        {
            return Some("the thread that starts enclaves is blocked; check the host's file system");
        }
        match self.get_build_error(slot).filter(|_| slot.enclaves.is_empty()) {
            Some(error) => (error.first_seen_at.elapsed() >= BUILD_RECOVERY_TIMEOUT).then_some(&error.cause),
            None => {
                let enclave = slot.get_member_enclave();
                // The failures of a successor say nothing about the incumbent.
                let is_incumbent = enclave.is_some_and(|enclave| slot.get_leave_cause(enclave).is_some());
                slot.get_start_failure_cause(enclave).or(slot.get_exit_loop_cause()).filter(|_| !is_incumbent)
            }
        }
    }

    /// Forgets the layout. A drain continues.
    pub fn clear_slots(&mut self) {
        let (drain_margins, memory_limit_bytes) = (self.drain_margins.take(), self.memory_limit_bytes);
        let memory_survey = self.memory_survey.clone();
        *self = Self { drain_margins, memory_limit_bytes, memory_survey, ..Self::default() };
    }

    /// Returns why the target of `slot` could not replace an enclave that leaves.
    pub fn find_build_obstacle(&self, slot: &SlotState) -> Option<String> {
        match self.build_checks.get(&slot.get_target()?.certificate.measurement) {
            Some(Ok(())) => None,
            Some(Err(error)) => Some(format!("its successor cannot start: {}", error.cause)),
            None => Some("its successor's build is not verified yet".to_owned()),
        }
    }

    /// Sends every enclave what it lacks, and repeats the requests to leave.
    pub fn update_enclaves(&mut self) {
        self.slots.retain(|_, slot| !(matches!(slot.intent, Intent::Vacate) && slot.enclaves.is_empty()));
        self.slots.values_mut().for_each(SlotState::update_port_lock);
        self.choose_replacement_methods();
        self.slots.values().for_each(|slot| self.update_slot(slot));
    }

    fn update_slot(&self, slot: &SlotState) {
        for enclave in &slot.enclaves {
            let leave = self.get_pending_leave(slot, enclave);
            if leave.is_some() && enclave.kill_if_unassigned() {
                continue;
            }
            let mut is_cancelled = self.is_memory_overcommitted && slot.is_filling_successor(enclave);
            if let Some((array_id, array)) = slot.get_target().and_then(|target| target.array.as_ref())
                && enclave.get_array_id().is_none_or(|actual| actual == *array_id)
            {
                enclave.set_array(array, (!slot.omits_dead_members).then_some(&slot.dead_members));
                is_cancelled |= enclave.is_obsolete_standby(array);
            }
            let request = leave.and_then(|leave| self.create_leave_request(enclave, leave));
            enclave.set_leave_request(request.or(is_cancelled.then(create_cancellation)));
        }
        slot.remove_surplus_enclaves();
    }

    /// Returns the slots that need a blank enclave and have its build, some of them only after a backoff.
    pub fn iter_empty_slots(&self) -> impl Iterator<Item = &SlotState> {
        let slots = self.slots.values().filter(|_| self.drain_margins.is_none());
        slots.filter(|slot| {
            (slot.enclaves.is_empty() || slot.should_start_successor())
                && slot.get_target().is_some()
                && self.get_build_error(slot).is_none()
                && !(self.is_memory_overcommitted && slot.has_never_started())
        })
    }

    /// Returns the joiners that share the repair budget. An array with a fixed rate does not take part.
    pub fn iter_joiners(&self) -> impl Iterator<Item = Joiner> {
        self.slots.values().filter_map(|slot| {
            let (enclave, (_, array)) = (slot.get_target_enclave()?, slot.get_target()?.array.as_ref()?);
            let progress = enclave.get_refill_progress()?;
            let has_fixed_rate = array.member_config.max_refill_rate.is_some();
            (!has_fixed_rate).then(|| Joiner { enclave: enclave.clone(), array: array.clone(), progress })
        })
    }

    pub fn handle_exit(&mut self, enclave: &Arc<Enclave>, status: Option<ExitStatus>) {
        let id = enclave.label.id;
        let is_planned =
            self.slots.get(&id).is_some_and(|slot| self.get_pending_leave(slot, enclave).is_some());
        let Some(slot) = self.slots.get_mut(&id) else { return };
        enclave.get_key().into_iter().for_each(|key| slot.dead_members.record_exit(key));
        let Some(index) = slot.enclaves.iter().position(|other| Arc::ptr_eq(other, enclave)) else { return };
        slot.enclaves.remove(index);
        slot.reserve_port();
        slot.update_port_lock();
        if !is_planned {
            slot.handle_failure(enclave, status);
        }
        if matches!(slot.intent, Intent::Vacate) && slot.enclaves.is_empty() {
            self.slots.remove(&id);
        }
    }

    /// `answer` is what the slot's current enclave said. Returns `None` for a slot that is only reserved.
    pub fn get_status(
        &self,
        slot: &SlotState,
        host: &str,
        answer: Option<EnclaveStatus>,
    ) -> Option<SlotStatus> {
        let enclave = slot.get_member_enclave();
        let label = enclave.map(|enclave| enclave.label).or(slot.get_target().map(|target| target.label))?;
        let mut pending_leave = enclave.and_then(|enclave| self.get_pending_leave(slot, enclave));
        if let Some(leave) = pending_leave.as_mut().filter(|leave| leave.obstacle.is_none()) {
            leave.obstacle = describe_obstacle(answer.as_ref());
        }
        Some(SlotStatus {
            array: slot.id.array,
            slot: slot.id.slot,
            host: host.to_owned(),
            address: slot.advertised_address,
            pid: enclave.map(|enclave| enclave.pid()),
            release: label.release,
            restart_count: slot.start_count.saturating_sub(1),
            crash_loop_cause: self.get_crash_loop_cause(slot).map(str::to_owned),
            resident_bytes: 0,
            pending_leave,
            stop_first_cause: match &slot.replacement_method {
                ReplacementMethod::StopFirst { cause } => Some(cause.clone()),
                ReplacementMethod::Undecided | ReplacementMethod::Prefill => None,
            },
            disconnected_hosts: Vec::new(),
            report: answer.map(MemberReport::from).unwrap_or_default(),
        })
    }
}

fn describe_obstacle(answer: Option<&EnclaveStatus>) -> Option<String> {
    let Some(answer) = answer else { return Some("the enclave does not answer".to_owned()) };
    if answer.has_unreachable_successor {
        return Some("the signer cannot reach its successor; a connected signer repeats the test".to_owned());
    }
    answer.member.leave_refusal.map(|refusal| {
        format!("the array would keep {} voters, and needs {}", refusal.voter_count, refusal.required_count)
    })
}
