//! Finds a voter that exited although it was not killed, swapped or named by a command.
//!
//! The array refills such a slot within a second, so neither the history nor the converged status shows it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use anyhow::{Context, Result};
use ramvault_host::{ClusterDirectory, ClusterStatus, SlotId, SlotStatus};
use serde::Deserialize;

use super::OperationsTestbed;

/// What the steps of the current round did.
#[derive(Default)]
pub(super) struct ExitCauses {
    /// They lost their power, or a `move` or a drain named them.
    pub emptied_hosts: BTreeSet<String>,
    /// Those of them that a `move` named.
    pub moved_hosts: BTreeSet<String>,
    pub partitioned_hosts: BTreeSet<String>,
    /// Their logs lack lines.
    pub full_hosts: BTreeSet<String>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct LogEvent {
    #[serde(skip)]
    host: String,
    timestamp: String,
    message: String,
    /// Absent, like `slot`, in an event of a whole shared enclave.
    array: Option<usize>,
    slot: Option<u8>,
    pid: u32,
    release: u32,
    status: String,
    line: String,
}

const START_MESSAGE: &str = "enclave started";
const EXIT_MESSAGE: &str = "enclave exited";
const KILL_MESSAGE: &str = "ending a replaced member";
const ASSIGNMENT_PATTERN: &str = ": assigned ";
const VOTER_PATTERN: &str = "role=Voter segment=";
const REFILL_PATTERN: &str = "role=Refilling segment=";

impl LogEvent {
    fn find_line_field(&self, name: &str) -> Option<&str> {
        self.line.split(' ').find_map(|field| field.strip_prefix(name)?.strip_prefix('='))
    }

    /// Takes the member of a shared enclave's line from the line itself. Its assignment counts as its start.
    fn identify_member(mut self, array_ids: &[String]) -> Self {
        if self.array.is_none()
            && let Some(array_id) = self.find_line_field("array_id")
        {
            self.array = array_ids.iter().position(|other| other == array_id);
            self.slot = self.find_line_field("slot").and_then(|slot| slot.parse().ok());
            if self.line.contains(ASSIGNMENT_PATTERN) {
                self.release =
                    self.find_line_field("release").and_then(|release| release.parse().ok()).unwrap_or(0);
                self.message = START_MESSAGE.to_owned();
            }
        }
        self
    }

    /// The exit of a shared enclave concerns every slot, because the checks match it by its `pid`.
    fn concerns_slot(&self, id: SlotId) -> bool {
        (self.array, self.slot) == (Some(id.array), Some(id.slot))
            || (self.array.is_none() && [EXIT_MESSAGE, KILL_MESSAGE].contains(&&*self.message))
    }

    /// Returns the segment in which a record listed an enclave without shards.
    fn get_refill_segment(&self) -> Option<u64> {
        self.line.split_once(REFILL_PATTERN)?.1.split(' ').next()?.parse().ok()
    }
}

pub(super) struct ExitChecker<'a> {
    testbed: &'a OperationsTestbed,
    /// At the end of the previous round.
    status: ClusterStatus,
    /// Each slot's host in the layout of that time.
    layout_hosts: Vec<String>,
    /// By machine, the bytes of its log that have been read.
    log_offsets: Vec<usize>,
}

impl<'a> ExitChecker<'a> {
    pub fn new(testbed: &'a OperationsTestbed, status: ClusterStatus) -> Result<Self> {
        let log_offsets = vec![0; testbed.fleet.machines.len()];
        let mut checker = Self { testbed, status, layout_hosts: list_layout_hosts(testbed), log_offsets };
        checker.read_new_events()?;
        Ok(checker)
    }

    /// Describes the unexpected exits of the round that has converged to `status`.
    pub fn check_round(&mut self, status: ClusterStatus) -> Result<Vec<String>> {
        let (events, causes) =
            (self.read_new_events()?, std::mem::take(&mut *self.testbed.exit_causes.lock()));
        let old_status = std::mem::replace(&mut self.status, status);
        let layout_hosts = std::mem::replace(&mut self.layout_hosts, list_layout_hosts(self.testbed));
        let slots = old_status.iter_members().zip(self.status.iter_members()).zip(layout_hosts);
        let descriptions = Vec::from_iter(slots.filter_map(|((old, new), layout_host)| {
            let evidence = find_unexpected_exit(old, new, &layout_host, &events, &causes)?;
            let id = SlotId { array: old.array, slot: old.slot };
            Some(format!(
                "no fault or command explains an exit in {id}, which voted on {}: {evidence}",
                old.host
            ))
        }));
        descriptions.iter().for_each(|description| self.testbed.write_log(description));
        Ok(descriptions)
    }

    fn read_new_events(&mut self) -> Result<Vec<LogEvent>> {
        let (mut events, layout) = (Vec::new(), self.testbed.cluster().get_layout());
        let array_ids =
            Vec::from_iter(layout.arrays.iter().map(|array| array.genesis.compute_id().to_string()));
        for (machine, offset) in self.testbed.fleet.machines.iter().zip(&mut self.log_offsets) {
            let path = ClusterDirectory::new(&machine.directory).get_log_path(&machine.name);
            let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            // A shorter file has been rotated.
            let start = if bytes.len() < *offset { 0 } else { *offset };
            *offset = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |index| index + 1).max(start);
            let lines = bytes[start..*offset].split(|&byte| byte == b'\n');
            // Other events use these fields with other types.
            let parsed = lines.filter_map(|line| serde_json::from_slice::<LogEvent>(line).ok());
            events.extend(
                parsed.map(|event| LogEvent {
                    host: machine.name.clone(),
                    ..event.identify_member(&array_ids)
                }),
            );
        }
        events.sort_by(|left, right| left.timestamp.cmp(&right.timestamp));
        Ok(events)
    }
}

fn list_layout_hosts(testbed: &OperationsTestbed) -> Vec<String> {
    testbed.cluster().get_layout().iter_members().map(|(_, member)| member.host.clone()).collect()
}

/// `old` and `new` are a slot's voters before and after the round. Returns the evidence of the exit.
fn find_unexpected_exit(
    old: &SlotStatus,
    new: &SlotStatus,
    layout_host: &str,
    events: &[LogEvent],
    causes: &ExitCauses,
) -> Option<String> {
    let events = events.iter().filter(|event| event.concerns_slot(old.get_id()));
    let evidence = find_unexpected_refill((old, new), layout_host, events.clone(), causes);
    if let Some(evidence) = evidence.or_else(|| find_crash(old, events.clone())) {
        return Some(evidence);
    }
    let start_hosts = events.clone().filter(|event| event.message == START_MESSAGE).map(|event| &event.host);
    let mut possible_hosts = start_hosts.clone().chain([&old.host]).chain(&causes.full_hosts);
    if new.release != old.release || possible_hosts.any(|host| causes.emptied_hosts.contains(host)) {
        return None;
    }
    let may_be_swapped = new.host != old.host
        || old.host != layout_host
        || causes.partitioned_hosts.contains(&old.host)
        || start_hosts.into_iter().any(|host| *host != old.host);
    (new.pid != old.pid && !may_be_swapped)
        .then(|| format!("its pid changed from {:?} to {:?}", old.pid, new.pid))
}

/// A swap needs no refill. A fault or a command explains one only until the next voter that it does not affect.
fn find_unexpected_refill<'a>(
    (old, new): (&SlotStatus, &SlotStatus),
    layout_host: &str,
    events: impl Iterator<Item = &'a LogEvent>,
    causes: &ExitCauses,
) -> Option<String> {
    let is_emptied = |host: &str| causes.emptied_hosts.contains(host);
    if causes.full_hosts.iter().any(|host| is_emptied(host) || new.release != old.release) {
        return None;
    }
    // A `move` of the slot's own host also names its voter on a standby.
    let may_exit =
        |host: &str| is_emptied(host) || (causes.moved_hosts.contains(layout_host) && host != new.host);
    let (mut may_voter_exit, mut voter_release) = (may_exit(&old.host), old.release);
    // By pid, the start of each enclave that is not known to have voted. Nothing is logged while its daemon is stopped.
    let mut starts = BTreeMap::new();
    for event in events {
        if event.message == START_MESSAGE {
            starts.insert(event.pid, event);
        } else if event.line.contains(VOTER_PATTERN)
            && let Some(start) = starts.remove(&event.pid)
        {
            (may_voter_exit, voter_release) = (may_exit(&start.host), start.release);
        } else if let Some(segment) =
            event.get_refill_segment().filter(|&segment| segment > old.report.segment)
            && !may_voter_exit
            && starts.values().all(|start| {
                !is_emptied(&start.host) && (start.release == voter_release || new.release == voter_release)
            })
        {
            return Some(format!("the slot refilled in segment {segment}"));
        }
    }
    None
}

/// A voter that is replaced or leaves exits with 0. Only the daemon that has started it learns its status.
fn find_crash<'a>(old: &SlotStatus, events: impl Iterator<Item = &'a LogEvent>) -> Option<String> {
    let mut voter_pids = BTreeSet::from_iter(old.pid);
    for event in events {
        match &*event.message {
            KILL_MESSAGE => _ = voter_pids.remove(&event.pid),
            EXIT_MESSAGE
                if voter_pids.contains(&event.pid)
                    && !["exit status: 0", "unknown"].contains(&&*event.status) =>
            {
                return Some(format!("pid {} on {} ended with {}", event.pid, event.host, event.status));
            }
            _ => voter_pids.extend(event.line.contains(VOTER_PATTERN).then_some(event.pid)),
        }
    }
    None
}

#[cfg(test)]
mod tests;
