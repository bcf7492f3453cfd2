//! `ramvault abandon-migration`: ends the volume's record of a failed migration's target.

use anyhow::bail;
use ramvault::{Volume, block_on};

use super::export::create_bulk_options;
use crate::arguments::{AttachArguments, close_command_volume};
use crate::output::write_output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The target's volume id, as the error of `wait_erased` names it. Erase that volume first, with `down --force`
    #[arg(value_name = "VOLUME_ID")]
    target_id: String,

    #[command(flatten)]
    attach: AttachArguments,
}

pub fn run(Arguments { target_id, attach }: Arguments) -> anyhow::Result<()> {
    let cluster = attach.cluster.open()?;
    let volume = block_on(attach.attach(&cluster, &cluster.load_credential()?, create_bulk_options()))?;
    let result = abandon_target(&volume, &target_id);
    close_command_volume(&volume)?;
    result?;
    write_output(format!("`wait_erased` no longer covers volume {target_id}.\n").as_bytes()).map(drop)
}

fn abandon_target(volume: &Volume, target_id: &str) -> anyhow::Result<()> {
    let targets = volume.list_failed_targets().wait()?;
    let Some(&target) = targets.iter().find(|target| target.to_string() == target_id) else {
        let ids = Vec::from_iter(targets.iter().map(ToString::to_string)).join(", ");
        bail!("{target_id} is not the target of a failed migration of this volume, expected one of [{ids}]");
    };
    Ok(volume.abandon_migration(target).wait()?)
}
