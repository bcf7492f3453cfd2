//! The arrays of the volume that a directory names, and whether enclaves of them still run.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use ramvault::{Addresses, Credential};
use ramvault_channel::{
    ArrayPolicy, CredentialKey, Initiator, LENGTH_BYTES, LocalNode, Refusal, encode_refusal,
};
use ramvault_protocol::{ArrayId, Genesis};

use crate::{ArrayLayout, ArrayRole, Layout};

/// For the connection, and again for the answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_OPEN_CONNECTIONS: usize = 256;

/// The homes, and then the cache array.
pub(crate) struct VolumeIdentity {
    pub arrays: Vec<ArrayIdentity>,
}

pub(crate) struct ArrayIdentity {
    pub genesis: Genesis,
    /// Only the cache array admits and fences signers.
    pub is_cache: bool,
    addresses: Vec<SocketAddr>,
}

impl VolumeIdentity {
    pub fn from_layout(layout: &Layout) -> Self {
        let describe_array = |array: &ArrayLayout| ArrayIdentity {
            genesis: array.genesis.clone(),
            is_cache: array.role == ArrayRole::Cache,
            addresses: (array.members.iter().map(|member| member.address))
                .chain(array.standbys.iter().map(|standby| standby.address))
                .collect(),
        };
        Self { arrays: layout.arrays.iter().map(describe_array).collect() }
    }

    pub fn from_credential(credential: &Credential, addresses: Option<Addresses>) -> Self {
        let mut lists = addresses.into_iter().flat_map(|lists| lists.homes.into_iter().chain([lists.cache]));
        let describe_array = |genesis: &Genesis| ArrayIdentity {
            genesis: genesis.clone(),
            is_cache: credential.cache() == Some(genesis),
            addresses: lists.next().iter().flatten().filter_map(|address| address.as_tcp()).collect(),
        };
        Self { arrays: credential.homes().iter().chain(credential.cache()).map(describe_array).collect() }
    }

    pub fn list_array_ids(&self) -> Vec<ArrayId> {
        self.arrays.iter().map(|array| array.genesis.compute_id()).collect()
    }

    /// Fails if an enclave of the volume answers. A host finds its enclaves by the path of its directory, so it
    /// does not know those that it started under another name.
    /// Silence may be a firewall or a paused enclave, so this returns whether every address has answered.
    pub fn check_no_member_answers(&self) -> Result<bool> {
        let node = LocalNode::client(&CredentialKey::generate());
        let members =
            self.arrays.iter().flat_map(|array| array.addresses.iter().map(move |address| (array, *address)));
        let (mut live_addresses, mut has_silent_address) = (Vec::new(), false);
        for chunk in Vec::from_iter(members).chunks(MAX_OPEN_CONNECTIONS) {
            thread::scope(|scope| -> Result<()> {
                let start_query = |&(array, address): &(_, SocketAddr)| {
                    let (ArrayIdentity { genesis, .. }, node): (&ArrayIdentity, _) = (array, &node);
                    let query = move || (address, has_member_at(address, genesis, node));
                    thread::Builder::new().spawn_scoped(scope, query)
                };
                let queries = chunk.iter().map(start_query).collect::<Result<Vec<_>, _>>()?;
                for query in queries {
                    match query.join().expect("a query does not panic") {
                        (address, Ok(is_member)) => live_addresses.extend(is_member.then_some(address)),
                        (_, Err(error)) => has_silent_address |= error.kind() != ErrorKind::ConnectionRefused,
                    }
                }
                Ok(())
            })?;
        }
        ensure!(
            live_addresses.is_empty(),
            "the volume is alive: {} of its enclaves answer, the first at {}. They were started from another path, \
             so run the command, or their hosts, from that one. The credential is kept",
            live_addresses.len(),
            live_addresses[0]
        );
        Ok(!has_silent_address)
    }
}

/// Needs no credential: an enclave checks the array id first, so only one of this array refuses `node` for its key.
fn has_member_at(address: SocketAddr, genesis: &Genesis, node: &LocalNode) -> std::io::Result<bool> {
    let mut stream = TcpStream::connect_timeout(&address, ANSWER_TIMEOUT)?;
    stream.set_read_timeout(Some(ANSWER_TIMEOUT))?;
    let initiator = Initiator::new(node, &ArrayPolicy::new(genesis), b"");
    let hello = initiator.get_hello();
    stream.write_all(&[&(hello.len() as u32).to_le_bytes(), hello].concat())?;
    let expected = encode_refusal(&Refusal::WrongCredential);
    let mut answer = vec![0; LENGTH_BYTES + expected.len()];
    stream.read_exact(&mut answer)?;
    Ok(answer.ends_with(&expected))
}
