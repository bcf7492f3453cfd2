//! What a volume of real processes survives, and what it refuses.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;

use crate::support::enclave::read_process_number;
use crate::support::updates::UpdateLoad;
use crate::support::{
    ENCLAVE, Signal, TIMEOUT, TestCluster, assert_refusal, assert_success, send_signal, wait_until,
};
use ramvault::{Error, Options, Refusal, Volume, block_on};
use ramvault_channel::ReleaseKey;
use ramvault_host::{ArrayState, Build, LocalCluster, MemberState, SlotId, VolumeOptions};

fn start_with_value() -> TestCluster {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(3, b"value"));
    cluster
}

fn assert_value(cluster: &TestCluster) {
    assert!(assert_success(cluster.read_sector(3)).starts_with(b"value\0"));
}

#[test]
fn data_survives_the_replacement_of_all_enclaves_three_at_a_time_under_load() {
    let cluster = TestCluster::start(2, 2000);
    let before = cluster.wait_for_reports();
    let load = UpdateLoad::start(cluster.attach());
    for slots in Vec::from_iter(0..13).chunks(3) {
        cluster.kill_slots(slots);
        load.wait_for_progress();
        cluster.wait_until_healthy();
    }
    load.verify_with(|| cluster.attach());
    for (old, new) in before.iter_members().zip(cluster.wait_for_reports().iter_members()) {
        assert_ne!(old.pid, new.pid);
        assert_eq!((new.address, new.restart_count), (old.address, 1));
    }
}

#[test]
fn reads_refuse_with_the_cause_after_seven_simultaneous_losses() {
    let cluster = start_with_value();
    cluster.kill_slots(&[0, 2, 4, 6, 8, 10, 12]);
    assert_refusal(cluster.read_sector(3), "6 of");
    assert_refusal(cluster.write_sector(3, b"other"), "unavailable");
    let status = cluster.wait_for_reports();
    assert_eq!((status.get_state(), status.arrays[0].loss_tolerance), (ArrayState::Lost, -4));
}

#[test]
fn reads_refuse_with_the_cause_after_all_enclaves_restart_blank() {
    let cluster = start_with_value();
    let volume = cluster.attach_with_options(Options::default()).unwrap();
    assert!(volume.read(3).wait().unwrap().data().is_some());
    cluster.kill_slots(&Vec::from_iter(0..13));
    // The signer has this sector in its read cache, and cannot prove that it is still current.
    assert!(matches!(volume.read(3).wait(), Err(Error::Lost { .. })));
    // A drop would close it in the background, and the command could still find it connected.
    ramvault::block_on(volume.close()).ok();
    assert_refusal(cluster.read_sector(3), "blank");
    assert_refusal(cluster.read_sector(4), "blank");
}

#[test]
fn a_second_signer_fences_the_first() {
    let cluster = TestCluster::start(2, 64);
    let first = cluster.attach();
    first.write(1, b"first").wait().unwrap();
    let second = cluster.attach();
    for sector in 0..8 {
        second.write(sector, b"second").wait().unwrap();
    }
    assert!(first.read(1).wait().unwrap_err().is_fenced());
    for sector in 0..8 {
        assert!(first.write(sector, b"stale").wait().unwrap_err().is_fenced());
        assert!(second.read(sector).wait().unwrap().data().unwrap().starts_with(b"second"));
    }
}

#[test]
fn paused_enclaves_are_left_alone_and_status_still_answers() {
    let cluster = start_with_value();
    let pids: Vec<_> =
        cluster.wait_for_reports().arrays[0].members[..3].iter().map(|member| member.pid).collect();
    pids.iter().for_each(|pid| send_signal(pid.unwrap(), Signal::STOP));
    let mut json = serde_json::Value::Null;
    wait_until("the other members answer in time", || {
        let output = cluster.run(&["status", "--json"]);
        assert!(!output.status.success());
        json = serde_json::from_slice(&output.stdout).unwrap();
        (3..13).all(|slot| json["arrays"][0]["members"][slot]["state"] == "voter")
    });
    assert_eq!(json["arrays"][0]["state"], "degraded");
    assert_eq!(json["arrays"][0]["members"][2]["state"], "unreachable");
    assert_eq!(json["arrays"][0]["members"][2]["pid"], pids[2].unwrap());
    assert_value(&cluster);

    pids.iter().for_each(|pid| send_signal(pid.unwrap(), Signal::CONT));
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.restart_count == 0));

    let host_pid = cluster.wait_for_reports().hosts[0].pid.unwrap();
    send_signal(host_pid, Signal::STOP);
    let status = cluster.get_status();
    let outputs = [cluster.read_sector(3), cluster.run(&["read", "3", "--force"])];
    send_signal(host_pid, Signal::CONT);
    let [unforced, forced] = outputs;
    assert_refusal(unforced, "no host answers");
    assert!(assert_success(forced).starts_with(b"value"));
    assert!(status.hosts[0].error.as_ref().unwrap().contains("timeout"));
    assert!(status.iter_members().all(|member| member.report.state == MemberState::Unreachable));
}

#[test]
fn a_wrong_credential_is_refused_and_changes_nothing() {
    let (cluster, other) = (start_with_value(), TestCluster::start(1, 64));
    let epoch = cluster.wait_for_reports().arrays[0].members[0].report.epoch;
    let (credential, addresses) =
        (other.cluster().load_credential().unwrap(), cluster.cluster().get_addresses());
    let result =
        block_on(Volume::attach(&credential, &addresses)).and_then(|volume| volume.write(3, b"x").wait());
    let message = result.unwrap_err().to_string();
    assert!(message.contains("the credential is wrong"), "{message}");
    assert!(cluster.wait_for_reports().arrays[0].members.iter().all(|member| member.report.epoch <= epoch));
    assert_value(&cluster);
}

#[test]
fn a_malformed_frame_is_refused_and_changes_nothing() {
    let cluster = start_with_value();
    let garbage_frame = [&64u32.to_le_bytes()[..], &[0xA5; 64]].concat();
    let send_bytes = |address, bytes: &[u8]| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(bytes).unwrap();
        stream
    };
    for member in cluster.get_status().iter_members() {
        let (mut stream, mut length) = (send_bytes(member.address, &garbage_frame), [0; 4]);
        stream.read_exact(&mut length).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut body).unwrap();
        assert_eq!(ramvault_channel::decode_refusal(&body), Some(Refusal::MalformedFrame));
        // An oversized length loses the framing, so the member closes the connection.
        send_bytes(member.address, &u32::MAX.to_le_bytes()).read_to_end(&mut Vec::new()).unwrap();
    }
    assert!(cluster.wait_until_healthy().iter_members().all(|member| member.restart_count == 0));
    assert_value(&cluster);
}

#[test]
fn an_unsigned_enclave_binary_is_refused_and_changes_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let options = VolumeOptions { array_count: 1, sector_count: 64, ..VolumeOptions::default() };
    let local = LocalCluster::start(directory.path(), &options, Path::new(ENCLAVE), None).unwrap();
    let build = Build::sign(Path::new(ENCLAVE), 1, &ReleaseKey::generate()).unwrap();
    let clone = local.supervisor().start_clone_with_build(SlotId { array: 0, slot: 0 }, &build).unwrap();
    wait_until("the clone exits", || clone.has_exited());
    assert!(clone.get_refusal().unwrap().contains("unsigned enclave binary"));
    wait_until("every member votes", || {
        let status = local.cluster().get_status();
        assert!(status.iter_members().all(|member| member.report.segment == 0));
        status.is_healthy()
    });
}

/// A thread's own malloc arena reserves 64 MiB of the lock limit, and the heap trim does not reach it.
#[test]
fn the_threads_that_back_a_large_table_leave_no_arena() {
    // Each table has 259 MB, and only the joiner's is touched.
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "600000"]);
    cluster.attach_for_direct_writes().write(0, &[1; ramvault::SECTOR_BYTES]).wait().unwrap();
    cluster.kill_member(0, 0);
    cluster.wait_until_healthy();
    let read_status = |slot, field| read_process_number(cluster.get_pid(0, slot), "status", field).unwrap();
    wait_until("the joiner's table is backed", || read_status(0, "RssAnon:") > 250_000);
    wait_until("the joiner's threads have exited", || {
        read_status(0, "Threads:") == read_status(1, "Threads:")
    });
    let extra_kilobytes = read_status(0, "VmSize:").saturating_sub(read_status(1, "VmSize:"));
    assert!(extra_kilobytes < 48 << 10, "the joiner maps {extra_kilobytes} kB more than an initial member");
}
