//! One array's damage, flood of requests or refill neither ends nor starves the others of its lane.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use ramvault_channel::LocalNode;
use ramvault_protocol::message::Body;
use ramvault_protocol::{CellLayout, Destination, Message, SectorIndex, Segment, Transmit};
use ramvault_transport::{EndpointEvent, EndpointSetup, Transport};

use super::*;

const SECTOR_COUNT: u64 = 128;

/// Repeats `disturb` until a volume in the same lanes has done its writes and reads, and has refilled a member.
fn assert_progress(group: &mut Group, mut disturb: impl FnMut() + Send) {
    let credential = group.create_volume(1, SECTOR_COUNT);
    let (is_finished, round_count) = (AtomicBool::new(false), AtomicU64::new(0));
    std::thread::scope(|scope| {
        let disturber = scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                disturb();
                round_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        let wait_for_round = || {
            let previous_count = round_count.load(Ordering::Relaxed);
            wait_until("a round ends", || {
                disturber.is_finished() || round_count.load(Ordering::Relaxed) > previous_count
            });
        };
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            wait_for_round();
            let (volume, genesis) = (group.attach_volume(&credential), &credential.homes()[0]);
            for slot in 0..3 {
                write_sectors(&volume, 0..SECTOR_COUNT, slot as u64);
                group.enclaves[slot].end_member(genesis.founders[slot].key);
                let key = group.start_joiner(genesis, slot);
                group.wait_for_voter(slot, key);
                assert_sectors(&volume, 0..SECTOR_COUNT, slot as u64);
                wait_for_round();
            }
        }));
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    let ends = group.enclaves.iter_mut().flat_map(|enclave| enclave.list_members().ended);
    assert!(ends.into_iter().all(|ended| ended.cause != EndCause::Panicked));
}

#[test]
fn a_flood_of_requests_for_one_array_does_not_starve_another() {
    let mut group = Group::start(1);
    let keys = group.create_members();
    let genesis = KEYS.create_genesis(Geometry::STANDARD, 64, &keys);
    group.assign_initial_members(&genesis);
    let (origin, mut poll, mut events) = (Instant::now(), Poll::new().unwrap(), Events::with_capacity(64));
    let node = Arc::new(LocalNode::client(&KEYS.credential_key));
    let mut transport = Transport::for_client(Arc::new(poll.registry().try_clone().unwrap()), node);
    let addresses = group.list_addresses().into_iter().map(Some).collect();
    let id = transport.add_endpoint(EndpointSetup { genesis: &genesis, addresses, member: None }).unwrap();
    let mut answer_count = 0;
    // Each answer is a whole record, and so costs the member more than the request costs this client.
    let message = Message { segment: Segment(0), body: Body::Inquire { should_check_peers: true } };
    assert_progress(&mut group, || {
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| transport.handle_event(event));
        let now = origin.elapsed();
        while let Some((_, event)) = transport.poll_event(now) {
            answer_count += u64::from(matches!(event, EndpointEvent::Message { .. }));
        }
        transport.handle_timeout(now);
        // Four slots exceed the loss tolerance of the other array.
        for destination in (0..4).map(|slot| Destination::Address(Slot(slot))) {
            let transmit = Transmit { destination, message: message.clone() };
            (0..1000).for_each(|_| _ = transport.get_endpoint_mut(id).send(now, &transmit));
        }
        transport.flush(now);
    });
    assert!(answer_count > 1000, "the flood had {answer_count} answers");
}

#[test]
fn an_array_whose_tables_are_all_garbage_does_not_affect_another() {
    let mut group = Group::start(1);
    let credential = group.create_volume(1, SECTOR_COUNT);
    let (volume, genesis) = (group.attach_volume(&credential), &credential.homes()[0]);
    write_sectors(&volume, 0..SECTOR_COUNT, 1);
    let initial_members = group.enclaves.iter_mut().zip(&genesis.founders);
    let memories = initial_members
        .map(|(enclave, initial_member)| enclave.open_memory(initial_member.key, genesis.geometry));
    let Some(memories) = memories.collect::<Option<Vec<_>>>() else { return };
    let (mut seed, mut corrupt_count) = (0, 0);
    assert_progress(&mut group, || {
        for (memory, index) in
            memories.iter().flat_map(|memory| (0..SECTOR_COUNT as u32).map(move |index| (memory, index)))
        {
            seed += 1;
            memory
                .write_cell(
                    SectorIndex(index),
                    &create_secret(seed)[..CellLayout::get_cell_bytes(genesis.geometry)],
                )
                .unwrap();
        }
        let reads = Vec::from_iter((0..SECTOR_COUNT).map(|sector| volume.read(sector)));
        corrupt_count += reads.into_iter().filter_map(|read| read.wait().err()).count();
    });
    assert!(corrupt_count > 0);
}

#[test]
fn the_repeated_refill_of_one_array_does_not_starve_another() {
    const LARGE_SECTOR_COUNT: u64 = 16_384;
    let mut group = Group::start(1);
    let credential = group.create_volume(1, LARGE_SECTOR_COUNT);
    let (volume, genesis) = (group.attach_volume(&credential), &credential.homes()[0]);
    let iter_chunks = || (0..LARGE_SECTOR_COUNT).step_by(1024).map(|sector| sector..sector + 1024);
    iter_chunks().for_each(|sectors| write_sectors(&volume, sectors, 1));
    // The joiner is outside the group, so that this thread controls it. Its sources and decoders are in the group.
    let (mut addresses, mut joiner) = (group.list_addresses(), SharedEnclave::start(1));
    addresses[12] = joiner.address.clone();
    group.enclaves[12].end_member(genesis.founders[12].key);
    assert_progress(&mut group, || {
        let key = joiner.create_member();
        joiner.assign_member(key, create_assignment(key, genesis, 12, &addresses)).unwrap();
        wait_until("the joiner votes", || joiner.get_status(key).member.role == Role::Voter);
        joiner.end_member(key);
    });
    iter_chunks().for_each(|sectors| assert_sectors(&volume, sectors, 1));
}
