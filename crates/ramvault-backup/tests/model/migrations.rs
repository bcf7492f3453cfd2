//! The steps that fill another volume: an online migration, and a restore after a total loss.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use ramvault_protocol::migration::{
    Attachment, Environment, Failure, Migration, MigrationError, OnlineMigration, Restore, Side, Step,
};
use ramvault_protocol::volume::{
    ArraySurvey, AttachCondition, Corruption, Operation, Outcome, ScanValue, SectorContent, VolumeConfig,
    VolumeError, VolumeState, VolumeStatus,
};
use rand::RngExt;

use crate::archive::Archive;
use crate::history::Value;
use crate::run::{CAPACITY, Run, SHAPE};
use crate::simulation::{Connection, Process};

const MAX_MIGRATION_COUNT: usize = 2;
const BATCH_DELAY: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(100);

struct SimulatedEnvironment {
    process: Process,
    source: usize,
}

impl SimulatedEnvironment {
    fn get_volume(&self, side: Side) -> usize {
        self.source + usize::from(side == Side::Target)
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

    fn report_progress(&self, _: Step, _: u64, _: u64) {}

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

impl Run {
    /// Gives up the unreadable sectors. Writes and a restore in place run during the copy.
    pub fn migrate_online(&mut self) {
        let source = self.get_volume_index();
        if source == MAX_MIGRATION_COUNT {
            return;
        }
        self.resume_homes();
        self.finish_full_backup();
        if self.random.random_bool(0.4) {
            self.lose_home();
        }
        self.recover_homes();
        let (source_volume, target_volume) = {
            let simulation = &mut *self.executor.simulation.borrow_mut();
            let target = simulation.create_volume(SHAPE, Some(simulation.volumes[source].id));
            (simulation.volumes[source].clone(), simulation.volumes[target].clone())
        };
        let mut migration = Migration {
            source: source_volume,
            target: target_volume,
            discarded_sectors: BTreeSet::new(),
            may_fence_signer: false,
            window: 4,
            retry_delay: RETRY_DELAY,
            lifecycle_attempt_count: 3,
        };
        let mut errors = Vec::new();
        let target = loop {
            match self.run_migration(migration.clone()) {
                Ok(target) => break target,
                Err(error) => {
                    self.trace(format_args!("  {error:?}"));
                    if let MigrationError::UnreadableSectors { sectors, .. } = &error {
                        migration.discarded_sectors.extend(sectors);
                    } else {
                        // A signer refuses at once until it has confirmed the loss of a home.
                        self.run_for(Duration::from_secs(2));
                    }
                    errors.push(error);
                    assert!(errors.len() < 5, "progress: the migration fails with {errors:?}");
                }
            }
        };
        self.coverage.add("migration", 1);
        self.coverage.add("given-up sector", migration.discarded_sectors.len() as u64);
        self.stop_volume();
        self.archives.push(Archive::new(self.archives[source].root.clone(), source + 1));
        (self.signer, self.homes) = (Some(Rc::new(target)), Default::default());
        self.mirror.restored_sectors.clear();
        if self.random.random_bool(0.5) {
            for (sector, error) in self.read_sectors() {
                if matches!(error, VolumeError::Corrupt(Corruption::LostSector(lost)) if lost.version.is_none())
                {
                    self.mirror.unknown_sectors.insert(sector);
                }
            }
        }
    }

    fn run_migration(&mut self, migration: Migration) -> Result<Connection, MigrationError<VolumeError>> {
        let (signer, source) = (self.get_signer(), self.get_volume_index());
        let VolumeStatus::Serving { epoch: source_epoch } =
            self.wait_for(signer.wait_for(|state| Some(state.get_status().clone())))
        else {
            panic!("the signer does not serve")
        };
        let has_lost_sectors = !migration.discarded_sectors.is_empty();
        let migration = OnlineMigration { migration, source_epoch, batch_size: 2, batch_delay: BATCH_DELAY };
        let (_, result) = self.executor.spawn(async move |process| {
            migration.run(&SimulatedEnvironment { process, source }, &*signer).await
        });
        let delay = BATCH_DELAY * self.random.random_range(1..5);
        self.run_for(delay);
        // The library holds its callers during a cutover, and then passes them to the target.
        let can_call = |run: &mut Self| {
            let signer = run.get_signer();
            result.borrow().is_none()
                && run.wait_for(signer.wait_for(|state| Some(!state.is_holding_calls())))
        };
        if has_lost_sectors && self.random.random_bool(0.6) && can_call(self) {
            let restored_count = self.offer_backups(false);
            self.coverage.add("restore during a migration", restored_count);
        }
        if can_call(self) {
            self.write_sectors();
        }
        let process = self.get_process();
        self.wait_for(process.wait_for(|_| result.take())).map(|(target, _)| target)
    }

    fn stop_volume(&mut self) {
        self.signer = None;
        let simulation = &mut *self.executor.simulation.borrow_mut();
        for &array in &simulation.arrays[self.archives.len() - 1] {
            simulation
                .cluster
                .get_members(array)
                .into_iter()
                .for_each(|member| simulation.cluster.kill(member));
        }
    }

    /// Requires that a volume from the backups has each sector's last backed-up state, as unverified.
    pub fn restore_new_volume(&mut self) {
        let source = self.get_volume_index();
        let Some(reader) = self.open_checked_reader(source, 0) else { return };
        self.stop_volume();
        let restore = {
            let simulation = &mut *self.executor.simulation.borrow_mut();
            let source_id = simulation.volumes[source].id;
            let target = simulation.create_volume(SHAPE, Some(source_id.derive_restore_id()));
            Restore {
                source: source_id,
                source_capacity: CAPACITY,
                backup_version: reader.get_chain().get_newest().manifest.version,
                target: simulation.volumes[target].clone(),
                window: 4,
                retry_delay: RETRY_DELAY,
            }
        };
        let (process, mut items) = (self.get_process(), [Ok(self.read_backup_items(&reader))].into_iter());
        let environment = SimulatedEnvironment { process: process.clone(), source };
        self.wait_for(restore.run(&environment, &mut items)).expect("progress: the restore fails");

        let create_state = |layout, now| VolumeState::new(layout, VolumeConfig::default(), now);
        let signer = self.wait_for(process.connect(source + 1, create_state).wait_until_serving()).unwrap();
        for sector in 0..CAPACITY {
            let actual = match self.wait_for(signer.read(sector)) {
                Ok(value) if matches!(value.content, SectorContent::Unverified(_)) => {
                    ScanValue::Stored(Value::from(&value))
                }
                Err(VolumeError::Corrupt(Corruption::LostSector(lost))) => ScanValue::Lost(lost.version),
                result => panic!("new volume: sector {sector} is {result:?}, expected it unverified or lost"),
            };
            let state = self.get_archive().find_last_state(sector, |_| true);
            assert!(
                state.is_satisfied_by(&actual),
                "new volume: sector {sector} is {actual:?}, expected {state:?}"
            );
        }
        self.coverage.add("restore into a new volume", 1);
    }
}
