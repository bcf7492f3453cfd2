//! `ramvault list-unverified`: prints the sectors that a restore could not prove current.

use ramvault::block_on;

use crate::arguments::AttachArguments;
use crate::sector_listing::print_sector_list;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    attach: AttachArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    print_sector_list(&arguments.attach, "unverified", |volume, first_sector, max_count| {
        let sectors = block_on(volume.list_unverified_sectors(first_sector, max_count))?;
        Ok(sectors.into_iter().map(|sector| (sector, sector.to_string())).collect())
    })
}
