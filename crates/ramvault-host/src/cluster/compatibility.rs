//! Refuses a build that could not open a session with the running ones.

mod trial;

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use ramvault_channel::{Measurement, ReleaseCertificate, VersionRange};
use ramvault_protocol::Release;
use trial::run_trial_enclave;

use super::{Cluster, is_reachable};
use crate::ClusterStatus;
use crate::system::query_program;

/// The versions of a build that lacks `--protocol-versions`.
const FIRST_RELEASE_VERSIONS: VersionRange = VersionRange { min: 1, max: 1 };

impl Cluster {
    /// The cluster directory has the build of `certificate`.
    pub(super) fn check_compatibility(
        &self,
        certificate: &ReleaseCertificate,
        status: &ClusterStatus,
    ) -> Result<()> {
        let (layout, versions) =
            (self.get_layout(), self.read_protocol_versions(certificate.release, certificate.measurement)?);
        // A build that no voter runs may be the mistake that this upgrade reverts.
        let members =
            layout.iter_members().zip(status.iter_members()).filter(|(_, member)| member.is_voter());
        let builds: BTreeMap<_, _> = members
            .map(|((_, member), _)| (member.certificate.release, member.certificate.measurement))
            .collect();
        for (release, measurement) in builds {
            self.hosts.restore_build(measurement, |host| is_reachable(status, &host.name))?;
            let running_versions = self.read_protocol_versions(release, measurement)?;
            ensure!(
                versions.negotiate_version(running_versions).is_some(),
                "release {} supports protocol versions {versions}, and the running release {release} supports \
                 {running_versions}; upgrade to a release that shares a version with both first",
                certificate.release
            );
        }
        Ok(())
    }

    fn read_protocol_versions(&self, release: Release, measurement: Measurement) -> Result<VersionRange> {
        let path = self.directory().get_executable_path(measurement);
        let output = query_program(&path, &["--protocol-versions"])
            .with_context(|| format!("cannot run {} to read its protocol versions", path.display()))?;
        let Some(output) = output else {
            run_trial_enclave(&path, measurement).with_context(|| {
                format!("release {release} failed a trial run on this machine, so no member was stopped")
            })?;
            return Ok(FIRST_RELEASE_VERSIONS);
        };
        let parse_range = || {
            let (min, max) = output.trim().split_once(' ')?;
            Some(VersionRange { min: min.parse().ok()?, max: max.parse().ok()? })
        };
        parse_range().with_context(|| {
            format!("build {measurement} reports the protocol versions {output:?}; expected MIN MAX")
        })
    }
}
