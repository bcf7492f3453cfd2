//! `ramvault sign`.

use std::path::PathBuf;

use ramvault_host::Build;

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The enclave binary. The signature is written to BINARY.sig
    binary: PathBuf,

    /// The build's release number, above that of every earlier build
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    release: u32,

    #[command(flatten)]
    cluster: ClusterArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let key = arguments.cluster.get_directory().load_release_key()?;
    let build = Build::sign(&arguments.binary, arguments.release, &key)?;
    build.save_signatures(&arguments.binary)?;
    let (measurement, path) = (build.certificate().measurement, Build::get_signature_path(&arguments.binary));
    println!("signed {measurement} as release {} in {}", arguments.release, path.display());
    Ok(())
}
