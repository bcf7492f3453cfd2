//! One scripted schedule for each rule of snapshots and of restores in place.

use std::collections::BTreeMap;
use std::sync::Arc;

use ramvault_protocol::volume::{
    CopyOutcome, ExportCommand, OfferMode, Operation, Outcome, ScanValue, SectorValue, SnapshotCommand,
    SnapshotId, VolumeConfig, VolumeError, VolumeVersion, WriteRouting,
};
use ramvault_protocol::{ArrayEvent, ReadError, StoredValue};

use crate::model::UNAVAILABILITY;
use crate::simulation::{CACHE, SECOND, Simulation, create_simulation};

type Items = BTreeMap<u64, ScanValue>;

impl Simulation {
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
fn create_cold_simulation(write_routing: WriteRouting) -> (Simulation, usize) {
    let config = VolumeConfig {
        write_routing: WriteRouting::AlwaysDirect,
        read_cache_sectors: 0,
        ..VolumeConfig::default()
    };
    let mut simulation = Simulation::new(64, 2, 16, config);
    let writer = simulation.attach_signer();
    simulation.commit_writes(writer, 0..64);
    simulation.config.write_routing = write_routing;
    let signer = simulation.attach_signer();
    (simulation, signer)
}

#[test]
fn a_snapshot_waits_for_every_earlier_write() {
    for (routing, array) in [(WriteRouting::AlwaysCache, CACHE), (WriteRouting::AlwaysDirect, 0)] {
        let mut simulation = create_simulation(routing);
        let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
        simulation.write(signer, sector);
        simulation.run_confirmations(signer);
        let start = simulation.submit_command(signer, 0, SnapshotCommand::Start);
        simulation.run_confirmations(signer);
        assert_eq!(simulation.get_result(start), None, "{routing:?}");
        simulation.run_arrays(signer, &[array]);
        assert!(matches!(simulation.get_result(start), Some(Ok(Outcome::Snapshot(_)))));
    }
}

#[test]
fn a_fenced_signer_takes_no_snapshot() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.attach_signer();
    let start = simulation.submit_command(signer, 0, SnapshotCommand::Start);
    // It gives the snapshot a turn before any array has answered.
    simulation.read(signer, 0);
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.get_result(start), Some(&Err(VolumeError::Fenced { epoch: 2 })));
}

#[test]
fn a_scan_returns_the_values_that_blind_writes_have_replaced() {
    for routing in [WriteRouting::AlwaysCache, WriteRouting::AlwaysDirect] {
        let (mut simulation, signer) = create_cold_simulation(routing);
        let expected = simulation.get_current_items();
        simulation.take_snapshot(signer, 0);
        simulation.take_snapshot(signer, 1);
        simulation.commit_writes(signer, [1, 2, 1]);
        simulation.write_batch(signer, &[3, 4, 5]);
        simulation.run_all_arrays(signer);
        assert_eq!(simulation.finish_scan(signer, 0), expected);
        assert_eq!(simulation.finish_scan(signer, 1), expected);
    }
}

#[test]
fn a_scan_ignores_a_read_that_a_write_has_overtaken() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::AlwaysDirect);
    let (expected, sector) = (simulation.get_current_items(), simulation.find_sectors(0)[0]);
    simulation.take_snapshot(signer, 0);
    let first_read = simulation.submit_command(signer, 0, SnapshotCommand::ReadBatch);
    let reads = std::mem::take(&mut simulation.signers[signer].connections[0].unordered_commands);
    assert!(!reads.is_empty());
    simulation.commit_writes(signer, [sector]);
    simulation.signers[signer].connections[0].unordered_commands = reads;
    let mut actual = simulation.finish_scan(signer, 0);
    let Some(Ok(Outcome::ScanBatch(Some(batch)))) = simulation.get_result(first_read) else {
        panic!("no batch")
    };
    batch.iter().for_each(|item| assert_eq!(actual.insert(item.sector, item.value.clone()), None));
    assert_eq!(actual, expected);
}

#[test]
fn a_write_proceeds_without_the_old_value_of_a_silent_or_damaged_home() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::AlwaysCache);
    let (mut expected, sectors) =
        (simulation.get_current_items(), [0, 1].map(|home| simulation.find_sectors(home)[0]));
    simulation.take_snapshot(signer, 0);
    simulation.arrays[1].read_fault = Some((0, ReadError::Corrupt));
    let writes = sectors.map(|sector| simulation.write(signer, sector));
    simulation.run_arrays(signer, &[1, CACHE]);
    simulation.advance_time(signer, 2 * SECOND);
    simulation.run_arrays(signer, &[CACHE]);
    writes.into_iter().for_each(|write| _ = simulation.get_written_version(write));
    expected.extend(sectors.map(|sector| (sector, ScanValue::Missing)));
    assert_eq!(simulation.finish_scan(signer, 0), expected);
}

#[test]
fn an_open_write_to_an_unavailable_home_is_missing_and_delays_no_partial_snapshot() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
    simulation.write(signer, sector);
    simulation.run_confirmations(signer);
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.submit_command(signer, 0, SnapshotCommand::StartPartial);
    simulation.run_confirmations(signer);
    let read = simulation.submit_command(signer, 0, SnapshotCommand::ReadBatch);
    let Some(Ok(Outcome::ScanBatch(Some(batch)))) = simulation.get_result(read) else { panic!("no batch") };
    assert_eq!((batch[0].sector, &batch[0].value), (sector, &ScanValue::Missing));
}

/// No backup may have that value yet, and the open write may never commit.
#[test]
fn a_partial_snapshot_has_the_committed_value_beneath_open_writes() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
    simulation.write(signer, sector);
    simulation.run_all_arrays(signer);
    let committed = ScanValue::Stored(simulation.checker.get_current_value(sector).clone());
    // A direct write is sent only after a confirmation.
    for _ in 0..2 {
        simulation.write(signer, sector);
        simulation.run_confirmations(signer);
    }
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.submit_command(signer, 0, SnapshotCommand::StartPartial);
    simulation.run_confirmations(signer);
    let read = simulation.submit_command(signer, 0, SnapshotCommand::ReadBatch);
    let Some(Ok(Outcome::ScanBatch(Some(batch)))) = simulation.get_result(read) else { panic!("no batch") };
    let values = batch.iter().filter(|item| item.sector == sector).map(|item| &item.value);
    assert_eq!(Vec::from_iter(values), [&ScanValue::Missing, &committed]);
}

/// `Missing` would promise a later backup a value.
#[test]
fn an_open_write_to_a_lost_home_is_lost_in_a_snapshot() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
    simulation.write(signer, sector);
    simulation.run_confirmations(signer);
    simulation.deliver_event(signer, 0, crate::attach::create_loss_event());
    simulation.submit_command(signer, 0, SnapshotCommand::StartPartial);
    simulation.run_confirmations(signer);
    let read = simulation.submit_command(signer, 0, SnapshotCommand::ReadBatch);
    let Some(Ok(Outcome::ScanBatch(Some(batch)))) = simulation.get_result(read) else { panic!("no batch") };
    assert_eq!((batch[0].sector, &batch[0].value), (sector, &ScanValue::Lost(None)));
}

/// The write's version is below the snapshot's, so the changes since the snapshot would omit it.
#[test]
fn a_snapshot_waits_for_an_open_write_to_an_unavailable_home() {
    let mut simulation = create_simulation(WriteRouting::AlwaysDirect);
    let (signer, sector) = (simulation.attach_signer(), simulation.find_sectors(0)[0]);
    simulation.write(signer, sector);
    simulation.run_confirmations(signer);
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let start = simulation.submit_command(signer, 0, SnapshotCommand::Start);
    simulation.run_confirmations(signer);
    assert_eq!(simulation.get_result(start), None);
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Ok(())));
    simulation.run_all_arrays(signer);
    assert_eq!(simulation.finish_scan(signer, 0), simulation.get_current_items());
}

#[test]
fn a_partial_scan_finishes_beside_an_unavailable_home() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::Automatic);
    let mut expected = simulation.get_current_items();
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    simulation.submit_command(signer, 0, SnapshotCommand::StartPartial);
    simulation.run_confirmations(signer);
    expected.extend(simulation.find_sectors(0).into_iter().map(|sector| (sector, ScanValue::Missing)));
    assert_eq!(simulation.finish_scan(signer, 0), expected);
}

#[test]
fn a_scan_finishes_while_each_home_has_a_callers_read_open() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::Automatic);
    simulation.take_snapshot(signer, 0);
    for home in [0, 1] {
        simulation.read(signer, simulation.find_sectors(home)[0]);
        assert!(simulation.signers[signer].connections[home].unordered_commands.pop().is_some());
    }
    assert_eq!(simulation.finish_scan(signer, 0), simulation.get_current_items());
}

#[test]
fn the_changes_include_a_sector_that_a_migration_gave_up() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::AlwaysDirect);
    let since = simulation.take_snapshot(signer, 0);
    let (home, index) = simulation.find_cell(7);
    let StoredValue::Written(plaintext) = &mut simulation.arrays[home].cells[index as usize] else {
        panic!("sector 7 is not written")
    };
    // The header of a lost sector whose version is unknown.
    plaintext.header = (7u128 | 1 << 63 | 1 << 127).to_le_bytes();
    let successor = simulation.attach_signer();
    assert_eq!(simulation.list_changes(successor, 0, since), [7]);
}

#[test]
fn a_scan_continues_after_its_home_was_unavailable() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::Automatic);
    simulation.take_snapshot(signer, 0);
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
    let mut item_count = 0;
    let error = loop {
        let read = simulation.submit_command(signer, 0, SnapshotCommand::ReadBatch);
        simulation.run_all_arrays(signer);
        simulation.advance_time(signer, 6 * SECOND);
        match simulation.get_result(read).unwrap() {
            Ok(Outcome::ScanBatch(Some(batch))) => item_count += batch.len(),
            result => break result.clone().unwrap_err(),
        }
    };
    assert!(matches!(error, VolumeError::Unavailable(_)) && item_count == 32, "{error} after {item_count}");
    simulation.deliver_event(signer, 0, ArrayEvent::Availability(Ok(())));
    assert!(simulation.finish_scan(signer, 0).into_keys().eq(simulation.find_sectors(0)));
}

#[test]
fn an_erasure_wipes_the_value_that_a_snapshot_keeps() {
    let mut simulation = create_simulation(WriteRouting::Automatic);
    let signer = simulation.attach_signer();
    simulation.commit_writes(signer, [1, 2]);
    let mut expected = simulation.get_current_items();
    let kept_version = simulation.checker.get_current_value(2).version;
    simulation.take_snapshot(signer, 0);
    simulation.commit_writes(signer, [1, 2]);
    for (sector, version) in [(1, simulation.checker.get_current_value(1).version), (2, kept_version)] {
        assert_eq!(
            simulation.run_operation(signer, Operation::WaitErased { sector, version }),
            Ok(Outcome::Erased)
        );
    }
    expected.insert(1, ScanValue::Erased);
    assert_eq!(simulation.finish_scan(signer, 0), expected);
}

#[test]
fn a_backup_keeps_a_sector_that_is_overwritten_and_erased_during_its_scan() {
    for command in [SnapshotCommand::StartBackup, SnapshotCommand::StartPartial] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let signer = simulation.attach_signer();
        simulation.commit_writes(signer, [1]);
        let expected = simulation.get_current_items();
        simulation.run_operation(signer, Operation::Snapshot(0, command.into())).unwrap();
        simulation.commit_writes(signer, [1]);
        let erasure =
            Operation::WaitErased { sector: 1, version: simulation.checker.get_current_value(1).version };
        assert_eq!(simulation.run_operation(signer, erasure), Ok(Outcome::Erased));
        assert_eq!(simulation.finish_scan(signer, 0), expected);
    }
}

#[test]
fn a_released_or_fenced_snapshot_drops_its_values() {
    for is_fenced in [false, true] {
        let mut simulation = create_simulation(WriteRouting::Automatic);
        let signer = simulation.attach_signer();
        simulation.commit_writes(signer, [1]);
        let body = simulation.checker.get_current_value(1).content.get_body().unwrap().clone();
        simulation.take_snapshot(signer, 0);
        simulation.commit_writes(signer, [1]);
        let count_references = |simulation: &mut Simulation| {
            simulation.advance_time(signer, SECOND);
            simulation.signers[signer].state.take_released_bodies(&mut Vec::new());
            Arc::strong_count(&body)
        };
        let kept_count = count_references(&mut simulation);
        match is_fenced {
            true => simulation.deliver_event(signer, CACHE, ArrayEvent::Fenced { epoch: 2 }),
            false => _ = simulation.submit_command(signer, 0, SnapshotCommand::Release),
        }
        assert_eq!(count_references(&mut simulation), kept_count - 1);
    }
}

#[test]
fn an_increment_reads_only_the_changes_since_any_earlier_snapshot() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::AlwaysDirect);
    // More than the change log has intervals.
    let versions = Vec::from_iter((0..12).map(|id| {
        let version = simulation.take_snapshot(signer, id);
        simulation.submit_command(signer, id, SnapshotCommand::Release);
        simulation.commit_writes(signer, [id]);
        version
    }));
    for (first_sector, &since) in (0..).zip(&versions) {
        let read_count = simulation.get_counters(signer).home_read_count;
        assert_eq!(
            simulation.list_changes(signer, 100 + first_sector, since),
            Vec::from_iter(first_sector..12)
        );
        assert!(simulation.get_counters(signer).home_read_count <= read_count + 12);
    }
}

#[test]
fn a_successor_finds_the_changes_from_the_headers_and_the_lines() {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::AlwaysDirect);
    let since = simulation.take_snapshot(signer, 0);
    simulation.commit_writes(signer, [7, 8]);
    simulation.config.write_routing = WriteRouting::AlwaysCache;
    let second_signer = simulation.attach_signer();
    simulation.commit_writes(second_signer, [9]);
    for array in [0, 1] {
        simulation.arrays[array].headerless_cells.extend([4, 20]);
    }
    let successor = simulation.attach_signer();
    assert_eq!(simulation.list_changes(successor, 0, since), [7, 8, 9]);
    assert!(simulation.get_counters(successor).home_read_count <= 6);
}

/// Sector 1 has two copies, of which the second is current. Sector 2 has only an old one.
fn create_damaged_simulation() -> (Simulation, usize, Vec<(u64, SectorValue)>) {
    let (mut simulation, signer) = create_cold_simulation(WriteRouting::AlwaysDirect);
    let get_copy =
        |simulation: &Simulation, sector| (sector, simulation.checker.get_current_value(sector).clone());
    let mut copies = vec![get_copy(&simulation, 1), get_copy(&simulation, 2)];
    simulation.commit_writes(signer, [1, 2]);
    copies.push(get_copy(&simulation, 1));
    simulation.signers[signer].has_crashed = true;
    [0, 1].into_iter().for_each(|home| simulation.lose_all_bodies(signer, home));
    let successor = simulation.attach_signer();
    (simulation, successor, copies)
}

#[test]
fn a_restore_stores_only_the_copy_of_the_last_write() {
    let (mut simulation, signer, copies) = create_damaged_simulation();
    simulation.take_snapshot(signer, 0);
    assert_eq!(simulation.finish_scan(signer, 0)[&1], ScanValue::Lost(Some(copies[2].1.version)));
    let tombstone =
        SectorValue { content: ramvault_protocol::volume::SectorContent::Discarded, ..copies[2].1.clone() };
    assert_eq!(
        simulation.offer_copies(signer, &[(1, tombstone)], OfferMode::Restore),
        [CopyOutcome::Unproven]
    );
    for (mode, lost_count) in [(OfferMode::DryRun, 64), (OfferMode::Restore, 63)] {
        let outcomes = simulation.offer_copies(signer, &copies, mode);
        assert_eq!(outcomes, [CopyOutcome::Unproven, CopyOutcome::Unproven, CopyOutcome::Restored]);
        assert_eq!(simulation.read_all_sectors(signer).len(), lost_count);
    }
    let outcomes = simulation.offer_copies(signer, &copies, OfferMode::Restore);
    assert_eq!(outcomes, [CopyOutcome::Outdated, CopyOutcome::Unproven, CopyOutcome::Current]);
    assert!(!simulation.verify_successor().1.contains(&1));
}

#[test]
fn only_the_next_increment_has_a_restored_sector() {
    let (mut simulation, signer, copies) = create_damaged_simulation();
    let since = simulation.take_snapshot(signer, 0);
    simulation.offer_copies(signer, &copies, OfferMode::Restore);
    assert_eq!(simulation.list_changes(signer, 1, since), [1]);
    let since = simulation.take_snapshot(signer, 2);
    assert_eq!(simulation.list_changes(signer, 3, since), []);
}

#[test]
fn a_restored_sector_is_pending_in_an_online_migration() {
    let (mut simulation, signer, copies) = create_damaged_simulation();
    simulation.run_operation(signer, Operation::Export(ExportCommand::Start)).unwrap();
    simulation.offer_copies(signer, &copies, OfferMode::Restore);
    let list = Operation::Export(ExportCommand::ListSectors { limit: 64 });
    let Ok(Outcome::Export(status)) = simulation.run_operation(signer, list) else { panic!("no status") };
    assert_eq!(status.sectors, [1]);
}

#[test]
fn a_restore_is_reported_only_after_its_commit() {
    let (mut simulation, signer, copies) = create_damaged_simulation();
    let offer = simulation.submit(signer, Operation::OfferCopies { copies, mode: OfferMode::Restore });
    for array in [CACHE, 0, 1] {
        simulation.run_round_trip(signer, array);
    }
    assert_eq!(simulation.get_result(offer), None);
}

#[test]
fn a_write_during_an_offer_is_not_replaced_by_the_copy() {
    let (mut simulation, signer, copies) = create_damaged_simulation();
    let offer = simulation.submit(signer, Operation::OfferCopies { copies, mode: OfferMode::Restore });
    let (home, _) = simulation.find_cell(1);
    for command in std::mem::take(&mut simulation.signers[signer].connections[home].unordered_commands) {
        simulation.execute_command(signer, home, command);
    }
    let answers = std::mem::take(&mut simulation.signers[signer].connections[home].events);
    simulation.commit_writes(signer, [1]);
    answers.into_iter().for_each(|event| simulation.deliver_event(signer, home, event));
    simulation.run_all_arrays(signer);
    assert!(
        matches!(simulation.get_result(offer), Some(Ok(Outcome::Offered(outcomes))) if outcomes[2] == CopyOutcome::Outdated)
    );
    assert!(!simulation.verify_successor().1.contains(&1));
}
