//! Operator commands under faults, on simulated machines.

use std::process::{Command, Stdio};

use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{assert_refusal, get_ramvault_path, wait_until};
use ramvault_harness::fleet::{Fleet, run_program};
use ramvault_host::Cluster;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

#[test]
fn faults_of_a_simulated_machine_reach_its_host() {
    run_in_namespaces(|| {
        let fleet = start_volume();
        let is_healthy = || run_program(&mut fleet.create_command("status")).is_ok();
        let machine = &fleet.machines[0];

        machine.add_input_rule("drop").unwrap();
        assert!(!is_healthy());
        machine.remove_input_rules().unwrap();
        wait_until("the partition has healed", is_healthy);

        machine.fill_disk().unwrap();
        let error = std::fs::write(machine.directory.join("file"), "text").unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
        machine.free_disk().unwrap();

        machine.power_off().unwrap();
        assert!(!is_healthy());
        machine.start_daemon().unwrap();
        wait_until("the machine's members have refilled", is_healthy);
    });
}

#[test]
fn a_machine_that_boots_with_a_full_disk_starts_its_members() {
    run_in_namespaces(|| {
        let fleet = start_volume();
        let machine = &fleet.machines[0];
        machine.power_off().unwrap();
        machine.fill_disk().unwrap();
        machine.start_daemon().unwrap();
        wait_until("its members have refilled", || run_program(&mut fleet.create_command("status")).is_ok());
    });
}

#[test]
fn operations_under_faults_lose_nothing_and_converge() {
    run_operations_under_faults(&["--arrays=2"]);
}

#[test]
fn operations_under_faults_lose_nothing_and_converge_with_one_member_per_enclave() {
    run_operations_under_faults(&["--arrays=1", crate::support::LITERAL]);
}

fn run_operations_under_faults(layout_arguments: &[&str]) {
    run_in_namespaces(|| {
        let mut command = create_chaos_command();
        command.args(layout_arguments).args([
            "--sectors",
            "1024",
            "--rate",
            "200",
            "--seconds",
            "60",
            "--json",
        ]);
        let output = command.args(["--dir", "/run/chaos"]).output().unwrap();
        print!("{}", std::fs::read_to_string("/run/chaos/steps.log").unwrap_or_default());
        eprint!("{}", String::from_utf8_lossy(&output.stderr));
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["violations"], json!([]));
        assert_eq!(report["verified_sector_count"], 1024);
        assert!(report["succeeded_count"].as_u64().unwrap() > 0 && output.status.success());
        let steps = report["faults"].as_array().unwrap();
        // The first round, which runs however slow the machine is, has these steps.
        for prefix in ["domain-", "signer-", "file-damage", "down"] {
            assert!(
                steps.iter().any(|step| step["kind"].as_str().unwrap().starts_with(prefix)),
                "no {prefix}"
            );
        }
        for kind in ["upgrade", "move", "restart-host", "drain", "rotate-key", "other-volume", "migrate"] {
            let has_succeeded = |step: &Value| {
                step["kind"] == kind && step["description"].as_str().unwrap().ends_with("succeeded")
            };
            assert!(steps.iter().any(has_succeeded), "no {kind} succeeded");
        }
    });
}

#[test]
fn an_exit_of_a_voter_without_a_cause_fails_an_operations_run() {
    run_in_namespaces(|| {
        let mut command = Command::new(get_ramvault_path());
        command.args(["chaos", "--operations", "assign-standbys", "--report", "/run/report.html", "--json"]);
        command.args("--arrays 1 --sectors 64 --rate 20 --seconds 120 --dir /run/chaos".split(' '));
        let process = command.stdout(Stdio::piped()).spawn().unwrap();
        wait_until("the first round starts", || {
            std::fs::read_to_string("/run/chaos/steps.log").is_ok_and(|log| log.contains("round at"))
        });
        let cluster = Cluster::open(std::path::Path::new("/run/chaos/operator0")).unwrap();
        wait_until("a voter is killed", || {
            let pid = cluster.get_status().arrays[0].members[5].pid.and_then(|pid| Pid::from_raw(pid as i32));
            pid.is_some_and(|pid| kill_process(pid, Signal::KILL).is_ok())
        });
        let output = process.wait_with_output().unwrap();
        let violation = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["violations"][0];
        assert_eq!(
            (output.status.code(), &violation["kind"]),
            (Some(1), &json!("UnexpectedExit")),
            "{violation}"
        );
        let description = violation["description"].as_str().unwrap();
        assert!(description.contains("slot 5") && description.contains("refilled"), "{description}");
    });
}

#[test]
fn bad_options_of_an_operations_run_are_refused() {
    run_in_namespaces(|| {
        let output = create_chaos_command().args(["--faults", "kill"]).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        std::fs::write("/run/file", "text").unwrap();
        assert_refusal(create_chaos_command().args(["--dir", "/run"]).output().unwrap(), "/run is not empty");
    });
}

fn start_volume() -> Fleet {
    let fleet = create_fleet(&["a", "b", "c", "d", "e"]);
    fleet.start_daemons().unwrap();
    run_program(fleet.create_command("create").args(["--arrays", "1", "--sectors", "100"])).unwrap();
    fleet
}

fn create_chaos_command() -> Command {
    let mut command = Command::new(get_ramvault_path());
    command.args(["chaos", "--operations", "--report", "/run/report.html"]);
    command
}
