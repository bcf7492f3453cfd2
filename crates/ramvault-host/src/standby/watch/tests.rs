use std::path::Path;

use super::ActivationState::{Active, Cancelled, Returning};
use super::*;
use crate::files::load_json;
use crate::standby::{FillProgress, StalledFills};

const GRACE_SECONDS: u64 = 30;

/// Array 0, with slot `N` on host `N`, and standbys on hosts 3, 4, 5 and 6.
struct Simulation {
    layout: Layout,
    heartbeats: BTreeMap<String, Heartbeat>,
    hosts: BTreeMap<String, (Watch, Activations)>,
    live_slots: BTreeSet<SlotId>,
    stalled_fills: StalledFills,
    now: Instant,
}

fn get_id(slot: u8) -> SlotId {
    SlotId { array: 0, slot }
}

fn create_activity(id: SlotId, port: u16, stage: Stage) -> SlotActivity {
    SlotActivity {
        id,
        port,
        stage,
        responsive_stage: None,
        join_segment: None,
        stall_report: None,
        fill_progress: None,
        min_release: 0,
    }
}

impl Simulation {
    fn new() -> Self {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/release-0.3.0/layout.json");
        let mut layout: Layout = load_json(&path).unwrap();
        layout.arrays.truncate(1);
        let array = &mut layout.arrays[0];
        let mut heartbeats = BTreeMap::new();
        for (slot, member) in (0..).zip(&mut array.members) {
            member.host = slot.to_string();
            let slots = vec![create_activity(get_id(slot), 1, Stage::Voter)];
            heartbeats.insert(slot.to_string(), Heartbeat { is_drained: false, slots });
        }
        let create_standby =
            |host: u8| StandbyLayout { host: host.to_string(), address: ([10, 0, 0, host], 2).into() };
        array.standbys = (3..=6).map(create_standby).collect();
        let hosts = array.standbys.iter().map(|standby| (standby.host.clone(), Default::default())).collect();
        Self {
            layout,
            heartbeats,
            hosts,
            live_slots: BTreeSet::new(),
            stalled_fills: StalledFills::default(),
            now: Instant::now(),
        }
    }

    /// Runs a round per second on each live standby host. An enclave starts at once, and exits at once if it is cancelled.
    fn run_seconds(&mut self, seconds: u64) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            let mut heartbeats = self.heartbeats.clone();
            self.stalled_fills.mark_activities(&self.layout, &mut heartbeats, self.now);
            for (host_name, (watch, activations)) in &mut self.hosts {
                let Some(own) = self.heartbeats.get_mut(host_name) else { continue };
                let round = Round { layout: &self.layout, host_name, heartbeats: &heartbeats };
                watch.record_round(&round, self.now);
                let surveyed = BTreeSet::from_iter(watch.list_uncertain_slots(&round, self.now));
                // Like the service, it decides by a new heartbeat of its own, which has no marks.
                let mut heartbeats = heartbeats.clone();
                heartbeats.insert(host_name.clone(), own.clone());
                let round = Round { heartbeats: &heartbeats, ..round };
                watch.update_activations(&round, &(&surveyed & &self.live_slots), activations, self.now);
                activations.retain(|&id, activation| {
                    if own.find_slot(id).is_none() {
                        own.slots.push(create_activity(id, 2, Stage::Filling));
                    }
                    let is_kept = activation.state != Cancelled;
                    own.slots.retain(|slot| is_kept || slot.id != id);
                    is_kept
                });
            }
        }
    }

    fn kill_host(&mut self, host: u8) {
        self.heartbeats.remove(&host.to_string());
    }

    fn set_stage(&mut self, host: u8, slot: u8, stage: Stage) {
        let slots = &mut self.heartbeats.entry(host.to_string()).or_default().slots;
        slots.retain(|activity| activity.id.slot != slot);
        slots.push(create_activity(get_id(slot), if host == slot { 1 } else { 2 }, stage));
    }

    /// Has slot 0 fill on its own host for a second.
    fn run_fill(&mut self, range_count: u32, is_waiting: bool) {
        self.set_stage(0, 0, Stage::Filling);
        self.heartbeats.get_mut("0").unwrap().slots[0].fill_progress =
            Some(FillProgress { range_count, is_waiting });
        self.run_seconds(1);
    }

    /// Returns the host, slot and state of each activation on a live host.
    fn list_activations(&self) -> Vec<(u8, u8, ActivationState)> {
        let hosts = self.hosts.iter().filter(|(name, _)| self.heartbeats.contains_key(*name));
        let list_host = |(name, (_, activations)): (&String, &(Watch, Activations))| {
            let entries = activations.iter();
            Vec::from_iter(entries.map(|(id, entry)| (name.parse().unwrap(), id.slot, entry.state)))
        };
        hosts.flat_map(list_host).collect()
    }

    /// Leaves slot 0 with a member on host 3.
    fn heal_first_slot(&mut self) {
        self.kill_host(0);
        self.run_seconds(GRACE_SECONDS + 1);
        self.set_stage(3, 0, Stage::Voter);
    }
}

#[test]
fn three_dead_hosts_get_three_different_standbys_after_the_grace_period() {
    let mut simulation = Simulation::new();
    [0, 4, 9].into_iter().for_each(|host| simulation.kill_host(host));
    simulation.run_seconds(GRACE_SECONDS);
    assert_eq!(simulation.list_activations(), []);
    simulation.run_seconds(1);
    assert_eq!(simulation.list_activations(), [(3, 0, Active), (5, 4, Active), (6, 9, Active)]);
}

#[test]
fn a_dead_standby_host_is_replaced_like_any_other() {
    let mut simulation = Simulation::new();
    simulation.heal_first_slot();
    simulation.kill_host(3);
    simulation.run_seconds(GRACE_SECONDS + 1);
    assert_eq!(simulation.list_activations(), [(4, 0, Active), (5, 3, Active)]);
}

#[test]
fn a_member_that_answers_its_peers_gets_no_standby_and_ends_one_that_fills() {
    let mut simulation = Simulation::new();
    simulation.kill_host(0);
    simulation.live_slots.insert(get_id(0));
    simulation.run_seconds(5 * GRACE_SECONDS);
    assert_eq!(simulation.list_activations(), []);
    simulation.live_slots.clear();
    simulation.run_seconds(GRACE_SECONDS + 1);
    assert_eq!(simulation.list_activations(), [(3, 0, Active)]);
    simulation.live_slots.insert(get_id(0));
    simulation.run_seconds(1);
    assert_eq!(simulation.list_activations(), []);
}

#[test]
fn a_drained_host_is_dead_only_after_the_time_of_a_reboot() {
    for is_announced in [false, true] {
        let mut simulation = Simulation::new();
        if is_announced {
            simulation.hosts.values_mut().for_each(|(watch, _)| watch.expect_reboot([get_id(0)]));
        } else {
            simulation.set_stage(0, 0, Stage::Stalled);
            simulation.heartbeats.get_mut("0").unwrap().is_drained = true;
            simulation.run_seconds(30 * GRACE_SECONDS);
        }
        simulation.kill_host(0);
        simulation.run_seconds(20 * GRACE_SECONDS);
        assert_eq!(simulation.list_activations(), []);
        simulation.run_seconds(1);
        assert_eq!(simulation.list_activations(), [(3, 0, Active)]);
    }
}

#[test]
fn a_slot_that_cannot_start_after_a_drain_has_one_grace_period() {
    for reboot_seconds in [0, 2 * GRACE_SECONDS] {
        let mut simulation = Simulation::new();
        simulation.set_stage(0, 0, Stage::Stalled);
        simulation.heartbeats.get_mut("0").unwrap().is_drained = true;
        simulation.run_seconds(1);
        simulation.kill_host(0);
        simulation.run_seconds(reboot_seconds);
        simulation.set_stage(0, 0, Stage::Stalled);
        simulation.run_seconds(GRACE_SECONDS);
        assert_eq!(simulation.list_activations(), []);
        simulation.run_seconds(1);
        assert_eq!(simulation.list_activations(), [(3, 0, Active)]);
    }
}

#[test]
fn a_host_that_sees_no_majority_starts_nothing() {
    let mut simulation = Simulation::new();
    (6..13).for_each(|host| simulation.kill_host(host));
    simulation.run_seconds(5 * GRACE_SECONDS);
    assert_eq!(simulation.list_activations(), []);
}

#[test]
fn a_standby_that_cannot_fill_gives_way_to_the_next_after_a_grace_period() {
    let mut simulation = Simulation::new();
    simulation.kill_host(0);
    simulation.run_seconds(GRACE_SECONDS + 1);
    simulation.set_stage(3, 0, Stage::Stalled);
    simulation.run_seconds(GRACE_SECONDS);
    assert_eq!(simulation.list_activations(), [(3, 0, Active)]);
    simulation.run_seconds(3);
    assert_eq!(simulation.list_activations(), [(4, 0, Active)]);
}

#[test]
fn other_hosts_start_if_the_first_does_not_and_one_of_them_continues() {
    let mut simulation = Simulation::new();
    simulation.hosts.remove("3");
    simulation.kill_host(0);
    simulation.run_seconds(2 * GRACE_SECONDS + MATCHING_WINDOW.as_secs() + 1);
    assert_eq!(simulation.list_activations().len(), 3);
    simulation.run_seconds(1);
    assert_eq!(simulation.list_activations(), [(4, 0, Active)]);
}

#[test]
fn a_slot_returns_only_while_its_host_has_a_filled_enclave() {
    let mut simulation = Simulation::new();
    simulation.heal_first_slot();
    for (stage, state) in [(Stage::Filling, Active), (Stage::Ready, Returning), (Stage::Stalled, Active)] {
        simulation.set_stage(0, 0, stage);
        simulation.run_seconds(RETURN_DELAY.as_secs() + 1);
        assert_eq!(simulation.list_activations(), [(3, 0, state)]);
    }
}

#[test]
fn a_fill_gets_a_standby_only_if_it_neither_advances_nor_waits_for_its_budget() {
    let mut simulation = Simulation::new();
    (0..300).for_each(|_| simulation.run_fill(0, true));
    (0..300).for_each(|second| simulation.run_fill(second / 20, false));
    assert_eq!(simulation.list_activations(), []);
    (0..2 * GRACE_SECONDS).for_each(|_| simulation.run_fill(14, false));
    assert_eq!(simulation.list_activations(), [(3, 0, Active)]);
}

#[test]
fn a_stalled_fill_on_a_standby_gets_exactly_one_more_standby() {
    let mut simulation = Simulation::new();
    simulation.kill_host(0);
    for _ in 0..10 * GRACE_SECONDS {
        for activity in simulation.heartbeats.values_mut().flat_map(|heartbeat| &mut heartbeat.slots) {
            activity.fill_progress = Some(FillProgress { range_count: 1, is_waiting: false });
        }
        simulation.run_seconds(1);
    }
    assert_eq!(simulation.list_activations(), [(3, 0, Active), (4, 0, Active)]);
}

#[test]
fn a_host_that_reboots_within_each_grace_period_gets_a_standby() {
    let mut simulation = Simulation::new();
    for boot_index in 0..6 {
        simulation.kill_host(0);
        simulation.run_seconds(10);
        simulation.run_fill(0, true);
        (1..10).for_each(|second| simulation.run_fill(second * 100 + boot_index, false));
    }
    assert_eq!(simulation.list_activations(), [(3, 0, Active)]);
}

#[test]
fn a_host_shares_the_repair_budget_with_the_arrays_that_fill_elsewhere() {
    let mut simulation = Simulation::new();
    let get_counts = |simulation: &Simulation, host_name: &str| {
        let round = Round { layout: &simulation.layout, host_name, heartbeats: &simulation.heartbeats };
        let (watch, activations) = &simulation.hosts[host_name];
        let share = watch.compute_repair_share(&round, activations, simulation.now);
        (share.own_array_count, share.array_count)
    };
    simulation.kill_host(0);
    simulation.run_seconds(GRACE_SECONDS / 2);
    assert_eq!(get_counts(&simulation, "4"), (0, 0));
    simulation.run_seconds(GRACE_SECONDS / 2);
    assert_eq!(get_counts(&simulation, "4"), (0, 1));
    simulation.run_seconds(1);
    assert_eq!(get_counts(&simulation, "3"), (1, 1));
    for (array, stage) in [(1, Stage::Refilling), (2, Stage::Filling), (3, Stage::Stalled), (4, Stage::Ready)]
    {
        let activity = create_activity(SlotId { array, slot: 0 }, 3, stage);
        simulation.heartbeats.get_mut("9").unwrap().slots.push(activity);
    }
    assert_eq!(get_counts(&simulation, "3"), (1, 3));
}

#[test]
fn a_filling_standby_continues_until_the_slots_own_host_has_a_member() {
    let mut simulation = Simulation::new();
    simulation.kill_host(0);
    simulation.run_seconds(GRACE_SECONDS + 1);
    simulation.set_stage(0, 0, Stage::Filling);
    simulation.run_seconds(2);
    assert_eq!(simulation.list_activations(), [(3, 0, Active)]);
    simulation.set_stage(0, 0, Stage::Voter);
    simulation.run_seconds(1);
    assert_eq!(simulation.list_activations(), []);
}

#[test]
fn only_a_majority_of_the_slots_hosts_can_report_a_retired_release() {
    let Simulation { mut layout, mut heartbeats, .. } = Simulation::new();
    layout.arrays[0].members.iter_mut().for_each(|member| member.address.set_port(1));
    let forged =
        (0..13).map(|slot| SlotActivity { min_release: 2, ..create_activity(get_id(slot), 1, Stage::Voter) });
    heartbeats.get_mut("0").unwrap().slots = forged.collect();
    for host in 1..7 {
        heartbeats.get_mut(&host.to_string()).unwrap().slots[0].min_release = 2;
        let round = Round { layout: &layout, host_name: "12", heartbeats: &heartbeats };
        assert_eq!(round.find_min_release(0), Some(if host == 6 { 2 } else { 0 }));
    }
}

#[test]
fn only_a_later_voter_of_another_host_excludes_a_hung_member() {
    let has_remote_voter = |host: u8, stage, join_segment| {
        let mut simulation = Simulation::new();
        simulation.set_stage(host, 0, stage);
        let activities = &mut simulation.heartbeats.get_mut(&host.to_string()).unwrap().slots;
        activities.last_mut().unwrap().join_segment = join_segment;
        let round = Round { layout: &simulation.layout, host_name: "0", heartbeats: &simulation.heartbeats };
        round.has_remote_voter(get_id(0), 4)
    };
    assert!(has_remote_voter(3, Stage::Voter, Some(5)));
    assert!(!has_remote_voter(0, Stage::Voter, Some(5)));
    assert!(!has_remote_voter(3, Stage::Refilling, Some(5)));
    // The hung member's own occupancy, a replaced member that is cut off, and an adopted enclave that has not answered.
    for join_segment in [Some(4), Some(3), None] {
        assert!(!has_remote_voter(3, Stage::Voter, join_segment), "{join_segment:?}");
    }
}
