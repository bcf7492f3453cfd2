//! The daemon on each machine: a supervisor behind a control listener, a metrics endpoint and a relay.

mod listener;
mod metrics;
mod metrics_server;
mod service;

use std::fs::File;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use listener::accept_connections;
use metrics_server::MetricsServer;
use ramvault_transport::serve_relay_connection;
use service::Service;

use crate::files::{create_private_directory, try_lock_file};
use crate::system::{set_nice_offset, shut_down_listener};
use crate::{AddressTranslator, ClusterDirectory, Deployment, Supervisor, raise_descriptor_limit};

/// Further connections are closed at once. One that does not authenticate holds its thread for 5 s at most.
const MAX_CONTROL_CONNECTIONS: usize = 64;
/// A signer needs one.
const MAX_RELAY_CONNECTIONS: usize = 32;
/// The status of 845 enclaves takes about 30 ms of CPU. At their priority, it outlasts the command's
/// timeout while hundreds of them are runnable.
const STATUS_NICE_OFFSET: i32 = -15;
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(5);

/// A running host. Dropping it kills its enclaves and keeps its state file.
pub struct Host {
    service: Arc<Service>,
    listeners: Vec<Arc<TcpListener>>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    _lock: File,
}

impl Host {
    /// Starts the host `name` of the directory's `hosts.toml`, and resumes the slots of its state file.
    pub fn start(
        directory: &ClusterDirectory,
        name: &str,
        translator: Option<Arc<dyn AddressTranslator>>,
    ) -> Result<Self> {
        let deployment = Deployment::load(&directory.get_deployment_path())?;
        let config = deployment.get_host(name)?.clone();
        raise_descriptor_limit().context("cannot raise the limit on open files")?;
        create_private_directory(&directory.get_host_path(&config.name))?;
        let lock = try_lock_file(&directory.get_host_lock_path(&config.name))?
            .with_context(|| format!("host {name} is already running in {}", directory.path().display()))?;

        let address = config.resolve_address(directory.find_enclave_ip(&config.name))?;
        let bind_listener = |address| {
            TcpListener::bind(address).map(Arc::new).with_context(|| format!("cannot listen on {address}"))
        };
        let listener = bind_listener(address)?;
        let relay = config.get_relay(address.ip());
        let relay_listener = relay.as_ref().map(|relay| bind_listener(relay.address)).transpose()?;
        let metrics_server = config.metrics_address.as_deref().map(MetricsServer::bind).transpose()?;
        let supervisor = Supervisor::new(directory, &config, address.ip(), translator)?;
        let service = Arc::new(Service::new(directory.clone(), deployment, config, supervisor)?);
        service.resume_slots()?;
        tracing::info!(name, %address, "host started");

        let is_stopping = Arc::new(AtomicBool::new(false));
        let metrics_listener = metrics_server.as_ref().map(MetricsServer::get_listener);
        let listeners = relay_listener.iter().chain([&listener]).cloned().chain(metrics_listener).collect();
        let mut host = Self { service, listeners, is_stopping, threads: Vec::new(), _lock: lock };
        host.spawn_task(move |service, is_stopping| {
            set_nice_offset(STATUS_NICE_OFFSET);
            let service = service.clone();
            accept_connections(&listener, ("control", MAX_CONTROL_CONNECTIONS), is_stopping, move |stream| {
                service.serve_connection(stream);
            });
        });
        if let Some((relay, listener)) = relay.zip(relay_listener) {
            host.spawn_task(move |_, is_stopping| {
                accept_connections(&listener, ("relay", MAX_RELAY_CONNECTIONS), is_stopping, move |stream| {
                    if let Err(error) = serve_relay_connection(stream, &relay) {
                        tracing::info!(%error, "a relay connection failed");
                    }
                });
            });
        }
        host.spawn_task(|service, is_stopping| {
            loop {
                thread::park_timeout(SYNCHRONIZATION_INTERVAL);
                if is_stopping.load(Ordering::Relaxed) {
                    return;
                }
                service.synchronize_layout();
            }
        });
        if let Some(server) = metrics_server {
            host.spawn_task(move |service, is_stopping| {
                let service = service.clone();
                server.serve_requests(is_stopping, move || metrics::encode_metrics(&service));
            });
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

    fn spawn_task(&mut self, task: impl FnOnce(&Arc<Service>, &AtomicBool) + Send + 'static) {
        let (service, is_stopping) = (self.service.clone(), self.is_stopping.clone());
        self.threads.push(thread::spawn(move || task(&service, &is_stopping)));
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.listeners.iter().for_each(|listener| shut_down_listener(listener));
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            thread.join().ok();
        }
        self.service.supervisor.stop_all();
    }
}
