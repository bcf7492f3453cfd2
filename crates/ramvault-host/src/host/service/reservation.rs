//! Tells other volumes' daemons on this machine of the memory that is planned here but not resident.
//!
//! The amount is in the name of an abstract socket, which needs no disk and ends with the daemon.

use std::collections::{BTreeMap, BTreeSet};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::OnceLock;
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
    id: OnceLock<String>,
    /// With its name.
    socket: Mutex<Option<(String, UnixDatagram)>>,
    listing: Mutex<Option<(Instant, BTreeSet<String>)>>,
}

fn list_reservations() -> BTreeSet<String> {
    // The kernel may skip a line while other sockets close, so one listing is not enough.
    let bytes = [(); 2].map(|()| std::fs::read("/proc/net/unix").unwrap_or_default()).concat();
    let get_name = |line: &str| Some(line.split_once(" @")?.1.strip_prefix(NAME_PREFIX)?.to_owned());
    String::from_utf8_lossy(&bytes).lines().filter_map(get_name).collect()
}

impl Service {
    /// Reserves what this host's members and standbys in `layout` have yet to make resident.
    /// The caller holds `change_lock`.
    pub(super) fn reserve_memory(&self, layout: &Layout) {
        let member_arrays = layout.get_host_slots(&self.config.name).into_iter().map(|id| id.array);
        let standbys = layout.iter_standbys().filter(|(_, standby)| standby.host == self.config.name);
        let planned_bytes: u64 = (member_arrays.chain(standbys.map(|(array, _)| array)))
            .map(|array| layout.arrays[array].compute_member_bytes(MemoryPlan::get_total_bytes))
            .sum();
        let bytes = planned_bytes.saturating_sub(self.supervisor.measure_slot_bytes());
        let id = self.reservation.id.get_or_init(|| format!("{:x}", generate_random_id()));
        let name = format!("{NAME_PREFIX}{}/{id}/{bytes}", VolumeId(layout.volume_id));
        let mut current = self.reservation.socket.lock();
        if current.as_ref().is_some_and(|(current_name, _)| *current_name == name) {
            return;
        }
        match SocketAddr::from_abstract_name(&name).and_then(|address| UnixDatagram::bind_addr(&address)) {
            Ok(socket) => *current = Some((name, socket)),
            Err(error) => tracing::warn!(%error, "cannot publish the reserved memory"),
        }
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
        // A daemon that updates its amount during the listing appears twice.
        let amounts: BTreeMap<_, _> = others.filter_map(|name| name.rsplit_once('/')).collect();
        let reserved_bytes =
            amounts.values().filter_map(|bytes| bytes.parse().ok()).fold(0, u64::saturating_add);
        // They come out of the machine's memory, not out of this host's cgroup.
        let machine_bytes = ramvault_enclave::read_machine_available_bytes().unwrap_or(available_bytes);
        available_bytes.saturating_sub(machine_bytes.saturating_sub(reserved_bytes)).min(reserved_bytes)
    }
}
