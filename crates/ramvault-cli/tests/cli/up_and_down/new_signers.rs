//! A signer that attaches while `down` runs.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

use ramvault::{Options, block_on};
use ramvault_enclave::control::Request;
use rustix::fs::{CWD, FileType, Mode, mknodat};

use super::{DOMAINS, SMALL_VOLUME, assert_marker, start_with_marker};
use crate::support::deployment::TestDeployment;
use crate::support::{TIMEOUT, wait_until};

#[test]
fn no_signer_attaches_while_the_hosts_erase_their_files() {
    let (cluster, hosts) = TestDeployment::start(&DOMAINS, "").create_volume(&SMALL_VOLUME);
    // A host that erases reads its state file, and a FIFO blocks that as a slow disk would.
    let paths = Vec::from_iter(
        hosts.iter().map(|host| host.directory().get_host_path(&host.name).join("state.json")),
    );
    for path in &paths {
        std::fs::remove_file(path).unwrap();
        mknodat(CWD, path, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0).unwrap();
    }
    let mut command = cluster.command("down").arg("--yes").spawn().unwrap();
    let mut writers = Vec::new();
    for path in &paths {
        let open_writer = || File::options().write(true).custom_flags(libc::O_NONBLOCK).open(path);
        wait_until("the host reads its state file", || open_writer().map(|file| writers.push(file)).is_ok());
    }
    let options = Options { attach_timeout: Duration::from_secs(3), ..Options::default() };
    assert!(cluster.attach_with_options(options).is_err(), "a signer attached after every host's check");
    drop(writers);
    assert!(command.wait().unwrap().success());
}

#[test]
fn a_member_ends_as_unused_only_without_a_new_signer() {
    let cluster = start_with_marker();
    let get_epoch = || cluster.wait_for_reports().arrays[1].members[0].report.epoch;
    let (mut client, key) = cluster.connect_member(1, 0);
    let mut is_ended_by = |max_epoch| {
        client.call(&Request::EndUnusedMember { key, max_epoch }, TIMEOUT).is_err()
            || client
                .call(
                    &Request::ForMember { key, request: ramvault_enclave::control::MemberRequest::GetStatus },
                    TIMEOUT,
                )
                .is_err()
    };
    let (old_epoch, volume) = (get_epoch(), cluster.attach());
    cluster.wait_for_status(|status| {
        let report = &status.arrays[1].members[0].report;
        report.is_signer_connected && report.epoch > old_epoch
    });
    assert!(!is_ended_by(get_epoch()), "a member ended under its signer");
    block_on(volume.close()).unwrap();
    cluster.wait_for_status(|status| !status.is_signer_connected());
    assert!(!is_ended_by(old_epoch), "a member ended although a signer has attached since the check");
    assert!(is_ended_by(get_epoch()));
    assert_marker(&cluster);
}
