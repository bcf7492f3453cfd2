//! A blank enclave replaces a member only after an observed exit, or after `declare-dead`.

use std::time::Duration;

use ramvault_harness::memory::EnclaveMemory;
use ramvault_host::{ArrayState, MemberReport, MemberState, SlotStatus};
use ramvault_protocol::SectorIndex;

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{
    ENCLAVE, LITERAL, Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, create_command,
    is_running, send_signal, wait_until,
};

const DOMAINS: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];
const SLOW_REFILL: &str = "--refill-seconds=10";
/// A blank enclave repeats its `Join` at least once a second.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);

pub fn start_deployment(host_count: usize, options: &[&str]) -> (TestCluster, Vec<TestHost>) {
    // No refill is slower than 16,000 sectors per second.
    let sector_count = if options.contains(&SLOW_REFILL) { "160000" } else { "1000" };
    let arguments = [&["--arrays", "1", "--sectors", sector_count], options].concat();
    let (cluster, hosts) = TestDeployment::start(&DOMAINS[..host_count], "").create_volume(&arguments);
    cluster.write_marker();
    (cluster, hosts)
}

/// Returns the slots of the home array.
pub fn list_slots(cluster: &TestCluster, host: &str) -> Vec<usize> {
    let slots = cluster.cluster().get_layout().get_host_slots(host);
    slots.iter().filter(|id| id.array == 0).map(|id| id.slot.into()).collect()
}

/// Returns each enclave once, those of the home first. A second SIGKILL could find no process.
pub fn list_pids(cluster: &TestCluster, host: &str) -> Vec<u32> {
    let slots = cluster.cluster().get_layout().get_host_slots(host);
    let (pids, mut seen_pids) =
        (slots.iter().map(|id| cluster.get_pid(id.array, id.slot.into())), std::collections::BTreeSet::new());
    pids.filter(|&pid| seen_pids.insert(pid)).collect()
}

/// From its next start, `host` has no memory for a successor.
pub fn limit_memory(host: &TestHost) {
    let (path, line) = (host.directory().get_deployment_path(), format!("name = {:?}", host.name));
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace(&line, &format!("{line}\nmemory_mib = 1"))).unwrap();
}

fn write_stable_sector(cluster: &TestCluster) {
    cluster.attach_for_direct_writes().write(8, b"lost").wait().unwrap();
    wait_until("no spare could replace a shard", || {
        let is_at_rest = |report: &MemberReport| report.stable == report.last && report.stable >= 2;
        cluster.get_status().arrays[0].members.iter().all(|member| is_at_rest(&member.report))
    });
}

/// With three members down, no candidate can then finish.
fn corrupt_stable_sector(cluster: &TestCluster) {
    let geometry = cluster.cluster().get_layout().arrays[0].genesis.geometry;
    let (mut client, key) = cluster.connect_member(0, list_slots(cluster, "h1")[0]);
    let table_address = client.get_member_status(key, TIMEOUT).unwrap().table_address;
    let memory = EnclaveMemory::open_table(list_pids(cluster, "h1")[0], geometry, table_address).unwrap();
    let mut cell = memory.read_cell(SectorIndex(8)).unwrap();
    cell[100] ^= 1;
    memory.write_cell(SectorIndex(8), &cell).unwrap();
}

fn assert_recovery(cluster: &TestCluster) {
    assert!(cluster.wait_for_reports().arrays[0].state > ArrayState::Degraded);
    assert_success(cluster.run(&["recover", "--all", "--yes", "--timeout-seconds=120"]));
    cluster.wait_until_healthy();
}

fn send_signals(pids: &[u32], signal: Signal) {
    pids.iter().for_each(|&pid| send_signal(pid, signal));
}

#[track_caller]
fn assert_no_unfilled_member(cluster: &TestCluster) {
    std::thread::sleep(OBSERVATION_TIME);
    let is_joiner =
        |member: &SlotStatus| member.report.state == MemberState::Refilling && !member.report.is_blank;
    assert!(
        !cluster.get_status().iter_members().any(is_joiner),
        "a blank enclave has replaced a paused member"
    );
}

#[test]
fn a_move_of_a_silent_host_removes_no_member_before_its_successor_has_filled() {
    let (cluster, mut hosts) = start_deployment(7, &["--standbys=0", SLOW_REFILL]);
    let pids = list_pids(&cluster, "h0");
    send_signals(&pids, Signal::STOP);
    hosts[0].kill_daemon();
    // It times out, after it has changed the layout.
    cluster.run(&["move", "--from", "h0", "--dead", "--timeout-seconds", "1"]);
    assert_no_unfilled_member(&cluster);
    assert_eq!(list_slots(&cluster, "h0"), [0; 0]);
}

#[test]
fn a_standby_that_sees_too_few_voters_removes_no_paused_member() {
    let (cluster, mut hosts) = start_deployment(5, &["--grace-seconds=1", SLOW_REFILL]);
    let pids = list_pids(&cluster, "h0");
    send_signals(&pids, Signal::STOP);
    hosts[..2].iter_mut().for_each(TestHost::kill_daemon);
    hosts[0].start();
    assert_success(cluster.run(&["discard", "8", "--force"]));
    wait_until("a standby starts", || cluster.get_status().arrays[0].count_occupied_standbys() > 0);
    assert_no_unfilled_member(&cluster);
}

#[test]
fn a_fourth_loss_while_a_rebooted_host_fills_is_recovered() {
    let (cluster, mut hosts) = start_deployment(5, &[SLOW_REFILL]);
    let slots = list_slots(&cluster, "h0");
    hosts[0].kill();
    hosts[0].start();
    wait_until("its candidates fill", || {
        let status = cluster.get_status();
        slots.iter().all(|&slot| status.arrays[0].members[slot].report.refill_progress > 0.0)
    });
    hosts[1].kill();
    hosts[1].start();
    assert_recovery(&cluster);
}

/// Its swap needs the promises of 10 voters, like any other replacement.
#[test]
fn a_fourth_loss_beside_a_filled_successor_is_recovered() {
    let (cluster, _hosts) = start_deployment(7, &["--standbys=0", SLOW_REFILL]);
    let pids = Vec::from_iter((0..13).map(|slot| cluster.get_pid(0, slot)));
    let (moved_slots, other_slots) =
        (list_slots(&cluster, "h0"), ["h1", "h2"].map(|host| list_slots(&cluster, host)));
    let mut lost_pids = Vec::from_iter(other_slots.concat()[..3].iter().map(|&slot| pids[slot]));
    // It times out, after it has changed the layout. The paused member then denies the successor its margin.
    cluster.run(&["move", "--from", "h0", "--margin=2", "--timeout-seconds=1"]);
    send_signal(lost_pids[0], Signal::STOP);
    wait_until("a successor has filled", || {
        let members = cluster.get_status().arrays.remove(0).members;
        let has_filled = |&&slot: &&usize| {
            members[slot].get_successor().is_some_and(|successor| successor.refill_progress == 1.0)
        };
        lost_pids.extend(moved_slots.iter().find(has_filled).map(|&slot| pids[slot]));
        lost_pids.len() == 4
    });
    send_signals(&lost_pids, Signal::STOP);
    send_signals(&lost_pids, Signal::KILL);
    assert_recovery(&cluster);
}

/// Creates a volume whose build lacks the feature that the string `name` stands for.
pub fn start_deployment_without(
    name: &[u8],
    host_count: usize,
    options: &[&str],
) -> (TestCluster, Vec<TestHost>) {
    let mut binary = std::fs::read(ENCLAVE).unwrap();
    for offset in 0..binary.len() {
        if binary[offset..].starts_with(name) {
            binary[offset] = b'X';
        }
    }
    let deployment = TestDeployment::start(&DOMAINS[..host_count], "");
    let path = deployment.directory.path().join("previous");
    std::fs::write(&path, binary).unwrap();
    let mut command = create_command("sign", deployment.directory.path());
    assert_success(command.arg(&path).arg("--release=1").output().unwrap());
    deployment.create_volume(&[&["--arrays=1", "--enclave", path.to_str().unwrap()], options].concat())
}

/// After the power loss, each candidate knows only the first record, whose occupancy the `move` has named.
#[test]
fn a_power_loss_after_a_move_of_every_slot_can_be_declared() {
    let (cluster, mut hosts) = start_deployment(6, &["--standbys=0"]);
    for name in ["h0", "h1", "h2", "h3", "h4", "h5"] {
        assert_success(cluster.run(&["move", "--from", name, "--margin=2"]));
        assert_success(cluster.run(&["readmit-host", name]));
    }
    hosts.iter_mut().for_each(TestHost::kill);
    hosts.iter_mut().for_each(TestHost::start);
    assert_eq!(cluster.wait_for_reports().get_state(), ArrayState::Unavailable);
    assert_success(cluster.run(&["declare-dead", "--array=1", "--slots=0,1,2,3,4,5,6,7,8,9,10,11,12"]));
    wait_until("the array is lost", || cluster.get_status().get_state() == ArrayState::Lost);
    wait_until("a signer learns of the loss", || {
        matches!(cluster.attach_with_options(Default::default()), Err(ramvault::Error::Lost { .. }))
    });
}

#[test]
fn declare_dead_refills_slots_whose_candidates_cannot_decode_a_sector() {
    let (cluster, mut hosts) = start_deployment(5, &["--standbys=0", LITERAL]);
    write_stable_sector(&cluster);
    let declare_dead = |slots: &str| cluster.run(&["declare-dead", "--array", "0", "--slots", slots]);
    let slots = Vec::from_iter(list_slots(&cluster, "h0").iter().map(usize::to_string)).join(",");
    assert_refusal(declare_dead("13"), "has no array 0 slot 13");
    assert_refusal(declare_dead(&slots), "is not dead");
    let pids = list_pids(&cluster, "h0");
    send_signals(&pids, Signal::STOP);
    assert_refusal(declare_dead(&slots), "is not dead");

    hosts[0].kill();
    corrupt_stable_sector(&cluster);
    hosts[0].start();
    wait_until("three candidates lack only that sector", || {
        let status = cluster.get_status();
        let reports = status.iter_members().map(|member| &member.report).filter(|report| report.is_blank);
        reports.filter(|report| report.refill_progress == 1.0 && report.damaged_count == 1).count() == 3
    });
    assert_success(declare_dead(&slots));
    wait_until("all slots vote", || cluster.get_status().arrays[0].count_voters() == 13);
    cluster.assert_marker();
}

#[test]
fn declare_dead_refuses_to_complete_the_loss_of_a_cache_array() {
    // The crashed members must restart within the grace period, or their slots take the standbys that slot 0 needs.
    let arguments = ["--arrays=1", "--sectors=64", "--grace-seconds=15"];
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&arguments);
    cluster.write_marker();
    let members = cluster.wait_until_healthy().arrays.remove(1).members;
    let silent_host = hosts.iter_mut().find(|host| host.name == members[0].host).unwrap();
    let other_slots = (0..13).filter(|&slot| members[slot].host != silent_host.name);
    let crashed_members = Vec::from_iter(other_slots.take(3).map(|slot| (1, slot)));
    send_signal(members[0].pid.unwrap(), Signal::STOP);
    cluster.kill_members(&crashed_members);
    silent_host.kill_daemon();
    wait_until("a standby of slot 0 knows the record, and the paused member has no session", || {
        let members = cluster.get_status().arrays.remove(1).members;
        members[0].report.is_blank
            && !members[0].report.connected_members.is_empty()
            && members.iter().all(|member| !member.report.connected_members.contains(&0))
    });
    assert_refusal(cluster.run(&["declare-dead", "--array=1", "--slots=0"]), "too few to refill from");
    assert_eq!(cluster.get_status().arrays[1].state, ArrayState::Unavailable);
    send_signal(members[0].pid.unwrap(), Signal::CONT);
    silent_host.start();
    cluster.wait_until_healthy();
    cluster.assert_marker();
}

#[test]
fn a_dead_hosts_slots_can_be_moved_and_declared_dead_beside_a_damaged_sector() {
    let (cluster, mut hosts) = start_deployment(6, &["--standbys=0"]);
    write_stable_sector(&cluster);
    let slots = Vec::from_iter(list_slots(&cluster, "h0").iter().map(usize::to_string)).join(",");
    hosts[0].kill();
    corrupt_stable_sector(&cluster);
    wait_until("9 of the 10 voters are undamaged", || {
        cluster.read_sector(8);
        let array = &cluster.get_status().arrays[0];
        (array.count_voters(), array.count_healthy()) == (10, 9)
    });
    let declare_dead = || cluster.run(&["declare-dead", "--array", "0", "--slots", &slots]);
    assert_refusal(declare_dead(), "run `ramvault move --dead`");
    // The successors cannot decode that sector, and remove no member by themselves.
    assert_refusal(cluster.run(&["move", "--from=h0", "--dead", "--timeout-seconds=1"]), "are voters after");
    assert_no_unfilled_member(&cluster);
    wait_until("the members are declared dead", || declare_dead().status.success());
    wait_until("all slots vote", || cluster.get_status().arrays[0].count_voters() == 13);
    cluster.assert_marker();
}

#[test]
fn declare_dead_refuses_paused_members_on_the_source_host_of_a_move() {
    let (cluster, mut hosts) = start_deployment(6, &["--standbys=0"]);
    write_stable_sector(&cluster);
    let slots = list_slots(&cluster, "h0");
    send_signals(&list_pids(&cluster, "h0"), Signal::STOP);
    hosts[0].kill_daemon();
    corrupt_stable_sector(&cluster);
    // It times out, after it has changed the layout.
    let output = cluster.run(&["move", "--from=h0", "--dead", "--margin=0", "--timeout-seconds=1"]);
    hosts[0].start();
    wait_until("the sessions of the paused members have ended", || {
        let status = cluster.get_status();
        let mut connected_slots =
            status.arrays[0].members.iter().flat_map(|member| &member.report.connected_members);
        status.hosts[0].error.is_none() && connected_slots.all(|&slot| !slots.contains(&slot.into()))
    });
    assert_eq!(list_slots(&cluster, "h0"), [0; 0], "{output:?}");
    let output = cluster.run(&["declare-dead", "--array", "0", "--slots", &slots[0].to_string()]);
    assert_refusal(output, "host h0 runs it");
}

#[test]
fn declare_dead_refuses_a_paused_member_on_a_dropped_standby() {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=1"]);
    hosts[0].kill();
    let status =
        cluster.wait_for_status(|status| status.is_healthy() && status.arrays[0].members[0].host != "h0");
    let member = status.arrays[0].members[0].clone();
    // Members fill the domain of h0, so a command that finds a host there drops its standbys.
    let path = cluster.directory().join("hosts.toml");
    let get_fields = |domain: &str| format!("name = {:?}\ndomain = {domain:?}", member.host);
    let domain = &hosts.iter().find(|host| host.name == member.host).unwrap().domain;
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, text.replace(&get_fields(domain), &get_fields(&hosts[0].domain))).unwrap();
    // The longer grace period keeps another standby from replacing the paused member.
    assert_success(cluster.run(&["assign-standbys", "--grace-seconds=3600"]));
    assert!(cluster.wait_for_reports().arrays[0].standbys.iter().all(|standby| standby.host != member.host));

    send_signal(member.pid.unwrap(), Signal::STOP);
    let output = cluster.run(&["declare-dead", "--array=0", "--slots=0"]);
    assert_refusal(output, &format!("host {} runs it", member.host));
}

#[test]
fn standbys_end_a_pause_at_the_spare_limit_although_the_paused_members_host_answers() {
    let (cluster, _hosts) = start_deployment(7, &["--grace-seconds=1", "--spare-limit=16"]);
    let (volume, pids) = (cluster.attach_for_direct_writes(), list_pids(&cluster, "h0"));
    send_signals(&pids, Signal::STOP);
    for sector in 100..164 {
        volume.write(sector, b"value").wait().unwrap();
    }
    volume.wait_erased(100, volume.discard(100).wait().unwrap()).wait().unwrap();
    cluster.wait_until_healthy();
    cluster.assert_marker();
}

#[test]
fn a_successor_ends_a_pause_at_the_spare_limit_in_an_array_without_standbys() {
    let (cluster, _hosts) = start_deployment(5, &["--standbys=0", "--grace-seconds=1", "--spare-limit=16"]);
    let (volume, pids) = (cluster.attach_for_direct_writes(), list_pids(&cluster, "h0"));
    send_signals(&pids, Signal::STOP);
    for sector in 100..164 {
        volume.write(sector, b"value").wait().unwrap();
    }
    wait_until("the replaced members have freed their ports", || !pids.iter().any(|&pid| is_running(pid)));
    cluster.wait_until_healthy();
    cluster.assert_marker();
}

#[test]
fn killing_the_paused_members_ends_a_pause_at_the_spare_limit_without_more_memory() {
    let (cluster, mut hosts) = start_deployment(5, &["--standbys=0", "--spare-limit=16"]);
    limit_memory(&hosts[0]);
    hosts[0].kill_daemon();
    hosts[0].start();
    cluster.wait_for_status(|status| status.is_healthy());
    let (volume, pids) = (cluster.attach_for_direct_writes(), list_pids(&cluster, "h0"));
    send_signals(&pids, Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| (100..164).for_each(|sector| _ = volume.write(sector, b"value").wait().unwrap()));
        wait_until("writes pause", || {
            String::from_utf8_lossy(&cluster.run(&["status"]).stdout).contains("spare limit")
        });
        send_signals(&pids, Signal::KILL);
    });
    cluster.wait_until_healthy();
    assert!(volume.read(163).wait().unwrap().data().unwrap().starts_with(b"value"));
    cluster.assert_marker();
}

#[test]
#[should_panic(expected = "writes stay paused")]
fn a_pause_at_the_spare_limit_ends_without_memory_for_a_standby_or_a_successor() {
    let (cluster, mut hosts) =
        start_deployment(5, &["--standbys=0", "--grace-seconds=1", "--spare-limit=16"]);
    limit_memory(&hosts[0]);
    hosts[0].kill_daemon();
    hosts[0].start();
    cluster.wait_until_healthy();
    // A successor would start after 13 s.
    let options = ramvault::Options {
        operation_timeout: Duration::from_secs(18),
        attach_timeout: TIMEOUT,
        write_routing: ramvault::WriteRouting::AlwaysDirect,
        ..Default::default()
    };
    let volume = cluster.attach_with_options(options).unwrap();
    send_signals(&list_pids(&cluster, "h0"), Signal::STOP);
    assert!((100..164).all(|sector| volume.write(sector, b"value").wait().is_ok()), "writes stay paused");
}
