//! A successor advertises its slot's address while the incumbent still listens there.

use std::time::Duration;

use ramvault_protocol::{Destination, Slot};
use ramvault_transport::Address;

use crate::network::{Network, SLOT_COUNT, bind_loopback, bind_unix_socket};

#[test]
fn a_member_redials_an_incumbent_despite_a_session_with_its_successor() {
    let directory = tempfile::tempdir().unwrap();
    let bind_unix = |index| bind_unix_socket(directory.path(), index);
    let mut network = Network::start_with(bind_unix, Address::clone);
    (1..SLOT_COUNT).for_each(|index| network.kill_node(index));
    network.advance_time(Duration::from_secs(1));
    let listener = (bind_loopback(), network.addresses[1].clone().unwrap());
    let successor =
        network.add_node(network.keys.create_member(Slot(1), 2), Some(listener), network.addresses.clone());
    let successor_key = network.get_node(successor).key;
    network.wait_until(|network| network.get_node(0).get_endpoint().has_session(successor_key));
    network.advance_time(Duration::from_secs(10));

    // Without addresses it does not dial, like an incumbent that has a session with the successor of slot 0.
    let listener = (bind_unix(1), network.addresses[1].clone().unwrap());
    let incumbent = network.add_node(network.keys.create_member(Slot(1), 1), Some(listener), Vec::new());
    let destination = Destination::Member(Slot(1), network.get_node(incumbent).key);
    for id in 0..30 {
        network.send_message(0, destination, id, 0);
        network.advance_time(Duration::from_millis(500));
    }
    assert!(!network.get_node(incumbent).received.is_empty(), "no message reached the incumbent within 15 s");
    assert!(network.get_node(0).get_endpoint().has_session(successor_key));
}

#[test]
fn messages_to_an_exited_enclave_cause_few_dials_of_its_replacement() {
    let directory = tempfile::tempdir().unwrap();
    let bind_unix = |index| bind_unix_socket(directory.path(), index);
    let mut network = Network::start_with(bind_unix, Address::clone);
    let exited_key = network.get_node(0).key;
    network.kill_node(0);
    network.advance_time(Duration::from_secs(1));
    let replacement = network.add_member(Slot(0), 1, bind_unix(0));
    network.advance_time(Duration::from_secs(1));
    let replacement_key = network.get_node(replacement).key;
    let count_dials = |network: &mut Network| -> u64 {
        (1..SLOT_COUNT).map(|index| network.get_node(index).get_endpoint().get_counters().dial_count).sum()
    };
    let (initial_count, start_time) = (count_dials(&mut network), network.get_time());
    for id in 0..100 {
        for index in 1..SLOT_COUNT {
            network.send_message(index, Destination::Member(Slot(0), exited_key), id, 0);
            assert!(network.get_node(index).get_endpoint().has_session(replacement_key));
        }
        network.advance_time(Duration::from_millis(100));
        let max_count = (network.get_time() - start_time).as_secs() / 2 * (SLOT_COUNT as u64 - 1);
        let dial_count = count_dials(&mut network) - initial_count;
        assert!(dial_count <= max_count, "dial_count {dial_count} exceeds {max_count}");
    }
}
