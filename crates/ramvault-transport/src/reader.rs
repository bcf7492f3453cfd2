//! Splits a byte stream into frames.

use std::io::{self, IoSliceMut, Read};

use ramvault_channel::LENGTH_BYTES;
use ramvault_codec::{SecretBytes, wipe};

/// Whether another read could return more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadOutcome {
    /// The read filled its buffers.
    Full,
    /// The read was short, which implies that the socket is empty, so no second call has to confirm it.
    Short,
    /// The socket was empty.
    Empty,
}

/// Why a stream cannot be read any further.
#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error("the peer closed the connection")]
    Closed,
    #[error("frame length {frame_bytes} exceeds the limit of {max_frame_bytes} bytes")]
    Oversized { frame_bytes: usize, max_frame_bytes: usize },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Holds at most one incomplete frame, so an idle connection owns no buffer.
#[derive(Default)]
pub struct FrameReader {
    /// The bytes of an incomplete length prefix.
    prefix: Vec<u8>,
    /// Sized for the whole body of an incomplete frame.
    body: SecretBytes,
    body_received_bytes: usize,
}

impl FrameReader {
    pub(crate) fn has_partial_frame(&self) -> bool {
        !self.body.is_empty()
    }

    /// Reads once from `source` and passes each complete frame body to `handle_frame`, which may decrypt
    /// it in place. `scratch` is shared between connections and holds no input after the call.
    pub fn read_frames(
        &mut self,
        mut source: impl Read,
        scratch: &mut [u8],
        max_frame_bytes: usize,
        mut handle_frame: impl FnMut(&mut [u8]),
    ) -> Result<ReadOutcome, ReadError> {
        let prefix_bytes = self.prefix.len();
        let missing_body = &mut self.body[self.body_received_bytes..];
        let (missing_bytes, scratch_bytes) = (missing_body.len(), scratch.len() - prefix_bytes);
        let result = if missing_bytes == 0 {
            source.read(&mut scratch[prefix_bytes..])
        } else {
            source.read_vectored(&mut [IoSliceMut::new(missing_body), IoSliceMut::new(scratch)])
        };
        let read_bytes = match result {
            Ok(0) => return Err(ReadError::Closed),
            Ok(read_bytes) => read_bytes,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(ReadOutcome::Empty),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(ReadOutcome::Full),
            Err(error) => return Err(error.into()),
        };
        if read_bytes < missing_bytes {
            self.body_received_bytes += read_bytes;
            return Ok(ReadOutcome::Short);
        }
        if missing_bytes > 0 {
            self.body_received_bytes = 0;
            handle_frame(&mut std::mem::take(&mut self.body));
        }
        let input = &mut scratch[..prefix_bytes + read_bytes - missing_bytes];
        input[..prefix_bytes].copy_from_slice(&self.prefix);
        self.prefix.clear();
        let result = self.split_frames(input, max_frame_bytes, handle_frame);
        wipe(input);
        result?;
        Ok(if read_bytes == missing_bytes + scratch_bytes { ReadOutcome::Full } else { ReadOutcome::Short })
    }

    fn split_frames(
        &mut self,
        mut input: &mut [u8],
        max_frame_bytes: usize,
        mut handle_frame: impl FnMut(&mut [u8]),
    ) -> Result<(), ReadError> {
        while let Some(prefix) = input.first_chunk::<LENGTH_BYTES>() {
            let frame_bytes = u32::from_le_bytes(*prefix) as usize;
            if frame_bytes > max_frame_bytes {
                return Err(ReadError::Oversized { frame_bytes, max_frame_bytes });
            }
            let rest = &mut input[LENGTH_BYTES..];
            if rest.len() < frame_bytes {
                self.body = SecretBytes::zeroed(frame_bytes);
                self.body[..rest.len()].copy_from_slice(rest);
                self.body_received_bytes = rest.len();
                return Ok(());
            }
            let (frame, rest) = rest.split_at_mut(frame_bytes);
            handle_frame(frame);
            input = rest;
        }
        self.prefix.extend_from_slice(input);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn reassembles_frames_from_any_segmentation_and_wipes_the_scratch_buffer() {
        for seed in 0..200 {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let expected: Vec<Vec<u8>> =
                (1..60).map(|index| vec![index; random.random_range(0..100)]).collect();
            let stream: Vec<u8> = expected
                .iter()
                .flat_map(|frame| [&(frame.len() as u32).to_le_bytes()[..], frame].concat())
                .collect();
            let (mut reader, mut scratch, mut actual) = (FrameReader::default(), [0; 64], Vec::new());
            let mut remaining = &stream[..];
            while !remaining.is_empty() {
                let mut segment =
                    remaining.split_off(..random.random_range(1..=remaining.len().min(200))).unwrap();
                while !segment.is_empty() {
                    let outcome = reader
                        .read_frames(&mut segment, &mut scratch, 100, |frame| actual.push(frame.to_vec()));
                    assert!(outcome.unwrap() == ReadOutcome::Full || segment.is_empty());
                    assert_eq!(scratch, [0; 64]);
                }
            }
            assert_eq!(actual, expected, "seed {seed}");
        }
    }

    #[test]
    fn rejects_an_oversized_length() {
        let result =
            FrameReader::default().read_frames(&[101, 0, 0, 0][..], &mut [0; 64], 100, |_| unreachable!());
        assert!(matches!(result, Err(ReadError::Oversized { frame_bytes: 101, max_frame_bytes: 100 })));
    }
}
