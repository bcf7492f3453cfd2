//! Host names with several addresses, and hosts behind NAT.

use std::fmt::Write;
use std::fs;
use std::process::Command;

use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{ENCLAVE, LITERAL, wait_until};
use ramvault_harness::fleet::{BRIDGE, CONTROL_PORT, Fleet, run_ip, run_program};
use ramvault_host::Cluster;

#[test]
fn second_dns_record() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e"]);
        let deployment_path = fleet.operator_directory.join("hosts.toml");
        let mut deployment = fs::read_to_string(&deployment_path).unwrap();
        let (mut records, mut new_records) = ("127.0.0.1 localhost\n".to_owned(), String::new());
        run_ip(&format!("addr add fd77::100/64 dev {BRIDGE} nodad")).unwrap();
        for (index, machine) in fleet.machines.iter().enumerate() {
            let (name, ipv6_address) = (format!("{}.test", machine.name), format!("fd77::{}", index + 1));
            deployment = deployment
                .replace(&format!("\naddress = \"{}:", machine.address), &format!("\naddress = \"{name}:"));
            run_ip(&format!("-n {} addr add {ipv6_address}/64 dev eth0 nodad", machine.name)).unwrap();
            writeln!(records, "{} {name}", machine.address).unwrap();
            // The first refuses connections, and no machine has the second.
            writeln!(new_records, "{ipv6_address} {name}\nfd77::1:{index} {name}").unwrap();
        }
        fs::write(&deployment_path, deployment).unwrap();
        fs::write("/run/hosts", &records).unwrap();
        run_program(Command::new("mount").args(["--bind", "/run/hosts", "/etc/hosts"])).unwrap();
        fleet.start_daemons().unwrap();
        run_program(fleet.create_command("create").args(["--arrays", "1", "--sectors", "64"])).unwrap();

        let wait_until_healthy = || {
            wait_until("the volume is healthy", || run_program(&mut fleet.create_command("status")).is_ok())
        };
        fs::write("/run/hosts", new_records + &records).unwrap();
        wait_until_healthy();
        // A restarted host stays on the address of its enclaves, although it now has a preferred one.
        fleet.machines[0].power_off().unwrap();
        fleet.machines[0].start_daemon().unwrap();
        wait_until_healthy();
    });
}

/// Starts five daemons. The gateway of h0 does not route its packets back to it.
fn create_fleet_with_nat() -> Fleet {
    let fleet = create_fleet(&["a", "b", "c", "d", "e"]);
    let machine = &fleet.machines[0];
    run_ip("-n h0 addr add 172.30.0.2/32 dev lo").unwrap();
    run_ip("-n h0 addr add 172.31.0.2/32 dev lo").unwrap();
    let translation = format!(
        "add table ip nat; add chain ip nat input {{ type nat hook prerouting priority -100; }}; \
             add rule ip nat input ip daddr {} dnat to 172.30.0.2",
        machine.address
    );
    run_program(machine.create_command("nft").arg(translation)).unwrap();
    let deployment_path = fleet.operator_directory.join("hosts.toml");
    let fields = format!("\naddress = \"h0.test:{CONTROL_PORT}\"\nadvertised_address = ");
    let deployment = fs::read_to_string(&deployment_path).unwrap().replacen("\naddress = ", &fields, 1);
    fs::write(&deployment_path, deployment).unwrap();
    fs::write("/run/hosts", "172.30.0.2 h0.test\n").unwrap();
    run_program(Command::new("mount").args(["--bind", "/run/hosts", "/etc/hosts"])).unwrap();
    fleet.start_daemons().unwrap();
    fleet
}

#[test]
fn a_successor_reaches_its_incumbent_behind_nat() {
    run_in_namespaces(|| {
        let fleet = create_fleet_with_nat();
        let run_command =
            |name, arguments: &[&str]| run_program(fleet.create_command(name).args(arguments)).unwrap();
        run_command("create", &["--arrays=1", "--sectors=64", LITERAL]);
        run_command("convert", &["--margin=2", "--timeout-seconds=90"]);
        fs::write("/run/second", [fs::read(ENCLAVE).unwrap(), b"second".into()].concat()).unwrap();
        run_command("sign", &["/run/second", "--release=2"]);
        run_command("upgrade", &["/run/second", "--margin=2", "--timeout-seconds=90"]);
        let status = Cluster::open(&fleet.operator_directory).unwrap().get_status();
        assert!(status.iter_members().all(|member| member.release == 2 && member.report.has_shared_enclave));
    });
}

#[test]
fn a_second_dns_record_does_not_move_a_host_behind_nat() {
    run_in_namespaces(|| {
        let fleet = create_fleet_with_nat();
        let machine = &fleet.machines[0];
        run_program(fleet.create_command("create").args(["--arrays", "1", "--sectors", "64"])).unwrap();
        let cluster = Cluster::open(&fleet.operator_directory).unwrap();
        let list_pids = || Vec::from_iter(cluster.get_status().iter_members().map(|member| member.pid));
        let start_daemon = || {
            machine.start_daemon().unwrap();
            machine.wait_until_listening().unwrap();
            wait_until("the volume is healthy", || cluster.get_status().is_healthy());
        };
        let expected_pids = list_pids();

        fs::write("/run/hosts", "172.31.0.2 h0.test\n172.30.0.2 h0.test\n").unwrap();
        machine.kill_daemon().unwrap();
        // Earlier releases saved no address, so only their enclaves show it.
        fs::remove_file(machine.directory.join("hosts/h0/listen.json")).ok();
        start_daemon();
        assert_eq!(list_pids(), expected_pids);

        machine.power_off().unwrap();
        start_daemon();
    });
}
