//! What waits for one worker. Under a deep queue its commands also wait for each other, because a
//! batch costs a wakeup of every member whatever its size (journal/throughput.md).

use std::time::Duration;

use ramvault_protocol::{ArrayCommand, Timestamp};

use super::results::Results;

/// With fewer open operations, latency matters more than CPU time and nothing waits.
const MIN_OPEN_OPERATIONS: usize = 256;
/// One read request, or two entries.
const MAX_BATCH_SECTORS: usize = 128;
/// A batch that does not fill waits this long for each sector of its size.
const DELAY_PER_SECTOR: Duration = Duration::from_micros(250);

/// When an array's queued commands go to its worker.
#[derive(Clone, Copy)]
pub(super) struct BatchPolicy {
    sector_count: usize,
    delay: Duration,
}

impl BatchPolicy {
    const IMMEDIATE: Self = Self { sector_count: 0, delay: Duration::ZERO };

    /// A batch is one home's share of the open operations. Filling it takes about one round trip at any
    /// load, and a closed loop of any depth still fills it.
    pub fn for_home(open_operation_count: usize, home_count: usize) -> Self {
        if open_operation_count < MIN_OPEN_OPERATIONS {
            return Self::IMMEDIATE;
        }
        let sector_count = (open_operation_count / home_count).min(MAX_BATCH_SECTORS);
        Self { sector_count, delay: DELAY_PER_SECTOR * sector_count as u32 }
    }

    /// A confirmation may wait for a fraction of the time that its operations spend in a home's batch.
    pub fn for_confirmation(self) -> Self {
        Self { sector_count: 1, delay: self.delay / 25 }
    }
}

#[derive(Default)]
struct Batch {
    commands: Vec<ArrayCommand>,
    sector_count: usize,
    start: Timestamp,
}

impl Batch {
    fn get_due_time(&self, policy: BatchPolicy) -> Timestamp {
        if self.sector_count >= policy.sector_count { Timestamp::ZERO } else { self.start + policy.delay }
    }
}

pub(super) struct Inbox {
    /// Left to this worker, so that the holder of the volume's lock can continue.
    pub results: Results,
    /// When this worker must run the volume's timers.
    pub timer_deadline: Timestamp,
    pub is_stopping: bool,
    /// As of the worker's last visit.
    pub has_active_senders: bool,
    /// By array.
    batches: Vec<Batch>,
    /// The arrays whose batch has commands.
    pending_arrays: Vec<usize>,
    /// When the worker calls `take_commands` without a notification.
    deadline: Timestamp,
}

impl Inbox {
    pub fn new(array_count: usize) -> Self {
        Self {
            results: Results::default(),
            timer_deadline: Timestamp::MAX,
            is_stopping: false,
            has_active_senders: false,
            batches: (0..array_count).map(|_| Batch::default()).collect(),
            pending_arrays: Vec::new(),
            deadline: Timestamp::MAX,
        }
    }

    /// Returns whether the worker must be notified.
    pub fn push_command(
        &mut self,
        now: Timestamp,
        array: usize,
        command: ArrayCommand,
        policy: BatchPolicy,
    ) -> bool {
        let batch = &mut self.batches[array];
        if batch.commands.is_empty() {
            batch.start = now;
            self.pending_arrays.push(array);
        }
        batch.sector_count += match &command {
            ArrayCommand::Write { writes, .. } => writes.len(),
            ArrayCommand::Confirm { .. } => 0,
            ArrayCommand::Probe
            | ArrayCommand::AttachInLifecycle { .. }
            | ArrayCommand::ChangeLifecycle(_)
            | ArrayCommand::SpareVersion1Owner
            | ArrayCommand::Attach { .. }
            | ArrayCommand::AttachFirst { .. }
            | ArrayCommand::Read { .. }
            | ArrayCommand::ReadLabel { .. }
            | ArrayCommand::WaitStable { .. } => 1,
        };
        batch.commands.push(command);
        batch.get_due_time(policy) < self.deadline
    }

    /// Appends the batches that are due to `commands`, and returns when the next one is.
    pub fn take_commands(
        &mut self,
        now: Timestamp,
        policy: BatchPolicy,
        commands: &mut Vec<(usize, ArrayCommand)>,
    ) -> Timestamp {
        self.deadline = Timestamp::MAX;
        self.pending_arrays.retain(|&array| {
            let batch = &mut self.batches[array];
            let due_time = batch.get_due_time(policy);
            if due_time <= now {
                batch.sector_count = 0;
                commands.extend(batch.commands.drain(..).map(|command| (array, command)));
            } else {
                self.deadline = self.deadline.min(due_time);
            }
            due_time > now
        });
        self.deadline
    }
}

#[cfg(test)]
mod tests {
    use ramvault_protocol::SectorIndex;

    use super::*;

    const NOW: Timestamp = Duration::from_secs(1);

    fn push_read(inbox: &mut Inbox, array: usize, policy: BatchPolicy) -> bool {
        inbox.push_command(NOW, array, ArrayCommand::Read { token: 0, sector: SectorIndex(0) }, policy)
    }

    #[test]
    fn nothing_waits_under_a_shallow_queue() {
        let (mut inbox, mut commands) = (Inbox::new(1), Vec::new());
        let policy = BatchPolicy::for_home(MIN_OPEN_OPERATIONS - 1, 1);
        assert!(push_read(&mut inbox, 0, policy));
        assert_eq!(inbox.take_commands(NOW, policy, &mut commands), Timestamp::MAX);
        assert_eq!(commands.len(), 1);
    }

    #[test]
    fn a_batch_waits_until_it_is_full_or_due() {
        let (mut inbox, mut commands) = (Inbox::new(2), Vec::new());
        let policy = BatchPolicy::for_home(3 * MIN_OPEN_OPERATIONS, MIN_OPEN_OPERATIONS);
        assert!(push_read(&mut inbox, 0, policy), "the worker must learn the deadline");
        let deadline = inbox.take_commands(NOW, policy, &mut commands);
        assert_eq!((deadline, commands.len()), (NOW + policy.delay, 0));

        let notifications = [1, 1, 1].map(|array| push_read(&mut inbox, array, policy));
        assert_eq!(notifications, [false, false, true]);
        assert_eq!(inbox.take_commands(NOW, policy, &mut commands), deadline);
        assert_eq!(inbox.take_commands(deadline, policy, &mut commands), Timestamp::MAX);
        assert_eq!(commands.iter().map(|(array, _)| *array).collect::<Vec<_>>(), [1, 1, 1, 0]);
    }
}
