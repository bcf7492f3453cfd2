//! Seals and opens frames. The two directions share no state, so they can live on different threads.

use ramvault_codec::SecretBytes;

use crate::frame_cipher::{FrameCipher, TAG_BYTES};
use crate::replay_window::ReplayWindow;
use crate::{FrameKind, LENGTH_BYTES};

/// The kind and the counter.
const HEADER_BYTES: usize = 9;
/// 2^48 bytes are 2^44 AES blocks, which bounds the advantage against AES-GCM by 2^-40.
const MAX_BYTES_PER_KEY: u64 = 1 << 48;

/// The sending direction of a session.
pub struct Sealer {
    cipher: FrameCipher,
    next_counter: u64,
    sealed_bytes: u64,
}

impl Sealer {
    /// What a frame and its length prefix add to a payload.
    pub const OVERHEAD_BYTES: usize = LENGTH_BYTES + HEADER_BYTES + TAG_BYTES;

    pub(crate) fn new(key: &[u8; 32], version: u16) -> Self {
        Self { cipher: FrameCipher::new(key, version), next_counter: 0, sealed_bytes: 0 }
    }

    /// Appends one frame, with its length prefix, to `output`. `write_payload` appends the plaintext.
    pub fn seal_frame(&mut self, output: &mut SecretBytes, write_payload: impl FnOnce(&mut SecretBytes)) {
        let mut payload = SecretBytes::default();
        write_payload(&mut payload);
        self.seal_parts(&payload, &[], output.append_zeroed(Self::OVERHEAD_BYTES + payload.len()));
    }

    /// Writes the frame whose payload is `head` followed by `tail`, with its length prefix. `output` never
    /// holds plaintext, and must be [`Self::OVERHEAD_BYTES`] longer than the payload.
    pub fn seal_parts(&mut self, head: &[u8], tail: &[u8], output: &mut [u8]) {
        let frame_bytes = output.len() - LENGTH_BYTES;
        let (prefix, rest) = output.split_at_mut(LENGTH_BYTES + HEADER_BYTES);
        prefix[..LENGTH_BYTES].copy_from_slice(&(frame_bytes as u32).to_le_bytes());
        prefix[LENGTH_BYTES] = FrameKind::Sealed as u8;
        prefix[LENGTH_BYTES + 1..].copy_from_slice(&self.next_counter.to_le_bytes());
        self.cipher.encrypt_parts(self.next_counter, head, tail, rest);
        self.next_counter += 1;
        self.sealed_bytes += frame_bytes as u64;
    }

    /// Returns whether the key has reached its usage limit, so that the session must be replaced.
    pub fn is_exhausted(&self) -> bool {
        self.sealed_bytes >= MAX_BYTES_PER_KEY
    }
}

/// Why a frame did not open. Neither cause affects later frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the frame failed authentication")]
    Tampered,
    #[error("the frame's counter was already accepted or is below the replay window")]
    Replayed,
}

/// The receiving direction of a session.
pub struct Opener {
    cipher: FrameCipher,
    window: Box<ReplayWindow>,
}

impl Opener {
    pub(crate) fn new(key: &[u8; 32], version: u16) -> Self {
        Self { cipher: FrameCipher::new(key, version), window: Box::new(ReplayWindow::new()) }
    }

    /// Decrypts `frame` in place and returns its payload. The caller wipes `frame` after use, also
    /// after an error.
    pub fn open_frame<'a>(&mut self, frame: &'a mut [u8]) -> Result<&'a mut [u8], OpenError> {
        let (&mut [kind, counter @ ..], ciphertext) =
            frame.split_first_chunk_mut::<HEADER_BYTES>().ok_or(OpenError::Tampered)?;
        if kind != FrameKind::Sealed as u8 {
            return Err(OpenError::Tampered);
        }
        let counter = u64::from_le_bytes(counter);
        if !self.window.is_fresh(counter) {
            return Err(OpenError::Replayed);
        }
        let payload = self.cipher.decrypt_in_place(counter, ciphertext).ok_or(OpenError::Tampered)?;
        self.window.record_counter(counter);
        Ok(payload)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_frame_that_reaches_the_usage_limit_exhausts_the_key() {
        let mut sealer = Sealer { sealed_bytes: MAX_BYTES_PER_KEY - 1, ..Sealer::new(&[1; 32], 6) };
        assert!(!sealer.is_exhausted());
        sealer.seal_frame(&mut SecretBytes::default(), |_| {});
        assert!(sealer.is_exhausted());
    }
}
