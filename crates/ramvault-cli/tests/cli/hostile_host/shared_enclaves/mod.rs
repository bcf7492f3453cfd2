//! Enclaves with many members, driven through their control sockets without a supervisor.

mod handshakes;
mod host_requests;
mod isolation;
mod wipe;

use std::io::ErrorKind;
use std::ops::Range;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use ramvault::{Addresses, ArraySpec, Credential, Options, Volume, VolumeSpec, WriteRouting, block_on};
use ramvault_channel::testing::{INITIAL_RELEASE, TestKeys};
use ramvault_codec::Geometry;
use ramvault_enclave::control::{
    Assignment, ControlClient, ControlError, EnclaveStatus, EndCause, MemberList, MemberRequest, Request,
    RequestError, Response,
};
use ramvault_harness::memory::EnclaveMemory;
use ramvault_protocol::{Genesis, NodeKey, Role, Slot};
use ramvault_transport::Address;

use super::fixture::report_missing_memory_access;
use super::search::create_secret;
use crate::support::{ENCLAVE, TIMEOUT, wait_until};

static KEYS: LazyLock<TestKeys> = LazyLock::new(TestKeys::generate);

/// Dropping it kills the process.
struct SharedEnclave {
    process: Child,
    control: ControlClient,
    address: Address,
}

impl SharedEnclave {
    fn start(lane_count: u8) -> Self {
        let (mut control, stdin) = ControlClient::create_pair().unwrap();
        let process = Command::new(ENCLAVE).stdin(stdin).stderr(Stdio::null()).spawn().unwrap();
        let address = control.listen("127.0.0.1:0".parse().unwrap(), TIMEOUT).unwrap();
        let mut enclave = Self { process, control, address };
        let evidence = KEYS.create_evidence(enclave.list_members().enclave_key, INITIAL_RELEASE);
        enclave.send_request(Request::Attest(evidence)).unwrap();
        enclave.send_request(Request::SetLaneCount(lane_count)).unwrap();
        enclave
    }

    fn send_request(&mut self, request: Request) -> Result<Response, RequestError> {
        self.control.call(&request, TIMEOUT).map_err(|error| match error {
            ControlError::Refused(error) => error,
            error => panic!("{error}"),
        })
    }

    fn list_members(&mut self) -> MemberList {
        self.control.list_members(TIMEOUT).unwrap()
    }

    fn create_member(&mut self) -> NodeKey {
        self.control.create_member(TIMEOUT).unwrap()
    }

    fn get_status(&mut self, key: NodeKey) -> EnclaveStatus {
        self.control.get_member_status(key, TIMEOUT).unwrap()
    }

    fn assign_member(&mut self, key: NodeKey, assignment: Assignment) -> Result<(), RequestError> {
        let request = MemberRequest::Assign(Box::new(assignment));
        self.send_request(Request::ForMember { key, request }).map(drop)
    }

    fn wait_for_end(&mut self, key: NodeKey) -> EndCause {
        let mut find_end = || self.list_members().ended.into_iter().find(|ended| ended.key == key);
        wait_until("the member has ended", || find_end().is_some());
        find_end().unwrap().cause
    }

    fn end_member(&mut self, key: NodeKey) {
        self.send_request(Request::EndMember(key)).unwrap();
        assert_eq!(self.wait_for_end(key), EndCause::Requested);
    }

    /// Returns `None`, and reports a skipped test, without the privilege.
    fn open_memory(&mut self, key: NodeKey, geometry: Geometry) -> Option<EnclaveMemory> {
        match EnclaveMemory::open_table(self.process.id(), geometry, self.get_status(key).table_address) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                report_missing_memory_access();
                None
            }
            result => Some(result.unwrap()),
        }
    }
}

impl Drop for SharedEnclave {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// It relies on the evidence of the enclave's key.
fn create_assignment(key: NodeKey, genesis: &Genesis, slot: usize, addresses: &[Address]) -> Assignment {
    let (addresses, evidence) =
        (addresses.iter().cloned().map(Some).collect(), KEYS.create_evidence(key, INITIAL_RELEASE));
    Assignment { evidence: None, ..Assignment::new(genesis.clone(), Slot(slot as u8), evidence, addresses) }
}

/// The enclaves of one placement group, by slot.
struct Group {
    enclaves: Vec<SharedEnclave>,
}

impl Group {
    fn start(lane_count: u8) -> Self {
        Self {
            enclaves: (0..Geometry::STANDARD.slot_count())
                .map(|_| SharedEnclave::start(lane_count))
                .collect(),
        }
    }

    fn list_addresses(&self) -> Vec<Address> {
        self.enclaves.iter().map(|enclave| enclave.address.clone()).collect()
    }

    fn create_members(&mut self) -> Vec<NodeKey> {
        self.enclaves.iter_mut().map(SharedEnclave::create_member).collect()
    }

    fn assign_initial_members(&mut self, genesis: &Genesis) {
        let addresses = self.list_addresses();
        for (slot, (enclave, initial_member)) in self.enclaves.iter_mut().zip(&genesis.founders).enumerate() {
            enclave
                .assign_member(
                    initial_member.key,
                    create_assignment(initial_member.key, genesis, slot, &addresses),
                )
                .unwrap();
        }
    }

    fn create_volume_spec(&mut self, home_count: usize, capacity: u64) -> VolumeSpec {
        let mut create_spec = |geometry| {
            let keys = self.create_members().into_iter();
            ArraySpec {
                geometry,
                founders: keys.map(|key| (key, KEYS.create_evidence(key, INITIAL_RELEASE))).collect(),
            }
        };
        VolumeSpec {
            capacity,
            platform_key: KEYS.platform_key.get_public_key(),
            release_key: KEYS.release_key.get_public_key(),
            min_release: INITIAL_RELEASE,
            homes: (0..home_count).map(|_| create_spec(Geometry::STANDARD)).collect(),
            cache: create_spec(Geometry::CACHE),
            cache_line_count: 64,
        }
    }

    fn create_volume(&mut self, home_count: usize, capacity: u64) -> Credential {
        let credential = ramvault::create_volume(&self.create_volume_spec(home_count, capacity)).unwrap();
        iter_arrays(&credential).for_each(|genesis| self.assign_initial_members(genesis));
        credential
    }

    /// The signer writes to the homes, and has no read cache.
    fn attach_volume(&self, credential: &Credential) -> Volume {
        let homes = vec![self.list_addresses(); credential.homes().len()];
        let options = Options {
            attach_timeout: TIMEOUT,
            operation_timeout: TIMEOUT,
            write_routing: WriteRouting::AlwaysDirect,
            read_cache_sectors: 0,
            ..Options::default()
        };
        let addresses = Addresses { homes, cache: self.list_addresses() };
        block_on(Volume::attach_with_options(credential, &addresses, options)).unwrap()
    }

    /// Starts a blank member in the enclave of `slot`, whose member of the array has ended.
    fn start_joiner(&mut self, genesis: &Genesis, slot: usize) -> NodeKey {
        let (addresses, enclave) = (self.list_addresses(), &mut self.enclaves[slot]);
        let key = enclave.create_member();
        enclave.assign_member(key, create_assignment(key, genesis, slot, &addresses)).unwrap();
        key
    }

    fn wait_for_voter(&mut self, slot: usize, key: NodeKey) {
        wait_until("the joiner votes", || self.enclaves[slot].get_status(key).member.role == Role::Voter);
    }
}

fn iter_arrays(credential: &Credential) -> impl Iterator<Item = &Genesis> {
    credential.homes().iter().chain(credential.cache())
}

fn write_sectors(volume: &Volume, sectors: Range<u64>, generation: u64) {
    let writes =
        Vec::from_iter(sectors.map(|sector| volume.write(sector, &create_secret(generation << 32 | sector))));
    writes.into_iter().for_each(|write| _ = write.wait().unwrap());
}

fn assert_sectors(volume: &Volume, sectors: Range<u64>, generation: u64) {
    for (sector, read) in Vec::from_iter(sectors.map(|sector| (sector, volume.read(sector)))) {
        assert!(
            read.wait().unwrap().data() == Some(&create_secret(generation << 32 | sector)),
            "sector {sector} differs"
        );
    }
}

#[test]
fn two_volumes_keep_their_sectors_while_every_member_is_replaced_in_its_enclave() {
    for lane_count in [1, 4] {
        let mut group = Group::start(lane_count);
        let credentials = [group.create_volume(3, 600), group.create_volume(2, 600)];
        let volumes = credentials.each_ref().map(|credential| group.attach_volume(credential));
        (0..).zip(&volumes).for_each(|(generation, volume)| write_sectors(volume, 0..600, generation));
        for slot in 0..group.enclaves.len() {
            let arrays = credentials.iter().flat_map(iter_arrays);
            let joiners = Vec::from_iter(arrays.map(|genesis| {
                group.enclaves[slot].end_member(genesis.founders[slot].key);
                group.start_joiner(genesis, slot)
            }));
            joiners.into_iter().for_each(|key| group.wait_for_voter(slot, key));
        }
        (0..).zip(&volumes).for_each(|(generation, volume)| assert_sectors(volume, 0..600, generation));
    }
}

#[test]
fn a_signer_reaches_the_members_at_a_listener_that_replaced_the_first() {
    let mut group = Group::start(2);
    let credential = group.create_volume(2, 64);
    write_sectors(&group.attach_volume(&credential), 0..64, 1);
    for enclave in &mut group.enclaves {
        let address = enclave.control.listen("127.0.0.1:0".parse().unwrap(), TIMEOUT).unwrap();
        let result = enclave.send_request(Request::Listen("127.0.0.1:0".parse().unwrap()));
        assert_eq!(result.unwrap_err(), RequestError::AlreadyListening { address: address.clone() });
        enclave.send_request(Request::Advertise(address.clone())).unwrap();
        let previous_address = std::mem::replace(&mut enclave.address, address.clone());
        enclave.send_request(Request::CloseListener(previous_address)).unwrap();
        let result = enclave.send_request(Request::CloseListener(address.clone()));
        assert_eq!(result.unwrap_err(), RequestError::CannotCloseListener { address: address.clone() });
        assert_eq!(enclave.list_members().listen_addresses, [address]);
    }
    assert_sectors(&group.attach_volume(&credential), 0..64, 1);
}
