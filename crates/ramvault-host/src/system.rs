//! What the host needs from the operating system: ports, limits, priorities and resource usage.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, ToSocketAddrs};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixDatagram};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use procfs_core::FromRead;
use procfs_core::process::{StatM, Status};
use rustix::process::{
    Resource, Rlimit, Signal, getpid, getpriority_process, getrlimit, setpriority_process, setrlimit,
};
use socket2::{Domain, Socket, Type};

/// The port reservation, the control socket, the standard error pipe and the pidfd.
const DESCRIPTORS_PER_ENCLAVE: u64 = 4;
/// Control connections, logs, and the descriptors of processes that are being spawned.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;
/// For the daemon's growth, the code of two builds, and the buffers of refills.
const HOST_RESERVE_BYTES: u64 = 32 << 20;
/// A further fraction of a host's memory is for what grows with it, such as page tables and sockets.
const HOST_RESERVE_DIVISOR: u64 = 64;
/// Every host of the largest deployment may connect at once. The default is 128.
const LISTEN_BACKLOG: i32 = 2048;
const PROGRAM_TIMEOUT: Duration = Duration::from_secs(20);

/// Keeps a TCP port while no process listens on it.
///
/// Linux lets a second `SO_REUSEADDR` socket bind a port and listen if the first is not listening,
/// and never picks a bound port by itself. Without this, an outgoing connection could take a
/// restarting enclave's port as its source port and block the restart.
#[derive(Debug)]
pub struct PortReservation {
    _socket: Socket,
    address: SocketAddr,
}

impl PortReservation {
    /// Reserves `address`. The kernel picks the port if it is 0.
    pub fn reserve_address(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::AddrNotAvailable)?;
        Ok(Self { _socket: socket, address })
    }

    /// Reserves the first port of `ports` that has no listener and for which `is_taken` is false.
    pub(crate) fn reserve_in_range(
        ip: IpAddr,
        ports: RangeInclusive<u16>,
        is_taken: impl Fn(u16) -> bool,
    ) -> Result<Self> {
        let mut free_ports = ports.clone().filter(|&port| !is_taken(port));
        free_ports
            .find_map(|port| Self::reserve_address(SocketAddr::new(ip, port)).ok())
            .with_context(|| format!("no port from {} to {} is free on {ip}", ports.start(), ports.end()))
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

/// Keeps other daemons from choosing a port at which no enclave listens, which a [`PortReservation`] does not.
pub(crate) struct PortLock {
    _socket: UnixDatagram,
    pub address: SocketAddr,
}

impl PortLock {
    pub fn acquire(address: SocketAddr) -> io::Result<Self> {
        Ok(Self { _socket: UnixDatagram::bind_addr(&Self::get_name(address)?)?, address })
    }

    pub fn is_held(address: SocketAddr) -> bool {
        UnixDatagram::unbound().and_then(|socket| socket.connect_addr(&Self::get_name(address)?)).is_ok()
    }

    fn get_name(address: SocketAddr) -> io::Result<net::SocketAddr> {
        net::SocketAddr::from_abstract_name(format!("ramvault-port/{address}"))
    }
}

/// A connection beyond the backlog can look open to its client, and is never accepted or closed.
pub(crate) fn bind_listener(address: impl ToSocketAddrs) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    Ok(listener)
}

/// Wakes a thread that is blocked in `accept`, and makes later calls fail.
pub(crate) fn shut_down_listener(listener: &TcpListener) {
    socket2::SockRef::from(listener).shutdown(std::net::Shutdown::Both).ok();
}

/// Raises the soft limit on open files to the hard limit, and returns it. The usual 1024 covers only about
/// 250 enclaves.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

pub(crate) fn check_descriptor_limit(enclave_count: usize) -> Result<()> {
    let required = enclave_count as u64 * DESCRIPTORS_PER_ENCLAVE + RESERVED_DESCRIPTOR_COUNT;
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    ensure!(
        required <= limit,
        "{enclave_count} enclaves need {required} file descriptors, but the hard limit (ulimit -Hn) is {limit}"
    );
    Ok(())
}

/// Sets the calling thread's nice value to the main thread's plus `offset`. Threads and processes that it
/// starts inherit the value. A negative `offset` has no effect without `CAP_SYS_NICE` or `RLIMIT_NICE`.
pub(crate) fn set_nice_offset(offset: i32) {
    if let Ok(base) = getpriority_process(Some(getpid())) {
        setpriority_process(Some(rustix::thread::gettid()), base + offset).ok();
    }
}

/// Returns the memory that new processes can use without swapping, within the limits of the host's cgroups.
pub(crate) fn get_available_memory() -> u64 {
    ramvault_enclave::read_available_bytes().unwrap_or(0)
}

/// Returns the part of a host's `memory_bytes` that the plans of its enclaves may take.
pub(crate) fn subtract_host_reserve(memory_bytes: u64) -> u64 {
    memory_bytes.saturating_sub(HOST_RESERVE_BYTES + memory_bytes / HOST_RESERVE_DIVISOR)
}

/// Runs a program that should print little and exit at once. Returns its output if it succeeded.
pub(crate) fn query_program(path: &Path, arguments: &[&str]) -> Result<Option<String>> {
    let mut command = Command::new(path);
    command.args(arguments).stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null());
    let (mut child, start) = (command.spawn()?, Instant::now());
    // The pipe's capacity bounds the output: a program that prints more blocks until the timeout.
    while child.try_wait()?.is_none() {
        if start.elapsed() >= PROGRAM_TIMEOUT {
            child.kill()?;
            child.wait()?;
            anyhow::bail!("it did not exit within {PROGRAM_TIMEOUT:?}");
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    let output = child.wait_with_output()?;
    Ok(output.status.success().then(|| String::from_utf8_lossy(&output.stdout).into_owned()))
}

/// Converts the number of pages that `count_pages` takes from `/proc/PID/statm`.
fn read_memory_bytes(pid: u32, count_pages: impl FnOnce(StatM) -> u64) -> Option<u64> {
    let sizes = StatM::from_file(format!("/proc/{pid}/statm")).ok()?;
    Some(count_pages(sizes) * rustix::param::page_size() as u64)
}

pub(crate) fn get_resident_bytes(pid: u32) -> Option<u64> {
    read_memory_bytes(pid, |sizes| sizes.resident)
}

/// Omits the code, which enclaves share.
pub(crate) fn get_anonymous_bytes(pid: u32) -> Option<u64> {
    read_memory_bytes(pid, |sizes| sizes.resident.saturating_sub(sizes.shared))
}

/// Includes the mapped pages that are not resident yet.
pub(crate) fn get_data_bytes(pid: u32) -> Option<u64> {
    read_memory_bytes(pid, |sizes| sizes.data)
}

/// Returns whether the process is killed, exiting or gone. It keeps its locks and ports until its last thread has ended,
/// which can take seconds.
pub(crate) fn is_exiting(pid: u32) -> bool {
    let is_killed = |status: &Status| status.shdpnd & (1 << (Signal::KILL.as_raw() - 1)) != 0;
    Status::from_file(format!("/proc/{pid}/status"))
        .map_or(true, |status| status.state.starts_with('Z') || is_killed(&status))
}

/// Returns the CPU time of a process, which may be a zombie. `/proc/PID/stat` counts 10 ms ticks,
/// which is too coarse to sum over hundreds of mostly idle processes.
pub(crate) fn get_cpu_seconds(pid: u32) -> Option<f64> {
    let mut clock = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: Each call only writes through a pointer to a live local of the type that it expects.
    let succeeded = unsafe {
        libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    succeeded.then_some(time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reserved_port_admits_one_listener_after_another() {
        let reservation = PortReservation::reserve_address("127.0.0.1:0".parse().unwrap()).unwrap();
        let (ip, port) = (reservation.address().ip(), reservation.address().port());
        for _ in 0..2 {
            let _listener = TcpListener::bind(reservation.address()).unwrap();
            assert!(PortReservation::reserve_in_range(ip, port..=port, |_| false).is_err());
        }
    }
}
