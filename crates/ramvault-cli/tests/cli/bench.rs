//! `ramvault bench` against real clusters.

use std::process::{Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use crate::support::{Signal, TestCluster, assert_refusal, assert_success, send_signal, wait_until};
use ramvault_harness::load::{
    Distribution, LoadOptions, OperationKind, Stamp, VolumeTarget, Workload, build_content, run_load,
};
use serde_json::Value;

const SECTOR_COUNT: u64 = 500;

/// Asserts that the run succeeded with no error and no wrong answer.
#[track_caller]
fn run_bench(cluster: &TestCluster, arguments: &[&str]) -> Value {
    let output = cluster.command("bench").arg("--json").args(arguments).output().unwrap();
    let report: Value = serde_json::from_slice(&assert_success(output)).unwrap();
    assert!(report["error_count"] == 0 && report["mismatch_count"] == 0, "{arguments:?}: {report}");
    report
}

fn has_handler(pid: u32, signal: Signal) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:\t")).unwrap();
    u64::from_str_radix(mask, 16).unwrap() & (1 << (signal.as_raw() - 1)) != 0
}

#[test]
fn every_operation_runs_in_open_and_closed_loop() {
    let cluster = TestCluster::start(2, SECTOR_COUNT);
    for (index, operation) in ["read", "write", "update", "update-many", "transfer"].into_iter().enumerate() {
        let report =
            run_bench(&cluster, &["--op", operation, "--rate", "500", "--seconds", "1", "--seed", "1"]);
        assert!((400..600).contains(&report["operation_count"].as_u64().unwrap()), "{report}");
        assert_eq!(report["attach_to_first_commit_ms"].is_number(), index > 0);
        for key in
            ["operations_per_s", "p50_us", "p99_us", "p999_us", "max_us", "worst_second_p99_us", "cpu_cores"]
        {
            assert!(report[key].as_f64().unwrap() > 0.0, "{key} in {report}");
        }
        assert_eq!(report["tuning"], serde_json::json!([]));
        let min_sent_bytes = if operation == "read" { 0.0 } else { 4096.0 };
        assert!(report["sent_bytes_per_operation"].as_f64().unwrap() >= min_sent_bytes, "{report}");
        let report =
            run_bench(&cluster, &["--op", operation, "--rate=0", "--depth=64", "--seconds=0.5", "--verify"]);
        assert_eq!(report["verified_sector_count"], SECTOR_COUNT);
        assert_eq!(report["balance_sum"].as_i64(), (operation == "transfer").then_some(0));
    }
}

#[test]
fn a_history_is_checked_across_a_killed_signer() {
    let cluster = TestCluster::start(2, SECTOR_COUNT);
    let path = cluster.directory().join("history");
    let history_option = format!("--history={}", path.display());
    run_bench(&cluster, &["--seconds=0"]);
    let mut command = cluster.command("bench");
    let mut signer =
        command.args([&history_option, "--rate=0", "--depth=64", "--seconds=600"]).spawn().unwrap();
    wait_until("the signer commits", || path.metadata().is_ok_and(|file| file.len() > 100_000));
    signer.kill().unwrap();
    signer.wait().unwrap();
    // `--verify` attaches a second signer.
    for (signer_count, operation) in (3..).step_by(2).zip(["update", "write", "transfer", "update-many"]) {
        let load = ["--op", operation, "--rate=500", "--seconds=0.2"];
        let report = run_bench(&cluster, &[&load[..], &[&history_option, "--force", "--verify"]].concat());
        let history = &report["history"];
        assert!(history["signer_count"] == signer_count && history["violation_count"] == 0, "{history}");
    }

    // The last load's first commit was read again. If it had been refused, that value would have no source.
    let text = std::fs::read_to_string(&path).unwrap();
    let last_run = text.rsplit("Attached").nth(1).unwrap();
    let first_return = last_run.lines().find(|line| line.contains("Returned")).unwrap();
    let (head, _) = first_return.split_once(r#"{"Succeeded""#).unwrap();
    let refusal = format!(r#"{head}{{"Refused":"Conflict"}}}}}}"#);
    std::fs::write(&path, text.replace(first_return, &refusal)).unwrap();
    let output = cluster.run(&["bench", &history_option, "--seconds=0"]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("NotLinearizable"), "{message}");
}

#[test]
fn a_standby_continues_the_history_of_a_killed_signer() {
    let cluster = TestCluster::start(2, SECTOR_COUNT);
    let path = cluster.directory().join("history");
    let history_option = format!("--history={}", path.display());
    let get_history_bytes = || path.metadata().map_or(0, |file| file.len());
    run_bench(&cluster, &["--seconds=0"]);
    let mut command = cluster.command("bench");
    let mut signer = command.args([&history_option, "--rate=500", "--seconds=600"]).spawn().unwrap();
    wait_until("the signer commits", || get_history_bytes() > 10_000);

    let report = std::thread::scope(|scope| {
        let standby_options = [&history_option, "--standby", "--rate=500", "--seconds=0.2"];
        let cluster = &cluster;
        let standby = scope.spawn(move || run_bench(cluster, &standby_options));
        let initial_bytes = get_history_bytes();
        wait_until("the signer commits beside the standby", || get_history_bytes() > initial_bytes + 200_000);
        let has_standby_ended = standby.is_finished();
        signer.kill().unwrap();
        signer.wait().unwrap();
        assert!(!has_standby_ended);
        standby.join().unwrap()
    });
    let history = &report["history"];
    assert!(history["signer_count"] == 2 && history["violation_count"] == 0, "{history}");
    assert!(report["attach_to_first_commit_ms"].is_null(), "{report}");
}

#[test]
fn tuning_options_are_named_in_the_report() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let tuning =
        ["--warm-up=0.1", "--polling=false", "--write-routing=always-direct", "--keep-volume-in-memory"];
    let report = run_bench(&cluster, &[&["--rate=100", "--seconds=0.1"][..], &tuning].concat());
    assert_eq!(
        report["tuning"],
        serde_json::json!(["--warm-up", "--polling", "--write-routing", "--keep-volume-in-memory"])
    );
}

#[test]
fn other_data_is_refused_and_preserved_also_after_a_fill() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    for _ in 0..2 {
        assert_success(cluster.write_sector(321, b"wallet"));
        assert_refusal(cluster.run(&["bench"]), "sector 321 holds data that no benchmark wrote");
        assert!(assert_success(cluster.read_sector(321)).starts_with(b"wallet"));
        assert_success(cluster.run(&["discard", "321"]));
        run_bench(&cluster, &["--overwrite-discarded", "--rate=100", "--seconds=0.1", "--verify"]);
    }
}

#[test]
fn a_tombstone_of_another_signer_is_refused_and_preserved() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    for _ in 0..2 {
        assert_success(cluster.run(&["discard", "321"]));
        assert_refusal(cluster.run(&["bench", "--seconds=0"]), "sector 321 is discarded");
        assert_eq!(cluster.read_sector(321).stderr, b"sector 321 is discarded\n");
        run_bench(&cluster, &["--overwrite-discarded", "--seconds=0", "--verify"]);
    }
    assert_success(cluster.write_sector(321, b"wallet"));
    assert_refusal(cluster.run(&["bench", "--overwrite-discarded"]), "data that no benchmark wrote");
}

#[test]
fn a_trace_is_replayed_and_its_discards_are_filled_by_the_next_run() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let path = cluster.directory().join("trace.csv");
    let rows =
        "0,write,1\n10,update,1\n20,discard,1\n30,read,1\n9000,update,1\n9000,discard,2\n50000,read,2\n";
    std::fs::write(&path, format!("time_us,op,sector\n{rows}")).unwrap();
    assert_eq!(run_bench(&cluster, &["--trace", path.to_str().unwrap(), "--verify"])["operation_count"], 7);
    run_bench(&cluster, &["--op=read", "--rate=100", "--seconds=0.1", "--verify"]);
}

#[test]
fn invalid_arguments_are_refused_without_fencing_the_signer() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let volume = cluster.attach();
    let path = cluster.directory().join("trace.csv");
    std::fs::write(&path, "time_us,op,sector\n0,read,500\n").unwrap();
    for (arguments, cause) in [
        (&["--trace", path.to_str().unwrap(), "--force"][..], "line 2: sector 500 is out of range"),
        (&["--sectors=501", "--force"], "exceeds the capacity"),
        (&["--fault=kill", "--fault-count=4", "--force"], "could lose data"),
        (&["--fault=kill", "--fault-at=10", "--force"], "not within the run"),
        (&[], "--force"),
    ] {
        assert_refusal(cluster.command("bench").args(arguments).output().unwrap(), cause);
    }
    volume.write(0, b"still the signer").wait().unwrap();
}

#[test]
fn a_fenced_run_ends_with_an_error() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let mut command = cluster.command("bench");
    let bench =
        command.args(["--rate=200", "--seconds=600"]).stdout(Stdio::null()).stderr(Stdio::piped()).spawn();
    wait_until("the volume is filled", || cluster.directory().join("bench-filled").exists());
    let _successor = cluster.attach();
    assert_refusal(bench.unwrap().wait_with_output().unwrap(), "the run ended early: fenced");
}

#[test]
fn a_hangup_ends_the_run_unless_it_is_ignored() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let run_with_hangup = |env_option: &str| {
        let bench = cluster.command("bench");
        let mut command = Command::new("env");
        command.arg(env_option).arg(bench.get_program()).args(bench.get_args());
        command.args(["--rate=100", "--seconds=3", "--force"]).stdout(Stdio::null()).stderr(Stdio::piped());
        let bench = command.spawn().unwrap();
        wait_until("bench handles SIGTERM", || has_handler(bench.id(), Signal::TERM));
        // The handler for SIGHUP, if any, is registered first.
        send_signal(bench.id(), Signal::HUP);
        bench.wait_with_output().unwrap()
    };
    assert_refusal(run_with_hangup("--default-signal=HUP"), "interrupted");
    assert_success(run_with_hangup("--ignore-signal=HUP"));
}

#[test]
fn faults_reach_every_array_and_lose_nothing() {
    let cluster = TestCluster::start(2, SECTOR_COUNT);
    for fault in ["--fault=pause", "--fault=kill", "--fault=pause-then-kill"] {
        run_bench(
            &cluster,
            &["--rate=500", "--seconds=4", fault, "--fault-at=0.5", "--pause-seconds=1", "--verify"],
        );
        cluster.wait_until_healthy();
    }
    for array in cluster.get_status().arrays {
        assert!(array.members.iter().filter(|member| member.restart_count > 0).count() >= 6, "{array:?}");
    }
}

fn is_paused(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap().contains("State:\tT")
}

/// Returns once slots 0 to 2 of array 0 are paused.
fn start_pause(cluster: &TestCluster, arguments: &[&str]) -> std::process::Child {
    let (pid, mut command) = (cluster.get_pid(0, 2), cluster.command("bench"));
    command.args(["--rate=100", "--fault-at=0"]).args(arguments).stdout(Stdio::null()).stderr(Stdio::piped());
    let bench = command.spawn().unwrap();
    wait_until("the pause begins", || is_paused(pid));
    bench
}

#[test]
fn the_kill_after_a_pause_is_refused_if_another_member_has_failed_since() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let pid = cluster.get_pid(0, 12);
    let bench = start_pause(&cluster, &["--fault=pause-then-kill", "--pause-seconds=600", "--seconds=600"]);
    send_signal(pid, Signal::STOP);
    // The end of the run ends the pause too.
    let _successor = cluster.attach();
    bench.wait_with_output().unwrap();
    send_signal(pid, Signal::CONT);
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.restart_count == 0));
}

#[test]
fn a_second_signal_leaves_no_enclave_paused() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let pid = cluster.get_pid(0, 0);
    let bench = start_pause(&cluster, &["--fault=pause", "--pause-seconds=600", "--seconds=600"]);
    for signal in [Signal::STOP, Signal::INT, Signal::TERM, Signal::CONT] {
        send_signal(bench.id(), signal);
    }
    bench.wait_with_output().unwrap();
    assert!(!is_paused(pid));
}

#[test]
fn the_balance_sum_shows_half_of_a_transfer() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let volume = cluster.attach();
    let target = VolumeTarget::new(volume.clone());
    target.prepare().unwrap();
    let initial_payer = volume.read(1).wait().unwrap();
    let workload = Workload::Synthetic {
        kind: OperationKind::Transfer,
        distribution: Distribution::Uniform,
        sector_count: 2,
        rate: 500,
        duration: Duration::from_millis(100),
        seed: 1,
    };
    let report = run_load(&target, &workload, &LoadOptions::default(), &AtomicBool::new(false));
    assert_eq!((report.error_count, target.sum_balances().unwrap()), (0, 0));
    volume.write(1, initial_payer.data().unwrap()).wait().unwrap();
    // Sector 1 pays 2 per transfer.
    assert_eq!(target.sum_balances().unwrap(), 2 * report.operation_count as i64);
}

#[test]
fn the_verifier_reports_rolled_back_and_misdirected_sectors() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let volume = cluster.attach();
    let target = VolumeTarget::new(volume.clone());
    target.prepare().unwrap();
    assert_eq!(target.verify_all(|_| ()).unwrap(), 0);
    volume.write(3, &build_content(3, Stamp { run_id: 0, sequence: 1, ..Stamp::default() })).wait().unwrap();
    volume.write(4, volume.read(5).wait().unwrap().data().unwrap()).wait().unwrap();
    volume.discard(6).wait().unwrap();
    assert_eq!(target.verify_all(|_| ()).unwrap(), 3);
    assert!(target.first_mismatch().is_some());
}
