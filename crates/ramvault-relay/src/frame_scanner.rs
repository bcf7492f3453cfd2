//! Tells from a member's output whether it has authenticated the client, which a relay has no key to do.

use ramvault_transport::FrameKind;

/// A frame's length and its kind.
const HEADER_BYTES: usize = 5;

#[derive(Default)]
pub(crate) struct FrameScanner {
    header: Vec<u8>,
    remaining_bytes: usize,
}

impl FrameScanner {
    /// A member sends a sealed frame only after it has opened one, which a replayed handshake cannot achieve.
    pub(crate) fn find_sealed_frame(&mut self, bytes: &[u8]) -> bool {
        bytes.iter().any(|&byte| {
            if self.remaining_bytes > 0 {
                self.remaining_bytes -= 1;
                return false;
            }
            self.header.push(byte);
            let Some(&[length @ .., kind]) = self.header.first_chunk::<HEADER_BYTES>() else { return false };
            self.header.clear();
            self.remaining_bytes = (u32::from_le_bytes(length) as usize).saturating_sub(1);
            kind == FrameKind::Sealed as u8
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_kind_of_a_frame_counts_in_any_segmentation() {
        // A `Welcome` whose body looks like a sealed frame, and the length of a real one.
        let input = [6, 0, 0, 0, 2, 1, 0, 0, 0, 4, 30, 0, 0, 0];
        for length in 1..=input.len() {
            let mut scanner = FrameScanner::default();
            assert!(!input.chunks(length).any(|bytes| scanner.find_sealed_frame(bytes)));
            assert!(scanner.find_sealed_frame(&[4]));
        }
    }
}
