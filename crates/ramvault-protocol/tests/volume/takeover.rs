//! A standby beside a signer that is changing the volume's lifecycle.

use ramvault_protocol::message::OwnerQuery;
use ramvault_protocol::volume::{Operation, WriteRouting};
use ramvault_protocol::{ArrayCommand, ArrayEvent, ArrayId, ArrayProbe, Lifecycle, NodeKey, Slot, VolumeId};

use crate::model::UNAVAILABILITY;
use crate::world::{CACHE, create_world};

#[test]
fn a_signer_reports_no_silent_home_while_it_changes_the_lifecycle() {
    for (is_activating, expected) in [(false, Some(vec![1])), (true, None)] {
        let mut world = create_world(WriteRouting::Automatic);
        let owner = world.attach_signer();
        world.deliver_event(owner, 1, ArrayEvent::Availability(Err(*UNAVAILABILITY)));
        let state = &mut world.signers[owner].state;
        if is_activating {
            state.submit(world.now, Operation::ChangeLifecycle(Lifecycle::Active), 0);
        }
        let query = OwnerQuery { standby: NodeKey([1; 32]), stamp: 1 };
        state.handle_event(world.now, CACHE, ArrayEvent::OwnerQuery { slot: Slot(0), query });
        let report = std::iter::from_fn(|| state.poll_command()).find_map(|(_, command)| match command {
            ArrayCommand::ReportToStandby { unavailable_arrays, .. } => Some(unavailable_arrays),
            _ => None,
        });
        assert_eq!(report, expected);
    }
}

#[test]
fn an_importing_home_holds_a_standby_back_although_it_is_partitioned() {
    let importing = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    for (lifecycle, expected_epoch) in [(Lifecycle::Active, 2), (importing, 1)] {
        let mut world = create_world(WriteRouting::Automatic);
        world.attach_signer();
        world.arrays[CACHE].is_owner_connected = true;
        let standby = world.start_signer();
        let probe = ArrayProbe { is_partitioned: true, lifecycle, ..ArrayProbe::default() };
        world.deliver_event(standby, 1, ArrayEvent::Probed(probe));
        world.run_arrays(standby, &[0, CACHE]);
        assert_eq!(world.arrays[CACHE].owner_epoch, expected_epoch, "the home is {lifecycle}");
    }
}

#[test]
fn a_standby_takes_over_beside_an_importing_home_that_the_owner_misses() {
    let lifecycle = Lifecycle::Importing { source: VolumeId(ArrayId([1; 32])) };
    let mut world = create_world(WriteRouting::Automatic);
    world.attach_signer();
    world.arrays[CACHE].is_owner_connected = true;
    let standby = world.start_signer();
    world.deliver_event(standby, 1, ArrayEvent::Probed(ArrayProbe { lifecycle, ..ArrayProbe::default() }));
    world.deliver_event(standby, CACHE, ArrayEvent::OwnerReport { unavailable_arrays: vec![1] });
    world.run_arrays(standby, &[0, CACHE]);
    assert_eq!(world.arrays[CACHE].owner_epoch, 2);
}
