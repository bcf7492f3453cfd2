use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};

use ramvault_channel::{Measurement, ReleaseKey};
use rustix::process::Pid;

use super::*;
use crate::SlotId;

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
    enclave.boot(&certificate, false);
    enclave.check_responsiveness(Duration::MAX);
    assert_eq!(enclave.get_refusal(), None);
    enclave.check_responsiveness(Duration::ZERO);
    assert_eq!(child.wait().unwrap().signal(), Some(libc::SIGKILL));
    assert!(enclave.get_refusal().unwrap().contains("boot key"));
}
