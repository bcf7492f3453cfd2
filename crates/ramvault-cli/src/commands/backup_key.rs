//! `ramvault backup-key` and `ramvault volume-key`: the keys that encrypt and verify backups.

use std::path::PathBuf;

use ramvault_backup::Identities;

use crate::arguments::ClusterArguments;
use crate::output::write_output;
use crate::volume_key::load_current_volume_key;

#[derive(clap::Args)]
pub struct Arguments {
    /// Receives the secret identity, and FILE.pub the recipient. An existing file is never replaced
    #[arg(value_name = "FILE")]
    identity_path: PathBuf,
}

pub fn run(Arguments { identity_path }: Arguments) -> anyhow::Result<()> {
    let recipient_path = identity_path.with_added_extension("pub");
    Identities::generate(&identity_path, &recipient_path)?;
    println!("created {}: keep it offline, and pass it to `restore --identity`", identity_path.display());
    println!(
        "created {}: pass it to `export --recipient` or a signer's --backup-recipient",
        recipient_path.display()
    );
    Ok(())
}

pub fn print_volume_key(arguments: ClusterArguments) -> anyhow::Result<()> {
    write_output(format!("{}\n", load_current_volume_key(&arguments.get_directory())?).as_bytes()).map(drop)
}
