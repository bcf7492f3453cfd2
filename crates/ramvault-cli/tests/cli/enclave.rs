//! The `ramvault-enclave` binary, driven through its control socket without a supervisor.

use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use crate::support::enclave::{Array, CONTROL_TIMEOUT, Enclave, read_process_number};
use crate::support::{ENCLAVE, Signal, send_signal, wait_with_timeout};
use ramvault_channel::testing::{INITIAL_RELEASE, TestKeys};
use ramvault_channel::{Measurement, Refusal};
use ramvault_codec::Geometry;
use ramvault_enclave::control::{
    Assignment, ControlClient, ControlError, EnclaveStatus, MAX_LINE_BYTES, MemberRequest, MemoryLock,
    Request, RequestError, Response,
};
use ramvault_protocol::{Role, Slot};

const TIMEOUT: Duration = Duration::from_secs(60);

const SLOT_COUNT: usize = 5;
static KEYS: LazyLock<TestKeys> = LazyLock::new(TestKeys::generate);

impl Enclave {
    fn get_status(&mut self) -> EnclaveStatus {
        self.control.get_status(CONTROL_TIMEOUT).unwrap()
    }

    fn expect_refusal(&mut self, request: MemberRequest) -> RequestError {
        match self.control.call(&request.into(), CONTROL_TIMEOUT) {
            Err(ControlError::Refused(error)) => error,
            result => panic!("expected a refusal, got {result:?}"),
        }
    }

    fn read_kilobytes(&self, field: &str) -> u64 {
        read_process_number(self.process.id(), "status", field).unwrap()
    }
}

fn start_unassigned_array(sector_count: u32) -> Array<'static> {
    Array::start_unassigned(ENCLAVE, &KEYS, Geometry::new(4, 1, 416).unwrap(), sector_count)
}

fn start_array(sector_count: u32) -> Array<'static> {
    let mut array = start_unassigned_array(sector_count);
    array.assign_all_slots();
    array
}

#[test]
fn a_restarted_enclave_joins_at_the_same_address() {
    let mut array = start_array(1000);
    for index in 0..SLOT_COUNT {
        array.restart_slot(index);
        wait_with_timeout("the joiner votes", TIMEOUT, || {
            array.enclaves[index].get_status().member.role == Role::Voter
        });
    }
    let record = array.enclaves[SLOT_COUNT - 1].get_status().member.record;
    assert!(array.enclaves.iter().all(|enclave| record.find_slot(enclave.key).is_some()));
}

#[test]
fn a_voter_reports_at_once_that_it_lacks_the_port_of_its_slot() {
    let mut array = start_unassigned_array(1000);
    let listener =
        std::net::TcpListener::bind((crate::support::deployment::allocate_loopback_ip(), 0)).unwrap();
    let incumbent_address = Some(listener.local_addr().unwrap().into());
    let assignment = Assignment { incumbent_address, ..array.create_assignment(0) };
    let enclave = &mut array.enclaves[0];
    enclave.control.assign(assignment, CONTROL_TIMEOUT).unwrap();
    let status = enclave.get_status();
    assert_eq!((status.member.role, status.is_port_blocked), (Role::Voter, true));
    drop(listener);
    wait_with_timeout("it has the port", TIMEOUT, || !enclave.get_status().is_port_blocked);
}

#[test]
fn a_refused_assignment_changes_nothing() {
    let mut array = start_unassigned_array(1000);
    let valid = array.create_assignment(0);
    let measurement = Measurement::compute(b"modified");
    let quote = KEYS.platform_key.sign_quote(measurement, array.enclaves[0].key);
    let mut assign_modified = |modify: &dyn Fn(&mut Assignment)| {
        let mut assignment = valid.clone();
        modify(&mut assignment);
        array.enclaves[0].expect_refusal(MemberRequest::Assign(Box::new(assignment)))
    };
    assert_eq!(
        assign_modified(&|assignment| assignment.evidence.as_mut().unwrap().quote = quote.clone()),
        RequestError::InvalidEvidence(Refusal::UnsignedBinary { measurement })
    );
    assert_eq!(
        assign_modified(&|assignment| assignment.table_budget_bytes = Some(1000)),
        RequestError::TableExceedsBudget { table_bytes: 432_000, budget_bytes: 1000 }
    );
    let error = assign_modified(&|assignment| assignment.genesis.sector_count = u32::MAX);
    assert!(matches!(error, RequestError::TableExceedsBudget { .. }), "{error}");
    let modifications: [&dyn Fn(&mut Assignment); 8] = [
        &|assignment| assignment.member_config.retry_timeout = Duration::MAX,
        &|assignment| assignment.member_config.orphan_timeout = Duration::MAX,
        &|assignment| assignment.member_config.status_timeout = Duration::ZERO,
        &|assignment| assignment.member_config.scrub_period = Duration::MAX,
        &|assignment| assignment.slot = Slot(1),
        &|assignment| assignment.slot = Slot(255),
        &|assignment| assignment.genesis.founders.clear(),
        &|assignment| assignment.polling_time = Duration::MAX,
    ];
    for modify in modifications {
        let error = assign_modified(modify);
        assert!(matches!(error, RequestError::InvalidAssignment { .. }), "{error}");
    }
    assert_eq!(array.enclaves[0].expect_refusal(MemberRequest::GetStatus), RequestError::NotAssigned);

    array.assign_slot(0);
    assert_eq!(array.enclaves[0].get_status().member.role, Role::Voter);
    let expected = RequestError::AlreadyAssigned { array_id: array.genesis.compute_id(), slot: Slot(0) };
    assert_eq!(array.enclaves[0].expect_refusal(MemberRequest::Assign(Box::new(valid))), expected);
}

#[test]
fn refuses_orders_from_another_release_key_and_unknown_slots() {
    let mut array = start_array(1000);
    let enclave = &mut array.enclaves[0];
    let order = TestKeys::generate().release_key.sign_min_release(2);
    assert_eq!(
        enclave.expect_refusal(MemberRequest::RaiseMinRelease(order)),
        RequestError::UnsignedOrder { min_release: 2 }
    );
    let request = MemberRequest::SetAddress { slot: Slot(5), address: enclave.address.clone() };
    assert_eq!(
        enclave.expect_refusal(request),
        RequestError::SlotOutOfRange { slot: Slot(5), slot_count: 5 }
    );
    assert_eq!(enclave.get_status().member.record.min_release, INITIAL_RELEASE);
}

#[test]
fn an_idle_enclave_is_small_and_reports_its_protections() {
    // The table has 432 MB, none of which is touched.
    let mut array = start_array(1_000_000);
    let enclave = &mut array.enclaves[0];
    wait_with_timeout("the peers connect", TIMEOUT, || {
        enclave.get_status().transport.slots[1..].iter().all(|slot| slot.is_connected)
    });
    assert!(enclave.read_kilobytes("RssAnon:") < 4096);
    assert_eq!(enclave.get_status().memory_lock == MemoryLock::Locked, enclave.read_kilobytes("VmLck:") > 0);
    let limits = std::fs::read_to_string(format!("/proc/{}/limits", enclave.process.id())).unwrap();
    let core_limits = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert_eq!(core_limits.split_whitespace().collect::<Vec<_>>(), ["0", "0", "bytes"]);
}

#[test]
fn answers_malformed_and_pipelined_requests_in_order_and_exits_at_end_of_file() {
    let (host_end, enclave_end) = UnixStream::pair().unwrap();
    let mut process = Command::new(ENCLAVE).stdin(OwnedFd::from(enclave_end)).spawn().unwrap();
    host_end.set_read_timeout(Some(CONTROL_TIMEOUT)).unwrap();
    // The responses exceed the socket's buffer, so the enclave has to wait until they are read.
    let request_count = 5000;
    let input =
        format!("{{\n{}\n{}", "x".repeat(3 * MAX_LINE_BYTES), "\"GetBootKey\"\r\n".repeat(request_count));
    (&host_end).write_all(input.as_bytes()).unwrap();
    let lines = BufReader::new(&host_end).lines().take(request_count + 2);
    let responses: Vec<Response> = lines.map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    assert!(
        responses[..2]
            .iter()
            .all(|response| matches!(response, Response::Refused(RequestError::Malformed { .. })))
    );
    assert_eq!(
        responses.iter().filter(|response| matches!(response, Response::BootKey(_))).count(),
        request_count
    );
    drop(host_end);
    assert!(process.wait().unwrap().success());
}

#[test]
fn obeys_an_abort_only_behind_an_unanswered_status_request() {
    let mut array = start_unassigned_array(1000);
    let name = format!("ramvault-test-abort/{}", array.enclaves[0].process.id());
    let request =
        Request::Supervise { socket_name: Some(name.clone()), domain: None, supports_join_leases: false };
    array.enclaves[0].control.call(&request, CONTROL_TIMEOUT).unwrap();
    array.assign_all_slots();
    let mut socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    socket.set_read_timeout(Some(CONTROL_TIMEOUT)).unwrap();
    let mut lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    socket.write_all(b"\"Abort\"\n\"GetStatus\"\n").unwrap();
    assert_eq!(lines.by_ref().take(2).count(), 2, "the enclave has obeyed a late `Abort`");
    socket.write_all(b"\"GetStatus\"\n\"GetBootKey\"\n\"Abort\"\n\"GetBootKey\"\n").unwrap();
    assert_eq!(lines.take(4).count(), 3, "the enclave has continued after `Abort`");
    assert!(array.enclaves[0].process.wait().unwrap().success());
}

#[test]
fn an_enclave_that_resumes_with_a_queued_abort_replaces_no_member() {
    // Exceeds the longest interval between two `Join` requests, and a probe of the incumbent.
    const OBSERVATION_TIME: Duration = Duration::from_secs(2);
    let mut array = start_array(1000);
    let joiner = Enclave::start(ENCLAVE, "127.0.0.1:0".parse().unwrap());
    let incumbent = std::mem::replace(&mut array.enclaves[0], joiner);
    let joiner_pid = array.enclaves[0].process.id();
    let name = format!("ramvault-test-abort/{joiner_pid}");
    let request =
        Request::Supervise { socket_name: Some(name.clone()), domain: None, supports_join_leases: false };
    array.enclaves[0].control.call(&request, CONTROL_TIMEOUT).unwrap();
    array.assign_slot(0);
    wait_with_timeout("the joiner reaches the voters", TIMEOUT, || {
        array.enclaves[0].get_status().transport.slots[1..].iter().all(|slot| slot.is_connected)
    });
    for pid in [joiner_pid, incumbent.process.id()] {
        send_signal(pid, Signal::STOP);
        std::thread::sleep(OBSERVATION_TIME);
    }
    let expected = array.enclaves[1].get_status().member.record.slots[0];
    let mut socket = UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    socket.write_all(b"\"GetStatus\"\n\"Abort\"\n").unwrap();
    send_signal(joiner_pid, Signal::CONT);
    assert!(array.enclaves[0].process.wait().unwrap().success());
    std::thread::sleep(OBSERVATION_TIME);
    let occupancy = array.enclaves[1].get_status().member.record.slots[0];
    assert_eq!(occupancy, expected, "the aborted enclave has replaced the paused member");
}

#[test]
fn explains_a_start_without_a_control_socket() {
    let output = Command::new(ENCLAVE).stdin(Stdio::null()).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("standard input is not a Unix socket"));
}

#[test]
fn the_largest_table_is_mapped_untouched_or_refused_with_both_sizes() {
    let mut array = start_unassigned_array(76_000_000);
    let assignment = array.create_assignment(0);
    let enclave = &mut array.enclaves[0];
    match enclave.control.assign(assignment, CONTROL_TIMEOUT) {
        Ok(()) => assert_eq!(enclave.get_status().table_bytes, 76_000_000 * 432),
        Err(ControlError::Refused(RequestError::TableExceedsMemory { table_bytes, available_bytes })) => {
            assert!(table_bytes == 76_000_000 * 472 && available_bytes < table_bytes);
        }
        Err(error) => panic!("{error}"),
    }
    assert!(enclave.read_kilobytes("RssAnon:") < 16 * 1024);
}

#[test]
fn closes_control_connections_beyond_the_limit() {
    const MAX_CONNECTIONS: usize = 8;
    let mut array = Array::start_unassigned(ENCLAVE, &KEYS, Geometry::new(4, 1, 32).unwrap(), 1);
    let enclave = &mut array.enclaves[0];
    let name = format!("ramvault-test-{}", enclave.process.id());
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
    let address = SocketAddr::from_abstract_name(name).unwrap();
    let connect_client = || ControlClient::new(UnixStream::connect_addr(&address).unwrap());
    // Standard input is the first connection.
    let mut clients = Vec::from_iter((1..MAX_CONNECTIONS).map(|_| connect_client()));
    assert!(connect_client().get_boot_key(CONTROL_TIMEOUT).is_err());
    assert!(clients.iter_mut().all(|client| client.get_boot_key(CONTROL_TIMEOUT).unwrap() == enclave.key));
}

/// The tests' enclave is the worst case: it is built together with the simulator and every test feature.
#[test]
fn the_binary_has_no_simulator_test_or_affinity_code() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/check-enclave-contents");
    crate::support::assert_success(Command::new(script).arg(ENCLAVE).output().unwrap());
    let output = Command::new(script).arg(env!("CARGO_BIN_EXE_ramvault")).output().unwrap();
    crate::support::assert_refusal(output, "ramvault_harness");
}
