use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};

use ramvault_channel::{Measurement, ReleaseKey};
use ramvault_enclave::control::MAX_BATCH_REQUESTS;
use rustix::process::Pid;

use super::*;
use crate::SlotId;
use crate::supervisor::HungEnclave;

#[test]
fn a_process_that_reports_no_boot_key_is_killed_after_the_timeout() {
    // It never answers, and exits when its input is closed.
    let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let (socket, enclave_socket) = UnixStream::pair().unwrap();
    let certificate = ReleaseKey::generate().sign_release(Measurement([0; 32]), 1);
    let address = ([127, 0, 0, 1], 1).into();
    let label = EnclaveLabel::new(SlotId { array: 0, slot: 0 }, &certificate, address);
    let process = Process::open(Pid::from_child(&child)).unwrap();
    let enclave = Enclave::new(label, address, None, process, (socket, enclave_socket.into()));
    enclave.boot(&certificate, false, None);
    enclave.check_responsiveness(Duration::MAX);
    assert_eq!(enclave.get_refusal(), None);
    enclave.check_responsiveness(Duration::ZERO);
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
    assert!(enclave.get_refusal().unwrap().contains("boot key"));
}

/// Returns an unresponsive enclave of unknown occupancy, its process, and its end of the control socket.
fn create_hung_enclave() -> (Arc<Enclave>, Child, UnixStream) {
    let child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let (socket, enclave_socket) = UnixStream::pair().unwrap();
    let certificate = ReleaseKey::generate().sign_release(Measurement([0; 32]), 1);
    let address = ([127, 0, 0, 1], 1).into();
    let label = EnclaveLabel::new(SlotId { array: 0, slot: 0 }, &certificate, address);
    let process = Process::open(Pid::from_child(&child)).unwrap();
    let enclave = Enclave::new(label, address, None, process, (socket, io::pipe().unwrap().0.into()));
    enclave.state.lock().is_assignment_sent = true;
    enclave.request_status();
    enclave.check_responsiveness(Duration::ZERO);
    (Arc::new(enclave), child, enclave_socket)
}

/// `change` runs between the listing of the hung enclave and the use of the proof.
fn is_killed_after(change: impl FnOnce(&Enclave, &UnixStream)) -> bool {
    let (enclave, mut child, enclave_socket) = create_hung_enclave();
    let hung = HungEnclave::new(&enclave, ArrayId(Default::default()));
    change(&enclave, &enclave_socket);
    hung.kill_if_unresponsive();
    // `wait` closes the input, which ends a `cat` that still runs.
    child.wait().unwrap().signal() == Some(libc::SIGKILL)
}

#[test]
fn a_hung_enclave_that_answers_after_the_proof_is_not_killed() {
    assert!(is_killed_after(|_, _| ()));
    assert!(!is_killed_after(|_, mut socket| socket.write_all(b"{").unwrap()), "its answer is unread");
    let record_read = |enclave: &Enclave, _: &_| enclave.state.lock().last_read_time = Some(Instant::now());
    assert!(!is_killed_after(record_read), "it has answered a request other than `GetStatus`");
}

#[test]
fn a_hung_enclave_is_not_killed_if_its_next_batch_would_omit_the_abort() {
    assert!(!is_killed_after(|enclave, _| (0..MAX_BATCH_REQUESTS).for_each(|_| enclave.cancel_candidacy())));
}

#[test]
fn a_hung_enclave_has_an_abort_queued_before_it_is_killed() {
    let (enclave, mut child, enclave_socket) = create_hung_enclave();
    assert!(enclave.abort_if_silent(Instant::now()));
    drop(enclave);
    let lines = BufReader::new(enclave_socket).lines();
    let requests: Vec<Request> = lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    assert!(
        matches!(requests[..], [Request::ForBootMember(MemberRequest::GetStatus), Request::Abort]),
        "{requests:?}"
    );
    assert!(child.wait().unwrap().success());
}
