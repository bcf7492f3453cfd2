//! A small volume for examples and for an application's own tests (feature `testing`).

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use mio::{Events, Poll, Registry, Token, Waker};
use ramvault_channel::testing::{FOUNDER_RELEASE, TestKeys};
use ramvault_channel::{BootKey, LocalNode, generate_random_bytes};
use ramvault_protocol::{Member, MemberConfig, MemberSetup, Slot, Timestamp};
use ramvault_transport::{Endpoint, EndpointEvent, EndpointSetup, Listener};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::driver::reserve_descriptors;
use crate::{
    Address, Addresses, ArraySpec, CreateError, Credential, DEFAULT_CACHE_LINE_COUNT, Evidence, Genesis,
    Geometry, Volume, VolumeSpec, block_on, create_migration_target, create_volume,
};

const STOP_TOKEN: Token = Token(usize::MAX);

/// One home array and one cache array, whose members run the real protocol on a thread of this
/// process and listen on loopback. Dropping it erases the volume.
pub struct TestVolume {
    /// For [`Volume::attach`].
    pub credential: Credential,
    /// For [`Volume::attach`].
    pub addresses: Addresses,
    stop_waker: Waker,
    thread: Option<JoinHandle<()>>,
}

impl TestVolume {
    /// Creates a blank volume of `capacity` sectors. It raises the soft descriptor limit to the hard limit.
    ///
    /// # Panics
    /// If `capacity` is not valid, or the operating system refuses a socket or a thread.
    pub fn start(capacity: u64) -> Self {
        Self::start_with(capacity, create_volume)
    }

    /// Like [`start`](Self::start), for a volume that this one can migrate to.
    pub fn start_migration_target(&self, capacity: u64) -> Self {
        Self::start_with(capacity, |spec| create_migration_target(spec, self.credential.compute_volume_id()))
    }

    fn start_with(
        capacity: u64,
        create_credential: impl FnOnce(&VolumeSpec) -> Result<Credential, CreateError>,
    ) -> Self {
        // Parallel tests start many volumes before any has opened its sockets, so no estimate suffices.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
        let slot_count = Geometry::STANDARD.slot_count();
        reserve_descriptors(2 * slot_count * (slot_count + 1)).expect("descriptors for two full meshes");
        let keys = TestKeys::generate();
        let create_founders = || (0..slot_count).map(|_| Founder::new(&keys)).collect::<Vec<_>>();
        let (home, cache) = (create_founders(), create_founders());
        let credential = create_credential(&VolumeSpec {
            capacity,
            platform_key: keys.platform_key.get_public_key(),
            release_key: keys.release_key.get_public_key(),
            min_release: FOUNDER_RELEASE,
            homes: vec![create_array_spec(Geometry::STANDARD, &home)],
            cache: create_array_spec(Geometry::CACHE, &cache),
            cache_line_count: DEFAULT_CACHE_LINE_COUNT,
        });
        let credential = credential.expect("a valid capacity");
        let addresses =
            Addresses { homes: vec![get_addresses(&home)], cache: get_addresses(&cache), relays: Vec::new() };

        let poll = Poll::new().expect("an epoll instance");
        let registry = Arc::new(poll.registry().try_clone().expect("a descriptor"));
        let stop_waker = Waker::new(poll.registry(), STOP_TOKEN).expect("an eventfd");
        let mut members = Vec::new();
        for (genesis, founders) in credential.iter_arrays().zip([home, cache]) {
            let peer_addresses = get_addresses(&founders);
            for (slot, founder) in (0..).map(Slot).zip(founders) {
                members.push(founder.start(genesis, slot, &peer_addresses, &registry, members.len()));
            }
        }
        let thread = Some(std::thread::spawn(|| run_members(poll, members)));
        Self { credential, addresses, stop_waker, thread }
    }

    /// Attaches with default options, which fences any earlier attachment.
    ///
    /// # Panics
    /// If the attach fails.
    pub fn attach(&self) -> Volume {
        block_on(Volume::attach(&self.credential, &self.addresses)).expect("the test volume is available")
    }
}

impl Drop for TestVolume {
    fn drop(&mut self) {
        if self.stop_waker.wake().is_ok() {
            self.thread.take().map(JoinHandle::join);
        }
    }
}

struct Founder {
    boot_key: BootKey,
    evidence: Evidence,
    listener: Listener,
}

impl Founder {
    fn new(keys: &TestKeys) -> Self {
        let boot_key = BootKey::generate();
        let evidence = keys.create_evidence(boot_key.get_public_key(), FOUNDER_RELEASE);
        let listener = Listener::bind(&Address::Tcp(([127, 0, 0, 1], 0).into())).expect("a loopback port");
        Self { boot_key, evidence, listener }
    }

    fn start(
        self,
        genesis: &Genesis,
        slot: Slot,
        peer_addresses: &[Address],
        registry: &Arc<Registry>,
        endpoint_index: usize,
    ) -> (Member, Endpoint) {
        let setup = MemberSetup {
            genesis: genesis.clone(),
            identity: genesis.founders[slot.index()],
            slot,
            memory: Box::new(vec![0; Member::get_table_bytes(genesis)]),
            seed: generate_random_bytes(),
            config: MemberConfig::default(),
        };
        let endpoint = Endpoint::new(EndpointSetup {
            node: Arc::new(LocalNode::member(self.boot_key, slot, self.evidence)),
            genesis,
            addresses: peer_addresses.iter().cloned().map(Some).collect(),
            listener: Some((self.listener, peer_addresses[slot.index()].clone())),
            registry: Arc::clone(registry),
            endpoint_index,
        });
        (Member::new(setup, Timestamp::ZERO).expect("a founder"), endpoint.expect("a registered listener"))
    }
}

fn create_array_spec(geometry: Geometry, founders: &[Founder]) -> ArraySpec {
    let founders =
        founders.iter().map(|founder| (founder.boot_key.get_public_key(), founder.evidence.clone()));
    ArraySpec { geometry, founders: founders.collect() }
}

fn get_addresses(founders: &[Founder]) -> Vec<Address> {
    founders.iter().map(|founder| founder.listener.get_address().clone()).collect()
}

fn run_members(mut poll: Poll, mut members: Vec<(Member, Endpoint)>) {
    let (origin, mut events) = (Instant::now(), Events::with_capacity(256));
    loop {
        let deadlines =
            members.iter().flat_map(|(member, endpoint)| [member.poll_timeout(), endpoint.poll_timeout()]);
        let timeout = deadlines.flatten().min().map(|deadline| deadline.saturating_sub(origin.elapsed()));
        // An interrupted poll returns no events, like a timeout.
        let _ = poll.poll(&mut events, timeout);
        for event in &events {
            let Some((_, endpoint)) = members.get_mut(Endpoint::get_endpoint_index(event.token())) else {
                return;
            };
            endpoint.handle_event(event);
        }
        let now = origin.elapsed();
        for (member, endpoint) in &mut members {
            while let Some(event) = endpoint.poll_event(now) {
                if let EndpointEvent::Message { from, message } = event {
                    let owner = member.record().owner;
                    member.set_owner_connected(owner.is_some_and(|owner| endpoint.has_session(owner.key)));
                    member.handle_message(now, from, message);
                }
            }
            endpoint.handle_timeout(now);
            if member.poll_timeout().is_some_and(|deadline| deadline <= now) {
                member.handle_timeout(now);
            }
            while let Some(transmit) = member.poll_transmit() {
                endpoint.send(now, &transmit);
            }
            endpoint.flush(now);
        }
    }
}
