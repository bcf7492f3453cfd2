//! The array of each enclave, for the next daemon. An enclave of 0.2.0 cannot name its own while it hangs.
//!
//! A socket name is random and an enclave has one array in its life, so an old file is incomplete but never wrong.
//! A daemon of 0.2.0 saves no such file, but its log has the array with the enclave's pid.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use ramvault_protocol::ArrayId;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use super::Supervisor;
use crate::files::{load_json, save_json_with_checksum};
use crate::logging::list_log_paths;
use crate::{ClusterDirectory, SlotId};

/// An enclave that answers within this time names its array itself.
const LOG_SEARCH_DELAY: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct RecordFile {
    /// By the name of the control socket.
    array_ids: BTreeMap<String, ArrayId>,
}

/// A line of an enclave's output in the host's log.
#[derive(Deserialize)]
struct OutputEvent {
    timestamp: String,
    array: usize,
    slot: u8,
    pid: u32,
    line: String,
}

/// A pid has one owner since `start_time`. An older line may be of another process, as before a reboot.
fn parse_array_id(text: &str, id: SlotId, pid: u32, start_time: OffsetDateTime) -> Option<ArrayId> {
    let event: OutputEvent = serde_json::from_str(text).ok()?;
    let is_match = (event.array, event.slot, event.pid) == (id.array, id.slot, pid)
        && OffsetDateTime::parse(&event.timestamp, &Rfc3339).ok()? >= start_time;
    let digits = event.line.split_once("array_id=").filter(|_| is_match)?.1.split(' ').next()?;
    Some(ArrayId(hex::decode(digits).ok()?.try_into().ok()?))
}

pub(super) struct ArrayRecords {
    path: PathBuf,
    log_path: PathBuf,
}

impl ArrayRecords {
    pub fn new(directory: &ClusterDirectory, host_name: &str) -> Self {
        Self {
            path: directory.get_host_path(host_name).join("enclaves.json"),
            log_path: directory.get_log_path(host_name),
        }
    }

    /// A damaged file counts as empty.
    pub fn load_array_ids(&self) -> BTreeMap<String, ArrayId> {
        load_json(&self.path).map(|file: RecordFile| file.array_ids).unwrap_or_default()
    }

    /// `start_time` is that of the process `pid`, since the machine's boot.
    fn search_log(&self, id: SlotId, pid: u32, start_time: Duration) -> Option<ArrayId> {
        let now = OffsetDateTime::now_utc();
        let age = Duration::try_from(clock_gettime(ClockId::Boottime)).ok()?.checked_sub(start_time)?;
        let (files, pid_field) =
            (list_log_paths(&self.log_path).flat_map(File::open), format!("\"pid\":{pid},"));
        let mut lines = files.flat_map(|file| BufReader::new(file).lines().map_while(Result::ok));
        lines.find_map(|line| line.contains(&pid_field).then(|| parse_array_id(&line, id, pid, now - age))?)
    }
}

impl Supervisor {
    pub(crate) fn save_array_ids(&self) {
        let (records, enclaves) = (&self.shared.array_records, self.shared.monitor.list_enclaves());
        for enclave in enclaves.iter().filter(|enclave| enclave.has_overdue_status(LOG_SEARCH_DELAY)) {
            enclave.recover_array_id(|time| records.search_log(enclave.label.id, enclave.pid(), time));
        }
        let array_ids: BTreeMap<_, _> = enclaves
            .iter()
            .filter_map(|enclave| Some((enclave.socket_name.clone()?, enclave.get_array_id()?)))
            .collect();
        // A directory that was deleted or renamed must not reappear.
        if !array_ids.is_empty()
            && records.path.parent().is_some_and(Path::exists)
            && array_ids != records.load_array_ids()
            && let Err(error) = save_json_with_checksum(&records.path, &RecordFile { array_ids }, 0o600)
        {
            tracing::warn!(error = format!("{error:#}"), "cannot save the arrays of the enclaves");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_line_counts_only_for_its_pid_and_slot_and_after_the_start_of_the_process() {
        let text = format!(
            r#"{{"timestamp":"2026-01-01T00:00:10.500000Z","level":"INFO","message":"enclave output","array":1,"slot":2,"pid":30,"line":"assigned array_id={} slot=2"}}"#,
            "ab".repeat(32)
        );
        let parse_line = |slot, pid, second| {
            let start_time = OffsetDateTime::parse(&format!("2026-01-01T00:00:{second}Z"), &Rfc3339).unwrap();
            parse_array_id(&text, SlotId { array: 1, slot }, pid, start_time)
        };
        assert_eq!(parse_line(2, 30, 10), Some(ArrayId([0xab; 32])));
        assert_eq!([parse_line(3, 30, 10), parse_line(2, 31, 10), parse_line(2, 30, 11)], [None; 3]);
    }
}
