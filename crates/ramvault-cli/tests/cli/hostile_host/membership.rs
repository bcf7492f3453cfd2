//! Delayed, killed, replaced and paused members.

use std::time::Instant;

use ramvault::Error;
use ramvault_harness::proxy::{Action, Parties};
use ramvault_protocol::MemberConfig;

use super::fixture::*;
use crate::support::wait_until;

#[test]
fn acknowledged_write_survives_three_delayed_and_three_killed_members() {
    for array in [HOME, CACHE] {
        let fixture = Fixture::start(&create_options(256)).route_writes_to(array);
        let volume = fixture.attach();
        write_sectors(&volume, 0..8, 1);
        fixture.wait_until_stable(array);

        // Delaying and killing 6 of the 10 data slots leaves the least of the plain stripe.
        let (delayed_slots, killed_slots) = ([0, 1, 2], [3, 4, 5]);
        let delayed = Parties::from_slots(delayed_slots);
        let mut rules = fixture.proxy().isolate(array, delayed, Action::Hold).to_vec();
        if array == CACHE {
            rules.push(fixture.drop_frames(HOME, Parties::CLIENTS, Parties::ALL));
        }
        write_sectors(&volume, 0..8, 2);
        fixture.crash_signer(volume);
        let get_last = |slot| fixture.get_status(array, slot).unwrap().member.last;
        let acknowledged = (3..13).map(get_last).max().unwrap();
        assert!(delayed_slots.iter().all(|&slot| get_last(slot) < acknowledged));
        fixture.kill_members(array, &killed_slots).unwrap();
        fixture.proxy().disconnect(array, delayed);
        fixture.proxy().remove_rules(&rules);

        assert_sectors(&fixture.attach(), 0..8, 2);
        fixture.wait_until_stable(array);
        fixture.kill_members(array, &[6, 7, 8]).unwrap();
        assert_sectors(&fixture.attach(), 0..8, 2);
    }
}

#[test]
fn thirteen_replaced_members_serve_nothing() {
    let fixture = Fixture::start(&create_options(256));
    let addresses = fixture.cluster().get_addresses();
    let old_signer = fixture.try_attach(&addresses, REFUSAL_TIMEOUT).unwrap();
    write_sectors(&old_signer, 0..8, 1);
    fixture.wait_until_stable(CACHE);

    // The old signer sees no replacement. The new one bypasses the proxy.
    let client_rules =
        [HOME, CACHE].map(|array| fixture.proxy().isolate(array, Parties::CLIENTS, Action::Drop));
    let slots =
        Vec::from_iter([HOME, CACHE].into_iter().flat_map(|array| (0..13).map(move |slot| (array, slot))));
    let replace_member = |&(array, slot): &(usize, u8)| {
        let old_member = fixture.replace_member(array, slot).unwrap();
        fixture.wait_until_healthy(array).unwrap();
        old_member
    };
    let (old_members, paused_processes): (Vec<_>, Vec<_>) = slots.iter().map(replace_member).unzip();
    let mut direct_addresses = addresses.clone();
    for &(array, slot) in &slots {
        let mut arrays = direct_addresses.homes.iter_mut().chain([&mut direct_addresses.cache]);
        arrays.nth(array).unwrap()[usize::from(slot)] =
            fixture.get_enclave(array, slot).unwrap().listen_address().into();
    }
    write_sectors(&fixture.try_attach(&direct_addresses, TIMEOUT).unwrap(), 0..8, 2);

    // Without peer links the old members cannot retire each other.
    let peer_rules =
        [HOME, CACHE].map(|array| fixture.drop_frames(array, Parties::MEMBERS, Parties::MEMBERS));
    for (&(array, slot), old_member) in slots.iter().zip(&old_members) {
        fixture.redirect_slot(array, slot, Parties::ALL, old_member);
    }
    drop(paused_processes);
    for old_member in &old_members {
        assert_eq!(old_member.get_status(TIMEOUT).unwrap().member.role, ramvault_protocol::Role::Voter);
    }
    let connection_count = fixture.proxy().get_counters().connection_count;
    fixture.proxy().remove_rules(&client_rules.concat());
    let (read, write) = (old_signer.read(0), old_signer.write(1, &create_value(1, 3)));
    let attach_result = fixture.try_attach(&addresses, REFUSAL_TIMEOUT).map(drop);
    assert!(matches!(attach_result, Err(Error::Unavailable { .. })), "{attach_result:?}");
    let (read_result, write_result) = (read.wait(), write.wait());
    assert!(matches!(read_result, Err(Error::Unavailable { .. })), "{read_result:?}");
    assert!(
        matches!(write_result, Err(Error::Unavailable { .. } | Error::OutcomeUnknown { .. })),
        "{write_result:?}"
    );
    assert!(fixture.proxy().get_counters().connection_count > connection_count, "no old member was reached");

    fixture.proxy().remove_rules(&peer_rules);
    let attach_result = fixture.try_attach(&addresses, REFUSAL_TIMEOUT).map(drop);
    assert!(matches!(attach_result, Err(Error::Unavailable { .. })), "{attach_result:?}");
    for (&(array, slot), old_member) in slots.iter().zip(&old_members) {
        old_member.kill();
        fixture.redirect_slot(array, slot, Parties::ALL, &fixture.get_enclave(array, slot).unwrap());
    }
    assert_sectors(&fixture.attach(), 0..8, 2);
    assert!(old_signer.read(0).wait().is_err());
}

#[test]
fn writes_pause_at_the_spare_limit_and_three_paused_members_keep_their_slots() {
    const SPARE_LIMIT: u64 = 4096;
    const SECTOR_COUNT: u64 = 4 * SPARE_LIMIT;
    const OPEN_WRITE_COUNT: u64 = 256;
    let config = MemberConfig { spare_limit: Some(SPARE_LIMIT), ..MemberConfig::default() };
    let fixture = Fixture::start(&create_home_options(SECTOR_COUNT, config)).route_writes_to(HOME);
    let volume = fixture.attach();
    let slots = fixture.get_status(HOME, 1).unwrap().member.record.slots.clone();
    let paused_processes = fixture.pause_members(HOME, &[0, 6, 12]).unwrap();
    write_sectors(&volume, 0..SPARE_LIMIT, 1);
    fixture.wait_for_members(HOME, &[1], |member| member.spare_count == SPARE_LIMIT);

    std::thread::scope(|scope| {
        let writer_thread = scope.spawn(|| write_sectors(&volume, SPARE_LIMIT..SECTOR_COUNT, 1));
        // Several times `vacancy_timeout`, after which the members find the paused slots silent.
        let deadline = Instant::now() + REFUSAL_TIMEOUT;
        while Instant::now() < deadline {
            assert_sectors(&volume, 0..SPARE_LIMIT, 1);
            let member = fixture.get_status(HOME, 1).unwrap().member;
            // An acknowledgment below the limit omits its own provisional writes, and admits the next ones.
            assert!(member.spare_count < SPARE_LIMIT + 2 * OPEN_WRITE_COUNT, "{member:?}");
            assert_eq!(member.record.slots, slots);
        }
        assert!(!writer_thread.is_finished(), "the writes did not pause at spare_limit {SPARE_LIMIT}");
        fixture.kill_members(HOME, &[1]).unwrap();
        drop(paused_processes);
    });
    assert_sectors(&volume, 0..SECTOR_COUNT, 1);

    fixture.wait_until_stable(HOME);
    let _paused_processes = fixture.pause_members(HOME, &[1, 2, 3]).unwrap();
    assert_sectors(&fixture.attach(), 0..SECTOR_COUNT, 1);
}

#[test]
fn a_sector_is_readable_while_its_write_pauses_at_the_spare_limit() {
    const SPARE_LIMIT: u64 = 64;
    let config = MemberConfig { spare_limit: Some(SPARE_LIMIT), ..MemberConfig::default() };
    let fixture = Fixture::start(&create_home_options(4 * SPARE_LIMIT, config)).route_writes_to(HOME);
    let volume = fixture.attach();
    let _paused_processes = fixture.pause_members(HOME, &[0, 6, 12]).unwrap();
    write_sectors(&volume, 0..SPARE_LIMIT, 1);
    fixture.wait_for_members(HOME, &[1], |member| member.spare_count == SPARE_LIMIT);
    wait_until("a write's error names the spare limit", || {
        let result =
            volume.with_deadline(Instant::now() + REFUSAL_TIMEOUT).write(0, &create_value(0, 2)).wait();
        result.is_err_and(|error| error.to_string().contains("writes pause at the spare limit"))
    });
    assert_sectors(&volume, 1..SPARE_LIMIT, 1);
    assert!(
        volume.with_deadline(Instant::now() + REFUSAL_TIMEOUT).read(0).wait().is_ok(),
        "the read waits for a paused write"
    );
}
