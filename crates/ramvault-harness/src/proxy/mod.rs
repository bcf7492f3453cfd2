//! A fault-injecting TCP proxy that plays the hostile host on every link, peer links included.
//!
//! Each slot's advertised address is a listener of this proxy. The proxy sees what a host sees: frame
//! boundaries, and the dialer's slot in the cleartext preamble. It holds no key.

mod connection;
mod policy;
#[cfg(test)]
mod tests;
mod worker;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use ramvault_host::{AddressTranslator, SlotId, raise_descriptor_limit};
use serde::Serialize;

pub use policy::{Action, FaultRates, FaultRatesError, Parties, Rule, RuleId};
use worker::{Command, Worker};

#[derive(Clone, Copy, Debug)]
pub struct ProxyConfig {
    pub rates: FaultRates,
    pub seed: u64,
    pub thread_count: usize,
    /// This array gets threads of its own, so that its frames do not queue behind all other arrays'
    /// bulk traffic. It is meant for the cache array, which carries every commit.
    pub dedicated_array: Option<usize>,
}

impl Default for ProxyConfig {
    fn default() -> Self {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        Self {
            rates: FaultRates::NONE,
            seed: 0,
            thread_count: (core_count / 2).clamp(1, 16),
            dedicated_array: None,
        }
    }
}

/// Totals since the proxy started.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ProxyCounters {
    /// Connections that reached an enclave. Each starts one handshake.
    pub connection_count: u64,
    pub frame_count: u64,
    pub dropped_count: u64,
    pub delayed_count: u64,
    pub replayed_count: u64,
    pub reordered_count: u64,
    pub tampered_count: u64,
    /// Failures of the proxy itself to accept or dial, normally for lack of file descriptors.
    pub socket_error_count: u64,
}

impl ProxyCounters {
    fn add(self, other: Self) -> Self {
        Self {
            connection_count: self.connection_count + other.connection_count,
            frame_count: self.frame_count + other.frame_count,
            dropped_count: self.dropped_count + other.dropped_count,
            delayed_count: self.delayed_count + other.delayed_count,
            replayed_count: self.replayed_count + other.replayed_count,
            reordered_count: self.reordered_count + other.reordered_count,
            tampered_count: self.tampered_count + other.tampered_count,
            socket_error_count: self.socket_error_count + other.socket_error_count,
        }
    }
}

struct WorkerHandle {
    commands: mpsc::Sender<(Command, mpsc::Sender<()>)>,
    waker: mio::Waker,
    counters: Arc<Mutex<ProxyCounters>>,
    thread: Option<JoinHandle<()>>,
}

/// Every method returns once its change is in effect. Dropping the proxy closes all connections.
pub struct Proxy {
    /// The shared workers, then those of the dedicated array.
    workers: Vec<WorkerHandle>,
    shared_count: usize,
    dedicated_array: Option<usize>,
    addresses: Mutex<foldhash::HashMap<SlotId, SocketAddr>>,
    next_rule_id: AtomicU64,
}

impl Proxy {
    /// Starts the worker threads, and raises this process's soft limit on file descriptors.
    pub fn start(config: ProxyConfig) -> io::Result<Self> {
        raise_descriptor_limit()?;
        let start_worker = |worker_index: usize| {
            let (commands, receiver) = mpsc::channel();
            let counters = Arc::default();
            let seed = config.seed.wrapping_mul(64).wrapping_add(worker_index as u64);
            let (worker, waker) = Worker::new(config.rates, seed, receiver, Arc::clone(&counters))?;
            let thread = thread::Builder::new().name("proxy".into()).spawn(move || worker.run())?;
            Ok(WorkerHandle { commands, waker, counters, thread: Some(thread) })
        };
        let (shared_count, dedicated_array) = (config.thread_count.max(1), config.dedicated_array);
        let dedicated_count = dedicated_array.map_or(0, |_| shared_count.div_ceil(8));
        let workers = (0..shared_count + dedicated_count).map(start_worker).collect::<io::Result<_>>()?;
        Ok(Self {
            workers,
            shared_count,
            dedicated_array,
            addresses: Mutex::default(),
            next_rule_id: AtomicU64::new(0),
        })
    }

    /// Sends the future connections of `dialers` to `target`, and closes their present ones that lead elsewhere.
    pub fn redirect(&self, link: SlotId, dialers: Parties, target: SocketAddr) {
        self.execute_commands([(self.get_owner(link), Command::Redirect { link, dialers, target })]);
    }

    /// Closes every connection of `array` that has one of `parties` at either end. Held frames are lost.
    pub fn disconnect(&self, array: usize, parties: Parties) {
        self.broadcast(|| Command::Disconnect { array, parties });
    }

    /// Drops all further frames on the present client connections of every array, and leaves them open.
    /// Later connections work, so one signer can be partitioned while another attaches.
    pub fn blackhole_clients(&self) {
        self.broadcast(|| Command::BlackholeClients);
    }

    pub fn set_rates(&self, rates: FaultRates) {
        self.broadcast(|| Command::SetRates(rates));
    }

    pub fn add_rule(&self, rule: Rule) -> RuleId {
        let id = RuleId(self.next_rule_id.fetch_add(1, Ordering::Relaxed));
        self.broadcast(|| Command::AddRule(id, rule));
        id
    }

    /// Applies `action` to everything that `parties` send or receive.
    pub fn isolate(&self, array: usize, parties: Parties, action: Action) -> [RuleId; 2] {
        [(parties, Parties::ALL), (Parties::ALL, parties)]
            .map(|(senders, receivers)| self.add_rule(Rule { array, senders, receivers, action }))
    }

    pub fn remove_rules(&self, ids: &[RuleId]) {
        self.broadcast(|| Command::RemoveRules(ids.to_vec()));
    }

    pub fn get_counters(&self) -> ProxyCounters {
        self.workers.iter().map(|worker| *worker.counters.lock()).fold(Default::default(), ProxyCounters::add)
    }

    /// Spreads the slots of each array over the workers, because one array may carry most of the traffic.
    fn get_owner(&self, link: SlotId) -> &WorkerHandle {
        let (shared, dedicated) = self.workers.split_at(self.shared_count);
        let workers = if self.dedicated_array == Some(link.array) { dedicated } else { shared };
        &workers[(link.array + usize::from(link.slot)) % workers.len()]
    }

    fn broadcast(&self, create_command: impl Fn() -> Command) {
        self.execute_commands(self.workers.iter().map(|worker| (worker, create_command())));
    }

    fn execute_commands<'a>(&self, commands: impl IntoIterator<Item = (&'a WorkerHandle, Command)>) {
        let (completion, completions) = mpsc::channel();
        for (worker, command) in commands {
            if worker.commands.send((command, completion.clone())).is_ok() {
                worker.waker.wake().expect("a write to the worker's eventfd cannot fail");
            }
        }
        // A worker drops its sender after the command, so `recv` returns when all have finished.
        drop(completion);
        let _ = completions.recv();
    }
}

impl AddressTranslator for Proxy {
    /// Returns the loopback address that forwards to `target`. A slot that exists keeps its address
    /// and is redirected for all dialers.
    fn advertise_address(&self, link: SlotId, target: SocketAddr) -> io::Result<SocketAddr> {
        let mut addresses = self.addresses.lock();
        if let Some(&address) = addresses.get(&link) {
            self.redirect(link, Parties::ALL, target);
            return Ok(address);
        }
        let listener = mio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = listener.local_addr()?;
        self.execute_commands([(self.get_owner(link), Command::AddLink { link, listener, target })]);
        addresses.insert(link, address);
        Ok(address)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.broadcast(|| Command::Stop);
        for thread in self.workers.iter_mut().filter_map(|worker| worker.thread.take()) {
            let _ = thread.join();
        }
    }
}
