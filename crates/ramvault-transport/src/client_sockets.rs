//! The descriptors of this process's client connections. A forked child must close them, or the members take the
//! dead parent for a paused one (`journal/bugs/forked-child-kept-the-sessions.md`).

use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use socket2::Socket;

/// One bit for each descriptor below the kernel's default `fs.nr_open`.
static DESCRIPTOR_BITS: [AtomicU64; 1 << 14] = [const { AtomicU64::new(0) }; 1 << 14];

/// Drop it before its socket, whose descriptor can then be used again.
pub(crate) struct ClientSocketEntry {
    word: &'static AtomicU64,
    mask: u64,
}

impl ClientSocketEntry {
    /// Returns `None` for a descriptor beyond the table.
    pub(crate) fn register_socket(socket: &Socket) -> Option<Self> {
        let descriptor = socket.as_raw_fd() as usize;
        let (word, mask) = (DESCRIPTOR_BITS.get(descriptor / 64)?, 1 << (descriptor % 64));
        word.fetch_or(mask, SeqCst);
        Some(Self { word, mask })
    }
}

impl Drop for ClientSocketEntry {
    fn drop(&mut self) {
        self.word.fetch_and(!self.mask, SeqCst);
    }
}

/// Returns and forgets every client connection's descriptor. It neither locks nor allocates, so a fork handler may call it.
pub fn take_client_descriptors() -> impl Iterator<Item = RawFd> {
    let used_words = DESCRIPTOR_BITS.iter().enumerate().filter(|(_, word)| word.load(SeqCst) != 0);
    used_words.flat_map(|(index, word)| {
        let bits = word.swap(0, SeqCst);
        (0..64).filter(move |bit| (bits >> bit) & 1 == 1).map(move |bit| (64 * index + bit) as RawFd)
    })
}
