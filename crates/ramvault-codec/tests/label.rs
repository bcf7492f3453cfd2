//! The first bytes of a stripe's shards decode to its authenticated header.

mod support;

use ramvault_codec::{DecodeError, ErasureCode, Geometry, StripeId, compute_digest};
use support::{ID, create_cipher, create_stripe, encode_shards, select_shards};
use twox_hash::XxHash3_64;

fn encode_label_shards(geometry: Geometry, seed: u8) -> Vec<Vec<u8>> {
    let mut shards = encode_shards(geometry, &create_stripe(geometry, seed));
    shards.iter_mut().for_each(|shard| shard.truncate(geometry.get_label_geometry().unwrap().shard_bytes()));
    shards
}

#[test]
fn any_data_count_shards_give_the_header_and_the_body_is_intact() {
    let shapes = [(7, 6, 608), (6, 8, 736), (5, 10, 864), (7, 6, 32), (3, 2, 64), (2, 2, 96), (1, 2, 160)];
    for (data_count, parity_count, shard_bytes) in shapes {
        let geometry = Geometry::new(data_count, parity_count, shard_bytes).unwrap();
        let (cipher, shards) = (create_cipher(geometry), encode_label_shards(geometry, 1));
        let mut code = ErasureCode::new(geometry.get_label_geometry().unwrap());
        for mask in
            (0..1_u32 << geometry.slot_count()).filter(|mask| mask.count_ones() as usize == data_count)
        {
            let slots = (0..geometry.slot_count()).filter(|slot| mask >> slot & 1 == 1);
            let label = code.decode(ID, &select_shards(&shards, slots)).unwrap();
            assert_eq!(cipher.decrypt_label(ID, label), Ok([3; 16]));
        }
        let body = Vec::from_iter((0..geometry.body_bytes()).map(|offset| (offset % 251) as u8));
        let (header, decrypted) = cipher.decrypt(ID, cipher.encrypt(ID, [1; 24], &[3; 16], &body)).unwrap();
        assert_eq!((header, &decrypted[..]), ([3; 16], &body[..]));
    }
    assert_eq!(Geometry::STANDARD.get_label_geometry(), None);
}

#[test]
fn every_cache_geometry_has_labels_and_the_standard_body() {
    assert_eq!(Geometry::for_cache(3), Ok(Geometry::CACHE));
    for loss_tolerance in 3..=5 {
        let geometry = Geometry::for_cache(loss_tolerance).unwrap();
        assert!(geometry.get_label_geometry().is_some());
        assert_eq!((geometry.body_bytes(), geometry.read_quorum()), (4096, 10));
        assert_eq!((geometry.loss_tolerance(), geometry.slot_count()), (loss_tolerance, 10 + loss_tolerance));
    }
}

#[test]
fn a_label_of_another_write_or_with_a_modified_byte_is_refused() {
    let (cipher, shards) = (create_cipher(Geometry::CACHE), encode_label_shards(Geometry::CACHE, 1));
    let mut code = ErasureCode::new(Geometry::CACHE.get_label_geometry().unwrap());
    let other_id = StripeId { version: 43, ..ID };
    assert_eq!(code.decode(other_id, &select_shards(&shards, 0..7)), Err(DecodeError::ChecksumMismatch));
    let label = code.decode(ID, &select_shards(&shards, 0..7)).unwrap();
    assert!(cipher.decrypt_label(other_id, label.clone()).is_err());
    assert!(cipher.decrypt(ID, label.clone()).is_err());

    let seed = XxHash3_64::oneshot(&[&ID.sector.to_le_bytes()[..], &ID.version.to_le_bytes()].concat());
    for offset in 0..62 {
        let mut bytes = label.as_bytes()[..62].to_vec();
        bytes[offset] ^= 1;
        bytes.extend(XxHash3_64::oneshot_with_seed(seed, &bytes).to_le_bytes());
        let modified = code.decode(ID, &Vec::from_iter(bytes.chunks(10).enumerate())).unwrap();
        assert!(cipher.decrypt_label(ID, modified).is_err(), "offset {offset}");
    }
}

/// The label and the body share their 24 random nonce bytes, and must not share a key stream.
#[test]
fn the_label_has_its_own_key_stream() {
    let stripe = create_cipher(Geometry::CACHE).encrypt(ID, [1; 24], &[0; 16], &[0; 4096]);
    assert_ne!(stripe.as_bytes()[..10], stripe.as_bytes()[10..20]);
}

#[test]
fn the_format_of_a_stripe_with_a_label_is_stable() {
    let digest = compute_digest(create_stripe(Geometry::CACHE, 0).as_bytes());
    assert_eq!(digest[..8], [131, 187, 67, 236, 55, 206, 39, 66]);
}
