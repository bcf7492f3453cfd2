//! Hosts on one machine are one failure domain.

use std::fs;
use std::process::Output;

use ramvault_harness::fleet::Fleet;
use ramvault_host::Cluster;

use crate::support::deployment::TestDeployment;
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{TestCluster, assert_refusal, assert_success, wait_until};

const VOLUME: [&str; 3] = ["--arrays=1", "--sectors=64", "--standbys=0"];

fn run_command(fleet: &Fleet, name: &str, arguments: &[&str]) -> Output {
    fleet.create_command(name).args(arguments).output().unwrap()
}

/// Starts 8 hosts in 8 domains. h0 and h7 have one kernel, as two containers do.
fn start_fleet() -> Fleet {
    let fleet = create_fleet(&["a", "b", "c", "d", "e", "f", "g", "h"]);
    fs::copy(&fleet.machines[0].boot_id_path, &fleet.machines[7].boot_id_path).unwrap();
    fleet.start_daemons().unwrap();
    fleet
}

#[test]
fn no_member_or_standby_is_placed_while_two_domains_share_a_machine() {
    run_in_namespaces(|| {
        let (fleet, cause) = (start_fleet(), "hosts h0 and h7 run on one machine");
        assert_refusal(run_command(&fleet, "create", &VOLUME), cause);
        assert!(fleet.machines.iter().all(|machine| machine.count_enclaves().unwrap() == 0));

        let path = fleet.operator_directory.join("hosts.toml");
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.rsplit_once("[[host]]").unwrap().0).unwrap();
        let output = run_command(&fleet, "create", &VOLUME);
        assert!(!String::from_utf8_lossy(&output.stderr).contains("one machine"), "{output:?}");
        assert_success(output);

        fs::write(&path, &text).unwrap();
        let move_arguments = ["--from=h1", "--margin=1"];
        assert_refusal(run_command(&fleet, "move", &move_arguments), cause);
        assert_refusal(run_command(&fleet, "assign-standbys", &["--standbys=3"]), cause);
        wait_until("status fails, and names the hosts", || {
            String::from_utf8_lossy(&run_command(&fleet, "status", &[]).stderr).contains(cause)
        });

        fs::write(&path, text.replace("domain = \"h\"", "domain = \"a\"")).unwrap();
        assert_success(run_command(&fleet, "move", &move_arguments));
        wait_until("status succeeds", || run_command(&fleet, "status", &[]).status.success());
    });
}

/// Creates a volume, moves the first `shared_count` hosts to one kernel, and ends the other hosts' daemons.
fn start_with_shared_majority(domains: &[&str], shared_count: usize) -> Fleet {
    let fleet = create_fleet(domains);
    fleet.start_daemons().unwrap();
    assert_success(run_command(&fleet, "create", &VOLUME));
    fleet.machines.iter().for_each(|machine| machine.kill_daemon().unwrap());
    for machine in &fleet.machines[..shared_count] {
        fs::write(&machine.boot_id_path, "one kernel").unwrap();
        machine.start_daemon().unwrap();
        machine.wait_until_listening().unwrap();
    }
    fleet
}

#[test]
fn silent_hosts_with_members_do_not_make_a_shared_machine_a_test() {
    assert_reboot_refusal(&["a", "b", "c", "d", "e", "f", "g"], 5);
}

#[test]
fn most_hosts_in_one_domain_do_not_make_their_machine_a_test() {
    assert_reboot_refusal(&["a", "a", "a", "a", "a", "b", "c", "d", "e"], 5);
}

fn assert_reboot_refusal(domains: &[&str], shared_count: usize) {
    run_in_namespaces(|| {
        let fleet = start_with_shared_majority(domains, shared_count);
        let result = Cluster::open(&fleet.operator_directory).unwrap().check_other_occupants(&["h0"]);
        assert!(format!("{:#}", result.unwrap_err()).contains("another volume or host"));
        assert!(!String::from_utf8_lossy(&run_command(&fleet, "status", &[]).stdout).contains("only a test"));
    });
}

#[test]
fn a_deployment_on_one_machine_works_and_is_called_a_test() {
    let (deployment, warning) = (TestDeployment::start(&["a", "b", "c", "d", "e"], ""), "is only a test");
    let output = deployment.run_create(&VOLUME);
    assert!(String::from_utf8_lossy(&output.stderr).contains(warning), "{output:?}");
    assert_success(output);
    let output = assert_success(TestCluster::adopt(deployment.directory).run(&["status"]));
    assert!(String::from_utf8_lossy(&output).contains(warning));
}
