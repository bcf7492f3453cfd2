//! The handle through which a signer uses an attached volume.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use prometheus_client::registry::Registry;
use ramvault_protocol::migration::VolumeDescription;
use ramvault_protocol::volume::{
    Operation as VolumeOperation, Outcome, UpdateDecision, VolumeConfig, VolumeState, VolumeStatus,
};

use crate::driver::{CloseOptions, Driver, StateConstructor};
use crate::fork::fail_after_fork;
use crate::memory::require_memory_protection;
use crate::metrics::{TextFormat, VolumeCollector};
use crate::operation::{OutcomeReceiver, extract_sector, extract_version};
use crate::sector::copy_to_body;
use crate::update::wrap_function;
use crate::{
    Addresses, BatchWrite, Credential, Error, InvalidArgument, Lifecycle, MAX_BATCH_SECTORS, MetricsSnapshot,
    Operation, Options, ProbeReport, Sector, SectorUpdate, Updated, Version,
};

/// An attached volume: sectors `0..capacity`, with this process as their only writer.
///
/// Operations are linearizable. Those that return an [`Operation`] are submitted by the call
/// itself, not by the first poll. Clones share one attachment, and dropping the last one starts
/// [`close`](Self::close).
#[derive(Clone)]
pub struct Volume {
    attachment: Arc<Attachment>,
    epoch: u32,
    deadline: Option<Instant>,
}

pub(crate) struct Attachment {
    pub driver: Arc<Driver>,
    pub description: VolumeDescription,
    pub options: Options,
    pub manifest_key: crate::ManifestSigningKey,
    /// The volume that an online migration has activated.
    successor: OnceLock<Volume>,
}

impl Attachment {
    /// Starts the I/O threads, and waits for the state that follows `VolumeStatus::Attaching`.
    pub async fn start(
        credential: &Credential,
        addresses: &Addresses,
        options: &Options,
        create_state: impl StateConstructor,
    ) -> Result<(Self, VolumeStatus), Error> {
        options.validate()?;
        addresses.validate(credential)?;
        require_memory_protection(addresses)?;
        let (driver, status) = Driver::start(credential, addresses, options, create_state)?;
        let (description, options) = (credential.describe_volume(), options.clone());
        let manifest_key = credential.get_manifest_key();
        let attachment = Self { driver, description, options, manifest_key, successor: OnceLock::new() };
        Ok((
            attachment,
            fail_after_fork(status).await?.unwrap_or_else(|_| Err(Error::from_thread_failure()))?,
        ))
    }

    pub async fn hand_over(&self, successor: Volume) {
        self.driver.successor_id.get_or_init(|| successor.get_attachment().description.id);
        self.driver.hand_over(Arc::clone(self.successor.get_or_init(|| successor).get_driver())).await;
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        drop(self.driver.start_close());
    }
}

impl Volume {
    /// Becomes the volume's writer, with default [`Options`], and fences the previous one for good.
    ///
    /// It never creates a volume: it fails unless the arrays named in `credential` prove their state.
    /// While the previous writer is connected, it fences that one only after the check of
    /// [`probe`](Self::probe), and never while that one may have the only copy of a home that this attach cannot use
    /// either, or that it is restoring. Otherwise an unavailable home fails only the operations on its own sectors.
    pub async fn attach(credential: &Credential, addresses: &Addresses) -> Result<Self, Error> {
        Self::attach_with_options(credential, addresses, Options::default()).await
    }

    /// Like [`attach`](Self::attach). An attach that is dropped, or fails with [`Error::OutcomeUnknown`], may have
    /// fenced the previous writer.
    pub async fn attach_with_options(
        credential: &Credential,
        addresses: &Addresses,
        options: Options,
    ) -> Result<Self, Error> {
        Self::attach_with_state(credential, addresses, &options, VolumeState::new).await
    }

    /// Like [`attach_with_options`](Self::attach_with_options), but times out instead of fencing a connected writer.
    pub async fn attach_if_unused(
        credential: &Credential,
        addresses: &Addresses,
        options: Options,
    ) -> Result<Self, Error> {
        let create_state = |layout, config, now| {
            VolumeState::new(layout, VolumeConfig { may_fence_signer: false, ..config }, now)
        };
        Self::attach_with_state(credential, addresses, &options, create_state).await
    }

    /// Waits until the volume has no connected writer, and then attaches. A standby calls it in place of a loop of probes.
    ///
    /// It keeps its sessions open, and notices a writer's exit or close within tens of milliseconds. A writer whose machine
    /// or network fails is noticed once the members' sessions time out. It never fences a writer that keeps its sessions,
    /// also not a hung one. Of several standbys one attaches, and the others keep waiting.
    ///
    /// It waits through outages, also if one interrupts its attach, and for a connected migration into the volume. It fails if the cache array is lost, or does not answer within
    /// [`Options::attach_timeout`] at the start. Dropping the future ends the wait.
    ///
    /// ```
    /// use ramvault::{Options, Volume};
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let (credential, addresses) = (&cluster.credential, &cluster.addresses);
    /// # let signer = cluster.attach();
    /// # ramvault::block_on(async {
    /// signer.write(7, b"key").await?;
    /// drop(signer);
    /// let successor = Volume::wait_for_takeover(credential, addresses, Options::default()).await?;
    /// assert!(successor.read(7).await?.data().unwrap().starts_with(b"key"));
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub async fn wait_for_takeover(
        credential: &Credential,
        addresses: &Addresses,
        options: Options,
    ) -> Result<Self, Error> {
        let mut has_requested_attach = false;
        loop {
            match Self::attach_with_state(credential, addresses, &options, VolumeState::new_standby).await {
                Err(error @ (Error::OutcomeUnknown { .. } | Error::Fenced { .. }))
                    if error.is_retryable() || error.is_fenced() =>
                {
                    has_requested_attach = true
                }
                Err(error) if error.is_retryable() && has_requested_attach => {}
                result => return result,
            }
        }
    }

    pub(crate) async fn attach_with_state(
        credential: &Credential,
        addresses: &Addresses,
        options: &Options,
        create_state: impl StateConstructor,
    ) -> Result<Self, Error> {
        match Attachment::start(credential, addresses, options, create_state).await? {
            (attachment, VolumeStatus::Serving { epoch }) => {
                Ok(Self { attachment: Arc::new(attachment), epoch, deadline: None })
            }
            (_, status) => unreachable!("an attach ended as {status:?}"),
        }
    }

    /// Checks that this process reaches every array that can still serve. It never fences the writer, so a
    /// standby can repeat it as a readiness check. A failure names the first array that it does not reach.
    ///
    /// ```
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let (credential, addresses) = (&cluster.credential, &cluster.addresses);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// let report = ramvault::Volume::probe(credential, addresses).await?;
    /// assert!(report.is_signer_connected && report.epoch == volume.epoch());
    /// volume.write(7, b"the writer is not fenced").await?;
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub async fn probe(credential: &Credential, addresses: &Addresses) -> Result<ProbeReport, Error> {
        let options = Options { keep_volume_if_it_fits: false, ..Options::default() };
        match Attachment::start(credential, addresses, &options, VolumeState::new_probe).await? {
            (_, VolumeStatus::Probed(report)) => Ok(report),
            (_, status) => unreachable!("a probe ended as {status:?}"),
        }
    }

    /// Returns a handle to the same attachment whose operations end at `deadline`, instead of after
    /// [`Options::operation_timeout`].
    ///
    /// An operation then fails with [`Error::OutcomeUnknown`] if its write was sent, and otherwise has no effect.
    ///
    /// ```
    /// use std::time::{Duration, Instant};
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// volume.with_deadline(Instant::now() + Duration::from_secs(60)).write(7, b"in time").wait()?;
    /// assert!(volume.with_deadline(Instant::now()).write(7, b"late").wait().unwrap_err().is_retryable());
    /// # Ok::<(), ramvault::Error>(())
    /// ```
    #[must_use]
    pub fn with_deadline(&self, deadline: Instant) -> Self {
        Self { deadline: Some(deadline), ..self.clone() }
    }

    /// Calls always go to the first driver, which keeps them in order across a migration.
    fn get_driver(&self) -> &Arc<Driver> {
        &self.attachment.driver
    }

    pub(crate) fn get_attachment(&self) -> &Attachment {
        &self.attachment
    }

    /// Returns the last target of an online migration, or else this volume.
    pub(crate) fn get_current(&self) -> &Self {
        self.attachment.successor.get().map_or(self, Self::get_current)
    }

    pub(crate) fn submit(&self, operation: Result<VolumeOperation, Error>) -> OutcomeReceiver {
        self.get_driver().submit(operation, self.deadline)
    }

    /// Returns the number of sectors.
    pub fn capacity(&self) -> u64 {
        self.get_current().attachment.description.layout.capacity()
    }

    /// Returns this writer's epoch, which is greater than that of every earlier writer.
    pub fn epoch(&self) -> u32 {
        self.get_current().epoch
    }

    /// Returns the latest acknowledged write of `sector`, or a newer one.
    pub fn read(&self, sector: u64) -> Operation<Sector> {
        Operation::new(self.submit(Ok(VolumeOperation::Read { sector })), extract_sector)
    }

    /// Replaces `sector` with `data`, padded with zeros, and returns the new version once it has committed.
    pub fn write(&self, sector: u64, data: &[u8]) -> Operation<Version> {
        self.submit_write(BatchWrite { sector, expected: None, data: Some(data) })
    }

    /// Like [`write`](Self::write), for a sector that is not written again soon, as in a bulk load. It goes straight to
    /// its home array, and so is encoded and stored once instead of twice. That takes up to one more round trip, and
    /// raises the throughput only while hundreds of writes are open.
    pub fn write_cold(&self, sector: u64, data: &[u8]) -> Operation<Version> {
        let write = BatchWrite { sector, expected: None, data: Some(data) };
        Operation::new(self.submit(write.copy_to_write().map(VolumeOperation::WriteCold)), extract_version)
    }

    /// Like [`write`](Self::write), but fails with [`Error::Conflict`] unless `sector` has version `expected`.
    ///
    /// ```
    /// use ramvault::{Error, Version};
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// let version = volume.write_if(7, Version::UNWRITTEN, b"first").await?;
    /// let result = volume.write_if(7, Version::UNWRITTEN, b"second").await;
    /// assert!(matches!(result, Err(Error::Conflict { actual, .. }) if actual == version));
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub fn write_if(&self, sector: u64, expected: Version, data: &[u8]) -> Operation<Version> {
        self.submit_write(BatchWrite { sector, expected: Some(expected), data: Some(data) })
    }

    /// Replaces `sector` with a versioned tombstone. See also [`wait_erased`](Self::wait_erased).
    pub fn discard(&self, sector: u64) -> Operation<Version> {
        self.submit_write(BatchWrite { sector, expected: None, data: None })
    }

    fn submit_write(&self, write: BatchWrite<'_>) -> Operation<Version> {
        Operation::new(self.submit(write.copy_to_write().map(VolumeOperation::Write)), extract_version)
    }

    /// Writes 1 to [`MAX_BATCH_SECTORS`] distinct sectors, all or none. Each gets the returned version.
    ///
    /// ```
    /// use ramvault::BatchWrite;
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// let payer = volume.write(1, &[100]).await?;
    /// let payee = volume.write(2, &[0]).await?;
    /// let transfer = [
    ///     BatchWrite { sector: 1, expected: Some(payer), data: Some(&[70]) },
    ///     BatchWrite { sector: 2, expected: Some(payee), data: Some(&[30]) },
    /// ];
    /// let version = volume.write_batch(&transfer).await?;
    /// assert_eq!(volume.read(2).await?.version(), version);
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub fn write_batch(&self, writes: &[BatchWrite<'_>]) -> Operation<Version> {
        let create_operation = || match writes.len() {
            1..=MAX_BATCH_SECTORS => writes
                .iter()
                .map(BatchWrite::copy_to_write)
                .collect::<Result<_, _>>()
                .map(VolumeOperation::WriteBatch),
            actual => Err(InvalidArgument::BatchLength { actual, limit: MAX_BATCH_SECTORS }.into()),
        };
        Operation::new(self.get_driver().submit_batch(create_operation, self.deadline), extract_version)
    }

    /// Waits until no member holds a shard of `sector` that is older than `version`.
    ///
    /// ```
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// volume.write(7, b"private key").await?;
    /// let version = volume.discard(7).await?;
    /// volume.wait_erased(7, version).await?;
    /// assert_eq!(volume.read(7).await?.state(), ramvault::SectorState::Discarded);
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub fn wait_erased(&self, sector: u64, version: Version) -> Operation<()> {
        let receiver = self.submit(Ok(VolumeOperation::WaitErased { sector, version }));
        Operation::new(receiver, |outcome| (outcome == Outcome::Erased).then_some(()))
    }

    /// Reads `sector`, calls `change`, and writes what it returns, with no other write in between.
    ///
    /// Returns the new version, or `None` if `change` returned `None`. Updates of one sector queue
    /// behind each other and never conflict. The update starts when first polled, and `change` runs
    /// at most once, in the polling task.
    ///
    /// What `change` sees is proven current only when the update returns `Ok`, so release nothing
    /// that depends on it before then. Dropping the future before `change` has run writes nothing.
    ///
    /// ```
    /// use ramvault::Sector;
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// volume.write(7, &[100]).await?;
    /// let withdraw = |amount: u8| move |sector: &Sector| Some([sector.data()?[0].checked_sub(amount)?]);
    /// assert!(volume.update(7, withdraw(60)).await?.is_some());
    /// assert!(volume.update(7, withdraw(60)).await?.is_none());
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub fn update<F, B>(
        &self,
        sector: u64,
        change: F,
    ) -> impl Future<Output = Result<Option<Version>, Error>> + use<F, B>
    where
        F: FnOnce(&Sector) -> Option<B>,
        B: AsRef<[u8]>,
    {
        let (driver, deadline) = (Arc::clone(self.get_driver()), self.deadline);
        async move {
            let (value, lock) = fail_after_fork(driver.begin_update(sector, deadline)).await??;
            let current = Sector(value);
            let decision = match change(&current) {
                Some(data) => UpdateDecision::Write(copy_to_body(data.as_ref())?),
                None => UpdateDecision::Keep,
            };
            drop(current);
            Operation::new(lock.finish_update(decision), |outcome| Some(extract_version(outcome))).await
        }
    }

    /// Locks 1 to [`MAX_BATCH_SECTORS`] distinct sectors, calls `change` with them in the given order, and
    /// commits what it writes or discards, all or none. If `change` returns an error, nothing is written.
    ///
    /// The future releases that value or error only once the sectors that `change` saw are proven current.
    ///
    /// The call submits the update. Later writes of its sectors wait for it, also while it loads them.
    /// `change` runs at most once, on the volume's thread, which saves two thread handoffs and stalls every
    /// other operation meanwhile. Keep it short, and never wait for the volume in it. If it panics, nothing
    /// is written, and the panic resumes in the task that awaits the result.
    ///
    /// ```
    /// use ramvault::SectorUpdate;
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// volume.write(1, &[100]).await?;
    /// let get_balance = |wallet: &SectorUpdate| wallet.current().data().map_or(0, |data| data[0]);
    /// let transfer = move |wallets: &mut [SectorUpdate]| {
    ///     let remainder = get_balance(&wallets[0]).checked_sub(60).ok_or("insufficient funds")?;
    ///     let total = get_balance(&wallets[1]) + 60;
    ///     wallets[0].write(&[remainder]);
    ///     wallets[1].write(&[total]);
    ///     Ok(remainder)
    /// };
    /// assert_eq!(volume.update_many(&[1, 2], transfer).await?.unwrap().value, 40);
    /// assert_eq!(volume.update_many(&[1, 2], transfer).await?, Err("insufficient funds"));
    /// # Ok::<(), ramvault::Error>(()) }).unwrap();
    /// ```
    pub fn update_many<F, T, E>(
        &self,
        sectors: &[u64],
        change: F,
    ) -> impl Future<Output = Result<Result<Updated<T>, E>, Error>> + Send + use<F, T, E>
    where
        F: FnOnce(&mut [SectorUpdate]) -> Result<T, E> + Send + 'static,
        T: Send + 'static,
        E: Send + 'static,
    {
        let (function, result) = wrap_function(change);
        let receiver = self.get_driver().update_many(sectors, function, self.deadline);
        result.release_after(Operation::new(receiver, |outcome| Some(extract_version(outcome))))
    }

    /// Makes the volume refuse every signer, this one included. It cannot be undone, and **no sector can be
    /// read afterwards**. To keep the sectors, use [`migrate_volume`](crate::migrate_volume).
    ///
    /// The members commit it only while this writer is the owner. After [`Error::OutcomeUnknown`], call it again.
    ///
    /// ```
    /// use ramvault::{Error, InvalidArgument, Volume};
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// # let (credential, addresses) = (&cluster.credential, &cluster.addresses);
    /// # let volume = cluster.attach();
    /// # ramvault::block_on(async {
    /// volume.retire().await?;
    /// let error = Volume::attach(credential, addresses).await.unwrap_err();
    /// assert!(matches!(error, Error::InvalidArgument(InvalidArgument::InactiveVolume { .. })));
    /// # Ok::<(), Error>(()) }).unwrap();
    /// ```
    pub fn retire(&self) -> Operation<()> {
        let receiver =
            self.submit(Ok(VolumeOperation::ChangeLifecycle(Lifecycle::Retired { successor: None })));
        Operation::new(receiver, |outcome| (outcome == Outcome::LifecycleChanged).then_some(()))
    }

    /// Waits until this signer is fenced or cannot rule that out, and returns the cause.
    ///
    /// From its first poll, it asks the cache array every 200 ms. The host can withhold the answer, so a check that
    /// has none after `timeout` gives [`Error::Unavailable`] or [`Error::Lost`]. The volume then stays attached.
    /// It also ends when the volume is retired or closed, and follows an online migration. At most 64 may wait.
    ///
    /// ```
    /// use std::time::Duration;
    ///
    /// # let cluster = ramvault::testing::TestVolume::start(100);
    /// let volume = cluster.attach();
    /// let successor = cluster.attach();
    /// assert!(ramvault::block_on(volume.wait_fenced(Duration::from_secs(60))).is_fenced());
    ///
    /// // The future does not keep the volume open.
    /// let end = successor.wait_fenced(Duration::MAX);
    /// drop(successor);
    /// assert_eq!(ramvault::block_on(end), ramvault::Error::Closed);
    /// ```
    pub fn wait_fenced(&self, timeout: Duration) -> impl Future<Output = Error> + Send + use<> {
        let end = fail_after_fork(Arc::clone(self.get_driver()).wait_fenced(timeout));
        async { end.await.unwrap_or_else(|error| error) }
    }

    /// Refuses new operations with [`Error::Closed`], waits for the open ones, and disconnects.
    ///
    /// **It waits without a limit while this signer may have the only copy of a sector**, also if it is fenced: until each
    /// array whose sectors it has in memory shows a quorum and is restored, or is lost. Meanwhile
    /// [`only_copy_sector_count`](MetricsSnapshot::only_copy_sector_count) is above 0, and only
    /// [`force_close`](Self::force_close) ends the wait. So close the volume before the process exits.
    ///
    /// Without a close, `ramvault down` needs `--force`. It fails if an I/O thread has failed, or if the volume of a
    /// fenced signer is retired or lost before it takes the only copy. `only_copy_sector_count` then keeps their number.
    pub fn close(&self) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        self.close_with_timeout(Duration::MAX)
    }

    /// Like [`close`](Self::close), but the open operations time out after `timeout`, whatever their deadlines. The
    /// wait for the only copy has no limit here either.
    pub fn close_with_timeout(
        &self,
        timeout: Duration,
    ) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let (close, driver) = (self.start_close(timeout, false), Arc::clone(self.get_driver()));
        async move { close.await.and_then(|()| driver.get_offer_error().map_or(Ok(()), Err)) }
    }

    /// Like [`close_with_timeout`](Self::close_with_timeout), but it **drops the only copy of sectors**, and ends any
    /// other close. Until `timeout` it still waits for a restore that makes progress.
    ///
    /// Returns how many sectors it dropped of arrays that were known to lack a quorum, had not answered an earlier
    /// close, or were not restored. A majority seal loses those sectors, unless a backup has them.
    pub fn force_close(&self, timeout: Duration) -> impl Future<Output = Result<u64, Error>> + Send + use<> {
        let (close, driver) = (self.start_close(timeout, true), Arc::clone(self.get_driver()));
        async move { close.await.map(|()| driver.get_metrics().0.only_copy_sector_count) }
    }

    fn start_close(
        &self,
        timeout: Duration,
        should_drop_only_copy: bool,
    ) -> impl Future<Output = Result<(), Error>> + Send + use<> {
        let options = CloseOptions { deadline: Instant::now().checked_add(timeout), should_drop_only_copy };
        let receiver = fail_after_fork(self.get_driver().start_close_with_options(options));
        async { receiver.await?.map_err(|_| Error::from_thread_failure()) }
    }

    /// Returns the current counters.
    pub fn get_metrics(&self) -> MetricsSnapshot {
        self.get_driver().get_metrics().0
    }

    /// Adds this volume's metrics, named `ramvault_*`, to `registry`. That does not keep the volume open.
    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register_collector(self.create_collector(TextFormat::OpenMetrics));
    }

    /// Returns this volume's metrics in the Prometheus text format, `text/plain; version=0.0.4`.
    pub fn encode_metrics(&self) -> String {
        let mut registry = Registry::default();
        registry.register_collector(self.create_collector(TextFormat::Classic));
        let mut text = String::new();
        prometheus_client::encoding::text::encode_registry(&mut text, &registry)
            .expect("a string accepts any text");
        text
    }

    fn create_collector(&self, format: TextFormat) -> Box<VolumeCollector> {
        Box::new(VolumeCollector(Arc::downgrade(self.get_driver()), format))
    }
}

impl fmt::Debug for Volume {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Volume")
            .field("capacity", &self.capacity())
            .field("epoch", &self.epoch())
            .finish()
    }
}
