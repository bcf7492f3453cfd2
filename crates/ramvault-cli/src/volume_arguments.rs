//! The shape and tuning of a new volume, which `up` and `create` share.

use std::collections::BTreeSet;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::builder::RangedU64ValueParser;
use clap::value_parser;
use ramvault::{Geometry, VolumeId};
use ramvault_host::{
    Build, Cluster, ClusterDirectory, ClusterStatus, DEFAULT_ENCLAVE_LIMIT, Deployment, KeyKind,
    StandbyOptions, StandbyPolicy, VolumeOptions, VolumeSummary, find_enclave_binary,
};
use ramvault_protocol::volume::MAX_HOME_COUNT;
use ramvault_protocol::{MemberConfig, RefillMode};

use crate::progress::create_step_reporter;
use crate::retired_releases::{check_release, find_volume_summary};
use crate::status_view::{format_domain_warnings, format_memory_warning};

/// In sectors per second, so that `--refill-seconds` does not delay a small array.
const MIN_REFILL_RATE: u32 = 16_000;
const MIN_PARITY: i64 = Geometry::STANDARD.loss_tolerance() as i64;
/// Enough for three failure domains.
const MAX_PARITY: i64 = 5;

#[derive(Clone, Copy, clap::ValueEnum)]
enum RefillModeArgument {
    /// Each voter decodes a share
    Declustered,
    /// The joiner decodes everything; for comparison only
    Joiner,
}

#[derive(clap::Args)]
pub struct VolumeArguments {
    /// Home arrays
    #[arg(long, value_name = "N", default_value_t = VolumeOptions::default().array_count,
          value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_HOME_COUNT as u64))]
    arrays: usize,

    /// Capacity in 4 KiB sectors
    #[arg(long, value_name = "N", default_value_t = VolumeOptions::default().sector_count)]
    sectors: u64,

    /// Most members in one enclave; 1 gives each member its own [default: as many as fit, in at most 3 enclaves
    /// per host]
    #[arg(long, value_name = "N")]
    members_per_enclave: Option<NonZeroUsize>,

    /// Accept that an array survives fewer host failures than the hosts would permit with enough memory
    #[arg(long)]
    allow_concentration: bool,

    /// Create the target of a migration from the volume in OLD. It serves once `migrate` has finished
    #[arg(long, value_name = "OLD")]
    import_from: Option<PathBuf>,

    /// Create the target of a restore after the total loss of the volume in OLD, which may also be its credential or the
    /// output of `volume-key`. It serves once `restore` has finished
    #[arg(long, value_name = "OLD", conflicts_with = "import_from")]
    restore_from: Option<PathBuf>,

    /// Members of a home array that may be down at once, besides the 10 that it needs [default: 3, or 4 or 5 in
    /// four or three failure domains]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(MIN_PARITY..=MAX_PARITY))]
    parity: Option<u8>,

    /// The same for the cache array [default: --parity]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(MIN_PARITY..=MAX_PARITY))]
    cache_parity: Option<u8>,

    /// Most sectors in the cache array
    #[arg(long, value_name = "N", default_value_t = VolumeOptions::default().cache_line_count,
          value_parser = value_parser!(u32).range(1..))]
    cache_lines: u32,

    /// Microseconds for which a busy cache member polls before it sleeps; 0 turns polling off [default:
    /// 400 if --cache-cpus applies, else 0]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(..=1_000_000))]
    polling_us: Option<u64>,

    /// CPUs that the cache members share, in a local cluster on 16 CPUs or more; 0 turns CPU affinity off
    /// for all members
    #[arg(long, value_name = "N", default_value_t = VolumeOptions::default().cache_cpu_count)]
    cache_cpus: usize,

    /// Where a restarted member's shards are decoded
    #[arg(long, value_name = "MODE", default_value = "declustered", ignore_case = true)]
    refill_mode: RefillModeArgument,

    /// Spread each refill over this many seconds, at no less than 16,000 sectors/s; 0 refills as fast as the
    /// host's repair budget allows
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u64).range(..=31_536_000))]
    refill_seconds: u64,

    /// Spare shards per member of a home array at which writes pause [default: room for a spare of every sector, if it fits]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    spare_limit: Option<u64>,

    /// Seconds for one scrub of an array
    #[arg(long, value_name = "N", default_value_t = MemberConfig::default().scrub_period.as_secs(),
          value_parser = value_parser!(u64).range(1..=31_536_000))]
    scrub_seconds: u64,

    /// The enclave binary, with its signature in PATH.sig [default: the ramvault-enclave beside this
    /// program, signed if DIR has the release key: as release 1, or as OLD's if that ran this binary]
    #[arg(long, value_name = "PATH")]
    enclave: Option<PathBuf>,
}

/// Returns the least parity with which an array survives the loss of one failure domain, or else the highest.
fn choose_parity(deployment: &Deployment) -> usize {
    let domain_count = BTreeSet::from_iter(deployment.hosts.iter().map(|host| &host.domain)).len();
    let survives_domain = |&parity: &usize| {
        deployment.local || Geometry::STANDARD.data_count() + parity <= parity * domain_count
    };
    (MIN_PARITY as usize..MAX_PARITY as usize).find(survives_domain).unwrap_or(MAX_PARITY as usize)
}

/// Says what a parity above the standard one costs.
fn format_parity_note(geometry: Geometry, status: &ClusterStatus) -> String {
    let (slot_count, standard_count) = (geometry.slot_count(), Geometry::STANDARD.slot_count());
    let mut note = format!(
        "note: with parity {}, an array has {slot_count} members, and needs {:.0}% more memory and bandwidth than one \
         of {standard_count}",
        geometry.loss_tolerance(),
        100.0 * (slot_count - standard_count) as f64 / standard_count as f64
    );
    let is_critical = |domain: &String| {
        let is_lost =
            |name: &str| status.hosts.iter().any(|host| host.name == name && host.domain == *domain);
        status.arrays.iter().any(|array| array.get_tolerance_without(is_lost) == 0)
    };
    if let Some(host) = status.hosts.iter().find(|host| is_critical(&host.domain)) {
        note += &format!(". While failure domain {} is down, it can lose no further member", host.domain);
    }
    note
}

impl VolumeArguments {
    fn get_refill_rate(&self) -> Option<NonZeroU32> {
        let rate = self.sectors.checked_div(self.refill_seconds.saturating_mul(self.arrays as u64))?;
        NonZeroU32::new(u32::try_from(rate).unwrap_or(u32::MAX).max(MIN_REFILL_RATE))
    }

    fn get_options(
        &self,
        deployment: &Deployment,
        standby_policy: StandbyPolicy,
    ) -> anyhow::Result<VolumeOptions> {
        let standard = Geometry::STANDARD;
        let parity = self.parity.map_or_else(|| choose_parity(deployment), usize::from);
        let cache_geometry = Geometry::for_cache(self.cache_parity.map_or(parity, usize::from))?;
        Ok(VolumeOptions {
            array_count: self.arrays,
            sector_count: self.sectors,
            geometry: Geometry::new(standard.data_count(), parity, standard.shard_bytes())?,
            cache_geometry,
            cache_line_count: self.cache_lines,
            cache_polling_us: self.polling_us,
            cache_cpu_count: self.cache_cpus,
            member_config: MemberConfig {
                refill_mode: match self.refill_mode {
                    RefillModeArgument::Declustered => RefillMode::Declustered,
                    RefillModeArgument::Joiner => RefillMode::Joiner,
                },
                max_refill_rate: self.get_refill_rate(),
                spare_limit: self.spare_limit,
                scrub_period: Duration::from_secs(self.scrub_seconds),
                ..MemberConfig::default()
            },
            members_per_enclave: self.members_per_enclave,
            allows_concentration: self.allow_concentration,
            standby_policy,
            import_source: self.load_import_source()?,
        })
    }

    fn load_import_source(&self) -> anyhow::Result<Option<VolumeId>> {
        if let Some(path) = &self.restore_from {
            let key = crate::volume_key::load_volume_key(path).context("invalid --restore-from")?;
            return Ok(Some(key.volume_id.derive_restore_id()));
        }
        let Some(path) = &self.import_from else { return Ok(None) };
        let volume =
            Cluster::open(path).and_then(|cluster| cluster.get_volume()).context("invalid --import-from")?;
        anyhow::ensure!(
            self.sectors >= volume.capacity,
            "--sectors is {}, expected at least the {} of the volume in {}",
            self.sectors,
            volume.capacity,
            path.display()
        );
        Ok(Some(VolumeId(volume.id)))
    }

    /// Returns what `OLD` or the cluster directory in `deployment_path` knows of the volume that the new one will copy.
    fn find_source_summary(&self, deployment_path: &Path) -> anyhow::Result<Option<VolumeSummary>> {
        let Some(path) = self.restore_from.as_deref().or(self.import_from.as_deref()) else {
            return Ok(None);
        };
        let id = crate::volume_key::load_volume_key(path)?.volume_id;
        let summary = find_volume_summary([path, deployment_path], id)?;
        if let Some(VolumeSummary { capacity, .. }) = summary {
            let actual = self.sectors;
            anyhow::ensure!(
                actual >= capacity,
                "--sectors is {actual}, expected at least the {capacity} of volume {id}"
            );
        }
        Ok(summary)
    }

    fn load_build(
        &self,
        directory: &ClusterDirectory,
        source: Option<&VolumeSummary>,
    ) -> anyhow::Result<Build> {
        if let Some(path) = &self.enclave {
            return Build::load(path);
        }
        let path = find_enclave_binary()?;
        if !directory.get_key_path(KeyKind::Release).exists() {
            return Build::load(&path).context("the directory has no release key to sign with");
        }
        let key = directory.load_release_key()?;
        let build = Build::sign(&path, 1, &key)?;
        let is_same_build = |source: &&VolumeSummary| {
            source.certificate.measurement == build.certificate().measurement
                && source.certificate.is_signed_by(&key.get_public_key())
        };
        source
            .filter(is_same_build)
            .map_or(Ok(build), |source| Build::sign(&path, source.certificate.release, &key))
    }

    /// Creates the volume on the directory's running hosts, and prints a summary.
    pub fn create_volume(
        &self,
        directory: &ClusterDirectory,
        standby_policy: StandbyPolicy,
    ) -> anyhow::Result<()> {
        let deployment = Deployment::load(&directory.get_deployment_path())?;
        let options = self.get_options(&deployment, standby_policy)?;
        let source = self.find_source_summary(directory.path())?;
        let build = self.load_build(directory, source.as_ref())?;
        if let Some(source) = source.filter(|source| build.certificate().is_signed_by(&source.release_key)) {
            check_release(&source, &source.release_key, build.certificate().release)?;
        }
        let cluster = Cluster::create(directory, &options, &build, &create_step_reporter())?;
        self.print_summary(&cluster, &options)
    }

    /// Like [`Self::create_volume`], on the hosts of the deployment in `source_path`.
    pub fn add_volume(
        &self,
        directory: &ClusterDirectory,
        source_path: &Path,
        standby_options: StandbyOptions,
    ) -> anyhow::Result<()> {
        let deployment_path = ClusterDirectory::new(source_path).get_deployment_path();
        let deployment = Deployment::load(&deployment_path).context("invalid --hosts-from")?;
        let options = self.get_options(&deployment, StandbyPolicy::default())?;
        if let Some(source) = self.find_source_summary(source_path)? {
            let layout = Cluster::open(source_path).context("invalid --hosts-from")?.get_layout();
            if let Some(hosts) = layout.find_volume_summary(VolumeId(layout.volume_id)) {
                check_release(&source, &hosts.release_key, hosts.certificate.release)?;
            }
        }
        let build = self.enclave.as_deref().map(Build::load).transpose()?;
        let progress = &create_step_reporter();
        let cluster =
            Cluster::add_volume(directory, source_path, &options, standby_options, build.as_ref(), progress)?;
        self.print_summary(&cluster, &options)
    }

    fn print_summary(&self, cluster: &Cluster, options: &VolumeOptions) -> anyhow::Result<()> {
        let status = cluster.get_volume_status()?;
        println!("{}", crate::status_view::format_summary(&status));
        crate::status_view::print_standbys(&status);
        let spare_limit = cluster.get_volume_layout()?.arrays[0].member_config.spare_limit;
        if let Some(limit) = spare_limit.filter(|_| self.spare_limit.is_none()) {
            eprintln!(
                "note: the spare limit is {limit}, because the hosts lack the memory for a spare per sector; \
                 a silent member or a reboot can pause writes"
            );
        }
        if options.geometry != Geometry::STANDARD {
            eprintln!("{}", format_parity_note(options.geometry, &status));
        }
        if let Some(limit) = cluster.get_layout().enclave_limit.filter(|&limit| limit > DEFAULT_ENCLAVE_LIMIT)
        {
            eprintln!(
                "note: a host runs up to {limit} enclaves; more hosts would keep that at {DEFAULT_ENCLAVE_LIMIT}"
            );
        }
        for warning in format_domain_warnings(&status).chain(format_memory_warning(&status)) {
            eprintln!("{warning}");
        }
        Ok(())
    }
}
