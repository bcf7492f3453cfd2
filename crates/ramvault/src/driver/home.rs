//! The loop of a thread that serves some of the home arrays.

use std::cell::RefCell;
use std::mem;
use std::sync::Arc;
use std::time::Instant;

use ramvault_protocol::ArrayCommand;
use ramvault_protocol::volume::Body;
use ramvault_transport::YieldTimer;

use super::array::{ArrayConnection, Reports};
use super::group::ArrayGroup;
use super::mailbox;
use super::network::ThreadOutput;
use super::rounds::RoundQueue;
use crate::body_pool::allocate_body;

thread_local! {
    static YIELD_TIMER: RefCell<YieldTimer> = RefCell::default();
}

/// A writer calls it for each sector that it has decoded, and a batch of them takes a millisecond.
fn yield_and_allocate_body(data: &[u8]) -> Body {
    YIELD_TIMER.with_borrow_mut(YieldTimer::yield_if_due);
    allocate_body(data)
}

pub(super) enum HomeInput {
    Commands(Vec<(usize, ArrayCommand)>),
    Stop,
}

pub(super) struct HomeThread {
    pub group: ArrayGroup,
    pub inputs: mailbox::Receiver<HomeInput>,
    pub outputs: Arc<mailbox::Sender<ThreadOutput>>,
    pub clock_origin: Instant,
}

impl HomeThread {
    pub fn run(mut self) {
        self.group.arrays.iter_mut().for_each(|array| array.set_body_allocator(yield_and_allocate_body));
        let (mut inputs, mut reports, mut rounds) = (Vec::new(), Reports::default(), RoundQueue::default());
        loop {
            YIELD_TIMER.with_borrow_mut(YieldTimer::restart);
            self.inputs.receive_messages(usize::MAX, &mut inputs);
            let now = self.clock_origin.elapsed();
            self.group.receive_messages(now);
            self.group.finish_receive(now, &mut reports);
            self.send_reports(&mut reports);
            let mut interval = self.group.arrays.iter().filter_map(ArrayConnection::get_read_interval).min();
            let mut should_stop = false;
            for input in inputs.drain(..) {
                match input {
                    HomeInput::Commands(commands) => rounds.push_commands(commands),
                    HomeInput::Stop => (should_stop, interval) = (true, None),
                }
            }
            let send_command = |array, command| self.group.handle_command(now, array, command);
            let round_time = rounds.start_round_if_due(now, interval, send_command);
            if should_stop {
                return self.group.stop(now);
            }
            self.group.send(now, &mut reports);
            self.send_reports(&mut reports);
            self.group.wait_for_input(self.clock_origin, round_time, &self.inputs);
        }
    }

    fn send_reports(&self, reports: &mut Reports) {
        if !reports.is_empty() {
            // The send fails only while the volume stops.
            let _ = self.outputs.send(ThreadOutput::Reports(mem::take(reports)));
        }
    }
}
