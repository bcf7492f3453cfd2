//! A migration copies every sector of a lost home that a cache line still holds.

use ramvault_protocol::migration::{Attachment, MigrationError};
use ramvault_protocol::volume::WriteRouting;

use super::refusals::list_members;
use super::testbed::{CAPACITY, SOURCE};
use super::{TARGET, start_testbed};

#[test]
fn only_the_unreadable_sectors_of_a_lost_home_are_given_up() {
    let mut testbed = start_testbed(true, 1, 0);
    let layout = testbed.world.borrow().volumes[SOURCE].layout.clone();
    let home = layout.locate_sector(0).unwrap().home;
    let home_sectors =
        Vec::from_iter((0..CAPACITY).filter(|&sector| layout.locate_sector(sector).unwrap().home == home));
    testbed.write_routing = WriteRouting::AlwaysCache;
    testbed.run_signer(SOURCE, async |signer| signer.spend(0).await).unwrap();
    for member in list_members(&testbed, SOURCE, home) {
        testbed.world.borrow_mut().cluster.kill(member);
    }
    let result = testbed.run_signer(SOURCE, async move |signer| {
        let mut sectors = Vec::new();
        for sector in home_sectors {
            sectors.extend(signer.connection.read(sector).await.is_err().then_some(sector));
        }
        Ok(sectors)
    });
    let expected = result.unwrap();
    assert!(!expected.is_empty() && !expected.contains(&0), "{expected:?}");

    let result = testbed.migrate(TARGET);
    let Err(MigrationError::UnreadableSectors { sectors, .. }) = result else { panic!("{result:?}") };
    assert_eq!(sectors, expected);
    let migration = testbed.start_migration(TARGET, &sectors);
    testbed.wait_for_result(&migration.result).unwrap();
    assert_eq!(testbed.run_signer(TARGET, async |signer| signer.spend(0).await), Ok(()));
}
