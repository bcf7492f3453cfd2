//! The example signer's backups.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use ramvault::Version;
use ramvault_backup::{BackupWriter, Catalog, Content, Position, Recipients, Record};
use serde_json::{Value, json};

use super::{BackupStore, get_directory};
use crate::example_signer::process::{SignerProcess, create_signer_command};
use crate::support::alerts::{is_alert_firing, scrape_address};
use crate::support::{Signal, TestCluster, assert_refusal, assert_success, run_with_input, wait_until};

pub fn start_signer_with_backups(
    cluster: &TestCluster,
    store: &BackupStore,
    words: &[&str],
) -> SignerProcess {
    let plain_command = create_signer_command(cluster);
    let mut command = Command::new(plain_command.get_program());
    SignerProcess::spawn(command.args(store.list_loop_arguments()).args(words).args(plain_command.get_args()))
}

impl SignerProcess {
    /// Returns the answer's `ok`.
    #[track_caller]
    pub(super) fn call_until_final(&mut self, request: &Value) -> Value {
        let mut answer = Value::Null;
        wait_until("the answer is final", || {
            answer = self.call_once(request);
            answer.get("retry").is_none()
        });
        answer.get("ok").unwrap_or_else(|| panic!("{request} got {answer}")).clone()
    }
}

pub fn create_payment(wallet: u64, idempotency_key: u64) -> Value {
    json!({"pay": {"wallet": wallet, "idempotency_key": idempotency_key, "amount": 10, "to": {"address": "a"}}})
}

/// The next backup may have its snapshot already, so it waits for the one after it.
pub fn wait_for_backup(store: &BackupStore) {
    let expected_count = store.list_backups().len() + 2;
    wait_until("two more backups are published", || store.list_backups().len() >= expected_count);
}

#[test]
fn a_standby_continues_the_chain_of_a_killed_signer() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    let mut signer = start_signer_with_backups(&cluster, &store, &[]);
    signer.call_until_final(&json!({"create": {"wallet": 1, "balance": 100}}));
    let mut standby = start_signer_with_backups(&cluster, &store, &["standby"]);
    wait_for_backup(&store);
    signer.call_until_final(&json!({"create": {"wallet": 2, "balance": 100}}));
    drop(signer);
    standby.call_until_final(&json!({"create": {"wallet": 3, "balance": 100}}));
    wait_for_backup(&store);
    drop(standby);

    // The end of the input writes a last increment.
    let request = json!({"create": {"wallet": 4, "balance": 100}}).to_string();
    assert_success(run_with_input(
        create_signer_command(&cluster).args(store.list_loop_arguments()),
        request.as_bytes(),
    ));
    let report = store.restore(&["--dry-run", "--dir", get_directory(&cluster)]);
    assert_eq!(report["written_count"], 4);
    assert_eq!(report["backup"]["increment_count"], store.list_backups().len() - 1);
}

#[test]
fn a_stop_signal_writes_a_last_backup() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    let mut signer =
        SignerProcess::spawn(create_signer_command(&cluster).args(store.list_hourly_arguments()));
    signer.call_until_final(&json!({"create": {"wallet": 1, "balance": 100}}));
    wait_until("the first backup is published", || !store.list_backups().is_empty());
    signer.call_until_final(&json!({"create": {"wallet": 2, "balance": 100}}));
    signer.send_signal(Signal::TERM);
    signer.wait_for_exit();
    assert_eq!(store.restore(&["--dry-run", "--dir", get_directory(&cluster)])["written_count"], 2);
}

#[test]
fn the_death_of_the_caller_writes_a_last_backup() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    let mut child = create_signer_command(&cluster).args(store.list_hourly_arguments()).spawn().unwrap();
    let mut input = child.stdin.take().unwrap();
    let mut answers = BufReader::new(child.stdout.take().unwrap()).lines();
    for wallet in [1, 2] {
        wait_until("the wallet exists", || {
            writeln!(input, "{}", json!({"create": {"wallet": wallet, "balance": 100}})).unwrap();
            answers.next().unwrap().unwrap().starts_with(r#"{"ok""#)
        });
        wait_until("the first backup is published", || !store.list_backups().is_empty());
    }
    drop(answers);
    // Its answer meets a closed pipe.
    writeln!(input, "{}", json!({"show": {"wallet": 2}})).unwrap();
    assert!(!child.wait().unwrap().success());
    assert_eq!(store.restore(&["--dry-run", "--dir", get_directory(&cluster)])["written_count"], 2);
}

#[test]
fn a_standby_without_backups_exits_when_the_volume_gets_some() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    let (volume, socket_path) = (cluster.attach(), store.get_path("socket"));
    let mut example = SignerProcess::start_standby(&cluster);
    let mut server = cluster.command("serve");
    let mut server =
        server.args(["--standby", "--socket", &socket_path]).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the server listens", || std::fs::exists(&socket_path).unwrap());

    let _signer = start_signer_with_backups(&cluster, &store, &[]);
    wait_until("the server exits", || server.try_wait().unwrap().is_some());
    assert_refusal(server.wait_with_output().unwrap(), "this volume has backups in");
    assert!(!example.wait_for_exit().success());
    assert_refusal(cluster.run(&["serve", "--force", "--socket", &socket_path]), "--no-backups");
    volume.write(1, b"not fenced").wait().unwrap();
    assert_success(run_with_input(create_signer_command(&cluster).arg("--no-backups"), b""));
}

#[test]
fn export_refuses_the_signers_backup_directory_if_it_is_gone() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    assert_success(run_with_input(create_signer_command(&cluster).args(store.list_loop_arguments()), b""));
    std::fs::rename(store.get_path("backups"), store.get_path("unmounted")).unwrap();
    assert_refusal(store.run_export(&cluster), "is gone. Mount its disk");
    std::fs::rename(store.get_path("unmounted"), store.get_path("backups")).unwrap();
    assert_success(store.run_export(&cluster));
}

#[test]
fn a_dry_run_refuses_a_future_time_and_a_damaged_earlier_backup() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    super::write_sectors(&cluster, 1..2, 1);
    (0..2).for_each(|_| _ = assert_success(store.run_export(&cluster)));
    let key = cluster.cluster().load_credential().unwrap().get_manifest_key();
    let open_catalog = || Catalog::open(store.get_path("backups").as_ref(), key.get_verifying_key()).unwrap();
    let run_test = |option| store.run_restore(&["--dry-run", "--dir", get_directory(&cluster), option]);
    let increment = open_catalog().load_chain().unwrap().get_newest().clone();
    let mut manifest = increment.manifest.clone();
    manifest.unix_time_ms += 86_400_000;
    std::fs::write(increment.path.join("manifest"), manifest.encode(&key)).unwrap();
    assert_refusal(
        run_test("--max-age-seconds=600"),
        "has a time in the future, so its age is unknown. Check",
    );

    let recipients = Recipients::load(&[store.get_path("identity.pub")]).unwrap();
    let writer =
        BackupWriter::new(&open_catalog(), Position::NewChain, (100, manifest.version), &key, &recipients);
    let record = Record {
        sector: 1,
        version: Version::UNWRITTEN,
        content: Content::Missing,
        is_unverified: false,
        may_be_outdated: false,
    };
    writer.write_backup([Ok(record)].into_iter()).unwrap();
    assert_refusal(
        run_test("--max-age-seconds=600"),
        "the newest backup without missing sectors has a time in the future",
    );
    assert_success(run_test("--until=3"));
    std::fs::remove_dir_all(&increment.path).unwrap();
    assert_refusal(run_test("--until=3"), "0000000002-incremental is missing");
    let report: Value = serde_json::from_slice(&assert_success(run_test("--allow-older-copies"))).unwrap();
    assert_eq!((&report["written_count"], &report["backup"]["missing_count"]), (&json!(1), &json!(1)));
}

#[test]
fn wrong_backup_options_and_a_scrape_fence_nobody() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    let (volume, request) = (cluster.attach(), json!({"show": {"wallet": 1}}).to_string());
    let run_signer = |arguments: &[&str], request: &str| {
        run_with_input(
            create_signer_command(&cluster).current_dir(store.0.path()).args(arguments),
            request.as_bytes(),
        )
    };
    assert_refusal(run_signer(&["--backup-recipient=identity"], &request), "is a secret identity");
    assert_refusal(
        run_signer(&["--backup-recipient=identity.pub", "--backup-dir=identity/x"], &request),
        "cannot access",
    );
    assert_eq!(run_signer(&["--backup-dir=backups"], &request).status.code(), Some(2));
    assert_eq!(assert_success(run_signer(&[], r#"{"metrics": {}}"#)), b"{\"ok\":\"\"}\n");
    volume.write(1, b"not fenced").wait().unwrap();

    // Nothing is exported by default.
    assert_success(run_signer(&[], &request));
    assert_eq!(std::fs::read_dir(store.0.path()).unwrap().count(), 2);
}

#[test]
fn a_failing_backup_disk_raises_an_alert_and_payments_continue() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    let mut signer = start_signer_with_backups(&cluster, &store, &[]);
    signer.call_until_final(&json!({"create": {"wallet": 1, "balance": 100}}));
    wait_for_backup(&store);
    let scrape_metrics = |signer: &mut SignerProcess| {
        signer.call_until_final(&json!({"metrics": {}})).as_str().unwrap().to_owned()
    };
    let before = scrape_metrics(&mut signer);
    assert_success(run_with_input(Command::new("promtool").args(["check", "metrics"]), before.as_bytes()));
    assert!(!is_alert_firing(&before, &before, "RamvaultBackupFailing"));
    // `RamvaultBackupEnded` joins the signer's series with the hosts' by this label.
    let labels = before.split("\nramvault_backup_enabled{").nth(1).unwrap().split('}').next().unwrap();
    let host_metrics =
        scrape_address(cluster.cluster().deployment().hosts[0].metrics_address.as_ref().unwrap());
    assert!(host_metrics.contains(&format!("ramvault_member_signer_connected{{{labels},")), "{labels}");

    wait_until("a file replaces the directory", || {
        std::fs::remove_dir_all(store.get_path("backups")).ok();
        std::fs::write(store.get_path("backups"), "").is_ok()
    });
    wait_until("a backup fails", || {
        !scrape_metrics(&mut signer).contains("\nramvault_backup_failures_total 0")
    });
    signer.call_until_final(&create_payment(1, 1));
    assert!(is_alert_firing(&before, &scrape_metrics(&mut signer), "RamvaultBackupFailing"));
}

#[test]
fn a_deleted_key_that_was_exported_leaves_no_copy_in_the_signers_memory() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    SignerProcess::start(&cluster).call_until_final(&json!({"create": {"wallet": 1, "balance": 0}}));
    let seed = cluster.attach().read(1).wait().unwrap().data().unwrap()[8..40].to_vec();
    let mut signer = start_signer_with_backups(&cluster, &store, &[]);
    signer.call_until_final(&json!({"show": {"wallet": 1}}));
    wait_for_backup(&store);
    assert!(signer.count_copies(&seed) > 0, "the search misses the cached sector");
    signer.call_until_final(&json!({"delete": {"wallet": 1}}));
    wait_for_backup(&store);
    assert_eq!(signer.count_copies(&seed), 0);
}
