//! A channel to a thread that sleeps in `epoll`. A send never blocks, and wakes the thread only if it sleeps.
//!
//! It has no capacity of its own: `Driver::admit_call` bounds the calls, and every other message answers one.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
#[cfg(not(test))]
use std::sync::{atomic::AtomicUsize, mpsc};

#[cfg(test)]
use shuttle::sync::{atomic::AtomicUsize, mpsc};

const CLOSED: usize = 1;
const SLEEPING: usize = 2;
/// The remaining bits count the messages that are announced and not yet received.
const MESSAGE: usize = 4;

pub(super) type WakeFunction = Arc<dyn Fn() + Send + Sync>;

pub(super) struct Sender<T> {
    state: Arc<AtomicUsize>,
    queue: mpsc::Sender<T>,
    wake: WakeFunction,
}

/// Dropping it closes it.
pub(super) struct Receiver<T> {
    state: Arc<AtomicUsize>,
    queue: mpsc::Receiver<T>,
}

pub(super) fn create_mailbox<T>(wake: WakeFunction) -> (Sender<T>, Receiver<T>) {
    let (state, (sender, receiver)) = (Arc::new(AtomicUsize::new(0)), mpsc::channel());
    (Sender { state: Arc::clone(&state), queue: sender, wake }, Receiver { state, queue: receiver })
}

/// Call it in each idle iteration of a polling loop. The kernel often queues a woken thread behind a running one
/// although other CPUs are idle, and without this call it waits there for milliseconds (`journal/commit-path.md`).
pub(super) fn yield_cpu() {
    std::thread::yield_now();
}

impl<T> Sender<T> {
    /// Returns the message if the mailbox is closed. Otherwise the receiver gets it, at the latest from `close`.
    pub fn send(&self, message: T) -> Result<(), T> {
        self.send_and_wake(message, |wake| wake())
    }

    /// Like `send`. If the receiver sleeps, `start_wake` must make some thread call its argument.
    pub fn send_and_wake(&self, message: T, start_wake: impl FnOnce(&WakeFunction)) -> Result<(), T> {
        let announce = |state| (state & CLOSED == 0).then(|| (state & !SLEEPING) + MESSAGE);
        let Ok(previous) = self.state.fetch_update(SeqCst, SeqCst, announce) else { return Err(message) };
        assert!(self.queue.send(message).is_ok(), "the receiver waits for every announced message");
        if previous & SLEEPING != 0 {
            start_wake(&self.wake);
        }
        Ok(())
    }

    pub fn is_closed(&self) -> bool {
        self.state.load(SeqCst) & CLOSED != 0
    }
}

impl<T> Receiver<T> {
    /// Appends at most `limit` messages to `output`.
    pub fn receive_messages(&self, limit: usize, output: &mut Vec<T>) {
        self.receive_weighted_messages(limit, |_| 1, output);
    }

    /// Appends messages to `output` until their weights reach `limit`.
    pub fn receive_weighted_messages(
        &self,
        limit: usize,
        get_weight: impl Fn(&T) -> usize,
        output: &mut Vec<T>,
    ) {
        let (previous_length, mut weight) = (output.len(), 0);
        while weight < limit
            && let Ok(message) = self.queue.try_recv()
        {
            weight += get_weight(&message);
            output.push(message);
        }
        if output.len() > previous_length {
            self.state.fetch_sub((output.len() - previous_length) * MESSAGE, SeqCst);
        }
    }

    /// Returns false if the thread must not sleep, because a message is pending.
    pub fn prepare_sleep(&self) -> bool {
        self.state.compare_exchange(0, SLEEPING, SeqCst, SeqCst).is_ok()
    }

    pub fn finish_sleep(&self) {
        if self.state.load(SeqCst) & SLEEPING != 0 {
            self.state.fetch_and(!SLEEPING, SeqCst);
        }
    }

    /// Refuses later messages, unless one is pending. Returns whether it did.
    pub fn close_if_empty(&self) -> bool {
        self.state.compare_exchange(0, CLOSED, SeqCst, SeqCst).is_ok()
    }

    /// Refuses later messages, and returns the pending ones.
    pub fn close(&self) -> Vec<T> {
        let pending_count = self.state.swap(CLOSED, SeqCst) / MESSAGE;
        (0..pending_count).map_while(|_| self.queue.recv().ok()).collect()
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        self.close();
    }
}
