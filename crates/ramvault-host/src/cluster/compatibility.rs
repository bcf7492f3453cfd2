//! Refuses a build that could not open a session with the running ones.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use ramvault_channel::{Measurement, ReleaseCertificate, VersionRange};
use ramvault_protocol::{MIN_PROTOCOL_VERSION, Release};

use super::{Cluster, HostSet, is_reachable};
use crate::system::query_program;
use crate::{ClusterStatus, HostStatus};

const VERSIONS_OPTION: &str = "--protocol-versions";
pub(super) const SHARING_FEATURE: &str = "a volume without --members-per-enclave 1";

/// An earlier daemon would start a process per member, and drop `Genesis::import_source`. A silent one is not checked.
pub(super) fn check_host_releases(hosts: &[HostStatus], command: &str) -> Result<()> {
    for host in hosts.iter().filter(|host| host.error.is_none()) {
        let is_current =
            |version: &String| !["0.2.", "0.3."].iter().any(|prefix| version.starts_with(prefix));
        ensure!(
            host.version.as_ref().is_some_and(is_current),
            "`{command}` needs release 0.4.0 or later on host {}; install it, and restart that daemon",
            host.name
        );
    }
    Ok(())
}

impl Cluster {
    /// The cluster directory has the build of `certificate`.
    pub(super) fn check_compatibility(
        &self,
        certificate: &ReleaseCertificate,
        status: &ClusterStatus,
    ) -> Result<()> {
        let (layout, versions) = (
            self.get_layout(),
            self.hosts.read_protocol_versions(certificate.release, certificate.measurement)?,
        );
        ensure!(
            versions.max >= MIN_PROTOCOL_VERSION,
            "release {} supports protocol versions {versions}, and this command needs version {MIN_PROTOCOL_VERSION} or later",
            certificate.release
        );
        if layout.is_shared() {
            self.hosts.check_version_6_build(certificate, SHARING_FEATURE)?;
        }
        // A build that no voter runs may be the mistake that this upgrade reverts.
        let members =
            layout.iter_members().zip(status.iter_members()).filter(|(_, member)| member.is_voter());
        let builds: BTreeMap<_, _> = members
            .map(|((_, member), _)| (member.certificate.release, member.certificate.measurement))
            .collect();
        for (release, measurement) in builds {
            if !self.directory().has_executable(measurement) {
                self.hosts.download_build(measurement, |host| is_reachable(status, &host.name))?;
            }
            let running_versions = self.hosts.read_protocol_versions(release, measurement)?;
            ensure!(
                versions.negotiate_version(running_versions).is_some(),
                "release {} supports protocol versions {versions}, and the running release {release} supports \
                 {running_versions}; upgrade to a release that shares a version with both first",
                certificate.release
            );
        }
        Ok(())
    }
}

impl HostSet {
    /// Fails unless the build has protocol version 6, which `feature` needs.
    pub(super) fn check_version_6_build(
        &self,
        certificate: &ReleaseCertificate,
        feature: &str,
    ) -> Result<()> {
        let versions = self.read_protocol_versions(certificate.release, certificate.measurement)?;
        ensure!(
            versions.max >= 6,
            "the enclave supports protocol versions {versions}, and {feature} needs version 6"
        );
        Ok(())
    }

    /// Executes the directory's copy of `measurement`, which the caller has verified.
    fn read_protocol_versions(&self, release: Release, measurement: Measurement) -> Result<VersionRange> {
        let path = self.directory.get_executable_path(measurement);
        let output = query_program(&path, &[VERSIONS_OPTION])
            .with_context(|| format!("cannot run {} to read its protocol versions", path.display()))?;
        let output = output.with_context(|| {
            format!("release {release} fails with {VERSIONS_OPTION}, so no member was stopped")
        })?;
        let parse_range = || {
            let (min, max) = output.trim().split_once(' ')?;
            Some(VersionRange { min: min.parse().ok()?, max: max.parse().ok()? })
        };
        parse_range().with_context(|| {
            format!("build {measurement} reports the protocol versions {output:?}; expected MIN MAX")
        })
    }
}
