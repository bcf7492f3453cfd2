//! The owner's part of the array protocol. This file routes inputs; each job has its own.

mod attach;
mod availability;
mod commit;
mod config;
mod encoder;
mod headers;
mod label_scan;
mod labels;
mod lifecycle;
mod link;
mod log;
mod owner_query;
mod probe;
mod read;
mod read_lag;
mod read_window;
mod restore_wait;
mod send;
mod spares;

use std::collections::VecDeque;
use std::sync::Arc;

use ramvault_codec::{DataKey, ErasureCode, Geometry, HeaderCipher, KeyPurpose, SectorCipher, derive_key};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

pub(crate) use self::config::DEFAULT_TAIL_LIMIT;
pub use self::config::WriterConfig;
pub use self::encoder::{EncodeJob, EncodedEntry, PendingMessage};
pub use self::label_scan::LabelJob;
use crate::backoff::find_earliest;
use crate::message::Body;
use crate::volume::{BackupRecord, CopyTargetRecord};
use crate::{
    ArrayCommand, ArrayEvent, ArrayProbe, Destination, Genesis, MAX_ENTRY_WRITES, Message, NodeKey, Peer,
    Record, Slot, SlotSet, Timestamp, Transmit, Version,
};

/// The host controls the clock, and confirmations need stamps that only increase. The clock therefore
/// raises a stamp no further than this, which leaves 2^63 increments.
const MAX_STAMP_TIME: u128 = 1 << 63;

pub struct WriterSetup {
    pub genesis: Genesis,
    /// This signer's fresh boot key, as its sessions prove it.
    pub key: NodeKey,
    pub data_key: DataKey,
    /// Secret and fresh: every encryption nonce derives from it.
    pub seed: [u8; 32],
    pub config: WriterConfig,
}

/// Give it a batch of inputs, call [`ArrayWriter::flush`], drain [`ArrayWriter::poll_transmit`] and
/// [`ArrayWriter::poll_event`], then sleep until [`ArrayWriter::poll_timeout`].
pub struct ArrayWriter {
    geometry: Geometry,
    sector_count: u32,
    key: NodeKey,
    config: WriterConfig,
    encoder: Arc<encoder::Encoder>,
    /// Separate from the encoder's, because decoding caches its plans.
    code: ErasureCode,
    label_code: Option<ErasureCode>,
    nonces: ChaCha20Rng,
    /// The time of the input being handled.
    now: Timestamp,

    state: attach::State,
    has_started_export: bool,
    backup_record: Option<Arc<BackupRecord>>,
    copy_target_record: Option<Arc<CopyTargetRecord>>,
    record: Arc<Record>,
    links: Vec<link::Link>,
    round_trip: link::RoundTrip,
    lag: spares::LagMeter,
    /// The slots that should hold spares, as the last flush chose them.
    spare_slots: SlotSet,
    availability: availability::Availability,
    reported_probe: Option<ArrayProbe>,
    label_check: Option<labels::LabelCheck>,
    /// `None` before `CheckPeers`.
    has_peer_quorum: Option<bool>,
    is_checking_lifecycle: bool,
    /// Whether this writer probes after it was fenced.
    is_former_owner: bool,
    /// `None` before `QueryOwner`.
    owner_reports: Option<owner_query::OwnerReports>,
    restore_wait: Option<restore_wait::RestoreWait>,
    lifecycle_request: Option<lifecycle::LifecycleRequest>,
    log: log::Log,
    waiters: commit::Waiters,
    reads: read::Reads,
    scan: label_scan::Scan,

    last_stamp: u64,
    /// When a link next needs a message, as the last flush computed it.
    send_deadline: Option<Timestamp>,
    outbox: VecDeque<(Destination, PendingMessage)>,
    events: VecDeque<ArrayEvent>,
}

impl ArrayWriter {
    pub fn new(setup: WriterSetup, now: Timestamp) -> Self {
        let WriterSetup { genesis, key, data_key, seed, mut config } = setup;
        let geometry = genesis.geometry;
        config.window = config.window.clamp(1, config.limits.provisional_writes);
        config.max_open_entries = config.max_open_entries.max(1);
        let record = Arc::new(genesis.create_first_record());
        Self {
            geometry,
            sector_count: genesis.sector_count,
            key,
            config,
            encoder: Arc::new(encoder::Encoder {
                geometry,
                cipher: SectorCipher::new(&data_key, genesis.compute_id().0, geometry),
                header_cipher: HeaderCipher::new(&data_key, genesis.compute_id().0),
                code: ErasureCode::new(geometry),
            }),
            code: ErasureCode::new(geometry),
            label_code: geometry.get_label_geometry().map(ErasureCode::new),
            nonces: ChaCha20Rng::from_seed(derive_key(&seed, KeyPurpose::SectorNonces)),
            now,
            state: attach::State::Idle,
            has_started_export: false,
            backup_record: None,
            copy_target_record: None,
            links: vec![link::Link::default(); record.slots.len()],
            record,
            round_trip: link::RoundTrip::default(),
            lag: spares::LagMeter::default(),
            spare_slots: SlotSet::default(),
            availability: availability::Availability::default(),
            reported_probe: None,
            label_check: None,
            has_peer_quorum: None,
            is_checking_lifecycle: false,
            is_former_owner: false,
            owner_reports: None,
            restore_wait: None,
            lifecycle_request: None,
            log: log::Log::default(),
            waiters: commit::Waiters::default(),
            reads: read::Reads::default(),
            scan: label_scan::Scan::default(),
            last_stamp: 0,
            send_deadline: None,
            outbox: VecDeque::new(),
            events: VecDeque::new(),
        }
    }

    pub fn record(&self) -> &Arc<Record> {
        &self.record
    }

    /// Returns what `slot` would be sent of the entry `version`, while the tail has it. The simulator uses it.
    pub fn get_entry_part(&self, version: Version, slot: Slot) -> Option<Arc<crate::message::Entry>> {
        self.log
            .iter_range(version, version)
            .next()
            .map(|entry| Arc::new(entry.get_or_encode().encode_part(slot)))
    }

    pub fn commit(&self) -> Version {
        self.log.commit
    }

    /// Commands other than a probe or an attach wait until the array is attached.
    ///
    /// # Panics
    /// If a sector is out of range, a body has the wrong length or a write has too many sectors. The
    /// volume has refused such input already.
    pub fn handle_command(&mut self, now: Timestamp, command: ArrayCommand) {
        self.now = now;
        match command {
            ArrayCommand::Probe if self.state == attach::State::Fenced || self.is_former_owner => {
                self.restart_as_probe()
            }
            _ if self.state == attach::State::Fenced => {}
            ArrayCommand::Stop => self.clear_state(),
            // A silent member's backoff also alternates between its address and its key.
            ArrayCommand::RetryNow if self.state == attach::State::Probing => {
                let answered_links = self.links.iter_mut().filter(|link| link.awaiting_since.is_none());
                answered_links.for_each(|link| link.retry_now(now))
            }
            ArrayCommand::RetryNow => self.links.iter_mut().for_each(|link| link.retry_now(now)),
            ArrayCommand::FinishQueuedWrites => self.exempt_queued_writes(),
            ArrayCommand::Probe => self.start_probe(),
            ArrayCommand::CheckLabels => _ = self.label_check.get_or_insert_default(),
            ArrayCommand::CheckPeers => self.start_peer_check(),
            ArrayCommand::CheckLifecycle => self.is_checking_lifecycle = true,
            ArrayCommand::QueryOwner => self.start_owner_query(),
            ArrayCommand::ReportToStandby { slot, query, unavailable_arrays } => {
                self.send_to_slot(slot, Body::OwnerReport { query, unavailable_arrays })
            }
            ArrayCommand::Attach { epoch } => self.start_attach(attach::Request {
                fixed_epoch: epoch,
                should_await_restore: epoch.is_some(),
                ..Default::default()
            }),
            ArrayCommand::AttachFirst { min_epoch } => {
                self.start_attach(attach::Request { min_epoch, ..Default::default() })
            }
            ArrayCommand::AttachInLifecycle { epoch, lifecycle } => self.start_attach(attach::Request {
                fixed_epoch: Some(epoch),
                lifecycle,
                should_await_restore: true,
                ..Default::default()
            }),
            ArrayCommand::ChangeLifecycle(lifecycle) => self.start_lifecycle_change(lifecycle),
            ArrayCommand::AnnounceExport => {
                self.has_started_export = true;
                self.record.get_occupied_slots().iter().for_each(|slot| self.announce_export(slot));
            }
            ArrayCommand::SetBackupRecord(record) => {
                self.backup_record = Some(record);
                self.record.get_occupied_slots().iter().for_each(|slot| self.send_backup_record(slot));
            }
            ArrayCommand::SetCopyTargetRecord(record) => {
                self.copy_target_record = Some(record);
                self.record.get_occupied_slots().iter().for_each(|slot| self.send_copy_target_record(slot));
            }
            ArrayCommand::Write { token, writes } => {
                assert!(writes.len() <= MAX_ENTRY_WRITES, "an entry cannot hold {} writes", writes.len());
                for (sector, value) in &writes {
                    assert!(sector.0 < self.sector_count, "sector {sector} is out of range");
                    assert!(
                        value
                            .as_ref()
                            .is_none_or(|value| value.body.get_length() == self.geometry.body_bytes())
                    );
                }
                self.log.queue.push_back(log::QueuedWrite { token: log::Token::Write(token), writes });
            }
            ArrayCommand::ReadLabel { token, sector } if self.label_code.is_some() => {
                self.queue_read(token, sector, read::ReadKind::Label)
            }
            ArrayCommand::Read { token, sector } | ArrayCommand::ReadLabel { token, sector } => {
                self.queue_read(token, sector, read::ReadKind::Value)
            }
            ArrayCommand::ScanLabels => self.start_label_scan(),
            ArrayCommand::ReadHeader { token, sector } => {
                self.queue_read(token, sector, read::ReadKind::Header)
            }
            ArrayCommand::ReadBulk { token, sectors } => self.queue_bulk_read(token, &sectors),
            ArrayCommand::Confirm { token } => self.queue_confirmation(token),
            ArrayCommand::WaitStable { token } => {
                self.log.queue.push_back(log::QueuedWrite {
                    token: log::Token::Stable(token),
                    writes: Default::default(),
                });
            }
        }
    }

    pub fn handle_message(&mut self, now: Timestamp, from: Peer, Message { segment, body }: Message) {
        self.now = now;
        let Peer::Member(member) = from else { return };
        if self.state == attach::State::Fenced || member.release < self.record.min_release {
            return;
        }
        let sender = Destination::Node(member.key);
        match (self.record.find_slot(member.key), body) {
            (_, Body::Record(record)) if member.release < record.min_release => {}
            (_, Body::Record(record)) => self.learn_record(record),
            (_, Body::BackupRecord(record)) => self.handle_backup_record(record),
            (_, Body::CopyTargetRecord(record)) => self.handle_copy_target_record(record),
            _ if segment < self.record.segment => self.send(sender, Body::Record(self.record.clone())),
            _ if segment > self.record.segment => self.send(sender, Body::GetRecord),
            (None, Body::Blank) => self.availability.record_blank(member.key, now, segment),
            (None, _) => {}
            (Some(slot), body) => {
                self.links[slot.index()].record_answer(body.get_progress());
                match body {
                    Body::Ack(ack) if self.is_attached() => self.handle_ack(slot, &ack),
                    Body::FetchReply { request_id, shards, .. } if !self.is_attached() => {
                        self.handle_label_check_reply(slot, request_id, shards)
                    }
                    Body::FetchReply { request_id, shards, .. } => {
                        self.handle_read_reply(slot, request_id, shards)
                    }
                    Body::LabelScanReply { request_id, digest, labels, .. } => {
                        self.handle_label_scan_reply(slot, request_id, digest, labels)
                    }
                    Body::Presence(presence) => {
                        self.availability.record_inquiry_answer(slot);
                        let (is_attached, link) = (self.is_attached(), &mut self.links[slot.index()]);
                        link.presence = Some(presence);
                        if !is_attached {
                            link.is_spare_memory_full = presence.is_spare_memory_full;
                        }
                    }
                    Body::GetRecord if self.is_attached() => self.handle_quorum_request(slot),
                    Body::OwnerQuery(query) if self.is_attached() => {
                        self.events.push_back(ArrayEvent::OwnerQuery { slot, query })
                    }
                    Body::OwnerReport { query, unavailable_arrays } => {
                        self.handle_restore_report(query, &unavailable_arrays);
                        self.handle_owner_report(query, unavailable_arrays)
                    }
                    Body::Sealed => self.links[slot.index()].tally.is_sealed = true,
                    Body::WrongLifecycle => self.handle_wrong_lifecycle(slot),
                    _ => {}
                }
            }
        }
    }

    /// A hint that a session to the slot's address has just been established.
    pub fn handle_connect(&mut self, now: Timestamp, slot: Slot) {
        self.now = now;
        if let Some(link) = self.links.get_mut(slot.index()) {
            link.retry_now(now);
            self.announce_export(slot);
            self.send_backup_record(slot);
            self.send_copy_target_record(slot);
        }
    }

    /// A hint that the slot's member will not answer soon.
    pub fn handle_disconnect(&mut self, now: Timestamp, slot: Slot) {
        self.now = now;
        if let Some(link) = self.links.get_mut(slot.index()) {
            link.record_disconnect(now);
        }
    }

    /// Tells the members that this writer will send nothing more. Only that lets `ramvault down` erase them.
    pub fn announce_detach(&mut self) {
        if self.record.is_owner(self.key) {
            self.record
                .get_occupied_slots()
                .iter()
                .for_each(|slot| self.send_to_slot(slot, Body::OwnerHasDetached));
        }
    }

    /// Takes the result of one of this writer's jobs. The next flush sends it.
    pub fn handle_encoded_entry(&mut self, entry: EncodedEntry) {
        self.log.add_encoded_entry(entry);
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.flush(now);
    }

    /// Packs the queued commands into entries and read batches, and sends whatever is due.
    pub fn flush(&mut self, now: Timestamp) {
        self.flush_with_encoder(now, |job| Some(job.run()));
    }

    /// Like [`flush`](Self::flush). If `encode` returns `None`, the caller must pass that job's result to
    /// [`handle_encoded_entry`](Self::handle_encoded_entry) later, in any order.
    pub fn flush_with_encoder(
        &mut self,
        now: Timestamp,
        encode: impl FnMut(EncodeJob) -> Option<EncodedEntry>,
    ) {
        self.now = now;
        match self.state {
            attach::State::Idle | attach::State::Fenced => return,
            attach::State::Probing => {
                self.send_attach_requests();
                self.drive_label_check();
                self.update_owner_report();
                self.update_probe();
            }
            attach::State::Attaching(_) => self.send_attach_requests(),
            attach::State::Attached => {
                self.update_spare_slots();
                self.create_entries(encode);
                self.drive_label_scan();
                self.send_reads();
                self.send_writes();
                self.drive_lifecycle_change();
            }
        }
        self.expire_reads();
        self.update_availability();
    }

    /// Valid after [`ArrayWriter::flush`].
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        if matches!(self.state, attach::State::Idle | attach::State::Fenced) {
            return None;
        }
        let read_deadline = self.reads.find_deadline(self.config.read_timeout);
        let report_deadline = self.get_report_deadline();
        find_earliest([
            self.send_deadline,
            read_deadline,
            report_deadline,
            self.get_restore_wait_deadline(),
            self.scan.find_deadline(),
            self.lag.deadline,
            self.availability.deadline,
        ])
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        let (destination, message) = self.poll_pending_message()?;
        Some(Transmit { destination, message: message.into_message() })
    }

    /// Like [`poll_transmit`](Self::poll_transmit), but leaves the erasure coding to the caller.
    pub fn poll_pending_message(&mut self) -> Option<(Destination, PendingMessage)> {
        self.outbox.pop_front()
    }

    pub fn poll_event(&mut self) -> Option<ArrayEvent> {
        self.events.pop_front().or_else(|| self.poll_label_job().map(LabelJob::run))
    }

    fn is_attached(&self) -> bool {
        self.state == attach::State::Attached
    }

    /// Returns the time in nanoseconds, raised if necessary so that no two stamps are equal.
    fn create_stamp(&mut self) -> u64 {
        self.last_stamp = (self.last_stamp + 1).max(self.now.as_nanos().min(MAX_STAMP_TIME) as u64);
        self.last_stamp
    }

    fn send(&mut self, destination: Destination, body: Body) {
        self.outbox.push_back((destination, Message { segment: self.record.segment, body }.into()));
    }

    fn send_to_slot(&mut self, slot: Slot, body: Body) {
        if let Some(destination) = self.record.get_destination(slot) {
            self.send(destination, body);
        }
    }
}
