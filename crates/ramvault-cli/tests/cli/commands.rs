//! `demo`, `up`, `down`, `status`, `read`, `write` and `discard`, as a script would use them.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use crate::support::privileges::skip_test;
use crate::support::{
    ENCLAVE, HOSTILE_RATES, Signal, TestCluster, assert_refusal, assert_success, create_command,
    get_ramvault_path, is_running, send_signal, wait_until,
};
use rustix::process::{Pid, getpriority_process, setpriority_process};
use serde_json::{Value, json};

#[test]
fn the_demo_passes_and_leaves_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let output = assert_success(
        Command::new(get_ramvault_path()).arg("demo").env("TMPDIR", directory.path()).output().unwrap(),
    );
    assert!(String::from_utf8(output).unwrap().contains("Passed"));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn sectors_are_written_padded_read_and_discarded() {
    let cluster = TestCluster::start(2, 100);
    let full: Vec<u8> = (0..4096).map(|index| (index % 251) as u8).collect();
    assert_success(cluster.write_sector(99, &full));
    assert_success(cluster.write_sector(0, b"short"));
    assert_eq!(assert_success(cluster.read_sector(0)), [&b"short"[..], &[0; 4091]].concat());

    assert_refusal(cluster.write_sector(99, &[1; 4097]), "4096 bytes");
    assert_refusal(cluster.write_sector(100, b"x"), "sector 100 is out of range");
    assert_refusal(cluster.read_sector(u64::MAX), "out of range");
    assert_eq!(assert_success(cluster.read_sector(99)), full);

    assert_success(cluster.run(&["discard", "99"]));
    for (sector, notice) in [(99, "is discarded"), (1, "was never written")] {
        let output = cluster.read_sector(sector);
        assert!(String::from_utf8_lossy(&output.stderr).contains(notice));
        assert_eq!(assert_success(output), [0; 4096]);
    }
}

#[test]
fn only_force_fences_a_connected_signer() {
    let cluster = TestCluster::start(1, 64);
    let signer = cluster.attach();
    signer.write(1, b"signer").wait().unwrap();
    assert_success(cluster.run(&["status"]));
    assert_refusal(cluster.read_sector(1), "--force");
    assert_refusal(cluster.write_sector(1, b"command"), "--force");
    assert_refusal(cluster.run(&["discard", "1"]), "--force");
    let pids: Vec<_> = cluster.get_status().iter_members().map(|member| member.pid.unwrap()).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    assert_refusal(cluster.read_sector(1), "too few members answer");
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    wait_until("the signer commits again", || signer.write(2, b"still the owner").wait().is_ok());

    assert!(assert_success(cluster.run(&["read", "1", "--force"])).starts_with(b"signer"));
    assert!(signer.write(2, b"fenced").wait().unwrap_err().is_fenced());
}

#[test]
fn status_has_the_documented_json_fields() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64"]);
    let status: Value = serde_json::from_slice(&assert_success(cluster.run(&["status", "--json"]))).unwrap();
    let [array, cache] = &status["arrays"].as_array().unwrap()[..] else { panic!("{status}") };
    assert_eq!(cache["role"], "cache");
    assert_eq!(
        [&array["role"], &array["state"], &array["loss_tolerance"]],
        [&json!("home"), &json!("healthy"), &json!(3)]
    );
    let members = array["members"].as_array().unwrap();
    assert_eq!(members.len(), 13);
    for (slot, member) in members.iter().enumerate() {
        let fields = ["slot", "state", "provisional_count", "spare_count"].map(|name| member[name].clone());
        assert_eq!(fields, [json!(slot), json!("voter"), json!(0), json!(0)]);
        assert!(is_running(member["pid"].as_u64().unwrap() as u32));
        assert!(member["address"].as_str().unwrap().starts_with("127.0.0.1:"));
    }
}

#[test]
fn down_ends_every_process_and_up_then_creates_a_new_volume() {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(1, b"old"));
    for file in ["credential", "keys/platform.key", "keys/release.key", "keys/control.key"] {
        assert_eq!(cluster.directory().join(file).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert_refusal(cluster.run(&["up"]), "already running");
    let status = cluster.get_status();
    send_signal(cluster.get_pid(0, 0), Signal::STOP);

    assert_success(cluster.run(&["down"]));
    assert!(!status.iter_members().any(|member| is_running(member.pid.unwrap())));
    wait_until("the host exits", || !is_running(status.hosts[0].pid.unwrap()));
    assert_refusal(cluster.run(&["status"]), "has no volume; `ramvault up`");
    assert_success(cluster.run(&["down"]));

    assert_success(cluster.run(&["up", "--arrays", "1"]));
    assert_eq!(assert_success(cluster.read_sector(1)), [0; 4096]);
}

#[test]
fn up_replaces_a_cluster_whose_processes_are_all_dead() {
    let cluster = TestCluster::start(1, 64);
    let status = cluster.get_status();
    send_signal(status.hosts[0].pid.unwrap(), Signal::KILL);
    wait_until("the host exits", || !is_running(status.hosts[0].pid.unwrap()));
    status.iter_members().for_each(|member| send_signal(member.pid.unwrap(), Signal::KILL));
    wait_until("the enclaves exit", || !status.iter_members().any(|member| is_running(member.pid.unwrap())));
    assert!(!cluster.run(&["status"]).status.success());
    assert_success(cluster.run(&["up", "--arrays", "1"]));
}

/// Keeps a thread of `pid` from finishing its exit until the result is dropped, as a blocked `fsync` would.
fn delay_exit(pid: u32) -> Option<mpsc::Sender<()>> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let mut thread_ids: Vec<i32> =
        threads.map(|thread| thread.file_name().to_str().unwrap().parse().unwrap()).collect();
    // The main thread comes last, so that it becomes a zombie.
    thread_ids.rotate_left(1);
    let ((result_sender, result), (guard, release)) = (mpsc::channel(), mpsc::channel());
    // The trace ends with the tracing thread.
    std::thread::spawn(move || {
        let (address, options) = (0_usize, libc::PTRACE_O_TRACEEXIT as usize);
        // SAFETY: This request passes no pointer.
        let trace_thread = |&id: &i32| unsafe { libc::ptrace(libc::PTRACE_SEIZE, id, address, options) } == 0;
        result_sender.send(thread_ids.iter().any(trace_thread)).unwrap();
        release.recv().ok();
    });
    result.recv().unwrap().then_some(guard)
}

#[test]
fn up_waits_for_killed_processes_to_finish_their_exit() {
    let cluster = TestCluster::start(1, 64);
    let status = cluster.get_status();
    let host_pid = status.hosts[0].pid.unwrap();
    let member_pids = Vec::from_iter(status.iter_members().map(|member| member.pid.unwrap()));
    send_signal(host_pid, Signal::STOP);
    let (Some(host_delay), Some(member_delay)) = (delay_exit(host_pid), delay_exit(member_pids[0])) else {
        return skip_test("ptrace is not permitted");
    };
    member_pids.iter().chain([&host_pid]).for_each(|&pid| send_signal(pid, Signal::KILL));
    wait_until("the other enclaves exit", || !member_pids[1..].iter().copied().any(is_running));

    let mut command = cluster.command("up");
    let up = command.args(["--arrays", "1"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    for delay in [host_delay, member_delay] {
        std::thread::sleep(Duration::from_millis(500));
        drop(delay);
    }
    let output = String::from_utf8(assert_success(up.wait_with_output().unwrap())).unwrap();
    assert!(!output.contains("are kept"), "{output}");
    assert_success(cluster.write_sector(0, b"new volume"));
}

#[test]
fn an_impossible_volume_is_refused_and_leaves_nothing_running() {
    let directory = tempfile::tempdir().unwrap();
    let unsigned_path = directory.path().join("unsigned");
    std::fs::copy(ENCLAVE, &unsigned_path).unwrap();
    for (arguments, cause) in [
        (&["--arrays", "64", "--sectors", "4000000000"][..], "does not fit in memory: an enclave needs"),
        (&["--arrays", "1", "--sectors", "100000000"], "use more arrays"),
        (&["--sectors", "0"], "capacity is 0"),
        (&["--hostile", "drop=2"], "drop"),
        (&["--enclave", unsigned_path.to_str().unwrap()], "is not signed"),
    ] {
        assert_refusal(create_command("up", directory.path()).args(arguments).output().unwrap(), cause);
        assert!(!directory.path().join("credential").exists());
    }
}

#[test]
fn a_crash_loop_is_reported_and_the_slot_recovers() {
    let cluster = TestCluster::start(1, 64);
    let status = cluster.get_status();
    let (host_pid, member) = (status.hosts[0].pid.unwrap(), &status.arrays[0].members[5]);
    send_signal(host_pid, Signal::STOP);
    send_signal(member.pid.unwrap(), Signal::KILL);
    let mut listener = None;
    wait_until("the port is free", || {
        listener = std::net::TcpListener::bind(member.address).ok();
        listener.is_some()
    });
    send_signal(host_pid, Signal::CONT);
    wait_until("the crash loop shows", || {
        String::from_utf8_lossy(&cluster.run(&["status"]).stdout)
            .contains("array 0 slot 5 does not start: cannot listen")
    });
    drop(listener);
    wait_until("the slot votes again", || cluster.get_status().is_healthy());
}

#[test]
fn more_enclaves_than_the_soft_descriptor_limit_start() {
    let directory = tempfile::tempdir().unwrap();
    let script = r#"ulimit -Sn 64 && exec "$0" up --arrays 4 --sectors 64 --dir "$1""#;
    let arguments = [Path::new("-c"), Path::new(script), Path::new(get_ramvault_path()), directory.path()];
    assert_success(Command::new("sh").args(arguments).output().unwrap());
    let cluster = TestCluster::adopt(directory);
    for member in cluster.wait_until_healthy().iter_members() {
        assert!(member.resident_bytes > 0);
    }
}

#[test]
fn only_the_control_listener_has_a_raised_priority() {
    let get_nice = |pid: u32| getpriority_process(Pid::from_raw(pid as i32));
    let cluster = TestCluster::start(1, 64);
    cluster.kill_member(0, 0);
    let status = cluster.wait_until_healthy();
    let host_pid = status.hosts[0].pid.unwrap();
    let base = get_nice(host_pid).unwrap();
    assert!(status.iter_members().all(|member| get_nice(member.pid.unwrap()) == Ok(base)));

    let raised = (base - 15).max(-20);
    let raise_priority = move || setpriority_process(Some(rustix::thread::gettid()), raised);
    let is_permitted = std::thread::spawn(raise_priority).join().unwrap().is_ok();
    let threads = std::fs::read_dir(format!("/proc/{host_pid}/task")).unwrap().flatten();
    let thread_ids = threads.map(|entry| entry.file_name().to_str().unwrap().parse().unwrap());
    assert_eq!(thread_ids.flat_map(get_nice).min(), Some(if is_permitted { raised } else { base }));
}

#[test]
fn a_hostile_cluster_serves() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64", "--hostile", HOSTILE_RATES]);
    crate::support::updates::UpdateLoad::start(cluster.attach()).verify_with(|| cluster.attach());
    assert!(
        cluster
            .get_status()
            .iter_members()
            .any(|member| member.report.counters.contains_key("replayed_count"))
    );
}

#[test]
fn completions_list_the_commands() {
    let script =
        assert_success(Command::new(get_ramvault_path()).args(["completions", "bash"]).output().unwrap());
    assert!(String::from_utf8(script).unwrap().contains("check-restart"));
}

#[test]
fn a_closed_output_pipe_is_not_an_error() {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(1, b"value\n"));
    for arguments in [["read", "1"], ["status", "--json"], ["status", "--watch"]] {
        let writer = std::io::pipe().unwrap().1;
        let output = cluster.command(arguments[0]).arg(arguments[1]).stdout(writer).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stderr), "", "{arguments:?}");
        assert_success(output);
    }
}

#[test]
fn a_full_standard_error_changes_no_exit_code() {
    let cluster = TestCluster::start(1, 64);
    for (sector, expected_code) in [("7", 0), ("64", 1)] {
        let full_device = std::fs::File::options().write(true).open("/dev/full").unwrap();
        let output = cluster.command("read").args(["--force", sector]).stderr(full_device).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "sector {sector}");
    }
}

/// Runs `ramvault ARGUMENTS` in a shell, so that `arguments` can contain redirections.
fn run_in_shell(cluster: &TestCluster, arguments: &str) -> std::process::Output {
    let mut command = Command::new("sh");
    command.args(["-c", &format!("exec \"$0\" {arguments}")]).arg(get_ramvault_path());
    command.env("RAMVAULT_DIR", cluster.directory()).output().unwrap()
}

#[test]
fn write_refuses_an_empty_or_unreadable_input() {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(7, b"old"));
    let cause = "standard input is empty or unreadable";
    assert_refusal(cluster.write_sector(7, b""), cause);
    for arguments in ["write 7 0>/dev/null", "write 7 <&-", "write 7 </dev/null"] {
        assert_refusal(run_in_shell(&cluster, arguments), cause);
    }
    // Linux's access mode 3 permits neither reads nor writes.
    for flags in [rustix::fs::OFlags::ACCMODE, rustix::fs::OFlags::PATH] {
        let input = rustix::fs::open("/dev/zero", flags, rustix::fs::Mode::empty()).unwrap();
        assert_refusal(cluster.command("write").arg("7").stdin(input).output().unwrap(), cause);
    }
    assert!(assert_success(cluster.read_sector(7)).starts_with(b"old"));
    assert_success(cluster.write_sector(7, &[0]));
    assert_eq!(assert_success(cluster.read_sector(7)), [0; 4096]);
}

/// `journal/bugs/failed-producer-looks-like-a-short-input.md`
#[test]
#[should_panic(expected = "the partial input has replaced the sector")]
fn write_stores_nothing_from_a_producer_that_fails_midway() {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(7, b"old key"));
    let mut command = Command::new("sh");
    command.args(["-c", "(printf new; exit 1) | \"$0\" write 7"]).arg(get_ramvault_path());
    command.env("RAMVAULT_DIR", cluster.directory()).output().unwrap();
    let sector = assert_success(cluster.read_sector(7));
    assert!(sector.starts_with(b"old key"), "the partial input has replaced the sector");
}

#[test]
fn read_refuses_an_unwritable_output_before_it_fences_a_signer() {
    let cluster = TestCluster::start(1, 64);
    let signer = cluster.attach();
    assert_refusal(run_in_shell(&cluster, "read 7 --force 1</dev/null"), "standard output is read-only");
    assert_refusal(run_in_shell(&cluster, "read 7 --force >&-"), "standard output is closed");
    signer.write(7, b"still the owner").wait().unwrap();
    assert_success(run_in_shell(&cluster, "read 7 --force >/dev/null"));
    assert_success(run_in_shell(&cluster, "read 7 --force 1<>/dev/null"));
}
