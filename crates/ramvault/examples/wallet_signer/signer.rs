//! The signer's operations. Wallet `n` is sector `n`, and each operation is safe to repeat.

use anyhow::{Context, bail, ensure};
use ramvault::{BatchWrite, SectorState, Version, Volume};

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
            move |sector: &ramvault::Sector| (sector.state() == SectorState::Unwritten).then_some(created);
        self.volume.update(index, write_if_unwritten).await?;
        self.show_wallet(index).await
    }

    pub async fn show_wallet(&self, index: u64) -> anyhow::Result<Summary> {
        self.load_wallet(index).await?.0.summarize()
    }

    /// Debits a wallet and signs the payment with its next counter. A repeat gets the same signature.
    pub async fn sign_payment(&self, payment: &Payment) -> anyhow::Result<SignedPayment> {
        let (mut payer, payer_version) = self.load_wallet(payment.wallet).await?;
        // A read returns only committed data, so a receipt settles an earlier unknown outcome. If there is
        // none, that attempt may still commit, but it and this one cannot both replace `payer_version`.
        if let Some(counter) = payer.find_counter(payment)? {
            return payer.sign(payment, counter);
        }
        let counter = payer.debit(payment)?;
        let payer_data = payer.encode()?;
        match payment.to {
            Payee::Address(_) => self.volume.write_if(payment.wallet, payer_version, &payer_data).await?,
            Payee::Wallet(payee_index) => {
                ensure!(payee_index != payment.wallet, "wallet {payee_index} cannot pay itself");
                let (mut payee, payee_version) = self.load_wallet(payee_index).await?;
                payee.credit(payment.amount)?;
                let payee_data = payee.encode()?;
                // The debit and the credit commit together or not at all, whichever arrays hold them.
                let writes = [
                    BatchWrite {
                        sector: payment.wallet,
                        expected: Some(payer_version),
                        data: Some(&payer_data),
                    },
                    BatchWrite {
                        sector: payee_index,
                        expected: Some(payee_version),
                        data: Some(&payee_data),
                    },
                ];
                self.volume.write_batch(&writes).await?
            }
        };
        // The write has committed, so no signer can use this counter again. Only now is it safe to sign.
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

    async fn load_wallet(&self, index: u64) -> anyhow::Result<(Wallet, Version)> {
        let sector = self.volume.read(index).await?;
        let data = sector.data().with_context(|| format!("wallet {index} does not exist or was deleted"))?;
        Ok((Wallet::decode(data)?, sector.version()))
    }
}
