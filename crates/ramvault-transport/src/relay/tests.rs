//! Both ends of a relay on loopback, with plain sockets as members.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use socket2::Socket;

use super::*;

fn bind_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

struct TestRelay {
    member: TcpListener,
    member_address: SocketAddr,
    address: SocketAddr,
    dialer: RelayDialer,
    /// The relay's end of each connection from a client.
    connections: mpsc::Receiver<TcpStream>,
}

impl TestRelay {
    /// The relay has one member, and the dialer believes that it has every port.
    fn start() -> Self {
        let ((member, member_address), (listener, address)) = (bind_listener(), bind_listener());
        let relay = Relay { address, member_ports: member_address.port()..=member_address.port() };
        let (sender, connections) = mpsc::channel();
        thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                let _ = sender.send(connection.try_clone().unwrap());
                let relay = relay.clone();
                thread::spawn(move || serve_relay_connection(connection, &relay));
            }
        });
        let dialer =
            RelayDialer::new(&[Relay { address, member_ports: 1..=u16::MAX }], Duration::from_millis(1));
        Self { member, member_address, address, dialer, connections }
    }

    /// Returns a blocking socket that has sent one byte.
    fn dial_address(&self, address: SocketAddr) -> Socket {
        let mut socket = self.dialer.connect_socket(&address.into()).unwrap();
        socket.set_nonblocking(false).unwrap();
        socket.write_all(&[7]).unwrap();
        socket
    }

    /// Returns the client's end and the member's.
    fn open_stream(&self) -> (Socket, TcpStream) {
        let client = self.dial_address(self.member_address);
        let (mut member, _) = self.member.accept().unwrap();
        member.read_exact(&mut [0]).unwrap();
        (client, member)
    }
}

fn read_to_end(mut source: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    // A socket that is closed with unread input resets its peer.
    let _ = source.read_to_end(&mut bytes);
    bytes
}

#[test]
fn concurrent_streams_share_one_connection_and_keep_their_bytes() {
    let relay = TestRelay::start();
    let streams: Vec<_> = (0..20).map(|_| relay.open_stream()).collect();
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
                    client.write_all(&expected).unwrap();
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
    let relay = TestRelay::start();
    let (client, mut member) = relay.open_stream();
    member.write_all(b"refusal").unwrap();
    drop(member);
    assert_eq!(read_to_end(client), b"refusal");

    let (mut client, member) = relay.open_stream();
    client.write_all(b"final commit").unwrap();
    drop((client, relay.dialer));
    assert_eq!(read_to_end(member), b"final commit");
}

#[test]
fn a_port_that_is_not_a_member_is_never_dialed() {
    let (relay, (other, other_address)) = (TestRelay::start(), bind_listener());
    assert_eq!(read_to_end(relay.dial_address(other_address)), b"");
    other.set_nonblocking(true).unwrap();
    assert_eq!(other.accept().unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    relay.open_stream();
    assert_eq!(relay.connections.try_iter().count(), 1);
}

#[test]
fn a_member_that_stops_reading_loses_only_its_own_stream() {
    let relay = TestRelay::start();
    let ((mut blocked, _paused_member), (mut client, member)) = (relay.open_stream(), relay.open_stream());
    assert!((0..1024).any(|_| blocked.write_all(&vec![0; 1 << 20]).is_err()));
    client.write_all(b"other").unwrap();
    drop(client);
    assert_eq!(read_to_end(member), b"other");
}

#[test]
fn a_lost_connection_closes_its_streams_and_the_next_dial_replaces_it() {
    let relay = TestRelay::start();
    let (client, member) = relay.open_stream();
    relay.connections.recv().unwrap().shutdown(Shutdown::Both).unwrap();
    assert_eq!((read_to_end(client), read_to_end(member)), (Vec::new(), Vec::new()));
    relay.open_stream();
    assert_eq!(relay.connections.try_iter().count(), 1);
}

#[test]
fn random_input_ends_only_its_own_connection() {
    let relay = TestRelay::start();
    let (mut client, member) = relay.open_stream();
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        // Small values repeat stream ids and make many short chunks. They name no port but 0 to 771.
        let input: Vec<u8> =
            (0..20_000).map(|_| random.random_range(0..4) * random.random_range(0..2)).collect();
        let mut connection = TcpStream::connect(relay.address).unwrap();
        let _ = connection.write_all(&input).and_then(|()| connection.shutdown(Shutdown::Write));
        read_to_end(connection);
    }
    client.write_all(b"intact").unwrap();
    drop(client);
    assert_eq!(read_to_end(member), b"intact");
}

#[test]
fn a_connection_without_a_stream_is_closed_although_it_sends_and_an_idle_stream_stays() {
    let relay = TestRelay::start();
    let (mut client, mut member) = relay.open_stream();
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
