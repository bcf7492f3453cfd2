//! Whether a waiting standby could take over. It waits through any outage, also for a volume that has been erased.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ramvault::{Addresses, Credential, Volume};

/// A standby that finds no signer has attached by then.
const FIRST_PROBE_DELAY: Duration = Duration::from_secs(1);
/// A probe opens a session with every enclave, and makes the signer test every home.
const READY_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const FAILED_PROBE_INTERVAL: Duration = Duration::from_secs(10);

/// False until a probe has succeeded.
#[derive(Clone, Default)]
pub struct StandbyReadiness(Arc<AtomicBool>);

impl StandbyReadiness {
    /// Logs each failed probe, and the first success after one.
    pub async fn watch_volume(&self, credential: &Credential, addresses: &Addresses) -> Infallible {
        tokio::time::sleep(FIRST_PROBE_DELAY).await;
        loop {
            let result = Volume::probe(credential, addresses).await;
            let was_ready = self.0.swap(result.is_ok(), Ordering::Relaxed);
            match &result {
                Ok(_) if was_ready => {}
                Ok(_) => tracing::info!("the standby is ready to take over"),
                Err(error) => tracing::warn!(
                    "the standby is not ready: {error}; if the volume was erased or restored, restart it with the \
                     current credential and addresses"
                ),
            }
            tokio::time::sleep(if result.is_ok() { READY_PROBE_INTERVAL } else { FAILED_PROBE_INTERVAL })
                .await;
        }
    }

    pub fn encode_metrics(&self) -> String {
        format!(
            "# HELP ramvault_standby_ready Whether the last probe reached every array that can serve.\n\
             # TYPE ramvault_standby_ready gauge\n\
             ramvault_standby_ready {}\n",
            u8::from(self.0.load(Ordering::Relaxed))
        )
    }
}
