//! The calls that have one answer. Each function submits its operation before it returns its future, except
//! a read that waits for a write with a revoked ticket, and `start_write`.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::TryFutureExt;
use futures_util::future::{Either, join_all, select};
use parking_lot::{Mutex, MutexGuard};
use ramvault::{Error, Operation, Sector, Version, Volume};
use tokio::sync::oneshot;

use crate::messages::{parse_write, require_field, require_sector};
use crate::open_writes::{OpenWrites, SharedWrite};
use crate::proto::accept_request::Correction;
use crate::proto::error::Kind;
use crate::proto::read_request::Mode;
use crate::proto::sector_write::Condition;
use crate::proto::{self, Ticket};
use crate::reservations::Reservations;
use crate::tickets::Tickets;
use crate::write_order::{StreamId, WriteOrder};

const MAX_ISSUED_TICKETS: u32 = 4096;

pub(crate) type Answer<T> = Result<T, proto::Error>;

pub(crate) struct Calls {
    /// Empty while a standby waits.
    volume: Arc<OnceLock<Volume>>,
    /// Held from the use of a ticket until its write is submitted, so that a read which revokes it comes later.
    tickets: Mutex<Tickets>,
    /// Locked only while `tickets` is.
    open_writes: Mutex<OpenWrites>,
    /// Locked only while `tickets` is.
    write_order: Mutex<WriteOrder>,
    /// Locked only while `tickets` is.
    reservations: Mutex<Reservations>,
}

pub(crate) struct PendingWrite {
    operation: SharedWrite,
    next_ticket: Ticket,
}

impl PendingWrite {
    pub async fn wait_for_commit(self) -> Answer<proto::WriteResponse> {
        Ok(proto::WriteResponse {
            version: Some(self.operation.await?.into()),
            ticket: Some(self.next_ticket),
        })
    }
}

impl Calls {
    pub fn new(volume: Arc<OnceLock<Volume>>) -> Self {
        Self {
            volume,
            tickets: Mutex::default(),
            open_writes: Mutex::default(),
            write_order: Mutex::default(),
            reservations: Mutex::default(),
        }
    }

    /// Returns a handle whose operations end after `timeout`.
    pub fn get_volume(&self, timeout: Option<Duration>) -> Answer<Volume> {
        let volume = self.volume.get().ok_or_else(|| {
            proto::Error::new(Kind::Unavailable, "unavailable: this server is a standby".into())
        })?;
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        Ok(deadline.map_or_else(|| volume.clone(), |deadline| volume.with_deadline(deadline)))
    }

    pub fn issue_tickets(&self, request: proto::IssueTicketsRequest) -> Answer<proto::IssueTicketsResponse> {
        if !(1..=MAX_ISSUED_TICKETS).contains(&request.count) {
            let cause = format!("count is {}, expected 1 to {MAX_ISSUED_TICKETS}", request.count);
            return Err(proto::Error::from_invalid_argument(&cause));
        }
        let mut tickets = self.tickets.lock();
        Ok(proto::IssueTicketsResponse {
            tickets: (0..request.count).map(|_| tickets.issue_ticket()).collect(),
        })
    }

    pub fn start_read(
        &self,
        request: proto::ReadRequest,
        timeout: Option<Duration>,
    ) -> Answer<impl Future<Output = Answer<proto::ReadResponse>> + use<>> {
        let mode = Mode::try_from(request.mode)
            .map_err(|_| proto::Error::from_invalid_argument(&format!("mode {} is unknown", request.mode)))?;
        let sector = require_sector(request.sector)?;
        let volume = self.get_volume(timeout)?;
        let mut tickets = self.tickets.lock();
        let mut open_writes = Vec::new();
        for &ticket in &request.revoked_tickets {
            tickets.use_ticket(ticket).ok();
            open_writes.extend(self.open_writes.lock().find_write(ticket));
        }
        let ticket = Some(tickets.issue_ticket());
        drop(tickets);
        let submit_read = move || match mode {
            Mode::Current => Either::Left(volume.read(sector)),
            Mode::Inspect => Either::Left(volume.inspect(sector)),
            Mode::Tentative => Either::Right(start_tentative_read(&volume, sector)),
        };
        // A read takes no lock, so it would overtake a write that the volume has queued and not sent.
        let read = match open_writes.is_empty() {
            true => Either::Left(submit_read().err_into()),
            false => Either::Right(
                wait_for_writes(open_writes, timeout).and_then(move |()| submit_read().err_into()),
            ),
        };
        Ok(async move { Ok(proto::ReadResponse { sector: Some(read.await?.into()), ticket }) })
    }

    /// The first poll submits or refuses it, unless a retry with an older ticket has reserved one of its sectors.
    pub async fn start_write(
        &self,
        request: proto::WriteRequest,
        timeout: Option<Duration>,
        stream: StreamId,
    ) -> Answer<PendingWrite> {
        let deadline = timeout.and_then(|timeout| Instant::now().checked_add(timeout));
        loop {
            let release = {
                let (tickets, now) = (self.tickets.lock(), Instant::now());
                let release = self.reservations.lock().find_older_reservation(&request, now, deadline);
                let Some(release) = release else {
                    let timeout = deadline.map(|deadline| deadline.saturating_duration_since(now));
                    return self.submit_write(tickets, &request, timeout, stream);
                };
                release
            };
            release.await;
        }
    }

    /// A conditional write that is late conflicts, so only the unconditional ones count.
    fn is_overtaken(&self, request: &proto::WriteRequest, ticket: Ticket, stream: StreamId) -> bool {
        let order = self.write_order.lock();
        request.writes.iter().any(|write| {
            matches!(write.condition, Some(Condition::Unconditional(_)))
                && order.has_later_write(write.sector(), ticket, stream)
        })
    }

    fn submit_write(
        &self,
        tickets: MutexGuard<Tickets>,
        request: &proto::WriteRequest,
        timeout: Option<Duration>,
        stream: StreamId,
    ) -> Answer<PendingWrite> {
        self.submit_once(tickets, request.ticket, |ticket, tickets| {
            self.reservations.lock().release_ticket(ticket);
            let writes = request.writes.iter().map(parse_write).collect::<Answer<Vec<_>>>()?;
            // It would overtake the retry that it has waited for.
            if timeout == Some(Duration::ZERO) {
                let message = "unavailable: the timeout passed before the write started";
                return Err(proto::Error::new(Kind::Unavailable, message.into()));
            }
            if self.is_overtaken(request, ticket, stream) {
                let retry_ticket = tickets.issue_ticket();
                self.reservations.lock().reserve_sectors(request, retry_ticket, Instant::now());
                let message = "unavailable: a write of the same sector with a newer ticket has started, and this one \
                               may be late; retry with retry_ticket";
                let error = proto::Error::new(Kind::Unavailable, message.into());
                return Err(proto::Error { is_overtaken: true, retry_ticket: Some(retry_ticket), ..error });
            }
            let (volume, mut order) = (self.get_volume(timeout)?, self.write_order.lock());
            for write in &writes {
                order.record_write(write.sector, volume.capacity(), ticket, stream);
            }
            Ok(volume.write_batch(&writes))
        })
    }

    pub fn start_accept(
        &self,
        request: proto::AcceptRequest,
        timeout: Option<Duration>,
        stream: StreamId,
    ) -> Answer<PendingWrite> {
        self.submit_once(self.tickets.lock(), request.ticket, move |ticket, _| {
            let expected = require_field(request.expected_version, "expected_version")?.into();
            let sector = require_sector(request.sector)?;
            let volume = self.get_volume(timeout)?;
            self.write_order.lock().record_write(sector, volume.capacity(), ticket, stream);
            match request.correction {
                None => Ok(volume.accept(sector, expected)),
                Some(Correction::Data(data)) => Ok(volume.accept_as(sector, expected, Some(&data))),
                Some(Correction::Discard(true)) => Ok(volume.accept_as(sector, expected, None)),
                Some(Correction::Discard(false)) => {
                    Err(proto::Error::from_invalid_argument("discard is false, expected true or no value"))
                }
            }
        })
    }

    /// The ticket's check precedes every other refusal, which would claim that no attempt had an effect.
    fn submit_once(
        &self,
        mut tickets: MutexGuard<Tickets>,
        ticket: Option<Ticket>,
        submit: impl FnOnce(Ticket, &mut Tickets) -> Answer<Operation<Version>>,
    ) -> Answer<PendingWrite> {
        let ticket = require_field(ticket, "ticket; take one from a read, a write or IssueTickets")?;
        tickets.use_ticket(ticket).map_err(|cause| {
            let message =
                format!("outcome unknown: this attempt had no effect, but its ticket {cause}, so an earlier one may have");
            proto::Error::new(Kind::OutcomeUnknown, message)
        })?;
        let operation = submit(ticket, &mut tickets)?;
        let operation = self.open_writes.lock().add_write(ticket, operation);
        Ok(PendingWrite { operation, next_ticket: tickets.issue_ticket() })
    }

    pub fn start_wait_erased(
        &self,
        request: proto::WaitErasedRequest,
        timeout: Option<Duration>,
    ) -> Answer<impl Future<Output = Answer<proto::WaitErasedResponse>> + use<>> {
        let version = require_field(request.version, "version")?.into();
        let operation = self.get_volume(timeout)?.wait_erased(require_sector(request.sector)?, version);
        Ok(async { Ok(operation.await.map(|()| proto::WaitErasedResponse {})?) })
    }
}

async fn wait_for_writes(writes: Vec<SharedWrite>, timeout: Option<Duration>) -> Answer<()> {
    let result = tokio::time::timeout(timeout.unwrap_or(Duration::MAX), join_all(writes)).await;
    let message = "unavailable: a write with one of revoked_tickets is still open";
    result.map(drop).map_err(|_| proto::Error::new(Kind::Unavailable, message.into()))
}

/// Returns the value that an update sees, before its proof. Unlike `Volume::update`, this never keeps the sector
/// locked while a slow client delays the poll of its future.
fn start_tentative_read(volume: &Volume, sector: u64) -> impl Future<Output = Result<Sector, Error>> + use<> {
    let (sender, receiver) = oneshot::channel();
    let update = volume.update_many(&[sector], move |sectors| {
        Err::<(), _>(sender.send(sectors[0].current().clone()).is_ok())
    });
    async {
        let update = std::pin::pin!(update);
        match select(receiver, update).await {
            Either::Left((Ok(sector), _)) => Ok(sector),
            Either::Left((Err(_), update)) => Err(update.await.expect_err("its function has not run")),
            Either::Right((result, receiver)) => {
                result?.ok();
                Ok(receiver.await.expect("its function has run"))
            }
        }
    }
}
