//! The format of a relay connection, which is the same in both directions.
//!
//! A chunk is a stream id (`u32`), a port (`u16`), a length (`u16`) and that many bytes, all little-endian.
//! A port other than 0 opens the stream, and length 0 closes it. A chunk that does both is a marker. The relay
//! answers it by closing its id, as the relay of release 0.1.0 does for any port that is not a member's.

const HEADER_BYTES: usize = 8;
pub(crate) const MAX_CHUNK_BYTES: usize = u16::MAX as usize;

pub(crate) fn append_header(output: &mut Vec<u8>, id: u32, port: u16, length: usize) {
    output.extend(id.to_le_bytes());
    output.extend(port.to_le_bytes());
    output.extend(u16::try_from(length).expect("length is at most MAX_CHUNK_BYTES").to_le_bytes());
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ChunkEvent<'a> {
    Open { port: u16 },
    Data(&'a [u8]),
    Close,
    Marker,
}

/// Passes on the bytes of a chunk as they arrive, so it buffers only a header.
#[derive(Default)]
pub(crate) struct ChunkReader {
    header: Vec<u8>,
    id: u32,
    remaining_bytes: usize,
}

impl ChunkReader {
    /// Returns the next event and its stream id, or `None` once `input` is used up.
    pub(crate) fn read_event<'a>(&mut self, input: &mut &'a [u8]) -> Option<(u32, ChunkEvent<'a>)> {
        while !input.is_empty() {
            if self.remaining_bytes > 0 {
                let bytes = input.split_off(..self.remaining_bytes.min(input.len()))?;
                self.remaining_bytes -= bytes.len();
                return Some((self.id, ChunkEvent::Data(bytes)));
            }
            self.header.extend(input.split_off(..(HEADER_BYTES - self.header.len()).min(input.len()))?);
            let [id @ .., port_low, port_high, length_low, length_high] =
                *self.header.first_chunk::<HEADER_BYTES>()?;
            self.header.clear();
            self.id = u32::from_le_bytes(id);
            self.remaining_bytes = u16::from_le_bytes([length_low, length_high]).into();
            let event = match (u16::from_le_bytes([port_low, port_high]), self.remaining_bytes) {
                (0, 0) => ChunkEvent::Close,
                (0, _) => continue,
                (_, 0) => ChunkEvent::Marker,
                (port, _) => ChunkEvent::Open { port },
            };
            return Some((self.id, event));
        }
        None
    }
}
