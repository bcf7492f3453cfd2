//! Generates the messages and the service, without `protoc`.

use std::path::PathBuf;

use prost::Message;

const PROTO_DIRECTORY: &str = "../../proto";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={PROTO_DIRECTORY}");
    let descriptors = protox::compile(["ramvault/v1/volume.proto"], [PROTO_DIRECTORY])?;
    let descriptor_path = PathBuf::from(std::env::var("OUT_DIR")?).join("descriptors.bin");
    std::fs::write(descriptor_path, descriptors.encode_to_vec())?;
    // With `Bytes`, a sector is copied only into and out of the connection's buffers.
    Ok(tonic_prost_build::configure().bytes(".").compile_fds(descriptors)?)
}
