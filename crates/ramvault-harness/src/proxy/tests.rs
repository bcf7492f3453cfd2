use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use super::*;

const LINK: SlotId = SlotId { array: 0, slot: 2 };
const READ_TIMEOUT: Duration = Duration::from_secs(20);

struct Fixture {
    proxy: Proxy,
    address: SocketAddr,
    listener: TcpListener,
}

impl Fixture {
    fn start() -> Self {
        let proxy = Proxy::start(ProxyConfig { thread_count: 2, ..Default::default() }).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = proxy.advertise_address(LINK, listener.local_addr().unwrap()).unwrap();
        Self { proxy, address, listener }
    }

    /// Returns the dialer's and the target's stream, after the preamble.
    fn connect(&self, dialer_slot: Option<u8>, listener: &TcpListener) -> (TcpStream, TcpStream) {
        let mut dialer = TcpStream::connect(self.address).unwrap();
        let preamble = encode_preamble(dialer_slot);
        send_frame(&mut dialer, &preamble);
        let (mut target, _) = listener.accept().unwrap();
        for stream in [&dialer, &target] {
            stream.set_read_timeout(Some(READ_TIMEOUT)).unwrap();
        }
        assert_eq!(receive_frame(&mut target), Some(preamble));
        (dialer, target)
    }

    fn wait_for_frame_count(&self, frame_count: u64) {
        let deadline = Instant::now() + READ_TIMEOUT;
        while self.proxy.get_counters().frame_count < frame_count {
            assert!(Instant::now() < deadline, "the proxy did not receive {frame_count} frames");
            thread::sleep(Duration::from_millis(1));
        }
    }
}

fn encode_preamble(dialer_slot: Option<u8>) -> Vec<u8> {
    [&b"\x01RMVT\x01\0\x01\0"[..], &[dialer_slot.unwrap_or(0xff)], &[0; 32]].concat()
}

fn send_frame(stream: &mut TcpStream, body: &[u8]) {
    stream.write_all(&[&(body.len() as u32).to_le_bytes(), body].concat()).unwrap();
}

/// Returns `None` at the end of the stream.
fn receive_frame(stream: &mut TcpStream) -> Option<Vec<u8>> {
    let mut prefix = [0; 4];
    if let Err(error) = stream.read_exact(&mut prefix) {
        assert_ne!(error.kind(), io::ErrorKind::WouldBlock, "no frame within {READ_TIMEOUT:?}");
        return None;
    }
    let mut body = vec![0; u32::from_le_bytes(prefix) as usize];
    stream.read_exact(&mut body).unwrap();
    Some(body)
}

#[test]
fn forwards_more_than_its_buffers_hold_in_order() {
    let fixture = Fixture::start();
    let (mut dialer, mut target) = fixture.connect(None, &fixture.listener);
    let sender = thread::spawn(move || (0..=255).for_each(|byte| send_frame(&mut dialer, &[byte; 200_000])));
    fixture.wait_for_frame_count(20);
    for byte in 0..=255 {
        assert!(receive_frame(&mut target).unwrap() == [byte; 200_000]);
    }
    sender.join().unwrap();
    assert_eq!(receive_frame(&mut target), None);
}

#[test]
fn injects_each_frame_fault() {
    let exchange = |rates: &str, expected_count: fn(ProxyCounters) -> u64| {
        let fixture = Fixture::start();
        let (mut dialer, mut target) = fixture.connect(None, &fixture.listener);
        fixture.proxy.set_rates(rates.parse().unwrap());
        let frames = (0..200).flat_map(|byte| [2, 0, 0, 0, byte, byte]);
        dialer.write_all(&frames.collect::<Vec<u8>>()).unwrap();
        fixture.wait_for_frame_count(201);
        let frame_count = expected_count(fixture.proxy.get_counters());
        (0..frame_count).map(|_| receive_frame(&mut target).unwrap()).collect::<Vec<_>>()
    };
    let original: Vec<Vec<u8>> = (0..200).map(|byte| vec![byte, byte]).collect();

    let received = exchange("drop=0.5", |counters| 200 - counters.dropped_count);
    assert!((50..150).contains(&received.len()) && received.is_sorted());
    for rates in ["delay=0.5", "reorder=0.5"] {
        let mut received = exchange(rates, |_| 200);
        assert_ne!(received, original, "{rates}");
        received.sort();
        assert_eq!(received, original, "{rates}");
    }
    let mut received = exchange("replay=1", |_| 400);
    received.sort();
    assert!(received.chunks(2).zip(&original).all(|(pair, frame)| pair[0] == *frame && pair[1] == *frame));
    let received = exchange("tamper=1", |_| 200);
    assert!(received.iter().all(|frame| (frame[0] ^ frame[1]).count_ones() == 1));
}

#[test]
fn partition_affects_one_direction_of_one_dialer() {
    let fixture = Fixture::start();
    let (mut peer, mut peer_target) = fixture.connect(Some(5), &fixture.listener);
    let (mut client, mut client_target) = fixture.connect(None, &fixture.listener);
    let senders = Parties::from_slots([5]);
    let rule =
        fixture.proxy.add_rule(Rule { array: 0, senders, receivers: Parties::ALL, action: Action::Drop });
    send_frame(&mut peer, b"dropped");
    send_frame(&mut peer_target, b"reverse");
    send_frame(&mut client, b"other dialer");
    assert_eq!(receive_frame(&mut peer).unwrap(), b"reverse");
    assert_eq!(receive_frame(&mut client_target).unwrap(), b"other dialer");
    fixture.wait_for_frame_count(5);
    fixture.proxy.remove_rules(&[rule]);
    send_frame(&mut peer, b"delivered");
    assert_eq!(receive_frame(&mut peer_target).unwrap(), b"delivered");
}

#[test]
fn hold_delivers_frames_of_a_closed_sender_on_release() {
    let fixture = Fixture::start();
    let (mut dialer, mut target) = fixture.connect(None, &fixture.listener);
    let rules = fixture.proxy.isolate(0, Parties::CLIENTS, Action::Hold);
    send_frame(&mut dialer, b"held");
    drop(dialer);
    fixture.wait_for_frame_count(2);
    target.set_nonblocking(true).unwrap();
    assert_eq!(target.peek(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    target.set_nonblocking(false).unwrap();
    fixture.proxy.remove_rules(&rules);
    assert_eq!(receive_frame(&mut target).unwrap(), b"held");
    assert_eq!(receive_frame(&mut target), None);
}

#[test]
fn redirect_moves_only_the_given_dialers() {
    let fixture = Fixture::start();
    let clone_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut client, _client_target) = fixture.connect(None, &fixture.listener);
    let (mut peer, mut peer_target) = fixture.connect(Some(5), &fixture.listener);
    fixture.proxy.redirect(LINK, Parties::CLIENTS, clone_listener.local_addr().unwrap());
    assert_eq!(receive_frame(&mut client), None);
    fixture.connect(None, &clone_listener);
    send_frame(&mut peer, b"unaffected");
    assert_eq!(receive_frame(&mut peer_target).unwrap(), b"unaffected");
    fixture.proxy.disconnect(0, Parties::from_slots([5]));
    assert_eq!(receive_frame(&mut peer), None);
    fixture.connect(Some(5), &fixture.listener);
}

#[test]
fn blackhole_affects_only_present_client_connections() {
    let fixture = Fixture::start();
    let (mut old_client, mut old_target) = fixture.connect(None, &fixture.listener);
    let (mut peer, mut peer_target) = fixture.connect(Some(5), &fixture.listener);
    fixture.proxy.blackhole_clients();
    fixture.connect(None, &fixture.listener);
    send_frame(&mut peer, b"delivered");
    assert_eq!(receive_frame(&mut peer_target).unwrap(), b"delivered");
    send_frame(&mut old_client, b"dropped");
    drop(old_client);
    assert_eq!(receive_frame(&mut old_target), None);
}
