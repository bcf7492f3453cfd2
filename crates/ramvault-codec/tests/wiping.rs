//! No plaintext, ciphertext or shard remains in freed heap memory.

mod support;

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::{Cell, RefCell};

use ramvault_codec::{DataKey, ErasureCode, Geometry, SecretBytes};
use support::{ID, create_cipher, create_stripe, encode_shards, select_shards};

const MAX_PATTERNS: usize = 32;
type Pattern = [u8; 16];

thread_local! {
    static PATTERNS: RefCell<[Option<Pattern>; MAX_PATTERNS]> = const { RefCell::new([None; MAX_PATTERNS]) };
    static MATCH_COUNT: Cell<usize> = const { Cell::new(0) };
}

/// Counts the freed blocks that contain one of the calling thread's `PATTERNS`.
struct ScanningAllocator;

#[global_allocator]
static ALLOCATOR: ScanningAllocator = ScanningAllocator;

// SAFETY: Every block comes from `System`, and returns to it with the same layout.
unsafe impl GlobalAlloc for ScanningAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's guarantees for `layout` are those that `System` requires.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The block is still allocated, and `alloc` initialized it.
        let block = unsafe { std::slice::from_raw_parts(pointer, layout.size()) };
        let contains_pattern =
            |pattern: &Pattern| block.windows(pattern.len()).any(|window| window == pattern);
        if PATTERNS.with_borrow(|patterns| patterns.iter().flatten().any(contains_pattern)) {
            MATCH_COUNT.set(MATCH_COUNT.get() + 1);
        }
        // SAFETY: `pointer` came from `System` with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns how many blocks that `action` frees contain the first bytes of one of `secrets`.
fn count_unwiped_blocks(secrets: &[&[u8]], action: impl FnOnce()) -> usize {
    PATTERNS
        .set(std::array::from_fn(|index| secrets.get(index).map(|secret| *secret.first_chunk().unwrap())));
    action();
    PATTERNS.set([None; MAX_PATTERNS]);
    MATCH_COUNT.take()
}

#[test]
fn the_scan_finds_a_plain_vector() {
    assert_eq!(count_unwiped_blocks(&[&[7; 16]], || drop(std::hint::black_box(vec![7u8; 100]))), 1);
}

#[test]
fn secret_bytes_are_wiped_on_growth_truncation_and_drop() {
    let unwiped_count = count_unwiped_blocks(&[&[7; 16]], || {
        let mut bytes = SecretBytes::from_slice(&[7; 100]);
        for _ in 0..10 {
            bytes.extend_from_slice(&[7; 1000]);
            bytes.append_zeroed(1000).fill(7);
        }
        assert_eq!(*bytes, [7; 20_100]);
        bytes.clone().clear();
        bytes.truncate(50);
        std::hint::black_box(&bytes);
        drop(std::hint::black_box(Box::new(DataKey::from_bytes([7; 32]))));
    });
    assert_eq!(unwiped_count, 0);
}

#[test]
fn encoding_and_decoding_leave_no_plaintext_or_shard() {
    let geometry = Geometry::STANDARD;
    let shards = encode_shards(geometry, &create_stripe(geometry, 0));
    let body = [4; 4096];
    let secrets: Vec<&[u8]> = shards.iter().map(Vec::as_slice).chain([&body[..], &[3; 16]]).collect();
    let mut received = select_shards(&shards, 3..16);
    received[1].1 = &shards[0];
    let unwiped_count = count_unwiped_blocks(&secrets, || {
        let mut code = ErasureCode::new(geometry);
        let mut slots = [[0; 832]; 13];
        let stripe = create_cipher(Geometry::STANDARD).encrypt(ID, [0; 24], &[3; 16], &body);
        code.encode(&stripe, &mut slots.each_mut().map(|slot| &mut slot[..]));
        code.encode_shard(&stripe, 25, &mut slots[0][..416]);
        assert!(code.decode(ID, &received[..10]).is_err());
        let (_, decrypted) =
            create_cipher(Geometry::STANDARD).decrypt(ID, code.decode(ID, &received).unwrap()).unwrap();
        assert_eq!(*decrypted, body);
    });
    assert_eq!(unwiped_count, 0);
}

#[test]
fn debug_output_is_redacted() {
    assert_eq!(format!("{:?}", SecretBytes::from_slice(&[7; 3])), "SecretBytes(3 bytes)");
    assert_eq!(format!("{:?}", DataKey::from_bytes([7; 32])), "DataKey(redacted)");
}

#[test]
fn secret_bytes_deserialize_from_one_byte_string() {
    assert_eq!(*postcard::from_bytes::<SecretBytes>(&[3, 7, 8, 9]).unwrap(), [7, 8, 9]);
}
