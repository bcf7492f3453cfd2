//! `ramvault keygen`.

use ramvault_host::KeyKind;

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// The keys to generate [default: all]. An existing key is never replaced
    #[arg(value_name = "KIND", ignore_case = true)]
    kinds: Vec<KeyKind>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.cluster.get_directory();
    for &kind in if arguments.kinds.is_empty() { &KeyKind::ALL[..] } else { &arguments.kinds } {
        let is_created = directory.generate_key(kind)?;
        let outcome = if is_created { "created" } else { "kept" };
        println!("{outcome} {}", directory.get_key_path(kind).display());
        if kind == KeyKind::Control && is_created {
            println!("{outcome} {}", directory.get_key_path(KeyKind::Status).display());
        }
    }
    Ok(())
}
