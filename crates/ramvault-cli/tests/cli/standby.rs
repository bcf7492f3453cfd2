//! What a second signer may do to the first, on real processes.

use std::net::TcpListener;
use std::time::Duration;

use crate::example_signer::process::SignerProcess;
use crate::support::{Signal, TestCluster, send_signal, wait_until};
use ramvault::{Address, ArrayName, Error, Volume, block_on};
use serde_json::json;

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
fn one_of_two_standbys_takes_over_and_only_from_a_signer_that_has_died() {
    let cluster = TestCluster::start(2, SECTOR_COUNT);
    let (credential, addresses) =
        (cluster.cluster().load_credential().unwrap(), cluster.cluster().get_addresses());
    let get_epoch = || block_on(Volume::probe(&credential, &addresses)).unwrap().epoch;
    let mut signer = SignerProcess::start(&cluster);
    signer.call(&cluster, &json!({ "create": { "wallet": 1, "balance": 100 } }));
    let _standbys = [(); 2].map(|()| SignerProcess::start_standby(&cluster));

    // The joiners have no session with the paused signer.
    signer.send_signal(Signal::STOP);
    cluster.kill_members(&[0, 1, 2, 3, 4].map(|slot| (2, slot)));
    cluster.wait_until_healthy();
    std::thread::sleep(Duration::from_millis(500));
    signer.send_signal(Signal::CONT);
    assert_eq!(signer.call(&cluster, &json!({ "show": { "wallet": 1 } }))["ok"]["balance"], 100);
    assert_eq!(get_epoch(), 1);

    drop(signer);
    wait_until("a standby takes over", || get_epoch() > 1);
    std::thread::sleep(Duration::from_millis(500));
    assert_eq!(get_epoch(), 2);
}
