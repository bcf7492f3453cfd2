//! Frame faults, hot stripes and restarts during a refill, all under load.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::thread;
use std::time::{Duration, Instant};

use ramvault::Volume;
use ramvault_harness::proxy::FaultRates;
use ramvault_protocol::{MAX_WINDOW, MemberConfig, Role};

use super::fixture::*;

/// Returns the number of failed updates.
fn check_frame_faults(rate: u64, duration: Duration) -> u64 {
    let fixture = Fixture::start(&create_options(2048));
    let report = fixture.run_under_load(rate, || {
        let before = fixture.proxy().get_counters();
        fixture.proxy().set_rates(FaultRates::HEAVY);
        thread::sleep(duration);
        let after = fixture.proxy().get_counters();
        let connection_count = after.connection_count - before.connection_count;
        println!("{connection_count} handshakes during {} frames", after.frame_count - before.frame_count);
        assert!(after.tampered_count > 0);
        // Repeated handshakes would renew each of the 182 sessions again and again.
        assert!(connection_count <= 18, "{connection_count} new connections");
    });
    assert!(report.load.succeeded_update_count >= 10 * duration.as_secs(), "the cluster does not serve");
    report.load.failed_update_count
}

#[test]
fn cluster_serves_under_frame_faults_without_handshake_storms() {
    assert_eq!(check_frame_faults(200, Duration::from_secs(4)), 0);
}

/// How many of them are refused depends on the machine's speed.
#[test]
#[ignore = "full size"]
fn every_answer_is_right_at_20000_updates_per_second_under_frame_faults() {
    check_frame_faults(20_000, Duration::from_secs(20));
}

/// Writes round robin, open loop. Returns the last generation and the longest time between two commits.
fn write_hot_sectors(volume: &Volume, sector_count: u64, rate: u64, duration: Duration) -> (u8, Duration) {
    let (start_time, mut open_writes) = (Instant::now(), VecDeque::new());
    let (mut commit_time, mut max_gap, mut generation) = (start_time, Duration::ZERO, 0);
    for write_index in 0..rate * duration.as_secs() {
        while start_time.elapsed().as_secs_f64() * (rate as f64) < write_index as f64 {
            let Some(write) = open_writes.pop_front() else {
                thread::sleep(Duration::from_micros(50));
                continue;
            };
            ramvault::Operation::wait(write).unwrap();
            max_gap = max_gap.max(std::mem::replace(&mut commit_time, Instant::now()).elapsed());
        }
        let sector = write_index % sector_count;
        generation = (write_index / sector_count) as u8;
        open_writes.push_back(volume.write(sector, &create_value(sector, generation)));
    }
    for write in open_writes {
        write.wait().unwrap();
    }
    (generation, max_gap)
}

fn check_hot_stripes(rate: u64, duration: Duration) {
    for (array, sector_count) in [(HOME, 1), (HOME, 8), (CACHE, 1), (CACHE, 8)] {
        let fixture = Fixture::start(&create_options(256)).route_writes_to(array);
        let volume = fixture.attach();
        // A silent member holds `stable` back, so only the replacement of spares can bound the log.
        let paused_processes = fixture.pause_members(array, &[12]).unwrap();
        let (mut max_spare_count, mut max_provisional_count) = (0, 0);
        let (generation, max_gap) = thread::scope(|scope| {
            let writer = scope.spawn(|| write_hot_sectors(&volume, sector_count, rate, duration));
            while !writer.is_finished() {
                let member = fixture.get_status(array, 0).unwrap().member;
                max_spare_count = max_spare_count.max(member.spare_count);
                max_provisional_count = max_provisional_count.max(member.provisional_count);
                thread::sleep(Duration::from_millis(10));
            }
            writer.join().unwrap()
        });
        println!(
            "array {array}, {sector_count} sectors, {rate} writes/s: longest gap between commits {max_gap:?}, \
             at most {max_spare_count} spares and {max_provisional_count} provisional writes"
        );
        assert!((1..=sector_count).contains(&max_spare_count));
        assert!(max_provisional_count <= MAX_WINDOW as u64);
        drop(paused_processes);
        fixture.wait_until_stable(array);
        assert_sectors(&fixture.attach(), 0..sector_count, generation);
    }
}

#[test]
fn hot_stripes_commit_without_growing_the_log() {
    check_hot_stripes(2000, Duration::from_secs(1));
}

#[test]
#[ignore = "full size"]
fn hot_stripes_take_10000_writes_per_second() {
    check_hot_stripes(10_000, Duration::from_secs(10));
}

fn check_restarts_during_refill(rate: u64, sector_count: u64, percentages: &[u32]) {
    let mut options = create_options(sector_count);
    options.member_config = MemberConfig {
        // A refill takes 0.8 s.
        max_refill_rate: NonZeroU32::new((sector_count * 5 / 4) as u32),
        ..MemberConfig::default()
    };
    let fixture = Fixture::start(&options);
    let mut slots = (0..13).cycle();
    let mut interrupted_count = 0;
    fixture.run_under_load(rate, || {
        for (array, &percentage) in
            percentages.iter().flat_map(|percentage| [(HOME, percentage), (CACHE, percentage)])
        {
            let [first, second, third] = [(); 3].map(|()| slots.next().unwrap());
            fixture.kill_members(array, &[first]).unwrap();
            let statuses = fixture.wait_for_members(array, &[first], |member| {
                member.role != Role::Blank
                    && member.refilled_range_count * 100 >= member.range_count * percentage
            });
            fixture.kill_members(array, &[second, third]).unwrap();
            interrupted_count += usize::from(statuses[0].member.role == Role::Refilling);
            fixture.wait_until_healthy(array).unwrap();
        }
    });
    println!("{interrupted_count} of {} refills were still running at the restarts", 2 * percentages.len());
    assert!(interrupted_count > 0);
}

#[test]
fn two_restarts_during_a_refill_lose_nothing() {
    check_restarts_during_refill(500, 4096, &[0, 50, 90]);
}

#[test]
#[ignore = "full size"]
fn two_restarts_at_any_point_of_a_refill_lose_nothing_at_full_load() {
    check_restarts_during_refill(20_000, 47_008, &[0, 5, 15, 25, 35, 45, 55, 65, 75, 85, 95, 99, 100]);
}
