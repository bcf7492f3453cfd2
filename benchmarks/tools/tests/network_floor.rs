//! `network-floor` against its own server on loopback.

use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Command, Stdio};

const PROGRAM: &str = env!("CARGO_BIN_EXE_network-floor");

#[test]
fn reports_link_and_quorum_latencies() {
    let mut server =
        Command::new(PROGRAM).args(["serve", "127.0.0.1:0"]).stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let measure_quorum = |quorum| {
        let options = ["measure", "--seconds", "1", "--request-bytes", "70000", "--quorum", quorum];
        Command::new(PROGRAM).args(options).args([&address; 3]).output().unwrap()
    };
    let (output, refusal) = (measure_quorum("3"), measure_quorum("4"));
    server.kill().unwrap();
    server.wait().unwrap();

    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    let get_median = |name: &str| report[name]["p50_us"].as_u64().unwrap();
    assert!(get_median("quorum") >= get_median("round_trip"), "{report}");
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("--quorum 4 exceeds the 3 servers"));
}

#[test]
fn rounds_without_a_quorum_count_as_timeouts() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let mut command = Command::new(PROGRAM);
    let client =
        command.args(["measure", "--seconds=1", "--quorum=1", &address]).stdout(Stdio::piped()).spawn();
    drop(listener.accept().unwrap());
    let output = client.unwrap().wait_with_output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["failed_server_count"] == 1 && report["quorum"]["p50_us"] == 5_000_000, "{report}");
}

#[test]
fn a_download_reports_its_rate_and_names_a_server_that_fails() {
    let mut server =
        Command::new(PROGRAM).args(["serve", "127.0.0.1:0"]).stdout(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(server.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let run_download =
        || Command::new(PROGRAM).args(["download", "--seconds=1", &address, &address]).output().unwrap();
    let output = run_download();
    server.kill().unwrap();
    server.wait().unwrap();

    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report["bytes_per_s"].as_f64().unwrap() > 0.0, "{report}");
    assert!(
        String::from_utf8_lossy(&run_download().stderr).contains(&format!("cannot connect to {address}"))
    );
}
