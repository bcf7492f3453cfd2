//! A TCP proxy that damages the frames between test endpoints.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;

use ramvault_transport::Address;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Default)]
pub struct Proxy {
    /// The probability of each of: drop, tamper, replay of an earlier frame, swap with the next frame.
    fault_rate: f64,
    connection_count: AtomicU64,
    /// Connections with a lower index forward nothing and stay open.
    first_live_connection: AtomicU64,
    /// While it is set, every frame is dropped and counted.
    pub is_dropping: AtomicBool,
    pub dropped_bytes: AtomicU64,
}

impl Proxy {
    pub fn new(fault_rate: f64) -> Arc<Self> {
        Arc::new(Self { fault_rate, ..Self::default() })
    }

    pub fn black_hole_open_connections(&self) {
        self.first_live_connection.store(self.connection_count.load(Ordering::SeqCst), Ordering::SeqCst);
    }

    /// Returns an address that leads to `target`. The threads end with the test process.
    pub fn add_target(self: &Arc<Self>, target: &Address) -> Address {
        let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), target.as_tcp().unwrap());
        let (address, proxy) = (listener.local_addr().unwrap(), Arc::clone(self));
        thread::spawn(move || {
            for inbound in listener.incoming().flatten() {
                let Ok(outbound) = TcpStream::connect(target) else { continue };
                let connection_index = proxy.connection_count.fetch_add(1, Ordering::SeqCst);
                let streams = [Arc::new(inbound), Arc::new(outbound)];
                for direction in 0..2 {
                    let (proxy, streams) = (Arc::clone(&proxy), streams.clone());
                    thread::spawn(move || {
                        let random = ChaCha8Rng::seed_from_u64(2 * connection_index + direction as u64);
                        let _ = proxy.forward_frames(
                            connection_index,
                            random,
                            &streams[direction],
                            &streams[1 - direction],
                        );
                        if proxy.is_live(connection_index) {
                            let _ = streams[1 - direction].shutdown(Shutdown::Both);
                        }
                    });
                }
            }
        });
        address.into()
    }

    fn is_live(&self, connection_index: u64) -> bool {
        connection_index >= self.first_live_connection.load(Ordering::SeqCst)
    }

    fn forward_frames(
        &self,
        connection_index: u64,
        mut random: ChaCha8Rng,
        mut input: &TcpStream,
        mut output: &TcpStream,
    ) -> io::Result<()> {
        output.set_nodelay(true)?;
        let (mut history, mut held) = (Vec::new(), Vec::new());
        loop {
            let mut prefix = [0; 4];
            input.read_exact(&mut prefix)?;
            let mut frame = [&prefix[..], &vec![0; u32::from_le_bytes(prefix) as usize]].concat();
            input.read_exact(&mut frame[4..])?;
            if self.is_dropping.load(Ordering::SeqCst) {
                self.dropped_bytes.fetch_add(frame.len() as u64, Ordering::SeqCst);
                continue;
            }
            history.push(frame.clone());
            if !self.is_live(connection_index) || random.random_bool(self.fault_rate) {
                continue;
            }
            if random.random_bool(self.fault_rate) {
                let index = random.random_range(4..frame.len());
                frame[index] ^= 1 << random.random_range(0..8);
            }
            if random.random_bool(self.fault_rate) {
                frame.extend_from_slice(&history[random.random_range(0..history.len())]);
            }
            frame.append(&mut held);
            if random.random_bool(self.fault_rate) {
                held = frame;
            } else {
                output.write_all(&frame)?;
            }
        }
    }
}
