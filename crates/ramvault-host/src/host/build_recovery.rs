//! Fetches a build again whose stored copy is missing or damaged.

use anyhow::{Context, Result, ensure};
use ramvault_channel::Measurement;

use super::service::Service;
use crate::{ClusterDirectory, find_enclave_binary};

/// Returns whether no build is missing.
pub(super) fn recover_builds(service: &Service, directory: &ClusterDirectory) -> bool {
    let recover_build = |&measurement: &Measurement| {
        if directory.has_executable(measurement) {
            return true;
        }
        let result = fetch_build(service, measurement).and_then(|build| directory.store_executable(&build));
        match &result {
            Ok(()) => tracing::info!(%measurement, "build fetched"),
            Err(error) => tracing::warn!(%measurement, error = format!("{error:#}"), "cannot fetch a build"),
        }
        result.is_ok()
    };
    let measurements = service.supervisor.list_unusable_builds();
    measurements.iter().filter(|measurement| recover_build(measurement)).count() == measurements.len()
}

/// Tries the installed binary, which is a local cluster's only source, and then each other host.
fn fetch_build(service: &Service, measurement: Measurement) -> Result<Vec<u8>> {
    let verify_build = |executable: Vec<u8>| {
        ensure!(Measurement::compute(&executable) == measurement, "its copy has another measurement");
        Ok(executable)
    };
    let mut result = find_enclave_binary().and_then(|path| verify_build(std::fs::read(path)?));
    for peer in service.create_peer_clients() {
        result = result.or_else(|_| verify_build(peer.download_build(measurement)?));
    }
    result.context("neither the installed binary nor another host has it; the last source failed")
}
