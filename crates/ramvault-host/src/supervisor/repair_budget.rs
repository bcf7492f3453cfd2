//! Decides which of a host's joiners refill, and which wait (`journal/repair-budget.md`).
//!
//! The budget is one congestion window of open ranges. It belongs to the host, because all its joiners share its link
//! and their sources, and because one array's refill may take only a few round trips (`journal/refill-window.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ramvault_enclave::control::EnclaveStatus;
use ramvault_protocol::message::MAX_FETCH_SECTORS;
use ramvault_protocol::{Backoff, FlowLimits, FlowWindow, PrefillKind, PrefillStage, Role, Timestamp};

use super::enclave::HostedMember;
use super::table::SlotTable;
use crate::{ArrayLayout, ArrayRole, SlotId};

/// The largest window, in ranges of 128 sectors: 0.6 GB/s at a round trip of 20 ms. An open range takes about 0.8 MB
/// of buffers, which the voters of its array divide.
const MAX_RANGE_COUNT: usize = 512;
/// The smallest window for each parallel array. With fewer, most decoders' links are idle on a slow network.
const MIN_ARRAY_RANGE_COUNT: u32 = 2;
/// The lowest latency rises by this fraction with each sample, because a reply to an earlier request looks too fast.
const MIN_LATENCY_GROWTH_DIVISOR: u32 = 256;
/// A tenth of a call's timeout. A range that takes longer, and half of this above the lowest latency, has queued on a
/// slow link.
const MAX_RANGE_LATENCY: Duration = Duration::from_millis(500);
/// Half of a decoder's first timeout.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// The ranges that keep the voters' CPUs busy on a path without delay. It is also the budget beside a joiner
/// of release 0.4.0 or earlier, which reports no samples and has its own window.
const LOCAL_RANGE_COUNT: usize = 24;
/// About the CPU time of one range, which is part of its lowest latency.
const RANGE_CPU_TIME: Duration = Duration::from_millis(2);
/// The time of one range at 3 GB/s, which is more than a joiner stores.
const MIN_RANGE_INTERVAL: Duration = Duration::from_micros(20);
/// How soon the host notices the end of a refill.
pub(super) const MIN_STATUS_INTERVAL: Duration = Duration::from_millis(4);
/// Each status renews the joiner's limit, which expires after 3 s.
const MAX_STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// The first interval for a joiner that waits for the budget. Later ones grow with its waiting time.
const MIN_WAITING_INTERVAL: Duration = Duration::from_millis(25);
/// A joiner that receives no range for this long no longer makes another one wait. It is longer than a
/// retransmission and a retry, because starting more refills behind a slow peer would only slow it further.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// `STALL_TIMEOUT` doubles with each stalled joiner up to this, because many stalls suggest a full link.
const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(16);

/// How many arrays a host repairs at a time.
#[derive(Clone, Copy)]
pub(super) struct RepairPolicy {
    /// The arrays that divide the window, so that several threads of each voter decode. More refill if these
    /// have fewer ranges left.
    pub parallel_array_count: usize,
    /// Further homes join at this interval. They cannot wait for their refill, because a dead member blocks erasure,
    /// and only a joiner tells the budget how urgent its array is.
    pub array_interval: Duration,
}

impl RepairPolicy {
    /// Each join starts a process, and costs every voter a handshake. More arrays would wake more processes.
    pub const DEDICATED: Self = Self { parallel_array_count: 2, array_interval: Duration::from_millis(100) };
    /// A join costs only a seal, and all refills use the same threads (`journal/shared-enclave-supervision.md`).
    pub const SHARED: Self = Self { parallel_array_count: 4, array_interval: Duration::from_millis(10) };
}

/// Hosts that refill the same arrays share their ranges. The standbys of a dead machine refill different ones, and
/// a whole budget on each host would multiply the queues (`journal/bugs/standbys-multiplied-the-repair-budget.md`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RepairShare {
    /// The arrays that need ranges on this host, and on any host.
    pub own_array_count: usize,
    pub array_count: usize,
}

impl RepairShare {
    /// A host that had no joiner in the last round gets everything.
    pub(super) fn get_fraction(self) -> f64 {
        if self.own_array_count == 0 { 1.0 } else { self.own_array_count as f64 / self.array_count as f64 }
    }
}

/// The arrival of one range.
pub(super) struct RefillSample {
    pub time: Instant,
    pub latency: Duration,
}

/// A member that is not known to vote.
pub(super) struct Joiner {
    pub id: SlotId,
    pub member: HostedMember,
    pub array: Arc<ArrayLayout>,
    pub progress: RefillProgress,
}

impl Joiner {
    /// Returns the length of its ranges in units of 128 sectors, rounded up.
    fn get_range_scale(&self) -> u32 {
        let range_length = self.array.genesis.sector_count / self.progress.total_range_count.max(1);
        range_length.div_ceil(MAX_FETCH_SECTORS as u32).max(1)
    }
}

/// What the budget needs of a member's last status.
#[derive(Clone, Copy, Default)]
pub(super) struct RefillProgress {
    range_count: u32,
    total_range_count: u32,
    /// Its lane in an enclave that has two.
    lane: u8,
    reports_samples: bool,
    /// Whether it is a candidate, or a record lists it.
    pub has_joined: bool,
    /// Present while the joiner is in the record and lacks ranges.
    voter_count: Option<usize>,
}

impl RefillProgress {
    /// Returns `None` for a voter.
    pub fn from_status(
        EnclaveStatus { array_id, member, peers, refill_samples, .. }: &EnclaveStatus,
    ) -> Option<Self> {
        // A successor waits for its share before it asks its sources, and a standby for the member's silence.
        let may_fill = member.prefill.is_some_and(|prefill| {
            prefill.kind == PrefillKind::Successor || prefill.stage > PrefillStage::Waiting
        });
        let needs_ranges =
            (member.role == Role::Refilling || may_fill) && member.refilled_range_count < member.range_count;
        (member.role != Role::Voter).then(|| Self {
            range_count: member.refilled_range_count,
            total_range_count: member.range_count,
            has_joined: member.role != Role::Blank,
            lane: ramvault_transport::get_lane(*array_id, 2),
            reports_samples: refill_samples.is_some(),
            voter_count: needs_ranges.then(|| member.likely_voters.intersection(peers.connected).len()),
        })
    }
}

#[derive(Clone, Copy)]
struct WaitingJoiner {
    id: SlotId,
    /// How many more members the array can lose.
    margin: isize,
    is_home: bool,
    lane: u8,
    /// The time for which it has had a limit above 0 and received no range.
    idle_time: Duration,
    /// The most ranges that it can keep open until its next status.
    demand: u32,
}

/// Equally urgent arrays alternate between the lanes, or the parallel ones would often all wait for one thread.
fn sort_by_urgency(candidates: &mut [WaitingJoiner]) {
    candidates.sort_by_key(|candidate| candidate.id);
    let (mut lane_lengths, mut positions) = (BTreeMap::new(), BTreeMap::new());
    for &WaitingJoiner { id, margin, is_home, lane, .. } in candidates.iter() {
        positions.entry(id.array).or_insert_with(|| {
            *lane_lengths.entry((margin, is_home, lane)).and_modify(|length| *length += 1).or_insert(0_usize)
        });
    }
    candidates.sort_by_key(|candidate| (candidate.margin, candidate.is_home, positions[&candidate.id.array]));
}

/// Returns the limits of the joiners that may refill: the most urgent ones until `window_size` is used, and the
/// stalled ones before them. One joiner per array is enough, because its decoders serve the others too.
fn divide_window(
    mut candidates: Vec<WaitingJoiner>,
    window_size: u32,
    parallel_array_count: usize,
) -> BTreeMap<SlotId, u32> {
    sort_by_urgency(&mut candidates);
    let (mut served_arrays, mut queue, mut advancing) = (BTreeSet::new(), Vec::new(), Vec::new());
    let (backoff, mut stall_count) = (Backoff::new(STALL_TIMEOUT, MAX_STALL_TIMEOUT), 0);
    for candidate in candidates {
        if !served_arrays.contains(&candidate.id.array) {
            let is_stalled = candidate.idle_time >= backoff.get_delay(stall_count);
            // With a negative margin, the lack of sources explains the stall.
            stall_count += u32::from(is_stalled && candidate.margin >= 0);
            if !is_stalled {
                served_arrays.insert(candidate.id.array);
                advancing.push((candidate.margin.max(0), candidate.is_home));
            }
            queue.push((candidate, is_stalled));
        }
    }
    // An array that is more urgent than all others gets half, so that a slow one cannot stop them.
    let urgent_count = advancing.iter().filter(|urgency| Some(*urgency) == advancing.first()).count();
    let array_count = urgent_count.max(2).min(parallel_array_count).min(advancing.len()).max(1);
    let (share, mut free_size) = (window_size.div_ceil(array_count as u32), window_size);
    let mut limits = BTreeMap::new();
    for (WaitingJoiner { id, demand, .. }, is_stalled) in queue {
        if free_size == 0 {
            break;
        } else if is_stalled {
            limits.insert(id, MIN_ARRAY_RANGE_COUNT);
        } else {
            limits.insert(id, share.min(free_size));
            free_size = free_size.saturating_sub(demand.clamp(1, share));
        }
    }
    limits
}

/// A joiner that has not changed for `idle_time` changes ever more rarely. `is_deferred` tells that it waits for other
/// arrays. Any other one may need the budget's next decision, also a new one that has not reported its needs yet.
fn compute_status_interval(idle_time: Duration, is_deferred: bool) -> Duration {
    let interval = if is_deferred { (idle_time / 2).max(MIN_WAITING_INTERVAL) } else { idle_time / 4 };
    interval.clamp(MIN_STATUS_INTERVAL, MAX_STATUS_INTERVAL)
}

struct Grant {
    member: HostedMember,
    range_limit: u32,
    range_count: u32,
    /// See [`Joiner::get_range_scale`].
    range_scale: u32,
    /// When the joiner appeared, got a limit above 0, or last received a range under such a limit.
    progress_time: Instant,
    status_time: Instant,
}

/// The open ranges of all joiners of a host.
struct RepairWindow {
    flow: FlowWindow,
    min_size: usize,
    /// The lowest of the last few hundred samples.
    min_latency: Duration,
    /// Limits the window on a link so slow that even the smallest `flow` would queue for seconds, and make calls time out.
    slow_link_size: usize,
}

impl RepairWindow {
    fn new(policy: RepairPolicy) -> Self {
        let min_size = MIN_ARRAY_RANGE_COUNT as usize * policy.parallel_array_count;
        let limits = FlowLimits {
            min_size,
            initial_size: min_size,
            max_size: MAX_RANGE_COUNT,
            max_queue_delay: MAX_QUEUE_DELAY,
        };
        Self {
            flow: FlowWindow::new(limits),
            min_size,
            min_latency: Duration::MAX,
            slow_link_size: MIN_ARRAY_RANGE_COUNT as usize,
        }
    }

    fn record_delivery(&mut self, now: Timestamp, delivery_time: Timestamp, latency: Duration, size: usize) {
        self.min_latency =
            self.min_latency.saturating_add(self.min_latency / MIN_LATENCY_GROWTH_DIVISOR).min(latency);
        let slow_link_size = if latency < MAX_RANGE_LATENCY.max(self.min_latency + MAX_RANGE_LATENCY / 2) {
            self.slow_link_size + size
        } else {
            // A single late range leaves the size of `flow`.
            (self.slow_link_size / 2).min(self.flow.get_size())
        };
        self.slow_link_size = slow_link_size.clamp(MIN_ARRAY_RANGE_COUNT as usize, 2 * MAX_RANGE_COUNT);
        // A queue that is shorter than the host's own reaction time is no congestion.
        self.flow.record_past_delivery(now, delivery_time, latency.max(MIN_STATUS_INTERVAL), size);
    }

    /// Halves the window unless it has had a recent sample.
    fn shrink_without_samples(&mut self, now: Timestamp) {
        // That also starts a new round, and with rare samples none would end.
        if self.flow.get_size() > self.min_size {
            self.flow.record_timeout(now);
        }
    }

    /// Busy CPUs look like a path with jitter, on which the window keeps growing. So it never exceeds `fraction` of what
    /// the fastest link holds at the path's delay: further ranges would only compete with commits for a CPU.
    fn get_size(&self, fraction: f64, has_samples: bool) -> u32 {
        let path_size = self.min_latency.saturating_sub(RANGE_CPU_TIME).div_duration_f64(MIN_RANGE_INTERVAL);
        let scale_size = |size: usize| (size as f64 * fraction).ceil() as u32;
        if !has_samples {
            return scale_size(LOCAL_RANGE_COUNT);
        }
        scale_size((path_size as usize).clamp(LOCAL_RANGE_COUNT, MAX_RANGE_COUNT))
            .min(self.flow.get_size().min(self.slow_link_size) as u32)
    }
}

pub(super) struct RepairBudget {
    grants: BTreeMap<SlotId, Grant>,
    window: RepairWindow,
    /// The origin of the window's timestamps.
    start_time: Instant,
}

impl RepairBudget {
    pub fn new(policy: RepairPolicy, now: Instant) -> Self {
        Self { grants: BTreeMap::new(), window: RepairWindow::new(policy), start_time: now }
    }

    /// Takes the samples of the joiners, also of those that have finished since the last call.
    fn collect_samples(&mut self, now: Instant) {
        let samples = self.grants.values().flat_map(|grant| {
            grant.member.take_refill_samples().into_iter().map(|sample| (sample, grant.range_scale as usize))
        });
        let mut samples = Vec::from_iter(samples);
        samples.sort_by_key(|(sample, _)| sample.time);
        let timestamp = now - self.start_time;
        for (RefillSample { time, latency }, size) in samples {
            let delivery_time = time.min(now).saturating_duration_since(self.start_time);
            self.window.record_delivery(timestamp, delivery_time, latency, size);
        }
    }

    /// Sends the joiners their limits, and returns when to call again, or `None` if there is no joiner.
    pub fn update_limits(&mut self, table: &SlotTable, now: Instant) -> Option<Instant> {
        let policy = table.get_repair_policy();
        if self.grants.is_empty() {
            // The next failure may have other sources.
            *self = Self::new(policy, now);
        }
        self.collect_samples(now);
        let joiners: BTreeMap<_, _> = table.iter_joiners().map(|joiner| (joiner.id, joiner)).collect();
        self.grants.retain(|id, grant| joiners.get(id).is_some_and(|joiner| joiner.member == grant.member));
        let candidates =
            joiners.iter().filter_map(|(&id, joiner @ Joiner { member, array, progress, .. })| {
                let grant = self.grants.entry(id).or_insert(Grant {
                    member: member.clone(),
                    range_limit: 0,
                    range_count: 0,
                    range_scale: 1,
                    progress_time: now,
                    status_time: now,
                });
                let is_active = grant.range_limit > 0;
                let earlier_count = std::mem::replace(&mut grant.range_count, progress.range_count);
                let received_count =
                    if is_active { progress.range_count.saturating_sub(earlier_count) } else { 0 };
                if received_count > 0 {
                    grant.progress_time = now;
                }
                grant.range_scale = joiner.get_range_scale();
                // The status is one interval old, in which as many ranges have probably arrived again.
                let remaining_count =
                    progress.total_range_count.saturating_sub(progress.range_count + received_count);
                let geometry = array.genesis.geometry;
                let down_count = geometry.slot_count().saturating_sub(progress.voter_count?);
                Some(WaitingJoiner {
                    id,
                    margin: geometry.loss_tolerance() as isize - down_count as isize,
                    is_home: array.role == ArrayRole::Home,
                    lane: progress.lane,
                    idle_time: if is_active { now - grant.progress_time } else { Duration::ZERO },
                    demand: remaining_count
                        .saturating_mul(grant.range_scale)
                        .min(array.member_config.refill_window),
                })
            });
        let mut candidates: Vec<_> = candidates.collect();
        // The joiners of an array report at different times.
        let mut margins = BTreeMap::new();
        for candidate in &candidates {
            let margin = margins.entry(candidate.id.array).or_insert(candidate.margin);
            *margin = candidate.margin.min(*margin);
        }
        candidates.iter_mut().for_each(|candidate| candidate.margin = margins[&candidate.id.array]);

        // Ranges without samples are another host's requests. A large window here would refill the queue that the
        // other host drains.
        let active_grants = self.grants.values().filter(|grant| grant.range_limit > 0);
        let idle_time = active_grants.map(|grant| now - grant.progress_time).min();
        if idle_time.is_some_and(|time| time.is_zero() || time >= STALL_TIMEOUT) {
            self.window.shrink_without_samples(now - self.start_time);
        }
        let has_samples = candidates.iter().all(|candidate| joiners[&candidate.id].progress.reports_samples);
        // The cache array's part is not reduced, because every commit needs all its voters meanwhile.
        let has_only_homes = candidates.iter().all(|candidate| candidate.is_home);
        let fraction = if has_only_homes { table.repair_share.get_fraction() } else { 1.0 };
        let window_size = self.window.get_size(fraction, has_samples);
        let limits = divide_window(candidates, window_size, policy.parallel_array_count);
        for (id, grant) in &mut self.grants {
            let range_limit = limits.get(id).copied().unwrap_or(0);
            if grant.range_limit == 0 && range_limit > 0 {
                grant.progress_time = now;
            }
            if std::mem::replace(&mut grant.range_limit, range_limit) != range_limit
                || grant.status_time <= now
            {
                joiners[id].member.limit_refill(range_limit);
                let is_deferred = range_limit == 0 && joiners[id].progress.voter_count.is_some();
                grant.status_time = now + compute_status_interval(now - grant.progress_time, is_deferred);
            }
        }
        self.grants.values().map(|grant| grant.status_time).min()
    }
}

#[cfg(test)]
mod tests;
