//! A member's side of a signer's probe and attach.

use std::time::Duration;

use crate::member::Member;
use crate::message::{Attach, Body, OwnerQuery, Presence};
use crate::{Destination, Lease, Lifecycle, NodeKey, Owner, Record, Timestamp};

/// How long after its challenge a request may still fence the owner. A signer repeats its request, with
/// a newer challenge, at least once a second, so an older request is from one that has given up.
const ATTACH_LIFETIME: Duration = Duration::from_secs(3);

/// A signer's request to become the owner.
#[derive(Clone, Copy)]
pub(super) struct OwnerRequest {
    pub owner: Owner,
    lifecycle: Lifecycle,
    lease: Lease,
}

impl OwnerRequest {
    /// Returns true if the record after `record` may grant the request.
    pub fn is_valid(&self, record: &Record, now: Timestamp) -> bool {
        self.lease.is_valid(now)
            && self.owner.epoch > record.get_epoch()
            && self.lifecycle == record.lifecycle
    }
}

impl Member {
    pub(in crate::member) fn handle_inquiry(&mut self, key: NodeKey, should_check_peers: bool) {
        let is_owner_idle = self.replication.last_message_time() + self.config.orphan_timeout <= self.now;
        if let Some(owner) = self
            .record
            .owner
            .filter(|_| (is_owner_idle || should_check_peers) && self.replication.is_owner_connected())
        {
            // An unanswered message makes the transport find out whether the owner's machine is still there.
            self.send(Destination::Node(owner.key), Body::GetRecord);
        }
        let (mut lacks_quorum, mut has_peer_quorum) = (false, false);
        if should_check_peers {
            // On an idle array, silence may date from a partition that healed long ago.
            let series = self.seal.peer_check_times.filter(|&(_, last)| self.now < last + ATTACH_LIFETIME);
            let first = series.map_or(self.now, |(first, _)| first);
            self.seal.peer_check_times = Some((first, self.now));
            // The owner needs no links between the members, so a standby must not fence one that still uses them.
            let is_in_use = self
                .seal
                .owner_quorum_time
                .is_some_and(|time| first <= time && self.now < time + ATTACH_LIFETIME);
            lacks_quorum =
                !is_in_use && first + self.config.vacancy_timeout <= self.now && self.guess_lacks_quorum();
            let peers = self.get_other_slots();
            let voter_count = std::mem::take(&mut self.seal.linked_voters).intersection(peers).len() + 1;
            // Only a voter can propose the seal of an attach.
            has_peer_quorum =
                self.is_voter() && series.is_some() && voter_count >= self.geometry.read_quorum();
            let probe_id = self.create_request_id();
            self.send_request(peers, &Body::Probe { probe_id });
        }
        self.send_presence(key, lacks_quorum, has_peer_quorum);
    }

    pub(in crate::member) fn forward_owner_query(&mut self, standby: NodeKey, stamp: u64) {
        if let Some(owner) = self.record.owner.filter(|_| self.replication.is_owner_connected()) {
            self.send(Destination::Node(owner.key), Body::OwnerQuery(OwnerQuery { standby, stamp }));
        }
    }

    pub(in crate::member) fn handle_attach(&mut self, key: NodeKey, attach: Attach) {
        self.send_presence(key, false, false);
        // The challenge also dates a request that waited in a socket while this member was paused.
        let Some(challenge) = attach.challenge else { return };
        let request = OwnerRequest {
            owner: Owner { key, epoch: attach.epoch, is_version_2: true },
            lifecycle: attach.lifecycle,
            lease: Lease::from_challenge(challenge, self.now, ATTACH_LIFETIME),
        };
        if attach.lifecycle != self.record.lifecycle {
            self.refuse_attach(key);
        }
        if !request.is_valid(&self.record, self.now) {
            return;
        }
        self.expire_owner_request();
        match &mut self.seal.reasons.owner {
            Some(pending) if pending.owner == request.owner => {
                pending.lease = pending.lease.max(request.lease);
            }
            Some(pending) if pending.owner.epoch >= request.owner.epoch => {}
            pending => {
                *pending = Some(request);
                self.add_request();
            }
        }
    }

    pub(super) fn expire_owner_request(&mut self) {
        self.seal.reasons.owner.take_if(|request| !request.is_valid(&self.record, self.now));
    }

    fn send_presence(&mut self, key: NodeKey, lacks_quorum: bool, has_peer_quorum: bool) {
        let presence = Presence {
            progress: self.get_progress(),
            challenge: self.now,
            is_owner_connected: self.record.owner.is_some() && self.replication.is_owner_connected(),
            lacks_quorum,
            is_spare_memory_full: self.storage.spare_count() >= self.spare_limit,
            has_peer_quorum: Some(has_peer_quorum),
            is_missing_ranges: self.is_refill_blocked(),
            has_owner_detached: Some(
                self.replication.detached_owner().is_some_and(|key| self.record.is_owner(key)),
            ),
        };
        self.send_backup_record(Destination::Node(key));
        self.send_copy_target_record(Destination::Node(key));
        self.send(Destination::Node(key), Body::Presence(presence));
    }
}
