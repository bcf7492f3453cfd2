//! A history as a file with one JSON event per line.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashSet;
use serde::Serialize;

use super::{Checker, Event, Outcome, Violation};

const TYPICAL_LINE_BYTES: usize = 512;

/// Each event is one appending `write`. The file therefore survives a SIGKILL, and its order is the
/// real-time order of all threads and processes of one machine.
pub struct HistoryFile {
    path: PathBuf,
    file: File,
    first_error: OnceLock<io::Error>,
}

#[derive(Debug, Serialize)]
pub struct HistoryReport {
    pub signer_count: u64,
    pub operation_count: u64,
    /// Calls without a return, as a killed signer leaves them. Their outcome counts as unknown.
    pub unfinished_count: u64,
    pub violation_count: u64,
    /// The first ones.
    pub violations: Vec<Violation>,
}

impl HistoryFile {
    /// Truncates an existing file.
    pub fn create(path: &Path) -> Result<Self> {
        File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        Self::open(path)
    }

    /// Continues an existing file, or creates it.
    pub fn open(path: &Path) -> Result<Self> {
        let open_file = || {
            let mut file = File::options().read(true).append(true).create(true).open(path)?;
            let mut last_byte = *b"\n";
            file.read_at(&mut last_byte, file.metadata()?.len().saturating_sub(1))?;
            // A SIGKILL can cut a write short.
            if last_byte != *b"\n" {
                file.write_all(b"\n")?;
            }
            io::Result::Ok(file)
        };
        let file = open_file().with_context(|| format!("cannot open {}", path.display()))?;
        Ok(Self { path: path.to_owned(), file, first_error: OnceLock::new() })
    }

    /// [`check_writes`](Self::check_writes) reports a failure.
    pub fn append_event(&self, event: &Event) {
        let mut line = Vec::with_capacity(TYPICAL_LINE_BYTES);
        serde_json::to_writer(&mut line, event).expect("an event has only string keys");
        line.push(b'\n');
        if let Err(error) = (&self.file).write_all(&line) {
            self.first_error.get_or_init(|| error);
        }
    }

    pub fn check_writes(&self) -> Result<()> {
        match self.first_error.get() {
            Some(error) => bail!("cannot write {}: {error}", self.path.display()),
            None => Ok(()),
        }
    }

    /// Checks the events so far. The volume may hold values from before the first of them.
    pub fn check_events(&self, sector_count: u64) -> Result<HistoryReport> {
        self.check_writes()?;
        // Another signer may still be appending.
        let byte_count = self.file.metadata()?.len();
        let (mut epochs, mut unfinished_ids, mut operation_count) = (Vec::new(), HashSet::default(), 0);
        self.visit_events(byte_count, |event| {
            match event {
                Event::Attached { epoch } => epochs.push(epoch),
                Event::Called { id, operation, .. } => {
                    let sectors = operation.get_sectors();
                    ensure!(
                        sectors.iter().all(|&sector| sector < sector_count),
                        "{operation:?} exceeds the capacity of {sector_count} sectors"
                    );
                    ensure!(unfinished_ids.insert(id), "operation {id} is called twice");
                    operation_count += 1;
                }
                Event::Returned { id, .. } => {
                    ensure!(unfinished_ids.remove(&id), "operation {id} returns without a call")
                }
            }
            Ok(())
        })?;
        epochs.sort_unstable();
        if let Some(pair) = epochs.windows(2).find(|pair| pair[1] - pair[0] > 1) {
            bail!("{} lacks the signer with epoch {}; start a new file", self.path.display(), pair[0] + 1);
        }

        let mut checker = Checker::with_first_epoch(sector_count, epochs.first().copied().unwrap_or(0));
        self.visit_events(byte_count, |event| {
            checker.handle_event(&event);
            if let Event::Called { id, .. } = event
                && unfinished_ids.contains(&id)
            {
                checker.handle_event(&Event::Returned { id, outcome: Outcome::Unknown });
            }
            Ok(())
        })?;
        Ok(HistoryReport {
            signer_count: epochs.len() as u64,
            operation_count,
            unfinished_count: unfinished_ids.len() as u64,
            violation_count: checker.get_violation_count(),
            violations: checker.get_violations().to_vec(),
        })
    }

    fn visit_events(&self, byte_count: u64, mut visit: impl FnMut(Event) -> Result<()>) -> Result<()> {
        let file = File::open(&self.path).with_context(|| format!("cannot read {}", self.path.display()))?;
        for (line_number, line) in (1_u64..).zip(BufReader::new(file.take(byte_count)).split(b'\n')) {
            let result = match serde_json::from_slice(&line?) {
                Ok(event) => visit(event),
                // A truncated call was never executed, and a truncated return leaves the outcome unknown.
                Err(error) if error.is_eof() => Ok(()),
                Err(error) => Err(error.into()),
            };
            result.with_context(|| format!("{}, line {line_number}", self.path.display()))?;
        }
        Ok(())
    }
}
