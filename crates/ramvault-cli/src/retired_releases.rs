//! Keeps a volume's sectors from a copy that admits the builds which that volume has retired.

use std::path::Path;

use anyhow::{Result, ensure};
use ramvault::{Release, VolumeId};
use ramvault_host::{Cluster, ClusterDirectory, VolumeSummary};

/// Merges the summaries of volume `id` in the cluster directories among `paths`.
pub fn find_volume_summary<'a>(
    paths: impl IntoIterator<Item = &'a Path>,
    id: VolumeId,
) -> Result<Option<VolumeSummary>> {
    let directories = paths.into_iter().filter(|path| path.is_dir()).map(ClusterDirectory::new);
    let summaries: Vec<_> =
        directories.map(|directory| directory.find_volume_summary(id)).collect::<Result<_>>()?;
    Ok(summaries.into_iter().flatten().reduce(VolumeSummary::merge))
}

/// Fails if a copy of the volume of `source` would admit an older build, from `release` of `release_key` on.
pub fn check_release(source: &VolumeSummary, release_key: &[u8; 32], release: Release) -> Result<()> {
    let expected = source.certificate.release;
    ensure!(
        *release_key != source.release_key || release >= expected,
        "the new volume admits release {release}, expected at least the old volume's {expected}, so retired builds \
         could read its sectors. Create it with --enclave and a build that is signed as release {expected} or later"
    );
    Ok(())
}

/// Call after a status of both clusters, which refreshes their layouts.
pub fn check_migration_release(source: &Cluster, target: &Cluster) -> Result<()> {
    let find_summary = |cluster: &Cluster| {
        anyhow::Ok(cluster.get_layout().find_volume_summary(VolumeId(cluster.get_volume()?.id)))
    };
    let summaries = find_summary(source)?.zip(find_summary(target)?);
    summaries.iter().try_for_each(|(source, target)| {
        check_release(source, &target.release_key, target.certificate.release)
    })
}
