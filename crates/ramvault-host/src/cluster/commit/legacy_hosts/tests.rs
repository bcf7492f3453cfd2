//! Commands against mock hosts, which stand in for the daemons and members of release 0.1.0.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::agreement::Acceptor;
use crate::cluster::replace::Replacement;
use crate::control::{ChangeRequest, Keyring, Request, accept_request};
use crate::files::save_json;
use crate::format_tests::open_fixture;
use crate::system::shut_down_listener;
use crate::{
    Build, Cluster, ClusterDirectory, Layout, MemberReport, MoveOptions, SlotId, SlotStatus, StandbyLayout,
    UpgradeOptions,
};

/// The last one has no slot, and each other has one of each array.
const HOST_COUNT: usize = 14;
const FIRST_SLOT: SlotId = SlotId { array: 0, slot: 0 };

struct MockState {
    legacy_hosts: Vec<String>,
    /// The version of the hosts that are not in `legacy_hosts`.
    host_version: &'static str,
    layout: Arc<Layout>,
    /// No request changes them.
    members: Vec<SlotStatus>,
    acceptors: BTreeMap<String, Acceptor>,
    checked_slots: Vec<SlotId>,
    refuses_layouts: bool,
}

impl MockState {
    fn handle_request(&mut self, name: &str, request: Request) -> Result<Value, String> {
        let is_current = !self.legacy_hosts.iter().any(|host| host == name);
        let acceptor = self.acceptors.entry(name.to_owned()).or_default();
        Ok(match request {
            Request::GetStatus { .. } => json!({
                "pid": 1, "available_memory_bytes": 1u64 << 40, "cpu_seconds": 0, "newer_layout": self.layout,
                "version": is_current.then_some(self.host_version), "supports_standbys": is_current,
                "layout_generation": is_current.then_some(self.layout.generation),
                "slots": Vec::from_iter(self.members.iter().filter(|member| member.host == name)),
            }),
            Request::GetLayout { .. } => json!(self.layout),
            Request::ApplyLayout { layout, .. }
                if self.refuses_layouts && layout.is_newer_than(&self.layout) =>
            {
                return Err("the connection broke".to_owned());
            }
            Request::ApplyLayout { layout, checked_slots, .. } => {
                self.layout = layout;
                self.checked_slots.extend(checked_slots.unwrap());
                Value::Null
            }
            Request::Change(ChangeRequest::CastVote { base, phase }) => {
                acceptor.advance_generation(base.generation);
                self.layout = base;
                json!(acceptor.cast_vote(phase))
            }
            Request::GetVotes => json!(acceptor),
            Request::HasBuild { .. } => true.into(),
            Request::ReserveSlot { slot } => json!(SocketAddr::from(([127, 0, 0, 1], 1 + slot.array as u16))),
            _ => json!([]),
        })
    }
}

struct MockHosts {
    state: Arc<Mutex<MockState>>,
    listeners: Vec<Arc<TcpListener>>,
    directory: ClusterDirectory,
    _root: TempDir,
}

impl MockHosts {
    /// All members vote, and are of release 0.1.0.
    fn start(legacy_hosts: impl IntoIterator<Item = usize>) -> Self {
        let (cluster, root) = open_fixture();
        let (directory, mut layout) = (cluster.directory().clone(), Layout::clone(&cluster.get_layout()));
        for (slot, member) in layout.arrays.iter_mut().flat_map(|array| array.members.iter_mut().enumerate())
        {
            member.host = format!("h{slot}");
        }
        let legacy_hosts: Vec<_> = legacy_hosts.into_iter().map(|index| format!("h{index}")).collect();
        let members = layout.iter_members().map(|(id, member)| {
            serde_json::from_value(json!({
                "array": id.array, "slot": id.slot, "host": member.host, "address": member.address, "pid": 1,
                "release": member.certificate.release, "restart_count": 0, "resident_bytes": 0, "state": "voter",
                "is_legacy": !legacy_hosts.contains(&member.host), "join_segments": vec![0; 13],
            }))
            .unwrap()
        });
        let state = Arc::new(Mutex::new(MockState {
            members: members.collect(),
            legacy_hosts,
            host_version: "0.2.0",
            layout: Arc::new(layout.clone()),
            acceptors: BTreeMap::new(),
            checked_slots: Vec::new(),
            refuses_layouts: false,
        }));
        let (mut text, mut listeners) = ("format_version = 1\n".to_owned(), Vec::new());
        for name in (0..HOST_COUNT).map(|index| format!("h{index}")) {
            let listener = Arc::new(TcpListener::bind("127.0.0.1:0").unwrap());
            let address = listener.local_addr().unwrap();
            text += &format!("[[host]]\nname = {name:?}\ndomain = {name:?}\naddress = \"{address}\"\n");
            listeners.push(listener.clone());
            let (keyring, state) = (Keyring::load_for_host(&directory, &name).unwrap(), state.clone());
            std::thread::spawn(move || {
                for stream in listener.incoming().map_while(Result::ok) {
                    if let Ok((mut channel, _, envelope)) =
                        accept_request(stream.into(), &name, &keyring, &|| true)
                    {
                        let response = state.lock().handle_request(&name, envelope.request);
                        channel.send_json(&response).ok();
                    }
                }
            });
        }
        std::fs::write(directory.get_deployment_path(), text).unwrap();
        let build_path = directory.get_executable_path(layout.get_member(FIRST_SLOT).certificate.measurement);
        crate::files::write_atomically(&build_path, b"", 0o600).unwrap();
        let hosts = Self { state, listeners, directory, _root: root };
        hosts.save_layout(|_| ());
        hosts
    }

    /// Gives the operator an edited copy of the hosts' layout.
    fn save_layout(&self, edit: impl FnOnce(&mut Layout)) {
        let mut layout = Layout::clone(&self.get_layout());
        edit(&mut layout);
        save_json(&self.directory.get_layout_path(), &layout, 0o600).unwrap();
    }

    fn get_layout(&self) -> Arc<Layout> {
        self.state.lock().layout.clone()
    }

    fn pause_slots(&self, slots: &[u8]) {
        for member in self.state.lock().members.iter_mut().filter(|member| slots.contains(&member.slot)) {
            member.report = MemberReport::default();
        }
    }

    /// An array without a write needs no scrub.
    fn commit_write(&self) {
        self.state.lock().members.iter_mut().for_each(|member| member.report.last = 1);
    }

    /// Returns the error of a move from h0, which cannot finish because no successor ever starts.
    fn run_move(&self, targets: &[&str]) -> String {
        let targets = targets.iter().map(ToString::to_string).collect();
        let options = MoveOptions {
            source: "h0".to_owned(),
            targets,
            is_dead: false,
            margin: None,
            timeout: Duration::ZERO,
        };
        let result = Cluster::open(self.directory.path()).unwrap().move_slots(&options, &|_, _, _| ());
        format!("{:#}", result.unwrap_err())
    }
}

impl Drop for MockHosts {
    fn drop(&mut self) {
        self.listeners.iter().for_each(|listener| shut_down_listener(listener));
    }
}

#[test]
fn an_unpublished_layout_reaches_no_legacy_host_while_its_array_lacks_the_margin() {
    // In the second case h1 would fetch it from an acceptor.
    for legacy_hosts in [0..HOST_COUNT, 1..2] {
        let hosts = MockHosts::start(legacy_hosts);
        let generation = hosts.get_layout().generation;
        hosts.save_layout(|layout| {
            layout.generation += 1;
            layout.arrays[0].members[1].certificate.release += 1;
        });
        let members = hosts.state.lock().members.clone();
        hosts.pause_slots(&[2, 3, 4]);
        let error = hosts.run_move(&[]);
        assert_eq!(hosts.get_layout().generation, generation, "{error}");
        assert!(error.contains("end array 0 slot 1, and array 0 lacks the margin of 2"), "{error}");

        hosts.state.lock().members = members;
        let error = hosts.run_move(&[]);
        assert!(hosts.get_layout().generation > generation, "{error}");
    }
}

#[test]
fn a_generation_that_no_host_has_taken_is_not_saved() {
    let hosts = MockHosts::start(0..HOST_COUNT);
    hosts.state.lock().refuses_layouts = true;
    let error = hosts.run_move(&[]);
    assert!(error.contains("the connection broke"), "{error}");
    assert_eq!(
        Layout::load(&hosts.directory.get_layout_path()).unwrap().generation,
        hosts.get_layout().generation
    );
}

#[test]
fn the_last_legacy_member_under_a_current_host_is_ended_for_its_move() {
    let hosts = MockHosts::start([]);
    for member in hosts.state.lock().members.iter_mut().filter(|member| member.get_id() != FIRST_SLOT) {
        (member.is_legacy, member.report.supports_standbys) = (false, true);
    }
    let error = hosts.run_move(&[]);
    assert!(hosts.state.lock().checked_slots.contains(&FIRST_SLOT), "{error}");
}

#[test]
fn a_silent_member_among_legacy_voters_moves_only_with_the_margin() {
    for (paused_slots, expected_host) in [(&[0, 1, 2][..], "h0"), (&[0, 1], "h13")] {
        let hosts = MockHosts::start([]);
        hosts.state.lock().members[0].is_legacy = false;
        hosts.pause_slots(paused_slots);
        let error = hosts.run_move(&[]);
        assert_eq!(hosts.get_layout().get_member(FIRST_SLOT).host, expected_host, "{error}");
    }
}

#[test]
fn a_legacy_host_gets_no_slot_of_a_volume_with_standbys() {
    let hosts = MockHosts::start([HOST_COUNT - 1]);
    let standby = StandbyLayout { host: "h5".to_owned(), address: ([127, 0, 0, 1], 9).into() };
    hosts.save_layout(|layout| layout.arrays[0].standbys.push(standby));
    let error = hosts.run_move(&["h13"]);
    assert!(error.contains("h13 predates standbys"), "{error}");
    let error = hosts.run_move(&[]);
    assert_eq!(hosts.get_layout().get_member(FIRST_SLOT).host, "h1", "{error}");
}

#[test]
fn a_legacy_member_is_not_moved_before_a_scrub_pass() {
    for legacy_hosts in [0..HOST_COUNT, 0..0] {
        let hosts = MockHosts::start(legacy_hosts);
        hosts.commit_write();
        let error = hosts.run_move(&[]);
        assert_eq!(hosts.get_layout().get_member(FIRST_SLOT).host, "h0", "{error}");
        assert!(error.contains("only after a scrub pass"), "{error}");
    }
}

#[test]
fn a_member_without_a_tag_check_is_not_drained_before_a_scrub_pass() {
    let hosts = MockHosts::start([]);
    hosts.commit_write();
    for member in &mut hosts.state.lock().members {
        (member.is_legacy, member.report.supports_standbys) = (false, true);
    }
    let cluster = Cluster::open(hosts.directory.path()).unwrap();
    let error = cluster.drain_host("h0", None, Duration::ZERO, &|_, _, _| ()).unwrap_err();
    assert!(error.to_string().contains("only after a scrub pass"), "{error:#}");
}

/// Starts hosts of this release with written members of release 0.2.0, and pauses slot 0.
fn start_with_silent_member() -> MockHosts {
    let hosts = MockHosts::start([]);
    hosts.commit_write();
    hosts.state.lock().host_version = env!("CARGO_PKG_VERSION");
    for member in &mut hosts.state.lock().members {
        (member.is_legacy, member.report.supports_standbys) = (false, true);
    }
    hosts.pause_slots(&[0]);
    hosts
}

#[test]
fn an_upgrade_does_not_name_a_silent_member_before_a_scrub_pass() {
    let hosts = start_with_silent_member();
    let (cluster, base) = (Cluster::open(hosts.directory.path()).unwrap(), hosts.get_layout());
    let release = base.get_member(FIRST_SLOT).certificate.release + 1;
    let replacement = Replacement {
        slots: &[FIRST_SLOT],
        margin: None,
        release: Some(release),
        timeout: Duration::ZERO,
        is_awaited: &|_| true,
    };
    let result = cluster.replace_members(base.generation, replacement, &|_, _, _| (), |layout, id, _| {
        let member = layout.get_member_mut(id);
        (member.certificate.release, member.abandoned_join_segment) = (release, Some(0));
        Ok(())
    });
    let layout = hosts.get_layout();
    let member = layout.get_member(FIRST_SLOT);
    assert_eq!((member.certificate.release, member.abandoned_join_segment), (release, None), "{result:?}");
}

#[test]
fn a_silent_member_is_not_drained_before_a_scrub_pass() {
    let hosts = start_with_silent_member();
    let cluster = Cluster::open(hosts.directory.path()).unwrap();
    let error = cluster.drain_host("h0", None, Duration::ZERO, &|_, _, _| ()).unwrap_err();
    assert!(error.to_string().contains("may need a scrub pass"), "{error:#}");
}

/// The blank enclaves may run on new machines at the addresses of cut-off hosts, which fetch the layout on their return.
#[test]
fn blank_slots_keep_their_build_while_a_host_runs_the_first_release() {
    for (legacy_hosts, expected_count) in [(0..HOST_COUNT, 0), (4..HOST_COUNT, 0), (0..0, 4)] {
        let hosts = MockHosts::start(legacy_hosts);
        let mut certificate = hosts.get_layout().get_member(FIRST_SLOT).certificate.clone();
        certificate.release += 1;
        let mut state = hosts.state.lock();
        for member in &mut Arc::make_mut(&mut state.layout).arrays[1].members {
            member.certificate = certificate.clone();
        }
        for member in &mut state.members {
            if member.array == 1 {
                member.release = certificate.release;
            } else if member.array == 0 && member.slot < 4 {
                (member.report.state, member.report.is_blank) = (crate::MemberState::Refilling, true);
            }
        }
        drop(state);
        hosts.save_layout(|_| ());
        Cluster::open(hosts.directory.path()).unwrap().upgrade_blank_slots(&[0], &certificate).unwrap();
        let members = &hosts.get_layout().arrays[0].members;
        assert_eq!(members.iter().filter(|member| member.certificate == certificate).count(), expected_count);
    }
}

#[test]
fn an_upgrade_beside_a_lost_array_keeps_min_release_under_daemons_before_0_3() {
    let build_directory = TempDir::new().unwrap();
    let [source_path, path] = ["enclave.rs", "enclave"].map(|name| build_directory.path().join(name));
    // `upgrade` executes a build only to read its protocol versions.
    std::fs::write(&source_path, r#"fn main() { println!("1 5") }"#).unwrap();
    assert!(Command::new("rustc").arg(source_path).arg("-o").arg(&path).status().unwrap().success());
    for (legacy_hosts, host_version, expected_error) in [
        (0..0, "0.2.0", "no daemon older than 0.3.0"),
        (13..HOST_COUNT, "0.3.0", "no daemon older than 0.3.0"),
        // The mock members never raise it, so the attempt times out.
        (0..0, "0.3.0", "did not raise min_release"),
    ] {
        let hosts = MockHosts::start(legacy_hosts);
        let build = Build::sign(&path, 2, &hosts.directory.load_release_key().unwrap()).unwrap();
        let mut state = hosts.state.lock();
        state.host_version = host_version;
        for member in Arc::make_mut(&mut state.layout).arrays.iter_mut().flat_map(|array| &mut array.members)
        {
            member.certificate = build.certificate().clone();
        }
        for member in &mut state.members {
            member.release = build.certificate().release;
            if member.array == 0 && member.slot < 4 {
                (member.report.state, member.report.is_blank) = (crate::MemberState::Refilling, true);
            }
        }
        drop(state);
        hosts.save_layout(|_| ());
        let options = UpgradeOptions { keep_min_release: false, margin: None, timeout: Duration::ZERO };
        let cluster = Cluster::open(hosts.directory.path()).unwrap();
        let error = cluster.upgrade(&build, &options, &|_, _, _| ()).unwrap_err();
        assert!(error.to_string().contains(expected_error), "{host_version}: {error:#}");
    }
}

/// Open: `journal/bugs/voters-of-a-false-loss-block-a-move.md`.
#[test]
#[should_panic(expected = "4 voters of an older release block the move")]
fn a_move_proceeds_beside_voters_that_returned_after_an_upgrade_of_their_slots() {
    for returned_count in [0, 4] {
        let hosts = MockHosts::start([]);
        let mut state = hosts.state.lock();
        state.host_version = "0.3.0";
        for member in &mut Arc::make_mut(&mut state.layout).arrays[0].members[1..][..returned_count] {
            member.certificate.release += 1;
        }
        drop(state);
        hosts.save_layout(|_| ());
        let error = hosts.run_move(&[]);
        assert_eq!(
            hosts.get_layout().get_member(FIRST_SLOT).host,
            "h13",
            "{returned_count} voters of an older release block the move: {error}"
        );
    }
}
