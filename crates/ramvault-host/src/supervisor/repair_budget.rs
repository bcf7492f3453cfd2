//! Decides which of a host's joiners refill, and which wait (`journal/repair-budget.md`).
//!
//! The budget counts open ranges, not bytes per second. So a refill takes whatever CPU time and bandwidth are
//! free, and the work that can be queued ahead of a commit is bounded however many members have failed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ramvault_enclave::control::EnclaveStatus;
use ramvault_protocol::{Backoff, PrefillKind, PrefillStage, Role};

use super::enclave::HostedMember;
use super::table::SlotTable;
use crate::{ArrayLayout, ArrayRole, SlotId};

/// The ranges of 128 sectors that a host's joiners may have open together. Each moves about 0.6 MB.
const OPEN_RANGE_COUNT: u32 = 24;
/// The same for a host's only refill, if that array can lose `MIN_LONE_MARGIN` more members. No quorum then needs
/// the slowest machine, and `OPEN_RANGE_COUNT` would fill a third of the links.
const LONE_RANGE_COUNT: u32 = 96;
const MIN_LONE_MARGIN: isize = 2;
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
    /// They divide `OPEN_RANGE_COUNT`. The further ones cover the first one's start and end.
    pub max_array_count: usize,
    /// Further homes join at this interval. They cannot wait for their refill, because a dead member blocks erasure,
    /// and only a joiner tells the budget how urgent its array is.
    pub array_interval: Duration,
}

impl RepairPolicy {
    /// Each join starts a process, and costs every voter a handshake. More arrays would wake more processes.
    pub const DEDICATED: Self = Self { max_array_count: 2, array_interval: Duration::from_millis(100) };
    /// A join costs only a seal, and all refills use the same threads (`journal/shared-enclave-supervision.md`).
    pub const SHARED: Self = Self { max_array_count: 4, array_interval: Duration::from_millis(10) };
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

    /// Returns a joiner's limit while this host refills `array_count` arrays at a time. The cache array's is not
    /// reduced, because every commit needs all its voters meanwhile.
    fn get_range_limit(self, role: ArrayRole, array_count: usize, margin: isize) -> u32 {
        let is_lone = array_count == 1 && margin >= MIN_LONE_MARGIN && role == ArrayRole::Home;
        let range_count = if is_lone { LONE_RANGE_COUNT } else { OPEN_RANGE_COUNT / array_count as u32 };
        let fraction = if role == ArrayRole::Home { self.get_fraction() } else { 1.0 };
        (f64::from(range_count) * fraction).ceil() as u32
    }
}

/// A member that is not known to vote.
pub(super) struct Joiner {
    pub id: SlotId,
    pub member: HostedMember,
    pub array: Arc<ArrayLayout>,
    pub progress: RefillProgress,
}

/// What the budget needs of a member's last status.
#[derive(Clone, Copy, Default)]
pub(super) struct RefillProgress {
    range_count: u32,
    /// Present while the joiner is in the record and lacks ranges.
    voter_count: Option<usize>,
}

impl RefillProgress {
    /// Returns `None` for a voter.
    pub fn from_status(EnclaveStatus { member, peers, .. }: &EnclaveStatus) -> Option<Self> {
        // A successor waits for its share before it asks its sources, and a standby for the member's silence.
        let may_fill = member.prefill.is_some_and(|prefill| {
            prefill.kind == PrefillKind::Successor || prefill.stage > PrefillStage::Waiting
        });
        let needs_ranges =
            (member.role == Role::Refilling || may_fill) && member.refilled_range_count < member.range_count;
        (member.role != Role::Voter).then(|| Self {
            range_count: member.refilled_range_count,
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
    /// The time for which it has had a limit above 0 and received no range.
    idle_time: Duration,
}

/// Returns the joiners that may refill: those of the first `array_count` arrays that make progress, and the
/// stalled ones before them. One joiner per array is enough, because its decoders serve the others too.
fn select_joiners(mut candidates: Vec<WaitingJoiner>, array_count: usize) -> BTreeSet<SlotId> {
    candidates.sort_by_key(|candidate| (candidate.margin, candidate.is_home, candidate.id));
    let (mut selected, mut served_arrays) = (BTreeSet::new(), BTreeSet::new());
    let (backoff, mut stall_count) = (Backoff::new(STALL_TIMEOUT, MAX_STALL_TIMEOUT), 0);
    for candidate in candidates {
        if served_arrays.len() < array_count && !served_arrays.contains(&candidate.id.array) {
            selected.insert(candidate.id);
            if candidate.idle_time < backoff.get_delay(stall_count) {
                served_arrays.insert(candidate.id.array);
            } else if candidate.margin >= 0 {
                // With a negative margin, the lack of sources explains the stall.
                stall_count += 1;
            }
        }
    }
    selected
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
    /// When the joiner appeared, got a limit above 0, or last received a range under such a limit.
    progress_time: Instant,
    status_time: Instant,
}

#[derive(Default)]
pub(super) struct RepairBudget {
    grants: BTreeMap<SlotId, Grant>,
}

impl RepairBudget {
    /// Sends the joiners their limits, and returns when to call again, or `None` if there is no joiner.
    pub fn update_limits(&mut self, table: &SlotTable, now: Instant) -> Option<Instant> {
        let joiners: BTreeMap<_, _> = table.iter_joiners().map(|joiner| (joiner.id, joiner)).collect();
        self.grants.retain(|id, grant| joiners.get(id).is_some_and(|joiner| joiner.member == grant.member));
        let candidates = joiners.iter().filter_map(|(&id, Joiner { member, array, progress, .. })| {
            let grant = self.grants.entry(id).or_insert(Grant {
                member: member.clone(),
                range_limit: 0,
                range_count: 0,
                progress_time: now,
                status_time: now,
            });
            let is_active = grant.range_limit > 0;
            if std::mem::replace(&mut grant.range_count, progress.range_count) < progress.range_count
                && is_active
            {
                grant.progress_time = now;
            }
            let geometry = array.genesis.geometry;
            let down_count = geometry.slot_count().saturating_sub(progress.voter_count?);
            Some(WaitingJoiner {
                id,
                margin: geometry.loss_tolerance() as isize - down_count as isize,
                is_home: array.role == ArrayRole::Home,
                idle_time: if is_active { now - grant.progress_time } else { Duration::ZERO },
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

        let array_count = margins.len().clamp(1, table.get_repair_policy().max_array_count);
        let selected = select_joiners(candidates, array_count);
        for (id, grant) in &mut self.grants {
            let (role, margin) = (joiners[id].array.role, margins.get(&id.array).copied().unwrap_or(0));
            let open_range_count = table.repair_share.get_range_limit(role, array_count, margin);
            let range_limit = if selected.contains(id) { open_range_count } else { 0 };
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
mod tests {
    use super::*;

    const CACHE: usize = 64;

    /// Takes `(array, slot, margin, is_stalled)` for each joiner.
    fn select(joiners: &[(usize, u8, isize, bool)]) -> Vec<(usize, u8)> {
        let candidates = joiners.iter().map(|&(array, slot, margin, is_stalled)| WaitingJoiner {
            id: SlotId { array, slot },
            margin,
            is_home: array != CACHE,
            idle_time: if is_stalled { STALL_TIMEOUT } else { Duration::ZERO },
        });
        select_joiners(candidates.collect(), 2).into_iter().map(|id| (id.array, id.slot)).collect()
    }

    #[test]
    fn the_least_redundancy_goes_first_and_the_cache_array_wins_a_tie() {
        let joiners = [(0, 0, 2, false), (1, 0, 1, false), (9, 0, 0, false), (CACHE, 0, 1, false)];
        assert_eq!(select(&joiners), [(9, 0), (CACHE, 0)]);
        assert_eq!(select(&[(0, 0, 0, false), (1, 0, 0, false), (CACHE, 0, 2, false)]), [(0, 0), (1, 0)]);
    }

    #[test]
    fn a_home_gets_the_hosts_part_of_the_budget_and_never_nothing() {
        for (own_array_count, expected) in [(0, 12), (65, 12), (20, 4), (1, 1)] {
            let share = RepairShare { own_array_count, array_count: 65 };
            let limits = [ArrayRole::Cache, ArrayRole::Home].map(|role| share.get_range_limit(role, 2, 2));
            assert_eq!(limits, [12, expected]);
        }
    }

    #[test]
    fn a_lone_home_gets_more_ranges_only_with_a_margin() {
        let get_limit = |margin| RepairShare::default().get_range_limit(ArrayRole::Home, 1, margin);
        assert_eq!([0, 1, 2].map(get_limit), [24, 24, 96]);
    }

    /// Open bug: the budget ignores the round trip, and each range takes two of them.
    #[test]
    #[should_panic(expected = "the budget limits the refill")]
    fn the_budget_of_a_shared_enclave_permits_100_mb_per_second_at_a_round_trip_of_20_ms() {
        const ROUND_TRIP_SECONDS: f64 = 0.02;
        let array_count = RepairPolicy::SHARED.max_array_count;
        let range_count =
            array_count * RepairShare::default().get_range_limit(ArrayRole::Home, array_count, 2) as usize;
        let cell_bytes = ramvault_protocol::CellLayout::get_cell_bytes(ramvault::Geometry::STANDARD);
        let open_bytes = range_count * ramvault_protocol::message::MAX_FETCH_SECTORS * cell_bytes;
        let megabytes_per_second = open_bytes as f64 / (2.0 * ROUND_TRIP_SECONDS) / 1e6;
        assert!(
            megabytes_per_second >= 100.0,
            "the budget limits the refill to {megabytes_per_second:.0} MB/s"
        );
    }

    #[test]
    fn one_joiner_requests_the_ranges_of_its_array() {
        let joiners = [(0, 4, 0, false), (0, 5, 0, false), (1, 4, 0, false), (2, 4, 0, false)];
        assert_eq!(select(&joiners), [(0, 4), (1, 4)]);
    }

    #[test]
    fn the_stall_timeout_doubles_with_each_stalled_joiner() {
        let count_selected = |idle_seconds| {
            let idle_time = Duration::from_secs(idle_seconds);
            let create_candidate =
                |array| WaitingJoiner { id: SlotId { array, slot: 0 }, margin: 1, is_home: true, idle_time };
            select_joiners((0..32).map(create_candidate).collect(), 2).len()
        };
        assert_eq!([0, 1, 2, 4, 8, 16].map(count_selected), [2, 3, 4, 5, 6, 32]);
    }

    #[test]
    fn a_stalled_joiner_makes_no_other_wait() {
        let joiners =
            [(0, 4, -1, true), (1, 4, 0, true), (1, 5, 0, false), (2, 4, 0, false), (3, 4, 0, false)];
        assert_eq!(select(&joiners), [(0, 4), (1, 4), (1, 5), (2, 4)]);
    }
}
