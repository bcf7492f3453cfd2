//! Answers control requests.

mod creation;
mod drain;
mod drained_peers;
mod erased_volumes;
mod healing;
mod health;
mod join_leases;
mod key_refresh;
mod layout_query;
mod maintenance;
mod replaced_members;
mod reservation;
mod sessions;
mod synchronization;
#[cfg(test)]
mod tests;
mod vote_file;
mod voting;

use std::fs::File;
use std::net::{IpAddr, TcpStream};
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Context, Result, bail, ensure};
use creation::Creation;
use drain::{Drain, read_boot_id};
use erased_volumes::ErasedVolumes;
use parking_lot::Mutex;
use ramvault_protocol::ArrayId;
use serde_json::{Value, to_value};

use crate::agreement::Acceptor;
use crate::builds::StagedExecutable;
use crate::control::{
    Access, Admission, Caller, ChangeRequest, ChannelError, ClaimStep, Envelope, HostKeys, Keyring,
    LayoutHeader, REQUEST_TIMEOUT, Request, accept_request, generate_random_id,
};
use crate::files::{load_json, remove_path};
use crate::layout::LayoutChange;
use crate::probe::{CHECK_TIMEOUT, run_probes};
use crate::status::OwnHost;
use crate::system::set_nice_offset;
use crate::{ClusterDirectory, Deployment, HostConfig, Layout, Supervisor};

pub(super) struct Service {
    pub config: HostConfig,
    pub supervisor: Supervisor,
    pub refused_connection_count: AtomicU64,
    instance_id: u64,
    boot_id: String,
    directory: ClusterDirectory,
    deployment: Deployment,
    keyring: Arc<Keyring>,
    health: health::Health,
    /// Where the host and its enclaves listen.
    ip: IpAddr,
    reservation: reservation::MemoryReservation,
    healing: healing::Healing,
    join_leases: join_leases::JoinLeases,
    sessions: Arc<sessions::Sessions>,
    layout: Mutex<Option<Arc<Layout>>>,
    /// What led to `layout`, for the hosts that a publication has not reached yet.
    layout_change: Mutex<Option<Arc<LayoutChange>>>,
    /// Saving `layout` has failed or was deferred.
    is_layout_unsaved: AtomicBool,
    /// The layout may be from a restored state file, so it permits no voter to leave.
    is_layout_unconfirmed: AtomicBool,
    /// The last text of `hosts.toml` and its content.
    parsed_deployment: Mutex<Option<(String, Arc<Deployment>)>>,
    acceptor: Mutex<Acceptor>,
    creation: Mutex<Creation>,
    drain: Mutex<Drain>,
    erased_volumes: Mutex<ErasedVolumes>,
    drained_peers: Mutex<drained_peers::DrainedPeers>,
    drained_peers_save_lock: Mutex<()>,
    /// Serializes everything that starts or stops enclaves. Status requests do not take it.
    change_lock: Mutex<()>,
    /// The host started without a state file, and has not learned yet whether the cluster has a volume.
    is_bootstrapping: AtomicBool,
    exit_request: OnceLock<()>,
}

impl Service {
    pub fn new(
        directory: ClusterDirectory,
        deployment: Deployment,
        config: HostConfig,
        ip: IpAddr,
        keyring: Arc<Keyring>,
        supervisor: Supervisor,
    ) -> Result<Self> {
        let erased_path = directory.get_host_path(&config.name).join("erased.json");
        Ok(Self {
            keyring,
            ip,
            config,
            supervisor,
            refused_connection_count: AtomicU64::new(0),
            directory,
            deployment,
            health: Default::default(),
            reservation: Default::default(),
            healing: Default::default(),
            join_leases: Default::default(),
            sessions: sessions::Sessions::new(),
            parsed_deployment: Mutex::default(),
            layout: Mutex::default(),
            layout_change: Mutex::default(),
            is_layout_unsaved: AtomicBool::new(false),
            is_layout_unconfirmed: AtomicBool::new(false),
            acceptor: Mutex::new(Acceptor::new_recovering()),
            creation: Mutex::default(),
            drain: Mutex::default(),
            erased_volumes: Mutex::new(ErasedVolumes::load(erased_path)),
            drained_peers: Mutex::default(),
            drained_peers_save_lock: Mutex::default(),
            boot_id: read_boot_id()?,
            instance_id: generate_random_id(),
            change_lock: Mutex::default(),
            is_bootstrapping: AtomicBool::new(true),
            exit_request: OnceLock::new(),
        })
    }

    pub fn get_layout(&self) -> Option<Arc<Layout>> {
        self.layout.lock().clone()
    }

    pub fn is_local(&self) -> bool {
        self.deployment.local
    }

    pub fn wait_for_exit_request(&self) {
        self.exit_request.wait();
    }

    pub fn serve_connection(&self, stream: Arc<TcpStream>, admission: &dyn Admission) {
        let peer = stream.peer_addr().map(|address| address.to_string()).unwrap_or_default();
        match self.answer_request(stream, &peer, admission) {
            // A port probe, or a command that gave up waiting.
            Ok(()) | Err(ChannelError::Io(_)) => {}
            Err(error) => {
                self.refused_connection_count.fetch_add(1, Ordering::Relaxed);
                tracing::warn!(peer, %error, "control connection refused");
            }
        }
    }

    fn answer_request(
        &self,
        stream: Arc<TcpStream>,
        peer: &str,
        admission: &dyn Admission,
    ) -> Result<(), ChannelError> {
        let (mut channel, caller, envelope) =
            accept_request(stream, &self.config.name, &self.keyring, admission)?;
        let (requester, key) = (caller.requester.as_str(), caller.key.get_fingerprint());
        if envelope.request.get_access() == Access::Change {
            tracing::info!(request = envelope.request.get_name(), requester, key, peer, "control request");
        }
        channel.reset_timeout(REQUEST_TIMEOUT);
        if envelope.request.get_access() != Access::Read
            && !matches!(envelope.request, Request::GetHeartbeat | Request::OpenSession { .. })
        {
            // The enclaves that this thread starts must not inherit the listener's priority.
            set_nice_offset(0);
        }
        let (mut upload, mut download) = (None, None);
        if let Request::InstallBuild = envelope.request {
            upload = Some(channel.receive_stream(|source| self.directory.stage_executable(source))?);
        }
        let is_erasure = matches!(
            envelope.request,
            Request::EraseVolume | Request::Change(ChangeRequest::EraseArrays { max_epoch: None, .. })
        );
        let is_restart = matches!(envelope.request, Request::Change(ChangeRequest::Restart));
        let session_host = envelope.request.get_session_host();
        let result = self
            .handle_request(&caller, envelope, upload, &mut download)
            .map_err(|error| format!("{error:#}"));
        if let Err(error) = &result {
            tracing::warn!(error, requester, key, peer, "control request refused");
        }
        let sent = channel.send_json(&result);
        if let Some(host_name) = session_host.filter(|_| result.is_ok() && sent.is_ok()) {
            self.sessions.accept_session(host_name, channel);
            return Ok(());
        }
        if is_erasure && result.is_ok() && self.deployment.local {
            self.exit_request.set(()).ok();
        }
        if is_restart && result.is_ok() {
            self.restart_daemon();
        }
        sent.and_then(|()| download.map_or(Ok(()), |file| channel.send_stream(file)))
    }

    /// `upload` is the input of `InstallBuild`, and `download` the output of `GetBuild`.
    fn handle_request(
        &self,
        caller: &Caller,
        envelope: Envelope,
        upload: Option<Result<StagedExecutable>>,
        download: &mut Option<File>,
    ) -> Result<Value> {
        let Envelope { host_name, volume_id, supports_volumes, supports_retired_hosts, request } = envelope;
        if let Request::Change(ChangeRequest::ClaimHost { creation_id, .. }) = request
            && self.renew_claim(creation_id)
        {
            return Ok(Value::Null);
        }
        let is_query = matches!(
            request,
            Request::GetStatus { .. }
                | Request::GetLayout { .. }
                | Request::GetLayoutChange
                | Request::GetBuild { .. }
                | Request::GetVotes
                | Request::GetBallots
                | Request::SurveyMembers { .. }
                | Request::ProbePeer { .. }
                | Request::GetRecentStatus
                | Request::GetSlotStatuses { .. }
                | Request::GetHeartbeat
                | Request::OpenSession { .. }
                | Request::ListOtherOccupants
                | Request::Change(ChangeRequest::AnnounceReboot { .. } | ChangeRequest::RecordMigration)
                | Request::Change(
                    ChangeRequest::ClaimMemory { .. } | ChangeRequest::GetVoterChallenges { .. }
                )
                | Request::Change(
                    ChangeRequest::RecordVolumeMigration { .. } | ChangeRequest::ConfirmErasure { .. }
                )
                | Request::ProbeAddresses { .. }
        ) || request.is_rotation();
        let is_discovery =
            volume_id.is_none() && (matches!(request, Request::GetLayout { .. }) || request.is_rotation());
        if !is_query || request.is_rotation() {
            self.refresh_keys(&request);
        }
        let _guard = (!is_query).then(|| self.change_lock.lock());
        caller.check_access(&self.keyring, &request)?;
        let layout = self.get_layout();
        ensure!(host_name == self.config.name, "this address belongs to host {}", self.config.name);
        if let Some(layout) =
            layout.as_ref().filter(|layout| Some(layout.volume_id) != volume_id && !is_discovery)
        {
            bail!("the host serves another volume, {}", layout.volume_id);
        }
        ensure!(
            supports_volumes || layout.as_ref().is_none_or(|layout| !layout.has_added_volumes()),
            "a volume was added to this deployment, so its commands and daemons need release 0.4.0 or later"
        );
        let is_vote = matches!(
            request,
            Request::Change(ChangeRequest::CastVote { .. } | ChangeRequest::CastCompactVote(_))
        );
        ensure!(
            supports_retired_hosts || !is_vote || !layout.as_deref().is_some_and(Layout::has_retired_hosts),
            "the layout has retired hosts, so a command that changes it needs a release after 0.4.0"
        );
        let get_newer_layout = |generation| layout.clone().filter(|layout| layout.generation > generation);
        Ok(match request {
            Request::GetStatus { known_generation } => to_value(self.create_report(known_generation)),
            Request::ListOtherOccupants => to_value(self.list_other_occupants()?),
            Request::GetRecentStatus => to_value(self.get_recent_report()),
            Request::GetSlotStatuses { silent_slots } => to_value(self.get_slot_statuses(&silent_slots)),
            Request::GetHeartbeat => to_value(self.create_activity_report()),
            Request::OpenSession { host_name } => to_value(self.check_session(&host_name)?),
            Request::SurveyMembers { slots } => to_value(self.survey_members(&slots)),
            Request::ProbePeer { peer_name, ports } => to_value(self.probe_peer(&peer_name, &ports)?),
            Request::OpenProbePorts { check_id, count } => to_value(self.open_probe_ports(check_id, count)?),
            Request::ProbeAddresses { probes } => to_value(run_probes(&probes, CHECK_TIMEOUT)?),
            Request::GetLayout { known_generation, is_header_only: false } => {
                to_value(get_newer_layout(known_generation))
            }
            Request::GetLayout { known_generation, is_header_only: true } => {
                let layout = get_newer_layout(known_generation);
                to_value(layout.map(|layout| LayoutHeader {
                    volume_id: layout.volume_id,
                    generation: layout.generation,
                    has_change: self.layout_change.lock().is_some(),
                }))
            }
            Request::GetLayoutChange => to_value(self.layout_change.lock().clone()),
            Request::ListHosts => {
                to_value(Vec::from_iter(self.load_deployment().hosts.iter().map(|host| host.name.clone())))
            }
            Request::HasBuild { measurement } => to_value(self.directory.has_executable(measurement)),
            Request::InstallBuild => {
                to_value(self.directory.commit_executable(upload.expect("a build follows the request")?)?)
            }
            Request::GetBuild { measurement } => {
                *download = Some(self.directory.open_executable(measurement)?);
                Ok(Value::Null)
            }
            Request::StartInitialMembers { enclaves, certificate, creation_id } => {
                self.admit_initial_members(creation_id)?;
                to_value(self.supervisor.start_initial_members(&enclaves, &certificate)?)
            }
            Request::ReserveSlot { slot } => to_value(self.supervisor.reserve_slot(slot)?),
            Request::ApplyLayout { layout, creation_id } => {
                to_value(self.accept_layout(layout, creation_id)?)
            }
            // The host has fetched that generation from another since the command's status.
            Request::ApplyLayoutChange { change } if get_newer_layout(change.base_generation).is_some() => {
                Ok(Value::Null)
            }
            Request::ApplyLayoutChange { change } => {
                let base = layout.as_ref().context("the host has no layout")?;
                let layout = Arc::unwrap_or_clone(change).apply_to(base, &self.keyring)?;
                to_value(self.accept_layout(Arc::new(layout), None)?)
            }
            Request::GetVotes => to_value(&*self.acceptor.lock()),
            Request::GetBallots => to_value(self.acceptor.lock().get_ballots()),
            Request::Change(request) => Ok(self.handle_change(request, volume_id)?),
            Request::RaiseMinRelease { slots, order } => {
                self.supervisor.raise_min_release(&slots, &order);
                Ok(Value::Null)
            }
            Request::EraseVolume => to_value(self.erase_volume(volume_id, volume_id.as_slice())?),
            Request::GetRotationClaim => to_value(self.keyring.get_claim()?),
            Request::ClaimRotation { key_set, ballot } => {
                to_value(self.keyring.claim_rotation(&key_set, ballot)?)
            }
            Request::CommitRotation { key_set } => to_value(self.keyring.commit_rotation(&key_set)?),
        }?)
    }

    fn handle_change(&self, request: ChangeRequest, volume_id: Option<ArrayId>) -> Result<Value> {
        match request {
            ChangeRequest::CastVote { base, phase } => {
                return Ok(to_value(self.cast_vote(base, phase, false)?)?);
            }
            ChangeRequest::CastVoteWithoutDeadHosts { base, phase, is_takeover } => {
                return Ok(to_value(self.cast_vote(base, phase, is_takeover)?)?);
            }
            ChangeRequest::CastCompactVote(phase) => {
                let base = self.get_layout().context("the host has no layout")?;
                let phase = phase.restore_phase(&base, &self.keyring)?;
                return Ok(to_value(self.cast_vote(base, phase, false)?)?);
            }
            ChangeRequest::RenewDrain { margins } => return Ok(self.renew_drain(margins)?.into()),
            ChangeRequest::GetInstanceId => return Ok(self.instance_id.into()),
            ChangeRequest::ClaimHost { creation_id, base_generation } => {
                self.claim_host(creation_id, base_generation)?
            }
            ChangeRequest::ReleaseHost { creation_id } => self.release_host(creation_id),
            ChangeRequest::ClaimMemory { claim_id, bytes, step } => match step {
                Some(ClaimStep::Publish) => {
                    self.publish_memory_claim(volume_id, claim_id, bytes)?;
                    return Ok(self.boot_id.clone().into());
                }
                Some(ClaimStep::Check(amounts)) => {
                    return Ok(to_value(self.check_memory_claim(volume_id, claim_id, bytes, amounts)?)?);
                }
                None => {
                    self.publish_memory_claim(volume_id, claim_id, bytes)?;
                    self.check_memory_claim(volume_id, claim_id, bytes, None)?;
                }
            },
            ChangeRequest::ReserveStandbys { count } => {
                return Ok(to_value(self.supervisor.reserve_standbys(count))?);
            }
            ChangeRequest::DeclareDead { slot, join_segment } => {
                return Ok(self.supervisor.declare_dead_member(slot, join_segment).into());
            }
            ChangeRequest::AnnounceReboot { slots, drained_host } => {
                self.record_reboot(slots);
                self.record_drained_peer(drained_host)?;
            }
            ChangeRequest::EraseArrays { array_ids, max_epoch } => {
                max_epoch.map_or(Ok(()), |epoch| self.supervisor.check_no_signer(&array_ids, epoch))?;
                self.erase_volume(volume_id, &array_ids)?;
            }
            ChangeRequest::WipeArrays { array_ids, max_epoch: None } => {
                self.supervisor.wipe_arrays(&array_ids)
            }
            ChangeRequest::WipeArrays { array_ids, max_epoch: Some(epoch) } => {
                self.supervisor.wipe_unused_arrays(&array_ids, epoch)?
            }
            ChangeRequest::ConfirmErasure { array_ids } => {
                self.supervisor.wait_for_wiped_arrays(&array_ids)?
            }
            ChangeRequest::RecordMigration => self.record_migration(volume_id)?,
            ChangeRequest::RecordVolumeMigration { id } => self.record_migration(Some(id))?,
            ChangeRequest::GetVoterChallenges { arrays } => {
                return Ok(to_value(self.supervisor.collect_voter_challenges(&arrays))?);
            }
            ChangeRequest::Recover { orders } => self.supervisor.deliver_recover_orders(&orders),
            ChangeRequest::HoldDrain => self.hold_drain()?,
            ChangeRequest::CancelDrain => self.cancel_drain(),
            ChangeRequest::Undrain => self.undrain_host()?,
            ChangeRequest::Restart => self.check_restart()?,
        }
        Ok(Value::Null)
    }

    fn record_migration(&self, id: Option<ArrayId>) -> Result<()> {
        // These requests take no lock, so the host may have got a layout since the envelope's check.
        let volume = self.get_layout().and_then(|layout| layout.find_volume(id?));
        self.directory
            .record_host_migration(&self.config.name, &volume.context("the host does not have this volume")?)
    }

    /// Without a layout, only the enclaves can tell which volume the host serves, so they must be of `array_ids`.
    fn erase_volume(&self, volume_id: Option<ArrayId>, array_ids: &[ArrayId]) -> Result<()> {
        match self.get_layout() {
            Some(layout) => {
                self.creation.lock().check_claim(None)?;
                let is_named = |id: &ArrayId| array_ids.contains(id);
                let other = layout.list_live_volumes().into_iter().find(|volume| !is_named(&volume.id));
                if let Some(volume) = other {
                    bail!("the host also serves volume {}", volume.get_name());
                }
                self.supervisor.check_no_foreign_enclave(&layout.list_array_ids(|_| true))?;
            }
            None if self.deployment.local => {}
            None => self.supervisor.check_array_ids(array_ids)?,
        }
        volume_id.into_iter().for_each(|id| self.erased_volumes.lock().record_erasure(id));
        // A failed disk must not keep the shards alive, so its error is reported last.
        let mut removal_result = self.clear_plan();
        // Another directory may have been moved to this host's path.
        let state_path = self.directory.get_host_state_path(&self.config.name);
        if load_json::<Layout>(&state_path).ok().is_none_or(|saved| array_ids.contains(&saved.volume_id)) {
            removal_result = removal_result.and(remove_path(&state_path));
        }
        *self.layout.lock() = None;
        *self.layout_change.lock() = None;
        self.keyring.set_host_keys(&HostKeys::new());
        self.release_memory();
        *self.creation.lock() = Creation::default();
        self.supervisor.stop_all()?;
        removal_result
            .and(self.undrain_host())
            .context("the enclaves are erased, but the host's files remain")?;
        tracing::warn!("volume erased");
        Ok(())
    }
}
