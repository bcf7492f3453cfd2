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
        let outcome = if directory.generate_key(kind)? { "created" } else { "kept" };
        println!("{outcome} {}", directory.get_key_path(kind).display());
    }
    Ok(())
}
