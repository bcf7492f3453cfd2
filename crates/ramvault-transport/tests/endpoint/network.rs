//! Runs the endpoints of one (4, 1) array on one thread, with a clock that tests can advance.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use ramvault_channel::testing::TestKeys;
use ramvault_channel::{BootKey, LocalNode};
use ramvault_protocol::message::Body;
use ramvault_protocol::{
    Destination, Genesis, Message, NodeKey, SectorIndex, Segment, Slot, Timestamp, Transmit,
};
use ramvault_transport::{
    Address, EndpointEvent, EndpointId, EndpointMut, EndpointSetup, Listener, MemberEndpoint, Transport,
};

use crate::proxy::Proxy;

pub const SLOT_COUNT: usize = 5;

pub struct Node {
    pub transport: Transport,
    pub id: EndpointId,
    poll: Poll,
    pub key: NodeKey,
    /// The sender and id of each received message.
    pub received: Vec<(NodeKey, u32)>,
    /// The endpoint that got each of `received`.
    pub receivers: Vec<EndpointId>,
    pub enclave_key: Option<NodeKey>,
    pub is_paused: bool,
}

impl Node {
    pub fn get_endpoint(&mut self) -> EndpointMut<'_> {
        self.transport.get_endpoint_mut(self.id)
    }

    pub fn defer_send(&mut self, now: Timestamp, transmit: Transmit) {
        self.transport.defer_send(now, self.id, transmit.destination, transmit.message.into());
    }
}

/// A further array, whose members share the initial members' enclaves.
pub struct Array {
    pub genesis: Genesis,
    /// By slot.
    pub ids: Vec<EndpointId>,
    pub keys: Vec<NodeKey>,
}

pub struct Network {
    pub keys: TestKeys,
    pub genesis: Genesis,
    /// The advertised addresses of the initial members, which are nodes `0..SLOT_COUNT`.
    pub addresses: Vec<Option<Address>>,
    nodes: Vec<Option<Node>>,
    origin: Instant,
    skipped_time: Duration,
    frozen_time: Option<Timestamp>,
}

/// Returns a message of about `padding_bytes` that carries `id`.
pub fn create_transmit(destination: Destination, id: u32, padding_bytes: usize) -> Transmit {
    let body = Body::RepairHint { sectors: vec![SectorIndex(u32::MAX); padding_bytes / 5] };
    Transmit { destination, message: Message { segment: Segment(id.into()), body } }
}

pub fn bind_loopback() -> Listener {
    Listener::bind(&"127.0.0.1:0".parse().unwrap()).unwrap()
}

pub fn bind_unix_socket(directory: &Path, index: usize) -> Listener {
    Listener::bind(&Address::Unix(directory.join(index.to_string()))).unwrap()
}

impl Network {
    pub fn start() -> Self {
        Self::start_with(|_| bind_loopback(), Address::clone)
    }

    pub fn start_behind(proxy: &Arc<Proxy>) -> Self {
        Self::start_with(|_| bind_loopback(), |address| proxy.add_target(address))
    }

    /// Returns once all initial members are connected. `advertise` maps a listen address to the advertised one.
    pub fn start_with(
        bind: impl Fn(usize) -> Listener,
        mut advertise: impl FnMut(&Address) -> Address,
    ) -> Self {
        let keys = TestKeys::generate();
        let (genesis, initial_members) = keys.create_array();
        let listeners: Vec<_> = (0..SLOT_COUNT).map(bind).collect();
        let addresses: Vec<_> =
            listeners.iter().map(|listener| Some(advertise(listener.get_address()))).collect();
        let mut network = Self {
            keys,
            genesis,
            addresses: addresses.clone(),
            nodes: Vec::new(),
            origin: Instant::now(),
            skipped_time: Duration::ZERO,
            frozen_time: None,
        };
        for ((initial_member, listener), address) in
            initial_members.into_iter().zip(listeners).zip(&addresses)
        {
            network.add_node(initial_member, Some((listener, address.clone().unwrap())), addresses.clone());
        }
        network.wait_until(|network| {
            (0..SLOT_COUNT).all(|index| network.count_connected(index) == SLOT_COUNT - 1)
        });
        network
    }

    pub fn add_node(
        &mut self,
        node: LocalNode,
        listener: Option<(Listener, Address)>,
        addresses: Vec<Option<Address>>,
    ) -> usize {
        let (key, poll) = (node.get_key(), Poll::new().unwrap());
        let registry = Arc::new(poll.registry().try_clone().unwrap());
        let mut enclave_key = None;
        let (mut transport, member) = match listener {
            None => (Transport::for_client(registry, node.into()), None),
            Some((listener, advertised_address)) => {
                let key = BootKey::generate();
                let public_key = *enclave_key.insert(key.get_public_key());
                let mut transport = Transport::for_enclave(registry, key.into());
                transport.add_listener(listener).unwrap();
                transport.set_versions(node.get_versions());
                let (key, slot, evidence) = node.into_member_parts();
                transport.set_evidence(self.keys.create_evidence(public_key, evidence.certificate.release));
                (transport, Some(MemberEndpoint { key, slot, advertised_address, evidence: Some(evidence) }))
            }
        };
        let id = transport.add_endpoint(EndpointSetup { genesis: &self.genesis, addresses, member }).unwrap();
        self.nodes.push(Some(Node {
            transport,
            id,
            poll,
            key,
            received: Vec::new(),
            receivers: Vec::new(),
            enclave_key,
            is_paused: false,
        }));
        self.nodes.len() - 1
    }

    pub fn add_member(&mut self, slot: Slot, release: u32, listener: Listener) -> usize {
        let address = listener.get_address().clone();
        self.add_node(
            self.keys.create_member(slot, release),
            Some((listener, address)),
            self.addresses.clone(),
        )
    }

    /// Returns once the client is connected to every slot.
    pub fn connect_client(&mut self) -> usize {
        let client =
            self.add_node(LocalNode::client(&self.keys.credential_key), None, self.addresses.clone());
        self.wait_until(|network| network.count_connected(client) == SLOT_COUNT);
        client
    }

    pub fn add_array(&mut self) -> Array {
        let boot_keys = [(); SLOT_COUNT].map(|()| BootKey::generate());
        let keys = Vec::from_iter(boot_keys.iter().map(BootKey::get_public_key));
        let (genesis, addresses) =
            (self.keys.create_genesis(self.genesis.geometry, 64, &keys), self.addresses.clone());
        let ids = boot_keys.into_iter().enumerate().map(|(index, key)| {
            let advertised_address = addresses[index].clone().unwrap();
            let member =
                Some(MemberEndpoint { key, slot: Slot(index as u8), advertised_address, evidence: None });
            let setup = EndpointSetup { genesis: &genesis, addresses: addresses.clone(), member };
            self.get_node(index).transport.add_endpoint(setup).unwrap()
        });
        Array { ids: ids.collect(), genesis, keys }
    }

    pub fn add_client_endpoint(&mut self, client: usize, array: &Array) -> EndpointId {
        let setup =
            EndpointSetup { genesis: &array.genesis, addresses: self.addresses.clone(), member: None };
        self.get_node(client).transport.add_endpoint(setup).unwrap()
    }

    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index] = None;
    }

    pub fn get_node(&mut self, index: usize) -> &mut Node {
        self.nodes[index].as_mut().unwrap()
    }

    pub fn get_tcp_address(&self, slot: usize) -> SocketAddr {
        self.addresses[slot].as_ref().unwrap().as_tcp().unwrap()
    }

    pub fn get_time(&self) -> Timestamp {
        self.frozen_time.unwrap_or_else(|| self.origin.elapsed() + self.skipped_time)
    }

    pub fn skip_time(&mut self, duration: Duration) {
        self.skipped_time += duration;
    }

    pub fn freeze_time(&mut self) {
        self.frozen_time = Some(self.get_time());
    }

    pub fn count_connected(&mut self, index: usize) -> usize {
        let id = self.get_node(index).id;
        self.count_channels(index, id)
    }

    pub fn count_channels(&mut self, index: usize, id: EndpointId) -> usize {
        let endpoint = self.get_node(index).transport.get_endpoint(id);
        (0..SLOT_COUNT as u8).filter(|&slot| endpoint.is_connected(Slot(slot))).count()
    }

    pub fn send_from(&mut self, from: usize, id: EndpointId, transmit: &Transmit) -> bool {
        let now = self.get_time();
        self.get_node(from).transport.get_endpoint_mut(id).send(now, transmit)
    }

    /// Sends a message of about `padding_bytes` that carries `id`.
    pub fn send_message(
        &mut self,
        from: usize,
        destination: Destination,
        id: u32,
        padding_bytes: usize,
    ) -> bool {
        let endpoint_id = self.get_node(from).id;
        self.send_from(from, endpoint_id, &create_transmit(destination, id, padding_bytes))
    }

    /// Retransmits a message until node `to` has it.
    pub fn deliver_message(&mut self, from: usize, destination: Destination, to: usize, id: u32) {
        let expected = (self.get_node(from).key, id);
        self.wait_until(|network| {
            network.send_message(from, destination, id, 0);
            network.get_node(to).received.contains(&expected)
        });
    }

    /// Returns whether any node had input.
    pub fn run_iteration(&mut self) -> bool {
        let mut events = Events::with_capacity(256);
        let mut has_input = false;
        for node in self.nodes.iter_mut().flatten() {
            node.poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            events.iter().for_each(|event| node.transport.handle_event(event));
            has_input |= !events.is_empty();
        }
        has_input |= self.has_unread_input();
        if !has_input {
            std::thread::sleep(Duration::from_millis(1));
        }
        let now = self.get_time();
        for node in self.nodes.iter_mut().flatten().filter(|node| !node.is_paused) {
            while let Some((id, event)) = node.transport.poll_event(now) {
                if let EndpointEvent::Message { from, message } = event {
                    node.receivers.push(id);
                    node.received.push((from.key(), message.segment.0.try_into().unwrap()));
                }
            }
            node.transport.handle_timeout(now);
            node.transport.flush(now);
        }
        has_input
    }

    #[track_caller]
    pub fn wait_until(&mut self, condition: impl FnMut(&mut Self) -> bool) {
        self.wait_with_description("the condition holds", condition);
    }

    #[track_caller]
    pub fn wait_with_description(&mut self, description: &str, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition(self) {
            assert!(Instant::now() < deadline, "timed out waiting until {description}");
            self.run_iteration();
        }
    }

    /// Advances the clock by `duration` in small steps, and handles all input between them.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.get_time() + duration;
        while self.get_time() < end {
            // An iteration without input may still write on a timer, so it takes two to find none.
            while self.run_iteration() || self.run_iteration() {}
            self.skip_time(Duration::from_millis(50));
        }
    }

    fn has_unread_input(&self) -> bool {
        self.nodes.iter().flatten().any(|node| {
            !node.is_paused
                && (node.transport.poll_timeout() == Some(Duration::ZERO) || node.transport.is_verifying())
        })
    }
}
