//! Tells release 0.1.0 from earlier builds, which claim protocol version 1 with other encodings.
//!
//! The request is a message that only the released format decodes, in a segment that no array reaches.
//! A node that decodes it answers `GetRecord`.

use std::time::Duration;

use ramvault_protocol::Timestamp;

use crate::connection::CONTENT_MESSAGE;
use crate::sender::SendHalf;

/// A `FetchReply` in segment 2^32 - 1, with no items and a shard byte that earlier builds take for a length.
const REQUEST: &[u8] = &[CONTENT_MESSAGE, 0xff, 0xff, 0xff, 0xff, 0x0f, 9, 0, 0, 0, 0, 0, 0, 0, 0, 0xff];
/// Frames that arrive closer together than this do not show that the request went unanswered.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
const MAX_REQUEST_COUNT: u32 = 4;

#[derive(Default)]
pub(crate) struct FormatCheck {
    request_count: u32,
    next_request_time: Timestamp,
}

impl FormatCheck {
    pub(crate) fn queue_request(sender: &mut SendHalf) {
        sender.queue_sealed(|_| Some(REQUEST));
    }

    /// Call when the peer has sent something other than the answer. Returns false once it has failed the check.
    pub(crate) fn repeat_request(&mut self, now: Timestamp, sender: &mut SendHalf) -> bool {
        if self.next_request_time <= now {
            (self.request_count, self.next_request_time) = (self.request_count + 1, now + REQUEST_INTERVAL);
            Self::queue_request(sender);
        }
        self.request_count <= MAX_REQUEST_COUNT
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::Message;
    use ramvault_protocol::message::Body;

    use super::REQUEST;

    #[test]
    fn the_request_is_a_message_of_version_1() {
        let message = Message::decode_version(1, &REQUEST[1..]).unwrap();
        assert_eq!(message.segment.0, u32::MAX.into());
        assert!(matches!(message.body, Body::FetchReply { .. }));
    }
}
