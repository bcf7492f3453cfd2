//! The erasure code against an independent implementation, and against missing and corrupt shards.

mod support;

use proptest::prelude::*;
use proptest::sample::subsequence;
use ramvault_codec::{DecodeError, ErasureCode, Geometry, GeometryError, StripeId};
use reed_solomon_erasure::galois_8;
use support::{ID, create_cipher, create_proptest_config, create_stripe, encode_shards, select_shards};

const STANDARD: Geometry = Geometry::STANDARD;

fn generate_geometry() -> impl Strategy<Value = Geometry> {
    (2..16usize, 1..7usize, 1..15usize).prop_filter_map("invalid geometry", |(data, parity, blocks)| {
        Geometry::new(data, parity, 32 * blocks).ok()
    })
}

/// Returns the shard indices of each subset of `size` among `count`, as a bit mask.
fn list_subsets(count: usize, size: u32) -> impl Iterator<Item = u32> {
    (0..1u32 << count).filter(move |mask| mask.count_ones() == size)
}

fn list_indices(mask: u32) -> impl Iterator<Item = usize> {
    (0..32).filter(move |index| mask >> index & 1 == 1)
}

#[test]
fn every_kernel_of_this_cpu_computes_every_field_product() {
    let field: Vec<u8> = (0..=255).collect();
    for kernels in
        ["scalar", "ssse3", "avx2", "gfni", "neon"].into_iter().filter_map(rusty_erasure::kernels_named)
    {
        for &coefficient in &field {
            let mut products = [0xee; 256];
            (kernels.encode)(&(kernels.init)(&[coefficient]), &[&field], &mut [&mut products]);
            let expected: Vec<u8> = field.iter().map(|&value| galois_8::mul(coefficient, value)).collect();
            assert_eq!(products, expected[..], "{} with coefficient {coefficient}", kernels.name);
        }
    }
}

#[test]
fn every_subset_of_10_shards_decodes() {
    let geometry = Geometry::new(10, 3, 32).unwrap();
    let stripe = create_stripe(geometry, 0);
    let shards = encode_shards(geometry, &stripe);
    let decode_subsets = |remainder: u32| {
        let mut code = ErasureCode::new(geometry);
        let masks = list_subsets(26, 10).filter(|mask| mask % 4 == remainder);
        let decode_subset = |&mask: &u32| {
            let decoded = code.decode(ID, &select_shards(&shards, list_indices(mask)));
            assert_eq!(decoded.as_ref(), Ok(&stripe), "shards {mask:026b}");
        };
        masks.inspect(decode_subset).count()
    };
    let subset_count: usize = std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|remainder| scope.spawn(move || decode_subsets(remainder)));
        threads.into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert_eq!(subset_count, 5_311_735);
}

/// ISA-L's `gf_gen_rs_matrix` is singular for these rows; the first set is from intel/isa-l#10.
#[test]
fn survivor_sets_that_are_singular_in_a_vandermonde_matrix_decode() {
    let stripe = create_stripe(STANDARD, 0);
    let shards = encode_shards(STANDARD, &stripe);
    for indices in [[0, 1, 2, 3, 4, 6, 7, 10, 12, 15], [0, 1, 2, 3, 5, 6, 8, 10, 11, 14]] {
        assert_eq!(
            ErasureCode::new(STANDARD).decode(ID, &select_shards(&shards, indices)),
            Ok(stripe.clone())
        );
    }
}

#[test]
fn any_3_slots_may_be_zeroed_or_hold_another_write() {
    let stripe = create_stripe(STANDARD, 0);
    let shards = encode_shards(STANDARD, &stripe);
    let mut code = ErasureCode::new(STANDARD);
    for wrong_shards in [vec![vec![0; 416]; 26], encode_shards(STANDARD, &create_stripe(STANDARD, 1))] {
        for wrong_slots in (1..=3).flat_map(|size| list_subsets(13, size)) {
            let mut received = select_shards(&shards, 0..13);
            list_indices(wrong_slots).for_each(|slot| received[slot].1 = &wrong_shards[slot]);
            assert_eq!(code.decode(ID, &received).as_ref(), Ok(&stripe), "slots {wrong_slots:013b}");
        }
    }
}

#[test]
fn a_fourth_corrupt_slot_is_an_error() {
    let mut shards = encode_shards(STANDARD, &create_stripe(STANDARD, 0));
    for slot in [0, 4, 9, 12] {
        shards[slot][slot] ^= 1;
    }
    let result = ErasureCode::new(STANDARD).decode(ID, &select_shards(&shards, 0..13));
    assert_eq!(result, Err(DecodeError::ChecksumMismatch));
}

#[test]
fn shards_of_another_sector_or_version_are_an_error() {
    let shards = encode_shards(STANDARD, &create_stripe(STANDARD, 0));
    for id in [StripeId { sector: 8, ..ID }, StripeId { version: 41, ..ID }] {
        let result = ErasureCode::new(STANDARD).decode(id, &select_shards(&shards, 0..26));
        assert_eq!(result, Err(DecodeError::ChecksumMismatch));
    }
}

#[test]
fn repeated_and_malformed_shards_do_not_count() {
    let shards = encode_shards(STANDARD, &create_stripe(STANDARD, 0));
    let mut received = select_shards(&shards, (0..9).chain([0]));
    received.extend([
        (26, &shards[9][..]),
        (usize::MAX, &shards[9][..]),
        (9, &shards[9][1..]),
        (10, &[][..]),
    ]);
    let result = ErasureCode::new(STANDARD).decode(ID, &received);
    assert_eq!(result, Err(DecodeError::TooFewShards { available: 9, required: 10 }));
}

#[test]
fn invalid_geometries_are_rejected_also_when_deserialized() {
    assert!(matches!(Geometry::new(12, 5, 416), Err(GeometryError::TooManySlots { .. })));
    assert!(matches!(Geometry::new(usize::MAX, 1, 416), Err(GeometryError::TooManySlots { .. })));
    assert!(matches!(Geometry::new(5, 3, 416), Err(GeometryError::InvalidParityCount { .. })));
    assert!(matches!(Geometry::new(5, 0, 416), Err(GeometryError::InvalidParityCount { .. })));
    assert!(matches!(Geometry::new(10, 3, 410), Err(GeometryError::InvalidShardLength { .. })));
    assert!(matches!(Geometry::new(2, 1, 32), Err(GeometryError::StripeTooShort { .. })));
    assert_eq!(postcard::from_bytes(&[10, 3, 32]).ok(), Geometry::new(10, 3, 32).ok());
    assert!(postcard::from_bytes::<Geometry>(&[8, 5, 32]).is_err());
    assert!(matches!(Geometry::new(3, 2, 32), Err(GeometryError::StripeTooShort { .. })));
    assert!(matches!(Geometry::new(0, 2, 32), Err(GeometryError::StripeTooShort { .. })));
}

#[test]
fn the_cache_geometry_has_the_standard_slots_tolerance_and_body_without_spares() {
    let get_contract = |geometry: Geometry| {
        [geometry.slot_count(), geometry.read_quorum(), geometry.loss_tolerance(), geometry.body_bytes()]
    };
    assert_eq!([STANDARD, Geometry::CACHE].map(get_contract), [[13, 10, 3, 4096]; 2]);
    assert_eq!(Geometry::new(7, 6, 608), Ok(Geometry::CACHE));
    assert_eq!((Geometry::CACHE.has_spares(), Geometry::CACHE.write_quorum()), (false, 10));
}

#[test]
fn any_7_primaries_of_the_cache_geometry_decrypt() {
    let geometry = Geometry::CACHE;
    let shards = encode_shards(geometry, &create_stripe(geometry, 0));
    let mut code = ErasureCode::new(geometry);
    for mask in list_subsets(13, 7) {
        let stripe = code.decode(ID, &select_shards(&shards, list_indices(mask))).unwrap();
        let (header, body) = create_cipher(geometry).decrypt(ID, stripe).unwrap();
        assert_eq!((header, &body[..]), ([3; 16], &[4; 4096][..]));
    }
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn quorums_intersect(geometry in generate_geometry()) {
        let excluded_count = geometry.slot_count() - geometry.read_quorum();
        prop_assert!(geometry.shards_per_slot() * (geometry.write_quorum() - excluded_count) >= geometry.data_count());
        prop_assert!(2 * geometry.majority_quorum() > geometry.slot_count());
prop_assert!(geometry.write_quorum() >= geometry.majority_quorum());
prop_assert!(geometry.blocking_quorum() + geometry.majority_quorum() > geometry.slot_count());
        prop_assert!(geometry.write_quorum() > excluded_count);
        prop_assert!(geometry.write_quorum() <= geometry.slot_count() - geometry.loss_tolerance());
    }

    #[test]
    fn shards_equal_those_of_a_second_encoder(geometry in generate_geometry(), seed: u8) {
        let stripe = create_stripe(geometry, seed);
        let sources: Vec<&[u8]> = stripe.as_bytes().chunks(geometry.shard_bytes()).collect();
        let code = ErasureCode::new(geometry);
        for (row, shard) in encode_shards(geometry, &stripe).into_iter().enumerate() {
            let mut expected = vec![0; geometry.shard_bytes()];
            for (column, source) in sources.iter().enumerate() {
                let coefficient =
                    if row < sources.len() { u8::from(row == column) } else { galois_8::div(1, (row ^ column) as u8) };
                galois_8::mul_slice_xor(coefficient, source, &mut expected);
            }
            let mut single_shard = vec![0xee; geometry.shard_bytes()];
            code.encode_shard(&stripe, row, &mut single_shard);
            prop_assert_eq!(&shard, &expected);
            prop_assert_eq!(&single_shard, &expected);
        }
    }

    #[test]
    fn decoding_succeeds_exactly_when_enough_intact_shards_remain(
        (geometry, indices, corrupt_slots) in generate_geometry().prop_flat_map(|geometry| {
            let shard_count = 2 * geometry.slot_count();
            let indices = subsequence(Vec::from_iter(0..shard_count), 0..=shard_count).prop_shuffle();
            (Just(geometry), indices, subsequence(Vec::from_iter(0..geometry.slot_count()), 0..=geometry.loss_tolerance()))
        }),
    ) {
        let stripe = create_stripe(geometry, 0);
        let mut shards = encode_shards(geometry, &stripe);
        let is_corrupt = |index: &usize| corrupt_slots.contains(&(index % geometry.slot_count()));
        (0..shards.len()).filter(is_corrupt).for_each(|index| shards[index][index] ^= 0x5a);
        let intact_count = indices.iter().filter(|index| !is_corrupt(index)).count();
        let decoded = ErasureCode::new(geometry).decode(ID, &select_shards(&shards, indices));
        prop_assert_eq!(decoded.ok(), (intact_count >= geometry.data_count()).then_some(stripe));
    }
}
