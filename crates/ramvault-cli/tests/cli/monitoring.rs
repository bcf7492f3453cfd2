//! Metrics, alert rules and logs. These tests need `promtool`.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::support::alerts::{is_alert_firing, is_no_alert_firing, scrape_address};
use crate::support::privileges::skip_test;
use crate::support::{Signal, TestCluster, assert_success, run_with_input, send_signal, wait_until};
use ramvault_harness::memory::EnclaveMemory;
use ramvault_protocol::{CellLayout, SectorIndex};

fn get_deploy_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}

fn scrape_metrics(cluster: &TestCluster) -> String {
    scrape_address(cluster.cluster().deployment().hosts[0].metrics_address.as_ref().unwrap())
}

fn sum_samples(metrics: &str, name: &str) -> f64 {
    let samples = metrics.lines().filter(|line| line.starts_with(&format!("{name}{{")));
    samples.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap()).sum()
}

#[test]
fn promtool_accepts_the_alert_rules_and_their_tests() {
    for (verb, file) in [("check", "alerts.yml"), ("test", "alerts.test.yml")] {
        assert_success(run_with_input(
            Command::new("promtool").args([verb, "rules"]).arg(get_deploy_path(file)),
            b"",
        ));
    }
}

#[test]
fn metrics_pass_promtool_and_cover_every_name_in_the_alert_rules() {
    let cluster = TestCluster::start(1, 64);
    let volume = cluster.attach();
    volume.write(1, b"value").wait().unwrap();
    cluster.kill_member(0, 2);
    let status = cluster.wait_until_healthy();
    let metrics = scrape_metrics(&cluster);
    let signer_metrics = volume.encode_metrics();
    for text in [&metrics, &signer_metrics] {
        assert_success(run_with_input(Command::new("promtool").args(["check", "metrics"]), text.as_bytes()));
    }
    assert!(signer_metrics.lines().any(|line| line == "ramvault_commit_latency_seconds_count 1"));
    assert_eq!(sum_samples(&metrics, "ramvault_member_voter"), status.iter_members().count() as f64);
    assert_eq!(sum_samples(&metrics, "ramvault_member_restarts_total"), 1.0);

    let all_metrics = metrics + &signer_metrics + &ramvault_backup::BackupStatus::default().encode_metrics();
    let rules = std::fs::read_to_string(get_deploy_path("alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("ramvault_")) {
        assert!(all_metrics.lines().any(|line| line.starts_with(name)), "no metric is named {name}");
    }
}

const ALERT_SECTOR_COUNT: u64 = 64;

/// Returns a cluster of one home array, and a scrape that raises no alert.
fn start_without_alerts() -> (TestCluster, String) {
    let sector_count = ALERT_SECTOR_COUNT.to_string();
    let cluster = TestCluster::start_with(&["--arrays=1", "--spare-limit=70", "--sectors", &sector_count]);
    let mut metrics = String::new();
    wait_until("no alert fires", || {
        metrics = scrape_metrics(&cluster);
        is_no_alert_firing(&metrics, &metrics)
    });
    (cluster, metrics)
}

#[track_caller]
fn wait_for_alert(cluster: &TestCluster, before: &str, name: &str) {
    wait_until(&format!("{name} fires"), || is_alert_firing(before, &scrape_metrics(cluster), name));
}

#[test]
fn status_and_an_alert_name_slow_members() {
    let cluster = TestCluster::start_with(&["--arrays=2", "--sectors=64", "--members-per-enclave=2"]);
    let (_volume, before) = (cluster.attach(), scrape_metrics(&cluster));
    let (pids, is_finished) =
        ([0, 1, 2, 3].map(|slot| cluster.get_pid(0, slot)), Arc::new(AtomicBool::new(false)));
    let should_stop = is_finished.clone();
    let throttle = std::thread::spawn(move || {
        while !should_stop.load(Ordering::Relaxed) {
            for (signal, duration_ms) in [(Signal::STOP, 230), (Signal::CONT, 20)] {
                pids.iter().for_each(|&pid| send_signal(pid, signal));
                std::thread::sleep(Duration::from_millis(duration_ms));
            }
        }
    });
    let expected = Vec::from_iter((0..2).flat_map(|array| (0..4).map(move |slot| (array, slot))));
    cluster.wait_for_status(|status| {
        let slow = status.iter_members().filter(|member| member.report.is_slow);
        slow.map(|member| (member.array, member.slot)).eq(expected.iter().copied())
    });
    wait_until("`status` names the slots", || {
        String::from_utf8_lossy(&cluster.run(&["status"]).stdout)
            .contains("8 slow members in slots [0, 1, 2, 3]")
    });
    wait_for_alert(&cluster, &before, "RamvaultMembersSlow");
    is_finished.store(true, Ordering::Relaxed);
    throttle.join().unwrap();
    cluster.wait_for_status(|status| status.iter_members().all(|member| !member.report.is_slow));
}

#[test]
fn paused_members_raise_their_alerts() {
    let (cluster, before) = start_without_alerts();
    let (volume, pids) =
        (cluster.attach_for_direct_writes(), [0, 1, 2, 3].map(|slot| cluster.get_pid(0, slot)));
    send_signal(pids[0], Signal::STOP);
    for sector in 0..ALERT_SECTOR_COUNT {
        volume.write(sector, b"value").wait().unwrap();
    }
    wait_for_alert(&cluster, &before, "RamvaultArrayDegraded");
    wait_for_alert(&cluster, &before, "RamvaultSpareMemoryFull");
    pids[1..3].iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    wait_for_alert(&cluster, &before, "RamvaultNoRedundancy");

    send_signal(pids[3], Signal::STOP);
    let signer_before = volume.encode_metrics();
    let write = volume.write(0, b"delayed");
    wait_for_alert(&cluster, &before, "RamvaultArrayUnavailable");
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    write.wait().unwrap();
    assert!(is_no_alert_firing(&signer_before, &signer_before));
    assert!(is_alert_firing(&signer_before, &volume.encode_metrics(), "RamvaultCommitLatencyHigh"));
}

#[test]
fn refused_connections_restarts_and_a_loss_raise_their_alerts() {
    let (cluster, before) = start_without_alerts();
    let mut stream = TcpStream::connect(&cluster.cluster().deployment().hosts[0].address).unwrap();
    stream.write_all(&[0xff; 4096]).unwrap();
    wait_for_alert(&cluster, &before, "RamvaultControlRefused");
    for _ in 0..6 {
        cluster.kill_member(0, 0);
        cluster.wait_until_healthy();
    }
    wait_for_alert(&cluster, &before, "RamvaultCrashLoop");
    cluster.kill_slots(&[0, 1, 2, 3]);
    wait_for_alert(&cluster, &before, "RamvaultArrayRecoverable");
    cluster.kill_slots(&[4, 5, 6]);
    wait_for_alert(&cluster, &before, "RamvaultArrayLost");
    wait_for_alert(&cluster, &before, "RamvaultRefillStalled");
}

#[test]
fn a_sector_that_is_damaged_beyond_parity_raises_its_alerts() {
    let (cluster, before) = start_without_alerts();
    cluster.attach_for_direct_writes().write(0, b"value").wait().unwrap();
    cluster.wait_for_status(|status| {
        let mut reports = status.arrays[0].members.iter().map(|member| &member.report);
        reports.all(|report| report.last > 0 && report.stable == report.last && report.spare_count == 0)
    });
    let geometry = cluster.cluster().get_layout().arrays[0].genesis.geometry;
    let pids = [0, 1, 2, 3].map(|slot| cluster.get_pid(0, slot));
    let Ok(memories) = Result::<Vec<_>, _>::from_iter(pids.map(|pid| EnclaveMemory::open(pid, geometry)))
    else {
        return skip_test("access to the memory of enclaves needs root or CAP_SYS_PTRACE");
    };
    // The scrub must not repair one cell before the last has changed.
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    for memory in memories {
        let mut cell = memory.read_cell(SectorIndex(0)).unwrap();
        cell[CellLayout::HEADER_BYTES] ^= 1;
        memory.write_cell(SectorIndex(0), &cell).unwrap();
    }
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    cluster.attach().read(0).wait().unwrap_err();
    wait_for_alert(&cluster, &before, "RamvaultTamperDetected");
    wait_for_alert(&cluster, &before, "RamvaultSectorsDamaged");
}

#[test]
fn logs_are_json_and_neither_logs_nor_metrics_hold_a_secret() {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(1, b"secret payload"));
    cluster.kill_member(0, 2);
    cluster.wait_until_healthy();
    let log = std::fs::read_to_string(cluster.directory().join("hosts/local/host.log")).unwrap();
    let complete_lines = log.rsplit_once('\n').unwrap().0.lines();
    let events: Vec<serde_json::Value> =
        complete_lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(events.iter().any(|event| event["message"] == "enclave exited" && event["slot"] == 2));

    let published = log + &scrape_metrics(&cluster);
    assert!(!published.contains("secret payload"));
    for name in ["platform", "release", "control"] {
        let bytes = std::fs::read(cluster.directory().join(format!("keys/{name}.key"))).unwrap();
        let file: serde_json::Value = serde_json::from_slice(&bytes).unwrap();
        assert!(!published.contains(file["secret_key"].as_str().unwrap()));
    }
}

#[test]
fn watch_prints_a_new_status_after_a_change() {
    let cluster = TestCluster::start(1, 64);
    let mut process =
        cluster.command("status").args(["--watch", "--json"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(!lines.next().unwrap().contains(r#""restart_count":1"#));
    cluster.kill_member(0, 0);
    let has_changed = lines.take(100).any(|line| line.contains(r#""restart_count":1"#));
    process.kill().unwrap();
    process.wait().unwrap();
    assert!(has_changed);
}
