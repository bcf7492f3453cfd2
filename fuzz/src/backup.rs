//! Parses any bytes as a backup's manifest, signed or not, and as the plaintext of a part.
//!
//! It is not a module of the library, so that the transport's tests need no `age`.

use ramvault::ManifestSigningKey;
use ramvault_backup::{Manifest, Part, sign_manifest_body};
use ramvault_codec::SecretBytes;

const CAPACITY: u64 = 1 << 24;
const FORMAT_OFFSET: usize = 16;
const SIGNATURE_BYTES: usize = 64;

/// Returns the format in which `bytes` are a manifest's body, and whether they are a part.
pub fn check_backup_parsers(bytes: &[u8]) -> (Option<usize>, bool) {
    let key = ManifestSigningKey::from_seed([1; 32], [2; 32]);
    let decode_manifest = |bytes: &[u8]| Manifest::decode(bytes, &key.get_verifying_key());
    decode_manifest(bytes).expect_err("a manifest needs a signature");

    // A valid signature lets the input reach the parser.
    let mut file = sign_manifest_body(bytes, &key);
    let mut format_1_file = file[..file.len() - SIGNATURE_BYTES].to_vec();
    format_1_file[FORMAT_OFFSET] = 1;
    format_1_file.extend(key.sign_manifest(&format_1_file));
    let manifests = [&format_1_file, &file].map(|file| decode_manifest(file));
    for manifest in manifests.iter().flatten() {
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
    (manifests.iter().position(Result::is_ok).map(|index| index + 1), part.is_ok())
}
