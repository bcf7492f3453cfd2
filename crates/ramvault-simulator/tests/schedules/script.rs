//! The starting state and the final checks that all schedules share.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{CellLayout, Counters, HeldShard, Role, ShardLocation, Version};
use ramvault_simulator::{
    Cluster, ClusterConfig, Corruption, Envelope, MessageKind, NodeId, ReadValue, RuleId,
};

pub const SLOT_COUNT: usize = 13;
pub const SECTOR_COUNT: u32 = 16;
/// The sector under attack. Every sector starts with `V1`.
pub const SECTOR: u32 = 0;
pub const SHARD_BIT: usize = 8 * CellLayout::HEADER_BYTES;
pub const V1: u64 = 1;
pub const V2: u64 = 2;
pub const V3: u64 = 3;
/// Longer than every timeout of a member or a writer, so whatever can happen has happened.
pub const SETTLING_TIME: Duration = Duration::from_secs(8);

/// A cluster whose array 0 is under attack.
pub struct Script {
    cluster: Cluster,
    /// The first owner.
    pub writer: NodeId,
    /// The first member of each slot.
    pub initial_members: Vec<NodeId>,
}

impl Deref for Script {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Script {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

impl Script {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    /// For a schedule that needs both shards in every slot, so that a write commits with only 8 holders.
    pub fn start_with_all_spares() -> Self {
        Self::start_with(|config| config.writer.late_member_margin = SLOT_COUNT)
    }

    /// Starts an array with an attached writer, `V1` in every sector, and no spares.
    pub fn start_with(configure: impl FnOnce(&mut ClusterConfig)) -> Self {
        let mut config = ClusterConfig { sector_counts: vec![SECTOR_COUNT], ..ClusterConfig::new(10, 3) };
        configure(&mut config);
        let sector_count = config.sector_counts[0];
        let mut cluster = Cluster::new(config);
        let writer = cluster.attach(0);
        for sector in 0..sector_count {
            cluster.begin_write(writer, sector, V1);
        }
        let mut script = Self { initial_members: cluster.get_members(0), cluster, writer };
        script.wait_until_stable(writer);
        script.wait_until_at_rest();
        script
    }

    /// Returns the version of the next write, if none is open.
    pub fn get_next_version(&self) -> Version {
        self.get_commit(0).next()
    }

    /// Adds up a counter over every member that ever ran.
    pub fn sum_counter(&self, select: impl Fn(Counters) -> u64) -> u64 {
        let members = self.iter_nodes().filter(|&node| self.get_slot(node).is_some());
        members.map(|node| select(self.get_status(node).counters)).sum()
    }

    /// Returns how many of the current members have stored everything through `version`.
    pub fn count_holders(&self, version: Version) -> usize {
        self.get_members(0).into_iter().filter(|&node| self.get_status(node).last >= version).count()
    }

    /// Drops what `writer` sends to any member but `receivers`.
    pub fn restrict_writer(&mut self, writer: NodeId, receivers: &[NodeId]) -> RuleId {
        let receivers = receivers.to_vec();
        self.drop_messages(move |envelope| envelope.from == writer && !receivers.contains(&envelope.to))
    }

    /// Leaves an uncommitted write on `holders` alone, and kills its writer. Returns its version.
    pub fn orphan_write(&mut self, writer: NodeId, value: u64, holders: &[NodeId]) -> Version {
        let version = self.get_next_version();
        self.restrict_writer(writer, holders);
        self.drop_messages(move |envelope| envelope.to == writer);
        let token = self.begin_write(writer, SECTOR, value);
        self.wait_until("the holders store the write", |cluster| {
            holders.iter().all(|&node| cluster.get_status(node).last == version)
        });
        assert!(!self.is_committed(writer, token));
        self.kill(writer);
        version
    }

    /// Writes `V2` to `SECTOR`. The write reaches `member` after a later one, and after the host has damaged
    /// the cell, which that member cannot repair.
    #[track_caller]
    pub fn deliver_late_write_over_damage(&mut self, member: NodeId) {
        let (writer, version) = (self.writer, self.get_next_version());
        self.drop_messages(move |envelope| {
            envelope.from == member && envelope.get_kind() == MessageKind::Fetch
        });
        let late_write =
            self.hold_messages(move |envelope| envelope.to == member && carries_entry(envelope, version));
        self.write(writer, SECTOR, V2);
        self.write(writer, 1, V1);
        self.wait_until("the later write is applied", |cluster| cluster.get_status(member).commit > version);
        self.corrupt(member, SECTOR, Corruption::FlipBit(SHARD_BIT));
        self.release(late_write);
        self.wait_until("the late write meets the bad tag and is skipped", |cluster| {
            let status = cluster.get_status(member);
            status.counters.bad_tags == 1 && status.last > version
        });
    }

    #[track_caller]
    pub fn wait_until_held(&mut self, description: &str, predicate: impl Fn(&Envelope) -> bool) {
        self.wait_until(description, |cluster| cluster.iter_held().any(&predicate));
    }

    #[track_caller]
    pub fn wait_until_role(&mut self, node: NodeId, role: Role) {
        self.wait_until(&format!("{node:?} is {role:?}"), |cluster| cluster.get_status(node).role == role);
    }

    /// Kills the slot's member, and waits until its replacement votes.
    #[track_caller]
    pub fn cycle_member(&mut self, slot: usize) -> NodeId {
        let member = self.restart_member(0, slot);
        self.wait_until_role(member, Role::Voter);
        member
    }

    /// Restarts the slot and keeps its new member refilling, with `done_count` ranges done.
    pub fn pause_refill(&mut self, slot: usize, done_count: u32) -> (NodeId, RuleId) {
        let joiner = self.restart_member(0, slot);
        let rule = self.hold_messages(move |envelope| {
            envelope.to == joiner
                && matches!(envelope.message.body, Body::RefillReply { range, .. } if range >= done_count)
        });
        self.wait_until("the refill pauses", |cluster| {
            let status = cluster.get_status(joiner);
            status.role == Role::Refilling && status.refilled_range_count == done_count
        });
        (joiner, rule)
    }

    /// Waits until the voters of all slots hold one intact shard of each sector's newest version, and nothing else.
    #[track_caller]
    pub fn wait_until_at_rest(&mut self) {
        for _ in 0..3000 {
            if self.is_at_rest() {
                return;
            }
            self.run_for(Duration::from_millis(10));
        }
        let statuses: Vec<_> = self.get_members(0).into_iter().map(|node| self.get_status(node)).collect();
        panic!("progress: the array is not at rest after 30 s: {statuses:?}");
    }

    fn is_at_rest(&self) -> bool {
        let record = self.get_record(0);
        let members: Vec<_> = record.iter_members().map(|(_, member)| NodeId::from_key(member.key)).collect();
        let list_versions =
            |node| Vec::from_iter(list_shards(self, node).iter().map(|held| (held.sector, held.version)));
        let is_intact = |held: &HeldShard<'_>| {
            held.location == ShardLocation::Table && (held.bytes.is_some() || held.is_discard)
        };
        members.len() == record.slots.len()
            && members.iter().all(|&node| {
                let status = self.get_status(node);
                self.is_alive(node)
                    && (status.role, status.is_sealed, &status.record) == (Role::Voter, false, record)
                    && status.stable == self.get_commit(0)
                    && list_shards(self, node).iter().all(is_intact)
                    && list_versions(node) == list_versions(members[0])
            })
    }

    /// Ends the faults and restarts dead members. Requires full redundancy, `expected` in `SECTOR`, `V1`
    /// in the other sectors, and a new write.
    #[track_caller]
    pub fn resume_service(self, expected: ReadValue) {
        self.resume_service_with(|sector| if sector == SECTOR { expected } else { ReadValue::Written(V1) });
    }

    #[track_caller]
    pub fn resume_service_with(mut self, get_expected: impl Fn(u32) -> ReadValue) {
        self.heal();
        for (slot, node) in self.get_members(0).into_iter().enumerate() {
            if !self.is_alive(node) {
                self.start_member(0, slot);
            }
        }
        let writer = self.attach(0);
        for sector in 0..self.get_config().sector_counts[0] {
            assert_eq!(self.read(writer, sector), get_expected(sector), "sector {sector}");
        }
        self.wait_until_at_rest();
        self.write(writer, SECTOR, u64::MAX);
        assert_eq!(self.read(writer, SECTOR), ReadValue::Written(u64::MAX));
        self.wait_until_stable(writer);
    }
}

pub fn list_shards(cluster: &Cluster, node: NodeId) -> Vec<HeldShard<'_>> {
    let mut shards = Vec::new();
    cluster.get_member(node).visit_shards(|held| shards.push(held));
    shards
}

/// Returns a predicate for the messages of one kind.
pub fn match_kind(kind: MessageKind) -> impl Fn(&Envelope) -> bool + Copy {
    move |envelope| envelope.get_kind() == kind
}

/// Returns whether `envelope` is a write that carries the entry `version`.
pub fn carries_entry(envelope: &Envelope, version: Version) -> bool {
    matches!(&envelope.message.body, Body::Write(write) if write.entries.iter().any(|entry| entry.version == version))
}

/// Returns whether `envelope` acknowledges everything through `version`.
pub fn is_acknowledgment(envelope: &Envelope, version: Version) -> bool {
    matches!(&envelope.message.body, Body::Ack(ack) if ack.progress.last >= version)
}

/// Returns the (shard index, bytes) of `sector` in recorded writes of the entry `version`.
pub fn extract_shards(
    cluster: &Cluster,
    envelopes: &[Envelope],
    sector: u32,
    version: Version,
) -> std::collections::BTreeMap<usize, Vec<u8>> {
    let mut shards = std::collections::BTreeMap::new();
    for envelope in envelopes {
        let Body::Write(write) = &envelope.message.body else { continue };
        let slot = cluster.get_slot(envelope.to).unwrap().index();
        let writes = write.entries.iter().flat_map(|entry| entry.shards.iter(cluster.get_config().geometry));
        for write in writes.filter(|write| (write.sector.0, write.version) == (sector, version)) {
            if let ramvault_protocol::Content::Data { primary: Some(primary), spare: Some(spare) } =
                write.content
            {
                shards.extend([(slot, primary.to_vec()), (SLOT_COUNT + slot, spare.to_vec())]);
            }
        }
    }
    shards
}
