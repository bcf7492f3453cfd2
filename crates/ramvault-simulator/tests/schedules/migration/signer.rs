//! A simulated signer, which checks every answer against what all signers were told.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ramvault_codec::SecretBytes;
use ramvault_protocol::migration::{Migration, MigrationError, OnlineMigration, Step};
use ramvault_protocol::volume::{
    Operation, Outcome, SectorContent, SectorValue, SectorWrite, VolumeError, VolumeStatus, VolumeVersion,
};

use super::simulation::Connection;
use super::testbed::{CAPACITY, DISCARDED_SECTOR, SOURCE, SimulatedEnvironment, create_migration};

/// What signers were told, by any volume.
#[derive(Default)]
pub struct Ledger {
    /// For each sector, the highest acknowledged counter and its version.
    counters: [(u32, VolumeVersion); CAPACITY as usize],
    /// The target that has acknowledged an operation.
    serving_target: Option<usize>,
}

#[derive(Clone, Copy)]
pub struct OnlineSettings {
    pub target: usize,
    pub batch_size: usize,
    pub batch_delay: Duration,
}

/// It has production settings.
pub struct Signer {
    pub connection: Connection,
    volume: usize,
    /// The target of an online migration, and its index.
    successor: OnceCell<(Connection, usize)>,
    ledger: Rc<RefCell<Ledger>>,
    discarded_sectors: BTreeSet<u64>,
}

impl Signer {
    pub fn new(
        connection: Connection,
        volume: usize,
        ledger: Rc<RefCell<Ledger>>,
        discarded_sectors: BTreeSet<u64>,
    ) -> Self {
        Self { connection, volume, successor: OnceCell::new(), ledger, discarded_sectors }
    }

    /// Returns the number of sector writes.
    pub async fn migrate_online(
        &self,
        OnlineSettings { target, batch_size, batch_delay }: OnlineSettings,
        step: Rc<RefCell<Option<Step>>>,
    ) -> Result<u64, MigrationError<VolumeError>> {
        let process = self.connection.process.clone();
        let migration = Migration {
            discarded_sectors: self.discarded_sectors.clone(),
            window: 2 * batch_size,
            lifecycle_attempt_count: 3,
            ..create_migration(&process.simulation.borrow(), target)
        };
        let status = self.connection.wait_for(|state| Some(state.get_status().clone())).await;
        let VolumeStatus::Serving { epoch: source_epoch } = status else {
            panic!("the signer is {status:?}")
        };
        let environment = SimulatedEnvironment { process, target, step };
        let migration = OnlineMigration { migration, source_epoch, batch_size, batch_delay };
        let (connection, copied_count) = migration.run(&environment, &self.connection).await?;
        self.successor.get_or_init(|| (connection, target));
        Ok(copied_count)
    }

    pub async fn wait_until_admitted(&self) {
        self.connection
            .wait_for(|state| (!state.is_holding_calls() || self.successor.get().is_some()).then_some(()))
            .await;
    }

    /// Like the library, it waits during a cutover and then uses the target.
    pub async fn call(&self, operation: Operation) -> Result<Outcome, VolumeError> {
        self.wait_until_admitted().await;
        let (connection, volume) = self
            .successor
            .get()
            .map_or((&self.connection, self.volume), |(connection, volume)| (connection, *volume));
        let serving_target = self.ledger.borrow().serving_target;
        let outcome = connection.submit(operation).await?;
        self.record_service(volume, serving_target);
        Ok(outcome)
    }

    pub async fn sleep(&self, duration: Duration) {
        self.connection.process.sleep(duration).await;
    }

    fn record_service(&self, volume: usize, serving_target_at_start: Option<usize>) {
        let ledger = &mut *self.ledger.borrow_mut();
        if volume == SOURCE {
            assert_eq!(serving_target_at_start, None, "exclusion: the source served after a target did");
        } else {
            assert_eq!(*ledger.serving_target.get_or_insert(volume), volume, "exclusion: two targets");
        }
    }

    /// Reads the sector, and increments it if it is a counter.
    pub async fn spend(&self, sector: u64) -> Result<(), VolumeError> {
        let floor = self.ledger.borrow().counters[sector as usize];
        let Outcome::Read(SectorValue { version, content }) = self.call(Operation::Read { sector }).await?
        else {
            panic!("a read gave no value")
        };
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
        let mut body = SecretBytes::zeroed(
            self.connection.wait_for(|state| Some(state.get_layout().body_bytes())).await,
        );
        body[..4].copy_from_slice(&counter.to_le_bytes());
        let write =
            SectorWrite { sector, body: Some(Arc::new(body.into())), expected_version: Some(expected) };
        let Outcome::Written(version) = self.call(Operation::Write(write)).await? else {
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

pub async fn spend_all(signer: &Signer) -> Result<(), VolumeError> {
    let mut result = Ok(());
    for sector in 0..CAPACITY {
        result = result.and(signer.spend(sector).await);
    }
    result
}
