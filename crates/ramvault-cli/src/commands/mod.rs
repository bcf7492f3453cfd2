//! One module per command, each with `Arguments` and `run`.

mod abandon_migration;
mod accept;
mod assign_standbys;
mod backup_key;
mod bench;
mod chaos;
mod chaos_signer;
mod check_restart;
mod completions;
mod convert;
mod create;
mod declare_dead;
mod demo;
mod down;
mod export;
mod host;
mod keygen;
mod list_lost;
mod list_unverified;
mod migrate;
mod move_slots;
mod nbd;
mod readmit_host;
mod rebalance;
mod recover;
mod restart_host;
mod restore;
mod rotate_key;
mod sector;
mod serve;
mod sign;
mod simulate;
mod status;
mod trust_host;
mod up;
mod upgrade;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run updates on a small cluster while enclaves and the signer are killed, and verify them
    Demo(demo::Arguments),
    /// Start a local cluster with a new volume in the background
    Up(up::Arguments),
    /// Erase the volume, and stop the enclaves that no other volume uses
    Down(down::Arguments),
    /// Show each array's state; fails unless all are healthy
    Status(status::Arguments),
    /// Print a sector's 4,096 bytes
    Read(sector::ReadArguments),
    /// Write standard input to a sector, padded with zeros; refuses an empty input
    Write(sector::Arguments),
    /// Delete a sector's data
    Discard(sector::Arguments),
    /// Print the sectors whose last write is lost, one per line
    ListLost(list_lost::Arguments),
    /// Print the sectors that a restore could not prove current, one per line
    ListUnverified(list_unverified::Arguments),
    /// Let unverified sectors serve as they are, although they may be outdated
    Accept(accept::Arguments),
    /// Write an encrypted backup of a volume whose signer is stopped
    Export(export::Arguments),
    /// Test a backup, or restore lost sectors or a lost volume from it
    Restore(restore::Arguments),
    /// Generate a key pair for backups
    BackupKey(backup_key::Arguments),
    /// Print the public key that verifies the volume's backups
    VolumeKey(crate::arguments::ClusterArguments),
    /// Measure a verified load; fills the volume, and refuses one with other data
    Bench(bench::Arguments),
    /// Serve the volume as a Network Block Device on a Unix socket
    Nbd(nbd::Arguments),
    /// Serve the volume to signers in any language, with gRPC on a Unix socket
    Serve(serve::Arguments),
    /// Generate the platform, release, control and status keys
    Keygen(keygen::Arguments),
    /// Replace the control or status key on running hosts
    RotateKey(rotate_key::Arguments),
    /// Accept the new key of a reinstalled host
    TrustHost(trust_host::Arguments),
    /// Sign an enclave binary with the release key
    Sign(sign::Arguments),
    /// Run this machine's enclaves for a deployment
    Host(host::Arguments),
    /// Create a volume on the running hosts of a deployment
    Create(create::Arguments),
    /// Move the slots of a dead or retiring host
    Move(move_slots::Arguments),
    /// Let hosts that `move` has retired take members and standbys again
    ReadmitHost(readmit_host::Arguments),
    /// Move enclaves from the fullest hosts to the emptiest, such as new ones
    Rebalance(rebalance::Arguments),
    /// Give up dead members whose replacements cannot finish filling, or dead hosts without which no layout can change
    DeclareDead(declare_dead::Arguments),
    /// Let arrays that have lost 4 to 6 members serve again, without the sectors that needed those
    Recover(recover::Arguments),
    /// Choose again the hosts that take a dead host's slots, or change the grace period
    AssignStandbys(assign_standbys::Arguments),
    /// Copy every sector to an empty volume, and retire this one for good
    Migrate(migrate::Arguments),
    /// Let `wait_erased` succeed again, once the target of a failed migration is erased
    AbandonMigration(abandon_migration::Arguments),
    /// Replace every enclave with a new build, without stopping
    Upgrade(upgrade::Arguments),
    /// Move the members of a volume that has an enclave for each into shared enclaves, without stopping
    Convert(convert::Arguments),
    /// Restart or upgrade a host's daemon, or drain the host for a reboot
    RestartHost(restart_host::Arguments),
    /// Tell whether the arrays could lose these hosts at the moment; reserves nothing
    CheckRestart(check_restart::Arguments),
    /// Run the protocol under a seeded, simulated hostile host
    Simulate(simulate::Arguments),
    /// Inject seeded faults into real processes under load, and check every answer
    Chaos(chaos::Arguments),
    #[command(hide = true)]
    ChaosSigner(chaos_signer::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Runs the command. An error is printed to standard error and exits with status 1.
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Simulate(arguments) => simulate::run(arguments),
            Self::Demo(arguments) => demo::run(arguments),
            Self::Up(arguments) => up::run(arguments),
            Self::Down(arguments) => down::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Read(arguments) => sector::run_read(arguments),
            Self::Write(arguments) => sector::run_write(arguments),
            Self::Discard(arguments) => sector::run_discard(arguments),
            Self::ListLost(arguments) => list_lost::run(arguments),
            Self::ListUnverified(arguments) => list_unverified::run(arguments),
            Self::Accept(arguments) => accept::run(arguments),
            Self::Export(arguments) => export::run(arguments),
            Self::Restore(arguments) => restore::run(arguments),
            Self::BackupKey(arguments) => backup_key::run(arguments),
            Self::VolumeKey(arguments) => backup_key::print_volume_key(arguments),
            Self::Bench(arguments) => bench::run(arguments),
            Self::Nbd(arguments) => nbd::run(arguments),
            Self::Serve(arguments) => serve::run(arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::RotateKey(arguments) => rotate_key::run(arguments),
            Self::TrustHost(arguments) => trust_host::run(arguments),
            Self::Sign(arguments) => sign::run(arguments),
            Self::Host(arguments) => host::run(arguments),
            Self::Create(arguments) => create::run(arguments),
            Self::Move(arguments) => move_slots::run(arguments),
            Self::ReadmitHost(arguments) => readmit_host::run(arguments),
            Self::Rebalance(arguments) => rebalance::run(arguments),
            Self::DeclareDead(arguments) => declare_dead::run(arguments),
            Self::Recover(arguments) => recover::run(arguments),
            Self::AssignStandbys(arguments) => assign_standbys::run(arguments),
            Self::Migrate(arguments) => migrate::run(arguments),
            Self::AbandonMigration(arguments) => abandon_migration::run(arguments),
            Self::Upgrade(arguments) => upgrade::run(arguments),
            Self::Convert(arguments) => convert::run(arguments),
            Self::RestartHost(arguments) => restart_host::run(arguments),
            Self::CheckRestart(arguments) => check_restart::run(arguments),
            Self::Chaos(arguments) => chaos::run(arguments),
            Self::ChaosSigner(arguments) => chaos_signer::run(arguments),
            Self::Completions(arguments) => completions::run(arguments),
        }
    }
}
