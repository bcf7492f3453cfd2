//! The bytes of a message in each protocol version.

use std::sync::Arc;

use ramvault_codec::SecretBytes;
use serde::{Deserialize, Serialize};

use super::{Body, MAX_MESSAGE_BYTES, Message, version1};

/// The version of [`Message`].
pub const PROTOCOL_VERSION: u16 = 5;
/// The oldest version that a session may have.
pub const MIN_PROTOCOL_VERSION: u16 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MessageError {
    #[error("message has {byte_count} bytes, the limit is {MAX_MESSAGE_BYTES}")]
    TooLarge { byte_count: usize },
    #[error("malformed message: {cause}")]
    Malformed { cause: String },
}

/// Matches the variants whose shards follow the rest of the message.
macro_rules! reply_with {
    ($shards:pat) => {
        Body::FetchReply { shards: $shards, .. }
            | Body::CatchUpReply { shards: $shards, .. }
            | Body::PartialCatchUpReply { shards: $shards, .. }
            | Body::RefillReply { shards: $shards, .. }
    };
}

/// Matches the variants that have a record.
macro_rules! body_with_record {
    ($record:pat) => {
        Body::Record($record)
            | Body::Accept { record: $record, .. }
            | Body::Promise { accepted: Some((_, $record)), .. }
    };
}

impl Message {
    /// Appends the encoding in [`PROTOCOL_VERSION`] to `output`.
    pub fn encode(&self, output: &mut SecretBytes) {
        let shard_bytes = self.encode_head(PROTOCOL_VERSION, output).unwrap_or_default();
        output.extend_from_slice(shard_bytes);
    }

    /// Appends the start of the encoding to `output`, and returns the rest: a reply's shards, which a
    /// transport can encrypt from where they are. Returns `None` if `version` cannot express the message.
    pub fn encode_head(&self, version: u16, output: &mut SecretBytes) -> Option<&[u8]> {
        match version {
            1 => append_value(&version1::Message::downgrade(self.clone())?, output),
            2 if self.body.requires_version_3() => return None,
            2..=4 if self.body.requires_version_5() => return None,
            2 | 3 if matches!(self.body, Body::RefillPending { .. }) => return None,
            2 | 3 if let Body::FetchSuspect(fetch) = &self.body => {
                append_value(&Self { segment: self.segment, body: Body::Fetch(fetch.clone()) }, output)
            }
            _ => append_value(self, output),
        }
        if let (3.., Body::ChangeLifecycle(request)) = (version, &self.body) {
            append_value(&request.challenge, output);
        }
        if let (3.., Body::FetchReply { shards, .. }) = (version, &self.body) {
            append_value(&shards.recurrence_count, output);
        }
        if let (5.., Body::Presence(presence)) = (version, &self.body) {
            append_value(&(presence.has_peer_quorum, presence.is_spare_memory_full), output);
        }
        if let (5.., body_with_record!(record)) = (version, &self.body) {
            append_value(&record.history, output);
        }
        Some(match &self.body {
            reply_with!(shards) => shards.get_shard_bytes(),
            _ => &[],
        })
    }

    /// Decodes a message of [`PROTOCOL_VERSION`].
    pub fn decode(bytes: &[u8]) -> Result<Self, MessageError> {
        Self::decode_version(PROTOCOL_VERSION, bytes)
    }

    pub fn decode_version(version: u16, bytes: &[u8]) -> Result<Self, MessageError> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(MessageError::TooLarge { byte_count: bytes.len() });
        }
        let (mut message, mut tail) = match version {
            1 => take_value(bytes).map(|(message, tail)| (version1::Message::upgrade(message), tail))?,
            _ => take_value::<Self>(bytes)?,
        };
        if let (3.., Body::ChangeLifecycle(request)) = (version, &mut message.body) {
            (request.challenge, tail) = take_value(tail)?;
        }
        if let (3.., Body::FetchReply { shards, .. }) = (version, &mut message.body) {
            (shards.recurrence_count, tail) = take_value(tail)?;
        }
        if let (5.., Body::Presence(presence)) = (version, &mut message.body) {
            ((presence.has_peer_quorum, presence.is_spare_memory_full), tail) = take_value(tail)?;
        }
        if let (5.., body_with_record!(record)) = (version, &mut message.body) {
            (Arc::make_mut(record).history, tail) = take_value(tail)?;
        }
        if let Body::FetchReply { shards, .. } = &mut message.body {
            shards.lacks_recurrence_count = version < 3;
        }
        if let Body::Presence(presence) = &mut message.body {
            presence.answers_label_checks = version >= 3;
        }
        match &mut message.body {
            reply_with!(shards) => shards.set_shard_bytes(tail),
            body if (body.requires_version_3() && version < 3)
                || (body.requires_version_5() && version < 5)
                || (matches!(body, Body::FetchSuspect(_) | Body::RefillPending { .. }) && version < 4) =>
            {
                return Err(MessageError::Malformed { cause: format!("{body:?} in version {version}") });
            }
            _ if tail.is_empty() => {}
            _ => return Err(MessageError::Malformed { cause: format!("{} trailing bytes", tail.len()) }),
        }
        Ok(message)
    }
}

fn append_value(value: &impl Serialize, output: &mut SecretBytes) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("a growable buffer accepts any message");
}

fn take_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), MessageError> {
    postcard::take_from_bytes(bytes).map_err(|error| MessageError::Malformed { cause: error.to_string() })
}

struct Appender<'a>(&'a mut SecretBytes);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();
    type PushError = std::convert::Infallible;
    type FinalizeError = std::convert::Infallible;

    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Self::PushError> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> Result<(), Self::PushError> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> Result<(), Self::FinalizeError> {
        Ok(())
    }
}
