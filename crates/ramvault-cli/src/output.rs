//! Standard output for commands whose reader may stop early, as `head` does.

use std::io::{ErrorKind, Write};

use anyhow::Context;

/// Writes and flushes `bytes`. Returns false if the reader has closed the pipe, which is not an error.
pub fn write_output(bytes: &[u8]) -> anyhow::Result<bool> {
    let mut output = std::io::stdout().lock();
    match output.write_all(bytes).and_then(|()| output.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true).context("cannot write standard output"),
    }
}
