//! A TCP or TLS connection on which one thread waits for replies while another sends.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::sync::Arc;

use parking_lot::Mutex;
use rustls::{ClientConfig, ClientConnection};

pub struct Connection {
    socket: TcpStream,
    tls: Option<Mutex<ClientConnection>>,
}

impl Connection {
    pub fn connect(port: u16, tls_config: Option<&Arc<ClientConfig>>) -> anyhow::Result<Self> {
        let mut socket = TcpStream::connect((Ipv4Addr::LOCALHOST, port))?;
        socket.set_nodelay(true)?;
        let Some(tls_config) = tls_config else { return Ok(Self { socket, tls: None }) };
        let mut tls = ClientConnection::new(Arc::clone(tls_config), Ipv4Addr::LOCALHOST.into())?;
        tls.set_buffer_limit(None);
        tls.complete_io(&mut socket)?;
        Ok(Self { socket, tls: Some(Mutex::new(tls)) })
    }

    pub fn send(&self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &self.tls else { return (&self.socket).write_all(bytes) };
        let mut tls = tls.lock();
        tls.writer().write_all(bytes)?;
        while tls.wants_write() {
            tls.write_tls(&mut &self.socket)?;
        }
        Ok(())
    }
}

impl Read for &Connection {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &self.tls else { return (&self.socket).read(buffer) };
        loop {
            match tls.lock().reader().read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return result,
            }
            // Blocks without the lock, so that `send` can proceed.
            self.socket.peek(&mut [0])?;
            let mut tls = tls.lock();
            tls.read_tls(&mut &self.socket)?;
            tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}
