//! All slots of a host. Nothing here blocks.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use ramvault_channel::{Measurement, ReleaseCertificate};
use ramvault_enclave::control::EnclaveStatus;
use ramvault_protocol::{ArrayId, Lease};
use ramvault_transport::PortForwarding;

use super::discovery::EnclaveLabel;
use super::enclave::{Enclave, HostedMember, Proof, SpareAddress};
use super::leave_rule::{LeavePolicy, create_cancellation};
use super::memory::MemorySurvey;
use super::ports::Port;
use super::repair_budget::{Joiner, RepairPolicy, RepairShare};
use super::slot::{Intent, SlotState, Target};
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
    /// Those of the slots and of the enclaves, by number. The enclaves of clones are in none.
    pub ports: BTreeMap<u16, Port>,
    /// The layout's arrays. A shared enclave lists its members, also the wiped ones, by their array's id.
    pub array_indexes: HashMap<ArrayId, usize>,
    /// The arrays of the layout's erased volumes.
    pub erased_arrays: HashSet<ArrayId>,
    /// The arrays that `down` is erasing, each with a lease during which none of its members starts.
    pub suspended_arrays: HashMap<ArrayId, Lease<Instant>>,
    /// All that the layout names. An adopted enclave needs its own for new members and to renew its evidence.
    pub certificates: Vec<ReleaseCertificate>,
    pub spare_address: Option<SpareAddress>,
    /// Set behind NAT.
    pub port_forwarding: Option<PortForwarding>,
    /// The port whose next enclave may start at `spare_address`.
    pub spare_user: Option<u16>,
    /// The layout's. The enclave at `spare_address` is one more.
    pub enclave_limit: Option<usize>,
    /// For every slot of the layout. Empty without a layout.
    pub leave_policies: BTreeMap<SlotId, LeavePolicy>,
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
    pub fn add_enclave(&mut self, enclave: &Arc<Enclave>) {
        self.ports.entry(enclave.label.port).or_default().enclaves.insert(0, enclave.clone());
        self.synchronize_members(enclave, None);
    }

    /// Gives each member of `enclave` its slot, and takes it from those that have ended. `status` is that of its exit.
    pub fn synchronize_members(&mut self, enclave: &Arc<Enclave>, status: Option<ExitStatus>) {
        for member in enclave.list_unhandled_members() {
            let Some(id) = member.resolve_id(|array_id| self.array_indexes.get(&array_id).copied()) else {
                continue;
            };
            if member.has_exited() {
                self.remove_member(id, &member, status);
            } else if self.slots.get(&id).is_none_or(|slot| !slot.members.contains(&member)) {
                self.add_member(id, member);
            }
        }
    }

    /// The slot is missing if the layout omits it, or if there is no layout yet.
    fn add_member(&mut self, id: SlotId, member: HostedMember) {
        let address = member.listen_address();
        let slot = self.slots.entry(id).or_insert_with(|| {
            let mut slot = SlotState::new(id, address, address);
            slot.intent = if self.leave_policies.is_empty() { Intent::Keep } else { Intent::Vacate };
            slot
        });
        slot.start_count += 1;
        // Among equals the first counts as the current member, and one that was adopted late holds the shards.
        slot.members.insert(0, member);
        self.update_slot(&self.slots[&id]);
    }

    fn remove_member(&mut self, id: SlotId, member: &HostedMember, status: Option<ExitStatus>) {
        let is_planned =
            self.slots.get(&id).is_some_and(|slot| self.get_pending_leave(slot, member).is_some());
        // A member that ended before its adoption waits for the first layout to create its slot.
        if self.slots.contains_key(&id) || self.generation.is_some() {
            member.mark_end_handled();
        }
        let Some(slot) = self.slots.get_mut(&id) else { return };
        member.get_key().into_iter().for_each(|key| slot.dead_members.record_exit(key));
        let Some(index) = slot.members.iter().position(|other| other == member) else { return };
        slot.members.remove(index);
        slot.omits_dead_members = false;
        if !is_planned {
            slot.handle_failure(member, status);
        }
        if matches!(slot.intent, Intent::Vacate) && slot.members.is_empty() {
            self.slots.remove(&id);
        }
    }

    /// Calls `synchronize_members` for every shared enclave.
    pub fn identify_members(&mut self) {
        let enclaves = Vec::from_iter(self.iter_enclaves().filter(|enclave| enclave.is_shared()).cloned());
        enclaves.iter().for_each(|enclave| self.synchronize_members(enclave, None));
    }

    pub fn set_build_checks(&mut self, checks: Vec<(Measurement, anyhow::Result<()>)>) {
        let convert_check = |(measurement, check): (Measurement, anyhow::Result<()>)| {
            let previous = self.build_checks.get(&measurement).and_then(|check| check.as_ref().err());
            let first_seen_at = previous.map_or_else(Instant::now, |error| error.first_seen_at);
            (measurement, check.map_err(|error| BuildError { cause: format!("{error:#}"), first_seen_at }))
        };
        self.build_checks = checks.into_iter().map(convert_check).collect();
    }

    pub fn get_build_error(&self, slot: &SlotState) -> Option<&BuildError> {
        self.build_checks.get(&slot.get_target()?.certificate.measurement)?.as_ref().err()
    }

    /// Returns why `slot` has no working member, once that is unlikely to pass by itself.
    pub fn get_crash_loop_cause<'a>(&'a self, slot: &'a SlotState) -> Option<&'a str> {
        if slot.members.is_empty()
            && self.starter_progress_time.is_some_and(|time| time.elapsed() >= STARTER_TIMEOUT)
        {
            return Some("the thread that starts enclaves is blocked; check the host's file system");
        }
        match self.get_build_error(slot).filter(|_| slot.members.is_empty()) {
            Some(error) => (error.first_seen_at.elapsed() >= BUILD_RECOVERY_TIMEOUT).then_some(&error.cause),
            None => {
                let member = slot.get_current_member();
                // The failures of a successor say nothing about the incumbent.
                let is_incumbent = member.is_some_and(|member| slot.get_leave_cause(member).is_some());
                slot.get_start_failure_cause(member).or(slot.get_exit_loop_cause()).filter(|_| !is_incumbent)
            }
        }
    }

    /// Forgets the layout. A drain continues, and the enclaves stay known until they exit.
    pub fn clear_slots(&mut self) {
        let (drain_margins, memory_limit_bytes) = (self.drain_margins.take(), self.memory_limit_bytes);
        let (memory_survey, mut ports) = (self.memory_survey.clone(), std::mem::take(&mut self.ports));
        ports.retain(|_, port| !port.enclaves.is_empty());
        *self = Self { ports, drain_margins, memory_limit_bytes, memory_survey, ..Self::default() };
    }

    /// Returns why the target of `slot` could not replace a member that leaves.
    pub fn find_build_refusal_reason(&self, slot: &SlotState) -> Option<String> {
        match self.build_checks.get(&slot.get_target()?.certificate.measurement) {
            Some(Ok(())) => None,
            Some(Err(error)) => Some(format!("its successor cannot start: {}", error.cause)),
            None => Some("its successor's build is not verified yet".to_owned()),
        }
    }

    /// Sends every member what it lacks, and repeats the requests to leave.
    pub fn update_enclaves(&mut self) {
        self.slots.retain(|_, slot| !(matches!(slot.intent, Intent::Vacate) && slot.members.is_empty()));
        self.update_ports();
        self.choose_replacement_methods();
        self.slots.values().for_each(|slot| self.update_slot(slot));
    }

    fn update_slot(&self, slot: &SlotState) {
        for member in &slot.members {
            if member.get_array_id().is_some_and(|array_id| self.erased_arrays.contains(&array_id)) {
                member.end_with_proof(Proof::Final, "its volume is erased");
                continue;
            }
            let leave = self.get_pending_leave(slot, member);
            if leave.is_some() && member.end_if_unassigned() {
                continue;
            }
            let mut is_cancelled = self.is_memory_overcommitted && slot.is_filling_successor(member);
            if let Some((array_id, array)) = slot.get_target().and_then(|target| target.array.as_ref())
                && member.get_array_id().is_none_or(|actual| actual == *array_id)
            {
                member.set_array(
                    array,
                    (!slot.omits_dead_members).then_some(&slot.dead_members),
                    self.spare_address,
                    self.port_forwarding.as_ref(),
                );
                is_cancelled |= member.is_obsolete_standby(array);
            }
            let request = leave.and_then(|leave| self.create_leave_request(slot.id, member, leave));
            member.set_leave_request(request.or(is_cancelled.then(create_cancellation)));
        }
        slot.remove_surplus_members();
    }

    /// Returns whether `slot` needs a blank member and has its build, possibly only after a backoff.
    pub fn needs_member(&self, slot: &SlotState) -> bool {
        self.drain_margins.is_none()
            && (slot.members.is_empty() || slot.should_start_successor())
            && slot.get_target().is_some_and(|target| !self.is_suspended(target))
            && self.get_build_error(slot).is_none()
            && !(self.is_memory_overcommitted && slot.has_never_started())
    }

    fn is_suspended(&self, target: &Target) -> bool {
        let lease = target.array.as_ref().and_then(|(array_id, _)| self.suspended_arrays.get(array_id));
        lease.is_some_and(|lease| lease.is_valid(Instant::now()))
    }

    /// Returns the slots that need a blank member and have a site for it.
    pub fn iter_empty_slots(&self) -> impl Iterator<Item = &SlotState> {
        self.slots.values().filter(|slot| self.needs_member(slot) && self.find_site(slot).is_some())
    }

    /// Delays all slots that wait for the enclave of `label`.
    pub fn handle_start_error(&mut self, label: EnclaveLabel, error: &anyhow::Error) {
        let has_label = |slot: &&mut SlotState| slot.get_target().is_some_and(|target| target.label == label);
        self.slots.values_mut().filter(has_label).for_each(|slot| slot.handle_start_error(error));
    }

    pub fn get_repair_policy(&self) -> RepairPolicy {
        if self.spare_address.is_some() { RepairPolicy::SHARED } else { RepairPolicy::DEDICATED }
    }

    /// Returns the joiners that share the repair budget. An array with a fixed rate does not take part.
    pub fn iter_joiners(&self) -> impl Iterator<Item = Joiner> {
        self.slots.values().filter_map(|slot| {
            let (member, (_, array)) = (slot.get_target_member()?, slot.get_target()?.array.as_ref()?);
            let progress = member.get_refill_progress()?;
            let has_fixed_rate = array.member_config.max_refill_rate.is_some();
            (!has_fixed_rate).then(|| Joiner {
                id: slot.id,
                member: member.clone(),
                array: array.clone(),
                progress,
            })
        })
    }

    pub fn handle_exit(&mut self, enclave: &Arc<Enclave>, status: Option<ExitStatus>) {
        // The slots that had no member in it yet share the backoff, or each would start the next enclave at once.
        let is_waiting = |slot: &&mut SlotState| {
            slot.get_target().is_some_and(|target| target.is_shared && target.label == enclave.label)
                && slot.get_target_member().is_none()
        };
        for slot in self.slots.values_mut().filter(is_waiting) {
            slot.schedule_restart(enclave.get_refusal(), status, enclave.get_uptime());
        }
        self.synchronize_members(enclave, status);
        let Some(port) = self.ports.get_mut(&enclave.label.port) else { return };
        port.enclaves.retain(|other| !Arc::ptr_eq(other, enclave));
        port.reserve_address(enclave.primary_address);
    }

    /// `answer` is what the slot's current member said. Returns `None` for a slot that is only reserved.
    pub fn get_status(
        &self,
        slot: &SlotState,
        host: &str,
        answer: Option<EnclaveStatus>,
    ) -> Option<SlotStatus> {
        let member = slot.get_current_member();
        let label =
            member.map(|member| member.enclave.label).or(slot.get_target().map(|target| target.label))?;
        let mut pending_leave = member.and_then(|member| self.get_pending_leave(slot, member));
        if let Some(leave) = pending_leave.as_mut().filter(|leave| leave.refusal_reason.is_none()) {
            leave.refusal_reason = describe_refusal_reason(answer.as_ref());
        }
        Some(SlotStatus {
            array: slot.id.array,
            slot: slot.id.slot,
            host: host.to_owned(),
            address: slot.advertised_address,
            pid: member.map(|member| member.pid()),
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
            report: MemberReport {
                has_shared_enclave: member.is_some_and(|member| member.enclave.is_shared()),
                ..answer.map(MemberReport::from).unwrap_or_default()
            },
        })
    }
}

fn describe_refusal_reason(answer: Option<&EnclaveStatus>) -> Option<String> {
    let Some(answer) = answer else { return Some("the enclave does not answer".to_owned()) };
    if answer.has_unreachable_successor {
        return Some("the signer cannot reach its successor; a connected signer repeats the test".to_owned());
    }
    answer.member.leave_refusal.map(|refusal| {
        format!("the array would keep {} voters, and needs {}", refusal.voter_count, refusal.required_count)
    })
}
