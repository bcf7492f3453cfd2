//! `ramvault rotate-key`.

use ramvault_host::{Cluster, KeyKind};

use crate::arguments::ClusterArguments;

#[derive(Clone, Copy, clap::ValueEnum)]
enum RotatedKey {
    /// The key that signs changes
    Control,
    /// The read-only key
    Status,
}

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// The keys to replace
    #[arg(value_name = "KIND", ignore_case = true, default_value = "control")]
    keys: Vec<RotatedKey>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.cluster.get_directory();
    let get_kind = |key: &RotatedKey| match key {
        RotatedKey::Control => KeyKind::Control,
        RotatedKey::Status => KeyKind::Status,
    };
    let report = Cluster::rotate_keys(&directory, &Vec::from_iter(arguments.keys.iter().map(get_kind)))?;
    for &kind in &report.replaced_keys {
        println!("replaced {}", directory.get_key_path(kind).display());
    }
    println!("key generation {}, control key {}", report.generation, report.control_key_fingerprint);
    for error in &report.host_errors {
        eprintln!(
            "warning: the old keys stay valid there until another host or a command reaches it: {error}"
        );
    }
    Ok(())
}
