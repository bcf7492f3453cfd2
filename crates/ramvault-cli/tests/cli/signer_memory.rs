//! A process that holds the credential keeps its memory out of core files and swap.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};

use ramvault_harness::fleet::run_program;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::example_signer::process::create_signer_command;
use crate::support::privileges::{create_fleet, run_in_namespaces};
use crate::support::{Signal, TestCluster, assert_refusal, assert_success, run_with_input, send_signal};

const CREATE_REQUEST: &[u8] = b"{\"create\": {\"wallet\": 5, \"balance\": 100}}\n";

/// Aborts `process`, after raising its core file limit so that only its dumpable flag can prevent the file.
fn assert_protected_memory(mut process: Child) {
    let mappings = fs::read_to_string(format!("/proc/{}/smaps", process.id())).unwrap();
    let maximum = getrlimit(Resource::Core).maximum;
    prlimit(Some(Pid::from_child(&process)), Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    send_signal(process.id(), Signal::ABORT);
    let status = process.wait().unwrap();
    assert_eq!((status.signal(), status.core_dumped()), (Some(libc::SIGABRT), false));

    let is_writable = |line: &&str| line.starts_with("VmFlags:") && line.contains(" wr ");
    let (locked, unlocked): (Vec<_>, Vec<_>) =
        mappings.lines().filter(is_writable).partition(|flags| flags.contains(" lo "));
    assert!(!locked.is_empty() && unlocked.is_empty(), "writable mappings are not locked: {unlocked:?}");
}

/// Returns `command` with an `RLIMIT_MEMLOCK` of `limit_bytes`, and without the capabilities that override it.
fn limit_locked_memory(command: &Command, limit_bytes: u64) -> Command {
    let mut limited = Command::new("prlimit");
    limited
        .arg(format!("--memlock={limit_bytes}"))
        .args(["setpriv", "--bounding-set=-ipc_lock,-sys_resource"]);
    limited.arg(command.get_program()).args(command.get_args());
    limited.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
    limited
}

fn simulate_swap() {
    fs::write("/run/swaps", "Filename Type Size Used Priority\n/swapfile file 1048572 0 -2\n").unwrap();
    run_program(Command::new("mount").args(["--bind", "/run/swaps", "/proc/swaps"])).unwrap();
}

/// The example signer has no code for this, so it stands for any program that links the library.
#[test]
fn signers_lock_their_memory_and_dump_no_core() {
    run_in_namespaces(|| {
        let cluster = TestCluster::start(1, 64);
        let mut command = cluster.command("nbd");
        command.args(["--socket", "/run/socket"]).current_dir("/run").stderr(Stdio::piped());
        let mut server = command.spawn().unwrap();
        let mut log = BufReader::new(server.stderr.take().unwrap()).lines();
        assert!(log.any(|line| line.unwrap().starts_with("Serving")));
        assert_protected_memory(server);

        let mut command = create_signer_command(&cluster);
        let mut signer = command.current_dir("/run").spawn().unwrap();
        let mut requests = signer.stdin.take().unwrap();
        requests.write_all(CREATE_REQUEST).unwrap();
        let answer = BufReader::new(signer.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        assert!(answer.contains("public_key"), "{answer}");
        assert_protected_memory(signer);
    });
}

#[test]
fn a_signer_of_a_deployment_refuses_unlocked_memory_only_while_swap_is_on() {
    run_in_namespaces(|| {
        let fleet = create_fleet(&["a", "b", "c", "d", "e"]);
        fleet.start_daemons().unwrap();
        run_program(fleet.create_command("create").args(["--arrays=1", "--sectors=64"])).unwrap();
        let mut privileged = fleet.create_command("write");
        let mut limited = limit_locked_memory(privileged.arg("7"), 64 << 10);
        assert_success(run_with_input(&mut limited, b"without swap"));

        simulate_swap();
        assert_refusal(run_with_input(&mut limited, b"refused"), "RLIMIT_MEMLOCK is 65536 bytes");
        assert_success(run_with_input(&mut privileged, b"locked"));
        assert_success(run_with_input(limited.env("RAMVAULT_ALLOW_SWAP", "1"), b"encrypted swap"));
    });
}

#[test]
fn a_signer_of_a_local_cluster_needs_no_locked_memory() {
    run_in_namespaces(|| {
        let cluster = TestCluster::start(1, 64);
        simulate_swap();
        assert_success(run_with_input(
            &mut limit_locked_memory(cluster.command("write").arg("7"), 0),
            b"value",
        ));
    });
}
