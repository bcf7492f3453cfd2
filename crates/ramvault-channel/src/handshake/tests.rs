use ramvault_codec::{Geometry, SecretBytes};
use ramvault_protocol::{Genesis, Identity, Peer, Slot};

use super::*;
use crate::testing::TestKeys;
use crate::{
    ArrayPolicy, BootKey, CredentialKey, Evidence, LENGTH_BYTES, Measurement, OpenError, PlatformKey,
    ReleaseKey, VerifiedSession, VersionRange, accept_hello, decode_refusal, encode_refusal,
};

/// Returns the dialer's and the listener's sessions.
fn run_handshake(
    genesis: &Genesis,
    dialer: &LocalNode,
    listener: &LocalNode,
) -> Result<(VerifiedSession, VerifiedSession), HandshakeError> {
    let mut policy = ArrayPolicy::new(genesis);
    let mut initiator = Initiator::new(dialer, &policy, b"dialer");
    let (accepted, welcome) = accept_hello(listener, &mut policy, b"listener", initiator.get_hello())?;
    Ok((initiator.accept_welcome(dialer, &mut policy, &welcome)?, accepted))
}

fn seal_payload(session: &mut VerifiedSession, payload: &[u8]) -> Vec<u8> {
    let mut output = SecretBytes::default();
    session.session.sealer.seal_frame(&mut output, |output| output.extend_from_slice(payload));
    output[LENGTH_BYTES..].to_vec()
}

fn open_copy(session: &mut VerifiedSession, frame: &[u8]) -> Result<Vec<u8>, OpenError> {
    session.session.opener.open_frame(&mut frame.to_vec()).map(|payload| payload.to_vec())
}

fn generate_bit_flips(frame: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..frame.len() * 8).map(|bit| {
        let mut copy = frame.to_vec();
        copy[bit / 8] ^= 1 << (bit % 8);
        copy
    })
}

#[test]
fn authenticates_both_sides() {
    let keys = TestKeys::generate();
    let (genesis, members) = keys.create_array();
    let client = LocalNode::client(&keys.credential_key);
    let (mut dialed, mut accepted) = run_handshake(&genesis, &client, &members[2]).unwrap();
    assert_eq!(dialed.peer, Peer::Member(Identity { key: members[2].get_key(), release: 1 }));
    assert_eq!((dialed.slot, &dialed.session.application_data[..]), (Some(Slot(2)), &b"listener"[..]));
    assert_eq!((accepted.peer, accepted.slot), (Peer::Client(client.get_key()), None));
    let request = seal_payload(&mut dialed, b"request");
    assert_eq!(open_copy(&mut dialed, &request), Err(OpenError::Tampered), "a reflected frame must not open");
    assert_eq!(open_copy(&mut accepted, &request).unwrap(), b"request");
    assert_eq!(open_copy(&mut dialed, &seal_payload(&mut accepted, b"response")).unwrap(), b"response");
}

#[test]
fn refuses_invalid_evidence_from_either_side() {
    let (keys, other_keys) = (TestKeys::generate(), TestKeys::generate());
    let (genesis, members) = keys.create_array();
    let measurement = Measurement::compute(&1_u32.to_le_bytes());
    let other_measurement = Measurement::compute(b"modified");
    let assert_refused = |modify: &dyn Fn(NodeKey, &mut Evidence), expected: Refusal| {
        let boot_key = BootKey::generate();
        let mut evidence = keys.create_evidence(boot_key.get_public_key(), 1);
        modify(boot_key.get_public_key(), &mut evidence);
        let node = LocalNode::member(boot_key, Slot(0), evidence);
        let expected = Some(HandshakeError::Refused(expected));
        assert_eq!(run_handshake(&genesis, &node, &members[1]).err(), expected);
        assert_eq!(run_handshake(&genesis, &members[1], &node).err(), expected);
    };
    assert_refused(&|key, evidence| *evidence = other_keys.create_evidence(key, 1), Refusal::InvalidQuote);
    assert_refused(
        &|_, evidence| *evidence = keys.create_evidence(members[0].get_key(), 1),
        Refusal::InvalidQuote,
    );
    assert_refused(
        &|key, evidence| evidence.quote = keys.platform_key.sign_quote(other_measurement, key),
        Refusal::UnsignedBinary { measurement: other_measurement },
    );
    assert_refused(
        &|_, evidence| evidence.certificate = other_keys.release_key.sign_release(measurement, 1),
        Refusal::UnsignedBinary { measurement },
    );
    assert_refused(&|_, evidence| evidence.certificate.release = 2, Refusal::UnsignedBinary { measurement });
    assert_refused(
        &|key, evidence| *evidence = keys.create_evidence(key, 0),
        Refusal::RetiredRelease { release: 0, min_release: 1 },
    );
}

#[test]
fn refuses_a_wrong_credential_and_a_wrong_array() {
    let keys = TestKeys::generate();
    let (genesis, members) = keys.create_array();
    let client = LocalNode::client(&TestKeys::generate().credential_key);
    assert_eq!(run_handshake(&genesis, &client, &members[0]).err(), Some(Refusal::WrongCredential.into()));

    let other_genesis = keys.create_array().0;
    let initiator = Initiator::new(&members[1], &ArrayPolicy::new(&other_genesis), b"");
    let result = accept_hello(&members[0], &mut ArrayPolicy::new(&genesis), b"", initiator.get_hello());
    let expected = Refusal::WrongArray { expected: other_genesis.compute_id(), actual: genesis.compute_id() };
    assert_eq!(decode_refusal(&encode_refusal(&expected)).as_ref(), Some(&expected));
    assert_eq!(result.err(), Some(expected.into()));
}

#[test]
fn a_rewritten_preamble_yields_no_session() {
    let keys = TestKeys::generate();
    let ((genesis, members), (other_genesis, other_members)) = (keys.create_array(), keys.create_array());
    let mut policy = ArrayPolicy::new(&genesis);
    let mut initiator = Initiator::new(&members[0], &policy, b"");
    let hello = strip_checksum(initiator.get_hello()).unwrap();
    let preamble = Preamble { array_id: other_genesis.compute_id(), ..Preamble::decode(hello).unwrap() };
    let rewritten = append_checksum([&preamble.encode(), &hello[PREAMBLE_BYTES..]].concat());
    let (_, welcome) =
        accept_hello(&other_members[1], &mut ArrayPolicy::new(&other_genesis), b"", &rewritten).unwrap();
    assert_eq!(
        initiator.accept_welcome(&members[0], &mut policy, &welcome).err(),
        Some(HandshakeError::Corrupt)
    );
}

#[test]
fn negotiates_the_highest_common_version() {
    let (genesis, mut members) = TestKeys::generate().create_array();
    for (index, (min, max)) in [(1, 2), (2, 3), (3, 4)].into_iter().enumerate() {
        members[index].versions = VersionRange { min, max };
    }
    for (dialer, listener, expected) in [(0, 1, 2), (1, 0, 2), (2, 1, 3)] {
        let (dialed, accepted) = run_handshake(&genesis, &members[dialer], &members[listener]).unwrap();
        assert_eq!((dialed.session.version, accepted.session.version), (expected, expected));
    }
    let expected =
        Refusal::UnsupportedVersion { offered: members[0].versions, supported: members[2].versions };
    assert_eq!(run_handshake(&genesis, &members[0], &members[2]).err(), Some(expected.into()));
}

#[test]
fn survives_a_flip_of_any_bit_in_any_frame() {
    let (genesis, members) = TestKeys::generate().create_array();
    let mut policy = ArrayPolicy::new(&genesis);
    let mut initiator = Initiator::new(&members[0], &policy, b"");
    for hello in generate_bit_flips(initiator.get_hello()) {
        assert_eq!(accept_hello(&members[1], &mut policy, b"", &hello).err(), Some(HandshakeError::Corrupt));
    }
    let (mut accepted, welcome) = accept_hello(&members[1], &mut policy, b"", initiator.get_hello()).unwrap();
    for welcome in generate_bit_flips(&welcome) {
        assert_eq!(
            initiator.accept_welcome(&members[0], &mut policy, &welcome).err(),
            Some(HandshakeError::Corrupt)
        );
    }
    let mut dialed = initiator.accept_welcome(&members[0], &mut policy, &welcome).unwrap();
    let frame = seal_payload(&mut dialed, b"payload");
    for frame in generate_bit_flips(&frame) {
        assert_eq!(open_copy(&mut accepted, &frame), Err(OpenError::Tampered));
    }
    assert_eq!(open_copy(&mut accepted, &frame).unwrap(), b"payload");
}

#[test]
fn opens_reordered_frames_once() {
    let (genesis, members) = TestKeys::generate().create_array();
    let (mut dialed, mut accepted) = run_handshake(&genesis, &members[0], &members[1]).unwrap();
    let frames: Vec<_> = (0..100).map(|index| seal_payload(&mut dialed, &[index])).collect();
    for (index, frame) in frames.iter().enumerate().rev() {
        assert_eq!(open_copy(&mut accepted, frame).unwrap(), [index as u8]);
        assert_eq!(open_copy(&mut accepted, frame), Err(OpenError::Replayed));
    }
}

#[test]
fn a_replayed_hello_opens_no_recorded_frame() {
    let (genesis, members) = TestKeys::generate().create_array();
    let mut policy = ArrayPolicy::new(&genesis);
    let mut initiator = Initiator::new(&members[0], &policy, b"");
    let (_, welcome) = accept_hello(&members[1], &mut policy, b"", initiator.get_hello()).unwrap();
    let frame =
        seal_payload(&mut initiator.accept_welcome(&members[0], &mut policy, &welcome).unwrap(), b"write");
    let (mut replayed, _) = accept_hello(&members[1], &mut policy, b"", initiator.get_hello()).unwrap();
    assert_eq!(open_copy(&mut replayed, &frame), Err(OpenError::Tampered));
}

/// Pins the preamble, the Noise pattern, the proofs and the statements that they sign.
#[test]
fn accepts_the_recorded_hellos_of_protocol_version_1() {
    let keys = TestKeys {
        platform_key: PlatformKey::from_bytes([1; 32]),
        release_key: ReleaseKey::from_bytes([2; 32]),
        credential_key: CredentialKey::from_bytes([3; 32]),
    };
    let initial_member_keys = [0, 1, 2, 3, 4].map(|index| NodeKey([index; 32]));
    let genesis = keys.create_genesis(Geometry::new(4, 1, 32).unwrap(), 64, &initial_member_keys);
    // The handshake is the same in every protocol version, and the recorded hellos offer version 1.
    let listener = keys.create_member(Slot(0), 1).with_versions(VersionRange { min: 1, max: 1 });
    let mut policy = ArrayPolicy::new(&genesis);
    let accept_line = |line| {
        let (session, _) = accept_hello(&listener, &mut policy, b"", &hex::decode(line).unwrap()).unwrap();
        assert_eq!((session.session.version, &session.session.application_data[..]), (1, &b"data"[..]));
        session.slot
    };
    let slots: Vec<_> = include_str!("hellos-1.txt").lines().map(accept_line).collect();
    assert_eq!(slots, [Some(Slot(3)), None]);
}
