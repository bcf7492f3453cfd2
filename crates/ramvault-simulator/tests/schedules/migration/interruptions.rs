//! Migrations that crash, pause, compete, or run on a hostile network.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use ramvault_protocol::Lifecycle;
use ramvault_protocol::migration::{Attachment, MigrationError, Side, Step};
use ramvault_protocol::volume::{InvalidArgument, SectorContent};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::signer::spend_all;
use super::testbed::{DISCARDED_SECTOR, RunningMigration, SOURCE, Testbed};
use super::{OTHER_TARGET, TARGET, online, start_testbed};
use crate::script::SETTLING_TIME;

const STEP_COUNT: usize = 8;

/// Calls `interrupt` once for each message that a migration sends or gets, each time on a new cluster.
/// The interrupted migration runs with and without `may_fence_signer`. Later ones may fence it.
fn interrupt_at_each_message(target_count: usize, mut interrupt: impl FnMut(&mut Testbed, RunningMigration)) {
    for may_fence_signer in [true, false] {
        let start_migration = |testbed: &mut Testbed| {
            testbed.may_fence_signer = may_fence_signer;
            let migration = testbed.start_migration(TARGET, &[]);
            testbed.may_fence_signer = true;
            migration
        };
        for steps in interrupt_at_messages(target_count, 1, start_migration, &mut interrupt) {
            assert_eq!(steps.len(), STEP_COUNT, "{steps:?}");
        }
    }
}

/// Interrupts after every `stride` messages. Returns the interrupted steps, for targets of one home and of three.
pub fn interrupt_at_messages<T>(
    target_count: usize,
    stride: usize,
    start_migration: impl Fn(&mut Testbed) -> RunningMigration<T>,
    mut interrupt: impl FnMut(&mut Testbed, RunningMigration<T>),
) -> [BTreeSet<String>; 2] {
    [1, 3].map(|home_count| {
        let mut steps = BTreeSet::new();
        for message_count in (1..).step_by(stride) {
            let mut testbed = start_testbed(home_count, target_count, 0);
            let (migration, count) = (start_migration(&mut testbed), Rc::new(Cell::new(0)));
            let (writers, rule_count) = (testbed.simulation.borrow().writer_processes.clone(), count.clone());
            testbed.simulation.borrow_mut().cluster.drop_messages(move |envelope| {
                let is_counted =
                    [envelope.from, envelope.to].iter().any(|node| writers.borrow().contains_key(node));
                rule_count.set(rule_count.get() + u64::from(is_counted));
                false
            });
            let has_ended = |migration: &RunningMigration<T>| migration.result.borrow().is_some();
            testbed.wait_until("the interruption", |_| count.get() >= message_count || has_ended(&migration));
            if has_ended(&migration) {
                break;
            }
            steps.insert(format!("{:?}", migration.step.borrow()));
            interrupt(&mut testbed, migration);
        }
        steps
    })
}

/// Returns which volumes serve a signer.
pub fn spend_everywhere(testbed: &mut Testbed) -> Vec<bool> {
    let volume_count = testbed.simulation.borrow().volumes.len();
    (0..volume_count).map(|volume| testbed.spend_all(volume).is_ok()).collect()
}

#[test]
fn a_migration_continues_after_a_crash_at_any_message() {
    let mut outcomes = BTreeSet::new();
    interrupt_at_each_message(1, |testbed, migration| {
        testbed.kill(migration.process);
        outcomes.insert(spend_everywhere(testbed));
        testbed.migrate(TARGET).unwrap();
        testbed.assert_migrated(TARGET);
    });
    assert_eq!(outcomes, BTreeSet::from([vec![true, false], vec![false, false], vec![false, true]]));
}

#[test]
fn a_migration_that_may_not_fence_continues_after_a_crash_at_any_message() {
    interrupt_at_each_message(1, |testbed, migration| {
        testbed.kill(migration.process);
        spend_everywhere(testbed);
        testbed.may_fence_signer = false;
        testbed.migrate(TARGET).unwrap();
        testbed.assert_migrated(TARGET);
    });
}

#[test]
fn a_target_refuses_signers_before_any_migration() {
    let mut testbed = start_testbed(1, 1, 0);
    let lifecycle = Lifecycle::Importing { source: testbed.simulation.borrow().volumes[SOURCE].id };
    assert_eq!(testbed.spend_all(TARGET), Err(InvalidArgument::InactiveVolume { lifecycle }.into()));
}

#[test]
fn a_signer_that_tries_the_target_first_never_reads_an_empty_one() {
    interrupt_at_each_message(1, |testbed, migration| {
        testbed.kill(migration.process);
        let value = testbed.run_signer(TARGET, async |signer| signer.connection.read(0).await);
        let is_empty = value.is_ok_and(|value| value.content == SectorContent::Unwritten);
        assert!(!is_empty, "the target served a written sector as unwritten");
    });
}

/// The members may still be deciding the last request of the migration that crashed.
#[test]
fn a_migration_that_starts_at_once_after_a_crash_needs_at_most_one_more_probe() {
    let mut outdated_count = 0;
    interrupt_at_each_message(1, |testbed, migration| {
        testbed.kill(migration.process);
        let mut result = testbed.migrate(TARGET);
        if let Err(MigrationError::OutdatedProbe { .. }) = result {
            outdated_count += 1;
            result = testbed.migrate(TARGET);
        }
        result.unwrap();
        testbed.assert_migrated(TARGET);
    });
    assert!(outdated_count > 0);
}

#[test]
fn a_paused_migration_neither_changes_nor_fences_the_target_that_another_one_activated() {
    interrupt_at_each_message(1, |testbed, stale| {
        let has_stale_ended = Rc::new(Cell::new(false));
        let signer = testbed.pause_during(stale.process, |testbed| {
            spend_everywhere(testbed);
            testbed.migrate(TARGET).unwrap();
            let (has_spent, has_stale_ended) = (Rc::new(Cell::new(false)), has_stale_ended.clone());
            let signer_has_spent = has_spent.clone();
            let (_, result) = testbed.start_signer(TARGET, async move |signer| {
                signer_has_spent.set(spend_all(signer).await.is_ok());
                signer.connection.wait_for(|_| has_stale_ended.get().then_some(())).await;
                spend_all(signer).await
            });
            testbed.wait_until("the target serves", |_| has_spent.get());
            result
        });
        let _ = testbed.wait_for_result(&stale.result);
        has_stale_ended.set(true);
        assert_eq!(testbed.wait_for_result(&signer), Ok(()));
        testbed.assert_migrated(TARGET);
    });
}

#[test]
fn of_two_migrations_to_different_targets_exactly_one_activates() {
    let mut winners = BTreeSet::new();
    interrupt_at_each_message(2, |testbed, stale| {
        let other_result = testbed.pause_during(stale.process, |testbed| testbed.migrate(OTHER_TARGET));
        let stale_result = testbed.wait_for_result(&stale.result);
        let (winner, loser) =
            if other_result.is_ok() { (OTHER_TARGET, TARGET) } else { (TARGET, OTHER_TARGET) };
        assert!(other_result.is_err() || stale_result.is_err());
        assert!(matches!(
            testbed.migrate(loser),
            Err(MigrationError::WrongLifecycle { side: Side::Source, .. })
        ));
        testbed.migrate(winner).unwrap();
        assert!(!spend_everywhere(testbed)[loser]);
        testbed.assert_migrated(winner);
        winners.insert(winner);
    });
    assert_eq!(winners, BTreeSet::from([TARGET, OTHER_TARGET]));
}

#[test]
fn a_write_to_the_source_at_any_message_is_copied_or_refused() {
    let mut outcomes = BTreeSet::new();
    interrupt_at_each_message(1, |testbed, migration| {
        let has_spent = testbed.pause_during(migration.process, |testbed| testbed.spend_all(SOURCE).is_ok());
        let has_migrated = testbed.wait_for_result(&migration.result).is_ok();
        outcomes.insert((has_spent, has_migrated));
        if !has_migrated {
            testbed.migrate(TARGET).unwrap();
        }
        testbed.assert_migrated(TARGET);
    });
    assert!(outcomes.contains(&(true, false)) && outcomes.contains(&(false, true)), "{outcomes:?}");
}

/// Its version would otherwise go back to that of the first copy.
#[test]
fn a_sector_that_was_rewritten_with_the_same_content_is_copied_again() {
    let mut testbed = start_testbed(1, 1, 0);
    let migration = testbed.run_migration_until(TARGET, Step::Retire);
    testbed.kill(migration.process);
    testbed.spend_all(SOURCE).unwrap();
    let migration = testbed.run_migration_until(TARGET, Step::Retire);
    testbed.kill(migration.process);
    testbed.run_signer(SOURCE, async |_| Ok(())).unwrap();
    let rewrite =
        testbed.run_signer(SOURCE, async |signer| signer.connection.discard(DISCARDED_SECTOR).await);
    rewrite.unwrap();
    assert_eq!(testbed.migrate(TARGET).unwrap().copied_count, 1);
    testbed.assert_migrated(TARGET);
}

#[test]
fn a_replay_of_every_message_of_a_migration_changes_nothing() {
    let mut testbed = start_testbed(1, 1, 0);
    let recording = testbed.simulation.borrow_mut().cluster.copy_messages(|_| true);
    testbed.migrate(TARGET).unwrap();
    testbed.spend_all(TARGET).unwrap();
    let lifecycles = [SOURCE, TARGET].map(|volume| testbed.get_lifecycles(volume));
    testbed.simulation.borrow_mut().cluster.release(recording);
    testbed.run_for(SETTLING_TIME);
    assert_eq!([SOURCE, TARGET].map(|volume| testbed.get_lifecycles(volume)), lifecycles);
    testbed.assert_migrated(TARGET);
}

/// `RAMVAULT_MIGRATION_SEEDS` sets the number of seeds.
#[test]
fn competing_migrations_and_signers_under_a_random_host_leave_one_serving_volume() {
    run_random_schedules(|testbed, target, _| testbed.start_migration(target, &[]).process);
}

#[test]
fn online_and_offline_migrations_under_a_random_host_leave_one_serving_volume() {
    run_random_schedules(|testbed, target, random| match random.random_bool(0.75) {
        true => online::start_migration(testbed, target).process,
        false => testbed.start_migration(target, &[]).process,
    });
}

/// Starts a migration to the given target, and returns its process.
type MigrationStarter = fn(&mut Testbed, usize, &mut ChaCha8Rng) -> usize;

fn run_random_schedules(start_migration: MigrationStarter) {
    let seed_count = std::env::var("RAMVAULT_MIGRATION_SEEDS").map_or(300, |count| count.parse().unwrap());
    let mut retired_count = 0;
    for seed in 0..seed_count {
        let result = std::panic::catch_unwind(|| run_random_schedule(seed, start_migration));
        retired_count += u64::from(result.unwrap_or_else(|_| panic!("seed {seed} failed")));
    }
    assert!(retired_count * 4 > seed_count, "only {retired_count} sources retired under faults");
}

/// Returns whether the source retired before the faults ended.
fn run_random_schedule(seed: u64, start_migration: MigrationStarter) -> bool {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut testbed = start_testbed(if random.random() { 1 } else { 3 }, 2, seed);
    let mut create_predicate = || {
        let rate = [0.0, 0.01, 0.05][random.random_range(0..3)];
        let rule_random = RefCell::new(ChaCha8Rng::seed_from_u64(random.random()));
        move |_: &_| rule_random.borrow_mut().random_bool(rate)
    };
    testbed.simulation.borrow_mut().cluster.drop_messages(create_predicate());
    testbed.simulation.borrow_mut().cluster.hold_messages(create_predicate());
    testbed.simulation.borrow_mut().cluster.copy_messages(create_predicate());
    let mut processes = Vec::new();
    for _ in 0..24 {
        run_random_action(&mut testbed, &mut random, &mut processes, start_migration);
    }
    let find_successor = |testbed: &Testbed| {
        let is_named = |&target: &usize| {
            let successor = Some(testbed.simulation.borrow().volumes[target].id);
            testbed.get_lifecycles(SOURCE).contains(&Lifecycle::Retired { successor })
        };
        [TARGET, OTHER_TARGET].into_iter().find(is_named)
    };
    let has_retired = find_successor(&testbed).is_some();

    processes.into_iter().for_each(|process| testbed.kill(process));
    testbed.simulation.borrow_mut().cluster.heal();
    testbed.run_for(SETTLING_TIME);
    let target = find_successor(&testbed).unwrap_or(TARGET);
    testbed.migrate(target).unwrap();
    testbed.assert_migrated(target);
    has_retired
}

fn run_random_action(
    testbed: &mut Testbed,
    random: &mut ChaCha8Rng,
    processes: &mut Vec<usize>,
    start_migration: MigrationStarter,
) {
    let volume = random.random_range(SOURCE..=OTHER_TARGET);
    let array = random.random_range(0..testbed.simulation.borrow().cluster.get_array_count());
    let process = (!processes.is_empty())
        .then(|| processes[processes.len() - 1 - random.random_range(0..processes.len().min(3))]);
    match (random.random_range(0..8), process) {
        (0 | 1, _) => processes.push(start_migration(testbed, volume.max(TARGET), random)),
        (2 | 3, _) => processes.push(testbed.start_signer(volume, spend_all).0),
        (4, Some(process)) => testbed.kill(process),
        (5, Some(process)) => {
            testbed.pause_during(process, |testbed| {
                let target = random.random_range(TARGET..=OTHER_TARGET);
                processes.push(start_migration(testbed, target, random));
                run_random_steps(testbed, random);
            });
        }
        // The host hides one array from the newest process, for good.
        (6, _) => {
            let (simulation, process) = (&mut *testbed.simulation.borrow_mut(), processes.last().copied());
            let (members, writers) =
                (simulation.cluster.get_members(array), simulation.writer_processes.clone());
            simulation.cluster.drop_messages(move |envelope| {
                members.contains(&envelope.to)
                    && process.is_some()
                    && writers.borrow().get(&envelope.from).copied() == process
            });
        }
        (7, _) if testbed.simulation.borrow().cluster.get_down_slots(array).is_empty() => {
            testbed.simulation.borrow_mut().cluster.restart_member(array, random.random_range(0..5));
        }
        _ => {}
    }
    run_random_steps(testbed, random);
}

/// Also sends some of the held messages, late.
fn run_random_steps(testbed: &mut Testbed, random: &mut ChaCha8Rng) {
    for index in 0..1 << random.random_range(4..14) {
        testbed.run_step();
        if index % 64 == 0 {
            let cluster = &mut testbed.simulation.borrow_mut().cluster;
            for envelope in cluster.take_held(|_| true) {
                cluster.send(envelope, Duration::from_micros(1 << random.random_range(6..23)));
            }
        }
    }
}
