//! `ramvault chaos` as a user runs it.

use std::path::Path;
use std::process::{Command, Output};

use ramvault_harness::history::ViolationKind;
use serde_json::Value;

use super::fixture::*;

fn run_command(working_directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(crate::support::get_ramvault_path());
    command.current_dir(working_directory).arg("chaos").args(arguments.split(' ')).output().unwrap()
}

fn parse_summary(output: &Output) -> Value {
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let summary: Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!(summary["violation_count"], 0);
    assert!(summary["succeeded_update_count"].as_u64().unwrap() > 0);
    summary
}

#[test]
fn seeded_faults_cause_no_violation() {
    run_seeded_faults("", 26);
}

#[test]
fn seeded_faults_cause_no_violation_with_one_member_per_enclave() {
    run_seeded_faults(" --members-per-enclave 1", 39);
}

fn run_seeded_faults(layout_option: &str, enclave_count: u64) {
    let (_guard, directory) = (lock_cluster(), tempfile::tempdir().unwrap());
    let arguments = format!("--seed 1 --seconds 20 --rate 500 --sectors 4096 --json{layout_option}");
    let summary = parse_summary(&run_command(directory.path(), &arguments));
    assert_eq!(summary["enclave_count"], enclave_count);
    let faults = summary["faults"].as_array().unwrap();
    assert!(!faults.is_empty());
    assert!(summary["verified_sector_count"].as_u64().unwrap() > 0);
    let report = std::fs::read_to_string(directory.path().join("chaos-report.html")).unwrap();
    assert_eq!(report.matches("<rect x=").count(), faults.len());
}

#[test]
fn losses_that_leave_a_majority_cause_no_violation() {
    let (_guard, directory) = (lock_cluster(), tempfile::tempdir().unwrap());
    for kind in ["cache-loss", "home-loss", "hidden-members"] {
        let arguments = format!("--faults {kind} --seconds 6 --rate 300 --arrays 2 --sectors 1024 --json");
        let summary = parse_summary(&run_command(directory.path(), &arguments));
        assert_eq!(summary["faults"][0]["kind"], kind);
    }
}

#[test]
fn backups_stay_exact_across_takeovers_and_altered_ones_restore_no_old_sector() {
    let (_guard, directory) = (lock_cluster(), tempfile::tempdir().unwrap());
    // The seeds kill and hide the home's members. Without other faults, a round takes only its interval.
    for (seed, faults, loss) in [(1, "home-loss", "kill"), (2, "home-loss", "hide")] {
        let arguments =
            format!("--backups --seed {seed} --faults {faults} --seconds 3 --rate 300 --sectors 1024 --json");
        let summary = parse_summary(&run_command(directory.path(), &arguments));
        assert_eq!(summary["faults"][0]["kind"], "restore");
        assert!(summary["faults"][0]["description"].as_str().unwrap().starts_with(loss), "{summary}");
    }
}

#[test]
fn the_cache_array_recovers_by_itself_in_slots_whose_members_were_once_hidden() {
    let (_guard, directory) = (lock_cluster(), tempfile::tempdir().unwrap());
    let arguments = "--faults cache-loss,hidden-members --seconds 30 --rate 300 --sectors 1024 --json";
    parse_summary(&run_command(directory.path(), arguments));
}

#[test]
fn a_second_exit_in_a_killed_slot_is_a_violation() {
    let fixture = Fixture::start(&create_options(64));
    let report = fixture.record_under_load(50, || {
        fixture.kill_members(HOME, &[5]).unwrap();
        fixture.get_enclave(HOME, 5).unwrap().kill();
        fixture.wait_until_healthy(HOME).unwrap();
    });
    let violations =
        Vec::from_iter(report.violations.iter().map(|violation| (violation.kind, &*violation.description)));
    assert_eq!(violations, [(ViolationKind::UnexpectedExit, "array 0 slot 5 had 2 exits; expected 1")]);
}

#[test]
fn existing_cluster_is_checked_only_with_consent() {
    let (fixture, directory) = (Fixture::start(&create_options(256)), tempfile::tempdir().unwrap());
    let volume = fixture.attach();
    write_sectors(&volume, 0..1, 1);
    let cluster_directory = fixture.cluster().directory().path().display();
    let arguments = format!("--existing --dir {cluster_directory} --seconds 1 --rate 200 --json");
    for (extra_arguments, expected) in [
        ("", "--overwrite"),
        (" --overwrite", "--force"),
        (" --overwrite --force --sectors 512", "capacity of 256"),
    ] {
        let output = run_command(directory.path(), &format!("{arguments}{extra_arguments}"));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected), "{stderr}");
    }
    assert_sectors(&volume, 0..1, 1);

    let arguments = format!("{arguments} --overwrite --force --history history.jsonl --report timeline.svg");
    let summary = parse_summary(&run_command(directory.path(), &arguments));
    assert_eq!(summary["verified_sector_count"], 256);
    assert_eq!(summary["faults"], Value::Array(Vec::new()));
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    let history = read_file("history.jsonl");
    assert_eq!(history.matches("Called").count(), history.matches("Returned").count());
    assert!(history.lines().count() > 2 * 256);
    assert!(read_file("timeline.svg").starts_with("<svg"));
}

#[test]
fn a_failed_run_keeps_an_earlier_report_and_creates_none() {
    let directory = tempfile::tempdir().unwrap();
    let earlier_path = directory.path().join("earlier.html");
    std::fs::write(&earlier_path, "report").unwrap();
    for (name, expected) in [
        ("earlier.html", "has no volume"),
        ("new.html", "has no volume"),
        ("missing/new.html", "cannot write"),
    ] {
        let output =
            run_command(directory.path(), &format!("--existing --overwrite --dir . --report {name}"));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(expected), "{stderr}");
    }
    assert_eq!(std::fs::read_to_string(earlier_path).unwrap(), "report");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}
