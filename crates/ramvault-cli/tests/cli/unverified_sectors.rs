//! How an operator finds, reads and accepts the sectors of a restored volume.

use ramvault::{RestoreSpec, block_on, restore_volume};

use crate::support::{LITERAL, TIMEOUT, TestCluster, assert_refusal, assert_success};

const CAPACITY: u64 = 6;

/// Sector 1 has "key", sector 2 is discarded, and the others are unwritten.
pub fn start_restored_cluster() -> TestCluster {
    start_restored_cluster_with(&[])
}

fn start_restored_cluster_with(arguments: &[&str]) -> TestCluster {
    let source = TestCluster::start(1, CAPACITY);
    let volume = source.attach();
    volume.write(1, b"key").wait().unwrap();
    volume.discard(2).wait().unwrap();
    let snapshot = block_on(volume.snapshot()).unwrap();
    let (capacity, source_directory) = (CAPACITY.to_string(), source.directory().to_str().unwrap());
    let target = TestCluster::start_with(
        &[&["--sectors", &capacity, "--restore-from", source_directory], arguments].concat(),
    );
    let spec = RestoreSpec {
        source: snapshot.volume_id(),
        source_capacity: CAPACITY,
        backup_version: snapshot.version(),
        backup_state: None,
        target: (&target.cluster().load_credential().unwrap(), &target.cluster().get_addresses()),
        attach_timeout: TIMEOUT,
        report_progress: &|_, _, _| (),
    };
    restore_volume(&spec, &mut snapshot.scan().map(|batch| Ok(batch.unwrap()))).unwrap();
    target
}

#[test]
fn the_commands_refuse_an_unverified_sector_until_it_is_accepted() {
    let cluster = start_restored_cluster();
    for output in [cluster.read_sector(1), cluster.write_sector(1, b"new"), cluster.run(&["discard", "1"])] {
        assert_refusal(output, "`ramvault accept 1`");
    }
    let output = cluster.run(&["read", "--unverified", "1"]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("sector 1 is unverified"), "{output:?}");
    assert!(assert_success(output).starts_with(b"key\0"));
    assert_refusal(cluster.run(&["accept", "0", "6"]), "sector 6 is out of range");
    assert_refusal(cluster.run(&["accept", "--all"]), "--yes");
    assert_eq!(assert_success(cluster.run(&["list-unverified"])), b"0\n1\n2\n3\n4\n5\n");

    let list_path = cluster.directory().join("sectors.txt");
    std::fs::write(&list_path, "\u{feff}4\r\n\r\n1\r\n").unwrap();
    assert_success(cluster.run(&["accept", "1", "3"]));
    assert_success(cluster.run(&["accept", "--list", list_path.to_str().unwrap()]));
    assert_eq!(assert_success(cluster.run(&["list-unverified"])), b"0\n2\n5\n");
    assert!(assert_success(cluster.read_sector(1)).starts_with(b"key\0"));

    assert_success(cluster.run(&["accept", "--all", "--yes"]));
    assert_eq!(assert_success(cluster.run(&["list-unverified"])), b"");
    for (sector, note) in [(0, "never written"), (2, "discarded")] {
        assert!(String::from_utf8_lossy(&cluster.read_sector(sector).stderr).contains(note));
    }
}

#[test]
fn accept_fails_on_a_named_sector_of_a_lost_home() {
    let cluster = start_restored_cluster_with(&["--arrays=2", LITERAL]);
    cluster.kill_members(&Vec::from_iter((0..7).map(|slot| (0, slot))));
    cluster.wait_for_status(|status| status.arrays[0].state == ramvault_host::ArrayState::Lost);
    assert_refusal(cluster.run(&["accept", "0", "1"]), "accepted 1 of 2 sectors; 1 are lost");
    let output = cluster.run(&["accept", "--all", "--yes"]);
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("accepted 2 of 6 sectors; 3 are lost"),
        "{output:?}"
    );
    assert_success(output);
}
