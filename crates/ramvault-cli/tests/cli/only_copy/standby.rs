//! `serve --standby` beside a signer that it must not fence, and beside a volume that is gone.

use super::*;

/// Returns it once it is ready, with the address of its metrics.
fn start_standby(cluster: &TestCluster) -> (Server, SocketAddr) {
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut command = cluster.command("serve");
    command.args(["--standby", &format!("--metrics-address={address}"), "--socket"]);
    let standby = Server::spawn(command.arg(cluster.directory().join("standby.sock")));
    standby.wait_for_line("the standby is ready");
    wait_for_metric(address, "ramvault_standby_ready 1");
    (standby, address)
}

/// Returns the paused signer and its standby, after twice the time in which unanswered probes end a session.
fn pause_beside_standby(cluster: &TestCluster) -> (Server, Server) {
    let server = Server::start(cluster, "serve");
    wait_until("every member has the signer's session", || {
        cluster.get_status().iter_members().all(|member| member.report.is_signer_connected)
    });
    let (standby, _) = start_standby(cluster);
    send_signal(server.child.id(), Signal::STOP);
    std::thread::sleep(Duration::from_secs(12));
    (server, standby)
}

fn assert_no_takeover(cluster: &TestCluster) {
    let epoch = cluster.get_status().iter_members().map(|member| member.report.epoch).max();
    assert_eq!(epoch, Some(1), "the standby has fenced the paused signer");
}

/// Open bug: a proxy acknowledges the members' probes also after the signer's machine has died.
#[test]
#[should_panic(expected = "the standby has fenced the paused signer")]
fn a_standby_waits_for_a_paused_signer_behind_a_proxy() {
    let cluster = TestCluster::start_behind_proxies(1, SECTOR_COUNT);
    let (_server, standby) = pause_beside_standby(&cluster);
    // A loaded machine may take longer than the pause.
    while standby.log.recv_timeout(TIMEOUT).is_ok_and(|line| !line.contains("Serving")) {}
    assert_no_takeover(&cluster);
}

#[test]
fn a_standby_waits_for_a_paused_signer_until_it_is_killed() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (server, standby) = pause_beside_standby(&cluster);
    assert_no_takeover(&cluster);
    send_signal(server.child.id(), Signal::KILL);
    standby.wait_for_line("Serving");
}

#[test]
fn the_standby_of_an_erased_volume_is_not_ready() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let _server = Server::start(&cluster, "serve");
    let (standby, address) = start_standby(&cluster);
    assert_success(cluster.run(&["down", "--yes", "--force"]));
    standby.wait_for_line("the standby is not ready");
    wait_for_metric(address, "ramvault_standby_ready 0");
}
