//! Evidence as hardware has it: large, and valid for a limited time.

use std::time::Duration;

use ramvault_channel::testing::TestKeys;
use ramvault_channel::{BootKey, LocalNode, MAX_QUOTE_BYTES, UnixSeconds, get_unix_seconds};
use ramvault_protocol::Slot;
use ramvault_transport::{EndpointSetup, MemberEndpoint, Refusal};

use crate::network::{Network, SLOT_COUNT, bind_loopback};

fn renew_evidence(network: &mut Network, index: usize, expiry: UnixSeconds, collateral_bytes: usize) {
    let key = network.get_node(index).enclave_key.unwrap();
    let mut evidence = network.keys.create_evidence(key, 1);
    let (measurement, collateral) = (evidence.certificate.measurement, vec![7; collateral_bytes]);
    evidence.quote = network.keys.platform_key.sign_expiring_quote(measurement, key, expiry, &collateral);
    network.get_node(index).transport.set_evidence(evidence);
}

#[test]
fn both_sides_of_a_handshake_present_the_largest_evidence() {
    let mut network = Network::start();
    for index in 0..SLOT_COUNT {
        renew_evidence(&mut network, index, get_unix_seconds() + 3600, MAX_QUOTE_BYTES - 104);
    }
    let client = network.connect_client();
    assert!(
        network.get_node(client).get_endpoint().get_counters().received_bytes
            > (SLOT_COUNT * MAX_QUOTE_BYTES) as u64
    );
    // The bulk connections are new handshakes between the enclaves.
    network.add_array();
    network.advance_time(Duration::from_secs(1));
    assert_eq!(network.get_node(0).get_endpoint().get_status().connection_count, 2 * (SLOT_COUNT - 1) + 1);
}

#[test]
fn expired_evidence_starts_no_session_ends_none_and_is_renewable() {
    let mut network = Network::start();
    let expiry = get_unix_seconds() + 5;
    renew_evidence(&mut network, 0, expiry, 21_000);
    let (early_client, key) = (network.connect_client(), network.get_node(0).key);
    network.wait_until(|_| get_unix_seconds() >= expiry);

    let late_client =
        network.add_node(LocalNode::client(&network.keys.credential_key), None, network.addresses.clone());
    let expected = Refusal::ExpiredQuote { expiry };
    network.wait_until(|network| {
        assert!(!network.get_node(late_client).get_endpoint().has_session(key));
        network.get_node(late_client).get_endpoint().get_last_refusal(Slot(0)) == Some(&expected)
    });
    let array = network.add_array();
    let id = network.add_client_endpoint(early_client, &array);
    network.wait_until(|network| network.count_channels(early_client, id) == SLOT_COUNT);

    renew_evidence(&mut network, 0, expiry + 3600, 21_000);
    network.wait_until(|network| network.get_node(late_client).get_endpoint().has_session(key));
    assert_eq!(
        network.get_node(early_client).get_endpoint().get_counters().handshake_count,
        SLOT_COUNT as u64
    );
}

/// A session has the evidence of its handshake, and gets no renewal.
#[test]
fn a_session_that_has_outlived_its_evidence_opens_channels_of_another_volume() {
    let mut network = Network::start();
    let expiry = get_unix_seconds() + 5;
    renew_evidence(&mut network, 0, expiry, 0);
    let peer = network.add_member(Slot(1), 1, bind_loopback());
    network.wait_until(|network| network.get_node(peer).get_endpoint().is_connected(Slot(0)));
    renew_evidence(&mut network, 0, expiry + 3600, 0);
    network.wait_until(|_| get_unix_seconds() >= expiry);

    network.keys.credential_key = TestKeys::generate().credential_key;
    let (array, addresses) = (network.add_array(), network.addresses.clone());
    let advertised_address = addresses[1].clone().unwrap();
    let member =
        MemberEndpoint { key: BootKey::generate(), slot: Slot(1), advertised_address, evidence: None };
    let setup = EndpointSetup { genesis: &array.genesis, addresses, member: Some(member) };
    let id = network.get_node(peer).transport.add_endpoint(setup).unwrap();
    network.wait_until(|network| {
        let endpoint = network.get_node(peer).transport.get_endpoint(id);
        assert_eq!(endpoint.get_last_refusal(Slot(0)), None);
        endpoint.has_session(array.keys[0])
    });
}
