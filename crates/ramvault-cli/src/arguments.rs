//! Arguments that several commands share. Include them with `#[command(flatten)]`.

use std::path::PathBuf;

/// Selects a cluster.
#[derive(clap::Args)]
pub struct ClusterArguments {
    /// The cluster's directory
    #[arg(long = "dir", value_name = "DIR", env = "RAMVAULT_DIR", default_value = ".ramvault")]
    pub directory: PathBuf,
}

/// Selects a cluster for a command that attaches to its volume as the signer.
#[derive(clap::Args)]
pub struct AttachArguments {
    #[command(flatten)]
    pub cluster: ClusterArguments,

    /// Attach even if that fences a connected signer
    #[arg(long)]
    pub force: bool,
}
