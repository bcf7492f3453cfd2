//! Tests that need root: skipping them, and running them in private namespaces.

use std::io::Write;
use std::path::Path;

use ramvault_harness::fleet::{Fleet, check_isolation, create_isolated_command, is_isolated};

use super::get_ramvault_path;

/// Reports that the calling test, which must then return, cannot run here. Panics if `CI` is `true`.
#[track_caller]
pub fn skip_test(reason: &str) {
    assert!(!std::env::var("CI").is_ok_and(|value| value == "true"), "CI must not skip a test: {reason}");
    // `eprintln!` would be captured, and hidden because the test passes.
    std::io::stderr().write_all(format!("SKIPPED {}: {reason}\n", get_test_name()).as_bytes()).unwrap();
}

/// Runs the calling test again in private network, mount and PID namespaces, and calls `test` only there.
///
/// Every process and mount of `test` ends with it. Its `/run` is empty and in memory, so put files there.
#[track_caller]
pub fn run_in_namespaces(test: impl FnOnce()) {
    if is_isolated() {
        return test();
    }
    if let Err(error) = check_isolation() {
        return skip_test(&format!("{error:#}"));
    }
    let mut command = create_isolated_command(std::env::current_exe().unwrap());
    command.args([&get_test_name(), "--exact", "--include-ignored", "--nocapture"]);
    let output = command.output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    print!("{report}{}", String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "the test failed in its namespaces: {}", output.status);
    assert!(report.contains("test result: ok. 1 passed"), "the test did not run in its namespaces");
}

/// For a test with `#[should_panic(expected = message)]`. The run in the namespaces passes only with that panic,
/// and this one then repeats it.
#[track_caller]
pub fn run_expected_failure_in_namespaces(message: &str, test: impl FnOnce()) {
    if is_isolated() {
        return test();
    }
    check_isolation().expect("an expected failure cannot be skipped");
    run_in_namespaces(test);
    panic!("{message}");
}

/// Creates one machine per entry of `domains`, inside [`run_in_namespaces`]. No daemon runs yet.
pub fn create_fleet(domains: &[&str]) -> Fleet {
    Fleet::create(Path::new(get_ramvault_path()), Path::new("/run/fleet"), domains).unwrap()
}

/// The test harness names each test's thread after the test.
fn get_test_name() -> String {
    std::thread::current().name().expect("called on the test's own thread").to_owned()
}
