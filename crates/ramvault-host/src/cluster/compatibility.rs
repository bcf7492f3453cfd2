//! Refuses a build that could not open a session with the running ones.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use ramvault_channel::{Measurement, ReleaseCertificate, VersionRange};
use ramvault_protocol::{MIN_PROTOCOL_VERSION, Release};

use super::{Cluster, HostSet, is_reachable};
use crate::ClusterStatus;
use crate::control::{HostReport, Request};
use crate::system::query_program;

const VERSIONS_OPTION: &str = "--protocol-versions";
/// Earlier programs drop `Genesis::import_source`.
const MIN_IMPORT_PROTOCOL_VERSION: u16 = 6;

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
    /// An earlier host or enclave would compute other array ids, so the volume would never become healthy.
    pub(super) fn check_import_support(&self, certificate: &ReleaseCertificate) -> Result<()> {
        let versions = self.read_protocol_versions(certificate.release, certificate.measurement)?;
        ensure!(
            versions.max >= MIN_IMPORT_PROTOCOL_VERSION,
            "the enclave supports protocol versions {versions}, and --import-from needs version {MIN_IMPORT_PROTOCOL_VERSION}"
        );
        self.run_on_hosts(|_| true, |client| {
            let report: HostReport = client.send_request(Request::GetStatus { known_generation: 0 })?;
            ensure!(
                report.version.is_some_and(|version| !["0.2.", "0.3."].iter().any(|prefix| version.starts_with(prefix))),
                "--import-from needs release 0.4.0 or later on host {}; install it, and restart that daemon",
                client.host.name
            );
            Ok(())
        }).map(drop)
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
