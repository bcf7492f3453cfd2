//! One array's writer, joined to its sockets.

use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayWriter, Peer, Slot, Timestamp};
use ramvault_transport::{Endpoint, EndpointEvent};

use super::senders::{FinishedJob, Job, JobSender};
use crate::ConnectionFailures;

/// From this many sectors, encoding an entry or sealing a message takes longer than waking a sender thread.
const MIN_JOB_SECTORS: usize = 16;

/// One array's sessions.
#[derive(Clone, Default)]
pub(super) struct ArrayLinks {
    pub connected_count: usize,
    pub failures: ConnectionFailures,
}

/// What arrays tell the volume, each item with its array's index.
#[derive(Default)]
pub(super) struct Reports {
    pub events: Vec<(usize, ArrayEvent)>,
    pub links: Vec<(usize, ArrayLinks)>,
    pub finished_delivery_count: usize,
}

impl Reports {
    pub fn is_empty(&self) -> bool {
        self.events.is_empty() && self.links.is_empty() && self.finished_delivery_count == 0
    }

    pub fn append(&mut self, other: Self) {
        self.events.extend(other.events);
        self.links.extend(other.links);
        self.finished_delivery_count += other.finished_delivery_count;
    }
}

pub(super) struct ArrayConnection {
    /// The array's index in the volume.
    pub index: usize,
    /// When this array next needs an iteration. Zero after any input.
    pub deadline: Timestamp,
    next_link_index: usize,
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
            next_link_index: 0,
            slot_count: slot_count as u8,
            writer,
            endpoint,
            have_links_changed: true,
            has_written: false,
        }
    }

    pub fn handle_readiness(&mut self, event: &mio::event::Event) {
        self.endpoint.handle_event(event);
        self.deadline = Timestamp::ZERO;
    }

    pub fn handle_command(&mut self, now: Timestamp, command: ArrayCommand) {
        self.has_written |= matches!(command, ArrayCommand::Write { .. });
        self.writer.handle_command(now, command);
        self.deadline = Timestamp::ZERO;
    }

    pub fn finish_job(&mut self, now: Timestamp, job: FinishedJob) {
        match job {
            FinishedJob::Encode(entry) => self.writer.handle_encoded_entry(entry),
            FinishedJob::Send(job) => self.endpoint.finish_send_job(now, job),
        }
        self.deadline = Timestamp::ZERO;
    }

    /// Reads from the sockets.
    pub fn receive(&mut self, now: Timestamp, reports: &mut Reports) {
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
        reports.links.extend(self.take_changed_links().map(|links| (self.index, links)));
        self.collect_events(reports);
    }

    /// Runs the timers, group-commits the queued commands, writes to the sockets, and sets the next deadline.
    pub fn send(&mut self, now: Timestamp, reports: &mut Reports) {
        self.writer.flush(now);
        while let Some(transmit) = self.writer.poll_transmit() {
            self.endpoint.send(now, &transmit);
        }
        self.finish_send(now, reports);
    }

    /// Like `send`, for a thread that callers wait for. It leaves large jobs to `senders`, and writes to at most
    /// one member's socket itself, because each write can take tens of microseconds to wake that member. It writes
    /// to all relays (`journal/relay.md`).
    pub fn send_in_steps(&mut self, now: Timestamp, senders: Option<&JobSender>, reports: &mut Reports) {
        // A send to the queue fails only after every sender thread has panicked, which stops the volume.
        self.writer.flush_with_encoder(now, |job| match senders {
            Some(senders) if job.get_sector_count() >= MIN_JOB_SECTORS => {
                let _ = senders.send(Job::Encode(job));
                None
            }
            _ => Some(job.run()),
        });
        while let Some(transmit) = self.writer.poll_transmit() {
            self.endpoint.defer_send(now, transmit);
        }
        let has_written = self.run_next_job(now, senders);
        self.finish_send(now, reports);
        if has_written {
            self.deadline = Timestamp::ZERO;
        }
    }

    /// Visits the links in turn. Returns true after a write to a member's socket, and false if no job is left.
    fn run_next_job(&mut self, now: Timestamp, senders: Option<&JobSender>) -> bool {
        while let Some(mut job) = self.endpoint.take_send_job(self.next_link_index) {
            self.next_link_index = job.get_link_index() + 1;
            if let Some(senders) = senders.filter(|_| job.count_sectors() >= MIN_JOB_SECTORS) {
                let _ = senders.send(Job::Send(job));
            } else {
                let is_relayed = job.is_relayed();
                job.run();
                self.endpoint.finish_send_job(now, job);
                if !is_relayed {
                    return true;
                }
            }
        }
        false
    }

    fn finish_send(&mut self, now: Timestamp, reports: &mut Reports) {
        self.endpoint.flush(now);
        self.collect_events(reports);
        let deadlines = [self.writer.poll_timeout(), self.endpoint.poll_timeout()];
        self.deadline = deadlines.into_iter().flatten().min().unwrap_or(Timestamp::MAX);
    }

    fn collect_events(&mut self, reports: &mut Reports) {
        reports
            .events
            .extend(std::iter::from_fn(|| self.writer.poll_event()).map(|event| (self.index, event)));
    }

    fn take_changed_links(&mut self) -> Option<ArrayLinks> {
        if !std::mem::take(&mut self.have_links_changed) {
            return None;
        }
        let slots = (0..self.slot_count).map(Slot);
        let failures: ConnectionFailures = (slots.filter(|&slot| !self.endpoint.is_connected(slot)))
            .map(|slot| (slot.index(), self.endpoint.get_last_refusal(slot).cloned()))
            .collect();
        Some(ArrayLinks { connected_count: usize::from(self.slot_count) - failures.iter().count(), failures })
    }

    /// Sends the final `commit`, without which the last entries stay provisional until a seal, and the detach notice.
    pub fn send_final_commit(&mut self, now: Timestamp) {
        if self.has_written {
            self.writer.handle_command(now, ArrayCommand::Confirm { token: u64::MAX });
            self.writer.flush(now);
        }
        self.writer.announce_detach();
        while let Some(transmit) = self.writer.poll_transmit() {
            self.endpoint.send(now, &transmit);
        }
        self.finish_send(now, &mut Reports::default());
        while self.run_next_job(now, None) {}
    }
}
