use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use ramvault_channel::BootKey;
use ramvault_channel::testing::{INITIAL_RELEASE, TestKeys};
use ramvault_codec::Geometry;
use ramvault_protocol::{Identity, JoinPolicy, Member, MemberConfig, MemberSetup, Service, Slot};
use ramvault_transport::MemberEndpoint;

use super::*;
use crate::control::join_gate::JoinGate;
use crate::notice::{NoticeReceiver, create_notice_channel};

/// Lets a test count the scrub's accesses to a table, and make them panic.
#[derive(Default)]
struct TableMonitor {
    access_count: AtomicU64,
    should_panic: AtomicBool,
}

struct MonitoredTable(Vec<u8>, Arc<TableMonitor>);

impl AsRef<[u8]> for MonitoredTable {
    fn as_ref(&self) -> &[u8] {
        assert!(!self.1.should_panic.load(Ordering::Relaxed), "the test's panic");
        self.1.access_count.fetch_add(1, Ordering::Relaxed);
        &self.0
    }
}

impl AsMut<[u8]> for MonitoredTable {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

fn start_lane(keys: &TestKeys) -> (LaneHandle, NoticeReceiver) {
    let (notices, receiver) = create_notice_channel().unwrap();
    let join_gate = JoinGate::new(Poll::new().unwrap().registry().try_clone().unwrap());
    let context = Arc::new(LaneContext { origin: Instant::now(), join_gate, notices });
    let lane = LaneHandle::start(context, |registry| {
        let key = BootKey::generate();
        let evidence = keys.create_evidence(key.get_public_key(), INITIAL_RELEASE);
        let mut transport = Transport::for_enclave(registry, Arc::new(key));
        transport.set_evidence(evidence);
        transport
    });
    (lane.unwrap(), receiver)
}

/// Adds an initial member that scrubs every millisecond, and whose peers run nowhere.
fn add_initial_member(lane: &LaneHandle, keys: &TestKeys) -> (NodeKey, Arc<TableMonitor>) {
    add_member(lane, keys, true)
}

/// The member is blank unless `is_initial_member`.
fn add_member(lane: &LaneHandle, keys: &TestKeys, is_initial_member: bool) -> (NodeKey, Arc<TableMonitor>) {
    let (secret_key, slot, monitor) = (BootKey::generate(), Slot(0), Arc::<TableMonitor>::default());
    let key = secret_key.get_public_key();
    let listed_key = if is_initial_member { key } else { NodeKey([5; 32]) };
    let initial_member_keys =
        Vec::from_iter([listed_key].into_iter().chain((1..5).map(|index| NodeKey([index; 32]))));
    let genesis = keys.create_genesis(Geometry::new(4, 1, 32).unwrap(), 64, &initial_member_keys);
    let (identity, array_id) = (Identity { key, ..genesis.founders[0] }, genesis.compute_id());
    let memory = Box::new(MonitoredTable(vec![0; Member::get_table_bytes(&genesis)], Arc::clone(&monitor)));
    let interval = Duration::from_millis(1);
    let config =
        MemberConfig { scrub_period: interval, min_scrub_interval: interval, ..MemberConfig::default() };
    let setup = MemberSetup { genesis: genesis.clone(), identity, slot, memory, seed: key.0, config };
    let profile = MemberProfile {
        identity,
        array_id,
        slot,
        release_key: genesis.release_key,
        table_bytes: 0,
        polling_time: Duration::ZERO,
        is_latency_critical: false,
    };
    let member =
        LaneMember::new(Service::new(setup, JoinPolicy::default(), Timestamp::ZERO).unwrap(), profile);
    let (advertised_address, evidence) =
        ("127.0.0.1:0".parse().unwrap(), Some(keys.create_evidence(key, INITIAL_RELEASE)));
    let endpoint = Some(MemberEndpoint { key: secret_key, slot, advertised_address, evidence });
    let result = lane.run_job(move |lane, now| {
        lane.add_member(
            now,
            member,
            EndpointSetup { genesis: &genesis, addresses: Vec::new(), member: endpoint },
        )
    });
    result.unwrap();
    (key, monitor)
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "timeout");
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[test]
fn a_panic_ends_only_its_member() {
    let keys = TestKeys::generate();
    let (lane, notices) = start_lane(&keys);
    let [(failing_key, failing_table), (other_key, other_table)] =
        [(); 2].map(|()| add_initial_member(&lane, &keys));
    failing_table.should_panic.store(true, Ordering::Relaxed);
    wait_until(|| {
        let is_panic = |notice| matches!(notice, Notice::Stopped(member, EndCause::Panicked) if member.get_key() == failing_key);
        notices.take_notices().into_iter().any(is_panic)
    });
    let get_status =
        |key| lane.run_job(move |lane, now| lane.handle_request(now, key, MemberRequest::GetStatus));
    assert_eq!(get_status(failing_key).unwrap_err(), RequestError::UnknownMember { key: failing_key });
    // The new member has the endpoint index of the failed one.
    for (key, table) in [(other_key, other_table), add_initial_member(&lane, &keys)] {
        let access_count = table.access_count.load(Ordering::Relaxed);
        wait_until(|| table.access_count.load(Ordering::Relaxed) > access_count + 10);
        assert!(get_status(key).is_ok());
    }
    let timer_count = lane.run_job(|lane, now| {
        // It sets the timers that have fired in this iteration.
        lane.flush_output(now);
        lane.timers.len()
    });
    assert_eq!(timer_count, 2);
}

#[test]
fn a_member_that_shares_its_lane_takes_a_limited_number_of_messages_per_iteration() {
    let keys = TestKeys::generate();
    let (lane, _notices) = start_lane(&keys);
    // Each job runs in its own iteration.
    let count_admitted = |member_keys: Vec<NodeKey>| {
        lane.run_job(move |lane, _| {
            let count_messages = |key| {
                let id = lane.find_member(key).unwrap();
                (0..1000).filter(|_| lane.admit_message(id)).count()
            };
            Vec::from_iter(member_keys.into_iter().map(count_messages))
        })
    };
    let (key, _) = add_initial_member(&lane, &keys);
    assert_eq!(count_admitted(vec![key]), [1000]);
    let (other_key, _) = add_initial_member(&lane, &keys);
    for _ in 0..2 {
        assert_eq!(count_admitted(vec![key, other_key, key]), [256, 256, 0]);
    }
}

#[test]
fn a_blank_member_sends_nothing_while_a_request_of_its_host_is_unanswered() {
    let keys = TestKeys::generate();
    let (lane, _notices) = start_lane(&keys);
    let (key, _) = add_member(&lane, &keys, false);
    let has_unsent_output = lane.run_job(move |lane, mut now| {
        let id = lane.find_member(key).unwrap();
        [true, false].map(|is_serving| {
            lane.context.join_gate.set_serving(is_serving);
            // The member's next `Join` is then due.
            now += Duration::from_secs(60);
            lane.call_member(now, id, |member, endpoint| member.handle_timeout(now, endpoint));
            lane.flush_output(now);
            lane.catch_panic(now, id, |member, _| member.service.poll_transmit().is_some())
        })
    });
    assert_eq!(has_unsent_output, [Some(true), Some(false)]);
}
