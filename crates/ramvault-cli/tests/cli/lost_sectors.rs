//! What a signer keeps, restores and lists when 4 to 6 members of an array crash.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ramvault::{BatchWrite, Corruption, Error, LostSector, Options, SectorState, Version, Volume, block_on};
use ramvault_host::ArrayState;

use crate::support::{TIMEOUT, TestCluster, assert_refusal, assert_success, wait_until};

const HOME: usize = 0;
const CACHE: usize = 1;
/// They span the end of a listing's first page.
const HOME_SECTORS: Range<u64> = 8_000..8_400;
const CAPACITY: u64 = 9_000;

fn kill_slots(cluster: &TestCluster, array: usize, slots: Range<usize>) {
    cluster.kill_members(&Vec::from_iter(slots.map(|slot| (array, slot))));
}

fn write_own_indexes(volume: &Volume, sectors: Range<u64>) -> Vec<Version> {
    let writes = Vec::from_iter(sectors.map(|sector| volume.write(sector, &sector.to_le_bytes())));
    writes.into_iter().map(|write| write.wait().unwrap()).collect()
}

fn read_number(volume: &Volume, sector: u64) -> u64 {
    u64::from_le_bytes(*volume.read(sector).wait().unwrap().data().unwrap().first_chunk().unwrap())
}

/// Returns a volume whose home has `HOME_SECTORS` without spares, and their versions.
fn start_filled_cluster() -> (TestCluster, Vec<Version>) {
    let cluster = TestCluster::start(1, CAPACITY);
    let volume = cluster.attach_for_direct_writes();
    let versions = write_own_indexes(&volume, HOME_SECTORS);
    volume.wait_erased(HOME_SECTORS.start, versions[0]).wait().unwrap();
    block_on(volume.close()).unwrap();
    cluster.wait_until_spares_are_freed();
    (cluster, versions)
}

fn crash_and_recover_home(cluster: &TestCluster) {
    kill_slots(cluster, HOME, 2..8);
    cluster.wait_for_status(|status| status.arrays[HOME].state == ArrayState::Recoverable);
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
}

#[test]
fn a_live_signer_keeps_every_acknowledged_batch_when_four_to_six_cache_members_crash() {
    let cluster = TestCluster::start(1, CAPACITY);
    for slots in [0..4, 8..13, 2..8] {
        let (volume, is_stopping) = (cluster.attach(), AtomicBool::new(false));
        // Writes `counter` to two of the thread's 64 sectors, and returns the first counter that it has not written.
        let run_batches = |first_sector: u64| {
            let start = std::time::Instant::now();
            let mut counter = 0_u64;
            loop {
                let data = counter.to_le_bytes();
                let writes = [0, 32].map(|offset| BatchWrite {
                    sector: first_sector + offset + counter % 32,
                    expected: None,
                    data: Some(&data),
                });
                match volume.write_batch(&writes).wait() {
                    Ok(_) if counter >= 32 && is_stopping.load(Relaxed) => return counter + 1,
                    Ok(_) => counter += 1,
                    Err(Error::Unavailable { .. }) => {}
                    // Later writes would hide the loss of the last acknowledged ones.
                    Err(Error::OutcomeUnknown { .. }) => is_stopping.store(true, Relaxed),
                    Err(error) => panic!("batch {counter} failed: {error}"),
                }
                assert!(start.elapsed() < TIMEOUT, "the attachment does not serve again");
            }
        };
        let end_counters = std::thread::scope(|scope| {
            let threads = [0, 64, 128, 192]
                .map(|first_sector| (first_sector, scope.spawn(move || run_batches(first_sector))));
            wait_until("batches commit", || volume.get_metrics().commit_count > 400);
            kill_slots(&cluster, CACHE, slots);
            cluster.wait_until_healthy();
            is_stopping.store(true, Relaxed);
            threads.map(|(first_sector, thread)| (first_sector, thread.join().unwrap()))
        });
        block_on(volume.close()).unwrap();
        let successor = cluster.attach();
        for (first_sector, end) in end_counters {
            for counter in end - 32..end {
                let actual =
                    [0, 32].map(|offset| read_number(&successor, first_sector + offset + counter % 32));
                assert_eq!(actual, [counter; 2]);
            }
        }
    }
}

#[test]
fn a_signer_with_the_volume_in_memory_restores_a_whole_home_before_it_closes() {
    let (cluster, versions) = start_filled_cluster();
    let options = Options { keep_volume_in_memory: true, attach_timeout: TIMEOUT, ..Options::default() };
    let volume = cluster.attach_with_options(options).unwrap();
    wait_until("the volume is loaded", || volume.get_metrics().unloaded_sector_count == 0);
    crash_and_recover_home(&cluster);
    wait_until("the restore starts", || {
        volume.get_metrics().unrestored_sector_count + volume.get_metrics().rewrite_count > 0
    });
    block_on(volume.close()).unwrap();

    assert_eq!(assert_success(cluster.run(&["list-lost"])), b"");
    let successor = cluster.attach();
    for (sector, version) in HOME_SECTORS.zip(versions) {
        assert_eq!(
            (read_number(&successor, sector), successor.read(sector).wait().unwrap().version()),
            (sector, version)
        );
    }
    cluster.wait_until_healthy();
}

#[test]
fn a_recovered_home_tells_lost_sectors_from_restored_deleted_and_unwritten_ones() {
    let (cluster, versions) = start_filled_cluster();
    let [cached, with_line, discarded, first_lost] = [0, 1, 2, 3].map(|offset| HOME_SECTORS.start + offset);
    let volume = cluster.attach();
    read_number(&volume, cached);
    write_own_indexes(&volume, with_line..with_line + 1);
    volume.discard(discarded).wait().unwrap();
    crash_and_recover_home(&cluster);
    wait_until("the restore has begun", || volume.get_metrics().rewrite_count > 0);
    assert_refusal(cluster.run(&["list-lost"]), "a signer is connected");
    block_on(volume.close()).unwrap();

    let expected = Vec::from_iter(
        HOME_SECTORS
            .zip(versions)
            .skip(3)
            .map(|(sector, version)| LostSector { sector, version: Some(version) }),
    );
    let lines =
        String::from_iter(expected.iter().map(|lost| format!("{} {}\n", lost.sector, lost.version.unwrap())));
    assert_eq!(String::from_utf8(assert_success(cluster.run(&["list-lost", "--versions"]))).unwrap(), lines);
    assert_refusal(cluster.read_sector(first_lost), &format!("sector {first_lost} is lost"));

    let volume = cluster.attach();
    assert_eq!([cached, with_line].map(|sector| read_number(&volume, sector)), [cached, with_line]);
    let states = [discarded, 0].map(|sector| volume.read(sector).wait().unwrap().state());
    assert_eq!(states, [SectorState::Discarded, SectorState::Unwritten]);
    let error = Error::Corrupt { cause: Corruption::LostSector(expected[0]) };
    assert_eq!(volume.write_if(first_lost, Version::UNWRITTEN, b"new").wait(), Err(error));
    volume.write(first_lost, b"new").wait().unwrap();
    assert_eq!(block_on(volume.list_lost_sectors(0, 10)).unwrap(), expected[1..11]);
    assert_eq!(block_on(volume.list_lost_sectors(expected[11].sector, usize::MAX)).unwrap(), expected[11..]);
    assert_eq!(block_on(volume.list_lost_sectors(u64::MAX, 1)).unwrap(), []);
}

#[test]
fn a_listing_fails_for_a_recoverable_home_and_names_the_sectors_of_a_lost_one() {
    for (loss_count, state) in [(6, ArrayState::Recoverable), (7, ArrayState::Lost)] {
        let cluster = TestCluster::start(1, 4);
        assert_success(cluster.write_sector(2, b"in a line"));
        kill_slots(&cluster, HOME, 0..loss_count);
        cluster.wait_for_status(|status| status.arrays[HOME].state == state);
        match state {
            ArrayState::Lost => assert_eq!(assert_success(cluster.run(&["list-lost"])), b"0\n1\n3\n"),
            _ => assert_refusal(cluster.run(&["list-lost"]), "ramvault recover"),
        }
    }
}
