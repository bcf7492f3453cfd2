//! A daemon beside another user of its machine, who can take any abstract socket name, port, or name of a shared file.

use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixListener, UnixStream};
use std::path::Path;

use rustix::fs::{CWD, Mode, mkfifoat};
use rustix::process::{Uid, geteuid};

use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::privileges::{run_expected_failure_in_namespaces, run_in_namespaces, skip_test};
use crate::support::{assert_success, create_command, wait_until};

const OTHER_UID: u32 = 65534;
const DOMAINS: [&str; 5] = ["a", "b", "c", "d", "e"];
const VOLUME: [&str; 2] = ["--arrays=1", "--sectors=64"];

fn run_as_other_user<T: Send>(task: impl FnOnce() -> T + Send) -> T {
    let run_task = || {
        rustix::thread::set_thread_uid(Uid::from_raw(OTHER_UID)).unwrap();
        task()
    };
    std::thread::scope(|scope| scope.spawn(run_task).join().unwrap())
}

fn create_socket_address(host: &TestHost, suffix: &str) -> SocketAddr {
    let path = host.directory().get_drain_path(&host.name).unwrap();
    let hash = path.file_name().unwrap().to_str().unwrap().split('-').nth(1).unwrap();
    SocketAddr::from_abstract_name(format!("ramvault/{hash}/{suffix}")).unwrap()
}

/// Returns the standard error of a daemon that fails to start.
fn run_daemon(host: &TestHost) -> String {
    let output =
        create_command("host", host.directory().path()).args(["--name", &host.name]).output().unwrap();
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[test]
fn a_daemon_starts_although_another_user_has_the_name_of_its_lock() {
    if !geteuid().is_root() {
        return skip_test("binding as another user needs root");
    }
    let mut deployment = TestDeployment::start(&DOMAINS, "");
    let host = &mut deployment.hosts[0];
    let address = create_socket_address(host, "host");
    assert!(UnixDatagram::bind_addr(&address).is_err(), "the daemon's lock has another name");
    host.kill_daemon();
    let mut socket = None;
    wait_until("the name is free", || {
        socket = run_as_other_user(|| UnixDatagram::bind_addr(&address).ok());
        socket.is_some()
    });
    assert!(!host.directory().is_host_running(&host.name).unwrap(), "another user's socket counts as a host");
    host.start();
    assert!(run_daemon(host).contains("is already running"), "a second daemon was not refused by the lock");
}

#[test]
fn a_host_takes_a_layout_although_another_user_listens_at_the_name_of_an_enclave() {
    if !geteuid().is_root() {
        return skip_test("binding as another user needs root");
    }
    let deployment = TestDeployment::start(&DOMAINS, "");
    let address = create_socket_address(&deployment.hosts[0], "-/-/1/9000/0/0");
    let listener = run_as_other_user(|| UnixListener::bind_addr(&address).unwrap());
    // One connection fills this backlog.
    rustix::net::listen(&listener, 0).unwrap();
    let _stream = UnixStream::connect_addr(&address).unwrap();
    assert_success(deployment.run_create(&VOLUME));
}

/// Saves a reservation of `bytes` in another user's name.
fn forge_reservation(state_path: &Path, bytes: u64) {
    let content = serde_json::json!({
        "format_version": 1, "volume": "forged", "bytes": bytes, "state_path": state_path, "ip": "127.0.0.1",
    });
    let directory = std::env::var_os("RAMVAULT_RESERVATION_DIR").unwrap();
    let path = Path::new(&directory).join("ramvault-reservation-forged.json");
    run_as_other_user(|| std::fs::write(path, content.to_string()).unwrap());
}

#[test]
fn a_daemon_does_not_open_the_fifo_that_another_users_reservation_names() {
    if !geteuid().is_root() {
        return skip_test("writing as another user needs root");
    }
    run_in_namespaces(|| {
        let fifo_path = Path::new("/run/state.json");
        mkfifoat(CWD, fifo_path, Mode::RUSR).unwrap();
        forge_reservation(fifo_path, 1);
        assert_success(TestDeployment::start(&DOMAINS, "").run_create(&VOLUME));
    });
}

/// Open: `journal/bugs/local-user-stopped-a-daemon.md`.
#[test]
#[should_panic(expected = "a forged reservation has taken the memory")]
fn a_forged_reservation_takes_no_memory() {
    run_expected_failure_in_namespaces("a forged reservation has taken the memory", || {
        forge_reservation(Path::new("/run"), u64::MAX);
        let output = TestDeployment::start(&DOMAINS, "").run_create(&VOLUME);
        let is_refused = String::from_utf8_lossy(&output.stderr).contains("ramvault-reservation-forged.json");
        assert!(!is_refused, "a forged reservation has taken the memory");
    });
}

/// Open: `journal/bugs/local-user-stopped-a-daemon.md`.
#[test]
#[should_panic(expected = "the daemon cannot start")]
fn a_daemon_starts_although_another_user_has_its_port() {
    let mut deployment = TestDeployment::start(&DOMAINS, "");
    let host = &mut deployment.hosts[0];
    host.kill_daemon();
    let _listener = run_as_other_user(|| TcpListener::bind(host.address.address()).unwrap());
    let output = run_daemon(host);
    assert!(!output.contains("cannot listen"), "the daemon cannot start");
}
