//! One slot of a host: what it should run, its members, and when it starts a blank one.

use std::net::SocketAddr;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ramvault_channel::ReleaseCertificate;
use ramvault_protocol::{ArrayId, Backoff};

use super::dead_members::DeadMembers;
use super::discovery::EnclaveLabel;
use super::enclave::HostedMember;
use super::leave::LeaveCause;
use super::successor::ReplacementMethod;
use crate::{ArrayLayout, ArrayRole, SlotId};

/// A member that fails sooner than this after its start has crashed.
const MIN_HEALTHY_UPTIME: Duration = Duration::from_secs(2);
/// More consecutive crashes than this are a crash loop.
const IMMEDIATE_RESTART_COUNT: u32 = 3;
/// More consecutive exits than this, each before the member was a settled voter, are an exit loop.
const MAX_EARLY_EXIT_COUNT: u32 = 8;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

fn compute_backoff(crash_count: u32) -> Duration {
    match crash_count.checked_sub(IMMEDIATE_RESTART_COUNT + 1) {
        None => Duration::ZERO,
        Some(doubling_count) => Backoff::new(FIRST_BACKOFF, MAX_BACKOFF).get_delay(doubling_count),
    }
}

fn describe_exit_loop(last_status: Option<ExitStatus>) -> &'static str {
    match last_status {
        Some(status) if status.signal() == Some(libc::SIGKILL) => {
            "its enclaves keep being killed; see the kernel's log for the OOM killer"
        }
        Some(status) if status.success() => {
            "its enclaves keep giving up before they vote; check the host's network"
        }
        _ => "its enclaves keep exiting before they vote; see the host's log",
    }
}

fn is_settled_voter(member: &HostedMember) -> bool {
    member.get_uptime() >= MIN_HEALTHY_UPTIME && member.is_voter()
}

pub(super) enum Intent {
    /// The slot is only reserved, or was adopted and no layout has arrived yet.
    Keep,
    Run(Target),
    /// The layout omits the slot.
    Vacate,
}

#[derive(Clone)]
pub(super) struct Target {
    pub certificate: ReleaseCertificate,
    pub label: EnclaveLabel,
    /// Whether its member starts in an enclave that other slots may share.
    pub is_shared: bool,
    /// Absent for an initial member until its volume has a layout.
    pub array: Option<(ArrayId, Arc<ArrayLayout>)>,
}

impl Target {
    pub fn is_home(&self) -> bool {
        self.array.as_ref().is_some_and(|(_, array)| array.role == ArrayRole::Home)
    }

    pub fn has_standbys(&self) -> bool {
        self.array.as_ref().is_some_and(|(_, array)| !array.standbys.is_empty())
    }

    pub fn may_share_array(&self, member: &HostedMember) -> bool {
        let array_ids = self.array.as_ref().zip(member.get_array_id());
        array_ids.is_none_or(|((expected, _), actual)| *expected == actual)
    }

    pub fn is_served_by(&self, member: &HostedMember) -> bool {
        member.enclave.get_view().serves_target(self.label) && self.may_share_array(member)
    }
}

pub(super) struct SlotState {
    pub id: SlotId,
    pub advertised_address: SocketAddr,
    pub listen_address: SocketAddr,
    pub intent: Intent,
    /// More than one while a successor fills, or if a member was adopted after another had started.
    pub members: Vec<HostedMember>,
    pub replacement_method: ReplacementMethod,
    /// The earliest time of the next start.
    pub start_time: Instant,
    pub start_count: u64,
    pub dead_members: DeadMembers,
    /// Set only by fault tests, until the next target or exit: as on a hostile host, its member replaces any silent member.
    pub omits_dead_members: bool,
    /// Consecutive crashes, and the cause of the last.
    crash_count: u32,
    crash_cause: String,
    /// Unlike `crash_count`, it includes kills, and exits late in a refill.
    early_exit_count: u32,
    /// That of the last of them. Only the parent of a process learns it.
    last_exit_status: Option<ExitStatus>,
}

impl SlotState {
    pub fn new(id: SlotId, listen_address: SocketAddr, advertised_address: SocketAddr) -> Self {
        Self {
            id,
            advertised_address,
            listen_address,
            intent: Intent::Keep,
            members: Vec::new(),
            replacement_method: ReplacementMethod::default(),
            start_time: Instant::now(),
            start_count: 0,
            dead_members: DeadMembers::default(),
            omits_dead_members: false,
            crash_count: 0,
            crash_cause: String::new(),
            early_exit_count: 0,
            last_exit_status: None,
        }
    }

    pub fn get_target(&self) -> Option<&Target> {
        if let Intent::Run(target) = &self.intent { Some(target) } else { None }
    }

    /// Returns whether its member waits for a layout that has its volume.
    pub fn is_initial_member(&self) -> bool {
        self.get_target().is_some_and(|target| target.array.is_none())
    }

    /// Set `listen_address` first.
    pub fn set_target(
        &mut self,
        certificate: &ReleaseCertificate,
        array: Option<(ArrayId, Arc<ArrayLayout>)>,
        is_shared: bool,
    ) {
        let label = EnclaveLabel::new(certificate, self.listen_address);
        if self.get_target().is_none_or(|target| target.label != label) {
            (self.crash_count, self.start_time) = (0, Instant::now());
            (self.replacement_method, self.early_exit_count) = Default::default();
        }
        self.omits_dead_members = false;
        self.intent = Intent::Run(Target { certificate: certificate.clone(), label, is_shared, array });
    }

    /// Returns why the layout needs `member` to leave.
    pub fn get_leave_cause(&self, member: &HostedMember) -> Option<LeaveCause> {
        match &self.intent {
            Intent::Keep => None,
            Intent::Run(target) => (!target.is_served_by(member)).then_some(LeaveCause::Replaced),
            Intent::Vacate => Some(LeaveCause::Moved),
        }
    }

    /// Returns why the last start failed, while starts keep failing. `member` is the result of the last one.
    pub fn get_start_failure_cause(&self, member: Option<&HostedMember>) -> Option<&str> {
        let is_recovered = member.is_some_and(|member| member.get_uptime() >= MIN_HEALTHY_UPTIME);
        (self.crash_count > IMMEDIATE_RESTART_COUNT && !is_recovered).then_some(&self.crash_cause)
    }

    /// Returns the cause while the slot's members keep ending, until one is a settled voter.
    pub fn get_exit_loop_cause(&self) -> Option<&'static str> {
        let is_recovered = || self.members.iter().any(is_settled_voter);
        (self.early_exit_count > MAX_EARLY_EXIT_COUNT && !is_recovered())
            .then_some(describe_exit_loop(self.last_exit_status))
    }

    /// Schedules the start that follows an end that the host did not ask for. `status` is that of an exited enclave.
    pub fn handle_failure(&mut self, member: &HostedMember, status: Option<ExitStatus>) {
        self.last_exit_status = status;
        self.early_exit_count =
            if is_settled_voter(member) { 0 } else { self.early_exit_count.saturating_add(1) };
        if self.early_exit_count > MAX_EARLY_EXIT_COUNT && self.get_target().is_some_and(Target::has_standbys)
        {
            // Each `Join` would begin a new occupancy, for which a standby must start over.
            self.dead_members = DeadMembers::default();
        }
        self.schedule_restart(member.get_refusal(), status, member.get_uptime());
    }

    /// Counts a crash if the slot's member, or the shared enclave that it would have got, failed after a short `uptime`.
    pub fn schedule_restart(
        &mut self,
        refusal: Option<String>,
        status: Option<ExitStatus>,
        uptime: Duration,
    ) {
        // A kill from outside says nothing about the next start, however often it happens.
        let crash_status = status.filter(|status| status.signal() != Some(libc::SIGKILL));
        match refusal.or(crash_status.map(|status| status.to_string())) {
            Some(cause) if uptime < MIN_HEALTHY_UPTIME => self.record_crash(cause, Duration::ZERO),
            _ => (self.crash_count, self.start_time) = (0, Instant::now()),
        }
    }

    /// Schedules the next attempt after no process could be started.
    pub fn handle_start_error(&mut self, error: &anyhow::Error) {
        self.record_crash(format!("{error:#}"), FIRST_BACKOFF);
    }

    fn record_crash(&mut self, cause: String, min_backoff: Duration) {
        self.crash_count = self.crash_count.saturating_add(1);
        let backoff = compute_backoff(self.crash_count).max(min_backoff);
        tracing::warn!(
            array = self.id.array,
            slot = self.id.slot,
            cause,
            ?backoff,
            "enclave failed to start"
        );
        (self.crash_cause, self.start_time) = (cause, Instant::now() + backoff);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_kill_is_blamed_on_the_oom_killer() {
        let statuses = [Some(libc::SIGKILL), Some(0), Some(libc::SIGABRT), None];
        let causes = statuses.map(|status| describe_exit_loop(status.map(ExitStatus::from_raw)));
        assert_eq!(causes.map(|cause| cause.contains("OOM")), [true, false, false, false]);
    }

    #[test]
    fn only_a_crash_loop_backs_off() {
        let backoffs = [0, 3, 4, 5, 11, u32::MAX].map(|crash_count| compute_backoff(crash_count).as_millis());
        assert_eq!(backoffs, [0, 0, 50, 100, 5000, 5000]);
    }
}
