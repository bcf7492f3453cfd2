//! Provisional writes whose signer was killed.

use std::thread;
use std::time::{Duration, Instant};

use ramvault_harness::chaos::{Recorder, SignerProcess};
use ramvault_harness::history::Operation;
use ramvault_harness::proxy::Parties;
use ramvault_protocol::MemberStatus;

use super::fixture::*;

const OPEN_WRITE_COUNT: u64 = 5000;
const SECTOR_COUNT: u64 = 5120;

/// A filled volume whose signers are processes, and whose history is checked.
struct Scenario {
    recorder: Recorder,
    fixture: Fixture,
    /// The array that takes the writes first.
    array: usize,
}

impl Scenario {
    fn start(array: usize) -> Self {
        let fixture = Fixture::start(&create_options(SECTOR_COUNT)).route_writes_to(array);
        let executable = crate::support::get_ramvault_path().as_ref();
        let recorder = Recorder::new(executable, fixture.cluster().directory().path(), SECTOR_COUNT, None)
            .with_write_routing(fixture.write_routing);
        let scenario = Self { recorder, fixture, array };
        scenario.run_sweep(scenario.recorder.list_fill_operations());
        scenario
    }

    fn attach_signer(&self) -> SignerProcess {
        let signer = self.recorder.start_signer().unwrap();
        signer.wait_until_attached().unwrap();
        // The home attaches after the cache array, and this write waits for it.
        self.recorder
            .run_sweep(&signer, [Operation::Write { sector: SECTOR_COUNT - 1 }].into_iter(), |_| true)
            .unwrap();
        signer
    }

    fn run_sweep(&self, operations: impl Iterator<Item = Operation>) {
        self.recorder.run_sweep(&self.attach_signer(), operations, |_| true).unwrap();
    }

    /// Kills a signer with `OPEN_WRITE_COUNT` writes open, which reach only the slots below `holder_count`.
    fn orphan_writes(&self, holder_count: u8) {
        let Self { recorder, fixture, array } = self;
        let (signer, holders) = (self.attach_signer(), Vec::from_iter(0..holder_count));
        let statuses = fixture.wait_for_members(*array, &holders, |member| member.provisional_count == 0);
        let count_resolved =
            |member: &MemberStatus| member.counters.rollbacks + member.counters.roll_forwards;
        let resolved_count = statuses.iter().map(|status| count_resolved(&status.member)).max().unwrap();
        let mut rules: Vec<_> = (0..=*array)
            .map(|array| fixture.drop_frames(array, Parties::MEMBERS, Parties::CLIENTS))
            .collect();
        rules.push(fixture.drop_frames(*array, Parties::CLIENTS, Parties::from_slots(holder_count..13)));
        let unknown_count = recorder.summarize_load().unknown_count;
        recorder.send_operations(&signer, (0..OPEN_WRITE_COUNT).map(|sector| Operation::Write { sector }));
        // A smaller count could be the release of an earlier write's line, which all members have.
        // The members resolve them after a second, which a starved test can miss.
        let has_orphans = |member: &MemberStatus| {
            member.provisional_count >= 64 || count_resolved(member) >= resolved_count + 64
        };
        fixture.wait_for_members(*array, &holders, has_orphans);
        drop(signer);
        fixture.proxy().disconnect(*array, Parties::CLIENTS);
        fixture.proxy().remove_rules(&rules);
        assert_eq!(recorder.summarize_load().unknown_count - unknown_count, OPEN_WRITE_COUNT);
    }

    fn verify_history(&self) {
        self.run_sweep(self.recorder.list_final_audits().into_iter());
        let violations = self.recorder.list_violations();
        assert!(violations.is_empty(), "{violations:#?}");
    }
}

fn check_resolution_without_successor(array: usize) {
    let scenario = Scenario::start(array);
    let fixture = &scenario.fixture;
    let mut max_duration = Duration::ZERO;
    // 4 holders cannot decode, so the seal rolls back. 13 holders make it roll forward.
    for holder_count in [4, 13] {
        let before = fixture.get_status(array, 0).unwrap().member.counters;
        scenario.orphan_writes(holder_count);
        let crash_time = Instant::now();
        for array in 0..=array {
            fixture
                .wait_for_members(array, &fixture.list_slots(array), |member| member.provisional_count == 0);
        }
        max_duration = max_duration.max(crash_time.elapsed());
        let after = fixture.wait_until_stable(array)[0].member.counters;
        match holder_count {
            4 => assert!(after.rollbacks > before.rollbacks, "array {array}: {after:?}"),
            _ => assert!(after.roll_forwards > before.roll_forwards, "array {array}: {after:?}"),
        }
        scenario.verify_history();
    }
    println!("array {array}: orphans were resolved within {max_duration:?}");
}

/// A member's peak depends on how much of the window arrived before the kill, so growth is measured
/// at rest, after the members have trimmed their heaps. It counts from the end of the warm-up.
fn check_memory_over_crashes(warmup_crash_count: usize, crash_count: usize) {
    const TRIM_TIME: Duration = Duration::from_secs(6);
    const MAX_GROWTH_BYTES: u64 = 1 << 20;
    const MAX_WARMUP_BYTES: u64 = 2 << 20;
    const MAX_BURST_BYTES: u64 = 16 << 20;
    let scenario = Scenario::start(HOME);
    let measure_after_crash = |crash_index: usize| {
        scenario.orphan_writes([4, 7, 13][crash_index % 3]);
        scenario.fixture.measure_resident_bytes(HOME)
    };
    // Slots 0 to 3 get the same writes, so a leak shows in all four, and heap fragmentation in few.
    let measure_at_rest = || {
        thread::sleep(TRIM_TIME);
        let status = scenario.fixture.cluster().get_status();
        status.arrays[HOME].members[..4].iter().map(|member| member.resident_bytes).min().unwrap()
    };
    // The first crashes map the code of each kind of seal.
    let first_peak_bytes = (0..6).map(measure_after_crash).max().unwrap();
    let mut initial_bytes = measure_at_rest();
    let warmup_peak_bytes = (0..warmup_crash_count).map(measure_after_crash).max();
    if warmup_crash_count > 0 {
        let cold_bytes = std::mem::replace(&mut initial_bytes, measure_at_rest());
        assert!(initial_bytes <= cold_bytes + MAX_WARMUP_BYTES, "{cold_bytes} bytes grew to {initial_bytes}");
    }
    let first_peak_bytes = warmup_peak_bytes.unwrap_or(0).max(first_peak_bytes);
    let peak_bytes = (0..crash_count).map(measure_after_crash).fold(first_peak_bytes, u64::max);
    let final_bytes = measure_at_rest();
    let sizes = format!("{initial_bytes} bytes at rest, {peak_bytes} at the peak, {final_bytes} at the end");
    println!("a member over {crash_count} crashes: {sizes}");
    assert!(peak_bytes <= initial_bytes + MAX_BURST_BYTES, "{sizes}");
    assert!(final_bytes <= initial_bytes + MAX_GROWTH_BYTES, "{sizes}");
    scenario.verify_history();
}

#[test]
fn members_resolve_orphans_without_a_successor() {
    check_resolution_without_successor(HOME);
    check_resolution_without_successor(CACHE);
}

#[test]
fn signer_crashes_leave_memory_flat() {
    check_memory_over_crashes(0, 18);
}

#[test]
#[ignore = "full size"]
fn memory_stays_flat_over_1000_signer_crashes() {
    // Heap fragmentation adds about 1 MB in the first 200 crashes (journal/bugs/orphan-test-measured-fragmentation.md).
    check_memory_over_crashes(240, 1000);
}
