//! Operator commands under faults, on simulated machines.

mod support;

use std::process::Command;

use ramvault_harness::fleet::run_program;
use support::privileges::{create_fleet, run_in_namespaces};
use support::{RAMVAULT, assert_refusal, wait_until};

#[test]
fn faults_of_a_simulated_machine_reach_its_host() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e"]);
        fleet.start_daemons().unwrap();
        run_program(fleet.create_command("create").args(["--arrays", "1", "--sectors", "100"])).unwrap();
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
fn bad_options_of_an_operations_run_are_refused() {
    run_in_namespaces(|| {
        let output = create_chaos_command().args(["--faults", "kill"]).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        std::fs::write("/run/file", "text").unwrap();
        assert_refusal(create_chaos_command().args(["--dir", "/run"]).output().unwrap(), "/run is not empty");
    });
}

fn create_chaos_command() -> Command {
    let mut command = Command::new(RAMVAULT);
    command.args(["chaos", "--operations", "--report", "/run/report.html"]);
    command
}
