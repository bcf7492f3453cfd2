//! Times bare messages between machines: what a commit costs on a network before any storage work.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{Parser, value_parser};

const LENGTH_BYTES: usize = 4;
const REPLY_BYTES: usize = 64;
const MAX_REQUEST_BYTES: u32 = 1 << 20;
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Parser)]
enum Command {
    /// Print the bound address, and answer each request with 64 bytes
    Serve { address: SocketAddr },
    /// Send rounds of one request to every server at a fixed rate, and print the latencies as JSON
    Measure(Load),
}

#[derive(clap::Args)]
struct Load {
    #[arg(required = true)]
    servers: Vec<SocketAddr>,
    /// Rounds per second
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=100_000))]
    rate: u32,
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u32).range(..=i64::from(MAX_REQUEST_BYTES)))]
    request_bytes: u32,
    /// Replies that complete a round
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u8).range(1..))]
    quorum: u8,
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..=600))]
    seconds: u32,
}

fn serve_requests(mut socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let (mut length, mut body) = ([0; LENGTH_BYTES], Vec::new());
    loop {
        socket.read_exact(&mut length)?;
        body.resize(u32::from_le_bytes(length).min(MAX_REQUEST_BYTES) as usize, 0);
        socket.read_exact(&mut body)?;
        socket.write_all(&[0; REPLY_BYTES])?;
    }
}

/// Returns each round's latency in microseconds, from its scheduled start.
fn measure_link(socket: &TcpStream, request: &[u8], schedule: &[Instant]) -> io::Result<Vec<u64>> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
    socket.set_write_timeout(Some(REPLY_TIMEOUT))?;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            schedule.iter().try_for_each(|start| {
                std::thread::sleep(start.saturating_duration_since(Instant::now()));
                { socket }.write_all(request)
            })
        });
        let read_reply = |start: &Instant| {
            { socket }.read_exact(&mut [0; REPLY_BYTES]).map(|()| start.elapsed().as_micros() as u64)
        };
        schedule.iter().map(read_reply).collect()
    })
}

fn summarize_latencies(mut latencies: Vec<u64>) -> serde_json::Value {
    latencies.sort_unstable();
    let get_percentile = |percent: usize| latencies[latencies.len() * percent / 100];
    serde_json::json!({ "p50_us": get_percentile(50), "p99_us": get_percentile(99) })
}

fn measure_load(Load { servers, rate, request_bytes, quorum, seconds }: Load) -> anyhow::Result<()> {
    let quorum = usize::from(quorum);
    anyhow::ensure!(quorum <= servers.len(), "--quorum {quorum} exceeds the {} servers", servers.len());
    let connect = |server| TcpStream::connect(server).with_context(|| format!("cannot connect to {server}"));
    let sockets = servers.iter().map(connect).collect::<anyhow::Result<Vec<_>>>()?;
    let request = [&request_bytes.to_le_bytes()[..], &vec![0; request_bytes as usize]].concat();
    let origin = Instant::now() + Duration::from_millis(100);
    let schedule: Vec<_> =
        (0..rate * seconds).map(|round| origin + Duration::from_secs(round.into()) / rate).collect();
    let links = std::thread::scope(|scope| {
        let threads: Vec<_> =
            sockets.iter().map(|socket| scope.spawn(|| measure_link(socket, &request, &schedule))).collect();
        threads.into_iter().map(|thread| thread.join().expect("measure_link does not panic")).collect()
    });
    let links: Vec<Vec<u64>> = io::Result::context(links, "a server stopped answering")?;
    let rounds = (0..schedule.len()).map(|round| {
        let mut latencies: Vec<_> = links.iter().map(|link| link[round]).collect();
        *latencies.select_nth_unstable(quorum - 1).1
    });
    let (round_trip, quorum) = (summarize_latencies(links.concat()), summarize_latencies(rounds.collect()));
    println!("{}", serde_json::json!({ "round_trip": round_trip, "quorum": quorum }));
    Ok(())
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Measure(load) => measure_load(load),
        Command::Serve { address } => {
            let listener =
                TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
            println!("{}", listener.local_addr()?);
            loop {
                let (socket, _) = listener.accept()?;
                std::thread::spawn(move || serve_requests(socket));
            }
        }
    }
}
