//! `ramvault nbd` on real clusters, with standard clients: fio, qemu-img, qemu-io, nbdcopy and nbdinfo.
//! On Debian, the packages are fio, qemu-utils and libnbd-bin.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::backup::{BackupStore, get_directory};
use crate::support::{Signal, TestCluster, assert_refusal, assert_success, run_with_input, send_signal};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// By default, a server that is idle during an outage closes before a slow client has connected.
const LONG_FENCE_TIMEOUT: &str = "--fence-seconds=600";
const HOME_COUNT: usize = 2;
const SECTOR_COUNT: u64 = 4096;
const SIZE: usize = SECTOR_COUNT as usize * ramvault::SECTOR_BYTES;

/// A running server and a directory for its socket and the clients' files.
struct Export {
    server: Child,
    directory: tempfile::TempDir,
    /// The server's first log line about holding a request.
    hold_line: Arc<OnceLock<String>>,
}

impl Export {
    fn start(cluster: &TestCluster) -> Self {
        Self::start_with(cluster, &[])
    }

    fn start_with(cluster: &TestCluster, arguments: &[&str]) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut command = cluster.command("nbd");
        command.args(arguments);
        command.arg("--force").arg("--socket").arg(directory.path().join("socket")).stderr(Stdio::piped());
        let mut server = command.spawn().unwrap();
        let log = BufReader::new(server.stderr.take().unwrap()).lines().map_while(Result::ok);
        let mut log = log.inspect(|line| eprintln!("nbd: {line}"));
        assert!(log.any(|line| line.starts_with("Serving")), "the server exited before it served");
        let hold_line = Arc::new(OnceLock::new());
        let first_line = hold_line.clone();
        let holds = log.filter(|line| line.contains("holding NBD requests"));
        std::thread::spawn(move || holds.for_each(|line| _ = first_line.set(line)));
        Self { server, directory, hold_line }
    }

    fn wait_for_failure(&mut self) {
        crate::support::wait_until("the server exits", || self.server.try_wait().unwrap().is_some());
        assert_eq!(self.server.wait().unwrap().code(), Some(1));
        assert!(!self.get_path("socket").exists());
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Runs a client in the directory. `URI` in `arguments` stands for the export.
    fn run_client(&self, program: &str, arguments: &[&str]) -> Output {
        let uri = format!("nbd+unix:///?socket={}", self.get_path("socket").display());
        let mut command = Command::new(program);
        command.args(arguments.iter().map(|argument| argument.replace("URI", &uri)));
        run_with_input(command.current_dir(&self.directory), b"")
    }

    /// Runs a command line that must succeed.
    fn check_client(&self, command_line: &str) {
        let words: Vec<_> = command_line.split_whitespace().collect();
        let output = self.run_client(words[0], &words[1..]);
        assert!(output.status.success(), "{command_line}: {output:?}");
    }

    /// Runs qemu-io commands, and returns whether all succeeded and what they printed.
    fn run_qemu_io(&self, commands: &[&str]) -> (bool, String) {
        let mut arguments = vec!["-f", "raw", "--discard=unmap", "URI"];
        arguments.extend(commands.iter().flat_map(|command| ["-c", command]));
        let output = self.run_client("qemu-io", &arguments);
        (output.status.success(), String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into())
    }

    /// Writes the file `image`: random bytes with a long, unaligned run of zeros.
    fn create_image(&self, seed: u64) -> Vec<u8> {
        let mut image = vec![0; SIZE];
        ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut image);
        image[(seed as usize % 8) * SIZE / 16 + 777..][..SIZE / 4].fill(0);
        fs::write(self.get_path("image"), &image).unwrap();
        image
    }

    /// Overwrites the whole export with each client in turn, and verifies it. Data differs by `seed`.
    fn verify_with_all_clients(&self, seed: u64) {
        // Four connections, each on its own quarter. Odd sizes make concurrent writes share sectors.
        for block_sizes in ["--bs=4k", "--bsrange=512-128k", "--bs=3001"] {
            self.check_client(&format!(
                "fio --name=verify --ioengine=nbd --uri=URI --rw=randwrite {block_sizes} --iodepth=32 --numjobs=4 \
                 --size=4m --offset_increment=4m --fsync=100 --randseed={seed} --verify=crc32c --verify_fatal=1"
            ));
        }
        self.create_image(2 * seed);
        self.check_client("qemu-img convert -n -W -f raw -O raw image URI");
        self.check_client("qemu-img compare -f raw -F raw image URI");

        let image = self.create_image(2 * seed + 1);
        self.check_client("nbdcopy --flush --connections=4 image URI");
        self.check_client("nbdcopy --connections=4 URI copy");
        assert!(fs::read(self.get_path("copy")).unwrap() == image, "nbdcopy read other bytes than it wrote");
    }
}

impl Drop for Export {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
    }
}

#[test]
fn the_server_writes_backups_and_refuses_to_end_them() {
    let (cluster, store) = (TestCluster::start(1, 100), BackupStore::create());
    let [recipient, directory, interval] = store.list_hourly_arguments();
    let mut export = Export::start_with(&cluster, &[LONG_FENCE_TIMEOUT, &recipient, &directory, &interval]);
    crate::support::wait_until("the first backup is published", || !store.list_backups().is_empty());
    assert!(export.run_qemu_io(&["write -P 7 0 12k"]).0);
    send_signal(export.server.id(), Signal::TERM);
    assert!(export.server.wait().unwrap().success());
    assert_eq!(store.restore(&["--dry-run", "--dir", get_directory(&cluster)])["written_count"], 3);

    assert_refusal(cluster.run(&["nbd", "--socket", &store.get_path("socket")]), "--no-backups");
    Export::start_with(&cluster, &["--no-backups"]);
}

#[test]
fn standard_clients_verify_their_data_and_it_outlives_the_server() {
    let cluster = TestCluster::start(HOME_COUNT, SECTOR_COUNT);
    let export = Export::start(&cluster);
    assert_eq!(fs::metadata(export.get_path("socket")).unwrap().permissions().mode() & 0o777, 0o600);
    for feature in ["flush", "fua", "trim", "zero", "multi-conn", "write"] {
        export.check_client(&format!("nbdinfo --can {feature} URI"));
    }
    export.check_client("nbdinfo --list URI");
    export.verify_with_all_clients(1);
    let commands = ["write -f -P 7 0 64k", "discard 4097 9000", "write -z 20000 1", "write -P 9 32767 2"];
    let (succeeded, output) = export.run_qemu_io(&commands);
    assert!(succeeded, "{output}");
    export.check_client("nbdcopy URI copy");
    let copy = fs::read(export.get_path("copy")).unwrap();
    let mut expected = vec![7; 64 << 10];
    expected[4097..][..9000].fill(0);
    expected[20000] = 0;
    expected[32767..][..2].fill(9);
    assert!(copy.starts_with(&expected));

    // This is a SIGKILL, so the next server can only have what the enclaves hold.
    drop(export);
    let mut export = Export::start(&cluster);
    fs::write(export.get_path("copy"), copy).unwrap();
    export.check_client("qemu-img compare -f raw -F raw copy URI");

    send_signal(export.server.id(), Signal::TERM);
    assert!(export.server.wait().unwrap().success());
    assert!(!export.get_path("socket").exists());
}

#[test]
fn standard_clients_verify_their_data_while_every_enclave_is_replaced() {
    let cluster = TestCluster::start(HOME_COUNT, SECTOR_COUNT);
    let export = Export::start(&cluster);
    std::thread::scope(|scope| {
        let killer = scope.spawn(|| {
            for slots in Vec::from_iter(0..13).chunks(3) {
                cluster.kill_slots(slots);
                cluster.wait_until_healthy();
            }
        });
        for seed in 1.. {
            export.verify_with_all_clients(seed);
            if killer.is_finished() {
                break;
            }
        }
    });
}

#[test]
fn an_unverified_sector_gives_io_errors_until_it_is_accepted() {
    let cluster = crate::unverified_sectors::start_restored_cluster();
    crate::support::assert_success(cluster.run(&["accept", "0"]));
    let export = Export::start(&cluster);
    for command in ["read 4k 4k", "write 4k 4k", "write 4097 1", "discard 4k 4k"] {
        let (succeeded, output) = export.run_qemu_io(&[command]);
        assert!(!succeeded && output.contains("failed: Input/output error"), "{command}: {output}");
    }
    assert!(export.run_qemu_io(&["write -P 7 0 4k", "read -P 7 0 4k"]).0);
}

#[test]
fn a_lost_array_gives_io_errors_and_no_data() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    Export::start(&cluster).check_client("fio --name=fill --ioengine=nbd --uri=URI --rw=write --bs=1m");
    // A new server has nothing in its read cache.
    let export = Export::start(&cluster);
    cluster.kill_members(&Vec::from_iter((0..7).map(|slot| (0, slot))));
    for command in ["read 0 4k", "write 0 4k", "write 1 1"] {
        let (succeeded, output) = export.run_qemu_io(&[command]);
        assert!(!succeeded && output.contains("failed: Input/output error"), "{command}: {output}");
    }
}

#[test]
fn nbd_short_outage() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    // Half of the outage, which also gives the clients time to connect.
    let export = Export::start_with(&cluster, &["--fence-seconds=6"]);
    assert!(export.run_qemu_io(&["write -P 1 0 8k"]).0);
    let pids: Vec<_> = (0..2).flat_map(|array| (0..6).map(move |slot| (array, slot))).collect();
    let pids: Vec<_> = pids.into_iter().map(|(array, slot)| cluster.get_pid(array, slot)).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    std::thread::scope(|scope| {
        let export = &export;
        let commands = ["write -P 2 0 4k", "write -P 3 4097 10", "read -P 0 1M 4k"];
        let clients = commands.map(|command| scope.spawn(move || export.run_qemu_io(&[command])));
        // Twice the library's `operation_timeout`, and more.
        std::thread::sleep(Duration::from_secs(12));
        pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
        for (succeeded, output) in clients.map(|client| client.join().unwrap()) {
            assert!(succeeded, "{output}");
        }
    });
    let (succeeded, output) =
        export.run_qemu_io(&["read -P 2 0 4k", "read -P 1 4096 1", "read -P 3 4097 10"]);
    assert!(succeeded, "{output}");
}

/// Pauses every member, and sends SIGTERM while the server holds `request`. Returns the paused processes.
fn stop_during_outage(cluster: &TestCluster, export: &Export, request: &str) -> Vec<u32> {
    let pids: Vec<_> = cluster.get_status().iter_members().filter_map(|member| member.pid).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let (succeeded, output) = std::thread::scope(|scope| {
        let client = scope.spawn(|| export.run_qemu_io(&[request]));
        crate::support::wait_until("the request is held", || export.hold_line.get().is_some());
        send_signal(export.server.id(), Signal::TERM);
        client.join().unwrap()
    });
    assert!(!succeeded && output.contains("after transport endpoint shutdown"), "{output}");
    pids
}

#[test]
fn a_server_without_a_sector_in_memory_exits_during_an_outage() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let mut export = Export::start_with(&cluster, &[LONG_FENCE_TIMEOUT]);
    let pids = stop_during_outage(&cluster, &export, "read 0 4k");
    crate::support::wait_until("the server exits", || export.server.try_wait().unwrap().is_some());
    assert!(export.server.wait().unwrap().success());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
}

#[test]
fn a_server_stops_during_an_outage() {
    // The outage can keep the server from sending the write, which then leaves nothing to wait for.
    let start_open_write = || {
        let cluster = TestCluster::start(1, SECTOR_COUNT);
        let export = Export::start_with(&cluster, &[LONG_FENCE_TIMEOUT]);
        let pids = stop_during_outage(&cluster, &export, "write 0 4k");
        if export.hold_line.get().unwrap().contains("the write was sent") {
            return Some((cluster, export, pids));
        }
        pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
        None
    };
    let (_cluster, mut export, pids) =
        std::iter::repeat_with(start_open_write).take(10).flatten().next().expect("no write was sent");
    // A majority seal could commit the open write without its body, which only the server has.
    // The sleep exceeds every bounded wait of the exit.
    std::thread::sleep(Duration::from_secs(4));
    assert!(!export.get_path("socket").exists() && export.server.try_wait().unwrap().is_none());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert!(export.server.wait().unwrap().success());
}

#[test]
fn an_idle_server_exits_once_it_is_fenced() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let mut fenced = Export::start(&cluster);
    assert!(fenced.run_qemu_io(&["write -P 1 0 4k"]).0);
    assert!(Export::start(&cluster).run_qemu_io(&["read -P 1 0 4k", "write -P 2 0 4k"]).0);
    fenced.wait_for_failure();
}

/// The server cannot tell paused members from a host that hides its successor.
#[test]
fn an_idle_server_exits_if_the_cache_array_does_not_confirm_it() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let mut export = Export::start(&cluster);
    let pids: Vec<_> = (0..6).map(|slot| cluster.get_pid(1, slot)).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    export.wait_for_failure();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
}

#[test]
fn a_server_that_is_stopped_during_its_attach_gives_it_up() {
    let cluster = TestCluster::start(1, SECTOR_COUNT);
    let export = Export::start_with(&cluster, &[LONG_FENCE_TIMEOUT]);
    let pids: Vec<_> = cluster.get_status().iter_members().filter_map(|member| member.pid).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let socket_path = export.get_path("standby");
    let mut standby = cluster.command("nbd").args(["--force", "--socket"]).arg(&socket_path).spawn().unwrap();
    crate::support::wait_until("the standby has its socket", || socket_path.exists());
    send_signal(standby.id(), Signal::TERM);
    let exit_status = standby.wait().unwrap();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert!(exit_status.success(), "the standby continued its attach until the timeout");
    assert!(!socket_path.exists());
    assert!(export.run_qemu_io(&["write 0 4k"]).0);
}

/// Open: NBD cannot invalidate a client's cache (`journal/limits-of-batches-and-nbd.md`). The cache here is QEMU's
/// copy-on-read overlay.
#[test]
#[should_panic(expected = "the cache has returned the old data")]
fn a_cache_above_the_server_returns_no_old_data_after_a_takeover() {
    let cluster = TestCluster::start(1, 64);
    assert_success(cluster.write_sector(0, &[1; ramvault::SECTOR_BYTES]));
    let mut export = Export::start_with(&cluster, &[LONG_FENCE_TIMEOUT]);
    let uri = format!("nbd+unix:///?socket={}", export.get_path("socket").display());
    let mut command = Command::new("qemu-io");
    command.args(["-f", "raw", "--snapshot", "--copy-on-read", &uri]);
    let mut client = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, output) = (client.stdin.take().unwrap(), BufReader::new(client.stdout.take().unwrap()));
    let mut results =
        output.lines().map(Result::unwrap).filter(|line| line.contains("read ") || line.contains("failed"));
    let mut has_old_data = || {
        writeln!(input, "read -P 1 0 4k").unwrap();
        results.next().unwrap().contains("read 4096/4096 bytes")
    };
    assert!(has_old_data());
    cluster.attach().write(0, &[2; ramvault::SECTOR_BYTES]).wait().unwrap();
    // Its next request to the members shows the server that it is fenced.
    export.run_qemu_io(&["read 0 4k"]);
    export.wait_for_failure();
    let is_stale = has_old_data();
    drop(input);
    client.wait().unwrap();
    assert!(!is_stale, "the cache has returned the old data");
}
