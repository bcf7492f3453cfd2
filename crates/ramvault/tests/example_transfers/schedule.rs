//! Three signers, their callers, and a host that keeps every message that it has ever seen.

mod tests;

use std::collections::BTreeSet;

use library::block_on;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ledger::{Entry, Ledger};
use crate::link::link_volumes;
use crate::message::{Envelope, Message, MessageKind};
use crate::model::{FAULTS, Fault, FaultQueue, InjectedFault, Sector, Volume};
use crate::signer::{PaymentResult, Signer};
use crate::wallet::{AttemptFailed, LimitReached, Payee, Payment, PaymentState, Wallet, encode_sector};

const PARTITION_COUNT: u64 = 3;
/// Sectors 0 to 2 are for the channels. Wallet 6 is created late.
const CAPACITY: u64 = 7;
const OPENING_BALANCES: [(u64, u64); 3] = [(3, 10_000), (4, u64::MAX - 100), (5, 20)];

#[derive(Clone)]
pub enum Action {
    /// Sends the payment at this index of the ledger.
    Pay(usize),
    /// Acknowledges the result of the payment at this index of the ledger.
    Acknowledge(usize),
    Deliver(Envelope),
    /// The host altered or misrouted the message.
    DeliverForged(Envelope),
    Resend {
        peer: u64,
    },
    Create {
        wallet: u64,
    },
    Delete {
        wallet: u64,
    },
}

pub struct Schedule {
    random: ChaCha8Rng,
    faults: FaultQueue,
    signers: Vec<Signer>,
    pub ledger: Ledger,
    pub messages: Vec<Envelope>,
    /// The ledger's indexes of the payments that got `refused`.
    refused_indexes: BTreeSet<usize>,
    /// The paths that this schedule has reached.
    pub coverage: BTreeSet<String>,
}

impl Schedule {
    pub fn new(seed: u64) -> Self {
        let faults = FaultQueue::default();
        let volumes =
            Vec::from_iter((0..PARTITION_COUNT).map(|id| (Volume::new(id as u8, CAPACITY, &faults), ())));
        block_on(link_volumes(&volumes)).unwrap();
        let signers: Vec<_> = volumes.into_iter().map(|(volume, ())| Signer { volume }).collect();
        let mut ledger = Ledger::default();
        for (partition, signer) in (0..).zip(&signers) {
            for (wallet, balance) in OPENING_BALANCES {
                block_on(signer.create_wallet(wallet, balance)).unwrap();
                ledger.open_account((partition, wallet), balance);
            }
            ledger.check_partition(partition, &signer.volume);
        }
        let random = ChaCha8Rng::seed_from_u64(seed);
        Self {
            random,
            faults,
            signers,
            ledger,
            messages: Vec::new(),
            refused_indexes: BTreeSet::new(),
            coverage: BTreeSet::new(),
        }
    }

    pub fn add_payment(&mut self, partition: u64, wallet: u64, amount: u64, to: Payee) -> Action {
        let index = self.ledger.entries.len();
        let payment = Payment { wallet, idempotency_key: index as u64, amount, to };
        self.ledger.entries.push(Entry { partition, payment, state: None });
        Action::Pay(index)
    }

    /// Runs `action` at the signer of `partition`, with `fault` at its first call, and checks the ledger.
    pub fn run_action(
        &mut self,
        partition: u64,
        action: &Action,
        fault: Option<Fault>,
    ) -> anyhow::Result<()> {
        let signer = &self.signers[partition as usize];
        let sectors = signer.volume.get_sectors();
        self.faults.replace([fault].into());
        let mut released_state = None;
        let result = match action {
            Action::Pay(index) => {
                block_on(signer.sign_payment(&self.ledger.entries[*index].payment)).map(|result| {
                    let state = match result {
                        PaymentResult::Signed(signed) => {
                            let counter = serde_json::json!(signed)["counter"].as_u64().unwrap();
                            PaymentState::Paid { counter }
                        }
                        PaymentResult::Pending(request) => {
                            self.messages.push(request);
                            PaymentState::Pending
                        }
                        PaymentResult::Refunded => PaymentState::Refunded,
                        PaymentResult::Refused(reason) => {
                            let payment = &self.ledger.entries[*index].payment;
                            assert_only_refusal_recorded(payment, &sectors, &signer.volume.get_sectors());
                            self.refused_indexes.insert(*index);
                            self.coverage.insert(reason.replace(char::is_numeric, ""));
                            return;
                        }
                    };
                    released_state = Some((*index, state));
                })
            }
            Action::Acknowledge(index) => {
                let Payment { wallet, idempotency_key, .. } = self.ledger.entries[*index].payment;
                block_on(signer.release_receipt(wallet, idempotency_key))
            }
            Action::Deliver(envelope) | Action::DeliverForged(envelope) => {
                block_on(signer.deliver_message(envelope.clone())).map(|reply| self.messages.extend(reply))
            }
            Action::Resend { peer } => {
                block_on(signer.repeat_requests(*peer)).map(|requests| self.messages.extend(requests))
            }
            Action::Create { wallet } => block_on(signer.create_wallet(*wallet, 0)).map(drop),
            Action::Delete { wallet } => block_on(signer.delete_wallet(*wallet)),
        };
        let has_changed = signer.volume.get_sectors() != sectors;
        self.ledger.check_partition(partition, &signer.volume);
        if let Some((index, state)) = released_state {
            assert_eq!(self.ledger.entries[index].state, Some(state), "an answer is not the committed state");
        }
        assert!(fault.is_none() || result.is_err(), "a signer answered after {fault:?}");
        let is_refused = result.as_ref().is_err_and(|error| !error.is::<InjectedFault>());
        assert!(!(is_refused && has_changed), "a refused request changed a sector");
        if let (Action::Pay(index), Err(error)) = (action, &result)
            && is_refused
            && !(error.is::<LimitReached>() || error.is::<AttemptFailed>())
        {
            self.refused_indexes.insert(*index);
        }
        for &index in &self.refused_indexes {
            assert_eq!(self.ledger.entries[index].state, None, "refused payment {index} was made");
        }
        let step = match action {
            Action::Pay(_) => "pay",
            Action::Deliver(envelope) => match envelope.unverified.kind {
                MessageKind::Request => "request",
                MessageKind::Reply { is_credited: true } => "credited reply",
                MessageKind::Reply { is_credited: false } => "rejected reply",
                MessageKind::UnmatchedReply { .. } => unreachable!("no channel is of release 0.4.0"),
            },
            Action::DeliverForged(_) => {
                assert!(result.is_err() && !has_changed, "a signer accepted a forged message");
                "forgery"
            }
            _ => "other",
        };
        self.coverage.insert(match &result {
            Err(error) if error.is::<LimitReached>() => "limit".into(),
            Err(error) if is_refused => error.to_string().replace(char::is_numeric, ""),
            _ => format!("{step} with {fault:?}"),
        });
        result
    }

    /// With `crashes_at_every_step`, each action meets every fault before it runs without one.
    pub fn run_random_actions(&mut self, action_count: usize, crashes_at_every_step: bool) {
        // A low rate lets transfers accumulate up to the limits.
        let delivery_rate = self.random.random_range(0.0..0.8);
        for _ in 0..action_count {
            let (partition, action) = self.draw_action(delivery_rate);
            if self.random.random_bool(0.05) {
                self.signers[partition as usize].volume.fork_signer();
            }
            let faults = match crashes_at_every_step {
                true => FAULTS.map(Some).into_iter().chain([None]).collect(),
                false => vec![FAULTS.get(self.random.random_range(0..10)).copied()],
            };
            for fault in faults {
                if let (Ok(()), &Action::Pay(index)) = (self.run_action(partition, &action, fault), &action)
                    && self.ledger.entries[index].state.is_some_and(|state| state != PaymentState::Pending)
                {
                    self.run_action(partition, &Action::Acknowledge(index), None).unwrap();
                }
            }
        }
    }

    fn draw_action(&mut self, delivery_rate: f64) -> (u64, Action) {
        let random = &mut self.random;
        // Most of the load is on partition 0, so that its slots and receipts are reused.
        let partition = random.random_range(0..3 * PARTITION_COUNT).saturating_sub(2 * PARTITION_COUNT);
        let peer = (partition + random.random_range(1..PARTITION_COUNT)) % PARTITION_COUNT;
        let wallet = random.random_range(PARTITION_COUNT..CAPACITY);
        let recent_count = *[2, 8, usize::MAX].choose(random).unwrap();
        let recent_messages = &self.messages[self.messages.len().saturating_sub(recent_count)..];
        if let Some(envelope) = recent_messages.choose(random).filter(|_| random.random_bool(delivery_rate)) {
            return match random.random_bool(0.2) {
                true => forge_message(envelope.clone(), random),
                false => (envelope.unverified.destination, Action::Deliver(envelope.clone())),
            };
        }
        let amount = match random.random_bool(0.2) {
            true => self.ledger.get_balance((partition, wallet)).min(200),
            false => random.random_range(0..60),
        };
        let action = match random.random_range(0..20) {
            0 => Action::Create { wallet },
            1 => Action::Delete { wallet },
            2 => Action::Resend { peer },
            3..7 if !self.ledger.entries.is_empty() => {
                let index = random.random_range(0..self.ledger.entries.len());
                return (self.ledger.entries[index].partition, Action::Pay(index));
            }
            7..10 => {
                let to = Payee::Wallet(random.random_range(0..=CAPACITY));
                self.add_payment(partition, wallet, amount, to)
            }
            _ => {
                let to = Payee::Remote { partition: peer, wallet: random.random_range(0..=CAPACITY) };
                self.add_payment(partition, wallet, amount, to)
            }
        };
        (partition, action)
    }

    /// Loses every message. One `resend` per channel must then end every transfer, without its caller.
    pub fn settle_all_transfers(&mut self) {
        self.messages.clear();
        for partition in 0..PARTITION_COUNT {
            for peer in (0..PARTITION_COUNT).filter(|&peer| peer != partition) {
                self.run_action(partition, &Action::Resend { peer }, None).unwrap();
            }
        }
        while let Some(envelope) = self.messages.pop() {
            self.run_action(envelope.unverified.destination, &Action::Deliver(envelope), None).unwrap();
        }
        assert_eq!(self.ledger.count_pending(), 0);
    }
}

fn assert_only_refusal_recorded(payment: &Payment, previous: &[Sector], current: &[Sector]) {
    for (index, (previous, current)) in (0..).zip(previous.iter().zip(current)) {
        if index == payment.wallet {
            let mut payer = Wallet::decode(previous.data().unwrap()).unwrap();
            payer.record_refusal(payment, "").unwrap();
            let expected = encode_sector(&payer).unwrap();
            assert!(current.data() == Some(&expected[..]), "a refused payment changed its payer");
        } else {
            assert!(current == previous, "a refused payment changed sector {index}");
        }
    }
}

/// Changes one field, or delivers the message to a signer that is not its destination.
fn forge_message(mut envelope: Envelope, random: &mut ChaCha8Rng) -> (u64, Action) {
    let message = &mut envelope.unverified;
    let Message { source, mut destination, .. } = *message;
    match random.random_range(0..8) {
        0 => message.transfer.amount += 1,
        1 => message.transfer.payee ^= 1,
        2 => message.sequence_number += 1,
        3 => message.slot_index += 1,
        4 => {
            let is_rejection = matches!(message.kind, MessageKind::Reply { is_credited: false });
            message.kind = MessageKind::Reply { is_credited: is_rejection };
        }
        5 => (message.source, message.destination, destination) = (destination, source, source),
        6 => destination = source,
        _ => destination = PARTITION_COUNT - source - destination,
    }
    (destination, Action::DeliverForged(envelope))
}
