//! Signers that call a volume: transfers that conserve the total balance, and every other operation.

mod backups;
mod completion;
mod history;
mod lost_sectors;
mod signer;
mod standby;
mod update_many;

use std::time::Duration;

use ramvault_protocol::volume::{
    Operation, SectorContent, SectorValue, SectorWrite, UpdateDecision, VolumeConfig, VolumeLayout,
    VolumeVersion,
};
use ramvault_protocol::{ArrayEvent, Label, StoredValue, Timestamp};

use self::backups::Backups;
use self::history::{VolumeHistory, Wallet};
use self::signer::{OpenUpdate, Request, Signer, Start};
use super::{Redundancy, Workload};
use crate::Cluster;
use crate::coverage::Coverage;
use crate::random::Random;
use crate::scenario::VolumeShape;

/// A call with a longer timeout outlasts any backoff that the faults have left.
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Action {
    Read,
    Write,
    Batch,
    Transfer,
    Update,
    WaitErased,
    AdvanceClock,
}

pub(crate) struct VolumeWorkload {
    random: Random,
    layout: VolumeLayout,
    config: VolumeConfig,
    signers: Vec<Signer>,
    /// If set, some signers start as standbys, and the sessions of a stopped signer close.
    has_standbys: bool,
    action_weights: [(Action, usize); 7],
    /// The sectors below this are accounts, whose balances sum to 0. The others take any write.
    account_count: u64,
    history: VolumeHistory,
    backups: Backups,
    /// The last version and balance that any caller saw of each sector. Conditional writes expect it.
    known: Vec<(VolumeVersion, i64)>,
    /// For each sector, the version below which `wait_erased` has reported everything erased.
    erased_below: Vec<VolumeVersion>,
    update_count: usize,
    /// The operations of the final check that have succeeded, or `None` before it.
    final_step: Option<u64>,
    /// A lost sector that the final check writes next, with its balance.
    pending_rewrite: Option<(u64, i64)>,
    redundancy: Redundancy,
    /// When the final check first ran, before which an array may have lacked a read quorum.
    final_start_time: Option<Timestamp>,
    /// Whether this pass of the final check has left a lost sector to the next one.
    skipped_sectors: std::collections::BTreeSet<u64>,
    /// Whether the final check's open operation may time out.
    may_time_out: bool,
    /// The next sector to read while writes pause at `spare_limit`.
    next_pause_sector: u64,
    coverage: Coverage,
}

fn get_balance(value: &SectorValue) -> i64 {
    if let SectorContent::Written(body) = &value.content { Wallet::decode(body).balance } else { 0 }
}

impl VolumeWorkload {
    pub fn new(shape: &VolumeShape, body_bytes: usize, seed: u64) -> Self {
        let mut random = Random::new(seed);
        let placement_key = u128::from(random.draw_seed()).to_le_bytes();
        let layout =
            VolumeLayout::new(shape.capacity, shape.home_count, shape.line_count, body_bytes, placement_key);
        let base_weights = [
            (Action::Read, 4),
            (Action::Write, 4),
            (Action::Batch, 2),
            (Action::Transfer, 4),
            (Action::Update, 3),
            // Only waits that have timed out can pile up to their cap, which takes many.
            (Action::WaitErased, if shape.config.max_open_operations <= 2 { 12 } else { 1 }),
            (Action::AdvanceClock, 1),
        ];
        let mut config = shape.config.clone();
        Self {
            backups: Backups::new(seed, &mut config),
            layout: layout.expect("the shape is valid"),
            config,
            signers: Vec::new(),
            has_standbys: seed.is_multiple_of(4),
            action_weights: base_weights
                .map(|(action, weight)| (action, weight * random.choose(&[0, 1, 1, 3]))),
            account_count: random.choose(&[0, 2, shape.capacity - 1]),
            history: VolumeHistory::new(shape.capacity),
            known: vec![Default::default(); shape.capacity as usize],
            erased_below: vec![Default::default(); shape.capacity as usize],
            update_count: 0,
            final_step: None,
            pending_rewrite: None,
            redundancy: Redundancy::Full,
            final_start_time: None,
            skipped_sectors: Default::default(),
            may_time_out: true,
            next_pause_sector: 0,
            coverage: Coverage::default(),
            random,
        }
    }

    /// `sector` is any sector of the operation.
    fn record_start(&self, cluster: &Cluster) -> Start {
        Start {
            floors: self.history.get_floors(),
            owner_epoch: cluster.get_record(self.layout.cache_array()).get_epoch(),
            kept_values: Vec::new(),
        }
    }

    fn submit(&mut self, cluster: &mut Cluster, index: usize, operation: Operation, request: Request) {
        let start = self.record_start(cluster);
        let signer = &mut self.signers[index];
        cluster.trace(format_args!("signer {:?} submits {request:?} {operation:?}", signer.writers[0]));
        signer.volume.submit(signer.get_time(cluster), operation, (request, start));
    }

    /// `balance` is `None` for a discard.
    fn create_write(
        &self,
        sector: u64,
        balance: Option<i64>,
        expected_version: Option<VolumeVersion>,
    ) -> SectorWrite {
        let write_index = self.history.get_next_write_index();
        let body = balance.map(|balance| Wallet { write_index, balance }.encode(self.layout.body_bytes()));
        SectorWrite { sector, body, expected_version }
    }

    fn submit_writes(&mut self, cluster: &mut Cluster, index: usize, mut writes: Vec<SectorWrite>) {
        let request = Request::Write { write_index: self.history.get_next_write_index() };
        self.history.begin_write(writes.clone(), self.history.get_floors());
        let operation = match writes.len() {
            1 if self.history.get_next_write_index().is_multiple_of(8) => {
                Operation::WriteCold(writes.remove(0))
            }
            1 => Operation::Write(writes.remove(0)),
            _ => Operation::WriteBatch(writes),
        };
        self.submit(cluster, index, operation, request);
    }

    /// Returns up to `count` distinct sectors of `range`.
    fn draw_sectors(&mut self, range: std::ops::Range<u64>, count: usize) -> Vec<u64> {
        let mut sectors: Vec<_> = range.collect();
        (0..count.min(sectors.len()))
            .map(|_| sectors.swap_remove(self.random.draw_index(sectors.len())))
            .collect()
    }

    fn submit_operation(&mut self, cluster: &mut Cluster, index: usize) {
        let capacity = self.layout.capacity();
        let sector = self.random.draw_index(capacity as usize) as u64;
        match self.random.choose_weighted(&self.action_weights).unwrap_or(Action::Write) {
            Action::Read => self.submit(cluster, index, Operation::Read { sector }, Request::Read { sector }),
            Action::Transfer if self.account_count > 0 => {
                let amount = 1 + self.random.draw_index(1000) as i64;
                let accounts = self.draw_sectors(0..self.account_count, 2).into_iter().zip([-amount, amount]);
                let create_write = |(account, change): (u64, i64)| {
                    let (version, balance) = self.known[account as usize];
                    self.create_write(account, Some(balance + change), Some(version))
                };
                self.submit_writes(cluster, index, accounts.map(create_write).collect());
            }
            action @ (Action::Write | Action::Batch | Action::Transfer) => {
                let count =
                    if matches!(action, Action::Write) { 1 } else { self.random.draw_in_range(2..=3) };
                let mut writes = Vec::new();
                for sector in self.draw_sectors(self.account_count..capacity, count) {
                    let expected_version =
                        self.random.draw_bool(0.25).then_some(self.known[sector as usize].0);
                    let balance = self.random.draw_bool(0.85).then_some(0);
                    writes.push(self.create_write(sector, balance, expected_version));
                }
                self.submit_writes(cluster, index, writes);
            }
            Action::Update if self.random.draw_bool(0.5) => self.begin_update_many(cluster, index),
            Action::Update => self.begin_update(cluster, index, sector),
            Action::WaitErased => self.submit_wait_erased(cluster, index, sector),
            Action::AdvanceClock => {
                self.signers[index].clock_offset +=
                    self.random.draw_logarithmic_duration(Duration::from_secs(2));
            }
        }
    }

    fn submit_wait_erased(&mut self, cluster: &mut Cluster, index: usize, sector: u64) {
        let version = self.known[sector as usize].0;
        self.submit(
            cluster,
            index,
            Operation::WaitErased { sector, version },
            Request::WaitErased { sector, version },
        );
    }

    fn begin_update(&mut self, cluster: &mut Cluster, index: usize, sector: u64) {
        let (start, update_index) = (self.record_start(cluster), self.update_count);
        self.update_count += 1;
        let signer = &mut self.signers[index];
        let create_context = |_| (Request::BeginUpdate { update_index }, start.clone());
        if let Ok(begun) = signer.volume.begin_update(signer.get_time(cluster), sector, create_context) {
            signer.updates.push(OpenUpdate {
                update_index,
                id: begun.id,
                sector,
                start,
                value: begun.value,
                many_sectors: Vec::new(),
                many_values: Vec::new(),
            });
        }
    }

    /// Lets each update whose input has arrived decide with `probability`. The others keep their locks.
    fn finish_updates(&mut self, cluster: &mut Cluster, index: usize, probability: f64) {
        let is_ready = |update: &mut OpenUpdate| update.value.is_some() && self.random.draw_bool(probability);
        let ready_updates: Vec<_> = self.signers[index].updates.extract_if(.., is_ready).collect();
        for update in ready_updates {
            if !update.many_sectors.is_empty() {
                self.finish_update_many(cluster, index, update);
                continue;
            }
            let OpenUpdate { id, sector, start, value, .. } = update;
            let value = value.expect("the update is ready");
            let now = self.signers[index].get_time(cluster);
            let (request, decision) = match self.random.draw_index(10) {
                0 => {
                    self.signers[index].volume.cancel_update(now, id);
                    continue;
                }
                1 => (Request::Read { sector }, UpdateDecision::Keep),
                choice => {
                    let balance = (choice > 2 || sector < self.account_count).then(|| get_balance(&value));
                    let write = self.create_write(sector, balance, Some(value.version));
                    let decision = write.body.clone().map_or(UpdateDecision::Discard, UpdateDecision::Write);
                    let write_index = self.history.get_next_write_index();
                    self.history.begin_write(vec![write], start.floors.clone());
                    (Request::Write { write_index }, decision)
                }
            };
            let signer = &mut self.signers[index];
            cluster.trace(format_args!(
                "signer {:?} updates sector {sector} from {}: {request:?}",
                signer.writers[0], value.version
            ));
            signer.volume.finish_update(now, id, decision, (request, start));
        }
    }

    fn drain_signer(&mut self, cluster: &mut Cluster, index: usize) {
        loop {
            self.signers[index].forward_commands(cluster, &mut self.backups);
            let Some(completion) = self.signers[index].volume.poll_completion() else { break };
            self.handle_completion(cluster, index, completion);
        }
    }

    fn stop_signer(&mut self, cluster: &mut Cluster, index: usize) {
        let signer = self.signers.remove(index);
        signer.writers.iter().for_each(|&writer| cluster.kill(writer));
        if self.has_standbys {
            signer.writers.iter().for_each(|&writer| cluster.close_writer_sessions(writer));
        }
        self.count_paths(&signer);
    }

    fn count_paths(&mut self, signer: &Signer) {
        let counters = signer.volume.get_counters();
        self.coverage.add("takeovers", (signer.is_standby && signer.epoch > Some(1)).into());
        self.coverage.add("cache_writes", counters.cache_write_count);
        self.coverage.add("direct_writes", counters.direct_write_count);
        self.coverage.add("write_backs", counters.write_back_count);
        self.coverage.add("line_releases", counters.release_count);
        self.coverage.add("conflicts", counters.conflict_count);
        self.coverage.add("overloads", counters.overload_count);
        self.coverage.add("operation_timeouts", counters.timeout_count);
    }
}

impl Workload for VolumeWorkload {
    fn start_signer(&mut self, cluster: &mut Cluster) {
        let is_standby = self.has_standbys && self.random.draw_bool(0.7);
        let start = if is_standby { Signer::start_standby } else { Signer::start };
        self.signers.push(start(cluster, &self.layout, &self.config));
        self.drain_signer(cluster, self.signers.len() - 1);
    }

    fn crash_signer(&mut self, cluster: &mut Cluster) {
        if !self.signers.is_empty() {
            let index = self.random.draw_index(self.signers.len());
            self.stop_signer(cluster, index);
        }
    }

    fn submit_operations(&mut self, cluster: &mut Cluster) {
        if self.signers.is_empty() {
            self.start_signer(cluster);
        }
        let index = self.random.draw_index(self.signers.len());
        for _ in 0..self.random.draw_in_range(1..=3) {
            self.submit_operation(cluster, index);
            self.submit_backup_step(cluster, index);
            self.finish_updates(cluster, index, 0.7);
            self.drain_signer(cluster, index);
        }
    }

    fn process_events(&mut self, cluster: &mut Cluster) {
        while let Some((writer, event)) = cluster.poll_event() {
            if let Some(index) = self.signers.iter().position(|signer| signer.writers.contains(&writer)) {
                let signer = &mut self.signers[index];
                let is_label = matches!(event, ArrayEvent::Read { result: Ok(StoredValue::Label(_)), .. });
                self.coverage.add("labels", is_label.into());
                self.coverage.add("bulk_reads", matches!(event, ArrayEvent::BulkRead { .. }).into());
                let is_scanned = matches!(&event, ArrayEvent::Labels { labels, .. } if labels.iter().any(|label| matches!(label, Label::Written(_))));
                self.coverage.add("scanned_labels", is_scanned.into());
                signer.volume.handle_event(signer.get_time(cluster), cluster.get_array(writer), event);
                self.drain_signer(cluster, index);
            }
        }
        for index in (0..self.signers.len()).rev() {
            let signer = &mut self.signers[index];
            if signer.is_timeout_due(cluster) {
                signer.volume.handle_timeout(signer.get_time(cluster));
                self.drain_signer(cluster, index);
            }
            if self.signers[index].has_failed() {
                self.signers[index].check_failure(cluster);
                self.stop_signer(cluster, index);
            }
        }
    }

    fn advance_final_check(&mut self, cluster: &mut Cluster, redundancy: Redundancy) -> Option<&'static str> {
        self.redundancy = redundancy;
        self.final_start_time.get_or_insert(cluster.get_time());
        self.stop_waiting_standbys(cluster);
        for index in 0..self.signers.len() {
            self.finish_updates(cluster, index, 1.0);
            self.drain_signer(cluster, index);
        }
        if self
            .signers
            .iter()
            .any(|signer| signer.epoch.is_none() || signer.volume.get_open_operation_count() > 0)
        {
            return Some("the signers' operations finish");
        }
        let epochs = (0..self.layout.array_count()).map(|array| cluster.get_record(array).get_epoch());
        let owner_epoch = epochs.max().unwrap_or_default();
        let Some(index) = self.signers.iter().position(|signer| signer.epoch == Some(owner_epoch)) else {
            self.start_signer(cluster);
            return Some("a signer attaches");
        };
        if self.advance_final_offer(cluster, index) {
            return Some("an offer of copies ends");
        }
        // One operation at a time. A refused one is repeated, because its limits can be very small.
        self.may_time_out =
            redundancy == Redundancy::Degraded || self.config.operation_timeout <= MAX_RETRY_INTERVAL;
        let (capacity, last_sector) = (self.layout.capacity(), self.layout.capacity() - 1);
        match *self.final_step.get_or_insert(0) {
            _ if let Some((sector, balance)) = self.pending_rewrite => {
                self.submit_writes(cluster, index, vec![self.create_write(sector, Some(balance), None)])
            }
            sector if sector < capacity => {
                self.submit(cluster, index, Operation::Read { sector }, Request::Read { sector })
            }
            step if step == capacity => {
                self.submit_writes(cluster, index, vec![self.create_write(last_sector, None, None)])
            }
            step if step == capacity + 1 && redundancy == Redundancy::Full => {
                self.submit_wait_erased(cluster, index, last_sector)
            }
            _ if !self.signers[index].volume.is_idle() => return Some("every write commits"),
            // The load keeps asking for a sector whose read may time out.
            _ if self.signers[index].volume.get_unloaded_count() > self.skipped_sectors.len() as u64 => {
                return Some("the background load ends");
            }
            _ => {
                if !self.advance_final_scan(cluster, index) {
                    return Some("a scan ends");
                }
                let total: i64 =
                    self.known[..self.account_count as usize].iter().map(|&(_, balance)| balance).sum();
                let has_skipped_sector = !std::mem::take(&mut self.skipped_sectors).is_empty();
                assert!(
                    total == 0 || has_skipped_sector,
                    "atomicity: the transfers changed the total balance to {total}"
                );
                self.final_step = None;
                return None;
            }
        }
        self.drain_signer(cluster, index);
        Some("the final operations succeed")
    }

    /// Reads every sector that has no uncommitted write.
    fn advance_reads_during_pause(&mut self, cluster: &mut Cluster) -> bool {
        let sector = self.next_pause_sector;
        if sector == self.layout.capacity() {
            return true;
        }
        let owner_epoch =
            (0..self.layout.array_count()).map(|array| cluster.get_record(array).get_epoch()).max();
        let Some(index) = self.signers.iter().position(|signer| signer.epoch == owner_epoch) else {
            return false;
        };
        let volume = &self.signers[index].volume;
        if volume.has_uncommitted_write(sector as u32) {
            self.next_pause_sector += 1;
        } else if volume.get_open_operation_count() < volume.get_config().max_open_operations {
            self.submit(cluster, index, Operation::Read { sector }, Request::ReadDuringPause { sector });
            self.drain_signer(cluster, index);
        }
        false
    }

    fn finish(&mut self, cluster: &Cluster, coverage: &mut Coverage) {
        self.history.check_conditional_writes();
        self.check_erasure(cluster);
        self.check_scans(cluster);
        self.coverage.merge(&Coverage::from_names(&backups::COVERAGE_NAMES));
        for name in [
            "volume_reads",
            "volume_writes",
            "transfers",
            "unknown_outcomes",
            "erasures",
            "labels",
            "bulk_reads",
            "scanned_labels",
            "kept_inputs",
            "corrupt_sectors",
        ] {
            self.coverage.add(name, 0);
        }
        for signer in std::mem::take(&mut self.signers) {
            self.count_paths(&signer);
        }
        coverage.merge(&self.coverage);
    }
}
