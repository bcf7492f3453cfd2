use super::*;

fn create_voter(host: &str, pid: u32, release: u32) -> SlotStatus {
    SlotStatus {
        array: 0,
        slot: 0,
        host: host.to_owned(),
        address: ([10, 0, 0, 1], 1).into(),
        pid: Some(pid),
        release,
        restart_count: 0,
        crash_loop_cause: None,
        resident_bytes: 0,
        pending_leave: None,
        stop_first_cause: None,
        disconnected_hosts: Vec::new(),
        report: Default::default(),
    }
}

/// Returns the events of an enclave that starts, has `first_role` and then votes.
fn list_start_events(voter: &SlotStatus, first_role: &str) -> [LogEvent; 3] {
    let create_event = |message: &str, line| LogEvent {
        host: voter.host.clone(),
        message: message.to_owned(),
        pid: voter.pid.unwrap(),
        release: voter.release,
        line,
        array: Some(0),
        slot: Some(0),
        ..LogEvent::default()
    };
    let [first, second] =
        [first_role, "Voter"].map(|role| format!("role={role} segment={}", voter.pid.unwrap()));
    [create_event(START_MESSAGE, String::new()), create_event("", first), create_event("", second)]
}

/// The slot first votes on host `a` with release 1. Each of `successors` has a host, a release and a first role.
fn check_successors(moved_hosts: &[&str], successors: &[(&str, u32, &str)]) -> Option<String> {
    let voters =
        (2..).zip(successors).map(|(pid, &(host, release, role))| (create_voter(host, pid, release), role));
    let events = Vec::from_iter(voters.clone().flat_map(|(voter, role)| list_start_events(&voter, role)));
    let moved_hosts: BTreeSet<_> = moved_hosts.iter().map(|&host| host.to_owned()).collect();
    let causes = ExitCauses { emptied_hosts: moved_hosts.clone(), moved_hosts, ..ExitCauses::default() };
    find_unexpected_exit(&create_voter("a", 1, 1), &voters.last().unwrap().0, "a", &events, &causes)
}

#[test]
fn an_upgrade_explains_no_exit_of_its_successor() {
    assert_eq!(check_successors(&[], &[("a", 2, "Refilling")]), None);
    assert_eq!(check_successors(&[], &[("a", 2, "Prefilling"), ("a", 3, "Refilling")]), None);
    let evidence = check_successors(&[], &[("a", 2, "Prefilling"), ("a", 2, "Refilling")]);
    assert_eq!(evidence.as_deref(), Some("the slot refilled in segment 3"));
}

#[test]
fn a_move_explains_no_exit_on_its_target() {
    assert_eq!(check_successors(&["a"], &[("b", 1, "Refilling")]), None);
    assert_eq!(check_successors(&["a"], &[("standby", 1, "Prefilling"), ("b", 1, "Refilling")]), None);
    let evidence = check_successors(&["a"], &[("b", 1, "Prefilling"), ("b", 1, "Refilling")]);
    assert_eq!(evidence.as_deref(), Some("the slot refilled in segment 3"));
}

#[test]
fn nothing_but_its_hosts_kill_explains_the_crash_of_a_voter() {
    let create_event = |message: &str, status: &str| LogEvent {
        message: message.to_owned(),
        pid: 1,
        status: status.to_owned(),
        ..LogEvent::default()
    };
    let causes = ExitCauses { emptied_hosts: ["a".to_owned()].into(), ..ExitCauses::default() };
    let has_evidence = |events: &[LogEvent]| {
        find_unexpected_exit(&create_voter("a", 1, 1), &create_voter("b", 2, 2), "a", events, &causes)
            .is_some()
    };
    assert!(has_evidence(&[create_event(EXIT_MESSAGE, "signal: 6 (SIGABRT)")]));
    assert!(!has_evidence(&[create_event(EXIT_MESSAGE, "exit status: 0")]));
    assert!(!has_evidence(&[
        create_event(KILL_MESSAGE, ""),
        create_event(EXIT_MESSAGE, "signal: 9 (SIGKILL)")
    ]));
}
