//! The AEAD of one direction of a session. Its nonce is the frame's counter.

use aegis::aegis256x2::Aegis256X2;
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use zeroize::Zeroizing;

pub(crate) const TAG_BYTES: usize = 16;
const FIRST_AEGIS_VERSION: u16 = 6;

pub(crate) enum FrameCipher {
    /// For protocol version 5.
    AesGcm(LessSafeKey),
    /// Without 512-bit AES, it takes a fraction of the time of AES-GCM (`journal/session-cipher.md`). The key is on
    /// the heap, so that a move leaves no copy.
    Aegis(Box<Zeroizing<[u8; 32]>>),
}

impl FrameCipher {
    /// The handshake authenticates `version`, so no `key` serves both ciphers.
    pub fn new(key: &[u8; 32], version: u16) -> Self {
        if version < FIRST_AEGIS_VERSION {
            let key = UnboundKey::new(&AES_256_GCM, key).expect("AES-256 takes 32 bytes");
            return Self::AesGcm(LessSafeKey::new(key));
        }
        let mut stored_key = Box::<Zeroizing<[u8; 32]>>::default();
        stored_key.copy_from_slice(key);
        Self::Aegis(stored_key)
    }

    /// Fills `output` with the ciphertext of `head` and `tail`, and then the tag.
    pub fn encrypt_parts(&self, counter: u64, head: &[u8], tail: &[u8], output: &mut [u8]) {
        let (head_output, rest) = output.split_at_mut(head.len());
        match self {
            Self::AesGcm(key) => key
                .seal_out_of_place_scatter(
                    create_gcm_nonce(counter),
                    Aad::empty(),
                    head,
                    head_output,
                    tail,
                    rest,
                )
                .expect("output fits the payload, which is far below the AES-GCM input limit"),
            Self::Aegis(key) => {
                let (tail_output, tag) = rest.split_at_mut(tail.len());
                let mut encryptor = Aegis256X2::<TAG_BYTES>::new(key, &create_nonce(counter)).encryptor(&[]);
                encryptor.update(head, head_output);
                encryptor.update(tail, tail_output);
                tag.copy_from_slice(&encryptor.finalize());
            }
        }
    }

    /// Decrypts a ciphertext and its tag in place. Returns `None` if the tag is wrong or missing.
    pub fn decrypt_in_place<'a>(&self, counter: u64, bytes: &'a mut [u8]) -> Option<&'a mut [u8]> {
        match self {
            Self::AesGcm(key) => key.open_in_place(create_gcm_nonce(counter), Aad::empty(), bytes).ok(),
            Self::Aegis(key) => {
                let (payload, tag) = bytes.split_last_chunk_mut::<TAG_BYTES>()?;
                Aegis256X2::new(key, &create_nonce(counter)).decrypt_in_place(payload, tag, &[]).ok()?;
                Some(payload)
            }
        }
    }
}

/// Zeros, and then `counter` in big endian, as Noise has it for AES-GCM.
fn create_nonce<const BYTE_COUNT: usize>(counter: u64) -> [u8; BYTE_COUNT] {
    let mut nonce = [0; BYTE_COUNT];
    nonce[BYTE_COUNT - size_of::<u64>()..].copy_from_slice(&counter.to_be_bytes());
    nonce
}

fn create_gcm_nonce(counter: u64) -> Nonce {
    Nonce::assume_unique_for_key(create_nonce(counter))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encrypt_payload(version: u16, counter: u64, payload: &[u8], head_bytes: usize) -> Vec<u8> {
        let (mut output, (head, tail)) = (vec![0; payload.len() + TAG_BYTES], payload.split_at(head_bytes));
        FrameCipher::new(&[1; 32], version).encrypt_parts(counter, head, tail, &mut output);
        output
    }

    #[test]
    fn decrypts_a_payload_that_was_split_anywhere() {
        let payload = Vec::from_iter(0..200);
        for version in [5, 6] {
            for head_bytes in 0..=payload.len() {
                let mut frame = encrypt_payload(version, 7, &payload, head_bytes);
                let actual = FrameCipher::new(&[1; 32], version).decrypt_in_place(7, &mut frame);
                assert_eq!(
                    actual.as_deref(),
                    Some(&payload[..]),
                    "version {version}, head_bytes {head_bytes}"
                );
            }
        }
    }

    #[test]
    fn refuses_another_key_version_or_counter_and_any_change() {
        for (version, other_version) in [(5, 6), (6, 5)] {
            let (frame, cipher) =
                (encrypt_payload(version, 7, &[2; 70], 3), FrameCipher::new(&[1; 32], version));
            assert!(FrameCipher::new(&[3; 32], version).decrypt_in_place(7, &mut frame.clone()).is_none());
            assert!(
                FrameCipher::new(&[1; 32], other_version).decrypt_in_place(7, &mut frame.clone()).is_none()
            );
            assert!(cipher.decrypt_in_place(7 + (1 << 63), &mut frame.clone()).is_none());
            for index in 0..frame.len() {
                let mut modified = frame.clone();
                modified[index] ^= 1;
                assert!(cipher.decrypt_in_place(7, &mut modified).is_none(), "byte {index}");
                assert!(cipher.decrypt_in_place(7, &mut frame.clone()[..index]).is_none(), "length {index}");
            }
        }
    }
}
