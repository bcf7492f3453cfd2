//! Rolling replacement of members, which `move` and `upgrade` share.
//!
//! The status only paces the work. A voter ends when its array grants the margin that the layout carries.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use ramvault_protocol::{PrefillKind, Release};

use super::commit::CONFLICT_MESSAGE;
use super::margin::get_attainable_margin;
use super::{Cluster, CrashLoopMonitor, POLL_INTERVAL, Progress, is_reachable};
use crate::control::{HostReport, Request};
use crate::{ArrayStatus, ClusterStatus, Layout, MemberState, PendingLeave, SlotId, SlotStatus};

/// How long a successor may make no progress while its array receives messages that it cannot decode.
const INCOMPATIBILITY_TIMEOUT: Duration = Duration::from_secs(10);
/// A step waits for its next poll at most this fraction of its duration, down to `MIN_POLL_INTERVAL`.
const POLL_DIVISOR: u32 = 4;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Replacement<'a> {
    pub slots: &'a [SlotId],
    pub margin: Option<u8>,
    /// The release that the slots get, unless they keep theirs.
    pub release: Option<Release>,
    /// The longest time without a change of the layout.
    pub timeout: Duration,
    /// Selects the members that must have settled at the end, besides `slots`.
    pub is_awaited: &'a dyn Fn(&SlotStatus) -> bool,
}

/// Returns whether the member is healthy, and is the one that `layout` describes.
fn is_settled(layout: &Layout, member: &SlotStatus) -> bool {
    let release = layout.get_member(member.get_id()).certificate.release;
    member.counts_toward_margin()
        && member.has_answered()
        && member.pending_leave.is_none()
        && member.release == release
}

/// Returns whether the slot has no voter, by its host's or its enclave's own word. Replacing it costs nothing.
pub(super) fn is_empty(status: &ClusterStatus, member: &SlotStatus) -> bool {
    let is_joiner = member.has_answered() && member.report.state == MemberState::Refilling;
    (has_no_member(status, member) && !has_session(status, member))
        || (is_joiner && !member.report.may_have_incumbent)
}

pub(super) fn has_no_member(status: &ClusterStatus, member: &SlotStatus) -> bool {
    member.crash_loop_cause.is_some() || (member.pid.is_none() && is_reachable(status, &member.host))
}

/// A daemon that was started from another directory does not know its predecessor's enclaves, but their peers do.
pub(super) fn has_session(status: &ClusterStatus, member: &SlotStatus) -> bool {
    status.arrays[member.array].members.iter().any(|peer| {
        peer.has_answered() && peer.is_voter() && !peer.report.disconnected_slots.contains(&member.slot)
    })
}

/// Returns whether waiting for the member to vote is pointless. It may be a voter that is paused or cut off.
pub(super) fn is_down(status: &ClusterStatus, member: &SlotStatus) -> bool {
    member.crash_loop_cause.is_some() || (!member.is_voter() && is_reachable(status, &member.host))
}

/// Returns how the successor of `member` fills before it joins.
fn choose_prefill(status: &ClusterStatus, member: &SlotStatus, is_moved: bool) -> Option<PrefillKind> {
    let may_vote =
        member.pid.is_some() && member.report.state == MemberState::Unreachable && !is_empty(status, member);
    match member.is_voter() {
        true => Some(PrefillKind::Successor),
        // It may be a voter that is paused, or that a probe has missed. Its host starts the successor once it answers.
        false if !is_moved && may_vote => Some(PrefillKind::Successor),
        // No copy may reach it, so it leaves without waiting for one. On the same host it would keep its port.
        false => (is_moved && !is_empty(status, member)).then_some(PrefillKind::Standby),
    }
}

/// Returns the members of `array` beside which all others have settled.
///
/// The member itself need not be a voter, so that a build that cannot join can be replaced again.
fn iter_replaceable<'a>(layout: &Layout, array: &'a ArrayStatus) -> impl Iterator<Item = &'a SlotStatus> {
    let unsettled: Vec<_> =
        array.members.iter().filter(|member| !is_settled(layout, member)).map(|member| member.slot).collect();
    array.members.iter().filter(move |member| unsettled.iter().all(|&slot| slot == member.slot))
}

/// Returns another voter without the signer's session, if the signer would lack the margin while `id` is out. The
/// members' own rule for leaving cannot see that.
fn find_signer_blocker<'a>(
    layout: &Layout,
    status: &'a ClusterStatus,
    id: SlotId,
    margin: Option<u8>,
) -> Option<&'a SlotStatus> {
    let (array, member) = (&status.arrays[id.array], status.get_member(id));
    if !member.is_voter() || array.is_cut_off_from_signer(member) {
        return None;
    }
    let blocker =
        array.members.iter().find(|other| other.is_healthy() && array.is_cut_off_from_signer(other))?;
    let remaining_tolerance = array.get_tolerance_without(|_| false) - i32::from(member.is_healthy());
    (remaining_tolerance < get_attainable_margin(layout, status, id, margin).into()).then_some(blocker)
}

/// Omits each enclave of `pending` that has a slot with a [`find_signer_blocker`].
fn list_unblocked_slots(
    layout: &Layout,
    status: &ClusterStatus,
    pending: &BTreeSet<SlotId>,
    margin: Option<u8>,
) -> BTreeSet<SlotId> {
    let mut enclaves = layout.group_by_enclave(pending.iter().copied());
    enclaves
        .retain(|slots| slots.iter().all(|&id| find_signer_blocker(layout, status, id, margin).is_none()));
    enclaves.into_iter().flatten().collect()
}

/// A refill below the read quorum needs every joiner that the majority seal has listed.
fn is_needed_for_recovery(layout: &Layout, status: &ClusterStatus, member: &SlotStatus) -> bool {
    member.has_answered()
        && member.report.state == MemberState::Refilling
        && status.arrays[member.array].count_voters()
            < layout.arrays[member.array].genesis.geometry.read_quorum()
}

/// Returns the pending slots of the enclaves that can be replaced now. An enclave waits until all of them can.
fn select_enclaves(
    layout: &Layout,
    status: &ClusterStatus,
    pending: &BTreeSet<SlotId>,
    has_margin: impl Fn(&SlotStatus) -> bool,
) -> Vec<Vec<SlotId>> {
    let replaceable = status.arrays.iter().flat_map(|array| iter_replaceable(layout, array));
    let mut replaceable = BTreeSet::from_iter(replaceable.map(SlotStatus::get_id));
    let mut enclaves = layout.group_by_enclave(pending.iter().copied());
    enclaves.retain(|slots| {
        let can_replace = |id: &SlotId| {
            let member = status.get_member(*id);
            !is_needed_for_recovery(layout, status, member)
                && (replaceable.contains(id) || (is_down(status, member) && has_margin(member)))
        };
        let is_selected = slots.iter().all(can_replace);
        if is_selected {
            replaceable.retain(|other| slots.iter().all(|id| id.array != other.array));
        }
        is_selected
    });
    enclaves
}

/// Returns at most one outdated voter per array that joined after its slot got `release`. The layout neither names
/// it nor gives it a successor, so its host keeps it until the slot is planned again.
fn select_unnamed_voters(layout: &Layout, status: &ClusterStatus, release: Release) -> Vec<SlotId> {
    let select_member = |array: &ArrayStatus| {
        let is_unnamed = |member: &SlotStatus| {
            let planned = layout.get_member(member.get_id());
            let leave = member.pending_leave.as_ref();
            member.is_voter()
                && member.release != release
                && planned.certificate.release == release
                && leave.is_some_and(|leave| leave.successor.is_none())
                && planned.abandoned_join_segment != array.find_join_segment(member.slot)
        };
        let mut unsettled = array.members.iter().filter(|member| !is_settled(layout, member));
        unsettled.clone().all(is_unnamed).then(|| unsettled.next())?.map(SlotStatus::get_id)
    };
    status.arrays.iter().filter_map(select_member).collect()
}

/// Fails if `member` may only hand over, and its host has no memory for the successor.
fn check_successor_fits(layout: &Layout, member: &SlotStatus) -> Result<()> {
    let (id, max_margin) = (member.get_id(), layout.arrays[member.array].get_max_leave_margin());
    let is_refused = |leave: &PendingLeave| {
        leave.successor.is_none() && leave.margin > max_margin && leave.margin == layout.get_leave_margin(id)
    };
    ensure!(
        !(member.is_voter() && member.pending_leave.as_ref().is_some_and(is_refused)),
        "host {} has no memory for a successor beside {id}, and without that member the array would not survive a \
         failure domain; run the command again with --margin {max_margin} to accept that risk",
        member.host
    );
    Ok(())
}

pub(super) fn check_min_release(layout: &Layout, status: &ClusterStatus, release: Release) -> Result<()> {
    let min_release = find_min_release(layout, status);
    ensure!(release >= min_release, "release {release} is retired: min_release is {min_release}");
    Ok(())
}

pub(super) fn find_min_release(layout: &Layout, status: &ClusterStatus) -> Release {
    let reported = status.iter_members().map(|member| member.report.min_release);
    reported.chain(layout.min_release).max().unwrap_or(0)
}

/// Gives `release` to one slot per array among the hosts on which no voter runs it, because it may not start there.
fn limit_untested_release(
    selected: &mut Vec<Vec<SlotId>>,
    layout: &Layout,
    status: &ClusterStatus,
    release: Release,
) {
    let voters = status.iter_members().filter(|member| member.is_voter() && member.has_answered());
    let tested_hosts: BTreeSet<_> =
        voters.filter(|member| member.release == release).map(|member| &member.host).collect();
    let is_tested = |id| tested_hosts.contains(&status.get_member(id).host);
    // Its current build does not start either, and a revert must be able to repair it.
    let needs_repair = |id| !tested_hosts.is_empty() && status.get_member(id).crash_loop_cause.is_some();
    let upgraded =
        layout.iter_members().filter(|&(id, member)| member.certificate.release == release && !is_tested(id));
    let mut trial_slots: BTreeMap<_, _> = upgraded.map(|(id, _)| (id.array, id)).collect();
    let mut is_permitted =
        |id: SlotId| is_tested(id) || needs_repair(id) || *trial_slots.entry(id.array).or_insert(id) == id;
    selected.retain(|slots| slots.iter().filter(|&&id| is_permitted(id)).count() > 0);
}

impl Cluster {
    /// Applies `change` to the slots of each enclave, one voter per array at a time, and returns when the successors
    /// vote. Groups advance independently. `base_generation` is the generation that the caller has planned for.
    pub(super) fn replace_members(
        &self,
        base_generation: u64,
        replacement: Replacement,
        progress: Progress,
        mut change: impl FnMut(&mut Layout, &[SlotId], &ClusterStatus) -> Result<()>,
    ) -> Result<()> {
        let Replacement { slots, margin, release, timeout, is_awaited } = replacement;
        let mut pending: BTreeSet<_> = slots.iter().copied().collect();
        let (mut generation, mut last_change) = (base_generation, Instant::now());
        let (mut joiners, mut crash_loops) = (JoinerMonitor::default(), CrashLoopMonitor::default());
        loop {
            let (status, base) = (self.get_status(), self.get_layout());
            release.map_or(Ok(()), |release| check_min_release(&base, &status, release))?;
            ensure!(base.generation == generation, CONFLICT_MESSAGE);
            progress("replacing members", (slots.len() - pending.len()) as u64, slots.len() as u64);
            let unblocked_slots = list_unblocked_slots(&base, &status, &pending, margin);
            let mut selected = select_enclaves(&base, &status, &unblocked_slots, |member| {
                self.plan_join_margin(&base, &status, member, margin).is_ok()
            });
            if let Some(release) = release {
                let mut unnamed = select_unnamed_voters(&base, &status, release);
                unnamed.retain(|&id| selected.iter().flatten().all(|other| other.array != id.array));
                limit_untested_release(&mut selected, &base, &status, release);
                selected.extend(base.group_by_enclave(unnamed));
            }
            if !selected.is_empty() {
                let mut layout = Layout::clone(&base);
                for slots in selected {
                    for &id in &slots {
                        let join_margin =
                            self.plan_join_margin(&base, &status, status.get_member(id), margin);
                        let attainable_margin = get_attainable_margin(&layout, &status, id, margin);
                        let leave_margin = match join_margin {
                            Ok(_) => attainable_margin,
                            // A slot may have healed into another domain since the command began.
                            Err(_) => self.plan_leave_margin(&layout, &status, id, margin)?,
                        };
                        let planned = layout.get_member_mut(id);
                        (planned.leave_margin, planned.join_margin) =
                            (Some(leave_margin), Some(join_margin.unwrap_or(attainable_margin)));
                    }
                    change(&mut layout, &slots, &status)?;
                    for id in slots {
                        let planned = layout.get_member_mut(id);
                        let is_moved = planned.address != base.get_member(id).address;
                        planned.prefill = choose_prefill(&status, status.get_member(id), is_moved);
                        pending.remove(&id);
                    }
                }
                self.commit_layout(&base, layout, &status)?;
                (generation, last_change) = (self.get_layout().generation, Instant::now());
                continue;
            }

            let is_relevant = |member: &&SlotStatus| {
                !pending.is_empty() || slots.contains(&member.get_id()) || is_awaited(member)
            };
            let blockers: Vec<_> = status
                .iter_members()
                .filter(is_relevant)
                .filter(|member| !is_settled(&base, member))
                .collect();
            if pending.is_empty() && blockers.is_empty() {
                return Ok(());
            }
            let mut replaced = blockers.iter().filter(|member| !pending.contains(&member.get_id()));
            replaced.try_for_each(|member| check_successor_fits(&base, member))?;
            crash_loops.check_members(blockers.iter().copied())?;
            joiners.check_progress(&status)?;
            if last_change.elapsed() >= timeout {
                let cause = blockers.first().map(|member| self.describe_blocker(&status, member));
                let cause = cause.or_else(|| {
                    let member =
                        pending.iter().find_map(|&id| find_signer_blocker(&base, &status, id, margin))?;
                    Some(format!(
                        "{} on host {} has no session with the signer",
                        member.get_id(),
                        member.host
                    ))
                });
                let cause = cause.as_deref().unwrap_or("a host does not answer");
                bail!(
                    "stopped after {timeout:?} with {} members left to replace, because {cause}; run the command again \
                     to continue",
                    pending.len()
                );
            }
            std::thread::sleep(
                (last_change.elapsed() / POLL_DIVISOR).clamp(MIN_POLL_INTERVAL, POLL_INTERVAL),
            );
        }
    }

    /// Returns the margin that the array must have before a successor replaces `member` for its silence.
    /// The silent members of one host go together, so the margin must be attainable without all of them.
    pub(super) fn plan_join_margin(
        &self,
        layout: &Layout,
        status: &ClusterStatus,
        member: &SlotStatus,
        margin: Option<u8>,
    ) -> Result<u8> {
        if is_empty(status, member) {
            return Ok(0);
        }
        let is_silent = |other: &&SlotStatus| {
            other.host == member.host && is_down(status, other) && !is_empty(status, other)
        };
        let others = status.arrays[member.array].members.iter().filter(is_silent).map(|other| other.slot);
        let slots = Vec::from_iter(BTreeSet::from_iter(others.chain([member.slot])));
        self.plan_margin(layout, status, member.array, &slots, margin)
    }

    fn describe_blocker(&self, status: &ClusterStatus, member: &SlotStatus) -> String {
        let condition = match member {
            _ if let Some(cause) = member.find_start_failure() => &format!("does not start: {cause}"),
            _ if !is_reachable(status, &member.host) => "is not a voter that its host reports",
            _ if !member.is_voter() => "is not a voter",
            _ if !member.counts_toward_margin() => {
                "has damaged sectors, or its peers do not reach it; write any sector that reads as corrupt"
            }
            _ if let Some(successor) = member.get_successor() => &format!(
                "has not left for its successor, which has {:.0}%",
                successor.refill_progress * 100.0
            ),
            _ => "has not left",
        };
        let hosts = status.hosts.iter().filter(|host| host.error.is_none());
        let refusal_reason = hosts.into_iter().find_map(|host| self.find_leave_refusal_reason(&host.name));
        let refusal_reason =
            refusal_reason.map(|refusal_reason| format!(", and {refusal_reason}")).unwrap_or_default();
        format!("{} on host {} {condition}{refusal_reason}", member.get_id(), member.host)
    }

    /// Returns every enclave of a host. The cluster's status omits those whose slot has moved.
    pub(super) fn list_host_enclaves(&self, host_name: &str) -> Result<Vec<SlotStatus>> {
        let client = self.hosts.create_client(self.deployment().get_host(host_name)?);
        Ok(client.send_request::<HostReport>(Request::GetStatus { known_generation: u64::MAX })?.slots)
    }

    pub(super) fn find_leave_refusal_reason(&self, host_name: &str) -> Option<String> {
        self.list_host_enclaves(host_name).ok()?.into_iter().find_map(|member| {
            let refusal_reason = member.pending_leave.as_ref()?.refusal_reason.as_ref()?;
            Some(format!("{} cannot leave host {host_name}: {refusal_reason}", member.get_id()))
        })
    }
}

/// Detects a build that offers a common protocol version, but has another wire format.
#[derive(Default)]
struct JoinerMonitor(BTreeMap<(SlotId, Option<u32>), JoinerSample>);

struct JoinerSample {
    refill_progress: f64,
    malformed_count: u64,
    time: Instant,
}

impl JoinerMonitor {
    fn check_progress(&mut self, status: &ClusterStatus) -> Result<()> {
        let mut previous_samples = std::mem::take(&mut self.0);
        for joiner in status.iter_members() {
            let (pid, refill_progress) = match joiner.get_successor() {
                Some(successor) => (successor.pid, successor.refill_progress),
                None if joiner.report.state == MemberState::Refilling => {
                    (joiner.pid, joiner.report.refill_progress)
                }
                None => continue,
            };
            let members = status.arrays[joiner.array].members.iter();
            let malformed_count =
                members.filter_map(|member| member.report.counters.get("malformed_count")).sum();
            let key = (joiner.get_id(), pid);
            let sample =
                previous_samples.remove(&key).filter(|sample| sample.refill_progress == refill_progress);
            let sample =
                sample.unwrap_or(JoinerSample { refill_progress, malformed_count, time: Instant::now() });
            ensure!(
                sample.time.elapsed() < INCOMPATIBILITY_TIMEOUT || malformed_count <= sample.malformed_count,
                "{} on host {} cannot join: its new enclave and the other members cannot decode each other's messages ({} in \
                 {INCOMPATIBILITY_TIMEOUT:?}); run `upgrade` with the previous build to restore the member",
                joiner.get_id(),
                joiner.host,
                malformed_count - sample.malformed_count
            );
            self.0.insert(key, sample);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::fixtures::{create_deployment, create_layout, create_status, create_voters};

    /// Open bug: the host then ends a joiner that the refill after `recover` needs.
    #[test]
    fn no_member_of_an_array_without_a_read_quorum_is_replaced() {
        let (deployment, layout) = (create_deployment(13), create_layout());
        let mut slots = create_voters(&layout);
        for joiner in &mut slots[..5] {
            (joiner.report.state, joiner.report.refill_progress) = (MemberState::Refilling, 0.5);
        }
        let status = create_status(&layout, &deployment.hosts, &[], &slots);
        assert_eq!(status.arrays[0].count_voters(), 8);
        let cluster = Cluster::create_offline(deployment, &layout);
        let pending = layout.iter_members().map(|(id, _)| id).collect();
        let selected = select_enclaves(&layout, &status, &pending, |member| {
            cluster.plan_join_margin(&layout, &status, member, None).is_ok()
        });
        assert!(
            selected.iter().flatten().all(|id| id.array != 0),
            "a joiner of the recovering array is replaced"
        );
    }

    #[test]
    fn no_voter_is_replaced_while_the_signer_would_lack_the_margin() {
        let (deployment, layout) = (create_deployment(13), create_layout());
        let pending = layout.iter_members().map(|(id, _)| id).filter(|id| id.array == 0).collect();
        // The voters without the signer's session can always be replaced.
        for (cut_off_count, margin, expected_count) in
            [(0, None, 13), (1, None, 13), (2, None, 2), (2, Some(0), 13), (3, Some(0), 3), (13, None, 13)]
        {
            let mut slots = create_voters(&layout);
            slots
                .iter_mut()
                .for_each(|member| member.report.is_signer_connected = member.slot >= cut_off_count);
            let status = create_status(&layout, &deployment.hosts, &[], &slots);
            let slots = Vec::from_iter(
                list_unblocked_slots(&layout, &status, &pending, margin).into_iter().map(|id| id.slot),
            );
            assert_eq!(
                slots,
                Vec::from_iter(0..expected_count),
                "cut_off_count {cut_off_count}, margin {margin:?}"
            );
        }
    }
}
