//! Both ends of a control connection, with keys from `keygen`.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ramvault_channel::ControlKey;
use tempfile::TempDir;

use super::authentication::{HostConnection, MAX_HELLO_BYTES};
use super::key_chain::MAX_KEY_SET_COUNT;
use super::ticket::Ticket;
use super::*;
use crate::{ClusterDirectory, Deployment, KeyKind, LOCAL_HOST_NAME};

const TIMEOUT: Duration = Duration::from_secs(30);

type Server = JoinHandle<Result<(Caller, Envelope, Vec<u8>), ChannelError>>;

struct Fixture {
    operator: Arc<Keyring>,
    host: Arc<Keyring>,
    root: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(root.path());
        KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
        let operator = Keyring::load_for_operator(&directory).unwrap();
        let host = load_host(&copy_keys(&root, "host", &["platform.key", "control.pub"]));
        Self { operator, host, root }
    }

    /// Serves one request. The third result is the message that follows `InstallBuild`.
    fn start_server(&self) -> (SocketAddr, Server) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, keyring) = (listener.local_addr().unwrap(), self.host.clone());
        let serve = move || {
            let (mut channel, caller, envelope) =
                accept_request(listener.accept()?.0.into(), LOCAL_HOST_NAME, &keyring, &|| true)?;
            let has_payload = matches!(envelope.request, Request::InstallBuild);
            let payload = if has_payload { channel.receive_bytes()? } else { Vec::new() };
            channel.send_json(&Ok::<(), String>(()))?;
            Ok((caller, envelope, payload))
        };
        (address, thread::spawn(serve))
    }

    /// Returns the successor of the host's keys that `signer` makes, with its secret.
    fn create_key_set(&self, signer: &ControlKey) -> (KeySet, ControlKey) {
        let (current, key) = (self.host.get_current_keys(), ControlKey::generate());
        let key_set = KeySet {
            generation: current.generation + 1,
            control_key: PublicKey::from_secret(&key),
            ..current
        };
        (key_set.sign_with(signer), key)
    }

    fn get_control_key(&self) -> ControlKey {
        self.operator.select_key(Access::Change).unwrap()
    }
}

fn copy_keys(root: &TempDir, name: &str, files: &[&str]) -> ClusterDirectory {
    let keys_path = root.path().join(name).join("keys");
    std::fs::create_dir_all(&keys_path).unwrap();
    for file in files {
        std::fs::copy(root.path().join("keys").join(file), keys_path.join(file)).unwrap();
    }
    ClusterDirectory::new(root.path().join(name))
}

fn load_host(directory: &ClusterDirectory) -> Arc<Keyring> {
    Keyring::load_for_host(directory, LOCAL_HOST_NAME).unwrap()
}

fn create_client(address: SocketAddr, keyring: &Arc<Keyring>) -> HostClient {
    let host = Deployment::new_local(address, address).hosts.remove(0);
    HostClient { host, keyring: keyring.clone(), volume_id: None }
}

#[test]
fn a_message_of_many_frames_arrives_intact_and_names_its_sender() {
    let fixture = Fixture::new();
    let (address, server) = fixture.start_server();
    let message: Vec<u8> = (0..200_000u32).map(|index| (index % 251) as u8).collect();
    create_client(address, &fixture.operator).upload_build(io::Cursor::new(&message)).unwrap();
    let (caller, _, payload) = server.join().unwrap().unwrap();
    assert_eq!(payload, message);
    assert_eq!(caller.requester, get_requester());
    assert_eq!(caller.key, fixture.host.get_current_keys().control_key);
}

#[test]
fn an_interrupted_upload_leaves_no_file() {
    let root = tempfile::tempdir().unwrap();
    let (directory, listener) =
        (ClusterDirectory::new(root.path()), TcpListener::bind("127.0.0.1:0").unwrap());
    thread::scope(|scope| {
        scope.spawn(|| {
            // Reading a directory fails.
            let source = std::io::Read::chain(&[7; 200_000][..], std::fs::File::open(root.path()).unwrap());
            ControlChannel::connect(listener.local_addr().unwrap(), None, 0, TIMEOUT)
                .unwrap()
                .send_stream(source)
                .unwrap_err();
        });
        let mut channel = ControlChannel::accept(listener.accept().unwrap().0, TIMEOUT, drop).unwrap().0;
        channel.receive_stream(|source| assert!(directory.stage_executable(source).is_err())).unwrap_err();
    });
    assert_eq!(directory.get_builds_path().read_dir().unwrap().count(), 0);
}

#[test]
fn a_wrong_key_fails_on_both_sides() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    // The other cluster's operator does not accept the host.
    let (address, server) = fixture.start_server();
    let error = create_client(address, &other.operator).send_request::<()>(Request::EraseVolume).unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(ChannelError::Handshake)), "{error:#}");
    assert!(server.join().unwrap().is_err());

    // With the right platform key it does, and the host refuses it.
    std::fs::copy(fixture.root.path().join("keys/platform.pub"), other.root.path().join("keys/platform.pub"))
        .unwrap();
    let keyring = Keyring::load_for_operator(&ClusterDirectory::new(other.root.path())).unwrap();
    let (address, server) = fixture.start_server();
    create_client(address, &keyring).send_request::<()>(Request::EraseVolume).unwrap_err();
    assert!(matches!(server.join().unwrap(), Err(ChannelError::Unauthorized { .. })));
}

#[test]
fn the_status_key_and_a_hosts_keys_read_but_change_nothing() {
    let fixture = Fixture::new();
    let monitor = Keyring::load_for_operator(&copy_keys(&fixture.root, "monitor", &["status.key"])).unwrap();
    for keyring in [&monitor, &fixture.host] {
        let (address, server) = fixture.start_server();
        create_client(address, keyring)
            .send_request::<()>(Request::GetLayout { known_generation: 0, is_header_only: false })
            .unwrap();
        server.join().unwrap().unwrap();

        // This skips the caller's own check of its key.
        let (address, server) = fixture.start_server();
        let connection = HostConnection::connect(address, LOCAL_HOST_NAME, keyring, false, TIMEOUT).unwrap();
        let envelope = Envelope {
            host_name: LOCAL_HOST_NAME.into(),
            volume_id: None,
            supports_volumes: true,
            supports_retired_hosts: true,
            request: Request::EraseVolume,
        };
        let envelope = super::authentication::EncodedEnvelope::new(&envelope).unwrap();
        let _channel = connection.send_envelope(&envelope, keyring, Access::Read, TIMEOUT).unwrap();
        let result = server.join().unwrap();
        assert!(matches!(result, Err(ChannelError::Unauthorized { reason: "the key is read-only", .. })));
    }
}

#[test]
fn a_recorded_connection_cannot_be_replayed() {
    let fixture = Fixture::new();
    let (server_address, server) = fixture.start_server();
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let relay_address = relay.local_addr().unwrap();
    let recorder = thread::spawn(move || {
        let (client, server) = (relay.accept().unwrap().0, TcpStream::connect(server_address).unwrap());
        let (mut recording, mut buffer) = (Vec::new(), [0; 1024]);
        thread::scope(|scope| {
            scope.spawn(|| io::copy(&mut &server, &mut &client));
            while let Ok(length @ 1..) = (&client).read(&mut buffer) {
                recording.extend_from_slice(&buffer[..length]);
                (&server).write_all(&buffer[..length]).unwrap();
            }
        });
        recording
    });
    create_client(relay_address, &fixture.operator).send_request::<()>(Request::EraseVolume).unwrap();
    server.join().unwrap().unwrap();

    let (server_address, server) = fixture.start_server();
    let mut stream = TcpStream::connect(server_address).unwrap();
    stream.write_all(&recorder.join().unwrap()).unwrap();
    stream.shutdown(Shutdown::Write).ok();
    assert!(matches!(server.join().unwrap(), Err(ChannelError::Handshake)));
}

#[test]
fn an_operators_envelope_may_outlast_the_handshake_timeout() {
    let fixture = Fixture::new();
    let (server_address, server) = fixture.start_server();
    let link = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = create_client(link.local_addr().unwrap(), &fixture.operator);
    let command = thread::spawn(move || client.send_request::<()>(Request::EraseVolume));
    let (inbound, outbound) = (link.accept().unwrap().0, TcpStream::connect(server_address).unwrap());
    thread::scope(|scope| {
        scope.spawn(|| (io::copy(&mut &outbound, &mut &inbound), inbound.shutdown(Shutdown::Write)));
        // Two handshake messages, and the two chunks of the caller's hello.
        for _ in 0..4 {
            let mut length = [0; 2];
            (&inbound).read_exact(&mut length).unwrap();
            let body = (&inbound).take(u16::from_be_bytes(length).into());
            io::copy(&mut length.chain(body), &mut &outbound).unwrap();
        }
        thread::sleep(HANDSHAKE_TIMEOUT + Duration::from_millis(500));
        io::copy(&mut &inbound, &mut &outbound).ok();
    });
    server.join().unwrap().map(drop).unwrap();
    command.join().unwrap().unwrap();
}

#[test]
fn a_request_that_completes_after_the_rotation_of_its_key_is_refused() {
    let fixture = Fixture::new();
    let (key, listener) = (fixture.get_control_key(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    // It runs between the authentication and the end of the envelope.
    let rotate_key = || {
        fixture.host.append_key_sets(&[fixture.create_key_set(&key).0]);
        true
    };
    let send_request = || create_client(address, &fixture.operator).send_request::<()>(Request::EraseVolume);
    let result = thread::scope(|scope| {
        scope.spawn(send_request);
        accept_request(listener.accept().unwrap().0.into(), LOCAL_HOST_NAME, &fixture.host, &rotate_key)
            .map(drop)
    });
    assert!(matches!(result, Err(ChannelError::Unauthorized { .. })), "{result:?}");
}

#[test]
fn a_host_cannot_forward_a_signed_request() {
    let fixture = Fixture::new();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = create_client(listener.local_addr().unwrap(), &fixture.operator);
    let operator = thread::spawn(move || client.send_request::<()>(Request::EraseVolume));
    let (mut inbound, _) = ControlChannel::accept(listener.accept().unwrap().0, TIMEOUT, drop).unwrap();
    super::authentication::send_host_hello(&mut inbound, LOCAL_HOST_NAME, &fixture.host, 0).unwrap();

    let (address, server) = fixture.start_server();
    let mut outbound = ControlChannel::connect(address, None, 0, TIMEOUT).unwrap();
    outbound.send_bytes(&inbound.receive_bytes().unwrap()).unwrap();
    outbound.send_bytes(&inbound.receive_bytes().unwrap()).ok();
    let result = server.join().unwrap();
    assert!(matches!(
        result,
        Err(ChannelError::Unauthorized { reason: "the signature is not for this connection", .. })
    ));
    drop(inbound);
    operator.join().unwrap().unwrap_err();
}

#[test]
fn an_unauthenticated_message_is_bounded_and_fits_the_longest_key_chain() {
    let fixture = Fixture::new();
    let (address, server) = fixture.start_server();
    let mut channel = ControlChannel::connect(address, None, 0, TIMEOUT).unwrap();
    channel.send_bytes(&vec![b' '; MAX_HELLO_BYTES + 1]).ok();
    assert!(matches!(server.join().unwrap(), Err(ChannelError::TooLarge { max_bytes: MAX_HELLO_BYTES })));

    let (mut chain, mut key) = (fixture.host.get_chain(), fixture.get_control_key());
    for generation in 1..=MAX_KEY_SET_COUNT as u64 + 1 {
        let next_key = ControlKey::generate();
        let key_set = KeySet {
            generation,
            control_key: PublicKey::from_secret(&next_key),
            endorsed_digests: vec![Digest([0; 32]); MAX_ENDORSED_DIGEST_COUNT],
            author: "x".repeat(128),
            ..chain.get_current().clone()
        };
        assert!(chain.append_successors(&[key_set.sign_with(&std::mem::replace(&mut key, next_key))]));
    }
    assert_eq!(chain.key_sets().len(), MAX_KEY_SET_COUNT);
    assert!(serde_json::to_vec(&chain).unwrap().len() + 1024 < MAX_HELLO_BYTES);
}

#[test]
fn a_ticket_needs_a_current_key_and_names_its_host_and_time() {
    let fixture = Fixture::new();
    let verify = |ticket: &Ticket| ticket.verify_timestamp(LOCAL_HOST_NAME, &fixture.host);
    let key = fixture.get_control_key();
    let ticket = Ticket::create(&key, LOCAL_HOST_NAME);
    assert!(verify(&ticket).is_some());
    assert!(
        verify(&Ticket::create(&fixture.host.select_key(Access::Read).unwrap(), LOCAL_HOST_NAME)).is_some()
    );
    let mut later_ticket = Ticket(ticket.0);
    later_ticket.0[0] ^= 0x80;
    for invalid in [
        later_ticket,
        Ticket::create(&key, "other"),
        Ticket::create(&ControlKey::generate(), LOCAL_HOST_NAME),
    ] {
        assert_eq!(verify(&invalid), None);
    }
    fixture.host.append_key_sets(&[fixture.create_key_set(&key).0]);
    assert_eq!(verify(&ticket), None);
}

#[test]
fn a_request_whose_response_is_lost_is_not_repeated() {
    let (fixture, listener) = (Fixture::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let client = create_client(listener.local_addr().unwrap(), &fixture.operator);
    let command = thread::spawn(move || client.send_request::<()>(Request::EraseVolume));
    accept_request(listener.accept().unwrap().0.into(), LOCAL_HOST_NAME, &fixture.host, &|| true).unwrap();
    command.join().unwrap().unwrap_err();
    listener.set_nonblocking(true).unwrap();
    assert_eq!(listener.accept().unwrap_err().kind(), io::ErrorKind::WouldBlock);
}

#[test]
fn a_silent_host_times_out() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let result = ControlChannel::connect(listener.local_addr().unwrap(), None, 0, Duration::from_millis(50));
    assert!(matches!(result, Err(ChannelError::Timeout)));
}

#[test]
fn silent_closed_and_foreign_addresses_do_not_hide_the_host() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let closed = crate::PortReservation::reserve_address("127.0.0.1:0".parse().unwrap()).unwrap();
    let ((foreign_address, _foreign_server), (address, _server)) =
        (other.start_server(), fixture.start_server());
    let client = create_client(address, &fixture.operator);
    client
        .connect_to_any(vec![silent.local_addr().unwrap(), closed.address(), foreign_address, address], false)
        .unwrap();
    let error = client.connect_to_any(vec![closed.address(); 2], false).err().unwrap();
    assert!(error.to_string().contains(&closed.address().to_string()), "{error}");
}

#[test]
fn a_retired_key_can_neither_fork_the_chain_nor_sign_a_value() {
    let fixture = Fixture::new();
    let old_key = fixture.get_control_key();
    let [endorsed, other] =
        ["endorsed", "other"].map(|text| (text.to_owned(), fixture.operator.sign_value(&text).unwrap()));
    let verify = |value: &String, signature| fixture.host.get_chain().verify_value(value, signature);
    verify(&other.0, Some(&other.1)).unwrap();
    verify(&other.0, Some(&endorsed.1)).unwrap_err();
    verify(&other.0, None).unwrap_err();

    let ((key_set, _), (fork, fork_key)) =
        (fixture.create_key_set(&old_key), fixture.create_key_set(&old_key));
    let key_set =
        KeySet { endorsed_digests: vec![Digest::compute(b"\"endorsed\"")], ..key_set }.sign_with(&old_key);
    fixture.host.append_key_sets(std::slice::from_ref(&key_set));
    for signer in [&old_key, &fork_key] {
        fixture.host.append_key_sets(&[fork.clone(), fixture.create_key_set(signer).0]);
    }
    assert_eq!(fixture.host.get_current_keys(), key_set);
    verify(&endorsed.0, Some(&endorsed.1)).unwrap();
    verify(&other.0, Some(&endorsed.1)).unwrap_err();
    verify(&other.0, Some(&other.1)).unwrap_err();
}

#[test]
fn a_host_commits_only_its_highest_claim_and_remembers_it() {
    let fixture = Fixture::new();
    let [first, second] = [(); 2].map(|()| fixture.create_key_set(&fixture.get_control_key()).0);
    fixture.host.commit_rotation(&first).unwrap_err();
    assert!(!fixture.host.claim_rotation(&first, 1).unwrap().is_contested);
    assert!(!fixture.host.claim_rotation(&first, 2).unwrap().is_contested);
    assert!(fixture.host.claim_rotation(&second, 3).unwrap().is_contested);

    let directory = ClusterDirectory::new(fixture.root.path().join("host"));
    let restarted = load_host(&directory);
    restarted.claim_rotation(&first, 2).unwrap_err();
    restarted.commit_rotation(&first).unwrap_err();
    assert!(restarted.claim_rotation(&second, 4).unwrap().is_contested);
    restarted.commit_rotation(&second).unwrap();
    restarted.claim_rotation(&first, 5).unwrap_err();
    assert_eq!(load_host(&directory).get_current_keys(), second, "control.pub is older than the rotation");
}

#[test]
fn a_new_public_key_file_replaces_a_lost_key() {
    let (fixture, other) = (Fixture::new(), Fixture::new());
    fixture.host.append_key_sets(&[fixture.create_key_set(&fixture.get_control_key()).0]);
    let directory = ClusterDirectory::new(fixture.root.path().join("host"));
    std::fs::copy(
        other.root.path().join("keys/control.pub"),
        directory.get_public_key_path(KeyKind::Control),
    )
    .unwrap();
    assert_eq!(load_host(&directory).get_chain(), other.operator.get_chain());
}

/// Lists the key of `fixture.host` for `name` in `keyring`.
fn list_host_key(fixture: &Fixture, keyring: &Keyring, name: &str) {
    let (address, _server) = fixture.start_server();
    create_client(address, &fixture.operator).send_request::<()>(Request::GetRecentStatus).unwrap();
    keyring.set_host_keys(
        &[(name.to_owned(), fixture.operator.get_proved_key(LOCAL_HOST_NAME).unwrap())].into(),
    );
}

#[test]
fn a_host_cannot_answer_in_the_name_of_another() {
    let mut fixture = Fixture::new();
    list_host_key(&fixture, &fixture.operator, LOCAL_HOST_NAME);
    let directory = copy_keys(&fixture.root, "other", &["platform.key", "control.pub"]);
    let send_request = |fixture: &Fixture| {
        create_client(fixture.start_server().0, &fixture.operator)
            .send_request::<()>(Request::GetRecentStatus)
    };
    send_request(&fixture).unwrap();
    fixture.host = Keyring::load_for_host(&directory, "other").unwrap();
    assert!(format!("{:#}", send_request(&fixture).unwrap_err()).contains("has the host key"));
    std::fs::write(directory.get_host_key_path("other"), "").unwrap();
    fixture.host = Keyring::load_for_host(&directory, "other").unwrap();
    assert!(format!("{:#}", send_request(&fixture).unwrap_err()).contains("has no host key"));
}

#[test]
fn a_host_cannot_report_in_the_name_of_another() {
    let fixture = Fixture::new();
    list_host_key(&fixture, &fixture.host, "listed");
    let other =
        Keyring::load_for_host(&copy_keys(&fixture.root, "other", &["platform.key", "control.pub"]), "other")
            .unwrap();
    let open_session =
        |keyring, name| create_client(fixture.start_server().0, keyring).open_session(name).map(drop);
    open_session(&fixture.host, "listed").unwrap();
    open_session(&other, "other").unwrap();
    assert!(format!("{:#}", open_session(&other, "listed").unwrap_err()).contains("lists another key"));
}

#[test]
fn a_request_has_the_name_of_its_variant() {
    let layout = Arc::new(crate::layout::create_volume_generations()[0].clone());
    assert_eq!(Request::ApplyLayout { layout, creation_id: None }.get_name(), "ApplyLayout");
    assert_eq!(Request::EraseVolume.get_name(), "EraseVolume");
    assert_eq!(Request::Change(super::ChangeRequest::GetInstanceId).get_name(), "GetInstanceId");
}

#[test]
fn a_connection_probes_for_a_reboot_and_outlasts_a_partition_of_the_request_timeout() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = channel::connect_with_keepalive(listener.local_addr().unwrap(), TIMEOUT).unwrap();
    let socket = socket2::SockRef::from(&stream);
    let (idle_time, interval) =
        (socket.tcp_keepalive_time().unwrap(), socket.tcp_keepalive_interval().unwrap());
    assert!(socket.keepalive().unwrap() && idle_time.max(interval) < REQUEST_TIMEOUT / 10);
    assert!(idle_time + interval * socket.tcp_keepalive_retries().unwrap() >= REQUEST_TIMEOUT);
}
