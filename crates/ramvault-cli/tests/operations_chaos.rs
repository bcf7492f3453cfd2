//! Operator commands under faults, on simulated machines.

mod support;

use ramvault_harness::fleet::run_program;
use support::privileges::{create_fleet, run_in_namespaces};
use support::wait_until;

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
