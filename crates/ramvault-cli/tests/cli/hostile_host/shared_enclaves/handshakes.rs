//! What an enclave's port answers to a `Hello`.

use std::io::{Read, Write};
use std::net::TcpStream;

use ramvault_channel::{FrameKind, Initiator, LocalNode, MAX_QUOTE_BYTES, Preamble, VersionRange};
use ramvault_protocol::ArrayId;

use super::host_requests::{assign_initial_member, create_genesis};
use super::*;

/// Returns the kind of the frame that answers the `Hello` of `client` for `array_id`.
fn exchange_hello(enclave: &SharedEnclave, client: &LocalNode, array_id: ArrayId) -> Option<FrameKind> {
    let preamble =
        Preamble { versions: VersionRange { min: 6, ..client.get_versions() }, dialer_slot: None, array_id };
    let initiator = Initiator::start(client, preamble, &[1, 0]);
    let (hello, mut stream) =
        (initiator.get_hello(), TcpStream::connect(enclave.address.as_tcp().unwrap()).unwrap());
    stream.write_all(&[&(hello.len() as u32).to_le_bytes(), hello].concat()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut prefix_and_kind = [0; 5];
    stream.read_exact(&mut prefix_and_kind).ok()?;
    FrameKind::decode(&prefix_and_kind[4..])
}

/// The dials of all arrays wait for the first handshake, because only its `Welcome` has the `lane_count`.
#[test]
fn a_lane_without_a_member_of_the_clients_volume_completes_the_handshake() {
    let mut enclave = SharedEnclave::start(2);
    assign_initial_member(&mut enclave);
    let client = LocalNode::client(&TestKeys::generate().credential_key);
    let answers = [0, 1].map(|lane| exchange_hello(&enclave, &client, ArrayId([lane; 32])));
    assert_eq!(answers, [Some(FrameKind::Welcome); 2]);
}

#[test]
fn an_oversized_quote_is_refused_and_the_previous_evidence_stays() {
    let mut enclave = SharedEnclave::start(1);
    let (_, genesis) = assign_initial_member(&mut enclave);
    // A request's line can hold the first, which exceeds a Noise message.
    for quote_bytes in [65_350, MAX_QUOTE_BYTES + 1] {
        let mut evidence = KEYS.create_evidence(enclave.list_members().enclave_key, INITIAL_RELEASE);
        evidence.quote.0 = vec![0; quote_bytes];
        let result = enclave.send_request(Request::Attest(evidence));
        // A member that dials would present that evidence.
        let request = MemberRequest::SetAddress { slot: Slot(1), address: enclave.address.clone() };
        enclave.send_request(Request::ForMember { key: genesis.founders[0].key, request }).unwrap();
        let answer = exchange_hello(&enclave, &LocalNode::client(&KEYS.credential_key), genesis.compute_id());
        assert_eq!(enclave.list_members().members.len(), 1);
        assert_eq!(answer, Some(FrameKind::Welcome));
        let error = result.unwrap_err().to_string();
        assert!(error.contains(&format!("the quote has {quote_bytes} bytes")), "{error}");
    }
    let key = enclave.create_member();
    let (mut evidence, genesis) = (KEYS.create_evidence(key, INITIAL_RELEASE), create_genesis(&[key]));
    let (measurement, collateral) = (evidence.certificate.measurement, vec![0; MAX_QUOTE_BYTES]);
    evidence.quote = KEYS.platform_key.sign_expiring_quote(measurement, key, u64::MAX, &collateral);
    let result = enclave.assign_member(key, Assignment::new(genesis, Slot(0), evidence, Vec::new()));
    assert!(result.unwrap_err().to_string().contains("the quote has"));
}
