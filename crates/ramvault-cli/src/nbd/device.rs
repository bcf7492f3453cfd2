//! Byte ranges of any alignment, as operations on whole sectors.

use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};
use ramvault::{Error, SECTOR_BYTES, Volume};
use tokio::sync::{Semaphore, SetOnce};

/// Sector operations open across all connections. It is below the library's own limit, so a burst waits
/// here instead of being refused there.
pub const MAX_OPEN_SECTORS: usize = 8192;
/// Sector operations open for one request, so that a long trim leaves room for other requests.
const MAX_REQUEST_SECTORS: usize = 2048;
/// NBD has no error that asks for a retry, so an overloaded volume is retried for this long.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(30);
const OVERLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// An outage fails every request; the log gets one line per interval.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// What the server needs from a volume. Tests substitute a store that stalls and refuses on demand.
pub trait SectorStore: Send + Sync + 'static {
    fn get_sector_count(&self) -> u64;

    /// Reads a sector. `None` is proof that it was never written or was discarded.
    fn read_sector(
        &self,
        sector: u64,
    ) -> impl Future<Output = Result<Option<impl AsRef<[u8]>>, Error>> + Send;

    /// Atomically replaces the bytes of a sector from `start` on with `data`, and keeps the others.
    fn write_sector(
        &self,
        sector: u64,
        start: usize,
        data: &[u8],
    ) -> impl Future<Output = Result<(), Error>> + Send;

    fn discard_sector(&self, sector: u64) -> impl Future<Output = Result<(), Error>> + Send;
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

    async fn write_sector(&self, sector: u64, start: usize, data: &[u8]) -> Result<(), Error> {
        if data.len() == SECTOR_BYTES {
            return self.write(sector, data).await.map(drop);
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
}

/// The export that all connections share. Callers keep their ranges within `size`.
pub struct Device<S> {
    store: S,
    open_sectors: Semaphore,
    fenced: SetOnce<Error>,
    last_logged: Mutex<Option<Instant>>,
}

impl<S: SectorStore> Device<S> {
    pub fn new(store: S) -> Self {
        let open_sectors = Semaphore::new(MAX_OPEN_SECTORS);
        Self { store, open_sectors, fenced: SetOnce::new(), last_logged: Mutex::new(None) }
    }

    /// The size in bytes.
    pub fn size(&self) -> u64 {
        self.store.get_sector_count() * SECTOR_BYTES as u64
    }

    /// Waits until an operation finds that another signer has attached.
    pub async fn wait_fenced(&self) -> Error {
        self.fenced.wait().await.clone()
    }

    pub async fn read_range(&self, offset: u64, mut output: &mut [u8]) -> Result<(), Error> {
        run_concurrently(split_range(offset, output.len()).map(|(sector, range)| {
            let output = output.split_off_mut(..range.len()).expect("the ranges add up to the length");
            async move {
                match self.run_operation(|| self.store.read_sector(sector)).await? {
                    Some(data) => output.copy_from_slice(&data.as_ref()[range]),
                    None => output.fill(0),
                }
                Ok(())
            }
        }))
        .await
    }

    pub async fn write_range(&self, offset: u64, mut data: &[u8]) -> Result<(), Error> {
        run_concurrently(split_range(offset, data.len()).map(|(sector, range)| {
            let data = data.split_off(..range.len()).expect("the ranges add up to the length");
            self.run_operation(move || self.store.write_sector(sector, range.start, data))
        }))
        .await
    }

    /// Discards the whole sectors in a range, and writes zeros to its partial ones.
    pub async fn zero_range(&self, offset: u64, length: usize) -> Result<(), Error> {
        static ZEROS: [u8; SECTOR_BYTES] = [0; SECTOR_BYTES];
        run_concurrently(split_range(offset, length).map(|(sector, range)| async move {
            if range.len() == SECTOR_BYTES {
                self.run_operation(|| self.store.discard_sector(sector)).await
            } else {
                self.run_operation(|| self.store.write_sector(sector, range.start, &ZEROS[range.clone()]))
                    .await
            }
        }))
        .await
    }

    /// Runs one sector operation, and repeats it while the volume is overloaded.
    async fn run_operation<T, F>(&self, start_operation: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let _permit = self.open_sectors.acquire().await.expect("the semaphore is never closed");
        let mut first_refusal = None;
        loop {
            match start_operation().await {
                Err(Error::Overloaded { .. })
                    if first_refusal.get_or_insert_with(Instant::now).elapsed() < OVERLOAD_TIMEOUT => {}
                result => return result.inspect_err(|error| self.report_error(error)),
            }
            tokio::time::sleep(OVERLOAD_RETRY_INTERVAL).await;
        }
    }

    fn report_error(&self, error: &Error) {
        if error.is_fenced() {
            let _ = self.fenced.set(error.clone());
        }
        let mut last_logged = self.last_logged.lock().expect("no holder panics");
        if last_logged.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
            *last_logged = Some(Instant::now());
            tracing::warn!(%error, "answering NBD requests with EIO");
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

/// Runs up to `MAX_REQUEST_SECTORS` operations at a time, and stops at the first error.
async fn run_concurrently(
    mut operations: impl Iterator<Item = impl Future<Output = Result<(), Error>>>,
) -> Result<(), Error> {
    let Some(first) = operations.next() else { return Ok(()) };
    // A request within one sector needs none of the set's allocations.
    let Some(second) = operations.next() else { return first.await };
    let mut operations = [first, second].into_iter().chain(operations);
    let mut open: FuturesUnordered<_> = operations.by_ref().take(MAX_REQUEST_SECTORS).collect();
    while let Some(result) = open.next().await {
        result?;
        open.extend(operations.next());
    }
    Ok(())
}
