//! One scripted schedule for each rule of snapshots and of restores in place.

use std::collections::BTreeMap;
use std::sync::Arc;

use ramvault_protocol::volume::{
    CopyOutcome, OfferMode, Operation, Outcome, ScanValue, SectorValue, SnapshotCommand, SnapshotId,
    VolumeConfig, VolumeError, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{ArrayEvent, ReadError};

use crate::model::UNAVAILABILITY;
use crate::world::{CACHE, SECOND, World, create_world};

type Items = BTreeMap<u64, ScanValue>;

impl World {
    fn submit_command(&mut self, signer: usize, id: SnapshotId, command: SnapshotCommand) -> usize {
        self.submit(signer, Operation::Snapshot(id, command.into()))
    }

    fn run_operation(&mut self, signer: usize, operation: Operation) -> Result<Outcome, VolumeError> {
        let record = self.submit(signer, operation);
        self.run_all_arrays(signer);
        self.get_result(record).expect("the operation has finished").clone()
    }

    fn take_snapshot(&mut self, signer: usize, id: SnapshotId) -> VolumeVersion {
        match self.run_operation(signer, Operation::Snapshot(id, SnapshotCommand::Start.into())) {
            Ok(Outcome::Snapshot(version)) => version,
            result => panic!("expected a snapshot, got {result:?}"),
        }
    }

    /// Reads the remaining batches, and releases the snapshot.
    fn finish_scan(&mut self, signer: usize, id: SnapshotId) -> Items {
        let (mut items, read) = (Items::new(), Operation::Snapshot(id, SnapshotCommand::ReadBatch.into()));
        while let Outcome::ScanBatch(Some(batch)) = self.run_operation(signer, read.clone()).unwrap() {
            batch.into_iter().for_each(|item| assert_eq!(items.insert(item.sector, item.value), None));
        }
        self.submit_command(signer, id, SnapshotCommand::Release);
        items
    }

    fn list_changes(&mut self, signer: usize, id: SnapshotId, since: VolumeVersion) -> Vec<u64> {
        self.take_snapshot(signer, id);
        self.submit_command(signer, id, SnapshotCommand::SelectChanges { since, extra_sectors: Vec::new() });
        self.finish_scan(signer, id).into_keys().collect()
    }

    fn get_current_items(&self) -> Items {
        let get_item = |sector| (sector, ScanValue::Stored(self.checker.get_current_value(sector).clone()));
        (0..self.layout.capacity()).map(get_item).collect()
    }

    fn offer_copies(
        &mut self,
        signer: usize,
        copies: &[(u64, SectorValue)],
        mode: OfferMode,
    ) -> Vec<CopyOutcome> {
        match self.run_operation(signer, Operation::OfferCopies { copies: copies.into(), mode }) {
            Ok(Outcome::Offered(outcomes)) => outcomes,
            result => panic!("expected outcomes, got {result:?}"),
        }
    }
}

/// Every sector is written to its home, and the signer has none in memory.
fn create_cold_world(write_routing: WriteRouting) -> (World, usize) {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 0,
        ..VolumeConfig::default()
    };
    let mut world = World::new(64, 2, 16, config);
    let writer = world.attach_signer();
    world.commit_writes(writer, 0..64);
    world.config.write_routing = write_routing;
    let signer = world.attach_signer();
    (world, signer)
}

#[test]
fn a_snapshot_waits_for_every_earlier_write() {
    for (routing, array) in [(WriteRouting::AlwaysCache, CACHE), (WriteRouting::AlwaysDirect, 0)] {
        let mut world = create_world(routing);
        let (signer, sector) = (world.attach_signer(), world.find_sectors(0)[0]);
        world.write(signer, sector);
        world.run_confirmations(signer);
        let start = world.submit_command(signer, 0, SnapshotCommand::Start);
        world.run_confirmations(signer);
        assert_eq!(world.get_result(start), None, "{routing:?}");
        world.run_arrays(signer, &[array]);
        assert!(matches!(world.get_result(start), Some(Ok(Outcome::Snapshot(_)))));
    }
}

#[test]
fn a_fenced_signer_takes_no_snapshot() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.attach_signer();
    let start = world.submit_command(signer, 0, SnapshotCommand::Start);
    // It gives the snapshot a turn before any array has answered.
    world.read(signer, 0);
    world.run_all_arrays(signer);
    assert_eq!(world.get_result(start), Some(&Err(VolumeError::Fenced { epoch: 2 })));
}

#[test]
fn a_scan_returns_the_values_that_blind_writes_have_replaced() {
    for routing in [WriteRouting::AlwaysCache, WriteRouting::AlwaysDirect] {
        let (mut world, signer) = create_cold_world(routing);
        let expected = world.get_current_items();
        world.take_snapshot(signer, 0);
        world.take_snapshot(signer, 1);
        world.commit_writes(signer, [1, 2, 1]);
        world.write_batch(signer, &[3, 4, 5]);
        world.run_all_arrays(signer);
        assert_eq!(world.finish_scan(signer, 0), expected);
        assert_eq!(world.finish_scan(signer, 1), expected);
    }
}

#[test]
fn a_scan_ignores_a_read_that_a_write_has_overtaken() {
    let (mut world, signer) = create_cold_world(WriteRouting::AlwaysDirect);
    let (expected, sector) = (world.get_current_items(), world.find_sectors(0)[0]);
    world.take_snapshot(signer, 0);
    let first_read = world.submit_command(signer, 0, SnapshotCommand::ReadBatch);
    let reads = std::mem::take(&mut world.signers[signer].connections[0].unordered_commands);
    assert!(!reads.is_empty());
    world.commit_writes(signer, [sector]);
    world.signers[signer].connections[0].unordered_commands = reads;
    let mut actual = world.finish_scan(signer, 0);
    let Some(Ok(Outcome::ScanBatch(Some(batch)))) = world.get_result(first_read) else { panic!("no batch") };
    batch.iter().for_each(|item| assert_eq!(actual.insert(item.sector, item.value.clone()), None));
    assert_eq!(actual, expected);
}

#[test]
fn a_write_proceeds_without_the_old_value_of_a_silent_or_damaged_home() {
    let (mut world, signer) = create_cold_world(WriteRouting::AlwaysCache);
    let (mut expected, sectors) = (world.get_current_items(), [0, 1].map(|home| world.find_sectors(home)[0]));
    world.take_snapshot(signer, 0);
    world.arrays[1].read_fault = Some((0, ReadError::Corrupt));
    let writes = sectors.map(|sector| world.write(signer, sector));
    world.run_arrays(signer, &[1, CACHE]);
    world.advance_time(signer, 2 * SECOND);
    world.run_arrays(signer, &[CACHE]);
    writes.into_iter().for_each(|write| _ = world.get_written_version(write));
    expected.extend(sectors.map(|sector| (sector, ScanValue::Missing)));
    assert_eq!(world.finish_scan(signer, 0), expected);
}

#[test]
fn an_open_write_to_an_unavailable_home_is_missing_and_delays_no_snapshot() {
    let mut world = create_world(WriteRouting::AlwaysDirect);
    let (signer, sector) = (world.attach_signer(), world.find_sectors(0)[0]);
    world.write(signer, sector);
    world.run_confirmations(signer);
    world.deliver_event(signer, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    world.submit_command(signer, 0, SnapshotCommand::Start);
    world.run_confirmations(signer);
    let read = world.submit_command(signer, 0, SnapshotCommand::ReadBatch);
    let Some(Ok(Outcome::ScanBatch(Some(batch)))) = world.get_result(read) else { panic!("no batch") };
    assert_eq!((batch[0].sector, &batch[0].value), (sector, &ScanValue::Missing));
}

#[test]
fn a_scan_continues_after_its_home_was_unavailable() {
    let (mut world, signer) = create_cold_world(WriteRouting::Automatic);
    world.take_snapshot(signer, 0);
    world.deliver_event(signer, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let mut item_count = 0;
    let error = loop {
        let read = world.submit_command(signer, 0, SnapshotCommand::ReadBatch);
        world.run_all_arrays(signer);
        world.advance_time(signer, 6 * SECOND);
        match world.get_result(read).unwrap() {
            Ok(Outcome::ScanBatch(Some(batch))) => item_count += batch.len(),
            result => break result.clone().unwrap_err(),
        }
    };
    assert!(matches!(error, VolumeError::Unavailable(_)) && item_count == 32, "{error} after {item_count}");
    world.deliver_event(signer, 0, ArrayEvent::Availability(Ok(())));
    assert!(world.finish_scan(signer, 0).into_keys().eq(world.find_sectors(0)));
}

#[test]
fn an_erasure_wipes_the_value_that_a_snapshot_keeps() {
    let mut world = create_world(WriteRouting::Automatic);
    let signer = world.attach_signer();
    world.commit_writes(signer, [1, 2]);
    let mut expected = world.get_current_items();
    let kept_version = world.checker.get_current_value(2).version;
    world.take_snapshot(signer, 0);
    world.commit_writes(signer, [1, 2]);
    for (sector, version) in [(1, world.checker.get_current_value(1).version), (2, kept_version)] {
        assert_eq!(
            world.run_operation(signer, Operation::WaitErased { sector, version }),
            Ok(Outcome::Erased)
        );
    }
    expected.insert(1, ScanValue::Erased);
    assert_eq!(world.finish_scan(signer, 0), expected);
}

#[test]
fn a_released_or_fenced_snapshot_drops_its_values() {
    for is_fenced in [false, true] {
        let mut world = create_world(WriteRouting::Automatic);
        let signer = world.attach_signer();
        world.commit_writes(signer, [1]);
        let body = world.checker.get_current_value(1).content.get_body().unwrap().clone();
        world.take_snapshot(signer, 0);
        world.commit_writes(signer, [1]);
        let count_references = |world: &mut World| {
            world.advance_time(signer, SECOND);
            world.signers[signer].state.take_released_bodies(&mut Vec::new());
            Arc::strong_count(&body)
        };
        let kept_count = count_references(&mut world);
        match is_fenced {
            true => world.deliver_event(signer, CACHE, ArrayEvent::Fenced { epoch: 2 }),
            false => _ = world.submit_command(signer, 0, SnapshotCommand::Release),
        }
        assert_eq!(count_references(&mut world), kept_count - 1);
    }
}

#[test]
fn an_increment_reads_only_the_changes_since_any_earlier_snapshot() {
    let (mut world, signer) = create_cold_world(WriteRouting::AlwaysDirect);
    // More than the change log has intervals.
    let versions = Vec::from_iter((0..12).map(|id| {
        let version = world.take_snapshot(signer, id);
        world.submit_command(signer, id, SnapshotCommand::Release);
        world.commit_writes(signer, [id]);
        version
    }));
    for (first_sector, &since) in (0..).zip(&versions) {
        let read_count = world.get_counters(signer).home_read_count;
        assert_eq!(world.list_changes(signer, 100 + first_sector, since), Vec::from_iter(first_sector..12));
        assert!(world.get_counters(signer).home_read_count <= read_count + 12);
    }
}

#[test]
fn a_successor_finds_the_changes_from_the_headers_and_the_lines() {
    let (mut world, signer) = create_cold_world(WriteRouting::AlwaysDirect);
    let since = world.take_snapshot(signer, 0);
    world.commit_writes(signer, [7, 8]);
    world.config.write_routing = WriteRouting::AlwaysCache;
    let second_signer = world.attach_signer();
    world.commit_writes(second_signer, [9]);
    for array in [0, 1] {
        world.arrays[array].headerless_cells.extend([4, 20]);
    }
    let successor = world.attach_signer();
    assert_eq!(world.list_changes(successor, 0, since), [7, 8, 9]);
    assert!(world.get_counters(successor).home_read_count <= 6);
}

/// Sector 1 has two copies, of which the second is current. Sector 2 has only an old one.
fn create_damaged_world() -> (World, usize, Vec<(u64, SectorValue)>) {
    let (mut world, signer) = create_cold_world(WriteRouting::AlwaysDirect);
    let get_copy = |world: &World, sector| (sector, world.checker.get_current_value(sector).clone());
    let mut copies = vec![get_copy(&world, 1), get_copy(&world, 2)];
    world.commit_writes(signer, [1, 2]);
    copies.push(get_copy(&world, 1));
    world.signers[signer].has_crashed = true;
    [0, 1].into_iter().for_each(|home| world.lose_all_bodies(signer, home));
    let successor = world.attach_signer();
    (world, successor, copies)
}

#[test]
fn a_restore_stores_only_the_copy_of_the_last_write() {
    let (mut world, signer, copies) = create_damaged_world();
    world.take_snapshot(signer, 0);
    assert_eq!(world.finish_scan(signer, 0)[&1], ScanValue::Lost(Some(copies[2].1.version)));
    let tombstone =
        SectorValue { content: ramvault_protocol::volume::SectorContent::Discarded, ..copies[2].1.clone() };
    assert_eq!(world.offer_copies(signer, &[(1, tombstone)], OfferMode::Restore), [CopyOutcome::Unproven]);
    for (mode, lost_count) in [(OfferMode::DryRun, 64), (OfferMode::Restore, 63)] {
        let outcomes = world.offer_copies(signer, &copies, mode);
        assert_eq!(outcomes, [CopyOutcome::Unproven, CopyOutcome::Unproven, CopyOutcome::Restored]);
        assert_eq!(world.read_all_sectors(signer).len(), lost_count);
    }
    let outcomes = world.offer_copies(signer, &copies, OfferMode::Restore);
    assert_eq!(outcomes, [CopyOutcome::Outdated, CopyOutcome::Unproven, CopyOutcome::Current]);
    assert!(!world.verify_successor().1.contains(&1));
}

#[test]
fn a_restore_is_reported_only_after_its_commit() {
    let (mut world, signer, copies) = create_damaged_world();
    let offer = world.submit(signer, Operation::OfferCopies { copies, mode: OfferMode::Restore });
    for array in [CACHE, 0, 1] {
        world.run_round_trip(signer, array);
    }
    assert_eq!(world.get_result(offer), None);
}

#[test]
fn a_write_during_an_offer_is_not_replaced_by_the_copy() {
    let (mut world, signer, copies) = create_damaged_world();
    let offer = world.submit(signer, Operation::OfferCopies { copies, mode: OfferMode::Restore });
    let (home, _) = world.find_cell(1);
    for command in std::mem::take(&mut world.signers[signer].connections[home].unordered_commands) {
        world.execute_command(signer, home, command);
    }
    let answers = std::mem::take(&mut world.signers[signer].connections[home].events);
    world.commit_writes(signer, [1]);
    answers.into_iter().for_each(|event| world.deliver_event(signer, home, event));
    world.run_all_arrays(signer);
    assert!(
        matches!(world.get_result(offer), Some(Ok(Outcome::Offered(outcomes))) if outcomes[2] == CopyOutcome::Outdated)
    );
    assert!(!world.verify_successor().1.contains(&1));
}
