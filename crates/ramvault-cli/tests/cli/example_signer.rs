//! The example wallet signer on real clusters. The test plays its callers and the host.

pub mod process;
mod refusals;
mod transfers;

use std::collections::BTreeMap;
use std::time::Duration;

use crate::support::{HOSTILE_RATES, Signal, TestCluster};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use process::SignerProcess;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

const WALLET_COUNT: u64 = 3;
const OPENING_BALANCE: u64 = 1_000_000;
/// Two bursts are within the 32 receipts that a wallet keeps, so every retry finds its receipt.
const BURST_LENGTH: usize = 12;

/// The callers' side: it retries requests, and checks every signature that any signer releases.
struct Gateway<'a> {
    cluster: &'a TestCluster,
    active: SignerProcess,
    random: ChaCha8Rng,
    public_keys: Vec<Vec<u8>>,
    /// Every payment requested. Its index is its idempotency key.
    payments: Vec<Value>,
    /// The payment that each (wallet, counter) signed.
    signed: BTreeMap<(u64, u64), Value>,
}

impl<'a> Gateway<'a> {
    fn start(cluster: &'a TestCluster) -> Self {
        let mut gateway = Self {
            cluster,
            active: SignerProcess::start(cluster),
            random: ChaCha8Rng::seed_from_u64(1),
            public_keys: Vec::new(),
            payments: Vec::new(),
            signed: BTreeMap::new(),
        };
        for wallet in 0..WALLET_COUNT {
            let answer = gateway.call(&json!({ "create": { "wallet": wallet, "balance": OPENING_BALANCE } }));
            gateway.public_keys.push(decode_hex(&answer["ok"]["public_key"]));
        }
        gateway
    }

    fn call(&mut self, request: &Value) -> Value {
        let answer = self.active.call(self.cluster, request);
        self.record_answer(request, &answer);
        answer
    }

    fn record_answer(&mut self, request: &Value, answer: &Value) {
        let (Some(payment), Some(signed)) = (request.get("pay"), answer.get("ok")) else { return };
        let (wallet, counter) = (payment["wallet"].as_u64().unwrap(), signed["counter"].as_u64().unwrap());
        let message = signed["message"].as_str().unwrap();
        let public_key = UnparsedPublicKey::new(&ED25519, &self.public_keys[wallet as usize]);
        public_key.verify(message.as_bytes(), &decode_hex(&signed["signature"])).unwrap();
        let signed_payment = message.strip_prefix(&format!("counter {counter}: ")).unwrap();
        assert_eq!(&serde_json::from_str::<Value>(signed_payment).unwrap(), payment);
        let first = self.signed.entry((wallet, counter)).or_insert_with(|| payment.clone());
        assert_eq!(first, payment, "wallet {wallet} used counter {counter} twice");
    }

    /// Sends new spends and transfers without waiting for their answers.
    fn send_burst(&mut self, signer: &mut SignerProcess) {
        for _ in 0..BURST_LENGTH {
            let wallet = self.random.random_range(0..WALLET_COUNT);
            let payees = [json!({ "address": "exchange" }), json!({ "wallet": (wallet + 1) % WALLET_COUNT })];
            let request = json!({ "pay": {
                "wallet": wallet,
                "idempotency_key": self.payments.len(),
                "amount": self.random.random_range(1..100),
                "to": payees[self.random.random_range(0..2)],
            }});
            signer.send_request(&request);
            self.payments.push(request);
        }
    }

    /// Records up to `limit` of the answers that `signer` owes, and returns the number of signatures.
    fn collect_answers(&mut self, signer: &mut SignerProcess, limit: usize) -> usize {
        let answers = std::iter::from_fn(|| signer.receive_answer()).take(limit);
        let answers = answers.inspect(|(request, answer)| self.record_answer(request, answer));
        answers.filter(|(_, answer)| answer.get("ok").is_some()).count()
    }

    /// Returns the active signer, which has attached, and makes a standby the active one.
    fn take_active_signer(&mut self) -> SignerProcess {
        self.call(&json!({ "show": { "wallet": 0 } }));
        std::mem::replace(&mut self.active, SignerProcess::start(self.cluster))
    }

    /// Checks that each payment used exactly one counter and moved its amount exactly once.
    fn verify_wallets(&mut self) {
        assert_eq!(self.signed.len(), self.payments.len(), "a payment used two counters");
        let mut expected = vec![(OPENING_BALANCE, 0); WALLET_COUNT as usize];
        for (&(wallet, counter), payment) in &self.signed {
            let amount = payment["amount"].as_u64().unwrap();
            let (balance, previous_counter) = expected[wallet as usize];
            assert_eq!(counter, previous_counter + 1, "wallet {wallet} skipped a counter");
            expected[wallet as usize] = (balance - amount, counter);
            if let Some(payee) = payment["to"]["wallet"].as_u64() {
                expected[payee as usize].0 += amount;
            }
        }
        for (wallet, (balance, counter)) in expected.into_iter().enumerate() {
            let summary = &self.call(&json!({ "show": { "wallet": wallet } }))["ok"];
            assert_eq!((&summary["balance"], &summary["counter"]), (&json!(balance), &json!(counter)));
        }
    }
}

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

#[test]
fn forked_and_killed_signers_use_no_counter_twice_under_a_hostile_host() {
    let cluster = TestCluster::start_with(&["--arrays", "2", "--sectors", "64", "--hostile", HOSTILE_RATES]);
    let mut gateway = Gateway::start(&cluster);
    let mut interrupted_count = 0;
    for round in 0..18 {
        let first_payment = gateway.payments.len();
        let mut old = gateway.take_active_signer();
        if round % 4 == 0 {
            cluster.kill_slots(&[round % 13]);
        }
        gateway.send_burst(&mut old);
        let answer_count = gateway.random.random_range(1..4);
        let mut signed_count = gateway.collect_answers(&mut old, answer_count);
        // The signer is now in the middle of its next payment.
        std::thread::sleep(Duration::from_micros(gateway.random.random_range(0..2000)));
        match round % 3 {
            0 => old.send_signal(Signal::KILL),
            // A fork: both run, and pay from the same wallets.
            1 => {
                let mut clone = SignerProcess::start(&cluster);
                gateway.send_burst(&mut clone);
                gateway.collect_answers(&mut clone, usize::MAX);
            }
            // A fork that the host holds back until its successor has advanced the counters.
            _ => {
                old.send_signal(Signal::STOP);
                let mut successor = gateway.take_active_signer();
                gateway.send_burst(&mut successor);
                gateway.collect_answers(&mut successor, usize::MAX);
                old.send_signal(Signal::CONT);
            }
        }
        signed_count += gateway.collect_answers(&mut old, usize::MAX);
        interrupted_count += usize::from(signed_count < BURST_LENGTH);
        // Answered payments are repeated too, as if the host had dropped their answers.
        for request in gateway.payments.clone().split_off(first_payment) {
            let answer = gateway.call(&request);
            assert!(answer.get("ok").is_some(), "{request} got {answer}");
        }
        cluster.wait_until_healthy();
    }
    assert!(interrupted_count > 0, "no fault interrupted a burst");
    gateway.verify_wallets();
}

#[test]
fn invalid_payments_change_nothing_and_a_deleted_wallet_stays_deleted() {
    let cluster = TestCluster::start(1, 64);
    let mut gateway = Gateway::start(&cluster);
    let create_payment = |key: u64, amount: u64, to: Value| json!({ "pay": { "wallet": 0, "idempotency_key": key, "amount": amount, "to": to } });
    // The longest receipts, and one more than a wallet keeps.
    let (first_key, address) = (u64::MAX - 40, json!({ "address": "x".repeat(64) }));
    for index in 0..33 {
        let answer = gateway.call(&create_payment(first_key + index, 1, address.clone()));
        assert_eq!(answer["ok"]["counter"], index + 1);
    }
    // The first was made, and the second can succeed later.
    let failing_requests = [
        (create_payment(first_key, 1, address.clone()), "older than"),
        (json!({ "delete": { "wallet": 0 } }), "has balance"),
    ];
    for (request, expected) in failing_requests {
        let answer = gateway.call(&request);
        assert!(answer["failed"].as_str().is_some_and(|text| text.contains(expected)), "{request}: {answer}");
    }
    let invalid_requests = [
        (create_payment(first_key + 1, 2, address.clone()), "another payment"),
        (create_payment(u64::MAX, OPENING_BALANCE, address), "exceeds balance"),
        (create_payment(u64::MAX, 1, json!({ "address": "x".repeat(65) })), "the limit is 64"),
        (create_payment(u64::MAX, 1, json!({ "wallet": 0 })), "cannot pay itself"),
        (create_payment(u64::MAX, 1, json!({ "wallet": 9 })), "does not exist"),
        (json!({ "show": { "wallet": 64 } }), "invalid argument"),
        (json!({ "deliver": "0".repeat(100_000) }), "exceeds 4096 bytes"),
        (json!({ "mint": {} }), "unknown variant"),
    ];
    for (request, expected) in invalid_requests {
        let answer = gateway.call(&request);
        assert!(
            answer["refused"].as_str().is_some_and(|text| text.contains(expected)),
            "{request}: {answer}"
        );
    }
    let answer = gateway.call(&create_payment(u64::MAX, OPENING_BALANCE - 33, json!({ "wallet": 1 })));
    assert_eq!(answer["ok"]["counter"], 34);

    // The second round is a retry after a crash.
    for _ in 0..2 {
        assert_eq!(gateway.call(&json!({ "delete": { "wallet": 0 } })), json!({ "ok": "erased" }));
        gateway.take_active_signer().send_signal(Signal::KILL);
    }
    for request in [json!({ "show": { "wallet": 0 } }), json!({ "create": { "wallet": 0, "balance": 1 } })] {
        assert_eq!(gateway.call(&request), json!({ "refused": "wallet 0 does not exist or was deleted" }));
    }
}

#[test]
fn an_idle_signer_exits_once_it_is_fenced() {
    let cluster = TestCluster::start(1, 64);
    let mut signer = SignerProcess::start(&cluster);
    assert!(signer.call(&cluster, &json!({ "create": { "wallet": 5, "balance": 1 } })).get("ok").is_some());
    let _successor = cluster.attach();
    assert_eq!(signer.wait_for_exit().code(), Some(1));
}
