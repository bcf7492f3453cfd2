//! The plaintext of a shared session's frame is a list of records, each for one channel or for the session.

use ramvault_codec::SecretBytes;
use ramvault_protocol::{ArrayId, MAX_MESSAGE_BYTES, NodeKey, Slot};
use serde::{Deserialize, Serialize};

use crate::Address;

/// The kind, two channel ids and the length of the body.
pub(crate) const HEADER_BYTES: usize = 21;
const LENGTH_BYTES: usize = 4;
const INDEX_BITS: u32 = 20;

/// One side's name for a channel. A transport never repeats an id, and a later id is higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChannelId(u64);

impl ChannelId {
    pub(crate) const NONE: Self = Self(0);

    /// `serial` starts at 1, and `index` locates the channel in the transport's table.
    pub(crate) fn new(serial: u64, index: usize) -> Self {
        assert!(
            index >> INDEX_BITS == 0 && serial.leading_zeros() >= INDEX_BITS,
            "channel ids are exhausted"
        );
        Self(serial << INDEX_BITS | index as u64)
    }

    pub(crate) fn get_index(self) -> usize {
        (self.0 % (1 << INDEX_BITS)) as usize
    }
}

/// The kinds of records. A receiver skips those that it does not know.
pub(crate) mod kind {
    // Protocol version 5 has these five, as the first byte of a frame's payload.
    pub(crate) const MESSAGE: u8 = 0;
    pub(crate) const HINT_REQUEST: u8 = 1;
    pub(crate) const HINTS: u8 = 2;
    pub(crate) const DIAL_REQUEST: u8 = 3;
    pub(crate) const DIAL_SUCCESS: u8 = 4;

    pub(crate) const OPEN: u8 = 5;
    pub(crate) const ACCEPT: u8 = 6;
    pub(crate) const CLOSE: u8 = 7;
    pub(crate) const CLOSE_ACK: u8 = 8;
    pub(crate) const PING: u8 = 9;
    pub(crate) const PONG: u8 = 10;
    /// Since protocol version 7. The local address of a client's TCP socket.
    pub(crate) const SOURCE_ADDRESS: u8 = 11;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub(crate) kind: u8,
    pub(crate) receiver: ChannelId,
    pub(crate) sender: ChannelId,
}

impl Header {
    pub(crate) fn for_session(kind: u8) -> Self {
        Self { kind, receiver: ChannelId::NONE, sender: ChannelId::NONE }
    }

    pub(crate) fn create_reply(self, kind: u8) -> Self {
        Self { kind, receiver: self.sender, sender: self.receiver }
    }

    /// Returns whether the record manages the session or a channel, and so passes queued messages.
    pub(crate) fn is_control(self) -> bool {
        self.kind >= kind::OPEN
    }
}

/// An enclave's statement about one of its members.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct MemberClaim {
    pub(crate) key: NodeKey,
    pub(crate) slot: Slot,
    pub(crate) advertised_address: Address,
}

/// The body of [`kind::OPEN`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OpenRequest {
    pub(crate) array_id: ArrayId,
    /// `None` from a client.
    pub(crate) member: Option<MemberClaim>,
    /// Asks for the answer, but opens no channel.
    pub(crate) is_test: bool,
}

/// Appends a record, except for the tail of its body, which `write_body` returns. Appends nothing if that returns
/// `None` or the body is too long.
pub(crate) fn append_record<'a>(
    output: &mut SecretBytes,
    header: Header,
    write_body: impl FnOnce(&mut SecretBytes) -> Option<&'a [u8]>,
) -> Option<&'a [u8]> {
    let (start, mut bytes) = (output.len(), [0; HEADER_BYTES]);
    bytes[0] = header.kind;
    bytes[1..9].copy_from_slice(&header.receiver.0.to_le_bytes());
    bytes[9..17].copy_from_slice(&header.sender.0.to_le_bytes());
    output.extend_from_slice(&bytes);
    let (tail, body_start) = (write_body(output), start + HEADER_BYTES);
    let body_bytes = output.len() - body_start + tail.map_or(0, <[u8]>::len);
    if tail.is_none() || body_bytes > MAX_MESSAGE_BYTES {
        output.truncate(start);
        return None;
    }
    output[body_start - LENGTH_BYTES..body_start].copy_from_slice(&(body_bytes as u32).to_le_bytes());
    tail
}

/// Removes the first record from `input`, and returns its header and body. Returns `None` if it is incomplete.
pub(crate) fn take_record<'a>(input: &mut &'a [u8]) -> Option<(Header, &'a [u8])> {
    let (&kind, rest) = input.split_first()?;
    let (receiver, rest) = rest.split_first_chunk()?;
    let (sender, rest) = rest.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk::<LENGTH_BYTES>()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *input = rest;
    let [receiver, sender] = [receiver, sender].map(|bytes| ChannelId(u64::from_le_bytes(*bytes)));
    Some((Header { kind, receiver, sender }, body))
}
