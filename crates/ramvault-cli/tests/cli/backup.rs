//! `export`, `restore` and the example signer's backups, through the losses that they are for.

mod migrated_volumes;
mod power_loss;
mod replacement;
mod salvage;
mod several_volumes;
mod signer;

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use ramvault::{Error, Volume, block_on};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{LITERAL, TestCluster, assert_refusal, assert_success, get_ramvault_path};

/// A key pair, and a directory for backups.
pub struct BackupStore(TempDir);

impl BackupStore {
    pub fn create() -> Self {
        let store = Self(tempfile::tempdir().unwrap());
        assert_success(
            Command::new(get_ramvault_path())
                .args(["backup-key", &store.get_path("identity")])
                .output()
                .unwrap(),
        );
        store
    }

    pub fn get_path(&self, name: &str) -> String {
        self.0.path().join(name).into_os_string().into_string().unwrap()
    }

    fn list_loop_arguments(&self) -> [String; 3] {
        let recipient = format!("--backup-recipient={}", self.get_path("identity.pub"));
        [recipient, format!("--backup-dir={}", self.get_path("backups")), "--backup-seconds=1".into()]
    }

    /// Only the start and the stop of the signer then write a backup.
    pub fn list_hourly_arguments(&self) -> [String; 3] {
        let [recipient, directory, _] = self.list_loop_arguments();
        [recipient, directory, "--backup-seconds=3600".into()]
    }

    /// Returns the directories of the only volume's backups, oldest first.
    pub fn list_backups(&self) -> Vec<PathBuf> {
        let list_entries =
            |path| std::fs::read_dir(path).into_iter().flatten().map(|entry| entry.unwrap().path());
        let backups = list_entries(PathBuf::from(self.get_path("backups"))).flat_map(list_entries);
        let mut paths = Vec::from_iter(
            backups.filter(|path| !path.file_name().unwrap().to_str().unwrap().starts_with('.')),
        );
        paths.sort();
        paths
    }

    fn run_export(&self, cluster: &TestCluster) -> Output {
        cluster.run(&[
            "export",
            "--recipient",
            &self.get_path("identity.pub"),
            "--output",
            &self.get_path("backups"),
        ])
    }

    fn create_restore_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(get_ramvault_path());
        command.args([
            "restore",
            &self.get_path("backups"),
            "--json",
            "--identity",
            &self.get_path("identity"),
        ]);
        command.args(arguments).current_dir(self.0.path()).stdin(Stdio::null());
        command
    }

    fn run_restore(&self, arguments: &[&str]) -> Output {
        self.create_restore_command(arguments).output().unwrap()
    }

    #[track_caller]
    pub fn restore(&self, arguments: &[&str]) -> Value {
        serde_json::from_slice(&assert_success(self.run_restore(arguments))).unwrap()
    }
}

pub fn get_directory(cluster: &TestCluster) -> &str {
    cluster.directory().to_str().unwrap()
}

fn create_body(sector: u64, generation: u64) -> Vec<u8> {
    [sector, generation].map(u64::to_le_bytes).concat().repeat(256)
}

/// Only the homes have the sectors afterwards.
fn write_sectors(cluster: &TestCluster, sectors: Range<u64>, generation: u64) {
    let volume = cluster.attach_for_direct_writes();
    for chunk in Vec::from_iter(sectors).chunks(1024) {
        let writes = Vec::from_iter(
            chunk.iter().map(|&sector| volume.write(sector, &create_body(sector, generation))),
        );
        writes.into_iter().for_each(|write| _ = write.wait().unwrap());
    }
    block_on(volume.close()).unwrap();
}

#[track_caller]
fn assert_sectors(volume: &Volume, sectors: Range<u64>, generation: u64) {
    for chunk in Vec::from_iter(sectors).chunks(1024) {
        for (sector, read) in Vec::from_iter(chunk.iter().map(|&sector| (sector, volume.read(sector)))) {
            assert!(read.wait().unwrap().data() == Some(&create_body(sector, generation)), "sector {sector}");
        }
    }
}

#[test]
fn a_dry_run_needs_no_cluster_and_no_credential_and_fences_nobody() {
    let (cluster, store) = (TestCluster::start(2, 200), BackupStore::create());
    write_sectors(&cluster, 0..100, 1);
    assert_success(store.run_export(&cluster));
    assert_success(cluster.run(&["discard", "7"]));
    let summary = String::from_utf8(assert_success(store.run_export(&cluster))).unwrap();
    assert!(summary.contains("0000000002-incremental: 0 written and 1 discarded sectors"), "{summary}");

    let volume = cluster.attach();
    cluster.wait_for_status(|status| status.is_signer_connected());
    assert_refusal(store.run_export(&cluster), "a signer is connected");
    assert_refusal(store.run_restore(&["--dir", get_directory(&cluster)]), "a signer is connected");
    let report = store.restore(&["--dry-run", "--dir", get_directory(&cluster)]);
    assert_eq!((&report["written_count"], &report["discarded_count"]), (&99.into(), &1.into()));
    volume.write(1, b"not fenced").wait().unwrap();

    let key = String::from_utf8(assert_success(cluster.run(&["volume-key"]))).unwrap();
    std::fs::write(store.get_path("volume.pub"), format!("\u{feff}# production\r\n{}\r\n", key.trim()))
        .unwrap();
    drop((volume, cluster));
    assert_refusal(store.run_restore(&["--dry-run"]), "pass --dir or --volume-key");
    assert_eq!(store.restore(&["--dry-run", "--volume-key=volume.pub"])["backup"]["sequence"], 2);
    crate::support::wait_until("the backup is too old", || {
        let output = store.run_restore(&["--dry-run", "--volume-key=volume.pub", "--max-age-seconds=0"]);
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("expected at most 0")
    });
}

#[test]
fn a_damaged_or_foreign_backup_is_refused_before_an_attach() {
    let (cluster, other, store) =
        (TestCluster::start(1, 100), TestCluster::start(1, 100), BackupStore::create());
    for generation in 1..=2 {
        write_sectors(&cluster, 0..10, generation);
        assert_success(store.run_export(&cluster));
    }
    let epoch = block_on(cluster.attach().snapshot()).unwrap().version().epoch;
    let credential_path = cluster.directory().join("credential");
    assert_refusal(store.run_restore(&["--dir", get_directory(&other)]), "foreign");
    assert_refusal(
        store.run_restore(&[
            "--dir",
            get_directory(&other),
            "--volume-key",
            credential_path.to_str().unwrap(),
        ]),
        "foreign",
    );
    assert_refusal(
        store.run_restore(&["--dir", get_directory(&cluster), "--to", get_directory(&other)]),
        "was not created for",
    );

    let part_path = store.list_backups()[1].join("part-000000.age");
    let mut bytes = std::fs::read(&part_path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    for (length, cause) in [(bytes.len(), "is altered"), (100, "is truncated")] {
        std::fs::write(&part_path, &bytes[..length]).unwrap();
        assert_refusal(store.run_restore(&["--dir", get_directory(&cluster)]), cause);
        assert_refusal(store.run_restore(&["--dir", get_directory(&cluster), "--dry-run"]), "pass --until 1");
    }
    assert_eq!(
        store.restore(&["--dir", get_directory(&cluster), "--dry-run", "--until=1"])["written_count"],
        10
    );
    assert_eq!(cluster.attach().epoch(), epoch + 1);
}

#[test]
fn a_migration_takes_only_the_sectors_of_a_lost_home_from_the_backup() {
    let (cluster, store) =
        (TestCluster::start_with(&["--arrays=2", "--sectors=200", LITERAL]), BackupStore::create());
    write_sectors(&cluster, 0..200, 1);
    assert_success(store.run_export(&cluster));
    write_sectors(&cluster, 0..200, 2);
    cluster.kill_members(&Vec::from_iter((0..7).map(|slot| (0, slot))));
    cluster.wait_for_status(|status| status.arrays[0].state == ramvault_host::ArrayState::Lost);
    assert_refusal(store.run_restore(&["--dir", get_directory(&cluster)]), "--import-from");

    let target = cluster.start_target(1, 200);
    let report = store.restore(&["--dir", get_directory(&cluster), "--to", get_directory(&target)]);
    assert_eq!((&report["mode"], &report["unverified_count"]), (&"migration".into(), &100.into()));
    let (volume, layout) = (target.attach(), cluster.cluster().load_credential().unwrap().create_layout());
    for sector in 0..200 {
        if layout.locate_sector(sector).unwrap().home == 0 {
            assert_eq!(volume.read(sector).wait(), Err(Error::Unverified { sector }));
            assert!(volume.inspect(sector).wait().unwrap().data() == Some(&create_body(sector, 1)));
        } else {
            assert_sectors(&volume, sector..sector + 1, 2);
        }
    }
}

#[test]
fn a_restore_beside_a_live_volume_needs_force_and_can_be_repeated_after_a_kill() {
    let (cluster, store) = (TestCluster::start(1, 20_000), BackupStore::create());
    write_sectors(&cluster, 0..20_000, 1);
    assert_success(store.run_export(&cluster));
    let target = TestCluster::start_with(&["--sectors=20000", "--restore-from", get_directory(&cluster)]);
    let arguments = ["--dir", get_directory(&cluster), "--to", get_directory(&target), "--yes", "--force"];
    cluster.wait_until_healthy();
    assert_refusal(store.run_restore(&arguments[..5]), "still has its cache array");

    let mut child = store
        .create_restore_command(&arguments)
        .stderr(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let copy_step = ramvault::MigrationStep::Copy.to_string();
    assert!(BufReader::new(child.stderr.take().unwrap()).lines().any(|line| line.unwrap() == copy_step));
    child.kill().unwrap();
    child.wait().unwrap();
    store.restore(&arguments);
    let report = store.restore(&arguments);
    assert_eq!((&report["was_complete"], &report["unverified_count"]), (&true.into(), &20_000.into()));

    let volume = target.attach();
    assert_eq!(block_on(volume.accept_sectors(0..20_000)), Ok(20_000));
    assert_sectors(&volume, 0..20_000, 1);
    // A later repetition must not roll the new volume back.
    volume.write(0, &create_body(0, 2)).wait().unwrap();
    assert_refusal(store.run_restore(&arguments), "this backup was not used");
    assert_sectors(&volume, 0..1, 2);
    block_on(volume.close()).unwrap();
    target.wait_for_status(|status| !status.is_signer_connected());
    assert_refusal(store.run_restore(&arguments), "differs from what this backup gives");
    assert_sectors(&target.attach(), 0..1, 2);
}

#[test]
fn the_benchmark_exports_backups_or_scans_beside_the_load() {
    let (cluster, store) = (TestCluster::start(1, 1_000), BackupStore::create());
    for arguments in [&store.list_loop_arguments()[..], &["--scan".into()]] {
        let output =
            cluster.command("bench").args(["--rate=200", "--seconds=2", "--json"]).args(arguments).output();
        let report: Value = serde_json::from_slice(&assert_success(output.unwrap())).unwrap();
        assert!(report["backup"]["full_end_s"].is_f64(), "{report}");
    }
    assert_eq!(store.restore(&["--dry-run", "--dir", get_directory(&cluster)])["written_count"], 1_000);
}
