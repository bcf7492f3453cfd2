//! Checks one array's invariants after every step. A violation panics, and names the invariant.
//!
//! A step changes one node, so only that node is inspected. The checks that span members run on
//! cached views, and only when a view, the committed log or the set of down slots has changed.

mod clients;
mod domains;
mod headers;
mod log;
mod members;
mod seals;
mod survival;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ramvault_codec::{Geometry, SectorCipher};
use ramvault_protocol::message::Body;
use ramvault_protocol::{
    ArrayCommand, ArrayEvent, ArrayWriter, DomainId, Genesis, Limits, Message, NodeKey, Plaintext, ReadError,
    Record, SectorIndex, Segment, Slot, SlotSet, Version,
};

use self::clients::WriterHistory;
use self::log::ReferenceLog;
use self::members::MemberView;
use self::seals::SealHistory;
use self::survival::Survival;
use super::cluster::convert_message;

pub(super) struct ArrayOracle {
    geometry: Geometry,
    sector_count: u32,
    limits: Limits,
    /// Indexed by segment.
    records: Vec<Arc<Record>>,
    log: ReferenceLog,
    /// The highest `stable` that any node has claimed.
    stable: Version,
    writers: BTreeMap<NodeKey, WriterHistory>,
    /// Indexed by the order of `add_member` calls.
    views: Vec<MemberView>,
    /// For each slot, the index in `views` of the member that the newest record lists.
    listed_views: Vec<Option<usize>>,
    /// Slots whose occupancy a `Join`, or a proposed record, can still end.
    contested_slots: SlotSet,
    /// `missing_slots`, and the slots that have a corrupt cell.
    down_slots: SlotSet,
    /// Slots that lack a voter, or whose voter the host is replacing.
    missing_slots: SlotSet,
    /// For each sector that has had more than `loss_tolerance` faults, the highest version sent by then.
    exempt_versions: BTreeMap<SectorIndex, Version>,
    highest_sent_version: Version,
    /// The highest `start` of any `MajorityLevel`.
    majority_start: Version,
    /// The `after` of each `CatchUp`, by its sender and `request_id`.
    catch_up_starts: BTreeMap<(NodeKey, u64), Version>,
    /// Set for good once more than `loss_tolerance` slots were down.
    has_exceeded_limit: bool,
    /// Sectors that were corrupted on purpose on more members than parity covers.
    lost_sectors: Vec<SectorIndex>,
    has_corruption: bool,
    pub headers: headers::HeaderOracle,
    /// Acknowledgments and shards that a member sent after a record had replaced it.
    replaced_answer_count: u64,
    seals: SealHistory,
    survival: Survival,
    /// The members that a host claims to have seen exit.
    exited_keys: BTreeSet<NodeKey>,
    /// The nodes that have only sessions of protocol version 5.
    pub version_5_keys: BTreeSet<NodeKey>,
    /// Each node that has been sent the record of a segment as protocol version 5 encodes it.
    version_5_record_holders: BTreeSet<(NodeKey, Segment)>,
    /// Whether the host has ever begun to replace a live member as if it were dead.
    has_false_death: bool,
    has_reported_loss: bool,
    pub domains: BTreeMap<NodeKey, DomainId>,
    needs_check: bool,
}

impl ArrayOracle {
    pub fn new(genesis: &Genesis, limits: Limits, cipher: SectorCipher) -> Self {
        Self {
            geometry: genesis.geometry,
            sector_count: genesis.sector_count,
            limits,
            records: vec![Arc::new(genesis.create_first_record())],
            log: ReferenceLog::new(genesis.geometry, genesis.sector_count, cipher),
            stable: Version(0),
            writers: BTreeMap::new(),
            views: Vec::new(),
            listed_views: vec![None; genesis.geometry.slot_count()],
            contested_slots: SlotSet::default(),
            down_slots: SlotSet::default(),
            missing_slots: SlotSet::default(),
            exempt_versions: BTreeMap::new(),
            highest_sent_version: Version(0),
            majority_start: Version(0),
            catch_up_starts: BTreeMap::new(),
            has_exceeded_limit: false,
            lost_sectors: Vec::new(),
            has_corruption: false,
            headers: Default::default(),
            replaced_answer_count: 0,
            seals: SealHistory::default(),
            survival: Survival::default(),
            exited_keys: BTreeSet::new(),
            version_5_keys: BTreeSet::new(),
            version_5_record_holders: BTreeSet::new(),
            has_false_death: false,
            has_reported_loss: false,
            domains: BTreeMap::new(),
            needs_check: false,
        }
    }

    /// Returns the newest decided record that any node knows.
    pub fn get_record(&self) -> &Arc<Record> {
        self.records.last().expect("records starts with record 0")
    }

    pub fn get_replaced_answer_count(&self) -> u64 {
        self.replaced_answer_count
    }

    pub fn get_commit(&self) -> Version {
        self.log.get_commit()
    }

    pub fn get_down_slots(&self) -> SlotSet {
        self.down_slots
    }

    pub fn has_exceeded_limit(&self) -> bool {
        self.has_exceeded_limit
    }

    pub fn get_missing_slots(&self) -> SlotSet {
        self.missing_slots
    }

    /// Returns whether a sector that is not declared lost has had more than `loss_tolerance` faults.
    pub fn has_exceeded_sector_limit(&self) -> bool {
        self.exempt_versions.keys().any(|sector| !self.lost_sectors.contains(sector))
    }

    /// Returns whether more than `loss_tolerance` slots lack a voter now. One that a `Join` names still counts.
    pub fn lacks_read_quorum(&self) -> bool {
        self.iter_voters().count() < self.geometry.read_quorum()
    }

    /// Returns whether any sector is declared lost, or has had more than `loss_tolerance` faults.
    pub fn has_exempt_sector(&self) -> bool {
        !(self.lost_sectors.is_empty() && self.exempt_versions.is_empty())
    }

    pub fn is_exempt(&self, sector: SectorIndex) -> bool {
        self.lost_sectors.contains(&sector) || self.exempt_versions.contains_key(&sector)
    }

    pub fn get_lost_sectors(&self) -> &[SectorIndex] {
        &self.lost_sectors
    }

    pub fn add_lost_sector(&mut self, sector: SectorIndex) {
        self.lost_sectors.push(sector);
    }

    fn observe_record(&mut self, holder: NodeKey, record: &Arc<Record>) {
        let segment = record.segment;
        if let Some(known) = self.records.get(segment.0 as usize) {
            let is_version_5_copy = || {
                let copy = convert_message(&Message { segment, body: Body::Record(known.clone()) }, 5);
                // In format 5, an enclave of version 5 can pass a record on without its domains.
                (self.version_5_keys.contains(&holder)
                    || self.version_5_record_holders.contains(&(holder, segment))
                    || (known.format == ramvault_protocol::RecordFormat::V5
                        && !self.version_5_keys.is_empty()))
                    && matches!(copy, Some(Message { body: Body::Record(copy), .. }) if copy == *record)
            };
            assert!(
                Arc::ptr_eq(known, record) || known == record || is_version_5_copy(),
                "agreement: {known:?} and {record:?}"
            );
            return;
        }
        let previous = self.get_record().clone();
        assert_eq!(segment, previous.segment.next(), "agreement: {record:?} skips a segment");
        let commit = self.log.get_commit();
        assert!(record.start >= commit, "durability: {record:?} rolls back committed version {commit}");
        assert!(
            record.owner == previous.owner || record.get_epoch() > previous.get_epoch(),
            "fencing: {record:?} changes the owner of {previous:?} without a higher epoch"
        );
        assert!(record.min_release >= previous.min_release, "{record:?} lowers min_release");
        let min_member_count = if record.is_from_majority_seal() {
            self.geometry.majority_quorum()
        } else {
            self.geometry.read_quorum()
        };
        assert!(record.iter_members().count() >= min_member_count, "{record:?} has too few members");
        for (slot, member) in record.iter_members() {
            assert_eq!(record.find_slot(member.key), Some(slot), "{record:?} lists a key twice");
            assert!(member.release >= record.min_release, "{record:?} lists a retired release");
        }
        self.check_decision(record);
        self.check_domain_limit(record);
        self.observe_commit(previous.segment, record.start);
        let is_unchanged = |slot: &Slot| record.slots[slot.index()] == previous.slots[slot.index()];
        self.contested_slots = self.contested_slots.iter().filter(is_unchanged).collect();
        for (listed, occupancy) in self.listed_views.iter_mut().zip(&record.slots) {
            *listed =
                occupancy.member.and_then(|member| self.views.iter().position(|view| view.key == member.key));
        }
        self.records.push(record.clone());
        self.needs_check = true;
    }

    /// Notes that a node in `segment` treats everything through `commit` as committed.
    pub fn observe_commit(&mut self, segment: Segment, commit: Version) {
        if let Some(next) = self.records.get(segment.0 as usize + 1) {
            assert!(
                commit <= next.start,
                "durability: version {commit} committed in segment {segment}, after {next:?}"
            );
        }
        while self.log.get_commit() < commit {
            let record = &self.records[segment.0 as usize];
            let owner = record.owner.unwrap_or_else(|| panic!("version {commit} committed without an owner"));
            let version = self.log.get_commit().next();
            let entry = self.log.commit_next_entry(segment, owner.epoch);
            self.writers.entry(owner.key).or_default().observe_commit(version, entry);
            self.needs_check = true;
        }
    }

    fn observe_stable(&mut self, stable: Version) {
        if stable > self.stable {
            assert!(
                stable <= self.log.get_commit(),
                "stable {stable} is above commit {}",
                self.log.get_commit()
            );
            self.stable = stable;
            self.needs_check = true;
        }
    }

    /// `receiver_slot` is the slot of the process that the message is for, if that is a member.
    pub fn observe_message(
        &mut self,
        sender: NodeKey,
        receiver: NodeKey,
        receiver_slot: Option<Slot>,
        message: &Message,
    ) {
        if message.segment == self.get_record().segment {
            self.observe_seal_message(sender, &message.body);
        }
        match &message.body {
            Body::Record(record) => self.observe_record(sender, record),
            Body::Write(write) => {
                let record = &self.records[message.segment.0 as usize];
                assert!(record.is_owner(sender), "fencing: {sender:?} wrote without owning {record:?}");
                for entry in &write.entries {
                    let slot = receiver_slot.expect("a writer sends entries only to members");
                    self.log.observe_entry(record.get_epoch(), slot, entry);
                    self.needs_check |= entry.version > self.highest_sent_version && self.has_exempt_sector();
                    self.highest_sent_version = self.highest_sent_version.max(entry.version);
                }
                self.observe_commit(message.segment, write.commit);
                self.observe_stable(write.stable);
            }
            Body::Join { slot, replaces, .. }
                if self.get_record().slots[slot.index()].join_segment == *replaces =>
            {
                self.contest_slot(*slot);
            }
            Body::Accept { record, .. } if message.segment == self.get_record().segment => {
                for slot in (0..record.slots.len() as u8).map(Slot) {
                    if record.slots[slot.index()] != self.get_record().slots[slot.index()]
                        && !self.check_swap(record, slot)
                    {
                        self.check_removal(sender, slot);
                        self.contest_slot(slot);
                    }
                }
            }
            Body::MajorityLevel { start, .. } => self.majority_start = self.majority_start.max(*start),
            Body::CatchUp { request_id, after, .. } => {
                self.catch_up_starts.insert((sender, *request_id), *after);
            }
            Body::CatchUpReply { request_id, progress, through, .. }
                if *through < progress.last
                    && self.catch_up_starts.get(&(receiver, *request_id)) == Some(through) =>
            {
                self.check_catch_up_refusal(sender, *through);
            }
            Body::Ack(_) | Body::FetchReply { .. } if message.segment < self.get_record().segment => {
                self.replaced_answer_count += u64::from(self.get_record().find_slot(sender).is_none());
            }
            _ => {}
        }
    }

    /// Call it before `writer` gets `record`, which a session of protocol version 5 may have converted.
    pub fn observe_record_delivery(&mut self, writer: NodeKey, record: &Record) {
        if self.records.get(record.segment.0 as usize).is_some_and(|known| **known != *record) {
            self.version_5_record_holders.insert((writer, record.segment));
        }
    }

    pub fn contest_slot(&mut self, slot: Slot) {
        self.needs_check |= !self.contested_slots.contains(slot);
        self.contested_slots.insert(slot);
    }

    pub fn observe_command(&mut self, writer: NodeKey, command: &ArrayCommand) {
        let record = self.records.last().expect("records starts with record 0");
        self.writers.entry(writer).or_default().observe_command(command, &self.log, record);
    }

    /// Call it after `writer` has sent its output.
    pub fn complete_entries(&mut self, writer: &ArrayWriter) {
        self.log.complete_entries(writer);
    }

    pub fn observe_writer(&mut self, writer: &ArrayWriter) {
        self.observe_commit(writer.record().segment, writer.commit());
        self.check_commit_after_majority_seal();
    }

    pub fn observe_event(&mut self, writer: NodeKey, event: &ArrayEvent) {
        let mut is_reported_lost = matches!(event, ArrayEvent::Availability(Err(cause)) if cause.is_lost());
        for (sector, commit, error) in self.writers.entry(writer).or_default().list_failed_reads(event) {
            match error {
                ReadError::Corrupt => assert!(
                    self.may_have_lost(sector, self.log.find_newest_version(sector, commit)),
                    "integrity: sector {sector} read as Corrupt, although the faults left it decodable"
                ),
                ReadError::Unavailable(cause) => is_reported_lost |= cause.is_lost(),
            }
        }
        if is_reported_lost {
            self.has_reported_loss = true;
            self.needs_check = true;
        }
        let history = self.writers.entry(writer).or_default();
        if let Some(stable) = history.observe_event(writer, event, &self.log, &self.records) {
            self.observe_stable(stable);
        }
    }

    /// Runs the checks that span members, if anything that they depend on has changed.
    pub fn finish_step(&mut self) {
        if std::mem::take(&mut self.needs_check) {
            self.update_down_slots();
            for view in self.iter_listed_views() {
                self.check_erasure(view, self.find_erasure_version(view));
                self.check_damaged_cells_are_erased(view);
            }
            self.check_durability();
            self.check_survival();
            self.check_loss_report();
        }
    }

    pub fn iter_committed_plaintexts(&self) -> impl Iterator<Item = &Plaintext> {
        self.log.iter_plaintexts()
    }

    pub fn has_corruption(&self) -> bool {
        self.has_corruption
    }

    /// Returns `None` for a sector that was never written or is discarded.
    pub fn get_newest_plaintext(&self, sector: SectorIndex) -> Option<&Plaintext> {
        self.log.get_write(sector, *self.log.get_versions(sector).last()?)?.plaintext.as_ref()
    }

    /// Returns the committed values of which a live member of the newest record holds a shard.
    pub fn iter_held_plaintexts(&self) -> impl Iterator<Item = &Plaintext> {
        let shards = self.iter_listed_views().flat_map(MemberView::iter_committed_shards);
        shards.filter_map(|(sector, version)| self.log.get_write(sector, version)?.plaintext.as_ref())
    }

    fn iter_voters(&self) -> impl Iterator<Item = &MemberView> {
        self.iter_listed_views().filter(|view| view.is_voter())
    }

    fn iter_listed_views(&self) -> impl Iterator<Item = &MemberView> {
        self.listed_views.iter().flatten().map(|&index| &self.views[index]).filter(|view| view.is_alive)
    }
}
