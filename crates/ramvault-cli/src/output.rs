//! What the commands share to print their results.

use std::io::{ErrorKind, Write};

use anyhow::Context;

/// Writes and flushes `bytes`. Returns false, not an error, if the reader has closed the pipe, as `head` does.
pub fn write_output(bytes: &[u8]) -> anyhow::Result<bool> {
    let mut output = std::io::stdout().lock();
    match output.write_all(bytes).and_then(|()| output.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
        result => result.map(|()| true).context("cannot write standard output"),
    }
}

pub fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
