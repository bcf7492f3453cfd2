//! An attachment without its cache array gets no event from it.

use ramvault_protocol::volume::{
    AttachCondition, Operation, Outcome, SnapshotCommand, VolumeConfig, VolumeLayout, VolumeState,
};
use ramvault_protocol::{ArrayEvent, Lifecycle, Timestamp};

/// The driver collects completions before it polls commands, and then sleeps until `poll_timeout`.
#[test]
fn a_completion_that_poll_command_causes_wakes_the_driver() {
    let (layout, now) = (VolumeLayout::new(4, 1, 4, 16, [0; 16]).unwrap(), Timestamp::ZERO);
    let condition = AttachCondition { epoch: 2, lifecycles: vec![Some(Lifecycle::Active), None] };
    let mut volume = VolumeState::for_salvage(layout, VolumeConfig::default(), condition, now);
    volume.handle_event(now, 0, ArrayEvent::Attached { epoch: 2 });
    volume.submit_with_deadline(now, Operation::Snapshot(0, SnapshotCommand::Start.into()), None, ());
    assert!(volume.poll_completion().is_none());
    while volume.poll_command().is_some() {}
    assert_eq!(volume.poll_timeout(), Some(now));
    assert!(matches!(volume.poll_completion().unwrap().result, Ok(Outcome::Snapshot(_))));
    assert_ne!(volume.poll_timeout(), Some(now));
}
