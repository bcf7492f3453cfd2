//! Tells release 0.1.0 from the builds before it, which offer the same protocol version with another format.
//!
//! It runs one enclave of the build on this machine's loopback, in an empty array with keys of its own.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use mio::{Events, Poll};
use ramvault::Geometry;
use ramvault_channel::{BootKey, CredentialKey, Evidence, LocalNode, Measurement, PlatformKey, ReleaseKey};
use ramvault_enclave::control::{Assignment, ControlClient};
use ramvault_protocol::{Genesis, Identity, Slot, Timestamp};
use ramvault_transport::{Address, Endpoint, EndpointEvent, EndpointSetup};

const TRIAL_TIMEOUT: Duration = Duration::from_secs(20);
const TRIAL_POLL_INTERVAL: Duration = Duration::from_millis(10);
const TRIAL_SLOT: Slot = Slot(0);

/// Fails unless an enclave of the build starts, and opens a session with this program.
pub(super) fn run_trial_enclave(path: &Path, measurement: Measurement) -> Result<()> {
    let (mut control, stdin) = ControlClient::create_pair()?;
    let mut process = Command::new(path).stdin(stdin).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let credential_key = CredentialKey::generate();
    let result = assign_enclave(&mut control, measurement, &credential_key)
        .and_then(|(genesis, address)| open_session(&genesis, address, &credential_key));
    process.kill()?;
    process.wait()?;
    result
}

fn assign_enclave(
    control: &mut ControlClient,
    measurement: Measurement,
    credential_key: &CredentialKey,
) -> Result<(Genesis, Address)> {
    let (platform_key, release_key, release) = (PlatformKey::generate(), ReleaseKey::generate(), 1);
    let boot_key = control.get_boot_key(TRIAL_TIMEOUT)?;
    let address = control.listen(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)).into(), TRIAL_TIMEOUT)?;
    let absent_keys = std::iter::repeat_with(|| BootKey::generate().get_public_key());
    let founder_keys = [boot_key].into_iter().chain(absent_keys).take(Geometry::STANDARD.slot_count());
    let genesis = Genesis {
        geometry: Geometry::STANDARD,
        sector_count: 1,
        platform_key: platform_key.get_public_key(),
        release_key: release_key.get_public_key(),
        credential_key: credential_key.get_public_key(),
        min_release: release,
        founders: founder_keys.map(|key| Identity { key, release }).collect(),
    };
    let evidence = Evidence {
        quote: platform_key.sign_quote(measurement, boot_key),
        certificate: release_key.sign_release(measurement, release),
    };
    control.assign(Assignment::new(genesis.clone(), TRIAL_SLOT, evidence, Vec::new()), TRIAL_TIMEOUT)?;
    Ok((genesis, address))
}

fn open_session(genesis: &Genesis, address: Address, credential_key: &CredentialKey) -> Result<()> {
    let (mut poll, mut events, start) = (Poll::new()?, Events::with_capacity(8), Instant::now());
    let mut endpoint = Endpoint::new(EndpointSetup {
        node: Arc::new(LocalNode::client(credential_key)),
        genesis,
        addresses: vec![Some(address)],
        listener: None,
        registry: Arc::new(poll.registry().try_clone()?),
        endpoint_index: 0,
    })?;
    while !endpoint.is_connected(TRIAL_SLOT) {
        ensure!(start.elapsed() < TRIAL_TIMEOUT, "it opened no session within {TRIAL_TIMEOUT:?}");
        // An interrupted poll is repeated.
        poll.poll(&mut events, Some(TRIAL_POLL_INTERVAL)).ok();
        events.iter().for_each(|event| endpoint.handle_event(event));
        let now = Timestamp::ZERO + start.elapsed();
        while let Some(event) = endpoint.poll_event(now) {
            if let EndpointEvent::Refused { refusal, .. } = event {
                bail!(refusal);
            }
        }
        endpoint.handle_timeout(now);
        endpoint.flush(now);
    }
    Ok(())
}
