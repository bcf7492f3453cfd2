//! Metrics, alert rules and logs. These tests need `promtool`.

mod support;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use support::{TestCluster, assert_success, run_with_input};

fn get_deploy_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy").join(name)
}

fn scrape_metrics(cluster: &TestCluster) -> String {
    let address = cluster.cluster().deployment().hosts[0].metrics_address.clone().unwrap();
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response.split_once("\r\n\r\n").unwrap().1.to_owned()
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

    let all_metrics = metrics + &signer_metrics;
    let rules = std::fs::read_to_string(get_deploy_path("alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("ramvault_")) {
        assert!(all_metrics.lines().any(|line| line.starts_with(name)), "no metric is named {name}");
    }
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
