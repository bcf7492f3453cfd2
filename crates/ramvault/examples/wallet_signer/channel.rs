//! Transfers between two partitions. Each volume holds its end of their channel in one sector.
//!
//! A transfer has three steps. Each must commit together with its wallet before its result leaves the signer.
//! A slot carries one transfer at a time, and is reused only after step 3. So the payee's end needs to
//! remember only the last decision of each slot, and any lower sequence number is a replay.

use anyhow::{Context, bail, ensure};
use ramvault::VolumeId;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::message::{Envelope, Message, MessageKind, Transfer};
use crate::wallet::{LimitReached, Payment, Wallet};

/// The limit on pending transfers in each direction. The slots take at most 3.3 KB of the sector.
pub const SLOT_COUNT: usize = 32;
const FORMAT_TAG: [u8; 8] = *b"channel1";

#[derive(Default, Serialize, Deserialize)]
struct OutgoingSlot {
    sequence_number: u64,
    pending: Option<Transfer>,
}

#[derive(Default, Serialize, Deserialize)]
struct IncomingSlot {
    sequence_number: u64,
    is_credited: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Channel {
    format_tag: [u8; 8],
    /// Exactly two volumes hold it. If a third did, one could credit a transfer that another rejects.
    pub key: Zeroizing<[u8; 32]>,
    pub partition: u64,
    peer_partition: u64,
    /// The only volume that may receive `key`, by the id that it had when it was first linked.
    pub peer_volume_id: VolumeId,
    outgoing: [OutgoingSlot; SLOT_COUNT],
    incoming: [IncomingSlot; SLOT_COUNT],
    /// The transfer of each incoming slot's decision. The zeros after an older channel are `None`.
    decided_transfers: [Option<Transfer>; SLOT_COUNT],
    /// Whether each outgoing slot's transfer was started after release 0.4.0, and so needs a reply that has matched it.
    needs_matched_reply: [bool; SLOT_COUNT],
}

impl Channel {
    pub fn new(
        key: Zeroizing<[u8; 32]>,
        partition: u64,
        peer_partition: u64,
        peer_volume_id: VolumeId,
    ) -> Self {
        let (outgoing, incoming, decided_transfers, needs_matched_reply) = Default::default();
        Self {
            format_tag: FORMAT_TAG,
            key,
            partition,
            peer_partition,
            peer_volume_id,
            outgoing,
            incoming,
            decided_transfers,
            needs_matched_reply,
        }
    }

    pub fn decode(data: &[u8]) -> anyhow::Result<Self> {
        ensure!(data.starts_with(&FORMAT_TAG), "the sector does not hold a channel");
        Ok(postcard::from_bytes(data)?)
    }

    /// Step 1, at the payer: debits it, once. Returns the request to send. `payment` must be new or pending.
    pub fn start_transfer(
        &mut self,
        payer: &mut Wallet,
        payment: &Payment,
        payee: u64,
    ) -> anyhow::Result<Envelope> {
        let Payment { wallet, idempotency_key, amount, .. } = *payment;
        let transfer = Transfer { payer: wallet, idempotency_key, payee, amount };
        if payer.find_state(payment)?.is_none() {
            payer.debit(payment)?;
            let index = self.outgoing.iter().position(|slot| slot.pending.is_none()).ok_or_else(|| {
                LimitReached(format!(
                    "{SLOT_COUNT} transfers to partition {} are pending",
                    self.peer_partition
                ))
            })?;
            let slot = &mut self.outgoing[index];
            *slot = OutgoingSlot { sequence_number: slot.sequence_number + 1, pending: Some(transfer) };
            self.needs_matched_reply[index] = true;
        }
        let request = self.list_pending().find(|request| request.transfer == transfer);
        let request =
            request.context("the channel lacks this pending transfer, as after a restore from a backup")?;
        Envelope::authenticate(request, &self.key)
    }

    /// Steps 2 and 3. `wallet` is the one that [`get_wallet_index`] names, if it exists. Returns the reply to send.
    pub fn handle_message(
        &mut self,
        wallet: Option<&mut Wallet>,
        envelope: &Envelope,
    ) -> anyhow::Result<Option<Envelope>> {
        let message = envelope.verify(&self.key)?;
        // Both directions share the key, so the tag alone does not tell which end sent it.
        let Message { destination, .. } = message;
        ensure!(destination == self.partition, "the message is for partition {destination}");
        match message.kind {
            MessageKind::Request => self.decide_transfer(wallet, message).map(Some),
            MessageKind::UnmatchedReply { .. }
                if self.needs_matched_reply[usize::from(message.slot_index)] =>
            {
                bail!(
                    "the reply may be for an earlier transfer, as after a restore of this volume from a backup"
                )
            }
            MessageKind::Reply { is_credited } | MessageKind::UnmatchedReply { is_credited } => {
                let payer = wallet.context("the payer does not exist")?;
                self.settle_transfer(payer, message, is_credited).map(|()| None)
            }
        }
    }

    /// Step 2, at the payee: credits it or rejects the transfer, once. A repeat gets the recorded decision.
    fn decide_transfer(&mut self, payee: Option<&mut Wallet>, request: Message) -> anyhow::Result<Envelope> {
        let slot = &mut self.incoming[usize::from(request.slot_index)];
        let decided_transfer = &mut self.decided_transfers[usize::from(request.slot_index)];
        let sequence_number = request.sequence_number;
        if sequence_number == slot.sequence_number + 1 {
            let is_credited = payee.is_some_and(|payee| payee.credit(request.transfer.amount).is_ok());
            *slot = IncomingSlot { sequence_number, is_credited };
            *decided_transfer = Some(request.transfer);
        }
        ensure!(
            sequence_number <= slot.sequence_number,
            "this volume lacks earlier transfers of the channel, as after its restore from a backup"
        );
        ensure!(sequence_number == slot.sequence_number, "the request's transfer is already settled");
        ensure!(
            decided_transfer.is_none_or(|transfer| transfer == request.transfer),
            "another transfer had this sequence number, as after a restore of the payer's volume from a backup"
        );
        let kind = match decided_transfer {
            Some(_) => MessageKind::Reply { is_credited: slot.is_credited },
            None => MessageKind::UnmatchedReply { is_credited: slot.is_credited },
        };
        let reply = Message { source: self.partition, destination: self.peer_partition, kind, ..request };
        Envelope::authenticate(reply, &self.key)
    }

    /// Step 3, at the payer: completes or refunds the payment, once. Nothing but a reply ends a transfer.
    fn settle_transfer(
        &mut self,
        payer: &mut Wallet,
        reply: Message,
        is_credited: bool,
    ) -> anyhow::Result<()> {
        let slot = &mut self.outgoing[usize::from(reply.slot_index)];
        // A wallet pays a key once, so the transfer identifies the reply. Its sequence number would not: a fenced
        // signer can have given the same number to a transfer that never commits.
        let transfer = slot.pending.filter(|transfer| *transfer == reply.transfer);
        let transfer = transfer.context("the reply's transfer is already settled")?;
        ensure!(
            payer.is_pending(transfer.idempotency_key),
            "the payer lacks this pending transfer, as after a restore from a backup"
        );
        slot.pending = None;
        if is_credited {
            payer.assign_counter(transfer.idempotency_key);
        } else {
            payer.refund(transfer.idempotency_key);
        }
        payer.unfetched_keys.insert(transfer.idempotency_key);
        Ok(())
    }

    /// Returns the request of each pending transfer again.
    pub fn repeat_requests(&self) -> anyhow::Result<Vec<Envelope>> {
        self.list_pending().map(|request| Envelope::authenticate(request, &self.key)).collect()
    }

    fn list_pending(&self) -> impl Iterator<Item = Message> {
        self.outgoing.iter().zip(0..).filter_map(|(slot, slot_index)| {
            Some(Message {
                source: self.partition,
                destination: self.peer_partition,
                slot_index,
                sequence_number: slot.sequence_number,
                transfer: slot.pending?,
                kind: MessageKind::Request,
            })
        })
    }
}

/// Returns the wallet that `message` changes at its destination.
pub fn get_wallet_index(message: &Message) -> u64 {
    match message.kind {
        MessageKind::Request => message.transfer.payee,
        MessageKind::Reply { .. } | MessageKind::UnmatchedReply { .. } => message.transfer.payer,
    }
}
