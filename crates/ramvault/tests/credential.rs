//! Volume creation and the credential file.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use std::time::Duration;

use ramvault::{
    Addresses, ArrayName, ArraySpec, CreateError, Credential, CredentialError, Error, Geometry, Options,
    Refusal, UnsupportedVolume, Volume, VolumeSpec, block_on, create_volume,
};
use ramvault_channel::BootKey;
use ramvault_channel::testing::TestKeys;

fn create_array_spec(keys: &TestKeys, geometry: Geometry) -> ArraySpec {
    let boot_keys = (0..geometry.slot_count()).map(|_| BootKey::generate().get_public_key());
    ArraySpec { geometry, founders: boot_keys.map(|key| (key, keys.create_evidence(key, 1))).collect() }
}

fn create_spec(keys: &TestKeys) -> VolumeSpec {
    VolumeSpec {
        capacity: 1001,
        platform_key: keys.platform_key.get_public_key(),
        release_key: keys.release_key.get_public_key(),
        min_release: 1,
        homes: (0..2).map(|_| create_array_spec(keys, Geometry::STANDARD)).collect(),
        cache: create_array_spec(keys, Geometry::for_cache(5).unwrap()),
        cache_line_count: 128,
    }
}

fn create_credential() -> Credential {
    create_volume(&create_spec(&TestKeys::generate())).unwrap()
}

#[test]
fn creation_sizes_the_arrays_and_generates_new_array_ids() {
    let spec = create_spec(&TestKeys::generate());
    let (first, second) = (create_volume(&spec).unwrap(), create_volume(&spec).unwrap());
    assert_eq!(first.homes().iter().map(|home| home.sector_count).collect::<Vec<_>>(), [501, 501]);
    assert_eq!(first.cache().unwrap().sector_count, 128);
    assert_ne!(first.homes()[0].compute_id(), second.homes()[0].compute_id());
}

#[test]
fn creation_refuses_invalid_evidence_and_shapes() {
    let keys = TestKeys::generate();
    let get_error = |change: &dyn Fn(&mut VolumeSpec)| {
        let mut spec = create_spec(&keys);
        change(&mut spec);
        create_volume(&spec).unwrap_err()
    };
    assert_eq!(
        get_error(&|spec| spec.homes[1].founders[4].0 = BootKey::generate().get_public_key()),
        CreateError::Evidence { array: ArrayName::Home(1), slot: 4, refusal: Refusal::InvalidQuote }
    );
    assert!(matches!(
        get_error(&|spec| spec.release_key = TestKeys::generate().release_key.get_public_key()),
        CreateError::Evidence { refusal: Refusal::UnsignedBinary { .. }, .. }
    ));
    assert!(matches!(
        get_error(&|spec| spec.min_release = 2),
        CreateError::Evidence { refusal: Refusal::RetiredRelease { .. }, .. }
    ));
    assert_eq!(
        get_error(&|spec| spec.homes[1].founders[2] = spec.homes[0].founders[0].clone()),
        CreateError::DuplicateEnclave { array: ArrayName::Home(1), slot: 2 }
    );
    assert_eq!(
        get_error(&|spec| spec.homes[0].geometry = Geometry::new(10, 3, 32).unwrap()),
        CreateError::SectorSize { array: ArrayName::Home(0), actual: 256 }
    );
    assert!(matches!(get_error(&|spec| spec.homes[0].founders.truncate(12)), CreateError::Genesis { .. }));
    let use_large_shards = |spec: &mut VolumeSpec| {
        spec.homes[0].geometry = Geometry::new(2, 1, 2080).unwrap();
        spec.homes[0].founders.truncate(3);
    };
    assert!(get_error(&use_large_shards).to_string().contains("shard_bytes is 2080"));
    assert!(matches!(get_error(&|spec| spec.cache_line_count = 0), CreateError::Genesis { .. }));
    assert_eq!(get_error(&|spec| spec.cache.geometry = Geometry::STANDARD), CreateError::CacheGeometry);
    assert!(matches!(get_error(&|spec| spec.capacity = 0), CreateError::Layout(_)));
    assert!(matches!(get_error(&|spec| spec.homes.clear()), CreateError::Layout(_)));
}

#[test]
fn file_round_trips_is_owner_only_and_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("credential");
    let credential = create_credential();
    credential.save(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    assert!(matches!(create_credential().save(&path), Err(CredentialError::Io { .. })));
    assert_eq!(Credential::load(&path).unwrap().to_bytes(), credential.to_bytes());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);

    fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
    assert!(matches!(Credential::load(&path), Err(CredentialError::Permissions { mode: 0o640, .. })));
    assert!(matches!(Credential::load(directory.path()), Err(CredentialError::NotACredential)));
}

#[test]
fn parser_refuses_every_truncation_and_changed_byte() {
    let bytes = create_credential().to_bytes();
    for index in 0..bytes.len() {
        assert!(Credential::from_bytes(&bytes[..index]).is_err(), "length {index}");
        let mut changed = bytes.clone();
        changed[index] ^= 2;
        let error = Credential::from_bytes(&changed).unwrap_err();
        match index {
            0..20 => assert!(matches!(error, CredentialError::NotACredential)),
            20..24 => assert!(matches!(error, CredentialError::UnsupportedVersion { .. })),
            _ => assert!(matches!(error, CredentialError::Damaged { .. })),
        }
    }
}

#[test]
fn parser_refuses_the_volumes_that_only_release_0_3_0_serves() {
    let credential = create_credential();
    let cases = [
        (None, UnsupportedVolume::NoCacheArray),
        (Some(&credential.homes()[0]), UnsupportedVolume::CacheArrayWithoutLabels),
    ];
    for (cache, expected) in cases {
        let contents = postcard::to_vec(&(credential.capacity(), credential.homes(), cache)).unwrap();
        let mut bytes = [&credential.to_bytes()[..24], &contents, &[1; 64]].concat();
        bytes.extend(ramvault_codec::compute_digest(&bytes));
        let error = Credential::from_bytes(&bytes).unwrap_err();
        assert!(matches!(error, CredentialError::Unsupported(actual) if actual == expected), "{error}");
        assert!(
            error.to_string().contains("with release 0.3.0, run `ramvault upgrade`, then `ramvault migrate`")
        );
    }
}

#[test]
fn debug_output_has_no_key() {
    let expected = "Credential { capacity: 1001, home_count: 2, .. }";
    assert_eq!(format!("{:?}", create_credential()), expected);
}

#[test]
fn attach_refuses_invalid_options_and_mismatched_addresses() {
    let (credential, addresses) = (create_credential(), Addresses::default());
    let get_message = |options| match block_on(Volume::attach_with_options(&credential, &addresses, options))
    {
        Err(Error::InvalidConfiguration(message)) => message,
        other => panic!("expected InvalidConfiguration, actual {other:?}"),
    };
    assert_eq!(get_message(Options::default()), "addresses list 0 home arrays, and the credential has 2");
    let options = Options { home_thread_count: Some(0), ..Options::default() };
    assert_eq!(get_message(options), "home_thread_count is 0, expected at least 1");
    type Case = (fn(&mut Options), &'static str);
    let cases: [Case; 7] = [
        (|options| options.attach_timeout = Duration::MAX, "attach_timeout is"),
        (|options| options.operation_timeout = Duration::MAX, "operation_timeout is"),
        (|options| options.operation_timeout = Duration::ZERO, "operation_timeout is"),
        (|options| options.max_open_operations = 0, "max_open_operations is 0, expected at least 1"),
        (|options| options.max_open_operations = usize::MAX, "max_open_operations is"),
        (|options| options.sender_thread_count = 65, "sender_thread_count is 65, expected at most 64"),
        (|options| options.tuning.home_spare_delay = Some(Duration::MAX), "tuning.home_spare_delay is"),
    ];
    for (change_options, expected) in cases {
        let mut options = Options::default();
        change_options(&mut options);
        let message = get_message(options);
        assert!(message.starts_with(expected), "{message}");
    }
}

#[test]
fn the_credential_of_a_migration_target_pins_its_source() {
    let spec = create_spec(&TestKeys::generate());
    let source = create_volume(&spec).unwrap().compute_volume_id();
    let bytes = ramvault::create_migration_target(&spec, source).unwrap().to_bytes();
    assert_eq!(bytes[20..24], 2u32.to_le_bytes(), "release 0.3.0 would read it");
    let target = Credential::from_bytes(&bytes).unwrap();
    for genesis in target.homes().iter().chain(target.cache()) {
        assert_eq!(genesis.create_first_record().lifecycle, ramvault::Lifecycle::Importing { source });
        let active_genesis = ramvault::Genesis { import_source: None, ..genesis.clone() };
        assert_ne!(
            active_genesis.compute_id(),
            genesis.compute_id(),
            "a host could start the array as active"
        );
    }
}
