//! The relays of a deployment: their ports, and signers whose relays fail.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};

use crate::support::deployment::TestDeployment;
use crate::support::updates::UpdateLoad;
use crate::support::{Signal, TIMEOUT, TestCluster, assert_success, send_signal, wait_until};
use ramvault::{Addresses, Options, Relay};

const SMALL_VOLUME: [&str; 4] = ["--arrays", "2", "--sectors", "1000"];
const DOMAINS: [&str; 5] = ["a", "b", "c", "d", "e"];

fn load_addresses(cluster: &TestCluster) -> Addresses {
    let path = cluster.cluster().directory().get_addresses_path();
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

/// Only this test's signer knows the relay.
fn has_connection(relay: &Relay) -> bool {
    let std::net::IpAddr::V4(ip) = relay.address.ip() else { unreachable!() };
    let peer_and_state = format!("{:08X}:{:04X} 01 ", u32::from_ne_bytes(ip.octets()), relay.address.port());
    std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&peer_and_state)
}

#[test]
fn a_signer_uses_the_relays_and_outlasts_their_hosts() {
    // The ports are fixed, so each host and each run of this test has its own loopback address.
    let [.., high, low] = std::process::id().to_be_bytes();
    let configure_host = |index| {
        let relay_port = if index == 0 { "relay_port = 7399" } else { "" };
        (Ipv4Addr::new(127, 1 + index as u8, high, low), format!("ports = [7401, 7420]\n{relay_port}"))
    };
    let (cluster, mut hosts) =
        TestDeployment::start_with(&DOMAINS, configure_host).create_volume(&SMALL_VOLUME);
    let relays = load_addresses(&cluster).relays;
    assert!(relays.iter().map(|relay| relay.address.port()).eq([7399, 7420, 7420, 7420, 7420]));
    let load = UpdateLoad::start(cluster.attach());
    wait_until("every relay is in use", || relays.iter().all(has_connection));
    for host in &mut hosts[..2] {
        host.kill();
        load.wait_for_progress();
        host.start();
        cluster.wait_until_healthy();
    }
    wait_until("every relay is in use again", || relays.iter().all(has_connection));
    for signal in [Signal::STOP, Signal::CONT] {
        hosts.iter().for_each(|host| send_signal(host.pid(), signal));
        load.wait_for_progress();
    }
    load.verify_with(|| cluster.attach());
}

#[test]
fn a_relay_keeps_the_port_that_the_kernel_picked_and_status_lists_it() {
    let (cluster, mut hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let expected = load_addresses(&cluster);
    assert_eq!(expected.relays.len(), hosts.len());
    hosts[0].kill();
    cluster.run(&["status"]);
    assert_eq!(load_addresses(&cluster), expected);

    hosts[0].start();
    cluster.wait_until_healthy();
    let without_relays = serde_json::to_vec(&Addresses { relays: Vec::new(), ..expected.clone() }).unwrap();
    std::fs::write(cluster.cluster().directory().get_addresses_path(), without_relays).unwrap();
    assert_success(cluster.run(&["status"]));
    assert_eq!(load_addresses(&cluster), expected);
    UpdateLoad::start(cluster.attach()).verify_with(|| cluster.attach());
}

#[test]
fn a_signer_without_a_relay_interval_connects_to_no_relay() {
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let relays = load_addresses(&cluster).relays;
    assert_eq!(relays.len(), DOMAINS.len());
    let options = Options { attach_timeout: TIMEOUT, operation_timeout: TIMEOUT, ..Options::default() };
    let volume = cluster.attach_with_options(Options { relay_interval: None, ..options }).unwrap();
    let load = UpdateLoad::start(volume);
    load.wait_for_progress();
    assert!(!relays.iter().any(has_connection));
    load.verify_with(|| {
        let volume = cluster.attach();
        wait_until("the default options use a relay", || relays.iter().any(has_connection));
        volume
    });
}

#[test]
fn peers_without_a_key_neither_fill_a_relay_nor_keep_its_connections() {
    let (cluster, _hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    let addresses = load_addresses(&cluster);
    let relay = &addresses.relays[0];
    let mut members = addresses.homes[0].iter().filter_map(|address| address.as_tcp());
    let port = members.find(|address| address.ip() == relay.address.ip()).unwrap().port();
    let encode_header = |id: u32, port: u16, length: u16| {
        [&id.to_le_bytes()[..], &port.to_le_bytes(), &length.to_le_bytes()].concat()
    };
    let mut connections = Vec::from_iter((0..40).map(|_| TcpStream::connect(relay.address).unwrap()));
    let newest = connections.last_mut().unwrap();
    newest.write_all(&encode_header(u32::MAX, 1, 0)).unwrap();
    newest.read_exact(&mut [0; 8]).expect("the newest connection's marker has an answer");

    // It always has a stream, whose handshake never ends.
    let mut ids = 0..;
    wait_until("the relay closes the connection", || {
        newest.write_all(&[encode_header(ids.next().unwrap(), port, 1), vec![1]].concat()).is_err()
    });
}
