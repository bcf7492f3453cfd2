//! One array's writer, joined to its sockets.

use std::sync::Arc;
use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{
    ArrayCommand, ArrayEvent, ArrayWriter, BodyBytes, EncodedEntry, LabelJob, Peer, Slot, Timestamp,
};
use ramvault_transport::{EndpointEvent, EndpointId, EndpointRef, Transport};

use super::dispatch::Dispatcher;
use crate::{Address, ConnectionFailures};

/// One array's sessions.
#[derive(Clone, Default)]
pub(super) struct ArrayLinks {
    pub connected_count: usize,
    pub failures: ConnectionFailures,
    /// By slot, the address of its last session.
    pub addresses: Vec<Option<Address>>,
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
    slot_count: u8,
    writer: ArrayWriter,
    endpoint: EndpointId,
    addresses: Vec<Option<Address>>,
    have_links_changed: bool,
    has_written: bool,
}

impl ArrayConnection {
    pub fn new(index: usize, slot_count: usize, writer: ArrayWriter, endpoint: EndpointId) -> Self {
        Self {
            index,
            deadline: Timestamp::ZERO,
            slot_count: slot_count as u8,
            writer,
            endpoint,
            addresses: vec![None; slot_count],
            have_links_changed: true,
            has_written: false,
        }
    }

    pub fn set_body_allocator(&mut self, copy_body: fn(&[u8]) -> Arc<BodyBytes>) {
        self.writer.set_body_allocator(copy_body);
    }

    pub fn handle_command(&mut self, now: Timestamp, command: ArrayCommand) {
        self.has_written |= matches!(command, ArrayCommand::Write { .. });
        self.writer.handle_command(now, command);
        self.deadline = Timestamp::ZERO;
    }

    pub fn get_read_interval(&self) -> Option<Duration> {
        self.writer.get_read_interval()
    }

    pub fn handle_encoded_entry(&mut self, entry: EncodedEntry) {
        self.writer.handle_encoded_entry(entry);
        self.deadline = Timestamp::ZERO;
    }

    /// `finish_receive` runs the jobs that this has not taken.
    pub fn poll_label_job(&mut self) -> Option<LabelJob> {
        self.writer.poll_label_job()
    }

    pub fn handle_event(&mut self, now: Timestamp, transport: &Transport, event: EndpointEvent) {
        self.deadline = Timestamp::ZERO;
        self.have_links_changed |= !matches!(event, EndpointEvent::Message { .. });
        match event {
            EndpointEvent::Message { from, message } => {
                if let (Peer::Member(enclave), Body::Blank) = (from, &message.body)
                    && let Some(slot) = transport.get_endpoint(self.endpoint).find_assigned_slot(enclave.key)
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

    /// Call after an iteration's events.
    pub fn finish_receive(&mut self, now: Timestamp, transport: &mut Transport, reports: &mut Reports) {
        transport.get_endpoint_mut(self.endpoint).raise_min_release(now, self.writer.record().min_release);
        let links = self.take_changed_links(&transport.get_endpoint(self.endpoint));
        reports.links.extend(links.map(|links| (self.index, links)));
        self.collect_events(reports);
    }

    /// Runs the timers, group-commits the queued commands, queues the messages, and sets the next deadline.
    pub fn send(&mut self, now: Timestamp, transport: &mut Transport, reports: &mut Reports) {
        self.writer.flush(now);
        self.queue_messages(now, transport);
        self.finish_send(reports);
    }

    /// Like `send`, for a thread that callers wait for. It leaves the messages to jobs.
    pub fn defer_send(
        &mut self,
        now: Timestamp,
        transport: &mut Transport,
        dispatcher: &Dispatcher,
        reports: &mut Reports,
    ) {
        self.writer.flush_with_encoder(now, |job| dispatcher.encode_entry(job));
        while let Some((destination, message)) = self.writer.poll_pending_message() {
            transport.defer_send(now, self.endpoint, destination, message);
        }
        self.finish_send(reports);
    }

    fn queue_messages(&mut self, now: Timestamp, transport: &mut Transport) {
        while let Some(transmit) = self.writer.poll_transmit() {
            transport.get_endpoint_mut(self.endpoint).send(now, &transmit);
        }
    }

    fn finish_send(&mut self, reports: &mut Reports) {
        self.collect_events(reports);
        self.deadline = self.writer.poll_timeout().unwrap_or(Timestamp::MAX);
    }

    fn collect_events(&mut self, reports: &mut Reports) {
        reports
            .events
            .extend(std::iter::from_fn(|| self.writer.poll_event()).map(|event| (self.index, event)));
    }

    fn take_changed_links(&mut self, endpoint: &EndpointRef<'_>) -> Option<ArrayLinks> {
        if !std::mem::take(&mut self.have_links_changed) {
            return None;
        }
        let slots = (0..self.slot_count).map(Slot);
        let failures: ConnectionFailures = (slots.filter(|&slot| !endpoint.is_connected(slot)))
            .map(|slot| (slot.index(), endpoint.get_last_refusal(slot).cloned()))
            .collect();
        for (slot, address) in (0..).map(Slot).zip(&mut self.addresses) {
            *address = endpoint.get_address(slot).cloned().or(address.take());
        }
        let addresses = self.addresses.clone();
        Some(ArrayLinks {
            connected_count: usize::from(self.slot_count) - failures.iter().count(),
            failures,
            addresses,
        })
    }

    /// Sends the final `commit`, without which the last entries stay provisional until a seal, and the detach notice.
    pub fn send_final_commit(&mut self, now: Timestamp, transport: &mut Transport) {
        if self.has_written {
            self.writer.handle_command(now, ArrayCommand::Confirm { token: u64::MAX });
            self.writer.flush(now);
        }
        self.writer.announce_detach();
        self.queue_messages(now, transport);
    }
}
