//! No sequence of host requests reuses a key, or puts two members of an array in one enclave.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixStream};

use ramvault_enclave::control::{LeaveCondition, MAX_ENDED_MEMBERS, MAX_MEMBERS, create_array_socket_prefix};
use ramvault_protocol::ArrayId;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SLOT_COUNT: usize = 5;

/// The initial members beyond `keys` run nowhere.
pub(super) fn create_genesis(keys: &[NodeKey]) -> Genesis {
    let absent_keys = (keys.len()..SLOT_COUNT).map(|_| NodeKey(ramvault_channel::generate_random_bytes()));
    let initial_member_keys = Vec::from_iter(keys.iter().copied().chain(absent_keys));
    KEYS.create_genesis(Geometry::new(4, 1, 32).unwrap(), 64, &initial_member_keys)
}

pub(super) fn assign_initial_member(enclave: &mut SharedEnclave) -> (NodeKey, Genesis) {
    let key = enclave.create_member();
    let genesis = create_genesis(&[key]);
    enclave.assign_member(key, create_assignment(key, &genesis, 0, &[])).unwrap();
    (key, genesis)
}

/// What the host has seen of one enclave.
#[derive(Default)]
struct History {
    /// Each key that the enclave has ever returned, its own included.
    keys: Vec<NodeKey>,
    arrays: Vec<Genesis>,
    assignments: BTreeMap<NodeKey, ArrayId>,
    stopped_keys: BTreeSet<NodeKey>,
    refusal_count: usize,
}

impl History {
    /// Prefers recent keys, which are more often alive.
    fn draw_key(&self, random: &mut ChaCha8Rng) -> NodeKey {
        let recent_count = if random.random_bool(0.8) { 6 } else { self.keys.len() };
        *self.keys[self.keys.len().saturating_sub(recent_count)..].choose(random).unwrap()
    }

    /// The host attests any key, and lists any keys in a genesis.
    fn try_assignment(&mut self, enclave: &mut SharedEnclave, key: NodeKey, random: &mut ChaCha8Rng) {
        if self.arrays.is_empty() || random.random_bool(0.2) {
            let initial_member_keys = BTreeSet::from([key, self.draw_key(random), self.draw_key(random)]);
            self.arrays.push(create_genesis(&Vec::from_iter(initial_member_keys)));
        }
        let own_array = self
            .arrays
            .iter()
            .rfind(|genesis| genesis.founders.iter().any(|initial_member| initial_member.key == key));
        let genesis = own_array.filter(|_| random.random_bool(0.5)).or(self.arrays.last()).unwrap();
        let slot = genesis.founders.iter().position(|initial_member| initial_member.key == key);
        let assignment =
            create_assignment(key, genesis, slot.unwrap_or(random.random_range(0..SLOT_COUNT)), &[]);
        let request = MemberRequest::Assign(Box::new(assignment));
        let is_boot_request = random.random_bool(0.02);
        let key = if is_boot_request { self.keys[1] } else { key };
        let request = if is_boot_request { request.into() } else { Request::ForMember { key, request } };
        match enclave.send_request(request) {
            Ok(_) => {
                assert!(!self.stopped_keys.contains(&key), "{key} serves after its end");
                assert_eq!(self.assignments.insert(key, genesis.compute_id()), None, "{key} serves twice");
            }
            Err(RequestError::SystemCall { cause, .. }) => {
                panic!("the enclave started a member in vain: {cause}")
            }
            Err(_) => self.refusal_count += 1,
        }
    }

    fn check_members(&mut self, enclave: &mut SharedEnclave) {
        let list = enclave.list_members();
        let array_ids = Vec::from_iter(list.members.iter().filter_map(|member| Some(member.array?.0)));
        assert_eq!(BTreeSet::from_iter(&array_ids).len(), array_ids.len(), "an array has two members");
        for member in &list.members {
            assert_ne!(member.key, list.enclave_key);
            assert_eq!(
                member.array.map(|(array_id, _)| array_id).as_ref(),
                self.assignments.get(&member.key)
            );
            assert!(list.ended.iter().all(|ended| ended.key != member.key), "{} is back", member.key);
        }
        self.stopped_keys.extend(list.ended.iter().map(|ended| ended.key));
    }
}

#[test]
fn random_host_requests_never_reuse_a_key_or_serve_an_array_twice() {
    for seed in 0..4 {
        let (mut random, mut enclave) =
            (ChaCha8Rng::seed_from_u64(seed), SharedEnclave::start(1 << (seed % 3)));
        // This member keeps the enclave from exiting with its boot member.
        assign_initial_member(&mut enclave);
        let list = enclave.list_members();
        let boot_key = enclave.control.get_boot_key(TIMEOUT).unwrap();
        let mut history = History { keys: vec![list.enclave_key, boot_key], ..History::default() };
        history.assignments.insert(list.members[0].key, list.members[0].array.unwrap().0);
        for _ in 0..1500 {
            let key = history.draw_key(&mut random);
            match random.random_range(0..20) {
                0..3 => {
                    let key = enclave.create_member();
                    assert!(!history.keys.contains(&key), "{key} was returned twice");
                    history.keys.push(key);
                }
                3..11 => history.try_assignment(&mut enclave, key, &mut random),
                11..14 => {
                    enclave.send_request(Request::EndMember(key)).unwrap();
                    history.stopped_keys.insert(key);
                }
                14 => {
                    // A member that no record lists retires at once.
                    let request = MemberRequest::Leave(LeaveCondition::NotVoter);
                    _ = enclave.send_request(Request::ForMember { key, request });
                }
                15 => assert_eq!(enclave.control.get_boot_key(TIMEOUT).unwrap(), boot_key),
                16 => {
                    assert!(matches!(enclave.send_request(Request::Exit), Err(RequestError::NotEmpty { .. })))
                }
                _ => {
                    match enclave.send_request(Request::ForMember { key, request: MemberRequest::GetStatus })
                    {
                        Ok(Response::Status(status)) => {
                            assert!(!history.stopped_keys.contains(&key), "{key} answers after its end");
                            assert_eq!(
                                (status.key, Some(&status.array_id)),
                                (key, history.assignments.get(&key))
                            );
                        }
                        result => assert!(result.is_err()),
                    }
                }
            }
            history.check_members(&mut enclave);
        }
        let counts = [history.assignments.len(), history.stopped_keys.len(), history.refusal_count];
        assert!(counts.iter().all(|count| *count > 30), "seed {seed} reached only {counts:?}");
    }
}

#[test]
fn refuses_members_beyond_its_limit_and_lists_all_in_one_line() {
    let mut enclave = SharedEnclave::start(2);
    for _ in 0..=MAX_ENDED_MEMBERS {
        let (key, _) = assign_initial_member(&mut enclave);
        enclave.send_request(Request::EndMember(key)).unwrap();
    }
    wait_until("all have ended", || enclave.list_members().members.is_empty());
    let keys = Vec::from_iter((0..MAX_MEMBERS).map(|_| assign_initial_member(&mut enclave).0));
    assert_eq!(enclave.send_request(Request::CreateMember).unwrap_err(), RequestError::TooManyMembers);
    let list = enclave.list_members();
    assert_eq!((list.members.len(), list.ended.len()), (MAX_MEMBERS, MAX_ENDED_MEMBERS));
    enclave.end_member(keys[0]);
    enclave.create_member();
    for lane_count in [0, 1, 3, 32] {
        let result = enclave.send_request(Request::SetLaneCount(lane_count));
        assert_eq!(result.unwrap_err(), RequestError::InvalidLaneCount { lane_count });
    }
}

#[test]
fn the_tables_of_an_enclave_share_one_budget() {
    let mut enclave = SharedEnclave::start(1);
    let mut assign_table = |sector_count| {
        let key = enclave.create_member();
        let other_keys = (1..13).map(|index| NodeKey([index; 32]));
        let genesis = KEYS.create_genesis(
            Geometry::STANDARD,
            sector_count,
            &Vec::from_iter([key].into_iter().chain(other_keys)),
        );
        enclave.assign_member(key, create_assignment(key, &genesis, 0, &[]))
    };
    assign_table(1_000_000).unwrap();
    let (table_bytes, budget_bytes) = (79_000_000 * 432, ramvault_enclave::MAX_TABLE_BYTES - 1_000_000 * 432);
    assert_eq!(assign_table(79_000_000), Err(RequestError::TableExceedsBudget { table_bytes, budget_bytes }));
}

#[test]
fn a_later_host_finds_each_member_hears_of_its_end_and_ends_the_empty_enclave() {
    let mut enclave = SharedEnclave::start(2);
    let name = format!("ramvault-test-adoption/{}", enclave.process.id());
    enclave
        .send_request(Request::Supervise {
            socket_name: Some(name.clone()),
            domain: None,
            supports_join_leases: false,
        })
        .unwrap();
    let members = [assign_initial_member(&mut enclave), assign_initial_member(&mut enclave)];
    let connect_socket =
        |name: &str| UnixStream::connect_addr(&SocketAddr::from_abstract_name(name).unwrap());
    let is_published = |genesis: &Genesis| {
        let digits = String::from_iter(genesis.compute_id().0.map(|byte| format!("{byte:02x}")));
        connect_socket(&format!("{}0/{digits}", create_array_socket_prefix(&name))).is_ok()
    };
    enclave.control = ControlClient::new(connect_socket(&name).unwrap());
    let mut watcher = connect_socket(&name).unwrap();
    watcher.set_read_timeout(Some(TIMEOUT)).unwrap();
    watcher.write_all(b"\"WatchMembers\"\n").unwrap();
    let mut responses =
        BufReader::new(watcher).lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap());
    assert!(matches!(responses.next(), Some(Response::Members(list)) if list.members.len() == 2));
    for (key, genesis) in &members {
        assert!(is_published(genesis));
        enclave.send_request(Request::EndMember(*key)).unwrap();
        let Some(Response::MemberEnded(ended)) = responses.next() else { panic!("expected MemberEnded") };
        assert_eq!((ended.key, ended.array), (*key, Some((genesis.compute_id(), Slot(0)))));
        assert!(!is_published(genesis));
    }
    enclave.send_request(Request::Exit).unwrap();
    assert!(enclave.process.wait().unwrap().success());
}

#[test]
fn refuses_a_member_whose_array_would_not_accept_the_enclave_or_would_see_two_releases() {
    let mut enclave = SharedEnclave::start(1);
    let key = enclave.create_member();
    let assignment = create_assignment(key, &create_genesis(&[key]), 0, &[]);
    let evidence = Some(KEYS.create_evidence(key, INITIAL_RELEASE + 1));
    let result = enclave.assign_member(key, Assignment { evidence, ..assignment.clone() });
    assert!(matches!(result, Err(RequestError::InvalidAssignment { .. })), "{result:?}");
    let genesis = Genesis { platform_key: [1; 32], ..assignment.genesis.clone() };
    let result = enclave.assign_member(key, Assignment { genesis, ..assignment.clone() });
    assert_eq!(result, Err(RequestError::InvalidEvidence(ramvault_channel::Refusal::InvalidQuote)));
    enclave.assign_member(key, assignment).unwrap();
}
