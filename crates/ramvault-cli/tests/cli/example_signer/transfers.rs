//! Transfers between signers, each with a cluster of its own. The test is the host that carries their messages.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::OPENING_BALANCE;
use super::process::{SignerProcess, link_volumes};
use crate::support::{
    HOSTILE_RATES, Signal, TestCluster, assert_refusal, assert_success, send_signal, wait_until,
};

const WALLETS: [u64; 2] = [10, 11];
/// Never created, the sector of a channel, and beyond the capacity.
const INVALID_WALLETS: [u64; 3] = [12, 0, 1 << 40];

struct Partition {
    signer: Mutex<SignerProcess>,
    cluster: TestCluster,
}

impl Partition {
    fn call(&self, request: &Value) -> Value {
        self.signer.lock().call(&self.cluster, request)
    }

    fn show_wallet(&self, wallet: u64) -> Value {
        self.call(&json!({ "show": { "wallet": wallet } }))["ok"].clone()
    }

    fn acknowledge_result(&self, payment: &Value) {
        let (wallet, key) = (&payment["pay"]["wallet"], &payment["pay"]["idempotency_key"]);
        let answer = self.call(&json!({ "acknowledge": { "wallet": wallet, "idempotency_key": key } }));
        assert_eq!(answer, json!({ "ok": "acknowledged" }));
    }

    fn create_wallet(&self, wallet: u64) {
        let answer = self.call(&json!({ "create": { "wallet": wallet, "balance": OPENING_BALANCE } }));
        assert_eq!(answer["ok"]["balance"], OPENING_BALANCE);
    }

    /// Returns the active signer, which has attached, and makes a standby the active one.
    fn take_signer(&self) -> SignerProcess {
        self.show_wallet(WALLETS[0]);
        std::mem::replace(&mut self.signer.lock(), SignerProcess::start(&self.cluster))
    }
}

fn start_partitions(partition_count: usize, options: &[&str]) -> Vec<Partition> {
    let arguments = [&["--arrays", "1", "--sectors", "256"], options].concat();
    let clusters: Vec<_> = (0..partition_count).map(|_| TestCluster::start_with(&arguments)).collect();
    // A fault of the proxy can fail an attach, and `link` is safe to repeat.
    wait_until("the volumes are linked", || link_volumes(&clusters).status.success());
    let create_partition = |cluster| {
        let partition = Partition { signer: SignerProcess::start(&cluster).into(), cluster };
        WALLETS.into_iter().for_each(|wallet| partition.create_wallet(wallet));
        partition
    };
    clusters.into_iter().map(create_partition).collect()
}

fn create_transfer(payer: u64, key: u64, amount: u64, partition: usize, payee: u64) -> Value {
    let to = json!({ "remote": { "partition": partition, "wallet": payee } });
    json!({ "pay": { "wallet": payer, "idempotency_key": key, "amount": amount, "to": to } })
}

/// Returns the partition and the request of each message in `answer`.
fn list_messages(answer: &Value) -> Vec<(usize, Value)> {
    let messages = answer["forward"].as_array().into_iter().flatten();
    messages
        .map(|message| (message["partition"].as_u64().unwrap() as usize, message["request"].clone()))
        .collect()
}

/// Sends `request` and forwards every message that follows from it, as an honest host does.
fn route_request(partitions: &[Partition], partition: usize, request: &Value) -> Value {
    let answer = partitions[partition].call(request);
    for (destination, message) in list_messages(&answer) {
        let answer = route_request(partitions, destination, &message);
        assert!(answer.get("forward").is_some(), "{message} got {answer}");
    }
    answer
}

struct HostileHost {
    partitions: Vec<Partition>,
    random: ChaCha8Rng,
    /// Every payment and every message so far, with its partition.
    history: Vec<(usize, Value)>,
    /// The requests to send next, for each partition.
    queues: Vec<Vec<Value>>,
    /// The signature or refund that any signer released for each idempotency key.
    results: BTreeMap<u64, Value>,
    payment_count: u64,
    interrupted_count: usize,
}

impl HostileHost {
    fn enqueue_request(&mut self, partition: usize, request: Value) {
        self.history.push((partition, request.clone()));
        // The others are dropped, or delayed until a replay.
        if self.random.random_bool(0.9) {
            self.queues[partition].push(request);
        }
    }

    fn record_answer(&mut self, request: &Value, answer: &Value) {
        for (partition, message) in list_messages(answer) {
            self.enqueue_request(partition, message);
        }
        if let Some(key) = request["pay"]["idempotency_key"].as_u64()
            && (answer.get("ok").is_some() || answer.get("refunded").is_some())
        {
            assert_eq!(self.results.entry(key).or_insert_with(|| answer.clone()), answer, "{request}");
        }
    }

    /// Returns new payments, queued messages and replays, in random order.
    fn draw_requests(&mut self, partition: usize) -> Vec<Value> {
        for wallet in WALLETS {
            let random = &mut self.random;
            let peer = (partition + random.random_range(1..self.partitions.len())) % self.partitions.len();
            let payees = if random.random_bool(0.25) { &INVALID_WALLETS[..] } else { &WALLETS };
            let payee = *payees.choose(random).unwrap();
            let request =
                create_transfer(wallet, self.payment_count, random.random_range(1..1000), peer, payee);
            self.payment_count += 1;
            self.enqueue_request(partition, request);
        }
        let earlier_requests: Vec<_> = self.history.iter().filter(|(other, _)| *other == partition).collect();
        let mut requests = std::mem::take(&mut self.queues[partition]);
        requests.extend(earlier_requests.sample(&mut self.random, 5).map(|(_, request)| request.clone()));
        requests.shuffle(&mut self.random);
        requests
    }

    fn collect_answers(&mut self, signer: &mut SignerProcess, limit: usize) {
        for (request, answer) in std::iter::from_fn(|| signer.receive_answer()).take(limit) {
            self.interrupted_count += usize::from(answer.is_null());
            self.record_answer(&request, &answer);
        }
    }

    /// Gives a signer a burst of requests, and kills or forks it in the middle of one.
    fn run_round(&mut self, partition: usize, fault_index: usize) {
        let requests = self.draw_requests(partition);
        let mut old = self.partitions[partition].take_signer();
        requests.iter().for_each(|request| old.send_request(request));
        let answer_count = self.random.random_range(0..requests.len());
        self.collect_answers(&mut old, answer_count);
        std::thread::sleep(Duration::from_micros(self.random.random_range(0..2000)));
        // The old signer is killed, keeps running, or resumes after its successor has served the same requests.
        old.send_signal([Signal::KILL, Signal::CONT, Signal::STOP][fault_index]);
        let mut successor = SignerProcess::start(&self.partitions[partition].cluster);
        requests.iter().rev().for_each(|request| successor.send_request(request));
        self.collect_answers(&mut successor, usize::MAX);
        old.send_signal(Signal::CONT);
        self.collect_answers(&mut old, usize::MAX);
        *self.partitions[partition].signer.lock() = successor;
    }

    /// Sends the newest message with one bit inverted, and unchanged to every signer but its destination.
    fn send_forgeries(&mut self) {
        let newest_message = self.history.iter().rfind(|(_, request)| request.get("deliver").is_some());
        let Some((destination, request)) = newest_message else { return };
        let mut bytes = super::decode_hex(&request["deliver"]);
        let index = self.random.random_range(0..bytes.len());
        bytes[index] ^= 1 << self.random.random_range(0..8);
        let altered_request = json!({ "deliver": hex::encode(bytes) });
        for (index, partition) in self.partitions.iter().enumerate() {
            let forgery = if index == *destination { &altered_request } else { request };
            let answer = partition.call(forgery);
            assert!(answer.get("refused").is_some(), "partition {index} answered {forgery} with {answer}");
        }
    }

    /// Ends every transfer, and checks each balance and counter against the released results.
    fn verify_wallets(&mut self) {
        let partition_count = self.partitions.len();
        let mut expected = BTreeMap::new();
        for partition in 0..partition_count {
            for peer in (0..partition_count).filter(|&peer| peer != partition) {
                route_request(&self.partitions, partition, &json!({ "resend": { "partition": peer } }));
            }
            expected.extend(WALLETS.map(|wallet| ((partition, wallet), (OPENING_BALANCE, Vec::new()))));
        }
        let (mut total, history) = (0, std::mem::take(&mut self.history));
        for (partition, request) in history.iter().filter(|(_, request)| request.get("pay").is_some()) {
            // The host may have dropped every attempt, so this can be the first.
            let mut answer = route_request(&self.partitions, *partition, request);
            if answer.get("forward").is_some() {
                answer = self.partitions[*partition].call(request);
            }
            self.record_answer(request, &answer);
            let get_number = |pointer| request["pay"].pointer(pointer).unwrap().as_u64().unwrap();
            let payee = (get_number("/to/remote/partition") as usize, get_number("/to/remote/wallet"));
            let Some((payee_balance, _)) = expected.get_mut(&payee) else {
                assert!(answer.get("refunded").is_some(), "{request} got {answer}");
                continue;
            };
            *payee_balance += get_number("/amount");
            let (payer_balance, counters) = expected.get_mut(&(*partition, get_number("/wallet"))).unwrap();
            *payer_balance -= get_number("/amount");
            counters
                .push(answer["ok"]["counter"].as_u64().unwrap_or_else(|| panic!("{request} got {answer}")));
        }
        for ((partition, wallet), (balance, mut counters)) in expected {
            let summary = self.partitions[partition].show_wallet(wallet);
            counters.sort_unstable();
            assert_eq!(counters, Vec::from_iter(1..=summary["counter"].as_u64().unwrap()));
            assert_eq!((&summary["balance"], summary.get("pending_amount")), (&json!(balance), None));
            total += summary["balance"].as_u64().unwrap();
        }
        assert_eq!(total, OPENING_BALANCE * (partition_count * WALLETS.len()) as u64);
    }
}

/// `round_count` is at most 32, so that each wallet keeps the receipts of all its payments.
fn run_hostile_host(partition_count: usize, round_count: usize, seed: u64) {
    let mut host = HostileHost {
        partitions: start_partitions(partition_count, &["--hostile", HOSTILE_RATES]),
        random: ChaCha8Rng::seed_from_u64(seed),
        history: Vec::new(),
        queues: vec![Vec::new(); partition_count],
        results: BTreeMap::new(),
        payment_count: 0,
        interrupted_count: 0,
    };
    for round in 0..round_count {
        for partition in 0..partition_count {
            if round % 4 == 2 {
                let cluster = &host.partitions[partition].cluster;
                cluster.wait_until_healthy();
                cluster.kill_slots(&[0, 4, 8].map(|offset| (round + offset) % 13));
            }
            host.run_round(partition, (round + partition) % 3);
            host.send_forgeries();
        }
    }
    let (request_count, interrupted_count) = (host.history.len(), host.interrupted_count);
    assert!(interrupted_count > 0, "no fault interrupted a request");
    host.verify_wallets();
    let refund_count = host.results.values().filter(|answer| answer.get("refunded").is_some()).count();
    assert!(0 < refund_count && refund_count < host.results.len());
    println!(
        "{} transfers, {refund_count} refunds, {request_count} requests, {interrupted_count} interrupted",
        host.payment_count
    );
}

#[test]
fn transfers_conserve_the_total_under_a_hostile_host() {
    run_hostile_host(2, 6, 1);
}

#[test]
#[ignore = "full size"]
fn transfers_between_three_signers_conserve_the_total_under_a_hostile_host() {
    (1..=3).for_each(|seed| run_hostile_host(3, 30, seed));
}

#[test]
fn an_unknown_outcome_or_a_fenced_signer_releases_no_message() {
    let partitions = start_partitions(2, &[]);
    let [first, second] = [0, 1].map(|key| create_transfer(WALLETS[0], key, 30, 1, WALLETS[0] + 2 * key));
    let get_request = |payment: &Value| list_messages(&partitions[0].call(payment)).remove(0).1;
    let assert_retry = |signer: &mut SignerProcess, cause: &str| {
        let (request, answer) = signer.receive_answer().unwrap();
        assert!(answer["retry"].as_str().is_some_and(|text| text.contains(cause)), "{request} got {answer}");
    };

    // Without a write quorum in either cache array, a debit and a credit both time out after they were sent.
    let requests = [second.clone(), get_request(&first)];
    // This loads the channel's sector, so that the credit needs no read.
    partitions[1].call(&json!({ "resend": { "partition": 0 } }));
    let get_cache_pids = |partition: &Partition| [0, 1, 2, 3].map(|slot| partition.cluster.get_pid(1, slot));
    let pids: Vec<_> = partitions.iter().flat_map(get_cache_pids).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let is_stopped = |pid| std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") T ");
    wait_until("the members have stopped", || pids.iter().all(is_stopped));
    partitions
        .iter()
        .zip(&requests)
        .for_each(|(partition, request)| partition.signer.lock().send_request(request));
    partitions.iter().for_each(|partition| assert_retry(&mut partition.signer.lock(), ""));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));

    // The old signer has seen no payee, so it would reject the transfer that its successor credits.
    let request = get_request(&second);
    let payee = WALLETS[0] + 2;
    assert_eq!(partitions[1].show_wallet(payee), Value::Null);
    let mut old = partitions[1].take_signer();
    old.send_signal(Signal::STOP);
    old.send_request(&request);
    partitions[1].create_wallet(payee);
    partitions[1].call(&request);
    old.send_signal(Signal::CONT);
    assert_retry(&mut old, "");

    route_request(&partitions, 0, &json!({ "resend": { "partition": 1 } }));
    let balances = [(0, WALLETS[0]), (1, WALLETS[0]), (1, payee)]
        .map(|(partition, wallet)| partitions[partition].show_wallet(wallet)["balance"].clone());
    assert_eq!(balances, [OPENING_BALANCE - 60, OPENING_BALANCE + 30, OPENING_BALANCE + 30]);

    // The channel has 32 slots.
    for key in 2..34 {
        get_request(&create_transfer(WALLETS[key as usize % 2], key, 1, 1, payee));
    }
    let mut signer = partitions[0].signer.lock();
    signer.send_request(&create_transfer(WALLETS[0], 34, 1, 1, payee));
    assert_retry(&mut signer, "32 transfers to partition 1 are pending");
}

#[test]
fn a_pending_transfer_applies_once_across_a_migration() {
    let mut partitions = start_partitions(2, &[]);
    let payment = create_transfer(WALLETS[0], 0, 30, 1, WALLETS[0]);
    let (_, request) = list_messages(&partitions[0].call(&payment)).remove(0);
    partitions[1].call(&request);

    let cluster = partitions[1].cluster.start_target(1, 512);
    let mut migration = partitions[1].cluster.command("migrate");
    assert_success(migration.args(["--force", "--to"]).arg(cluster.directory()).output().unwrap());
    partitions[1] = Partition { signer: SignerProcess::start(&cluster).into(), cluster };
    assert_success(link_volumes(partitions.iter().map(|partition| &partition.cluster)));

    route_request(&partitions, 1, &request);
    assert_eq!(partitions[0].call(&payment)["ok"]["counter"], 1);
    assert_eq!(partitions[1].show_wallet(WALLETS[0])["balance"], OPENING_BALANCE + 30);
}

#[test]
fn a_transfer_from_a_restored_channel_does_not_pass_for_an_earlier_one() {
    let partitions = start_partitions(2, &[]);
    let (payer, channel_sector) = (&partitions[0], 1);
    let old_channel = payer.cluster.attach().read(channel_sector).wait().unwrap();
    route_request(&partitions, 0, &create_transfer(WALLETS[0], 1, 1, 1, WALLETS[0]));
    payer.cluster.attach().write(channel_sector, old_channel.data().unwrap()).wait().unwrap();

    let payment = create_transfer(WALLETS[1], 1, 500, 1, WALLETS[1]);
    let (_, request) = list_messages(&payer.call(&payment)).remove(0);
    let answer = partitions[1].call(&request);
    assert!(answer.to_string().contains("another transfer had this sequence number"), "{answer}");
    assert_eq!(payer.show_wallet(WALLETS[1])["pending_amount"], 500);
}

/// Open bug: the payer cannot tell a new transfer from a restored one that its payee has credited.
#[test]
#[should_panic(expected = "the transfer stays pending")]
fn a_new_transfer_settles_after_a_restore_of_its_channel() {
    let partitions = start_partitions(2, &[]);
    let (payer, channel_sector) = (&partitions[0], 1);
    let old_channel = payer.cluster.attach().read(channel_sector).wait().unwrap();
    route_request(&partitions, 0, &create_transfer(WALLETS[0], 1, 1, 1, WALLETS[0]));
    payer.cluster.attach().write(channel_sector, old_channel.data().unwrap()).wait().unwrap();

    let mut messages = list_messages(&payer.call(&create_transfer(WALLETS[1], 1, 500, 1, WALLETS[1])));
    while let Some((destination, message)) = messages.pop() {
        messages.extend(list_messages(&partitions[destination].call(&message)));
    }
    assert_ne!(payer.show_wallet(WALLETS[1])["pending_amount"], 500, "the transfer stays pending");
}

#[test]
fn a_settled_transfer_keeps_its_result_until_it_is_fetched() {
    let partitions = start_partitions(2, &[]);
    let assert_retry = |request: &Value| {
        let answer = partitions[0].signer.lock().call_once(request);
        assert!(answer.get("retry").is_some(), "{request} got {answer}");
    };
    let create_payment = |key: u64| json!({ "pay": { "wallet": WALLETS[0], "idempotency_key": key, "amount": 1, "to": { "address": "shop" } } });
    let transfer = create_transfer(WALLETS[0], 0, 30, 1, INVALID_WALLETS[0]);
    route_request(&partitions, 0, &transfer);
    for key in 1..32 {
        assert_eq!(partitions[0].call(&create_payment(key))["ok"]["counter"], key);
    }
    assert_retry(&create_payment(32));
    assert!(partitions[0].call(&transfer).get("refunded").is_some());
    // The host may have dropped that answer.
    assert_retry(&create_payment(32));
    partitions[0].acknowledge_result(&transfer);
    assert_eq!(partitions[0].call(&create_payment(32))["ok"]["counter"], 32);

    let transfer = create_transfer(WALLETS[1], 0, OPENING_BALANCE, 1, WALLETS[0]);
    let deletion = json!({ "delete": { "wallet": WALLETS[1] } });
    route_request(&partitions, 0, &transfer);
    assert_retry(&deletion);
    assert_eq!(partitions[0].call(&transfer)["ok"]["counter"], 1);
    assert_retry(&deletion);
    partitions[0].acknowledge_result(&transfer);
    assert_eq!(partitions[0].call(&deletion), json!({ "ok": "erased" }));
}

#[test]
fn a_deleted_key_leaves_no_copy_in_the_signers_memory() {
    let partitions = start_partitions(2, &[]);
    let partition = &partitions[0];
    drop(partition.take_signer());
    let volume = partition.cluster.attach();
    let seeds = WALLETS.map(|wallet| volume.read(wallet).wait().unwrap().data().unwrap()[8..40].to_vec());
    drop(volume);
    let payees =
        [json!({ "address": "shop" }), json!({ "remote": { "partition": 1, "wallet": WALLETS[0] } })];
    for ((wallet, seed), to) in WALLETS.into_iter().zip(seeds).zip(payees) {
        let payment =
            json!({ "pay": { "wallet": wallet, "idempotency_key": 0, "amount": OPENING_BALANCE, "to": to } });
        route_request(&partitions, 0, &payment);
        assert_eq!(partition.call(&payment)["ok"]["counter"], 1);
        partition.acknowledge_result(&payment);
        assert!(partition.signer.lock().count_copies(&seed) > 0, "the search misses the cached sector");
        assert_eq!(partition.call(&json!({ "delete": { "wallet": wallet } })), json!({ "ok": "erased" }));
        assert_eq!(partition.signer.lock().count_copies(&seed), 0, "copies of the key of wallet {wallet}");
    }
}

#[test]
fn a_link_refuses_volumes_that_could_not_settle_a_transfer() {
    let [first, second] = [(); 2].map(|()| TestCluster::start(1, 64));
    assert_refusal(link_volumes([&first]), "usage");
    assert_refusal(link_volumes([&first, &first]), "listed twice");
    assert_success(link_volumes([&first, &second]));
    assert_refusal(link_volumes([&second, &first]), "the volume at index 0 is partition 1");
}

/// Each caller pays from a wallet of its own, and waits for the signature before its next payment.
#[test]
#[ignore = "a measurement"]
fn measure_transfer_rate_and_latency() {
    const DURATION: Duration = Duration::from_secs(5);
    let partitions = start_partitions(2, &[]);
    let mut next_wallet = 20;
    for (is_remote, caller_count) in [(false, 1), (true, 1), (false, 8), (true, 8)] {
        let run_caller = |wallet: u64| {
            let (partition, start, mut latencies) = (wallet as usize % 2, Instant::now(), Vec::new());
            while start.elapsed() < DURATION {
                let mut request =
                    create_transfer(wallet, latencies.len() as u64, 1, 1 - partition, WALLETS[0]);
                let request_start = Instant::now();
                if is_remote {
                    route_request(&partitions, partition, &request);
                } else {
                    request["pay"]["to"] = json!({ "wallet": WALLETS[0] });
                }
                assert!(partitions[partition].call(&request).get("ok").is_some());
                latencies.push(request_start.elapsed());
                if is_remote {
                    partitions[partition].acknowledge_result(&request);
                }
            }
            latencies
        };
        let wallets = next_wallet..next_wallet + caller_count;
        next_wallet = wallets.end;
        wallets.clone().for_each(|wallet| partitions[wallet as usize % 2].create_wallet(wallet));
        let mut latencies: Vec<_> = std::thread::scope(|scope| {
            let callers: Vec<_> = wallets.map(|wallet| scope.spawn(move || run_caller(wallet))).collect();
            callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
        });
        latencies.sort_unstable();
        let rate = latencies.len() as f64 / DURATION.as_secs_f64();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        println!("remote {is_remote}, {caller_count} callers: {rate:.0}/s, p50 {p50:.2?}, p99 {p99:.2?}");
    }
}
