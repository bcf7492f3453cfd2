//! One proxy thread: an event loop over its share of the listeners and their connections.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Instant;

use foldhash::HashMap;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::Mutex;
use ramvault_host::SlotId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::connection::{Deferred, Direction, FaultInjector, get_frame, parse_dialer};
use super::{Action, FaultRates, Parties, ProxyCounters, Rule, RuleId};

const WAKER_TOKEN: Token = Token(usize::MAX);
/// Marks the token of a listener. The token of a stream is `2 * connection_id + side`.
const LISTENER_BIT: usize = 1 << (usize::BITS - 2);
const DIALER: usize = 0;
const TARGET: usize = 1;
const STREAM_INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);
/// Delayed and replayed frames beyond this total are dropped.
const MAX_DEFERRED_BYTES: usize = 64 << 20;

pub(super) enum Command {
    AddLink { link: SlotId, listener: TcpListener, target: SocketAddr },
    Redirect { link: SlotId, dialers: Parties, target: SocketAddr },
    Disconnect { array: usize, parties: Parties },
    BlackholeClients,
    SetRates(FaultRates),
    AddRule(RuleId, Rule),
    RemoveRules(Vec<RuleId>),
    Stop,
}

struct Link {
    id: SlotId,
    listener: TcpListener,
    /// Disjoint sets of dialers that cover all parties, each with its target.
    routes: Vec<(Parties, SocketAddr)>,
}

struct Connection {
    link: SlotId,
    /// The dialer and its target, known once the preamble has arrived.
    route: Option<(Parties, SocketAddr)>,
    is_established: bool,
    is_blackholed: bool,
    streams: [Option<TcpStream>; 2],
    /// Indexed by the sending side.
    directions: [Direction; 2],
}

impl Connection {
    fn apply_rules(&mut self, rules: &[(RuleId, Rule)]) {
        let Some((dialer, _)) = self.route else { return };
        let parties = [dialer, Parties::from_slots([self.link.slot])];
        for (side, direction) in self.directions.iter_mut().enumerate() {
            let matching_rules = rules.iter().map(|(_, rule)| rule).filter(|rule| {
                rule.array == self.link.array
                    && rule.senders.intersects(parties[side])
                    && rule.receivers.intersects(parties[1 - side])
            });
            let blackhole_action = self.is_blackholed.then_some(Action::Drop);
            direction.set_action(matching_rules.map(|rule| rule.action).max().max(blackhole_action));
        }
    }
}

pub(super) struct Worker {
    poll: Poll,
    commands: mpsc::Receiver<(Command, mpsc::Sender<()>)>,
    published_counters: Arc<Mutex<ProxyCounters>>,
    links: Vec<Link>,
    connections: HashMap<usize, Connection>,
    rules: Vec<(RuleId, Rule)>,
    injector: FaultInjector,
    /// (deadline, unique id) -> (token of the sending side, work).
    timers: BTreeMap<(Instant, usize), (Token, Deferred)>,
    deferred_bytes: usize,
    next_id: usize,
    read_buffer: Vec<u8>,
}

impl Worker {
    pub fn new(
        rates: FaultRates,
        seed: u64,
        commands: mpsc::Receiver<(Command, mpsc::Sender<()>)>,
        published_counters: Arc<Mutex<ProxyCounters>>,
    ) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let random = ChaCha8Rng::seed_from_u64(seed);
        let worker = Self {
            poll,
            commands,
            published_counters,
            links: Vec::new(),
            connections: HashMap::default(),
            rules: Vec::new(),
            injector: FaultInjector { rates, random, counters: Default::default(), deferred: Vec::new() },
            timers: BTreeMap::new(),
            deferred_bytes: 0,
            next_id: 0,
            read_buffer: vec![0; 128 << 10],
        };
        Ok((worker, waker))
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(1024);
        loop {
            let next_deadline = self.timers.first_key_value().map(|((deadline, _), _)| *deadline);
            let timeout = next_deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if let Err(error) = self.poll.poll(&mut events, timeout) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "epoll_wait failed: {error}");
            }
            for event in &events {
                match event.token() {
                    WAKER_TOKEN => {}
                    Token(token) if token & LISTENER_BIT != 0 => {
                        self.accept_connections(token & !LISTENER_BIT)
                    }
                    Token(token) => self.handle_stream_event(token / 2, token % 2, event),
                }
            }
            self.fire_timers();
            *self.published_counters.lock() = self.injector.counters;
            while let Ok((command, _completion)) = self.commands.try_recv() {
                if matches!(command, Command::Stop) {
                    return;
                }
                self.execute_command(command);
            }
        }
    }

    fn execute_command(&mut self, command: Command) {
        match command {
            Command::AddLink { link, mut listener, target } => {
                let token = Token(LISTENER_BIT | self.links.len());
                if self.poll.registry().register(&mut listener, token, Interest::READABLE).is_err() {
                    self.injector.counters.socket_error_count += 1;
                }
                self.links.push(Link { id: link, listener, routes: vec![(Parties::ALL, target)] });
            }
            Command::Redirect { link, dialers, target } => {
                for Link { routes, .. } in self.links.iter_mut().filter(|candidate| candidate.id == link) {
                    routes.iter_mut().for_each(|(parties, _)| *parties = parties.difference(dialers));
                    routes.retain(|(parties, _)| parties.intersects(Parties::ALL));
                    routes.push((dialers, target));
                }
                self.connections.retain(|_, connection| {
                    let is_stale = |(dialer, old): (Parties, _)| dialers.intersects(dialer) && old != target;
                    connection.link != link || !connection.route.is_some_and(is_stale)
                });
            }
            Command::Disconnect { array, parties } => self.connections.retain(|_, connection| {
                let target = Parties::from_slots([connection.link.slot]);
                let ends = connection.route.map_or(target, |(dialer, _)| dialer.union(target));
                connection.link.array != array || !parties.intersects(ends)
            }),
            Command::BlackholeClients => {
                for connection in self.connections.values_mut() {
                    connection.is_blackholed = matches!(connection.route, Some((Parties::CLIENTS, _)));
                    connection.apply_rules(&self.rules);
                }
            }
            Command::SetRates(rates) => self.injector.rates = rates,
            Command::AddRule(id, rule) => {
                self.rules.push((id, rule));
                self.refresh_rules(&[rule.array]);
            }
            Command::RemoveRules(ids) => {
                let removed = self.rules.extract_if(.., |(id, _)| ids.contains(id));
                let arrays: Vec<usize> = removed.map(|(_, rule)| rule.array).collect();
                self.refresh_rules(&arrays);
            }
            Command::Stop => {}
        }
    }

    fn refresh_rules(&mut self, arrays: &[usize]) {
        let mut connection_ids = Vec::new();
        for (&connection_id, connection) in &mut self.connections {
            if arrays.contains(&connection.link.array) {
                connection.apply_rules(&self.rules);
                connection_ids.push(connection_id);
            }
        }
        connection_ids.into_iter().for_each(|connection_id| self.drive_connection(connection_id));
    }

    fn accept_connections(&mut self, link_index: usize) {
        loop {
            let link = &self.links[link_index];
            let result = link.listener.accept().and_then(|(mut stream, _)| {
                stream.set_nodelay(true)?;
                self.next_id += 1;
                self.poll.registry().register(&mut stream, Token(2 * self.next_id), STREAM_INTEREST)?;
                Ok(stream)
            });
            let streams = match result {
                Ok(stream) => [Some(stream), None],
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
                Err(_) => {
                    self.injector.counters.socket_error_count += 1;
                    return;
                }
            };
            let directions = Default::default();
            let connection = Connection {
                link: link.id,
                route: None,
                is_established: false,
                is_blackholed: false,
                streams,
                directions,
            };
            self.connections.insert(self.next_id, connection);
        }
    }

    fn handle_stream_event(&mut self, connection_id: usize, side: usize, event: &mio::event::Event) {
        let Some(connection) = self.connections.get_mut(&connection_id) else { return };
        let is_closing = event.is_read_closed() || event.is_error();
        if side == TARGET && !is_closing && !connection.is_established {
            connection.is_established = true;
            self.injector.counters.connection_count += 1;
        }
        connection.directions[side].is_closing |= is_closing;
        connection.directions[side].is_readable |= is_closing || event.is_readable();
        self.drive_connection(connection_id);
    }

    fn fire_timers(&mut self) {
        let now = Instant::now();
        while let Some(entry) = self.timers.first_entry().filter(|entry| entry.key().0 <= now) {
            let (Token(token), deferred) = entry.remove();
            if let Deferred::Deliver(frame) = &deferred {
                self.deferred_bytes -= frame.len();
            }
            if let Some(connection) = self.connections.get_mut(&(token / 2)) {
                connection.directions[token % 2].handle_deferred(deferred);
                self.drive_connection(token / 2);
            }
        }
    }

    /// Moves all bytes that can move, and closes the connection once either side's last frame is delivered.
    fn drive_connection(&mut self, connection_id: usize) {
        for side in [DIALER, TARGET] {
            let is_open = self.forward_input(connection_id, side).unwrap_or(false);
            self.schedule_deferred(Token(2 * connection_id + side));
            if !is_open {
                self.connections.remove(&connection_id);
                return;
            }
        }
    }

    /// Forwards what `side` has sent. Returns whether the connection stays open.
    fn forward_input(&mut self, connection_id: usize, side: usize) -> io::Result<bool> {
        let Some(connection) = self.connections.get_mut(&connection_id) else { return Ok(false) };
        loop {
            let direction = &mut connection.directions[side];
            if let Some(receiver) = &mut connection.streams[1 - side] {
                direction.flush(receiver);
            }
            if direction.is_finished {
                return Ok(!direction.is_drained());
            }
            let can_read = direction.is_readable && !direction.is_full();
            let Some(sender) = connection.streams[side].as_mut().filter(|_| can_read) else {
                return Ok(true);
            };
            let read_bytes = match sender.read(&mut self.read_buffer) {
                Ok(read_bytes @ 1..) => read_bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    direction.is_readable = false;
                    continue;
                }
                Ok(0) | Err(_) => {
                    direction.is_finished = true;
                    continue;
                }
            };
            direction.is_readable = read_bytes == self.read_buffer.len() || direction.is_closing;
            let bytes = &mut self.read_buffer[..read_bytes];
            if connection.route.is_some() {
                direction.receive_bytes(bytes, &mut self.injector)?;
                continue;
            }
            direction.input.extend_from_slice(bytes);
            let Some(dialer) = get_frame(&direction.input)?.map(parse_dialer) else { continue };
            let link = self.links.iter().find(|link| link.id == connection.link);
            let route = link.and_then(|link| link.routes.iter().find(|route| route.0.intersects(dialer)));
            let Some(&(_, target)) = route else { return Ok(false) };
            let token = Token(2 * connection_id + TARGET);
            let stream = dial_target(&self.poll, target, token).inspect_err(|error| {
                let is_own_failure = error.kind() != io::ErrorKind::ConnectionRefused;
                self.injector.counters.socket_error_count += u64::from(is_own_failure);
            })?;
            connection.streams[TARGET] = Some(stream);
            connection.route = Some((dialer, target));
            connection.apply_rules(&self.rules);
            connection.directions[DIALER].receive_bytes(&mut [], &mut self.injector)?;
        }
    }

    fn schedule_deferred(&mut self, token: Token) {
        for (delay, deferred) in self.injector.deferred.drain(..) {
            if let Deferred::Deliver(frame) = &deferred {
                if self.deferred_bytes + frame.len() > MAX_DEFERRED_BYTES {
                    continue;
                }
                self.deferred_bytes += frame.len();
            }
            self.next_id += 1;
            self.timers.insert((Instant::now() + delay, self.next_id), (token, deferred));
        }
    }
}

fn dial_target(poll: &Poll, target: SocketAddr, token: Token) -> io::Result<TcpStream> {
    let mut stream = TcpStream::connect(target)?;
    stream.set_nodelay(true)?;
    poll.registry().register(&mut stream, token, STREAM_INTEREST)?;
    Ok(stream)
}
