//! Arrays whose members share hosts although the deployment has others.

use super::run_for_text;
use crate::support::deployment::TestDeployment;
use crate::support::{TestCluster, assert_refusal, assert_success};
use crate::volumes::run_addition;

const DOMAINS: [&str; 14] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n"];
const SIZE: [&str; 2] = ["--arrays=1", "--sectors=100"];
const REFUSAL: &str =
    "3 host failures could lose it, although these hosts permit a placement that survives 3";

/// Returns `hosts_text` with too little memory for any enclave on the hosts of `indexes`.
fn limit_memory(hosts_text: &str, indexes: &[usize]) -> String {
    indexes.iter().fold(hosts_text.to_owned(), |text, index| {
        text.replace(&format!("name = \"h{index}\""), &format!("name = \"h{index}\"\nmemory_mib = 1"))
    })
}

#[track_caller]
fn assert_host_tolerance(cluster: &TestCluster, expected: usize) {
    cluster.wait_for_status(|status| status.is_healthy() && status.find_host_tolerance() == Some(expected));
    let text = String::from_utf8(cluster.run(&["status"]).stdout).unwrap();
    assert!(text.contains("hosts that every array can lose: "), "{text}");
    assert_eq!(text.contains("members of an array share hosts"), expected < 3, "{text}");
}

#[test]
fn no_command_concentrates_an_array_without_consent_and_a_rebalance_spreads_it() {
    let deployment = TestDeployment::start(&DOMAINS, "");
    let path = deployment.directory.path().join("hosts.toml");
    let hosts_text = std::fs::read_to_string(&path).unwrap();
    let set_small_hosts =
        |indexes: &[usize]| std::fs::write(&path, limit_memory(&hosts_text, indexes)).unwrap();
    set_small_hosts(&[12, 13]);
    assert_refusal(deployment.run_create(&SIZE), REFUSAL);
    let (cluster, _hosts) = deployment.create_volume(&[&SIZE[..], &["--allow-concentration"]].concat());
    assert_host_tolerance(&cluster, 2);
    let directory = tempfile::tempdir().unwrap();
    assert_refusal(run_addition(&cluster, directory.path(), &SIZE), REFUSAL);

    set_small_hosts(&[13]);
    run_for_text(&cluster, &["rebalance"]);
    assert_host_tolerance(&cluster, 3);
    assert_refusal(cluster.run(&["move", "--from", "h5"]), REFUSAL);
    assert_success(cluster.run(&["move", "--from", "h5", "--allow-concentration"]));
    assert_host_tolerance(&cluster, 2);
}

#[test]
fn a_dead_host_is_evacuated_although_that_concentrates_an_array() {
    let deployment = TestDeployment::start(&DOMAINS, "");
    let path = deployment.directory.path().join("hosts.toml");
    std::fs::write(&path, limit_memory(&std::fs::read_to_string(&path).unwrap(), &[13])).unwrap();
    let (cluster, mut hosts) = deployment.create_volume(&SIZE);
    hosts[5].kill();
    assert_success(cluster.run(&["move", "--from", "h5", "--dead"]));
    assert_host_tolerance(&cluster, 2);
}
