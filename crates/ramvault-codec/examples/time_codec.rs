//! Prints the median time of each codec operation on one core, with warm caches.

use std::hint::black_box;
use std::time::Instant;

use ramvault_codec::{DataKey, ErasureCode, Geometry, HeaderCipher, SectorCipher, ShardTagger, StripeId};

fn print_median_time<T>(name: &str, mut operation: impl FnMut() -> T) {
    const CALLS_PER_ROUND: u32 = 2000;
    let mut times: [_; 51] = std::array::from_fn(|_| {
        let start = Instant::now();
        (0..CALLS_PER_ROUND).for_each(|_| drop(black_box(operation())));
        start.elapsed() / CALLS_PER_ROUND
    });
    times.sort();
    println!("{name:36}{:6} ns", times[times.len() / 2].as_nanos());
}

fn main() {
    let id = StripeId { sector: 1, version: 1 };
    let cipher = SectorCipher::new(&DataKey::from_bytes([1; 32]), [2; 32], Geometry::STANDARD);
    let tagger = ShardTagger::new([3; 32]);
    let mut code = ErasureCode::new(Geometry::STANDARD);
    let encrypt = || cipher.encrypt(id, [4; 24], &[5; 16], black_box(&[6; 4096]));
    let stripe = encrypt();
    let mut slots = [[0; 832]; 13];

    print_median_time("encrypt", encrypt);
    let header_cipher = HeaderCipher::new(&DataKey::from_bytes([1; 32]), [2; 32]);
    print_median_time("encrypt a header", || header_cipher.encrypt(id, black_box(&[5; 16])));
    print_median_time("encode 26 shards", || {
        code.encode(&stripe, &mut slots.each_mut().map(|slot| &mut slot[..]))
    });
    print_median_time("encode 1 parity shard", || code.encode_shard(&stripe, 12, &mut slots[12][..416]));
    let shards: Vec<_> = slots.iter().map(|slot| &slot[..416]).enumerate().collect();
    print_median_time("decode from data shards", || code.decode(id, &shards).unwrap());
    print_median_time("decode without 3 data shards", || code.decode(id, &shards[3..]).unwrap());
    print_median_time("copy and decrypt", || cipher.decrypt(id, stripe.clone()).unwrap());
    print_median_time("tag 440 bytes", || tagger.compute_tag([7; 16], black_box(&[8; 440])));
}
