//! Keeps a host on one IP address when its name gets further records. Another would replace all its enclaves.

use std::cmp::Reverse;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::deployment::resolve_addresses;
use crate::files::{load_json, save_json_with_checksum};
use crate::supervisor::SocketNames;
use crate::{ClusterDirectory, HostConfig, PortReservation};

const FILE_NAME: &str = "listen.json";

/// Behind NAT, the layout has only the advertised address.
#[derive(Serialize, Deserialize)]
struct ListenFile {
    ip: IpAddr,
}

fn load_listen_ip(directory: &ClusterDirectory, config: &HostConfig) -> Option<IpAddr> {
    Some(load_json::<ListenFile>(&directory.get_host_path(&config.name).join(FILE_NAME)).ok()?.ip)
}

pub(super) fn choose_listen_address(directory: &ClusterDirectory, config: &HostConfig) -> Result<SocketAddr> {
    if config.advertised_address.is_none() {
        return config.resolve_address(directory.find_enclave_ip(&config.name));
    }
    let ports = SocketNames::new_for_adoption(directory, &config.name)?.list_enclave_ports()?;
    let count_listeners = |ip| {
        let results = ports.iter().map(|&port| PortReservation::reserve_address(SocketAddr::new(ip, port)));
        results.filter_map(Result::err).filter(|error| error.kind() == ErrorKind::AddrInUse).count()
    };
    let previous_ip = load_listen_ip(directory, config).or_else(|| directory.find_enclave_ip(&config.name));
    let ips = resolve_addresses(&config.address)?.into_iter().map(|address| address.ip());
    config.resolve_address(
        ips.min_by_key(|&ip| (ip.is_loopback(), Reverse(count_listeners(ip)), Some(ip) != previous_ip)),
    )
}

/// A host whose disk is full must still start.
pub(super) fn save_listen_ip(directory: &ClusterDirectory, config: &HostConfig, ip: IpAddr) {
    let path = directory.get_host_path(&config.name).join(FILE_NAME);
    if config.advertised_address.is_some()
        && load_listen_ip(directory, config) != Some(ip)
        && let Err(error) = save_json_with_checksum(&path, &ListenFile { ip }, 0o600)
    {
        tracing::warn!(error = format!("{error:#}"), "cannot save the listen address");
    }
}
