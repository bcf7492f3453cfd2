//! The enclave's log, which must never block a lane.

use std::io::{self, Write};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Writes to standard error, and drops a line that would block, as it would while the host is paused.
pub struct LossyLog;

impl Write for LossyLog {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let stderr = io::stderr();
        // `O_NONBLOCK` would also affect the other processes that share the descriptor.
        if poll(&mut [PollFd::new(&stderr, PollFlags::OUT)], Some(&Timespec::default()))? == 1 {
            // A writable pipe takes `PIPE_BUF` bytes at once.
            rustix::io::write(&stderr, &line[..line.len().min(libc::PIPE_BUF)])?;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
