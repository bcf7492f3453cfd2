//! `ramvault list-lost`: prints the sectors whose last write is lost.

use ramvault::{LostSector, block_on};

use crate::arguments::AttachArguments;
use crate::sector_listing::print_sector_list;

#[derive(clap::Args)]
pub struct Arguments {
    /// Follow each sector with the version of its lost write, or with "unknown"
    #[arg(long)]
    versions: bool,

    #[command(flatten)]
    attach: AttachArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let create_line = |LostSector { sector, version }| match version {
        _ if !arguments.versions => (sector, sector.to_string()),
        Some(version) => (sector, format!("{sector} {version}")),
        None => (sector, format!("{sector} unknown")),
    };
    print_sector_list(&arguments.attach, "lost", |volume, first_sector, max_count| {
        Ok(block_on(volume.list_lost_sectors(first_sector, max_count))?
            .into_iter()
            .map(create_line)
            .collect())
    })
}
