//! `ramvault accept`: lets sectors serve that a restore could not prove current.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use ramvault::{Options, Volume, block_on};

use super::migrate::load_sector_list;
use crate::arguments::AttachArguments;
use crate::progress::create_progress_bar;

/// The sectors between two updates of the progress bar.
const PAGE_LENGTH: u64 = 65_536;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true))]
pub struct Arguments {
    /// The sectors' indexes, from 0
    #[arg(group = "selection")]
    sectors: Vec<u64>,

    /// A file with one sector per line, as `list-unverified` prints
    #[arg(long, group = "selection", value_name = "FILE")]
    list: Option<PathBuf>,

    /// Every unverified sector; needs --yes
    #[arg(long, group = "selection")]
    all: bool,

    /// Confirm --all
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    attach: AttachArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    ensure!(
        arguments.yes || !arguments.all,
        "--all makes every outdated counter and deleted key of the backup serve, which cannot be undone; add --yes"
    );
    let cluster = arguments.attach.cluster.open()?;
    let credential = cluster.load_credential()?;
    let mut sectors = arguments.list.as_deref().map(load_sector_list).transpose()?.unwrap_or_default();
    sectors.extend(&arguments.sectors);
    // Checked before attaching, so that a mistyped index fences nobody and accepts nothing.
    let capacity = credential.capacity();
    if let Some(sector) = sectors.range(capacity..).next() {
        anyhow::bail!("sector {sector} is out of range: the volume has {capacity} sectors");
    }
    let (total_count, selection): (u64, Box<dyn Iterator<Item = u64>>) = match arguments.all {
        true => (capacity, Box::new(0..capacity)),
        false => (sectors.len() as u64, Box::new(sectors.into_iter())),
    };
    let options = Options { read_cache_sectors: 0, ..Options::default() };
    let volume = block_on(arguments.attach.attach(&cluster, &credential, options))?;
    let result = accept_sectors(&volume, selection, total_count);
    // A failed close changes no result.
    crate::arguments::close_command_volume(&volume).ok();
    let (accepted_count, lost_count) = result?;
    let mut summary = format!("accepted {accepted_count} of {total_count} sectors; ");
    if lost_count > 0 {
        summary += &format!("{lost_count} are lost and keep refusing, see `ramvault list-lost`; ");
    }
    summary += "any others were not unverified";
    // A restore can leave lost sectors, which `--all` does not select.
    ensure!(lost_count == 0 || arguments.all, summary);
    eprintln!("{summary}");
    Ok(())
}

/// Returns the numbers of accepted and of lost sectors.
fn accept_sectors(
    volume: &Volume,
    mut sectors: impl Iterator<Item = u64>,
    total_count: u64,
) -> anyhow::Result<(u64, u64)> {
    let (bar, mut counts) = (create_progress_bar("Accepting sectors", total_count), (0, 0));
    while bar.position() < total_count {
        let page_length = PAGE_LENGTH.min(total_count - bar.position());
        let (accepted_count, lost_count) =
            block_on(volume.accept_sectors_and_count_lost(sectors.by_ref().take(page_length as usize)))
                .context("some sectors are not accepted yet; the same command continues")?;
        counts = (counts.0 + accepted_count, counts.1 + lost_count);
        bar.inc(page_length);
    }
    Ok(counts)
}
