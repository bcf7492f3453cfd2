//! Runs requests on a [`Volume`] and verifies their answers.

use std::sync::{Arc, OnceLock};

use ramvault::{Error, Sector, SectorState, Version, Volume};

use super::content::{build_content, parse_content};
use super::verifier::{Mismatch, Observation, Snapshot, Value, Verifier};
use super::{Completion, HistoryRecorder, OperationKind, Outcome, Request, Target};
use crate::history::Operation;

/// A volume whose only writer is the load generator. Fill it before any other use: see
/// [`prepare`](Self::prepare).
///
/// A request for a sector beyond the volume's capacity panics.
#[derive(Clone)]
pub struct VolumeTarget(pub(super) Arc<Shared>);

pub(super) struct Shared {
    pub volume: Volume,
    pub verifier: Arc<Verifier>,
    pub recorder: HistoryRecorder,
    first_error: OnceLock<Error>,
    first_mismatch: OnceLock<String>,
    permanent_error: OnceLock<Error>,
}

pub(super) enum Failure {
    Error(Error),
    Mismatch(Mismatch),
}

impl VolumeTarget {
    pub fn new(volume: Volume) -> Self {
        let verifier = Arc::new(Verifier::new(volume.capacity(), rand::random()));
        Self::with_verifier(volume, HistoryRecorder::default(), verifier)
    }

    /// Continues on a later attachment of the same volume, and still expects what this target wrote.
    pub fn replace_volume(&self, volume: Volume) -> Self {
        let recorder = self.0.recorder.record_reattach(volume.epoch());
        Self::with_verifier(volume, recorder, Arc::clone(&self.0.verifier))
    }

    pub fn with_verifier(volume: Volume, recorder: HistoryRecorder, verifier: Arc<Verifier>) -> Self {
        Self(Arc::new(Shared {
            verifier,
            recorder,
            volume,
            first_error: OnceLock::new(),
            first_mismatch: OnceLock::new(),
            permanent_error: OnceLock::new(),
        }))
    }

    pub fn volume(&self) -> &Volume {
        &self.0.volume
    }

    /// The first error that a run counted.
    pub fn first_error(&self) -> Option<&Error> {
        self.0.first_error.get()
    }

    /// A description of the first wrong answer.
    pub fn first_mismatch(&self) -> Option<&str> {
        self.0.first_mismatch.get().map(String::as_str)
    }

    /// The error that ended a run early: the volume was fenced or closed.
    pub fn permanent_error(&self) -> Option<&Error> {
        self.0.permanent_error.get()
    }

    /// Commits sector 0 again with its own contents, if a benchmark wrote them. Returns whether it did.
    /// Call this before [`new`](Self::new), to time the first commit after an attach.
    pub fn rewrite_first_sector(volume: &Volume, recorder: &HistoryRecorder) -> Result<bool, Error> {
        let id = recorder.record_call(Operation::Update { sector: 0 });
        let mut change = None;
        let copy_content = |sector: &Sector| {
            let read = observe_sector(0, sector);
            let Value::Written(stamp) = read.value else { return None };
            let stamp = id.label_stamp(stamp, Some(read));
            change = Some((0, Some(read), Value::Written(stamp)));
            Some(Vec::from(build_content(0, stamp)))
        };
        let result = ramvault::block_on(volume.update(0, copy_content));
        let version = result.clone().map(Option::unwrap_or_default);
        recorder.record_write(id, change.as_slice(), version.as_ref());
        Ok(result?.is_some())
    }

    /// Submits a read now. The future verifies its answer.
    pub(super) fn read_sector(&self, sector: u64) -> impl Future<Output = Result<(), Failure>> + use<> {
        let shared = Arc::clone(&self.0);
        let snapshot = shared.verifier.take_snapshot(sector);
        let id = shared.recorder.record_call(Operation::Read { sector });
        let operation = shared.volume.read(sector);
        async move {
            let result = operation.await.map(|answer| observe_sector(sector, &answer));
            shared.recorder.record_read(id, sector, result.as_ref().copied());
            shared.verifier.check_read(snapshot, result.map_err(Failure::Error)?).map_err(Failure::Mismatch)
        }
    }

    /// Submits a write or a discard now. The future verifies its acknowledgment.
    pub(super) fn write_sector(
        &self,
        sector: u64,
        is_discard: bool,
    ) -> impl Future<Output = Result<(), Failure>> + use<> {
        let shared = Arc::clone(&self.0);
        let snapshot = shared.verifier.take_snapshot(sector);
        let (id, value, operation) = if is_discard {
            let id = shared.recorder.record_call(Operation::Discard { sector });
            shared.verifier.begin_discard(sector);
            (id, Value::Discarded, shared.volume.discard(sector))
        } else {
            let id = shared.recorder.record_call(Operation::Write { sector });
            let stamp = id.label_stamp(shared.verifier.begin_write(sector), None);
            (id, Value::Written(stamp), shared.volume.write(sector, &build_content(sector, stamp)))
        };
        async move {
            let result = operation.await;
            shared.recorder.record_write(id, &[(sector, None, value)], result.as_ref());
            shared.finish_write(snapshot, value, None, result)
        }
    }

    async fn update_sector(&self, sector: u64) -> Result<(), Failure> {
        let Shared { volume, verifier, recorder, .. } = &*self.0;
        let snapshot = verifier.take_snapshot(sector);
        let id = recorder.record_call(Operation::Update { sector });
        let mut submitted = None;
        let result = volume
            .update(sector, |current| {
                let read = observe_sector(sector, current);
                let stamp = id.label_stamp(verifier.begin_write(sector), Some(read));
                submitted = Some((read, stamp));
                // Boxed, because the future of every open update would otherwise reserve a sector.
                Some(Vec::from(build_content(sector, stamp)))
            })
            .await;
        let result = result.map(|version| version.expect("the update function never declines"));
        let change = submitted.map(|(read, stamp)| (sector, Some(read), Value::Written(stamp)));
        recorder.record_write(id, change.as_slice(), result.as_ref());
        let Some((read, stamp)) = submitted else {
            return Err(Failure::Error(result.expect_err("an update commits only after its function ran")));
        };
        self.0.finish_write(snapshot, Value::Written(stamp), Some(read.version), result)?;
        // Only the commit proves that the read was fresh.
        verifier.check_read(snapshot, read).map_err(Failure::Mismatch)
    }

    pub(super) fn record_mismatch(&self, sector: u64, mismatch: Mismatch) {
        self.0.first_mismatch.get_or_init(|| format!("sector {sector}: {mismatch}"));
    }

    fn record_result(&self, sector: u64, result: Result<(), Failure>) -> Outcome {
        match result {
            Ok(()) => Outcome::Success,
            Err(Failure::Mismatch(mismatch)) => {
                self.record_mismatch(sector, mismatch);
                Outcome::Mismatch
            }
            Err(Failure::Error(error)) => {
                if matches!(error, Error::Fenced { .. } | Error::Closed) {
                    self.0.permanent_error.get_or_init(|| error.clone());
                }
                let kind = get_error_kind(&error);
                self.0.first_error.get_or_init(|| error);
                Outcome::Error(kind)
            }
        }
    }
}

impl Shared {
    pub fn finish_write(
        &self,
        snapshot: Snapshot,
        value: Value,
        base: Option<Version>,
        result: Result<Version, Error>,
    ) -> Result<(), Failure> {
        let version = result.map_err(|error| {
            if !matches!(error, Error::OutcomeUnknown { .. }) {
                self.verifier.cancel_write(snapshot.sector);
            }
            Failure::Error(error)
        })?;
        self.verifier.check_write(snapshot, Observation { version, value }, base).map_err(Failure::Mismatch)
    }
}

impl Target for VolumeTarget {
    fn submit(&self, Request { kind, sector }: Request, completion: Completion) {
        let target = self.clone();
        tokio::spawn(async move {
            let result = match kind {
                OperationKind::Read => target.read_sector(sector).await,
                OperationKind::Write => target.write_sector(sector, false).await,
                OperationKind::Discard => target.write_sector(sector, true).await,
                OperationKind::Update => target.update_sector(sector).await,
                OperationKind::UpdateMany => {
                    target.add_to_balances(Operation::Update { sector }, [(sector, 0)]).await
                }
                OperationKind::Transfer => target.transfer_from(sector).await,
            };
            completion.finish(target.record_result(sector, result));
        });
    }

    fn has_failed_permanently(&self) -> bool {
        self.permanent_error().is_some()
    }
}

pub(super) fn observe_sector(sector: u64, answer: &Sector) -> Observation {
    let value = match answer.data() {
        Some(data) => parse_content(sector, data).map_or(Value::Invalid, Value::Written),
        None if answer.state() == SectorState::Discarded => Value::Discarded,
        None => Value::Invalid,
    };
    Observation { version: answer.version(), value }
}

fn get_error_kind(error: &Error) -> &'static str {
    match error {
        Error::Conflict { .. } => "conflict",
        Error::Fenced { .. } => "fenced",
        Error::Unavailable { .. } => "unavailable",
        Error::Lost { .. } => "lost",
        Error::Overloaded { .. } => "overloaded",
        Error::OutcomeUnknown { .. } => "outcome_unknown",
        Error::Corrupt { .. } => "corrupt",
        _ => "other",
    }
}
