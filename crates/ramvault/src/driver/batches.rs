//! Holds a home's commands until they make up its share of the operations that wait for homes, because a round costs a
//! wakeup of every member whatever it carries (`journal/one-owner.md`).

use std::time::Duration;

use ramvault_protocol::volume::Backlog;
use ramvault_protocol::{ArrayCommand, Timestamp};

/// This many open operations are no backlog, and hold no command back.
pub(super) const UNBATCHED_OPERATIONS: usize = 256;
/// One read request, or two entries.
const MAX_BATCH_SECTORS: usize = 128;
/// A batch that does not fill waits this long for each sector of its size.
const DELAY_PER_SECTOR: Duration = Duration::from_micros(250);
/// Under a backlog, batches leave together, at an interval of 1 / this of the calls' queue delay, so that the homes share
/// packets and wakeups.
const INTERVAL_DIVISOR: u32 = 3;
const MAX_INTERVAL: Duration = Duration::from_millis(8);

#[derive(Default)]
struct Batch {
    commands: Vec<ArrayCommand>,
    sector_count: usize,
    start: Timestamp,
}

pub(super) struct HomeBatches {
    /// By home.
    batches: Vec<Batch>,
    /// The homes whose batch has commands.
    pending_homes: Vec<usize>,
    last_send_time: Timestamp,
}

impl HomeBatches {
    pub fn new(home_count: usize) -> Self {
        Self {
            batches: (0..home_count).map(|_| Batch::default()).collect(),
            pending_homes: Vec::new(),
            last_send_time: Timestamp::ZERO,
        }
    }

    pub fn push_command(&mut self, now: Timestamp, home: usize, command: ArrayCommand) {
        let batch = &mut self.batches[home];
        if batch.commands.is_empty() {
            (batch.start, batch.sector_count) = (now, 0);
            self.pending_homes.push(home);
        }
        batch.sector_count += match &command {
            ArrayCommand::Write { writes, .. } => writes.len(),
            // A delay would count as a queue in the network.
            ArrayCommand::ReadBulk { .. } => MAX_BATCH_SECTORS,
            _ => 1,
        };
        batch.commands.push(command);
    }

    /// Passes on the batches that are due, and returns when the next one is. A batch fills in about one round
    /// trip at any load, and a closed loop of any depth still fills it.
    pub fn take_commands(
        &mut self,
        now: Timestamp,
        backlog: Backlog,
        queue_delay: Duration,
        mut send: impl FnMut(usize, ArrayCommand),
    ) -> Timestamp {
        let send_time = self.last_send_time + (queue_delay / INTERVAL_DIVISOR).min(MAX_INTERVAL);
        if backlog.operation_count > UNBATCHED_OPERATIONS && now < send_time && !self.pending_homes.is_empty()
        {
            return send_time;
        }
        let full_count = (backlog.home_count.saturating_sub(UNBATCHED_OPERATIONS) / self.batches.len())
            .min(MAX_BATCH_SECTORS);
        let (delay, mut deadline) = (DELAY_PER_SECTOR * full_count as u32, Timestamp::MAX);
        self.pending_homes.retain(|&home| {
            let batch = &mut self.batches[home];
            let should_wait = batch.sector_count < full_count && now < batch.start + delay;
            if should_wait {
                deadline = deadline.min(batch.start + delay);
            } else {
                batch.commands.drain(..).for_each(|command| send(home, command));
                self.last_send_time = now;
            }
            should_wait
        });
        deadline
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::SectorIndex;

    use super::*;

    const NOW: Timestamp = Duration::from_secs(1);

    fn create_batches(homes: &[usize]) -> HomeBatches {
        let mut batches = HomeBatches::new(2);
        for &home in homes {
            batches.push_command(NOW, home, ArrayCommand::Read { token: 0, sector: SectorIndex(0) });
        }
        batches
    }

    fn take_homes(batches: &mut HomeBatches, now: Timestamp, open_count: usize) -> (Timestamp, Vec<usize>) {
        let (mut homes, backlog) =
            (Vec::new(), Backlog { operation_count: open_count, home_count: open_count });
        (batches.take_commands(now, backlog, Duration::ZERO, |home, _| homes.push(home)), homes)
    }

    fn take_backlog_homes(
        batches: &mut HomeBatches,
        now: Timestamp,
        backlog: Backlog,
    ) -> (Timestamp, Vec<usize>) {
        let mut homes = Vec::new();
        (batches.take_commands(now, backlog, Duration::from_millis(3), |home, _| homes.push(home)), homes)
    }

    #[test]
    fn behind_a_backlog_of_the_cache_array_the_homes_get_their_commands_together() {
        let mut batches = create_batches(&[0]);
        let backlog = Backlog { operation_count: UNBATCHED_OPERATIONS + 1, home_count: 2 };
        assert_eq!(take_backlog_homes(&mut batches, NOW, backlog), (Timestamp::MAX, vec![0]));
        let deadline = NOW + Duration::from_millis(1);
        for home in [1, 0] {
            batches.push_command(NOW, home, ArrayCommand::Read { token: 0, sector: SectorIndex(0) });
            assert_eq!(take_backlog_homes(&mut batches, NOW, backlog), (deadline, vec![]));
        }
        assert_eq!(take_backlog_homes(&mut batches, deadline, backlog), (Timestamp::MAX, vec![1, 0]));
    }

    #[test]
    fn nothing_waits_without_a_backlog() {
        assert_eq!(
            take_homes(&mut create_batches(&[0]), NOW, UNBATCHED_OPERATIONS),
            (Timestamp::MAX, vec![0])
        );
    }

    #[test]
    fn a_batch_waits_until_it_is_full_or_due() {
        let (mut batches, open_count) = (create_batches(&[0, 1, 1, 1]), UNBATCHED_OPERATIONS + 6);
        let deadline = NOW + 3 * DELAY_PER_SECTOR;
        assert_eq!(take_homes(&mut batches, NOW, open_count), (deadline, vec![1, 1, 1]));
        assert_eq!(take_homes(&mut batches, deadline, open_count), (Timestamp::MAX, vec![0]));
    }
}
