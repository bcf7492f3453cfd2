//! What this release must tolerate so that the next one can add a protocol version.

use std::io::{Read, Write};
use std::net::TcpStream;

use ramvault_channel::{ArrayPolicy, Initiator, LENGTH_BYTES, LocalNode, VersionRange};
use ramvault_codec::SecretBytes;

use crate::network::Network;

#[test]
fn a_peer_with_a_newer_version_keeps_its_session_after_unknown_content() {
    let mut network = Network::start();
    let current_version = VersionRange::SUPPORTED.max;
    let versions = VersionRange { min: current_version, max: current_version + 1 };
    let node = LocalNode::client(&network.keys.credential_key).with_versions(versions);
    let mut policy = ArrayPolicy::new(&network.genesis);
    let mut initiator = Initiator::new(&node, &policy, b"");

    let mut stream = TcpStream::connect(network.get_tcp_address(0)).unwrap();
    let hello = initiator.get_hello();
    stream.write_all(&[&(hello.len() as u32).to_le_bytes(), hello].concat()).unwrap();
    stream.set_nonblocking(true).unwrap();
    let mut length = [0; LENGTH_BYTES];
    network.wait_until(|_| stream.peek(&mut length).is_ok());
    stream.set_nonblocking(false).unwrap();
    stream.read_exact(&mut length).unwrap();
    let mut welcome = vec![0; u32::from_le_bytes(length) as usize];
    stream.read_exact(&mut welcome).unwrap();
    let mut session = initiator.accept_welcome(&node, &mut policy, &welcome).unwrap();
    assert_eq!(session.version, current_version);

    // An unknown content type, a message with an unknown variant, and `GetRecord` in segment 7.
    let mut frames = SecretBytes::default();
    for payload in [&[99, 1, 2][..], &[0, 6, 99, 1, 2], &[0, 7, 0]] {
        session.sealer.seal_frame(&mut frames, |output| output.extend_from_slice(payload));
    }
    stream.write_all(&frames).unwrap();
    network.wait_until(|network| !network.get_node(0).received.is_empty());
    let member = network.get_node(0);
    assert_eq!(member.received, [(node.get_key(), 7)]);
    let counters = member.get_endpoint().get_counters();
    assert_eq!((counters.malformed_count, counters.tampered_count), (2, 0));
    assert!(member.get_endpoint().has_session(node.get_key()));
}
