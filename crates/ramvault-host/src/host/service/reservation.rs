//! Tells other volumes' daemons on this machine of the memory that is planned here but not resident.
//!
//! The amount is in the name of an abstract socket, which needs no disk and ends with the daemon.

use std::collections::BTreeSet;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ramvault_protocol::{MemoryPlan, VolumeId};

use super::Service;
use crate::Layout;
use crate::control::generate_random_id;

/// Followed by `VOLUME/RANDOM_ID/BYTES`.
const NAME_PREFIX: &str = "ramvault-reservation/";
/// Bounds the cost of listing the machine's sockets while commands poll the status.
const LISTING_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct MemoryReservation {
    socket: Mutex<Option<UnixDatagram>>,
    listing: Mutex<Option<(Instant, BTreeSet<String>)>>,
}

fn list_reservations() -> BTreeSet<String> {
    // The kernel may skip a line while other sockets close, so one listing is not enough.
    let bytes = [(); 2].map(|()| std::fs::read("/proc/net/unix").unwrap_or_default()).concat();
    let get_name = |line: &str| Some(line.split_once(" @")?.1.strip_prefix(NAME_PREFIX)?.to_owned());
    String::from_utf8_lossy(&bytes).lines().filter_map(get_name).collect()
}

impl Service {
    /// Reserves the spares of this host's members in `layout`, and its standbys.
    pub(super) fn reserve_memory(&self, layout: &Layout) {
        let get_bytes = |array: usize, select| layout.arrays[array].compute_member_bytes(select);
        let spare_bytes = layout.get_host_slots(&self.config.name).into_iter().map(|id| {
            get_bytes(id.array, MemoryPlan::get_total_bytes)
                - get_bytes(id.array, MemoryPlan::get_resting_bytes)
        });
        let standbys = layout.iter_standbys().filter(|(_, standby)| standby.host == self.config.name);
        let standby_bytes = standbys.map(|(array, _)| get_bytes(array, MemoryPlan::get_total_bytes));
        let (volume, bytes) = (VolumeId(layout.volume_id), spare_bytes.chain(standby_bytes).sum::<u64>());
        let name = format!("{NAME_PREFIX}{volume}/{:x}/{bytes}", generate_random_id());
        let socket =
            SocketAddr::from_abstract_name(name).and_then(|address| UnixDatagram::bind_addr(&address));
        *self.reservation.socket.lock() =
            socket.inspect_err(|error| tracing::warn!(%error, "cannot publish the reserved memory")).ok();
    }

    pub(super) fn release_memory(&self) {
        *self.reservation.socket.lock() = None;
    }

    /// Returns the part of `available_bytes` that other volumes than that of `layout` have reserved.
    pub(super) fn count_reserved_bytes(&self, layout: Option<&Layout>, available_bytes: u64) -> u64 {
        let own_volume = layout.map(|layout| VolumeId(layout.volume_id).to_string());
        let mut listing = self.reservation.listing.lock();
        listing.take_if(|(time, _)| time.elapsed() >= LISTING_LIFETIME);
        let (_, names) = listing.get_or_insert_with(|| (Instant::now(), list_reservations()));
        let others = names.iter().filter(|name| name.split('/').next() != own_volume.as_deref());
        let reserved_bytes =
            others.filter_map(|name| name.rsplit('/').next()?.parse().ok()).fold(0, u64::saturating_add);
        // They come out of the machine's memory, not out of this host's cgroup.
        let machine_bytes = ramvault_enclave::read_machine_available_bytes().unwrap_or(available_bytes);
        available_bytes.saturating_sub(machine_bytes.saturating_sub(reserved_bytes)).min(reserved_bytes)
    }
}
