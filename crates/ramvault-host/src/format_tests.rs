//! The files of release 0.3.0 must open, and those with a deleted feature must be refused.

use std::path::Path;

use ramvault::Addresses;
use ramvault_channel::{ControlKey, PlatformKey};
use tempfile::TempDir;

use crate::control::{KeySet, Keyring, PublicKey};
use crate::files::{load_json, save_json_with_checksum, write_atomically};
use crate::{Build, Cluster, ClusterDirectory, Host, KeyKind, LOCAL_HOST_NAME, Layout};

/// Copies the fixture, because git does not keep the owner-only mode that keys need.
pub(crate) fn copy_fixture(name: &str) -> TempDir {
    fn copy_tree(source: &Path, target: &Path) {
        if source.is_file() {
            return write_atomically(target, &std::fs::read(source).unwrap(), 0o600).unwrap();
        }
        for entry in source.read_dir().unwrap().map(Result::unwrap) {
            copy_tree(&entry.path(), &target.join(entry.file_name()));
        }
    }
    let directory = tempfile::tempdir().unwrap();
    copy_tree(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(name), directory.path());
    directory
}

fn open_fixture() -> (Cluster, TempDir) {
    let directory = copy_fixture("release-0.3.0");
    (Cluster::open(directory.path()).unwrap(), directory)
}

/// Asserts that a command and the daemon name `step`, and leave the layout's files unchanged.
fn assert_refusal(directory: &ClusterDirectory, step: &str) {
    let paths = [directory.get_layout_path(), directory.get_host_state_path(LOCAL_HOST_NAME)];
    let read_files = || paths.each_ref().map(|path| std::fs::read(path).unwrap());
    let expected = read_files();
    for error in [Cluster::open(directory.path()).err(), Host::start(directory, LOCAL_HOST_NAME, None).err()]
    {
        let message = format!("{:#}", error.expect("the directory was accepted"));
        assert!(message.contains("with release 0.3.0") && message.contains(step), "{message}");
    }
    assert_eq!(read_files(), expected);
}

#[test]
fn a_shared_control_key_is_refused_until_it_is_rotated() {
    let root = copy_fixture("format-1");
    let directory = ClusterDirectory::new(root.path());
    assert_refusal(&directory, "rotate-key");

    // After a rotation, a host still has the shared `control.key` beside its saved chain.
    let file = directory.load_key_file(KeyKind::Control).unwrap();
    let mut chain = file.get_key_chain();
    let shared = chain.get_current().clone();
    let control_key = PublicKey::from_secret(&ControlKey::generate());
    let rotated = KeySet { generation: 1, control_key, is_shared: false, ..shared.clone() };
    assert!(chain.append_successors(&[rotated.sign_with(&ControlKey::from_bytes(file.secret_key))]));
    let saved = serde_json::json!({"installed_key": shared.control_key, "key_chain": chain});
    save_json_with_checksum(&directory.get_host_path(LOCAL_HOST_NAME).join("keys.json"), &saved, 0o600)
        .unwrap();
    assert_eq!(Keyring::load_for_host(&directory, LOCAL_HOST_NAME).unwrap().get_chain(), chain);
}

#[test]
fn a_cache_array_with_spares_and_a_missing_one_are_refused() {
    let root = copy_fixture("format-1");
    let directory = ClusterDirectory::new(root.path());
    std::fs::remove_file(directory.get_key_path(KeyKind::Control)).unwrap();
    assert!(directory.generate_key(KeyKind::Control).unwrap());
    assert_refusal(&directory, "has spares and no labels");

    let mut layout = Layout::load(&directory.get_layout_path()).unwrap();
    layout.arrays.pop();
    save_json_with_checksum(&directory.get_layout_path(), &layout, 0o600).unwrap();
    assert_refusal(&directory, "has no cache array");
    // Without `hosts.toml`, a failure of this test contacts no daemon.
    std::fs::remove_file(directory.get_deployment_path()).unwrap();
    assert!(
        Cluster::erase(&directory, &crate::EraseScope::DirectoryVolume, true)
            .unwrap_err()
            .to_string()
            .contains("migrate")
    );
    assert!(directory.get_credential_path().exists());
}

#[test]
fn the_credential_keeps_its_array_ids_and_sector_homes() {
    let (cluster, _directory) = open_fixture();
    let (credential, layout) = (cluster.load_credential().unwrap(), cluster.get_layout());
    assert_eq!(credential.capacity(), 1000);
    assert_eq!(credential.homes()[0].compute_id(), layout.volume_id);
    let geneses = credential.homes().iter().chain(credential.cache());
    assert!(geneses.eq(layout.arrays.iter().map(|array| &array.genesis)));

    let volume_layout = credential.create_layout();
    let locations = (0..48).map(|sector| volume_layout.locate_sector(sector).unwrap());
    let homes: String = locations.map(|location| location.home.to_string()).collect();
    assert_eq!(homes, "010101101010011010010101100101011001011001010110");
    assert_eq!(volume_layout.locate_sector(999).unwrap().index.0, 499);
}

#[test]
fn the_host_state_and_the_addresses_match_the_layout() {
    let (cluster, _directory) = open_fixture();
    let directory = cluster.directory();
    let state: Layout = load_json(&directory.get_host_state_path(LOCAL_HOST_NAME)).unwrap();
    assert_eq!(state.arrays, cluster.get_layout().arrays);
    assert_eq!(state.get_host_slots(&cluster.deployment().hosts[0].name).len(), 39);
    let addresses: Addresses =
        serde_json::from_slice(&std::fs::read(directory.get_addresses_path()).unwrap()).unwrap();
    assert_eq!(addresses, cluster.get_addresses());
}

#[test]
fn the_keys_and_signatures_match_the_genesis() {
    let (cluster, _directory) = open_fixture();
    let (directory, layout) = (cluster.directory(), cluster.get_layout());
    let genesis = &layout.arrays[0].genesis;
    let platform_key = PlatformKey::from_bytes(*directory.load_secret_key(KeyKind::Platform).unwrap());
    assert_eq!(platform_key.get_public_key(), genesis.platform_key);
    assert_eq!(directory.load_public_key(KeyKind::Platform).unwrap(), genesis.platform_key);
    assert_eq!(directory.load_release_key().unwrap().get_public_key(), genesis.release_key);
    assert_eq!(directory.load_public_key(KeyKind::Release).unwrap(), genesis.release_key);
    let build = Build::load(&directory.path().join("enclave")).unwrap();
    build.check_signer(&genesis.release_key).unwrap();
    assert_eq!(build.certificate().release, 2);
}

#[test]
fn a_layout_that_release_0_3_0_has_stored_gets_its_later_fields_back() {
    let (cluster, _root) = open_fixture();
    let keyring = crate::control::Keyring::load_for_operator(cluster.directory()).unwrap();
    let mut layout = Layout { enclave_limit: Some(3), ..Layout::clone(&cluster.get_layout()) };
    layout.spare_addresses.insert("h0".to_owned(), ([10, 0, 0, 1], 7).into());
    layout.host_keys.insert("h0".to_owned(), keyring.get_current_keys().control_key);
    layout.retired_hosts = Some(["h9".to_owned()].into());
    keyring.sign_layout(&mut layout).unwrap();
    let mut value = serde_json::to_value(&layout).unwrap();
    // Release 0.4.0 drops the first list, and release 0.3.0 both.
    for names in [&["retired_hosts"][..], &["spare_addresses", "enclave_limit", "host_keys"]] {
        names.iter().for_each(|name| drop(value.as_object_mut().unwrap().remove(*name).unwrap()));
        let decoded: Layout = serde_json::from_value(value.clone()).unwrap();
        keyring.verify_layout(&decoded).unwrap();
        assert!(decoded.has_same_plan(&layout));
    }
}

#[test]
fn a_layout_change_is_small_and_applies_only_to_its_own_base() {
    let (cluster, _root) = open_fixture();
    let keyring = crate::control::Keyring::load_for_operator(cluster.directory()).unwrap();
    let mut base = Layout::clone(&cluster.get_layout());
    let mut layout = Layout { generation: base.generation + 1, ..base.clone() };
    layout.arrays[1].members[4].host = "other".to_owned();
    base.spare_addresses.insert("retired".to_owned(), layout.arrays[0].members[0].address);
    layout.spare_addresses.insert("other".to_owned(), layout.arrays[0].members[1].address);
    layout.host_keys.insert("other".to_owned(), keyring.get_current_keys().control_key);
    keyring.sign_layout(&mut layout).unwrap();
    let bytes = serde_json::to_vec(&crate::layout::LayoutChange::new(&base, &layout).unwrap()).unwrap();
    assert!(10 * bytes.len() < serde_json::to_vec(&layout).unwrap().len());
    let apply_change = |base: &Layout| {
        serde_json::from_slice::<crate::layout::LayoutChange>(&bytes).unwrap().apply_to(base, &keyring)
    };
    let result = apply_change(&base).unwrap();
    keyring.verify_layout(&result).unwrap();
    assert!(result.has_same_plan(&layout) && result.signature == layout.signature);
    assert!(apply_change(&layout).unwrap_err().to_string().contains("the change is for layout generation"));
    base.arrays[0].members[0].host = "other".to_owned();
    assert!(apply_change(&base).unwrap_err().to_string().contains("differs from"));
}

#[test]
fn a_compact_vote_restores_its_proposal_only_from_its_own_base() {
    use crate::agreement::{Ballot, CompactPhase, Phase, Proposal};
    let (cluster, _root) = open_fixture();
    let keyring = crate::control::Keyring::load_for_operator(cluster.directory()).unwrap();
    let [base, layout] = [1, 2].map(|generation| {
        let mut layout = Layout { generation, ..Layout::clone(&cluster.get_layout()) };
        keyring.sign_layout(&mut layout).unwrap();
        std::sync::Arc::new(layout)
    });
    let ballot = Ballot { round: 3, proposer_id: 4 };
    let accept =
        CompactPhase::new(&base, &Phase::Accept(Proposal { ballot, layout: layout.clone() })).unwrap();
    let Ok(Phase::Accept(proposal)) = accept.restore_phase(&base, &keyring) else {
        panic!("expected Accept")
    };
    assert_eq!((proposal.ballot, &proposal.layout.signature), (ballot, &layout.signature));
    let prepare = CompactPhase::new(&base, &Phase::Prepare(ballot)).unwrap();
    assert!(
        prepare.restore_phase(&layout, &keyring).unwrap_err().to_string().contains("the vote is not for")
    );
}
