//! A payment that gets `refused` was never made, and never will be.

use serde_json::{Value, json};

use super::process::SignerProcess;
use crate::support::{Signal, TestCluster, assert_success, wait_until};

fn create_payment(wallet: u64, key: u64, amount: u64, payee: u64) -> Value {
    json!({ "pay": { "wallet": wallet, "idempotency_key": key, "amount": amount, "to": { "wallet": payee } } })
}

/// Wallets 1 and 2 have a balance of 100.
fn start_signer() -> (TestCluster, SignerProcess) {
    let cluster = TestCluster::start(1, 64);
    let mut signer = SignerProcess::start(&cluster);
    for wallet in [1, 2] {
        signer.call(&cluster, &json!({ "create": { "wallet": wallet, "balance": 100 } }));
    }
    (cluster, signer)
}

#[test]
fn a_delayed_attempt_of_a_refused_payment_pays_nothing() {
    let (cluster, mut signer) = start_signer();
    let payments = [create_payment(1, 1, 150, 2), create_payment(1, 2, 10, 3)];
    for payment in &payments {
        assert!(signer.call(&cluster, payment).get("refused").is_some());
    }
    // This removes the cause of both refusals.
    signer.call(&cluster, &json!({ "create": { "wallet": 3, "balance": 100 } }));
    assert_eq!(signer.call(&cluster, &create_payment(3, 1, 100, 1))["ok"]["counter"], 1);

    let mut standby = SignerProcess::start(&cluster);
    for payment in &payments {
        let answer = standby.call(&cluster, payment);
        assert!(answer.get("refused").is_some(), "{payment} got {answer}");
    }
    assert_eq!(standby.call(&cluster, &json!({ "show": { "wallet": 1 } }))["ok"]["balance"], 200);
    assert_eq!(standby.call(&cluster, &create_payment(1, 3, 150, 2))["ok"]["counter"], 1);
}

#[test]
fn a_committed_payment_is_not_refused_after_a_migration_a_deletion_or_a_loss() {
    let (source, mut signer) = start_signer();
    let payment = create_payment(1, 1, 100, 2);
    let signature = signer.call(&source, &payment);
    signer.send_signal(Signal::KILL);
    let target = source.start_target(1, 64);
    let mut migration = source.command("migrate");
    assert_success(migration.args(["--force", "--to"]).arg(target.directory()).output().unwrap());

    let mut standby = SignerProcess::start(&source);
    wait_until("the retired volume's standby exits", || {
        let answer = standby.call_once(&payment);
        assert!(answer.is_null() || answer.get("retry").is_some(), "{answer}");
        answer.is_null()
    });

    let mut signer = SignerProcess::start(&target);
    assert_eq!(signer.call(&target, &payment), signature);
    assert_eq!(signer.call(&target, &json!({ "delete": { "wallet": 1 } })), json!({ "ok": "erased" }));
    assert_eq!(signer.call(&target, &payment), json!({ "failed": "wallet 1 does not exist or was deleted" }));

    drop(signer);
    target.kill_slots(&Vec::from_iter(0..13));
    let answer = SignerProcess::start(&target).call(&target, &payment);
    assert!(answer["failed"].as_str().is_some_and(|text| text.contains("lost")), "{answer}");
}

#[test]
fn a_byte_order_mark_causes_no_refusal() {
    let cluster = TestCluster::start(1, 64);
    let path = cluster.directory().join("edited-addresses.json");
    let addresses = std::fs::read_to_string(cluster.directory().join("addresses.json")).unwrap();
    std::fs::write(&path, format!("\u{feff}{addresses}")).unwrap();
    let request = format!("\u{feff}{}\r\n", json!({ "create": { "wallet": 1, "balance": 100 } }));
    let mut command = std::process::Command::new(super::process::EXECUTABLE);
    command.arg(cluster.directory().join("credential")).arg(path);
    let output = crate::support::run_with_input(&mut command, request.as_bytes());
    let answer: Value = serde_json::from_slice(&assert_success(output)).unwrap();
    assert!(answer.get("refused").is_none(), "{answer}");
}
