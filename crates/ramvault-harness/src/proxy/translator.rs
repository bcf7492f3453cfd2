//! Lets a host advertise the proxy's addresses in place of its enclaves'.

use std::io;
use std::net::SocketAddr;

use ramvault_host::{AddressTranslator, SlotId};

use super::{LinkId, Proxy};

impl AddressTranslator for Proxy {
    fn advertise(&self, id: SlotId, listen_address: SocketAddr) -> io::Result<SocketAddr> {
        self.add_link(LinkId { array: id.array, slot: id.slot }, listen_address)
    }
}
