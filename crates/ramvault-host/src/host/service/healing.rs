//! Runs this host's [`HostAgent`], and gives the supervisor the slots that occupy its standbys.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use ramvault_control::{ActivationState, Activations, HostAgent, Report, SurveyAnswer};
use ramvault_enclave::control::PeerAnswer;
use ramvault_protocol::PrefillKind;
use serde::{Deserialize, Serialize};

use super::Service;
use crate::files::{load_json, remove_path, save_json};
use crate::probe::probe_members;
use crate::status::OwnHost;
use crate::supervisor::RepairShare;
use crate::{Layout, SlotId};

/// Without a volume.
pub(super) const IDLE_ROUND_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Healing {
    /// Set while the host has a layout. Its plan and activations change only under `change_lock`.
    pub agent: Mutex<Option<HostAgent>>,
    /// The answers of the last round.
    survey: Mutex<Vec<SurveyAnswer>>,
}

/// Spares the slots a second grace period after a reboot. Running enclaves are found without it.
#[derive(Serialize, Deserialize)]
struct ActivationFile {
    slots: Vec<(SlotId, SocketAddr)>,
}

impl Service {
    fn get_activation_path(&self) -> PathBuf {
        self.directory.get_host_path(&self.config.name).join("standbys.json")
    }

    pub(super) fn read_agent<T: Default>(&self, read: impl FnOnce(&HostAgent) -> T) -> T {
        self.healing.agent.lock().as_ref().map(read).unwrap_or_default()
    }

    pub(super) fn create_activity_report(&self) -> Report {
        let survey = self.healing.survey.lock().clone();
        let slots = self.join_leases.mark_activities(self.supervisor.list_activities());
        Report { is_drained: self.is_drained(), slots, survey }
    }

    /// Returns the slots for which this host runs an enclave, or would start one.
    pub(super) fn list_own_slots(&self, layout: &Layout) -> Vec<SlotId> {
        let activations = self.read_agent(|agent| agent.get_activations().clone());
        let occupants = activations.into_keys().filter(|&id| layout.has_slot(id));
        layout.get_host_slots(&self.config.name).into_iter().chain(occupants).collect()
    }

    /// Gives `layout` to the agent, the controller and the supervisor. The caller holds `change_lock`.
    pub(super) fn apply_plan(&self, layout: &Layout) {
        self.supervisor.identify_members(layout);
        let (plan, running) =
            (Arc::new(layout.create_plan(&self.load_deployment())), self.supervisor.list_activities());
        self.sessions.set_plan(layout.volume_id, plan.clone());
        if self.healing.agent.lock().as_mut().map(|agent| agent.set_plan(plan.clone(), &running)).is_none() {
            let slots =
                load_json(&self.get_activation_path()).map_or(Vec::new(), |file: ActivationFile| file.slots);
            *self.healing.agent.lock() = Some(HostAgent::new(&self.config.name, plan, &slots, &running));
        }
        self.apply_activations(layout);
    }

    /// The caller holds `change_lock`.
    pub(super) fn clear_plan(&self) -> Result<()> {
        *self.healing.agent.lock() = None;
        self.sessions.clear_plan();
        remove_path(&self.get_activation_path())
    }

    /// Gives the supervisor `layout` with the slots that occupy this host's standbys. The caller holds `change_lock`.
    pub(super) fn apply_activations(&self, layout: &Layout) {
        let (activations, slots) =
            self.read_agent(|agent| (agent.get_activations().clone(), agent.list_active_slots()));
        let mut own_layout = layout.clone();
        for (id, activation) in activations {
            let member = own_layout.get_member_mut(id);
            match activation.state {
                ActivationState::Active => {
                    (member.host, member.address) = (self.config.name.clone(), activation.address);
                    member.prefill = Some(PrefillKind::Standby);
                }
                // No occupancy is named, so an enclave that has become a voter only hands over.
                ActivationState::Cancelled => {
                    (member.abandoned_join_segment, member.leave_margin) = (None, None)
                }
                // The successor votes from the same seal on, so the array loses nothing.
                ActivationState::Returning => {
                    (member.abandoned_join_segment, member.leave_margin) = (None, Some(0))
                }
            }
        }
        self.withhold_unconfirmed_leaves(&mut own_layout);
        self.supervisor.apply_layout(&own_layout);
        let path = self.get_activation_path();
        let result = if slots.is_empty() {
            remove_path(&path)
        } else {
            save_json(&path, &ActivationFile { slots }, 0o600)
        };
        if let Err(error) = result {
            tracing::warn!(error = format!("{error:#}"), "cannot save the occupied standbys");
        }
    }

    /// Follows the last orders, and returns when the next round is due.
    pub fn run_agent_round(&self) -> Instant {
        let start_time = Instant::now();
        let plan = self.read_agent(|agent| Some(agent.get_plan().clone()));
        let Some((layout, plan)) = self.get_layout().zip(plan) else {
            return start_time + IDLE_ROUND_INTERVAL;
        };
        self.supervisor.poll_enclaves(plan.grace_period);
        self.end_replaced_members(&layout);

        let now = self.sessions.get_time();
        let (survey_slots, addresses) = self.read_agent(|agent| {
            (agent.list_survey_slots(now), Vec::from_iter(agent.list_return_addresses(now)))
        });
        *self.healing.survey.lock() = self.survey_slots(&layout, survey_slots);
        let probes = addresses.iter().zip(probe_members(&addresses));
        let open_addresses =
            BTreeSet::from_iter(probes.filter(|(_, result)| result.is_ok()).map(|(&address, _)| address));
        // An order to cancel may follow the answer of this host's own member.
        self.supervisor
            .refresh_statuses(self.read_agent(|agent| agent.list_pending_cancellations(now)).into_iter());

        let _guard = self.change_lock.lock();
        let Some(layout) = self.get_layout() else { return start_time };
        let (running, now) = (self.supervisor.list_activities(), self.sessions.get_time());
        let mut guard = self.healing.agent.lock();
        let Some(agent) = guard.as_mut() else { return start_time + IDLE_ROUND_INTERVAL };
        let previous = agent.get_activations().clone();
        agent.run_round(now, &running, &open_addresses);
        let (activations, share) =
            (agent.get_activations().clone(), agent.compute_repair_share(now, &running));
        drop(guard);
        self.supervisor.set_repair_share(RepairShare {
            own_array_count: share.own_array_count,
            array_count: share.array_count,
        });
        if activations != previous {
            log_changes(&layout, &previous, &activations);
            self.apply_activations(&layout);
        }
        start_time + plan.get_round_interval()
    }

    fn survey_slots(&self, layout: &Layout, mut slots: Vec<SlotId>) -> Vec<SurveyAnswer> {
        slots.retain(|&id| layout.has_slot(id));
        let answers = if slots.is_empty() { Vec::new() } else { self.survey_members(&slots) };
        create_survey(&slots, &answers)
    }
}

/// Returns one entry for each of `slots`. Each of `answers` has the index of its array.
pub(super) fn create_survey(slots: &[SlotId], answers: &[(usize, PeerAnswer)]) -> Vec<SurveyAnswer> {
    let find_answer = |&id: &SlotId| {
        let answer = answers.iter().find(|(array, answer)| (*array, answer.slot.0) == (id.array, id.slot));
        SurveyAnswer { id, join_segment: answer.map(|(_, answer)| answer.join_segment) }
    };
    slots.iter().map(find_answer).collect()
}

fn log_changes(layout: &Layout, previous: &Activations, activations: &Activations) {
    for (&id, activation) in
        activations.iter().filter(|&(id, activation)| previous.get(id) != Some(activation))
    {
        let (SlotId { array, slot }, layout_host) = (id, &layout.get_member(id).host);
        match activation.state {
            ActivationState::Active => tracing::warn!(array, slot, layout_host, "standby activated"),
            ActivationState::Cancelled => tracing::info!(array, slot, layout_host, "standby cancelled"),
            ActivationState::Returning => tracing::info!(array, slot, layout_host, "slot returning"),
        }
    }
}
