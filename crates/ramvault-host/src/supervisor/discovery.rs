//! Finds a host's running enclaves, and excludes a second host, without any file (`journal/adoption.md`).
//!
//! Both use abstract Unix sockets, which exist exactly as long as their process. An enclave's socket name
//! says what it runs, so a paused one can be adopted too.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{self, UnixDatagram, UnixStream};

use anyhow::{Context, Result, ensure};
use ramvault_channel::{ReleaseCertificate, generate_random_bytes};
use ramvault_codec::compute_digest;
use ramvault_enclave::control::{
    create_array_socket_prefix, create_digest_socket_name, get_peer_credentials,
};
use ramvault_protocol::{ArrayId, Release};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, geteuid};
use socket2::{Domain, SockAddr, Socket, Type};

use super::process::{Process, kill_processes, wait_for_exits};
use crate::reservations::Occupant;
use crate::socket_owners::list_socket_owners;
use crate::system::is_exiting;
use crate::{ClusterDirectory, SlotId};

/// Stands for the array and the slot in the socket name of a shared enclave.
const SHARED_FIELDS: &str = "-/-";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EnclaveKind {
    /// It has one member, and exits with it. Release 0.3.0 has no other kind.
    Dedicated(SlotId),
    /// The host creates and ends its members.
    Shared,
}

impl EnclaveKind {
    /// Returns the array and the slot.
    pub fn get_log_fields(self) -> (Option<usize>, Option<u8>) {
        match self {
            Self::Dedicated(id) => (Some(id.array), Some(id.slot)),
            Self::Shared => (None, None),
        }
    }
}

/// The build and the address that an enclave was started for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EnclaveLabel {
    pub release: Release,
    pub port: u16,
    /// A hash of the measurement and the listen address, which together do not fit in a socket name.
    fingerprint: u64,
}

impl EnclaveLabel {
    pub fn new(certificate: &ReleaseCertificate, listen_address: SocketAddr) -> Self {
        let fingerprint = compute_hash(format!("{} {listen_address}", certificate.measurement).as_bytes());
        Self { release: certificate.release, port: listen_address.port(), fingerprint }
    }
}

/// Parses the part of a socket name that follows its host's prefix.
fn parse_fields(text: &str) -> Option<(EnclaveKind, EnclaveLabel)> {
    let mut fields = text.split('/');
    let (array, slot) = (fields.next()?, fields.next()?);
    let kind = match text.starts_with(SHARED_FIELDS) {
        true => EnclaveKind::Shared,
        false => EnclaveKind::Dedicated(SlotId { array: array.parse().ok()?, slot: slot.parse().ok()? }),
    };
    let label = EnclaveLabel {
        release: fields.next()?.parse().ok()?,
        port: fields.next()?.parse().ok()?,
        fingerprint: u64::from_str_radix(fields.next()?, 16).ok()?,
    };
    Some((kind, label))
}

fn compute_hash(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*compute_digest(bytes).first_chunk().expect("a digest has 32 bytes"))
}

fn compute_prefix(path: &std::path::Path, host_name: &str) -> String {
    format!("ramvault/{:016x}/", compute_hash(&[path.as_os_str().as_bytes(), host_name.as_bytes()].join(&0)))
}

/// An enclave that has not necessarily accepted `socket` yet.
pub(super) struct FoundEnclave {
    pub socket_name: String,
    pub kind: EnclaveKind,
    pub label: EnclaveLabel,
    pub process: Process,
    pub socket: UnixStream,
    /// The socket names in which it may have published its members.
    array_socket_names: Vec<String>,
}

pub(super) struct PublishedMember {
    pub array_id: ArrayId,
    pub array_index: Option<usize>,
    pub slot: u8,
}

impl FoundEnclave {
    /// Anyone can take a name, so the listener's process counts.
    fn has_published_name(&self, name: &str) -> bool {
        let credentials = connect_socket(name).and_then(get_peer_credentials);
        credentials.is_ok_and(|credentials| credentials.pid as u32 == self.process.pid)
    }

    /// Returns whether it says that it has no member besides `members`.
    pub fn has_only_members(&self, members: &[PublishedMember]) -> bool {
        let array_ids = members.iter().map(|member| member.array_id);
        self.has_published_name(&create_digest_socket_name(&self.socket_name, array_ids))
    }

    /// Omits the members that it could not publish.
    pub fn list_published_members(&self) -> Vec<PublishedMember> {
        let parse_name = |name: &String| {
            let mut fields = name.strip_prefix(&create_array_socket_prefix(&self.socket_name))?.rsplit('/');
            let array_id = ArrayId(hex::decode(fields.next()?).ok()?.try_into().ok()?);
            let slot = match self.kind {
                EnclaveKind::Dedicated(id) => id.slot,
                EnclaveKind::Shared => fields.next()?.parse().ok()?,
            };
            let array_index = fields.next().and_then(|field| field.parse().ok());
            self.has_published_name(name).then_some(PublishedMember { array_id, array_index, slot })
        };
        self.array_socket_names.iter().filter_map(parse_name).collect()
    }
}

fn connect_socket(name: &str) -> io::Result<Socket> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    socket.connect(&SockAddr::unix(format!("\0{name}"))?).map(|()| socket)
}

/// Returns the abstract socket names of this network namespace.
fn list_socket_names() -> Result<BTreeSet<String>> {
    // The kernel may skip a line while other sockets close, so one listing is not enough.
    let read_listing = || std::fs::read("/proc/net/unix").context("cannot read /proc/net/unix");
    let listing = [read_listing()?, read_listing()?].concat();
    let listing = String::from_utf8_lossy(&listing);
    Ok(listing.lines().filter_map(|line| Some(line.split_once(" @")?.1.to_owned())).collect())
}

/// The socket names of one host of one directory. Later releases must keep reading this format.
pub(crate) struct SocketNames {
    prefix: String,
    /// That of the path as given. It was `prefix` before the directory moved behind a symbolic link.
    previous_prefix: Option<String>,
    directory_owner: Option<u32>,
}

impl SocketNames {
    pub fn new(directory: &ClusterDirectory, host_name: &str) -> Result<Self> {
        // The directory may have been deleted.
        let path = directory.path().canonicalize().or_else(|_| std::path::absolute(directory.path()))?;
        let directory_owner = path.metadata().ok().map(|metadata| metadata.uid());
        Ok(Self { prefix: compute_prefix(&path, host_name), previous_prefix: None, directory_owner })
    }

    /// Like `new`, but also finds the enclaves from before the directory moved behind a symbolic link.
    pub fn new_for_adoption(directory: &ClusterDirectory, host_name: &str) -> Result<Self> {
        let path = std::path::PathBuf::from_iter(std::path::absolute(directory.path())?.components());
        Ok(Self {
            previous_prefix: Some(compute_prefix(&path, host_name)),
            ..Self::new(directory, host_name)?
        })
    }

    pub(super) fn strip_prefix<'a>(&self, name: &'a str) -> Option<&'a str> {
        name.strip_prefix(&self.prefix).or_else(|| name.strip_prefix(self.previous_prefix.as_ref()?))
    }

    /// Returns a name that no other host or directory uses.
    pub fn get_file_name(&self, suffix: &str) -> String {
        self.prefix.replace('/', "-") + suffix
    }

    /// Takes a lock that lasts until the socket is dropped. Returns `None` if it is held.
    pub fn try_lock_host(&self) -> io::Result<Option<UnixDatagram>> {
        match UnixDatagram::bind_addr(&self.get_lock_address()?) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns false if the lock is free, or if only an unrelated user has its name.
    pub fn is_host_locked(&self) -> io::Result<bool> {
        match UnixDatagram::unbound()?.connect_addr(&self.get_lock_address()?) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => Ok(false),
            result => result.map(|()| !self.is_foreign_name(&self.get_lock_name())),
        }
    }

    /// Returns whether the kernel shows that the owner of `name` is neither this user, the directory's owner nor root.
    fn is_foreign_name(&self, name: &str) -> bool {
        let trusted_uids = [Some(geteuid().as_raw()), self.directory_owner, Some(0)];
        let uids = list_socket_owners(name).unwrap_or_default();
        !uids.is_empty() && uids.iter().all(|&uid| !trusted_uids.contains(&Some(uid)))
    }

    fn get_lock_name(&self) -> String {
        format!("{}host", self.prefix)
    }

    fn get_lock_address(&self) -> io::Result<net::SocketAddr> {
        net::SocketAddr::from_abstract_name(self.get_lock_name())
    }

    /// The random suffix keeps another user from taking the name first.
    pub(super) fn create_enclave_name(&self, kind: EnclaveKind, label: EnclaveLabel) -> String {
        let EnclaveLabel { release, port, fingerprint } = label;
        let slot_fields = match kind {
            EnclaveKind::Dedicated(SlotId { array, slot }) => &format!("{array}/{slot}"),
            EnclaveKind::Shared => SHARED_FIELDS,
        };
        let suffix = hex::encode(generate_random_bytes::<8>());
        format!("{}{slot_fields}/{release}/{port}/{fingerprint:016x}/{suffix}", self.prefix)
    }

    fn parse_enclave_name(&self, name: &str) -> Option<(EnclaveKind, EnclaveLabel)> {
        parse_fields(self.strip_prefix(name)?)
    }

    /// Returns the enclaves of all other hosts and users in this network namespace.
    pub fn list_other_enclaves(&self) -> Result<Vec<Occupant>> {
        let parse_name = |socket_name: String| {
            let (_, label) = parse_fields(socket_name.strip_prefix("ramvault/")?.split_once('/')?.1)?;
            Some(Occupant::Enclave { port: label.port, socket_name })
        };
        let names = list_socket_names()?.into_iter().filter(|name| self.strip_prefix(name).is_none());
        Ok(names.filter_map(parse_name).collect())
    }

    /// Connects to each enclave whose socket name is not in `known_names`, one per item.
    pub(super) fn find_enclaves(
        &self,
        known_names: &BTreeSet<String>,
    ) -> Result<impl Iterator<Item = Result<FoundEnclave>> + use<'_>> {
        let all_names = list_socket_names()?;
        let names = all_names.iter().map(String::as_str);
        let other_names: BTreeSet<_> =
            names.clone().filter(|name| name.starts_with("ramvault-")).map(str::to_owned).collect();
        let names = names.filter(|name| self.strip_prefix(name).is_some() && !known_names.contains(*name));
        Ok(names.map(str::to_owned).collect::<BTreeSet<_>>().into_iter().filter_map(move |name| {
            let prefix = create_array_socket_prefix(&name);
            let array_names =
                other_names.range(prefix.clone()..).take_while(|name| name.starts_with(&prefix));
            self.connect_enclave(&name, array_names.cloned().collect())
                .with_context(|| format!("cannot connect to enclave @{name}"))
                .transpose()
        }))
    }

    /// Omits the enclaves that cannot be adopted now.
    pub fn list_enclave_ports(&self) -> Result<Vec<u16>> {
        Ok(self.find_enclaves(&BTreeSet::new())?.flatten().map(|enclave| enclave.label.port).collect())
    }

    /// Returns `None` if `name` is not a live enclave of this user.
    fn connect_enclave(&self, name: &str, array_socket_names: Vec<String>) -> Result<Option<FoundEnclave>> {
        let Some((kind, label)) = self.parse_enclave_name(name) else { return Ok(None) };
        let socket = match connect_socket(name) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(None),
            // A listener with a full backlog gives no credentials.
            Err(_) if self.is_foreign_name(name) => return Ok(None),
            result => result?,
        };
        let libc::ucred { pid, uid, .. } = get_peer_credentials(&socket)?;
        if uid != geteuid().as_raw() {
            ensure!(Some(uid) != self.directory_owner, "it belongs to uid {uid}; run as that user");
            return Ok(None);
        }
        let process = Process::open(Pid::from_raw(pid).context("it runs in another PID namespace")?);
        // An exit closes the socket before it frees the pid. So while it is open, the pidfd names the enclave.
        if poll(&mut [PollFd::new(&socket, PollFlags::RDHUP)], Some(&Timespec::default()))? > 0 {
            return Ok(None);
        }
        let socket = OwnedFd::from(socket).into();
        Ok(Some(FoundEnclave {
            socket_name: name.to_owned(),
            kind,
            label,
            process: process?,
            socket,
            array_socket_names,
        }))
    }
}

impl ClusterDirectory {
    /// Returns the pids of the enclaves that a `ramvault host` started from this directory on this machine,
    /// whether or not it still runs.
    pub fn find_enclaves(&self, host_name: &str) -> Result<Vec<u32>> {
        let names = SocketNames::new(self, host_name)?;
        names.find_enclaves(&BTreeSet::new())?.map(|enclave| Ok(enclave?.process.pid)).collect()
    }

    /// An enclave that is killed accepts connections until the kernel has freed its tables.
    pub(crate) fn wait_for_exiting_enclaves(&self, host_name: &str) -> Result<()> {
        let names = SocketNames::new(self, host_name)?;
        let enclaves = names.find_enclaves(&BTreeSet::new())?.collect::<Result<Vec<_>>>()?;
        let processes = enclaves.iter().map(|enclave| &enclave.process);
        wait_for_exits(&Vec::from_iter(processes.filter(|process| is_exiting(process.pid))))
    }

    /// Kills the enclaves of [`Self::find_enclaves`], and returns their number once all have exited.
    /// A running host would restart them.
    pub fn erase_enclaves(&self, host_name: &str) -> Result<usize> {
        let names = SocketNames::new(self, host_name)?;
        let processes = names.find_enclaves(&BTreeSet::new())?.map(|enclave| Ok(enclave?.process));
        kill_processes(&Vec::from_iter(&processes.collect::<Result<Vec<_>>>()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_names(host_name: &str) -> SocketNames {
        SocketNames::new(&ClusterDirectory::new("/nonexistent/ramvault"), host_name).unwrap()
    }

    /// Enclaves of earlier releases keep their names for as long as they run.
    #[test]
    fn the_name_format_is_stable_and_its_longest_name_fits_a_socket_address() {
        let names = create_names("h0");
        assert_eq!(names.prefix, "ramvault/854b2613c8072130/");
        let kind = EnclaveKind::Dedicated(SlotId { array: u32::MAX as usize, slot: u8::MAX });
        let label = EnclaveLabel { release: u32::MAX, port: u16::MAX, fingerprint: 0xabc };
        let name = names.create_enclave_name(kind, label);
        assert!(name.contains("/4294967295/255/4294967295/65535/0000000000000abc/"), "{name}");
        net::SocketAddr::from_abstract_name(&name).unwrap();
        assert_eq!(names.parse_enclave_name(&name), Some((kind, label)));
        let shared_name = names.create_enclave_name(EnclaveKind::Shared, label);
        assert!(shared_name.contains("/-/-/4294967295/65535/0000000000000abc/"), "{shared_name}");
        assert_eq!(names.parse_enclave_name(&shared_name), Some((EnclaveKind::Shared, label)));
        assert_eq!(create_names("h1").parse_enclave_name(&name), None);
    }
}
