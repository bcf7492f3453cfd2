//! Migrations and signers as simulated processes, and the oracle that checks them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::time::Duration;

use ramvault_protocol::migration::{
    Attachment, Environment, FailedTarget, Failure, Migration, MigrationError, MigrationReport, Side, Step,
};
use ramvault_protocol::volume::{
    ArraySurvey, AttachCondition, InvalidArgument, Operation, Outcome, VolumeConfig, VolumeError,
    VolumeState, VolumeStatus, WriteRouting,
};
use ramvault_protocol::{Lifecycle, Timestamp};
use ramvault_simulator::ClusterConfig;

use super::signer::{Ledger, Signer, spend_all};
use super::simulation::{Connection, Executor, Process, ProcessId, ResultCell, Simulation, VolumeShape};

pub const SOURCE: usize = 0;
pub const CAPACITY: u64 = 8;
/// Signers spend from the sectors below this one, which is discarded. The rest are never written.
pub const DISCARDED_SECTOR: u64 = 5;
const TIMEOUT: Duration = Duration::from_secs(600);

pub type MigrationResult = Result<MigrationReport, MigrationError<VolumeError>>;

pub struct RunningMigration<T = MigrationResult> {
    pub process: ProcessId,
    pub result: ResultCell<T>,
    pub step: Rc<RefCell<Option<Step>>>,
}

pub struct Testbed {
    /// For the signers that start from now on.
    pub write_routing: WriteRouting,
    /// For the offline migrations that start from now on.
    pub may_fence_signer: bool,
    /// For the offline migrations that start from now on.
    pub failed_targets: Vec<usize>,
    /// For the online migrations of the signers that start from now on.
    pub discarded_sectors: BTreeSet<u64>,
    executor: Executor,
    ledger: Rc<RefCell<Ledger>>,
    /// The arrays that have been importing.
    imported_arrays: BTreeSet<usize>,
}

impl Deref for Testbed {
    type Target = Executor;

    fn deref(&self) -> &Executor {
        &self.executor
    }
}

impl DerefMut for Testbed {
    fn deref_mut(&mut self) -> &mut Executor {
        &mut self.executor
    }
}

pub struct SimulatedEnvironment {
    pub process: Process,
    pub target: usize,
    pub step: Rc<RefCell<Option<Step>>>,
}

impl SimulatedEnvironment {
    fn get_volume(&self, side: Side) -> usize {
        if side == Side::Source { SOURCE } else { self.target }
    }
}

impl Environment for SimulatedEnvironment {
    type Error = VolumeError;
    type Attachment = Connection;

    async fn probe(&self, side: Side) -> Result<Vec<Result<ArraySurvey, VolumeError>>, VolumeError> {
        let create_state = |layout, now| VolumeState::new_survey(layout, VolumeConfig::default(), now);
        let connection = self.process.connect(self.get_volume(side), create_state);
        let arrays = connection.wait_for(|state| match state.get_status() {
            VolumeStatus::Surveyed(arrays) => Some(arrays.clone()),
            _ => None,
        });
        Ok(arrays.await.into_iter().map(|array| array.map_err(VolumeError::Unavailable)).collect())
    }

    async fn attach(&self, side: Side, condition: AttachCondition) -> Result<Connection, VolumeError> {
        let create_state =
            |layout, now| VolumeState::with_condition(layout, VolumeConfig::default(), condition, now);
        self.process.connect(self.get_volume(side), create_state).wait_until_serving().await
    }

    async fn sleep(&self, duration: Duration) {
        self.process.sleep(duration).await;
    }

    fn report_progress(&self, step: Step, _: u64, _: u64) {
        self.step.replace(Some(step));
    }

    fn classify_error(error: &VolumeError) -> Failure {
        error.into()
    }
}

impl Attachment for Connection {
    type Error = VolumeError;

    fn submit(&self, operation: Operation) -> impl Future<Output = Result<Outcome, VolumeError>> {
        Connection::submit(self, operation)
    }
}

pub fn create_migration(simulation: &Simulation, target: usize) -> Migration {
    Migration {
        source: simulation.volumes[SOURCE].clone(),
        target: simulation.volumes[target].clone(),
        discarded_sectors: BTreeSet::new(),
        may_fence_signer: true,
        // Below the capacity, so that the window fills.
        window: 3,
        retry_delay: Duration::from_secs(1),
        lifecycle_attempt_count: 1,
    }
}

impl Testbed {
    /// Volume 0 is the source, with data. The others import from it.
    pub fn start(config: ClusterConfig, shapes: &[VolumeShape]) -> Self {
        let executor = Executor::new(config, shapes);
        let mut testbed = Self {
            executor,
            write_routing: WriteRouting::Automatic,
            may_fence_signer: true,
            failed_targets: Vec::new(),
            discarded_sectors: BTreeSet::new(),
            ledger: Rc::default(),
            imported_arrays: BTreeSet::new(),
        };
        let result =
            testbed.run_signer(SOURCE, async |signer| signer.connection.discard(DISCARDED_SECTOR).await);
        result.and_then(|_| testbed.spend_all(SOURCE)).unwrap();
        testbed
    }

    pub fn get_time(&self) -> Timestamp {
        self.simulation.borrow().cluster.get_time()
    }

    pub fn get_lifecycles(&self, volume: usize) -> Vec<Lifecycle> {
        self.simulation.borrow().get_lifecycles(volume)
    }

    /// Also checks that the source names each volume of which a home has ended its import, and that a cache array
    /// ends it only while the source names its volume.
    pub fn run_step(&mut self) {
        self.executor.run_step();
        let simulation = self.executor.simulation.borrow();
        // A restore retires nothing.
        let restore_id = Some(simulation.volumes[SOURCE].id.derive_restore_id());
        let volumes = simulation.arrays.iter().enumerate();
        for (volume, arrays) in
            volumes.filter(|&(volume, _)| simulation.volumes[volume].import_source != restore_id)
        {
            for &array in arrays {
                if let Lifecycle::Importing { .. } = simulation.cluster.get_record(array).lifecycle {
                    self.imported_arrays.insert(array);
                } else if self.imported_arrays.contains(&array) {
                    // A replacement that does not reach the cache array can follow its activation.
                    if arrays.last() == Some(&array) {
                        self.imported_arrays.remove(&array);
                    }
                    let id = simulation.volumes[volume].id;
                    let lifecycles = simulation.get_lifecycles(SOURCE);
                    let retired = Lifecycle::Retired { successor: Some(id) };
                    assert!(lifecycles.last() == Some(&retired), "exclusion: the source is {lifecycles:?}");
                }
            }
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let end = self.get_time() + TIMEOUT;
        while !condition(self) {
            assert!(self.get_time() < end, "progress: timeout waiting until {description}");
            self.run_step();
        }
    }

    pub fn pause_during<T>(&mut self, process: ProcessId, run_others: impl FnOnce(&mut Self) -> T) -> T {
        let rule = self.pause(process);
        let value = run_others(self);
        self.resume(process, rule);
        value
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.get_time() + duration;
        self.wait_until("the time has passed", |testbed| testbed.get_time() >= end);
    }

    #[track_caller]
    pub fn wait_for_result<T>(&mut self, result: &RefCell<Option<T>>) -> T {
        self.wait_until("the process ends", |_| result.borrow().is_some());
        result.take().unwrap()
    }

    pub fn start_signer<T: 'static>(
        &mut self,
        volume: usize,
        run_signer: impl AsyncFnOnce(&Signer) -> Result<T, VolumeError> + 'static,
    ) -> (ProcessId, ResultCell<Result<T, VolumeError>>) {
        let (ledger, discarded_sectors) = (self.ledger.clone(), self.discarded_sectors.clone());
        let config = VolumeConfig { write_routing: self.write_routing, ..VolumeConfig::default() };
        self.spawn(async move |process| {
            let create_state = |layout, now| VolumeState::new(layout, config, now);
            let connection = process.connect(volume, create_state).wait_until_serving().await?;
            run_signer(&Signer::new(connection, volume, ledger, discarded_sectors)).await
        })
    }

    #[track_caller]
    pub fn run_signer<T: 'static>(
        &mut self,
        volume: usize,
        run_signer: impl AsyncFnOnce(&Signer) -> Result<T, VolumeError> + 'static,
    ) -> Result<T, VolumeError> {
        let (_, result) = self.start_signer(volume, run_signer);
        self.wait_for_result(&result)
    }

    /// Tries every sector, and returns the first error.
    #[track_caller]
    pub fn spend_all(&mut self, volume: usize) -> Result<(), VolumeError> {
        self.run_signer(volume, spend_all)
    }

    pub fn start_migration(&mut self, target: usize, discarded_sectors: &[u64]) -> RunningMigration {
        let discarded_sectors = discarded_sectors.iter().copied().collect();
        let migration = Migration {
            discarded_sectors,
            may_fence_signer: self.may_fence_signer,
            ..create_migration(&self.simulation.borrow(), target)
        };
        let step = Rc::new(RefCell::new(None));
        let environment_step = step.clone();
        let failed_indexes = self.failed_targets.clone();
        let (process, result) = self.spawn(async move |process| {
            let create_environment = |target| SimulatedEnvironment {
                process: process.clone(),
                target,
                step: environment_step.clone(),
            };
            let failed_targets = Vec::from_iter(failed_indexes.into_iter().map(|index| FailedTarget {
                volume: process.simulation.borrow().volumes[index].clone(),
                environment: create_environment(index),
            }));
            migration.replace_targets(&create_environment(target), &failed_targets).await
        });
        RunningMigration { process, result, step }
    }

    /// Returns once the migration has submitted the first command of `step`, and before it has sent it.
    #[track_caller]
    pub fn run_migration_until(&mut self, target: usize, step: Step) -> RunningMigration {
        let migration = self.start_migration(target, &[]);
        let has_reached_step = || *migration.step.borrow() == Some(step);
        self.wait_until("the migration reaches the step", |_| {
            has_reached_step() || migration.result.borrow().is_some()
        });
        assert!(
            has_reached_step(),
            "the migration has ended before {step:?}: {:?}",
            migration.result.borrow()
        );
        migration
    }

    #[track_caller]
    pub fn migrate(&mut self, target: usize) -> MigrationResult {
        let migration = self.start_migration(target, &[]);
        self.wait_for_result(&migration.result)
    }

    /// Requires that `target` serves every sector as the signers left it, and that the source refuses.
    #[track_caller]
    pub fn assert_migrated(&mut self, target: usize) {
        let lifecycle = Lifecycle::Retired { successor: Some(self.simulation.borrow().volumes[target].id) };
        assert_eq!(self.spend_all(target), Ok(()));
        assert_eq!(self.spend_all(SOURCE), Err(InvalidArgument::InactiveVolume { lifecycle }.into()));
    }
}
