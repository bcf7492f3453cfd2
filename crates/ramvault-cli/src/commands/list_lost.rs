//! `ramvault list-lost`: prints the sectors whose last write is lost.

use std::fmt::Write;

use anyhow::Context;
use ramvault::{LostSector, Options, Volume, block_on};

use crate::arguments::AttachArguments;
use crate::output::write_output;
use crate::standard_streams::check_standard_output;

const PAGE_LENGTH: usize = 65_536;

#[derive(clap::Args)]
pub struct Arguments {
    /// Follow each sector with the version of its lost write, or with "unknown"
    #[arg(long)]
    versions: bool,

    #[command(flatten)]
    attach: AttachArguments,
}

/// Prints one sector per line, and their number on standard error.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    check_standard_output()?;
    let cluster = arguments.attach.cluster.open()?;
    let options = Options { read_cache_sectors: 0, ..Options::default() };
    let volume = block_on(arguments.attach.attach(&cluster, &cluster.load_credential()?, options))?;
    let result = print_lost_sectors(&volume, arguments.versions);
    // A failed close changes no result.
    block_on(volume.close()).ok();
    result
}

fn print_lost_sectors(volume: &Volume, should_print_versions: bool) -> anyhow::Result<()> {
    let (mut first_sector, mut lost_count) = (0, 0);
    loop {
        let page = block_on(volume.list_lost_sectors(first_sector, PAGE_LENGTH))
            .with_context(|| format!("cannot list the lost sectors from sector {first_sector} on"))?;
        let mut text = String::new();
        for LostSector { sector, version } in &page {
            match version {
                _ if !should_print_versions => writeln!(text, "{sector}")?,
                Some(version) => writeln!(text, "{sector} {version}")?,
                None => writeln!(text, "{sector} unknown")?,
            }
        }
        if !write_output(text.as_bytes())? {
            return Ok(());
        }
        lost_count += page.len();
        let Some(last) = page.get(PAGE_LENGTH - 1) else { break };
        first_sector = last.sector + 1;
    }
    eprintln!("{lost_count} of {} sectors are lost", volume.capacity());
    Ok(())
}
