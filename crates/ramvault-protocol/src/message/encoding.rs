//! The bytes of a message in each protocol version.

use std::sync::Arc;

use ramvault_codec::SecretBytes;
use serde::{Deserialize, Serialize};

use super::since_version_6::run_in_version;
use super::{Body, MAX_MESSAGE_BYTES, Message};

/// The version of [`Message`].
pub const PROTOCOL_VERSION: u16 = 7;
/// The oldest version that a session may have.
pub const MIN_PROTOCOL_VERSION: u16 = 5;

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
        if let (5, Body::FetchHeaders(fetch)) = (version, &self.body) {
            append_value(&Self { segment: self.segment, body: Body::Fetch(fetch.clone()) }, output);
            return Some(&[]);
        }
        if version < self.body.get_min_version() {
            return None;
        }
        run_in_version(version, || append_value(self, output));
        match &self.body {
            Body::FetchReply { shards, .. } => append_value(&shards.recurrence_count, output),
            body_with_record!(record) => append_value(&record.history, output),
            _ => {}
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
        let (mut message, mut tail) = run_in_version(version, || take_value::<Self>(bytes))?;
        if version < message.body.get_min_version() {
            return Err(MessageError::Malformed {
                cause: format!("{:?} in version {version}", message.body),
            });
        }
        match &mut message.body {
            Body::FetchReply { shards, .. } => (shards.recurrence_count, tail) = take_value(tail)?,
            body_with_record!(record) => (Arc::make_mut(record).history, tail) = take_value(tail)?,
            Body::Write(write) => write.is_version_5 = version == 5,
            _ => {}
        }
        match &mut message.body {
            reply_with!(shards) => shards.set_shard_bytes(tail),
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
