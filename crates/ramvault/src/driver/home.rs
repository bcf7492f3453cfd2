//! The loop of a thread that serves some of the home arrays.

use std::mem;
use std::sync::Arc;
use std::time::Instant;

use ramvault_protocol::volume::Body;
use ramvault_protocol::{ArrayCommand, Timestamp};

use super::array::Reports;
use super::group::ArrayGroup;
use super::mailbox;
use super::network::ThreadOutput;
use super::yielding::{start_slice, yield_if_due};
use crate::body_pool::allocate_body;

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

/// The writer calls it for each sector of a batch.
fn copy_body(data: &[u8]) -> Body {
    yield_if_due();
    allocate_body(data)
}

impl HomeThread {
    pub fn run(mut self) {
        self.group.arrays.iter_mut().for_each(|array| array.set_body_allocator(copy_body));
        let (mut inputs, mut reports) = (Vec::new(), Reports::default());
        loop {
            self.inputs.receive_messages(usize::MAX, &mut inputs);
            let now = self.clock_origin.elapsed();
            start_slice();
            while self.group.receive_message(now) {
                yield_if_due();
            }
            self.group.finish_receive(now, &mut reports);
            self.send_reports(&mut reports);
            for input in inputs.drain(..) {
                let HomeInput::Commands(commands) = input else { return self.group.stop(now) };
                commands
                    .into_iter()
                    .for_each(|(array, command)| self.group.handle_command(now, array, command));
            }
            self.group.send(now, &mut reports);
            self.send_reports(&mut reports);
            self.group.wait_for_input(self.clock_origin, Timestamp::MAX, &self.inputs);
        }
    }

    fn send_reports(&self, reports: &mut Reports) {
        if !reports.is_empty() {
            // The send fails only while the volume stops.
            let _ = self.outputs.send(ThreadOutput::Reports(mem::take(reports)));
        }
    }
}
