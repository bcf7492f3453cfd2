//! Merges the reads and writes of a home thread's arrays into rounds. A round costs a packet and a
//! wakeup for each enclave, however many arrays it serves (`journal/cold-reads.md`).

use std::time::Duration;

use ramvault_protocol::{ArrayCommand, Timestamp};

/// A longer interval is mostly a queue or a slow member, and its rounds are too rare to cost much.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct RoundQueue {
    /// In order, each with its array's index. The volume's limits on open loads and writes bound them.
    commands: Vec<(usize, ArrayCommand)>,
    has_urgent_command: bool,
    last_round_time: Timestamp,
}

impl RoundQueue {
    pub fn push_commands(&mut self, commands: Vec<(usize, ArrayCommand)>) {
        // The delay of a bulk read would count as a queue in the network.
        let can_wait =
            |command: &_| matches!(command, ArrayCommand::Read { .. } | ArrayCommand::Write { .. });
        self.has_urgent_command |= !commands.iter().all(|(_, command)| can_wait(command));
        self.commands.extend(commands);
    }

    /// Passes on all commands if a round is due, and otherwise returns when it is. `interval` is `None` while no read
    /// awaits its answers, so a lone call never waits.
    pub fn start_round_if_due(
        &mut self,
        now: Timestamp,
        interval: Option<Duration>,
        mut send: impl FnMut(usize, ArrayCommand),
    ) -> Timestamp {
        if self.commands.is_empty() {
            return Timestamp::MAX;
        }
        let due_time = self.last_round_time + interval.unwrap_or_default().min(MAX_ROUND_INTERVAL);
        if now < due_time && !self.has_urgent_command {
            return due_time;
        }
        (self.last_round_time, self.has_urgent_command) = (now, false);
        self.commands.drain(..).for_each(|(array, command)| send(array, command));
        Timestamp::MAX
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::SectorIndex;

    use super::*;

    const NOW: Timestamp = Duration::from_secs(1);
    const INTERVAL: Duration = Duration::from_millis(2);

    fn push_read(queue: &mut RoundQueue, array: usize) {
        queue.push_commands(vec![(array, ArrayCommand::Read { token: 0, sector: SectorIndex(0) })]);
    }

    fn take_arrays(
        queue: &mut RoundQueue,
        now: Timestamp,
        interval: Option<Duration>,
    ) -> (Timestamp, Vec<usize>) {
        let mut arrays = Vec::new();
        (queue.start_round_if_due(now, interval, |array, _| arrays.push(array)), arrays)
    }

    /// Returns a queue that has started a round at `NOW`, and holds reads of the arrays 1 and 2.
    fn create_queue() -> RoundQueue {
        let mut queue = RoundQueue::default();
        push_read(&mut queue, 0);
        assert_eq!(take_arrays(&mut queue, NOW, None), (Timestamp::MAX, vec![0]));
        [1, 2].into_iter().for_each(|array| push_read(&mut queue, array));
        assert_eq!(take_arrays(&mut queue, NOW, Some(INTERVAL)), (NOW + INTERVAL, vec![]));
        queue
    }

    #[test]
    fn reads_wait_until_the_open_ones_are_answered_or_the_interval_has_passed() {
        for (now, interval) in [(NOW, None), (NOW + INTERVAL, Some(INTERVAL))] {
            assert_eq!(take_arrays(&mut create_queue(), now, interval), (Timestamp::MAX, vec![1, 2]));
        }
    }

    #[test]
    fn a_slow_array_delays_the_others_by_at_most_the_interval_limit() {
        let (deadline, _) = take_arrays(&mut create_queue(), NOW, Some(Duration::from_secs(1)));
        assert_eq!(deadline, NOW + MAX_ROUND_INTERVAL);
    }

    #[test]
    fn any_other_command_starts_a_round_and_overtakes_nothing() {
        let mut queue = create_queue();
        queue.push_commands(vec![(3, ArrayCommand::Stop)]);
        assert_eq!(take_arrays(&mut queue, NOW, Some(INTERVAL)), (Timestamp::MAX, vec![1, 2, 3]));
    }
}
