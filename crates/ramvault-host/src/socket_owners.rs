//! The owners of abstract Unix sockets. Any user can bind any name, and `/proc/net/unix` omits the owner, so this asks
//! the kernel through `sock_diag(7)`.

use std::collections::BTreeSet;
use std::io::{self, Read};

use socket2::{Domain, Protocol, Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const UDIAG_SHOW_NAME: u32 = 0x01;
const UDIAG_SHOW_UID: u32 = 0x40;
const UNIX_DIAG_NAME: u16 = 0;
const UNIX_DIAG_UID: u16 = 7;
/// The sizes of `nlmsghdr`, `unix_diag_req`, `unix_diag_msg` and `rtattr`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 24;
const RESPONSE_BYTES: usize = 16;
const ATTRIBUTE_HEADER_BYTES: usize = 4;
/// The kernel's limit for one datagram of a dump.
const MAX_DATAGRAM_BYTES: usize = 32 << 10;

/// Returns the uids of the sockets with the abstract `name` in this network namespace. Linux before 5.3 reports none.
pub(crate) fn list_socket_owners(name: &str) -> io::Result<BTreeSet<u32>> {
    let protocol = Protocol::from(libc::NETLINK_SOCK_DIAG);
    let mut socket = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, Some(protocol))?;
    socket.send(&encode_dump_request())?;
    let address = [&[0], name.as_bytes()].concat();
    let (mut uids, mut buffer) = (BTreeSet::new(), vec![0; MAX_DATAGRAM_BYTES]);
    loop {
        let length = socket.read(&mut buffer)?;
        let mut messages = &buffer[..length];
        while let Some(&[a, b, c, d, e, f]) = messages.first_chunk() {
            let body = take_record(&mut messages, HEADER_BYTES, u32::from_ne_bytes([a, b, c, d]) as usize)?;
            match u16::from_ne_bytes([e, f]) {
                SOCK_DIAG_BY_FAMILY => uids.extend(find_owner(body, &address)?),
                kind if i32::from(kind) == libc::NLMSG_DONE => return Ok(uids),
                _ => return Err(io::ErrorKind::Unsupported.into()),
            }
        }
    }
}

fn encode_dump_request() -> Vec<u8> {
    let flags = (libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16;
    let (sequence_and_port, state_mask, inode, cookie) = ([0; 8], [u8::MAX; 4], [0; 4], [0; 8]);
    [
        &((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &flags.to_ne_bytes(),
        &sequence_and_port,
        &[libc::AF_UNIX as u8, 0, 0, 0],
        &state_mask,
        &inode,
        &(UDIAG_SHOW_NAME | UDIAG_SHOW_UID).to_ne_bytes(),
        &cookie,
    ]
    .concat()
}

/// Removes a record of `length` bytes and its padding from `bytes`, and returns what follows its header.
fn take_record<'a>(bytes: &mut &'a [u8], header_bytes: usize, length: usize) -> io::Result<&'a [u8]> {
    let body = bytes.get(header_bytes..length).ok_or(io::ErrorKind::InvalidData)?;
    *bytes = bytes.get(length.next_multiple_of(4)..).unwrap_or_default();
    Ok(body)
}

/// Returns the uid of the socket that `response` describes, if it has `address`.
fn find_owner(response: &[u8], address: &[u8]) -> io::Result<Option<u32>> {
    let mut attributes = response.get(RESPONSE_BYTES..).unwrap_or_default();
    let (mut has_address, mut uid) = (false, None);
    while let Some(&[a, b, c, d]) = attributes.first_chunk() {
        let value = take_record(&mut attributes, ATTRIBUTE_HEADER_BYTES, u16::from_ne_bytes([a, b]).into())?;
        match u16::from_ne_bytes([c, d]) {
            UNIX_DIAG_NAME => has_address = value == address,
            UNIX_DIAG_UID => uid = value.try_into().ok().map(u32::from_ne_bytes),
            _ => {}
        }
    }
    Ok(uid.filter(|_| has_address))
}
