//! `Volume::wait_fenced`.

use std::pin::{Pin, pin};
use std::task::{Context, Waker};
use std::time::Duration;

use ramvault::testing::TestVolume;
use ramvault::{Error, OnlineMigrationSpec, block_on};

const CAPACITY: u64 = 100;

fn assert_pending(future: Pin<&mut impl Future>) {
    assert!(future.poll(&mut Context::from_waker(Waker::noop())).is_pending());
}

#[test]
fn a_fence_waiter_follows_the_migration() {
    let source = TestVolume::start(CAPACITY);
    let target = source.start_migration_target(CAPACITY);
    let volume = source.attach();
    let mut fenced = pin!(volume.wait_fenced(Duration::MAX));
    assert_pending(fenced.as_mut());
    volume.migrate_to(&OnlineMigrationSpec::new(&target.credential, &target.addresses)).unwrap();
    assert_pending(fenced.as_mut());
    let successor = target.attach();
    assert_eq!(block_on(fenced), Error::Fenced { epoch: successor.epoch() });
}

#[test]
fn only_live_fence_waiters_count_toward_the_limit() {
    let cluster = TestVolume::start(CAPACITY);
    let volume = cluster.attach();
    let mut waiters = Vec::from_iter((0..64).map(|_| Box::pin(volume.wait_fenced(Duration::MAX))));
    waiters.iter_mut().for_each(|waiter| assert_pending(waiter.as_mut()));
    assert!(matches!(block_on(volume.wait_fenced(Duration::MAX)), Error::Overloaded { .. }));
    drop(waiters);
    let _successor = cluster.attach();
    assert!(block_on(volume.wait_fenced(Duration::MAX)).is_fenced());
}
