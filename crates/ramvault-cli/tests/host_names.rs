//! Host names with several addresses.

mod support;

use std::fmt::Write;
use std::fs;
use std::process::Command;

use ramvault_harness::fleet::{BRIDGE, run_ip, run_program};
use support::privileges::{create_fleet, run_in_namespaces};
use support::wait_until;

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
