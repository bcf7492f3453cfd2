//! Checks that a volume is lost, before a command erases it or copies its backup.
//!
//! The evidence comes from the hosts, so it catches an operator's mistake. A hostile host can hide a volume.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use ramvault::{ManifestVerifyingKey, VolumeId};
use ramvault_host::{
    ArrayState, ArrayStatus, Cluster, ClusterDirectory, ClusterStatus, LOCAL_HOST_NAME, Layout,
    LifecycleState, MemberState, SlotStatus, VolumeEntry,
};

/// How long the enclaves of hosts that have just booted get to answer that they are blank.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A deployment's layout and status.
struct Observation {
    layout: std::sync::Arc<Layout>,
    status: ClusterStatus,
}

impl Observation {
    fn collect(cluster: &Cluster) -> Self {
        let start = Instant::now();
        loop {
            let status = cluster.get_status();
            let is_silent = |member: &SlotStatus| member.pid.is_some() && !member.has_answered();
            let mut unavailable = status.arrays.iter().filter(|array| array.state == ArrayState::Unavailable);
            if !unavailable.any(|array| array.members.iter().any(is_silent))
                || start.elapsed() > ANSWER_TIMEOUT
            {
                return Self { layout: cluster.get_layout(), status };
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Counts the members that run and are not known to be blank. A paused or cut-off one keeps its shards.
    fn count_holders(&self, array: usize) -> usize {
        let is_holder = |member: &&SlotStatus| match member.has_answered() {
            true => !member.report.is_blank,
            false => member.pid.is_some() || member.report.state != MemberState::Unreachable,
        };
        self.status.arrays[array].members.iter().filter(is_holder).count()
    }

    fn get_cache(&self, volume: &VolumeEntry) -> &ArrayStatus {
        &self.status.arrays[volume.arrays.end - 1]
    }

    /// Returns whether the cache array has enough members for a majority seal, with `unknown_count` further ones.
    fn can_serve(&self, volume: &VolumeEntry, unknown_count: usize) -> bool {
        let cache = volume.arrays.end - 1;
        self.get_cache(volume).state != ArrayState::Lost
            && self.count_holders(cache) + unknown_count
                >= self.layout.arrays[cache].genesis.geometry.majority_quorum()
    }

    /// Returns `None` unless the cache array has a read quorum.
    fn get_lifecycle(&self, volume: &VolumeEntry) -> Option<LifecycleState> {
        let cache = self.get_cache(volume);
        Some(cache.lifecycle.as_ref().filter(|_| cache.state <= ArrayState::Degraded)?.state)
    }

    fn get_import_source(&self, volume: &VolumeEntry) -> Option<VolumeId> {
        self.layout.arrays[volume.arrays.start].genesis.import_source
    }
}

/// Fails if a volume in `clusters` other than `target` has the sectors of volume `source`, and can serve: `source`
/// itself, or a copy that migrations and restores have made. If `source` `is_migrated`, its successor must be among them.
pub fn check_no_copy_serves(
    clusters: &[&Cluster],
    source: VolumeId,
    is_migrated: bool,
    target: VolumeId,
) -> Result<()> {
    let observations = Vec::from_iter(clusters.iter().map(|cluster| Observation::collect(cluster)));
    let mut volumes = Vec::from_iter(observations.iter().flat_map(|observation| {
        observation.layout.list_volumes().into_iter().map(move |volume| (observation, volume))
    }));
    // Two directories of one deployment list the same volumes.
    volumes.sort_by_key(|(observation, volume)| (volume.id.0, !observation.can_serve(volume, 0)));
    volumes.dedup_by_key(|(_, volume)| volume.id);
    // Each with whether a command can activate it at any time: a restore, or a migration whose source has retired.
    let mut pending = vec![(source, false)];
    while let Some((id, can_activate)) = pending.pop() {
        let entry = volumes.iter().find(|(_, volume)| volume.id == id.0);
        let live =
            entry.filter(|(observation, volume)| !volume.is_erased && observation.can_serve(volume, 0));
        let lifecycle = live.map(|(observation, volume)| observation.get_lifecycle(volume));
        let list_copies = |import_source| {
            let copies = volumes.iter().filter(move |(observation, volume)| {
                volume.id != target.0 && observation.get_import_source(volume) == Some(import_source)
            });
            copies.map(|(_, volume)| VolumeId(volume.id))
        };
        let is_retired = lifecycle == Some(Some(LifecycleState::Retired));
        match lifecycle {
            None => {}
            Some(Some(LifecycleState::Importing)) if !can_activate => {}
            Some(Some(LifecycleState::Importing)) => bail!(
                "volume {id} also imports the sectors of volume {source}, and another command could activate it. Finish \
                 that migration or restore, or erase that volume with `down`"
            ),
            Some(Some(LifecycleState::Retired)) => {
                let (observation, volume) = live.expect("it has a lifecycle");
                let description =
                    observation.get_cache(volume).lifecycle.as_ref().map(|state| &state.description);
                let is_named =
                    |successor| description.is_some_and(|text| text.ends_with(&format!("{successor}")));
                ensure!(
                    list_copies(id).any(is_named),
                    "volume {id} is {}, which runs on other hosts and may serve. Restore the backups of that volume \
                     instead, or pass --force if it is lost",
                    description.map_or("retired", String::as_str)
                );
            }
            _ if id == source => bail!(
                "volume {id} still has its cache array, so it need not lose a write. Resume or recover its members and \
                 restore it in place, or create the new volume with --import-from. --force makes a second copy of its \
                 keys anyway"
            ),
            _ => bail!(
                "volume {id} is a copy of volume {source}, and still has its cache array. Use that volume and its \
                 backups. --force makes a second copy of its keys anyway"
            ),
        }
        ensure!(
            !is_migrated || id != source || list_copies(id).next().is_some(),
            "volume {id} was migrated to a volume on other hosts, which may serve. Restore the backups of that volume \
             instead, or pass --force if it is lost"
        );
        pending.extend(list_copies(id).map(|copy| (copy, is_retired)));
        pending.extend(list_copies(id.derive_restore_id()).map(|copy| (copy, true)));
    }
    Ok(())
}

/// Returns whether `directory` has a volume. Fails unless an erasure of it loses nothing: it is the volume of `key`
/// and is lost, or it still waits for a restore of that one.
pub fn check_replaceable_volume(directory: &ClusterDirectory, key: ManifestVerifyingKey) -> Result<bool> {
    let cluster = match Cluster::open(directory.path()) {
        Err(_) if !directory.get_layout_path().exists() && !directory.get_credential_path().exists() => {
            return Ok(false);
        }
        Err(error) if !directory.get_layout_path().exists() => bail!(
            "{error:#}. It has a credential without a layout, as after an interrupted `create`. If that volume has \
             never served, erase it with `ramvault down --force`"
        ),
        result => result?,
    };
    let observation = Observation::collect(&cluster);
    let Ok(volume) = cluster.get_volume() else { return Ok(false) };
    let (actual, expected) = (VolumeId(volume.id), key.volume_id);
    let is_stopped = cluster.deployment().local
        && directory.resolve_deployment_directory()?.find_enclaves(LOCAL_HOST_NAME)?.is_empty();
    let hosts = observation.status.hosts.iter().filter(|host| host.error.is_some() && !is_stopped);
    let silent_hosts = Vec::from_iter(hosts.map(|host| host.name.as_str()));
    if let Some(name) = silent_hosts.iter().find(|name| cluster.deployment().get_host(name).is_ok()) {
        bail!("host {name} does not answer. Start it, or remove it from hosts.toml if its machine stays off");
    }
    if actual != expected {
        let is_target = observation.get_import_source(&volume) == Some(expected.derive_restore_id());
        match observation.get_lifecycle(&volume).filter(|_| is_target) {
            Some(LifecycleState::Importing) => return Ok(true),
            Some(_) => {
                bail!("a restore of volume {expected} has already activated the directory's volume, {actual}")
            }
            None => bail!(
                "the directory has volume {actual}, and the key is of volume {expected}. If {actual} has served, take its \
                 key from `volume-key`, and restore its backups. Otherwise erase it with `down --force`"
            ),
        }
    }
    let members = &observation.get_cache(&volume).members;
    let unknown_count = members.iter().filter(|member| silent_hosts.contains(&member.host.as_str())).count();
    ensure!(
        !observation.can_serve(&volume, 0),
        "volume {actual} may still have its cache array, and every write; see `ramvault status`, and resume or recover \
         its members"
    );
    ensure!(
        !observation.can_serve(&volume, unknown_count),
        "volume {actual} may still have its cache array, because {unknown_count} of its members are on hosts that \
         hosts.toml omits. If those machines are off, salvage any intact home, and erase the volume with `down --force`"
    );
    let is_decodable = |&home: &usize| {
        observation.count_holders(home) >= observation.layout.arrays[home].genesis.geometry.data_count()
    };
    if let Some(home) = (volume.arrays.start..volume.arrays.end - 1).find(is_decodable) {
        bail!(
            "array {} of volume {actual} is intact, and may have writes that the backups lack. Save them with `export \
             --salvage`, and then erase the volume with `down --force`. If most machines of the cache array are off \
             or have rebooted, give the export --cache-dead",
            home - volume.arrays.start
        );
    }
    Ok(true)
}
