//! Makes newer writes wait for the retry of an overtaken one, so that a hot sector cannot starve it
//! (`journal/write-order-over-grpc.md`). No safety depends on it: a retry that comes too late is overtaken again.

use std::time::{Duration, Instant};

use tokio::sync::watch;

use crate::proto::{Ticket, WriteRequest};
use crate::write_order::MAX_ENTRY_COUNT;

const MAX_RESERVATION_TIME: Duration = Duration::from_secs(1);
/// Every write searches them all. A further retry gets its ticket without a reservation.
const MAX_RESERVATIONS: usize = 256;

struct Reservation {
    ticket: Ticket,
    /// The entries of `WriteOrder`, because any sector of an entry overtakes the others.
    entry_indexes: Vec<u64>,
    end_time: Instant,
    /// Dropping it wakes the writes that wait.
    release: watch::Sender<()>,
}

/// In the order of their tickets.
#[derive(Default)]
pub(crate) struct Reservations(Vec<Reservation>);

fn iter_entry_indexes(request: &WriteRequest) -> impl Iterator<Item = u64> {
    request.writes.iter().take(ramvault::MAX_BATCH_SECTORS).map(|write| write.sector() % MAX_ENTRY_COUNT)
}

impl Reservations {
    pub fn reserve_sectors(&mut self, request: &WriteRequest, ticket: Ticket, now: Instant) {
        let duration = Duration::from_micros(request.retry_reservation_us.into()).min(MAX_RESERVATION_TIME);
        if !duration.is_zero() && self.0.len() < MAX_RESERVATIONS {
            let entry_indexes = iter_entry_indexes(request).collect();
            self.0.push(Reservation {
                ticket,
                entry_indexes,
                end_time: now + duration,
                release: watch::Sender::new(()),
            });
        }
    }

    pub fn release_ticket(&mut self, ticket: Ticket) {
        self.0.retain(|reservation| reservation.ticket != ticket);
    }

    /// Returns a future for the end of the newest reservation that `request` must wait for, or for `deadline`.
    pub fn find_older_reservation(
        &mut self,
        request: &WriteRequest,
        now: Instant,
        deadline: Option<Instant>,
    ) -> Option<impl Future<Output = ()> + use<>> {
        self.0.retain(|reservation| now < reservation.end_time);
        let ticket = request.ticket.filter(|_| deadline.is_none_or(|deadline| now < deadline))?;
        let reservation = self.0.iter().rfind(|reservation| {
            reservation.ticket.number < ticket.number
                && iter_entry_indexes(request).any(|index| reservation.entry_indexes.contains(&index))
        })?;
        let end_time = deadline.map_or(reservation.end_time, |deadline| deadline.min(reservation.end_time));
        let mut release = reservation.release.subscribe();
        Some(async move { _ = tokio::time::timeout_at(end_time.into(), release.changed()).await })
    }
}
