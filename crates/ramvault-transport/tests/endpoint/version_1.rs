//! A peer of protocol version 1 must show that it has the released format before anyone can be fenced.

use ramvault_channel::{LocalNode, Refusal, VersionRange};
use ramvault_protocol::Slot;

use crate::network::{Network, bind_loopback};

const VERSION_1: VersionRange = VersionRange { min: 1, max: 1 };

/// The nodes of `Network` answer no message, like a build that cannot decode the check.
#[test]
fn a_signer_does_not_use_a_member_that_fails_the_format_check() {
    let mut network = Network::start();
    let listener = bind_loopback();
    let address = listener.get_address().clone();
    let member = network.keys.create_member(Slot(0), 1).with_versions(VERSION_1);
    network.add_node(member, Some((listener, address.clone())), Vec::new());
    let signer = network.add_node(LocalNode::client(&network.keys.credential_key), None, vec![Some(address)]);
    network.wait_until(|network| {
        let endpoint = &network.get_node(signer).endpoint;
        assert!(!endpoint.is_connected(Slot(0)));
        endpoint.get_last_refusal(Slot(0)) == Some(&Refusal::PrereleaseFormat)
    });
}
