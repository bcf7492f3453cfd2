//! One direction of a proxied connection: frame reassembly, per-frame faults and the output buffer.

use std::io::{self, Write};
use std::time::Duration;

use ramvault_transport::{MAX_FRAME_BYTES, Preamble};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{Action, FaultRates, Parties, ProxyCounters};

pub(super) const LENGTH_BYTES: usize = 4;
/// With this much output pending the proxy stops reading, so the sender sees TCP backpressure.
const MAX_OUTPUT_BYTES: usize = 4 << 20;
const REORDER_TIMEOUT: Duration = Duration::from_millis(5);

/// Work for the worker's timer queue.
pub(super) enum Deferred {
    Deliver(Vec<u8>),
    ReleaseReordered,
}

pub(super) struct FaultInjector {
    pub rates: FaultRates,
    pub random: ChaCha8Rng,
    pub counters: ProxyCounters,
    pub deferred: Vec<(Duration, Deferred)>,
}

impl FaultInjector {
    fn draw_chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random::<f64>() < probability
    }
}

#[derive(Default)]
pub(super) struct Direction {
    pub action: Option<Action>,
    /// The sender has closed, and nothing is left to read.
    pub is_finished: bool,
    /// The sender's socket may have unread bytes. Readiness events are edge-triggered.
    pub is_readable: bool,
    /// The sender has closed, so a short read does not prove that the socket is drained.
    pub is_closing: bool,
    /// Input that does not yet form a whole frame.
    pub input: Vec<u8>,
    /// Whole frames that are not yet committed to the receiver's byte stream.
    held: Vec<u8>,
    output: Vec<u8>,
    output_offset: usize,
    reordered: Option<Vec<u8>>,
}

/// Returns the first frame of `bytes` with its length prefix, or `None` if it is incomplete.
pub(super) fn get_frame(bytes: &[u8]) -> io::Result<Option<&[u8]>> {
    let Some(prefix) = bytes.first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
    let body_bytes = u32::from_le_bytes(*prefix) as usize;
    if body_bytes > MAX_FRAME_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    Ok(bytes.get(..LENGTH_BYTES + body_bytes))
}

pub(super) fn parse_dialer(preamble_frame: &[u8]) -> Parties {
    let preamble = Preamble::decode(&preamble_frame[LENGTH_BYTES..]);
    preamble
        .and_then(|preamble| preamble.dialer_slot)
        .map_or(Parties::CLIENTS, |slot| Parties::from_slots([slot.0]))
}

impl Direction {
    pub fn is_full(&self) -> bool {
        self.output.len() - self.output_offset + self.held.len() >= MAX_OUTPUT_BYTES
    }

    pub fn is_drained(&self) -> bool {
        self.output.is_empty() && self.held.is_empty()
    }

    pub fn set_action(&mut self, action: Option<Action>) {
        self.action = action;
        match action {
            Some(Action::Hold) => {}
            Some(Action::Drop) => self.held = Vec::new(),
            None => self.output.extend(std::mem::take(&mut self.held)),
        }
    }

    pub fn receive_bytes(&mut self, bytes: &mut [u8], injector: &mut FaultInjector) -> io::Result<()> {
        let mut input = std::mem::take(&mut self.input);
        let bytes = if input.is_empty() {
            bytes
        } else {
            input.extend_from_slice(bytes);
            &mut input
        };
        let mut offset = 0;
        while let Some(frame) = get_frame(&bytes[offset..])? {
            let end = offset + frame.len();
            self.receive_frame(&mut bytes[offset..end], injector);
            offset = end;
        }
        self.input = bytes[offset..].to_vec();
        Ok(())
    }

    fn receive_frame(&mut self, frame: &mut [u8], injector: &mut FaultInjector) {
        let rates = injector.rates;
        injector.counters.frame_count += 1;
        if self.action == Some(Action::Drop) || injector.draw_chance(rates.drop) {
            injector.counters.dropped_count += 1;
            return;
        }
        if injector.draw_chance(rates.replay) {
            injector.counters.replayed_count += 1;
            let delay = Duration::from_millis(1 << injector.random.random_range(0..=11));
            injector.deferred.push((delay, Deferred::Deliver(frame.to_vec())));
        }
        if frame.len() > LENGTH_BYTES && injector.draw_chance(rates.tamper) {
            injector.counters.tampered_count += 1;
            let byte_index = injector.random.random_range(LENGTH_BYTES..frame.len());
            frame[byte_index] ^= 1 << injector.random.random_range(0..8);
        }
        if injector.draw_chance(rates.delay) {
            injector.counters.delayed_count += 1;
            let delay = Duration::from_millis(injector.random.random_range(1..=50));
            injector.deferred.push((delay, Deferred::Deliver(frame.to_vec())));
        } else if self.reordered.is_none() && injector.draw_chance(rates.reorder) {
            injector.counters.reordered_count += 1;
            self.reordered = Some(frame.to_vec());
            injector.deferred.push((REORDER_TIMEOUT, Deferred::ReleaseReordered));
        } else {
            self.enqueue_frame(frame);
            self.release_reordered();
        }
    }

    pub fn handle_deferred(&mut self, deferred: Deferred) {
        match deferred {
            Deferred::Deliver(frame) if !self.is_full() => self.enqueue_frame(&frame),
            Deferred::Deliver(_) => {}
            Deferred::ReleaseReordered => self.release_reordered(),
        }
    }

    fn release_reordered(&mut self) {
        if let Some(frame) = self.reordered.take() {
            self.enqueue_frame(&frame);
        }
    }

    fn enqueue_frame(&mut self, frame: &[u8]) {
        match self.action {
            None => self.output.extend_from_slice(frame),
            Some(Action::Hold) => self.held.extend_from_slice(frame),
            Some(Action::Drop) => {}
        }
    }

    /// Writes until `receiver` would block. If the receiver is gone, the output is discarded: its
    /// own direction still has to deliver what it sent before it closed.
    pub fn flush(&mut self, receiver: &mut impl Write) {
        while self.output_offset < self.output.len() {
            match receiver.write(&self.output[self.output_offset..]) {
                Ok(written_bytes) => self.output_offset += written_bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    if self.output_offset >= MAX_OUTPUT_BYTES {
                        self.output.drain(..std::mem::take(&mut self.output_offset));
                    }
                    return;
                }
                Err(_) => break,
            }
        }
        self.output_offset = 0;
        // An idle direction keeps no buffer. There are 12,000 of them, and each sees bursts.
        self.output = Vec::new();
    }
}
