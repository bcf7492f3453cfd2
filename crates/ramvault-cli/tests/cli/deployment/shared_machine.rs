//! Two volumes on one machine never plan the same memory or the same port.

use std::collections::BTreeSet;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::{Command, Output};

use ramvault_harness::fleet::{check_isolation, create_isolated_command, run_program};

use crate::support::deployment::{TestDeployment, allocate_loopback_ip};
use crate::support::privileges::{run_in_namespaces, skip_test};
use crate::support::{assert_success, get_ramvault_path};

/// Each volume needs 272 MiB, 111 of them for spares that are not resident.
const SPARE_VOLUME: [&str; 4] = ["--sectors", "10000", "--spare-limit", "10000"];
/// Room for one volume. The value does not fall as memory is used.
const LIMIT_MACHINE: &str =
    r#"echo "MemAvailable: 344000 kB" >/run/meminfo && mount --bind /run/meminfo /proc/meminfo"#;
const LIMIT_CGROUP: &str = "mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory &&
    echo 352256000 | tee /sys/fs/cgroup/memory.max >/sys/fs/cgroup/memory/memory.limit_in_bytes";
const CREATE_FIRST: &str = r#""$@" --dir /run/first"#;
const CREATE_SECOND: &str = r#""$@" --dir /run/second"#;
const STOP_DAEMON: &str = r#"pid=$(grep -lx ramvault /proc/[0-9]*/comm | cut -d/ -f3) && kill -KILL $pid &&
    while grep -q ramvault-reservation /proc/net/unix; do sleep 0.1; done"#;

/// Runs `steps` in new namespaces until one fails. In them, `"$@"` creates a volume.
fn run_steps(steps: &[&str], arguments: &[&str]) -> Option<Output> {
    check_isolation().inspect_err(|error| skip_test(&format!("{error:#}"))).ok()?;
    let mut command = create_isolated_command("sh");
    command.args([
        "-c",
        &steps.join(" && "),
        "sh",
        get_ramvault_path(),
        "up",
        "--arrays=1",
        "--cache-lines=1",
    ]);
    Some(command.args(arguments).output().unwrap())
}

fn assert_second_volume_refused(steps: &[&str], arguments: &[&str]) {
    let Some(output) = run_steps(steps, arguments) else { return };
    assert!(!output.status.success(), "the second volume got the first one's memory");
    assert!(
        output.stdout.starts_with(b"healthy")
            && String::from_utf8_lossy(&output.stderr).contains("does not fit"),
        "{output:?}"
    );
}

#[test]
fn a_second_volume_on_a_machine_leaves_the_first_one_room_for_its_spares() {
    assert_second_volume_refused(&[LIMIT_MACHINE, CREATE_FIRST, CREATE_SECOND], &SPARE_VOLUME);
}

#[test]
fn a_second_volume_on_a_machine_leaves_the_first_one_room_for_its_unwritten_tables() {
    let arguments = ["--sectors", "28000", "--spare-limit", "1000"];
    assert_second_volume_refused(&[LIMIT_MACHINE, CREATE_FIRST, CREATE_SECOND], &arguments);
}

#[test]
fn a_second_volume_leaves_room_for_enclaves_whose_daemon_is_stopped() {
    assert_second_volume_refused(&[LIMIT_MACHINE, CREATE_FIRST, STOP_DAEMON, CREATE_SECOND], &SPARE_VOLUME);
}

#[test]
fn a_second_volume_leaves_room_for_one_in_another_network_namespace() {
    let create_first = r#"unshare --net sh -c 'ip link set lo up && "$@"' sh "$@" --dir /run/first"#;
    assert_second_volume_refused(&[LIMIT_MACHINE, create_first, CREATE_SECOND], &SPARE_VOLUME);
}

#[test]
fn a_second_volume_leaves_room_for_one_under_the_same_cgroup_limit() {
    assert_second_volume_refused(&[LIMIT_CGROUP, CREATE_FIRST, CREATE_SECOND], &SPARE_VOLUME);
}

#[test]
fn volumes_that_are_created_at_once_do_not_share_memory() {
    let create_all = r#"for name in a b c; do "$@" --dir /run/$name & done && wait"#;
    let Some(output) = run_steps(&[LIMIT_MACHINE, create_all], &SPARE_VOLUME) else { return };
    let volume_count =
        String::from_utf8_lossy(&output.stdout).lines().filter(|line| line.starts_with("healthy")).count();
    let refusal_count = String::from_utf8_lossy(&output.stderr).matches("does not fit").count();
    assert!(volume_count <= 1 && volume_count + refusal_count == 3, "{output:?}");
}

/// Creates the second volume in new network and PID namespaces, after `steps`. Each volume finds the machine's real
/// `MemTotal`, and of the locks that its own `/proc` lists, only those of this test .
fn assert_second_container_refused(steps: &[&str]) {
    let limit_machine = r#"grep MemTotal /proc/meminfo >/run/meminfo && echo "MemAvailable: 344000 kB" >>/run/meminfo &&
        mount --bind /run/meminfo /proc/meminfo && mount --bind /dev/null /proc/locks"#;
    let list_files =
        r#"cat /proc/[0-9]*/fdinfo/* 2>/dev/null | awk '/^lock:/ { print " " $7 " " }' >/run/files"#;
    let create_second = r#"unshare --net --pid --fork --mount-proc sh -c '
        grep -Ff /run/files /proc/locks | grep LCK >/run/locks; mount --bind /run/locks /proc/locks &&
        mount --bind /run/meminfo /proc/meminfo && ip link set lo up && "$@"' sh "$@" --dir /run/second"#;
    let steps = [&[limit_machine, CREATE_FIRST], steps, &[list_files, create_second]].concat();
    assert_second_volume_refused(&steps, &SPARE_VOLUME);
}

#[test]
fn a_second_volume_in_another_container_leaves_the_first_one_room() {
    assert_second_container_refused(&[]);
}

#[test]
fn a_second_volume_in_another_container_leaves_room_for_one_whose_daemon_is_stopped() {
    assert_second_container_refused(&[STOP_DAEMON]);
}

#[test]
fn the_enclaves_of_a_stopped_daemon_take_no_memory_from_its_own_volume() {
    run_in_namespaces(|| {
        run_program(Command::new("sh").args(["-c", LIMIT_MACHINE])).unwrap();
        let deployment = TestDeployment::start(&["a", "b", "c", "d", "e"], "");
        let (cluster, mut hosts) = deployment.create_volume(&["--arrays=1", "--sectors=64"]);
        hosts[..2].iter_mut().for_each(|host| host.kill_daemon());
        // This reservation of another volume shows when the new daemon has surveyed the machine.
        let name = SocketAddr::from_abstract_name("ramvault-reservation/other/0/1024").unwrap();
        let _socket = UnixDatagram::bind_addr(&name).unwrap();
        hosts[1].start();
        let status = cluster
            .wait_for_status(|status| (1..344_000 * 1024).contains(&status.hosts[1].available_memory_bytes));
        assert_eq!(status.hosts[1].available_memory_bytes, 343_999 * 1024);
    });
}

#[test]
fn two_volumes_with_one_port_range_share_no_port() {
    let ips = [(); 7].map(|()| allocate_loopback_ip());
    let create_volume = || {
        let configure_host = |index: usize| (ips[index], "ports = [9000, 9099]".to_owned());
        TestDeployment::start_with(&["a", "b", "c", "d", "e", "f", "g"], configure_host)
            .create_volume(&["--arrays=1", "--sectors=64"])
    };
    let (volumes, mut addresses) = ([create_volume(), create_volume()], BTreeSet::new());
    for (cluster, _) in &volumes {
        let layout = cluster.cluster().get_layout();
        assert!(layout.iter_standbys().count() > 0);
        let members = layout.iter_members().map(|(_, member)| member.address);
        let standbys = layout.iter_standbys().map(|(_, standby)| standby.address);
        for address in
            BTreeSet::from_iter(members.chain(standbys).chain(layout.spare_addresses.values().copied()))
        {
            assert!(addresses.insert(address), "both volumes have {address}");
        }
    }
}

#[test]
fn a_second_volume_leaves_a_drained_host_the_ports_of_its_members() {
    let ips = [(); 7].map(|()| allocate_loopback_ip());
    let [(first, _first_hosts), (second, _second_hosts)] = [(); 2].map(|()| {
        let configure_host = |index: usize| (ips[index], "ports = [9000, 9099]".to_owned());
        let deployment = TestDeployment::start_with(&["a", "b", "c", "d", "e", "f", "g"], configure_host);
        deployment.create_volume(&["--arrays=1", "--sectors=64", "--standbys=0"])
    });
    assert_success(first.run(&["restart-host", "h0", "--drain", "--margin=1"]));
    assert_success(second.run(&["move", "--from=h6", "--to=h0,h5", "--margin=2"]));
    assert!(second.wait_until_healthy().iter_members().filter(|member| member.host == "h0").count() > 4);
    assert_success(first.run(&["restart-host", "h0", "--undrain"]));
    first.wait_for_status(|status| status.is_healthy());
}

/// Creates the first volume at an address that is not loopback, and then ends all its processes, as a reboot does.
const CREATE_FIRST_AND_REBOOT: &str = r#"ip address add 10.9.0.1/32 dev lo && "$1" keygen --dir /run/first >/dev/null &&
    printf 'format_version=1\nlocal=true\n[[host]]\nname="a"\ndomain="a"\naddress="10.9.0.1:7400"' >/run/first/hosts.toml &&
    unshare --pid --fork --mount-proc sh -c '
        mount --bind /run/meminfo /proc/meminfo; program=$1; shift 2; "$program" host --dir /run/first --name a >/dev/null &
        until grep -q ":1CE8 .* 0A " /proc/net/tcp; do kill -0 $! || exit; sleep 0.1; done; "$program" create --dir /run/first "$@"' sh "$@""#;

#[test]
fn a_second_volume_leaves_room_for_one_that_has_no_process_after_a_reboot() {
    assert_second_volume_refused(&[LIMIT_MACHINE, CREATE_FIRST_AND_REBOOT, CREATE_SECOND], &SPARE_VOLUME);
}

#[test]
fn a_refusal_names_the_file_of_a_saved_reservation() {
    let steps = [LIMIT_MACHINE, CREATE_FIRST_AND_REBOOT, CREATE_SECOND];
    let Some(output) = run_steps(&steps, &SPARE_VOLUME) else { return };
    assert!(String::from_utf8_lossy(&output.stderr).contains("/dev/shm/ramvault-reservation-"), "{output:?}");
}

#[test]
fn a_volume_whose_directory_is_deleted_reserves_nothing() {
    let steps = [LIMIT_MACHINE, CREATE_FIRST_AND_REBOOT, "rm -r /run/first", CREATE_SECOND];
    run_steps(&steps, &SPARE_VOLUME).map(assert_success);
}

#[test]
fn a_second_volume_leaves_room_for_one_whose_directory_is_restored() {
    let restore_first = "mv /run/first /run/original && cp -a /run/original /run/first";
    assert_second_volume_refused(
        &[LIMIT_MACHINE, CREATE_FIRST_AND_REBOOT, restore_first, CREATE_SECOND],
        &SPARE_VOLUME,
    );
}

/// `journal/bugs/second-volume-overcommits-memory.md` shows that no daemon can know of it.
#[test]
#[should_panic(expected = "the second volume got the first one's memory")]
fn a_second_volume_leaves_room_for_one_in_another_container_after_a_reboot() {
    check_isolation().expect("an expected failure cannot be skipped");
    let hide_files = "mount -t tmpfs tmpfs /dev/shm";
    assert_second_volume_refused(
        &[LIMIT_MACHINE, CREATE_FIRST_AND_REBOOT, hide_files, CREATE_SECOND],
        &SPARE_VOLUME,
    );
}
