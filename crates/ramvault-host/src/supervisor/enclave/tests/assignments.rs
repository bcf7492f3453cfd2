//! What a host assigns to a new member.

use ramvault_enclave::control::Assignment;

use super::*;
use crate::status::fixtures::create_layout;
use crate::{ArrayLayout, ArrayRole};

/// Returns the assignment of slot 0 of `array`, in an enclave whose primary address is 127.0.0.1:1.
fn get_assignment(kind: EnclaveKind, array: &ArrayLayout, is_successor: bool) -> Box<Assignment> {
    let fixture = Fixture::new(kind);
    let member = fixture.enclave.create_member(ID, is_successor);
    fixture.enclave.state.lock().members.get_mut(&member.index).unwrap().key = Some(NodeKey([7; 32]));
    member.set_array(&Arc::new(array.clone()), None, None, None);
    let line = BufReader::new(&fixture.socket).lines().nth(1).unwrap().unwrap();
    assert!(!fixture.was_killed());
    match serde_json::from_str(&line).unwrap() {
        Request::ForBootMember(MemberRequest::Assign(assignment))
        | Request::ForMember { request: MemberRequest::Assign(assignment), .. } => assignment,
        request => panic!("expected an assignment, got {request:?}"),
    }
}

#[test]
fn a_cache_member_of_an_older_volume_gets_no_reduced_spare_limit() {
    let mut layout = create_layout();
    layout.arrays.iter_mut().for_each(|array| array.member_config.spare_limit = Some(4));
    let get_spare_limit = |role| {
        let array = layout.arrays.iter().find(|array| array.role == role).unwrap();
        get_assignment(EnclaveKind::Shared, array, false).member_config.spare_limit
    };
    assert_eq!(get_spare_limit(ArrayRole::Home), Some(4));
    assert_eq!(get_spare_limit(ArrayRole::Cache), None, "the cache member can pause every write");
}
