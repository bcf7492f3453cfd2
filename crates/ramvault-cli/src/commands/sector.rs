//! `ramvault read`, `write` and `discard`: one operation on one sector.

use std::io::Read;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use ramvault::{Error, Options, SECTOR_BYTES, SectorState, Volume, block_on};

use crate::arguments::AttachArguments;
use crate::output::write_output;
use crate::standard_streams::check_standard_output;

/// With the status check of at most 2.5 s, these keep a refusal under 10 s.
const ATTACH_TIMEOUT: Duration = Duration::from_millis(4000);
const OPERATION_TIMEOUT: Duration = Duration::from_millis(3000);

#[derive(clap::Args)]
pub struct Arguments {
    /// The sector's index, from 0
    sector: u64,

    #[command(flatten)]
    attach: AttachArguments,
}

#[derive(clap::Args)]
pub struct ReadArguments {
    /// Also print a sector that a restore could not prove current
    #[arg(long)]
    unverified: bool,

    #[command(flatten)]
    sector: Arguments,
}

/// Prints 4,096 bytes. A sector without data is zeros, and standard error says which kind it is.
pub fn run_read(ReadArguments { unverified, sector: arguments }: ReadArguments) -> anyhow::Result<()> {
    check_standard_output()?;
    let sector = run_operation(&arguments, |volume, sector| {
        if unverified { volume.inspect(sector) } else { volume.read(sector) }.wait()
    })?;
    if sector.is_unverified() {
        eprintln!(
            "sector {} is unverified, and had version {} in its backup",
            arguments.sector,
            sector.version()
        );
    }
    match sector.state() {
        SectorState::Unwritten => eprintln!("sector {} was never written", arguments.sector),
        SectorState::Discarded => eprintln!("sector {} is discarded", arguments.sector),
        SectorState::Written => {}
    }
    write_output(sector.data().unwrap_or(&[0; SECTOR_BYTES])).map(drop)
}

pub fn run_write(arguments: Arguments) -> anyhow::Result<()> {
    // Loading the credential protects this process's memory, so it precedes the plaintext.
    arguments.attach.cluster.open()?.load_credential()?;
    let mut payload = Vec::new();
    std::io::stdin()
        .take(SECTOR_BYTES as u64 + 1)
        .read_to_end(&mut payload)
        .context("cannot read standard input")?;
    // A failed producer leaves an empty pipe, and the standard library reads `EBADF` as an empty input.
    ensure!(
        !payload.is_empty(),
        "standard input is empty or unreadable, so sector {0} is unchanged; `ramvault discard {0}` deletes its data",
        arguments.sector
    );
    ensure!(payload.len() <= SECTOR_BYTES, "standard input exceeds the sector size of {SECTOR_BYTES} bytes");
    // Only a volume that has read a sector as corrupt sends its overwrite to the damaged home at once.
    run_operation(&arguments, |volume, sector| match volume.read(sector).wait() {
        Ok(_) | Err(Error::Corrupt { .. }) => volume.write(sector, &payload).wait().map(drop),
        Err(error) => Err(error),
    })
}

pub fn run_discard(arguments: Arguments) -> anyhow::Result<()> {
    run_operation(&arguments, |volume, sector| volume.discard(sector).wait()).map(drop)
}

fn run_operation<T>(
    arguments: &Arguments,
    submit: impl FnOnce(&Volume, u64) -> Result<T, Error>,
) -> anyhow::Result<T> {
    let cluster = arguments.attach.cluster.open()?;
    let credential = cluster.load_credential()?;
    // Checked before attaching, so that a mistyped index fences nobody.
    let (sector, capacity) = (arguments.sector, credential.capacity());
    ensure!(sector < capacity, "sector {sector} is out of range: the volume has {capacity} sectors");
    let options = Options {
        attach_timeout: ATTACH_TIMEOUT,
        operation_timeout: OPERATION_TIMEOUT,
        keep_volume_if_it_fits: false,
        ..Options::default()
    };
    let volume = block_on(arguments.attach.attach(&cluster, &credential, options))?;
    let result = submit(&volume, sector);
    // A failed close changes no result.
    crate::arguments::close_command_volume(&volume).ok();
    result.map_err(|error| match error {
        Error::Unverified { .. } => anyhow!(
            "{error}; check it with `ramvault read --unverified {sector}`, and then run `ramvault accept {sector}`"
        ),
        error => error.into(),
    })
}
