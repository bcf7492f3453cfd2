//! The oracle: it follows each payment's committed state, and bounds every balance by those states.

use std::collections::BTreeMap;

use crate::Volume;
use crate::wallet::{Payee, Payment, PaymentState, Wallet};

/// A partition and a wallet in it.
pub type WalletId = (u64, u64);

pub struct Entry {
    pub partition: u64,
    pub payment: Payment,
    pub state: Option<PaymentState>,
}

#[derive(Default)]
struct Account {
    balance: i128,
    /// The opening balance, less all debits, plus the credits of paid payments and the refunds.
    min_balance: i128,
    /// The amount of the pending transfers to this wallet, each of which may be credited.
    incoming_amount: i128,
    counter: u64,
}

#[derive(Default)]
pub struct Ledger {
    pub entries: Vec<Entry>,
    accounts: BTreeMap<WalletId, Account>,
}

impl Ledger {
    pub fn open_account(&mut self, wallet: WalletId, balance: u64) {
        self.accounts.entry(wallet).or_default().min_balance += i128::from(balance);
    }

    pub fn get_balance(&self, wallet: WalletId) -> u64 {
        self.accounts.get(&wallet).map_or(0, |account| account.balance as u64)
    }

    pub fn count_pending(&self) -> usize {
        self.entries.iter().filter(|entry| entry.state == Some(PaymentState::Pending)).count()
    }

    /// Reads what `partition` has committed. With no transfer pending, the bounds are exact.
    pub fn check_partition(&mut self, partition: u64, volume: &Volume) {
        let sectors = volume.get_sectors();
        let wallets: Vec<_> = sectors.iter().map(|sector| Wallet::decode(sector.data()?).ok()).collect();
        for (index, wallet) in (0..).zip(&wallets) {
            let balance = wallet.as_ref().map_or(0, |wallet| wallet.summarize().unwrap().balance);
            self.accounts.entry((partition, index)).or_default().balance = balance.into();
        }
        for entry in self.entries.iter_mut().filter(|entry| entry.partition == partition) {
            let payer = wallets[entry.payment.wallet as usize].as_ref();
            let Some(Ok(state)) = payer.map(|payer| payer.find_state(&entry.payment)) else {
                assert_ne!(entry.state, Some(PaymentState::Pending), "a pending receipt was dropped");
                continue;
            };
            if state != entry.state {
                apply_transition(&mut self.accounts, entry, state);
            }
        }
        for (wallet, Account { balance, min_balance, incoming_amount, .. }) in &self.accounts {
            let expected = *min_balance..=min_balance + incoming_amount;
            assert!(
                expected.contains(balance),
                "wallet {wallet:?} has balance {balance}, expected {expected:?}"
            );
        }
    }
}

fn apply_transition(
    accounts: &mut BTreeMap<WalletId, Account>,
    entry: &mut Entry,
    state: Option<PaymentState>,
) {
    let payer = (entry.partition, entry.payment.wallet);
    let payee = match entry.payment.to {
        Payee::Wallet(wallet) => (entry.partition, wallet),
        Payee::Remote { partition, wallet } => (partition, wallet),
        Payee::Address(_) => unreachable!("the workload pays only wallets"),
    };
    let amount = i128::from(entry.payment.amount);
    match entry.state {
        None => accounts.entry(payer).or_default().min_balance -= amount,
        Some(PaymentState::Pending) => accounts.entry(payee).or_default().incoming_amount -= amount,
        Some(previous) => panic!("a payment changed from {previous:?} to {state:?}"),
    }
    match state.expect("a receipt that exists, or is too old") {
        PaymentState::Pending => accounts.entry(payee).or_default().incoming_amount += amount,
        PaymentState::Refunded => accounts.entry(payer).or_default().min_balance += amount,
        PaymentState::Paid { counter } => {
            accounts.entry(payee).or_default().min_balance += amount;
            let account = accounts.entry(payer).or_default();
            account.counter += 1;
            assert_eq!(counter, account.counter, "wallet {payer:?} skipped or repeated a counter");
        }
    }
    entry.state = state;
}
