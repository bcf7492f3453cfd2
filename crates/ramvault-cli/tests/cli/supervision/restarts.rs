//! A fault of the host's machine delays a restart only while it lasts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use ramvault_harness::fleet::{mount_tmpfs, run_program};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use super::fixture::{Daemon, create_distinct_build};
use crate::support::deployment::TestDeployment;
use crate::support::privileges::run_in_namespaces;
use crate::support::{
    ENCLAVE, Signal, TestCluster, assert_refusal, assert_success, create_command, get_ramvault_path,
    is_running, send_signal, wait_until,
};

/// No other process has it, so a limit on its tasks counts only those of one test.
const UNUSED_UID: u32 = 61_412;

#[test]
fn a_closed_or_stalled_stderr_does_not_end_restarts() {
    for is_closed in [true, false] {
        let cluster = TestCluster::start_with_marker();
        cluster.stop_daemon(Signal::KILL);
        let (reader, mut writer) = io::pipe().unwrap();
        fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
        while writer.write(&[0; 4096]).is_ok() {}
        fcntl_setfl(&writer, OFlags::empty()).unwrap();
        let _reader = (!is_closed).then_some(reader);
        let _daemon =
            Daemon(cluster.create_host_command().arg("--log-to-stderr").stderr(writer).spawn().unwrap());
        cluster.assert_restarts();
    }
}

#[test]
fn a_full_disk_does_not_end_restarts_or_prevent_an_adoption() {
    run_in_namespaces(|| {
        mount_tmpfs(Path::new("/run/disk"), 200 << 20).unwrap();
        let directory = tempfile::tempdir_in("/run/disk").unwrap();
        let arguments = ["--arrays", "1", "--sectors", "64"];
        assert_success(create_command("up", directory.path()).args(arguments).output().unwrap());
        let cluster = TestCluster::adopt(directory);
        cluster.write_marker();
        io::copy(&mut io::repeat(0), &mut File::create("/run/disk/filler").unwrap()).unwrap_err();
        cluster.assert_restarts();

        let pids = cluster.list_member_pids();
        cluster.stop_daemon(Signal::KILL);
        let _daemon = cluster.start_daemon();
        assert_eq!(cluster.list_member_pids(), pids);
        cluster.assert_restarts();

        fs::remove_file("/run/disk/filler").unwrap();
        cluster.assert_restarts();
        let log = fs::read_to_string(cluster.get_host_path().join("host.log")).unwrap();
        let pid_field = format!("\"pid\":{},", cluster.get_pid(0, 0));
        let events = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        assert!(events.clone().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));
        assert!(log.contains(&pid_field));
    });
}

#[test]
fn a_damaged_build_is_downloaded_again() {
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "e"], "");
    let build = create_distinct_build(deployment.directory.path(), "1");
    let (cluster, mut hosts) =
        deployment.create_volume(&["--arrays", "1", "--sectors", "64", "--enclave", &build]);
    cluster.write_marker();
    hosts[0].kill();
    // The first host that it asks has a damaged copy too.
    for host in &hosts[..2] {
        let build_directory = host.directory().path().join("builds").read_dir().unwrap().next().unwrap();
        let path = build_directory.unwrap().path().join("ramvault-enclave");
        fs::remove_file(&path).unwrap();
        fs::write(&path, &fs::read(ENCLAVE).unwrap()[..100_000]).unwrap();
        fs::set_permissions(&path, PermissionsExt::from_mode(0o500)).unwrap();
    }
    hosts[0].start();
    cluster.assert_restarts();
}

#[test]
fn deleted_files_do_not_end_restarts() {
    let cluster = TestCluster::start_with_marker();
    for name in ["builds", "hosts"] {
        fs::rename(cluster.directory().join(name), cluster.directory().join("deleted")).unwrap();
        fs::remove_dir_all(cluster.directory().join("deleted")).unwrap();
    }
    cluster.assert_restarts();
}

/// Kills a member between `set_limit(true)` and `set_limit(false)`.
fn assert_restart_after_limit(cluster: &TestCluster, set_limit: impl Fn(bool)) {
    let pid = cluster.list_member_pids()[0];
    set_limit(true);
    send_signal(pid, Signal::KILL);
    wait_until("the member exits", || !is_running(pid));
    // Longer than the interval of every periodic task, so that each meets the limit.
    std::thread::sleep(std::time::Duration::from_secs(11));
    assert!(!cluster.get_status().is_healthy());
    set_limit(false);
    cluster.assert_restarts();
}

#[test]
fn a_descriptor_limit_delays_a_restart_only_while_it_lasts() {
    let cluster = TestCluster::start_with_marker();
    let (pid, maximum) = (Pid::from_raw(cluster.get_host_pid() as i32), getrlimit(Resource::Nofile).maximum);
    assert_restart_after_limit(&cluster, |is_limited| {
        let current = if is_limited { Some(1) } else { maximum };
        prlimit(pid, Resource::Nofile, Rlimit { current, maximum }).unwrap();
    });
}

/// Returns `ramvault SUBCOMMAND` for `directory`, which it gives to a user without privileges.
fn create_unprivileged_command(subcommand: &str, directory: &Path) -> Command {
    fs::copy(get_ramvault_path(), "/run/ramvault").unwrap();
    fs::copy(ENCLAVE, "/run/ramvault-enclave").unwrap();
    run_program(Command::new("chown").args(["-R", &UNUSED_UID.to_string()]).arg(directory)).unwrap();
    let mut command = Command::new("/run/ramvault");
    command.args([subcommand, "--dir"]).arg(directory).uid(UNUSED_UID).gid(UNUSED_UID);
    command
}

#[test]
fn a_task_limit_delays_a_restart_only_while_it_lasts() {
    run_in_namespaces(|| {
        let directory = tempfile::tempdir_in("/run").unwrap();
        let mut command = create_unprivileged_command("up", directory.path());
        assert_success(command.args(["--arrays", "1", "--sectors", "64"]).output().unwrap());
        let cluster = TestCluster::adopt(directory);
        cluster.write_marker();
        let pid = cluster.get_host_pid().to_string();
        assert_restart_after_limit(&cluster, |is_limited| {
            let mut command = Command::new("prlimit");
            command.args(["--pid", &pid]).uid(UNUSED_UID).gid(UNUSED_UID);
            run_program(command.arg(if is_limited { "--nproc=1:" } else { "--nproc=1000:" })).unwrap();
        });
    });
}

#[test]
fn a_deployment_refuses_unlocked_memory_while_swap_is_on() {
    run_in_namespaces(|| {
        let mut deployment = TestDeployment::start(&["a"], "");
        deployment.hosts[0].kill();
        fs::remove_dir_all(deployment.hosts[0].directory().get_host_path("h0")).unwrap();
        let mut command = create_unprivileged_command("host", deployment.hosts[0].directory().path());
        command.args(["--name", "h0"]);
        let limit = Some(64 << 10);
        rustix::process::setrlimit(Resource::Memlock, Rlimit { current: limit, maximum: limit }).unwrap();
        let header = "Filename Type Size Used Priority\n";
        fs::write("/run/swaps", format!("{header}/swapfile file 1048572 0 -2\n")).unwrap();
        run_program(Command::new("mount").args(["--bind", "/run/swaps", "/proc/swaps"])).unwrap();
        assert_refusal(command.output().unwrap(), "swap is on and RLIMIT_MEMLOCK is 65536 bytes");

        fs::write("/run/swaps", header).unwrap();
        let _daemon = Daemon(command.spawn().unwrap());
        let log_path = deployment.hosts[0].directory().get_log_path("h0");
        wait_until("the host starts without swap", || {
            fs::read_to_string(&log_path).is_ok_and(|log| log.contains("host started"))
        });
    });
}
