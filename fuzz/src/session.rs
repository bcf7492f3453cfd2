//! Sends made-up records on a shared session with an enclave, whose members come and go. A message may only be
//! attributed to a key that the session's proof entitles it to.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Arbitrary;
use mio::{Events, Poll};
use ramvault_channel::testing::TestKeys;
use ramvault_channel::{BootKey, Initiator, LENGTH_BYTES, LocalNode, Preamble, VersionRange};
use ramvault_codec::SecretBytes;
use ramvault_protocol::{Genesis, NodeKey, Peer, Slot, Timestamp};
use ramvault_transport::{EndpointEvent, EndpointId, EndpointSetup, MemberEndpoint, Transport};

/// The enclave dials the addresses that records name, so they all name this one, at which nothing can listen.
const ADDRESS: &str = "unix:/dev/null/absent";
const HINTS: u8 = 2;
const OPEN: u8 = 5;
const ACCEPT: u8 = 6;
const CLAIMED_KEY: NodeKey = NodeKey([1; 32]);

static ARRAYS: LazyLock<(TestKeys, [Genesis; 2])> = LazyLock::new(|| {
    let keys = TestKeys::generate();
    let arrays = [(); 2].map(|()| keys.create_array().0);
    (keys, arrays)
});

#[derive(Arbitrary, Clone, Copy, Debug, PartialEq)]
pub enum Dialer {
    Client,
    Enclave,
    ForeignClient,
    ForeignEnclave,
}

#[derive(Arbitrary, Debug)]
pub enum Step<'a> {
    Open {
        array: bool,
        sender: u8,
        slot: Option<u8>,
        is_test: bool,
    },
    /// `receiver` selects one of the enclave's first channel ids.
    Record {
        kind: u8,
        receiver: u8,
        sender: u8,
        body: &'a [u8],
    },
    ToggleMember {
        array: bool,
    },
    RaiseMinRelease {
        array: bool,
    },
    AdvanceTime {
        deciseconds: u8,
    },
}

struct Enclave {
    poll: Poll,
    transport: Transport,
    ids: [Option<EndpointId>; 2],
    now: Timestamp,
    senders: Vec<Peer>,
}

impl Enclave {
    fn toggle_member(&mut self, array: usize) {
        if let Some(id) = self.ids[array].take() {
            return self.transport.remove_endpoint(self.now, id);
        }
        let (key, advertised_address) = (BootKey::generate(), ADDRESS.parse().unwrap());
        let member = Some(MemberEndpoint { key, slot: Slot(0), advertised_address, evidence: None });
        let setup = EndpointSetup { genesis: &ARRAYS.1[array], addresses: Vec::new(), member };
        self.ids[array] = Some(self.transport.add_endpoint(setup).unwrap());
    }

    fn run_until_idle(&mut self) {
        let mut events = Events::with_capacity(16);
        loop {
            let is_verifying = self.transport.is_verifying();
            self.poll.poll(&mut events, Some(Duration::from_millis(is_verifying.into()))).unwrap();
            if events.is_empty()
                && !is_verifying
                && self.transport.poll_timeout().is_none_or(|time| self.now < time)
            {
                return;
            }
            events.iter().for_each(|event| self.transport.handle_event(event));
            while let Some((id, event)) = self.transport.poll_event(self.now) {
                assert!(self.ids.contains(&Some(id)));
                if let EndpointEvent::Message { from, .. } = event {
                    self.senders.push(from);
                }
            }
            self.transport.handle_timeout(self.now);
            self.transport.flush(self.now);
        }
    }
}

fn create_node(dialer: Dialer) -> LocalNode {
    let foreign_keys = TestKeys::generate();
    let keys = if matches!(dialer, Dialer::Client | Dialer::Enclave) { &ARRAYS.0 } else { &foreign_keys };
    if matches!(dialer, Dialer::Client | Dialer::ForeignClient) {
        return LocalNode::client(&keys.credential_key);
    }
    let key = BootKey::generate();
    let evidence = keys.create_evidence(key.get_public_key(), 1);
    LocalNode::enclave(key.into(), evidence)
}

fn prefix_length(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_le_bytes(), bytes].concat()
}

/// Returns the number of messages that the enclave has accepted.
pub fn check_session(dialer: Dialer, steps: &[Step<'_>]) -> usize {
    let (poll, key) = (Poll::new().unwrap(), BootKey::generate());
    let evidence = ARRAYS.0.create_evidence(key.get_public_key(), 1);
    let mut transport = Transport::for_enclave(Arc::new(poll.registry().try_clone().unwrap()), key.into());
    transport.set_evidence(evidence);
    let mut enclave = Enclave { poll, transport, ids: [None; 2], now: Timestamp::ZERO, senders: Vec::new() };
    (0..2).for_each(|array| enclave.toggle_member(array));

    let (node, (mut stream, socket)) = (create_node(dialer), UnixStream::pair().unwrap());
    socket.set_nonblocking(true).unwrap();
    enclave.transport.add_connection(enclave.now, socket.into());
    let versions = VersionRange { min: 6, max: 6 };
    let preamble = Preamble { versions, dialer_slot: None, array_id: ARRAYS.1[0].compute_id() };
    let mut initiator = Initiator::start(&node, preamble, &[1, 0]);
    stream.write_all(&prefix_length(initiator.get_hello())).unwrap();
    enclave.run_until_idle();
    let mut length = [0; LENGTH_BYTES];
    stream.read_exact(&mut length).unwrap();
    let mut welcome = vec![0; u32::from_le_bytes(length) as usize];
    stream.read_exact(&mut welcome).unwrap();
    let mut session = initiator.read_welcome(&welcome).unwrap();
    stream.set_nonblocking(true).unwrap();

    for step in steps.iter().take(64) {
        let record = match *step {
            Step::Open { array, sender, slot, is_test } => {
                let claim = slot.map(|slot| (CLAIMED_KEY, slot % 8, ADDRESS));
                let body = postcard::to_vec(&(ARRAYS.1[usize::from(array)].compute_id(), claim, is_test));
                Some((OPEN, 0, sender, body.unwrap()))
            }
            Step::Record { kind, receiver, sender, body } => {
                let (kind, slot) = (kind % 12, body.first().copied().unwrap_or(0));
                let body = match kind {
                    HINTS => postcard::to_vec(&vec![(slot, NodeKey([slot; 32]), ADDRESS)]).unwrap(),
                    OPEN | ACCEPT => postcard::to_vec(&Some((CLAIMED_KEY, slot, ADDRESS))).unwrap(),
                    _ => body.to_vec(),
                };
                Some((kind, u64::from(receiver / 2 % 4) << 20 | u64::from(receiver % 2), sender, body))
            }
            Step::ToggleMember { array } => {
                enclave.toggle_member(array.into());
                None
            }
            Step::RaiseMinRelease { array } => {
                if let Some(id) = enclave.ids[usize::from(array)] {
                    enclave.transport.get_endpoint_mut(id).raise_min_release(enclave.now, 2);
                }
                None
            }
            Step::AdvanceTime { deciseconds } => {
                enclave.now += Duration::from_millis(100) * deciseconds.into();
                None
            }
        };
        if let Some((kind, receiver, sender, body)) = record {
            let ids = [receiver, u64::from(sender % 4)].map(u64::to_le_bytes).concat();
            let (payload, mut frame) =
                ([&[kind][..], &ids, &prefix_length(&body)].concat(), SecretBytes::default());
            session.sealer.seal_frame(&mut frame, |output| output.extend_from_slice(&payload));
            // The enclave may have closed the connection.
            let _ = stream.write_all(&frame);
        }
        enclave.run_until_idle();
    }
    for sender in &enclave.senders {
        match *sender {
            Peer::Client(key) => assert_eq!((dialer, key), (Dialer::Client, node.get_key())),
            Peer::Member(identity) => assert_eq!((dialer, identity.key), (Dialer::Enclave, CLAIMED_KEY)),
        }
    }
    enclave.senders.len()
}
