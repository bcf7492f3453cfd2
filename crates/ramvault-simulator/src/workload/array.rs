//! Signers that call one array's writer directly. The cluster's oracle checks every answer.

use std::time::Duration;

use ramvault_protocol::{
    ArrayEvent, HeaderReport, ReadError, Role, SectorIndex, StoredValue, Timestamp, WriterConfig,
};

use super::{Redundancy, Workload};
use crate::coverage::Coverage;
use crate::random::Random;
use crate::{Cluster, NodeId};

/// How long a read may take after a read quorum has installed the next record.
const MAX_READ_TIME_AFTER_SEAL: Duration = Duration::from_millis(5);

struct Signer {
    writer: NodeId,
    is_attached: bool,
    /// The highest open token of each command, and every open read.
    open_write: Option<u64>,
    open_confirmation: Option<u64>,
    open_wait_stable: Option<u64>,
    open_reads: Vec<OpenRead>,
}

struct OpenRead {
    token: u64,
    sector: u32,
    is_header: bool,
}

impl Signer {
    fn begin_read(&mut self, cluster: &mut Cluster, sector: u32, is_header: bool) {
        let begin = if is_header { Cluster::begin_header_read } else { Cluster::begin_read };
        self.open_reads.push(OpenRead { token: begin(cluster, self.writer, sector), sector, is_header });
    }

    fn has_only_open_writes(&self) -> bool {
        self.is_attached && self.open_confirmation.is_none() && self.open_reads.is_empty()
    }

    fn is_idle(&self, redundancy: Redundancy) -> bool {
        let open_wait_stable = self.open_wait_stable.filter(|_| redundancy == Redundancy::Full);
        self.has_only_open_writes() && self.open_write.or(open_wait_stable).is_none()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Faults,
    /// Reads every sector.
    Verify,
    Overwrite,
    /// Follows a write of every sector, which may have filled the spare memory.
    OverwriteAgain,
    /// Reads every sector again, a lost one included.
    VerifyOverwrite,
}

pub(crate) struct ArrayWorkload {
    random: Random,
    signers: Vec<Signer>,
    last_value: u64,
    write_probability: f64,
    max_burst: usize,
    phase: Phase,
    phase_start_time: Timestamp,
    /// When the final check last saw `is_blocked_by_seal`.
    last_seal_time: Option<Timestamp>,
    redundancy: Redundancy,
    coverage: Coverage,
}

/// Returns whether a read quorum needs a voter that is sealed.
fn is_blocked_by_seal(cluster: &Cluster) -> bool {
    let nodes = cluster.get_record(0).iter_members().map(|(_, member)| NodeId::from_key(member.key));
    let members = nodes.filter(|&node| cluster.is_alive(node)).map(|node| cluster.get_member(node));
    let unsealed_voters = members.filter(|member| member.role() == Role::Voter && !member.is_sealed());
    unsealed_voters.count() < cluster.get_geometry(0).read_quorum()
}

impl ArrayWorkload {
    pub fn new(seed: u64) -> Self {
        let mut random = Random::new(seed);
        Self {
            signers: Vec::new(),
            last_value: 0,
            write_probability: random.choose(&[0.4, 0.7, 0.9]),
            max_burst: random.choose(&[1, 1, 3]),
            phase: Phase::Faults,
            phase_start_time: Timestamp::ZERO,
            last_seal_time: None,
            redundancy: Redundancy::Full,
            coverage: Coverage::default(),
            random,
        }
    }

    fn submit_operation(&mut self, cluster: &mut Cluster, index: usize) {
        let Self { random, last_value, .. } = self;
        let signer = &mut self.signers[index];
        let sector_count = cluster.get_config().sector_counts[0] as usize;
        if random.draw_bool(self.write_probability) {
            let write_count = random.choose(&[1, 1, 1, 1, 1, 2, 3, 0]);
            let mut draw_write = |_| {
                *last_value += 1;
                (random.draw_index(sector_count) as u32, Some(*last_value).filter(|_| !random.draw_bool(0.1)))
            };
            let writes: Vec<_> = (0..write_count).map(&mut draw_write).collect();
            signer.open_write = Some(cluster.begin_batch(signer.writer, &writes));
            return;
        }
        match random.draw_index(6) {
            0 => signer.open_confirmation = Some(cluster.begin_confirm(signer.writer)),
            1 => signer.open_wait_stable = Some(cluster.begin_wait_stable(signer.writer)),
            _ => {
                let sector = random.draw_index(sector_count) as u32;
                signer.begin_read(cluster, sector, random.draw_bool(0.25));
            }
        }
    }

    fn handle_event(&mut self, cluster: &mut Cluster, index: usize, event: ArrayEvent) {
        let signer = &mut self.signers[index];
        let complete = |open: &mut Option<u64>, token| *open = open.filter(|&open| open > token);
        match event {
            ArrayEvent::Attached { .. } => signer.is_attached = true,
            ArrayEvent::Fenced { .. } => {
                self.coverage.add("fenced_writers", 1);
                cluster.kill(self.signers.remove(index).writer);
            }
            ArrayEvent::Committed { .. } | ArrayEvent::BulkRead { .. } => {}
            ArrayEvent::Acknowledged { token } => complete(&mut signer.open_write, token),
            ArrayEvent::Confirmed { token } => complete(&mut signer.open_confirmation, token),
            ArrayEvent::Stable { token } => complete(&mut signer.open_wait_stable, token),
            ArrayEvent::Read { token, result } => {
                let position = signer.open_reads.iter().position(|open| open.token == token);
                let OpenRead { sector, is_header, .. } =
                    signer.open_reads.swap_remove(position.expect("the oracle has checked the token"));
                // Losses alone never cost a header.
                let oracle = cluster.get_oracle(0);
                let is_lost = oracle.may_have_lost_newest(SectorIndex(sector))
                    && (!is_header || oracle.is_corrupted(SectorIndex(sector)));
                assert!(
                    !matches!(result, Ok(StoredValue::Header(HeaderReport { header: None, .. })))
                        || !oracle.version_5_keys.is_empty()
                        || (oracle.is_corrupted(SectorIndex(sector))
                            && oracle.is_exempt(SectorIndex(sector))),
                    "survival: sector {sector} has lost its header"
                );
                let may_fail = match self.phase {
                    Phase::Faults => true,
                    // A dead member could have the shards that a lost sector lacks.
                    Phase::Verify => {
                        is_lost
                            && (result == Err(ReadError::Corrupt) || self.redundancy == Redundancy::Degraded)
                    }
                    Phase::Overwrite | Phase::OverwriteAgain | Phase::VerifyOverwrite => false,
                };
                // The backoff of a seal can outlast a short `read_timeout`, but must not outlast the default.
                let now = cluster.get_time();
                if !may_fail
                    && matches!(result, Err(ReadError::Unavailable(_)))
                    && self.last_seal_time.is_some_and(|time| now < time + MAX_READ_TIME_AFTER_SEAL)
                    && now + cluster.get_config().writer.read_timeout
                        <= self.phase_start_time + WriterConfig::default().read_timeout
                {
                    return signer.begin_read(cluster, sector, is_header);
                }
                assert!(
                    result.is_ok() || may_fail,
                    "progress: without faults, sector {sector} read as {result:?}"
                );
                self.coverage.add(if result.is_ok() { "array_reads" } else { "refused_array_reads" }, 1);
            }
            ArrayEvent::WrongLifecycle(_) | ArrayEvent::LifecycleChanged => {
                panic!("{event:?} in a workload that changes no lifecycle")
            }
            ArrayEvent::Probed(_)
            | ArrayEvent::Availability(_)
            | ArrayEvent::Members(_)
            | ArrayEvent::MajoritySealed { .. }
            | ArrayEvent::EarlierMajoritySeal
            | ArrayEvent::AwaitingRestore
            | ArrayEvent::CopyTargetRecord(_)
            | ArrayEvent::BackupRecord(_) => {}
            ArrayEvent::OwnerQuery { .. } | ArrayEvent::OwnerReport { .. } | ArrayEvent::Labels { .. } => {}
        }
    }
}

impl Workload for ArrayWorkload {
    fn start_signer(&mut self, cluster: &mut Cluster) {
        self.signers.push(Signer {
            writer: cluster.begin_attach(0),
            is_attached: false,
            open_write: None,
            open_confirmation: None,
            open_wait_stable: None,
            open_reads: Vec::new(),
        });
    }

    fn crash_signer(&mut self, cluster: &mut Cluster) {
        if !self.signers.is_empty() {
            cluster.kill(self.signers.remove(self.random.draw_index(self.signers.len())).writer);
        }
    }

    fn submit_operations(&mut self, cluster: &mut Cluster) {
        if self.signers.is_empty() {
            // Often late, so that members resolve the orphans without a signer.
            return if self.random.draw_bool(0.3) {
                self.start_signer(cluster)
            };
        }
        let index = self.random.draw_index(self.signers.len());
        for _ in 0..self.random.draw_in_range(1..=self.max_burst) {
            self.submit_operation(cluster, index);
        }
    }

    fn process_events(&mut self, cluster: &mut Cluster) {
        if self.phase != Phase::Faults && is_blocked_by_seal(cluster) {
            self.last_seal_time = Some(cluster.get_time());
        }
        while let Some((writer, event)) = cluster.poll_event() {
            if let Some(index) = self.signers.iter().position(|signer| signer.writer == writer) {
                self.handle_event(cluster, index, event);
            }
        }
    }

    fn advance_final_check(&mut self, cluster: &mut Cluster, redundancy: Redundancy) -> Option<&'static str> {
        self.redundancy = redundancy;
        // Every sector must be readable before a standby ends a pause of the writes.
        let may_verify = (self.phase, redundancy) == (Phase::Faults, Redundancy::Degraded)
            && self.signers.iter().all(Signer::has_only_open_writes);
        if !may_verify && !self.signers.iter().all(|signer| signer.is_idle(redundancy)) {
            return Some("the signers' operations finish");
        }
        let owner = cluster.get_record(0).owner.map(|owner| NodeId::from_key(owner.key));
        let Some(signer) = self.signers.iter_mut().find(|signer| Some(signer.writer) == owner) else {
            self.start_signer(cluster);
            return Some("a signer attaches");
        };
        let sectors = 0..cluster.get_config().sector_counts[0];
        self.phase_start_time = cluster.get_time();
        self.phase = match self.phase {
            Phase::Faults => Phase::Verify,
            Phase::Verify => Phase::Overwrite,
            Phase::Overwrite if redundancy == Redundancy::Degraded => Phase::OverwriteAgain,
            Phase::Overwrite | Phase::OverwriteAgain => Phase::VerifyOverwrite,
            Phase::VerifyOverwrite => {
                self.phase = Phase::Faults;
                return None;
            }
        };
        if matches!(self.phase, Phase::Overwrite | Phase::OverwriteAgain) {
            self.last_value += 1;
            let writes: Vec<_> = sectors.map(|sector| (sector, Some(self.last_value))).collect();
            signer.open_write = Some(cluster.begin_batch(signer.writer, &writes));
            signer.open_wait_stable = Some(cluster.begin_wait_stable(signer.writer));
        } else {
            for sector in sectors {
                signer.begin_read(cluster, sector, false);
            }
            for sector in (0..cluster.get_config().sector_counts[0]).filter(|_| self.phase == Phase::Verify) {
                signer.begin_read(cluster, sector, true);
            }
        }
        Some("the final operations finish")
    }

    fn advance_reads_during_pause(&mut self, _: &mut Cluster) -> bool {
        self.signers.iter().all(Signer::has_only_open_writes)
    }

    fn finish(&mut self, _: &Cluster, coverage: &mut Coverage) {
        for name in ["array_reads", "refused_array_reads", "fenced_writers"] {
            self.coverage.add(name, 0);
        }
        coverage.merge(&self.coverage);
    }
}
