use super::*;
use crate::{MemberReport, SlotId};

/// Creates 13 voters of segment 0. Slot `N` is on host `N`.
fn create_members() -> Vec<SlotStatus> {
    let create_member = |slot: u8| SlotStatus {
        report: MemberReport {
            state: MemberState::Voter,
            refill_progress: 1.0,
            supports_majority_seal: true,
            join_segments: vec![Some(0); 13],
            ..Default::default()
        },
        ..SlotStatus::new_unanswered(
            SlotId { array: 0, slot },
            &slot.to_string(),
            ([127, 0, 0, 1], 1).into(),
            1,
        )
    };
    (0..13).map(create_member).collect()
}

fn restart_blank(member: &mut SlotStatus) {
    let report = &mut member.report;
    (report.state, report.is_blank, report.refill_progress) = (MemberState::Refilling, true, 0.0);
}

fn derive_status(members: &[SlotStatus], seen: &Observations) -> ArrayStatus {
    ArrayStatus::new(ArrayRole::Home, Geometry::STANDARD, members.to_vec(), seen)
}

fn derive_state(members: &[SlotStatus]) -> (ArrayState, i32) {
    let status = derive_status(members, &Observations::default());
    (status.state, status.loss_tolerance)
}

#[test]
fn each_silent_voter_lowers_the_tolerance_and_none_loses_the_array() {
    let mut members = create_members();
    assert_eq!(derive_state(&members), (ArrayState::Healthy, 3));
    let mut status = derive_status(&members, &Observations::default());
    members.iter().for_each(|member| {
        status.slot_hosts.add_host(member.slot, &member.host, crate::status::Presence::Member)
    });
    assert_eq!(status.get_tolerance_without(|host| host == "4"), 2);
    for index in 0..13 {
        members[index].report = MemberReport::default();
        let expected = if index < 3 { ArrayState::Degraded } else { ArrayState::Unavailable };
        assert_eq!(derive_state(&members), (expected, 2 - index as i32));
    }
}

#[test]
fn a_voter_counts_only_if_the_newest_record_still_lists_it() {
    let mut members = create_members();
    members[0].report.segment = 1;
    assert_eq!(derive_state(&members).0, ArrayState::Healthy);
    members[0].report.join_segments[3] = None;
    let status = derive_status(&members, &Observations::default());
    assert_eq!((status.state, status.members[3].is_voter()), (ArrayState::Degraded, false));
}

#[test]
fn a_damaged_member_counts_as_down_and_still_votes() {
    let mut members = create_members();
    members[..4].iter_mut().for_each(|member| member.report.damaged_count = 1);
    assert_eq!(derive_state(&members), (ArrayState::Degraded, -1));
}

#[test]
fn a_member_counts_as_down_if_one_direction_fails() {
    let mut members = create_members();
    let failed_probes = (1..13).map(|host| (host.to_string(), 0)).collect();
    let status = derive_status(&members, &Observations { failed_probes, ..Default::default() });
    assert_eq!((status.loss_tolerance, status.members[0].disconnected_hosts.len()), (2, 12));

    members[5].report.disconnected_slots = vec![6, 7];
    let status = derive_status(&members, &Observations::default());
    assert_eq!((status.loss_tolerance, status.members[5].is_voter()), (2, false));
    assert_eq!(status.members[5].disconnected_hosts, ["6", "7"]);
}

#[test]
fn a_partition_is_unavailable_and_not_lost() {
    let mut members = create_members();
    members[..6].iter_mut().for_each(|member| member.report.disconnected_slots = Vec::from_iter(6..13));
    assert_eq!(derive_state(&members), (ArrayState::Unavailable, -3));
}

#[test]
fn a_peer_answer_counts_only_for_the_newest_occupant() {
    let mut members = create_members();
    members[2].report = MemberReport::default();
    for (join_segment, is_damaged, expected) in [(0, false, 3), (0, true, 2), (1, false, 2)] {
        let peer_answers = vec![PeerAnswer { slot: Slot(2), join_segment, is_voter: true, is_damaged }];
        let status = derive_status(&members, &Observations { peer_answers, ..Default::default() });
        assert_eq!(status.loss_tolerance, expected);
    }
}

#[test]
fn the_fourth_slot_that_needs_a_refill_makes_the_array_recoverable() {
    let mut members = create_members();
    members[..3].iter_mut().for_each(restart_blank);
    members[3].report = MemberReport::default();
    assert_eq!(derive_state(&members).0, ArrayState::Unavailable);
    let mut vacated = members.clone();
    vacated
        .iter_mut()
        .filter(|member| member.has_answered())
        .for_each(|member| member.report.join_segments[3] = None);
    assert_eq!(derive_state(&vacated).0, ArrayState::Recoverable);

    members[3].report = MemberReport { state: MemberState::Refilling, ..members[4].report.clone() };
    assert_eq!(derive_state(&members).0, ArrayState::Unavailable);
    members[3].report.is_refill_blocked = true;
    assert_eq!(derive_state(&members).0, ArrayState::Recoverable);
}

#[test]
fn the_seventh_exit_loses_an_array_and_the_fourth_one_of_release_0_3() {
    use ArrayState::{Lost, Recoverable};
    for (exit_count, supports_majority_seal, expected) in
        [(6, true, Recoverable), (7, true, Lost), (4, false, Lost)]
    {
        let mut members = create_members();
        members.iter_mut().for_each(|member| member.report.supports_majority_seal = supports_majority_seal);
        members[..exit_count].iter_mut().for_each(restart_blank);
        assert_eq!(derive_state(&members).0, expected);
    }
}

#[test]
fn the_exit_of_an_earlier_occupant_is_no_loss() {
    let mut members = create_members();
    members[..4].iter_mut().for_each(restart_blank);
    assert_eq!(derive_state(&members).0, ArrayState::Recoverable);
    for member in &mut members[4..] {
        (member.report.segment, member.report.join_segments[0]) = (1, Some(1));
    }
    assert_eq!(derive_state(&members).0, ArrayState::Unavailable);
}

#[test]
fn blank_enclaves_are_no_loss_while_silent_hosts_may_have_healed_their_slots() {
    let mut members = create_members();
    members[..7].iter_mut().for_each(restart_blank);
    members[7..].iter_mut().for_each(|member| member.report = MemberReport::default());
    let derive_with_silent_hosts = |members: &[SlotStatus], first_host: u8| {
        let silent_hosts = (first_host..13).map(|host| host.to_string()).collect();
        derive_status(members, &Observations { silent_hosts, ..Default::default() }).state
    };
    assert_eq!(derive_with_silent_hosts(&members, 7), ArrayState::Unavailable);

    // Only seven unsealed voters show that no later record exists.
    members[4..11].clone_from_slice(&create_members()[4..11]);
    assert_eq!(derive_with_silent_hosts(&members, 11), ArrayState::Recoverable);
    members[4].report.is_sealed = true;
    assert_eq!(derive_with_silent_hosts(&members, 11), ArrayState::Unavailable);
    // Three hosts can run a majority, and two cannot.
    members[..10].iter_mut().for_each(restart_blank);
    assert_eq!(derive_with_silent_hosts(&members, 10), ArrayState::Unavailable);
    restart_blank(&mut members[10]);
    assert_eq!(derive_with_silent_hosts(&members, 11), ArrayState::Lost);
}

#[test]
fn a_joiner_whose_last_replies_may_be_delayed_is_no_loss() {
    let mut members = create_members();
    members[..3].iter_mut().for_each(restart_blank);
    let joiner = &mut members[3].report;
    (joiner.state, joiner.refill_progress) = (MemberState::Refilling, 0.9);
    assert_eq!(derive_state(&members).0, ArrayState::Unavailable);
}

#[test]
fn an_array_without_a_quorum_is_not_reported_as_active() {
    let mut members = create_members();
    members.iter_mut().for_each(|member| member.report.lifecycle = Some(ramvault::Lifecycle::Active.into()));
    for index in 0..4 {
        members[index].report = MemberReport::default();
        assert_eq!(derive_status(&members, &Observations::default()).lifecycle.is_some(), index < 3);
    }
}

#[test]
fn a_peer_answer_for_a_slot_beyond_the_array_is_ignored() {
    let mut members = create_members();
    members.iter_mut().for_each(|member| member.report.join_segments = vec![Some(0); 256]);
    let create_answer =
        |slot| PeerAnswer { slot: Slot(slot), join_segment: 0, is_voter: true, is_damaged: false };
    let seen = Observations { peer_answers: [13, 255].map(create_answer).into(), ..Default::default() };
    assert_eq!(derive_status(&members, &seen).state, ArrayState::Healthy);
}

#[test]
fn a_voter_without_the_signers_session_counts_as_down_for_a_restart() {
    let mut members = create_members();
    members[3..].iter_mut().for_each(|member| member.report.is_signer_connected = true);
    let mut status = derive_status(&members, &Observations::default());
    members.iter().for_each(|member| {
        status.slot_hosts.add_host(member.slot, &member.host, crate::status::Presence::Member)
    });
    assert_eq!(["0", "4"].map(|name| status.get_tolerance_without(|host| host == name)), [0, -1]);
}
