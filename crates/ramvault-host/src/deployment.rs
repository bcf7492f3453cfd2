//! The deployment file, `hosts.toml`: the hosts of a cluster and their failure domains.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::files::{FORMAT_VERSION, FormatHeader, write_atomically};

pub(crate) const MAX_HOST_COUNT: usize = 1024;
const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    format_version: u32,
    /// Marks the cluster of `ramvault up`: one failure domain suffices, and `down` ends the host process.
    /// It has no effect in a file with several hosts.
    #[serde(default)]
    pub local: bool,
    #[serde(rename = "host")]
    pub hosts: Vec<HostConfig>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    pub name: String,
    /// Hosts that can fail together have the same domain.
    pub domain: String,
    /// `HOSTNAME:PORT` of the control listener. Enclaves listen on the same IP address.
    pub address: String,
    /// Behind NAT, the `HOSTNAME:PORT` at which other machines reach `address`. They reach the enclaves
    /// at its IP address, on unchanged ports.
    pub advertised_address: Option<String>,
    /// The first and last port for enclaves. The kernel picks ports if this is absent.
    pub ports: Option<[u16; 2]>,
    /// Has no effect. Files of release 0.3.0 may set it.
    pub relay_port: Option<u16>,
    /// `HOSTNAME:PORT` of the Prometheus endpoint, which is off if this is absent.
    pub metrics_address: Option<String>,
    /// Caps the memory that placement and successors may use, below what the host reports as available.
    pub memory_mib: Option<u32>,
}

impl Deployment {
    /// Describes one host on this machine.
    pub fn new_local(address: SocketAddr, metrics_address: SocketAddr) -> Self {
        let host = HostConfig {
            name: crate::local::LOCAL_HOST_NAME.to_owned(),
            domain: crate::local::LOCAL_HOST_NAME.to_owned(),
            address: address.to_string(),
            advertised_address: None,
            ports: None,
            relay_port: None,
            metrics_address: Some(metrics_address.to_string()),
            memory_mib: None,
        };
        Self { format_version: FORMAT_VERSION, local: true, hosts: vec![host] }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text =
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid deployment file {}", path.display()))
    }

    /// Parses and validates a file. Letter case is insignificant in keys and values, so that
    /// `Rack-A` and `rack-a` cannot pass for two failure domains.
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.to_lowercase();
        toml::from_str::<FormatHeader>(&text)?.validate()?;
        let mut deployment: Self = toml::from_str(&text)?;
        deployment.validate()?;
        // A file that began as that of `up` may keep the line, and the limit per failure domain must hold.
        deployment.local &= deployment.hosts.len() == 1;
        Ok(deployment)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_atomically(path, toml::to_string(self)?.as_bytes(), 0o644)
    }

    pub fn get_host(&self, name: &str) -> Result<&HostConfig> {
        self.hosts.iter().find(|host| host.name.eq_ignore_ascii_case(name)).with_context(|| {
            let names: Vec<_> = self.hosts.iter().map(|host| host.name.as_str()).collect();
            format!("hosts.toml has no host named {name:?}; it lists {}", names.join(", "))
        })
    }

    fn validate(&self) -> Result<()> {
        let host_count = self.hosts.len();
        ensure!(
            (1..=MAX_HOST_COUNT).contains(&host_count),
            "the file lists {host_count} hosts; expected 1 to {MAX_HOST_COUNT}"
        );
        let (mut names, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for host in &self.hosts {
            host.validate().with_context(|| format!("host {:?}", host.name))?;
            ensure!(names.insert(&host.name), "host name {:?} is listed twice", host.name);
            let address = host.get_public_address();
            ensure!(addresses.insert(address), "address {address:?} is listed twice");
        }
        Ok(())
    }
}

impl HostConfig {
    pub(crate) fn get_memory_limit_bytes(&self) -> Option<u64> {
        self.memory_mib.map(|mib| u64::from(mib) << 20)
    }

    pub fn get_port_range(&self) -> Option<RangeInclusive<u16>> {
        self.ports.map(|[first, last]| first..=last)
    }

    /// Returns the `HOSTNAME:PORT` that commands and other hosts connect to.
    pub fn get_public_address(&self) -> &str {
        self.advertised_address.as_ref().unwrap_or(&self.address)
    }

    /// Returns the IP address at which others reach this host's enclaves, if it differs from the bound one.
    pub fn resolve_advertised_ip(&self) -> Result<Option<IpAddr>> {
        let Some(address) = &self.advertised_address else { return Ok(None) };
        let context = || format!("cannot resolve advertised_address {address:?}");
        Ok(Some(address.to_socket_addrs().with_context(context)?.next().with_context(context)?.ip()))
    }

    /// Returns every address at which this host may be reachable.
    pub fn resolve_public_addresses(&self) -> Result<Vec<SocketAddr>> {
        resolve_addresses(self.get_public_address())
    }

    /// Returns the address to listen on: one of `address` that belongs to this machine. `enclave_ip`, where the
    /// host's enclaves already are, comes first, so that a new DNS record does not move them.
    pub fn resolve_address(&self, enclave_ip: Option<IpAddr>) -> Result<SocketAddr> {
        let mut addresses = resolve_addresses(&self.address)?;
        addresses.sort_by_key(|address| (Some(address.ip()) != enclave_ip, address.ip().is_loopback()));
        let is_local = |address: &&SocketAddr| UdpSocket::bind((address.ip(), 0)).is_ok();
        // Without a local address, binding the first one reports the cause.
        Ok(*addresses.iter().find(is_local).unwrap_or(&addresses[0]))
    }

    fn validate(&self) -> Result<()> {
        validate_name("name", &self.name)?;
        validate_name("domain", &self.domain)?;
        let advertised = self.advertised_address.iter().map(|address| ("advertised_address", address));
        for (field, address) in advertised.chain([("address", &self.address)]) {
            validate_address(field, address)?;
            ensure!(
                !address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()),
                "{field} is {address:?}, a wildcard; expected one specific address"
            );
        }
        if let Some(metrics_address) = &self.metrics_address {
            validate_address("metrics_address", metrics_address)?;
        }
        if let Some([first, last]) = self.ports {
            ensure!(0 < first && first <= last, "ports is [{first}, {last}]; expected 0 < first <= last");
        }
        Ok(())
    }
}

/// Returns at least one address, in the resolver's order of preference.
pub(crate) fn resolve_addresses(address: &str) -> Result<Vec<SocketAddr>> {
    let context = || format!("cannot resolve address {address:?}");
    let addresses: Vec<_> = address.to_socket_addrs().with_context(context)?.collect();
    ensure!(!addresses.is_empty(), context());
    Ok(addresses)
}

/// Names become directory names and metric labels.
fn validate_name(field: &str, name: &str) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) && !name.starts_with('.'),
        "{field} is {name:?}; expected 1 to {MAX_NAME_BYTES} letters, digits, '-', '_' or '.', and no leading '.'"
    );
    Ok(())
}

fn validate_address(field: &str, address: &str) -> Result<()> {
    match address.rsplit_once(':') {
        Some((hostname, port))
            if !hostname.is_empty()
                && !hostname.contains([' ', '/'])
                && port.parse::<u16>().is_ok_and(|port| port != 0) =>
        {
            Ok(())
        }
        _ => bail!("{field} is {address:?}; expected HOSTNAME:PORT with a port from 1 to 65535"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = r#"format_version = 1
[[host]]
name = "a1"
domain = "rack-a"
address = "127.0.0.1:7400"
ports = [7401, 7600]
"#;

    #[test]
    fn crlf_bom_blank_lines_and_letter_case_do_not_change_the_result() {
        let expected = Deployment::parse(SAMPLE).unwrap();
        assert_eq!(expected.hosts[0].get_port_range(), Some(7401..=7600));
        let variant = format!("\u{feff}{}", SAMPLE.to_uppercase().replace('\n', "\r\n\r\n"));
        assert_eq!(Deployment::parse(&variant).unwrap(), expected);
    }

    #[test]
    fn a_file_with_several_hosts_is_no_local_cluster() {
        let text = format!("local = true\n{SAMPLE}");
        assert!(Deployment::parse(&text).unwrap().local);
        let second_host = "[[host]]\nname = \"b1\"\ndomain = \"rack-b\"\naddress = \"10.0.0.2:7400\"";
        assert!(!Deployment::parse(&(text + second_host)).unwrap().local);
    }

    #[test]
    fn each_mistake_is_refused_with_its_value() {
        let duplicate = format!("{SAMPLE}{}", SAMPLE.replace("format_version = 1", ""));
        for (text, expected) in [
            (SAMPLE.replace("= 1\n", "= 2\n"), "format_version is 2"),
            (SAMPLE.replace("format_version = 1", ""), "format_version"),
            (SAMPLE.replace("domain", "domian"), "domian"),
            (SAMPLE.replace("\"a1\"", "\"../a1\""), "name is \"../a1\""),
            (SAMPLE.replace("rack-a", "rack-a "), "domain is \"rack-a \""),
            (SAMPLE.replace(":7400", ""), "expected HOSTNAME:PORT"),
            (SAMPLE.replace("127.0.0.1", "0.0.0.0"), "wildcard"),
            (SAMPLE.replace("7600", "7000"), "ports is [7401, 7000]"),
            (
                format!("{SAMPLE}advertised_address = \"203.0.113.5\""),
                "advertised_address is \"203.0.113.5\"",
            ),
            (format!("{SAMPLE}advertised_address = \"0.0.0.0:7400\""), "wildcard"),
            (duplicate, "\"a1\" is listed twice"),
        ] {
            let message = format!("{:#}", Deployment::parse(&text).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
