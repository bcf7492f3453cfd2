//! The operator's permission for a majority seal (`journal/recover-command.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ramvault_protocol::{PrefillKind, RecoverOrder};
use ramvault_transport::MAX_SESSION_SILENCE;

use super::commit::NoQuorumError;
use super::dead_members::{LastReports, check_no_enclave, check_no_session};
use super::{Cluster, POLL_INTERVAL, Progress, STATUS_TIMEOUT, is_drained, is_reachable};
use crate::control::{Access, ChangeRequest, Request, query_hosts};
use crate::status::Presence;
use crate::supervisor::VoterChallenge;
use crate::{ArrayRole, ArrayState, ArrayStatus, ClusterStatus, Layout, SlotId, SlotStatus};

/// An enclave that has just started may be a paused member until it has answered its host.
const PLAN_TIMEOUT: Duration = Duration::from_secs(3);

/// What [`Cluster::recover_arrays`] will do. The operator confirms it first.
pub struct RecoveryPlan {
    /// The deployment's index of the volume's array 0. The other fields use the deployment's indexes.
    pub first_array: usize,
    /// The number of the volume's arrays. `targets` also has the other volumes' slots in the same enclaves.
    pub array_count: usize,
    pub arrays: BTreeMap<usize, ArrayRecovery>,
    /// The new host of each slot whose own host can start no enclave.
    pub targets: BTreeMap<SlotId, String>,
    /// The hosts that do not answer, but may run a member that does answer its peers.
    pub silent_voter_hosts: BTreeSet<String>,
    reports: LastReports,
}

pub struct ArrayRecovery {
    pub role: ArrayRole,
    pub voter_count: usize,
    pub dead_members: Vec<DeadMember>,
}

/// A member that the seal removes.
pub struct DeadMember {
    pub slot: u8,
    /// The hosts on which it may still run, except those with a voter, because the operator may power these off.
    /// Empty if it was seen to exit or was declared dead.
    pub possible_hosts: Vec<String>,
    /// The silent hosts on which it may be paused beside a voter, so that the operator must not power them off.
    pub possible_voter_hosts: Vec<String>,
    join_segment: u64,
}

impl Cluster {
    /// Plans for `array` of the directory's volume, or else for each of its arrays without a read quorum. It changes
    /// nothing.
    /// Also returns why each array that the plan omits cannot be recovered.
    pub fn plan_recovery(&self, array: Option<usize>) -> Result<(RecoveryPlan, Vec<String>)> {
        self.hosts.keyring.select_key(Access::Change)?;
        // A stale layout may lack the volume.
        let arrays =
            self.get_volume().or_else(|_| self.get_volume_status().and_then(|_| self.get_volume()))?.arrays;
        let (start, first_array, array_count) = (Instant::now(), arrays.start, arrays.len());
        if let Some(index) = array {
            ensure!(
                index < array_count,
                "the volume has no array {index}; expected 0 to {}",
                array_count - 1
            );
        }
        let mut reports = LastReports::default();
        loop {
            // One attempt can take longer than the timeout, while it waits for dead hosts.
            let (elapsed, status) = (start.elapsed(), self.get_status());
            status.check_releases()?;
            let (answers, layout) = (self.collect_slot_answers(&status, &mut reports)?, self.get_layout());
            self.check_standby_hosts(&layout, &status)?;
            let mut plan = RecoveryPlan {
                first_array,
                array_count,
                arrays: BTreeMap::new(),
                targets: BTreeMap::new(),
                silent_voter_hosts: list_silent_voter_hosts(&layout, &status),
                reports: reports.clone(),
            };
            let (mut errors, mut timeout) = (BTreeMap::new(), PLAN_TIMEOUT);
            for index in array.map_or(arrays.clone(), |index| first_array + index..first_array + index + 1) {
                if status.arrays[index].state <= ArrayState::Degraded {
                    continue;
                }
                let result = plan_array(&layout, &status, &answers, &plan.silent_voter_hosts, index)
                    .and_then(|recovery| {
                        check_dead_members(&recovery, &status.arrays[index], &answers)
                            .inspect_err(|_| timeout = PLAN_TIMEOUT + MAX_SESSION_SILENCE)?;
                        plan.arrays.insert(index, recovery);
                        Ok(())
                    });
                errors.extend(result.err().map(|error| (index, error)));
            }
            errors.extend(self.place_all_joiners(&mut plan, Layout::clone(&layout), status));
            if errors.is_empty() || elapsed >= timeout {
                let format_refusal =
                    |(index, error)| format!("cannot recover array {}: {error:#}", index - first_array);
                return Ok((plan, errors.into_iter().map(format_refusal).collect()));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns the volume's status in which every array of `plan` has a read quorum. Running it again continues.
    pub fn recover_arrays(
        &self,
        plan: &RecoveryPlan,
        timeout: Duration,
        progress: Progress,
    ) -> Result<ClusterStatus> {
        let (start, mut refusal_reason, mut started_arrays) =
            (Instant::now(), String::new(), BTreeSet::new());
        let mut reports = plan.reports.clone();
        loop {
            let status = self.get_status();
            let pending = Vec::from_iter(
                plan.arrays
                    .keys()
                    .filter(|&&index| status.arrays[index].state > ArrayState::Degraded)
                    .map(|index| index - plan.first_array),
            );
            if pending.is_empty() {
                return Ok(status.extract_volume(&self.get_volume()?));
            }
            ensure!(
                start.elapsed() < timeout,
                "arrays {pending:?} have too few voters after {timeout:?}{refusal_reason}; see `ramvault status`, and run the command again"
            );
            let percent =
                plan.arrays.keys().map(|&index| compute_refill_percent(&status.arrays[index])).sum();
            progress(
                if percent == 0 { "sealing" } else { "refilling" },
                percent,
                100 * plan.arrays.len() as u64,
            );
            let (arrays, refusal) = self.recheck_plan(plan, &status, &mut reports);
            refusal_reason = refusal.map_or(String::new(), |error| format!(": {error:#}"));
            let mut targets = plan.targets.clone();
            targets.retain(|id, _| arrays.contains(&id.array) && !started_arrays.contains(&id.array));
            if targets.is_empty() {
                self.send_orders(plan, &arrays, &status);
            } else {
                progress("starting enclaves", 0, targets.len() as u64);
                match self.start_joiners(&targets) {
                    // The slots stay where they are, and the caller finds that in the layout.
                    Err(error) if error.is::<NoQuorumError>() && self.has_quorum_enclaves(&arrays) => {}
                    result => result?,
                }
                started_arrays.extend(arrays);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sets the targets of `plan`, and removes each array that would stay below a read quorum. Returns those, with why.
    /// Every read quorum precedes any further slot, and that of the cache array comes first, because every call needs it.
    fn place_all_joiners(
        &self,
        plan: &mut RecoveryPlan,
        mut layout: Layout,
        mut status: ClusterStatus,
    ) -> BTreeMap<usize, anyhow::Error> {
        let mut errors = BTreeMap::new();
        for stops_at_quorum in [true, false] {
            let mut indexes = Vec::from_iter(plan.arrays.keys().copied());
            indexes.sort_by_key(|index| plan.arrays[index].role != ArrayRole::Cache);
            for index in indexes {
                match self.place_joiners(&mut layout, &mut status, index, &plan.targets, stops_at_quorum) {
                    Ok(targets) => plan.targets.extend(targets),
                    Err(error) => {
                        plan.arrays.remove(&index);
                        errors.insert(index, error);
                    }
                }
            }
        }
        errors
    }

    /// Gives other hosts as many of the array's slots without an enclave as fit, in `layout` and `status` too, or with
    /// `stops_at_quorum` only those that a read quorum needs. Each takes along the other members of its enclave.
    /// Fails if the array would stay below a read quorum, because the seal would then destroy shards for nothing.
    fn place_joiners(
        &self,
        layout: &mut Layout,
        status: &mut ClusterStatus,
        index: usize,
        targets: &BTreeMap<SlotId, String>,
        stops_at_quorum: bool,
    ) -> Result<BTreeMap<SlotId, String>> {
        // An earlier array of the plan may have moved the slot's enclave.
        let lacks_host =
            |member: &&SlotStatus| needs_new_host(status, member) && !targets.contains_key(&member.get_id());
        let ids =
            Vec::from_iter(status.arrays[index].members.iter().filter(lacks_host).map(SlotStatus::get_id));
        let (mut new_targets, mut errors) = (BTreeMap::new(), Vec::new());
        let (mut unplaced_count, loss_tolerance) =
            (ids.len(), layout.arrays[index].genesis.geometry.loss_tolerance());
        for id in ids {
            if stops_at_quorum && unplaced_count <= loss_tolerance {
                break;
            }
            let (source, slots) = (layout.get_member(id).host.clone(), layout.expand_to_enclaves([id]));
            match self.place_enclaves(layout, status, &source, &slots, &[], true) {
                Ok(placed) => {
                    unplaced_count -= 1;
                    for id in slots {
                        layout.get_member_mut(id).host = placed[0].host.clone();
                        status.arrays[id.array].slot_hosts.add_host(
                            id.slot,
                            &placed[0].host,
                            Presence::Member,
                        );
                        new_targets.insert(id, placed[0].host.clone());
                    }
                }
                Err(error) => errors.push(error),
            }
        }
        ensure!(
            errors.len() <= loss_tolerance,
            "{} of its slots would have no enclave; start their hosts, or add hosts to hosts.toml: {:#}",
            errors.len(),
            errors[0]
        );
        Ok(new_targets)
    }

    /// Returns whether each of `arrays` gets a read quorum although no slot moves, as from candidates on its standbys.
    fn has_quorum_enclaves(&self, arrays: &BTreeSet<usize>) -> bool {
        let (status, layout) = (self.get_status(), self.get_layout());
        arrays.iter().all(|&index| {
            let members = status.arrays[index].members.iter();
            members.filter(|member| needs_new_host(&status, member)).count()
                <= layout.arrays[index].genesis.geometry.loss_tolerance()
        })
    }

    fn start_joiners(&self, targets: &BTreeMap<SlotId, String>) -> Result<()> {
        let _lock = self.hosts.lock_directory()?;
        let (status, base) = (self.settle_layout()?, self.get_layout());
        self.distribute_builds(&base, &status, |host| targets.values().any(|name| *name == host.name))?;
        self.publish_layout(base.clone(), &status);
        let mut layout = Layout::clone(&base);
        // Since the plan, the slot's host may have returned, or a standby may have taken the slot.
        let is_down = |&id: &SlotId| {
            let current = status.get_member(id);
            current.pid.is_none() && !current.holds_slot() && base.get_member(id).host != targets[&id]
        };
        for down_slots in base.group_by_enclave(targets.keys().copied().filter(is_down)) {
            let (host, slots) = (&targets[&down_slots[0]], base.expand_to_enclaves(down_slots));
            let address = self.reserve_enclave(&status, &slots, host)?;
            for id in slots {
                let member = layout.get_member_mut(id);
                (member.host, member.address) = (host.clone(), address);
                member.abandoned_join_segment = status.arrays[id.array].find_join_segment(id.slot);
                (member.join_margin, member.prefill) = (None, Some(PrefillKind::Successor));
            }
        }
        if layout.has_same_plan(&base) { Ok(()) } else { self.commit_layout(&base, layout, &status) }
    }

    /// Returns the arrays of `plan` that still lack a read quorum and whose `dead_members` show no sign of life, and
    /// why one is omitted. A host may have returned since `plan` was made, because the confirmation has no time limit.
    fn recheck_plan(
        &self,
        plan: &RecoveryPlan,
        status: &ClusterStatus,
        reports: &mut LastReports,
    ) -> (BTreeSet<usize>, Option<anyhow::Error>) {
        let answers = match self.collect_slot_answers(status, reports) {
            Ok(answers) => answers,
            Err(error) => return (BTreeSet::new(), Some(error)),
        };
        let (mut arrays, mut refusal) = (BTreeSet::new(), None);
        for (&index, recovery) in &plan.arrays {
            let array = &status.arrays[index];
            if array.state > ArrayState::Degraded {
                match check_dead_members(recovery, array, &answers) {
                    Ok(()) => _ = arrays.insert(index),
                    Err(error) => refusal = Some(error),
                }
            }
        }
        (arrays, refusal)
    }

    /// One voter per array suffices, and the caller repeats this, so a host may fail.
    fn send_orders(&self, plan: &RecoveryPlan, arrays: &BTreeSet<usize>, status: &ClusterStatus) {
        let clients = self.hosts.create_clients(|host| is_reachable(status, &host.name));
        let request = ChangeRequest::GetVoterChallenges { arrays: arrays.clone() };
        let answers = query_hosts(clients.clone(), STATUS_TIMEOUT, move |client| {
            client.send_request::<Vec<VoterChallenge>>(Request::Change(request.clone()))
        });
        let voters = Vec::from_iter(answers.into_iter().flatten().flatten());
        let layout = self.get_layout();
        let orders =
            arrays.iter().filter_map(|&index| create_order(&layout, index, &plan.arrays[&index], &voters));
        let request = ChangeRequest::Recover { orders: orders.collect() };
        query_hosts(clients, STATUS_TIMEOUT, move |client| {
            client.send_request::<()>(Request::Change(request.clone()))
        });
    }
}

fn needs_new_host(status: &ClusterStatus, member: &SlotStatus) -> bool {
    !member.holds_slot() && (!is_reachable(status, &member.host) || is_drained(status, &member.host))
}

/// Fails if a member that `recovery` would remove from the newest record has a session, or a host may run it.
fn check_dead_members(recovery: &ArrayRecovery, array: &ArrayStatus, answers: &[SlotStatus]) -> Result<()> {
    let mut silent_members = (recovery.dead_members.iter())
        .filter(|dead| array.find_join_segment(dead.slot) == Some(dead.join_segment))
        .map(|dead| &array.members[usize::from(dead.slot)])
        .filter(|member| !member.holds_slot());
    silent_members.clone().try_for_each(|silent_member| check_no_enclave(silent_member, answers))?;
    silent_members.try_for_each(|member| check_no_session(array, member.get_id()))
}

/// Covers all volumes. No host reports such a member, so it may be wherever its slot may vote.
fn list_silent_voter_hosts(layout: &Layout, status: &ClusterStatus) -> BTreeSet<String> {
    let has_voter = |name: &&String| {
        status.iter_members().filter(|member| member.holds_slot() && !member.has_answered()).any(|member| {
            let array = &status.arrays[member.array];
            // An array's first members, of segment 0, did not start on standbys.
            let may_be_displaced = array.find_join_segment(member.slot) > Some(0)
                || array.lists_abandoned_member(member.slot, layout.get_member(member.get_id()));
            match may_be_displaced {
                true => array.slot_hosts.list_slots(|host| host == *name).contains(&member.slot),
                false => member.host == **name,
            }
        })
    };
    let silent_hosts = status.hosts.iter().filter(|host| host.error.is_some());
    silent_hosts.map(|host| &host.name).filter(has_voter).cloned().collect()
}

fn plan_array(
    layout: &Layout,
    status: &ClusterStatus,
    answers: &[SlotStatus],
    silent_voter_hosts: &BTreeSet<String>,
    index: usize,
) -> Result<ArrayRecovery> {
    let array = &status.arrays[index];
    let (voter_count, majority) =
        (array.count_voters(), layout.arrays[index].genesis.geometry.majority_quorum());
    ensure!(
        voter_count >= majority,
        "only {voter_count} voters reach each other, and only {majority} can prove which versions are the latest"
    );
    status.check_majority_seal(index)?;
    let voters = answers.iter().filter(|answer| answer.is_voter());
    let voter_hosts = BTreeSet::from_iter(voters.map(|voter| &voter.host).chain(silent_voter_hosts));
    // A host that answers has only a candidate on its standby, or `check_no_enclave` fails.
    let slot_hosts = array.slot_hosts.clone().filter_entries(|_, host, presence| {
        !(matches!(presence, Presence::Standby | Presence::LocalStandby) && is_reachable(status, host))
    });
    let mut dead_members = Vec::new();
    for member in array.members.iter().filter(|member| !member.holds_slot()) {
        let Some(join_segment) = array.find_join_segment(member.slot) else { continue };
        check_no_enclave(member, answers).context("resume or reconnect each live member, or end it")?;
        let names = status.hosts.iter().map(|host| host.name.clone()).filter(|name| {
            !array.is_member_dead(member) && slot_hosts.list_slots(|host| host == name).contains(&member.slot)
        });
        dead_members.push(DeadMember {
            slot: member.slot,
            possible_hosts: names.clone().filter(|name| !voter_hosts.contains(name)).collect(),
            possible_voter_hosts: names.filter(|name| silent_voter_hosts.contains(name)).collect(),
            join_segment,
        });
    }
    Ok(ArrayRecovery { role: array.role, voter_count, dead_members })
}

/// Names only the occupancies that the operator has confirmed, however the record has changed since.
fn create_order(
    layout: &Layout,
    index: usize,
    recovery: &ArrayRecovery,
    voters: &[VoterChallenge],
) -> Option<RecoverOrder> {
    let array_id = layout.arrays[index].genesis.compute_id();
    let voters = voters.iter().filter(|voter| voter.array_id == array_id);
    let record = &voters.clone().max_by_key(|voter| voter.record.segment)?.record;
    let find_key = |dead: &DeadMember| {
        let occupancy = record.slots.get(usize::from(dead.slot))?;
        (occupancy.join_segment.0 == dead.join_segment).then_some(occupancy.member?.key)
    };
    Some(RecoverOrder {
        array_id,
        segment: record.segment,
        dead_keys: recovery.dead_members.iter().filter_map(find_key).collect(),
        challenges: voters.map(|voter| (voter.key, voter.clock)).collect(),
    })
}

/// Goes by the slowest joiner.
fn compute_refill_percent(array: &ArrayStatus) -> u64 {
    let joiners = array.members.iter().filter(|member| member.holds_slot() && !member.is_voter());
    let percent = joiners.map(|member| (member.report.refill_progress * 100.0) as u64).min();
    if array.state <= ArrayState::Degraded { 100 } else { percent.unwrap_or(0) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::fixtures::{create_deployment, create_layout, create_status, create_voters};

    /// Plans for all three arrays after six of 13 hosts have died. Returns the joiners of each recovered array.
    fn count_joiners(enclave_limit: usize) -> Vec<Option<usize>> {
        let (deployment, layout) =
            (create_deployment(13), Layout { enclave_limit: Some(enclave_limit), ..create_layout() });
        let dead_hosts = ["h0", "h1", "h2", "h3", "h4", "h5"];
        let status = create_status(&layout, &deployment.hosts, &dead_hosts, &create_voters(&layout));
        let create_recovery = |array: &ArrayStatus| ArrayRecovery {
            role: array.role,
            voter_count: 7,
            dead_members: Vec::new(),
        };
        let mut plan = RecoveryPlan {
            first_array: 0,
            array_count: 3,
            arrays: status.arrays.iter().map(create_recovery).enumerate().collect(),
            targets: BTreeMap::new(),
            silent_voter_hosts: BTreeSet::new(),
            reports: LastReports::default(),
        };
        let errors =
            Cluster::create_offline(deployment, &layout).place_all_joiners(&mut plan, layout, status);
        let count_targets = |index| {
            assert_eq!(plan.arrays.contains_key(&index), !errors.contains_key(&index));
            plan.arrays
                .contains_key(&index)
                .then(|| plan.targets.keys().filter(|id| id.array == index).count())
        };
        (0..3).map(count_targets).collect()
    }

    #[test]
    fn the_plan_omits_an_answering_host_whose_standby_has_a_candidate() {
        let (deployment, mut layout) = (create_deployment(14), create_layout());
        let (host, address) = ("h13".to_owned(), ([127, 0, 1, 13], 7500).into());
        layout.arrays[0].standbys = vec![crate::StandbyLayout { host, address, is_domain_local: false }];
        let mut answers = create_voters(&layout);
        answers.retain(|answer| answer.slot > 3 || (answer.array, answer.slot) == (0, 0));
        let candidate = &mut answers[0];
        (candidate.host, candidate.address) = ("h13".to_owned(), address);
        candidate.report.state = crate::MemberState::Refilling;
        (candidate.report.is_blank, candidate.report.may_have_incumbent) = (true, true);
        let list_possible_hosts = |silent_hosts: &[&str], answers: &[SlotStatus]| {
            let status = create_status(&layout, &deployment.hosts, silent_hosts, answers);
            let recovery = plan_array(&layout, &status, answers, &BTreeSet::new(), 0).unwrap();
            recovery.dead_members[0].possible_hosts.clone()
        };
        assert_eq!(list_possible_hosts(&["h0", "h1", "h2", "h3", "h13"], &answers[1..]), ["h0", "h13"]);
        let hosts = list_possible_hosts(&["h0", "h1", "h2", "h3"], &answers);
        assert!(hosts.contains(&"h0".to_owned()) && !hosts.contains(&"h13".to_owned()), "{hosts:?}");
    }

    #[test]
    fn every_array_gets_a_read_quorum_before_any_gets_more_and_the_cache_array_comes_first() {
        // Each of the seven hosts has three enclaves, and each array needs three joiners.
        assert_eq!(count_joiners(6), [Some(6), Some(6), Some(6)]);
        assert_eq!(count_joiners(5), [Some(5), Some(3), Some(6)]);
        assert_eq!(count_joiners(4), [Some(3), None, Some(3)]);
    }
}
