//! The hostile host: injects random faults into processes, the network and the clocks.

mod domains;
mod leave;
mod losses;
mod memory;
mod prefill;
mod supervisor;

use std::time::Duration;

use ramvault_protocol::{PrefillKind, Release, SectorIndex, Slot, Timestamp};

use super::cluster::RuleAction;
use super::random::Random;
use super::scenario::{FaultLimit, Scenario};
use super::{Cluster, Coverage, FIRST_RELEASE, MessageKind, NodeId, RuleId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// Kills a member and starts a blank one at once.
    Restart,
    /// Kills a member and leaves the slot empty for a while.
    Kill,
    /// Takes more than `loss_tolerance` slots at once, or pretends to.
    LoseMembers,
    /// Orders a majority seal.
    Recover,
    /// Delivers an earlier order again.
    ReplayOrder,
    /// Starts a second enclave for a slot, and shows it to some of the nodes.
    Clone,
    /// Hides a member, starts its replacement, and keeps it running.
    Replace,
    /// Asks a member to leave.
    Leave,
    /// Starts a successor, and asks the incumbent to hand over.
    Successor,
    /// Starts standbys for members that are dead or cut off.
    Standby,
    /// Kills a candidate, or asks it to leave.
    EndCandidate,
    Isolate,
    /// Cuts one set of nodes off from another, in one direction.
    Partition,
    /// Blocks some kinds of message, to or from some nodes.
    BlockKinds,
    /// Blocks one writer, so that its signer can lag on one array, or miss that it is fenced.
    BlockWriter,
    /// Records all traffic and replays it later.
    Replay,
    AdvanceClock,
    FreezeClock,
    Corrupt,
    /// Puts old cells back, with their old tags, or zeroes them.
    RestoreCell,
    RaiseMinRelease,
    /// Tells a writer that a connection has changed, truthfully or not.
    ConnectionHint,
    CrashSigner,
    /// Starts another signer and leaves the others running.
    ForkSigner,
}

impl Fault {
    /// The faults that any fault limit draws.
    pub const COMMON: [Self; 21] = [
        Self::Restart,
        Self::Kill,
        Self::Clone,
        Self::Replace,
        Self::Leave,
        Self::Successor,
        Self::Standby,
        Self::EndCandidate,
        Self::Isolate,
        Self::Partition,
        Self::BlockKinds,
        Self::BlockWriter,
        Self::Replay,
        Self::AdvanceClock,
        Self::FreezeClock,
        Self::Corrupt,
        Self::RestoreCell,
        Self::RaiseMinRelease,
        Self::ConnectionHint,
        Self::CrashSigner,
        Self::ForkSigner,
    ];

    pub fn get_weight(self) -> usize {
        match self {
            Self::Partition | Self::BlockKinds | Self::BlockWriter => 4,
            Self::Restart | Self::Isolate | Self::AdvanceClock | Self::RaiseMinRelease => 3,
            Self::CrashSigner | Self::ForkSigner | Self::Kill | Self::Corrupt | Self::RestoreCell => 2,
            Self::Successor | Self::Standby => 2,
            _ => 1,
        }
    }
}

/// The end of a fault that lasts.
enum Expiry {
    Rule(RuleId),
    FrozenClock(NodeId),
    /// The supervisor leaves this array's slot alone until then.
    Outage(usize, usize),
}

pub(super) struct Adversary {
    random: Random,
    fault_limit: FaultLimit,
    max_outage: Duration,
    expiries: Vec<(Timestamp, Expiry)>,
    /// When the faults first stopped.
    stop_time: Option<Timestamp>,
    snapshot: Option<memory::Snapshot>,
    flipped_bits: [usize; 3],
    leaving_members: Vec<NodeId>,
    candidates: Vec<NodeId>,
    /// Enclaves on retired hosts of another domain, which get no lease and have seen no member exit.
    retired_nodes: Vec<NodeId>,
    /// The release of the enclaves that the host starts.
    release: Release,
    losses: losses::Losses,
    pub coverage: Coverage,
}

impl Adversary {
    pub fn new(scenario: &Scenario, cluster: &mut Cluster, seed: u64) -> Self {
        cluster.set_network_faults(scenario.network.clone(), scenario.batch_probability);
        if scenario.has_lost_sector {
            cluster.declare_sector_lost(0, 0);
        }
        Self {
            random: Random::new(seed),
            fault_limit: scenario.fault_limit,
            max_outage: scenario.max_outage,
            expiries: Vec::new(),
            stop_time: None,
            snapshot: None,
            flipped_bits: [0, 16, 32].map(|shift| usize::from((seed >> shift) as u16)),
            leaving_members: Vec::new(),
            candidates: Vec::new(),
            retired_nodes: Vec::new(),
            release: scenario.cluster.initial_release + 1,
            losses: losses::Losses::default(),
            coverage: Coverage::from_names(&[
                "hidden_members",
                "standbys_after_reboots",
                "accepted_orders",
                "refused_orders",
            ]),
        }
    }

    /// Injects any fault but those of signers. Does nothing if that would exceed the fault limit.
    pub fn inject_fault(&mut self, cluster: &mut Cluster, fault: Fault) {
        let array = self.random.draw_index(cluster.get_array_count());
        let slot = self.random.draw_index(cluster.get_geometry(array).slot_count());
        let member = cluster.get_members(array)[slot];
        let nodes = list_live_nodes(cluster, array);
        let Some(node) = self.random.try_choose(&nodes) else { return };
        cluster.trace(format_args!("fault {fault:?}"));
        match fault {
            Fault::Restart | Fault::Kill | Fault::Clone | Fault::Replace | Fault::Leave
                if !self.may_take_down(cluster, array, slot) => {}
            Fault::Restart => {
                cluster.kill(member);
                self.start_member(cluster, array, slot);
                if let Some(range_count) = self.random.choose(&[None, None, None, None, Some(0), Some(1)]) {
                    cluster.limit_refill(cluster.get_members(array)[slot], range_count);
                }
            }
            Fault::Kill => {
                cluster.kill(member);
                self.schedule_expiry(cluster, Expiry::Outage(array, slot));
            }
            Fault::LoseMembers => self.lose_members(cluster, array),
            Fault::Recover => self.start_recovery(cluster),
            Fault::ReplayOrder => self.replay_order(cluster),
            Fault::Clone => {
                let release = self.random.choose(&[FIRST_RELEASE, self.release]);
                let clone = cluster.start_clone(array, slot, release);
                self.draw_domain(cluster, clone);
                self.draw_subset(&nodes)
                    .into_iter()
                    .for_each(|sender| cluster.set_sender_route(sender, slot, clone));
                self.schedule_expiry(cluster, Expiry::Outage(array, slot));
            }
            Fault::Replace => {
                self.block_messages(cluster, vec![member], nodes.clone(), u64::MAX);
                self.block_messages(cluster, nodes, vec![member], u64::MAX);
                self.start_member(cluster, array, slot);
            }
            Fault::Leave => self.start_leave(cluster, array, slot),
            Fault::Successor => self.start_candidate(cluster, array, slot, PrefillKind::Successor),
            Fault::Standby => self.start_standbys(cluster, array),
            Fault::EndCandidate => self.end_candidate(cluster),
            Fault::Isolate => {
                let isolated = self.draw_subset(&nodes);
                let others: Vec<_> = nodes.into_iter().filter(|node| !isolated.contains(node)).collect();
                let action = self.random.choose(&[RuleAction::Hold, RuleAction::Drop]);
                cluster.trace(format_args!("{action:?} between {isolated:?} and {others:?}"));
                let rule = cluster.add_rule(action, move |sent| {
                    isolated.contains(&sent.from) != isolated.contains(&sent.to)
                });
                self.schedule_expiry(cluster, Expiry::Rule(rule));
            }
            Fault::Partition | Fault::BlockKinds => {
                let (mut senders, mut receivers) = (self.draw_subset(&nodes), self.draw_subset(&nodes));
                match self.random.draw_index(3) {
                    0 => senders = nodes,
                    1 => receivers = nodes,
                    _ => {}
                }
                let kind_mask = if fault == Fault::Partition { u64::MAX } else { self.draw_kind_mask() };
                self.block_messages(cluster, senders, receivers, kind_mask);
            }
            Fault::BlockWriter => self.block_writer(cluster, nodes),
            Fault::Replay => {
                let rule = cluster.copy_messages(move |sent| sent.involves_any(&[node]));
                self.schedule_expiry(cluster, Expiry::Rule(rule));
            }
            Fault::AdvanceClock => {
                for node in self.draw_subset(&nodes) {
                    cluster
                        .advance_clock(node, self.random.draw_logarithmic_duration(Duration::from_secs(8)));
                }
            }
            Fault::FreezeClock => {
                cluster.set_clock_frozen(node, true);
                self.schedule_expiry(cluster, Expiry::FrozenClock(node));
            }
            Fault::Corrupt => self.corrupt_sector(cluster, array, slot),
            Fault::RestoreCell => self.restore_cells(cluster, array),
            Fault::RaiseMinRelease => {
                // Continues a rolling upgrade, because `min_release` only rises once all have the build.
                let record = cluster.get_record(array).clone();
                for (slot, old) in record.iter_members().filter(|(_, old)| old.release < self.release) {
                    if count_down_slots_with(cluster, array, slot.index())
                        <= cluster.get_geometry(array).loss_tolerance()
                    {
                        cluster.kill(NodeId::from_key(old.key));
                    }
                }
                // An enclave does not pass the request on while a signer of protocol version 5 is connected.
                if !cluster.has_version_5_writer() {
                    cluster.request_min_release(member, self.release);
                }
            }
            Fault::ConnectionHint => {
                for writer in
                    nodes.into_iter().filter(|&node| cluster.get_slot(node).is_none()).collect::<Vec<_>>()
                {
                    cluster.report_connection(writer, Slot(slot as u8), self.random.draw_bool(0.5));
                }
            }
            Fault::CrashSigner | Fault::ForkSigner => unreachable!("the workload owns the signers"),
        }
    }

    fn may_take_down(&self, cluster: &Cluster, array: usize, slot: usize) -> bool {
        let (geometry, oracle) = (cluster.get_geometry(array), cluster.get_oracle(array));
        match self.fault_limit {
            FaultLimit::Unlimited => true,
            FaultLimit::Majority if oracle.get_missing_slots().len() > geometry.loss_tolerance() => {
                losses::count_missing_slots_with(cluster, array, slot) + oracle.get_min_voter_count()
                    <= geometry.slot_count()
            }
            _ => count_down_slots_with(cluster, array, slot) <= geometry.loss_tolerance(),
        }
    }

    fn start_member(&mut self, cluster: &mut Cluster, array: usize, slot: usize) {
        let node = cluster.start_clone(array, slot, self.release);
        self.draw_domain(cluster, node);
        cluster.set_route(array, slot, node);
        self.assign_member(cluster, node, slot);
    }

    /// Small and large subsets are equally likely.
    fn draw_subset(&mut self, nodes: &[NodeId]) -> Vec<NodeId> {
        let probability = self.random.choose(&[0.0, 0.0, 0.15, 0.3, 0.6]);
        let included = self.random.choose(nodes);
        nodes.iter().copied().filter(|&node| node == included || self.random.draw_bool(probability)).collect()
    }

    fn draw_kind_mask(&mut self) -> u64 {
        use MessageKind::*;
        let phases: [&[MessageKind]; 12] = [
            &[Write],
            &[Ack],
            &[Record],
            &[Record, Accepted],
            &[Prepare, Level],
            &[Accept, Record],
            &[Write, CatchUpReply],
            &[Write, Status, Record],
            &[RefillReply],
            &[FetchReply],
            &[Prefill],
            &[PrefillReply, CatchUpReply],
        ];
        let extra_kinds: Vec<_> =
            (0..self.random.draw_index(3)).map(|_| self.random.choose(MessageKind::ALL)).collect();
        self.random.choose(&phases).iter().chain(&extra_kinds).fold(0, |mask, &kind| mask | 1 << kind as u64)
    }

    fn block_messages(
        &mut self,
        cluster: &mut Cluster,
        senders: Vec<NodeId>,
        receivers: Vec<NodeId>,
        kind_mask: u64,
    ) {
        let action = self.random.choose(&[RuleAction::Hold, RuleAction::Drop]);
        let is_blocked = move |kind: MessageKind| kind_mask & 1 << kind as u64 != 0;
        let kinds: Vec<_> =
            MessageKind::ALL.iter().filter(|&&kind| is_blocked(kind) && kind_mask != u64::MAX).collect();
        cluster.trace(format_args!("{action:?} {kinds:?} from {senders:?} to {receivers:?}"));
        let rule = cluster.add_rule(action, move |sent| {
            is_blocked(sent.get_kind()) && senders.contains(&sent.from) && receivers.contains(&sent.to)
        });
        self.schedule_expiry(cluster, Expiry::Rule(rule));
    }

    fn block_writer(&mut self, cluster: &mut Cluster, nodes: Vec<NodeId>) {
        let (writers, mut members): (Vec<_>, Vec<_>) =
            nodes.iter().partition(|&&node| cluster.get_slot(node).is_none());
        let Some(writer) = self.random.try_choose(&writers) else { return };
        if self.random.draw_bool(0.3) {
            let reachable = self.draw_subset(&nodes);
            members.retain(|member| !reachable.contains(member));
        }
        match self.random.draw_index(5) {
            0 | 1 => self.block_messages(cluster, vec![writer], members, u64::MAX),
            2 => self.block_messages(cluster, members, vec![writer], u64::MAX),
            _ => self.block_messages(cluster, members, vec![writer], 1 << MessageKind::Record as u64),
        }
    }

    fn schedule_expiry(&mut self, cluster: &Cluster, expiry: Expiry) {
        let duration = self
            .random
            .draw_logarithmic_duration(self.max_outage)
            .max(self.random.draw_logarithmic_duration(self.max_outage));
        self.expiries.push((cluster.get_time() + duration, expiry));
    }
}

fn list_live_nodes(cluster: &Cluster, array: usize) -> Vec<NodeId> {
    cluster.iter_nodes().filter(|&node| cluster.is_alive(node) && cluster.get_array(node) == array).collect()
}

/// Returns the highest number of faults that a sector has once `slot` is down, unless it is declared lost.
fn count_down_slots_with(cluster: &Cluster, array: usize, slot: usize) -> usize {
    let sectors = 0..cluster.get_config().sector_counts[array];
    sectors.map(|sector| count_faults_with(cluster, array, sector, slot)).max().unwrap_or_default()
}

fn count_faults_with(cluster: &Cluster, array: usize, sector: u32, slot: usize) -> usize {
    let (oracle, sector) = (cluster.get_oracle(array), SectorIndex(sector));
    let is_lost = oracle.get_lost_sectors().contains(&sector);
    let mut down_slots = if is_lost {
        oracle.get_missing_slots()
    } else {
        oracle.find_faulty_slots(sector).union(oracle.find_suspect_successors(sector))
    };
    down_slots.insert(Slot(slot as u8));
    down_slots.len()
}
