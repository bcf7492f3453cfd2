//! A channel for one value, whose sender can leave the wakeup of the receiver to another thread.

use std::pin::Pin;
#[cfg(not(test))]
use std::sync::Mutex;
use std::sync::{Arc, PoisonError, TryLockError};
use std::task::{Context, Poll, Waker};

use atomic_waker::AtomicWaker;
#[cfg(test)]
use shuttle::sync::Mutex;

#[derive(Debug)]
struct Slot<T> {
    value: Mutex<Poll<Option<T>>>,
    waker: AtomicWaker,
}

pub(crate) struct Sender<T>(Option<Arc<Slot<T>>>);

/// Returns `None` if the sender was dropped unused.
#[derive(Debug)]
pub(crate) struct Receiver<T>(Arc<Slot<T>>);

/// Wakes a task when it is dropped, so that a failed thread strands none. It holds no value.
pub(crate) struct Wakeup(Waker);

pub(crate) fn create_reply<T>() -> (Sender<T>, Receiver<T>) {
    let slot = Arc::new(Slot { value: Mutex::new(Poll::Pending), waker: AtomicWaker::new() });
    (Sender(Some(Arc::clone(&slot))), Receiver(slot))
}

impl<T> Sender<T> {
    /// Drops `value` if the receiver is gone. Returns `None` if no task waits.
    pub fn send(mut self, value: T) -> Option<Wakeup> {
        self.store_value(Some(value))
    }

    fn store_value(&mut self, value: Option<T>) -> Option<Wakeup> {
        let slot = self.0.take()?;
        *slot.value.lock().unwrap_or_else(PoisonError::into_inner) = Poll::Ready(value);
        slot.waker.take().map(Wakeup)
    }
}

impl<T> Drop for Sender<T> {
    fn drop(&mut self) {
        self.store_value(None);
    }
}

impl<T> Future for Receiver<T> {
    type Output = Option<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<T>> {
        self.0.waker.register(context.waker());
        let mut value = match self.0.value.try_lock() {
            Ok(value) => value,
            Err(TryLockError::Poisoned(error)) => error.into_inner(),
            // Only the sender can hold the lock, and it takes the waker afterwards.
            Err(TryLockError::WouldBlock) => return Poll::Pending,
        };
        std::mem::replace(&mut value, Poll::Pending)
    }
}

impl Drop for Wakeup {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}
