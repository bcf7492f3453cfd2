//! The rule for stopping a member that runs no tag check first: its array must have finished a scrub pass.
//!
//! A `damaged_count` covers only the cells that were read. Only the owner and listed members may read, so a command
//! cannot start a check without fencing the signer, and waits for the members' own.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::commit::is_legacy_host;
use super::replace::is_empty;
use super::{Cluster, POLL_INTERVAL};
use crate::{ArrayLayout, ClusterStatus, Layout, SlotStatus};

/// Every release divides an array into scrub ranges by these two.
const MIN_RANGE_COUNT: u32 = 16;
const MAX_RANGE_SECTORS: u32 = 128;
/// How late a scrub gather may finish. One without a quorum is dropped after at least 4.5 s.
const MAX_GATHER_DELAY: Duration = Duration::from_secs(3);
/// Every release ends a session and dials again within this time of an unanswered request.
const SESSION_TIMEOUT: Duration = Duration::from_secs(6);
/// A dial drops requests for up to 3 s, and a gather then finishes without their replies.
const MAX_DIAL_DURATION: Duration = Duration::from_secs(4);
/// Lets a short pass start over several times.
const MIN_RESTART_TIMEOUT: Duration = Duration::from_secs(120);

/// Follows the scrub of each array for the duration of one command.
#[derive(Default)]
pub(super) struct ScrubMonitor(BTreeMap<usize, ArrayPass>);

impl ScrubMonitor {
    pub fn record_status(&mut self, layout: &Layout, status: &ClusterStatus) {
        for (index, (planned, array)) in layout.arrays.iter().zip(&status.arrays).enumerate() {
            let pass = self.0.entry(index).or_insert_with(|| ArrayPass::new(planned));
            pass.record_members(&array.members, Instant::now());
        }
    }

    /// Returns whether the margin for stopping `member` counts all damage from before the first recorded status.
    pub fn may_stop_member(&self, status: &ClusterStatus, member: &SlotStatus) -> bool {
        member.report.has_tag_check || is_empty(status, member) || self.0[&member.array].is_complete
    }

    /// Describes the wait for the first of `members` that may not stop yet.
    pub fn find_obstacle<'a>(
        &self,
        status: &ClusterStatus,
        mut members: impl Iterator<Item = &'a SlotStatus>,
    ) -> Option<String> {
        let member = members.find(|member| !self.may_stop_member(status, member))?;
        if !member.has_answered() {
            return Some(format!(
                "{} on host {} does not answer, and may need a scrub pass before it stops",
                member.get_id(),
                member.host
            ));
        }
        Some(format!(
            "{} or its host {} runs an older release, so it stops only after a scrub pass, which needs every member \
             of the array to vote and reach the others for {:?} within one run of the command",
            member.get_id(),
            member.host,
            self.0[&member.array].duration
        ))
    }
}

struct ArrayPass {
    duration: Duration,
    members: Vec<MemberPass>,
    /// Each member's `dial_count`, and the last time at which a session may have been missing.
    dial_sample: Option<(Vec<u64>, Instant)>,
    /// Since when every member has scrubbed all its ranges.
    last_range_time: Option<Instant>,
    is_complete: bool,
}

impl ArrayPass {
    fn new(array: &ArrayLayout) -> Self {
        let (sector_count, config) = (array.genesis.sector_count, &array.member_config);
        let range_count = sector_count.div_ceil((sector_count / MIN_RANGE_COUNT).clamp(1, MAX_RANGE_SECTORS));
        let slot_count = array.genesis.geometry.slot_count() as u32;
        let create_member_pass = |slot| {
            let own_range_count = range_count.saturating_sub(slot).div_ceil(slot_count);
            let interval = (config.scrub_period / own_range_count.max(1)).max(config.min_scrub_interval);
            MemberPass { own_range_count: own_range_count.into(), interval, sample: None }
        };
        Self {
            duration: config.scrub_period.max(config.min_scrub_interval * range_count.div_ceil(slot_count))
                + MAX_DIAL_DURATION
                + SESSION_TIMEOUT,
            members: (0..slot_count).map(create_member_pass).collect(),
            dial_sample: None,
            last_range_time: None,
            is_complete: false,
        }
    }

    fn record_members(&mut self, members: &[SlotStatus], now: Instant) {
        let is_scrubbing = |member: &SlotStatus| member.is_voter() && member.has_answered();
        let scrubbing_count = members.iter().filter(|member| is_scrubbing(member)).count();
        // Release 0.1.0 does not scrub before the first commit, which every majority would show.
        let is_unwritten =
            2 * scrubbing_count > members.len() && members.iter().all(|member| member.report.last == 0);
        // A gather also finishes without the cells of a member that is silent or cut off.
        let are_all_sources_read = self.record_sessions(members, now) && scrubbing_count == members.len();
        for (pass, member) in self.members.iter_mut().zip(members) {
            pass.sample = are_all_sources_read.then(|| pass.compute_sample(member, now));
        }
        let has_all_ranges = self.members.iter().all(MemberPass::is_complete);
        self.last_range_time = has_all_ranges.then(|| self.last_range_time.unwrap_or(now));
        // By then each request has arrived and its damage is reported, or its session has ended.
        self.is_complete |=
            is_unwritten || self.last_range_time.is_some_and(|time| now - time >= SESSION_TIMEOUT);
    }

    /// Returns whether all `members` have had sessions with each other for `MAX_DIAL_DURATION`.
    /// Release 0.1.0 reports no `disconnected_slots`, but dials while a session is missing.
    fn record_sessions(&mut self, members: &[SlotStatus], now: Instant) -> bool {
        let dial_counts = Vec::from_iter(members.iter().map(|member| get_counter(member, "dial_count")));
        let is_connected = members.iter().all(|member| member.report.disconnected_slots.is_empty());
        self.dial_sample.take_if(|(counts, _)| !is_connected || *counts != dial_counts);
        now - self.dial_sample.get_or_insert((dial_counts, now)).1 >= MAX_DIAL_DURATION
    }
}

fn get_counter(member: &SlotStatus, name: &str) -> u64 {
    member.report.counters.get(name).copied().unwrap_or(0)
}

/// A member scrubs its ranges in a cycle, one per `interval`. Every other member checks its tags as it answers.
struct MemberPass {
    own_range_count: u64,
    interval: Duration,
    sample: Option<CounterSample>,
}

/// The values of `scrubbed_ranges` between which the member has skipped no range.
#[derive(Clone, Copy)]
struct CounterSample {
    first_count: u64,
    last_count: u64,
    change_time: Instant,
    pid: Option<u32>,
    segment: u64,
}

impl MemberPass {
    fn is_complete(&self) -> bool {
        self.sample.is_some_and(|sample| {
            sample.last_count >= sample.first_count.saturating_add(self.own_range_count)
        })
    }

    /// Release 0.1.0 skips a range whose gather times out, or is cancelled by a new segment.
    fn compute_sample(&self, member: &SlotStatus, now: Instant) -> CounterSample {
        let (pid, segment) = (member.pid, member.report.segment);
        let count = get_counter(member, "scrubbed_ranges");
        let new_sample =
            CounterSample { first_count: count, last_count: count, change_time: now, pid, segment };
        let Some(sample) = self.sample.filter(|sample| sample.pid == pid) else { return new_sample };
        let change_time = if count == sample.last_count { sample.change_time } else { now };
        let is_overdue = now - change_time > self.interval + MAX_GATHER_DELAY;
        // With a short `interval`, the next range finishes before a cancelled one is overdue.
        let may_be_cancelled = segment != sample.segment && self.interval < 2 * MAX_GATHER_DELAY;
        match is_overdue || may_be_cancelled {
            true => new_sample,
            false => CounterSample { first_count: sample.first_count, change_time, ..new_sample },
        }
    }
}

impl Cluster {
    /// Returns `status`, unless a member on `host_names` exits with its daemon. Then it returns the status after a
    /// scrub pass of that member's array.
    pub fn wait_for_restart_status(
        &self,
        host_names: &[&str],
        mut status: ClusterStatus,
    ) -> Result<ClusterStatus> {
        let (start, mut scrubs) = (Instant::now(), ScrubMonitor::default());
        loop {
            scrubs.record_status(&self.get_layout(), &status);
            let exiting = status.iter_members().filter(|member| {
                host_names.contains(&member.host.as_str())
                    && (member.is_legacy || is_legacy_host(&status, &member.host))
            });
            let Some(obstacle) = scrubs.find_obstacle(&status, exiting) else { return Ok(status) };
            let pass_duration = scrubs.0.values().map(|pass| pass.duration).max().unwrap_or_default();
            let timeout = (2 * pass_duration).max(MIN_RESTART_TIMEOUT);
            ensure!(start.elapsed() < timeout, "stopped after {timeout:?}, because {obstacle}");
            std::thread::sleep(POLL_INTERVAL);
            status = self.get_status();
        }
    }
}

#[cfg(test)]
mod tests;
