//! `ramvault list-unverified`: prints the sectors that a restore could not prove current.

use anyhow::Context;
use ramvault::{Options, Volume, block_on};

use crate::arguments::AttachArguments;
use crate::output::write_output;
use crate::standard_streams::check_standard_output;

const PAGE_LENGTH: usize = 65_536;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    attach: AttachArguments,
}

/// Prints one sector per line, and their number on standard error.
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    check_standard_output()?;
    let cluster = arguments.attach.cluster.open()?;
    let options = Options { read_cache_sectors: 0, ..Options::default() };
    let volume = block_on(arguments.attach.attach(&cluster, &cluster.load_credential()?, options))?;
    let result = print_unverified_sectors(&volume);
    // A failed close changes no result.
    block_on(volume.close()).ok();
    result
}

fn print_unverified_sectors(volume: &Volume) -> anyhow::Result<()> {
    let (mut first_sector, mut unverified_count) = (0, 0);
    loop {
        let page = block_on(volume.list_unverified_sectors(first_sector, PAGE_LENGTH))
            .with_context(|| format!("cannot list the unverified sectors from sector {first_sector} on"))?;
        if !write_output(String::from_iter(page.iter().map(|sector| format!("{sector}\n"))).as_bytes())? {
            return Ok(());
        }
        unverified_count += page.len();
        let Some(last_sector) = page.get(PAGE_LENGTH - 1) else { break };
        first_sector = last_sector + 1;
    }
    eprintln!("{unverified_count} of {} sectors are unverified", volume.capacity());
    Ok(())
}
