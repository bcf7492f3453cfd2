//! Searches this process, which holds a signer, for a sector's plaintext. The members have only ciphertext.

use std::fs::{self, File};
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use ramvault::testing::TestVolume;
use ramvault::{Options, SECTOR_BYTES, Volume, block_on};
use ramvault_codec::SecretBytes;

const PATTERN_BYTES: usize = 16;

/// The tests share one process, so each would find the other's value.
static PATTERN_LOCK: Mutex<()> = Mutex::new(());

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
    // Only root can open `/proc/self/mem` of a process that the library has made non-dumpable.
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::Dumpable).unwrap();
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

/// Sector 0 holds the secret.
fn check_erasure(volume: &Volume) {
    let copy_value = |current: &ramvault::Sector| current.data().map(SecretBytes::from_slice);
    block_on(volume.update(0, copy_value)).unwrap().unwrap();
    assert!(!find_pattern_mappings().is_empty(), "the search must find the value in the read cache");

    let version = volume.discard(0).wait().unwrap();
    volume.wait_erased(0, version).wait().unwrap();
    assert_eq!(find_pattern_mappings(), Vec::<String>::new());
}

#[test]
fn wait_erased_leaves_no_plaintext_in_the_signer() {
    let _guard = PATTERN_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let cluster = TestVolume::start(64);
    let first = cluster.attach();
    first.write(0, &create_secret()).wait().unwrap();
    block_on(first.close()).unwrap();

    // The second signer decrypts the value, and encrypts it again.
    check_erasure(&cluster.attach());
}

#[test]
fn wait_erased_leaves_no_plaintext_in_the_signer_under_load() {
    const SECTOR_COUNT: u64 = 512;
    let _guard = PATTERN_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let cluster = TestVolume::start(SECTOR_COUNT);
    // The secret then shares entries with other writes, and passes through the sender threads.
    let options =
        Options { sender_thread_count: 2, operation_timeout: Duration::from_secs(60), ..Options::default() };
    let volume =
        block_on(Volume::attach_with_options(&cluster.credential, &cluster.addresses, options)).unwrap();
    thread::scope(|scope| {
        let checker = scope.spawn(|| {
            for _ in 0..5 {
                volume.write(0, &create_secret()).wait().unwrap();
                check_erasure(&volume);
            }
        });
        while !checker.is_finished() {
            let writes: Vec<_> = (1..SECTOR_COUNT).map(|sector| volume.write(sector, &[1])).collect();
            writes.into_iter().for_each(|write| _ = write.wait().unwrap());
        }
    });
}
