//! Watches the arrays in which this host has a standby, and runs the slots of dead hosts there.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use ramvault_enclave::control::PeerAnswer;
use ramvault_protocol::PrefillKind;
use serde::{Deserialize, Serialize};

use super::Service;
use super::synchronization::PEER_TIMEOUT;
use crate::control::{HostReport, Request, query_hosts};
use crate::files::{load_json, remove_path, save_json};
use crate::probe::probe_members;
use crate::standby::{
    Activation, ActivationState, Activations, Heartbeat, Round, Stage, StalledFills, StalledMembers, Watch,
    find_current_occupancy,
};
use crate::status::STATUS_TIMEOUT;
use crate::supervisor::HungEnclave;
use crate::{Layout, SlotId, SlotStatus};

/// A death is noticed at most this fraction of the grace period late, within `ROUND_INTERVALS`.
const ROUNDS_PER_GRACE_PERIOD: u32 = 30;
const ROUND_INTERVALS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Standbys {
    watch: Mutex<Watch>,
    stalled_fills: Mutex<StalledFills>,
    /// Changed only under `change_lock`.
    activations: Mutex<Activations>,
    /// The slots of `AnnounceReboot`, until the next round begins.
    rebooting_slots: Mutex<BTreeSet<SlotId>>,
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

    pub(super) fn create_heartbeat(&self) -> Heartbeat {
        Heartbeat { is_drained: self.is_drained(), slots: self.supervisor.list_activities() }
    }

    pub(super) fn record_reboot(&self, slots: Vec<SlotId>) {
        let Some(layout) = self.get_layout() else { return };
        self.standbys.rebooting_slots.lock().extend(slots.into_iter().filter(|&id| layout.has_slot(id)));
    }

    /// Call it before the first layout is applied.
    pub(super) fn load_activations(&self) {
        let slots = load_json(&self.get_activation_path()).map(|file: ActivationFile| file.slots);
        let convert_entry = |(id, address)| (id, Activation { address, state: ActivationState::Active });
        *self.standbys.activations.lock() =
            slots.unwrap_or_default().into_iter().map(convert_entry).collect();
    }

    pub(super) fn clear_activations(&self) -> Result<()> {
        self.standbys.activations.lock().clear();
        remove_path(&self.get_activation_path())
    }

    /// Returns the slots for which this host runs an enclave, or would start one.
    pub(super) fn list_own_slots(&self, layout: &Layout) -> Vec<SlotId> {
        let activations = self.standbys.activations.lock();
        let occupants = activations.keys().copied().filter(|&id| layout.has_slot(id));
        layout.get_host_slots(&self.config.name).into_iter().chain(occupants).collect()
    }

    /// Gives the supervisor `layout` with the slots that occupy this host's standbys. The caller holds `change_lock`.
    pub(super) fn apply_activations(&self, layout: &Layout) {
        self.supervisor.identify_members(layout);
        let activations = self.reconcile_activations(layout);
        *self.standbys.activations.lock() = activations.clone();
        let mut own_layout = layout.clone();
        for (&id, activation) in activations.iter() {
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
                    (member.abandoned_join_segment, member.leave_margin) = (None, Some(0));
                }
            }
        }
        self.withhold_unconfirmed_leaves(&mut own_layout);
        self.supervisor.apply_layout(&own_layout);
        self.save_activations(&activations);
    }

    /// Adds the enclaves that were adopted at a standby, and drops what has left or has lost its standby.
    fn reconcile_activations(&self, layout: &Layout) -> Activations {
        let (previous, running) =
            (self.standbys.activations.lock().clone(), self.supervisor.list_activities());
        let mut activations = Activations::new();
        for (array, standby) in layout.iter_standbys().filter(|(_, standby)| standby.host == self.config.name)
        {
            let address = standby.address;
            let known = previous.iter().find(|(_, activation)| activation.address == address);
            let known = known.map(|(&id, activation)| (id, activation.state));
            let occupant = match running.iter().find(|slot| slot.port == address.port()) {
                Some(slot) => Some((slot.id, known.map_or(ActivationState::Active, |(_, state)| state))),
                None => known.filter(|&(_, state)| state == ActivationState::Active),
            };
            let is_valid = |&(id, _): &(SlotId, _)| {
                id.array == array && layout.has_slot(id) && layout.get_member(id).host != self.config.name
            };
            let occupant = occupant.filter(is_valid);
            activations.extend(occupant.map(|(id, state)| (id, Activation { address, state })));
        }
        activations
    }

    /// Runs one round, and returns when the next is due.
    pub fn watch_slots(&self) -> Instant {
        let (start_time, (min_interval, max_interval)) = (Instant::now(), ROUND_INTERVALS);
        let Some(layout) = self.get_layout() else {
            *self.standbys.watch.lock() = Watch::default();
            *self.standbys.stalled_fills.lock() = StalledFills::default();
            return start_time + max_interval;
        };
        self.supervisor.poll_enclaves(layout.standby_policy.get_grace_period());
        self.run_round(&layout, start_time);
        let interval = layout.standby_policy.get_grace_period() / ROUNDS_PER_GRACE_PERIOD;
        start_time + interval.clamp(min_interval, max_interval)
    }

    fn run_round(&self, layout: &Arc<Layout>, start_time: Instant) {
        let mut watch = self.standbys.watch.lock();
        watch.expect_reboot(std::mem::take(&mut *self.standbys.rebooting_slots.lock()));
        let hung_enclaves = self.supervisor.list_hung_enclaves();
        let mut heartbeats = self.collect_heartbeats(layout, !hung_enclaves.is_empty());
        let host_name = self.config.name.as_str();
        let round = Round { layout, host_name, heartbeats: &heartbeats };
        for array in self.supervisor.list_outdated_arrays() {
            if let Some(min_release) = round.find_min_release(array) {
                self.supervisor.kill_retired_enclaves(layout.arrays[array].genesis.compute_id(), min_release);
            }
        }
        self.kill_hung_enclaves(&round, &hung_enclaves);
        heartbeats.values_mut().for_each(Heartbeat::exclude_unresponsive_enclaves);
        let stalled_members = StalledMembers::new(layout, &heartbeats);
        stalled_members.mark_activities(&mut heartbeats);
        self.standbys.stalled_fills.lock().mark_activities(layout, &mut heartbeats, start_time);
        self.mark_unreachable_successors(layout, &mut heartbeats);
        let round = Round { layout, host_name, heartbeats: &heartbeats };
        watch.record_round(&round, start_time);
        let uncertain_slots = watch.list_uncertain_slots(&round, Instant::now());
        let live_slots = self.survey_slots(layout, &heartbeats, &stalled_members, uncertain_slots);
        let decision_time = Instant::now();
        // A voter on a standby that a missed layout has dropped would not be restarted.
        if watch.has_due_slot(&round, &live_slots, decision_time)
            && !self.confirm_layout(layout, |name| heartbeats.contains_key(name))
        {
            return;
        }
        // The member that has answered may be this host's own.
        self.supervisor.refresh_statuses(live_slots.iter().copied());

        let _guard = self.change_lock.lock();
        if !self.get_layout().is_some_and(|current| Arc::ptr_eq(&current, layout)) {
            return;
        }
        let mut own_heartbeat = self.create_heartbeat();
        own_heartbeat.exclude_unresponsive_enclaves();
        heartbeats.insert(self.config.name.clone(), own_heartbeat);
        let previous = self.standbys.activations.lock().clone();
        let mut activations = self.reconcile_activations(layout);
        let round = Round { layout, host_name, heartbeats: &heartbeats };
        watch.update_activations(&round, &live_slots, &mut activations, decision_time);
        self.supervisor.set_repair_share(watch.compute_repair_share(&round, &activations, Instant::now()));
        if activations != previous {
            log_changes(layout, &previous, &activations);
            *self.standbys.activations.lock() = activations;
            self.apply_activations(layout);
        }
    }

    /// Kills those of `enclaves` whose slot has another member. All hung before `round` began.
    fn kill_hung_enclaves(&self, round: &Round, enclaves: &[HungEnclave]) {
        let statuses = LazyCell::new(|| self.collect_member_statuses());
        for hung in enclaves {
            let array = round.layout.arrays.get(hung.id.array);
            let Some(array) = array.filter(|array| array.genesis.compute_id() == hung.array_id) else {
                continue;
            };
            let is_replaced = match hung.join_segment {
                Some(segment) => round.has_remote_voter(hung.id, segment),
                None => round.iter_voter_segments(hung.id).any(|segment| {
                    find_current_occupancy(&statuses, hung.id, array.members.len()) == Some(segment)
                }),
            };
            if is_replaced {
                hung.kill_if_unresponsive();
            }
        }
    }

    /// Returns a new status of each slot of each host that answers.
    fn collect_member_statuses(&self) -> Vec<SlotStatus> {
        let results = query_hosts(self.create_peer_clients(), STATUS_TIMEOUT, |client| {
            client.send_request::<HostReport>(Request::GetStatus { known_generation: u64::MAX })
        });
        results
            .into_iter()
            .flatten()
            .flat_map(|report| report.slots)
            .chain(self.supervisor.get_statuses())
            .collect()
    }

    /// A successor fills over connections that it dials, so its stage does not show that signers can reach it.
    fn mark_unreachable_successors(&self, layout: &Layout, heartbeats: &mut BTreeMap<String, Heartbeat>) {
        let activations = self.standbys.activations.lock().clone();
        let mut successors = Vec::new();
        for (host, heartbeat) in heartbeats {
            successors.extend(heartbeat.slots.iter_mut().filter(|slot| {
                let is_returning =
                    slot.stage == Stage::Ready && activations.keys().any(|id| id.array == slot.id.array);
                is_returning && layout.has_slot(slot.id) && layout.get_member(slot.id).host == *host
            }));
        }
        let addresses = Vec::from_iter(successors.iter().map(|slot| layout.get_member(slot.id).address));
        for (successor, result) in successors.into_iter().zip(probe_members(&addresses)) {
            if result.is_err() {
                successor.stage = Stage::Stalled;
            }
        }
    }

    /// Asks the hosts of the arrays in which this host has a standby or an outdated enclave. With `has_hung_enclave` it
    /// asks all, because any may run that slot's voter.
    fn collect_heartbeats(&self, layout: &Layout, has_hung_enclave: bool) -> BTreeMap<String, Heartbeat> {
        let own_standbys = layout.iter_standbys().filter(|(_, standby)| standby.host == self.config.name);
        let indexes = own_standbys.map(|(array, _)| array).chain(self.supervisor.list_outdated_arrays());
        let arrays = indexes.filter_map(|index| layout.arrays.get(index));
        let names: BTreeSet<_> = arrays.flat_map(|array| array.iter_hosts()).collect();
        if names.is_empty() && !has_hung_enclave {
            return Default::default();
        }
        let mut clients = self.create_peer_clients();
        clients.retain(|client| has_hung_enclave || names.contains(client.host.name.as_str()));
        let results = query_hosts(clients, PEER_TIMEOUT, |client| {
            Ok((client.host.name.clone(), client.send_request(Request::GetHeartbeat)?))
        });
        let own_heartbeat = (self.config.name.clone(), self.create_heartbeat());
        results.into_iter().flatten().chain([own_heartbeat]).collect()
    }

    /// Returns those of `slots` whose member answers a peer and is not stalled. One host per array asks.
    fn survey_slots(
        &self,
        layout: &Layout,
        heartbeats: &BTreeMap<String, Heartbeat>,
        stalled_members: &StalledMembers,
        slots: Vec<SlotId>,
    ) -> BTreeSet<SlotId> {
        let mut requests = BTreeMap::<String, Vec<SlotId>>::new();
        for id in slots {
            let has_member = |host: &&str| {
                let slots = heartbeats.get(*host).map(|heartbeat| &heartbeat.slots[..]).unwrap_or_default();
                slots
                    .iter()
                    .any(|slot| slot.id.array == id.array && slot.id != id && slot.stage == Stage::Voter)
            };
            let mut hosts = layout.arrays[id.array].iter_hosts().filter(|host| *host != self.config.name);
            hosts
                .find(has_member)
                .into_iter()
                .for_each(|host| requests.entry(host.to_owned()).or_default().push(id));
        }
        if requests.is_empty() {
            return BTreeSet::new();
        }
        let mut clients = self.create_peer_clients();
        clients.retain(|client| requests.contains_key(&client.host.name));
        let results = query_hosts(clients, PEER_TIMEOUT, move |client| {
            let slots = requests[&client.host.name].clone();
            client.send_request::<Vec<(usize, PeerAnswer)>>(Request::SurveyMembers { slots })
        });
        results
            .into_iter()
            .flatten()
            .flatten()
            .map(|(array, answer)| (SlotId { array, slot: answer.slot.0 }, answer.join_segment))
            .filter_map(|(id, join_segment)| {
                (!stalled_members.contains(id, Some(join_segment))).then_some(id)
            })
            .collect()
    }

    fn save_activations(&self, activations: &Activations) {
        let staying =
            activations.iter().filter(|(_, activation)| activation.state == ActivationState::Active);
        let file =
            ActivationFile { slots: staying.map(|(&id, activation)| (id, activation.address)).collect() };
        let path = self.get_activation_path();
        if let Err(error) =
            if file.slots.is_empty() { remove_path(&path) } else { save_json(&path, &file, 0o600) }
        {
            tracing::warn!(error = format!("{error:#}"), "cannot save the occupied standbys");
        }
    }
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
