//! One array's writer, joined to its sockets.

use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayWriter, Peer, Slot, Timestamp};
use ramvault_transport::{Endpoint, EndpointEvent};

use super::senders::{FinishedJob, Job, SenderPool};
use super::shared_state::ArrayLinks;
use crate::ConnectionFailures;

pub(super) struct ArrayConnection {
    /// The array's index in the volume.
    pub index: usize,
    /// When this array next needs an iteration. Zero after any input.
    pub deadline: Timestamp,
    pub senders: Option<SenderPool>,
    slot_count: u8,
    writer: ArrayWriter,
    endpoint: Endpoint,
    have_links_changed: bool,
    has_written: bool,
}

impl ArrayConnection {
    pub fn new(index: usize, slot_count: usize, writer: ArrayWriter, endpoint: Endpoint) -> Self {
        Self {
            index,
            deadline: Timestamp::ZERO,
            senders: None,
            slot_count: slot_count as u8,
            writer,
            endpoint,
            have_links_changed: true,
            has_written: false,
        }
    }

    pub fn is_awaiting_read_replies(&self) -> bool {
        self.writer.is_awaiting_read_replies()
    }

    pub fn handle_readiness(&mut self, event: &mio::event::Event) {
        self.endpoint.handle_event(event);
        self.deadline = Timestamp::ZERO;
    }

    pub fn handle_command(&mut self, now: Timestamp, command: ArrayCommand) {
        if let ArrayCommand::Write { writes, .. } = &command {
            self.has_written = true;
            if let Some(senders) = &mut self.senders {
                senders.record_writes(writes.iter().filter(|(_, value)| value.is_some()).count());
            }
        }
        self.writer.handle_command(now, command);
        self.deadline = Timestamp::ZERO;
    }

    pub fn finish_jobs(&mut self, now: Timestamp) {
        while let Some(job) = self.senders.as_ref().and_then(SenderPool::poll_finished_job) {
            match job {
                FinishedJob::Encode(entry) => self.writer.handle_encoded_entry(entry),
                FinishedJob::Send(job) => self.endpoint.finish_send_job(now, job),
            }
            self.deadline = Timestamp::ZERO;
        }
    }

    pub fn get_active_senders(&mut self, now: Timestamp) -> Option<&SenderPool> {
        let senders = self.senders.as_mut()?;
        senders.is_needed(now).then_some(senders)
    }

    /// Reads from the sockets, and appends the writer's events to `events`.
    pub fn receive(&mut self, now: Timestamp, events: &mut Vec<(usize, ArrayEvent)>) {
        while let Some(event) = self.endpoint.poll_event(now) {
            self.have_links_changed |= !matches!(event, EndpointEvent::Message { .. });
            match event {
                EndpointEvent::Message { from, message } => {
                    if let (Peer::Member(enclave), Body::Blank) = (from, &message.body)
                        && let Some(slot) = self.endpoint.find_assigned_slot(enclave.key)
                    {
                        self.writer.record_assigned_slot(enclave.key, slot);
                    }
                    self.writer.handle_message(now, from, message);
                }
                EndpointEvent::Connected(slot) => self.writer.handle_connect(now, slot),
                EndpointEvent::Disconnected(slot) => self.writer.handle_disconnect(now, slot),
                EndpointEvent::Refused { .. } => {}
            }
        }
        self.endpoint.raise_min_release(now, self.writer.record().min_release);
        self.endpoint.handle_timeout(now);
        self.collect_events(events);
    }

    /// Runs the timers, group-commits the queued commands, writes to the sockets, and sets the next deadline.
    pub fn send(&mut self, now: Timestamp, events: &mut Vec<(usize, ArrayEvent)>) {
        let is_parallel = self.get_active_senders(now).is_some();
        self.writer.flush_with_encoder(now, |job| match &self.senders {
            Some(senders) if is_parallel => {
                senders.submit_job(Job::Encode(job));
                None
            }
            _ => Some(job.run()),
        });
        while let Some(transmit) = self.writer.poll_transmit() {
            if is_parallel {
                self.endpoint.defer_send(now, transmit);
            } else {
                self.endpoint.send(now, &transmit);
            }
        }
        if let Some(senders) = &self.senders {
            self.endpoint.take_send_jobs().for_each(|job| senders.submit_job(Job::Send(job)));
        }
        self.endpoint.flush(now);
        self.collect_events(events);
        let deadlines = [self.writer.poll_timeout(), self.endpoint.poll_timeout()];
        self.deadline = deadlines.into_iter().flatten().min().unwrap_or(Timestamp::MAX);
    }

    fn collect_events(&mut self, events: &mut Vec<(usize, ArrayEvent)>) {
        events.extend(std::iter::from_fn(|| self.writer.poll_event()).map(|event| (self.index, event)));
    }

    pub fn take_changed_links(&mut self) -> Option<ArrayLinks> {
        if !std::mem::take(&mut self.have_links_changed) {
            return None;
        }
        let slots = (0..self.slot_count).map(Slot);
        let failures: ConnectionFailures = (slots.filter(|&slot| !self.endpoint.is_connected(slot)))
            .map(|slot| (slot.index(), self.endpoint.get_last_refusal(slot).cloned()))
            .collect();
        Some(ArrayLinks { connected_count: usize::from(self.slot_count) - failures.iter().count(), failures })
    }

    /// Sends the final `commit`. Members would otherwise keep the last entries provisional until they seal.
    pub fn send_final_commit(&mut self, now: Timestamp) {
        if self.has_written {
            self.writer.handle_command(now, ArrayCommand::Confirm { token: u64::MAX });
            self.send(now, &mut Vec::new());
        }
    }
}
