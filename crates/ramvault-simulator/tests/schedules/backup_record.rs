//! What the members tell a probe about the volume's backups, its failed migrations and the owner's detach, in each
//! protocol version.

use std::sync::Arc;

use ramvault_protocol::message::Body;
use ramvault_protocol::volume::{BackupRecord, BackupState, CopyTargetRecord};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayId, Message, Segment, VolumeId};
use ramvault_simulator::NodeId;

use crate::old_sessions::deliver_held_in_version;
use crate::script::{SETTLING_TIME, SLOT_COUNT, Script};

fn create_record(epoch: u32) -> Arc<BackupRecord> {
    let state = BackupState { current: vec![[epoch as u8; 8]], ..BackupState::default() };
    Arc::new(BackupRecord { epoch, state })
}

fn set_record(script: &mut Script, writer: NodeId, epoch: u32) {
    script.submit(writer, ArrayCommand::SetBackupRecord(create_record(epoch)));
    script.run_for(SETTLING_TIME);
}

/// Returns the events of a new probe with sessions of protocol `version`, until its first report.
fn run_probe(script: &mut Script, version: u16) -> Vec<ArrayEvent> {
    let prober = script.start_writer(0);
    script.hold_messages(move |envelope| envelope.to == prober);
    script.submit(prober, ArrayCommand::Probe);
    for _ in 0..100 {
        script.run_for(SETTLING_TIME / 100);
        deliver_held_in_version(script, version, |envelope| envelope.to == prober);
        if script.iter_events(prober).any(|event| matches!(event, ArrayEvent::Probed(_))) {
            let events = script.iter_events(prober).cloned().collect();
            script.kill(prober);
            return events;
        }
    }
    panic!("the probe of version {version} has no report");
}

fn probe_record(script: &mut Script, version: u16) -> Option<Arc<BackupRecord>> {
    let events = run_probe(script, version);
    let early_events = events.into_iter().take_while(|event| !matches!(event, ArrayEvent::Probed(_)));
    early_events
        .filter_map(|event| if let ArrayEvent::BackupRecord(record) = event { Some(record) } else { None })
        .last()
}

#[test]
fn the_record_outlasts_the_replacement_of_every_member_without_a_signer() {
    let mut script = Script::start();
    let writer = script.writer;
    set_record(&mut script, writer, 1);
    script.kill(writer);
    (0..SLOT_COUNT).for_each(|slot| _ = script.cycle_member(slot));
    assert_eq!(probe_record(&mut script, 7), Some(create_record(1)));
}

/// Released members cannot keep the record (`journal/backup-record.md`).
#[test]
#[should_panic(expected = "the probe has no backup record")]
fn a_probe_of_members_of_version_6_learns_of_the_backups() {
    let mut script = Script::start();
    let writer = script.writer;
    set_record(&mut script, writer, 1);
    assert!(probe_record(&mut script, 6).is_some(), "the probe has no backup record");
}

#[test]
fn the_owner_gives_its_record_to_the_first_member_that_can_keep_it() {
    let mut script = Script::start();
    let (writer, old_members) = (script.writer, script.get_members(0));
    script.drop_messages(move |envelope| {
        old_members.contains(&envelope.to) && envelope.clone().convert_to_version(6).is_none()
    });
    set_record(&mut script, writer, 1);
    assert_eq!(probe_record(&mut script, 7), None);
    (0..4).for_each(|slot| _ = script.cycle_member(slot));
    assert_eq!(probe_record(&mut script, 7), Some(create_record(1)));
}

#[test]
fn a_late_record_of_a_fenced_owner_replaces_no_newer_one() {
    let mut script = Script::start();
    let writer = script.writer;
    let delay = script.hold_messages(move |envelope| envelope.from == writer);
    set_record(&mut script, writer, 1);
    let successor = script.attach(0);
    set_record(&mut script, successor, 2);
    script.release(delay);
    script.run_for(SETTLING_TIME);
    assert_eq!(probe_record(&mut script, 7), Some(create_record(2)));
}

#[test]
fn only_members_of_version_7_tell_that_an_absent_owner_has_not_detached() {
    let mut script = Script::start();
    let writer = script.writer;
    script.kill(writer);
    script.get_members(0).into_iter().for_each(|member| script.set_owner_connected(member, false));
    for version in [5, 6, 7] {
        let events = run_probe(&mut script, version);
        let probe = events
            .iter()
            .find_map(|event| if let ArrayEvent::Probed(probe) = event { Some(probe) } else { None });
        assert_eq!(
            probe.map(|probe| (probe.is_owner_absent, probe.may_owner_return)),
            Some((true, version == 7))
        );
    }
}

/// Makes the script's writer record `revision`, which also identifies the target.
fn record_copy_target(script: &mut Script, revision: u8) -> Arc<CopyTargetRecord> {
    let targets = vec![VolumeId(ArrayId([revision; 32]))];
    let record = Arc::new(CopyTargetRecord { epoch: 1, revision: revision.into(), targets });
    let writer = script.writer;
    script.submit(writer, ArrayCommand::SetCopyTargetRecord(Arc::clone(&record)));
    script.run_for(SETTLING_TIME);
    record
}

fn find_copy_targets<'a>(events: impl IntoIterator<Item = &'a ArrayEvent>) -> Option<Arc<CopyTargetRecord>> {
    let get_record = |event: &ArrayEvent| match event {
        ArrayEvent::CopyTargetRecord(record) => Some(Arc::clone(record)),
        _ => None,
    };
    events.into_iter().filter_map(get_record).last()
}

#[test]
fn the_newest_copy_targets_outlast_the_replacement_of_every_member_without_a_signer() {
    let mut script = Script::start();
    record_copy_target(&mut script, 1);
    let (record, writer) = (record_copy_target(&mut script, 2), script.writer);
    script.kill(writer);
    (0..SLOT_COUNT).for_each(|slot| _ = script.cycle_member(slot));
    assert_eq!(find_copy_targets(&run_probe(&mut script, 7)), Some(record));
}

#[test]
fn a_successor_learns_of_a_copy_that_began_after_its_probe() {
    let mut script = Script::start();
    let successor = script.start_writer(0);
    script.submit(successor, ArrayCommand::Probe);
    script.run_for(SETTLING_TIME);
    // The answers to its requests have the record too, but one member's `Record` suffices for the attach.
    script.drop_messages(move |envelope| {
        let Message { segment, body } = &envelope.message;
        envelope.to == successor && *segment <= Segment(1) && matches!(body, Body::CopyTargetRecord(_))
    });
    let delay = script.hold_messages(move |envelope| envelope.from == successor);
    script.submit(successor, ArrayCommand::Attach { epoch: Some(2) });
    let record = record_copy_target(&mut script, 1);
    // The answers to its `Attach` would have the copy too, if that arrives after the copy has begun.
    let old_segment = script.get_record(0).segment;
    script.drop_messages(move |sent| {
        sent.to == successor
            && sent.message.segment == old_segment
            && matches!(sent.message.body, Body::CopyTargetRecord(_))
    });
    script.release(delay);
    script.run_for(SETTLING_TIME);
    let events = script.iter_events(successor);
    let early_events = events.take_while(|event| !matches!(event, ArrayEvent::Attached { .. }));
    assert_eq!(find_copy_targets(early_events), Some(record));
}

/// Released members cannot keep the record (`journal/bugs/later-signer-missed-a-failed-target.md`).
#[test]
#[should_panic(expected = "the probe has no copy target")]
fn a_probe_of_members_of_version_6_learns_of_a_failed_migration() {
    let mut script = Script::start();
    record_copy_target(&mut script, 1);
    assert!(find_copy_targets(&run_probe(&mut script, 6)).is_some(), "the probe has no copy target");
}
