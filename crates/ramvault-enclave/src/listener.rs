//! Binds the enclave's listener so that the hosts' reachability probes cost it no wakeup.

use std::io;
use std::os::fd::AsRawFd;

use ramvault_transport::{Address, Listener};

/// A connection without data is accepted after this long, and then meets the transport's limits.
const DEFER_TIMEOUT_S: libc::c_int = 1;

/// A dialer always sends first, and a probe only connects and resets, so `TCP_DEFER_ACCEPT` separates them.
pub(crate) fn bind_listener(address: &Address) -> io::Result<Listener> {
    let listener = Listener::bind(address)?;
    if address.as_tcp().is_none() {
        return Ok(listener);
    }
    let (value, length) =
        (std::ptr::from_ref(&DEFER_TIMEOUT_S).cast(), size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: The call only reads `length` bytes at `value`, which points to a constant of that size.
    let result = unsafe {
        libc::setsockopt(listener.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, value, length)
    };
    if result == 0 { Ok(listener) } else { Err(io::Error::last_os_error()) }
}
