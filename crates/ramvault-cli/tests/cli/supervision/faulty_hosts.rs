//! Hosts that answer, but cannot keep their enclaves running or find them again.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use ramvault_harness::fleet::{Fleet, Machine, run_program};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, kill_process, prlimit};

use super::silent_members::{list_pids, list_slots, start_deployment};
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{Signal, assert_refusal, assert_success, send_signal, wait_until};

#[test]
fn a_slot_whose_enclaves_keep_being_killed_shows_the_cause() {
    let (cluster, _hosts) = start_deployment(5, &["--standbys=0"]);
    wait_until("status shows the cause", || {
        let member = &cluster.get_status().arrays[0].members[0];
        // The enclave of the last call may still be listed.
        member.pid.map(|pid| kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL));
        member.crash_loop_cause.as_ref().is_some_and(|cause| cause.contains("keep being killed"))
    });
    wait_until("the cause has passed", || {
        cluster.wait_until_healthy().arrays[0].members[0].crash_loop_cause.is_none()
    });
}

#[test]
fn the_slots_of_a_host_whose_file_system_blocks_heal() {
    let (cluster, hosts) = start_deployment(7, &["--grace-seconds=1"]);
    let (pids, slots) = (list_pids(&cluster, "h0"), list_slots(&cluster, "h0"));
    let measurement = cluster.cluster().get_layout().arrays[0].members[0].certificate.measurement;
    let build_directory = hosts[0].directory().path().join("builds").join(measurement.to_string());
    // Opening a FIFO blocks, as a call on a stalled mount does.
    let fifo_path = build_directory.join("fifo");
    run_program(std::process::Command::new("mkfifo").arg("--mode=700").arg(&fifo_path)).unwrap();
    fs::rename(fifo_path, build_directory.join("ramvault-enclave")).unwrap();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::KILL));
    wait_until("standbys have the slots", || {
        let status = cluster.get_status();
        status.is_healthy() && slots.iter().all(|&slot| status.arrays[0].members[slot].host != "h0")
    });
}

#[test]
fn a_host_that_cannot_probe_its_peers_does_not_report_them_as_reachable() {
    let (cluster, hosts) = start_deployment(7, &["--standbys=0"]);
    cluster.wait_until_healthy();
    let (pid, maximum) = (hosts[6].pid(), getrlimit(Resource::Nofile).maximum);
    // Enough for a control connection, and too few for 12 probes.
    let current = Some(fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64 + 6);
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, Rlimit { current, maximum }).unwrap();
    wait_until("its member counts as cut off", || {
        cluster
            .get_status()
            .iter_members()
            .any(|member| member.host == "h6" && !member.disconnected_hosts.is_empty())
    });
}

#[test]
fn a_host_adopts_its_enclaves_behind_a_new_symbolic_link_or_refuses_to_restart() {
    let disk = tempfile::tempdir().unwrap();
    let (cluster, hosts) = start_deployment(5, &[]);
    let (pids, path) = (cluster.list_member_pids(), hosts[0].directory().path().to_owned());
    let move_directory = |source: &Path, target: &Path| {
        fs::rename(source, target).unwrap();
        symlink(target, source).unwrap();
    };
    let [first_path, second_path] = ["first", "second"].map(|name| disk.path().join(name));
    move_directory(&path, &first_path);
    assert_success(cluster.run(&["restart-host", "h0"]));
    assert_eq!(cluster.list_member_pids(), pids);

    cluster.kill_member(0, list_slots(&cluster, "h0")[0]);
    move_directory(&first_path, &second_path);
    assert_refusal(cluster.run(&["restart-host", "h0"]), "would not adopt them");
    // Only the running daemon knows all its enclaves.
    assert_success(cluster.run(&["down", "--yes", "--force"]));
}

#[test]
fn a_crash_loop_shows_its_cause_after_a_standby_has_taken_the_slot() {
    let (cluster, mut hosts) = start_deployment(7, &["--grace-seconds=1"]);
    let slot = list_slots(&cluster, "h6")[0];
    let address = cluster.cluster().get_layout().arrays[0].members[slot].address;
    hosts[6].kill();
    let _listener = std::net::TcpListener::bind(address).unwrap();
    hosts[6].start();
    wait_until("a standby has the slot", || {
        cluster.wait_until_healthy().arrays[0].members[slot].host != "h6"
    });
    wait_until("status shows the cause", || {
        String::from_utf8_lossy(&cluster.run(&["status"]).stdout).contains("already in use")
    });
}

fn create_volume() -> Fleet {
    let fleet = create_fleet(&["a", "b", "c", "d", "e", "f", "g"]);
    fleet.start_daemons().unwrap();
    run_program(fleet.create_command("create").args(["--arrays=1", "--sectors=64"])).unwrap();
    fleet
}

/// The daemon restarts, because its open log would prevent the remount.
fn remount_read_only(machine: &Machine) {
    machine.kill_daemon().unwrap();
    // Only the superblock stays read-only, as after a disk error.
    for options in ["remount,ro", "remount,bind,rw"] {
        run_program(std::process::Command::new("mount").args(["-o", options]).arg(&machine.directory))
            .unwrap();
    }
    machine.start_daemon().unwrap();
}

#[test]
fn down_erases_the_enclaves_of_a_host_with_a_read_only_disk() {
    run_in_namespaces(|| {
        let fleet = create_volume();
        remount_read_only(&fleet.machines[0]);
        fleet.machines[0].wait_until_listening().unwrap();
        let output = fleet.create_command("down").args(["--yes", "--force"]).output().unwrap();
        assert_eq!(fleet.machines[0].count_enclaves().unwrap(), 0);
        assert_refusal(output, "Read-only file system");
    });
}

#[test]
fn a_host_with_a_read_only_disk_is_undrained() {
    run_in_namespaces(|| {
        let fleet = create_volume();
        run_program(fleet.create_command("restart-host").args(["h0", "--drain", "--margin=0"])).unwrap();
        remount_read_only(&fleet.machines[0]);
        fleet.machines[0].wait_until_listening().unwrap();
        run_program(fleet.create_command("restart-host").args(["h0", "--undrain"])).unwrap();
        wait_until("the members rejoin", || run_program(&mut fleet.create_command("status")).is_ok());
    });
}

#[test]
fn a_drain_on_a_read_only_disk_outlasts_the_daemon_and_its_file() {
    run_in_namespaces(|| {
        let fleet = create_volume();
        let machine = &fleet.machines[0];
        remount_read_only(machine);
        machine.wait_until_listening().unwrap();
        run_program(fleet.create_command("restart-host").args(["h0", "--drain", "--margin=0"])).unwrap();
        machine.kill_daemon().unwrap();
        fs::remove_file(
            ramvault_host::ClusterDirectory::new(&machine.directory).get_drain_path("h0").unwrap(),
        )
        .unwrap();
        machine.start_daemon().unwrap();
        let cluster = ramvault_host::Cluster::open(&fleet.operator_directory).unwrap();
        wait_until("h0 has its layout", || cluster.get_status().hosts[0].layout_generation.is_some());
        assert!(cluster.get_status().hosts[0].is_drained, "the drain has ended without a reboot");
        assert_eq!(machine.count_enclaves().unwrap(), 0);
    });
}
