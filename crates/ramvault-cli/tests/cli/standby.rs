//! What a second signer may do to the first, on real processes.

use std::net::TcpListener;

use crate::support::{Signal, TestCluster, send_signal, wait_until};
use ramvault::{Address, ArrayName, Error, Volume, block_on};

const SECTOR_COUNT: u64 = 64;

fn write_all_sectors(volume: &Volume) {
    (0..SECTOR_COUNT).for_each(|sector| _ = volume.write(sector, &[sector as u8]).wait().unwrap());
}

#[test]
fn a_standby_that_misses_a_home_fences_only_a_signer_that_has_exited() {
    let cluster = TestCluster::start(2, SECTOR_COUNT);
    let signer = cluster.attach();
    let (credential, addresses) =
        (cluster.cluster().load_credential().unwrap(), cluster.cluster().get_addresses());
    let report = block_on(Volume::probe(&credential, &addresses)).unwrap();
    assert_eq!((report.epoch, report.is_signer_connected, report.unavailable_arrays), (1, true, vec![]));

    // Like a firewall, this listener never answers.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut blocked = addresses.clone();
    blocked.homes[1].fill(Address::Tcp(listener.local_addr().unwrap()));
    let errors = std::thread::scope(|scope| {
        let probe = scope.spawn(|| block_on(Volume::probe(&credential, &blocked)).unwrap_err());
        [block_on(Volume::attach(&credential, &blocked)).unwrap_err(), probe.join().unwrap()]
    });
    for error in errors {
        assert!(
            matches!(&error, Error::Unavailable { cause, .. } if cause.get_array() == ArrayName::Home(1)),
            "{error}"
        );
    }
    write_all_sectors(&signer);

    block_on(signer.close()).unwrap();
    assert_eq!(block_on(Volume::attach(&credential, &blocked)).unwrap().epoch(), 2);
}

#[test]
fn a_home_without_a_quorum_does_not_block_a_takeover() {
    let cluster = TestCluster::start(2, SECTOR_COUNT);
    let signer = cluster.attach();
    let pids = [0, 1, 2, 3].map(|slot| cluster.get_pid(1, slot));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let successor = cluster.attach();
    assert!(signer.read(0).wait().is_err());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    write_all_sectors(&successor);
}

#[test]
fn without_a_cache_array_the_other_homes_outlive_home_0() {
    assert_homes_outlive_home_0(3, |result| assert!(result.is_ok(), "{result:?}"));
}

#[test]
fn without_a_cache_array_a_minority_of_the_homes_is_read_only() {
    assert_homes_outlive_home_0(2, |result| {
        assert!(
            matches!(result, Err(Error::Lost { cause: ramvault::UnavailableCause::ReadOnly { .. } })),
            "{result:?}"
        )
    });
}

fn assert_homes_outlive_home_0(home_count: u64, check_write: fn(Result<(), Error>)) {
    let cluster =
        TestCluster::start_with(&["--arrays", &home_count.to_string(), "--sectors", "64", "--no-cache"]);
    let signer = cluster.attach();
    write_all_sectors(&signer);
    cluster.kill_members(&[(0, 0), (0, 1), (0, 2), (0, 3)]);
    let successor = cluster.attach();
    let mut served_count = 0;
    for sector in 0..SECTOR_COUNT {
        match successor.read(sector).wait() {
            Ok(value) => {
                assert_eq!(value.data().unwrap()[0], sector as u8);
                check_write(successor.write_if(sector, value.version(), b"new").wait().map(drop));
                served_count += 1;
            }
            Err(error) => assert!(matches!(error, Error::Lost { .. }), "{error}"),
        }
    }
    let lost_counts = SECTOR_COUNT / home_count..=SECTOR_COUNT.div_ceil(home_count);
    assert!(lost_counts.contains(&(SECTOR_COUNT - served_count)), "served_count {served_count}");
    wait_until("the first signer is fenced", || signer.read(0).wait().is_err_and(|error| error.is_fenced()));
}
