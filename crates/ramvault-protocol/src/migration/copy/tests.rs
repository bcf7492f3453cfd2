use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::result::Result;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use super::*;
use crate::migration::{Side, VolumeDescription};
use crate::volume::{ArraySurvey, AttachCondition, Corruption, LostSector, Operation, Outcome, VolumeLayout};
use crate::{ArrayId, VolumeId};

/// A volume of one sector.
struct MockVolume {
    value: RefCell<SectorValue>,
    /// How many further operations fail.
    failure_count: Cell<usize>,
    drops_writes: bool,
}

impl Attachment for MockVolume {
    type Error = Failure;

    async fn submit(&self, operation: Operation) -> Result<Outcome, Failure> {
        if self.failure_count.replace(self.failure_count.get().saturating_sub(1)) > 0 {
            return Err(Failure::Overloaded);
        }
        let Operation::Import { value, .. } = operation else {
            let value = self.value.borrow().clone();
            let lost_sector = LostSector { sector: 0, version: Some(value.version) };
            return match value.content {
                SectorContent::Lost => Err(Failure::Corrupt(Corruption::LostSector(lost_sector))),
                _ => Ok(Outcome::Read(value)),
            };
        };
        if !self.drops_writes {
            self.value.replace(value.clone());
        }
        Ok(Outcome::Written(value.version))
    }
}

struct MockEnvironment;

impl Environment for MockEnvironment {
    type Error = Failure;
    type Attachment = MockVolume;

    async fn probe(&self, _: Side) -> Result<Vec<Result<ArraySurvey, Failure>>, Failure> {
        unreachable!("a comparison does not probe")
    }

    async fn attach(&self, _: Side, _: AttachCondition) -> Result<MockVolume, Failure> {
        unreachable!("a comparison does not attach")
    }

    async fn sleep(&self, _: Duration) {}

    fn report_progress(&self, _: Step, _: u64, _: u64) {}

    fn classify_error(failure: &Failure) -> Failure {
        failure.clone()
    }
}

const TOMBSTONE: SectorValue =
    SectorValue { version: VolumeVersion { epoch: 1, counter: 1 }, content: SectorContent::Discarded };

fn create_migration() -> Migration {
    let layout = VolumeLayout::new(1, 1, 1, 16, [0; 16]).unwrap();
    let description =
        VolumeDescription { id: VolumeId(ArrayId(Default::default())), layout, import_source: None };
    Migration {
        source: description.clone(),
        target: description,
        discarded_sectors: Default::default(),
        may_fence_signer: false,
        window: 1,
        retry_delay: Duration::ZERO,
        lifecycle_attempt_count: 1,
    }
}

fn run_comparison(
    comparison: Comparison<MockEnvironment>,
) -> Result<MigrationReport, MigrationError<Failure>> {
    let future = pin!(comparison.compare_sectors(vec![0]));
    let Poll::Ready(result) = future.poll(&mut Context::from_waker(Waker::noop())) else {
        unreachable!("the mocks never wait")
    };
    result
}

/// Copies one tombstone. `failure_counts` are those of the source and the target. Returns the verified count.
fn copy_sector(failure_counts: [usize; 2], drops_writes: bool) -> Result<u64, MigrationError<Failure>> {
    let [source, target] = [(0, TOMBSTONE), (1, SectorValue::UNWRITTEN)].map(|(index, value)| MockVolume {
        value: value.into(),
        failure_count: failure_counts[index].into(),
        drops_writes,
    });
    run_comparison(Comparison::new(&create_migration(), &MockEnvironment, &source, &target))
        .map(|report| report.discarded_count)
}

#[test]
fn a_batch_keeps_the_only_copy_through_an_outage_of_the_target() {
    for failure_count in 0..MAX_STALLED_PASSES {
        let lost_value = SectorValue { content: SectorContent::Lost, ..TOMBSTONE };
        let source = MockVolume { value: lost_value.into(), failure_count: 0.into(), drops_writes: false };
        let target =
            MockVolume { value: TOMBSTONE.into(), failure_count: failure_count.into(), drops_writes: false };
        run_comparison(Comparison::for_batch(&create_migration(), &MockEnvironment, &source, &target))
            .unwrap();
        assert_eq!(target.value.into_inner(), TOMBSTONE, "after {failure_count} failed reads");
    }
}

#[test]
fn an_outage_that_ends_before_the_last_pass_reports_no_different_sector() {
    for failure_count in 0..MAX_STALLED_PASSES {
        assert_eq!(copy_sector([failure_count, 0], false), Ok(1));
        assert_eq!(copy_sector([0, failure_count], false), Ok(1));
    }
}

#[test]
fn a_longer_outage_or_a_lost_write_stops_the_copy() {
    assert!(matches!(copy_sector([0, MAX_STALLED_PASSES], false), Err(MigrationError::Interrupted { .. })));
    for failure_count in 0..MAX_STALLED_PASSES {
        assert_eq!(
            copy_sector([0, failure_count], true),
            Err(MigrationError::DifferentSectors { sectors: vec![0] })
        );
    }
}
