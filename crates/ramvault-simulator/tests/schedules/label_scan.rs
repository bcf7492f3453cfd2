//! The scan of the labels, which takes the headers from one member and only digests from the others.

use std::time::Duration;

use ramvault_codec::Geometry;
use ramvault_protocol::message::Body;
use ramvault_protocol::{ArrayCommand, ArrayEvent, Label};
use ramvault_simulator::{Envelope, NodeId};

use crate::script::*;

fn start_cache_array() -> Script {
    Script::start_with(|config| config.geometry = Geometry::CACHE)
}

/// Returns the scan's label of `SECTOR`, or `None` if the scan has given up on it. The oracle checks all others.
fn scan_sector(script: &mut Script, writer: NodeId) -> Option<u64> {
    script.submit(writer, ArrayCommand::ScanLabels);
    script.run_for(SETTLING_TIME);
    let label = script.iter_events(writer).find_map(|event| match event {
        ArrayEvent::Labels { first_sector: SECTOR, labels } => Some(labels[0]),
        _ => None,
    });
    match label.expect("the scan must end") {
        Label::Written(header) => Some(u128::from_le_bytes(header) as u64),
        Label::Unknown => None,
        Label::Empty => panic!("sector {SECTOR} has a value"),
    }
}

fn has_headers(envelope: &Envelope) -> bool {
    matches!(&envelope.message.body, Body::LabelScanReply { labels, .. } if !labels.is_empty())
}

#[test]
fn a_scan_takes_the_headers_from_one_member_while_three_are_silent() {
    let mut script = start_cache_array();
    let (writer, silent_members) = (script.writer, script.initial_members[..3].to_vec());
    script.isolate(&silent_members);
    script.write(writer, SECTOR, V2);
    script.copy_messages(has_headers);
    assert_eq!(scan_sector(&mut script, writer), Some(V2));
    assert_eq!(script.iter_held().count(), 1);
}

#[test]
fn a_scan_gives_up_on_a_range_whose_headers_are_lost() {
    let mut script = start_cache_array();
    let writer = script.writer;
    script.drop_messages(has_headers);
    assert_eq!(scan_sector(&mut script, writer), None);
}

#[test]
fn a_fenced_writer_scans_no_label_from_the_members_that_missed_its_successor() {
    let mut script = start_cache_array();
    let (writer, stale_members) = (script.writer, script.initial_members[..3].to_vec());
    let is_stale = move |node| node == writer || stale_members.contains(&node);
    script.drop_messages(move |envelope| is_stale(envelope.from) != is_stale(envelope.to));
    let successor = script.attach(0);
    script.write(successor, SECTOR, V2);
    assert_eq!(scan_sector(&mut script, writer), None);
}

#[test]
fn a_fenced_writer_scans_no_label_from_sealed_members() {
    let mut script = start_cache_array();
    let writer = script.writer;
    script.drop_messages(|envelope| matches!(envelope.message.body, Body::Accepted { .. }));
    script.begin_attach(0);
    script.run_for(Duration::from_millis(10));
    assert_eq!(scan_sector(&mut script, writer), None);
}
