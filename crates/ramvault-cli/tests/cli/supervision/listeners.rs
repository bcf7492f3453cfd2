//! The limits of a host's listening ports.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};

use crate::support::enclave::read_process_number;
use crate::support::{TIMEOUT, TestCluster, wait_until};

fn get_metrics_address(cluster: &TestCluster) -> SocketAddr {
    cluster.cluster().deployment().hosts[0].metrics_address.as_ref().unwrap().parse().unwrap()
}

fn count_descriptors(pid: u32) -> usize {
    std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count()
}

#[track_caller]
fn wait_until_closed(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let result = stream.read_to_end(&mut Vec::new()).map_err(|error| error.kind());
    assert!(matches!(result, Ok(_) | Err(ErrorKind::ConnectionReset)), "{result:?}");
}

/// Sends 256 MiB without a line end, and asserts that process `pid` grows by less than 32 MiB.
fn assert_bounded_memory(address: SocketAddr, pid: u32) {
    let get_resident_kib = || read_process_number(pid, "status", "VmRSS:").unwrap();
    let (initial_kib, mut stream) = (get_resident_kib(), TcpStream::connect(address).unwrap());
    let result = (0..256).try_for_each(|_| stream.write_all(&vec![b'a'; 1 << 20]));
    let final_kib = get_resident_kib();
    assert!(final_kib < initial_kib + (32 << 10), "the process grew from {initial_kib} to {final_kib} KiB");
    assert!(result.is_err(), "the connection stayed open");
}

#[test]
fn an_unterminated_metrics_request_takes_bounded_memory() {
    let cluster = TestCluster::start_with_marker();
    assert_bounded_memory(get_metrics_address(&cluster), cluster.get_host_pid());
    cluster.assert_marker();
}

#[test]
fn a_stream_of_junk_takes_bounded_memory_at_the_control_and_enclave_ports() {
    let cluster = TestCluster::start_with_marker();
    let (status, pids) = (cluster.wait_until_healthy(), cluster.list_member_pids());
    let control_address = cluster.cluster().deployment().hosts[0].address.parse().unwrap();
    assert_bounded_memory(control_address, cluster.get_host_pid());
    assert_bounded_memory(status.arrays[0].members[0].address, pids[0]);
    assert_eq!(cluster.list_member_pids(), pids);
}

#[test]
fn idle_connections_are_limited_and_closed_and_do_not_prevent_a_scrape() {
    let cluster = TestCluster::start(1, 64);
    let (host_pid, metrics_address) = (cluster.get_host_pid(), get_metrics_address(&cluster));
    let control_address = cluster.cluster().deployment().hosts[0].address.parse().unwrap();
    let member_address = cluster.get_status().arrays[0].members[0].address;
    let initial_count = count_descriptors(host_pid);
    let addresses = [member_address, control_address, metrics_address].into_iter();
    let streams: Vec<_> =
        addresses.flat_map(|address| (0..200).map(move |_| TcpStream::connect(address).unwrap())).collect();

    let (mut stream, mut response) = (TcpStream::connect(metrics_address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 200") && response.contains("ramvault_member_up"), "{response}");
    // 64 control and 16 metrics connections, and the host's own files.
    assert!(count_descriptors(host_pid) <= initial_count + 64 + 16 + 8);
    streams.iter().for_each(wait_until_closed);
    cluster.wait_until_healthy();
}

#[test]
fn connections_without_a_key_do_not_lock_out_an_operator() {
    let cluster = TestCluster::start(1, 64);
    let address: SocketAddr = cluster.cluster().deployment().hosts[0].address.parse().unwrap();
    let mut streams = Vec::new();
    wait_until("`status` succeeds at a full control port", || {
        streams.extend((0..100).map(|_| TcpStream::connect(address).unwrap()));
        streams.retain(|stream| {
            stream.set_nonblocking(true).unwrap();
            stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
        // A success counts only if the newest connections are still open, and so have not timed out.
        cluster.run(&["status"]).status.success()
            && streams.iter().filter(|stream| stream.peek(&mut [0]).is_err()).count() >= 56
            && streams[streams.len() - 1].peek(&mut [0]).is_err()
    });
}
