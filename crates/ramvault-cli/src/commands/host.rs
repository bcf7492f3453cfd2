//! `ramvault host`.

use std::sync::Arc;

use ramvault_harness::proxy::{FaultRates, Proxy, ProxyConfig};
use ramvault_host::{Deployment, Host, initialize_logging};

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,

    /// This machine's name in DIR/hosts.toml
    #[arg(long)]
    name: String,

    /// Log to standard error, not to DIR/hosts/NAME/host.log
    #[arg(long)]
    log_to_stderr: bool,

    /// Set by `up --hostile`
    #[arg(long, hide = true)]
    hostile: Option<FaultRates>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // A closed terminal, a log rotation and a limit on file size must not end the host.
    for signal in [libc::SIGHUP, libc::SIGXFSZ] {
        // SAFETY: Ignoring a signal runs no code.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    // With huge pages, the allocator's heaps for two threads per enclave take four times the memory
    // (journal/command-times.md). An enclave turns them on again for its table.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    // Each request has a new thread, and glibc would keep the peak of up to 8 heaps per core (journal/controller.md).
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` has no preconditions.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 2)
    };
    let directory = arguments.cluster.get_directory();
    let name = Deployment::load(&directory.get_deployment_path())?.get_host(&arguments.name)?.name.clone();
    let log_path = directory.get_log_path(&name);
    initialize_logging((!arguments.log_to_stderr).then_some(&log_path))?;
    // The default hook blocks while standard error is a full pipe.
    std::panic::set_hook(Box::new(|panic| tracing::error!(%panic, "a thread panicked")));
    let start_proxy = |rates| Proxy::start(ProxyConfig { rates, ..ProxyConfig::default() });
    let proxy = arguments.hostile.map(start_proxy).transpose()?;
    let host = match proxy {
        // Enclaves are reachable only through the proxy, so they end with this process as it does.
        Some(proxy) => Host::start(&directory, &name, Some(Arc::new(proxy))),
        None => Host::start_daemon(&directory, &name),
    };
    // `restart-host` refers the operator to the log.
    let host =
        host.inspect_err(|error| tracing::error!(error = format!("{error:#}"), "the host cannot start"))?;
    host.wait_for_exit_request();
    Ok(())
}
