//! Searches for plaintext and keys where the host can read: the members' memory and the cluster's files.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use ramvault::{Geometry, Volume};
use ramvault_harness::memory::EnclaveMemory;
use ramvault_harness::proxy::Parties;
use ramvault_protocol::SectorIndex;

use super::fixture::*;
use super::search::*;
use crate::support::{TestCluster, assert_success};

const SECTORS: Range<u64> = 0..8;

fn write_secrets(volume: &Volume) {
    for sector in SECTORS {
        let version = volume.write(sector, &create_secret(sector)).wait().unwrap();
        // This also sends the value to its home.
        volume.wait_erased(sector, version).wait().unwrap();
    }
}

#[test]
fn no_member_holds_plaintext_or_a_key_of_the_credential() {
    let Some(fixture) = Fixture::start_with_memory_access(&create_options(256)) else { return };
    let keys = get_credential_keys(&fixture.cluster().load_credential().unwrap());
    let secrets: Vec<_> = SECTORS.map(create_secret).chain(keys.map(Vec::from)).collect();
    let secret_searcher = create_searcher(&secrets);
    let assert_no_secret = |phase: &str| {
        for array in [HOME, CACHE] {
            let public_searcher = create_searcher(&[fixture.get_genesis(array).credential_key.into()]);
            for (slot, mappings) in fixture.dump_members(array).iter().enumerate() {
                assert!(has_match(&public_searcher, mappings), "the search must find the public key");
                assert!(!has_match(&secret_searcher, mappings), "{phase}: array {array}, slot {slot}");
            }
        }
    };
    let volume = fixture.attach();
    write_secrets(&volume);
    assert_no_secret("after writes");

    for array in [HOME, CACHE] {
        fixture.kill_members(array, &[0, 1, 2]).unwrap();
        fixture.wait_until_stable(array);
    }
    for sector in SECTORS {
        assert_eq!(volume.read(sector).wait().unwrap().data(), Some(&create_secret(sector)[..]));
    }
    assert_no_secret("after refills and reads");

    // Without acknowledgments or peer links, the write stays provisional.
    let rule = fixture.drop_frames(CACHE, Parties::MEMBERS, Parties::ALL);
    let write = volume.write(0, &create_secret(0));
    fixture.wait_for_members(CACHE, &fixture.list_slots(CACHE), |member| member.provisional_count > 0);
    assert_no_secret("during a write");
    fixture.proxy().remove_rules(&[rule]);
    write.wait().unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

/// Returns the files that hold a fragment of `secrets` as bytes, in hexadecimal, or as a list of decimals.
fn find_files(directory: &Path, secrets: &[Vec<u8>]) -> Vec<PathBuf> {
    let list_encodings = |secret: &Vec<u8>| {
        let texts = [hex::encode(secret), format!("{secret:?}"), serde_json::to_string(secret).unwrap()];
        texts.map(String::into_bytes).into_iter().chain([secret.clone()])
    };
    let searcher = create_searcher(&Vec::from_iter(secrets.iter().flat_map(list_encodings)));
    // The host can rename a temporary file after it was listed.
    let has_secret = |path: &PathBuf| fs::read(path).is_ok_and(|bytes| searcher.is_match(&bytes));
    list_files(directory).into_iter().filter(has_secret).collect()
}

#[test]
fn no_file_holds_sector_data_and_only_the_credential_holds_its_keys() {
    let _guard = lock_cluster();
    let cluster = TestCluster::start(1, 64);
    let command_secret = create_secret(SECTORS.end);
    assert_success(cluster.write_sector(SECTORS.end, &command_secret));
    assert_eq!(assert_success(cluster.read_sector(SECTORS.end)), command_secret);
    write_secrets(&cluster.attach());
    cluster.kill_slots(&[12]);
    cluster.wait_until_healthy();

    let mut sector_data: Vec<_> = SECTORS.map(create_secret).chain([command_secret]).collect();
    let open_memory = |slot| EnclaveMemory::open(cluster.get_pid(HOME, slot), Geometry::STANDARD);
    match (0..10).map(open_memory).collect::<Result<Vec<_>, _>>() {
        Ok(memories) => {
            let (_, stripe) = read_stripe(Geometry::STANDARD, &memories, SectorIndex(0)).unwrap();
            sector_data.extend(encode_shards(Geometry::STANDARD, &stripe))
        }
        Err(error) => {
            assert_eq!(error.kind(), std::io::ErrorKind::PermissionDenied);
            report_missing_memory_access();
        }
    }
    assert_eq!(find_files(cluster.directory(), &sector_data), Vec::<PathBuf>::new());
    let keys = get_credential_keys(&cluster.cluster().load_credential().unwrap()).map(Vec::from);
    assert_eq!(find_files(cluster.directory(), &keys), [cluster.directory().join("credential")]);
}
