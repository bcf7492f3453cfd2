//! Adds a volume to a deployment: starts its initial members beside the running members, and then commits one generation.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use ramvault::Credential;
use ramvault_channel::ReleaseCertificate;
use ramvault_protocol::MemoryPlan;

use super::added_build::choose_added_build;
use super::commit::CONFLICT_MESSAGE;
use super::compatibility::check_host_releases;
use super::create::{
    PlannedEnclave, count_new_enclaves, create_arrays, explain_placement_error, iter_planned_placements,
};
use super::host_set::DirectoryLock;
use super::retirement::{explain_retired_hosts, is_retired};
use super::rounds::check_slot_hosts;
use super::{Cluster, HostSet, Progress, VolumeOptions, is_drained, is_reachable, load_layout, save_layout};
use crate::control::InitialMemberEnclave;
use crate::files::remove_path;
use crate::placement::{
    AddedArrays, ArrayShape, HostedGroup, PlacementError, check_volume_tolerance, plan_added_volume,
};
use crate::{
    ArrayLayout, ArrayRole, Build, ClusterDirectory, ClusterStatus, HostConfig, Layout, MemberState, SlotId,
    StandbyOptions, StandbyPolicy,
};

/// A vote carries two layouts, each with its signed copy, in a request of at most 64 MiB.
const MAX_LAYOUT_BYTES: usize = 12 << 20;

/// Where the arrays of a new volume go.
struct Addition {
    /// Those for which it fits.
    options: VolumeOptions,
    shapes: Vec<ArrayShape>,
    groups: AddedArrays,
}

impl Addition {
    /// Returns the index of each home's group, in the order of the groups.
    fn list_home_groups(&self) -> Vec<usize> {
        let cache_array = self.shapes.len() - 1;
        let groups = self.groups.iter().flat_map(|(&index, plan)| {
            plan.arrays.iter().filter(move |&&array| array != cache_array).map(move |_| index)
        });
        groups.collect()
    }
}

impl Cluster {
    /// Creates a volume in `directory`, on the daemons and enclaves of the deployment of `source_path`, and returns once
    /// it is healthy. `build`, if given, must be the one that they run.
    pub fn add_volume(
        directory: &ClusterDirectory,
        source_path: &Path,
        options: &VolumeOptions,
        standby_options: StandbyOptions,
        build: Option<&Build>,
        progress: Progress,
    ) -> Result<Self> {
        let source = Self::open(source_path).context("invalid --hosts-from")?;
        source.get_status();
        let _lock = prepare_directory(directory, &source)?;
        let layout = source.get_layout();
        let cluster = Self::new(HostSet::load(directory, Some(layout.volume_id))?, layout);
        let status = cluster.settle_layout()?;
        check_standby_options(standby_options, cluster.get_layout().standby_policy)?;
        let certificate = check_deployment(&cluster.get_layout(), &status, options, build)?;
        let generation = cluster.get_layout().generation;
        let result = cluster.found_added_volume(options, &certificate, &status, progress);
        if result.is_err() && cluster.get_layout().generation > generation {
            // It may have taken the other volumes' free standbys. The first error is the one to report.
            cluster.refresh_standbys(None, None).ok();
        }
        result?;
        let arrays = cluster.get_volume()?.arrays;
        cluster.wait_for_new_arrays(arrays, progress)?;
        cluster.retry_on_conflict(|| cluster.refresh_standbys(None, None))?;
        Ok(cluster)
    }

    fn found_added_volume(
        &self,
        options: &VolumeOptions,
        certificate: &ReleaseCertificate,
        status: &ClusterStatus,
        progress: Progress,
    ) -> Result<()> {
        // A host that has no layout yet takes initial members only for a first volume.
        self.publish_layout(self.get_layout(), status);
        let (addition, status) = self.plan_with_standbys(options, certificate)?;
        let (base, hosts) = (self.get_layout(), &self.hosts);
        choose_added_build(&base, &status, Some(certificate), options.import_source.is_some())
            .context(CONFLICT_MESSAGE)?;
        let enclaves = self.list_planned_enclaves(&base, &addition);
        let new_counts = count_new_enclaves(&enclaves);
        let has_base = |host: &HostConfig| has_generation(&status, &host.name, base.generation);
        let (layout, creation_id) =
            hosts.run_with_claim(Some(base.generation), &has_base, |creation_id| {
                hosts.check_reachability(&new_counts, iter_planned_placements(&enclaves))?;
                self.distribute_builds(&base, &status, |host| new_counts.contains_key(&host.name))?;
                let initial_members =
                    hosts.start_initial_members(certificate, &enclaves, creation_id, progress)?;
                let credential = hosts.create_credential(&addition.options, certificate, &initial_members)?;
                let mut arrays =
                    create_arrays(&addition.options, certificate, &credential, &initial_members, None);
                for (group, plan) in base
                    .list_groups()
                    .iter()
                    .enumerate()
                    .filter_map(|(index, group)| Some((group, addition.groups.get(&index)?)))
                {
                    plan.arrays
                        .iter()
                        .for_each(|&array| arrays[array].standbys = base.arrays[group[0]].standbys.clone());
                }
                let mut layout = Layout::clone(&base);
                layout.add_volume(addition.options.sector_count, arrays);
                layout.spare_addresses.extend(hosts.reserve_spare_addresses(|host| {
                    base.is_shared()
                        && new_counts.contains_key(&host.name)
                        && !base.spare_addresses.contains_key(&host.name)
                })?);
                check_layout_size(&layout)?;
                let claims = status.hosts.iter().filter(|host| host.error.is_none()).filter_map(|host| {
                    let bytes = layout.compute_host_bytes(&host.name);
                    (bytes > base.compute_host_bytes(&host.name)).then(|| (host.name.clone(), bytes))
                });
                hosts.claim_memory(creation_id, &BTreeMap::from_iter(claims))?;
                self.save_credential(&credential, &base)?;
                Ok((layout, creation_id))
            })?;
        // Unless another layout was chosen, the proposal may still be, and so needs its initial members and its credential.
        match self.commit_generation(&base, layout, &status) {
            _ if self.get_volume().is_ok() => save_layout(hosts, &self.get_layout()),
            Err(error) if self.get_layout().generation > base.generation => {
                hosts.release_claim(creation_id, &has_base);
                hosts.save_volume_id(None)?;
                remove_path(&self.directory().get_credential_path()).and(Err(error))
            }
            result => result.context(
                "the volume may not have started; see `ramvault status`, and erase it with `ramvault down`",
            ),
        }
    }

    /// `volume.json` comes first, so that `down` finds whatever an interruption leaves.
    fn save_credential(&self, credential: &Credential, base: &Layout) -> Result<()> {
        self.hosts.save_volume_id(Some(credential.compute_volume_id().0))?;
        credential.save(self.directory().get_credential_path())?;
        save_layout(&self.hosts, base)
    }

    /// Returns a plan for the current layout, and its status. If the free standbys keep the volume out, or its homes out
    /// of their best groups, it first commits a generation that drops them. A further group would take the memory of
    /// the hosts without members, which every group needs for its standbys once it has grown.
    fn plan_with_standbys(
        &self,
        options: &VolumeOptions,
        certificate: &ReleaseCertificate,
    ) -> Result<(Addition, ClusterStatus)> {
        let (status, base) = (self.get_status(), self.get_layout());
        let result = self.plan_addition(options, certificate, &base, &status);
        // The volume may fit once a host has returned, and until then its groups need their standbys most.
        if check_slot_hosts(&base, &status).is_err() {
            return Ok((result?, status));
        }
        let reduced = self.remove_free_standbys(&base, &status);
        // A lower spare limit comes before the loss of standbys.
        let options = &result.as_ref().map_or(options, |addition| &addition.options).clone();
        match (result, self.plan_addition(options, certificate, &reduced, &status)) {
            (Ok(addition), Ok(best)) if addition.list_home_groups() != best.list_home_groups() => {}
            (Ok(addition), _) => return Ok((addition, status)),
            (Err(_), best) => drop(best?),
        }
        self.commit_layout(&base, reduced, &status)?;
        let status = self.get_status();
        Ok((self.plan_addition(options, certificate, &self.get_layout(), &status)?, status))
    }

    fn plan_addition(
        &self,
        options: &VolumeOptions,
        certificate: &ReleaseCertificate,
        layout: &Layout,
        status: &ClusterStatus,
    ) -> Result<Addition> {
        let is_available = |name: &str| {
            has_generation(status, name, layout.generation)
                && !is_drained(status, name)
                && !is_retired(status, name)
        };
        let describe_group = |indexes: Vec<usize>| {
            let arrays = || indexes.iter().map(|&index| &layout.arrays[index]);
            let widest = arrays().max_by_key(|array| array.members.len()).expect("a group has an array");
            let mut members = indexes.iter().flat_map(|&index| &status.arrays[index].members);
            HostedGroup {
                hosts: widest.members.iter().map(|member| member.host.clone()).collect(),
                standby_hosts: widest.standbys.iter().map(|standby| standby.host.clone()).collect(),
                shapes: arrays().map(|array| self.get_array_shape(array)).collect(),
                cache_count: arrays().filter(|array| array.role == ArrayRole::Cache).count(),
                // A member need not vote, or a lost array would keep its own successor out of its enclaves.
                is_open: members.all(|member| {
                    member.report.state != MemberState::Unreachable
                        && member.pending_leave.is_none()
                        && layout.get_member(member.get_id()).certificate == *certificate
                        && member.report.has_shared_enclave
                        && member.address == layout.get_member(member.get_id()).address
                        && is_available(&member.host)
                }),
            }
        };
        let groups = Vec::from_iter(layout.list_groups().into_iter().map(describe_group));
        let mut candidates = self.describe_available_hosts(layout, status);
        candidates.retain(|host| is_available(&host.name));
        let plan_arrays = |shapes: &[ArrayShape]| {
            plan_added_volume(shapes, &candidates, &groups, options.members_per_enclave)
        };
        let result = self.hosts.fit_volume(options, plan_arrays)?.map_err(|error| match error {
            PlacementError::TooManyEnclaves { .. } => {
                anyhow::anyhow!("the volume fits neither in the running enclaves nor in new ones: {error}")
            }
            error => explain_placement_error(error),
        });
        let retired_count = status.list_running_retired_hosts().len();
        let (options, shapes, groups) = result
            .map_err(|error| explain_retired_hosts(error, status))
            .map_err(|error| match self.deployment().hosts.len() - candidates.len() - retired_count {
                0 => error,
                count => error.context(format!(
                    "{count} hosts are unreachable or drained, and their groups take no array"
                )),
            })?;
        if !options.allows_concentration {
            check_volume_tolerance(groups.values(), &shapes, &candidates)?;
        }
        Ok(Addition { options, shapes, groups })
    }

    fn get_array_shape(&self, array: &ArrayLayout) -> ArrayShape {
        ArrayShape {
            slot_count: array.members.len(),
            domain_limit: self.hosts.get_domain_limit(array.genesis.geometry),
            member_bytes: array.compute_member_bytes(MemoryPlan::get_total_bytes),
            spread_tolerance: 0,
        }
    }

    fn list_planned_enclaves(&self, base: &Layout, addition: &Addition) -> Vec<PlannedEnclave> {
        let (running_groups, policy) =
            (base.list_groups(), self.hosts.get_grouping_policy(addition.options.members_per_enclave));
        let enclaves = addition.groups.iter().flat_map(|(&index, plan)| {
            plan.list_enclaves(&addition.shapes).into_iter().map(move |enclave| (index, enclave))
        });
        let describe_enclave = |(index, (host, slots)): (usize, (String, Vec<SlotId>))| {
            let ids =
                running_groups.get(index).into_iter().flatten().map(|&array| SlotId { array, ..slots[0] });
            let address = ids.filter(|&id| base.has_slot(id)).map(|id| base.get_member(id).address).next();
            let is_shared = address.is_some() || policy.is_enclave_shared(slots.len());
            let slots =
                slots.iter().map(|&id| SlotId { array: base.arrays.len() + id.array, ..id }).collect();
            (host, InitialMemberEnclave { slots, address, is_shared })
        };
        enclaves.map(describe_enclave).collect()
    }
}

/// The deployment has one policy, so a new volume's options would change the healing of all the others.
fn check_standby_options(options: StandbyOptions, policy: StandbyPolicy) -> Result<()> {
    ensure!(
        options.apply_to(policy) == policy,
        "all volumes of a deployment share --standbys {} and --grace-seconds {}; omit these options, or change them \
         for all with `ramvault assign-standbys`",
        policy.count,
        policy.grace_seconds
    );
    Ok(())
}

fn has_generation(status: &ClusterStatus, host_name: &str, generation: u64) -> bool {
    is_reachable(status, host_name)
        && status
            .hosts
            .iter()
            .any(|host| host.name == host_name && host.layout_generation == Some(generation))
}

/// Links `directory` to the deployment of `source`, unless it has a volume. Returns the lock that both share.
fn prepare_directory(directory: &ClusterDirectory, source: &Cluster) -> Result<DirectoryLock> {
    directory.link_path(source.directory(), "lock")?;
    let (lock, layout) = (DirectoryLock::acquire(directory)?, source.get_layout());
    let file = directory.load_volume_selection()?.file;
    let has_volume = match (file, load_layout(directory)?) {
        (_, Some(own_layout)) if own_layout.volume_id != layout.volume_id => true,
        (Some(file), _) => {
            file.volume_id.and_then(|id| layout.find_volume(id)).is_some_and(|volume| !volume.is_erased)
        }
        (None, own_layout) => own_layout.is_some(),
    };
    ensure!(
        !has_volume && !directory.get_credential_path().exists(),
        "{} has a volume or its credential; use another --dir, or erase that volume with `ramvault down`",
        directory.path().display()
    );
    let [path, source_path] = [directory, source.directory()].map(ClusterDirectory::get_deployment_path);
    ensure!(
        !path.exists() || std::fs::read(&path)? == std::fs::read(&source_path)?,
        "{} differs from {}; delete it, or use another --dir",
        path.display(),
        source_path.display()
    );
    // Without this file, a directory with the deployment's keys stands for the first volume.
    directory.save_volume_id(None)?;
    directory.list_volume_paths()?.iter().try_for_each(|path| remove_path(path))?;
    ["keys", "hosts.toml"].iter().try_for_each(|name| directory.link_path(source.directory(), name))?;
    Ok(lock)
}

/// Returns the new volume's build.
fn check_deployment(
    layout: &Layout,
    status: &ClusterStatus,
    options: &VolumeOptions,
    build: Option<&Build>,
) -> Result<ReleaseCertificate> {
    check_host_releases(&status.hosts, "create --hosts-from")?;
    status.check_machines()?;
    let certificate =
        choose_added_build(layout, status, build.map(Build::certificate), options.import_source.is_some())?;
    ensure!(
        layout.is_shared() || options.members_per_enclave == Some(NonZeroUsize::MIN),
        "each member of the deployment has its own enclave; run `ramvault convert` first, or pass \
         --members-per-enclave 1"
    );
    Ok(certificate)
}

fn check_layout_size(layout: &Layout) -> Result<()> {
    let byte_count = serde_json::to_vec(&Layout { signature: None, ..layout.clone() })?.len();
    if byte_count > MAX_LAYOUT_BYTES {
        bail!(
            "the layout would have {byte_count} bytes for {} arrays, and the limit is {MAX_LAYOUT_BYTES}; use fewer \
             --arrays, or another deployment",
            layout.arrays.len()
        );
    }
    Ok(())
}
