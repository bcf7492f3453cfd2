//! The contents of one sector: a key, a balance, a spend counter and the receipts of recent payments.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{bail, ensure};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// With addresses of `MAX_ADDRESS_BYTES`, this many receipts still fit in a sector.
pub const MAX_RECEIPTS: usize = 32;
const MAX_ADDRESS_BYTES: usize = 64;
/// Tells a wallet from a sector that another program wrote.
const FORMAT_TAG: [u8; 8] = *b"wallet/1";
/// The counter in the receipt of a pending or refunded transfer. Payments count from 1.
const NO_COUNTER: u64 = 0;

/// Too many transfers are pending. The request changed nothing, and can succeed once some are settled.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct LimitReached(pub String);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    pub wallet: u64,
    /// Chosen by the caller, greater for each new payment from a wallet, and the same for each retry.
    pub idempotency_key: u64,
    pub amount: u64,
    pub to: Payee,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Payee {
    Address(String),
    Wallet(u64),
    /// A wallet of another signer.
    Remote {
        partition: u64,
        wallet: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PaymentState {
    Pending,
    Paid { counter: u64 },
    Refunded,
}

#[derive(Serialize)]
pub struct SignedPayment {
    counter: u64,
    message: String,
    signature: String,
}

#[derive(Serialize)]
pub struct Summary {
    public_key: String,
    pub balance: u64,
    counter: u64,
    /// Debited, and not yet known to be credited.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pending_amount: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Wallet {
    format_tag: [u8; 8],
    seed: Zeroizing<[u8; 32]>,
    balance: u64,
    counter: u64,
    /// Each payment and the counter that it used, for the highest idempotency keys.
    receipts: BTreeMap<u64, (Payment, u64)>,
    /// The receipts of pending transfers. As the last field, it decodes as empty from a sector's zero padding.
    pending_keys: BTreeSet<u64>,
}

impl Wallet {
    pub fn generate(balance: u64) -> anyhow::Result<Self> {
        let (receipts, pending_keys) = Default::default();
        Ok(Self {
            format_tag: FORMAT_TAG,
            seed: generate_key()?,
            balance,
            counter: 0,
            receipts,
            pending_keys,
        })
    }

    pub fn decode(data: &[u8]) -> anyhow::Result<Self> {
        ensure!(data.starts_with(&FORMAT_TAG), "the sector does not hold a wallet");
        Ok(postcard::from_bytes(data)?)
    }

    /// Returns `None` if it is certain that `payment` was never made.
    pub fn find_state(&self, payment: &Payment) -> anyhow::Result<Option<PaymentState>> {
        let key = payment.idempotency_key;
        if let Some((recorded, counter)) = self.receipts.get(&key) {
            ensure!(recorded == payment, "idempotency key {key} belongs to another payment");
            return Ok(Some(match *counter {
                NO_COUNTER if self.pending_keys.contains(&key) => PaymentState::Pending,
                NO_COUNTER => PaymentState::Refunded,
                counter => PaymentState::Paid { counter },
            }));
        }
        // A key below all receipts may be one whose receipt was dropped. Paying it could pay twice.
        let may_be_dropped =
            self.receipts.len() == MAX_RECEIPTS && self.receipts.range(..key).next().is_none();
        ensure!(!may_be_dropped, "idempotency key {key} is older than the last {MAX_RECEIPTS} payments");
        Ok(None)
    }

    /// Records `payment` as pending, until `assign_counter` or `refund`.
    pub fn debit(&mut self, payment: &Payment) -> anyhow::Result<()> {
        if let Payee::Address(address) = &payment.to {
            let length = address.len();
            ensure!(
                length <= MAX_ADDRESS_BYTES,
                "address has {length} bytes, the limit is {MAX_ADDRESS_BYTES}"
            );
        }
        ensure!(payment.amount <= self.balance, "amount {} exceeds balance {}", payment.amount, self.balance);
        if self.receipts.len() == MAX_RECEIPTS
            && let Some(oldest) = self.receipts.first_entry()
        {
            let key = oldest.key();
            if self.pending_keys.contains(key) {
                bail!(LimitReached(format!("the oldest of {MAX_RECEIPTS} receipts, key {key}, is pending")));
            }
            oldest.remove();
        }
        self.balance -= payment.amount;
        self.receipts.insert(payment.idempotency_key, (payment.clone(), NO_COUNTER));
        self.pending_keys.insert(payment.idempotency_key);
        Ok(())
    }

    /// Completes the pending payment `key`, and returns its counter.
    pub fn assign_counter(&mut self, key: u64) -> u64 {
        self.pending_keys.remove(&key);
        self.counter += 1;
        self.receipts.get_mut(&key).expect("`debit` keeps a pending receipt").1 = self.counter;
        self.counter
    }

    /// Cancels the pending payment `key`.
    pub fn refund(&mut self, key: u64) {
        self.pending_keys.remove(&key);
        self.balance += self.receipts[&key].0.amount;
    }

    pub fn credit(&mut self, amount: u64) -> anyhow::Result<()> {
        // A refund cannot be refused, so the balance must leave room for all of them.
        let max_amount = u64::MAX - self.balance - self.sum_pending_amounts().unwrap_or(0);
        ensure!(amount <= max_amount, "the payee's balance would overflow");
        self.balance += amount;
        Ok(())
    }

    /// Returns `None` if no transfer is pending.
    fn sum_pending_amounts(&self) -> Option<u64> {
        self.pending_keys.iter().map(|key| self.receipts[key].0.amount).reduce(|sum, amount| sum + amount)
    }

    /// Ed25519 is deterministic, so signing a receipt again releases nothing new.
    pub fn sign(&self, payment: &Payment, counter: u64) -> anyhow::Result<SignedPayment> {
        let message = format!("counter {counter}: {}", serde_json::to_string(payment)?);
        let signature = hex::encode(self.derive_key_pair()?.sign(message.as_bytes()));
        Ok(SignedPayment { counter, message, signature })
    }

    pub fn summarize(&self) -> anyhow::Result<Summary> {
        let public_key = hex::encode(self.derive_key_pair()?.public_key());
        Ok(Summary {
            public_key,
            balance: self.balance,
            counter: self.counter,
            pending_amount: self.sum_pending_amounts(),
        })
    }

    fn derive_key_pair(&self) -> anyhow::Result<Ed25519KeyPair> {
        Ok(Ed25519KeyPair::from_seed_unchecked(&*self.seed)?)
    }
}

pub fn generate_key() -> anyhow::Result<Zeroizing<[u8; 32]>> {
    let mut key = Zeroizing::new([0; 32]);
    aws_lc_rs::rand::fill(&mut *key)?;
    Ok(key)
}

pub fn encode_sector(contents: &impl Serialize) -> anyhow::Result<Zeroizing<Vec<u8>>> {
    let mut data = Zeroizing::new(vec![0; ramvault::SECTOR_BYTES]);
    postcard::to_slice(contents, &mut data)?;
    Ok(data)
}
