//! Makes every sector hold benchmark data, and refuses a volume that holds other data.

use std::fs;

use anyhow::{Context, ensure};
use ramvault::{Credential, Volume, block_on};
use ramvault_harness::load::{OperationKind, Survey, VolumeTarget, Workload};

use super::Arguments;
use crate::progress::create_progress_bar;

/// Names the volume and the epoch of the last `bench`, and whether its workload discarded sectors.
const MARKER_FILE_NAME: &str = "bench-filled";
const FIRST_EPOCH: u32 = 1;

/// Every attach takes the next epoch, so consecutive epochs prove that no other signer has written. Without that
/// proof, this reads the whole volume, and then attaches again, so that the run starts with nothing in the
/// signer's memory.
pub fn prepare_volume(
    mut target: VolumeTarget,
    attach_volume: impl Fn() -> anyhow::Result<Volume>,
    credential: &Credential,
    arguments: &Arguments,
    workload: &Workload,
) -> anyhow::Result<VolumeTarget> {
    let marker_path = arguments.attach.cluster.directory.join(MARKER_FILE_NAME);
    let volume_id = hex::encode(credential.homes()[0].compute_id().0);
    let format_marker = |epoch: u32, has_discards: bool| {
        format!("{volume_id} {epoch}{}\n", if has_discards { " discards" } else { "" })
    };
    let (epoch, capacity) = (target.volume().epoch(), credential.capacity());
    let marker = fs::read_to_string(&marker_path).unwrap_or_default();

    if marker != format_marker(epoch - 1, false) {
        let survey = if epoch == FIRST_EPOCH {
            Survey::assume_empty(capacity)
        } else {
            let overwrite_discarded =
                arguments.overwrite_discarded || marker == format_marker(epoch - 1, true);
            let bar = create_progress_bar("Checking for other data", capacity);
            target
                .survey_sectors(overwrite_discarded, |count| bar.inc(count))
                .context("cannot benchmark this volume")?
        };
        let bar = create_progress_bar("Filling sectors", survey.get_empty_count());
        target.fill(&survey, |count| bar.inc(count)).context("cannot fill the volume")?;
        block_on(target.volume().close())?;
        target = target.replace_volume(attach_volume()?);
        ensure!(target.volume().epoch() == epoch + 1, "another signer attached after the fill");
    }
    fs::write(
        &marker_path,
        format_marker(target.volume().epoch(), workload.has_kind(OperationKind::Discard)),
    )
    .with_context(|| format!("cannot write {}", marker_path.display()))?;
    Ok(target)
}
