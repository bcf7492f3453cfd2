mod assignments;
mod erasure;
mod sites;

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};

use ramvault_channel::{Measurement, ReleaseKey};
use ramvault_enclave::control::{EndCause, EndedMember, MemberList, MemberRequest, Response};
use ramvault_protocol::ArrayId;
use rustix::process::Pid;

use super::termination::MAX_DEDICATED_BATCH_REQUESTS;
use super::*;
use crate::supervisor::replaced_members::HungMember;

const ID: SlotId = SlotId { array: 0, slot: 0 };

/// An enclave whose process never answers, and exits when its input is closed.
struct Fixture {
    enclave: Arc<Enclave>,
    child: Child,
    /// The enclave's end of the control socket.
    socket: UnixStream,
    certificate: ReleaseCertificate,
}

impl Fixture {
    fn new(kind: EnclaveKind) -> Self {
        Self::new_at_port(kind, 1)
    }

    fn new_at_port(kind: EnclaveKind, port: u16) -> Self {
        let child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let (host_socket, socket) = UnixStream::pair().unwrap();
        let certificate = ReleaseKey::generate().sign_release(Measurement([0; 32]), 1);
        let address = ([127, 0, 0, 1], port).into();
        let (label, process) =
            (EnclaveLabel::new(&certificate, address), Process::open(Pid::from_child(&child)));
        let descriptors = (host_socket, io::pipe().unwrap().0.into());
        let enclave = Arc::new(Enclave::new(kind, label, address, None, process.unwrap(), descriptors));
        Self { enclave, child, socket, certificate }
    }

    /// Returns an unresponsive enclave whose members are of unknown occupancy. Each key repeats the member's index.
    fn create_hung(kind: EnclaveKind, member_count: u8) -> (Self, Vec<HostedMember>) {
        let fixture = Self::new(kind);
        let mut state = fixture.enclave.state.lock();
        (state.is_adopted, state.has_member_list) = (true, true);
        for index in 0..member_count {
            let mut member = MemberState::new_adopted(Some(ID), None, 0);
            member.key = Some(NodeKey([index; 32]));
            state.insert_member(member);
        }
        drop(state);
        let members = fixture.enclave.list_members();
        members.iter().for_each(HostedMember::request_status);
        fixture.enclave.check_responsiveness(Duration::ZERO);
        (fixture, members)
    }

    fn send_response(&self, response: &Response) {
        (&self.socket).write_all(&[serde_json::to_vec(response).unwrap(), vec![b'\n']].concat()).unwrap();
        assert!(self.enclave.read_responses(&PlatformKey::generate()));
    }

    fn was_killed(mut self) -> bool {
        // `wait` closes the input, which ends a `cat` that still runs.
        self.child.wait().unwrap().signal() == Some(libc::SIGKILL)
    }
}

fn list_as_hung(member: &HostedMember) -> HungMember {
    HungMember::new(ID, member, ArrayId(Default::default()))
}

#[test]
fn a_process_that_reports_no_boot_key_is_killed_after_the_timeout() {
    for kind in [EnclaveKind::Dedicated(ID), EnclaveKind::Shared] {
        let fixture = Fixture::new(kind);
        fixture.enclave.boot(&fixture.certificate, Listener::Primary, None);
        let member = fixture.enclave.create_member(ID, false);
        fixture.enclave.check_responsiveness(Duration::MAX);
        assert_eq!(member.get_refusal(), None);
        fixture.enclave.check_responsiveness(Duration::ZERO);
        assert!(member.get_refusal().unwrap().contains("boot key"));
        assert!(fixture.was_killed());
    }
}

/// `change` runs between the listing of the hung member and the use of the proof.
fn is_killed_after(change: impl FnOnce(&HostedMember, &UnixStream)) -> bool {
    let (fixture, members) = Fixture::create_hung(EnclaveKind::Dedicated(ID), 1);
    let hung = list_as_hung(&members[0]);
    change(&members[0], &fixture.socket);
    hung.end_if_unresponsive();
    fixture.was_killed()
}

#[test]
fn a_hung_enclave_that_answers_after_the_proof_is_not_killed() {
    assert!(is_killed_after(|_, _| ()));
    assert!(!is_killed_after(|_, mut socket| socket.write_all(b"{").unwrap()), "its answer is unread");
    let record_read =
        |member: &HostedMember, _: &_| member.enclave.state.lock().last_read_time = Some(Instant::now());
    assert!(!is_killed_after(record_read), "it has answered a request other than `GetStatus`");
}

#[test]
fn a_hung_enclave_is_not_killed_if_its_next_batch_would_omit_the_abort() {
    assert!(!is_killed_after(
        |member, _| (0..MAX_DEDICATED_BATCH_REQUESTS).for_each(|_| member.cancel_candidacy())
    ));
}

#[test]
fn a_hung_enclave_is_killed_after_many_orders_to_raise_min_release() {
    let order = ReleaseKey::generate().sign_min_release(2);
    assert!(is_killed_after(
        |member, _| (0..2 * MAX_DEDICATED_BATCH_REQUESTS).for_each(|_| member.raise_min_release(&order))
    ));
}

/// Open bug: each move of a peer queues one request (journal/bugs/stale-proof-killed-a-resumed-voter.md).
#[test]
#[should_panic(expected = "the hung enclave is not killed")]
fn a_hung_enclave_is_killed_after_many_moves_of_its_peers() {
    let send_addresses = |member: &HostedMember, _: &_| {
        for port in 0..MAX_DEDICATED_BATCH_REQUESTS as u16 {
            let address = std::net::SocketAddr::from(([127, 0, 0, 1], port)).into();
            let request = MemberRequest::SetAddress { slot: ramvault_protocol::Slot(1), address };
            member.enclave.send_member_request(
                &mut member.enclave.state.lock(),
                member.index,
                RequestKind::Other,
                request,
            );
        }
    };
    assert!(is_killed_after(send_addresses), "the hung enclave is not killed");
}

#[test]
fn a_hung_enclave_has_an_abort_queued_before_it_is_killed() {
    let (fixture, members) = Fixture::create_hung(EnclaveKind::Dedicated(ID), 1);
    list_as_hung(&members[0]).end_if_unresponsive();
    let lines = BufReader::new(&fixture.socket).lines().take(2);
    let requests: Vec<Request> = lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    assert!(
        matches!(requests[..], [Request::ForBootMember(MemberRequest::GetStatus), Request::Abort]),
        "{requests:?}"
    );
    assert!(fixture.was_killed());
}

#[test]
fn a_shared_enclave_is_killed_only_if_every_member_has_a_proof() {
    let is_killed = |proof_count, has_all_members| {
        let (fixture, members) = Fixture::create_hung(EnclaveKind::Shared, 3);
        fixture.enclave.state.lock().has_member_list = has_all_members;
        members[0].end_with_proof(Proof::Final, "it was replaced");
        members[1..proof_count].iter().for_each(|member| list_as_hung(member).end_if_unresponsive());
        fixture.enclave.check_responsiveness(Duration::ZERO);
        fixture.was_killed()
    };
    assert_eq!([1, 2, 3].map(|proof_count| is_killed(proof_count, true)), [false, false, true]);
    assert!(!is_killed(3, false), "it may have members that it could not publish");
}

#[test]
fn a_candidates_proof_expires_when_its_shared_enclave_answers() {
    let (fixture, members) = Fixture::create_hung(EnclaveKind::Shared, 2);
    list_as_hung(&members[0]).end_if_unresponsive();
    fixture.send_response(&Response::Done);
    members[1].request_status();
    fixture.enclave.check_responsiveness(Duration::ZERO);
    list_as_hung(&members[1]).end_if_unresponsive();
    assert!(!fixture.was_killed());
}

#[test]
fn a_member_counts_as_exited_only_once_its_enclave_has_reported_the_wipe() {
    let (fixture, members) = Fixture::create_hung(EnclaveKind::Shared, 2);
    members[0].wipe();
    let key = NodeKey([0; 32]);
    fixture.send_response(&Response::Refused(ramvault_enclave::control::RequestError::UnknownMember { key }));
    assert!(!members[0].has_exited());
    fixture.send_response(&Response::MemberEnded(EndedMember {
        key,
        array: None,
        cause: EndCause::Requested,
    }));
    assert_eq!([members[0].has_exited(), members[1].has_exited()], [true, false]);
    assert!(!fixture.was_killed());
}

#[test]
fn requests_beyond_the_sockets_buffer_arrive_whole_and_in_order() {
    let (fixture, members) = Fixture::create_hung(EnclaveKind::Shared, 1);
    let request_count = 4000;
    (0..request_count).for_each(|_| members[0].cancel_candidacy());
    assert!(!fixture.enclave.state.lock().connection.is_flushed());
    let mut lines = BufReader::new(&fixture.socket).lines();
    for index in 0..=request_count {
        let request = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        let is_leave = matches!(request, Request::ForMember { request: MemberRequest::Leave { .. }, .. });
        assert_eq!(is_leave, index > 0);
        fixture.send_response(&Response::Done);
    }
    assert!(!fixture.was_killed());
}

#[test]
fn an_adopted_enclave_gets_evidence_for_its_own_certificate_although_the_layout_lacks_that() {
    for is_own in [true, false] {
        let (fixture, _) = Fixture::create_hung(EnclaveKind::Shared, 0);
        let other_certificate = ReleaseKey::generate().sign_release(Measurement([1; 32]), 1);
        fixture.enclave.send_request(
            &mut fixture.enclave.state.lock(),
            RequestKind::Other,
            &Request::ListMembers,
        );
        fixture.send_response(&Response::Members(MemberList {
            enclave_key: NodeKey([7; 32]),
            certificate: Some(if is_own { fixture.certificate.clone() } else { other_certificate }),
            listen_addresses: Vec::new(),
            members: Vec::new(),
            ended: Vec::new(),
        }));
        assert_eq!(fixture.enclave.state.lock().attestation_time.is_some(), is_own);
        assert!(!fixture.was_killed());
    }
}

#[test]
fn an_adopted_enclave_gets_evidence_once_its_build_is_known_and_again_when_that_is_due() {
    let (fixture, _) = Fixture::create_hung(EnclaveKind::Shared, 0);
    let (enclave, platform_key) = (&fixture.enclave, PlatformKey::generate());
    let count_requests_after_renewal = || {
        enclave.renew_evidence(&platform_key);
        enclave.state.lock().connection.count_pending_requests()
    };
    enclave.state.lock().enclave_key = Some(NodeKey([7; 32]));
    let other_certificate = ReleaseKey::generate().sign_release(Measurement([1; 32]), 1);
    enclave.find_certificate(std::slice::from_ref(&other_certificate));
    assert_eq!(count_requests_after_renewal(), 0);
    enclave.find_certificate(&[other_certificate, fixture.certificate.clone()]);
    assert_eq!([(); 2].map(|()| count_requests_after_renewal()), [1, 1]);
    // The clock advances, steps forward by more than the evidence's lifetime, and steps back.
    let lifetime = EVIDENCE_LIFETIME.as_secs() as i64;
    for (step, expected_count) in
        [(EVIDENCE_RENEWAL_INTERVAL.as_secs() as i64, 2), (lifetime, 3), (-lifetime, 4)]
    {
        enclave.state.lock().attestation_time = get_unix_seconds().checked_add_signed(-step);
        assert_eq!([(); 2].map(|()| count_requests_after_renewal()), [expected_count; 2]);
    }
    for line in BufReader::new(&fixture.socket).lines().take(4) {
        let request = serde_json::from_str(&line.unwrap()).unwrap();
        assert!(matches!(request, Request::Attest(evidence) if evidence.certificate == fixture.certificate));
    }
    assert!(!fixture.was_killed());
}

#[test]
fn an_initial_member_that_is_being_ended_offers_no_key() {
    let fixture = Fixture::new(EnclaveKind::Shared);
    fixture.enclave.state.lock().certificate = Some(fixture.certificate.clone());
    let member = fixture.enclave.create_member(ID, false);
    fixture.send_response(&Response::MemberKey(NodeKey([7; 32])));
    assert!(member.wait_for_attestation(ID, Instant::now()).is_ok());
    assert!(member.end_if_unassigned());
    assert!(member.wait_for_attestation(ID, Instant::now()).unwrap_err().to_string().contains("was stopped"));
    assert!(!fixture.was_killed());
}
