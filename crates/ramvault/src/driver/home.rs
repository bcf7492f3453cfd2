//! The loop of a thread that serves some of the home arrays.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ramvault_protocol::{ArrayCommand, Timestamp};

use super::array::{ArrayConnection, Reports};
use super::group::ArrayGroup;
use super::mailbox;
use super::network::ThreadOutput;

pub(super) enum HomeInput {
    Commands(Vec<(usize, ArrayCommand)>),
    Stop,
}

pub(super) struct HomeThread {
    pub group: ArrayGroup,
    pub inputs: mailbox::Receiver<HomeInput>,
    pub outputs: Arc<mailbox::Sender<ThreadOutput>>,
    pub clock_origin: Instant,
    /// How long after a command to poll for the replies to a read.
    pub polling_duration: Duration,
}

impl HomeThread {
    pub fn run(mut self) {
        let (mut inputs, mut reports, mut polling_deadline) =
            (Vec::new(), Reports::default(), Timestamp::ZERO);
        loop {
            self.inputs.receive_messages(usize::MAX, &mut inputs);
            let now = self.clock_origin.elapsed();
            self.group.receive(now, &mut reports);
            self.send_reports(&mut reports);
            for input in inputs.drain(..) {
                let HomeInput::Commands(commands) = input else { return self.group.stop(now) };
                commands
                    .into_iter()
                    .for_each(|(array, command)| self.group.handle_command(now, array, command));
                polling_deadline = now + self.polling_duration;
            }
            self.group.send(now, &mut reports);
            self.send_reports(&mut reports);
            // Each of a read's ten replies would wake a sleeping thread.
            let is_polling = now < polling_deadline
                && self.group.arrays.iter().any(ArrayConnection::is_awaiting_read_replies);
            if is_polling {
                // A member that this thread waits for may share its CPU.
                std::thread::yield_now();
            }
            let deadline = if is_polling { Timestamp::ZERO } else { Timestamp::MAX };
            self.group.wait_for_input(self.clock_origin, deadline, &self.inputs);
        }
    }

    fn send_reports(&self, reports: &mut Reports) {
        if !reports.is_empty() {
            // The send fails only while the volume stops.
            let _ = self.outputs.send(ThreadOutput::Reports(mem::take(reports)));
        }
    }
}
