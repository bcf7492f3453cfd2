//! Times bare messages between machines: what a commit costs on a network before any storage work.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{Parser, value_parser};
use serde_json::json;

const MAX_MESSAGE_BYTES: u32 = 1 << 20;
/// Replies that a download keeps requested on each link, so that no round trip leaves it idle.
const DOWNLOAD_WINDOW: usize = 4;
/// A link that is silent for this long has failed, and each of its later rounds counts as this long.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Parser)]
enum Command {
    /// Print the bound address, and answer each request
    Serve { address: SocketAddr },
    /// Send rounds of one request to every server at a fixed rate, and print the latencies as JSON
    Measure(Load),
    /// Download from all servers at once, as fast as the network allows, and print the rate as JSON
    Download(Download),
}

#[derive(clap::Args)]
struct Download {
    #[arg(required = true, value_name = "HOST:PORT")]
    servers: Vec<String>,
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..=600))]
    seconds: u32,
}

/// The defaults are what a signer exchanges with each of 13 hosts at 20,000 updates/s.
#[derive(clap::Args)]
struct Load {
    #[arg(required = true, value_name = "HOST:PORT")]
    servers: Vec<String>,
    /// Rounds per second
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// By default, one host's shards of 20 commits and 2 write-backs
    #[arg(long, default_value_t = 13_000, value_parser = value_parser!(u32).range(..=i64::from(MAX_MESSAGE_BYTES)))]
    request_bytes: u32,
    /// By default, an acknowledgment and one host's shards of 2 cold reads
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..=i64::from(MAX_MESSAGE_BYTES)))]
    reply_bytes: u32,
    /// Replies that complete a round
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u8).range(1..))]
    quorum: u8,
    #[arg(long, default_value_t = 5, value_parser = value_parser!(u32).range(1..=600))]
    seconds: u32,
}

/// A request is its body's length, the reply's length, and the body.
fn serve_requests(socket: TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let (mut reader, mut buffer) =
        (io::BufReader::with_capacity(MAX_MESSAGE_BYTES as usize, &socket), Vec::new());
    loop {
        let mut header = [[0; 4]; 2];
        reader.read_exact(header.as_flattened_mut())?;
        let [request_bytes, reply_bytes] =
            header.map(|length| u32::from_le_bytes(length).min(MAX_MESSAGE_BYTES) as usize);
        buffer.resize(request_bytes.max(reply_bytes), 0);
        reader.read_exact(&mut buffer[..request_bytes])?;
        (&socket).write_all(&buffer[..reply_bytes])?;
    }
}

fn connect_server(server: &str) -> anyhow::Result<TcpStream> {
    let socket = TcpStream::connect(server).with_context(|| format!("cannot connect to {server}"))?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
    socket.set_write_timeout(Some(REPLY_TIMEOUT))?;
    Ok(socket)
}

/// Returns each round's latency in microseconds, from its scheduled start, until the link fails.
fn measure_link(socket: &TcpStream, request: &[u8], reply_bytes: u32, schedule: &[Instant]) -> Vec<u64> {
    std::thread::scope(|scope| {
        scope.spawn(|| {
            schedule.iter().try_for_each(|start| {
                std::thread::sleep(start.saturating_duration_since(Instant::now()));
                { socket }.write_all(request)
            })
        });
        let mut reply = vec![0; reply_bytes as usize];
        let read_reply = |start: &Instant| {
            { socket }.read_exact(&mut reply).ok().map(|()| start.elapsed().as_micros() as u64)
        };
        schedule.iter().map_while(read_reply).collect()
    })
}

fn compute_percentile(latencies: &[u64], percent: usize) -> Option<u64> {
    let index = latencies.len() * percent / 100;
    (!latencies.is_empty()).then(|| *latencies.to_vec().select_nth_unstable(index).1)
}

fn summarize_latencies(latencies: &[u64]) -> serde_json::Value {
    json!({ "p50_us": compute_percentile(latencies, 50), "p99_us": compute_percentile(latencies, 99) })
}

fn measure_load(load: Load) -> anyhow::Result<()> {
    let Load { servers, rate, request_bytes, reply_bytes, quorum, seconds } = load;
    let quorum = usize::from(quorum);
    anyhow::ensure!(quorum <= servers.len(), "--quorum {quorum} exceeds the {} servers", servers.len());
    let sockets = servers.iter().map(|server| connect_server(server)).collect::<anyhow::Result<Vec<_>>>()?;
    let header = [request_bytes, reply_bytes].map(u32::to_le_bytes);
    let request = [header.as_flattened(), &vec![0; request_bytes as usize]].concat();
    let origin = Instant::now() + Duration::from_millis(100);
    let schedule: Vec<_> =
        (0..rate * seconds).map(|round| origin + Duration::from_secs(round.into()) / rate).collect();
    let links: Vec<Vec<u64>> = std::thread::scope(|scope| {
        let threads: Vec<_> = sockets
            .iter()
            .map(|socket| scope.spawn(|| measure_link(socket, &request, reply_bytes, &schedule)))
            .collect();
        threads.into_iter().map(|thread| thread.join().expect("measure_link does not panic")).collect()
    });
    let timeout_us = REPLY_TIMEOUT.as_micros() as u64;
    let rounds = Vec::from_iter((0..schedule.len()).map(|round| {
        let mut latencies = Vec::from_iter(links.iter().map(|link| *link.get(round).unwrap_or(&timeout_us)));
        *latencies.select_nth_unstable(quorum - 1).1
    }));
    let report = json!({
        "round_trip": summarize_latencies(&links.concat()),
        "quorum": summarize_latencies(&rounds),
        "worst_second_p99_us": rounds.chunks(rate as usize).filter_map(|second| compute_percentile(second, 99)).max(),
        "failed_server_count": links.iter().filter(|link| link.len() < schedule.len()).count(),
    });
    println!("{report}");
    Ok(())
}

/// Returns the bytes that arrive until `deadline`.
fn download_replies(mut socket: &TcpStream, deadline: Instant) -> io::Result<u64> {
    let request = [0, MAX_MESSAGE_BYTES].map(u32::to_le_bytes);
    let (mut reply, mut byte_count) = (vec![0; MAX_MESSAGE_BYTES as usize], 0);
    socket.write_all(&request.as_flattened().repeat(DOWNLOAD_WINDOW))?;
    while Instant::now() < deadline {
        socket.read_exact(&mut reply)?;
        socket.write_all(request.as_flattened())?;
        byte_count += u64::from(MAX_MESSAGE_BYTES);
    }
    Ok(byte_count)
}

fn measure_download(Download { servers, seconds }: Download) -> anyhow::Result<()> {
    let sockets = servers.iter().map(|server| connect_server(server)).collect::<anyhow::Result<Vec<_>>>()?;
    let start = Instant::now();
    let deadline = start + Duration::from_secs(seconds.into());
    let byte_count = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            sockets.iter().map(|socket| scope.spawn(move || download_replies(socket, deadline))),
        );
        let results =
            threads.into_iter().map(|thread| thread.join().expect("download_replies does not panic"));
        results
            .zip(&servers)
            .map(|(result, server)| result.with_context(|| format!("cannot download from {server}")))
            .sum::<anyhow::Result<u64>>()
    })?;
    println!("{}", json!({ "bytes_per_s": (byte_count as f64 / start.elapsed().as_secs_f64()).round() }));
    Ok(())
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Measure(load) => measure_load(load),
        Command::Download(download) => measure_download(download),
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
