//! Modifies valid handshake and session frames. No modification may authenticate another peer, complete
//! the dialer's handshake, or open.

use std::sync::LazyLock;

use arbitrary::Arbitrary;
use ramvault_channel::testing::TestKeys;
use ramvault_channel::{ArrayPolicy, Initiator, LENGTH_BYTES, LocalNode, accept_hello};
use ramvault_codec::{SecretBytes, compute_digest};
use ramvault_protocol::Genesis;

const CHECKSUM_BYTES: usize = 8;

/// The initial members, followed by a client.
static ARRAY: LazyLock<(Genesis, Vec<LocalNode>)> = LazyLock::new(|| {
    let keys = TestKeys::generate();
    let (genesis, mut nodes) = keys.create_array();
    nodes.push(LocalNode::client(&keys.credential_key));
    (genesis, nodes)
});

#[derive(Arbitrary, Debug)]
pub enum Target {
    Hello,
    Welcome,
    Sealed,
}

#[derive(Arbitrary, Debug)]
pub struct Input<'a> {
    pub target: Target,
    pub dialer_index: u8,
    pub offset: u16,
    pub removed_bytes: u16,
    pub inserted: &'a [u8],
}

impl Input<'_> {
    fn modify_frame(&self, frame: &[u8]) -> Vec<u8> {
        let (head, tail) = frame.split_at(usize::from(self.offset) % (frame.len() + 1));
        [head, self.inserted, tail.get(self.removed_bytes.into()..).unwrap_or_default()].concat()
    }
}

pub fn check_handshake(input: &Input<'_>) {
    let (genesis, nodes) = &*ARRAY;
    let (dialer, listener) = (&nodes[usize::from(input.dialer_index) % nodes.len()], &nodes[0]);
    let mut policy = ArrayPolicy::new(genesis);
    let mut initiator = Initiator::new(dialer, &policy, b"127.0.0.1:1");
    let hello = initiator.get_hello().to_vec();

    if let Target::Hello = input.target {
        let mut modified = input.modify_frame(&hello[..hello.len() - CHECKSUM_BYTES]);
        modified.extend_from_slice(&compute_digest(&modified)[..CHECKSUM_BYTES]);
        if let Ok((session, welcome)) = accept_hello(listener, &mut policy, b"", &modified) {
            assert_eq!(session.peer.key(), dialer.get_key());
            assert_eq!(initiator.accept_welcome(dialer, &mut policy, &welcome).is_ok(), modified == hello);
        }
        return;
    }

    let (mut accepted, welcome) = accept_hello(listener, &mut policy, b"", &hello).unwrap();
    if let Target::Welcome = input.target {
        let modified = input.modify_frame(&welcome);
        assert!(modified == welcome || initiator.accept_welcome(dialer, &mut policy, &modified).is_err());
    }
    let mut dialed = initiator.accept_welcome(dialer, &mut policy, &welcome).unwrap();
    let mut output = SecretBytes::default();
    dialed.session.sealer.seal_frame(&mut output, |output| output.extend_from_slice(b"payload"));
    let frame = &mut output[LENGTH_BYTES..];
    let mut modified = input.modify_frame(frame);
    assert!(modified == frame || accepted.session.opener.open_frame(&mut modified).is_err());
    assert_eq!(accepted.session.opener.open_frame(frame).unwrap(), b"payload");
}
