//! Decides which slots a host runs on its standbys. It does no I/O, and time is an input.
//!
//! All its inputs are hints. They only start an enclave that is no member, or ask one to leave; the array decides both.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ramvault_protocol::Release;

use super::{Heartbeat, SlotActivity, Stage, StandbyLayout};
use crate::supervisor::RepairShare;
use crate::{Layout, SlotId};

/// Hosts notice a death at different times. Slots that are due this soon take part in the matching with
/// standbys, so that all hosts compute the same one.
const MATCHING_WINDOW: Duration = Duration::from_secs(3);
/// How long a slot's own host must have a filled enclave before the slot returns to it.
const RETURN_DELAY: Duration = Duration::from_secs(2);

/// A slot that occupies one of this host's standbys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Activation {
    pub address: SocketAddr,
    pub state: ActivationState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ActivationState {
    /// The host keeps an enclave running.
    Active,
    /// The enclave is no member and is not needed, so it is asked to leave.
    Cancelled,
    /// The member is asked to hand over to the filled enclave on the slot's own host.
    Returning,
}

pub(crate) type Activations = BTreeMap<SlotId, Activation>;

/// What one round of heartbeats showed.
pub(crate) struct Round<'a> {
    pub layout: &'a Layout,
    pub host_name: &'a str,
    /// By host, including this one. A host that did not answer is absent.
    pub heartbeats: &'a BTreeMap<String, Heartbeat>,
}

#[derive(Default)]
struct SlotTimer {
    /// The first round in which no host had a working enclave for the slot.
    down_since: Option<Instant>,
    /// Only a drained host had the slot when it was last seen.
    is_rebooting: bool,
    /// How many hosts had the slot on a standby in the last round.
    standby_count: usize,
    /// The first round in which its own host had a filled enclave.
    ready_since: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Watch {
    timers: BTreeMap<SlotId, SlotTimer>,
}

impl Round<'_> {
    /// Returns the arrays in which this host has a standby.
    fn list_arrays(&self) -> BTreeSet<usize> {
        let standbys = self.layout.iter_standbys().filter(|(_, standby)| standby.host == self.host_name);
        standbys.map(|(array, _)| array).collect()
    }

    fn iter_slots(&self, array: usize) -> impl Iterator<Item = SlotId> + use<> {
        (0..self.layout.arrays[array].members.len() as u8).map(move |slot| SlotId { array, slot })
    }

    /// Returns the hosts that report the slot, in the order of their precedence: its own, then the standbys.
    fn iter_holders(&self, id: SlotId) -> impl Iterator<Item = (&str, &Heartbeat, &SlotActivity)> {
        let standby_hosts = self.layout.arrays[id.array].standbys.iter().map(|standby| &standby.host);
        [&self.layout.get_member(id).host].into_iter().chain(standby_hosts).filter_map(move |host| {
            let heartbeat = self.heartbeats.get(host)?;
            Some((host.as_str(), heartbeat, heartbeat.find_slot(id)?))
        })
    }

    fn find_stage(&self, host_name: &str, id: SlotId) -> Option<Stage> {
        Some(self.heartbeats.get(host_name)?.find_slot(id)?.stage)
    }

    /// Returns whether another host reports a voter that joined after `join_segment`. The report may be of any age,
    /// because an enclave has one occupancy in its life.
    pub fn has_remote_voter(&self, id: SlotId, join_segment: u64) -> bool {
        let others = self.heartbeats.iter().filter(|(host, _)| *host != self.host_name);
        others
            .filter_map(|(_, heartbeat)| heartbeat.find_slot(id))
            .any(|slot| slot.stage == Stage::Voter && slot.join_segment > Some(join_segment))
    }

    /// Returns the join segments of the slot's responsive voters on any host. Some may have been replaced.
    pub fn iter_voter_segments(&self, id: SlotId) -> impl Iterator<Item = u64> {
        let slots = self.heartbeats.values().filter_map(move |heartbeat| heartbeat.find_slot(id));
        slots
            .filter(|slot| slot.responsive_stage.unwrap_or(slot.stage) == Stage::Voter)
            .filter_map(|slot| slot.join_segment)
    }

    /// Returns the highest `min_release` that more enclaves report than half of the array's slots. A host counts
    /// only for its own addresses in the layout, so that none can claim a value alone.
    pub fn find_min_release(&self, array: usize) -> Option<Release> {
        let layout = self.layout.arrays.get(array)?;
        let members = layout.members.iter().map(|member| (&member.host, member.address));
        let addresses = members.chain(layout.standbys.iter().map(|standby| (&standby.host, standby.address)));
        let mut releases = Vec::from_iter(addresses.filter_map(|(host, address)| {
            let mut activities = self.heartbeats.get(host)?.slots.iter();
            Some(activities.find(|slot| slot.id.array == array && slot.port == address.port())?.min_release)
        }));
        releases.sort_unstable();
        releases.into_iter().rev().nth(layout.members.len() / 2)
    }

    fn is_free(&self, standby: &StandbyLayout) -> bool {
        self.heartbeats.get(&standby.host).is_some_and(|heartbeat| {
            !heartbeat.is_drained && heartbeat.slots.iter().all(|slot| slot.port != standby.address.port())
        })
    }

    /// Returns whether this host's enclave, which is no member, should give way to another host's.
    fn has_rival(&self, id: SlotId) -> bool {
        let own_stage = self.find_stage(self.host_name, id);
        let mut has_precedence = true;
        self.iter_holders(id).any(|(host, _, slot)| {
            has_precedence &= host != self.host_name;
            // The slot's own host may fail again before its enclave has filled, so both continue.
            let is_standby = host != self.layout.get_member(id).host;
            let is_ahead = (has_precedence && is_standby) || own_stage == Some(Stage::Stalled);
            slot.stage.is_member() || (is_ahead && slot.stage > Stage::Stalled)
        })
    }
}

impl Watch {
    /// Gives `slots`, whose host has been drained, the time of a reboot.
    pub fn expect_reboot(&mut self, slots: impl IntoIterator<Item = SlotId>) {
        for id in slots {
            self.timers.insert(id, SlotTimer { is_rebooting: true, ..SlotTimer::default() });
        }
    }

    /// Updates the timers. `start_time` is when the heartbeats were requested.
    pub fn record_round(&mut self, round: &Round, start_time: Instant) {
        let arrays = round.list_arrays();
        self.timers.retain(|id, _| arrays.contains(&id.array));
        for id in arrays.into_iter().flat_map(|array| round.iter_slots(array)) {
            let timer = self.timers.entry(id).or_default();
            let is_working = |(_, heartbeat, slot): (_, &Heartbeat, &SlotActivity)| {
                !heartbeat.is_drained && slot.stage > Stage::Stalled
            };
            // A new enclave needs a moment to reach its peers, so it gets a grace period of its own.
            let standby_count =
                round.iter_holders(id).filter(|(host, ..)| *host != round.layout.get_member(id).host).count();
            let has_new_standby = std::mem::replace(&mut timer.standby_count, standby_count) < standby_count;
            if has_new_standby || round.iter_holders(id).any(is_working) {
                (timer.down_since, timer.is_rebooting) = (None, false);
            } else if round.iter_holders(id).any(|(_, heartbeat, _)| heartbeat.is_drained) {
                (timer.down_since, timer.is_rebooting) = (None, true);
            } else if timer.is_rebooting && round.iter_holders(id).next().is_some() {
                // The drain has ended, and the enclave gets a grace period to start.
                (timer.down_since, timer.is_rebooting) = (Some(start_time), false);
            } else {
                timer.down_since.get_or_insert(start_time);
            }
            let is_ready = round.find_stage(&round.layout.get_member(id).host, id) == Some(Stage::Ready);
            timer.ready_since = is_ready.then(|| timer.ready_since.unwrap_or(start_time));
        }
    }

    /// Returns the slots whose members must be surveyed before `update_activations`: a silent daemon's enclaves
    /// usually still serve.
    pub fn list_uncertain_slots(&self, round: &Round, now: Instant) -> Vec<SlotId> {
        let is_filling = |id: SlotId| {
            round.layout.get_member(id).host != round.host_name
                && round.find_stage(round.host_name, id).is_some_and(|stage| !stage.is_member())
        };
        let is_uncertain = |id: &SlotId| self.is_due(round, *id, now + MATCHING_WINDOW) || is_filling(*id);
        self.timers.keys().copied().filter(is_uncertain).collect()
    }

    /// Returns whether a slot other than `live_slots` is due for a standby at `now`.
    pub fn has_due_slot(&self, round: &Round, live_slots: &BTreeSet<SlotId>, now: Instant) -> bool {
        self.timers.keys().any(|id| !live_slots.contains(id) && self.is_due(round, *id, now))
    }

    /// `live_slots` are those whose member has answered the survey.
    pub fn update_activations(
        &mut self,
        round: &Round,
        live_slots: &BTreeSet<SlotId>,
        activations: &mut Activations,
        now: Instant,
    ) {
        for id in live_slots {
            self.timers.entry(*id).or_default().down_since = None;
        }
        for (&id, activation) in activations.iter_mut() {
            let is_member = round.find_stage(round.host_name, id).is_some_and(Stage::is_member);
            let ready_since = self.timers.get(&id).and_then(|timer| timer.ready_since);
            activation.state = match is_member {
                true if ready_since.is_some_and(|time| now >= time + RETURN_DELAY) => {
                    ActivationState::Returning
                }
                false if live_slots.contains(&id) || round.has_rival(id) => ActivationState::Cancelled,
                _ => ActivationState::Active,
            };
        }
        for array in round.list_arrays() {
            self.activate_standbys(round, array, activations, now);
        }
    }

    /// Returns this host's part of the arrays that are filling anywhere, or are about to.
    pub fn compute_repair_share(
        &self,
        round: &Round,
        activations: &Activations,
        now: Instant,
    ) -> RepairShare {
        let list_filling_arrays = |heartbeat: &Heartbeat| {
            let is_filling = |slot: &&SlotActivity| matches!(slot.stage, Stage::Filling | Stage::Refilling);
            Vec::from_iter(heartbeat.slots.iter().filter(is_filling).map(|slot| slot.id.array))
        };
        let has_standby = |id: &&SlotId| {
            round.layout.arrays[id.array].standbys.iter().any(|standby| round.is_free(standby))
        };
        let due_slots = self.timers.keys().filter(|&&id| self.is_due(round, id, now + MATCHING_WINDOW));
        let mut arrays: BTreeSet<_> = due_slots.filter(has_standby).map(|id| id.array).collect();
        arrays.extend(round.heartbeats.values().flat_map(list_filling_arrays));

        // Its own slots count before their enclaves have started.
        let own_slots = round.heartbeats.get(round.host_name).into_iter().flat_map(|own| &own.slots);
        let own_ids = own_slots.map(|slot| slot.id).chain(activations.keys().copied());
        let needs_ranges = |id: &SlotId| {
            !matches!(round.find_stage(round.host_name, *id), Some(Stage::Ready | Stage::Voter))
        };
        let own_arrays: BTreeSet<_> = own_ids.filter(needs_ranges).map(|id| id.array).collect();
        RepairShare { own_array_count: own_arrays.len(), array_count: arrays.union(&own_arrays).count() }
    }

    fn is_due(&self, round: &Round, id: SlotId, time: Instant) -> bool {
        let (policy, timer) = (&round.layout.standby_policy, self.timers.get(&id));
        timer.is_some_and(|timer| {
            let timeout =
                if timer.is_rebooting { policy.get_reboot_timeout() } else { policy.get_grace_period() };
            timer.down_since.is_some_and(|down_since| down_since + timeout <= time)
        })
    }

    /// Matches the slots that are down with the free standbys, both in the layout's order.
    fn activate_standbys(&self, round: &Round, array: usize, activations: &mut Activations, now: Instant) {
        let layout = &round.layout.arrays[array];
        let seen_count =
            round.iter_slots(array).filter(|&id| round.iter_holders(id).next().is_some()).count();
        if seen_count * 2 <= layout.members.len() {
            // This host is the one that is cut off.
            return;
        }
        let mut standbys: Vec<_> = layout.standbys.iter().filter(|standby| round.is_free(standby)).collect();
        for id in round.iter_slots(array).filter(|&id| self.is_due(round, id, now + MATCHING_WINDOW)) {
            let has_failed = |host: &str| {
                host == layout.members[usize::from(id.slot)].host || round.find_stage(host, id).is_some()
            };
            // A host whose turn it is may be unable to see the death, so after two grace periods any host starts.
            let timeout = round.layout.standby_policy.get_grace_period() + MATCHING_WINDOW;
            let is_overdue = now.checked_sub(timeout).is_some_and(|time| self.is_due(round, id, time));
            let is_eligible = |standby: &&StandbyLayout| {
                !has_failed(&standby.host) && (!is_overdue || standby.host == round.host_name)
            };
            let Some(index) = standbys.iter().position(is_eligible) else { continue };
            let standby = standbys.remove(index);
            if standby.host == round.host_name && self.is_due(round, id, now) {
                activations
                    .insert(id, Activation { address: standby.address, state: ActivationState::Active });
            }
        }
    }
}

#[cfg(test)]
mod tests;
