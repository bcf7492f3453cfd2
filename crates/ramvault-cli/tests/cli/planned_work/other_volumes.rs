//! A reboot ends the enclaves of every volume on the machine, so no command approves it for one volume alone.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use ramvault_harness::fleet::{Fleet, run_program};
use ramvault_host::Cluster;

use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{Signal, assert_refusal, assert_success, get_ramvault_path, send_signal, wait_until};

const OTHER_DIRECTORY: &str = "/run/other";
const DRAIN_ARGUMENTS: [&str; 4] = ["restart-host", "h0", "--drain", "--margin=0"];
const CHECK_ARGUMENTS: [&str; 3] = ["check-restart", "h0", "--margin=0"];

fn create_volume() -> Fleet {
    let fleet = create_fleet(&["a", "b", "c", "d", "e"]);
    fleet.start_daemons().unwrap();
    run_program(fleet.create_command("create").args(["--arrays=1", "--sectors=64"])).unwrap();
    fleet
}

fn run_command(directory: impl AsRef<Path>, arguments: &[&str]) -> Output {
    crate::support::create_command(arguments[0], directory.as_ref()).args(&arguments[1..]).output().unwrap()
}

/// Runs `script` with the boot id of the machine `index`, and with `ramvault` as `$1`.
fn run_on_machine(fleet: &Fleet, index: usize, unshare_options: &[&str], script: &str) {
    let script = format!(
        r#"mount --bind "$0" /proc/sys/kernel/random/boot_id && {{ {script}
}} >/dev/null 2>&1"#
    );
    let mut command = fleet.machines[index].create_command("unshare");
    command.args(unshare_options).args(["--mount", "sh", "-c", &script]);
    run_program(command.args([&format!("/run/fleet/h{index}.boot_id"), get_ramvault_path()])).unwrap();
}

/// Creates a second volume in `OTHER_DIRECTORY`, with a daemon of its own on each machine.
fn create_second_volume(fleet: &Fleet) {
    assert_success(run_command(OTHER_DIRECTORY, &["keygen"]));
    let text = fs::read_to_string(fleet.operator_directory.join("hosts.toml")).unwrap();
    let text = text.replace("273", "283").replace("274", "284").replace("275", "285");
    fs::write(format!("{OTHER_DIRECTORY}/hosts.toml"), text).unwrap();
    for index in 0..fleet.machines.len() {
        let directory = format!("{OTHER_DIRECTORY}-h{index}");
        run_program(Command::new("cp").args(["-a", OTHER_DIRECTORY, &directory])).unwrap();
        run_on_machine(fleet, index, &[], &format!(r#""$1" host --dir {directory} --name h{index} &"#));
    }
    wait_until("the second volume is created", || {
        run_command(OTHER_DIRECTORY, &["create", "--arrays=1", "--sectors=64"]).status.success()
    });
}

#[test]
fn only_the_drain_of_a_machines_last_volume_approves_its_reboot() {
    run_in_namespaces(|| {
        let fleet = create_volume();
        let directory = &fleet.operator_directory;
        wait_until("h0 may restart", || run_command(directory, &CHECK_ARGUMENTS).status.success());
        create_second_volume(&fleet);
        assert_refusal(run_command(directory, &CHECK_ARGUMENTS), "enclaves at ports 284");
        assert_refusal(run_command(directory, &DRAIN_ARGUMENTS), "enclaves at ports 284");
        assert_success(run_command(OTHER_DIRECTORY, &DRAIN_ARGUMENTS));
        assert_eq!(fleet.machines[0].count_enclaves().unwrap(), 0);
        assert_success(run_command(directory, &DRAIN_ARGUMENTS));

        assert_success(run_command(OTHER_DIRECTORY, &["restart-host", "h0", "--undrain"]));
        assert_refusal(run_command(directory, &DRAIN_ARGUMENTS), "do not reboot");
    });
}

#[test]
fn enclaves_in_another_container_forbid_a_reboot_also_without_their_daemon() {
    run_in_namespaces(|| {
        let fleet = create_volume();
        let script = format!(
            r#"ip link set lo up && "$1" up --dir {OTHER_DIRECTORY} --arrays 1 --sectors 64 &&
               "$1" status --dir {OTHER_DIRECTORY} --json >/run/status.json; true"#
        );
        run_on_machine(&fleet, 0, &["--net"], &script);
        let status: serde_json::Value =
            serde_json::from_slice(&fs::read("/run/status.json").unwrap()).unwrap();
        send_signal(status["hosts"][0]["pid"].as_u64().unwrap() as u32, Signal::KILL);

        let directory = &fleet.operator_directory;
        Cluster::open(directory).unwrap().wait_until_healthy(crate::support::TIMEOUT).unwrap();
        assert_success(run_command(directory, &["check-restart", "h1", "--margin=0"]));
        assert_refusal(run_command(directory, &CHECK_ARGUMENTS), "another volume or host");
        assert_refusal(run_command(directory, &DRAIN_ARGUMENTS), "another volume or host");
    });
}
