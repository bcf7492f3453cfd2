//! Ends the futures and the connections that a forked child inherits. Only the parent has the threads that serve them.

#![allow(unsafe_code)]

use std::sync::Once;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use crate::Error;

static FORK_DEPTH: AtomicU32 = AtomicU32::new(0);
static FORK_HANDLER: Once = Once::new();

extern "C" fn handle_fork_in_child() {
    FORK_DEPTH.fetch_add(1, Relaxed);
    for descriptor in ramvault_transport::take_client_descriptors() {
        // SAFETY: its owner is on a thread that the child lacks, and so never uses or closes it again.
        unsafe { libc::close(descriptor) };
    }
}

/// The number of forks since the first attach of this process or an ancestor. Unlike the process id, it costs no system
/// call at each poll.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ForkDepth(u32);

impl ForkDepth {
    pub fn get_current() -> Self {
        FORK_HANDLER.call_once(|| {
            // SAFETY: the handler is async-signal-safe.
            unsafe { libc::pthread_atfork(None, None, Some(handle_fork_in_child)) };
        });
        Self(FORK_DEPTH.load(Relaxed))
    }

    /// Whether this process was forked after `get_current`.
    pub fn is_inherited(self) -> bool {
        self.0 != FORK_DEPTH.load(Relaxed)
    }
}

/// For a future that writes nothing. A write's outcome is unknown instead, because the parent continues it.
pub(crate) fn fail_after_fork<F: Future>(future: F) -> impl Future<Output = Result<F::Output, Error>> {
    let depth = ForkDepth::get_current();
    async move {
        let mut future = std::pin::pin!(future);
        std::future::poll_fn(|context| match depth.is_inherited() {
            true => {
                Poll::Ready(Err(Error::System("a forked child cannot continue a call of its parent".into())))
            }
            false => future.as_mut().poll(context).map(Ok),
        })
        .await
    }
}
