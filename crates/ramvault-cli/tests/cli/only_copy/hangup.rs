//! SIGHUP stops a signer as SIGTERM does, but never forces its exit.

use super::*;

const DEFAULT_HANGUP: &str = "--default-signal=HUP";
const IGNORED_HANGUP: &str = "--ignore-signal=HUP";
/// How long a process must outlive a signal that has no effect.
const SURVIVAL_TIME: Duration = Duration::from_secs(2);

/// The tests may run under `nohup`, so `env_option` sets the disposition.
fn wrap_in_env(env_option: &str, command: &Command) -> Command {
    let mut wrapper = Command::new("env");
    wrapper.arg(env_option).arg(command.get_program()).args(command.get_args());
    wrapper.stdin(Stdio::piped()).stdout(Stdio::piped());
    wrapper
}

fn start_server(cluster: &TestCluster, subcommand: &str, env_option: &str) -> Server {
    let mut command = cluster.command(subcommand);
    command.arg("--socket").arg(get_socket_path(cluster));
    let server = Server::spawn(&mut wrap_in_env(env_option, &command));
    server.wait_for_line("Serving");
    server
}

fn start_example_signer(cluster: &TestCluster, env_option: &str) -> Server {
    let signer = Server::spawn(&mut wrap_in_env(env_option, &create_signer_command(cluster)));
    create_wallet(&signer);
    signer
}

fn create_wallet(signer: &Server) {
    let answer = signer.send_request(&json!({ "create": { "wallet": 1, "balance": 100 } }));
    assert!(answer.contains("ok"), "{answer}");
}

#[track_caller]
fn assert_survives_hangup(server: &mut Server) {
    send_signal(server.child.id(), Signal::HUP);
    std::thread::sleep(SURVIVAL_TIME);
    assert_eq!(server.child.try_wait().unwrap(), None, "SIGHUP ended the process");
}

#[test]
fn repeated_hangups_end_nbd_only_after_the_recovery() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    block_on(fill_home(&cluster).close()).unwrap();
    let mut server = start_server(&cluster, "nbd", DEFAULT_HANGUP);
    load_nbd_server(&cluster);
    crash_home(&cluster);
    send_signal(server.child.id(), Signal::HUP);
    server.wait_for_line(WARNING);
    assert_survives_hangup(&mut server);
    recover_home(&cluster);
    assert_eq!(server.wait_for_exit(), Some(0));
    assert_no_sector_is_lost(&cluster.attach());
}

#[test]
fn repeated_hangups_end_the_example_signer_only_after_the_cache_array_has_answered() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let mut signer = start_example_signer(&cluster, DEFAULT_HANGUP);
    let pids = pause_cache_array(&cluster);
    send_signal(signer.child.id(), Signal::HUP);
    signer.wait_for_line(WARNING);
    assert_survives_hangup(&mut signer);
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert_eq!(signer.wait_for_exit(), Some(129));
}

#[test]
fn a_hangup_makes_serve_write_its_last_backup() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let (command, backups) = create_serve_command_with_backups(&cluster);
    let mut server = Server::spawn(&mut wrap_in_env(DEFAULT_HANGUP, &command));
    let first_backup = wait_for_first_backup(&backups);
    send_signal(server.child.id(), Signal::HUP);
    assert_eq!(server.wait_for_exit(), Some(0));
    assert!(first_backup.with_file_name("0000000002-incremental").exists());
}

#[test]
fn an_ignored_hangup_stays_ignored() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    for subcommand in ["serve", "nbd"] {
        let mut server = start_server(&cluster, subcommand, IGNORED_HANGUP);
        assert_survives_hangup(&mut server);
        assert!(get_socket_path(&cluster).exists());
        server.terminate();
        assert_eq!(server.wait_for_exit(), Some(0));
    }
    let mut signer = start_example_signer(&cluster, IGNORED_HANGUP);
    assert_survives_hangup(&mut signer);
    create_wallet(&signer);
}
