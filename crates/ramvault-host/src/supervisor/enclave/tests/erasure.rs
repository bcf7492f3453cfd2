//! `down` without `--force`, on a mock of an enclave of release 0.4.0.

use ramvault_enclave::control::{EnclaveStatus, MemoryLock, RequestError};
use ramvault_protocol::{Genesis, Identity, Member, MemberConfig, MemberSetup, Slot, Timestamp};

use super::*;
use crate::status::fixtures::create_layout;
use crate::supervisor::{EnclaveLifetime, Supervisor};
use crate::{ClusterDirectory, Deployment, KeyKind};

const KEY: NodeKey = NodeKey([1; 32]);

fn create_status_without_signer(genesis: &Genesis) -> EnclaveStatus {
    let setup = MemberSetup {
        genesis: genesis.clone(),
        identity: Identity { key: KEY, release: 1 },
        slot: Slot(0),
        memory: Box::new(vec![0; Member::get_table_bytes(genesis)]),
        seed: [0; 32],
        config: MemberConfig::default(),
    };
    let status = serde_json::json!({
        "key": KEY,
        "release": 1,
        "array_id": genesis.compute_id(),
        "slot": 0,
        "member": Member::new(setup, Timestamp::ZERO).unwrap().get_status(),
        "transport": {},
        "is_owner_connected": false,
        "table_bytes": 0,
        "memory_lock": MemoryLock::Locked,
        "wakeup_count": 0,
        "peers": {},
    });
    serde_json::from_value(status).unwrap()
}

/// Answers requests until `Exit`. Returns whether one has ended the member whatever its signer, which may have
/// attached since the last status.
fn run_mock_enclave(mut socket: &UnixStream, status: EnclaveStatus) -> bool {
    for line in BufReader::new(socket).lines() {
        let response = match serde_json::from_str(&line.unwrap()).unwrap() {
            Request::ForMember { request: MemberRequest::GetStatus, .. } => {
                Response::Status(status.clone().into())
            }
            Request::EndMember(_) => return true,
            Request::Exit => break,
            _ => Response::Refused(RequestError::Malformed { cause: "unknown variant".to_owned() }),
        };
        socket.write_all(&[serde_json::to_vec(&response).unwrap(), vec![b'\n']].concat()).unwrap();
    }
    false
}

/// Open bug: that release lacks `EndUnusedMember` (journal/bugs/down-erased-under-a-new-signer.md).
#[test]
#[should_panic(expected = "the member is wiped without a check for a signer")]
fn a_member_of_release_4_is_not_wiped_under_a_signer_that_attaches_after_its_last_status() {
    let (root, address) = (tempfile::tempdir().unwrap(), SocketAddr::from(([127, 0, 0, 1], 0)));
    let (directory, deployment) =
        (ClusterDirectory::new(root.path()), Deployment::new_local(address, address));
    KeyKind::ALL.iter().for_each(|&kind| assert!(directory.generate_key(kind).unwrap()));
    let lifetime = EnclaveLifetime::EndsWithHost;
    let supervisor =
        Supervisor::new(&directory, &deployment.hosts[0], address.ip(), None, lifetime, false).unwrap();
    let status = create_status_without_signer(&create_layout().arrays[0].genesis);
    let (fixture, array_id) = (Fixture::new(EnclaveKind::Shared), status.array_id);
    let mut member = MemberState::new_adopted(Some(ID), Some(array_id), 0);
    member.key = Some(KEY);
    let mut state = fixture.enclave.state.lock();
    (state.is_adopted, state.has_member_list) = (true, true);
    state.insert_member(member);
    drop(state);
    supervisor.shared.monitor.add_enclave(&fixture.enclave, &supervisor.shared.launcher).unwrap();

    let is_wiped = std::thread::scope(|scope| {
        let mock = scope.spawn(|| run_mock_enclave(&fixture.socket, status));
        supervisor.wipe_unused_arrays(&[array_id], 0).ok();
        fixture.enclave.send_request(&mut fixture.enclave.state.lock(), RequestKind::Other, &Request::Exit);
        mock.join().unwrap()
    });
    supervisor.shut_down();
    assert!(!is_wiped, "the member is wiped without a check for a signer");
}
