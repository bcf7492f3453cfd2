//! The lasting connections between each host and the controllers, and this host's own [`Controller`].
//!
//! Once per round a host sends its report, or `None` if that is unchanged, and gets its orders in reply.
//! One thread serves all sessions of a daemon, of which a controller has one per host.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use ramvault_control::{Controller, Group, MAX_CONTROLLER_COUNT, Orders, Plan, Report, SurveyAnswer};
use ramvault_enclave::control::PeerAnswer;
use ramvault_protocol::{ArrayId, Timestamp};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Service;
use super::healing::{IDLE_ROUND_INTERVAL, create_survey};
use super::synchronization::PEER_TIMEOUT;
use crate::SlotId;
use crate::control::{
    ChannelError, ControlChannel, Request, SessionChannel, generate_random_id, query_hosts,
};
use crate::deployment::MAX_HOST_COUNT;

/// Either side closes a session that is silent for this long.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAYS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
/// A survey takes up to 600 ms. With the interval of the polls, this stays below the lifetime of a report.
const POLLED_SURVEY_TIMEOUT: Duration = Duration::from_millis(1500);
/// A host's new session may arrive before its last one has timed out.
const MAX_SESSION_COUNT: usize = 2 * MAX_HOST_COUNT;
/// Fits about 20,000 slots.
const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// What the tasks of the sessions share.
pub(super) struct Sessions {
    /// Unset in a local cluster, which has no sessions.
    runtime: OnceLock<Handle>,
    stop_request: Notify,
    start_time: Instant,
    volume: Mutex<Option<VolumeController>>,
    /// This host's last report. Each round replaces it.
    report: watch::Sender<Arc<Report>>,
    /// The thread that waits for new orders.
    agent_thread: Mutex<Option<Thread>>,
    /// Each task that serves a session has a clone.
    session_permit: Arc<()>,
}

struct VolumeController {
    volume_id: ArrayId,
    plan: Arc<Plan>,
    controller: Controller,
    /// By host, its newest session.
    session_ids: BTreeMap<String, u64>,
}

impl Sessions {
    pub fn new() -> Arc<Self> {
        let (runtime, stop_request, volume, report, agent_thread, session_permit) = Default::default();
        let start_time = Instant::now();
        Arc::new(Self { runtime, stop_request, start_time, volume, report, agent_thread, session_permit })
    }

    /// The clock of the agent and the controller.
    pub fn get_time(&self) -> Timestamp {
        self.start_time.elapsed()
    }

    pub fn set_plan(&self, volume_id: ArrayId, plan: Arc<Plan>) {
        let create_controller = || {
            let (controller, session_ids) = (Controller::new(plan.clone()), BTreeMap::new());
            VolumeController { volume_id, plan: plan.clone(), controller, session_ids }
        };
        let mut guard = self.volume.lock();
        let volume = guard.get_or_insert_with(create_controller);
        volume.controller.set_plan(plan.clone());
        volume.plan = plan;
    }

    /// Each session ends at its next message.
    pub fn clear_plan(&self) {
        *self.volume.lock() = None;
    }

    pub fn expect_reboot(&self, slots: impl Iterator<Item = SlotId>) {
        if let Some(volume) = self.volume.lock().as_mut() {
            volume.controller.expect_reboot(self.get_time(), slots);
        }
    }

    /// Serves `host` in a task, so that the session takes none of the control port's connections.
    pub fn accept_session(self: &Arc<Self>, host: String, channel: ControlChannel) {
        let Some(runtime) = self.runtime.get() else { return };
        let (sessions, permit, session_id) =
            (self.clone(), self.session_permit.clone(), generate_random_id());
        self.volume
            .lock()
            .iter_mut()
            .for_each(|volume| _ = volume.session_ids.insert(host.clone(), session_id));
        runtime.spawn(async move {
            let _permit = permit;
            sessions.answer_reports(&host, session_id, channel).await.ok();
            sessions.update_session(&host, session_id, |volume| {
                volume.session_ids.remove(&host);
                volume.controller.handle_disconnect(&host);
            });
        });
    }

    /// Returns `None` once the session has been replaced, or the volume erased.
    fn update_session<T>(
        &self,
        host: &str,
        session_id: u64,
        update: impl FnOnce(&mut VolumeController) -> T,
    ) -> Option<T> {
        self.volume
            .lock()
            .as_mut()
            .filter(|volume| volume.session_ids.get(host) == Some(&session_id))
            .map(update)
    }

    async fn answer_reports(&self, host: &str, session_id: u64, channel: ControlChannel) -> Result<()> {
        let (mut channel, mut report) = (SessionChannel::new(channel)?, Report::default());
        loop {
            run_exchange(async {
                if let Some(changed) = channel.receive_json_up_to(MAX_MESSAGE_BYTES).await? {
                    report = changed;
                }
                let orders =
                    self.update_session(host, session_id, |VolumeController { controller, .. }| {
                        controller.handle_report(self.get_time(), host, &report);
                        controller.get_orders(host).clone()
                    });
                Ok(channel.send_json(&orders.context("the session has ended")?).await?)
            })
            .await?;
        }
    }
}

async fn run_exchange<T>(exchange: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(SESSION_TIMEOUT, exchange).await.map_err(|_| ChannelError::Timeout)?
}

impl Service {
    /// A host that the layout omits is admitted if `hosts.toml` lists it, because its orders tell it of the newer layout.
    pub(super) fn check_session(&self, host_name: &str) -> Result<()> {
        let plan = self.sessions.volume.lock().as_ref().map(|volume| volume.plan.clone());
        let plan = plan.context("the host has no volume")?;
        ensure!(
            plan.groups.iter().flat_map(Group::iter_hosts).any(|host| host == host_name)
                || self.load_deployment().hosts.iter().any(|host| host.name == host_name),
            "neither the layout nor hosts.toml lists the host of this session"
        );
        ensure!(
            Arc::strong_count(&self.sessions.session_permit) <= MAX_SESSION_COUNT,
            "the host already has {MAX_SESSION_COUNT} sessions"
        );
        Ok(())
    }

    pub(super) fn record_reboot(&self, slots: Vec<SlotId>) {
        let Some(layout) = self.get_layout() else { return };
        self.sessions.expect_reboot(slots.into_iter().filter(|&id| layout.has_slot(id)));
    }

    /// Lets the controller decide, and has the sessions send a new report. Returns when the next round is due.
    /// It takes no `change_lock`, so that a slow disk does not make the host look dead.
    pub fn run_report_round(&self) -> Instant {
        let (start_time, sessions) = (Instant::now(), &self.sessions);
        let plan = sessions.volume.lock().as_mut().map(|volume| {
            volume.controller.run_round(sessions.get_time());
            volume.plan.clone()
        });
        let Some(plan) = plan.filter(|plan| !plan.controllers.is_empty()) else {
            return start_time + IDLE_ROUND_INTERVAL;
        };
        sessions.report.send_replace(Arc::new(self.create_activity_report()));
        start_time + plan.get_round_interval()
    }

    /// Gives a controller that has a session the reports of the hosts that have none, if any host may run release
    /// 0.3.0. The layout lists no key for such a host.
    pub fn poll_reports(&self) {
        let Some(layout) = self.get_layout() else { return };
        let volume = self.sessions.volume.lock();
        let Some(volume_state) = volume.as_ref().filter(|volume| !volume.session_ids.is_empty()) else {
            return;
        };
        let (volume_id, plan) = (volume_state.volume_id, volume_state.plan.clone());
        let mut hosts = BTreeSet::from_iter(plan.groups.iter().flat_map(Group::iter_hosts));
        if hosts.iter().all(|&host| layout.host_keys.contains_key(host)) {
            return;
        }
        hosts.retain(|&host| !volume_state.session_ids.contains_key(host));
        let get_survey_slots =
            |&host: &&str| (host.to_owned(), volume_state.controller.get_orders(host).survey_slots.clone());
        let survey_slots =
            hosts.iter().map(get_survey_slots).filter(|(_, slots)| !slots.is_empty()).collect();
        drop(volume);
        let (results, mut surveys) = thread::scope(|scope| {
            let surveys = thread::Builder::new().spawn_scoped(scope, || self.poll_surveys(survey_slots));
            let results =
                query_hosts(self.create_peer_clients(|host| hosts.contains(host)), PEER_TIMEOUT, |client| {
                    Ok((client.host.name.clone(), client.send_request::<Report>(Request::GetHeartbeat)?))
                });
            (results, surveys.map(|handle| handle.join().expect("no survey panics")).unwrap_or_default())
        });
        let mut volume = self.sessions.volume.lock();
        let Some(volume) = volume.as_mut().filter(|volume| volume.volume_id == volume_id) else { return };
        for (host, mut report) in results.into_iter().flatten() {
            report.survey.extend(surveys.remove(&host).unwrap_or_default());
            if !volume.session_ids.contains_key(&host) {
                volume.controller.handle_polled_report(self.sessions.get_time(), &host, &report);
            }
        }
    }

    /// Has each host of `survey_slots` survey its slots there. The result omits a host whose request fails, because
    /// that tells nothing about the members.
    fn poll_surveys(
        &self,
        survey_slots: BTreeMap<String, Vec<SlotId>>,
    ) -> BTreeMap<String, Vec<SurveyAnswer>> {
        let clients = self.create_peer_clients(|host| survey_slots.contains_key(host));
        let results = query_hosts(clients, POLLED_SURVEY_TIMEOUT, move |client| {
            let slots = &survey_slots[&client.host.name];
            let answers: Vec<(usize, PeerAnswer)> =
                client.send_request(Request::SurveyMembers { slots: slots.clone() })?;
            Ok((client.host.name.clone(), create_survey(slots, &answers)))
        });
        results.into_iter().flatten().collect()
    }

    /// Has new orders end the calling thread's wait for its next round.
    pub fn register_agent_thread(&self) {
        *self.sessions.agent_thread.lock() = Some(thread::current());
    }

    /// Dropping the result ends all sessions.
    pub fn create_session_runtime(&self) -> Result<Runtime> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name("session-connect")
            .thread_keep_alive(Duration::ZERO)
            .build()
            .context("cannot create the runtime of the sessions")?;
        self.sessions.runtime.get_or_init(|| runtime.handle().clone());
        Ok(runtime)
    }

    /// Serves all sessions until [`Self::stop_sessions`]. It panics with any task that keeps one to a controller.
    pub fn run_sessions(self: &Arc<Self>, runtime: &Runtime) {
        runtime.block_on(async {
            let mut tasks =
                JoinSet::from_iter((0..MAX_CONTROLLER_COUNT).map(|index| self.clone().keep_session(index)));
            let sessions = self.sessions.clone();
            tasks.spawn(async move { sessions.stop_request.notified().await });
            tasks.join_next().await.transpose().expect("no task of a session panics");
        });
    }

    pub fn stop_sessions(&self) {
        self.sessions.stop_request.notify_one();
    }

    fn find_controller(&self, index: usize) -> Option<(ArrayId, String)> {
        let name = self.read_agent(|agent| agent.get_controllers().get(index).cloned())?;
        Some((self.sessions.volume.lock().as_ref()?.volume_id, name))
    }

    /// Keeps a session with the agent's controller at `index`.
    async fn keep_session(self: Arc<Self>, index: usize) {
        let (mut delay, mut next_attempt) = (RECONNECT_DELAYS.0, Instant::now());
        let mut reports = self.sessions.report.subscribe();
        while reports.changed().await.is_ok() {
            let Some(controller) = self.find_controller(index).filter(|_| next_attempt <= Instant::now())
            else {
                continue;
            };
            let start_time = Instant::now();
            let result = self.exchange_reports(index, &controller, &mut reports).await;
            if delay == RECONNECT_DELAYS.0
                && let Err(error) = result
            {
                tracing::info!(
                    controller = controller.1,
                    error = format!("{error:#}"),
                    "no session with a controller"
                );
            }
            let has_lasted = start_time.elapsed() > SESSION_TIMEOUT;
            delay = if has_lasted { RECONNECT_DELAYS.0 } else { (2 * delay).min(RECONNECT_DELAYS.1) };
            next_attempt = Instant::now() + delay;
        }
    }

    /// Returns without an error once the agent has another controller at `index`.
    async fn exchange_reports(
        self: &Arc<Self>,
        index: usize,
        controller: &(ArrayId, String),
        reports: &mut watch::Receiver<Arc<Report>>,
    ) -> Result<()> {
        let (service, (volume_id, name)) = (self.clone(), controller.clone());
        let open_session = move || {
            let mut client = service.create_client(service.load_deployment().get_host(&name)?);
            client.volume_id = Some(volume_id);
            client.open_session(&service.config.name)
        };
        let mut channel = SessionChannel::new(tokio::task::spawn_blocking(open_session).await??)?;
        let (mut sent_report, mut last_orders) = (None, Orders::default());
        while self.find_controller(index).as_ref() == Some(controller) {
            let report = reports.borrow_and_update().clone();
            let is_changed = sent_report.replace(report.clone()).is_none_or(|previous| previous != report);
            let orders: Orders = run_exchange(async {
                channel.send_json(&is_changed.then_some(report)).await?;
                Ok(channel.receive_json_up_to(MAX_MESSAGE_BYTES).await?)
            })
            .await?;
            if let Some(agent) = self.healing.agent.lock().as_mut() {
                agent.handle_orders(self.sessions.get_time(), &controller.1, orders.clone());
            }
            if (&orders.standbys, &orders.survey_slots) != (&last_orders.standbys, &last_orders.survey_slots)
            {
                self.sessions.agent_thread.lock().iter().for_each(Thread::unpark);
            }
            last_orders = orders;
            // The rounds end with the volume.
            if timeout(SESSION_TIMEOUT, reports.changed()).await.is_err() {
                break;
            }
        }
        Ok(())
    }
}
