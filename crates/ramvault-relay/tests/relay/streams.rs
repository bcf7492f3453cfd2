//! Streams to a plain socket.

use std::io::{ErrorKind, IoSliceMut, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::task::Waker;
use std::thread;
use std::time::Duration;

use ramvault_transport::StreamDialer;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::support::{
    BlockingStream, SEALED_FRAME, TIMEOUT, TestRelay, bind_listener, read_to_end, wait_until,
};

fn start_relay() -> (TestRelay, TcpListener) {
    let (listener, address) = bind_listener();
    (TestRelay::start(address), listener)
}

/// Returns the client's end and the member's.
fn open_stream(relay: &TestRelay, listener: &TcpListener) -> (BlockingStream, TcpStream) {
    let mut client = relay.dial_address(listener.local_addr().unwrap());
    let member = accept_stream(listener);
    client.read_exact(&mut [0; SEALED_FRAME.len()]).unwrap();
    (client, member)
}

/// Reads a stream's first byte, and answers as a member does that has authenticated the client.
fn accept_stream(listener: &TcpListener) -> TcpStream {
    let (mut member, _) = listener.accept().unwrap();
    member.read_exact(&mut [0]).unwrap();
    member.write_all(&SEALED_FRAME).unwrap();
    member
}

/// Returns a connection to the relay, and the member's end of its authenticated stream 0.
fn open_connection(relay: &TestRelay, listener: &TcpListener) -> (TcpStream, TcpStream) {
    let mut connection = TcpStream::connect(relay.address).unwrap();
    connection.write_all(&encode_chunk(0, listener.local_addr().unwrap().port(), b"x")).unwrap();
    let member = accept_stream(listener);
    connection.read_exact(&mut encode_chunk(0, 0, &SEALED_FRAME)).unwrap();
    (connection, member)
}

fn encode_chunk(id: u32, port: u16, bytes: &[u8]) -> Vec<u8> {
    [&id.to_le_bytes()[..], &port.to_le_bytes(), &(bytes.len() as u16).to_le_bytes(), bytes].concat()
}

#[test]
fn concurrent_streams_share_one_connection_and_keep_their_bytes() {
    let (relay, listener) = start_relay();
    let streams: Vec<_> = (0..20).map(|_| open_stream(&relay, &listener)).collect();
    thread::scope(|scope| {
        for (seed, (mut client, member)) in (0..).zip(streams) {
            scope.spawn(move || std::io::copy(&mut &member, &mut &member));
            scope.spawn(move || {
                let mut random = ChaCha8Rng::seed_from_u64(seed);
                for length in
                    [1, 65_535, 65_536, random.random_range(1..200_000), random.random_range(1..100)]
                {
                    let expected: Vec<u8> = (0..length).map(|_| random.random()).collect();
                    let mut actual = vec![0; length];
                    expected
                        .chunks(random.random_range(1000..300_000))
                        .for_each(|part| client.send_bytes(part));
                    client.read_exact(&mut actual).unwrap();
                    assert!(actual == expected, "seed {seed}, length {length}");
                }
            });
        }
    });
    assert_eq!(relay.connections.try_iter().count(), 1);
}

#[test]
fn a_close_follows_the_last_bytes_in_both_directions() {
    let (relay, listener) = start_relay();
    let (client, mut member) = open_stream(&relay, &listener);
    member.write_all(b"refusal").unwrap();
    drop(member);
    assert_eq!(read_to_end(client), b"refusal");

    let (client, member) = open_stream(&relay, &listener);
    client.send_bytes(b"final commit");
    drop((client, relay.dialer));
    assert_eq!(read_to_end(member), b"final commit");
}

#[test]
fn a_port_that_is_not_a_member_is_never_dialed() {
    let ((relay, listener), (other, other_address)) = (start_relay(), bind_listener());
    assert_eq!(read_to_end(relay.dial_address(other_address)), b"");
    other.set_nonblocking(true).unwrap();
    assert_eq!(other.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    open_stream(&relay, &listener);
    assert_eq!(relay.connections.try_iter().count(), 1);
}

#[test]
fn a_member_that_stops_reading_loses_only_its_own_stream() {
    let (relay, listener) = start_relay();
    let (blocked, _paused_member) = open_stream(&relay, &listener);
    let (client, member) = open_stream(&relay, &listener);
    blocked.send_bytes(&vec![0; 48 << 20]);
    assert_eq!(read_to_end(blocked), b"");
    client.send_bytes(b"other");
    drop(client);
    assert_eq!(read_to_end(member), b"other");
}

#[test]
fn a_stream_that_the_client_does_not_read_closes_at_8_mib() {
    let (relay, listener) = start_relay();
    let (client, mut member) = open_stream(&relay, &listener);
    // More than the limit and all socket buffers together.
    (0..96).for_each(|_| member.write_all(&vec![0; 1 << 20]).unwrap());
    assert!(((7 << 20)..=8 << 20).contains(&read_to_end(client).len()));
}

#[test]
fn a_lost_connection_closes_its_streams_and_is_replaced() {
    let (relay, listener) = start_relay();
    let (client, member) = open_stream(&relay, &listener);
    relay.connections.recv().unwrap().shutdown(Shutdown::Both).unwrap();
    assert_eq!((read_to_end(client), read_to_end(member)), (Vec::new(), Vec::new()));
    open_stream(&relay, &listener);
    assert_eq!(relay.connections.try_iter().count(), 1);
}

#[test]
fn a_connection_without_answers_closes_its_streams() {
    let (relay, listener) = start_relay();
    let (address, _guard) = (listener.local_addr().unwrap(), relay.pause_lock.write());
    let client = relay.dial_address(address);
    wait_until(|| {
        client.stream.read_vectored(&mut [IoSliceMut::new(&mut [0])]).is_ok_and(|count| count == 0)
    });
    assert!(relay.dialer.open_stream(&address.into(), Waker::noop().clone()).is_none());
}

#[test]
fn a_client_dials_directly_beyond_4096_streams() {
    let (relay, listener) = start_relay();
    let address = listener.local_addr().unwrap().into();
    let streams = (0..5000).map_while(|_| relay.dialer.open_stream(&address, Waker::noop().clone()));
    assert_eq!(streams.collect::<Vec<_>>().len(), 4096);
}

#[test]
fn a_relay_closes_a_connection_that_opens_more_than_4096_streams() {
    // The relay has a socket for each stream.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (relay, listener) = start_relay();
    let (other_client, other_member) = open_stream(&relay, &listener);
    let port = listener.local_addr().unwrap().port();
    let (marker, expected) = (encode_chunk(u32::MAX, 1, b""), encode_chunk(u32::MAX, 0, b""));
    let (mut connection, _member) = open_connection(&relay, &listener);
    connection.set_read_timeout(Some(TIMEOUT)).unwrap();
    let opens = Vec::from_iter((1..4096).flat_map(|id| encode_chunk(id, port, b"x")));
    connection.write_all(&[opens, marker.clone()].concat()).unwrap();
    // The close of a refused stream would precede the answer to the marker.
    let mut actual = [0; 8];
    connection.read_exact(&mut actual).unwrap();
    assert_eq!(actual[..], expected);

    connection.write_all(&[encode_chunk(4096, port, b"x"), marker].concat()).unwrap();
    assert_eq!(connection.read(&mut actual).unwrap(), 0);
    other_client.send_bytes(b"intact");
    drop(other_client);
    assert_eq!(read_to_end(other_member), b"intact");
}

#[test]
fn an_unauthenticated_connection_opens_at_most_1024_streams() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (relay, listener) = start_relay();
    let port = listener.local_addr().unwrap().port();
    let mut connection = TcpStream::connect(relay.address).unwrap();
    let opens = Vec::from_iter((0..=1024).flat_map(|id| encode_chunk(id, port, b"x")));
    connection.write_all(&[opens, encode_chunk(u32::MAX, 1, b"")].concat()).unwrap();
    let mut actual = [0; 8];
    connection.read_exact(&mut actual).unwrap();
    assert_eq!(actual[..], encode_chunk(1024, 0, b""));
}

/// Returns how many bytes the member gets of the 4 MiB that the client sends on stream 0.
fn count_forwarded_bytes(mut connection: TcpStream, member: TcpStream) -> usize {
    let input = encode_chunk(0, 0, &[0; 32 << 10]).repeat(128);
    let mut member_copy = member.try_clone().unwrap();
    let reader = thread::spawn(move || read_to_end(member.take(4 << 20)).len());
    // The relay closes an unauthenticated connection with input unread.
    let _ = connection.write_all(&input);
    let byte_count = reader.join().unwrap();
    // Only now, because a close discards what the member's socket has not yet taken.
    let _ = connection.write_all(&encode_chunk(0, 0, b""));
    member_copy.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut surplus = Vec::new();
    let result = member_copy.read_to_end(&mut surplus).map_err(|error| error.kind());
    assert_ne!(result, Err(std::io::ErrorKind::WouldBlock), "the relay has not closed the stream");
    byte_count + surplus.len()
}

#[test]
fn a_relay_forwards_only_1_mib_before_authentication() {
    let (relay, listener) = start_relay();
    let mut connection = TcpStream::connect(relay.address).unwrap();
    connection.write_all(&encode_chunk(0, listener.local_addr().unwrap().port(), b"x")).unwrap();
    let byte_count = count_forwarded_bytes(connection, listener.accept().unwrap().0);
    // The read that crosses the limit is forwarded whole.
    assert!(byte_count < 2 << 20, "the member got {byte_count} bytes");

    let (connection, member) = open_connection(&relay, &listener);
    assert_eq!(count_forwarded_bytes(connection, member), 4 << 20);
}

#[test]
fn an_unauthenticated_connection_is_closed_although_its_stream_has_traffic() {
    let (relay, listener) = start_relay();
    let mut connection = TcpStream::connect(relay.address).unwrap();
    connection.write_all(&encode_chunk(0, listener.local_addr().unwrap().port(), b"x")).unwrap();
    let (mut member, _) = listener.accept().unwrap();
    // A handshake frame whose payload looks like a sealed frame.
    member.write_all(&[&[6, 0, 0, 0, 2], &SEALED_FRAME[..]].concat()).unwrap();
    wait_until(|| connection.write_all(&encode_chunk(0, 0, b"x")).is_err());
}

#[test]
fn a_client_without_markers_is_served_as_in_release_0_1_0() {
    let (relay, listener) = start_relay();
    let mut connection = TcpStream::connect(relay.address).unwrap();
    connection.write_all(&encode_chunk(1, listener.local_addr().unwrap().port(), b"hello")).unwrap();
    let (mut member, _) = listener.accept().unwrap();
    member.read_exact(&mut [0; 5]).unwrap();
    member.write_all(b"x").unwrap();
    drop(member);
    let mut actual = [0; 17];
    connection.read_exact(&mut actual).unwrap();
    assert_eq!(actual[..], [encode_chunk(1, 0, b"x"), encode_chunk(1, 0, b"")].concat());
}

#[test]
fn a_client_that_reads_no_answer_loses_its_connection() {
    let (relay, listener) = start_relay();
    let (mut connection, _member) = open_connection(&relay, &listener);
    let markers = encode_chunk(2, 1, b"").repeat(1 << 17);
    assert!((0..256).any(|_| connection.write_all(&markers).is_err()));
}

/// A member must not take a signer that is cut off for one that has exited.
#[test]
fn a_stream_stays_open_after_the_relay_has_dropped_its_client() {
    let (listener, address) = bind_listener();
    let (relay_listener, relay_address) = bind_listener();
    let mut connection = TcpStream::connect(relay_address).unwrap();
    let relay = thread::spawn(move || {
        ramvault_relay::serve_relay_connection(&relay_listener.accept()?.0, |_| Some(address), || true)
    });
    connection.write_all(&encode_chunk(0, address.port(), b"x")).unwrap();
    let mut member = accept_stream(&listener);
    connection.read_exact(&mut encode_chunk(0, 0, &SEALED_FRAME)).unwrap();
    connection.set_write_timeout(Some(Duration::from_secs(5))).unwrap();
    let markers = encode_chunk(2, 1, b"").repeat(1 << 17);
    assert!((0..256).any(|_| connection.write_all(&markers).is_err()));

    member.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    let result = member.read(&mut [0]).map_err(|error| error.kind());
    assert_eq!(result, Err(ErrorKind::WouldBlock), "the relay closed the stream");
    drop(member);
    assert!(relay.join().unwrap().is_err());
}

#[test]
fn random_input_ends_only_its_own_connection() {
    let (relay, listener) = start_relay();
    let (client, member) = open_stream(&relay, &listener);
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Small values repeat stream ids and make many short chunks. They name no port but 0 to 771.
        let input: Vec<u8> =
            (0..20_000).map(|_| random.random_range(0..4) * random.random_range(0..2)).collect();
        let mut connection = TcpStream::connect(relay.address).unwrap();
        let _ = connection.write_all(&input).and_then(|()| connection.shutdown(Shutdown::Write));
        read_to_end(connection);
    }
    client.send_bytes(b"intact");
    drop(client);
    assert_eq!(read_to_end(member), b"intact");
}

#[test]
fn a_connection_without_a_stream_is_closed_although_it_sends_and_an_idle_stream_stays() {
    let (relay, listener) = start_relay();
    let (mut client, mut member) = open_stream(&relay, &listener);
    let mut connection = TcpStream::connect(relay.address).unwrap();
    // Zeros are chunks that close stream 0.
    let is_closed = (0..1200).any(|_| {
        thread::sleep(Duration::from_millis(100));
        connection.write_all(&[0]).is_err()
    });
    assert!(is_closed);
    member.write_all(&[9]).unwrap();
    client.read_exact(&mut [0]).unwrap();
}
