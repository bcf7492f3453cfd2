//! Deployments in three and four failure domains.

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::updates::UpdateLoad;
use crate::support::{TestCluster, assert_refusal, assert_success};

const VOLUME: [&str; 2] = ["--arrays=2", "--sectors=1000"];

fn survive_each_domain(domains: &[&str], parity: usize) {
    let deployment = TestDeployment::start(&[domains, domains].concat(), "");
    let output = deployment.run_create(&VOLUME);
    let message = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_success(output);
    assert!(
        message.contains(&format!("with parity {parity}, an array has {} members", 10 + parity)),
        "{message}"
    );
    assert!(message.contains("is down, it can lose no further member"), "{message}");
    let (mut hosts, cluster) = (deployment.hosts, TestCluster::adopt(deployment.directory));
    for array in cluster.wait_for_reports().arrays {
        assert_eq!((array.members.len(), array.loss_tolerance), (10 + parity, parity as i32));
    }

    let load = UpdateLoad::start(cluster.attach());
    for domain in domains {
        hosts.iter_mut().filter(|host| host.domain == *domain).for_each(TestHost::kill);
        load.wait_for_progress();
        hosts.iter_mut().filter(|host| host.domain == *domain).for_each(TestHost::start);
        cluster.wait_for_status(|status| status.is_healthy());
    }
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_volume_in_three_domains_survives_the_reboot_of_each() {
    survive_each_domain(&["a", "b", "c"], 5);
}

#[test]
fn a_volume_in_four_domains_survives_the_reboot_of_each() {
    survive_each_domain(&["a", "b", "c", "d"], 4);
}

#[test]
fn a_parity_that_a_domain_would_exceed_is_refused() {
    let deployment = TestDeployment::start(&["a", "b", "c"], "");
    for option in ["--parity=4", "--cache-parity=4"] {
        let output = deployment.run_create(&[&VOLUME[..], &[option]].concat());
        assert_refusal(output, "need 4 domains, but the eligible hosts span 3");
    }
}
