//! Splits any stream, in any segmentation, into frames, and runs the cleartext parsers on each.

use ramvault_channel::{FrameKind, Preamble, decode_refusal};
use ramvault_codec::compute_digest;
use ramvault_transport::{Address, FrameReader};

const MAX_FRAME_BYTES: usize = 300;

fn split_whole_stream(mut stream: &[u8]) -> Vec<Vec<u8>> {
    let mut frames = Vec::new();
    while let Some((prefix, rest)) = stream.split_first_chunk()
        && let frame_bytes @ ..=MAX_FRAME_BYTES = u32::from_le_bytes(*prefix) as usize
        && let Some((frame, rest)) = rest.split_at_checked(frame_bytes)
    {
        frames.push(frame.to_vec());
        stream = rest;
    }
    frames
}

/// Each read returns at most `segment_bytes + 1` bytes.
pub fn check_stream(segment_bytes: u8, stream: &[u8]) {
    let (mut reader, mut scratch, mut frames) = (FrameReader::default(), [0; 64], Vec::new());
    'stream: for mut segment in stream.chunks(usize::from(segment_bytes) + 1) {
        while !segment.is_empty() {
            let result = reader.read_frames(&mut segment, &mut scratch, MAX_FRAME_BYTES, |frame| {
                frames.push(frame.to_vec())
            });
            assert_eq!(scratch, [0; 64]);
            if result.is_err() {
                break 'stream;
            }
        }
    }
    assert_eq!(frames, split_whole_stream(stream));

    for frame in frames {
        assert!(Preamble::decode(&frame).is_none() || FrameKind::decode(&frame) == Some(FrameKind::Hello));
        // A valid checksum lets the input reach the parser.
        if let Some(refusal) = decode_refusal(&[&frame, &compute_digest(&frame)[..8]].concat()) {
            assert!(!refusal.to_string().is_empty());
        }
        if let Ok(address) = String::from_utf8_lossy(&frame).parse::<Address>() {
            assert_eq!(address.to_string().parse(), Ok(address));
        }
    }
}
