//! A sector is lost in the target only if neither volume provably has its value, and is then nothing else.

use ramvault_protocol::migration::{Attachment, MigrationError, Step};
use ramvault_protocol::volume::{Corruption, LostSector, VolumeError};
use ramvault_simulator::Corruption as CellCorruption;

use super::lost_home::{assert_other_sectors_serve, list_home_sectors, lose_array};
use super::online::{SETTINGS, start_with_caller};
use super::refusals::{list_members, write_back};
use super::replacement::crash_before_activation;
use super::testbed::{CAPACITY, SOURCE, Testbed};
use super::{OTHER_TARGET, TARGET, start_testbed};
use crate::script::SETTLING_TIME;

/// Corrupts the fewest cells that make the home copy of `sector` undecodable.
pub fn corrupt_sector(testbed: &mut Testbed, volume: usize, sector: u64) {
    let simulation = &mut *testbed.simulation.borrow_mut();
    let location = simulation.volumes[volume].layout.locate_sector(sector).unwrap();
    let array = simulation.arrays[volume][location.home];
    simulation.cluster.declare_sector_lost(array, location.index.0);
    for &member in &simulation.cluster.get_members(array)[..2] {
        simulation.cluster.corrupt(member, location.index.0, CellCorruption::FlipBit(300));
    }
}

/// Requires that every other sector is readable.
pub fn list_lost_sectors(testbed: &mut Testbed, volume: usize) -> Vec<LostSector> {
    let result = testbed.run_signer(volume, async |signer| {
        let mut lost_sectors = Vec::new();
        for sector in 0..CAPACITY {
            match signer.connection.read(sector).await {
                Err(VolumeError::Corrupt(Corruption::LostSector(lost_sector))) => {
                    lost_sectors.push(lost_sector)
                }
                result => drop(result?),
            }
        }
        Ok(lost_sectors)
    });
    result.unwrap()
}

/// Also requires that the target has every other sector as the signers left it.
#[track_caller]
pub fn assert_lost_in_target(testbed: &mut Testbed, expected: &[u64]) {
    assert_eq!(Vec::from_iter(list_lost_sectors(testbed, TARGET).iter().map(|lost| lost.sector)), expected);
    assert_other_sectors_serve(testbed, TARGET, expected.to_vec());
}

pub fn migrate_in_mode(
    testbed: &mut Testbed,
    is_online: bool,
    discarded_sectors: &[u64],
) -> Result<(), MigrationError<VolumeError>> {
    if is_online {
        testbed.discarded_sectors = discarded_sectors.iter().copied().collect();
        let migration = start_with_caller(testbed, SETTINGS, async |_, _| Vec::new());
        testbed.wait_for_result(&migration.result).unwrap().0.map(drop)
    } else {
        let migration = testbed.start_migration(TARGET, discarded_sectors);
        testbed.wait_for_result(&migration.result).map(drop)
    }
}

fn crash_before_retirement(testbed: &mut Testbed, discarded_sectors: &[u64]) {
    let migration = testbed.start_migration(TARGET, discarded_sectors);
    testbed.wait_until("the copy is verified", |_| *migration.step.borrow() == Some(Step::Retire));
    testbed.kill(migration.process);
    testbed.run_for(SETTLING_TIME);
}

#[test]
fn a_lost_sector_stays_lost_under_its_version_and_hides_an_older_copy() {
    for is_online in [false, true] {
        let mut testbed = start_testbed(1, 1, 0);
        crash_before_retirement(&mut testbed, &[]);
        write_back(&mut testbed);
        corrupt_sector(&mut testbed, SOURCE, 0);
        let expected = list_lost_sectors(&mut testbed, SOURCE);
        migrate_in_mode(&mut testbed, is_online, &[]).unwrap();
        assert_eq!(list_lost_sectors(&mut testbed, TARGET), expected);
        assert_lost_in_target(&mut testbed, &[0]);
    }
}

#[test]
fn a_sector_that_one_volume_loses_after_its_copy_is_kept() {
    for (is_online, volume) in [(false, SOURCE), (false, TARGET), (true, SOURCE), (true, TARGET)] {
        let mut testbed = start_testbed(1, 1, 0);
        write_back(&mut testbed);
        crash_before_retirement(&mut testbed, &[]);
        corrupt_sector(&mut testbed, volume, 0);
        migrate_in_mode(&mut testbed, is_online, &[]).unwrap();
        testbed.assert_migrated(TARGET);
    }
}

#[test]
fn the_sectors_of_a_lost_home_are_lost_and_not_discarded() {
    for is_online in [false, true] {
        let mut testbed = start_testbed(3, 1, 0);
        write_back(&mut testbed);
        lose_array(&mut testbed, SOURCE, 0);
        testbed.run_for(SETTLING_TIME);
        let sectors = list_home_sectors(&testbed, SOURCE, 0);
        let result = migrate_in_mode(&mut testbed, is_online, &sectors[1..]);
        assert!(
            matches!(&result, Err(MigrationError::UnreadableSectors { sectors: others, .. }) if others[..] == sectors[..1]),
            "{result:?}"
        );
        // A readable sector is copied although it is given up.
        migrate_in_mode(&mut testbed, is_online, &Vec::from_iter(0..CAPACITY)).unwrap();
        assert_lost_in_target(&mut testbed, &sectors);
    }
}

#[test]
fn an_online_migration_gives_up_no_sector_of_a_silent_home() {
    let mut testbed = start_testbed(1, 1, 0);
    let members = list_members(
        &testbed,
        SOURCE,
        1 - testbed.simulation.borrow().volumes[SOURCE].layout.locate_sector(0).unwrap().home,
    );
    testbed.simulation.borrow_mut().cluster.isolate(&members);
    let result = migrate_in_mode(&mut testbed, true, &Vec::from_iter(0..CAPACITY));
    assert!(matches!(result, Err(MigrationError::UnreadableSectors { .. })), "{result:?}");
}

#[test]
fn a_home_that_returns_after_it_was_given_up_is_copied_with_its_unwritten_sectors() {
    let mut testbed = start_testbed(1, 1, 0);
    write_back(&mut testbed);
    let (members, sectors) = (list_members(&testbed, SOURCE, 0), list_home_sectors(&testbed, SOURCE, 0));
    let rule = testbed.simulation.borrow_mut().cluster.isolate(&members);
    crash_before_retirement(&mut testbed, &sectors);
    testbed.simulation.borrow_mut().cluster.remove_rule(rule);
    testbed.run_for(SETTLING_TIME);
    assert_eq!(testbed.migrate(TARGET).unwrap().copied_count, sectors.len() as u64);
    testbed.assert_migrated(TARGET);
}

#[test]
fn a_source_that_loses_a_home_after_its_retirement_loses_no_sector() {
    for home in [0, 1] {
        let mut testbed = start_testbed(1, 2, 0);
        write_back(&mut testbed);
        crash_before_activation(&mut testbed);
        lose_array(&mut testbed, SOURCE, home);
        testbed.run_for(SETTLING_TIME);
        // The unwritten sectors of a replacement are no verified copy.
        testbed.failed_targets = vec![TARGET];
        let result = testbed.migrate(OTHER_TARGET);
        let Err(MigrationError::UnreadableSectors { sectors, .. }) = result else { panic!("{result:?}") };
        assert_eq!(sectors, list_home_sectors(&testbed, SOURCE, home));
        testbed.failed_targets.clear();
        migrate_in_mode(&mut testbed, false, &sectors[1..]).unwrap();
        testbed.assert_migrated(TARGET);
    }
}
