//! The daemon on each machine: a supervisor behind a control listener and a metrics endpoint.

mod build_recovery;
mod listen_address;
mod listener;
mod lock;
mod metrics;
mod metrics_server;
mod service;

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use listen_address::{choose_listen_address, save_listen_ip};
use listener::accept_connections;
use lock::HostLock;
pub use metrics_server::MetricsServer;
use service::Service;

use crate::control::Keyring;
use crate::supervisor::EnclaveLifetime;
use crate::system::{bind_listener, set_nice_offset, shut_down_listener};
use crate::threads::{STATUS_NICE_OFFSET, spawn_restarting_thread};
use crate::{AddressTranslator, ClusterDirectory, Deployment, Supervisor, raise_descriptor_limit};

/// Further connections are closed at once. One that does not authenticate holds its thread for 5 s at most.
const MAX_CONTROL_CONNECTIONS: usize = 64;
const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const REPORT_POLL_INTERVAL: Duration = Duration::from_secs(1);
const LOSS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(5);
const BUILD_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// After a failed download, which may have transferred the whole build to a full disk.
const BUILD_RETRY_DELAY: Duration = Duration::from_secs(3);

/// A running host. Dropping it keeps its state file.
pub struct Host {
    service: Arc<Service>,
    listeners: Vec<Arc<TcpListener>>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    _lock: HostLock,
}

impl Host {
    /// Starts the host `name` of the directory's `hosts.toml`, and resumes the slots of its state file.
    /// Its enclaves end with it or with this process.
    pub fn start(
        directory: &ClusterDirectory,
        name: &str,
        translator: Option<Arc<dyn AddressTranslator>>,
    ) -> Result<Self> {
        Self::start_with_lifetime(directory, name, translator, EnclaveLifetime::EndsWithHost)
    }

    /// Like [`Self::start`], but it adopts its running enclaves, and they outlive it. It must have the process
    /// to itself, because it changes the process's `oom_score_adj` and reaps its children.
    pub fn start_daemon(directory: &ClusterDirectory, name: &str) -> Result<Self> {
        crate::files::enable_write_timeout();
        Self::start_with_lifetime(directory, name, None, EnclaveLifetime::Independent)
    }

    fn start_with_lifetime(
        directory: &ClusterDirectory,
        name: &str,
        translator: Option<Arc<dyn AddressTranslator>>,
        lifetime: EnclaveLifetime,
    ) -> Result<Self> {
        let deployment = Deployment::load(&directory.get_deployment_path())?;
        let config = deployment.get_host(name)?.clone();
        raise_descriptor_limit().context("cannot raise the limit on open files")?;
        let lock = HostLock::acquire(directory, &config.name)?;

        let keyring = Keyring::load_for_host(directory, &config.name)?;
        let host_key = keyring.get_own_fingerprint();
        directory.check_geometry(&config.name)?;
        directory.check_enclave_releases(&config.name)?;

        let address = choose_listen_address(directory, &config)?;
        let listener =
            Arc::new(bind_listener(address).with_context(|| format!("cannot listen on {address}"))?);
        save_listen_ip(directory, &config, address.ip());
        let metrics_server = config.metrics_address.as_deref().map(MetricsServer::bind).transpose()?;
        let supervisor =
            Supervisor::new(directory, &config, address.ip(), translator, lifetime, !deployment.local)?;
        let service =
            Arc::new(Service::new(directory.clone(), deployment, config, address.ip(), keyring, supervisor)?);
        service.resume_slots()?;
        tracing::info!(name, %address, host_key, "host started");

        let is_stopping = Arc::new(AtomicBool::new(false));
        let metrics_listener = metrics_server.as_ref().map(MetricsServer::get_listener);
        let listeners = metrics_listener.into_iter().chain([listener.clone()]).collect();
        let mut host = Self { service, listeners, is_stopping, threads: Vec::new(), _lock: lock };
        host.spawn_task("control", move |service, is_stopping| {
            set_nice_offset(STATUS_NICE_OFFSET);
            let service = service.clone();
            accept_connections(
                &listener,
                ("control", MAX_CONTROL_CONNECTIONS),
                is_stopping,
                move |stream, admission| {
                    service.serve_connection(stream, admission);
                },
            );
        })?;
        // After the listener, because hosts that start together ask each other.
        host.spawn_task("votes", |service, _| service.recover_votes())?;
        host.spawn_periodic_task("health", LOSS_CHECK_INTERVAL, Service::check_for_lost_arrays)?;
        host.spawn_periodic_task("synchronization", SYNCHRONIZATION_INTERVAL, Service::synchronize_layout)?;
        host.spawn_periodic_task("local-state", SYNCHRONIZATION_INTERVAL, Service::refresh_local_state)?;
        host.spawn_periodic_task("drains", DRAIN_CHECK_INTERVAL, |service| {
            service.confirm_resumed_layout();
            service.retry_drain_check();
            service.expire_drained_peers();
        })?;
        host.spawn_task("agent", |service, is_stopping| {
            service.register_agent_thread();
            run_rounds(is_stopping, || service.run_agent_round());
        })?;
        if !host.service.is_local() {
            host.spawn_periodic_task("join-leases", LEASE_CHECK_INTERVAL, Service::renew_join_leases)?;
            host.spawn_periodic_task("report-polls", REPORT_POLL_INTERVAL, Service::poll_reports)?;
            host.spawn_task("reports", |service, is_stopping| {
                set_nice_offset(STATUS_NICE_OFFSET);
                run_rounds(is_stopping, || service.run_report_round());
            })?;
            let runtime = host.service.create_session_runtime()?;
            host.spawn_task("sessions", move |service, _| {
                set_nice_offset(STATUS_NICE_OFFSET);
                service.run_sessions(&runtime);
            })?;
        }
        let directory = directory.clone();
        host.spawn_periodic_task("builds", BUILD_CHECK_INTERVAL, move |service| {
            if !build_recovery::recover_builds(service, &directory) {
                thread::park_timeout(BUILD_RETRY_DELAY);
            }
        })?;
        if let Some(server) = metrics_server {
            host.spawn_task("metrics", move |service, is_stopping| {
                let service = service.clone();
                server.serve_requests(is_stopping, move || metrics::encode_metrics(&service));
            })?;
        }
        Ok(host)
    }

    pub fn supervisor(&self) -> &Supervisor {
        &self.service.supervisor
    }

    /// Returns when `down` has erased a local cluster. A deployed host runs until it is killed.
    pub fn wait_for_exit_request(&self) {
        self.service.wait_for_exit_request();
    }

    fn spawn_task(
        &mut self,
        name: &str,
        task: impl Fn(&Arc<Service>, &AtomicBool) + Send + 'static,
    ) -> Result<()> {
        let (service, is_stopping) = (self.service.clone(), self.is_stopping.clone());
        self.threads.push(spawn_restarting_thread(name, move || task(&service, &is_stopping))?);
        Ok(())
    }

    fn spawn_periodic_task(
        &mut self,
        name: &str,
        interval: Duration,
        task: impl Fn(&Service) + Send + 'static,
    ) -> Result<()> {
        self.spawn_task(name, move |service, is_stopping| {
            while !is_stopping.load(Ordering::Relaxed) {
                thread::park_timeout(interval);
                if !is_stopping.load(Ordering::Relaxed) {
                    task(service);
                }
            }
        })
    }
}

/// `run_round` returns when the next is due.
fn run_rounds(is_stopping: &AtomicBool, run_round: impl Fn() -> Instant) {
    while !is_stopping.load(Ordering::Relaxed) {
        thread::park_timeout(run_round().saturating_duration_since(Instant::now()));
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.service.stop_sessions();
        self.listeners.iter().for_each(|listener| shut_down_listener(listener));
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            thread.join().ok();
        }
        // A control connection may keep the service alive.
        self.service.supervisor.shut_down();
    }
}
