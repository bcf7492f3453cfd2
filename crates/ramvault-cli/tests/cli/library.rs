//! Each call of the `ramvault` library, against real enclave processes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use crate::support::{Signal, TestCluster, assert_refusal, send_signal, wait_until};
use ramvault::{
    Addresses, BatchWrite, Error, InvalidArgument, Options, Refusal, SECTOR_BYTES, Sector, SectorState,
    UnavailableCause, UnknownCause, Version, Volume, block_on,
};

const CAPACITY: u64 = 500;

fn get_counter(sector: &Sector) -> u64 {
    sector.data().map_or(0, |data| u64::from_le_bytes(*data.first_chunk().unwrap()))
}

fn read_counter(volume: &Volume, sector: u64) -> u64 {
    get_counter(&volume.read(sector).wait().unwrap())
}

fn create_short_timeouts() -> Options {
    let timeout = Duration::from_secs(4);
    Options { attach_timeout: timeout, operation_timeout: timeout, ..Options::default() }
}

#[test]
fn single_sector_calls_persist_across_signers() {
    let cluster = TestCluster::start(2, CAPACITY);
    let volume = cluster.attach();
    assert_eq!((volume.capacity(), volume.epoch()), (CAPACITY, 1));
    let blank = volume.read(0).wait().unwrap();
    assert_eq!(
        (blank.version(), blank.state(), blank.data()),
        (Version::UNWRITTEN, SectorState::Unwritten, None)
    );

    let first = volume.write(0, &[0xff; SECTOR_BYTES]).wait().unwrap();
    let second = volume.write_if(0, first, b"short").wait().unwrap();
    assert!(first < second);
    let expected = Error::Conflict { sector: 0, expected: first, actual: second };
    assert_eq!(volume.write_if(0, first, b"stale").wait(), Err(expected));
    volume.write(CAPACITY - 1, b"private key").wait().unwrap();
    let tombstone = volume.discard(CAPACITY - 1).wait().unwrap();
    volume.wait_erased(CAPACITY - 1, tombstone).wait().unwrap();

    // The successor has nothing in memory, so its answers come from the enclaves.
    let successor = cluster.attach();
    let sector = successor.read(0).wait().unwrap();
    assert_eq!(sector.version(), second);
    assert_eq!(sector.data().unwrap(), [&b"short"[..], &[0; SECTOR_BYTES - 5]].concat());
    let discarded = successor.read(CAPACITY - 1).wait().unwrap();
    assert_eq!((discarded.version(), discarded.state()), (tombstone, SectorState::Discarded));
    assert!(successor.write_if(0, second, b"third").wait().unwrap() > second);
}

#[test]
fn invalid_arguments_are_refused_and_change_nothing() {
    let cluster = TestCluster::start(1, CAPACITY);
    let volume = cluster.attach();
    let create_write = |sector| BatchWrite { sector, expected: None, data: Some(&[1]) };
    let out_of_range = InvalidArgument::SectorOutOfRange { sector: CAPACITY, capacity: CAPACITY };
    let long_batch: Vec<_> = (0..65).map(create_write).collect();
    for (operation, expected) in [
        (volume.write(CAPACITY, &[1]), out_of_range.clone()),
        (volume.discard(CAPACITY), out_of_range.clone()),
        (volume.write_batch(&[0, CAPACITY].map(create_write)), out_of_range.clone()),
        (volume.write(0, &[1; 4097]), InvalidArgument::BodyLength { expected: 4096, actual: 4097 }),
        (volume.write_batch(&[]), InvalidArgument::BatchLength { actual: 0, limit: 64 }),
        (volume.write_batch(&long_batch), InvalidArgument::BatchLength { actual: 65, limit: 64 }),
        (volume.write_batch(&[0, 0].map(create_write)), InvalidArgument::DuplicateSector { sector: 0 }),
    ] {
        assert_eq!(operation.wait(), Err(expected.into()));
    }
    assert_eq!(volume.read(CAPACITY).wait(), Err(out_of_range.clone().into()));
    assert_eq!(block_on(volume.update(CAPACITY, |_| Some([1]))), Err(out_of_range.into()));
    let result = volume.wait_erased(0, Version { epoch: 1, counter: 9 }).wait();
    assert!(matches!(result, Err(Error::InvalidArgument(InvalidArgument::VersionNotWritten { .. }))));
    assert_eq!(volume.read(0).wait().unwrap().state(), SectorState::Unwritten);
}

#[test]
fn batch_commits_all_sectors_or_none() {
    let cluster = TestCluster::start(1, CAPACITY);
    let volume = cluster.attach();
    let create_batch = |data, expected| -> Vec<_> {
        (0..64).map(|sector| BatchWrite { sector, expected: Some(expected), data: Some(data) }).collect()
    };
    let version = volume.write_batch(&create_batch(&[1], Version::UNWRITTEN)).wait().unwrap();
    let actual = volume.write(63, &[2]).wait().unwrap();
    let result = volume.write_batch(&create_batch(&[3], version)).wait();
    assert_eq!(result, Err(Error::Conflict { sector: 63, expected: version, actual }));

    let successor = cluster.attach();
    let counters: Vec<_> = (0..64).map(|sector| read_counter(&successor, sector)).collect();
    assert_eq!(counters, [&[1; 63][..], &[2]].concat());
}

#[test]
fn concurrent_updates_lose_no_increment_while_members_restart() {
    let cluster = TestCluster::start(2, CAPACITY);
    let volume = cluster.attach();
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                for index in 0..400 {
                    let increment = |sector: &Sector| Some((get_counter(sector) + 1).to_le_bytes());
                    block_on(volume.update(index % 4, increment)).unwrap().unwrap();
                }
            });
        }
        cluster.kill_slots(&[0, 5, 12]);
    });
    assert_eq!(block_on(volume.update(0, |_| None::<[u8; 0]>)), Ok(None));
    let successor = cluster.attach();
    assert_eq!([0, 1, 2, 3].map(|sector| read_counter(&successor, sector)), [800; 4]);
}

#[test]
fn fenced_signer_gets_neither_a_commit_nor_a_read() {
    let cluster = TestCluster::start(2, CAPACITY);
    let first = cluster.attach();
    first.write(0, &[1]).wait().unwrap();
    let second = cluster.attach();
    // The first signer has sector 0 in memory, and must not answer from there.
    assert_eq!(first.read(0).wait(), Err(Error::Fenced { epoch: second.epoch() }));
    assert!(first.write(0, &[2]).wait().unwrap_err().is_fenced());
    assert!(first.get_metrics().is_fenced);
    assert_eq!(read_counter(&second, 0), 1);
    block_on(first.close()).unwrap();
}

#[test]
fn close_leaves_no_session_and_no_provisional_entry() {
    let cluster = TestCluster::start(2, CAPACITY);
    let volume = cluster.attach();
    volume.write(0, b"x").wait().unwrap();
    assert_refusal(cluster.read_sector(0), "--force");
    block_on(volume.close()).unwrap();
    wait_until("no member has a provisional entry", || {
        cluster.get_status().iter_members().all(|member| member.report.provisional_count == 0)
    });
    wait_until("a command attaches without --force", || cluster.read_sector(0).stdout.starts_with(b"x"));
}

#[test]
fn write_without_a_quorum_has_an_unknown_outcome() {
    let cluster = TestCluster::start(1, CAPACITY);
    let volume = cluster
        .attach_with_options(Options { attach_timeout: crate::support::TIMEOUT, ..create_short_timeouts() });
    let volume = volume.unwrap();
    wait_until("a write commits", || volume.write(0, &[1]).wait().is_ok());
    let last_array = cluster.get_array_count() - 1;
    let pids: Vec<_> = (0..7).map(|slot| cluster.get_pid(last_array, slot)).collect();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    wait_until("the members have stopped", || {
        pids.iter().all(|pid| std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") T "))
    });
    let write_result = volume.write(0, &[2]).wait();
    // The 6 running members still confirm the signer, so a read of sector 1 succeeds until the writer reports
    // the array unavailable. That takes two `unreachable_timeout`s, as long as the write's timeout.
    let report_deadline = Instant::now() + Duration::from_secs(1);
    while volume.read(1).wait().is_ok() && Instant::now() < report_deadline {}
    let reads = [0, 1].map(|sector| volume.read(sector));
    let read_results = reads.map(|read| read.wait());
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));

    assert!(
        matches!(write_result, Err(Error::OutcomeUnknown { cause: UnknownCause::Timeout(_) })),
        "{write_result:?}"
    );
    assert!(
        read_results.iter().all(|result| matches!(
            result,
            Err(Error::Unavailable { cause: UnavailableCause::Array { .. }, .. })
        )),
        "{read_results:?}"
    );
    wait_until("the write commits after all", || {
        volume.read(0).wait().is_ok_and(|sector| get_counter(&sector) == 2)
    });
}

#[test]
fn attach_names_another_volume_at_the_addresses() {
    let (own, other) = (TestCluster::start(1, CAPACITY), TestCluster::start(1, CAPACITY));
    let credential = own.cluster().load_credential().unwrap();
    let addresses = other.cluster().get_addresses();
    let error =
        block_on(Volume::attach_with_options(&credential, &addresses, create_short_timeouts())).unwrap_err();
    let Error::Unavailable { connection_failures, .. } = &error else { panic!("{error:?}") };
    let refusals =
        connection_failures.iter().filter(|(_, cause)| matches!(cause, Some(Refusal::WrongArray { .. })));
    assert_eq!(refusals.count(), 13, "{error}");
    assert!(error.to_string().contains("belongs to another array"), "{error}");
    assert_eq!(other.attach().epoch(), 1);
}

#[test]
fn attach_names_blank_members() {
    let cluster = TestCluster::start(1, CAPACITY);
    cluster.attach().write(0, &[1]).wait().unwrap();
    let last_array = cluster.get_array_count() - 1;
    cluster.kill_members(&(0..13).map(|slot| (last_array, slot)).collect::<Vec<_>>());
    wait_until("attach reports 13 blank members", || {
        let error = cluster.attach_with_options(create_short_timeouts()).unwrap_err();
        matches!(error, Error::Lost { cause: UnavailableCause::Array { cause, .. } } if cause.members.blank.len() == 13)
    });
}

#[test]
fn attach_finds_members_from_one_correct_address_per_array() {
    let cluster = TestCluster::start(1, CAPACITY);
    let Addresses { mut homes, mut cache } = cluster.cluster().get_addresses();
    let unused_address = ramvault::Address::Unix(cluster.directory().join("no-listener"));
    homes.iter_mut().chain([&mut cache]).for_each(|addresses| addresses[1..].fill(unused_address.clone()));
    let credential = cluster.cluster().load_credential().unwrap();
    let options = Options { attach_timeout: crate::support::TIMEOUT, ..Options::default() };
    let volume =
        block_on(Volume::attach_with_options(&credential, &Addresses { homes, cache }, options)).unwrap();
    assert_eq!(volume.read(0).wait().unwrap().state(), SectorState::Unwritten);
}

#[test]
fn attach_raises_the_soft_descriptor_limit_and_explains_the_hard_one() {
    let cluster = TestCluster::start(2, CAPACITY);
    let write_with_limit = |limit: &str| {
        let script = format!("ulimit {limit} && exec \"$0\" write --force --dir \"$1\" 0");
        let mut command = std::process::Command::new("sh");
        crate::support::run_with_input(
            command.args(["-c", &script, crate::support::get_ramvault_path()]).arg(cluster.directory()),
            b"x",
        )
    };
    crate::support::assert_success(write_with_limit("-S -n 24"));
    assert_refusal(write_with_limit("-n 24"), "the hard limit is 24");
}

/// Returns an address that leads to `target` at 20 KB/s. The threads end with the test process.
fn start_slow_link(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let forward_bytes = move |mut inbound: TcpStream| -> io::Result<()> {
        let mut outbound = TcpStream::connect(target)?;
        let (mut source, mut sink) = (outbound.try_clone()?, inbound.try_clone()?);
        std::thread::spawn(move || (io::copy(&mut source, &mut sink), sink.shutdown(Shutdown::Both)));
        let mut buffer = [0; 1000];
        while let length @ 1.. = inbound.read(&mut buffer)? {
            outbound.write_all(&buffer[..length])?;
            std::thread::sleep(Duration::from_micros(50 * length as u64));
        }
        outbound.shutdown(Shutdown::Both)
    };
    std::thread::spawn(move || {
        for inbound in listener.incoming().flatten() {
            std::thread::spawn(move || forward_bytes(inbound));
        }
    });
    address
}

#[test]
fn a_write_whose_message_outlasts_the_orphan_timeout_commits() {
    let cluster = TestCluster::start_with(&["--arrays", "1", "--sectors", "64"]);
    let mut addresses = cluster.cluster().get_addresses();
    // Slot 0 holds the write for over a second before any other.
    for address in &mut addresses.cache[1..] {
        *address = start_slow_link(address.as_tcp().unwrap()).into();
    }
    let timeout = crate::support::TIMEOUT;
    let options = Options { attach_timeout: timeout, operation_timeout: timeout, ..Options::default() };
    let credential = cluster.cluster().load_credential().unwrap();
    let volume = block_on(Volume::attach_with_options(&credential, &addresses, options)).unwrap();
    let writes =
        Vec::from_iter((0..64).map(|sector| BatchWrite { sector, expected: None, data: Some(&[1]) }));
    let version = volume.write_batch(&writes).wait().unwrap();
    assert_eq!(volume.read(63).wait().unwrap().version(), version);
}
