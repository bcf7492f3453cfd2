//! Fetches a build again whose stored copy is missing or damaged.

use std::fs::File;

use anyhow::{Context, Result};
use ramvault_channel::Measurement;

use super::service::Service;
use crate::builds::StoreError;
use crate::{ClusterDirectory, find_enclave_binary};

/// Returns whether no build is missing.
pub(super) fn recover_builds(service: &Service, directory: &ClusterDirectory) -> bool {
    let recover_build = |&measurement: &Measurement| {
        if directory.has_executable(measurement) {
            return true;
        }
        let result = fetch_build(service, directory, measurement);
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
fn fetch_build(service: &Service, directory: &ClusterDirectory, measurement: Measurement) -> Result<()> {
    let mut result =
        find_enclave_binary().and_then(|path| directory.copy_executable(&File::open(path)?, measurement));
    for peer in service.create_peer_clients(|_| true) {
        // Another source cannot help while the disk refuses the build.
        if result.as_ref().is_err_and(|error| !error.is::<StoreError>()) {
            result = peer.download_build(measurement, directory);
        }
    }
    result.context("neither the installed binary nor another host has it; the last source failed")
}
