//! The example signer's transfers between volumes, from its own source files, on a model of the volume.
//!
//! `RAMVAULT_TRANSFER_SEEDS` sets the length of the sweep.

// The example's `use ramvault::...` then finds the model.
extern crate ramvault as library;
extern crate self as ramvault;

#[allow(dead_code, reason = "only the example's `main.rs` uses some items")]
#[allow(clippy::needless_question_mark, reason = "the model has no error type of its own")]
#[path = "../../examples/wallet_signer"]
mod example {
    pub mod channel;
    pub mod link;
    pub mod message;
    pub mod signer;
    pub mod wallet;
}
mod ledger;
mod model;
mod schedule;

use std::collections::BTreeSet;

use example::{channel, link, message, signer, wallet};
use library::block_on;
use model::*;
use schedule::Schedule;
use wallet::{LimitReached, Payee, Payment, PaymentState, Wallet, encode_sector};

const REMOTE_PAYEE: Payee = Payee::Remote { partition: 1, wallet: 3 };

#[test]
fn transfers_apply_exactly_once_with_a_crash_at_every_step() {
    let seed_count = std::env::var("RAMVAULT_TRANSFER_SEEDS").map_or(40, |text| text.parse().unwrap());
    let mut coverage = BTreeSet::new();
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut schedule = Schedule::new(seed);
        schedule.run_random_actions(600, seed % 4 == 0);
        schedule.settle_all_transfers();
        coverage.append(&mut schedule.coverage);
    }
    let steps = ["pay", "request", "credited reply", "rejected reply"];
    let faulted_steps =
        steps.iter().flat_map(|step| FAULTS.map(|fault| format!("{step} with Some({fault:?})")));
    let refusals = [
        "limit",
        "the request's transfer is already settled",
        "the reply's transfer is already settled",
        "the message is not authentic",
        "the payee's balance would overflow",
        "wallet  has a pending transfer",
    ];
    for path in faulted_steps.chain(refusals.map(String::from)) {
        assert!(coverage.contains(&path), "no seed reached {path:?}: {coverage:#?}");
    }
}

#[test]
fn pending_transfers_beyond_a_limit_are_refused_until_they_settle() {
    // Two payers fill the channel. One payer with a single pending transfer fills its receipts.
    let slot_payments =
        Vec::from_iter((0..=channel::SLOT_COUNT as u64).map(|index| (3 + index % 2, REMOTE_PAYEE)));
    let mut receipt_payments = vec![(3, Payee::Wallet(5)); wallet::MAX_RECEIPTS + 1];
    receipt_payments[0].1 = REMOTE_PAYEE;
    for payments in [slot_payments, receipt_payments] {
        let mut schedule = Schedule::new(0);
        let mut actions =
            Vec::from_iter(payments.into_iter().map(|(payer, to)| schedule.add_payment(0, payer, 1, to)));
        let excess_action = actions.pop().unwrap();
        actions.iter().for_each(|action| schedule.run_action(0, action, None).unwrap());
        assert!(schedule.run_action(0, &excess_action, None).unwrap_err().is::<LimitReached>());
        // Other wallets still pay through other channels.
        let other_action = schedule.add_payment(0, 5, 1, Payee::Remote { partition: 2, wallet: 3 });
        schedule.run_action(0, &other_action, None).unwrap();
        schedule.settle_all_transfers();
        // The oldest receipt stays until its caller has the result.
        schedule.run_action(0, &actions[0], None).unwrap();
        schedule.run_action(0, &schedule::Action::Acknowledge(0), None).unwrap();
        schedule.run_action(0, &excess_action, None).unwrap();
    }
}

#[test]
fn the_largest_wallet_and_channel_fit_in_a_sector() {
    let volume_id = Volume::new(0, 1, &FaultQueue::default()).compute_volume_id();
    let mut channel = channel::Channel::new([0; 32].into(), u64::MAX, u64::MAX, volume_id);
    let mut payer = Wallet::generate(u64::MAX).unwrap();
    let to = Payee::Remote { partition: u64::MAX, wallet: u64::MAX };
    for idempotency_key in (0..channel::SLOT_COUNT as u64).map(|index| u64::MAX - index) {
        let payment = Payment { wallet: u64::MAX, idempotency_key, amount: u64::MAX / 64, to: to.clone() };
        channel.start_transfer(&mut payer, &payment, u64::MAX).unwrap();
    }
    encode_sector(&payer).unwrap();
    // Each sequence number and amount can take up to 9 more bytes.
    assert!(postcard::to_vec(&channel).unwrap().len() + 3 * 9 * channel::SLOT_COUNT <= SECTOR_BYTES);
}

#[test]
fn the_longest_receipts_and_all_refusals_fit_in_a_sector() {
    let mut payer = Wallet::generate(u64::MAX).unwrap();
    let to = Payee::Address("x".repeat(64));
    let mut payments = (u64::MAX - 100..).map(|idempotency_key| Payment {
        wallet: u64::MAX,
        idempotency_key,
        amount: 1 << 63,
        to: to.clone(),
    });
    for payment in payments.by_ref().take(wallet::MAX_RECEIPTS) {
        payer.debit(&payment).unwrap();
        payer.assign_counter(payment.idempotency_key);
        payer.credit(payment.amount).unwrap();
    }
    for payment in payments.by_ref().take(wallet::MAX_REFUSALS) {
        payer.record_refusal(&payment, "").unwrap();
    }
    // Each counter can take up to 9 more bytes.
    assert!(postcard::to_vec(&payer).unwrap().len() + 9 * (wallet::MAX_RECEIPTS + 1) <= SECTOR_BYTES);
    assert!(payer.record_refusal(&payments.next().unwrap(), "").unwrap_err().is::<wallet::AttemptFailed>());
}

#[test]
fn a_wallet_of_the_second_release_keeps_its_key_and_its_pending_transfer() {
    let payment = Payment { wallet: 1, idempotency_key: 7, amount: 30, to: REMOTE_PAYEE };
    let (receipts, pending_keys) = ([1, 7, 1, 7, 30, 2, 1, 3, 0], [1, 7]);
    let mut data = [b"wallet/1", &[9; 32][..], &[70, 0], &receipts, &pending_keys].concat();
    data.resize(SECTOR_BYTES, 0);
    let wallet = Wallet::decode(&data).unwrap();
    assert_eq!(wallet.find_state(&payment).unwrap(), Some(PaymentState::Pending));
    assert_eq!(*encode_sector(&wallet).unwrap(), data);
}

#[test]
fn a_wallet_of_the_first_release_keeps_its_receipts() {
    let payment = Payment { wallet: 1, idempotency_key: 7, amount: 30, to: Payee::Wallet(2) };
    let receipts = [1, 7, 1, 7, 30, 1, 2, 1];
    let data = [b"wallet/1", &[9; 32][..], &[70, 1], &receipts, &[0; 100]].concat();
    let wallet = Wallet::decode(&data).unwrap();
    assert_eq!(wallet.find_state(&payment).unwrap(), Some(PaymentState::Paid { counter: 1 }));
    assert_eq!(wallet.summarize().unwrap().balance, 70);
}

#[test]
fn a_link_continues_after_a_crash_at_any_call_and_gives_no_key_to_a_third_volume() {
    for fault in [Fault::BeforeCommit, Fault::AfterCommit] {
        for call_count in 0.. {
            let faults = FaultQueue::default();
            let volumes = [0, 1, 2, 3].map(|id| Volume::new(id, 8, &faults));
            let link = |order: &[usize]| {
                block_on(link::link_volumes(&Vec::from_iter(
                    order.iter().map(|&index| (volumes[index].clone(), ())),
                )))
            };
            let get_key = |index: usize, peer: usize| {
                Some(channel::Channel::decode(volumes[index].get_sectors()[peer].data()?).unwrap().key)
            };
            faults.replace(std::iter::repeat_n(None, call_count).chain([Some(fault)]).collect());
            let is_complete = link(&[0, 1, 2]).is_ok();
            faults.take();
            if get_key(0, 1).is_some() {
                for order in [[0, 3], [1, 0], [0, 0]] {
                    assert!(link(&order).is_err(), "volumes {order:?} were linked after {call_count} calls");
                }
            }
            link(&[0, 1, 2, 3]).unwrap();
            let pairs = [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)];
            let keys = pairs.map(|(first, second)| *get_key(first, second).unwrap());
            assert_eq!(keys, pairs.map(|(first, second)| *get_key(second, first).unwrap()));
            assert_eq!(BTreeSet::from(keys).len(), pairs.len());
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn a_link_changes_no_volume_if_a_wallet_has_a_channels_sector() {
    let volumes = [0, 1].map(|id| (Volume::new(id, 8, &FaultQueue::default()), ()));
    block_on(signer::Signer { volume: volumes[1].0.clone() }.create_wallet(0, 1)).unwrap();
    let error = block_on(link::link_volumes(&volumes)).unwrap_err();
    assert_eq!(error.to_string(), "sector 0 of partition 1 is in use");
    assert!(volumes[0].0.get_sectors().iter().all(|sector| sector.data().is_none()));
}

#[test]
fn an_interrupted_link_continues_after_a_migration() {
    for call_count in 0.. {
        let faults = FaultQueue::default();
        let volumes = [0, 1, 2].map(|id| (Volume::new(id, 8, &faults), ()));
        faults.replace(std::iter::repeat_n(None, call_count).chain([Some(Fault::AfterCommit)]).collect());
        let is_complete = block_on(link::link_volumes(&volumes)).is_ok();
        faults.take();
        let targets = [0, 1, 2].map(|index| (volumes[index].0.copy_volume(3 + index as u8), ()));
        block_on(link::link_volumes(&targets)).unwrap();
        if is_complete {
            break;
        }
    }
}

#[test]
fn an_interrupted_link_of_the_previous_release_continues_after_a_migration() {
    let create_volume = |id| Volume::new(id, 8, &FaultQueue::default());
    let [first, mut source, mut interim, target, other] = [0, 1, 2, 3, 4].map(create_volume);
    let link = |volumes: &[&Volume]| {
        block_on(link::link_volumes(&Vec::from_iter(volumes.iter().map(|&volume| (volume.clone(), ())))))
    };
    // That release wrote nothing to the second volume before the first half.
    link(&[&first, &create_volume(1)]).unwrap();
    source.successor = Some(interim.compute_volume_id());
    interim.successor = Some(target.compute_volume_id());
    for volumes in [&[&first, &target][..], &[&first, &source, &other], &[&first, &source, &interim]] {
        assert!(link(volumes).is_err());
    }
    assert!([&target, &other].iter().all(|volume| volume.get_sectors()[0].data().is_none()));
    link(&[&first, &source, &interim, &target]).unwrap();
    let [key, peer_key] = [(&first, 1), (&target, 0)].map(|(volume, index)| {
        channel::Channel::decode(volume.get_sectors()[index].data().unwrap()).unwrap().key
    });
    assert_eq!(key, peer_key);
    link(&[&first, &target]).unwrap();
}

#[test]
fn no_wallet_in_a_partitions_own_sector_prevents_a_later_link() {
    let volumes = [0, 1, 2].map(|id| (Volume::new(id, 8, &FaultQueue::default()), ()));
    block_on(link::link_volumes(&volumes[..2])).unwrap();
    let signer = signer::Signer { volume: volumes[0].0.clone() };
    block_on(signer.create_wallet(0, 1)).unwrap();
    block_on(link::link_volumes(&volumes)).unwrap();
    assert_eq!(block_on(signer.show_wallet(0)).unwrap().balance, 1);
}

/// Returns `channel` without the fields that follow those of release 0.4.0. Only its first slots may be in use.
fn convert_to_release_4(
    channel: &channel::Channel,
    decided_transfer: Option<message::Transfer>,
) -> channel::Channel {
    let mut data = postcard::to_vec(channel).unwrap();
    data.truncate(
        data.len() - postcard::to_vec(&decided_transfer).unwrap().len() - (2 * channel::SLOT_COUNT - 1),
    );
    data.resize(SECTOR_BYTES, 0);
    channel::Channel::decode(&data).unwrap()
}

#[test]
fn a_decision_of_release_4_settles_only_a_transfer_that_that_release_has_started() {
    let start_transfer = |amount| {
        let (mut channel, mut payer) = (create_channel(0), Wallet::generate(1_000).unwrap());
        let payment = Payment { wallet: 3, idempotency_key: amount, amount, to: REMOTE_PAYEE };
        let request = channel.start_transfer(&mut payer, &payment, 3).unwrap();
        (channel, payer, payment, request)
    };
    let (old_channel, mut payer, payment, request) = start_transfer(1);
    let (mut payee_channel, mut payee) = (create_channel(1), Wallet::generate(0).unwrap());
    payee_channel.handle_message(Some(&mut payee), &request).unwrap();
    let mut payee_channel = convert_to_release_4(&payee_channel, Some(request.unverified.transfer));

    // The reply was lost before the upgrade.
    let reply = payee_channel.handle_message(Some(&mut payee), &request).unwrap().unwrap();
    convert_to_release_4(&old_channel, None).handle_message(Some(&mut payer), &reply).unwrap();
    assert_eq!(payer.find_state(&payment).unwrap(), Some(PaymentState::Paid { counter: 1 }));

    // The payer's volume is restored from before that transfer.
    let (mut restored_channel, mut payer, payment, request) = start_transfer(500);
    let reply = payee_channel.handle_message(Some(&mut payee), &request).unwrap().unwrap();
    let result = restored_channel.handle_message(Some(&mut payer), &reply);
    assert!(result.is_err(), "the payer has confirmed a transfer that the payee has not credited");
    assert_eq!(payer.find_state(&payment).unwrap(), Some(PaymentState::Pending));
}

fn create_channel(partition: u64) -> channel::Channel {
    let volume_id = Volume::new(0, 1, &FaultQueue::default()).compute_volume_id();
    channel::Channel::new([0; 32].into(), partition, 1 - partition, volume_id)
}

#[test]
fn a_transfer_that_a_restore_has_removed_from_only_its_channel_or_its_wallet_is_an_error() {
    let (mut channel, mut payer) = (create_channel(0), Wallet::generate(1).unwrap());
    let payment = Payment { wallet: 3, idempotency_key: 1, amount: 1, to: REMOTE_PAYEE };
    let request = channel.start_transfer(&mut payer, &payment, 3).unwrap();
    assert!(create_channel(0).start_transfer(&mut payer, &payment, 3).is_err());
    let reply = create_channel(1).handle_message(None, &request).unwrap().unwrap();
    assert!(channel.handle_message(Some(&mut Wallet::generate(1).unwrap()), &reply).is_err());
}
