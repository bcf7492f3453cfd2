//! Draws the rounds of a run. It reads nothing from the cluster, so a seed fixes them.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::testbed::{OPERATOR_COUNT, Topology};

const COMMAND_COUNTS: RangeInclusive<usize> = 2..=4;
const MAX_DAEMON_FAULT_COUNT: usize = 4;
/// About the time of an upgrade, so that faults start in all its phases.
const MAX_FAULT_DELAY: Duration = Duration::from_secs(6);
/// Shorter, because a command that starts during a fault often refuses before it changes anything.
const MAX_COMMAND_DELAY: Duration = Duration::from_secs(2);
/// Most commands need less than a second to reach their first change, so short durations are drawn more often.
/// The longest outlasts a leave request, the timeout of a control request and that of an unconfirmed drain.
const MAX_DURATIONS: [Duration; 4] =
    [Duration::from_millis(200), Duration::from_secs(2), Duration::from_secs(4), Duration::from_secs(15)];
const FIRST_MIGRATION_KILL_DELAYS: Range<Duration> = Duration::from_millis(20)..Duration::from_millis(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum StepKind {
    /// `upgrade` to the next release
    Upgrade,
    /// `move --from`
    Move,
    /// `move --dead`, also for a host of which only the daemon is silent
    MoveDead,
    /// `restart-host`
    RestartHost,
    /// `restart-host --drain`, then a reboot if it succeeds
    Drain,
    /// `rotate-key`
    RotateKey,
    /// `assign-standbys`
    AssignStandbys,
    /// SIGSTOP a daemon
    DaemonPause,
    /// SIGKILL a daemon, and start it again later, often with an old or damaged state file
    DaemonKill,
    /// Drop a daemon's control traffic, from everyone, from the operators or from the other hosts
    DaemonPartition,
    /// Fill a host's disk
    DiskFull,
    /// Kill the daemons and enclaves of one failure domain, and boot its machines later
    DomainPowerLoss,
    /// Drop all traffic to one failure domain
    DomainPartition,
    /// Cut one failure domain off for longer than the grace period, both ways or one way
    DomainLongPartition,
    /// Destroy the machines of one failure domain; they are reinstalled only when the next domain is destroyed
    DomainDestruction,
    /// Restart a daemon with a flipped bit in its builds and its state files
    FileDamage,
    /// SIGKILL the signer, and start another later
    SignerCrash,
    /// Attach a second signer while the first runs or is paused
    SignerFork,
    /// `down` without `--force` under the signer, which must be refused
    Down,
    /// `create --hosts-from`, and `down` for that volume during or after the round
    OtherVolume,
    /// At the end, `migrate` with interruptions and faults, then `down` for the source
    Migrate,
}

impl StepKind {
    pub(super) const COMMANDS: [Self; 7] = [
        Self::Upgrade,
        Self::Move,
        Self::MoveDead,
        Self::RestartHost,
        Self::Drain,
        Self::RotateKey,
        Self::AssignStandbys,
    ];
    /// Drawn once more per occurrence. Only two commands that take voters down can exceed a margin together.
    const FREQUENT_COMMANDS: [Self; 4] = [Self::Upgrade, Self::Move, Self::Drain, Self::Drain];
    const DAEMON_FAULTS: [Self; 4] =
        [Self::DaemonPause, Self::DaemonKill, Self::DaemonPartition, Self::DiskFull];
    pub(super) const DOMAIN_FAULTS: [Self; 4] =
        [Self::DomainPowerLoss, Self::DomainPartition, Self::DomainLongPartition, Self::DomainDestruction];
    /// Each round has one step of each group.
    const EXTRA_GROUPS: [&[Self]; 3] =
        [&[Self::FileDamage], &[Self::SignerCrash, Self::SignerFork], &[Self::Down]];

    pub(super) fn is_command(self) -> bool {
        Self::COMMANDS.contains(&self) || matches!(self, Self::Down | Self::OtherVolume | Self::Migrate)
    }

    pub fn get_name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).expect("no variant is skipped").get_name().to_owned()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Step {
    pub kind: StepKind,
    pub host_index: usize,
    /// The cluster directory that a command uses, or the variant of a fault.
    pub operator_index: usize,
    /// From the start of the round.
    pub delay: Duration,
    /// The length of a fault, or the time after which a command gets SIGKILL.
    pub duration: Option<Duration>,
}

pub(super) struct Schedule {
    random: ChaCha8Rng,
    /// For `StepKind::EXTRA_GROUPS`, so that a seed's other steps are the same without them.
    extra_random: ChaCha8Rng,
    /// Likewise for `StepKind::OtherVolume`.
    volume_random: ChaCha8Rng,
    kinds: Vec<StepKind>,
    topology: Topology,
    /// Commands are drawn without replacement, so that a short run has every kind.
    unused_commands: Vec<StepKind>,
}

impl Schedule {
    pub fn new(seed: u64, kinds: &[StepKind], topology: Topology) -> Self {
        Self {
            random: ChaCha8Rng::seed_from_u64(!seed),
            extra_random: ChaCha8Rng::seed_from_u64(seed.rotate_left(32)),
            volume_random: ChaCha8Rng::seed_from_u64(seed.rotate_left(16)),
            kinds: kinds.to_vec(),
            topology,
            unused_commands: Vec::new(),
        }
    }

    /// Only the round's one domain fault takes enclaves down without the array's permission, so every
    /// promise must hold.
    pub fn draw_round(&mut self) -> Vec<Step> {
        let mut faults = Vec::new();
        if self.random.random_ratio(3, 4) {
            faults.extend(self.draw_fault(&StepKind::DOMAIN_FAULTS));
        }
        for _ in 0..self.random.random_range(0..=MAX_DAEMON_FAULT_COUNT) {
            let is_new = |new: &Step| {
                !faults.iter().any(|old| (old.kind, old.host_index) == (new.kind, new.host_index))
            };
            let fault = self.draw_fault(&StepKind::DAEMON_FAULTS).filter(is_new);
            faults.extend(fault);
        }
        let mut commands: Vec<Step> = Vec::new();
        for _ in 0..self.random.random_range(COMMAND_COUNTS) {
            // Two operators often react to the same event with the same command.
            let repeated = commands.last().filter(|_| self.random.random_ratio(1, 4)).cloned();
            let Some(kind) = repeated.as_ref().map(|step| step.kind).or_else(|| self.draw_command_kind())
            else {
                break;
            };
            let mut step = self.draw_step(kind);
            step.duration = step.duration.filter(|_| self.random.random_ratio(1, 3));
            let fault = faults.choose(&mut self.random);
            if let Some(fault) =
                fault.filter(|_| kind == StepKind::MoveDead || self.random.random_ratio(1, 3))
            {
                step.host_index = fault.host_index;
                if kind == StepKind::MoveDead {
                    step.delay = fault.delay + step.delay / 4;
                }
            }
            if let Some(repeated) = repeated.filter(|_| self.random.random()) {
                step.delay = repeated.delay;
            }
            commands.push(step);
        }
        std::mem::swap(&mut self.random, &mut self.extra_random);
        let extra_steps = StepKind::EXTRA_GROUPS.iter().filter_map(|group| self.draw_fault(group)).collect();
        std::mem::swap(&mut self.random, &mut self.extra_random);
        std::mem::swap(&mut self.random, &mut self.volume_random);
        let mut volume_step = self.draw_fault(&[StepKind::OtherVolume]);
        volume_step
            .iter_mut()
            .for_each(|step| step.duration = step.duration.filter(|_| self.random.random()));
        std::mem::swap(&mut self.random, &mut self.volume_random);
        [commands, faults, extra_steps, Vec::from_iter(volume_step)].concat()
    }

    /// Returns a round with a migration, which starts with a fault. A retired volume admits no new signer.
    pub fn draw_migration_round(&mut self) -> Vec<Step> {
        let mut steps = self.draw_round();
        steps.retain(|step| {
            !matches!(step.kind, StepKind::SignerCrash | StepKind::SignerFork | StepKind::Down)
        });
        let delay =
            steps.iter().find(|step| !step.kind.is_command()).map_or(Duration::ZERO, |step| step.delay);
        let duration = Some(self.random.random_range(FIRST_MIGRATION_KILL_DELAYS));
        steps.push(Step { delay, duration, ..Step::FINAL_MIGRATION });
        steps
    }

    fn draw_command_kind(&mut self) -> Option<StepKind> {
        if self.unused_commands.is_empty() {
            self.unused_commands =
                self.filter_kinds(&[&StepKind::COMMANDS[..], &StepKind::FREQUENT_COMMANDS].concat());
            self.unused_commands.shuffle(&mut self.random);
        }
        self.unused_commands.pop()
    }

    fn draw_fault(&mut self, candidates: &[StepKind]) -> Option<Step> {
        let kind = *self.filter_kinds(candidates).choose(&mut self.random)?;
        Some(self.draw_step(kind))
    }

    fn draw_step(&mut self, kind: StepKind) -> Step {
        let max_delay = if StepKind::COMMANDS.contains(&kind) { MAX_COMMAND_DELAY } else { MAX_FAULT_DELAY };
        let max_duration = *MAX_DURATIONS.choose(&mut self.random).expect("it is not empty");
        Step {
            kind,
            host_index: self.random.random_range(0..self.topology.host_count),
            operator_index: self.random.random_range(0..OPERATOR_COUNT),
            delay: max_delay.mul_f64(self.random.random()),
            duration: Some(max_duration.mul_f64(self.random.random())),
        }
    }

    fn filter_kinds(&self, candidates: &[StepKind]) -> Vec<StepKind> {
        candidates.iter().copied().filter(|kind| self.kinds.contains(kind)).collect()
    }
}

impl Step {
    pub const FINAL_MIGRATION: Self = Self {
        kind: StepKind::Migrate,
        host_index: 0,
        operator_index: 0,
        delay: Duration::ZERO,
        duration: None,
    };

    /// Returns the hosts of the failure domain of `host_index`.
    pub fn get_domain_hosts(&self, Topology { domain_host_count, .. }: Topology) -> Range<usize> {
        let first_index = self.host_index - self.host_index % domain_host_count;
        first_index..first_index + domain_host_count
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    fn draw_rounds(seed: u64, kinds: &[StepKind]) -> Vec<Vec<Step>> {
        let mut schedule = Schedule::new(seed, kinds, Topology::SMALL_DOMAINS);
        (0..100).map(|_| schedule.draw_round()).collect()
    }

    #[test]
    fn a_seed_fixes_the_rounds() {
        let kinds = StepKind::value_variants();
        assert_eq!(draw_rounds(1, kinds), draw_rounds(1, kinds));
        assert_ne!(draw_rounds(1, kinds), draw_rounds(2, kinds));
    }

    #[test]
    fn a_round_fails_at_most_one_domain() {
        for round in draw_rounds(1, StepKind::value_variants()) {
            assert!(round.iter().filter(|step| StepKind::DOMAIN_FAULTS.contains(&step.kind)).count() <= 1);
        }
    }

    #[test]
    fn exactly_the_selected_kinds_are_drawn() {
        for kinds in [StepKind::value_variants(), &[StepKind::Drain], &[StepKind::DiskFull]] {
            let steps = draw_rounds(1, kinds).concat();
            for kind in StepKind::value_variants().iter().filter(|&&kind| kind != StepKind::Migrate) {
                assert_eq!(steps.iter().any(|step| step.kind == *kind), kinds.contains(kind), "{kind:?}");
            }
        }
    }
}
