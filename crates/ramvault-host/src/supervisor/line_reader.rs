//! Splits an enclave's output into lines of bounded length.

use std::os::fd::AsFd;

use rustix::io::Errno;

const READ_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct LineReader {
    partial_line: Vec<u8>,
}

impl LineReader {
    /// Reads once from `source`, which must be readable. A line above `max_line_bytes` comes in pieces.
    /// Returns `None` at the end of the stream.
    pub fn read_lines(&mut self, source: impl AsFd, max_line_bytes: usize) -> Option<Vec<Vec<u8>>> {
        let (mut buffer, mut lines) = ([0; READ_BYTES], Vec::new());
        let read_bytes = match rustix::io::read(source, &mut buffer) {
            Err(Errno::INTR | Errno::AGAIN | Errno::NOMEM) => 0,
            Ok(0) | Err(_) => return None,
            Ok(read_bytes) => read_bytes,
        };
        for &byte in &buffer[..read_bytes] {
            self.partial_line.push(byte);
            if byte == b'\n' || self.partial_line.len() == max_line_bytes {
                lines.push(std::mem::take(&mut self.partial_line));
            }
        }
        Some(lines)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_line_may_span_reads_and_a_long_one_is_split() {
        let ((source, mut sink), mut reader) = (std::io::pipe().unwrap(), LineReader::default());
        sink.write_all(b"a\nb").unwrap();
        assert_eq!(reader.read_lines(&source, 4).unwrap(), [b"a\n"]);
        sink.write_all(b"cdefg\n").unwrap();
        assert_eq!(reader.read_lines(&source, 4).unwrap(), [&b"bcde"[..], b"fg\n"]);
        drop(sink);
        assert_eq!(reader.read_lines(&source, 4), None);
    }
}
