//! The host's log: one JSON object per line, in files of bounded size. Logging never blocks or panics:
//! a thread writes the lines, and those that it cannot write are dropped.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};

use crate::files::create_private_directory;

const MAX_LOG_FILE_BYTES: u64 = 8 << 20;
const ROTATED_FILE_COUNT: usize = 3;
/// Further lines are dropped. Starting 845 enclaves logs about 2,500.
const MAX_QUEUED_LINES: usize = 8192;

static WORKER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Sends this process's log to `path`, or to standard error if there is none, until [`close_log`].
pub fn initialize_logging(path: Option<&Path>) -> anyhow::Result<()> {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES).lossy(true);
    let (writer, guard) = match path {
        Some(path) => builder.finish(LogFile { path: path.to_owned(), max_file_bytes: MAX_LOG_FILE_BYTES }),
        None => builder.finish(io::stderr()),
    };
    let subscriber = tracing_subscriber::fmt().json().flatten_event(true).with_target(false);
    *WORKER_GUARD.lock() = Some(guard);
    subscriber.with_writer(writer).log_internal_errors(false).try_init().map_err(anyhow::Error::from_boxed)
}

/// Waits up to a second for the queued lines to be written. Call it before the process exits.
pub fn close_log() {
    WORKER_GUARD.lock().take();
}

/// Opens the file for each line, so the log continues after the file or its directory was moved or deleted.
struct LogFile {
    path: PathBuf,
    max_file_bytes: u64,
}

impl LogFile {
    fn rotate_files(&self) -> io::Result<()> {
        let get_rotated_path = |index: usize| self.path.with_added_extension(index.to_string());
        for index in (1..ROTATED_FILE_COUNT).rev() {
            // The file does not exist before the first `index` rotations.
            fs::rename(get_rotated_path(index), get_rotated_path(index + 1)).ok();
        }
        fs::rename(&self.path, get_rotated_path(1))
    }
}

impl Write for LogFile {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match self.path.metadata() {
            Ok(metadata) if metadata.len() > self.max_file_bytes => self.rotate_files()?,
            Ok(_) => {}
            Err(_) => {
                self.path.parent().map_or(Ok(()), create_private_directory).map_err(io::Error::other)?
            }
        }
        let mut file = File::options().create(true).append(true).open(&self.path)?;
        let file_bytes = file.metadata()?.len();
        // A full disk takes part of a line, which would corrupt the next line too.
        file.write_all(line).inspect_err(|_| drop(file.set_len(file_bytes)))?;
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_stays_bounded_and_keeps_lines_whole() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = LogFile { path: directory.path().join("host.log"), max_file_bytes: 1000 };
        for index in 0..2000 {
            log.write_all(format!("{{\"index\":{index}}}\n").as_bytes()).unwrap();
        }
        let paths: Vec<_> = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
        assert_eq!(paths.len(), 1 + ROTATED_FILE_COUNT);
        for text in paths.iter().map(|path| fs::read_to_string(path).unwrap()) {
            assert!(text.len() < 1020);
            assert!(text.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));
        }
    }

    #[test]
    fn the_log_continues_after_its_directory_was_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = LogFile { path: directory.path().join("h0/host.log"), max_file_bytes: 1000 };
        log.write_all(b"first\n").unwrap();
        fs::remove_dir_all(directory.path().join("h0")).unwrap();
        log.write_all(b"second\n").unwrap();
        assert_eq!(fs::read_to_string(&log.path).unwrap(), "second\n");
    }
}
