//! Single-use tickets, which let each write start at most once (`journal/serve.md`).

use crate::proto::Ticket;

/// A ticket expires once this many newer ones were issued: after 28 minutes of 20,000 updates/s. It costs 8 MiB.
const WINDOW_TICKETS: u64 = 1 << 26;

pub(crate) struct Tickets {
    server_id: u64,
    next_number: u64,
    /// One bit per ticket of the window, by its number modulo the window.
    unused_bits: Vec<u64>,
}

impl Default for Tickets {
    fn default() -> Self {
        Self::new(WINDOW_TICKETS)
    }
}

impl Tickets {
    fn new(window_tickets: u64) -> Self {
        Self { server_id: rand::random(), next_number: 0, unused_bits: vec![0; window_tickets as usize / 64] }
    }

    fn get_bit(&mut self, number: u64) -> (&mut u64, u64) {
        let index = (number / 64) as usize % self.unused_bits.len();
        (&mut self.unused_bits[index], 1 << (number % 64))
    }

    pub fn issue_ticket(&mut self) -> Ticket {
        let number = self.next_number;
        self.next_number += 1;
        let (word, mask) = self.get_bit(number);
        *word |= mask;
        Ticket { server_id: self.server_id, number }
    }

    /// Succeeds once per ticket. An error says why an earlier attempt may have used it.
    pub fn use_ticket(&mut self, ticket: Ticket) -> Result<(), &'static str> {
        if ticket.server_id != self.server_id || ticket.number >= self.next_number {
            return Err("is from another server process");
        }
        if self.next_number - ticket.number > 64 * self.unused_bits.len() as u64 {
            return Err("has expired");
        }
        let (word, mask) = self.get_bit(ticket.number);
        let is_unused = *word & mask != 0;
        *word &= !mask;
        is_unused.then_some(()).ok_or("was used or revoked before")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_is_accepted_once_and_only_by_its_issuer() {
        let (mut tickets, mut other_tickets) = (Tickets::new(64), Tickets::new(64));
        let (ticket, foreign_ticket) = (tickets.issue_ticket(), other_tickets.issue_ticket());
        assert_eq!(tickets.use_ticket(foreign_ticket), Err("is from another server process"));
        assert!(tickets.use_ticket(Ticket { number: 64, ..ticket }).is_err());
        assert_eq!(tickets.use_ticket(ticket), Ok(()));
        assert_eq!(tickets.use_ticket(ticket), Err("was used or revoked before"));
    }

    #[test]
    fn an_expired_ticket_does_not_pass_for_the_one_that_has_its_bit() {
        let mut tickets = Tickets::new(128);
        let issued: Vec<_> = (0..=128).map(|_| tickets.issue_ticket()).collect();
        assert_eq!(tickets.use_ticket(issued[0]), Err("has expired"));
        assert!(issued[1..].iter().all(|&ticket| tickets.use_ticket(ticket).is_ok()));
    }
}
