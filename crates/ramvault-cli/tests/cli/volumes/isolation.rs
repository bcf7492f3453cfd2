//! One volume's overload or loss spares the others.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ramvault::{Error, Options, SECTOR_BYTES};
use ramvault_host::{ArrayState, LocalCluster, SlotId, VolumeOptions};

use super::{SIZE, add_volume, get_name, list_pids, run_for_text, wait_for_healthy_volume};
use crate::support::alerts::{is_alert_firing, scrape_address};
use crate::support::updates::UpdateLoad;
use crate::support::{
    ENCLAVE, Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, send_signal, wait_until,
};

#[test]
fn a_volume_serves_while_another_in_its_enclaves_refuses_an_overload() {
    let (first, _hosts) = super::start_deployment(&[]);
    let second = add_volume(&first, &["--arrays=2", "--sectors=20000"]);
    assert!(list_pids(&second).is_subset(&list_pids(&first)));
    let options = Options {
        max_open_operations: 16_384,
        attach_timeout: TIMEOUT,
        operation_timeout: TIMEOUT,
        ..Options::default()
    };
    let (load, flooded) = (UpdateLoad::start(first.attach()), second.attach_with_options(options).unwrap());
    let (is_overloaded, is_stopping) = (AtomicBool::new(false), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_stopping.load(Relaxed) {
                let writes = Vec::from_iter(
                    (0..60_000).map(|index| flooded.write(index % 20_000, &[7; SECTOR_BYTES])),
                );
                for result in writes.into_iter().map(|write| write.wait()) {
                    is_overloaded.fetch_or(matches!(result, Err(Error::Overloaded { .. })), Relaxed);
                }
            }
        });
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
            wait_until("the second volume refuses a write", || is_overloaded.load(Relaxed));
            (0..5).for_each(|_| load.wait_for_progress());
        }));
        is_stopping.store(true, Relaxed);
        result.unwrap();
    });
    assert!(wait_for_healthy_volume(&first).iter_members().all(|member| member.restart_count == 0));
    load.verify_with(|| first.attach());
}

#[test]
fn the_loss_and_recovery_of_a_volume_spare_the_others_in_its_enclaves() {
    let directory = tempfile::tempdir().unwrap();
    let options = VolumeOptions { sector_count: 400, ..VolumeOptions::default() };
    let local = LocalCluster::start(directory.path(), &options, ENCLAVE.as_ref(), None).unwrap();
    let first = TestCluster::adopt(directory);
    let (second, load) = (add_volume(&first, &SIZE), UpdateLoad::start(first.attach()));
    assert_success(second.write_sector(1, b"second"));
    let first_index = second.cluster().get_volume().unwrap().arrays.start;
    let wipe_members = |array: usize, count: u8, expected: ArrayState| {
        let get_member =
            |slot| local.supervisor().get_member(SlotId { array: first_index + array, slot }).unwrap();
        let members = Vec::from_iter((0..count).map(get_member));
        assert!(list_pids(&first).contains(&members[0].pid()));
        // Paused, so that none refills before the last is wiped.
        let pids = Vec::from_iter(members.iter().map(|member| member.pid()));
        pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
        members.iter().for_each(|member| member.wipe());
        pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
        wait_until("the array has too few voters", || {
            second.cluster().get_volume_status().unwrap().arrays[array].state == expected
        });
    };
    wipe_members(0, 5, ArrayState::Recoverable);
    assert!(run_for_text(&first, &["recover", "--all", "--yes"]).contains("nothing to recover"));
    assert_refusal(second.run(&["recover", "--array=3", "--yes"]), "the volume has no array 3");
    assert!(run_for_text(&second, &["recover", "--array=0", "--yes"]).contains("recovered 1 array"));
    wipe_members(1, 8, ArrayState::Lost);
    load.wait_for_progress();
    wait_until("`status` succeeds for the first volume", || first.run(&["status"]).status.success());
    assert!(!second.run(&["status"]).status.success());
    let third = add_volume(&second, &SIZE);
    assert!(!list_pids(&third).is_disjoint(&list_pids(&first)));
    assert_success(third.run(&["down"]));

    let scrape_metrics =
        || scrape_address(first.cluster().deployment().hosts[0].metrics_address.as_ref().unwrap());
    let name = get_name(&second);
    let mut before = String::new();
    wait_until("the metrics name the lost array", || {
        before = scrape_metrics();
        let mut lost =
            before.lines().filter(|line| line.starts_with("ramvault_array_lost{") && line.ends_with(" 1.0"));
        lost.next().is_some_and(|line| line.contains(&name[..8]) && line.contains("array=\"1\""))
            && lost.next().is_none()
    });
    assert_success(second.run(&["down", "--force"]));
    let after = scrape_metrics();
    assert!(!after.lines().any(|line| line.starts_with("ramvault_array_slots") && line.contains(&name[..8])));
    assert!(!is_alert_firing(&before, &after, "RamvaultVolumeMissing"));
    assert_eq!(first.get_status().volumes.len(), 1);
    load.verify_with(|| first.attach());
    // `down` would wait for this process to exit.
    drop(local);
}
