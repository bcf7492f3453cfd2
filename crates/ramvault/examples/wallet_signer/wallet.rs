//! The contents of one sector: a key, a balance, a spend counter and the receipts of recent payments.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use aws_lc_rs::digest;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// With addresses of `MAX_ADDRESS_BYTES`, this many receipts still fit in a sector.
pub const MAX_RECEIPTS: usize = 32;
const MAX_ADDRESS_BYTES: usize = 64;
/// This many fit beside the longest receipts.
pub const MAX_REFUSALS: usize = 16;
/// Tells a wallet from a sector that another program wrote.
const FORMAT_TAG: [u8; 8] = *b"wallet/1";
/// The counter in the receipt of a pending or refunded transfer. Payments count from 1.
const NO_COUNTER: u64 = 0;

/// The request changed nothing, and can succeed once earlier transfers have ended.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct LimitReached(pub String);

/// This attempt changed nothing, but another attempt of the same request may have, or may later.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AttemptFailed(pub String);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payment {
    pub wallet: u64,
    /// Chosen by the caller, greater for each new payment from a wallet, and the same for each retry.
    pub idempotency_key: u64,
    pub amount: u64,
    pub to: Payee,
}

impl Payment {
    /// Makes the checks that depend on no sector, and so have the same result for every attempt.
    pub fn validate_payee(&self) -> anyhow::Result<()> {
        match &self.to {
            Payee::Address(address) if address.len() > MAX_ADDRESS_BYTES => {
                bail!("address has {} bytes, the limit is {MAX_ADDRESS_BYTES}", address.len())
            }
            Payee::Wallet(index) if *index == self.wallet => bail!("wallet {index} cannot pay itself"),
            _ => Ok(()),
        }
    }

    /// The digest leaves the idempotency key free for a corrected payment. A collision only refuses that one too.
    fn compute_id(&self) -> anyhow::Result<(u64, [u8; 8])> {
        let digest = digest::digest(&digest::SHA256, &postcard::to_vec(self)?);
        Ok((self.idempotency_key, digest.as_ref()[..8].try_into()?))
    }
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

#[derive(Default, Serialize, Deserialize)]
pub struct Wallet {
    #[serde(skip_deserializing)]
    format_tag: [u8; 8],
    /// Boxed and filled in place, because each move of an inline array leaves a copy that nothing wipes.
    #[serde(skip_deserializing)]
    seed: Box<Zeroizing<[u8; 32]>>,
    balance: u64,
    counter: u64,
    /// Each payment and the counter that it used, for the highest idempotency keys.
    receipts: BTreeMap<u64, (Payment, u64)>,
    /// The receipts of pending transfers. This field and the next ones decode as empty from the zero padding
    /// of an earlier release's sector.
    pending_keys: BTreeSet<u64>,
    /// The receipts of settled transfers whose result the caller has not acknowledged.
    pub unfetched_keys: BTreeSet<u64>,
    /// The ids of the refused payments that the receipts do not yet rule out.
    refusals: BTreeSet<(u64, [u8; 8])>,
}

impl Wallet {
    pub fn generate(balance: u64) -> anyhow::Result<Self> {
        let mut wallet = Self { format_tag: FORMAT_TAG, balance, ..Self::default() };
        aws_lc_rs::rand::fill(&mut **wallet.seed)?;
        Ok(wallet)
    }

    pub fn decode(data: &[u8]) -> anyhow::Result<Self> {
        let (seed, fields) = (data.strip_prefix(&FORMAT_TAG).and_then(<[u8]>::split_first_chunk::<32>))
            .context("the sector does not hold a wallet")?;
        let mut wallet = Self { format_tag: FORMAT_TAG, ..postcard::from_bytes(fields)? };
        wallet.seed.copy_from_slice(seed);
        Ok(wallet)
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
        ensure!(
            !self.is_key_expired(key),
            AttemptFailed(format!("idempotency key {key} is older than the last {MAX_RECEIPTS} payments"))
        );
        Ok(None)
    }

    pub fn is_pending(&self, key: u64) -> bool {
        self.pending_keys.contains(&key)
    }

    /// A key below all receipts may be one whose receipt was dropped. Paying it could pay twice.
    fn is_key_expired(&self, key: u64) -> bool {
        self.receipts.len() == MAX_RECEIPTS && self.receipts.range(..=key).next().is_none()
    }

    /// Makes `debit` refuse `payment` from now on. An unanswered attempt of it may still wait at a standby.
    pub fn record_refusal(&mut self, payment: &Payment, reason: &str) -> anyhow::Result<()> {
        let is_needed = |(key, _): &(u64, _)| !self.is_key_expired(*key) && !self.receipts.contains_key(key);
        self.refusals =
            self.refusals.iter().copied().filter(is_needed).chain([payment.compute_id()?]).collect();
        ensure!(
            self.refusals.len() <= MAX_REFUSALS,
            AttemptFailed(format!("{reason}, and the wallet records at most {MAX_REFUSALS} refusals"))
        );
        Ok(())
    }

    /// Fails if a transfer with a key up to `max_key` is settled, and its caller has not acknowledged the result.
    pub fn check_results_fetched(&self, max_key: u64) -> anyhow::Result<()> {
        let Some(key) = self.unfetched_keys.range(..=max_key).next() else { return Ok(()) };
        let payment = serde_json::to_string(&self.receipts[key].0)?;
        bail!(LimitReached(format!(
            "first repeat this settled transfer, and send `acknowledge` once you have its result: {payment}"
        )))
    }

    /// Returns whether the wallet has changed.
    pub fn acknowledge_result(&mut self, key: u64) -> anyhow::Result<bool> {
        let is_known = self.receipts.contains_key(&key) || self.is_key_expired(key);
        // Not a refusal: a delayed attempt applies once the transfer has settled.
        ensure!(
            is_known && !self.pending_keys.contains(&key),
            AttemptFailed(format!("the payment with idempotency key {key} has no result to acknowledge"))
        );
        Ok(self.unfetched_keys.remove(&key))
    }

    /// Records `payment` as pending, until `assign_counter` or `refund`.
    pub fn debit(&mut self, payment: &Payment) -> anyhow::Result<()> {
        ensure!(payment.amount <= self.balance, "amount {} exceeds balance {}", payment.amount, self.balance);
        // After the other checks, so that a repeat gets the first reason while that holds.
        ensure!(
            !self.refusals.contains(&payment.compute_id()?),
            "this payment was refused before, so another attempt needs a new idempotency key"
        );
        if self.receipts.len() == MAX_RECEIPTS
            && let Some(&key) = self.receipts.keys().next()
        {
            if self.pending_keys.contains(&key) {
                bail!(LimitReached(format!("the oldest of {MAX_RECEIPTS} receipts, key {key}, is pending")));
            }
            self.check_results_fetched(key)?;
            self.receipts.remove(&key);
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
        Ok(Ed25519KeyPair::from_seed_unchecked(&**self.seed)?)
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
