//! Wiped sector buffers for reuse. Callers allocate them and the volume thread releases them, which makes
//! the system allocator lock and coalesce on that thread (`journal/one-owner.md`).

use std::sync::{Arc, LazyLock};

use crossbeam_channel::{Receiver, Sender};
use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::Body;

use crate::SECTOR_BYTES;

/// 16 MiB for the whole process. Further buffers are freed.
const MAX_POOLED_BODIES: usize = 4096;

static POOL: LazyLock<BodyPool> = LazyLock::new(|| BodyPool::new(MAX_POOLED_BODIES));

struct BodyPool(Sender<Body>, Receiver<Body>);

impl BodyPool {
    fn new(capacity: usize) -> Self {
        let (sender, receiver) = crossbeam_channel::bounded(capacity);
        Self(sender, receiver)
    }

    fn create_body(&self, data: &[u8]) -> Body {
        let mut body =
            self.1.try_recv().unwrap_or_else(|_| Arc::new(SecretBytes::with_capacity(SECTOR_BYTES)));
        let bytes = Arc::get_mut(&mut body).expect("a pooled body has no other reference");
        bytes.extend_from_slice(data);
        bytes.append_zeroed(SECTOR_BYTES - data.len());
        body
    }

    fn release_body(&self, mut body: Body) {
        if let Some(bytes) = Arc::get_mut(&mut body) {
            bytes.clear();
            let _ = self.0.try_send(body);
        }
    }
}

/// Returns `data`, which must fit a sector, padded with zeros.
pub(crate) fn create_body(data: &[u8]) -> Body {
    POOL.create_body(data)
}

/// Wipes `body`, unless it has another reference.
pub(crate) fn release_body(body: Body) {
    POOL.release_body(body);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unshared_bodies_are_reused_and_only_up_to_the_limit() {
        let pool = BodyPool::new(2);
        let bodies = [1, 2, 3, 4].map(|byte| pool.create_body(&[byte; SECTOR_BYTES]));
        let shared_body = Arc::clone(&bodies[0]);
        bodies.into_iter().for_each(|body| pool.release_body(body));
        assert_eq!((pool.1.len(), shared_body[0]), (2, 1));

        let body = pool.create_body(&[9]);
        assert_eq!((pool.1.len(), body[0], &body[1..]), (1, 9, &[0; SECTOR_BYTES - 1][..]));
    }
}
