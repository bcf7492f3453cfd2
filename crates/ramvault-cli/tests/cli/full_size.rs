//! The main job's cluster. `scripts/test-full-size` runs it.

use std::time::{Duration, Instant};

use crate::support::{TestCluster, assert_success};

const SECTOR_COUNT: u64 = 3_000_000;
/// Of an enclave with 64 empty members.
const MAX_OVERHEAD_BYTES: u64 = 16_000_000;

#[test]
#[ignore = "full size"]
fn sixty_four_arrays_idle_cheaply_and_serve_the_main_job() {
    let start = Instant::now();
    let cluster = TestCluster::start(64, SECTOR_COUNT);
    println!("up: {:?}", start.elapsed());

    // The members are still connecting to each other when `up` returns.
    std::thread::sleep(Duration::from_secs(5));
    let (before, start) = (cluster.get_status(), Instant::now());
    std::thread::sleep(Duration::from_secs(10));
    let after = cluster.get_status();
    let idle_cores = (after.get_cpu_seconds() - before.get_cpu_seconds()) / start.elapsed().as_secs_f64();
    let resident_bytes = after.iter_members().map(|member| member.resident_bytes).max().unwrap();
    println!("idle: {idle_cores:.3} cores; largest empty enclave: {resident_bytes} bytes");
    assert!(resident_bytes < MAX_OVERHEAD_BYTES);

    let output = cluster.run(&["bench", "--op", "update", "--rate", "20000", "--seconds", "60", "--json"]);
    let report: serde_json::Value = serde_json::from_slice(&assert_success(output)).unwrap();
    println!("bench: {report}");
    assert!(report["error_count"] == 0 && report["mismatch_count"] == 0);
}
