//! Migrations and signers as simulated processes, and the oracle that checks them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_harness::simulator::{ClusterConfig, Envelope};
use ramvault_protocol::migration::{
    Attachment, Environment, Migration, MigrationError, MigrationReport, Side, Step,
};
use ramvault_protocol::volume::{
    ArraySurvey, AttachCondition, Body, InvalidArgument, Operation, Outcome, SectorContent, SectorValue,
    SectorWrite, UnknownCause, VolumeConfig, VolumeError, VolumeState, VolumeStatus, VolumeVersion,
    WriteRouting,
};
use ramvault_protocol::{Lifecycle, Message, Timestamp};

use super::world::{Connection, Executor, Process, ProcessId, ResultCell, VolumeShape};

pub const SOURCE: usize = 0;
pub const CAPACITY: u64 = 8;
/// Signers spend from the sectors below this one, which is discarded. The rest are never written.
pub const DISCARDED_SECTOR: u64 = 5;
const TIMEOUT: Duration = Duration::from_secs(600);

pub type MigrationResult = Result<MigrationReport, MigrationError<VolumeError>>;

pub struct RunningMigration {
    pub process: ProcessId,
    pub result: ResultCell<MigrationResult>,
    pub step: Rc<RefCell<Option<Step>>>,
}

/// What signers were told, by any volume.
#[derive(Default)]
struct Ledger {
    /// For each sector, the highest acknowledged counter and its version.
    counters: [(u32, VolumeVersion); CAPACITY as usize],
    /// The target that has acknowledged an operation.
    serving_target: Option<usize>,
}

pub struct Testbed {
    /// For the signers that start from now on.
    pub write_routing: WriteRouting,
    executor: Executor,
    ledger: Rc<RefCell<Ledger>>,
    /// The arrays that have been importing.
    imported_arrays: BTreeSet<usize>,
    /// While it is set, each held message is delivered as this function converts it.
    pub convert_held_message: Option<fn(Message) -> Option<Message>>,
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

struct SimulatedEnvironment {
    process: Process,
    target: usize,
    step: Rc<RefCell<Option<Step>>>,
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
        let config = VolumeConfig {
            read_cache_sectors: 0,
            write_routing: WriteRouting::AlwaysDirect,
            ..Default::default()
        };
        let create_state = |layout, now| VolumeState::with_condition(layout, config, condition, now);
        self.process.connect(self.get_volume(side), create_state).wait_until_serving().await
    }

    async fn sleep(&self, duration: Duration) {
        self.process.sleep(duration).await;
    }

    fn report_progress(&self, step: Step, _: u64, _: u64) {
        self.step.replace(Some(step));
    }

    fn is_permanent(error: &VolumeError) -> bool {
        matches!(
            error,
            VolumeError::Fenced { .. }
                | VolumeError::OutcomeUnknown(UnknownCause::Fenced { .. })
                | VolumeError::InvalidArgument(_)
        )
    }
}

impl Attachment for Connection {
    type Error = VolumeError;

    fn read(&self, sector: u64) -> impl Future<Output = Result<SectorValue, VolumeError>> {
        let result = self.submit(Operation::Read { sector });
        async {
            let Outcome::Read(value) = result.await? else { panic!("a read gave no value") };
            Ok(value)
        }
    }

    fn write(&self, sector: u64, body: Option<Body>) -> impl Future<Output = Result<(), VolumeError>> {
        let result = self.submit(Operation::Write(SectorWrite { sector, body, expected_version: None }));
        async { result.await.map(drop) }
    }

    fn change_lifecycle(&self, lifecycle: Lifecycle) -> impl Future<Output = Result<(), VolumeError>> {
        let result = self.submit(Operation::ChangeLifecycle(lifecycle));
        async { result.await.map(drop) }
    }
}

/// A signer with production settings, which checks every answer against the ledger.
pub struct Signer {
    pub connection: Connection,
    volume: usize,
    body_bytes: usize,
    ledger: Rc<RefCell<Ledger>>,
}

impl Signer {
    pub async fn sleep(&self, duration: Duration) {
        self.connection.process.sleep(duration).await;
    }

    fn record_service(&self, serving_target_at_start: Option<usize>) {
        let ledger = &mut *self.ledger.borrow_mut();
        if self.volume == SOURCE {
            assert_eq!(serving_target_at_start, None, "exclusion: the source served after a target did");
        } else {
            assert_eq!(
                *ledger.serving_target.get_or_insert(self.volume),
                self.volume,
                "exclusion: two targets"
            );
        }
    }

    /// Reads the sector, and increments it if it is a counter.
    pub async fn spend(&self, sector: u64) -> Result<(), VolumeError> {
        let (floor, serving_target) = {
            let ledger = self.ledger.borrow();
            (ledger.counters[sector as usize], ledger.serving_target)
        };
        let SectorValue { version, content } = self.connection.read(sector).await?;
        self.record_service(serving_target);
        assert!(version >= floor.1, "freshness: sector {sector} went from version {} to {version}", floor.1);
        let counter = match content {
            SectorContent::Written(body) if sector < DISCARDED_SECTOR => {
                u32::from_le_bytes(*body.first_chunk().unwrap())
            }
            SectorContent::Unwritten if sector < DISCARDED_SECTOR => 0,
            SectorContent::Discarded if sector == DISCARDED_SECTOR => return Ok(()),
            SectorContent::Unwritten if sector > DISCARDED_SECTOR => return Ok(()),
            content => panic!("freshness: sector {sector} is {content:?}"),
        };
        assert!(counter >= floor.0, "freshness: sector {sector} went from counter {} to {counter}", floor.0);
        self.write_counter(sector, version, counter + 1).await
    }

    pub async fn write_counter(
        &self,
        sector: u64,
        expected: VolumeVersion,
        counter: u32,
    ) -> Result<(), VolumeError> {
        let mut body = SecretBytes::zeroed(self.body_bytes);
        body[..4].copy_from_slice(&counter.to_le_bytes());
        let write = SectorWrite { sector, body: Some(Arc::new(body)), expected_version: Some(expected) };
        let Outcome::Written(version) = self.connection.submit(Operation::Write(write)).await? else {
            panic!("a write gave no version")
        };
        // A paused signer can get its acknowledgment after later ones.
        let newest = &mut self.ledger.borrow_mut().counters[sector as usize];
        assert_eq!(
            counter.cmp(&newest.0),
            version.cmp(&newest.1),
            "freshness: sector {sector} was spent twice"
        );
        *newest = (counter, version).max(*newest);
        Ok(())
    }
}

impl Testbed {
    /// Volume 0 is the source, with data. The others are empty.
    pub fn start(config: ClusterConfig, shapes: &[VolumeShape]) -> Self {
        let executor = Executor::new(config, shapes);
        let mut testbed = Self {
            executor,
            write_routing: WriteRouting::Automatic,
            ledger: Rc::default(),
            imported_arrays: BTreeSet::new(),
            convert_held_message: None,
        };
        let result =
            testbed.run_signer(SOURCE, async |signer| signer.connection.write(DISCARDED_SECTOR, None).await);
        result.and_then(|()| testbed.spend_all(SOURCE)).unwrap();
        testbed
    }

    pub fn get_time(&self) -> Timestamp {
        self.world.borrow().cluster.get_time()
    }

    pub fn get_lifecycles(&self, volume: usize) -> Vec<Lifecycle> {
        self.world.borrow().get_lifecycles(volume)
    }

    /// Also checks that an array ends its import only after the source has retired in favor of its volume.
    pub fn run_step(&mut self) {
        self.executor.run_step();
        if let Some(convert_message) = self.convert_held_message {
            let cluster = &mut self.executor.world.borrow_mut().cluster;
            for Envelope { from, to, message } in cluster.take_held(|_| true) {
                convert_message(message)
                    .into_iter()
                    .for_each(|message| cluster.deliver(Envelope { from, to, message }));
            }
        }
        let world = self.executor.world.borrow();
        for (volume, arrays) in world.arrays.iter().enumerate() {
            for &array in arrays {
                if let Lifecycle::Importing { .. } = world.cluster.get_record(array).lifecycle {
                    self.imported_arrays.insert(array);
                } else if self.imported_arrays.remove(&array) {
                    let lifecycles = world.get_lifecycles(SOURCE);
                    let guards = &lifecycles[world.volumes[SOURCE].layout.cache_array().unwrap_or(0)..];
                    let retired = Lifecycle::Retired { successor: Some(world.volumes[volume].id) };
                    assert!(
                        guards.iter().all(|&guard| guard == retired),
                        "exclusion: the source is {lifecycles:?}"
                    );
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
        let ledger = self.ledger.clone();
        let config = VolumeConfig { write_routing: self.write_routing, ..VolumeConfig::default() };
        let body_bytes = self.world.borrow().volumes[volume].layout.body_bytes();
        self.spawn(async move |process| {
            let create_state = |layout, now| VolumeState::new(layout, config, now);
            let connection = process.connect(volume, create_state).wait_until_serving().await?;
            run_signer(&Signer { connection, volume, body_bytes, ledger }).await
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
        let [source, target_description] =
            [SOURCE, target].map(|volume| self.world.borrow().volumes[volume].clone());
        let migration = Migration {
            source,
            target: target_description,
            discarded_sectors: discarded_sectors.iter().copied().collect(),
            // Below the capacity, so that the window fills.
            window: 3,
            retry_delay: Duration::from_secs(1),
        };
        let step = Rc::new(RefCell::new(None));
        let environment_step = step.clone();
        let (process, result) = self.spawn(async move |process| {
            migration.run(&SimulatedEnvironment { process, target, step: environment_step }).await
        });
        RunningMigration { process, result, step }
    }

    /// Returns once the migration has submitted the first command of `step`, and before it has sent it.
    #[track_caller]
    pub fn run_migration_until(&mut self, target: usize, step: Step) -> RunningMigration {
        let migration = self.start_migration(target, &[]);
        self.wait_until("the migration reaches the step", |_| *migration.step.borrow() == Some(step));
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
        let lifecycle = Lifecycle::Retired { successor: Some(self.world.borrow().volumes[target].id) };
        assert_eq!(self.spend_all(target), Ok(()));
        assert_eq!(self.spend_all(SOURCE), Err(InvalidArgument::InactiveVolume { lifecycle }.into()));
    }
}

pub async fn spend_all(signer: &Signer) -> Result<(), VolumeError> {
    let mut result = Ok(());
    for sector in 0..CAPACITY {
        result = result.and(signer.spend(sector).await);
    }
    result
}
