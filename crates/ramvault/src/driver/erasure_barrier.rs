//! Delays the completion of `wait_erased` until every thread has dropped the values that it was handed.

use std::sync::{Arc, OnceLock};

use ramvault_protocol::volume::Outcome;

use crate::operation::OutcomeSender;

/// Results that are not yet delivered hold a reference, and the last drop completes the erasures.
#[derive(Default)]
pub(super) struct ErasureBarrier {
    /// With the barrier of the later results, whose erasures must wait for this one's holders too.
    erasures: OnceLock<(Vec<OutcomeSender>, Arc<Self>)>,
}

impl ErasureBarrier {
    /// Makes `senders` wait for the holders of `current` and of earlier barriers, and starts a new one.
    pub fn add_erasures(current: &mut Arc<Self>, senders: Vec<OutcomeSender>) {
        let previous = std::mem::take(current);
        previous.erasures.get_or_init(|| (senders, Arc::clone(current)));
    }
}

impl Drop for ErasureBarrier {
    fn drop(&mut self) {
        // A loop, because recursion through a long chain could overflow the stack.
        let mut erasures = self.erasures.take();
        while let Some((senders, next)) = erasures {
            senders.into_iter().for_each(|sender| drop(sender.send(Ok(Outcome::Erased))));
            erasures = Arc::into_inner(next).and_then(|mut next| next.erasures.take());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_channel::oneshot;

    use super::*;

    #[test]
    fn an_erasure_waits_for_earlier_holders_only() {
        let mut current = Arc::default();
        let earlier_holder = Arc::clone(&current);
        let mut receivers = Vec::new();
        for _ in 0..100_000 {
            let (sender, receiver) = oneshot::channel();
            ErasureBarrier::add_erasures(&mut current, vec![sender]);
            receivers.push(receiver);
        }
        let _later_holder = Arc::clone(&current);
        assert!(receivers.iter_mut().all(|receiver| matches!(receiver.try_recv(), Ok(None))));
        drop(earlier_holder);
        assert!(
            receivers.iter_mut().all(|receiver| matches!(receiver.try_recv(), Ok(Some(Ok(Outcome::Erased)))))
        );
    }
}
