//! Counts what this process sends over TCP, from the kernel's counters, so that one method serves
//! every system under test.

use std::collections::HashMap;
use std::io;
use std::os::fd::RawFd;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SentTraffic {
    /// Payload that the process gave to its sockets, without TCP's retransmissions.
    pub byte_count: u64,
    /// TCP segments, including bare acknowledgments and retransmissions.
    pub packet_count: u64,
}

/// A socket that closes loses what it sent since the last [`sample_sockets`](Self::sample_sockets).
pub struct TrafficMeter {
    /// The last byte and segment counters of each socket, by its cookie, which is never reused.
    counters: HashMap<u64, (u64, u32)>,
    total: SentTraffic,
}

impl TrafficMeter {
    pub fn start() -> Self {
        let mut meter = Self { counters: HashMap::new(), total: SentTraffic::default() };
        meter.sample_sockets();
        Self { total: SentTraffic::default(), ..meter }
    }

    /// Returns the traffic since `start`.
    pub fn sample_sockets(&mut self) -> SentTraffic {
        let entries = std::fs::read_dir("/proc/self/fd").expect("cannot list /proc/self/fd");
        let descriptors = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        for (cookie, (bytes, segments)) in descriptors.filter_map(|number| read_counters(number).ok()) {
            let (old_bytes, old_segments) =
                self.counters.insert(cookie, (bytes, segments)).unwrap_or_default();
            self.total.byte_count += bytes.saturating_sub(old_bytes);
            self.total.packet_count += u64::from(segments.wrapping_sub(old_segments));
        }
        self.total
    }
}

/// Fails for anything but a TCP socket.
fn read_counters(descriptor: RawFd) -> io::Result<(u64, (u64, u32))> {
    let read_cookie = || {
        // SAFETY: Every bit pattern is a valid `u64`.
        unsafe { get_socket_option::<u64>(descriptor, libc::SOL_SOCKET, libc::SO_COOKIE) }
    };
    let cookie = read_cookie()?;
    // SAFETY: `tcp_info` has only integer fields.
    let info = unsafe { get_socket_option::<libc::tcp_info>(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO) }?;
    if read_cookie()? != cookie {
        return Err(io::Error::other("another thread reused the descriptor"));
    }
    let bytes = info.tcpi_bytes_sent - info.tcpi_bytes_retrans + u64::from(info.tcpi_notsent_bytes);
    Ok((cookie, (bytes, info.tcpi_segs_out)))
}

/// # Safety
/// Every bit pattern must be a valid `T`.
unsafe fn get_socket_option<T>(descriptor: RawFd, level: i32, name: i32) -> io::Result<T> {
    let mut value = std::mem::MaybeUninit::<T>::zeroed();
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: The kernel writes at most `length` bytes, and refuses a descriptor that is closed.
    if unsafe { libc::getsockopt(descriptor, level, name, value.as_mut_ptr().cast(), &mut length) } != 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: The caller guarantees it.
    Ok(unsafe { value.assume_init() })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn a_socket_is_counted_exactly_and_stays_counted_after_it_closes() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut meter = TrafficMeter::start();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.write_all(&[1; 5000]).unwrap();
        listener.accept().unwrap().0.read_exact(&mut [0; 5000]).unwrap();
        assert_eq!(read_counters(socket.as_raw_fd()).unwrap().1.0, 5000);
        meter.sample_sockets();
        drop(socket);
        // Other tests of this process may send too.
        let total = meter.sample_sockets();
        assert!(total.byte_count >= 5000 && total.packet_count >= 2, "{total:?}");
    }
}
