//! A joiner with a large window requests several ranges from one decoder, so that their messages share packets.

use std::collections::BTreeSet;
use std::time::Duration;

use ramvault_protocol::message::Body;
use ramvault_protocol::{Peer, Role, Transmit};
use ramvault_simulator::{MessageKind, ReadValue, RuleId};

use crate::script::{Script, V2, match_kind};

/// Starts a joiner in an array of 128 written ranges, and returns the rule that holds the requests of its first window.
fn open_window(range_count: u32) -> (Script, RuleId) {
    let mut script = Script::start_with(|config| {
        (config.sector_counts, config.member.limits.fetch_sectors) = (vec![128], 1);
    });
    let writer = script.writer;
    (0..128).for_each(|sector| script.write(writer, sector, V2));
    let requests = script.hold_messages(match_kind(MessageKind::Refill));
    let joiner = script.restart_member(0, 0);
    script.limit_refill(joiner, 0);
    script.wait_until_role(joiner, Role::Refilling);
    let now = script.get_time();
    script.get_member_memory(joiner).set_refill_window(now, range_count);
    // The cluster reads the joiner's new deadline at its next input.
    script.write(writer, 0, V2);
    script.run_for(Duration::from_millis(10));
    (script, requests)
}

#[test]
fn only_a_large_window_requests_several_ranges_from_one_decoder() {
    for (range_count, decoder_count) in [(2, 2), (11, 11), (12, 6), (24, 6), (48, 12)] {
        let (script, _) = open_window(range_count);
        let decoders = BTreeSet::from_iter(script.iter_held().map(|request| request.to));
        assert_eq!((script.iter_held().count(), decoders.len()), (range_count as usize, decoder_count));
    }
}

#[test]
fn a_decoder_starts_the_gathers_of_a_batch_in_one_step() {
    let (mut script, requests) = open_window(24);
    let decoder = script.iter_held().next().unwrap().to;
    let (batch, from) = (
        script.take_held(|request| request.to == decoder),
        Peer::Member(script.get_record(0).slots[0].member.unwrap()),
    );
    let (now, member) = (script.get_time(), script.get_member_memory(decoder));
    batch.into_iter().for_each(|request| member.handle_message(now, from, request.message));
    member.handle_timeout(now);
    let get_fetch_id = |transmit: Transmit| match transmit.message.body {
        Body::Fetch(fetch) => Some(fetch.request_id),
        _ => None,
    };
    let fetch_ids =
        BTreeSet::from_iter(std::iter::from_fn(|| member.poll_transmit()).filter_map(get_fetch_id));
    assert_eq!(fetch_ids.len(), 4);

    // The requests of all other batches are lost.
    script.remove_rule(requests);
    script.resume_service_with(|_| ReadValue::Written(V2));
}
