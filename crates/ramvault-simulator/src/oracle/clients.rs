//! Checks that what the writers of one array report is linearizable.
//!
//! The committed log is the linearization order. An entry takes effect at the step in which any node
//! first treats it as committed, which is after its submission and no later than its acknowledgment.

use std::collections::BTreeMap;
use std::sync::Arc;

use ramvault_protocol::{
    ArrayCommand, ArrayEvent, Epoch, Label, Lifecycle, NodeKey, Plaintext, ReadError, Record, SectorIndex,
    StoredValue, Version,
};

use super::log::{CommittedEntry, ReferenceLog};

/// The state of the array when a command was submitted.
#[derive(Clone, Copy)]
struct Submission {
    commit: Version,
    epoch: Epoch,
}

struct SubmittedWrite {
    token: u64,
    writes: Vec<(SectorIndex, Option<Plaintext>)>,
}

#[derive(Default)]
pub(super) struct WriterHistory {
    epoch: Option<Epoch>,
    is_fenced: bool,
    is_probing_after_fence: bool,
    /// Whether it has asked for an active array with a fixed epoch.
    may_await_activation: bool,
    /// The nonempty writes, in order of submission.
    writes: Vec<SubmittedWrite>,
    /// Each number of `writes` that the committed log can consist of, ascending; empty before any commit.
    /// There are several when equal writes, such as discards, may have shared an entry.
    committed_counts: Vec<usize>,
    /// For each of `writes` that may have committed, the lowest sequence number that it can have.
    commit_versions: Vec<Version>,
    last_write_token: Option<u64>,
    write_submissions: BTreeMap<u64, Submission>,
    confirm_submissions: BTreeMap<u64, Submission>,
    read_submissions: BTreeMap<u64, (SectorIndex, Submission)>,
    bulk_read_submissions: BTreeMap<(u64, SectorIndex), Submission>,
    scan_submission: Option<Submission>,
    /// For each `WaitStable`, the token of the last write before it.
    stable_submissions: BTreeMap<u64, (Option<u64>, Submission)>,
}

impl WriterHistory {
    pub fn observe_command(&mut self, command: &ArrayCommand, log: &ReferenceLog, record: &Record) {
        let submission = Submission { commit: log.get_commit(), epoch: record.get_epoch() };
        match *command {
            ArrayCommand::Attach { epoch: Some(_) }
            | ArrayCommand::AttachInLifecycle { lifecycle: Lifecycle::Active, .. }
            | ArrayCommand::CheckLifecycle => self.may_await_activation = true,
            ArrayCommand::AttachFirst { .. } => self.may_await_activation = false,
            ArrayCommand::Probe => self.is_probing_after_fence = self.is_fenced,
            ArrayCommand::CheckLabels
            | ArrayCommand::CheckPeers
            | ArrayCommand::QueryOwner
            | ArrayCommand::ReportToStandby { .. }
            | ArrayCommand::Stop
            | ArrayCommand::RetryNow
            | ArrayCommand::FinishQueuedWrites
            | ArrayCommand::AnnounceExport
            | ArrayCommand::SetCopyTargetRecord(_)
            | ArrayCommand::SetBackupRecord(_)
            | ArrayCommand::Attach { .. }
            | ArrayCommand::AttachInLifecycle { .. }
            | ArrayCommand::ChangeLifecycle(_) => {}
            ArrayCommand::Write { token, ref writes } => {
                self.last_write_token = Some(token);
                self.write_submissions.insert(token, submission);
                if !writes.is_empty() {
                    self.writes.push(SubmittedWrite { token, writes: writes.to_vec() });
                }
            }
            ArrayCommand::Read { token, sector }
            | ArrayCommand::ReadLabel { token, sector }
            | ArrayCommand::ReadHeader { token, sector } => {
                self.read_submissions.insert(token, (sector, submission));
            }
            ArrayCommand::ReadBulk { token, ref sectors } => {
                self.bulk_read_submissions
                    .extend(sectors.iter().map(|&sector| ((token, sector), submission)));
            }
            ArrayCommand::ScanLabels => self.scan_submission = Some(submission),
            ArrayCommand::Confirm { token } => {
                self.confirm_submissions.insert(token, submission);
            }
            ArrayCommand::WaitStable { token } => {
                self.stable_submissions.insert(token, (self.last_write_token, submission));
            }
        }
    }

    /// Returns the sector, the commit at the submission and the error of each read that `event` fails.
    pub fn list_failed_reads(&self, event: &ArrayEvent) -> Vec<(SectorIndex, Version, ReadError)> {
        match event {
            ArrayEvent::Read { token, result: Err(error) } => {
                let (sector, submission) = self.read_submissions[token];
                vec![(sector, submission.commit, *error)]
            }
            ArrayEvent::BulkRead { token, results } => {
                Vec::from_iter(results.iter().filter_map(|(sector, result)| {
                    Some((
                        *sector,
                        self.bulk_read_submissions[&(*token, *sector)].commit,
                        *result.as_ref().err()?,
                    ))
                }))
            }
            _ => Vec::new(),
        }
    }

    /// Checks that `entry` consists of this writer's oldest open writes, each of them whole.
    pub fn observe_commit(&mut self, version: Version, entry: &CommittedEntry) {
        let committed: BTreeMap<_, _> =
            entry.writes.iter().map(|write| (write.sector, &write.plaintext)).collect();
        let mut counts = Vec::new();
        for &first in if self.committed_counts.is_empty() { &[0] } else { &self.committed_counts[..] } {
            let mut merged = BTreeMap::new();
            for count in first..=self.writes.len() {
                counts.extend((merged == committed).then_some(count));
                let next_writes = self.writes.get(count).map_or(&[][..], |write| &write.writes);
                if !next_writes.iter().all(|(sector, _)| committed.contains_key(sector)) {
                    break;
                }
                merged.extend(next_writes.iter().map(|(sector, plaintext)| (*sector, plaintext)));
            }
        }
        counts.sort_unstable();
        counts.dedup();
        let Some(&highest_count) = counts.last() else {
            panic!("atomicity: committed version {version} is not a prefix of its writer's open writes");
        };
        self.commit_versions.resize(highest_count.max(self.commit_versions.len()), version);
        self.committed_counts = counts;
    }

    /// Returns the sequence number that a `Stable` event claims every member has applied.
    pub fn observe_event(
        &mut self,
        key: NodeKey,
        event: &ArrayEvent,
        log: &ReferenceLog,
        records: &[Arc<Record>],
    ) -> Option<Version> {
        let is_probe_event = matches!(
            event,
            ArrayEvent::Probed(_)
                | ArrayEvent::MajoritySealed { .. }
                | ArrayEvent::Availability(_)
                | ArrayEvent::Members(_)
                | ArrayEvent::CopyTargetRecord(_)
                | ArrayEvent::BackupRecord(_)
        );
        assert!(
            !self.is_fenced || (self.is_probing_after_fence && is_probe_event),
            "writer {key:?} reported {event:?} after Fenced"
        );
        match *event {
            ArrayEvent::Attached { epoch } => {
                let is_owner =
                    records.iter().any(|record| record.is_owner(key) && record.get_epoch() == epoch);
                assert!(is_owner, "writer {key:?} attached with epoch {epoch}, but no record says so");
                assert_eq!(self.epoch.replace(epoch), None, "writer {key:?} attached twice");
            }
            ArrayEvent::Fenced { epoch } => {
                let is_replaced =
                    records.iter().any(|record| !record.is_owner(key) && record.get_epoch() == epoch);
                assert!(is_replaced, "writer {key:?} was fenced by epoch {epoch}, which no record has");
                self.is_fenced = true;
            }
            ArrayEvent::Committed { token } | ArrayEvent::Acknowledged { token } => {
                self.check_ownership(
                    event,
                    self.write_submissions.range(..=token).next_back().map(|(_, &at)| at),
                );
                self.check_committed(event, token);
            }
            ArrayEvent::Confirmed { token } => {
                self.check_ownership(
                    event,
                    self.confirm_submissions.range(..=token).next_back().map(|(_, &at)| at),
                );
            }
            ArrayEvent::Stable { token } => {
                let submitted = self.stable_submissions.range(..=token).next_back();
                let (_, &(write_token, submission)) = submitted.expect("Stable must follow a WaitStable");
                let own_version = write_token.map(|write_token| self.check_committed(event, write_token));
                return Some(own_version.unwrap_or_default().max(submission.commit));
            }
            ArrayEvent::Read { token, ref result } => {
                let (sector, submission) =
                    self.read_submissions.remove(&token).expect("a read must end once");
                if let Ok(value) = result {
                    self.check_ownership(event, Some(submission));
                    check_read(log, sector, submission.commit, value);
                }
            }
            ArrayEvent::BulkRead { token, ref results } => {
                for (sector, result) in results {
                    let submission =
                        self.bulk_read_submissions.remove(&(token, *sector)).expect("a read must end once");
                    if let Ok(value) = result {
                        self.check_ownership(event, Some(submission));
                        check_read(log, *sector, submission.commit, value);
                    }
                }
            }
            ArrayEvent::Labels { first_sector, ref labels } => {
                let submission = self.scan_submission.expect("Labels must follow a ScanLabels");
                for (sector, label) in (first_sector..).map(SectorIndex).zip(labels) {
                    let value = match *label {
                        Label::Unknown => continue,
                        Label::Written(header) => StoredValue::Label(header),
                        Label::Empty if log.find_newest_version(sector, submission.commit) == Version(0) => {
                            StoredValue::Unwritten
                        }
                        Label::Empty => StoredValue::Discarded,
                    };
                    self.check_ownership(event, Some(submission));
                    check_read(log, sector, submission.commit, &value);
                }
            }
            ArrayEvent::WrongLifecycle(lifecycle) => {
                let is_recorded = records.iter().any(|record| record.lifecycle == lifecycle);
                assert!(is_recorded, "writer {key:?} was refused as {lifecycle}, which no record is");
                self.is_fenced =
                    !(self.may_await_activation && matches!(lifecycle, Lifecycle::Importing { .. }));
            }
            ArrayEvent::LifecycleChanged
            | ArrayEvent::MajoritySealed { .. }
            | ArrayEvent::EarlierMajoritySeal
            | ArrayEvent::AwaitingRestore
            | ArrayEvent::CopyTargetRecord(_)
            | ArrayEvent::BackupRecord(_) => {}
            ArrayEvent::Probed(_) | ArrayEvent::Availability(_) | ArrayEvent::Members(_) => {}
            ArrayEvent::OwnerQuery { .. } | ArrayEvent::OwnerReport { .. } => {}
        }
        None
    }

    /// Returns a lower bound on the sequence number of the write with `token`.
    fn check_committed(&mut self, event: &ArrayEvent, token: u64) -> Version {
        let write_count = self.writes.partition_point(|write| write.token <= token);
        let Some(index) = write_count.checked_sub(1) else { return Version(0) };
        self.committed_counts.retain(|&count| count >= write_count);
        assert!(
            !self.committed_counts.is_empty(),
            "freshness: {event:?} covers a write that is not in the committed log"
        );
        self.commit_versions[index]
    }

    fn check_ownership(&self, event: &ArrayEvent, submission: Option<Submission>) {
        let owner_epoch = submission.unwrap_or_else(|| panic!("{event:?} answers no command")).epoch;
        assert!(
            self.epoch.is_some_and(|epoch| epoch >= owner_epoch),
            "fencing: the writer with epoch {:?} got {event:?} for a command submitted after epoch {owner_epoch} attached",
            self.epoch
        );
    }
}

fn check_read(log: &ReferenceLog, sector: SectorIndex, commit_at_submission: Version, value: &StoredValue) {
    let oldest_allowed = log.find_newest_version(sector, commit_at_submission);
    if *value == StoredValue::Unwritten {
        assert!(
            oldest_allowed == Version(0),
            "freshness: sector {sector} read as unwritten after version {oldest_allowed}"
        );
        return;
    }
    let is_match = |written: Option<&Plaintext>| match value {
        StoredValue::Unwritten | StoredValue::Discarded => written.is_none(),
        StoredValue::Written(plaintext) => written == Some(plaintext),
        StoredValue::Header(report) => {
            written.is_some_and(|written| report.header.is_none_or(|header| header == written.header))
        }
        StoredValue::Label(header) => written.is_some_and(|written| written.header == *header),
    };
    let version = log.get_versions(sector).iter().rfind(|&&version| {
        log.get_write(sector, version).is_some_and(|write| is_match(write.plaintext.as_ref()))
    });
    assert!(
        version.is_some_and(|&version| version >= oldest_allowed),
        "freshness: a read of sector {sector} returned committed version {version:?}, expected {oldest_allowed} or newer"
    );
}
