//! Consistent snapshots of a volume, and their scans.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ramvault_protocol::volume::{self, Operation as VolumeOperation, Outcome, SnapshotCommand, SnapshotId};

use crate::driver::Driver;
use crate::{
    Error, InvalidArgument, Lifecycle, Operation, Overload, Sector, Version, Volume, VolumeId, block_on,
};

static NEXT_SNAPSHOT_ID: AtomicU64 = AtomicU64::new(0);
/// An online migration has replaced the snapshot's volume.
const MIGRATED: Error = Error::Overloaded { cause: Overload::LifecycleChange };

/// One sector of a [`Scan`].
pub type ScanItem = volume::ScanItem<Sector>;
/// What a [`Snapshot`] knows of one sector.
pub type ScanValue = volume::ScanValue<Sector>;

/// The committed state of a volume at one instant. Dropping it frees the old values that it keeps.
///
/// It does not keep the volume open.
pub struct Snapshot {
    driver: Arc<Driver>,
    id: SnapshotId,
    version: Version,
    volume_id: VolumeId,
    capacity: u64,
}

/// Returns each selected sector of a [`Snapshot`] once, in no particular order. As an iterator, it blocks.
///
/// Only its end proves that it is complete. After [`Error::Unavailable`] it can continue. Any other error repeats.
/// The cutover of an online migration ends it with [`Error::Overloaded`], and the next snapshot is of the new volume.
#[derive(Debug)]
pub struct Scan {
    snapshot: Snapshot,
    /// Its result precedes every batch.
    selection: Option<Operation<Outcome>>,
    selection_error: Option<Error>,
    /// It outlives a dropped `next_batch`, which so loses no item.
    open_read: Option<Operation<Outcome>>,
}

impl Volume {
    /// Takes a snapshot that has every write acknowledged before the call, and each batch wholly or not at all.
    ///
    /// It waits for every open write and for an online cutover, and like a read succeeds only if no successor had attached.
    ///
    /// At most [`MAX_SNAPSHOTS`](crate::MAX_SNAPSHOTS) can
    /// be open. A snapshot keeps the old value of each sector that is written before its scan has returned it, and
    /// fails with [`Error::Overloaded`] beyond [`Options::max_snapshot_sectors`](crate::Options::max_snapshot_sectors).
    ///
    /// ```
    /// use ramvault::ScanValue;
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// volume.write(1, &[70]).await?;
    /// volume.write(2, &[30]).await?;
    /// let mut scan = volume.snapshot().await?.scan();
    /// volume.write(1, &[0]).await?;
    ///
    /// let mut total = 0;
    /// while let Some(items) = scan.next_batch().await? {
    ///     for item in items {
    ///         let ScanValue::Stored(sector) = item.value else { panic!("the total is unknown") };
    ///         total += sector.data().map_or(0, |data| data[0]);
    ///     }
    /// }
    /// assert_eq!(total, 100);
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub async fn snapshot(&self) -> Result<Snapshot, Error> {
        self.start_snapshot(SnapshotCommand::Start).await
    }

    /// Like [`snapshot`](Self::snapshot), but `wait_erased` leaves the old values that it keeps, so no item is
    /// [`Erased`](volume::ScanValue::Erased).
    pub async fn snapshot_for_backup(&self) -> Result<Snapshot, Error> {
        self.start_snapshot(SnapshotCommand::StartBackup).await
    }

    /// Like [`snapshot_for_backup`](Self::snapshot_for_backup), but neither it nor its scan waits for a home that is reported unavailable.
    ///
    /// That home's sectors can be [`Missing`](volume::ScanValue::Missing) although their versions stay below this
    /// snapshot's. So pass them to the next [`scan_changes`](Snapshot::scan_changes): `list_changed_sectors` omits them.
    ///
    /// A sector that is missing or lost because a write of it is open can come a second time, with its last committed value.
    pub async fn snapshot_partial(&self) -> Result<Snapshot, Error> {
        self.start_snapshot(SnapshotCommand::StartPartial).await
    }

    async fn start_snapshot(&self, command: SnapshotCommand) -> Result<Snapshot, Error> {
        loop {
            match self.start_current_snapshot(command.clone()).await {
                Err(MIGRATED) => {}
                result => return result,
            }
        }
    }

    async fn start_current_snapshot(&self, command: SnapshotCommand) -> Result<Snapshot, Error> {
        let attachment = self.get_current().get_attachment();
        // It exists before its start, so that dropping this future releases it.
        let mut snapshot = Snapshot {
            driver: Arc::clone(&attachment.driver),
            id: NEXT_SNAPSHOT_ID.fetch_add(1, Ordering::Relaxed),
            version: Version::UNWRITTEN,
            volume_id: attachment.description.id,
            capacity: attachment.description.layout.capacity(),
        };
        let outcome = snapshot.convert_cutover_error(snapshot.submit(command).await).await?;
        let Outcome::Snapshot(version) = outcome else { unreachable!("a snapshot started as {outcome:?}") };
        snapshot.version = version;
        Ok(snapshot)
    }

    /// Returns the sectors that were written or discarded after the snapshot of version `since`, in ascending order.
    ///
    /// It includes each sector whose version is unknown. `since` may be from an earlier signer.
    ///
    /// ```
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// volume.write(1, b"before").await?;
    /// let since = volume.snapshot().await?.version();
    /// volume.discard(2).await?;
    /// assert_eq!(volume.list_changed_sectors(since).await?, [2]);
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub async fn list_changed_sectors(&self, since: Version) -> Result<Vec<u64>, Error> {
        loop {
            match self.scan_changed_sectors(since).await {
                Err(MIGRATED) => {}
                result => return result,
            }
        }
    }

    async fn scan_changed_sectors(&self, since: Version) -> Result<Vec<u64>, Error> {
        let (mut scan, mut sectors) = (self.snapshot().await?.scan_changes(since, &[]), Vec::new());
        while let Some(items) = scan.next_batch().await? {
            let is_written = |item: &&ScanItem| !matches!(&item.value, ScanValue::Stored(sector) if sector.version() == Version::UNWRITTEN);
            sectors.extend(items.iter().filter(is_written).map(|item| item.sector));
        }
        sectors.sort_unstable();
        Ok(sectors)
    }
}

impl Snapshot {
    /// Returns the version of the first write that the snapshot lacks. It has every write below it.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Returns the id of the volume, which an online migration changes.
    pub fn volume_id(&self) -> VolumeId {
        self.volume_id
    }

    /// Returns the number of sectors.
    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    /// Returns every sector, the unwritten ones too.
    pub fn scan(self) -> Scan {
        Scan { snapshot: self, selection: None, selection_error: None, open_read: None }
    }

    /// Returns the sectors whose version is at least `since` or unknown, those that this signer has restored since,
    /// and `extra_sectors`.
    ///
    /// `since` is the version of an earlier snapshot. Pass the sectors that its scan did not return as
    /// [`Stored`](volume::ScanValue::Stored) in `extra_sectors`, because their version can stay below `since`.
    pub fn scan_changes(self, since: Version, extra_sectors: &[u64]) -> Scan {
        let selection =
            self.submit(SnapshotCommand::SelectChanges { since, extra_sectors: extra_sectors.into() });
        Scan { selection: Some(selection), ..self.scan() }
    }

    /// Replaces the retirement by this signer's own migration with `MIGRATED`, once the new volume serves.
    async fn convert_cutover_error<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        let Err(
            error @ Error::InvalidArgument(InvalidArgument::InactiveVolume {
                lifecycle: Lifecycle::Retired { successor: Some(_) },
            }),
        ) = result
        else {
            return result;
        };
        // A call without an operation returns its error, but waits in a cutover like any other.
        let call = Operation::new(self.driver.submit(Err(error.clone()), None), Some).await;
        match self.driver.has_handed_over() {
            true => Err(MIGRATED),
            false => Err(call.err().unwrap_or(error)),
        }
    }

    /// No limit on calls applies, so overload cannot refuse a release.
    fn submit(&self, command: SnapshotCommand) -> Operation<Outcome> {
        Operation::new(
            self.driver.submit_for_migration(VolumeOperation::Snapshot(self.id, command.into())),
            Some,
        )
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        drop(self.submit(SnapshotCommand::Release));
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Snapshot").field("version", &self.version).finish_non_exhaustive()
    }
}

impl Scan {
    /// Returns the next 1 to 256 sectors, or `None` at the end. Dropping the future loses none.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<ScanItem>>, Error> {
        let result = self.read_batch().await;
        self.snapshot.convert_cutover_error(result).await
    }

    async fn read_batch(&mut self) -> Result<Option<Vec<ScanItem>>, Error> {
        if let Some(selection) = &mut self.selection {
            self.selection_error = selection.await.err();
            self.selection = None;
        }
        self.selection_error.clone().map_or(Ok(()), Err)?;
        loop {
            let result =
                self.open_read.get_or_insert_with(|| self.snapshot.submit(SnapshotCommand::ReadBatch)).await;
            self.open_read = None;
            match result? {
                Outcome::ScanBatch(Some(items)) if items.is_empty() => {}
                Outcome::ScanBatch(items) => {
                    return Ok(
                        items.map(|items| items.into_iter().map(|item| item.map_value(Sector)).collect())
                    );
                }
                outcome => unreachable!("a scan returned {outcome:?}"),
            }
        }
    }
}

impl Iterator for Scan {
    type Item = Result<Vec<ScanItem>, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        block_on(self.next_batch()).transpose()
    }
}
