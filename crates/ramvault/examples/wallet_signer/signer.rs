//! The signer's operations. Wallet `n` is sector `n`, and each operation is safe to repeat.

use anyhow::{Context, bail, ensure};
use ramvault::{BatchWrite, Sector, SectorState, SectorUpdate, Volume};

use crate::wallet::{Payee, Payment, SignedPayment, Summary, Wallet};

pub struct Signer {
    pub volume: Volume,
}

impl Signer {
    /// Creates a wallet with a new key. If it exists, returns it unchanged.
    pub async fn create_wallet(&self, index: u64, balance: u64) -> anyhow::Result<Summary> {
        let created = Wallet::generate(balance)?.encode()?;
        // A discarded sector differs from an unwritten one, so a deleted wallet's counter never restarts.
        let write_if_unwritten =
            move |sector: &Sector| (sector.state() == SectorState::Unwritten).then_some(created);
        self.volume.update(index, write_if_unwritten).await?;
        self.show_wallet(index).await
    }

    pub async fn show_wallet(&self, index: u64) -> anyhow::Result<Summary> {
        decode_wallet(index, &self.volume.read(index).await?)?.summarize()
    }

    /// Debits a wallet and signs the payment with its next counter. A repeat gets the same signature.
    pub async fn sign_payment(&self, payment: &Payment) -> anyhow::Result<SignedPayment> {
        let indexes = match payment.to {
            Payee::Address(_) => vec![payment.wallet],
            Payee::Wallet(payee_index) => {
                ensure!(payee_index != payment.wallet, "wallet {payee_index} cannot pay itself");
                vec![payment.wallet, payee_index]
            }
        };
        let request = payment.clone();
        let update = self.volume.update_many(&indexes, move |sectors| apply_payment(&request, sectors));
        // The result arrives with the commit, after which no signer can use this counter again. Signing here
        // also keeps that slow step off the volume's thread.
        let (payer, counter) = update.await??.value;
        payer.sign(payment, counter)
    }

    /// Deletes an empty wallet, and returns once no member holds a shard of its key.
    pub async fn delete_wallet(&self, index: u64) -> anyhow::Result<()> {
        let sector = self.volume.read(index).await?;
        let version = match sector.data() {
            Some(data) => {
                let balance = Wallet::decode(data)?.summarize()?.balance;
                ensure!(balance == 0, "wallet {index} has balance {balance}, expected 0");
                let discard = BatchWrite { sector: index, expected: Some(sector.version()), data: None };
                self.volume.write_batch(&[discard]).await?
            }
            // An earlier attempt got this far, and may have crashed before the erasure was complete.
            None if sector.state() == SectorState::Discarded => sector.version(),
            None => bail!("wallet {index} does not exist"),
        };
        // `sector` shares the library's copy of the key, which is wiped when its last holder drops it.
        drop(sector);
        Ok(self.volume.wait_erased(index, version).await?)
    }
}

/// Returns the payer and the payment's counter. The debit and the credit commit together or not at all.
fn apply_payment(payment: &Payment, sectors: &mut [SectorUpdate]) -> anyhow::Result<(Box<Wallet>, u64)> {
    // Boxed, so that the key is not copied with the result.
    let mut payer = Box::new(decode_wallet(payment.wallet, sectors[0].current())?);
    // A receipt settles an earlier unknown outcome: this update succeeds only if that write has committed.
    if let Some(counter) = payer.find_counter(payment)? {
        return Ok((payer, counter));
    }
    let counter = payer.debit(payment)?;
    sectors[0].write(&payer.encode()?);
    if let Payee::Wallet(payee_index) = payment.to {
        let mut payee = decode_wallet(payee_index, sectors[1].current())?;
        payee.credit(payment.amount)?;
        sectors[1].write(&payee.encode()?);
    }
    Ok((payer, counter))
}

fn decode_wallet(index: u64, sector: &Sector) -> anyhow::Result<Wallet> {
    Wallet::decode(sector.data().with_context(|| format!("wallet {index} does not exist or was deleted"))?)
}
