//! Reads one connection's requests, and gives each its position in the write order and its share of the budget.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use ramvault::SECTOR_BYTES;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::unix::OwnedReadHalf;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::device::MAX_REQUEST_SECTORS;
use super::peer::PeerRegistration;
use super::wire::{self, ErrorCode, MAX_PAYLOAD_BYTES, Request, command, command_flag};
use super::write_order::{WriteGuard, WriteOrder};

/// The least that a request takes from the budget, which bounds the number of open requests.
const MIN_REQUEST_BYTES: u32 = SECTOR_BYTES as u32;

/// A request that has been received whole.
pub struct OpenRequest {
    pub request: Request,
    /// The data of a write, nothing for other commands, or the reason to refuse the request.
    pub payload: Result<Vec<u8>, ErrorCode>,
    /// Absent if the request changes no byte.
    pub write_guard: Option<WriteGuard>,
    budget_bytes: u32,
}

/// A request's share of a budget, by when it is returned.
pub enum BudgetShare {
    UntilSent(OwnedSemaphorePermit),
    UntilExecuted(OwnedSemaphorePermit),
}

impl BudgetShare {
    /// Returns what the reply of the executed request holds.
    pub fn end_execution(self) -> Option<OwnedSemaphorePermit> {
        match self {
            Self::UntilSent(permit) => Some(permit),
            Self::UntilExecuted(_permit) => None,
        }
    }
}

pub struct Admission {
    reader: BufReader<OwnedReadHalf>,
    size: u64,
    budget: Arc<Semaphore>,
    write_order: WriteOrder,
    /// Absent once the input has ended.
    registration: Option<PeerRegistration>,
    /// The requests of a closed socket that wait for the budget. The socket's buffer bounds their size.
    backlog: VecDeque<OpenRequest>,
    /// Other connections wait for the backlog's writes, so these must not wait for unsent replies.
    pub backlog_write_budget: Arc<Semaphore>,
    error: Option<io::Error>,
}

impl Admission {
    pub fn new(
        reader: BufReader<OwnedReadHalf>,
        registration: PeerRegistration,
        size: u64,
        budget: Arc<Semaphore>,
        write_order: WriteOrder,
    ) -> Self {
        Self {
            reader,
            size,
            backlog_write_budget: Arc::new(Semaphore::new(budget.available_permits())),
            budget,
            write_order,
            registration: Some(registration),
            backlog: VecDeque::new(),
            error: None,
        }
    }

    /// Returns the requests, the writes in their order, and then `None` or the error that ended the input.
    pub async fn receive_request(&mut self) -> io::Result<Option<(OpenRequest, BudgetShare)>> {
        while let Some(registration) = self.registration.take() {
            let received = self.read_request(&registration).await.unwrap_or_else(|error| {
                registration.peer.record_interruption();
                self.error = Some(error);
                None
            });
            let Some((request, budget)) = received else {
                self.backlog.make_contiguous().sort_by_key(|request| request.write_guard.is_none());
                break;
            };
            self.registration = Some(registration);
            match budget {
                Some(budget) => return Ok(Some((request, BudgetShare::UntilSent(budget)))),
                None => self.backlog.push_back(request),
            }
        }
        let Some(request) = self.backlog.pop_front() else { return self.error.take().map_or(Ok(None), Err) };
        let share = if request.write_guard.is_some() {
            BudgetShare::UntilExecuted(acquire_budget(&self.backlog_write_budget, request.budget_bytes).await)
        } else {
            BudgetShare::UntilSent(acquire_budget(&self.budget, request.budget_bytes).await)
        };
        Ok(Some((request, share)))
    }

    /// Does not wait for the budget once the input is closed, because the other connections' writes then wait
    /// for all of this one's to have their positions.
    async fn read_request(
        &mut self,
        registration: &PeerRegistration,
    ) -> io::Result<Option<(OpenRequest, Option<OwnedSemaphorePermit>)>> {
        if self.reader.fill_buf().await?.is_empty() {
            registration.peer.record_interruption();
            return Ok(None);
        }
        let request = wire::read_request(&mut self.reader).await?;
        if request.command == command::DISCONNECT {
            return Ok(None);
        }
        let validation = validate_request(&request, self.size);
        let budget_bytes = validation.map_or(0, |()| count_held_bytes(&request)).max(MIN_REQUEST_BYTES);
        let budget = tokio::select! {
            biased;
            budget = acquire_budget(&self.budget, budget_bytes), if self.backlog.is_empty() => Some(budget),
            closed = registration.peer.wait_for_input_close() => closed.map(|()| None)?,
        };

        let mut payload = validation.map(|()| Vec::new());
        match (request.command, &mut payload) {
            (command::WRITE, Ok(data)) => *data = wire::read_bytes(&mut self.reader, request.length).await?,
            (command::WRITE, Err(_)) => wire::skip_bytes(&mut self.reader, request.length).await?,
            _ => {}
        }
        let mut write_guard = None;
        if validation.is_ok()
            && request.length > 0
            && !matches!(request.command, command::READ | command::FLUSH)
        {
            let range = request.offset..request.offset + u64::from(request.length);
            if registration.admit_write(&range).await? {
                write_guard = Some(self.write_order.append_write(range));
            } else {
                tracing::warn!(
                    ?range,
                    "refused an NBD write: another half-closed connection wrote these bytes"
                );
                payload = Err(ErrorCode::Io);
            }
        }
        Ok(Some((OpenRequest { request, payload, write_guard, budget_bytes }, budget)))
    }
}

async fn acquire_budget(budget: &Arc<Semaphore>, byte_count: u32) -> OwnedSemaphorePermit {
    budget.clone().acquire_many_owned(byte_count).await.expect("the budget is never closed")
}

/// A trim has no payload, but each of its open sector operations takes memory.
fn count_held_bytes(request: &Request) -> u32 {
    match request.command {
        command::READ | command::WRITE => request.length,
        command::TRIM | command::WRITE_ZEROES => {
            request.length.min((MAX_REQUEST_SECTORS * SECTOR_BYTES) as u32)
        }
        _ => 0,
    }
}

fn has_data(request: &Request) -> bool {
    matches!(request.command, command::READ | command::WRITE)
}

/// Checks a request against an export of `size` bytes, with the error codes of the specification.
fn validate_request(request: &Request, size: u64) -> Result<(), ErrorCode> {
    let (allowed_flags, out_of_range) = match request.command {
        command::READ | command::TRIM | command::FLUSH => (command_flag::FUA, ErrorCode::Invalid),
        command::WRITE => (command_flag::FUA, ErrorCode::NoSpace),
        command::WRITE_ZEROES => (command_flag::FUA | command_flag::NO_HOLE, ErrorCode::NoSpace),
        _ => return Err(ErrorCode::Invalid),
    };
    if request.flags & !allowed_flags != 0 || (has_data(request) && request.length > MAX_PAYLOAD_BYTES) {
        return Err(ErrorCode::Invalid);
    }
    match request.offset.checked_add(request.length.into()) {
        Some(end) if end <= size => Ok(()),
        _ => Err(out_of_range),
    }
}
