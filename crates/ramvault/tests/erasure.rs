//! Searches this process, which holds a signer, for a sector's plaintext. The members have only ciphertext.

use std::fs::{self, File};
use std::hint::black_box;
use std::os::unix::fs::FileExt;

use ramvault::testing::TestVolume;
use ramvault::{SECTOR_BYTES, block_on};
use ramvault_codec::SecretBytes;

const PATTERN_BYTES: usize = 16;

/// Computed byte by byte, so that the test itself holds no copy of the pattern.
fn get_pattern_byte(index: usize) -> u8 {
    (black_box(index % PATTERN_BYTES) as u8).wrapping_mul(73) ^ 0xa7
}

fn create_secret() -> SecretBytes {
    let mut secret = SecretBytes::zeroed(SECTOR_BYTES);
    secret.iter_mut().enumerate().for_each(|(index, byte)| *byte = get_pattern_byte(index));
    secret
}

/// Returns the writable mappings that hold the pattern, stacks and free heap blocks included.
fn find_pattern_mappings() -> Vec<String> {
    let (maps, memory) =
        (fs::read_to_string("/proc/self/maps").unwrap(), File::open("/proc/self/mem").unwrap());
    let first_byte = get_pattern_byte(0);
    let is_pattern = |window: &[u8]| {
        window[0] == first_byte
            && window.iter().enumerate().all(|(index, &byte)| byte == get_pattern_byte(index))
    };
    let has_pattern = |line: &&str| {
        let mut bounds = line.split([' ', '-']).map(|bound| u64::from_str_radix(bound, 16).unwrap());
        let (start, end) = (bounds.next().unwrap(), bounds.next().unwrap());
        let mut bytes = SecretBytes::zeroed((end - start) as usize);
        // A mapping may have been removed since it was listed.
        memory.read_exact_at(&mut bytes, start).is_ok() && bytes.windows(PATTERN_BYTES).any(is_pattern)
    };
    maps.lines().filter(|line| line.contains(" rw")).filter(has_pattern).map(str::to_owned).collect()
}

#[test]
fn wait_erased_leaves_no_plaintext_in_the_signer() {
    let cluster = TestVolume::start(64);
    let first = cluster.attach();
    first.write(0, &create_secret()).wait().unwrap();
    block_on(first.close()).unwrap();

    // The second signer decrypts the value, and encrypts it again.
    let second = cluster.attach();
    let copy_value = |current: &ramvault::Sector| current.data().map(SecretBytes::from_slice);
    block_on(second.update(0, copy_value)).unwrap().unwrap();
    assert!(!find_pattern_mappings().is_empty(), "the search must find the value in the read cache");

    let version = second.discard(0).wait().unwrap();
    second.wait_erased(0, version).wait().unwrap();
    assert_eq!(find_pattern_mappings(), Vec::<String>::new());
}
