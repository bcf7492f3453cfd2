//! Retries must not multiply while answers still arrive, or a slow link never drains.

use std::collections::VecDeque;
use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::{ArrayCommand, SectorIndex};
use ramvault_simulator::ReadValue::Written;
use ramvault_simulator::{Cluster, MessageKind, NodeId};

use crate::script::*;

/// Gives `receiver` its messages in order, and one of `kind` per `interval`, until `is_done`. Returns how many of
/// `kind` were sent.
#[track_caller]
fn run_behind_slow_link(
    script: &mut Script,
    receiver: NodeId,
    (kind, interval): (MessageKind, Duration),
    is_done: impl Fn(&Cluster) -> bool,
) -> usize {
    let rule = script.hold_messages(move |envelope| envelope.to == receiver);
    let (mut queue, mut sent_count) = (VecDeque::new(), 0);
    for _ in 0..2000 {
        if is_done(script) {
            script.release(rule);
            return sent_count;
        }
        script.run_for(interval);
        let envelopes = script.take_held(|_| true);
        sent_count += envelopes.iter().filter(|envelope| envelope.get_kind() == kind).count();
        queue.extend(envelopes);
        while let Some(envelope) = queue.pop_front() {
            let is_slow = envelope.get_kind() == kind;
            script.deliver(envelope);
            if is_slow {
                break;
            }
        }
    }
    panic!("progress: {} messages still wait for the link", queue.len());
}

/// Reads `batch_count` full batches at once, over a link that delivers one reply per `interval`.
fn assert_reads_succeed(batch_count: usize, interval: Duration) {
    let sector_count = 128 * batch_count as u32;
    let mut script = Script::start_with(|config| config.sector_counts = vec![128]);
    let writer = script.writer;
    let tokens = Vec::from_iter((0..sector_count).map(|index| script.begin_read(writer, index % 128)));
    let link = (MessageKind::FetchReply, interval);
    let reply_count = run_behind_slow_link(&mut script, writer, link, |cluster| {
        tokens.iter().rev().all(|&token| cluster.get_read_value(writer, token).is_some())
    });
    assert!(reply_count <= SLOT_COUNT * batch_count, "{reply_count} replies");
    assert!(
        tokens.iter().all(|&token| script.get_read_value(writer, token) == Some(Written(V1))),
        "a read timed out"
    );
    script.resume_service(Written(V1));
}

#[test]
fn reads_that_fit_their_timeout_on_a_slow_link_get_one_answer_per_member() {
    assert_reads_succeed(24, Duration::from_millis(15));
}

/// With 10 replies per batch, the last batch would leave the queue after 4.6 of its 5 s.
#[test]
fn reads_that_fit_their_timeout_only_without_hedging_succeed() {
    assert_reads_succeed(40, Duration::from_millis(19));
}

#[test]
fn a_member_behind_a_slow_link_catches_up() {
    let mut script = Script::start_with(|config| {
        config.geometry = Geometry::new(10, 3, 416).unwrap();
        config.sector_counts = vec![512];
        config.member.limits.message_bytes = 16 << 10;
    });
    let (writer, laggard) = (script.writer, script.initial_members[12]);
    let outage = script.drop_messages(move |envelope| envelope.to == laggard);
    let token = (0..512).map(|sector| script.begin_write(writer, sector, V2)).max().unwrap();
    script.wait_until("the writes commit", |cluster| cluster.is_committed(writer, token));
    script.kill(writer);
    script.run_for(Duration::from_millis(100));
    script.remove_rule(outage);

    let (commit, link) = (script.get_commit(0), (MessageKind::CatchUpReply, Duration::from_millis(150)));
    let reply_count = run_behind_slow_link(&mut script, laggard, link, |cluster| {
        cluster.get_status(laggard).last >= commit
    });
    assert!(reply_count > 0);
    script.resume_service_with(|_| Written(V2));
}

/// Runs 100 bulk reads, and returns how many asked `member`. Its answers arrive `delay` after the request.
fn count_bulk_requests(script: &mut Script, member: NodeId, delay: Duration) -> usize {
    let (writer, mut request_count) = (script.writer, 0);
    for token in 0..100 {
        let rule = script.hold_messages(move |envelope| {
            envelope.from == member && envelope.get_kind() == MessageKind::FetchReply
        });
        script.submit(writer, ArrayCommand::ReadBulk { token, sectors: vec![SectorIndex(SECTOR)] });
        script.run_for(delay);
        for envelope in script.take_held(|_| true) {
            request_count += 1;
            script.deliver(envelope);
        }
        script.release(rule);
        script.run_for(Duration::from_millis(10));
    }
    request_count
}

#[test]
fn bulk_reads_avoid_a_member_while_it_answers_late() {
    let mut script = Script::start();
    let member = script.initial_members[0];
    script.set_round_trip(Duration::from_millis(2));
    let slow_count = count_bulk_requests(&mut script, member, Duration::from_millis(15));
    let prompt_count = count_bulk_requests(&mut script, member, Duration::from_micros(2_100));
    assert!(slow_count <= 15 && prompt_count >= 80, "asked {slow_count} and {prompt_count} times");
}
