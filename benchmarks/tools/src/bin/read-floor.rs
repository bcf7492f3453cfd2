//! Times the bare messages of one quorum read on loopback: no encryption, decoding or storage.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use clap::Parser;
use mio::{Events, Interest, Poll, Token};

const REQUEST_BYTES: usize = 64;
const REPLY_BYTES: usize = 512;
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

/// Sends a request to each member of one array at a time, waits for a quorum of replies, and prints
/// the latencies as JSON. Members are sleeping threads.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..))]
    arrays: u16,
    /// Members that receive each request
    #[arg(long, default_value_t = 13)]
    members: usize,
    #[arg(long, default_value_t = 10)]
    quorum: usize,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
}

struct Array {
    poll: Poll,
    sockets: Vec<mio::net::TcpStream>,
    /// Reply bytes still to arrive on each socket. Replies after the quorum are read with the next request's.
    pending_bytes: Vec<usize>,
}

impl Array {
    fn start(listener: &TcpListener, member_count: usize) -> io::Result<Self> {
        let poll = Poll::new()?;
        let start_member = |index| {
            let socket = TcpStream::connect(listener.local_addr()?)?;
            let (member_socket, _) = listener.accept()?;
            std::thread::spawn(move || serve_requests(member_socket));
            socket.set_nodelay(true)?;
            socket.set_nonblocking(true)?;
            let mut socket = mio::net::TcpStream::from_std(socket);
            poll.registry().register(&mut socket, Token(index), Interest::READABLE)?;
            Ok(socket)
        };
        let sockets = (0..member_count).map(start_member).collect::<io::Result<_>>()?;
        Ok(Self { poll, sockets, pending_bytes: vec![0; member_count] })
    }

    fn read_quorum(&mut self, quorum: usize, events: &mut Events) -> anyhow::Result<()> {
        for (socket, pending_bytes) in self.sockets.iter_mut().zip(&mut self.pending_bytes) {
            socket.write_all(&[0; REQUEST_BYTES])?;
            *pending_bytes += REPLY_BYTES;
        }
        let mut buffer = [0; 64 * REPLY_BYTES];
        while self.pending_bytes.iter().filter(|&&bytes| bytes == 0).count() < quorum {
            self.poll.poll(events, Some(REPLY_TIMEOUT))?;
            anyhow::ensure!(!events.is_empty(), "no reply within {REPLY_TIMEOUT:?}");
            for Token(index) in events.iter().map(|event| event.token()) {
                match self.sockets[index].read(&mut buffer) {
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                    result => self.pending_bytes[index] -= result?,
                }
            }
        }
        Ok(())
    }
}

fn serve_requests(mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    loop {
        socket.read_exact(&mut [0; REQUEST_BYTES])?;
        socket.write_all(&[0; REPLY_BYTES])?;
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { arrays, members, quorum, seconds } = Arguments::parse();
    anyhow::ensure!(quorum <= members, "--quorum {quorum} exceeds --members {members}");
    // The default size has 1,664 sockets.
    ramvault_host::raise_descriptor_limit()?;
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut arrays = (0..arrays).map(|_| Array::start(&listener, members)).collect::<io::Result<Vec<_>>>()?;
    let mut events = Events::with_capacity(members.max(1));
    let mut latencies = Vec::new();
    let deadline = Instant::now() + Duration::from_secs(seconds.into());
    while Instant::now() < deadline {
        let array_index = latencies.len() % arrays.len();
        let start = Instant::now();
        arrays[array_index].read_quorum(quorum, &mut events)?;
        latencies.push(start.elapsed().as_micros() as u64);
    }
    latencies.sort_unstable();
    let get_percentile = |percent: usize| latencies[latencies.len() * percent / 100];
    println!("{}", serde_json::json!({ "p50_us": get_percentile(50), "p99_us": get_percentile(99) }));
    Ok(())
}
