//! The host's log: one JSON object per line, in files of bounded size.

use std::io::Write;
use std::path::Path;
use std::sync::Mutex;

use file_rotate::compression::Compression;
use file_rotate::suffix::AppendCount;
use file_rotate::{ContentLimit, FileRotate};
use tracing_subscriber::fmt::writer::BoxMakeWriter;

const MAX_LOG_FILE_BYTES: usize = 8 << 20;
const ROTATED_FILE_COUNT: usize = 3;

/// Sends this process's log to `path`, or to standard error if there is none.
pub fn initialize_logging(path: Option<&Path>) -> anyhow::Result<()> {
    // `FileRotate` panics if it cannot create the directory.
    path.and_then(Path::parent).map(crate::files::create_private_directory).transpose()?;
    let writer = match path {
        Some(path) => BoxMakeWriter::new(Mutex::new(open_log(path, MAX_LOG_FILE_BYTES))),
        None => BoxMakeWriter::new(std::io::stderr),
    };
    tracing_subscriber::fmt().json().flatten_event(true).with_target(false).with_writer(writer).init();
    Ok(())
}

/// Rotates between writes, so that no line is split over two files.
fn open_log(path: &Path, max_file_bytes: usize) -> impl Write + use<> {
    let limit = ContentLimit::BytesSurpassed(max_file_bytes);
    FileRotate::new(path, AppendCount::new(ROTATED_FILE_COUNT), limit, Compression::None, None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_log_stays_bounded_and_keeps_lines_whole() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = open_log(&directory.path().join("host.log"), 1000);
        for index in 0..2000 {
            log.write_all(format!("{{\"index\":{index}}}\n").as_bytes()).unwrap();
        }
        let paths: Vec<_> = directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
        assert_eq!(paths.len(), 1 + ROTATED_FILE_COUNT);
        for text in paths.iter().map(|path| std::fs::read_to_string(path).unwrap()) {
            assert!(text.len() < 1020);
            assert!(text.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));
        }
    }
}
