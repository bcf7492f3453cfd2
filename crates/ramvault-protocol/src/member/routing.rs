//! Checks the segment, the sender and the role for each message, and passes it to the group that handles it.

use super::recovery::CatchUpReply;
use super::replication::ReplyKind;
use super::seal::LevelRequest;
use super::{Member, Role};
use crate::message::Body;
use crate::{Destination, Identity, Message, Peer, Record, Slot};

impl Member {
    pub(super) fn route_message(&mut self, from: Peer, Message { segment, body }: Message) {
        if self.role == Role::Retired {
            return;
        }
        let sender = Destination::Node(from.key());
        let is_retired_by =
            |record: &Record| matches!(from, Peer::Member(member) if member.release < record.min_release);
        let is_retired_build = is_retired_by(&self.record);
        match body {
            // A replaced member whose peers have all been replaced too reaches the others only with this message.
            Body::Record(record)
                if record.segment < self.record.segment
                    && self.record.find_slot(from.key()).is_none()
                    && matches!(from, Peer::Member(_)) =>
            {
                self.send(sender, Body::Record(self.record.clone()));
            }
            Body::Record(record)
                if matches!(from, Peer::Client(_)) && record.format < crate::RecordFormat::V6 =>
            {
                self.request_complete_record(&record)
            }
            // A blank enclave knows only the genesis's `min_release`, and passes the record on to the voters.
            Body::Record(record) if !is_retired_build && !is_retired_by(&record) => {
                self.handle_record(from.key(), record)
            }
            Body::Record(_) => self.counters.refused_messages += 1,
            Body::OwnerHasDetached if self.record.is_owner(from.key()) => {
                self.replication.record_detach(from.key())
            }
            Body::DetachedOwner(key)
                if matches!(from, Peer::Member(_)) && !is_retired_build && self.record.is_owner(key) =>
            {
                self.replication.record_detach(key)
            }
            Body::OwnerHasStartedExport if self.record.is_owner(from.key()) => {
                self.replication.record_export()
            }
            Body::BackupRecord(record) if !is_retired_build => self.handle_backup_record(record),
            Body::CopyTargetRecord(record) if !is_retired_build => self.handle_copy_target_record(record),
            _ if segment < self.record.segment || is_retired_build => {
                self.counters.refused_messages += 1;
                self.send(sender, Body::Record(self.record.clone()));
            }
            _ if segment > self.record.segment => self.send(sender, Body::GetRecord),
            body if self.role == Role::Prefilling => self.handle_message_as_candidate(from, body),
            body => match from {
                Peer::Client(_) if !self.is_listed() => self.send(sender, Body::Blank),
                Peer::Member(_) if !self.is_listed() => {}
                Peer::Client(key) => self.handle_client_message(key, body),
                Peer::Member(identity) => self.admit_enclave_message(identity, body),
            },
        }
    }

    pub(super) fn handle_enclave_message(&mut self, identity: Identity, body: Body) {
        match (self.record.find_slot(identity.key), body) {
            (Some(slot), body) => self.handle_peer_message(slot, body),
            (None, Body::Join { slot, domain, .. }) if !self.has_domain_capacity(slot, domain) => {
                self.counters.domain_refusals += 1
            }
            (None, Body::Join { slot, replaces, margin, has_seen_exit, domain }) => {
                self.handle_join(identity, slot, replaces, margin, has_seen_exit, domain);
                self.send_refill_check()
            }
            (None, body) => {
                self.forward_repair_hints(identity.key, &body);
                self.handle_candidate_message(identity, body)
            }
        }
    }

    fn handle_client_message(&mut self, key: crate::NodeKey, body: Body) {
        match body {
            Body::Inquire { should_check_peers } => self.handle_inquiry(key, should_check_peers),
            Body::Attach(attach) => self.handle_attach(key, attach),
            Body::GetRecord => {}
            Body::OwnerQuery(query) => self.forward_owner_query(key, query.stamp),
            Body::FetchLabels(fetch) if !self.record.is_owner(key) => self.handle_label_check(key, fetch),
            _ if !self.record.is_owner(key) => self.counters.refused_messages += 1,
            Body::ChangeLifecycle(lifecycle) => self.handle_lifecycle_request(lifecycle),
            body @ Body::OwnerReport { query, .. } => self.send(Destination::Node(query.standby), body),
            Body::OwnerHasQuorum => self.seal.record_owner_quorum(self.now),
            Body::Write(write) => self.handle_write(write),
            Body::Fetch(fetch) => self.handle_read(fetch, ReplyKind::Shards),
            Body::FetchLabels(fetch) => self.handle_read(fetch, ReplyKind::LabelAndHeader),
            Body::LabelScan(scan) => self.handle_label_scan(key, scan),
            Body::FetchHeaders(fetch) => self.handle_read(fetch, ReplyKind::Header),
            Body::RepairHint { sectors } => self.handle_repair_hint(&sectors),
            _ => self.counters.refused_messages += 1,
        }
    }

    pub(super) fn handle_peer_message(&mut self, from: Slot, body: Body) {
        self.membership.hints_mut().record_answer(from);
        self.cancel_refill_check(from);
        if let Some(progress) = body.get_progress() {
            self.adopt_progress(from, progress);
            if !progress.is_voter && from != self.slot && matches!(body, Body::Status { .. }) {
                self.replace_decoder(from);
            }
        }
        if let Body::ProbeReply { probe_id, progress, .. } = body {
            if progress.is_voter {
                self.seal.record_linked_voter(from);
            }
            self.repeat_lost_catch_up(from, probe_id);
        }
        let Some(body) = self.handle_shard_reply(from, body) else { return };
        match body {
            Body::Status { is_request: true, .. } => self.send_status(from),
            Body::Status { is_request: false, .. } | Body::GetRecord => {}
            Body::RepairHint { sectors } => self.handle_repair_hint(&sectors),
            Body::Refill { range, first_needed_range } if self.is_voter() || from == self.slot => {
                self.handle_refill_request(from, range, first_needed_range);
            }
            Body::RefillCheck { request_id, restarted_slots } => {
                self.handle_refill_check(from, request_id, restarted_slots)
            }
            Body::RefillCheckReply { request_id, needs_gather } => {
                self.handle_refill_check_reply(from, request_id, needs_gather)
            }
            Body::UnknownSectors(page) => self.handle_unknown_sectors(from, page),
            Body::Probe { probe_id } => self.handle_probe(from, probe_id),
            Body::Fetch(fetch) => self.handle_peer_fetch(from, &fetch),
            Body::FetchSuspect(fetch) => {
                self.record_peer_repair(from, &fetch.sectors);
                self.handle_peer_fetch(from, &fetch)
            }
            Body::MajorityPrepare { ballot, round_trip } => self.handle_prepare(from, ballot, round_trip),
            // This joiner's repair may wait for a dead slot, whose replacement may wait for a forced level.
            Body::Prepare { ballot, round_trip } if self.has_copied_all_ranges() => {
                self.handle_prepare(from, ballot, round_trip)
            }
            Body::CatchUp { request_id, .. } if !self.is_voter() => {
                let (progress, shards) = (self.get_progress(), Default::default());
                self.send_to_slot(from, Body::FetchDeclined { request_id, progress, shards })
            }
            // A member that is still refilling cannot tell "never written" from "not copied yet".
            _ if !self.is_voter() => self.send_status(from),
            Body::FetchLabels(fetch) => self.handle_tag_check(from, fetch),
            Body::CatchUp { request_id, after, until } => {
                self.handle_catch_up(from, request_id, after, until)
            }
            Body::GetUnknownSectors { first_sector } => {
                self.handle_unknown_sectors_request(from, first_sector)
            }
            Body::PartialCatchUp { request_id, after, until } => {
                self.handle_partial_catch_up(from, request_id, after, until)
            }
            Body::Prepare { ballot, round_trip } => self.handle_prepare(from, ballot, round_trip),
            Body::Level { ballot, start, is_forced } => {
                self.handle_level(from, LevelRequest { ballot, start, is_forced, majority: None })
            }
            Body::MajorityLevel { ballot, start, promisers } => {
                let majority = Some(promisers);
                self.handle_level(from, LevelRequest { ballot, start, is_forced: true, majority })
            }
            Body::Accept { ballot, record } => self.handle_accept(from, ballot, record),
            body => self.handle_proposal_reply(from, body),
        }
    }

    /// Returns `body` unless it answers a request for shards.
    pub(super) fn handle_shard_reply(&mut self, from: Slot, body: Body) -> Option<Body> {
        match body {
            Body::FetchReply { request_id, shards, .. } => {
                self.handle_tag_check_reply(from, request_id);
                self.handle_fetch_reply(from, request_id, shards)
            }
            Body::FetchDeclined { request_id, shards, .. } => {
                self.handle_fetch_declined(from, request_id, shards);
                self.handle_catch_up_declined(from, request_id)
            }
            Body::CatchUpReply { request_id, progress, through, shards } => {
                self.handle_catch_up_reply(
                    request_id,
                    CatchUpReply {
                        from,
                        commit: progress.commit,
                        protected: progress.protected,
                        through,
                        unknown_through: None,
                        shards,
                    },
                );
            }
            Body::PartialCatchUpReply { request_id, progress, through, unknown_through, shards } => {
                self.update_unknown_sector_list(from, unknown_through);
                let (commit, protected, unknown_through) =
                    (progress.commit, progress.protected, Some(unknown_through));
                let reply = CatchUpReply { from, commit, protected, through, unknown_through, shards };
                self.handle_catch_up_reply(request_id, reply);
            }
            Body::RefillReply { range, shards, .. } => self.handle_refill_reply(from, range, &shards),
            Body::RefillPending { range } => self.handle_refill_pending(from, range),
            body => return Some(body),
        }
        None
    }
}
