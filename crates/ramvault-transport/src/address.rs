//! Socket addresses and their text form.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;
use std::{fmt, io};

use serde::{Deserialize, Serialize};
use socket2::SockAddr;

/// Where a member listens. Written as `127.0.0.1:7000`, `tcp:[::1]:7000`, `unix:/run/member.sock` or
/// `vsock:CID:PORT`. Host names are not resolved, because an enclave has no resolver.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    Tcp(SocketAddr),
    Unix(PathBuf),
    Vsock { cid: u32, port: u32 },
}

/// A text that is not an [`Address`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid address {text:?}: expected IP:PORT, unix:PATH (at most 107 bytes) or vsock:CID:PORT")]
pub struct AddressError {
    pub text: String,
}

impl Address {
    /// Returns the IP address and port of a TCP address.
    pub fn as_tcp(&self) -> Option<SocketAddr> {
        if let Self::Tcp(address) = self { Some(*address) } else { None }
    }

    pub(crate) fn to_socket_address(&self) -> io::Result<SockAddr> {
        match self {
            Self::Tcp(address) => Ok((*address).into()),
            Self::Unix(path) => SockAddr::unix(path),
            Self::Vsock { cid, port } => Ok(SockAddr::vsock(*cid, *port)),
        }
    }
}

/// How a NAT gateway forwards to this machine. Many do not route the machine's own packets back to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortForwarding {
    pub advertised_ip: IpAddr,
    pub listen_ip: IpAddr,
    /// The gateway may forward other ports to other machines.
    pub ports: RangeInclusive<u16>,
}

impl PortForwarding {
    /// Returns the listen address behind `address`, if that is on this machine.
    pub fn find_listen_address(&self, address: &Address) -> Option<Address> {
        let address = address.as_tcp()?;
        (address.ip() == self.advertised_ip && self.ports.contains(&address.port()))
            .then(|| SocketAddr::new(self.listen_ip, address.port()).into())
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::Tcp(address)
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        parse_address(text.trim()).ok_or_else(|| AddressError { text: text.to_owned() })
    }
}

fn parse_address(text: &str) -> Option<Address> {
    let (scheme, rest) = text.split_once(':')?;
    match scheme.to_ascii_lowercase().as_str() {
        "tcp" => rest.parse().ok().map(Address::Tcp),
        "unix" => (!rest.is_empty() && SockAddr::unix(rest).is_ok()).then(|| Address::Unix(rest.into())),
        "vsock" => {
            let (cid, port) = rest.split_once(':')?;
            Some(Address::Vsock { cid: cid.parse().ok()?, port: port.parse().ok()? })
        }
        _ => text.parse().ok().map(Address::Tcp),
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(address) => write!(formatter, "{address}"),
            Self::Unix(path) => write!(formatter, "unix:{}", path.display()),
            Self::Vsock { cid, port } => write!(formatter, "vsock:{cid}:{port}"),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_forwarded_ports_of_the_advertised_ip_are_local() {
        let (advertised_ip, listen_ip) = ([192, 0, 2, 1].into(), [10, 0, 0, 2].into());
        let forwarding = PortForwarding { advertised_ip, listen_ip, ports: 7000..=7099 };
        let addresses = ["192.0.2.1:7099", "192.0.2.1:7100", "192.0.2.2:7000", "vsock:3:7000"];
        assert_eq!(
            addresses.map(|text| forwarding.find_listen_address(&text.parse().unwrap())),
            ["10.0.0.2:7099".parse().ok(), None, None, None]
        );
    }

    #[test]
    fn parses_its_own_text_form() {
        for text in ["127.0.0.1:7000", "[::1]:7000", "unix:/run/a:b.sock", "vsock:3:7000"] {
            assert_eq!(text.parse::<Address>().unwrap().to_string(), text);
        }
        assert_eq!(" TCP:10.0.0.1:1\r".parse::<Address>().unwrap().to_string(), "10.0.0.1:1");
    }

    #[test]
    fn rejects_invalid_text() {
        for text in
            ["", "7000", "host:7000", "unix:", "vsock:3", "1.2.3.4:70000", &format!("unix:{:200}x", "/")]
        {
            assert_eq!(text.parse::<Address>(), Err(AddressError { text: text.to_owned() }));
        }
    }
}
