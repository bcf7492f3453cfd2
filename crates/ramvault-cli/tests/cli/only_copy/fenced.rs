//! A signer that was paused during a majority seal, and is fenced with the only copy of a home.

use ramvault_host::ClusterStatus;

use super::*;
use crate::backup::{BackupStore, get_directory};
use crate::support::deployment::TestDeployment;
use crate::support::{LITERAL, PROXIED};

/// A standby attaches within 30 ms of its owner's last session.
const TAKEOVER_TIME: Duration = Duration::from_secs(3);

fn start_two_homes() -> TestCluster {
    TestCluster::start_with(&["--arrays", "2", "--sectors", &SECTOR_COUNT.to_string(), LITERAL])
}

fn get_cache_epoch(status: &ClusterStatus) -> u32 {
    status.arrays.last().unwrap().members.iter().map(|member| member.report.epoch).max().unwrap()
}

/// Seals every home without its bodies while `server` is paused.
fn pause_and_recover_homes(cluster: &TestCluster, server: &Server) {
    send_signal(server.child.id(), Signal::STOP);
    let homes = 0..cluster.get_array_count() - 1;
    cluster
        .kill_members(&Vec::from_iter(homes.clone().flat_map(|home| (0..4).map(move |slot| (home, slot)))));
    cluster.wait_for_status(|status| {
        status.arrays[homes.clone()].iter().all(|array| array.state == ArrayState::Recoverable)
    });
    recover_home(cluster);
}

/// Returns the successor of `server`, which has attached every home and finds every sector lost.
fn fence_after_recovery(cluster: &TestCluster, server: &Server) -> Volume {
    pause_and_recover_homes(cluster, server);
    let successor = cluster.attach();
    for sector in 0..SECTOR_COUNT {
        let result = successor.read(sector).wait();
        assert!(matches!(result, Err(Error::Corrupt { .. })), "sector {sector}: {result:?}");
    }
    send_signal(server.child.id(), Signal::CONT);
    successor
}

/// Returns a `serve` that has the only copy of every sector, and its successor.
fn start_fenced_serve(cluster: &TestCluster) -> (Server, Volume) {
    block_on(fill_home(cluster).close()).unwrap();
    let (server, address) = start_loaded_serve(cluster);
    let successor = fence_after_recovery(cluster, &server);
    wait_for_metric(address, "ramvault_client_fenced 1");
    (server, successor)
}

#[test]
fn a_fenced_server_attaches_only_at_its_close() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (mut server, successor) = start_fenced_serve(&cluster);
    block_on(successor.close()).unwrap();
    std::thread::sleep(TAKEOVER_TIME);
    assert_eq!(get_cache_epoch(&cluster.get_status()), 3, "the fenced server has attached");
    server.terminate();
    assert_eq!(server.wait_for_exit(), Some(0));
    assert_no_sector_is_lost(&cluster.attach());
}

#[test]
fn a_lost_home_does_not_end_the_offer_to_another_home() {
    let cluster = start_two_homes();
    let (mut server, successor) = start_fenced_serve(&cluster);
    cluster.kill_members(&Vec::from_iter((0..7).map(|slot| (HOME, slot))));
    cluster.wait_for_status(|status| status.arrays[HOME].state == ArrayState::Lost);
    block_on(successor.close()).unwrap();
    server.terminate();
    server.wait_for_exit();
    let (volume, mut restored_count) = (cluster.attach(), 0);
    for sector in 0..SECTOR_COUNT {
        match volume.read(sector).wait() {
            Err(Error::Lost { .. }) => continue,
            result => assert_eq!(result.unwrap().data().unwrap()[0], sector as u8),
        }
        restored_count += 1;
    }
    assert_eq!(restored_count, SECTOR_COUNT / 2);
}

#[test]
fn the_offer_reaches_members_that_have_all_moved_since_the_attach() {
    let deployment = TestDeployment::start(&["a", "b", "c", "d", "e", "f", "g"].repeat(2), "");
    let (cluster, _hosts) =
        deployment.create_volume(&["--arrays", "1", "--sectors", &SECTOR_COUNT.to_string(), LITERAL]);
    let [old_hosts, new_hosts] =
        [0..7, 7..14].map(|indexes| Vec::from_iter(indexes.map(|index| format!("h{index}"))));
    let move_hosts = |sources: &[String], targets: &[String]| {
        for source in sources {
            assert_success(cluster.run(&[
                "move",
                "--margin=2",
                "--from",
                source,
                "--to",
                &targets.join(","),
            ]));
        }
        cluster.wait_until_healthy();
    };
    move_hosts(&new_hosts, &old_hosts);
    block_on(fill_home(&cluster).close()).unwrap();
    let (mut server, address) = start_loaded_serve(&cluster);
    move_hosts(&old_hosts, &new_hosts);
    cluster.wait_for_status(|status| status.iter_members().all(|member| member.report.is_signer_connected));
    cluster.wait_until_spares_are_freed();
    let successor = fence_after_recovery(&cluster, &server);
    wait_for_metric(address, "ramvault_client_fenced 1");
    block_on(successor.close()).unwrap();
    server.terminate();
    assert_eq!(server.wait_for_exit(), Some(0));
    assert_no_sector_is_lost(&cluster.attach());
}

#[test]
fn a_fenced_signers_sessions_with_a_home_do_not_refuse_an_unforced_attach() {
    let cluster =
        TestCluster::start_with(&["--arrays", "2", "--sectors", &SECTOR_COUNT.to_string(), LITERAL, PROXIED]);
    block_on(fill_home(&cluster).close()).unwrap();
    let (server, address) = start_loaded_serve(&cluster);
    crash_home(&cluster);
    send_signal(server.child.id(), Signal::STOP);
    cluster.wait_for_status(|status| !status.is_signer_connected());
    let successor = cluster.attach();
    send_signal(server.child.id(), Signal::CONT);
    wait_for_metric(address, "ramvault_client_fenced 1");
    block_on(successor.close()).unwrap();
    cluster.wait_for_status(|status| {
        status.arrays[HOME].members.iter().any(|member| member.report.is_signer_connected)
    });
    start_second_serve(&cluster);
    wait_for_metric(address, &format!("ramvault_client_only_copy_sectors {}", SECTOR_COUNT / 2));
}

/// Returns a fenced `serve` that still owns a crashed home and has its only copy, and the address of its metrics.
fn fence_server_beside_crashed_home(cluster: &TestCluster) -> (Server, SocketAddr) {
    block_on(fill_home(cluster).close()).unwrap();
    let (server, address) = start_loaded_serve(cluster);
    send_signal(server.child.id(), Signal::STOP);
    crash_home(cluster);
    let successor = cluster.attach();
    send_signal(server.child.id(), Signal::CONT);
    wait_for_metric(address, "ramvault_client_fenced 1");
    block_on(successor.close()).unwrap();
    // The server counts the crashed home's sectors until their restore has committed.
    wait_for_metric(address, &format!("ramvault_client_only_copy_sectors {}", SECTOR_COUNT / 2));
    (server, address)
}

#[test]
fn an_unforced_migration_spares_a_paused_fenced_server_with_the_only_copy() {
    let source = start_two_homes();
    let target = source.start_target(1, SECTOR_COUNT);
    let (server, _) = fence_server_beside_crashed_home(&source);
    source.wait_for_status(|status| {
        let members = status.arrays[HOME].members.iter();
        members.filter(|member| member.report.is_signer_connected).count() >= 9
    });
    send_signal(server.child.id(), Signal::STOP);
    recover_home(&source);
    crate::support::assert_refusal(source.run(&["migrate", "--to", get_directory(&target)]), "signer");
}

/// Open bug: the survey cannot tell this server from one that is paused before its restore.
#[test]
#[should_panic(expected = "the fenced server blocks the migration")]
fn a_fenced_server_that_has_restored_its_home_does_not_refuse_an_unforced_migration() {
    let source = start_two_homes();
    let target = source.start_target(1, SECTOR_COUNT);
    let (_server, address) = fence_server_beside_crashed_home(&source);
    recover_home(&source);
    wait_for_metric(address, "ramvault_client_only_copy_sectors 0");
    let output = source.run(&["migrate", "--to", get_directory(&target)]);
    let is_blocked = String::from_utf8_lossy(&output.stderr).contains("signer is connected");
    assert!(!is_blocked, "the fenced server blocks the migration");
    assert_success(output);
}

#[test]
fn a_fenced_example_signer_answers_while_its_close_waits() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let mut signer = Server::spawn(&mut create_signer_command(&cluster));
    // It reads the sector, although that is no wallet.
    let request = json!({ "show": { "wallet": 1 } });
    signer.send_request(&request);
    let successor = fence_after_recovery(&cluster, &signer);
    wait_until("the signer reports its successor", || signer.send_request(&request).contains("fenced"));
    let answer = signer.send_request(&request);
    assert!(answer.contains("retry"), "{answer}");
    block_on(successor.close()).unwrap();
    assert_eq!(signer.wait_for_exit(), Some(1));
    assert_eq!(cluster.attach().read(1).wait().unwrap().data().unwrap()[0], 1);
}

#[test]
fn a_server_reports_the_copies_that_a_lost_cache_array_refuses() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (mut server, successor) = start_fenced_serve(&cluster);
    block_on(successor.close()).unwrap();
    cluster.kill_members(&Vec::from_iter((0..7).map(|slot| (CACHE, slot))));
    cluster.wait_for_status(|status| status.arrays[CACHE].state == ArrayState::Lost);
    server.terminate();
    server.wait_for_line("dropped what may be the only copy of 64 sectors");
    assert_eq!(server.wait_for_exit(), Some(1));
}

#[test]
fn the_copies_of_a_fenced_server_reach_the_target_of_an_earlier_migration() {
    // The first server learns of its successor only after the retirement, and the second waits in its close meanwhile.
    for is_online in [false, true] {
        let (source, store) = (TestCluster::start(1, SECTOR_COUNT), BackupStore::create());
        let target = source.start_target(1, SECTOR_COUNT);
        let [source_path, target_path] = [&source, &target].map(get_directory);
        let mut server = if is_online {
            let (server, successor) = start_fenced_serve(&source);
            server.terminate();
            server.wait_for_line(WARNING);
            let (credential, addresses) =
                (target.cluster().load_credential().unwrap(), target.cluster().get_addresses());
            successor.migrate_to(&OnlineMigrationSpec::new(&credential, &addresses)).unwrap();
            block_on(successor.close()).unwrap();
            server
        } else {
            block_on(fill_home(&source).close()).unwrap();
            let (server, address) = start_loaded_serve(&source);
            pause_and_recover_homes(&source, &server);
            assert_success(source.run(&["migrate", "--force", "--to", target_path]));
            send_signal(server.child.id(), Signal::CONT);
            wait_for_metric(address, "ramvault_client_fenced 1");
            server.terminate();
            server
        };
        server.wait_for_line("run `ramvault export --retired`");
        assert_eq!(server.wait_for_exit(), Some(1));
        let [recipient, output] = ["identity.pub", "backups"].map(|name| store.get_path(name));
        assert_success(source.run(&["export", "--retired", "--recipient", &recipient, "--output", &output]));
        let report = store.restore(&["--dir", target_path, "--volume-key", source_path]);
        assert_eq!(report["restored_count"], SECTOR_COUNT);
        assert_no_sector_is_lost(&target.attach());
    }
}

#[test]
fn a_closing_server_offers_its_copies_once_a_command_has_followed_a_killed_successor() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (mut server, first_successor) = start_fenced_serve(&cluster);
    block_on(first_successor.close()).unwrap();
    drop(start_second_serve(&cluster));
    cluster.wait_for_status(|status| !status.is_signer_connected());
    server.terminate();
    server.wait_for_line("run `ramvault list-lost`");
    assert_success(cluster.run(&["list-lost"]));
    assert_eq!(server.wait_for_exit(), Some(0));
    assert_no_sector_is_lost(&cluster.attach());
}

fn start_second_serve(cluster: &TestCluster) -> Server {
    let socket_path = cluster.directory().join("second.sock");
    let server = Server::spawn(cluster.command("serve").arg("--socket").arg(socket_path));
    server.wait_for_line("Serving");
    server
}

#[test]
fn a_closing_server_spares_a_paused_successor_that_has_rewritten_every_sector() {
    let cluster = TestCluster::start_behind_proxies(1, SECTOR_COUNT);
    let (server, first_successor) = start_fenced_serve(&cluster);
    (0..SECTOR_COUNT).for_each(|sector| _ = first_successor.write(sector, b"new").wait().unwrap());
    block_on(first_successor.close()).unwrap();
    let successor = start_second_serve(&cluster);
    let epoch = get_cache_epoch(&cluster.get_status());
    server.terminate();
    send_signal(successor.child.id(), Signal::STOP);
    cluster.wait_for_status(|status| !status.is_signer_connected() || get_cache_epoch(status) > epoch);
    let start = Instant::now();
    while start.elapsed() < 10 * TAKEOVER_TIME {
        let current_epoch = get_cache_epoch(&cluster.get_status());
        assert!(current_epoch <= epoch, "the closing server has fenced its paused successor");
        std::thread::sleep(Duration::from_millis(100));
    }
}
