//! A full link delays the answers of all peers, and replacing their connections would keep it full.

use std::time::Duration;

use ramvault_protocol::{Destination, Slot};

use crate::network::{Network, SLOT_COUNT};

/// Sends to every peer of node 0 while they handle nothing for `duration`. Returns how many stay connected.
fn delay_answers(network: &mut Network, duration: Duration) -> usize {
    network.advance_time(Duration::from_millis(200));
    for index in 1..SLOT_COUNT {
        network.get_node(index).is_paused = true;
        network.send_message(0, Destination::Address(Slot(index as u8)), 1, 0);
    }
    network.advance_time(duration);
    let connected_count = network.count_connected(0);
    (1..SLOT_COUNT).for_each(|index| network.get_node(index).is_paused = false);
    network.wait_until(|network| network.count_connected(0) == SLOT_COUNT - 1);
    network.advance_time(Duration::from_millis(200));
    connected_count
}

#[test]
fn late_answers_extend_the_timeout_of_sessions_between_enclaves_for_a_while() {
    let mut network = Network::start();
    // The first probe follows after 2 s, and a session ends about 3 s later.
    delay_answers(&mut network, Duration::from_millis(4_500));
    assert_eq!(delay_answers(&mut network, Duration::from_secs(8)), SLOT_COUNT - 1);
    assert_eq!(delay_answers(&mut network, Duration::from_secs(25)), 0);
    network.advance_time(Duration::from_secs(60));
    assert_eq!(delay_answers(&mut network, Duration::from_secs(8)), 0);
}
