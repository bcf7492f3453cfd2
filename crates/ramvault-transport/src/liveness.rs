//! One connection's timers: the handshake's deadline, its retransmissions, and liveness probes.

use std::time::Duration;

use ramvault_protocol::{Backoff, Timestamp};

use crate::peer_delay::PeerDelay;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// The first interval between copies of a `Hello`, a probe or a control record. It doubles up to `MAX_RETRY_INTERVAL`.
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
/// A peer's probes wait behind its backlog, so the receiver of that backlog answers unasked at this interval.
const PROGRESS_REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// More than all probes together, so that they do not keep a connection whose length prefix is corrupt.
const MIN_PROGRESS_BYTES: u64 = 1024;

/// Returns the delay after copy number `retry_count` of anything that awaits an answer.
pub(crate) fn get_retry_interval(retry_count: u32, peer_delay: Duration) -> Duration {
    Backoff::new(peer_delay.max(MIN_RETRY_INTERVAL), MAX_RETRY_INTERVAL).get_delay(retry_count)
}

pub(crate) enum TimerAction {
    Wait,
    /// Send a `Hello` or a probe.
    Retry,
    Close,
}

/// A method's `peer_delay` is `None` unless both sides are enclaves: a signer's connections keep their fixed
/// timers, which bound its failover.
pub(crate) struct Liveness {
    created_at: Timestamp,
    pub(crate) last_message_at: Timestamp,
    keepalive_interval: Duration,
    /// `None` once an array has admitted the peer.
    handshake_deadline: Option<Timestamp>,
    /// Unanswered copies of the `Hello`, or unanswered probes.
    retry_count: u32,
    retry_at: Timestamp,
    /// When the handshake began, or the first unanswered probe was sent.
    awaiting_since: Option<Timestamp>,
    last_received_at: Timestamp,
    last_progress_report_at: Timestamp,
    /// The bytes of the reads that ended inside a frame, since `last_progress_report_at`.
    unreported_bytes: u64,
}

impl Liveness {
    pub(crate) fn new(now: Timestamp, is_dialed: bool) -> Self {
        Self {
            created_at: now,
            last_message_at: now,
            keepalive_interval: if is_dialed { KEEPALIVE_INTERVAL } else { LISTENER_KEEPALIVE_INTERVAL },
            handshake_deadline: Some(now + HANDSHAKE_TIMEOUT),
            retry_count: 0,
            retry_at: Timestamp::MAX,
            awaiting_since: Some(now),
            last_received_at: now,
            last_progress_report_at: now,
            unreported_bytes: 0,
        }
    }

    pub(crate) fn is_authenticated(&self) -> bool {
        self.handshake_deadline.is_none()
    }

    /// Returns whether that is new.
    pub(crate) fn record_authentication(&mut self) -> bool {
        self.handshake_deadline.take().is_some()
    }

    pub(crate) fn get_deadline(&self) -> Timestamp {
        self.handshake_deadline.map_or(self.retry_at, |deadline| deadline.min(self.retry_at))
    }

    /// Returns whether the deadline has moved.
    pub(crate) fn record_send(&mut self, now: Timestamp) -> bool {
        self.last_message_at = now;
        let is_earlier =
            now >= self.last_received_at + ANSWER_INTERVAL && now + REPLY_TIMEOUT < self.retry_at;
        if is_earlier {
            self.retry_at = now + REPLY_TIMEOUT;
        }
        is_earlier
    }

    /// Starts to probe unless a frame arrives soon.
    pub(crate) fn expect_answer(&mut self, now: Timestamp) {
        self.retry_at = self.retry_at.min(now + MIN_RETRY_INTERVAL);
    }

    /// Whether probing has started, or starts within `REPLY_TIMEOUT` of the last message unless a frame arrives.
    pub(crate) fn is_awaiting_answer(&self) -> bool {
        self.retry_count > 0 || self.retry_at <= self.last_message_at + REPLY_TIMEOUT
    }

    /// Until the next frame. A message restarts the timer, which then expires without further probes.
    pub(crate) fn stop_probes(&mut self) {
        self.retry_at = Timestamp::MAX;
    }

    /// Records a `Welcome` or an authentic frame.
    pub(crate) fn record_answer(&mut self, now: Timestamp, peer_delay: Option<&mut PeerDelay>) {
        (self.retry_count, self.retry_at, self.last_received_at) = (0, now + self.keepalive_interval, now);
        if let Some((since, peer_delay)) = self.awaiting_since.take().zip(peer_delay) {
            peer_delay.record_sample(now, now.saturating_sub(since));
        }
    }

    /// Records a read that ended inside a frame. Returns whether to answer it like a probe.
    pub(crate) fn record_partial_read(&mut self, now: Timestamp, byte_count: u64) -> bool {
        self.unreported_bytes += byte_count;
        let is_report_due = self.is_authenticated()
            && self.unreported_bytes >= MIN_PROGRESS_BYTES
            && now >= self.last_progress_report_at.max(self.last_message_at) + PROGRESS_REPORT_INTERVAL;
        if is_report_due {
            (self.last_progress_report_at, self.unreported_bytes) = (now, 0);
        }
        is_report_due
    }

    pub(crate) fn handle_timeout(&mut self, now: Timestamp, peer_delay: Option<&PeerDelay>) -> TimerAction {
        let expired_since = match self.handshake_deadline {
            Some(deadline) => (now >= deadline).then_some(self.created_at),
            None => self
                .awaiting_since
                .filter(|_| now >= self.retry_at && self.retry_count >= MAX_UNANSWERED_PROBES),
        };
        if let Some(since) = expired_since {
            // Waits without further copies while other enclaves answer late.
            self.retry_at = since + peer_delay.map_or(Duration::ZERO, |delay| delay.get_timeout(now));
            self.handshake_deadline = self.handshake_deadline.and(Some(self.retry_at));
            return if now < self.retry_at { TimerAction::Wait } else { TimerAction::Close };
        }
        if now < self.retry_at {
            return TimerAction::Wait;
        }
        self.record_retry(now, peer_delay);
        TimerAction::Retry
    }

    /// Records a `Hello` or a probe. Each copy is answered, so copies must not outpace the answers.
    pub(crate) fn record_retry(&mut self, now: Timestamp, peer_delay: Option<&PeerDelay>) {
        self.awaiting_since.get_or_insert(now);
        let delay = peer_delay.map_or(Duration::ZERO, |delay| delay.get_delay(now));
        self.retry_at = now + get_retry_interval(self.retry_count, delay);
        self.retry_count += 1;
    }
}
