//! Rolling upgrades between different enclave binaries.

use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::support::updates::UpdateLoad;
use crate::support::{
    ENCLAVE, Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, send_signal, wait_until,
};
use ramvault::{Volume, block_on};
use ramvault_channel::VersionRange;
use ramvault_enclave::control::{MemberRequest, Request};
use ramvault_host::{ArrayState, Build, LocalCluster, MemberState, SlotId, UpgradeOptions, VolumeOptions};

/// Writes the enclave with `suffix` appended: it behaves the same, and has another measurement.
fn write_binary(directory: &Path, suffix: &str) -> PathBuf {
    let path = directory.join(suffix);
    std::fs::write(&path, [std::fs::read(ENCLAVE).unwrap(), suffix.into()].concat()).unwrap();
    path
}

fn sign_binary(cluster: &TestCluster, path: &Path, release: &str) -> String {
    let path = path.to_str().unwrap();
    assert_success(cluster.run(&["sign", path, "--release", release]));
    path.to_owned()
}

#[test]
fn an_upgrade_under_load_replaces_one_slot_per_array_at_a_time() {
    let cluster = TestCluster::start(2, 1000);
    let load = UpdateLoad::start(cluster.attach());
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    // The signature file is all that an upgrade needs from the release key's holder.
    std::fs::remove_file(cluster.directory().join("keys/release.key")).unwrap();

    let mut process = cluster.command("upgrade").arg(&binary).spawn().unwrap();
    let mut saw_both_releases = false;
    while process.try_wait().unwrap().is_none() {
        for array in cluster.get_status().arrays {
            assert!(
                array.members.iter().filter(|member| member.report.state == MemberState::Refilling).count()
                    <= 1
            );
            saw_both_releases |=
                array.members.iter().any(|member| member.release != array.members[0].release);
        }
    }
    assert!(process.wait().unwrap().success() && saw_both_releases);
    let status = cluster.wait_until_healthy();
    status.arrays.iter().for_each(|array| crate::support::assert_separate_joins(array, 13));
    for member in status.iter_members() {
        assert_eq!((member.release, member.report.min_release, member.restart_count), (2, 2, 1));
    }
    load.verify_with(|| cluster.attach());
}

/// A migration, which saves the other homes' sectors, can require their upgrade.
#[test]
fn an_upgrade_replaces_the_members_of_the_arrays_beside_a_lost_home() {
    let cluster = TestCluster::start(1, 64);
    cluster.kill_members(&[0, 1, 2, 3, 4, 5, 6].map(|slot| (0, slot)));
    cluster.wait_for_status(|status| status.arrays[0].state == ArrayState::Lost);
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    let output = cluster.run(&["upgrade", &binary, "--keep-min-release"]);
    for member in cluster.get_status().iter_members() {
        assert_eq!(member.release, if member.array == 0 { 1 } else { 2 }, "{}: {output:?}", member.get_id());
        assert!(member.report.min_release <= 1);
    }
    assert_refusal(output, "arrays [0] are lost");
}

#[test]
fn an_upgrade_raises_min_release_only_in_the_arrays_beside_a_lost_home() {
    let cluster = TestCluster::start(1, 64);
    cluster.kill_members(&[0, 1, 2, 3, 4, 5, 6].map(|slot| (0, slot)));
    cluster.wait_for_status(|status| status.arrays[0].state == ArrayState::Lost);
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    for _ in 0..2 {
        assert_refusal(cluster.run(&["upgrade", &binary]), "arrays [0] are lost");
        for member in cluster.get_status().iter_members().filter(|member| member.has_answered()) {
            assert_eq!(member.report.min_release, [1, 2][member.array], "{}", member.get_id());
        }
        let layout = cluster.cluster().get_layout();
        let survivors = &layout.arrays[0].members[4..];
        assert!(
            survivors.iter().all(|member| member.certificate.release == 1),
            "the survivors got the build"
        );
    }
    cluster.kill_member(1, 0);
    cluster.wait_for_status(|status| status.arrays[1].state == ArrayState::Healthy);
}

#[test]
fn an_upgrade_waits_for_all_voters_and_refuses_a_wrong_build() {
    let cluster = TestCluster::start(1, 64);
    let path = write_binary(cluster.directory(), "second");
    assert_refusal(cluster.run(&["upgrade", path.to_str().unwrap()]), "is not signed");
    assert_refusal(
        cluster.run(&["upgrade", &sign_binary(&TestCluster::start(1, 64), &path, "2")]),
        "release key",
    );
    assert_refusal(cluster.run(&["upgrade", &sign_binary(&cluster, &path, "1")]), "higher number");

    let pids = [cluster.get_pid(0, 3), cluster.get_pid(0, 4)];
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let binary = sign_binary(&cluster, &path, "2");
    assert_refusal(cluster.run(&["upgrade", &binary, "--timeout-seconds", "1"]), "array 0 slot 3");
    assert!(cluster.get_status().arrays[0].members.iter().all(|member| member.release == 1));

    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_success(cluster.run(&["upgrade", &binary]));
    let old_binary = sign_binary(&cluster, &write_binary(cluster.directory(), "first"), "1");
    assert_refusal(cluster.run(&["upgrade", &old_binary]), "release 1 is retired");
}

#[test]
fn a_build_below_protocol_version_5_is_refused() {
    let cluster = TestCluster::start(1, 64);
    let path = cluster.directory().join("version-4");
    crate::support::compile_fake_enclave(&path, 1, 4);
    let output = cluster.run(&["upgrade", &sign_binary(&cluster, &path, "2")]);
    assert_refusal(output, "this command needs version 5 or later");
    assert!(cluster.get_status().iter_members().all(|member| member.restart_count == 0));
}

#[test]
fn a_build_that_does_not_start_costs_no_slot_and_is_reverted() {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(1, b"value"));
    let (broken_path, first_path) = (cluster.directory().join("broken"), cluster.directory().join("first"));
    std::fs::copy("/bin/false", &broken_path).unwrap();
    assert_refusal(
        cluster.run(&["upgrade", &sign_binary(&cluster, &broken_path, "2")]),
        "fails with --protocol-versions",
    );
    assert!(cluster.get_status().iter_members().all(|member| member.restart_count == 0));

    let VersionRange { min, max } = VersionRange::SUPPORTED;
    crate::support::compile_fake_enclave(&broken_path, min, max);
    assert_refusal(cluster.run(&["upgrade", &sign_binary(&cluster, &broken_path, "2")]), "does not start");
    assert!(cluster.get_status().arrays.iter().all(|array| array.loss_tolerance == 3));

    std::fs::copy(ENCLAVE, &first_path).unwrap();
    assert_success(cluster.run(&["upgrade", &sign_binary(&cluster, &first_path, "1")]));
    assert!(assert_success(cluster.read_sector(1)).starts_with(b"value"));
}

/// A command of an older release drops the layout's settings that it does not know.
#[test]
fn a_host_accepts_its_layout_with_other_settings_but_not_with_other_members() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64", "--scrub-seconds", "77"]);
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    let path = cluster.directory().join("layout.json");
    let mut layout: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    layout["arrays"][0]["member_config"].as_object_mut().unwrap().remove("scrub_period").unwrap();
    layout.as_object_mut().unwrap().remove("checksum");
    std::fs::write(&path, layout.to_string()).unwrap();
    assert_refusal(cluster.run(&["upgrade", &binary]), "differs from the value that was signed");
    let mut signature = layout.as_object_mut().unwrap().remove("signature").unwrap();

    let mut conflicting_layout = layout.clone();
    conflicting_layout["arrays"][0]["members"].as_array_mut().unwrap().swap(0, 1);
    std::fs::write(&path, conflicting_layout.to_string()).unwrap();
    assert_refusal(cluster.run(&["upgrade", &binary]), "another command changed it");
    // With a matching signed copy the command trusts its file, so only the host can refuse.
    signature["json"] = conflicting_layout.to_string().into();
    conflicting_layout["signature"] = signature;
    std::fs::write(&path, conflicting_layout.to_string()).unwrap();
    assert_refusal(cluster.run(&["upgrade", &binary]), "does not follow the host's generation");
    std::fs::write(&path, layout.to_string()).unwrap();
    assert_success(cluster.run(&["upgrade", &binary]));
}

/// The host offers the retired build for a dead slot, with the genesis that still admits it.
#[test]
fn a_retired_build_is_refused_and_receives_no_shard() {
    let directory = tempfile::tempdir().unwrap();
    let options = VolumeOptions { array_count: 1, sector_count: 500, ..VolumeOptions::default() };
    let local = LocalCluster::start(directory.path(), &options, Path::new(ENCLAVE), None).unwrap();
    let (cluster, supervisor) = (local.cluster(), local.supervisor());
    let attach_volume =
        || block_on(Volume::attach(&cluster.load_credential().unwrap(), &cluster.get_addresses())).unwrap();
    let load = UpdateLoad::start(attach_volume());
    let key = cluster.directory().load_release_key().unwrap();
    let old_build = Build::sign(Path::new(ENCLAVE), 1, &key).unwrap();
    let new_build = Build::sign(&write_binary(directory.path(), "second"), 2, &key).unwrap();
    cluster
        .upgrade(
            &new_build,
            &UpgradeOptions { keep_min_release: false, margin: None, timeout: TIMEOUT },
            &|_, _, _| (),
        )
        .unwrap();

    let id = SlotId { array: 0, slot: 6 };
    send_signal(supervisor.get_member(id).unwrap().pid(), Signal::STOP);
    let retired = supervisor.start_clone_with_build(id, &old_build).unwrap();
    let get_retired_status = || retired.get_status(Duration::from_secs(60)).unwrap();
    wait_until("every live member has refused it", || {
        let refusals = get_retired_status().transport.slots.into_iter().filter_map(|slot| slot.last_refusal);
        refusals
            .filter(|refusal| *refusal == ramvault::Refusal::RetiredRelease { release: 1, min_release: 2 })
            .count()
            == 12
    });
    load.wait_for_progress();
    let status = get_retired_status();
    assert_eq!(status.member.role, ramvault_protocol::Role::Blank);
    assert_eq!(
        (status.transport.counters.handshake_count, status.transport.counters.received_message_count),
        (0, 0)
    );

    // The same offer with the current build is admitted, so the release alone made the difference.
    let current = supervisor.start_clone_with_build(id, &new_build).unwrap();
    wait_until("the current build votes", || {
        current.get_status(TIMEOUT).unwrap().member.role == ramvault_protocol::Role::Voter
    });
    load.verify_with(attach_volume);
}

#[test]
fn a_revert_that_races_with_the_end_of_its_upgrade_leaves_no_retired_build_in_the_layout() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64"]);
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    assert_success(cluster.run(&["upgrade", &binary, "--keep-min-release"]));
    // This step follows the revert's check of `min_release`, and precedes its first generation.
    let once = std::sync::Once::new();
    let finish_upgrade = |step: &str, _, _| {
        if step == "replacing members" {
            once.call_once(|| {
                // Another operator's directory has a lock of its own.
                std::fs::remove_file(cluster.directory().join("lock")).unwrap();
                assert_success(cluster.run(&["upgrade", &binary]));
            });
        }
    };
    let key = cluster.cluster().directory().load_release_key().unwrap();
    let options = UpgradeOptions { keep_min_release: false, margin: None, timeout: Duration::from_secs(10) };
    let result = cluster.cluster().upgrade(
        &Build::sign(ENCLAVE.as_ref(), 1, &key).unwrap(),
        &options,
        &finish_upgrade,
    );
    assert!(cluster.cluster().get_layout().iter_members().all(|(_, member)| member.certificate.release == 2));
    assert!(result.unwrap_err().to_string().starts_with("another command changed the layout"));
    cluster.kill_member(0, 0);
    cluster.wait_until_healthy();
}

#[test]
fn a_revert_is_refused_before_the_arrays_get_the_order_that_retires_its_build() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64"]);
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    let key = cluster.cluster().directory().load_release_key().unwrap();
    let first_build = Build::sign(ENCLAVE.as_ref(), 1, &key).unwrap();
    let options = UpgradeOptions { keep_min_release: false, margin: None, timeout: TIMEOUT };
    let once = std::sync::Once::new();
    let revert_upgrade = |step: &str, _, _| {
        if step == "raising min_release" {
            once.call_once(|| {
                // Another operator's directory has a lock of its own.
                std::fs::remove_file(cluster.directory().join("lock")).unwrap();
                let result = cluster.cluster().upgrade(&first_build, &options, &|step, _, _| {
                    assert_ne!(step, "replacing members", "the revert assigns a build that is being retired")
                });
                assert_eq!(result.unwrap_err().to_string(), "release 1 is retired: min_release is 2");
            });
        }
    };
    cluster.cluster().upgrade(&Build::load(binary.as_ref()).unwrap(), &options, &revert_upgrade).unwrap();
    assert!(once.is_completed());
}

/// Open: a command of release 0.4.0 checks the layout, and then sends its order without a generation
/// (`journal/bugs/revert-raced-with-min-release.md`). The test sends that order, after a revert that was killed.
#[test]
#[should_panic(expected = "a slot keeps a retired build")]
fn a_killed_revert_beside_an_upgrade_of_release_4_leaves_no_retired_build_in_the_layout() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64"]);
    assert_success(cluster.run(&["upgrade", &cluster.sign_second_release(), "--keep-min-release"]));
    // The order must precede the first swap, which a build that does not start ensures.
    let (first_path, VersionRange { min, max }) =
        (cluster.directory().join("first"), VersionRange::SUPPORTED);
    crate::support::compile_fake_enclave(&first_path, min, max);
    let first_binary = sign_binary(&cluster, &first_path, "1");
    crate::planned_work::begin_upgrade(&cluster, &first_binary, None, |_| ());
    let list_releases = || {
        let layout = cluster.cluster().get_layout();
        Vec::from_iter(layout.arrays[0].members.iter().map(|member| member.certificate.release))
    };
    let slot = list_releases().iter().position(|&release| release == 2).unwrap();
    let order = cluster.cluster().directory().load_release_key().unwrap().sign_min_release(2);
    let (mut client, key) = cluster.connect_member(0, slot);
    wait_until("the array has raised min_release", || {
        let request = MemberRequest::RaiseMinRelease(order.clone());
        client.call(&Request::ForMember { key, request }, TIMEOUT).unwrap();
        cluster.get_status().arrays[0].members[slot].report.min_release == 2
    });
    assert_eq!(list_releases(), [2; 13], "a slot keeps a retired build");
}

#[test]
fn down_needs_no_force_after_an_upgrade_of_a_closed_volume() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64"]);
    assert_success(cluster.write_sector(1, b"wallet"));
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    assert_success(cluster.run(&["upgrade", &binary]));
    assert_success(cluster.run(&["down", "--yes"]));
}

#[test]
fn members_that_rejoin_between_the_status_and_the_layout_are_still_upgraded() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64"]);
    let binary = sign_binary(&cluster, &write_binary(cluster.directory(), "second"), "2");
    let build = Build::load(binary.as_ref()).unwrap();
    let options = UpgradeOptions { keep_min_release: true, margin: None, timeout: TIMEOUT };
    // Once a voter runs the release, one generation takes all members that are down.
    crate::planned_work::begin_upgrade(&cluster, &binary, None, |_| ());
    wait_until("a voter runs release 2", || {
        cluster.get_status().iter_members().any(|member| member.release == 2 && member.is_voter())
    });
    [11, 12].map(|slot| cluster.get_pid(0, slot)).into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    let once = std::sync::Once::new();
    let restart_members = |step: &str, _, _| {
        if step == "replacing members" {
            once.call_once(|| {
                cluster.kill_slots(&[11, 12]);
                cluster.wait_until_healthy();
            });
        }
    };
    cluster.cluster().upgrade(&build, &options, &restart_members).unwrap();
    assert!(cluster.get_status().iter_members().all(|member| member.release == 2));
}
