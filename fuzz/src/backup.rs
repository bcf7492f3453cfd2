//! Parses any bytes as a backup's manifest, signed or not, and as the plaintext of a part.
//!
//! It is not a module of the library, so that the transport's tests need no `age`.

use ramvault::ManifestSigningKey;
use ramvault_backup::{Manifest, Part, sign_manifest_body};
use ramvault_codec::SecretBytes;

const CAPACITY: u64 = 1 << 24;

/// Returns whether `bytes` are a manifest's body, and whether they are a part.
pub fn check_backup_parsers(bytes: &[u8]) -> (bool, bool) {
    let key = ManifestSigningKey::from_seed([1; 32], [2; 32]);
    let decode_manifest = |bytes: &[u8]| Manifest::decode(bytes, &key.get_verifying_key());
    decode_manifest(bytes).expect_err("a manifest needs a signature");

    // A valid signature lets the input reach the parser.
    let mut file = sign_manifest_body(bytes, &key);
    let manifest = decode_manifest(&file);
    if let Ok(manifest) = &manifest {
        assert_eq!(decode_manifest(&manifest.encode(&key)).as_ref(), Ok(manifest));
        let _ = (manifest.get_name(), manifest.get_bytes(), manifest.get_age());
    }
    let index = bytes.iter().map(|&byte| usize::from(byte)).sum::<usize>() % file.len();
    decode_manifest(&file[..index]).expect_err("a truncated manifest is refused");
    file[index] ^= 1 << (bytes.len() % 8);
    decode_manifest(&file).expect_err("an altered manifest is refused");

    let part = Part::parse(SecretBytes::from_slice(bytes), CAPACITY);
    if let Ok(part) = &part {
        let mut encoding = Vec::new();
        for record in part.iter_records() {
            assert!(u64::from(record.sector) < CAPACITY);
            record.encode(&mut encoding).unwrap();
        }
        assert_eq!(encoding, bytes);
    }
    (manifest.is_ok(), part.is_ok())
}
