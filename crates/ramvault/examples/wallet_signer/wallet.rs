//! The contents of one sector: a key, a balance, a spend counter and the receipts of recent payments.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// With addresses of `MAX_ADDRESS_BYTES`, this many receipts still fit in a sector.
const MAX_RECEIPTS: usize = 32;
const MAX_ADDRESS_BYTES: usize = 64;
/// Tells a wallet from a sector that another program wrote.
const FORMAT_TAG: [u8; 8] = *b"wallet/1";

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
}

#[derive(Serialize, Deserialize)]
pub struct Wallet {
    format_tag: [u8; 8],
    seed: Zeroizing<[u8; 32]>,
    balance: u64,
    counter: u64,
    /// Each payment and the counter that it used, for the highest idempotency keys.
    receipts: BTreeMap<u64, (Payment, u64)>,
}

impl Wallet {
    pub fn generate(balance: u64) -> anyhow::Result<Self> {
        let mut seed = Zeroizing::new([0; 32]);
        aws_lc_rs::rand::fill(&mut *seed)?;
        Ok(Self { format_tag: FORMAT_TAG, seed, balance, counter: 0, receipts: BTreeMap::new() })
    }

    pub fn decode(data: &[u8]) -> anyhow::Result<Self> {
        ensure!(data.starts_with(&FORMAT_TAG), "the sector does not hold a wallet");
        Ok(postcard::from_bytes(data)?)
    }

    pub fn encode(&self) -> anyhow::Result<Zeroizing<Vec<u8>>> {
        let mut data = Zeroizing::new(vec![0; ramvault::SECTOR_BYTES]);
        postcard::to_slice(self, &mut data)?;
        Ok(data)
    }

    /// Returns the counter that `payment` used, or `None` if it is certain that it was never made.
    pub fn find_counter(&self, payment: &Payment) -> anyhow::Result<Option<u64>> {
        let key = payment.idempotency_key;
        if let Some((recorded, counter)) = self.receipts.get(&key) {
            ensure!(recorded == payment, "idempotency key {key} belongs to another payment");
            return Ok(Some(*counter));
        }
        // A key below all receipts may be one whose receipt was dropped. Paying it could pay twice.
        let may_be_dropped =
            self.receipts.len() == MAX_RECEIPTS && self.receipts.range(..key).next().is_none();
        ensure!(!may_be_dropped, "idempotency key {key} is older than the last {MAX_RECEIPTS} payments");
        Ok(None)
    }

    /// Records `payment` and returns its counter.
    pub fn debit(&mut self, payment: &Payment) -> anyhow::Result<u64> {
        if let Payee::Address(address) = &payment.to {
            let length = address.len();
            ensure!(
                length <= MAX_ADDRESS_BYTES,
                "address has {length} bytes, the limit is {MAX_ADDRESS_BYTES}"
            );
        }
        ensure!(payment.amount <= self.balance, "amount {} exceeds balance {}", payment.amount, self.balance);
        self.balance -= payment.amount;
        self.counter += 1;
        self.receipts.insert(payment.idempotency_key, (payment.clone(), self.counter));
        if self.receipts.len() > MAX_RECEIPTS {
            self.receipts.pop_first();
        }
        Ok(self.counter)
    }

    pub fn credit(&mut self, amount: u64) -> anyhow::Result<()> {
        self.balance = self.balance.checked_add(amount).context("the payee's balance would overflow")?;
        Ok(())
    }

    /// Ed25519 is deterministic, so signing a receipt again releases nothing new.
    pub fn sign(&self, payment: &Payment, counter: u64) -> anyhow::Result<SignedPayment> {
        let message = format!("counter {counter}: {}", serde_json::to_string(payment)?);
        let signature = hex::encode(self.derive_key_pair()?.sign(message.as_bytes()));
        Ok(SignedPayment { counter, message, signature })
    }

    pub fn summarize(&self) -> anyhow::Result<Summary> {
        let public_key = hex::encode(self.derive_key_pair()?.public_key());
        Ok(Summary { public_key, balance: self.balance, counter: self.counter })
    }

    fn derive_key_pair(&self) -> anyhow::Result<Ed25519KeyPair> {
        Ok(Ed25519KeyPair::from_seed_unchecked(&*self.seed)?)
    }
}
