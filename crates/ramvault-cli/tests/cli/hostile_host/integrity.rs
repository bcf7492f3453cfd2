//! Changes to stored shards in the memory of enclaves.

use std::time::Duration;

use anyhow::ensure;
use ramvault::Error;
use ramvault_harness::chaos::retry_until_ok;
use ramvault_host::{Build, UpgradeOptions};
use ramvault_protocol::{CellLayout, MemberConfig, SectorIndex};

use super::fixture::*;

/// With one home array, a sector's index in the table is its number.
const SECTOR_COUNT: u64 = 64;
const NO_SCRUB: Duration = Duration::from_secs(365 * 24 * 60 * 60);

type Table = Vec<Vec<u8>>;

fn read_table(fixture: &Fixture, slot: u8) -> Table {
    let memory = fixture.open_memory(HOME, slot).unwrap();
    (0..SECTOR_COUNT as u32).map(|index| memory.read_cell(SectorIndex(index)).unwrap()).collect()
}

/// Tags differ between members and between writes of a cell, so tables are compared without them.
fn list_shards(table: &Table) -> Vec<[&[u8]; 2]> {
    table.iter().map(|cell| [&cell[CellLayout::VERSION], &cell[CellLayout::HEADER_BYTES..]]).collect()
}

/// A cluster whose sectors were written twice, with each slot's table after each write.
struct Scenario {
    fixture: Fixture,
    old_tables: Vec<Table>,
    tables: Vec<Table>,
}

impl Scenario {
    fn start(scrub_period: Duration) -> Option<Self> {
        let config = MemberConfig { scrub_period, ..MemberConfig::default() };
        let fixture = Fixture::start_with_memory_access(&create_home_options(SECTOR_COUNT, config))?
            .route_writes_to(HOME);
        let volume = fixture.attach();
        let [old_tables, tables] = [1, 2].map(|generation| {
            write_sectors(&volume, 0..SECTOR_COUNT, generation);
            fixture.wait_until_stable(HOME);
            (0..13).map(|slot| read_table(&fixture, slot)).collect()
        });
        Some(Self { fixture, old_tables, tables })
    }

    /// Changes every cell of `slots`. Each sector gets its own combination of changes.
    fn corrupt_members(&self, slots: &[u8]) {
        for (slot_index, &slot) in slots.iter().enumerate() {
            let memory = self.fixture.open_memory(HOME, slot).unwrap();
            let table = &self.tables[usize::from(slot)];
            for (index, mut cell) in table.iter().cloned().enumerate() {
                match index >> (2 * slot_index) & 3 {
                    0 => cell[CellLayout::HEADER_BYTES + 6 * index] ^= 0x10,
                    1 => cell[CellLayout::VERSION.start + index % 8] ^= 0x40,
                    2 => cell.clone_from(&table[index ^ 1]),
                    _ => cell.clone_from(&self.old_tables[usize::from(slot)][index]),
                }
                memory.write_cell(SectorIndex(index as u32), &cell).unwrap();
            }
        }
    }

    fn is_intact(&self, slot: u8) -> bool {
        list_shards(&read_table(&self.fixture, slot)) == list_shards(&self.tables[usize::from(slot)])
    }

    fn wait_until_repaired(&self, mut before_each_check: impl FnMut()) {
        let check_tables = || {
            before_each_check();
            let damaged_slots: Vec<u8> = (0..13).filter(|&slot| !self.is_intact(slot)).collect();
            ensure!(damaged_slots.is_empty(), "slots {damaged_slots:?} are not repaired");
            Ok(())
        };
        retry_until_ok(TIMEOUT, check_tables).unwrap();
        self.fixture
            .wait_for_members(HOME, &self.fixture.list_slots(HOME), |member| member.damaged_count == 0);
    }
}

#[test]
fn changed_shards_are_never_returned_and_are_repaired_on_read() {
    let Some(scenario) = Scenario::start(NO_SCRUB) else { return };
    let volume = scenario.fixture.attach();
    scenario.corrupt_members(&[0, 4, 9]);
    scenario.wait_until_repaired(|| assert_sectors(&volume, 0..SECTOR_COUNT, 2));
    let _paused_processes = scenario.fixture.pause_members(HOME, &[1, 2, 3]).unwrap();
    assert_sectors(&volume, 0..SECTOR_COUNT, 2);
}

#[test]
fn scrub_repairs_changed_shards_without_a_signer() {
    let Some(scenario) = Scenario::start(Duration::from_millis(500)) else { return };
    for slots in [[0, 1, 2], [10, 11, 12]] {
        scenario.corrupt_members(&slots);
        scenario.wait_until_repaired(|| ());
    }
    assert_sectors(&scenario.fixture.attach(), 0..SECTOR_COUNT, 2);
}

#[test]
fn old_or_zeroed_cells_on_every_member_are_refused() {
    let Some(Scenario { fixture, old_tables, .. }) = Scenario::start(NO_SCRUB) else { return };
    for (slot, old_table) in (0..).zip(&old_tables) {
        let memory = fixture.open_memory(HOME, slot).unwrap();
        memory.write_cell(SectorIndex(0), &old_table[0]).unwrap();
        memory.write_cell(SectorIndex(1), &vec![0; old_table[1].len()]).unwrap();
    }
    let volume = fixture.attach();
    for sector in 0..2 {
        let result = volume.read(sector).wait();
        assert!(matches!(result, Err(Error::Corrupt { .. })), "sector {sector}: {result:?}");
    }
    assert_sectors(&volume, 2..SECTOR_COUNT, 2);
    write_sectors(&volume, 0..2, 3);
    assert_sectors(&volume, 0..2, 3);
}

#[test]
fn refill_copies_no_changed_shard() {
    let Some(scenario) = Scenario::start(NO_SCRUB) else { return };
    scenario.corrupt_members(&[0, 1]);
    scenario.fixture.kill_members(HOME, &[2]).unwrap();
    scenario.fixture.wait_until_healthy(HOME).unwrap();
    assert!(scenario.is_intact(2));
    assert_sectors(&scenario.fixture.attach(), 0..SECTOR_COUNT, 2);
}

#[test]
fn undecodable_sector_blocks_no_refill_or_seal_and_an_overwrite_heals_it() {
    let Some(Scenario { fixture, tables, .. }) = Scenario::start(NO_SCRUB) else { return };
    for slot in 0..5 {
        let mut cell = tables[usize::from(slot)][0].clone();
        cell[CellLayout::HEADER_BYTES] ^= 1;
        fixture.open_memory(HOME, slot).unwrap().write_cell(SectorIndex(0), &cell).unwrap();
    }
    fixture.kill_members(HOME, &[10, 11, 12]).unwrap();
    fixture.wait_until_healthy(HOME).unwrap();

    let volume = fixture.attach();
    let result = volume.read(0).wait();
    assert!(matches!(result, Err(Error::Corrupt { .. })), "{result:?}");
    assert_sectors(&volume, 1..SECTOR_COUNT, 2);
    write_sectors(&volume, 0..1, 3);
    assert_sectors(&volume, 0..1, 3);
    fixture.wait_for_members(HOME, &fixture.list_slots(HOME), |member| member.damaged_count == 0);
    fixture.wait_until_stable(HOME);
    let _paused_processes = fixture.pause_members(HOME, &[5, 6, 7]).unwrap();
    assert_sectors(&volume, 0..1, 3);
}

#[test]
fn an_undecodable_sector_blocks_no_upgrade() {
    let Some(Scenario { fixture, tables, .. }) = Scenario::start(NO_SCRUB) else { return };
    for slot in 0..4 {
        let mut cell = tables[usize::from(slot)][0].clone();
        cell[CellLayout::HEADER_BYTES] ^= 1;
        fixture.open_memory(HOME, slot).unwrap().write_cell(SectorIndex(0), &cell).unwrap();
    }
    fixture.attach().read(0).wait().unwrap_err();
    fixture.wait_for_members(HOME, &[0, 1, 2, 3], |member| member.damaged_count == 1);
    let key = fixture.cluster().directory().load_release_key().unwrap();
    let build = Build::sign(crate::support::ENCLAVE.as_ref(), 2, &key).unwrap();
    let options = UpgradeOptions { keep_min_release: true, margin: Some(0), timeout: REFUSAL_TIMEOUT };
    fixture
        .cluster()
        .upgrade(&build, &options, &|_, _, _| ())
        .expect("a lost sector has blocked the upgrade");
    let volume = fixture.attach();
    assert_sectors(&volume, 1..SECTOR_COUNT, 2);
    assert!(matches!(volume.read(0).wait(), Err(Error::Corrupt { .. })));
}
