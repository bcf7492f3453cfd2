//! Machines lose power together with the signer.

use ramvault::{Corruption, Error, block_on};
use serde_json::json;

use super::signer::{create_payment, start_signer_with_backups, wait_for_backup};
use super::{BackupStore, assert_sectors, create_body, get_directory, write_sectors};
use crate::support::deployment::{TestDeployment, TestHost};
use crate::support::{TestCluster, assert_refusal, assert_success};

const DOMAINS: [&str; 13] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"];
const SECTOR_COUNT: u64 = 20_000;
const WALLET: u64 = 0;
const DELETED_WALLET: u64 = 1;
const SHAPE: [&str; 2] = ["--arrays=2", "--sectors=20000"];

/// The backups have `WALLET` after its first payment, and perhaps after its second. The signer is killed.
fn run_signer_until_power_loss(domains: &[&str]) -> (TestCluster, Vec<TestHost>, BackupStore) {
    let ((cluster, hosts), store) =
        (TestDeployment::start(domains, "").create_volume(&SHAPE), BackupStore::create());
    write_sectors(&cluster, 2..SECTOR_COUNT - 1, 1);
    let mut signer = start_signer_with_backups(&cluster, &store, &[]);
    signer.call_until_final(&json!({"create": {"wallet": WALLET, "balance": 100}}));
    signer.call_until_final(&json!({"create": {"wallet": DELETED_WALLET, "balance": 0}}));
    wait_for_backup(&store);
    signer.call_until_final(&json!({"delete": {"wallet": DELETED_WALLET}}));
    signer.call_until_final(&create_payment(WALLET, 1));
    wait_for_backup(&store);
    signer.call_until_final(&create_payment(WALLET, 2));
    (cluster, hosts, store)
}

pub fn reboot_hosts(hosts: &mut [TestHost]) {
    hosts.iter_mut().for_each(TestHost::kill);
    hosts.iter_mut().for_each(TestHost::start);
}

#[test]
fn after_five_of_thirteen_machines_every_sector_is_current_or_refuses_by_name() {
    let (cluster, mut hosts, store) = run_signer_until_power_loss(&DOMAINS);
    // No backup, line or signer has this write, and the backups have the one before it.
    write_sectors(&cluster, 2..3, 2);
    // This sector gets a line, and its home keeps an older copy.
    let volume = cluster.attach();
    volume.write(3, &create_body(3, 1)).wait().unwrap();
    block_on(volume.close()).unwrap();
    cluster.wait_until_spares_are_freed();
    reboot_hosts(&mut hosts[4..9]);
    assert_success(cluster.run(&["recover", "--all", "--yes"]));
    cluster.wait_until_healthy();

    let report = store.restore(&["--dir", get_directory(&cluster)]);
    assert_eq!((&report["restored_count"], &report["lost_count"]), (&(SECTOR_COUNT - 5).into(), &1.into()));
    assert_eq!(store.restore(&["--dir", get_directory(&cluster)])["restored_count"], 0);
    assert_eq!(assert_success(cluster.run(&["list-lost"])), b"2\n");
    let volume = cluster.attach();
    assert_sectors(&volume, 3..SECTOR_COUNT - 1, 1);
    let result = volume.read(2).wait();
    assert!(
        matches!(result, Err(Error::Corrupt { cause: Corruption::LostSector(lost) }) if lost.sector == 2)
    );
    assert_eq!(volume.read(DELETED_WALLET).wait().unwrap().data(), None);
    write_sectors(&cluster, 2..3, 3);
    cluster.wait_for_status(ramvault_host::ClusterStatus::is_healthy);
    let mut signer = start_signer_with_backups(&cluster, &store, &[]);
    assert_eq!(signer.call_until_final(&json!({"show": {"wallet": WALLET}}))["balance"], 80);
}

/// It follows the runbook, on the same machines and in the same directory.
#[test]
fn after_a_power_cut_a_new_volume_serves_nothing_until_it_is_accepted() {
    let (cluster, mut hosts, store) = run_signer_until_power_loss(&DOMAINS[..5]);
    let old_volume_id = cluster.cluster().load_credential().unwrap().compute_volume_id();
    reboot_hosts(&mut hosts);
    let directory = get_directory(&cluster);
    assert_success(cluster.run(&["down", "--yes", "--force"]));
    assert_success(
        cluster.command("create").args(SHAPE).args(["--restore-from", directory]).output().unwrap(),
    );

    let key_path = format!("{directory}/keys/volume-{old_volume_id}.pub");
    let arguments = ["--volume-key", &key_path, "--to", directory, "--yes"];
    assert_refusal(store.run_restore(&arguments[..4]), "both can serve");
    assert_refusal(cluster.read_sector(2), "import");
    let report = store.restore(&arguments);
    assert_eq!((&report["mode"], &report["unverified_count"]), (&"total_loss".into(), &SECTOR_COUNT.into()));

    let cluster = cluster.reopen();
    let volume = cluster.attach();
    assert_ne!(volume.get_manifest_key().get_verifying_key().volume_id, old_volume_id);
    for sector in [WALLET, DELETED_WALLET, 2, SECTOR_COUNT - 1] {
        assert_eq!(volume.read(sector).wait(), Err(Error::Unverified { sector }));
        assert_eq!(volume.write(sector, b"blind").wait(), Err(Error::Unverified { sector }));
    }
    assert_eq!(block_on(volume.accept_sectors(0..SECTOR_COUNT)), Ok(SECTOR_COUNT));
    assert_sectors(&volume, 2..SECTOR_COUNT - 1, 1);
    assert_eq!(volume.read(DELETED_WALLET).wait().unwrap().state(), ramvault::SectorState::Discarded);
    let output = cluster.run(&["serve", "--force", "--socket", &store.get_path("socket")]);
    assert_refusal(output, "this signer would end them");
    let mut signer = start_signer_with_backups(&cluster, &store, &[]);
    let balance = signer.call_until_final(&json!({"show": {"wallet": WALLET}}))["balance"].clone();
    assert!(balance == 90 || balance == 80, "{balance}");
}
