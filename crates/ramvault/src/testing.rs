//! A small volume for examples and for an application's own tests (feature `testing`).

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use ramvault_channel::testing::{INITIAL_RELEASE, TestKeys};
use ramvault_channel::{BootKey, generate_random_bytes};
use ramvault_protocol::{Member, MemberConfig, MemberSetup, Slot, Timestamp};
use ramvault_transport::{EndpointEvent, EndpointId, EndpointSetup, Listener, MemberEndpoint, Transport};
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

    /// Like [`start`](Self::start), for a volume that a backup of `source` can be restored into.
    pub fn start_restore_target(source: crate::VolumeId, capacity: u64) -> Self {
        Self::start_with(capacity, |spec| create_migration_target(spec, source.derive_restore_id()))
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
        let create_initial_member = |_| {
            let key = BootKey::generate();
            let evidence = keys.create_evidence(key.get_public_key(), INITIAL_RELEASE);
            (key, evidence)
        };
        let create_initial_members = || (0..slot_count).map(create_initial_member).collect::<Vec<_>>();
        let (home, cache) = (create_initial_members(), create_initial_members());
        let credential = create_credential(&VolumeSpec {
            capacity,
            platform_key: keys.platform_key.get_public_key(),
            release_key: keys.release_key.get_public_key(),
            min_release: INITIAL_RELEASE,
            homes: vec![create_array_spec(Geometry::STANDARD, &home)],
            cache: create_array_spec(Geometry::CACHE, &cache),
            cache_line_count: DEFAULT_CACHE_LINE_COUNT,
        });
        let credential = credential.expect("a valid capacity");
        let mut enclaves = Vec::from_iter((0..slot_count).map(|_| TestEnclave::new(&keys)));
        let addresses = Vec::from_iter(enclaves.iter().map(|enclave| enclave.address.clone()));
        for (genesis, initial_members) in credential.iter_arrays().zip([home, cache]) {
            for ((slot, initial_member), enclave) in (0..).map(Slot).zip(initial_members).zip(&mut enclaves) {
                enclave.add_member(genesis, slot, initial_member, &addresses);
            }
        }
        let addresses = Addresses { homes: vec![addresses.clone()], cache: addresses };

        let poll = Poll::new().expect("an epoll instance");
        let stop_waker = Waker::new(poll.registry(), STOP_TOKEN).expect("an eventfd");
        for (index, enclave) in enclaves.iter().enumerate() {
            let source = &mut SourceFd(&enclave.poll.as_raw_fd());
            poll.registry()
                .register(source, Token(index), Interest::READABLE)
                .expect("a nested epoll instance");
        }
        let thread = Some(std::thread::spawn(|| run_enclaves(poll, enclaves)));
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

/// One slot of both arrays. A transport needs its own `Poll`.
struct TestEnclave {
    poll: Poll,
    transport: Transport,
    address: Address,
    /// By endpoint index.
    members: Vec<(EndpointId, Member)>,
}

impl TestEnclave {
    fn new(keys: &TestKeys) -> Self {
        let (poll, key) = (Poll::new().expect("an epoll instance"), BootKey::generate());
        let registry = Arc::new(poll.registry().try_clone().expect("a descriptor"));
        let evidence = keys.create_evidence(key.get_public_key(), INITIAL_RELEASE);
        let listener = Listener::bind(&Address::Tcp(([127, 0, 0, 1], 0).into())).expect("a loopback port");
        let (address, mut transport) =
            (listener.get_address().clone(), Transport::for_enclave(registry, key.into()));
        transport.set_evidence(evidence);
        transport.add_listener(listener).expect("a registered listener");
        Self { poll, transport, address, members: Vec::new() }
    }

    fn add_member(
        &mut self,
        genesis: &Genesis,
        slot: Slot,
        (key, evidence): (BootKey, Evidence),
        addresses: &[Address],
    ) {
        let setup = MemberSetup {
            genesis: genesis.clone(),
            identity: genesis.founders[slot.index()],
            slot,
            memory: Box::new(vec![0; Member::get_table_bytes(genesis)]),
            seed: generate_random_bytes(),
            config: MemberConfig::default(),
        };
        let id = self.transport.add_endpoint(EndpointSetup {
            genesis,
            addresses: addresses.iter().cloned().map(Some).collect(),
            member: Some(MemberEndpoint {
                key,
                slot,
                advertised_address: self.address.clone(),
                evidence: Some(evidence),
            }),
        });
        self.members.push((
            id.expect("a new array"),
            Member::new(setup, Timestamp::ZERO).expect("an initial member"),
        ));
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.members
            .iter()
            .filter_map(|(_, member)| member.poll_timeout())
            .chain(self.transport.poll_timeout())
            .min()
    }

    fn run_iteration(&mut self, now: Timestamp) {
        while let Some((id, event)) = self.transport.poll_event(now) {
            if let EndpointEvent::Message { from, message } = event {
                let (member, endpoint) = (&mut self.members[id.index()].1, self.transport.get_endpoint(id));
                let owner = member.record().owner;
                member.set_owner_connected(owner.is_some_and(|owner| endpoint.has_session(owner.key)));
                member.handle_message(now, from, message);
            }
        }
        self.transport.handle_timeout(now);
        for (id, member) in &mut self.members {
            if member.poll_timeout().is_some_and(|deadline| deadline <= now) {
                member.handle_timeout(now);
            }
            while let Some(transmit) = member.poll_transmit() {
                self.transport.get_endpoint_mut(*id).send(now, &transmit);
            }
        }
        self.transport.flush(now);
    }
}

fn create_array_spec(geometry: Geometry, initial_members: &[(BootKey, Evidence)]) -> ArraySpec {
    let initial_members =
        initial_members.iter().map(|(key, evidence)| (key.get_public_key(), evidence.clone()));
    ArraySpec { geometry, founders: initial_members.collect() }
}

/// `poll` reports which enclave's own `Poll` has events, by its index.
fn run_enclaves(mut poll: Poll, mut enclaves: Vec<TestEnclave>) {
    let (origin, mut ready_enclaves) = (Instant::now(), Events::with_capacity(enclaves.len() + 1));
    let mut events = Events::with_capacity(1024);
    loop {
        let deadline = enclaves.iter().filter_map(TestEnclave::get_deadline).min();
        // An interrupted poll returns no events, like a timeout.
        let _ = poll
            .poll(&mut ready_enclaves, deadline.map(|deadline| deadline.saturating_sub(origin.elapsed())));
        for ready in &ready_enclaves {
            let Some(enclave) = enclaves.get_mut(ready.token().0) else { return };
            let _ = enclave.poll.poll(&mut events, Some(Duration::ZERO));
            events.iter().for_each(|event| enclave.transport.handle_event(event));
        }
        let now = origin.elapsed();
        enclaves.iter_mut().for_each(|enclave| enclave.run_iteration(now));
    }
}
