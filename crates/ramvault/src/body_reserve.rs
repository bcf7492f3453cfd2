//! Sector buffers that a background thread has already allocated and touched.
//!
//! The heap grows while the read cache fills. In a virtual machine, the first touch of each 2 MiB can
//! take a millisecond, which would otherwise delay the caller (`journal/polling-and-affinity.md`).

use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Duration;

use parking_lot::Mutex;
use ramvault_codec::SecretBytes;
use ramvault_protocol::volume::Body;

use crate::{Error, InvalidArgument, SECTOR_BYTES};

const MAX_BUFFER_COUNT: usize = 1024;
/// Limits the thread to about 50,000 buffers per second. Above that, callers allocate the rest.
const REFILL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct BodyReserve {
    /// All zeros, and not shared.
    buffers: Arc<Mutex<Vec<Body>>>,
    thread: Option<Thread>,
}

impl BodyReserve {
    /// Allocates nothing until the first write. Without a thread, callers allocate every buffer.
    pub fn start() -> Self {
        let buffers = Arc::default();
        let weak_buffers = Arc::downgrade(&buffers);
        let spawned = thread::Builder::new().name("ramvault-alloc".into()).spawn(move || {
            thread::park();
            while refill_buffers(&weak_buffers).is_some() {
                thread::sleep(REFILL_INTERVAL);
                thread::park();
            }
        });
        Self { buffers, thread: spawned.ok().map(|handle| handle.thread().clone()) }
    }

    /// Returns `data`, padded with zeros to a sector.
    pub fn copy_to_body(&self, data: &[u8]) -> Result<Body, Error> {
        if data.len() > SECTOR_BYTES {
            return Err(InvalidArgument::BodyLength { expected: SECTOR_BYTES, actual: data.len() }.into());
        }
        let Some(mut body) = self.take_buffer() else { return Ok(allocate_body(data)) };
        Arc::get_mut(&mut body).expect("a reserved buffer is not shared")[..data.len()].copy_from_slice(data);
        Ok(body)
    }

    /// Wipes and keeps each body that has no other reference. Freeing it could wait for the allocator's
    /// lock, which the background thread holds during its page faults.
    pub fn recycle_bodies(&self, bodies: &mut Vec<Body>) {
        bodies.retain_mut(|body| Arc::get_mut(body).map(|bytes| ramvault_codec::wipe(bytes)).is_some());
        if !bodies.is_empty()
            && let Some(mut buffers) = self.buffers.try_lock()
        {
            let room = (2 * MAX_BUFFER_COUNT).saturating_sub(buffers.len());
            buffers.extend(bodies.drain(bodies.len().saturating_sub(room)..));
        }
        bodies.clear();
    }

    fn take_buffer(&self) -> Option<Body> {
        let mut buffers = self.buffers.try_lock()?;
        let (body, is_low) = (buffers.pop(), buffers.len() < MAX_BUFFER_COUNT / 2);
        drop(buffers);
        self.thread.iter().filter(|_| is_low).for_each(Thread::unpark);
        body
    }
}

impl Drop for BodyReserve {
    fn drop(&mut self) {
        drop(std::mem::take(&mut self.buffers));
        self.thread.iter().for_each(Thread::unpark);
    }
}

/// Returns `None` once the reserve is dropped.
fn refill_buffers(buffers: &Weak<Mutex<Vec<Body>>>) -> Option<()> {
    let missing_count =
        MAX_BUFFER_COUNT.saturating_sub(buffers.upgrade()?.lock().len()).min(MAX_BUFFER_COUNT / 2);
    let mut allocated: Vec<_> = (0..missing_count).map(|_| allocate_body(&[])).collect();
    buffers.upgrade()?.lock().append(&mut allocated);
    Some(())
}

/// Writes every byte, so that the pages are backed. A zeroed allocation would leave them untouched.
fn allocate_body(data: &[u8]) -> Body {
    let mut body = SecretBytes::with_capacity(SECTOR_BYTES);
    body.extend_from_slice(data);
    ramvault_codec::wipe(body.append_zeroed(SECTOR_BYTES - data.len()));
    Arc::new(body)
}
