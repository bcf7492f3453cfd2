//! A volume outlives many releases, so each must open the files of format version 1.

use std::path::Path;

use ramvault::Addresses;
use ramvault_channel::PlatformKey;
use tempfile::TempDir;

use crate::files::{load_json, write_atomically};
use crate::{Build, Cluster, KeyKind, LOCAL_HOST_NAME, Layout};

/// Copies the fixture, because git does not keep the owner-only mode that keys need.
pub(crate) fn open_fixture() -> (Cluster, TempDir) {
    fn copy_tree(source: &Path, target: &Path) {
        if source.is_file() {
            return write_atomically(target, &std::fs::read(source).unwrap(), 0o600).unwrap();
        }
        for entry in source.read_dir().unwrap().map(Result::unwrap) {
            copy_tree(&entry.path(), &target.join(entry.file_name()));
        }
    }
    let directory = tempfile::tempdir().unwrap();
    copy_tree(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1"), directory.path());
    (Cluster::open(directory.path()).unwrap(), directory)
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
    assert_eq!(homes, "101001101010101010010101100101101010011010101001");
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
