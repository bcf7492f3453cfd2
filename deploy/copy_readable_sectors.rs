//! Copies the readable sectors of a volume that has no cache array and has lost a home, which `migrate` refuses.
//!
//! It builds against release 0.3.0, the last that opens such a volume. docs/upgrade.md has the commands.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use ramvault::{Credential, Error, SectorState, Volume, block_on};

const OPEN_READ_COUNT: u64 = 1024;

fn attach_volume(directory: &Path) -> Result<Volume> {
    let credential = Credential::load(directory.join("credential"))?;
    let addresses = serde_json::from_slice(&std::fs::read(directory.join("addresses.json"))?)?;
    Ok(block_on(Volume::attach_if_unused(&credential, &addresses, Default::default()))?)
}

fn main() -> Result<()> {
    let [_, source_directory, target_directory] = &Vec::from_iter(std::env::args_os())[..] else {
        bail!("usage: copy_readable_sectors OLD_DIRECTORY NEW_DIRECTORY >lost-sectors.txt");
    };
    let source = attach_volume(source_directory.as_ref()).context("cannot attach the old volume")?;
    let target = attach_volume(target_directory.as_ref()).context("cannot attach the new volume")?;
    ensure!(target.epoch() == 1, "a signer has attached to the new volume before; create another one");
    let (capacity, target_capacity) = (source.capacity(), target.capacity());
    ensure!(target_capacity >= capacity, "the new volume has {target_capacity} sectors, expected {capacity}");

    for start in (0..capacity).step_by(OPEN_READ_COUNT as usize) {
        let indexes = start..capacity.min(start + OPEN_READ_COUNT);
        let reads = Vec::from_iter(indexes.map(|index| (index, source.read(index))));
        let mut writes = Vec::new();
        for (index, read) in reads {
            writes.push(match read.wait() {
                Ok(sector) if sector.state() == SectorState::Unwritten => continue,
                Ok(sector) => {
                    sector.data().map_or_else(|| target.discard(index), |data| target.write(index, data))
                }
                // A tombstone keeps the signer from taking a lost sector for an unused one.
                Err(Error::Lost { .. } | Error::Corrupt { .. }) => {
                    println!("{index}");
                    target.discard(index)
                }
                Err(error) => return Err(error).with_context(|| format!("cannot read sector {index}")),
            });
        }
        for write in writes {
            write.wait().context("cannot write to the new volume")?;
        }
    }
    block_on(source.close())?;
    Ok(block_on(target.close())?)
}
