//! The sector cipher and the shard tags bind everything that they claim to.

mod support;

use proptest::prelude::*;
use ramvault_codec::{
    DataKey, DecryptError, ErasureCode, Geometry, SectorCipher, ShardTagger, StripeId, compute_digest,
};
use support::{ID, create_cipher, create_proptest_config, create_stripe};
use twox_hash::XxHash3_64;

fn format_hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn decryption_requires_the_same_key_array_sector_and_version() {
    let stripe = create_stripe(Geometry::STANDARD, 0);
    for (key, array_id, id) in
        [(9, 2, ID), (1, 9, ID), (1, 2, StripeId { sector: 8, ..ID }), (1, 2, StripeId { version: 43, ..ID })]
    {
        let cipher = SectorCipher::new(&DataKey::from_bytes([key; 32]), [array_id; 32], Geometry::STANDARD);
        assert_eq!(cipher.decrypt(id, stripe.clone()), Err(DecryptError { id }));
    }
}

#[test]
fn a_modified_stripe_with_a_recomputed_checksum_fails_decryption() {
    let stripe = create_stripe(Geometry::STANDARD, 0);
    let seed = XxHash3_64::oneshot(&[&ID.sector.to_le_bytes()[..], &ID.version.to_le_bytes()].concat());
    let mut code = ErasureCode::new(Geometry::STANDARD);
    for offset in 0..4152 {
        let mut bytes = stripe.as_bytes()[..4152].to_vec();
        bytes[offset] ^= 1;
        bytes.extend(XxHash3_64::oneshot_with_seed(seed, &bytes).to_le_bytes());
        let modified = code.decode(ID, &Vec::from_iter(bytes.chunks(416).enumerate())).unwrap();
        assert!(create_cipher(Geometry::STANDARD).decrypt(ID, modified).is_err(), "offset {offset}");
    }
}

/// Stripes outlive the build that wrote them, so a dependency update must not change their bytes.
#[test]
fn the_stripe_format_is_stable() {
    let stripe = create_stripe(Geometry::STANDARD, 0);
    assert_eq!(
        format_hex(&compute_digest(stripe.as_bytes())),
        "b4c3d1da88cb1940c899f1a00bb4c7b0a8ba17feab84e92822b5d5b22748421e"
    );
}

#[test]
fn the_digest_is_sha256() {
    let expected = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(format_hex(&compute_digest(b"abc")), expected);
}

#[test]
fn a_tag_depends_on_every_byte_of_key_nonce_and_message() {
    let verify_tag = |bytes: &[u8]| {
        let (key, rest) = bytes.split_first_chunk().unwrap();
        let (nonce, rest) = rest.split_first_chunk().unwrap();
        let (tag, message) = rest.split_first_chunk().unwrap();
        ShardTagger::new(*key).verify_tag(*nonce, message, tag)
    };
    let tag = ShardTagger::new([1; 32]).compute_tag([2; 16], &[0; 440]);
    let mut bytes = [&[1; 32][..], &[2; 16], &tag, &[0; 440]].concat();
    assert!(verify_tag(&bytes));
    assert!(!verify_tag(&bytes[..bytes.len() - 1]), "a message without its trailing zero");
    for offset in 0..bytes.len() {
        bytes[offset] ^= 1;
        assert!(!verify_tag(&bytes), "offset {offset}");
        bytes[offset] ^= 1;
    }
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn decryption_inverts_encryption(
        sector: u32, version: u64, nonce: [u8; 24], header: [u8; 16],
        body in prop::collection::vec(any::<u8>(), 0..=4096),
    ) {
        let id = StripeId { sector, version };
        let stripe = create_cipher(Geometry::STANDARD).encrypt(id, nonce, &header, &body);
        prop_assert_eq!(stripe.as_bytes().len(), body.len() + 64);
        prop_assert!(!stripe.as_bytes().windows(16).any(|window| window == header || body.starts_with(window)));
        let (decrypted_header, decrypted_body) = create_cipher(Geometry::STANDARD).decrypt(id, stripe).unwrap();
        prop_assert_eq!((decrypted_header, &decrypted_body[..]), (header, &body[..]));
    }
}
