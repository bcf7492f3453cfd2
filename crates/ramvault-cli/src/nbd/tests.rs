//! The server on a real socket, over a store in memory.

mod client;
mod order;
mod outage;
mod store;

use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::Ordering;
use std::time::Duration;

use ramvault::{Error, Overload, SECTOR_BYTES, UnknownCause};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::MAX_CONNECTIONS;
use super::device::MAX_OPEN_SECTORS;
use super::transmission::CONNECTION_BUDGET_BYTES;
use super::wire::{ErrorCode, MAX_PAYLOAD_BYTES, command, command_flag, option, option_reply};
use crate::private_socket::bind_private_socket;
use client::{Client, TestServer};
use store::SIZE;

/// How long a test watches for something that must not happen.
const OBSERVATION_PERIOD: Duration = Duration::from_millis(200);

async fn wait_until(condition: impl Fn() -> bool) {
    let polling = async {
        while !condition() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(Duration::from_secs(60), polling).await.expect("the condition did not hold within 60 s");
}

#[tokio::test]
async fn ranges_of_any_alignment_match_a_byte_array() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut expected = vec![0; 8 * SECTOR_BYTES];
    for _ in 0..2000 {
        let alignment = [1, 512, SECTOR_BYTES][random.random_range(0..3)];
        let start = random.random_range(0..=expected.len()) / alignment * alignment;
        let length = random.random_range(0..=expected.len() - start) / alignment * alignment;
        let (offset, range) = (start as u64, &mut expected[start..start + length]);
        match [command::READ, command::WRITE, command::TRIM, command::WRITE_ZEROES][random.random_range(0..4)]
        {
            command::READ => assert_eq!(client.read(offset, length as u32).await.unwrap(), range),
            command::WRITE => {
                random.fill_bytes(range);
                client.write(offset, range).await.unwrap();
            }
            zeroing => {
                range.fill(0);
                client.call(zeroing, command_flag::FUA, offset, length as u32, &[]).await.unwrap();
            }
        }
    }
    assert_eq!(server.connect().await.read(0, expected.len() as u32).await.unwrap(), expected);
}

#[tokio::test]
async fn invalid_requests_are_refused_and_the_connection_continues() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let cases = [
        (command::READ, 0, SIZE - 1, 2, ErrorCode::Invalid),
        (command::READ, 0, u64::MAX, 2, ErrorCode::Invalid),
        (command::READ, 0, 0, MAX_PAYLOAD_BYTES + 1, ErrorCode::Invalid),
        (command::READ, 1 << 2, 0, 1, ErrorCode::Invalid),
        (command::WRITE, 0, SIZE - 1, 2, ErrorCode::NoSpace),
        (command::WRITE, 0, u64::MAX, 2, ErrorCode::NoSpace),
        (command::WRITE, 0, 0, MAX_PAYLOAD_BYTES + 1, ErrorCode::Invalid),
        (command::WRITE, command_flag::NO_HOLE, 0, 8, ErrorCode::Invalid),
        (command::TRIM, 0, 0, u32::MAX, ErrorCode::Invalid),
        (command::WRITE_ZEROES, 0, SIZE, 1, ErrorCode::NoSpace),
        (command::WRITE_ZEROES, 1 << 4, 0, 1, ErrorCode::Invalid),
        (7, 0, 0, 1, ErrorCode::Invalid),
        (u16::MAX, 0, 0, u32::MAX, ErrorCode::Invalid),
    ];
    for case @ (command, flags, offset, length, expected) in cases {
        let payload = if command == command::WRITE { vec![1; length as usize] } else { Vec::new() };
        assert_eq!(
            client.call(command, flags, offset, length, &payload).await,
            Err(expected as u32),
            "{case:?}"
        );
    }
    assert_eq!(server.store.started_count.load(Ordering::SeqCst), 0);
    client.write(SIZE - 1, &[7]).await.unwrap();
    assert_eq!(client.read(SIZE - 2, 2).await.unwrap(), [0, 7]);
}

#[tokio::test]
async fn lost_framing_closes_only_that_connection_and_writes_nothing() {
    let server = TestServer::start();
    let mut survivor = server.connect().await;

    let mut wrong_magic = server.connect().await;
    wrong_magic.stream.write_all(&[0xff; 28]).await.unwrap();
    wrong_magic.expect_closed().await;

    let mut truncated = server.connect().await;
    truncated.send_request(command::WRITE, 0, 0, 8192, &[1; 8191]).await;
    truncated.stream.shutdown().await.unwrap();
    truncated.expect_closed().await;

    assert_eq!(survivor.read(0, 8192).await.unwrap(), [0; 8192]);
}

#[tokio::test]
async fn invalid_options_are_refused_and_negotiation_continues() {
    let server = TestServer::start();
    let mut client = Client::exchange_greeting(&server.path, 3).await;
    let cases: [(u32, &[u8], u32); 9] = [
        (5, &[], option_reply::ERR_UNSUP),
        (u32::MAX, &[0; 100_000], option_reply::ERR_UNSUP),
        (option::LIST, &[0], option_reply::ERR_INVALID),
        (option::GO, &[], option_reply::ERR_INVALID),
        (option::GO, &[0xff, 0xff, 0xff, 0xff, 0, 0], option_reply::ERR_INVALID),
        (option::GO, &[0, 0, 0, 0, 0, 1], option_reply::ERR_INVALID),
        (option::GO, &[0, 0, 0, 1, b'x', 0, 0], option_reply::ERR_UNKNOWN),
        (option::INFO, &[0; 100_000], option_reply::ERR_TOO_BIG),
        (option::INFO, &[0, 0, 0, 0, 0, 1, 0, 3], option_reply::ACK),
    ];
    for (code, data, expected) in cases {
        assert_eq!(client.negotiate_option(code, data).await, expected, "option {code}");
    }
    assert_eq!(client.negotiate_option(option::ABORT, &[]).await, option_reply::ACK);
    client.expect_closed().await;
}

#[tokio::test]
async fn handshake_violations_close_the_connection() {
    let server = TestServer::start();
    Client::exchange_greeting(&server.path, 1 << 2).await.expect_closed().await;

    let mut wrong_magic = Client::exchange_greeting(&server.path, 3).await;
    wrong_magic.stream.write_all(&[0; 8]).await.unwrap();
    wrong_magic.expect_closed().await;

    let mut wrong_name = Client::exchange_greeting(&server.path, 3).await;
    wrong_name.send_option(option::EXPORT_NAME, b"other").await;
    wrong_name.expect_closed().await;
}

#[tokio::test]
async fn export_name_is_padded_unless_the_client_declines() {
    let server = TestServer::start();
    for (client_flags, padding_bytes) in [(1, 124), (3, 0)] {
        let mut client = Client::exchange_greeting(&server.path, client_flags).await;
        client.send_option(option::EXPORT_NAME, &[]).await;
        assert_eq!(client.receive_bytes(10 + padding_bytes).await[..8], SIZE.to_be_bytes());
        client.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    }
}

#[tokio::test]
async fn a_refusal_of_one_sector_fails_the_request_without_data() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    for command in [command::READ, command::WRITE, command::TRIM, command::WRITE_ZEROES] {
        server.store.refuse_next([Error::Closed]);
        let payload = if command == command::WRITE { vec![1; 16384] } else { Vec::new() };
        assert_eq!(client.call(command, 0, 0, 16384, &payload).await, Err(ErrorCode::Io as u32));
    }
    client.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
}

#[tokio::test]
async fn an_overloaded_volume_is_retried() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    server.store.refuse_next(vec![Error::Overloaded { cause: Overload::OpenOperations { limit: 1 } }; 2]);
    client.write(1, &[7]).await.unwrap();
    assert_eq!(server.store.started_count.load(Ordering::SeqCst), 3);
    assert_eq!(client.read(0, 3).await.unwrap(), [0, 7, 0]);
}

#[tokio::test]
async fn a_fenced_server_answers_with_an_error_and_exits() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    server.store.refuse_next([Error::OutcomeUnknown { cause: UnknownCause::Fenced { epoch: 9 } }]);
    assert_eq!(client.write(0, &[1]).await, Err(ErrorCode::Io as u32));
    client.expect_closed().await;
    let error = server.task.await.unwrap().unwrap_err();
    assert!(error.downcast_ref().is_some_and(Error::is_fenced));
}

#[tokio::test]
async fn replies_wait_for_the_commit_and_open_requests_survive_a_disconnect_or_a_stop() {
    let server = TestServer::start();
    let (mut leaving, mut staying) = (server.connect().await, server.connect().await);
    let stall = server.store.pause_operations().await;
    for client in [&mut leaving, &mut staying] {
        client.send_request(command::WRITE, 0, 0, 1, &[1]).await;
        // The later flush is answered first, since the write is not committed.
        client.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    }
    leaving.send_request(command::DISCONNECT, 0, 0, 0, &[]).await;
    server.stop.send(()).unwrap();
    sleep(OBSERVATION_PERIOD).await;
    drop(stall);
    for mut client in [leaving, staying] {
        assert_eq!(client.receive_reply().await, (0, 1));
        client.expect_closed().await;
    }
    server.task.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_stalled_volume_stops_the_server_from_reading() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let stall = server.store.pause_operations().await;
    let payload = vec![1; 1 << 20];
    let request_count = CONNECTION_BUDGET_BYTES >> 20;
    for index in 0..request_count {
        client.send_request(command::WRITE, 0, u64::from(index) << 20, 1 << 20, &payload).await;
    }
    // Another connection still gets its requests in, but they queue for the volume.
    let mut other = server.connect().await;
    other.send_request(command::TRIM, 0, 0, SIZE as u32, &[]).await;
    other.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    wait_until(|| server.store.started_count.load(Ordering::SeqCst) >= MAX_OPEN_SECTORS).await;

    client.send_request(command::FLUSH, 0, 0, 0, &[]).await;
    assert!(timeout(OBSERVATION_PERIOD, client.receive_reply()).await.is_err());
    assert_eq!(server.store.started_count.load(Ordering::SeqCst), MAX_OPEN_SECTORS);
    drop(stall);
    for _ in 0..=request_count {
        assert_eq!(client.receive_reply().await.0, 0);
    }
}

#[tokio::test]
async fn long_trims_use_up_the_budget_of_their_connection() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let stall = server.store.pause_operations().await;
    let request_count = CONNECTION_BUDGET_BYTES >> 20;
    for index in 0..request_count {
        client.send_request(command::TRIM, 0, u64::from(index) << 20, 1 << 20, &[]).await;
    }
    client.send_request(command::FLUSH, 0, 0, 0, &[]).await;
    assert!(timeout(OBSERVATION_PERIOD, client.receive_reply()).await.is_err());
    drop(stall);
    for _ in 0..=request_count {
        assert_eq!(client.receive_reply().await.0, 0);
    }
}

#[tokio::test]
async fn a_stopping_server_has_removed_its_socket_before_a_successor_can_replace_it() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let _stall = server.store.pause_operations().await;
    client.send_request(command::WRITE, 0, 0, 1, &[1]).await;
    client.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    server.stop.send(()).unwrap();
    wait_until(|| std::os::unix::net::UnixStream::connect(&server.path).is_err()).await;
    assert!(!server.path.exists(), "the server will remove this path later, when a successor may own it");
}

#[tokio::test]
async fn a_client_that_takes_no_replies_blocks_only_itself() {
    let server = TestServer::start();
    let mut stalled = server.connect().await;
    for _ in 0..4 {
        stalled.send_request(command::READ, 0, 0, MAX_PAYLOAD_BYTES, &[]).await;
    }
    let sectors_per_read = MAX_PAYLOAD_BYTES as usize / SECTOR_BYTES;
    wait_until(|| server.store.started_count.load(Ordering::SeqCst) >= sectors_per_read).await;
    sleep(OBSERVATION_PERIOD).await;
    assert_eq!(server.store.started_count.load(Ordering::SeqCst), sectors_per_read);
    server.connect().await.write(0, &vec![1; MAX_PAYLOAD_BYTES as usize]).await.unwrap();
}

#[tokio::test]
async fn connections_beyond_the_limit_are_closed() {
    let server = TestServer::start();
    let mut clients = Vec::new();
    for _ in 0..MAX_CONNECTIONS {
        clients.push(server.connect().await);
    }
    Client::open(&server.path).await.expect_closed().await;
    let mut leaving = clients.pop().unwrap();
    leaving.send_request(command::DISCONNECT, 0, 0, 0, &[]).await;
    leaving.expect_closed().await;
    server.connect().await.write(0, &[1]).await.unwrap();
}

#[test]
fn the_socket_is_private_and_replaces_only_a_stale_socket() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("socket");
    drop(std::os::unix::net::UnixListener::bind(&path).unwrap());
    let (_listener, socket_file) = bind_private_socket(&path).unwrap();
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(bind_private_socket(&path).is_err());
    drop(socket_file);
    assert!(!path.exists());

    std::fs::write(&path, "data").unwrap();
    assert!(bind_private_socket(&path).is_err());
    assert_eq!(std::fs::read(&path).unwrap(), b"data");
    assert!(bind_private_socket(&directory.path().join("x".repeat(200))).is_err());
    assert!(bind_private_socket("".as_ref()).is_err());
}
