//! Which slots of a table may start an enclave. No port is bound.

use super::*;
use crate::supervisor::ports::Site;
use crate::supervisor::slot::SlotState;
use crate::supervisor::table::SlotTable;

fn create_address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn get_slot_id(port: u16) -> SlotId {
    SlotId { array: port.into(), slot: 0 }
}

/// Adds a shared enclave of release 1 with one member.
fn add_enclave(table: &mut SlotTable, port: u16) -> Fixture {
    let fixture = Fixture::new_at_port(EnclaveKind::Shared, port);
    fixture.enclave.boot(&fixture.certificate, Listener::Primary, None);
    fixture.enclave.state.lock().insert_member(MemberState::new_adopted(Some(get_slot_id(port)), None, 0));
    table.add_enclave(&fixture.enclave);
    fixture
}

/// Gives the slot of `port` a verified build of release 2.
fn set_new_target(table: &mut SlotTable, port: u16) {
    let (id, address) = (get_slot_id(port), create_address(port));
    let certificate = ReleaseKey::generate().sign_release(Measurement([2; 32]), 2);
    table.slots.entry(id).or_insert(SlotState::new(id, address, address)).set_target(
        &certificate,
        None,
        true,
    );
    table.set_build_checks(vec![(certificate.measurement, Ok(()))]);
}

#[test]
fn enclaves_whose_slots_have_moved_away_count_toward_the_limit() {
    let mut table = SlotTable { enclave_limit: Some(3), ..SlotTable::default() };
    set_new_target(&mut table, 9);
    let mut fixtures = Vec::new();
    let may_start = [1, 2, 3, 4].map(|port| {
        fixtures.push(add_enclave(&mut table, port));
        table.iter_empty_slots().count() == 1
    });
    assert_eq!(may_start, [true, true, true, false]);
    assert!(!fixtures.into_iter().any(Fixture::was_killed));
}

#[test]
fn one_port_at_a_time_gets_the_spare_address_and_may_end_its_members() {
    let spare = SpareAddress { listen_address: create_address(9), advertised_address: create_address(9) };
    let mut table = SlotTable { spare_address: Some(spare), ..SlotTable::default() };
    let fixtures = [1, 2].map(|port| add_enclave(&mut table, port));
    [1, 2].into_iter().for_each(|port| set_new_target(&mut table, port));
    table.update_ports();
    let [first, second] = [1, 2].map(|port| &table.slots[&get_slot_id(port)]);
    assert!(matches!(
        table.find_site(first),
        Some(Site::NewEnclave(EnclaveKind::Shared, Listener::Spare(_)))
    ));
    assert!(table.find_site(second).is_none());
    let has_refusal_reason =
        |slot: &SlotState| table.get_pending_leave(slot, &slot.members[0]).unwrap().refusal_reason.is_some();
    assert_eq!([first, second].map(has_refusal_reason), [false, true]);
    assert!(!fixtures.into_iter().any(Fixture::was_killed));
}
