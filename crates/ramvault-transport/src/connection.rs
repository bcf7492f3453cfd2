//! One connection's handshake, retransmissions and liveness probes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ramvault_channel::{
    ArrayPolicy, FrameKind, HandshakeError, Initiator, LocalNode, MAX_FRAME_BYTES, MAX_HANDSHAKE_FRAME_BYTES,
    OpenError, Opener, Refusal, Session, accept_hello, decode_refusal, encode_refusal,
};
use ramvault_protocol::{Message, NodeKey, Peer, Slot, Timestamp};

use crate::dialer::AddressHint;
use crate::peer_delay::PeerDelay;
use crate::sender::SendHalf;
use crate::{Address, EndpointEvent, TransportCounters};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The first interval between copies of a `Hello` or a probe. It doubles up to `MAX_RETRY_INTERVAL`.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(25);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(400);
/// Probing starts this long after a message that no frame has followed.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A message this soon after a frame is probably an answer, which no frame has to follow. If it is a
/// request, its retransmission starts `REPLY_TIMEOUT`.
const ANSWER_INTERVAL: Duration = Duration::from_millis(100);
/// Probing starts after this much silence.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Longer, so that one side probes.
const LISTENER_KEEPALIVE_INTERVAL: Duration = KEEPALIVE_INTERVAL.saturating_add(Duration::from_secs(4));
/// About 3 s. Probes are counted, not timed, so a process that was paused keeps its connections.
const MAX_UNANSWERED_PROBES: u32 = 11;
/// A session with a peer that has vanished ends within this time, unless other peers answer late.
pub const MAX_SESSION_SILENCE: Duration =
    LISTENER_KEEPALIVE_INTERVAL.saturating_add(MAX_RETRY_INTERVAL.saturating_mul(MAX_UNANSWERED_PROBES));
/// Each corrupt frame before a session gets an answer, so their number is limited.
const MAX_CORRUPT_HELLOS: u32 = 8;
/// Anyone can replay a `Hello`, and each answer takes memory until it is read. A dialer sends 11 copies at most.
const MAX_WELCOME_COPIES: u32 = 16;
/// A peer's probes wait behind its backlog, so the receiver of that backlog answers unasked at this interval.
const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// More than all probes together, so that they do not keep a connection whose length prefix is corrupt.
const MIN_PROGRESS_BYTES: u64 = 1024;
const BUFFER_RELEASE_DELAY: Duration = Duration::from_secs(1);

// The first byte of a sealed payload. A `CONTENT_HINTS` frame answers each probe.
pub(crate) const CONTENT_MESSAGE: u8 = 0;
const CONTENT_PROBE: u8 = 1;
const CONTENT_HINTS: u8 = 2;
// Since protocol version 5: from a member to a client, and the answer.
const CONTENT_DIAL_REQUEST: u8 = 3;
const CONTENT_DIAL_SUCCESS: u8 = 4;

/// The state that all connections of an endpoint share.
pub(crate) struct Context {
    pub(crate) node: Arc<LocalNode>,
    pub(crate) policy: ArrayPolicy,
    /// In text form; empty for a client.
    pub(crate) advertised_address: String,
    pub(crate) counters: TransportCounters,
    pub(crate) events: VecDeque<EndpointEvent>,
    pub(crate) peer_delay: PeerDelay,
}

/// What frames asked of the endpoint during one read.
#[derive(Default)]
pub(crate) struct Effects {
    pub(crate) is_newly_established: bool,
    pub(crate) is_probed: bool,
    pub(crate) hints: Vec<AddressHint>,
    /// The member that asks, and the enclave to dial.
    pub(crate) dial_request: Option<(NodeKey, AddressHint)>,
    /// The client, and each enclave that it has reached.
    pub(crate) dial_successes: Vec<(NodeKey, NodeKey)>,
    pub(crate) refusal: Option<Refusal>,
    pub(crate) must_close: bool,
}

/// The other side of a session.
#[derive(Clone)]
pub(crate) struct Remote {
    pub(crate) peer: Peer,
    pub(crate) slot: Option<Slot>,
    pub(crate) version: u16,
    pub(crate) advertised_address: Option<Address>,
}

impl Remote {
    pub(crate) fn get_key(&self) -> NodeKey {
        match self.peer {
            Peer::Member(identity) => identity.key,
            Peer::Client(key) => key,
        }
    }
}

enum Phase {
    AwaitingHello,
    AwaitingWelcome(Initiator),
    /// The `Hello` may be a replay until a frame opens.
    AwaitingConfirmation {
        hello: Vec<u8>,
        welcome: Vec<u8>,
    },
    Established,
}

pub(crate) struct Connection {
    pub(crate) sender: SendHalf,
    pub(crate) created_at: Timestamp,
    phase: Phase,
    session: Option<(Remote, Opener)>,
    keepalive_interval: Duration,
    handshake_deadline: Timestamp,
    /// Whether another dial of its slot waits for this handshake to end.
    is_superseded: bool,
    /// Copies of the `Hello` or `Welcome`, corrupt frames before a `Hello`, or unanswered probes, depending on `phase`.
    retry_count: u32,
    /// When to send the next `Hello` or probe.
    retry_at: Timestamp,
    /// When the handshake began, or the first unanswered probe was sent.
    awaiting_since: Option<Timestamp>,
    last_message_at: Timestamp,
    last_received_at: Timestamp,
    last_progress_report_at: Timestamp,
    /// The bytes of the reads that ended inside a frame, since `last_progress_report_at`.
    unreported_bytes: u64,
}

impl Connection {
    pub(crate) fn accept(sender: SendHalf, now: Timestamp) -> Self {
        Self {
            sender,
            created_at: now,
            phase: Phase::AwaitingHello,
            session: None,
            keepalive_interval: LISTENER_KEEPALIVE_INTERVAL,
            handshake_deadline: now + HANDSHAKE_TIMEOUT,
            is_superseded: false,
            retry_count: 0,
            retry_at: Timestamp::MAX,
            awaiting_since: Some(now),
            last_message_at: now,
            last_received_at: now,
            last_progress_report_at: now,
            unreported_bytes: 0,
        }
    }

    pub(crate) fn dial(sender: SendHalf, now: Timestamp, context: &Context) -> Self {
        let initiator = Initiator::new(&context.node, &context.policy, context.advertised_address.as_bytes());
        let mut connection = Self {
            phase: Phase::AwaitingWelcome(initiator),
            keepalive_interval: KEEPALIVE_INTERVAL,
            ..Self::accept(sender, now)
        };
        connection.send_retry(now, context);
        connection
    }

    /// Returns the authenticated peer, once the session is established.
    pub(crate) fn get_remote(&self) -> Option<&Remote> {
        self.session.as_ref().filter(|_| matches!(self.phase, Phase::Established)).map(|(remote, _)| remote)
    }

    /// Returns the key that an accepted `Hello` names. It may be a replay until the session is established.
    pub(crate) fn get_claimed_key(&self) -> Option<NodeKey> {
        self.session.as_ref().map(|(remote, _)| remote.get_key())
    }

    pub(crate) fn get_max_frame_bytes(&self) -> usize {
        if self.session.is_some() { MAX_FRAME_BYTES } else { MAX_HANDSHAKE_FRAME_BYTES }
    }

    pub(crate) fn shorten_handshake(&mut self, timeout: Duration) {
        self.handshake_deadline = self.handshake_deadline.min(self.created_at + timeout);
        self.is_superseded = true;
    }

    /// Returns what [`SendHalf::queue_sealed`] does.
    pub(crate) fn queue_message(&mut self, now: Timestamp, message: &Message) -> Option<usize> {
        self.record_send(now);
        self.sender.queue_message(message)
    }

    pub(crate) fn record_send(&mut self, now: Timestamp) {
        if now >= self.last_received_at + ANSWER_INTERVAL {
            self.retry_at = self.retry_at.min(now + REPLY_TIMEOUT);
        }
        self.last_message_at = now;
    }

    /// Records a read that ended inside a frame. Returns whether to answer it like a probe.
    pub(crate) fn record_partial_read(&mut self, now: Timestamp, byte_count: u64) -> bool {
        self.unreported_bytes += byte_count;
        let is_report_due = self.get_remote().is_some()
            && self.unreported_bytes >= MIN_PROGRESS_BYTES
            && now >= self.last_progress_report_at.max(self.last_message_at) + PROGRESS_REPORT_INTERVAL;
        if is_report_due {
            (self.last_progress_report_at, self.unreported_bytes) = (now, 0);
        }
        is_report_due
    }

    pub(crate) fn queue_probe(&mut self) {
        self.sender.queue_sealed(|_| Some(&[CONTENT_PROBE]));
    }

    pub(crate) fn queue_hints(&mut self, hints: &[AddressHint]) {
        let payload = postcard::to_vec(&(CONTENT_HINTS, hints)).expect("hints are serializable");
        self.sender.queue_sealed(|_| Some(&payload));
    }

    /// It counts as a message, so that the session of a client that has vanished ends soon.
    pub(crate) fn queue_dial_request(&mut self, now: Timestamp, target: &AddressHint) {
        self.record_send(now);
        let payload = postcard::to_vec(&(CONTENT_DIAL_REQUEST, target)).expect("a hint is serializable");
        self.sender.queue_sealed(|_| Some(&payload));
    }

    pub(crate) fn queue_dial_success(&mut self, key: NodeKey) {
        let payload = [&[CONTENT_DIAL_SUCCESS], &key.0[..]].concat();
        self.sender.queue_sealed(|_| Some(&payload));
    }

    pub(crate) fn get_deadline(&self) -> Timestamp {
        match self.phase {
            Phase::Established if self.sender.has_unused_buffers() => {
                self.retry_at.min(self.last_message_at + BUFFER_RELEASE_DELAY)
            }
            Phase::Established => self.retry_at,
            _ => self.retry_at.min(self.handshake_deadline),
        }
    }

    /// Returns false if the connection is dead.
    pub(crate) fn handle_timeout(&mut self, now: Timestamp, context: &Context) -> bool {
        let is_expired = match self.phase {
            Phase::Established => now >= self.retry_at && self.retry_count >= MAX_UNANSWERED_PROBES,
            _ => now >= self.handshake_deadline,
        };
        if now >= self.last_message_at + BUFFER_RELEASE_DELAY {
            self.sender.release_unused_buffers();
        }
        if is_expired {
            return self.extend_deadline(now, context);
        }
        if now >= self.retry_at {
            self.send_retry(now, context);
        }
        true
    }

    /// A signer's connections keep their fixed timers, which bound its failover.
    fn is_between_enclaves(&self, context: &Context) -> bool {
        let is_peer_enclave = match &self.session {
            Some((remote, _)) => remote.slot.is_some(),
            None => matches!(self.phase, Phase::AwaitingWelcome(_)),
        };
        is_peer_enclave && context.node.get_slot().is_some()
    }

    /// Waits without further copies while other enclaves answer late. Returns false if that time has passed too.
    fn extend_deadline(&mut self, now: Timestamp, context: &Context) -> bool {
        let may_wait =
            self.is_between_enclaves(context) && (self.get_remote().is_some() || !self.is_superseded);
        let deadline = self.awaiting_since.unwrap_or_default() + context.peer_delay.get_timeout(now);
        (self.retry_at, self.handshake_deadline) = (deadline, deadline);
        may_wait && now < deadline
    }

    fn record_answer(&mut self, now: Timestamp, context: &mut Context) {
        if let Some(since) = self.awaiting_since.take().filter(|_| self.is_between_enclaves(context)) {
            context.peer_delay.record_sample(now, now.saturating_sub(since));
        }
    }

    fn send_retry(&mut self, now: Timestamp, context: &Context) {
        self.awaiting_since.get_or_insert(now);
        // Bytes that are still queued will do the same job when they leave.
        let is_queue_empty = self.sender.get_queued_bytes() == 0;
        match &self.phase {
            Phase::AwaitingWelcome(initiator) if is_queue_empty => {
                self.sender.queue_cleartext(initiator.get_hello())
            }
            Phase::Established => self.queue_probe(),
            _ => {}
        }
        // Each copy is answered with a `Welcome` or with hints, so copies must not outpace the answers.
        let delay = self.is_between_enclaves(context).then(|| context.peer_delay.get_delay(now));
        let first_interval = delay.unwrap_or_default().clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        self.retry_at = now + (first_interval * (1 << self.retry_count.min(8))).min(MAX_RETRY_INTERVAL);
        self.retry_count += 1;
    }

    pub(crate) fn handle_frame(
        &mut self,
        now: Timestamp,
        frame: &mut [u8],
        context: &mut Context,
        effects: &mut Effects,
    ) {
        if effects.must_close {
            return;
        }
        match (FrameKind::decode(frame), &mut self.phase) {
            (Some(FrameKind::Sealed), Phase::Established | Phase::AwaitingConfirmation { .. }) => {
                self.handle_sealed(now, frame, context, effects);
            }
            (Some(FrameKind::Refusal), Phase::AwaitingWelcome(_) | Phase::AwaitingConfirmation { .. }) => {
                match decode_refusal(frame) {
                    // The listener got a corrupt copy of the `Hello` and waits for the next one.
                    Some(Refusal::MalformedFrame) | None => context.counters.junk_count += 1,
                    Some(refusal) => (effects.refusal, effects.must_close) = (Some(refusal), true),
                }
            }
            (_, Phase::AwaitingHello) => self.handle_hello(frame, context, effects),
            (_, Phase::AwaitingWelcome(initiator)) => {
                match initiator.accept_welcome(&context.node, &mut context.policy, frame) {
                    Ok(session) => {
                        self.install_session(session);
                        (self.phase, self.retry_count) = (Phase::Established, 0);
                        effects.is_newly_established = true;
                        self.record_answer(now, context);
                        // The probe confirms the session to the listener.
                        self.send_retry(now, context);
                    }
                    Err(HandshakeError::Corrupt) => context.counters.junk_count += 1,
                    Err(HandshakeError::Refused(refusal)) => self.refuse_peer(refusal, effects),
                }
            }
            (_, Phase::AwaitingConfirmation { hello, welcome })
                if frame == &hello[..] && self.retry_count < MAX_WELCOME_COPIES =>
            {
                self.retry_count += 1;
                self.sender.queue_cleartext(welcome);
            }
            // Late copies of handshake frames.
            (Some(FrameKind::Hello | FrameKind::Welcome | FrameKind::Refusal), Phase::Established) => {}
            (_, Phase::Established) => context.counters.tampered_count += 1,
            _ => context.counters.junk_count += 1,
        }
    }

    pub(crate) fn refuse_peer(&mut self, refusal: Refusal, effects: &mut Effects) {
        self.sender.queue_cleartext(&encode_refusal(&refusal));
        (effects.refusal, effects.must_close) = (Some(refusal), true);
    }

    fn handle_hello(&mut self, frame: &[u8], context: &mut Context, effects: &mut Effects) {
        match accept_hello(&context.node, &mut context.policy, context.advertised_address.as_bytes(), frame) {
            Ok((session, welcome)) => {
                self.install_session(session);
                self.sender.queue_cleartext(&welcome);
                self.phase = Phase::AwaitingConfirmation { hello: frame.to_vec(), welcome };
                self.retry_count = 0;
            }
            Err(HandshakeError::Corrupt) if self.retry_count < MAX_CORRUPT_HELLOS => {
                context.counters.junk_count += 1;
                self.retry_count += 1;
                self.sender.queue_cleartext(&encode_refusal(&Refusal::MalformedFrame));
            }
            Err(HandshakeError::Corrupt) => self.refuse_peer(Refusal::MalformedFrame, effects),
            Err(HandshakeError::Refused(refusal)) => self.refuse_peer(refusal, effects),
        }
    }

    fn install_session(&mut self, session: Session) {
        let advertised_address =
            str::from_utf8(&session.application_data).ok().and_then(|text| text.parse().ok());
        self.sender.set_sealer(session.sealer, session.version);
        self.session = Some((
            Remote { peer: session.peer, slot: session.slot, version: session.version, advertised_address },
            session.opener,
        ));
    }

    fn handle_sealed(
        &mut self,
        now: Timestamp,
        frame: &mut [u8],
        context: &mut Context,
        effects: &mut Effects,
    ) {
        let Some((remote, opener)) = &mut self.session else { return };
        let counters = &mut context.counters;
        let payload = match opener.open_frame(frame) {
            Ok(payload) => payload,
            Err(_) if !matches!(self.phase, Phase::Established) => return counters.junk_count += 1,
            Err(OpenError::Tampered) => return counters.tampered_count += 1,
            Err(OpenError::Replayed) => return counters.replayed_count += 1,
        };
        if !matches!(self.phase, Phase::Established) {
            // The minimums may have risen since the `Hello`.
            if !context.policy.admits_session(remote.peer, remote.version) {
                return effects.must_close = true;
            }
            (self.phase, self.retry_count) = (Phase::Established, 0);
            effects.is_newly_established = true;
        }
        (self.retry_count, self.retry_at) = (0, now + self.keepalive_interval);
        self.last_received_at = now;
        if let Some(since) = self.awaiting_since.take()
            && remote.slot.is_some()
            && context.node.get_slot().is_some()
        {
            context.peer_delay.record_sample(now, now.saturating_sub(since));
        }
        match &*payload {
            [CONTENT_MESSAGE, bytes @ ..] => match Message::decode_version(remote.version, bytes) {
                Ok(message) => {
                    counters.received_message_count += 1;
                    context.events.push_back(EndpointEvent::Message { from: remote.peer, message });
                }
                Err(_) => counters.malformed_count += 1,
            },
            [CONTENT_PROBE, ..] => effects.is_probed = true,
            [CONTENT_HINTS, bytes @ ..] => match postcard::from_bytes(bytes) {
                Ok(hints) if remote.slot.is_some() => effects.hints = hints,
                Ok(_) => {}
                Err(_) => counters.malformed_count += 1,
            },
            [CONTENT_DIAL_REQUEST, bytes @ ..]
                if context.node.get_slot().is_none()
                    && let Ok(target) = postcard::from_bytes(bytes) =>
            {
                effects.dial_request = Some((remote.get_key(), target));
            }
            [CONTENT_DIAL_SUCCESS, bytes @ ..]
                if remote.slot.is_none()
                    && let Ok(key) = bytes.try_into() =>
            {
                effects.dial_successes.push((remote.get_key(), NodeKey(key)));
            }
            _ => counters.malformed_count += 1,
        }
    }
}
