//! Arrays that lose more members than a refill tolerates: by crashes, by reboots, with their machines, or only seemingly.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::time::Duration;

use ramvault::{Error, Volume, block_on};
use ramvault_host::ArrayState::{self, Degraded, Lost, Recoverable, Unavailable};

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{
    Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, create_command, send_signal, wait_until,
};

const HOME: usize = 0;
const CACHE: usize = 1;
const CACHED_SECTORS: Range<u64> = 0..20;
const HOME_SECTORS: Range<u64> = 100..110;
/// A blank enclave repeats its `Join` at least once a second.
const OBSERVATION_TIME: Duration = Duration::from_secs(5);

fn write_sectors(volume: &Volume, sectors: Range<u64>) {
    sectors.for_each(|sector| _ = volume.write(sector, &[sector as u8 + 1; 4096]).wait().unwrap());
}

fn assert_sectors(volume: &Volume, sectors: Range<u64>) {
    for sector in sectors {
        assert_eq!(volume.read(sector).wait().unwrap().data().unwrap()[..], [sector as u8 + 1; 4096]);
    }
}

/// No signer has a copy afterwards.
fn fill_volume(cluster: &TestCluster) {
    let volume = cluster.attach_for_direct_writes();
    write_sectors(&volume, HOME_SECTORS);
    block_on(volume.close()).unwrap();
    let volume = cluster.attach();
    write_sectors(&volume, CACHED_SECTORS);
    block_on(volume.close()).unwrap();
    cluster.wait_until_healthy();
    cluster.wait_until_spares_are_freed();
}

fn start_local_cluster() -> TestCluster {
    let cluster = TestCluster::start(1, 1000);
    fill_volume(&cluster);
    cluster
}

fn start_deployment(host_count: usize, option: &str) -> (TestCluster, Vec<TestHost>) {
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "e", "f", "g"][..host_count], "");
    let (cluster, hosts) = deployment.create_volume(&["--arrays=1", "--sectors=1000", option]);
    fill_volume(&cluster);
    (cluster, hosts)
}

fn kill_slots(cluster: &TestCluster, array: usize, slots: Range<usize>) {
    cluster.kill_members(&Vec::from_iter(slots.map(|slot| (array, slot))));
}

/// Pauses the enclaves of `hosts` and ends their daemons, which looks like a partition. Returns the enclaves' pids.
fn hide_hosts(hosts: &mut [TestHost]) -> Vec<u32> {
    hosts.iter_mut().for_each(TestHost::kill_daemon);
    let pids =
        Vec::from_iter(hosts.iter().flat_map(|host| host.directory().find_enclaves(&host.name).unwrap()));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    pids
}

fn reboot_hosts(hosts: &mut [TestHost]) {
    hosts.iter_mut().for_each(TestHost::kill);
    hosts.iter_mut().for_each(TestHost::start);
}

#[track_caller]
fn assert_lasting_state(cluster: &TestCluster, array: usize, expected: ArrayState) {
    cluster.wait_for_status(|status| status.arrays[array].state == expected);
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(cluster.get_status().arrays[array].state, expected);
}

/// Asserts that the home's sectors refuse until they are written, and that an unwritten one is still known as such.
fn assert_recovered_home(cluster: &TestCluster) {
    let volume = cluster.attach_for_direct_writes();
    assert_sectors(&volume, CACHED_SECTORS);
    for sector in HOME_SECTORS {
        let result = volume.read(sector).wait();
        assert!(matches!(result, Err(Error::Corrupt { .. })), "sector {sector}: {result:?}");
    }
    assert_eq!(volume.read(999).wait().unwrap().data(), None);
    write_sectors(&volume, HOME_SECTORS);
    assert_sectors(&cluster.attach(), HOME_SECTORS);
}

#[test]
fn the_cache_array_serves_after_four_to_six_crashes_without_an_operator() {
    let cluster = start_local_cluster();
    for slots in [0..4, 8..13, 2..8] {
        kill_slots(&cluster, CACHE, slots);
        cluster.wait_until_healthy();
        assert_sectors(&cluster.attach(), CACHED_SECTORS);
    }
    assert_sectors(&cluster.attach(), HOME_SECTORS);
}

#[test]
fn a_home_waits_for_recover_with_the_control_key_and_a_confirmation() {
    let cluster = start_local_cluster();
    assert!(assert_success(cluster.run(&["recover", "--all"])).starts_with(b"nothing to recover"));
    assert_refusal(cluster.run(&["recover", "--array=2", "--yes"]), "no array 2");
    kill_slots(&cluster, HOME, 3..9);
    cluster.wait_for_status(|status| status.arrays[HOME].state == Recoverable);
    assert!(
        String::from_utf8_lossy(&cluster.run(&["status"]).stdout).contains("run `ramvault recover --all`")
    );
    assert_refusal(
        cluster.run(&["recover", "--array=0"]),
        "gives up the members of slots [3, 4, 5, 6, 7, 8]",
    );

    let monitor = tempfile::tempdir().unwrap();
    std::fs::create_dir(monitor.path().join("keys")).unwrap();
    for name in ["hosts.toml", "keys/status.key"] {
        std::fs::copy(cluster.directory().join(name), monitor.path().join(name)).unwrap();
    }
    assert_refusal(
        create_command("recover", monitor.path()).args(["--all", "--yes"]).output().unwrap(),
        "read-only",
    );
    assert_lasting_state(&cluster, HOME, Recoverable);

    assert_success(cluster.run(&["recover", "--array=0", "--yes"]));
    assert_recovered_home(&cluster);
}

#[test]
fn seven_crashes_lose_an_array_and_do_not_block_the_recovery_of_another() {
    let cluster = start_local_cluster();
    kill_slots(&cluster, CACHE, 0..7);
    kill_slots(&cluster, HOME, 0..4);
    assert_lasting_state(&cluster, CACHE, Lost);
    assert_refusal(cluster.run(&["recover", "--array=1", "--yes"]), "only 6 voters");
    assert_eq!(cluster.run(&["recover", "--all", "--yes"]).status.code(), Some(1));
    let status = cluster.wait_for_reports();
    assert!(status.arrays[HOME].state <= Degraded && status.arrays[CACHE].state == Lost);
    assert!(cluster.attach_with_options(Default::default()).is_err());
}

/// New machines at the addresses of cut-off ones give the same answers as these reboots.
#[test]
fn reboots_are_no_loss_and_one_recover_ends_them() {
    let (cluster, mut hosts) = start_deployment(5, "--grace-seconds=30");
    reboot_hosts(&mut hosts[..2]);
    cluster.wait_for_reports();
    wait_until("the reboots count as no loss", || cluster.get_status().arrays[CACHE].state == Unavailable);
    assert_lasting_state(&cluster, CACHE, Unavailable);
    assert_eq!(cluster.get_status().get_state(), Unavailable);
    assert!(String::from_utf8_lossy(&cluster.run(&["status"]).stdout).contains("machines are off"));
    assert_refusal(cluster.run(&["recover", "--all"]), "the machines of h0, h1 are off");
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
    assert_recovered_home(&cluster);
    cluster.wait_until_healthy();
}

/// Open: new machines at the addresses of cut-off ones answer alike (`journal/bugs/replacement-machines-reported-a-loss.md`).
#[test]
#[should_panic(expected = "the loss is not reported")]
fn reboots_of_seven_members_are_reported_as_a_loss() {
    let (cluster, mut hosts) = start_deployment(5, "--standbys=0");
    reboot_hosts(&mut hosts[..3]);
    let status = cluster.wait_for_reports();
    assert!(status.arrays[HOME].members.iter().filter(|member| member.report.is_blank).count() >= 7);
    assert_eq!(status.arrays[HOME].state, Lost, "the loss is not reported");
}

#[test]
fn reboots_of_seven_members_lose_an_array_only_once_they_are_declared_dead() {
    let (cluster, mut hosts) = start_deployment(5, "--standbys=0");
    reboot_hosts(&mut hosts[..3]);
    let status = cluster.wait_for_reports();
    assert_lasting_state(&cluster, HOME, Unavailable);
    assert_refusal(cluster.run(&["recover", "--all", "--yes"]), "only 7 can prove");
    let blank_members = status.arrays[HOME].members.iter().filter(|member| member.report.is_blank);
    let slots = Vec::from_iter(blank_members.map(|member| member.slot.to_string())).join(",");
    assert_success(cluster.run(&["declare-dead", "--array=0", "--slots", &slots]));
    assert_lasting_state(&cluster, HOME, Lost);
}

#[test]
fn declare_dead_succeeds_although_a_silent_host_keeps_the_array_unavailable() {
    let (cluster, mut hosts) = start_deployment(7, "--standbys=0");
    let layout = cluster.cluster().get_layout();
    let list_slots = |hosts: &[TestHost]| {
        let members = layout.arrays[HOME].members.iter().enumerate();
        let members = members.filter(|(_, member)| hosts.iter().any(|host| host.name == member.host));
        Vec::from_iter(members.map(|(slot, _)| slot.to_string()))
    };
    hosts.sort_by_key(|host| list_slots(std::slice::from_ref(host)).len());
    let slots = list_slots(&hosts[..4]);
    assert_eq!(slots.len(), 7);
    reboot_hosts(&mut hosts[..4]);
    cluster.wait_for_reports();
    hosts[6].kill_daemon();
    assert_lasting_state(&cluster, HOME, Unavailable);
    let output = cluster.run(&["declare-dead", "--array=0", "--slots", &slots.join(",")]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("stays `unavailable`"), "{output:?}");
    assert_success(output);
    hosts[6].start();
    cluster.wait_for_status(|status| status.arrays[HOME].state == Lost);
}

#[test]
fn declare_dead_names_the_slot_of_a_host_that_hosts_toml_omits() {
    let (cluster, mut hosts) = start_deployment(5, "--standbys=0");
    let layout = cluster.cluster().get_layout();
    let slot = layout.arrays[HOME].members.iter().position(|member| member.host == "h4").unwrap();
    hosts[4].kill();
    cluster.wait_for_status(|status| {
        status.iter_members().all(|peer| !peer.report.connected_members.contains(&(slot as u8)))
    });
    let path = cluster.directory().join("hosts.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.rsplit_once("[[host]]").unwrap().0).unwrap();
    let output = cluster.run(&["declare-dead", "--array=0", "--slots", &slot.to_string()]);
    assert_refusal(output, &format!("array 0 slot {slot} has no enclave"));
}

#[test]
fn the_plan_of_a_second_volume_numbers_its_arrays_from_zero() {
    let (first, mut hosts) = start_deployment(7, "--standbys=0");
    let second = crate::volumes::add_volume(&first, &["--arrays=1", "--sectors=1000"]);
    hosts[..3].iter_mut().for_each(TestHost::kill);
    let mut plan = String::new();
    wait_until("`recover` prints its plan", || {
        plan = String::from_utf8(second.run(&["recover", "--all"]).stderr).unwrap();
        plan.contains("array 0 (home)") && plan.contains("array 1 (cache)")
    });
    let moves = plan.lines().filter(|line| line.contains("moves to host"));
    let indexes = std::collections::BTreeSet::from_iter(moves.map(|line| line.split(' ').nth(1).unwrap()));
    assert_eq!(indexes, ["0", "1"].into(), "{plan}");
    assert!(plan.contains("slots of other volumes"), "{plan}");
}

#[test]
fn recover_starts_joiners_on_other_hosts_in_place_of_dead_machines() {
    for option in ["--standbys=0", "--grace-seconds=3600"] {
        let (cluster, mut hosts) = start_deployment(7, option);
        hosts[..3].iter_mut().for_each(TestHost::kill);
        assert_success(cluster.run(&["recover", "--all", "--yes"]));
        assert_recovered_home(&cluster);
        // Four domains have room for 12 members.
        cluster.wait_for_status(|status| status.arrays.iter().all(|array| array.count_voters() == 12));
    }
}

#[test]
fn recover_uses_the_enclaves_that_wait_on_standbys() {
    let (cluster, mut hosts) = start_deployment(7, "--grace-seconds=1");
    hosts[..2].iter_mut().for_each(TestHost::kill);
    cluster.wait_for_status(|status| status.arrays.iter().all(|array| array.count_occupied_standbys() > 0));
    assert_lasting_state(&cluster, CACHE, Unavailable);
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
    assert_recovered_home(&cluster);
    cluster.wait_until_healthy();
}

#[test]
fn recover_destroys_nothing_if_too_few_slots_would_have_an_enclave() {
    let (cluster, mut hosts) = start_deployment(5, "--standbys=0");
    let pids = hide_hosts(&mut hosts[..2]);
    assert_refusal(cluster.run(&["recover", "--all", "--yes", "--timeout-seconds=10"]), "add hosts");
    hosts[..2].iter_mut().for_each(TestHost::start);
    assert_refusal(cluster.run(&["recover", "--all", "--yes", "--timeout-seconds=10"]), "runs it as process");
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    cluster.wait_until_healthy();
    assert_sectors(&cluster.attach(), HOME_SECTORS);
}

#[test]
fn hidden_members_that_return_after_recover_bring_back_no_old_sector() {
    let (cluster, mut hosts) = start_deployment(7, "--standbys=0");
    let pids = hide_hosts(&mut hosts[..3]);
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
    let (volume, sectors) = (cluster.attach_for_direct_writes(), CACHED_SECTORS.chain(HOME_SECTORS));
    sectors.clone().for_each(|sector| _ = volume.write(sector, b"new").wait().unwrap());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    hosts[..3].iter_mut().for_each(TestHost::start);
    let volume = cluster.attach();
    assert!(
        sectors.clone().all(|sector| volume.read(sector).wait().unwrap().data().unwrap().starts_with(b"new"))
    );
    wait_until("the hidden members have exited", || {
        let mut running = hosts.iter().flat_map(|host| host.directory().find_enclaves(&host.name).unwrap());
        running.all(|pid| !pids.contains(&pid))
    });
    cluster.wait_until_healthy();
}

#[test]
fn a_confirmed_plan_does_not_give_up_later_members_of_its_slots() {
    let cluster = start_local_cluster();
    kill_slots(&cluster, HOME, 0..4);
    cluster.wait_for_status(|status| status.arrays[HOME].state == Recoverable);
    let plan = cluster.cluster().plan_recovery(None).unwrap().0;
    cluster.cluster().recover_arrays(&plan, TIMEOUT, &|_, _, _| ()).unwrap();
    cluster.wait_until_healthy();
    // The orders of the first run have not expired yet, but name its segment and its members.
    kill_slots(&cluster, HOME, 0..4);
    let error = cluster.cluster().recover_arrays(&plan, OBSERVATION_TIME, &|_, _, _| ()).unwrap_err();
    assert!(error.to_string().contains("too few voters"), "{error:#}");
    assert_eq!(cluster.wait_for_reports().arrays[HOME].state, Recoverable);
}

#[test]
fn a_confirmed_plan_does_not_give_up_members_whose_hosts_have_returned() {
    let (cluster, mut hosts) = start_deployment(7, "--standbys=0");
    let pids = hide_hosts(&mut hosts[..2]);
    let plan = cluster.cluster().plan_recovery(None).unwrap().0;
    assert_eq!(plan.arrays.len(), 2);
    hosts[..2].iter_mut().for_each(TestHost::start);
    // A daemon listens before it answers.
    cluster.wait_for_status(|status| status.hosts.iter().all(|host| host.error.is_none()));
    assert_refusal(cluster.run(&["recover", "--all", "--yes"]), "runs it as process");
    let result = cluster.cluster().recover_arrays(&plan, OBSERVATION_TIME, &|_, _, _| ());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_sectors(&cluster.attach(), HOME_SECTORS);
    assert!(format!("{:#}", result.unwrap_err()).contains("runs it as process"));
}

#[test]
fn a_confirmed_plan_moves_no_slot_of_an_array_in_which_one_member_has_returned() {
    let (cluster, mut hosts) = start_deployment(7, "--standbys=0");
    let pids = hide_hosts(&mut hosts[..3]);
    let plan = cluster.cluster().plan_recovery(None).unwrap().0;
    hosts[0].start();
    let generation =
        cluster.wait_for_status(|status| status.hosts[0].error.is_none()).hosts[3].layout_generation;
    let result = cluster.cluster().recover_arrays(&plan, OBSERVATION_TIME, &|_, _, _| ());
    assert!(format!("{:#}", result.unwrap_err()).contains("runs it as process"));
    assert_eq!(cluster.get_status().hosts[3].layout_generation, generation);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
}

/// Until its sessions time out, a member may only be slow.
#[test]
fn a_plan_names_no_member_that_has_a_session() {
    let (cluster, mut hosts) = start_deployment(7, "--standbys=0");
    hide_hosts(&mut hosts[..2]);
    let plan = cluster.cluster().plan_recovery(None).unwrap().0;
    let status = cluster.get_status();
    assert_eq!(plan.arrays.len(), 2);
    for (&index, recovery) in &plan.arrays {
        let connected = status.arrays[index].members.iter().flat_map(|peer| &peer.report.connected_members);
        let named = connected.filter(|&&slot| recovery.dead_members.iter().any(|dead| dead.slot == slot));
        assert_eq!(Vec::from_iter(named), [&0; 0], "array {index}");
    }
}

#[test]
fn an_observed_exit_outlasts_a_restart_of_the_daemon() {
    let (cluster, mut hosts) = start_deployment(5, "--standbys=0");
    kill_slots(&cluster, HOME, 0..4);
    cluster.wait_for_status(|status| status.arrays[HOME].state == Recoverable);
    for host in &mut hosts {
        host.kill_daemon();
        host.start();
    }
    assert_lasting_state(&cluster, HOME, Recoverable);
}

#[test]
fn recover_does_not_ask_to_stop_a_silent_host_that_runs_a_voter() {
    let (cluster, mut hosts) = start_deployment(5, "--grace-seconds=3600");
    // A host with a standby may run any member that no host reports.
    let name = cluster.cluster().get_layout().arrays[HOME].standbys[0].host.clone();
    let index = hosts.iter().position(|host| host.name == name).unwrap();
    hosts.swap(index, 4);
    hosts[4].kill_daemon();
    reboot_hosts(&mut hosts[..2]);
    let mut advice = String::new();
    wait_until("`recover` prints its plan", || {
        advice = String::from_utf8(cluster.run(&["recover", "--all"]).stderr).unwrap();
        advice.contains("the machines of")
    });
    let line = advice.lines().find(|line| line.contains("the machines of")).unwrap();
    assert!(!line.contains(&name), "{advice}");
    assert!(advice.contains(&format!("The daemons of {name} do not answer")), "{advice}");
}

#[test]
fn recover_names_a_silent_host_that_runs_a_voter_and_a_paused_member() {
    let (cluster, mut hosts) = start_deployment(5, "--standbys=0");
    let members = cluster.get_status().arrays[HOME].members.clone();
    let paused = members.iter().find(|member| member.host == hosts[4].name).unwrap();
    hosts[4].kill_daemon();
    send_signal(paused.pid.unwrap(), Signal::STOP);
    let has_three_members =
        |host: &TestHost| members.iter().filter(|member| member.host == host.name).count() == 3;
    hosts[..4].iter_mut().find(|host| has_three_members(host)).unwrap().kill();
    let mut advice = String::new();
    wait_until("`recover` prints its plan", || {
        advice = String::from_utf8(cluster.run(&["recover", "--array=0"]).stderr).unwrap();
        advice.contains("Neither stop")
    });
    let line = advice.lines().find(|line| line.contains("may only be paused on"));
    assert!(line.is_some_and(|line| line.contains(&paused.host)), "{advice}");
}

/// Returns a deployment in which the members of two hosts are paused.
fn start_with_paused_hosts() -> (TestCluster, Vec<TestHost>) {
    let (cluster, hosts) = start_deployment(7, "--standbys=0");
    let pids = hosts[..2].iter().flat_map(|host| host.directory().find_enclaves(&host.name).unwrap());
    pids.for_each(|pid| send_signal(pid, Signal::STOP));
    cluster.wait_for_status(|status| {
        let mut peers =
            status.arrays.iter().flat_map(|array| &array.members).filter(|member| member.is_voter());
        status.arrays[HOME].count_voters() == 9
            && peers.all(|member| member.report.connected_members.len() < 10)
    });
    (cluster, hosts)
}

#[test]
fn recover_keeps_paused_members_whose_hosts_answer_late() {
    let (cluster, hosts) = start_with_paused_hosts();
    hosts[..2].iter().for_each(|host| send_signal(host.pid(), Signal::STOP));
    let (plan, refusals) = std::thread::scope(|scope| {
        let planner = scope.spawn(|| cluster.cluster().plan_recovery(Some(HOME)).unwrap());
        // Longer than a status waits for a host.
        std::thread::sleep(Duration::from_millis(2500));
        hosts[..2].iter().for_each(|host| send_signal(host.pid(), Signal::CONT));
        planner.join().unwrap()
    });
    assert!(plan.arrays.is_empty(), "`recover` would give up paused members");
    assert!(refusals[0].contains("runs it as process"), "{refusals:?}");
}

#[test]
fn recover_keeps_paused_members_whose_hosts_fall_silent_after_reporting_them() {
    let (cluster, mut hosts) = start_with_paused_hosts();
    let pids = hide_hosts(&mut hosts[..2]);
    let (plan, _) = cluster.cluster().plan_recovery(Some(HOME)).unwrap();
    assert!(!pids.is_empty() && !plan.arrays.is_empty());
    hosts[..2].iter_mut().for_each(TestHost::start);
    cluster.wait_for_status(|status| status.hosts.iter().all(|host| host.error.is_none()));
    // The second round follows one in which both hosts have reported their members.
    let (round_count, hosts) = (Cell::new(0), RefCell::new(hosts));
    let stop_daemons = |_: &str, _, _| {
        if round_count.replace(round_count.get() + 1) == 1 {
            hosts.borrow_mut()[..2].iter_mut().for_each(TestHost::kill_daemon);
        }
    };
    let result = cluster.cluster().recover_arrays(&plan, Duration::from_secs(15), &stop_daemons);
    let error = result.expect_err("`recover` gave up members that it had seen alive");
    assert!(error.to_string().contains("runs it as process"), "{error}");
}
