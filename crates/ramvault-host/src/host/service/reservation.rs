//! Publishes the memory that is planned here but not resident, and admits a larger plan.
//!
//! A host publishes a claim before it surveys the machine, so the later of two hosts always sees the other's.
//! It also publishes whether it occupies the machine, so that no other volume's drain approves a reboot.

use std::collections::{BTreeMap, BTreeSet};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use ramvault_protocol::{ArrayId, Lease, VolumeId};

use super::Service;
use crate::Layout;
use crate::reservations::{
    LockedAmounts, Occupant, SavedReservation, create_reservation_name, describe_reservation_files,
};
use crate::supervisor::SocketNames;
use crate::system::subtract_host_reserve;

/// Covers the time from a claim to its layout. It ends the claim of a command that was interrupted.
const CLAIM_LIFETIME: Duration = Duration::from_secs(600);
const MAX_CLAIM_COUNT: usize = 64;
/// Reports and successors go by the last survey. A claim always gets a new one.
const SURVEY_INTERVALS: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(600));
/// Within those bounds, the interval is this much for each host of the machine, so that their total rate is constant.
const SURVEY_INTERVAL_PER_HOST: Duration = Duration::from_secs(1);
/// The steps of an upgrade share a survey for this long.
const SURVEY_REUSE_TIME: Duration = Duration::from_secs(5);
/// Systems delete the files of `/var/tmp` that are some weeks old.
const SAVE_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct MemoryReservation {
    /// The last attempt to save it.
    saved: Mutex<Option<(Instant, SavedReservation)>>,
    state: Mutex<State>,
    /// Keeps another command's older amounts from replacing a claim's survey before its check.
    check_lock: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// Until the first layout, the id of the last claim.
    volume: String,
    /// By the layout.
    planned_bytes: u64,
    /// The lease and the planned bytes of each command's claim.
    claims: BTreeMap<u64, (Lease<Instant>, u64)>,
    /// With its name.
    socket: Option<(String, UnixDatagram)>,
}

impl Service {
    fn publish_reservation(&self, state: &mut State) -> Result<()> {
        state
            .claims
            .retain(|_, (lease, bytes)| lease.is_valid(Instant::now()) && *bytes > state.planned_bytes);
        let planned_bytes =
            state.claims.values().map(|&(_, bytes)| bytes).fold(state.planned_bytes, u64::max);
        let locks = self.supervisor.get_reservation_locks();
        let is_occupied = !self.is_drain_held() && (planned_bytes > 0 || self.has_enclaves());
        locks
            .publish_occupancy(&self.boot_id, &state.volume, is_occupied)
            .context("cannot publish the occupancy")?;
        if planned_bytes == 0 {
            state.socket = None;
            return locks.withdraw_amount().context("cannot release the reserved memory");
        }
        let bytes = planned_bytes.saturating_sub(self.supervisor.measure_slot_bytes());
        let name = create_reservation_name(&self.directory, &state.volume, self.instance_id, bytes);
        if state.socket.as_ref().is_none_or(|(current_name, _)| *current_name != name) {
            locks.publish_amount(&state.volume, bytes).context("cannot publish the reserved memory")?;
            let result =
                SocketAddr::from_abstract_name(&name).and_then(|name| UnixDatagram::bind_addr(&name));
            state.socket = Some((name, result.context("cannot publish the reserved memory")?));
        }
        Ok(())
    }

    fn change_reservation(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.reservation.state.lock();
        change(&mut state);
        self.publish_reservation(&mut state).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }

    fn set_volume(&self, state: &mut State, volume: String) {
        if state.volume != volume {
            self.supervisor.add_own_volume(&volume);
            state.volume = volume;
        }
    }

    /// Reserves what this host's members and standbys in `layout` have yet to make resident.
    pub(super) fn reserve_memory(&self, layout: &Layout) {
        self.change_reservation(|state| {
            self.set_volume(state, VolumeId(layout.volume_id).to_string());
            state.planned_bytes = layout.compute_host_bytes(&self.config.name);
        });
        self.save_reservation();
    }

    /// Keeps other volumes from taking this host's memory between a reboot and the start of its daemon.
    fn save_reservation(&self) {
        // All hosts of a volume on loopback share this machine, so the volume outlasts no reboot.
        if self.ip.is_loopback() && self.config.advertised_address.is_none() {
            return;
        }
        let mut saved = self.reservation.saved.lock();
        let state_path = self.directory.get_host_state_path(&self.config.name);
        let state_path = std::path::absolute(&state_path).unwrap_or(state_path);
        let state = self.reservation.state.lock();
        let reservation = SavedReservation {
            volume: state.volume.clone(),
            bytes: state.planned_bytes,
            state_path,
            ip: self.ip,
        };
        drop(state);
        if saved.as_ref().is_none_or(|(time, last)| *last != reservation || time.elapsed() >= SAVE_INTERVAL) {
            let deployment = self.load_deployment();
            if let Err(error) = reservation.save(|name| deployment.get_host(name).is_ok()) {
                tracing::warn!(error = format!("{error:#}"), "the reserved memory will not outlast a reboot");
            }
            *saved = Some((Instant::now(), reservation));
        }
    }

    pub(super) fn refresh_reservations(&self) {
        self.change_reservation(|_| ());
        self.save_reservation();
        let interval =
            SURVEY_INTERVAL_PER_HOST.saturating_mul(self.supervisor.get_locked_amounts().host_count);
        // A command makes all hosts survey at once. Each daemon has its own factor, from 0.5 to 1.
        let factor = 1.0 - self.instance_id as f64 / u64::MAX as f64 / 2.0;
        self.supervisor
            .survey_memory(interval.min(SURVEY_INTERVALS.1).mul_f64(factor).max(SURVEY_INTERVALS.0), None);
    }

    /// Call it when a drain is held, and before its end starts an enclave.
    pub(super) fn refresh_occupancy(&self) {
        self.change_reservation(|_| ());
    }

    pub(super) fn list_other_occupants(&self) -> Result<BTreeSet<Occupant>> {
        let (locks, volume) =
            (self.supervisor.get_reservation_locks(), self.reservation.state.lock().volume.clone());
        let tags = locks.list_other_occupants(&self.boot_id, &volume).context("cannot read /proc/locks")?;
        let enclaves =
            SocketNames::new_for_adoption(&self.directory, &self.config.name)?.list_other_enclaves()?;
        Ok(tags.into_iter().map(|tag| Occupant::Host { tag }).chain(enclaves).collect())
    }

    pub(super) fn release_memory(&self) {
        self.change_reservation(|state| *state = State::default());
        self.save_reservation();
    }

    pub(super) fn release_memory_claim(&self, claim_id: u64) {
        self.change_reservation(|state| state.claims.retain(|id, _| *id != claim_id));
    }

    /// Raises this host's plan to `bytes`, or ends the claim if that is 0.
    pub(super) fn publish_memory_claim(
        &self,
        volume_id: Option<ArrayId>,
        claim_id: u64,
        bytes: u64,
    ) -> Result<()> {
        if bytes == 0 {
            self.release_memory_claim(claim_id);
            return Ok(());
        }
        let mut state = self.reservation.state.lock();
        ensure!(state.claims.len() < MAX_CLAIM_COUNT, "{MAX_CLAIM_COUNT} commands have claimed memory");
        self.set_volume(&mut state, volume_id.map_or(format!("{claim_id:x}"), |id| VolumeId(id).to_string()));
        state.claims.insert(claim_id, (Lease::new(Instant::now(), CLAIM_LIFETIME), bytes));
        let result = self.publish_reservation(&mut state);
        drop(state);
        result.inspect_err(|_| self.release_memory_claim(claim_id))
    }

    /// Ends the claim and fails if other volumes have reserved its memory. `locked_amounts` must have been read after
    /// the claim was published.
    pub(super) fn check_memory_claim(
        &self,
        volume_id: Option<ArrayId>,
        claim_id: u64,
        bytes: u64,
        locked_amounts: Option<LockedAmounts>,
    ) -> Result<LockedAmounts> {
        let _guard = self.reservation.check_lock.lock();
        let max_age = if bytes == 0 && volume_id.is_some() { SURVEY_REUSE_TIME } else { Duration::ZERO };
        self.supervisor.survey_memory(max_age, locked_amounts);
        if bytes > 0 {
            self.check_planned_bytes(bytes).inspect_err(|_| self.release_memory_claim(claim_id))?;
        }
        Ok(self.supervisor.get_locked_amounts())
    }

    fn check_planned_bytes(&self, bytes: u64) -> Result<()> {
        let (capacity_bytes, reserved_bytes) = self.supervisor.measure_memory_capacity();
        let usable_bytes = subtract_host_reserve(capacity_bytes);
        // Placement has checked the rest, and may have filled a capacity that varies by itself.
        ensure!(
            reserved_bytes == 0 || bytes <= usable_bytes,
            "the plan does not fit in memory: it needs {} MiB, and {} MiB are left beside the {} MiB that other \
             volumes have reserved; run the command again to plan for that{}",
            bytes >> 20,
            usable_bytes >> 20,
            reserved_bytes >> 20,
            describe_reservation_files(&self.supervisor.list_reservation_files())
                .map_or(String::new(), |note| format!("; {note}"))
        );
        Ok(())
    }
}
