//! The order of overlapping requests, also when their clients hang up or disconnect.

use std::sync::atomic::Ordering;

use ramvault::SECTOR_BYTES;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::client::{Client, TestServer};
use super::store::SIZE;
use super::wait_until;
use crate::nbd::HANDSHAKE_TIMEOUT;
use crate::nbd::wire::{ErrorCode, MAX_PAYLOAD_BYTES, command, option};

const LAST_BYTE: u64 = SIZE - 1;
const SECTOR_COUNT: usize = SIZE as usize / SECTOR_BYTES;

/// Returns a client whose further requests stay unread until the store resumes.
async fn connect_without_budget(server: &TestServer) -> Client {
    let mut client = server.connect().await;
    client.send_request(command::READ, 0, 0, MAX_PAYLOAD_BYTES, &[]).await;
    wait_until(|| server.store.started_count.load(Ordering::SeqCst) > 0).await;
    client
}

/// Waits until the server has finished every connection but the one of `client`, and reads through that one.
async fn read_when_alone(client: &mut Client, offset: u64, length: u32) -> Vec<u8> {
    // The other task accepts connections.
    wait_until(|| tokio::runtime::Handle::current().metrics().num_alive_tasks() == 2).await;
    client.read(offset, length).await.unwrap()
}

#[tokio::test]
async fn the_end_of_a_long_trim_does_not_erase_a_later_write() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let stall = server.store.pause_operations().await;
    client.send_request(command::TRIM, 0, 0, SIZE as u32, &[]).await;
    client.send_request(command::WRITE, 0, LAST_BYTE, 1, &[2]).await;
    client.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    drop(stall);
    assert_eq!((client.receive_reply().await.0, client.receive_reply().await.0), (0, 0));
    assert_eq!(client.read(LAST_BYTE, 1).await.unwrap(), [2]);
}

#[tokio::test]
async fn the_long_trim_of_a_client_that_hung_up_stops_and_erases_no_later_write() {
    let server = TestServer::start();
    let (mut client, mut successor) = (server.connect().await, server.connect().await);
    let stall = server.store.pause_operations().await;
    client.send_request(command::TRIM, 0, 0, SIZE as u32, &[]).await;
    wait_until(|| server.store.started_count.load(Ordering::SeqCst) > 0).await;
    drop(client);
    successor.send_request(command::WRITE, 0, LAST_BYTE, 1, &[2]).await;
    successor.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    drop(stall);
    assert_eq!(successor.receive_reply().await, (0, 1));
    assert_eq!(read_when_alone(&mut successor, LAST_BYTE, 1).await, [2]);
    assert!(server.store.started_count.load(Ordering::SeqCst) < SECTOR_COUNT);
}

#[tokio::test]
async fn unread_writes_of_a_closed_connection_do_not_overwrite_a_later_write() {
    for is_orderly in [false, true] {
        let server = TestServer::start();
        let (mut client, mut successor) = (server.connect().await, server.connect().await);
        // The server shares this thread, so it finds both connections readable, and the successor's first.
        successor.send_request(command::FLUSH, 0, 0, 0, &[]).await;
        client.send_request(command::WRITE, 0, 0, 1, &[1]).await;
        if is_orderly {
            client.send_request(command::DISCONNECT, 0, 0, 0, &[]).await;
        }
        drop(client);
        successor.send_request(command::WRITE, 0, 0, 1, &[2]).await;
        assert_eq!((successor.receive_reply().await.0, successor.receive_reply().await.0), (0, 0));
        assert_eq!(read_when_alone(&mut successor, 0, 1).await, [2], "is_orderly: {is_orderly}");
        drop((successor, server.stop));
        server.task.await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn writes_before_an_orderly_disconnect_finish_and_precede_later_ones() {
    let server = TestServer::start();
    let stall = server.store.pause_operations().await;
    let mut client = connect_without_budget(&server).await;
    client.send_request(command::WRITE, 0, 0, 2, &[1; 2]).await;
    client.send_request(command::WRITE, 0, 2, 2, &[1; 2]).await;
    client.send_request(command::DISCONNECT, 0, 0, 0, &[]).await;
    drop(client);
    let mut successor = server.connect().await;
    successor.send_request(command::WRITE, 0, 1, 2, &[2; 2]).await;
    // The successor's requests are admitted although those of the closed connection have no budget.
    successor.call(command::FLUSH, 0, 0, 0, &[]).await.unwrap();
    drop(stall);
    assert_eq!(successor.receive_reply().await, (0, 1));
    assert_eq!(read_when_alone(&mut successor, 0, 4).await, [1, 2, 2, 1]);
}

#[tokio::test]
async fn of_two_half_closed_connections_only_the_write_that_stays_is_acknowledged() {
    let server = TestServer::start();
    let (mut older, mut younger) = (server.connect().await, server.connect().await);
    for (client, value) in [(&mut younger, 1), (&mut older, 2)] {
        client.send_request(command::WRITE, 0, 0, 1, &[value]).await;
        client.send_request(command::WRITE, 0, value.into(), 1, &[value]).await;
        client.stream.shutdown().await.unwrap();
    }
    for (client, first_error) in [(&mut older, 0), (&mut younger, ErrorCode::Io as u32)] {
        let mut replies = [client.receive_reply().await, client.receive_reply().await];
        replies.sort_by_key(|&(_, cookie)| cookie);
        assert_eq!(replies, [(first_error, 1), (0, 2)]);
    }
    assert_eq!(server.connect().await.read(0, 3).await.unwrap(), [2, 1, 2]);
}

#[tokio::test]
async fn a_half_closed_client_that_stalls_its_handshake_does_not_block_other_writes() {
    let server = TestServer::start();
    let mut client = server.connect().await;
    let mut stalled = Client::exchange_greeting(&server.path, 3).await;
    let list_option = [&b"IHAVEOPT"[..], &option::LIST.to_be_bytes(), &[0; 4]].concat();
    stalled.stream.write_all(&list_option.repeat(4096)).await.unwrap();
    stalled.stream.shutdown().await.unwrap();
    timeout(HANDSHAKE_TIMEOUT / 2, client.write(0, &[1]))
        .await
        .expect("the write waits for the handshake")
        .unwrap();
}

#[tokio::test]
async fn a_half_closed_client_that_takes_no_replies_does_not_block_other_writes() {
    let server = TestServer::start();
    let (mut stalled, mut client) = (connect_without_budget(&server).await, server.connect().await);
    stalled.send_request(command::READ, 0, 0, 1, &[]).await;
    stalled.send_request(command::WRITE, 0, 0, 2, &[1; 2]).await;
    // Their replies stay unsent, and together they exceed any budget.
    for _ in 0..16 {
        stalled.send_request(command::TRIM, 0, 2, 8 << 20, &[]).await;
    }
    stalled.send_request(command::DISCONNECT, 0, 0, 0, &[]).await;
    stalled.stream.shutdown().await.unwrap();
    timeout(HANDSHAKE_TIMEOUT, client.write(1, &[2; 2]))
        .await
        .expect("the write waits for the other client to take its replies")
        .unwrap();
    assert_eq!(client.read(0, 4).await.unwrap(), [1, 2, 2, 0]);
}
