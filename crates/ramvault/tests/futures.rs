//! Cancellation, panics and closing, against members in this process. `ramvault-cli`'s `library`
//! test covers each call against real enclave processes.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use ramvault::testing::TestVolume;
use ramvault::{Error, InvalidArgument, Options, Sector, SectorState, Tuning, Volume, block_on};

fn increment_counter(sector: &Sector) -> Option<[u8; 1]> {
    Some([sector.data().map_or(0, |data| data[0]) + 1])
}

fn get_first_byte(volume: &Volume, sector: u64) -> Option<u8> {
    volume.read(sector).wait().unwrap().data().map(|data| data[0])
}

fn poll_once(future: Pin<&mut impl Future>) -> bool {
    future.poll(&mut Context::from_waker(Waker::noop())).is_ready()
}

#[test]
fn futures_are_send_and_static() {
    fn require_spawnable(_: impl Future + Send + 'static) {}
    let cluster = TestVolume::start(8);
    let volume = cluster.attach();
    let (credential, addresses) = (cluster.credential.clone(), cluster.addresses.clone());
    require_spawnable(async move { Volume::attach(&credential, &addresses).await?.close().await });
    require_spawnable(volume.update(0, increment_counter));
    require_spawnable(volume.write(1, &[5]));
    // The update was never polled, and the write was submitted by the call.
    assert_eq!(get_first_byte(&volume, 0), None);
    assert_eq!(volume.write(1, &[6]).wait().unwrap().counter, 2);
}

#[test]
fn update_dropped_before_its_function_runs_unlocks_the_sector() {
    let cluster = TestVolume::start(8);
    let volume = cluster.attach();
    // The sector is not in memory, so the first update waits for a read and the second for the lock.
    let mut updates = [3, 3].map(|sector| Box::pin(volume.update(sector, |_| None::<[u8; 1]>)));
    for update in &mut updates {
        poll_once(update.as_mut());
    }
    drop(updates);
    assert!(block_on(volume.update(3, increment_counter)).unwrap().is_some());
    assert_eq!(get_first_byte(&volume, 3), Some(1));
}

#[test]
fn failed_update_function_unlocks_the_sector() {
    let cluster = TestVolume::start(8);
    let volume = cluster.attach();
    let update = volume.update(3, |_| -> Option<[u8; 1]> { panic!("the caller's function fails") });
    assert!(catch_unwind(AssertUnwindSafe(|| block_on(update))).is_err());
    assert_eq!(
        block_on(volume.update(3, |_| Some([0; 4097]))),
        Err(InvalidArgument::BodyLength { expected: 4096, actual: 4097 }.into())
    );
    assert_eq!(volume.read(3).wait().unwrap().state(), SectorState::Unwritten);
    assert!(block_on(volume.update(3, increment_counter)).unwrap().is_some());
}

#[test]
fn close_finishes_open_operations_and_refuses_new_ones() {
    let cluster = TestVolume::start(200);
    let volume = cluster.attach();
    let writes: Vec<_> = (0..200).map(|sector| volume.write(sector, &[9])).collect();
    block_on(volume.close()).unwrap();
    assert!(writes.into_iter().all(|write| write.wait().is_ok()));
    assert_eq!(volume.read(0).wait(), Err(Error::Closed));
    assert_eq!(block_on(volume.update(0, increment_counter)), Err(Error::Closed));
    assert_eq!(block_on(volume.close()), Ok(()));
    assert_eq!(volume.get_metrics().connected_member_count, 0);
    assert_eq!(get_first_byte(&cluster.attach(), 199), Some(9));
}

#[test]
fn operation_outlives_the_last_handle() {
    let cluster = TestVolume::start(8);
    let write = cluster.attach().write(1, &[4]);
    write.wait().unwrap();
    assert_eq!(get_first_byte(&cluster.attach(), 1), Some(4));
}

#[test]
fn excess_operations_are_refused_as_overloaded_without_effect() {
    let cluster = TestVolume::start(2000);
    let options = Options { max_open_operations: 4, ..Options::default() };
    let volume =
        block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)).unwrap();
    let writes: Vec<_> = (0..2000).map(|sector| volume.write(sector, &[1])).collect();
    let results: Vec<_> = writes.into_iter().map(|write| write.wait()).collect();
    let refused_count =
        results.iter().filter(|result| matches!(result, Err(Error::Overloaded { .. }))).count();
    assert!(refused_count > 0);
    assert_eq!(volume.get_metrics().overloaded_count, refused_count as u64);
    for (sector, result) in (0..).zip(results) {
        assert_eq!(get_first_byte(&volume, sector), result.ok().map(|_| 1), "sector {sector}");
    }
}

#[test]
fn sender_threads_deliver_every_write() {
    let cluster = TestVolume::start(2000);
    let options = Options { sender_thread_count: 3, ..Options::default() };
    let volume =
        block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)).unwrap();
    let writes: Vec<_> = (0..2000).map(|sector| volume.write(sector, &[sector as u8])).collect();
    writes.into_iter().for_each(|write| _ = write.wait().unwrap());
    let successor = cluster.attach();
    let reads: Vec<_> = (0..2000).map(|sector| successor.read(sector)).collect();
    for (sector, read) in reads.into_iter().enumerate() {
        assert_eq!(read.wait().unwrap().data().unwrap()[0], sector as u8);
    }
}

#[test]
fn extreme_valid_options_stop_no_thread() {
    let cluster = TestVolume::start(8);
    let day = Duration::from_secs(24 * 60 * 60);
    for count in [0, usize::MAX] {
        let options = Options {
            attach_timeout: day,
            operation_timeout: day,
            max_open_operations: count.clamp(1, 1 << 20),
            read_cache_sectors: count,
            home_thread_count: Some(count.max(1)),
            sender_thread_count: count.min(64),
            tuning: Tuning {
                volume_thread_cpus: vec![usize::MAX],
                io_thread_cpus: vec![usize::MAX],
                late_member_margin: Some(count),
                home_spare_delay: Some(day),
            },
            ..Options::default()
        };
        let volume =
            block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)).unwrap();
        let volume = volume.with_deadline(Instant::now() + 365_000 * day);
        block_on(volume.update(0, increment_counter)).unwrap();
        volume.discard(1).wait().unwrap();
        block_on(volume.close()).unwrap();
    }
}

#[test]
fn a_panic_on_the_volume_thread_fails_later_calls() {
    struct PanickingWaker;
    impl Wake for PanickingWaker {
        fn wake(self: Arc<Self>) {
            panic!("the caller's waker fails");
        }
    }
    let cluster = TestVolume::start(8);
    let volume = cluster.attach();
    // The function holds the volume's thread until the waker is registered.
    let (sender, receiver) = mpsc::channel();
    let mut update = Box::pin(volume.update_many(&[0], move |_| receiver.recv()));
    let waker = Waker::from(Arc::new(PanickingWaker));
    assert!(update.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
    sender.send(()).unwrap();
    assert!(matches!(block_on(volume.close()), Err(Error::System(_))));
    assert!(matches!(volume.read(0).wait(), Err(Error::System(_))));
}

#[test]
fn metrics_count_each_result() {
    let cluster = TestVolume::start(8);
    let volume = cluster.attach();
    volume.write(0, &[1]).wait().unwrap();
    block_on(volume.update(0, increment_counter)).unwrap();
    volume.read(0).wait().unwrap();
    volume.read(8).wait().unwrap_err();
    let (mut registry, mut open_metrics_text) =
        (prometheus_client::registry::Registry::default(), String::new());
    volume.register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut open_metrics_text, &registry).unwrap();
    let text = volume.encode_metrics();
    assert!(open_metrics_text.contains("# TYPE ramvault_client_errors counter\n"));
    assert!(text.contains("# TYPE ramvault_client_errors_total counter\n"));
    for expected in [
        "ramvault_commit_latency_seconds_count 2\n",
        "ramvault_commit_latency_seconds_bucket{le=\"+Inf\"} 2\n",
        "ramvault_read_latency_seconds_count 1\n",
        "ramvault_client_errors_total{kind=\"invalid_argument\"} 1\n",
        "ramvault_client_fenced 0\n",
    ] {
        for text in [&text, &open_metrics_text] {
            assert!(text.contains(expected), "{expected:?} is not in {text}");
        }
    }
}

#[test]
fn calls_in_a_forked_child_fail_at_once() {
    let cluster = TestVolume::start(100);
    let volume = cluster.attach();
    // SAFETY: the child takes no lock but the allocator's, which glibc resets, and it never returns.
    unsafe {
        let pid = libc::fork();
        if pid == 0 {
            libc::alarm(30);
            let results = [volume.write(0, &[1]).wait().map(drop), block_on(volume.close())];
            libc::_exit(i32::from(!results.iter().all(|result| matches!(result, Err(Error::System(_))))));
        }
        let mut status = -1;
        assert_eq!(libc::waitpid(pid, &mut status, 0), pid);
        assert_eq!(status, 0);
    }
    assert_eq!(get_first_byte(&volume, 0), None);
}

#[test]
fn futures_from_before_a_fork_fail_in_the_child() {
    let cluster = TestVolume::start(100);
    let volume = cluster.attach();
    // This update's function never runs, so the lock of sector 0 keeps the later calls open.
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let mut holder = Box::pin(volume.update(0, |_| Some([1])));
    let mut update = Box::pin(volume.update(0, |_| Some([2])));
    let mut end = Box::pin(volume.wait_fenced(Duration::MAX));
    let _ = holder.as_mut().poll(&mut context);
    let _ = update.as_mut().poll(&mut context);
    assert!(end.as_mut().poll(&mut context).is_pending());
    let (write, batch) = (volume.write(0, &[3]), volume.update_many(&[0], |_| Ok::<_, ()>(())));
    // SAFETY: the child takes no lock but the allocator's, which glibc resets, and it never returns.
    unsafe {
        let pid = libc::fork();
        if pid == 0 {
            libc::alarm(30);
            let errors = [write.wait().err(), block_on(batch).err()];
            let is_correct = errors.iter().all(|error| matches!(error, Some(Error::OutcomeUnknown { .. })))
                && block_on(update).is_err()
                && matches!(block_on(end), Error::System(_));
            libc::_exit(i32::from(!is_correct));
        }
        let mut status = -1;
        assert_eq!(libc::waitpid(pid, &mut status, 0), pid);
        assert_eq!(status, 0, "a future of the parent did not fail in the child");
    }
}

#[test]
fn a_forked_child_keeps_no_session_of_its_parent() {
    let cluster = TestVolume::start(100);
    let volume = cluster.attach();
    // SAFETY: the child only sleeps, and never returns.
    let pid = unsafe {
        let pid = libc::fork();
        if pid == 0 {
            libc::sleep(120);
            libc::_exit(0);
        }
        pid
    };
    assert!(pid > 0);
    block_on(volume.close()).unwrap();
    let options = ramvault::Options { attach_timeout: Duration::from_secs(60), ..Default::default() };
    let result =
        block_on(ramvault::Volume::attach_if_unused(&cluster.credential, &cluster.addresses, options));
    // SAFETY: `pid` is this test's child, and has not been reaped.
    unsafe {
        libc::kill(pid, libc::SIGKILL);
        libc::waitpid(pid, &mut 0, 0);
    }
    result.expect("the child has kept the sessions");
}

#[test]
fn close_and_retire_take_effect_although_their_futures_are_dropped() {
    let cluster = TestVolume::start(100);
    let volume = cluster.attach();
    drop(volume.close());
    assert_eq!(volume.read(0).wait().err(), Some(Error::Closed));

    let volume = cluster.attach();
    drop(volume.retire());
    let deadline = Instant::now() + Duration::from_secs(30);
    while !matches!(
        volume.read(0).wait(),
        Err(Error::InvalidArgument(InvalidArgument::InactiveVolume { .. }))
    ) {
        assert!(Instant::now() < deadline, "the volume did not retire");
    }
}

#[test]
fn an_update_whose_function_ends_after_its_deadline_sends_nothing() {
    let cluster = TestVolume::start(100);
    let volume = cluster.attach();
    volume.write(0, &[1]).wait().unwrap();
    let deadline = Instant::now() + Duration::from_millis(200);
    let update = volume.with_deadline(deadline).update_many(&[0], move |sectors| {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        sectors[0].write(&[2]);
        Ok::<(), ()>(())
    });
    assert!(matches!(block_on(update), Err(Error::Unavailable { .. })));
    assert_eq!(get_first_byte(&volume, 0), Some(1));
}
