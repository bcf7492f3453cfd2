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

/// Asks on a terminal whether to accept `consequence`. Fails without one, or if the answer is not yes.
pub fn confirm_action(consequence: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        std::io::IsTerminal::is_terminal(&std::io::stdin()),
        "{consequence}; pass --yes to confirm"
    );
    eprint!("warning: {consequence}. Continue? [y/N] ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    anyhow::ensure!(
        ["y", "yes"].contains(&answer.trim().to_lowercase().as_str()),
        "cancelled; nothing has changed"
    );
    Ok(())
}
