//! Prints a list of sectors that the library returns in pages.

use anyhow::Context;
use ramvault::{Error, Options, Volume, block_on};

use crate::arguments::AttachArguments;
use crate::output::write_output;
use crate::standard_streams::check_standard_output;

const PAGE_LENGTH: usize = 65_536;

/// Prints one line per sector, and on standard error how many sectors are in `state`.
/// `list_page(volume, first_sector, max_count)` returns each sector with its line.
pub fn print_sector_list(
    attach: &AttachArguments,
    state: &str,
    list_page: impl Fn(&Volume, u64, usize) -> Result<Vec<(u64, String)>, Error>,
) -> anyhow::Result<()> {
    check_standard_output()?;
    let cluster = attach.cluster.open()?;
    let options = Options { read_cache_sectors: 0, ..Options::default() };
    let volume = block_on(attach.attach(&cluster, &cluster.load_credential()?, options))?;
    let print_pages = || {
        let (mut first_sector, mut sector_count) = (0, 0);
        loop {
            let page = list_page(&volume, first_sector, PAGE_LENGTH)
                .with_context(|| format!("cannot list the {state} sectors from sector {first_sector} on"))?;
            if !write_output(String::from_iter(page.iter().flat_map(|(_, line)| [line, "\n"])).as_bytes())? {
                return Ok(());
            }
            sector_count += page.len();
            let Some((last_sector, _)) = page.get(PAGE_LENGTH - 1) else { break };
            first_sector = last_sector + 1;
        }
        eprintln!("{sector_count} of {} sectors are {state}", volume.capacity());
        Ok(())
    };
    let result = print_pages();
    // A failed close changes no result.
    crate::arguments::close_command_volume(&volume).ok();
    result
}
