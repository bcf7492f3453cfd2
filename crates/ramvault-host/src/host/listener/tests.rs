use std::io::{self, Cursor, Read, Write};
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::mpsc;

use socket2::{Domain, Socket, Type};

use super::*;
use crate::control::{HostClient, Keyring, Request, TICKET_BYTES, accept_request};
use crate::system::shut_down_listener;
use crate::{ClusterDirectory, Deployment, KeyKind, LOCAL_HOST_NAME};

const LIMIT: usize = 64;
const TICKET_HEADER: [u8; 2] = (TICKET_BYTES as u16).to_be_bytes();

fn create_connection(host_number: u8, is_evictable: bool, ticket_timestamp: Option<u64>) -> Connection {
    let ticket_timestamp = ticket_timestamp.map_or_else(OnceLock::new, OnceLock::from);
    Connection {
        peer_ip: [127, 0, 0, host_number].into(),
        stream: Weak::new(),
        state: Arc::new(AdmissionState { is_evictable: is_evictable.into(), ticket_timestamp }),
        thread: thread::spawn(|| {}),
    }
}

fn list_thread_ids(connections: &[Connection]) -> Vec<thread::ThreadId> {
    connections.iter().map(|connection| connection.thread.thread().id()).collect()
}

#[test]
fn eviction_takes_the_busiest_address_first_and_no_authenticated_connection() {
    let peers = [(2, false), (1, true), (2, true), (2, true)];
    let mut connections =
        Vec::from(peers.map(|(number, is_evictable)| create_connection(number, is_evictable, None)));
    let ids = list_thread_ids(&connections);
    for index in [2, 1, 3] {
        assert!(evict_connection(&mut connections).is_some());
        assert!(!list_thread_ids(&connections).contains(&ids[index]));
    }
    assert!(evict_connection(&mut connections).is_none());
}

#[test]
fn replayed_tickets_displace_no_newer_one_and_leave_half_of_the_connections() {
    let mut connections = vec![create_connection(1, true, Some(1000))];
    let operator_id = list_thread_ids(&connections)[0];
    for timestamp in (0..200).chain([1000; 200]) {
        assert!(connections.len() < LIMIT || evict_connection(&mut connections).is_some());
        connections.push(create_connection(1, true, Some(timestamp)));
    }
    while evict_connection(&mut connections).is_some() {}
    assert_eq!((list_thread_ids(&connections)[0], connections.len()), (operator_id, LIMIT / 2));
}

/// Connects from 127.0.0.`host_number`, and sends `bytes`.
fn connect_from(host_number: u8, address: SocketAddr, bytes: &[u8]) -> TcpStream {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from(([127, 0, 0, host_number], 0)).into()).unwrap();
    socket.connect(&address.into()).unwrap();
    (&socket).write_all(bytes).unwrap();
    socket.into()
}

/// Returns once the listener has accepted `LIMIT` further connections.
fn flood_listener(address: SocketAddr) {
    let streams = Vec::from_iter((0..=LIMIT).map(|_| connect_from(1, address, &[0])));
    io::copy(&mut &streams[0], &mut io::sink()).ok();
}

/// Forwards one connection. Before the caller's frame `flood_index`, it floods the host from the same address.
fn forward_connection(inbound: TcpStream, address: SocketAddr, flood_index: usize) {
    let outbound = TcpStream::connect(address).unwrap();
    let forward_frames = || -> io::Result<()> {
        for index in 0.. {
            let mut length = [0; 2];
            (&inbound).read_exact(&mut length)?;
            if index == flood_index {
                flood_listener(address);
            }
            let mut body = vec![0; u16::from_be_bytes(length).into()];
            (&inbound).read_exact(&mut body)?;
            (&outbound).write_all(&[&length, &body[..]].concat())?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            io::copy(&mut &outbound, &mut &inbound).ok();
            inbound.shutdown(Shutdown::Write).ok();
        });
        forward_frames().ok();
    });
}

/// The floods fall into each of the handshake's two round trips.
#[test]
fn a_handshake_outlasts_a_flood_from_its_own_address() {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(root.path());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let build = Vec::from_iter((0..16u32 << 20).map(|index| (index % 251) as u8));
    for (flood_index, is_upload) in [(1, false), (2, false), (2, true)] {
        let [listener, proxy] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [address, proxy_address] = [&listener, &proxy].map(|listener| listener.local_addr().unwrap());
        let host_keyring = Keyring::load_for_host(&directory, LOCAL_HOST_NAME).unwrap();
        let (sender, receiver) = mpsc::channel();
        let serve_connection = move |stream, admission: &dyn Admission| {
            if let Ok((mut channel, ..)) = accept_request(stream, LOCAL_HOST_NAME, &host_keyring, admission) {
                sender.send(is_upload.then(|| channel.receive_bytes().unwrap())).unwrap();
                channel.send_json(&Ok::<(), String>(())).unwrap();
            }
        };
        let host = Deployment::new_local(proxy_address, proxy_address).hosts.remove(0);
        let client =
            HostClient { host, keyring: Keyring::load_for_operator(&directory).unwrap(), volume_id: None };
        let (is_stopping, connection_count) = (AtomicBool::new(false), AtomicUsize::new(0));
        let result = thread::scope(|scope| {
            scope.spawn(|| accept_connections(&listener, ("control", LIMIT), &is_stopping, serve_connection));
            scope.spawn(|| {
                for inbound in proxy.incoming().map_while(Result::ok) {
                    connection_count.fetch_add(1, Ordering::Relaxed);
                    forward_connection(inbound, address, flood_index);
                }
            });
            let result = match is_upload {
                true => client.upload_build(Cursor::new(&build)),
                false => client.send_request(Request::EraseVolume),
            };
            is_stopping.store(true, Ordering::Relaxed);
            [&listener, &proxy].into_iter().for_each(shut_down_listener);
            result
        });
        result.unwrap_or_else(|error| panic!("the operator's handshake was evicted: {error:#}"));
        assert!(receiver.try_iter().eq([is_upload.then(|| build.clone())]), "expected one whole request");
        assert_eq!(
            connection_count.into_inner(),
            2,
            "expected one connection without a ticket, and one with it"
        );
    }
}

/// Sends a request after `flood_count` connections without a key, or as many as the kernel queues. Their threads do
/// not run until the request has ended, as if they arrived faster than the host serves them.
fn assert_request_succeeds_behind_flood(flood_count: usize) {
    let root = tempfile::tempdir().unwrap();
    let directory = ClusterDirectory::new(root.path());
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, flood_address) = (listener.local_addr().unwrap(), SocketAddr::from(([127, 0, 0, 2], 0)));
    let host_keyring = Keyring::load_for_host(&directory, LOCAL_HOST_NAME).unwrap();
    let request_end = Arc::new(OnceLock::new());
    let serve_connection = {
        let request_end = Arc::clone(&request_end);
        move |stream: Arc<TcpStream>, admission: &dyn Admission| {
            if stream.peer_addr().is_ok_and(|peer| peer.ip() == flood_address.ip()) {
                request_end.wait();
            } else if let Ok((mut channel, ..)) =
                accept_request(stream, LOCAL_HOST_NAME, &host_keyring, admission)
            {
                channel.send_json(&Ok::<(), String>(())).unwrap();
            }
        }
    };
    let connect_without_key = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).ok()?;
        socket.bind(&flood_address.into()).ok()?;
        socket.connect_timeout(&address.into(), Duration::from_secs(2)).ok().map(|()| socket)
    };
    let host = Deployment::new_local(address, address).hosts.remove(0);
    let client =
        HostClient { host, keyring: Keyring::load_for_operator(&directory).unwrap(), volume_id: None };
    let is_stopping = AtomicBool::new(false);
    let result: anyhow::Result<()> = thread::scope(|scope| {
        scope.spawn(|| accept_connections(&listener, ("control", LIMIT), &is_stopping, serve_connection));
        let _sockets = Vec::from_iter((0..flood_count).map_while(connect_without_key));
        let result = client.send_request(Request::EraseVolume);
        is_stopping.store(true, Ordering::Relaxed);
        request_end.get_or_init(|| ());
        shut_down_listener(&listener);
        result
    });
    result.unwrap_or_else(|error| panic!("the operator is locked out: {}", error.root_cause()));
}

#[test]
fn a_request_succeeds_beside_slow_connections_below_the_limit() {
    assert_request_succeeds_behind_flood(LIMIT - 1);
}

#[test]
fn a_request_succeeds_while_a_flood_saturates_the_accept_loop() {
    assert_request_succeeds_behind_flood(4 * LIMIT);
}

/// Queues a connection that opens with a ticket, between two floods that exceed the queue. No connection gets a thread
/// meanwhile. Returns whether it is then among the first two that get one.
fn is_ticket_served_beside_flood(flood_host_number: u8, flood_bytes: &[u8]) -> bool {
    const CAPACITY: usize = 8;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut queue = ConnectionQueue::new(&listener, CAPACITY).unwrap();
    let create_flood =
        || Vec::from_iter((0..2 * CAPACITY).map(|_| connect_from(flood_host_number, address, flood_bytes)));
    let (_earlier, caller, later) =
        (create_flood(), connect_from(1, address, &TICKET_HEADER), create_flood());
    // The close of this connection shows that the queue has overflowed after it had the caller's.
    later[0].set_nonblocking(true).unwrap();
    while later[0].peek(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock) {
        queue.receive_connections(Duration::from_millis(10)).unwrap();
    }
    let mut streams = std::iter::from_fn(|| queue.pop_connection()).take(2);
    streams.any(|(stream, _)| stream.peer_addr().ok() == caller.local_addr().ok())
}

#[test]
fn a_full_queue_keeps_a_ticket_and_serves_it_ahead_of_a_flood() {
    for (host_number, bytes) in [(1, &[][..]), (1, &[0, 49]), (2, &TICKET_HEADER)] {
        assert!(is_ticket_served_beside_flood(host_number, bytes), "{bytes:?} from host {host_number}");
    }
}

/// Open: `journal/bugs/peers-without-a-key-filled-the-control-port.md`.
#[test]
#[should_panic(expected = "the operator is locked out")]
fn a_full_queue_keeps_a_ticket_beside_forged_ones_from_its_own_address() {
    assert!(is_ticket_served_beside_flood(1, &TICKET_HEADER), "the operator is locked out");
}
