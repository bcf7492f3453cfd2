//! An enclave's control connections and its log, without a supervisor.

use std::io::{self, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::process::Command;
use std::sync::LazyLock;

use ramvault_channel::testing::TestKeys;
use ramvault_codec::Geometry;
use ramvault_enclave::control::{ControlClient, ControlError, Request};
use rustix::fs::{OFlags, fcntl_setfl};
use rustix::process::{Uid, geteuid};

use crate::support::enclave::{Array, CONTROL_TIMEOUT, Enclave};
use crate::support::privileges::skip_test;
use crate::support::{ENCLAVE, wait_until};

static KEYS: LazyLock<TestKeys> = LazyLock::new(TestKeys::generate);

fn start_array() -> Array<'static> {
    Array::start_unassigned(ENCLAVE, &KEYS, Geometry::new(4, 1, 416).unwrap(), 100)
}

/// Returns the address at which `enclave` accepts further control connections.
fn name_socket(enclave: &mut Enclave) -> SocketAddr {
    let name = format!("ramvault-test/{}", hex::encode(enclave.key.0));
    enclave
        .control
        .call(
            &Request::Supervise {
                socket_name: Some(name.clone()),
                domain: None,
                supports_join_leases: false,
            },
            CONTROL_TIMEOUT,
        )
        .unwrap();
    SocketAddr::from_abstract_name(name).unwrap()
}

fn connect_client(address: &SocketAddr) -> ControlClient {
    ControlClient::new(UnixStream::connect_addr(address).unwrap())
}

#[test]
fn only_an_assigned_enclave_outlives_its_first_connection() {
    let mut array = start_array();
    array.assign_slot(0);
    array.enclaves[0].control = connect_client(&name_socket(&mut array.enclaves[0]));
    // A second connection would keep it, if it accepted that before the first one closed.
    name_socket(&mut array.enclaves[1]);
    array.enclaves[1].control = ControlClient::new(UnixStream::pair().unwrap().0);
    wait_until("the unassigned enclave exits", || array.enclaves[1].process.try_wait().unwrap().is_some());
    array.enclaves[0].control.get_status(CONTROL_TIMEOUT).unwrap();
}

#[test]
fn a_ninth_control_connection_is_closed() {
    let mut array = start_array();
    let address = name_socket(&mut array.enclaves[0]);
    let mut clients: Vec<_> = (0..8).map(|_| connect_client(&address)).collect();
    let results: Vec<_> = clients.iter_mut().map(|client| client.get_boot_key(CONTROL_TIMEOUT)).collect();
    assert!(results[..7].iter().all(Result::is_ok) && matches!(results[7], Err(ControlError::Closed)));
}

#[test]
fn another_user_cannot_control_an_enclave() {
    if !geteuid().is_root() {
        return skip_test("connecting as another user needs root");
    }
    let mut array = start_array();
    let address = name_socket(&mut array.enclaves[0]);
    let connect_as_other_user = || {
        rustix::thread::set_thread_uid(Uid::from_raw(65534)).unwrap();
        connect_client(&address)
    };
    let mut client = std::thread::scope(|scope| scope.spawn(connect_as_other_user).join().unwrap());
    assert!(matches!(client.get_boot_key(CONTROL_TIMEOUT), Err(ControlError::Closed)));
    assert_eq!(connect_client(&address).get_boot_key(CONTROL_TIMEOUT).unwrap(), array.enclaves[0].key);
}

#[test]
fn a_full_log_pipe_does_not_block_an_enclave() {
    let (_reader, mut writer) = io::pipe().unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    fcntl_setfl(&writer, OFlags::empty()).unwrap();
    let (mut control, stdin) = ControlClient::create_pair().unwrap();
    let process = Command::new(ENCLAVE).stdin(stdin).stderr(writer).spawn().unwrap();
    let key = control.get_boot_key(CONTROL_TIMEOUT).unwrap();
    let address = control.listen("127.0.0.1:0".parse().unwrap(), CONTROL_TIMEOUT).unwrap();

    let mut array = start_array();
    array.enclaves[0] = Enclave { process, control, key, address };
    // The assignment is logged before it is answered.
    array.assign_slot(0);
    assert_eq!(array.enclaves[0].control.get_status(CONTROL_TIMEOUT).unwrap().key, key);
}
