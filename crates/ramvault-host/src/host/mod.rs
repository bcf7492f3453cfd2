//! The daemon on each machine: a supervisor behind a control listener and a metrics endpoint.

mod metrics;
mod service;

use std::fs::File;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use service::Service;

use crate::files::{create_private_directory, try_lock_file};
use crate::system::{set_nice_offset, shut_down_listener};
use crate::{AddressTranslator, ClusterDirectory, Deployment, Supervisor, raise_descriptor_limit};

/// Further connections are closed at once. One that does not authenticate holds its thread for 5 s at most.
const MAX_CONTROL_CONNECTIONS: usize = 64;
/// The status of 845 enclaves takes about 30 ms of CPU. At their priority, it outlasts the command's
/// timeout while hundreds of them are runnable.
const STATUS_NICE_OFFSET: i32 = -15;
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(5);

/// A running host. Dropping it kills its enclaves and keeps its state file.
pub struct Host {
    service: Arc<Service>,
    listener: Arc<TcpListener>,
    metrics_server: Option<Arc<tiny_http::Server>>,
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

        let address = config.resolve_address()?;
        let listener =
            Arc::new(TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?);
        let start_server = |address: &String| {
            tiny_http::Server::http(address).map_err(|error| anyhow!("cannot listen on {address}: {error}"))
        };
        let metrics_server = config.metrics_address.as_ref().map(start_server).transpose()?.map(Arc::new);
        let supervisor = Supervisor::new(directory, &config, address.ip(), translator)?;
        let service = Arc::new(Service::new(directory.clone(), deployment, config, supervisor)?);
        service.resume_slots()?;
        tracing::info!(name, %address, "host started");

        let is_stopping = Arc::new(AtomicBool::new(false));
        let mut host =
            Self { service, listener, metrics_server, is_stopping, threads: Vec::new(), _lock: lock };
        let listener = host.listener.clone();
        host.spawn_task(move |service, is_stopping| accept_connections(&listener, service, is_stopping));
        host.spawn_task(|service, is_stopping| {
            loop {
                thread::park_timeout(SYNCHRONIZATION_INTERVAL);
                if is_stopping.load(Ordering::Relaxed) {
                    return;
                }
                service.synchronize_layout();
            }
        });
        if let Some(server) = host.metrics_server.clone() {
            host.spawn_task(move |service, _| metrics::serve_requests(&server, service));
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
        shut_down_listener(&self.listener);
        self.metrics_server.iter().for_each(|server| server.unblock());
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            thread.join().ok();
        }
        self.service.supervisor.stop_all();
    }
}

fn accept_connections(listener: &TcpListener, service: &Arc<Service>, is_stopping: &AtomicBool) {
    set_nice_offset(STATUS_NICE_OFFSET);
    // Each connection's thread holds a clone, so the reference count is the number of connections.
    let permits = Arc::new(());
    let serve_connection = |stream: TcpStream| {
        let (service, permit) = (service.clone(), permits.clone());
        thread::Builder::new().spawn(move || {
            service.serve_connection(stream);
            drop(permit);
        })
    };
    while !is_stopping.load(Ordering::Relaxed) {
        let result = listener.accept().and_then(|(stream, peer)| {
            if Arc::strong_count(&permits) > MAX_CONTROL_CONNECTIONS {
                tracing::warn!(%peer, limit = MAX_CONTROL_CONNECTIONS, "too many control connections");
                return Ok(());
            }
            serve_connection(stream).map(drop)
        });
        if let Err(error) = result
            && !is_stopping.load(Ordering::Relaxed)
        {
            tracing::warn!(%error, "cannot accept a control connection");
            thread::sleep(Duration::from_millis(100));
        }
    }
}
