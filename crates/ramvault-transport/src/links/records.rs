//! Sends and receives the records of open channels.

use ramvault_protocol::message::Body;
use ramvault_protocol::{Message, NodeKey, PendingMessage, Timestamp, Version};
use serde::Serialize;

use super::channels::{Channel, ChannelState};
use super::paused_client::ClientPath;
use super::{ChannelEvent, Link, Links, Role};
use crate::record::{ChannelId, Header, kind, take_record};

/// Returns whether a message between members takes the bulk link. The small ones here must not pass the large ones,
/// because a member concludes from their order that a reply was lost.
fn is_bulk_message(message: &Message) -> bool {
    matches!(
        message.body,
        Body::FetchReply { .. }
            | Body::FetchDeclined { .. }
            | Body::RefillReply { .. }
            | Body::RefillPending { .. }
            | Body::RefillCheckReply { .. }
    )
}

impl Links {
    pub(crate) fn is_open(&self, id: ChannelId) -> bool {
        self.find_link(id, kind::MESSAGE).is_some()
    }

    /// Returns the link of an open channel, and the header of a record of `kind` on it.
    fn find_link(&self, id: ChannelId, kind: u8) -> Option<(usize, Header)> {
        let Channel { link_index, state: ChannelState::Open { peer_id, .. }, .. } = self.channels.get(id)?
        else {
            return None;
        };
        Some(((*link_index)?, Header { kind, receiver: *peer_id, sender: id }))
    }

    fn start_message(&mut self, now: Timestamp, id: ChannelId, message: &Message) -> Option<(usize, Header)> {
        let (mut index, header) = self.find_link(id, kind::MESSAGE)?;
        // A member tests the owner's session with it at each inquiry, which would fill a paused client's receive buffer.
        let link = self.get_link(index);
        if matches!(message.body, Body::GetRecord)
            && link.client_path != ClientPath::Unknown
            && link.liveness.is_awaiting_answer()
        {
            return None;
        }
        if let Role::Primary { bulk: Some(bulk), .. } = self.get_link(index).role
            && is_bulk_message(message)
        {
            index = bulk;
        }
        if self.get_link(index).liveness.record_send(now) {
            self.update_link(index);
        }
        Some((index, header))
    }

    /// Encodes a message into its session's next frame. Returns false if it was dropped.
    pub(crate) fn send_message(&mut self, now: Timestamp, id: ChannelId, message: &Message) -> bool {
        let Some((index, header)) = self.start_message(now, id, message) else { return false };
        let link = self.get_link(index);
        if link.deferred.is_active() {
            return self.push_deferred(index, header, message.clone().into());
        }
        let is_queued = link.sender.queue_message(header, message);
        self.schedule_write(index);
        is_queued
    }

    /// Like `send_message`, but leaves the work to a job.
    pub(crate) fn defer_message(&mut self, now: Timestamp, id: ChannelId, message: PendingMessage) -> bool {
        let Some((index, header)) = self.start_message(now, id, message.get_head()) else { return false };
        self.push_deferred(index, header, message)
    }

    /// Wipes the channel's messages that wait for a full socket, on its link and its bulk link.
    pub(crate) fn discard_backlog(&mut self, id: ChannelId) {
        let Some((index, _)) = self.find_link(id, kind::MESSAGE) else { return };
        let link = self.get_link(index);
        link.sender.discard_backlog(id);
        if let Role::Primary { bulk: Some(bulk), .. } = link.role {
            self.get_link(bulk).sender.discard_backlog(id);
        }
    }

    /// Sends one of the endpoints' own records.
    pub(crate) fn send_value(&mut self, id: ChannelId, kind: u8, value: &impl Serialize) {
        let Some((index, header)) = self.find_link(id, kind) else { return };
        self.get_link(index).queue_value(header, value);
        self.update_link(index);
    }

    /// Starts to probe the channel's session unless a frame arrives in time, as after a message.
    pub(crate) fn expect_reply(&mut self, now: Timestamp, id: ChannelId) {
        let Some((index, _)) = self.find_link(id, kind::MESSAGE) else { return };
        self.get_link(index).liveness.record_send(now);
        self.update_link(index);
    }

    /// Returns the channel's link and its bulk link.
    fn iter_channel_links(&self, id: ChannelId) -> impl Iterator<Item = &Link> {
        let primary = self.find_link(id, kind::MESSAGE).and_then(|(index, _)| self.links[index].as_ref());
        let bulk = match primary {
            Some(&Link { role: Role::Primary { bulk: Some(index), .. }, .. }) => self.links[index].as_ref(),
            _ => None,
        };
        primary.into_iter().chain(bulk)
    }

    pub(crate) fn find_oldest_shard_version(&self, id: ChannelId) -> Option<Version> {
        self.iter_channel_links(id).filter_map(|link| link.sender.find_oldest_shard_version(id)).min()
    }

    /// Returns when each link of the channel last received a part of a frame, and whether that is still incomplete.
    pub(crate) fn iter_partial_frames(&self, id: ChannelId) -> impl Iterator<Item = (Timestamp, bool)> {
        self.iter_channel_links(id)
            .filter_map(|link| Some((link.partial_frame_time?, link.reader.has_partial_frame())))
    }

    pub(super) fn answer_probe(&mut self, index: usize) {
        let link = self.get_link(index);
        match (link.role, link.channels.first()) {
            (Role::Version5(endpoint), Some(&channel)) => {
                self.events.push_back((endpoint, ChannelEvent::HintRequest(channel)))
            }
            (Role::Version5(_), None) => {}
            _ => link.queue_value(Header::for_session(kind::PONG), &()),
        }
    }

    pub(super) fn handle_payload(
        &mut self,
        now: Timestamp,
        index: usize,
        mut payload: &[u8],
        was_authenticated: bool,
    ) {
        let Some(link) = &self.links[index] else { return };
        let mut malformed_count = 0;
        if let Role::Version5(_) = link.role {
            let result = link.channels.first().copied().zip(payload.split_first()).and_then(
                |(receiver, (&kind, body))| {
                    self.handle_channel_record(
                        now,
                        index,
                        Header { kind, receiver, sender: ChannelId::NONE },
                        body,
                    )
                },
            );
            malformed_count += u64::from(result.is_none());
        } else {
            while let Some((header, body)) = take_record(&mut payload) {
                malformed_count += u64::from(self.handle_record(now, index, header, body).is_none());
            }
            malformed_count += u64::from(!payload.is_empty());
        }
        // Anyone can start a session.
        *if was_authenticated {
            &mut self.counters.malformed_count
        } else {
            &mut self.counters.unauthenticated_frame_count
        } += malformed_count;
        self.finish_authentication(now, index, was_authenticated);
    }

    /// Returns `None` for a malformed record. No record closes the link.
    fn handle_record(&mut self, now: Timestamp, index: usize, header: Header, body: &[u8]) -> Option<()> {
        let is_primary = matches!(self.get_link(index).role, Role::Primary { .. });
        match header.kind {
            kind::PING => self.answer_probe(index),
            kind::PONG => {}
            kind::SOURCE_ADDRESS => {
                self.get_link(index).handle_source_address(postcard::from_bytes(body).ok()?)
            }
            kind::OPEN if is_primary => {
                self.handle_open(now, index, header.sender, postcard::from_bytes(body).ok()?)
            }
            kind::ACCEPT if is_primary => {
                self.handle_accept(now, index, header, postcard::from_bytes(body).ok()?)
            }
            // A later version may add causes.
            kind::CLOSE if is_primary => {
                self.handle_close(now, index, header, postcard::from_bytes(body).unwrap_or(None))
            }
            kind::CLOSE_ACK => self.handle_close_ack(index, header),
            _ => return self.handle_channel_record(now, index, header, body),
        }
        Some(())
    }

    fn handle_channel_record(
        &mut self,
        now: Timestamp,
        index: usize,
        header: Header,
        body: &[u8],
    ) -> Option<()> {
        let link = self.links[index].as_mut()?;
        let primary = if let Role::Bulk { primary } = link.role { primary } else { Some(index) };
        let (endpoint, remote) =
            match self.channels.get(header.receiver).filter(|channel| channel.link_index == primary) {
                Some(Channel { endpoint, state: ChannelState::Open { peer_id, remote }, .. })
                    if *peer_id == header.sender =>
                {
                    (*endpoint, remote)
                }
                // The `ACCEPT` is late or lost.
                Some(Channel { state: ChannelState::Dialing { .. }, .. }) => {
                    link.await_control_answer(now);
                    return Some(());
                }
                _ => {
                    if matches!(link.role, Role::Primary { .. }) {
                        link.queue_close(header.create_reply(kind::CLOSE), None);
                    }
                    return Some(());
                }
            };
        let (from, is_from_client) = (remote.peer, remote.slot.is_none());
        let event = match header.kind {
            kind::MESSAGE => {
                ChannelEvent::Message { from, message: Message::decode_version(remote.version, body).ok()? }
            }
            kind::HINT_REQUEST => ChannelEvent::HintRequest(header.receiver),
            kind::HINTS if is_from_client => return Some(()),
            kind::HINTS => ChannelEvent::Hints { from: from.key(), hints: postcard::from_bytes(body).ok()? },
            kind::DIAL_REQUEST if !self.is_enclave => {
                ChannelEvent::DialRequest { requester: from.key(), target: postcard::from_bytes(body).ok()? }
            }
            kind::DIAL_SUCCESS if is_from_client => {
                ChannelEvent::DialSuccess { client: from.key(), key: NodeKey(body.try_into().ok()?) }
            }
            _ => return None,
        };
        self.events.push_back((endpoint, event));
        Some(())
    }
}
