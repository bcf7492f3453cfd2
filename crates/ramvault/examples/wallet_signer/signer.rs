//! The signer's operations. Wallet `n` is sector `n`, and each operation is safe to repeat.

use anyhow::{Context, bail, ensure};
use ramvault::{BatchWrite, Sector, SectorState, SectorUpdate, Volume};

use crate::channel::{Channel, get_wallet_index};
use crate::message::Envelope;
use crate::wallet::{
    AttemptFailed, LimitReached, Payee, Payment, PaymentState, SignedPayment, Summary, Wallet, encode_sector,
};

pub enum PaymentResult {
    Signed(SignedPayment),
    /// The payer is debited, and the payee's signer must get this request.
    Pending(Envelope),
    Refunded,
    /// No attempt of this payment was made, and none will be.
    Refused(String),
}

pub struct Signer {
    pub volume: Volume,
}

impl Signer {
    /// Creates a wallet with a new key. If it exists, returns it unchanged.
    pub async fn create_wallet(&self, index: u64, balance: u64) -> anyhow::Result<Summary> {
        self.check_wallet_index(index)?;
        let created = encode_sector(&Wallet::generate(balance)?)?;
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
    pub async fn sign_payment(&self, payment: &Payment) -> anyhow::Result<PaymentResult> {
        payment.validate_payee()?;
        let (payer_index, capacity) = (payment.wallet, self.volume.capacity());
        self.check_wallet_index(payer_index)?;
        let mut indexes = vec![payer_index];
        if let Payee::Wallet(index) | Payee::Remote { partition: index, .. } = payment.to
            && index != payer_index
            && index < capacity
        {
            indexes.push(index);
        }
        let input = payment.clone();
        let update = self.volume.update_many(&indexes, move |sectors| apply_payment(&input, sectors));
        // The result arrives with the commit, after which no signer can use this counter again. Signing here
        // also keeps that slow step off the volume's thread.
        let (payer, result) = update.await??.value;
        Ok(match payer.find_state(payment)? {
            Some(PaymentState::Paid { counter }) => PaymentResult::Signed(payer.sign(payment, counter)?),
            Some(PaymentState::Refunded) => PaymentResult::Refunded,
            _ => result.expect("a pending transfer has a slot"),
        })
    }

    /// Lets `delete` and later payments drop a settled transfer's receipt. Only its caller knows when that is safe,
    /// because the host can drop any answer.
    pub async fn release_receipt(&self, index: u64, idempotency_key: u64) -> anyhow::Result<()> {
        self.check_wallet_index(index)?;
        let remove_key = move |sectors: &mut [SectorUpdate]| {
            // A deletion needs every acknowledgment, so this is a repeat.
            if sectors[0].current().state() == SectorState::Discarded {
                return Ok(());
            }
            let mut payer = decode_wallet(index, sectors[0].current())
                .map_err(|error| AttemptFailed(error.to_string()))?;
            if payer.acknowledge_result(idempotency_key)? {
                sectors[0].write(&encode_sector(&payer)?);
            }
            anyhow::Ok(())
        };
        self.volume.update_many(&[index], remove_key).await??;
        Ok(())
    }

    /// Applies a message from another signer, and returns the reply to send, if any.
    pub async fn deliver_message(&self, envelope: Envelope) -> anyhow::Result<Option<Envelope>> {
        let (partition, wallet_index) = (envelope.unverified.source, get_wallet_index(&envelope.unverified));
        let destination = envelope.unverified.destination;
        let mut indexes = vec![partition];
        // An index that cannot be a wallet must get a recorded rejection. An error would never end the transfer.
        if wallet_index != partition && wallet_index < self.volume.capacity() {
            indexes.push(wallet_index);
        }
        let update = self.volume.update_many(&indexes, move |sectors| apply_message(&envelope, sectors));
        // As with a signature, the reply may leave only after the commit. A volume error is never a rejection.
        let result = update.await?;
        if result.as_ref().is_err_and(|error| error.is::<AttemptFailed>())
            && destination < self.volume.capacity()
        {
            // A volume with a channel to `destination` never becomes that partition.
            let is_misrouted = decode_channel(destination, &self.volume.read(destination).await?).is_ok();
            ensure!(!is_misrouted, "the message is for partition {destination}");
        }
        Ok(result?.value)
    }

    /// Returns the request of each pending transfer to `partition`.
    pub async fn repeat_requests(&self, partition: u64) -> anyhow::Result<Vec<Envelope>> {
        decode_channel(partition, &self.volume.read(partition).await?)?.repeat_requests()
    }

    /// Deletes an empty wallet, and returns once no member holds a shard of its key.
    pub async fn delete_wallet(&self, index: u64) -> anyhow::Result<()> {
        self.check_wallet_index(index)?;
        let sector = self.volume.read(index).await?;
        let version = match sector.data() {
            Some(data) => {
                let wallet = Wallet::decode(data)?;
                let Summary { balance, pending_amount, .. } = wallet.summarize()?;
                // Not refusals: a delayed attempt deletes the wallet once it is empty.
                ensure!(
                    pending_amount.is_none(),
                    AttemptFailed(format!("wallet {index} has a pending transfer"))
                );
                ensure!(
                    balance == 0,
                    AttemptFailed(format!("wallet {index} has balance {balance}, expected 0"))
                );
                wallet.check_results_fetched(u64::MAX)?;
                let discard = BatchWrite { sector: index, expected: Some(sector.version()), data: None };
                self.volume.write_batch(&[discard]).await?
            }
            // An earlier attempt got this far, and may have crashed before the erasure was complete.
            None if sector.state() == SectorState::Discarded => sector.version(),
            None => bail!(AttemptFailed(format!("wallet {index} does not exist"))),
        };
        // `sector` shares the library's copy of the key, which is wiped when its last holder drops it.
        drop(sector);
        Ok(self.volume.wait_erased(index, version).await?)
    }

    /// The error is no refusal: after a migration to a larger volume, a delayed attempt is in range.
    fn check_wallet_index(&self, index: u64) -> anyhow::Result<()> {
        let capacity = self.volume.capacity();
        ensure!(
            index < capacity,
            AttemptFailed(format!("wallet {index} is out of range: the capacity is {capacity} sectors"))
        );
        Ok(())
    }
}

/// Returns the payer, and the result if the payment is pending or refused. Both sectors commit or neither does.
fn apply_payment(
    payment: &Payment,
    sectors: &mut [SectorUpdate],
) -> anyhow::Result<(Wallet, Option<PaymentResult>)> {
    let (payer_sector, other_sectors) = sectors.split_first_mut().expect("an update has a sector");
    // Without a wallet, there is no receipt of an earlier attempt and no record of a refusal.
    let decode_payer = || {
        decode_wallet(payment.wallet, payer_sector.current())
            .map_err(|error| AttemptFailed(error.to_string()))
    };
    let mut payer = decode_payer()?;
    let result = match payer.find_state(payment)? {
        // A receipt settles an earlier unknown outcome: this update succeeds only if that write has committed.
        Some(PaymentState::Paid { .. } | PaymentState::Refunded) => return Ok((payer, None)),
        state => match start_payment(&mut payer, payment, other_sectors.first_mut()) {
            Ok(request) => request.map(PaymentResult::Pending),
            Err(error) if error.is::<LimitReached>() => return Err(error),
            Err(error) if state.is_some() => bail!(AttemptFailed(error.to_string())),
            Err(error) => {
                // This undoes the debit, if the error came after it.
                payer = decode_payer()?;
                payer.record_refusal(payment, &error.to_string())?;
                Some(PaymentResult::Refused(error.to_string()))
            }
        },
    };
    payer_sector.write(&encode_sector(&payer)?);
    Ok((payer, result))
}

/// `other_sector` is the payee or the channel, and is written only on success. Returns a transfer's request.
fn start_payment(
    payer: &mut Wallet,
    payment: &Payment,
    other_sector: Option<&mut SectorUpdate>,
) -> anyhow::Result<Option<Envelope>> {
    if let Payee::Remote { partition, wallet: payee_index } = payment.to {
        let sector =
            other_sector.with_context(|| format!("this volume has no channel to partition {partition}"))?;
        let mut channel = decode_channel(partition, sector.current())?;
        let request = channel.start_transfer(payer, payment, payee_index)?;
        sector.write(&encode_sector(&channel)?);
        return Ok(Some(request));
    }
    let mut credit = None;
    if let Payee::Wallet(payee_index) = payment.to {
        let sector = other_sector.with_context(|| format!("wallet {payee_index} does not exist"))?;
        let mut payee = decode_wallet(payee_index, sector.current())?;
        payee.credit(payment.amount)?;
        credit = Some((sector, payee));
    }
    payer.debit(payment)?;
    payer.assign_counter(payment.idempotency_key);
    if let Some((sector, payee)) = credit {
        sector.write(&encode_sector(&payee)?);
    }
    Ok(None)
}

fn apply_message(envelope: &Envelope, sectors: &mut [SectorUpdate]) -> anyhow::Result<Option<Envelope>> {
    let source = envelope.unverified.source;
    // `link` writes the lower partition's end first, so only its messages can arrive before their channel exists.
    if source < envelope.unverified.destination && sectors[0].current().state() == SectorState::Unwritten {
        bail!(AttemptFailed(format!(
            "this volume has no channel to partition {source} until `link` completes"
        )));
    }
    let mut channel = decode_channel(source, sectors[0].current())?;
    let mut wallet = sectors.get(1).and_then(|sector| Wallet::decode(sector.current().data()?).ok());
    let reply = channel.handle_message(wallet.as_mut(), envelope)?;
    sectors[0].write(&encode_sector(&channel)?);
    if let Some(wallet) = &wallet {
        sectors[1].write(&encode_sector(wallet)?);
    }
    Ok(reply)
}

fn decode_channel(partition: u64, sector: &Sector) -> anyhow::Result<Channel> {
    Channel::decode(sector.data().unwrap_or_default())
        .with_context(|| format!("this volume has no channel to partition {partition}"))
}

fn decode_wallet(index: u64, sector: &Sector) -> anyhow::Result<Wallet> {
    Wallet::decode(sector.data().with_context(|| format!("wallet {index} does not exist or was deleted"))?)
}
