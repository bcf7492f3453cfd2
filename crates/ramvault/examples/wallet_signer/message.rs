//! The messages between two signers. The host carries them, so each has an HMAC under the channel's key.

use anyhow::Context;
use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub payer: u64,
    pub idempotency_key: u64,
    pub payee: u64,
    pub amount: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum MessageKind {
    /// The payer was debited.
    Request,
    /// The payee's signer has decided, and will never decide otherwise.
    Reply { is_credited: bool },
    /// Release 0.4.0 has decided a transfer with this sequence number, and has not recorded which one.
    UnmatchedReply { is_credited: bool },
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Message {
    pub source: u64,
    pub destination: u64,
    pub slot_index: u8,
    pub sequence_number: u64,
    pub transfer: Transfer,
    pub kind: MessageKind,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Envelope {
    /// Until [`Envelope::verify`] succeeds, this may only choose the route and the sectors to load.
    pub unverified: Message,
    tag: Vec<u8>,
}

impl Envelope {
    pub fn authenticate(message: Message, key: &[u8; 32]) -> anyhow::Result<Self> {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), &postcard::to_vec(&message)?);
        Ok(Self { unverified: message, tag: tag.as_ref().to_vec() })
    }

    pub fn verify(&self, key: &[u8; 32]) -> anyhow::Result<Message> {
        hmac::verify(
            &hmac::Key::new(hmac::HMAC_SHA256, key),
            &postcard::to_vec(&self.unverified)?,
            &self.tag,
        )
        .context("the message is not authentic")?;
        Ok(self.unverified)
    }

    pub fn decode(text: &str) -> anyhow::Result<Self> {
        let bytes = hex::decode(text).context("the message is not hexadecimal")?;
        postcard::from_bytes_exact(&bytes).context("the message is malformed")
    }

    pub fn encode(&self) -> anyhow::Result<String> {
        Ok(hex::encode(postcard::to_vec(self)?))
    }
}
