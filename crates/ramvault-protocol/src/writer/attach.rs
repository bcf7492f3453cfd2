//! Becoming the owner, following the records, and being fenced.

use std::sync::Arc;

use super::ArrayWriter;
use super::link::{Link, Tally};
use crate::backoff::{compute_backoff, find_earliest};
use crate::message::{Attach, Body};
use crate::{ArrayEvent, Destination, Epoch, Lifecycle, Record, Slot};

/// About 300 ms. Until then a missing quorum is usually still connecting, and members need not test their links.
const PEER_CHECK_RETRY_COUNT: u32 = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Request {
    /// Without it, the writer asks for the epoch after that of the newest record it knows, or `min_epoch`.
    pub fixed_epoch: Option<Epoch>,
    pub min_epoch: Epoch,
    pub lifecycle: Lifecycle,
    pub should_await_restore: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    Idle,
    Probing,
    Attaching(Request),
    Attached,
    Fenced,
}

impl ArrayWriter {
    pub(super) fn start_probe(&mut self) {
        if self.state == State::Idle {
            self.state = State::Probing;
            self.links.iter_mut().for_each(|link| link.retry_now(self.now));
        }
    }

    /// Forgets every answer, so that a quorum is one of answers to later requests.
    pub(super) fn restart_as_probe(&mut self) {
        self.links.fill_with(Link::default);
        (self.reported_probe, self.label_check, self.has_peer_quorum, self.owner_reports) =
            (None, None, None, None);
        (self.state, self.is_checking_lifecycle, self.is_former_owner) = (State::Idle, false, true);
        self.start_probe();
    }

    pub(super) fn start_attach(&mut self, request: Request) {
        self.start_probe();
        if self.state == State::Probing {
            self.state = State::Attaching(request);
            self.lag.restart();
            self.check_owner();
        }
    }

    /// A check of the lifecycle asks for an epoch that is already taken, so the members can only refuse it.
    pub(super) fn get_request(&self) -> Option<Request> {
        match self.state {
            State::Attaching(request) => Some(request),
            State::Probing if self.is_checking_lifecycle && self.record.lifecycle != Lifecycle::Active => {
                Some(Request { fixed_epoch: Some(self.record.get_epoch()), ..Request::default() })
            }
            _ => None,
        }
    }

    /// Returns `None` while this writer could not use the array, so that it fences nobody in vain.
    fn create_attach_request(&self) -> Option<Attach> {
        let Request { fixed_epoch, min_epoch, lifecycle, .. } = self.get_request()?;
        let epoch = fixed_epoch.unwrap_or(self.record.get_epoch().saturating_add(1).max(min_epoch));
        (self.has_read_quorum() && self.get_restore_wait_deadline().is_none()).then_some(Attach {
            epoch,
            challenge: None,
            spares_version_1_owner: false,
            lifecycle,
        })
    }

    /// Sends each slot an `Attach` if it has given a challenge, and otherwise an `Inquire`.
    pub(super) fn send_attach_requests(&mut self) {
        self.drive_restore_wait();
        let (request, has_quorum) = (self.create_attach_request(), self.has_read_quorum());
        let timeout = self.get_retry_timeout() * 2;
        let get_retry_time = |link: &Link| {
            link.early_retry_time.unwrap_or(link.last_send_time + compute_backoff(timeout, link.retry_count))
        };
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            let challenge = link.presence.map(|presence| presence.challenge);
            let request = request.filter(|_| challenge.is_some());
            if request.is_some() && link.is_inquiring {
                link.retry_now(self.now);
            }
            if get_retry_time(link) <= self.now {
                link.retry_count = if link.early_retry_time.take().is_some() {
                    0
                } else {
                    link.retry_count.saturating_add(1)
                };
                (link.last_send_time, link.is_inquiring) = (self.now, request.is_none());
                link.record_request(self.now);
                let is_overdue = link.retry_count >= PEER_CHECK_RETRY_COUNT;
                let should_check_peers = (!has_quorum && is_overdue) || self.has_peer_quorum == Some(false);
                let body = request.map_or(Body::Inquire { should_check_peers }, |request| {
                    Body::Attach(Attach { challenge, ..request })
                });
                // The address finds a successor of the listed member, and the key finds a member that has moved.
                let slot = Slot(index as u8);
                let member = self.record.get_destination(slot).filter(|_| link.retry_count % 2 == 1);
                self.send(member.unwrap_or(Destination::Address(slot)), body);
                if is_overdue && self.state == State::Probing {
                    self.send_owner_query(slot);
                }
            }
        }
        self.send_deadline = find_earliest(self.links.iter().map(|link| Some(get_retry_time(link))));
    }

    pub(super) fn learn_record(&mut self, record: Arc<Record>) {
        // While this writer is the owner, every sequence number comes from it.
        let is_plausible =
            !(self.is_attached() && record.is_owner(self.key) && record.start > self.log.assigned);
        if !record.can_follow(&self.record) || !is_plausible {
            return;
        }
        let old_record = std::mem::replace(&mut self.record, record);
        for (link, (old_slot, new_slot)) in
            self.links.iter_mut().zip(old_record.slots.iter().zip(&self.record.slots))
        {
            if old_slot != new_slot {
                *link = Link::default();
            }
            // Members have erased the entries above `start`, so those are sent again.
            link.tally = Tally { sent_through: self.record.start, ..Tally::default() };
            link.retry_now(self.now);
            // The challenge stays valid, but the rest described another owner.
            if let Some(presence) = link.presence.as_mut().filter(|_| old_record.owner != self.record.owner) {
                presence.is_owner_connected = true;
                presence.has_owner_detached = presence.has_owner_detached.and(Some(false));
            }
        }
        self.lag.restart();
        // The seal may have lost a label that the check has already passed.
        if self.record.majority_segment > old_record.majority_segment {
            self.restart_label_check();
        }
        if (self.is_attached() || self.is_former_owner)
            && self.record.majority_segment > old_record.majority_segment
        {
            let last_kept_token = self.find_last_open_token(self.record.start);
            self.events.push_back(ArrayEvent::MajoritySealed { last_kept_token });
        }
        self.check_owner();
        if self.is_attached() {
            // A member that is still in the old segment would drop the messages that follow.
            for slot in self.record.get_occupied_slots().iter() {
                self.send_to_slot(slot, Body::Record(self.record.clone()));
                self.announce_export(slot);
                self.send_backup_record(slot);
                self.send_copy_target_record(slot);
            }
            self.restart_reads();
            self.scan.restart_ranges();
            self.raise_commit(self.record.start);
            self.log.restore_stripes();
        }
    }

    fn check_owner(&mut self) {
        self.check_lifecycle();
        let (epoch, is_owner) = (self.record.get_epoch(), self.record.is_owner(self.key));
        match self.state {
            State::Attaching(_) if is_owner => {
                self.state = State::Attached;
                self.log.start_at(self.record.start);
                self.events.push_back(ArrayEvent::Attached { epoch });
                self.events
                    .extend((self.record.majority_segment.0 > 0).then_some(ArrayEvent::EarlierMajoritySeal));
            }
            State::Attaching(Request { fixed_epoch: Some(own_epoch), .. }) if own_epoch <= epoch => {
                self.stop(ArrayEvent::Fenced { epoch })
            }
            State::Attaching(Request { min_epoch, .. }) if (1..=epoch).contains(&min_epoch) => {
                self.state = State::Probing
            }
            State::Attached if !is_owner => self.stop(ArrayEvent::Fenced { epoch }),
            _ => {}
        }
    }

    /// `event` is the last one.
    pub(super) fn stop(&mut self, event: ArrayEvent) {
        self.clear_state();
        self.events.push_back(event);
    }

    pub(super) fn clear_state(&mut self) {
        self.state = State::Fenced;
        self.log = Default::default();
        self.reads = Default::default();
        self.scan = Default::default();
        self.waiters = Default::default();
        self.outbox.clear();
    }
}

#[cfg(test)]
mod tests {
    use ramvault_codec::{DataKey, Geometry};

    use super::*;
    use crate::{
        ArrayCommand, Genesis, Identity, Message, NodeKey, Owner, Peer, Segment, Timestamp, Version,
        WriterConfig, WriterSetup,
    };

    #[test]
    fn a_record_that_exhausts_the_sequence_numbers_is_ignored() {
        let genesis = Genesis {
            geometry: Geometry::new(4, 1, 32).unwrap(),
            sector_count: 1,
            platform_key: [0; 32],
            release_key: [0; 32],
            credential_key: [0; 32],
            min_release: 1,
            founders: (0..5).map(|index| Identity { key: NodeKey([index; 32]), release: 1 }).collect(),
            import_source: None,
        };
        let (now, key, sender) = (Timestamp::ZERO, NodeKey([9; 32]), Peer::Member(genesis.founders[0]));
        let (segment, owner) = (Segment(1), Some(Owner { key, epoch: 1, is_version_2: true }));
        let record = Record { segment, owner, ..genesis.create_first_record() };
        let (data_key, config) = (DataKey::from_bytes([1; 32]), WriterConfig::default());
        let mut writer = ArrayWriter::new(WriterSetup { genesis, key, data_key, seed: [2; 32], config }, now);
        writer.handle_command(now, ArrayCommand::Attach { epoch: None });
        for (start, expected) in
            [(u64::MAX, None), (u64::MAX - 1, None), (7, Some(ArrayEvent::Attached { epoch: 1 }))]
        {
            let body = Body::Record(Arc::new(Record { start: Version(start), ..record.clone() }));
            writer.handle_message(now, sender, Message { segment, body });
            writer.flush(now);
            let mut events = std::iter::from_fn(|| writer.poll_event());
            assert_eq!(
                events.find(|event| !matches!(event, ArrayEvent::Members(_))),
                expected,
                "start {start}"
            );
        }
    }
}
