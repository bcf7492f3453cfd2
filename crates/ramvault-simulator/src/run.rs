//! One seed's run: faults and operations at random, then no faults and a requirement of progress.

use std::fmt;
use std::time::Duration;

use ramvault_protocol::{PrefillKind, PrefillStage, RecordFormat, Role};

use super::adversary::{Adversary, Fault};
use super::coverage::{Coverage, take_cap_hit_counts};
use super::oracle::ArrayOracle;
use super::random::Random;
use super::scenario::{FaultLimit, Level, Scenario};
use super::workload::{ArrayWorkload, Redundancy, VolumeWorkload, Workload};
use super::{Cluster, ClusterConfig, FIRST_RELEASE, NodeId};

/// How long each part of the recovery may take, in virtual time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

/// Bounds a recovery that sends without letting virtual time pass.
const MAX_STEP_COUNT: u64 = 2_000_000;

/// How long a run that has exceeded the fault limit continues without faults, under the safety checks.
const UNLIMITED_RECOVERY_TIME: Duration = Duration::from_secs(1);

/// What a seed's run is restricted to. `None` lets the seed decide.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunOptions {
    pub level: Option<Level>,
    pub fault_limit: Option<FaultLimit>,
    /// Receives one line per step.
    pub trace: Option<fn(fmt::Arguments<'_>)>,
}

struct Run {
    cluster: Cluster,
    adversary: Adversary,
    workload: Box<dyn Workload>,
    random: Random,
}

/// Returns the counts of what the run reached. Panics on a violation. The same seed, options and
/// build give the same run.
pub fn run_seed(seed: u64, options: RunOptions) -> Coverage {
    let mut random = Random::new(seed);
    run_scenario(Scenario::draw(&mut random, options.level, options.fault_limit), random, options)
}

fn run_scenario(scenario: Scenario, mut random: Random, options: RunOptions) -> Coverage {
    // A run that panicked on this thread has left its counts.
    drop(take_cap_hit_counts());
    let mut cluster = Cluster::new(ClusterConfig { trace: options.trace, ..scenario.cluster.clone() });
    cluster.trace(format_args!("{scenario:?}"));
    cluster.enable_sessions();
    let adversary = Adversary::new(&scenario, &mut cluster, random.draw_seed());
    let workload: Box<dyn Workload> = match &scenario.volume {
        None => Box::new(ArrayWorkload::new(random.draw_seed())),
        Some(shape) => {
            Box::new(VolumeWorkload::new(shape, scenario.cluster.geometry.body_bytes(), random.draw_seed()))
        }
    };
    let mut run = Run { cluster, adversary, workload, random };
    run.inject_faults(&scenario);
    let has_recovered = run.check_progress(&scenario);

    let mut coverage = Coverage::default();
    let is_within_limit = has_recovered && !run.iter_oracles().any(ArrayOracle::has_exceeded_sector_limit);
    assert!(
        is_within_limit || scenario.fault_limit != FaultLimit::Parity,
        "durability: a sector got more than loss_tolerance faults without the adversary"
    );
    assert!(
        scenario.fault_limit == FaultLimit::Unlimited || !run.iter_oracles().any(ArrayOracle::is_lost),
        "survival: an array lost its majority without the adversary"
    );
    coverage.merge(&run.adversary.coverage);
    run.workload.finish(&run.cluster, &mut coverage);
    coverage.add("steps", run.cluster.get_step_count());
    coverage.add("recovered_runs", has_recovered.into());
    count_member_paths(&run.cluster, &mut coverage);
    take_cap_hit_counts().for_each(|(name, count)| coverage.add(name, count));
    coverage
}

impl Run {
    fn inject_faults(&mut self, scenario: &Scenario) {
        self.workload.start_signer(&mut self.cluster);
        self.advance(Duration::from_millis(5), u64::MAX);
        for _ in 0..scenario.action_count {
            let is_fault = self.random.draw_bool(scenario.fault_probability);
            match self.random.choose_weighted(&scenario.fault_weights).filter(|_| is_fault) {
                None => self.workload.submit_operations(&mut self.cluster),
                Some(Fault::CrashSigner) => self.workload.crash_signer(&mut self.cluster),
                Some(Fault::ForkSigner) => {
                    self.workload.start_signer(&mut self.cluster);
                    // At once, because an attach that nothing blocks is over within a few steps.
                    for _ in 0..self.random.draw_index(4) {
                        self.adversary.inject_fault(&mut self.cluster, Fault::BlockWriter);
                    }
                }
                Some(fault) => self.adversary.inject_fault(&mut self.cluster, fault),
            }
            self.adversary.supervise(&mut self.cluster);
            // A limit in steps puts the next action in the middle of an exchange; one in time would mostly
            // put it between two.
            let step_count = 1 << self.random.draw_index(10);
            let step_count = self.random.draw_in_range(0..=step_count) as u64;
            let pause = self.random.draw_duration(scenario.max_pause);
            self.advance(pause, step_count);
            if self.cluster.get_step_count() > scenario.step_count {
                break;
            }
        }
    }

    fn advance(&mut self, duration: Duration, step_count: u64) {
        let end = self.cluster.get_time() + duration;
        for _ in 0..step_count {
            let has_stepped = self.cluster.run_step(end);
            self.workload.process_events(&mut self.cluster);
            if !has_stepped {
                break;
            }
        }
    }

    fn iter_oracles(&self) -> impl Iterator<Item = &ArrayOracle> {
        (0..self.cluster.get_array_count()).map(|array| self.cluster.get_oracle(array))
    }

    /// Returns false if the faults exceeded the limit so far that the signers are promised no progress.
    fn check_progress(&mut self, scenario: &Scenario) -> bool {
        self.adversary.stop_faults(&mut self.cluster);
        // A seal does not give up on an undecodable write while a member is merely silent, so such an array
        // rests before its outage.
        let has_exempt_sector = self.iter_oracles().any(ArrayOracle::has_exempt_sector);
        if (has_exempt_sector || !scenario.has_final_outage) && !self.wait_for_recovery(scenario) {
            self.workload.submit_operations(&mut self.cluster);
            self.advance(UNLIMITED_RECOVERY_TIME, 1000);
            return false;
        }
        if scenario.has_final_outage {
            self.adversary.start_outage(&mut self.cluster);
            self.wait_until(|run| {
                // First, or a repeated write could always reach `max_open_operations` before the reads.
                run.adversary.end_write_pauses(&mut run.cluster, |cluster| {
                    run.workload.advance_reads_during_pause(cluster)
                });
                run.workload.advance_final_check(&mut run.cluster, Redundancy::Degraded)
            });
            self.wait_until(|run| {
                let has_damage = run.iter_oracles().any(ArrayOracle::has_table_damage);
                has_damage.then_some("the scrub has found all damage during an outage")
            });
            self.adversary.stop_faults(&mut self.cluster);
        }
        self.wait_until(|run| find_unsettled_state(&run.cluster));
        self.wait_until(|run| run.workload.advance_final_check(&mut run.cluster, Redundancy::Full));
        self.wait_until(|run| find_unsettled_state(&run.cluster));
        true
    }

    /// Waits until each array rests or is lost. Returns whether the workload's final check can follow.
    fn wait_for_recovery(&mut self, scenario: &Scenario) -> bool {
        self.wait_until(|run| {
            find_unreported_loss(&run.cluster).or_else(|| find_unsettled_state(&run.cluster))
        });
        // The volume workload requires every final read to succeed.
        let may_lack_sector = |oracle: &ArrayOracle| oracle.has_exempt_sector() && oracle.has_corruption();
        let may_refuse = scenario.volume.is_some() && self.iter_oracles().any(may_lack_sector);
        !may_refuse && !self.iter_oracles().any(ArrayOracle::is_lost)
    }

    /// Runs until `find_pending` names nothing to wait for.
    fn wait_until(&mut self, mut find_pending: impl FnMut(&mut Self) -> Option<&'static str>) {
        let start = self.cluster.get_time();
        while let Some(pending) = find_pending(self) {
            let elapsed = self.cluster.get_time() - start;
            if elapsed > PROGRESS_TIMEOUT || self.cluster.get_step_count() > MAX_STEP_COUNT {
                for node in self.cluster.iter_nodes().filter(|&node| is_live_member(&self.cluster, node)) {
                    self.cluster.trace(format_args!("{node:?} {:?}", self.cluster.get_status(node)));
                }
                panic!("progress: waited {elapsed:?} without faults until {pending}");
            }
            self.advance(Duration::from_millis(1) + elapsed / 16, 10_000);
            self.adversary.supervise(&mut self.cluster);
        }
    }
}

fn is_live_member(cluster: &Cluster, node: NodeId) -> bool {
    cluster.is_alive(node) && cluster.get_slot(node).is_some()
}

/// An array with too few voters for a seal must regain them, or have the slots without a source that make it `lost`.
fn find_unreported_loss(cluster: &Cluster) -> Option<&'static str> {
    let is_unreported = |array: usize| {
        let record = cluster.get_record(array);
        let nodes = record.iter_members().map(|(_, member)| NodeId::from_key(member.key));
        let statuses =
            Vec::from_iter(nodes.filter(|&node| cluster.is_alive(node)).map(|node| cluster.get_status(node)));
        // If the record has died with its proposer, its joiners and candidates never take their slots.
        let is_record_known = cluster.can_deliver_newest_record(array);
        let remaining = statuses.iter().filter(|status| {
            !status.is_refill_blocked
                && (is_record_known || !matches!(status.role, Role::Blank | Role::Prefilling))
        });
        let oracle = cluster.get_oracle(array);
        oracle.is_lost() && remaining.count() >= oracle.get_min_voter_count()
    };
    (0..cluster.get_array_count()).any(is_unreported).then_some("an array can seal or is reported as lost")
}

/// Returns what keeps an array that is not lost from resting at full redundancy, with no orphan and no spare.
fn find_unsettled_state(cluster: &Cluster) -> Option<&'static str> {
    let is_unsettled = |node| match cluster.get_prefill_status(node).map(|status| (status.kind, status.stage))
    {
        None | Some((PrefillKind::Standby, PrefillStage::Waiting)) => false,
        // Members with a lost sector count as down, so the incumbent lacks the margin.
        Some((PrefillKind::Successor, _)) => !cluster.get_oracle(cluster.get_array(node)).has_exempt_sector(),
        Some((PrefillKind::Standby, _)) => true,
    };
    let can_recover = |&array: &usize| !cluster.get_oracle(array).is_lost();
    if cluster.iter_nodes().filter(|&node| can_recover(&cluster.get_array(node))).any(is_unsettled) {
        return Some("every successor and every standby with shards has voted or exited");
    }
    (0..cluster.get_array_count()).filter(can_recover).find_map(|array| {
        let record = cluster.get_record(array);
        if record.iter_members().count() < record.slots.len() {
            return Some("no slot is vacant");
        }
        let has_lost_sector = cluster.get_oracle(array).has_exempt_sector();
        record.iter_members().map(|(_, member)| NodeId::from_key(member.key)).find_map(|node| {
            let status = cluster.get_status(node);
            match () {
                () if !cluster.is_alive(node) || status.role != Role::Voter => {
                    Some("every member is a voter")
                }
                () if status.is_sealed => Some("no member is sealed"),
                () if status.provisional_count > 0 => Some("no entry is provisional"),
                () if status.spare_count > 0 => Some("every spare is removed"),
                () if status.damaged_count > 0 && !has_lost_sector => Some("every known damage is repaired"),
                () if cluster.get_oracle(array).has_damage() => Some("the scrub has found all damage"),
                () => None,
            }
        })
    })
}

fn count_member_paths(cluster: &Cluster, coverage: &mut Coverage) {
    let mut totals = Vec::new();
    for node in cluster.iter_nodes().filter(|&node| cluster.get_slot(node).is_some()) {
        coverage.add("blocked_refills", cluster.get_status(node).is_refill_blocked.into());
        for (index, (name, count)) in cluster.get_status(node).counters.iter().enumerate() {
            totals.resize(totals.len().max(index + 1), (name, 0));
            totals[index].1 += count;
        }
    }
    totals.into_iter().for_each(|(name, count)| coverage.add(name, count));
    for array in 0..cluster.get_array_count() {
        let oracle = cluster.get_oracle(array);
        let (seal_count, has_spares) =
            (oracle.count_majority_seals() as u64, cluster.get_geometry(array).has_spares());
        coverage.add("home_majority_seals", if has_spares { seal_count } else { 0 });
        coverage.add("cache_majority_seals", if has_spares { 0 } else { seal_count });
        coverage.add("undecodable_versions", oracle.iter_undecodable_plaintexts().count() as u64);
        coverage.add("lost_arrays", oracle.is_lost().into());
        let is_upgraded = cluster.get_config().initial_release > FIRST_RELEASE
            && oracle.get_record().format == RecordFormat::V6;
        coverage.add("format_upgrades", is_upgraded.into());
        let is_writer = |&&key: &&_| cluster.get_slot(NodeId::from_key(key)).is_none();
        coverage.add("version_5_writers", oracle.version_5_keys.iter().filter(is_writer).count() as u64);
        coverage.add("committed_entries", cluster.get_commit(array).0);
        coverage.add("min_release_raises", (cluster.get_record(array).min_release > FIRST_RELEASE).into());
        coverage.add("replaced_member_answers", cluster.get_oracle(array).get_replaced_answer_count());
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::message::Body;
    use ramvault_protocol::{ArrayCommand, ArrayEvent};

    use super::*;

    /// Runs volumes with majority seals until one run has all of `paths`. Few seeds of a sweep have them, and any change
    /// of the protocol shifts a single seed's schedule.
    fn search_volume_runs(paths: &[&str], configure: impl Fn(&mut Scenario)) {
        let has_paths = |seed| {
            let mut random = Random::new(seed);
            let mut scenario = Scenario::draw(&mut random, Some(Level::Volume), Some(FaultLimit::Majority));
            configure(&mut scenario);
            let coverage = run_scenario(scenario, random, RunOptions::default());
            paths.iter().all(|path| coverage.iter().any(|(name, count)| name == *path && count > 0))
        };
        assert!((0..10_000).any(has_paths), "no run has all of {paths:?}");
    }

    #[test]
    fn volumes_of_version_5_signers_recover_through_an_upgrade_and_a_majority_seal() {
        for seal_path in ["home_majority_seals", "cache_majority_seals"] {
            search_volume_runs(
                &["version_5_writers", "format_upgrades", "recovered_runs", seal_path],
                |scenario| {
                    let cluster = &mut scenario.cluster;
                    (cluster.initial_release, cluster.version_5_writer_probability) =
                        (FIRST_RELEASE + 1, 0.5);
                    cluster.version_5_slots = Default::default();
                    scenario.fault_weights = vec![
                        (Fault::RaiseMinRelease, 10),
                        (Fault::CrashSigner, 2),
                        (Fault::BlockKinds, 2),
                        (Fault::LoseMembers, 2),
                        (Fault::Recover, 2),
                    ];
                },
            );
        }
    }

    #[test]
    fn the_oracle_finds_a_restored_sector_in_an_increment() {
        search_volume_runs(&["restored_items"], |_| {});
    }

    /// Its array has no majority seal, so two losses are final.
    fn create_format_5_cluster() -> Cluster {
        Cluster::new(ClusterConfig { initial_release: FIRST_RELEASE + 1, ..ClusterConfig::new(4, 1) })
    }

    #[test]
    fn a_joiner_whose_record_died_with_its_proposer_counts_toward_a_reported_loss() {
        let mut cluster = create_format_5_cluster();
        let (initial_members, segment) = (cluster.get_members(0), cluster.get_record(0).segment);
        cluster.drop_messages(|envelope| envelope.get_kind() == crate::MessageKind::Record);
        cluster.restart_member(0, 0);
        cluster.wait_until("the join is decided", |cluster| cluster.get_record(0).segment > segment);
        let proposer_slot =
            initial_members.iter().position(|&node| cluster.get_status(node).record.segment > segment);
        cluster.restart_member(0, proposer_slot.unwrap());
        assert!(find_unreported_loss(&cluster).is_some(), "the record is still in transit");
        let writer = cluster.start_writer(0);
        cluster.submit(writer, ArrayCommand::Probe);
        cluster.wait_until("the writer reports the loss", |cluster| {
            cluster
                .iter_events(writer)
                .any(|event| matches!(event, ArrayEvent::Availability(Err(cause)) if cause.is_recoverable()))
        });
        assert_eq!(find_unreported_loss(&cluster), None);
    }

    /// Returns the successor of slot 0.
    fn decide_undelivered_handover(cluster: &mut Cluster) -> NodeId {
        let segment = cluster.get_record(0).segment;
        cluster.drop_messages(move |envelope| {
            matches!(&envelope.message.body, Body::Record(record) if record.segment > segment)
        });
        let incumbent = cluster.get_members(0)[0];
        let successor = cluster.start_candidate(0, 0, FIRST_RELEASE, PrefillKind::Successor);
        cluster.request_handover(incumbent, 0);
        cluster.wait_until("the handover is decided", |cluster| cluster.get_record(0).segment > segment);
        successor
    }

    #[test]
    fn an_incumbent_that_keeps_the_record_of_its_swap_is_no_loss() {
        let mut cluster = create_format_5_cluster();
        decide_undelivered_handover(&mut cluster);
        cluster.run_for(Duration::from_millis(5));
        cluster.kill(cluster.get_members(0)[1]);
        assert!(!cluster.is_lost(0));
        assert!(find_unsettled_state(&cluster).is_some(), "the run must wait for the incumbent's retry");
        cluster.heal();
        cluster.wait_until("the successor votes", |cluster| !cluster.get_oracle(0).lacks_read_quorum());
    }

    #[test]
    fn a_successor_whose_record_died_with_its_incumbent_counts_toward_a_reported_loss() {
        let mut cluster = create_format_5_cluster();
        let successor = decide_undelivered_handover(&mut cluster);
        cluster.restart_member(0, 0);
        cluster.restart_member(0, 1);
        assert!(find_unreported_loss(&cluster).is_some(), "the record is still in transit");
        let writer = cluster.start_writer(0);
        cluster.submit(writer, ArrayCommand::Probe);
        cluster.wait_until("the writer reports the loss", |cluster| {
            cluster
                .iter_events(writer)
                .any(|event| matches!(event, ArrayEvent::Availability(Err(cause)) if cause.is_recoverable()))
        });
        assert!(cluster.is_alive(successor) && cluster.get_status(successor).role == Role::Prefilling);
        assert_eq!(find_unreported_loss(&cluster), None);
    }
}
