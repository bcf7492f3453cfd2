//! Scans of an enclave that continues after one of its members has ended.

use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::agreement::{PrivateKey, X25519};
use mio::{Events, Poll};
use ramvault_channel::BootKey;
use ramvault_enclave::control::LeaveCondition;
use ramvault_protocol::message::{Body, Fetch};
use ramvault_protocol::{Destination, Message, SectorIndex, SlotSet, Transmit, Version};
use ramvault_transport::{EndpointSetup, MemberEndpoint, Transport};

use super::super::search::{create_searcher, encode_shards, has_match, read_stripe};
use super::*;
use crate::support::{Signal, send_signal};

const SECTOR_COUNT: u32 = 32;

/// Returns every shard of a home, the spares included.
fn compute_shards(group: &mut Group, genesis: &Genesis) -> Option<Vec<Vec<u8>>> {
    let initial_members = group.enclaves.iter_mut().zip(&genesis.founders).take(10);
    let memories = initial_members
        .map(|(enclave, initial_member)| enclave.open_memory(initial_member.key, genesis.geometry));
    let memories: Vec<_> = memories.collect::<Option<_>>()?;
    let read_shards = |index| {
        let read = || read_stripe(genesis.geometry, &memories, SectorIndex(index));
        wait_until("the write is in the tables", || read().is_some());
        encode_shards(genesis.geometry, &read().unwrap().1)
    };
    Some((0..SECTOR_COUNT).flat_map(read_shards).collect())
}

fn dump_memory(enclave: &SharedEnclave, memory: &EnclaveMemory) -> Vec<Vec<u8>> {
    send_signal(enclave.process.id(), Signal::STOP);
    // A thread can still remove a mapping until the signal is delivered.
    let mappings = ramvault_harness::chaos::retry_until_ok(TIMEOUT, || Ok(memory.dump_writable_memory()?));
    send_signal(enclave.process.id(), Signal::CONT);
    mappings.unwrap()
}

#[test]
fn a_member_that_ends_leaves_no_shard_in_its_enclave() {
    for (lane_count, cause) in [(1, EndCause::Requested), (2, EndCause::Retired)] {
        let mut group = Group::start(lane_count);
        let credentials = [(); 2].map(|()| group.create_volume(1, SECTOR_COUNT.into()));
        let volumes = credentials.each_ref().map(|credential| group.attach_volume(credential));
        volumes.iter().for_each(|volume| write_sectors(volume, 0..SECTOR_COUNT.into(), 1));
        let [genesis, other_genesis] = credentials.each_ref().map(|credential| &credential.homes()[0]);
        let Some(shards) = compute_shards(&mut group, genesis) else { return };
        let other_shards = compute_shards(&mut group, other_genesis).unwrap();
        // A refill and the reads move shards through every buffer of slot 0.
        group.enclaves[1].end_member(genesis.founders[1].key);
        let joiner_key = group.start_joiner(genesis, 1);
        group.wait_for_voter(1, joiner_key);
        assert_sectors(&volumes[0], 0..SECTOR_COUNT.into(), 1);

        let (enclave, key) = (&mut group.enclaves[0], genesis.founders[0].key);
        let (memory, searcher) =
            (enclave.open_memory(key, genesis.geometry).unwrap(), create_searcher(&shards));
        assert!(has_match(&searcher, &dump_memory(enclave, &memory)));
        wait_until("the member stops", || {
            let request = MemberRequest::Leave(LeaveCondition::Margin {
                margin: 0,
                co_leaving_slots: SlotSet::default(),
            });
            let request = if cause == EndCause::Retired {
                Request::ForMember { key, request }
            } else {
                Request::EndMember(key)
            };
            enclave.send_request(request).is_err() || cause == EndCause::Requested
        });
        assert_eq!(enclave.wait_for_end(key), cause);
        let mappings = dump_memory(enclave, &memory);
        let locate_matches = |bytes: &Vec<u8>| {
            Vec::from_iter(searcher.find_iter(bytes).map(|found| (found.start(), bytes.len())))
        };
        let matches = Vec::from_iter(mappings.iter().flat_map(locate_matches));
        assert!(matches.is_empty(), "{cause:?}: fragments remain at (offset, mapping size) {matches:?}");
        assert!(has_match(&create_searcher(&other_shards), &mappings));
        volumes.iter().for_each(|volume| assert_sectors(volume, 0..SECTOR_COUNT.into(), 1));
    }
}

#[test]
fn erasure_covers_the_queue_for_a_replaced_member_that_does_not_read() {
    check_erasure_of_send_queue(true);
}

/// No seal follows, so the segment's end does not wipe the queue.
#[test]
fn erasure_covers_the_queue_for_a_candidate_that_does_not_read() {
    check_erasure_of_send_queue(false);
}

/// The peer that stops reading is the initial member of slot 12 if `is_initial_member`, and otherwise a candidate for that slot.
fn check_erasure_of_send_queue(is_initial_member: bool) {
    let mut group = Group::start(1);
    let (peer_key, enclave_key) = (BootKey::generate(), BootKey::generate());
    let (mut spec, public_key) =
        (group.create_volume_spec(1, SECTOR_COUNT.into()), peer_key.get_public_key());
    let peer_evidence = KEYS.create_evidence(public_key, INITIAL_RELEASE);
    if is_initial_member {
        spec.homes[0].founders[12] = (public_key, peer_evidence);
    }
    let credential = ramvault::create_volume(&spec).unwrap();
    group.assign_initial_members(credential.cache().unwrap());
    let last_enclave = group.enclaves.pop_if(|_| is_initial_member);
    group.assign_initial_members(&credential.homes()[0]);
    group.enclaves.extend(last_enclave);
    let (volume, genesis) = (group.attach_volume(&credential), &credential.homes()[0]);
    write_sectors(&volume, 0..SECTOR_COUNT.into(), 1);
    let Some(shards) = compute_shards(&mut group, genesis) else { return };

    let (origin, mut poll, mut events) = (Instant::now(), Poll::new().unwrap(), Events::with_capacity(64));
    let evidence = KEYS.create_evidence(enclave_key.get_public_key(), INITIAL_RELEASE);
    let mut peer = Transport::for_enclave(Arc::new(poll.registry().try_clone().unwrap()), enclave_key.into());
    peer.set_evidence(evidence);
    let advertised_address = group.enclaves[12].address.clone();
    let member = Some(MemberEndpoint { key: peer_key, slot: Slot(12), advertised_address, evidence: None });
    let addresses = vec![Some(group.enclaves[0].address.clone())];
    let id = peer.add_endpoint(EndpointSetup { genesis, addresses, member }).unwrap();
    let key = genesis.founders[0].key;
    wait_until("the peer connects", || {
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        events.iter().for_each(|event| peer.handle_event(event));
        while peer.poll_event(origin.elapsed()).is_some() {}
        peer.handle_timeout(origin.elapsed());
        peer.flush(origin.elapsed());
        peer.get_endpoint(id).has_session(key)
    });
    // From here on the peer reads nothing. Its requests keep the session open.
    let segment = group.enclaves[0].get_status(key).member.record.segment;
    let sectors = (0..SECTOR_COUNT).map(SectorIndex).collect();
    let body = Body::Fetch(Fetch { request_id: 0, position: Version(0), sectors });
    let transmit = Transmit { destination: Destination::Node(key), message: Message { segment, body } };
    let mut send_requests = |count| {
        (0..count).for_each(|_| _ = peer.get_endpoint_mut(id).send(origin.elapsed(), &transmit));
        peer.flush(origin.elapsed());
    };
    wait_until("the queue is full", || {
        send_requests(200);
        group.enclaves[0].get_status(key).transport.counters.dropped_count > 0
    });
    let (memory, searcher) =
        (group.enclaves[0].open_memory(key, genesis.geometry).unwrap(), create_searcher(&shards));
    if is_initial_member {
        let count_matches = |enclave: &SharedEnclave| -> usize {
            dump_memory(enclave, &memory).iter().map(|bytes| searcher.find_iter(bytes).count()).sum()
        };
        let full_match_count = count_matches(&group.enclaves[0]);
        let joiner_key = group.start_joiner(genesis, 12);
        wait_until("the joiner votes", || {
            send_requests(1);
            group.enclaves[12].get_status(joiner_key).member.role == Role::Voter
        });
        wait_until("slot 0 has the record", || {
            group.enclaves[0].get_status(key).member.record.segment > segment
        });
        // No write has followed, so only the segment's end can have wiped the queue. The table still has its shards.
        let match_count = count_matches(&group.enclaves[0]);
        assert!(
            match_count < full_match_count / 2,
            "the seal has left {match_count} of {full_match_count} fragments"
        );
    }
    let discard_sector = |sector| {
        send_requests(1);
        (sector, volume.discard(sector).wait().unwrap())
    };
    let discards = Vec::from_iter((0..SECTOR_COUNT.into()).map(discard_sector));
    std::thread::scope(|scope| {
        let erasure = scope.spawn(|| {
            let calls = discards.iter().map(|&(sector, version)| volume.wait_erased(sector, version));
            Vec::from_iter(calls).into_iter().for_each(|call| call.wait().unwrap())
        });
        wait_until("the sectors are erased", || {
            send_requests(1);
            erasure.is_finished()
        });
    });
    let mappings = dump_memory(&group.enclaves[0], &memory);
    assert!(!has_match(&searcher, &mappings), "a member's queue has a shard");
}

/// Tries each run of 32 bytes that looks random.
fn has_secret_key(mappings: &[Vec<u8>], key: NodeKey) -> bool {
    let count_distinct = |bytes: &[u8]| std::collections::BTreeSet::from_iter(bytes).len();
    let windows = mappings.iter().flat_map(|bytes| bytes.windows(32));
    let windows = windows.filter(|bytes| bytes.iter().filter(|byte| **byte == 0).count() < 5);
    let candidates =
        std::collections::HashSet::<&[u8]>::from_iter(windows.filter(|bytes| count_distinct(bytes) > 22));
    candidates.into_iter().any(|bytes| {
        PrivateKey::from_private_key(&X25519, bytes).unwrap().compute_public_key().unwrap().as_ref() == key.0
    })
}

#[test]
fn a_member_that_ends_leaves_no_secret_key_in_its_enclave() {
    let mut group = Group { enclaves: (0..5).map(|_| SharedEnclave::start(1)).collect() };
    let keys = group.create_members();
    let genesis = KEYS.create_genesis(Geometry::new(4, 1, 32).unwrap(), 8, &keys);
    group.assign_initial_members(&genesis);
    let enclave = &mut group.enclaves[0];
    wait_until("the peers connect", || enclave.get_status(keys[0]).peers.connected.iter().count() == 4);
    let Some(memory) = enclave.open_memory(keys[0], genesis.geometry) else { return };
    let unused_key = enclave.create_member();
    assert!(has_secret_key(&dump_memory(enclave, &memory), unused_key));
    for key in [keys[0], unused_key] {
        enclave.end_member(key);
        assert!(!has_secret_key(&dump_memory(enclave, &memory), key));
    }
}
