//! Makes every sector hold benchmark data, and refuses a volume that holds other data.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use ramvault::{Credential, Volume};
use ramvault_harness::load::{OperationKind, SectorSurvey, VolumeTarget, Workload};

use super::Arguments;
use crate::progress::create_progress_bar;

/// Names the volume and the epoch of the last `bench`, and whether its workload discarded sectors.
const MARKER_FILE_NAME: &str = "bench-filled";
const FIRST_EPOCH: u32 = 1;

/// Every attach takes the next epoch, so consecutive epochs prove that no other signer has written. Without that
/// proof, this reads the whole volume, and then attaches again, so that the run starts with nothing in the
/// signer's memory.
pub fn prepare_volume(
    target: VolumeTarget,
    attach_volume: impl Fn() -> anyhow::Result<Volume>,
    credential: &Credential,
    arguments: &Arguments,
    workload: &Workload,
) -> anyhow::Result<VolumeTarget> {
    let (epoch, capacity) = (target.volume().epoch(), credential.capacity());
    let marker = fs::read_to_string(get_marker_path(arguments)).unwrap_or_default();

    if marker != format_marker(credential, epoch - 1, false) {
        let survey = if epoch == FIRST_EPOCH {
            SectorSurvey::assume_empty(capacity)
        } else {
            let overwrite_discarded =
                arguments.overwrite_discarded || marker == format_marker(credential, epoch - 1, true);
            let bar = create_progress_bar("Checking for other data", capacity);
            target
                .survey_sectors(overwrite_discarded, |count| bar.inc(count))
                .context("cannot benchmark this volume")?
        };
        let bar = create_progress_bar("Filling sectors", survey.get_empty_count());
        target.fill(&survey, |count| bar.inc(count)).context("cannot fill the volume")?;
        crate::arguments::close_command_volume(target.volume())?;
        return replace_signer(&target, attach_volume()?, credential, arguments, workload);
    }
    write_marker(epoch, credential, arguments, workload)?;
    Ok(target)
}

/// Continues with `volume`, which must be the attach that follows the closed one of `target`.
pub fn replace_signer(
    target: &VolumeTarget,
    volume: Volume,
    credential: &Credential,
    arguments: &Arguments,
    workload: &Workload,
) -> anyhow::Result<VolumeTarget> {
    ensure!(volume.epoch() == target.volume().epoch() + 1, "another signer attached during the benchmark");
    write_marker(volume.epoch(), credential, arguments, workload)?;
    Ok(target.replace_volume(volume))
}

fn get_marker_path(arguments: &Arguments) -> PathBuf {
    arguments.attach.cluster.directory.join(MARKER_FILE_NAME)
}

fn format_marker(credential: &Credential, epoch: u32, has_discards: bool) -> String {
    let volume_id = hex::encode(credential.homes()[0].compute_id().0);
    format!("{volume_id} {epoch}{}\n", if has_discards { " discards" } else { "" })
}

fn write_marker(
    epoch: u32,
    credential: &Credential,
    arguments: &Arguments,
    workload: &Workload,
) -> anyhow::Result<()> {
    let path = get_marker_path(arguments);
    fs::write(&path, format_marker(credential, epoch, workload.has_kind(OperationKind::Discard)))
        .with_context(|| format!("cannot write {}", path.display()))
}
