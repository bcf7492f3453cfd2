//! How the control thread starts a lane and gives it work.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Instant;

use mio::{Poll, Registry, Waker};
use ramvault_protocol::Timestamp;
use ramvault_transport::Transport;

use super::{Job, Lane, WAKER_TOKEN};
use crate::control::join_gate::JoinGate;
use crate::notice::NoticeSender;

/// Beyond this many, the control thread waits, and new connections stay in the listener's backlog.
const MAX_QUEUED_JOBS: usize = 64;

/// What all lanes share with the control thread.
pub(crate) struct LaneContext {
    /// The origin of every `Timestamp`.
    pub(crate) origin: Instant,
    pub(crate) join_gate: JoinGate,
    pub(crate) notices: NoticeSender,
}

/// The lane runs until the process exits.
pub(crate) struct LaneHandle {
    jobs: SyncSender<Job>,
    waker: Waker,
}

impl LaneHandle {
    pub(crate) fn start(
        context: Arc<LaneContext>,
        create_transport: impl FnOnce(Arc<Registry>) -> Transport,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let mut lane = Box::new(Lane::new(context, create_transport(Arc::new(poll.registry().try_clone()?))));
        let (jobs, job_receiver) = sync_channel(MAX_QUEUED_JOBS);
        std::thread::Builder::new().name("lane".to_owned()).spawn(move || {
            // The host must learn that these members have ended, and the transport's state is unknown after a panic.
            if let Ok(error) = catch_unwind(AssertUnwindSafe(|| lane.run_loop(poll, &job_receiver))) {
                tracing::error!(%error, "exiting: a lane cannot wait for its sockets");
            }
            std::process::exit(1);
        })?;
        Ok(Self { jobs, waker })
    }

    /// Jobs run in order.
    pub(crate) fn post_job(&self, job: impl FnOnce(&mut Lane, Timestamp) + Send + 'static) {
        self.jobs.send(Box::new(job)).expect("a lane ends only with its process");
        self.waker.wake().expect("an eventfd accepts a write");
    }

    /// Waits for the result of `job`.
    pub(crate) fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Lane, Timestamp) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = sync_channel(1);
        self.post_job(move |lane, now| drop(sender.send(job(lane, now))));
        receiver.recv().expect("a lane ends only with its process")
    }
}
