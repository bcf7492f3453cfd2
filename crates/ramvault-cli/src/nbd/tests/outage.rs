//! Requests during an outage, and when the server stops.

use std::sync::atomic::Ordering;
use std::time::Duration;

use ramvault::{ArrayName, Error, MemberStates, UnavailableCause, UnknownCause};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::client::TestServer;
use super::store::SIZE;
use super::{OBSERVATION_PERIOD, wait_until};
use crate::nbd::device::{MAX_OPEN_SECTORS, MAX_REQUEST_SECTORS};
use crate::nbd::transmission::SHUTDOWN_GRACE_PERIOD;
use crate::nbd::wire::{ErrorCode, MAX_PAYLOAD_BYTES, command};

/// Far below the outage timeout of a test that uses it.
const REPLY_TIMEOUT: Duration = Duration::from_secs(20);

fn create_cause() -> UnavailableCause {
    let (timeout, members) = (Duration::from_secs(5), MemberStates::default());
    UnavailableCause::Timeout { array: ArrayName::Cache, timeout, members }
}

fn create_unavailable() -> Error {
    Error::Unavailable { cause: create_cause(), connection_failures: Default::default() }
}

fn create_unknown_outcome() -> Error {
    Error::OutcomeUnknown { cause: UnknownCause::Timeout(create_cause()) }
}

async fn wait_for_attempts(server: &TestServer, attempt_count: usize) {
    wait_until(|| server.store.started_count.load(Ordering::SeqCst) >= attempt_count).await;
}

#[tokio::test]
async fn every_command_outlasts_an_outage() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let refuse_twice = || server.store.refuse_next([create_unknown_outcome(), create_unavailable()]);
    refuse_twice();
    client.write(0, &[7; 8192]).await.unwrap();
    refuse_twice();
    client.call(command::TRIM, 0, 0, 4096, &[]).await.unwrap();
    refuse_twice();
    client.call(command::WRITE_ZEROES, 0, 4097, 1, &[]).await.unwrap();
    refuse_twice();
    assert_eq!(client.read(4095, 4).await.unwrap(), [0, 7, 0, 7]);
}

#[tokio::test]
async fn a_request_fails_after_the_timeout() {
    let server = TestServer::start_with(Duration::from_millis(50));
    let mut client = server.connect().await;
    server.store.set_outage(Some(create_unavailable()));
    assert_eq!(client.read(0, 1).await, Err(ErrorCode::Io as u32));
    server.store.set_outage(None);
    assert_eq!(client.read(0, 1).await.unwrap(), [0]);
}

#[tokio::test]
async fn requests_that_have_expired_behind_a_failed_one_make_no_attempt() {
    assert_expired_requests_make_no_attempt(Duration::from_millis(50), Duration::from_millis(100)).await;
}

#[tokio::test]
async fn queued_requests_expire_with_a_timeout_of_zero() {
    assert_expired_requests_make_no_attempt(Duration::ZERO, Duration::from_millis(1100)).await;
}

async fn assert_expired_requests_make_no_attempt(outage_timeout: Duration, stall_duration: Duration) {
    let server = TestServer::start_with(outage_timeout);
    let mut client = server.connect().await;
    server.store.set_outage(Some(create_unknown_outcome()));
    let stall = server.store.pause_operations().await;
    for _ in 0..8 {
        client.send_request(command::WRITE, 0, 0, 1, &[1]).await;
    }
    // Its reply shows that the writes have arrived.
    client.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    sleep(stall_duration).await;
    drop(stall);
    for _ in 0..8 {
        assert_eq!(client.receive_reply().await.0, ErrorCode::Io as u32);
    }
    assert_eq!(server.store.started_count.load(Ordering::SeqCst), 1);
}

#[tokio::test]
async fn a_permanent_error_is_not_retried() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let writer_failure = Error::OutcomeUnknown { cause: UnknownCause::WriterFailed };
    for error in [Error::Lost { cause: create_cause() }, Error::Closed, writer_failure] {
        server.store.refuse_next([error]);
        assert_eq!(client.write(0, &[1]).await, Err(ErrorCode::Io as u32));
    }
    assert_eq!(server.store.started_count.load(Ordering::SeqCst), 3);
}

/// A volume still runs a write whose future was dropped, and a read can pass one that is not sent yet.
#[tokio::test]
async fn a_failed_write_is_answered_only_when_none_of_its_sectors_is_open() {
    let length = 4 * ramvault::SECTOR_BYTES;
    for (command, payload) in [(command::WRITE, vec![1; length]), (command::TRIM, Vec::new())] {
        let server = TestServer::start();
        let mut client = server.connect().await;
        server.store.refuse_next([Error::Lost { cause: create_cause() }]);
        let stall = server.store.pause_operations().await;
        client.send_request(command, 0, 0, length as u32, &payload).await;
        wait_for_attempts(&server, 4).await;
        drop(stall);
        assert_eq!(client.receive_reply().await.0, ErrorCode::Io as u32);
        assert_eq!(server.store.finished_count.load(Ordering::SeqCst), 4, "an open write was abandoned");
    }
}

#[tokio::test]
async fn a_permanent_error_ends_the_retries_of_the_other_sectors_of_its_request() {
    let length = 2 * ramvault::SECTOR_BYTES;
    for command in [command::WRITE, command::TRIM, command::WRITE_ZEROES, command::READ] {
        let server = TestServer::start_with(Duration::from_secs(3600));
        let mut client = server.connect().await;
        server.store.set_outage(Some(create_unavailable()));
        server.store.refuse_next([create_unavailable(), Error::Lost { cause: create_cause() }]);
        let payload = vec![1; if command == command::WRITE { length } else { 0 }];
        client.send_request(command, 0, 0, length as u32, &payload).await;
        let reply = timeout(REPLY_TIMEOUT, client.receive_reply()).await;
        assert_eq!(reply, Ok((ErrorCode::Io as u32, 1)), "command {command} is still held");
    }
}

#[tokio::test]
async fn a_failed_read_does_not_wait_for_an_open_attempt_of_another_sector() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    server.store.silence_sectors(0..1);
    server.store.refuse_next([Error::Lost { cause: create_cause() }]);
    let reply = timeout(REPLY_TIMEOUT, client.read(0, 2 * ramvault::SECTOR_BYTES as u32)).await;
    assert_eq!(reply, Ok(Err(ErrorCode::Io as u32)));
}

#[tokio::test]
async fn a_failed_write_does_not_wait_for_the_permits_of_held_requests() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let (sector_bytes, request_sectors) = (ramvault::SECTOR_BYTES as u64, MAX_REQUEST_SECTORS as u64);
    let held_count = MAX_OPEN_SECTORS as u64 - 1;
    server.store.silence_sectors(0..held_count);
    for first in (0..held_count).step_by(MAX_REQUEST_SECTORS) {
        let length = request_sectors.min(held_count - first) * sector_bytes;
        client.send_request(command::READ, 0, first * sector_bytes, length as u32, &[]).await;
    }
    wait_for_attempts(&server, MAX_OPEN_SECTORS - 1).await;

    // The trim's first sector gets the last permit, and its last sector queues behind another held read.
    let mut writer = server.connect().await;
    let stall = server.store.pause_operations().await;
    let length = (request_sectors + 1) * sector_bytes;
    writer.send_request(command::TRIM, 0, held_count * sector_bytes, length as u32, &[]).await;
    wait_for_attempts(&server, MAX_OPEN_SECTORS).await;
    sleep(OBSERVATION_PERIOD).await;
    writer.send_request(command::READ, 0, 0, 1, &[]).await;
    sleep(OBSERVATION_PERIOD).await;
    server.store.fail_sector(held_count + 1, Error::Lost { cause: create_cause() });
    drop(stall);
    assert_eq!(timeout(REPLY_TIMEOUT, writer.receive_reply()).await, Ok((ErrorCode::Io as u32, 1)));
}

#[tokio::test]
async fn a_retried_write_does_not_overwrite_a_later_one() {
    let server = TestServer::start();
    let (mut first, mut second) = (server.connect().await, server.connect().await);
    server.store.set_outage(Some(create_unknown_outcome()));
    first.send_request(command::WRITE, 0, 0, 3, &[1; 3]).await;
    // By now the first write sleeps far longer between attempts than the second takes.
    wait_for_attempts(&server, 7).await;
    server.store.set_outage(None);
    second.write(1, &[2]).await.unwrap();
    assert_eq!(first.receive_reply().await, (0, 1));
    assert_eq!(second.read(0, 3).await.unwrap(), [1, 2, 1]);
}

#[tokio::test]
async fn the_held_and_unread_writes_of_a_client_that_hung_up_are_dropped() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    server.store.set_outage(Some(create_unavailable()));
    // The read takes the rest of the connection's budget, so the second write stays in the socket.
    client.send_request(command::WRITE, 0, 0, 1, &[1]).await;
    client.send_request(command::READ, 0, 0, MAX_PAYLOAD_BYTES - 4096, &[]).await;
    client.send_request(command::WRITE, 0, 1, 1, &[1]).await;
    wait_for_attempts(&server, 2).await;
    drop(client);
    let mut successor = server.connect().await;
    successor.send_request(command::WRITE, 0, 0, 1, &[2]).await;
    sleep(OBSERVATION_PERIOD).await;
    server.store.set_outage(None);
    assert_eq!(successor.receive_reply().await, (0, 1));
    sleep(2 * OBSERVATION_PERIOD).await;
    assert_eq!(successor.read(0, 2).await.unwrap(), [2, 0]);
}

#[tokio::test]
async fn a_stopping_server_answers_held_and_new_requests_with_eshutdown() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    server.store.set_outage(Some(create_unavailable()));
    client.send_request(command::WRITE, 0, 0, 1, &[1]).await;
    assert!(timeout(OBSERVATION_PERIOD, client.receive_reply()).await.is_err());
    server.stop.send(()).unwrap();
    assert_eq!(client.receive_reply().await, (ErrorCode::Shutdown as u32, 1));
    server.store.set_outage(None);
    assert_eq!(client.write(0, &[1]).await, Err(ErrorCode::Shutdown as u32));
    assert_eq!(client.read(0, 1).await, Err(ErrorCode::Shutdown as u32));
    client.expect_closed().await;
    server.task.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_stopping_server_ends_a_long_request_with_eshutdown() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let stall = server.store.pause_operations().await;
    client.send_request(command::TRIM, 0, 0, SIZE as u32, &[]).await;
    wait_for_attempts(&server, 1).await;
    server.stop.send(()).unwrap();
    while client.call(command::FLUSH, 0, 0, 0, &[]).await.is_ok() {}
    // An operation that started after this could end beyond the 10 s that the server has to exit.
    sleep(Duration::from_secs(4)).await;
    drop(stall);
    assert_eq!(client.receive_reply().await, (ErrorCode::Shutdown as u32, 1));
}

#[tokio::test]
async fn a_stopping_server_answers_the_whole_backlog_of_a_half_closed_client() {
    const TRIM_COUNT: usize = 12;
    let server = TestServer::start();
    let mut client = server.connect().await;
    // Its unsent reply holds the whole budget, so the trims join the backlog.
    client.send_request(command::READ, 0, 0, MAX_PAYLOAD_BYTES, &[]).await;
    assert_eq!(client.receive_reply().await, (0, 1));
    let stall = server.store.pause_operations().await;
    let read_count = server.store.started_count.load(Ordering::SeqCst);
    for _ in 0..TRIM_COUNT {
        client.send_request(command::TRIM, 0, 0, 8 << 20, &[]).await;
    }
    client.send_request(command::DISCONNECT, 0, 0, 0, &[]).await;
    client.stream.shutdown().await.unwrap();
    wait_for_attempts(&server, read_count + 1).await;
    client.receive_bytes(MAX_PAYLOAD_BYTES as usize).await;
    server.stop.send(()).unwrap();
    sleep(SHUTDOWN_GRACE_PERIOD + OBSERVATION_PERIOD).await;
    drop(stall);
    for _ in 0..TRIM_COUNT {
        let (error, _) = client.receive_reply().await;
        assert!(error == 0 || error == ErrorCode::Shutdown as u32, "error {error}");
    }
    client.expect_closed().await;
}
