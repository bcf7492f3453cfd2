//! Byte ranges of any alignment, as operations on whole sectors.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};
use ramvault::{Error, SECTOR_BYTES, UnknownCause, Volume};
use ramvault_protocol::Backoff;
use tokio::sync::{Semaphore, SetOnce};

use super::peer::Peer;
use super::wire::ErrorCode;
use super::write_order::WriteOrder;

/// Sector operations open across all connections. It is below the library's own limit, so a burst waits
/// here instead of being refused there.
pub const MAX_OPEN_SECTORS: usize = 8192;
/// Sector operations open for one request, so that a long trim leaves room for other requests.
pub const MAX_REQUEST_SECTORS: usize = 2048;
/// A write of this many bytes bypasses the cache array, because it fills the homes' batches (`journal/nbd.md`).
const MIN_COLD_WRITE_BYTES: usize = 512 << 10;
/// An overload is no outage, so it is retried for this long even if `outage_timeout` is shorter.
const MIN_OVERLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// With an `outage_timeout` of 0, a younger request still gets its attempt after another has failed.
const ZERO_TIMEOUT_EXPIRY_AGE: Duration = Duration::from_secs(1);
/// The delay between attempts doubles from the first value to the second.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(200));
/// How long a stopping server starts sector operations. Each takes up to 5.4 s, so all end within `DRAIN_TIMEOUT`.
const LAST_OPERATION_DELAY: Duration = Duration::from_secs(3);
/// An outage affects every request; the log gets one line per interval.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// What the server needs from a volume. Tests substitute a store that stalls and refuses on demand.
pub trait SectorStore: Send + Sync + 'static {
    fn get_sector_count(&self) -> u64;

    /// Reads a sector. `None` is proof that it was never written or was discarded.
    fn read_sector(
        &self,
        sector: u64,
    ) -> impl Future<Output = Result<Option<impl AsRef<[u8]>>, Error>> + Send;

    /// Atomically replaces the bytes of a sector from `start` on with `data`, and keeps the others. `is_cold` selects
    /// [`Volume::write_cold`] for a whole sector.
    fn write_sector(
        &self,
        sector: u64,
        start: usize,
        data: &[u8],
        is_cold: bool,
    ) -> impl Future<Output = Result<(), Error>> + Send;

    fn discard_sector(&self, sector: u64) -> impl Future<Output = Result<(), Error>> + Send;

    /// See [`Volume::wait_fenced`].
    fn wait_fenced(&self, timeout: Duration) -> impl Future<Output = Error> + Send;
}

/// Shares the bytes of a written sector without a copy.
struct WrittenSector(ramvault::Sector);

impl AsRef<[u8]> for WrittenSector {
    fn as_ref(&self) -> &[u8] {
        self.0.data().expect("only a sector with data is wrapped")
    }
}

impl SectorStore for Volume {
    fn get_sector_count(&self) -> u64 {
        self.capacity()
    }

    async fn read_sector(&self, sector: u64) -> Result<Option<impl AsRef<[u8]>>, Error> {
        let sector = self.read(sector).await?;
        Ok(sector.data().is_some().then_some(WrittenSector(sector)))
    }

    async fn write_sector(&self, sector: u64, start: usize, data: &[u8], is_cold: bool) -> Result<(), Error> {
        if data.len() == SECTOR_BYTES {
            let write = if is_cold { self.write_cold(sector, data) } else { self.write(sector, data) };
            return write.await.map(drop);
        }
        let merge_data = |current: &ramvault::Sector| {
            let mut merged = current.data().map_or_else(|| vec![0; SECTOR_BYTES], <[u8]>::to_vec);
            merged[start..][..data.len()].copy_from_slice(data);
            Some(merged)
        };
        self.update(sector, merge_data).await.map(drop)
    }

    async fn discard_sector(&self, sector: u64) -> Result<(), Error> {
        self.discard(sector).await.map(drop)
    }

    async fn wait_fenced(&self, timeout: Duration) -> Error {
        Volume::wait_fenced(self, timeout).await
    }
}

/// Decides how long the sector operations of one request are retried.
#[derive(Clone, Copy)]
pub struct Origin<'a> {
    pub peer: &'a Peer,
    pub arrival_time: Instant,
}

/// The export that all connections share. Callers keep their ranges within `size`.
pub struct Device<S> {
    store: S,
    /// NBD has no error that asks for a retry, so a request is held for this long while the volume is unavailable.
    outage_timeout: Duration,
    open_sectors: Semaphore,
    pub write_order: WriteOrder,
    fenced: SetOnce<Error>,
    stopping: SetOnce<Instant>,
    /// The volume has refused an operation since the stop, so queued ones would each wait for their timeout.
    is_abandoning: AtomicBool,
    /// When a request last failed because it had been held for `outage_timeout`.
    expiry_time: Mutex<Option<Instant>>,
    /// When a held request, and a failed one, was last logged.
    log_times: Mutex<[Option<Instant>; 2]>,
}

impl<S: SectorStore> Device<S> {
    pub fn new(store: S, outage_timeout: Duration) -> Self {
        Self {
            store,
            outage_timeout,
            open_sectors: Semaphore::new(MAX_OPEN_SECTORS),
            write_order: WriteOrder::default(),
            fenced: SetOnce::new(),
            stopping: SetOnce::new(),
            is_abandoning: AtomicBool::new(false),
            expiry_time: Mutex::default(),
            log_times: Mutex::default(),
        }
    }

    /// Ends all retries, with `ESHUTDOWN`.
    pub fn start_shutdown(&self) {
        let _ = self.stopping.set(Instant::now());
    }

    pub fn is_stopping(&self) -> bool {
        self.stopping.initialized()
    }

    pub async fn wait_for_shutdown(&self) {
        self.stopping.wait().await;
    }

    /// The size in bytes.
    pub fn size(&self) -> u64 {
        self.store.get_sector_count() * SECTOR_BYTES as u64
    }

    /// Waits until another signer has attached, or the volume has not ruled that out for `check_timeout` and no
    /// request is held. A held request has `outage_timeout`.
    pub async fn wait_fenced(&self, check_timeout: Duration) -> Error {
        loop {
            let error = tokio::select! {
                error = self.fenced.wait() => return error.clone(),
                error = self.store.wait_fenced(check_timeout) => error,
            };
            if !error.is_retryable() || self.open_sectors.available_permits() == MAX_OPEN_SECTORS {
                return error;
            }
        }
    }

    pub async fn read_range(
        &self,
        origin: Origin<'_>,
        offset: u64,
        mut output: &mut [u8],
    ) -> Result<(), ErrorCode> {
        let failure = &SetOnce::new();
        let reads = split_range(offset, output.len()).map(|(sector, range)| {
            let output = output.split_off_mut(..range.len()).expect("the ranges add up to the length");
            async move {
                match self.run_operation(origin, failure, || self.store.read_sector(sector)).await? {
                    Some(data) => output.copy_from_slice(&data.as_ref()[range]),
                    None => output.fill(0),
                }
                Ok(())
            }
        });
        // An abandoned read has no effect, so the first error need not wait for the open ones.
        tokio::select! {
            biased;
            result = run_concurrently(failure, reads) => result,
            error = failure.wait() => Err(*error),
        }
    }

    pub async fn write_range(
        &self,
        origin: Origin<'_>,
        offset: u64,
        mut data: &[u8],
    ) -> Result<(), ErrorCode> {
        let (failure, is_cold) = (&SetOnce::new(), data.len() >= MIN_COLD_WRITE_BYTES);
        run_concurrently(
            failure,
            split_range(offset, data.len()).map(|(sector, range)| {
                let data = data.split_off(..range.len()).expect("the ranges add up to the length");
                self.run_operation(origin, failure, move || {
                    self.store.write_sector(sector, range.start, data, is_cold)
                })
            }),
        )
        .await
    }

    /// Discards the whole sectors in a range, and writes zeros to its partial ones.
    pub async fn zero_range(&self, origin: Origin<'_>, offset: u64, length: usize) -> Result<(), ErrorCode> {
        static ZEROS: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];
        let failure = &SetOnce::new();
        run_concurrently(
            failure,
            split_range(offset, length).map(|(sector, range)| async move {
                if range.len() == SECTOR_BYTES {
                    self.run_operation(origin, failure, || self.store.discard_sector(sector)).await
                } else {
                    self.run_operation(origin, failure, || {
                        self.store.write_sector(sector, range.start, &ZEROS[range.clone()], false)
                    })
                    .await
                }
            }),
        )
        .await
    }

    /// Runs one sector operation, and repeats it while the volume is overloaded or unavailable. It starts no
    /// attempt once `failure` has the error of its request.
    ///
    /// A write with an unknown outcome is repeated too. The volume orders the repetition behind the first
    /// attempt, and `write_order` keeps other writes to these bytes from coming between them.
    async fn run_operation<T, F>(
        &self,
        origin: Origin<'_>,
        failure: &SetOnce<ErrorCode>,
        start_operation: impl Fn() -> F,
    ) -> Result<T, ErrorCode>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let _permit = tokio::select! {
            biased;
            permit = self.open_sectors.acquire() => permit.expect("the semaphore is never closed"),
            error = failure.wait() => return Err(*error),
        };
        // Its timeout has passed behind a request that has failed since. Each attempt would delay all that follow.
        let expiry_time = *self.expiry_time.lock().expect("no holder panics");
        let expiry_age =
            if self.outage_timeout.is_zero() { ZERO_TIMEOUT_EXPIRY_AGE } else { self.outage_timeout };
        if expiry_time.is_some_and(|time| time.saturating_duration_since(origin.arrival_time) > expiry_age) {
            return Err(ErrorCode::Io);
        }
        let mut retry_count = 0_u32;
        while self.may_start_operation() && !origin.peer.has_hung_up() {
            if let Some(&error) = failure.get() {
                return Err(error);
            }
            let error = match start_operation().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let timeout = match error {
                Error::Overloaded { .. } => Some(self.outage_timeout.max(MIN_OVERLOAD_TIMEOUT)),
                Error::Unavailable { .. } | Error::OutcomeUnknown { cause: UnknownCause::Timeout(_) } => {
                    Some(self.outage_timeout)
                }
                _ => None,
            };
            let is_final = timeout.is_none_or(|timeout| origin.arrival_time.elapsed() >= timeout);
            self.report_error(&error, is_final);
            if is_final {
                if timeout.is_some() {
                    *self.expiry_time.lock().expect("no holder panics") = Some(Instant::now());
                }
                return Err(ErrorCode::Io);
            }
            tokio::time::sleep(RETRY_BACKOFF.get_delay(retry_count)).await;
            retry_count = retry_count.saturating_add(1);
            if self.is_stopping() {
                self.is_abandoning.store(true, Ordering::Relaxed);
            }
        }
        Err(ErrorCode::Shutdown)
    }

    fn may_start_operation(&self) -> bool {
        !self.is_abandoning.load(Ordering::Relaxed)
            && self.stopping.get().is_none_or(|stop_time| stop_time.elapsed() < LAST_OPERATION_DELAY)
    }

    fn report_error(&self, error: &Error, is_final: bool) {
        if error.is_fenced() {
            let _ = self.fenced.set(error.clone());
        }
        let log_time = &mut self.log_times.lock().expect("no holder panics")[usize::from(is_final)];
        if log_time.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            *log_time = Some(Instant::now());
            match is_final {
                true => tracing::warn!(%error, "answering NBD requests with EIO"),
                false => tracing::warn!(%error, "holding NBD requests"),
            }
        }
    }
}

/// Splits `length` bytes at `offset` into (sector, byte range in that sector).
fn split_range(offset: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let (mut position, end) = (offset, offset + length as u64);
    std::iter::from_fn(move || {
        let sector = position / SECTOR_BYTES as u64;
        let start = (position % SECTOR_BYTES as u64) as usize;
        let byte_count = (end - position).min((SECTOR_BYTES - start) as u64);
        position += byte_count;
        (byte_count > 0).then_some((sector, start..start + byte_count as usize))
    })
}

/// Runs up to `MAX_REQUEST_SECTORS` operations at a time, and starts none after the first error, which sets `failure`.
/// It waits for the open ones, because the volume would still run an abandoned write, also after a later read.
async fn run_concurrently(
    failure: &SetOnce<ErrorCode>,
    mut operations: impl Iterator<Item = impl Future<Output = Result<(), ErrorCode>>>,
) -> Result<(), ErrorCode> {
    let Some(first) = operations.next() else { return Ok(()) };
    // A request within one sector needs none of the set's allocations.
    let Some(second) = operations.next() else { return first.await };
    let mut operations = [first, second].into_iter().chain(operations);
    let mut open: FuturesUnordered<_> = operations.by_ref().take(MAX_REQUEST_SECTORS).collect();
    while let Some(result) = open.next().await {
        match result {
            Err(error) => _ = failure.set(error),
            Ok(()) if failure.initialized() => {}
            Ok(()) => open.extend(operations.next()),
        }
    }
    failure.get().copied().map_or(Ok(()), Err)
}
