//! A relay that can stop answering, and a stream that blocks.

use std::io::{self, IoSliceMut, Read};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::task::{Wake, Waker};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use ramvault_relay::{Relay, RelayDialer, serve_relay_connection};
use ramvault_transport::{Priority, Stream, StreamDialer};

pub const TIMEOUT: Duration = Duration::from_secs(60);
/// A length and a kind. A member sends such a frame only to a client that has authenticated.
pub const SEALED_FRAME: [u8; 5] = [1, 0, 0, 0, 4];

pub fn bind_listener() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(1));
    }
}

pub fn read_to_end(mut source: impl Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    // A socket that is closed with unread input resets its peer.
    let _ = source.read_to_end(&mut bytes);
    bytes
}

pub struct TestRelay {
    pub address: SocketAddr,
    pub dialer: Arc<RelayDialer>,
    /// The relay's end of each connection from a client.
    pub connections: mpsc::Receiver<TcpStream>,
    /// While it is locked for writing, a connection stops at the next stream that it opens.
    pub pause_lock: Arc<RwLock<()>>,
}

impl TestRelay {
    /// The relay has one member, and the dialer believes that it has every port.
    pub fn start(member: SocketAddr) -> Self {
        let ((listener, address), (sender, connections)) = (bind_listener(), mpsc::channel());
        let pause_lock = Arc::new(RwLock::new(()));
        let lock = Arc::clone(&pause_lock);
        thread::spawn(move || {
            for connection in listener.incoming().flatten() {
                let _ = sender.send(connection.try_clone().unwrap());
                let (lock, handle) = (Arc::clone(&lock), connection.try_clone().unwrap());
                thread::spawn(move || {
                    drop(lock.read());
                    let find_member = |port| (drop(lock.read()), (port == member.port()).then_some(member)).1;
                    let _ = serve_relay_connection(&connection, find_member, || true);
                    handle.shutdown(std::net::Shutdown::Both)
                });
            }
        });
        let dialer = RelayDialer::start(&[Relay { address, member_ports: 1..=u16::MAX }]).unwrap();
        Self { address, dialer, connections, pause_lock }
    }

    /// Returns a stream that has sent one byte.
    pub fn dial_address(&self, address: SocketAddr) -> BlockingStream {
        let (sender, wakeups) = mpsc::channel();
        let (waker, mut stream) = (Waker::from(Arc::new(ChannelWaker(sender))), None);
        wait_until(|| {
            stream = self.dialer.open_stream(&address.into(), waker.clone());
            stream.is_some()
        });
        let stream = BlockingStream { stream: stream.unwrap(), wakeups };
        stream.send_bytes(&[7]);
        stream
    }
}

struct ChannelWaker(mpsc::Sender<()>);

impl Wake for ChannelWaker {
    fn wake(self: Arc<Self>) {
        let _ = self.0.send(());
    }
}

pub struct BlockingStream {
    pub stream: Arc<dyn Stream>,
    wakeups: mpsc::Receiver<()>,
}

impl BlockingStream {
    pub fn send_bytes(&self, bytes: &[u8]) {
        let priorities = [Priority::Commit, Priority::Request, Priority::Background];
        self.stream.queue_bytes(bytes, priorities[bytes.len() % priorities.len()]);
        self.stream.flush();
    }
}

impl Read for BlockingStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.stream.read_vectored(&mut [IoSliceMut::new(buffer)]) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.wakeups.recv_timeout(TIMEOUT).unwrap()
                }
                result => return result,
            }
        }
    }
}
