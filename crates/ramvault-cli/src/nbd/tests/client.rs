//! A server for one test, and a client that can also send what a real one would not.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::store::MemoryStore;
use crate::nbd::serve;
use crate::nbd::wire::{self, command, option, option_reply};
use crate::private_socket::bind_private_socket;

pub struct TestServer {
    pub path: PathBuf,
    pub store: Arc<MemoryStore>,
    pub stop: oneshot::Sender<()>,
    pub task: JoinHandle<anyhow::Result<()>>,
}

impl TestServer {
    pub fn start() -> Self {
        Self::start_with(Duration::from_secs(600))
    }

    pub fn start_with(outage_timeout: Duration) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("socket");
        let (listener, socket_file) = bind_private_socket(&path).unwrap();
        let store = Arc::new(MemoryStore::default());
        let (stop, stopped) = oneshot::channel();
        let server = serve(
            UnixListener::from_std(listener).unwrap(),
            socket_file,
            store.clone(),
            outage_timeout,
            Duration::MAX,
            async {
                let _ = stopped.await;
            },
        );
        let task = tokio::spawn(async move {
            let _directory = directory;
            server.await.map(drop)
        });
        Self { path, store, stop, task }
    }

    /// Returns a client in the transmission phase.
    pub async fn connect(&self) -> Client {
        let mut client = Client::exchange_greeting(&self.path, 3).await;
        assert_eq!(client.negotiate_option(option::GO, &[0; 6]).await, option_reply::ACK);
        client
    }
}

pub struct Client {
    pub stream: UnixStream,
    /// The number of requests sent, and so the cookie of the latest.
    cookie: u64,
}

impl Client {
    pub async fn open(path: &Path) -> Self {
        Self { stream: UnixStream::connect(path).await.unwrap(), cookie: 0 }
    }

    pub async fn exchange_greeting(path: &Path, client_flags: u32) -> Self {
        let mut client = Self::open(path).await;
        assert_eq!(client.receive_bytes(18).await, b"NBDMAGICIHAVEOPT\x00\x03");
        client.stream.write_u32(client_flags).await.unwrap();
        client
    }

    pub async fn send_option(&mut self, code: u32, data: &[u8]) {
        let message = [b"IHAVEOPT", &code.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data];
        self.stream.write_all(&message.concat()).await.unwrap();
    }

    /// Sends an option and returns the type of its final reply.
    pub async fn negotiate_option(&mut self, code: u32, data: &[u8]) -> u32 {
        self.send_option(code, data).await;
        loop {
            assert_eq!(self.stream.read_u64().await.unwrap(), wire::OPTION_REPLY_MAGIC);
            assert_eq!(self.stream.read_u32().await.unwrap(), code);
            let reply_type = self.stream.read_u32().await.unwrap();
            let length = self.stream.read_u32().await.unwrap();
            self.receive_bytes(length as usize).await;
            if reply_type != option_reply::INFO {
                return reply_type;
            }
        }
    }

    pub async fn send_request(&mut self, command: u16, flags: u16, offset: u64, length: u32, payload: &[u8]) {
        self.cookie += 1;
        let message = [
            &wire::REQUEST_MAGIC.to_be_bytes()[..],
            &flags.to_be_bytes(),
            &command.to_be_bytes(),
            &self.cookie.to_be_bytes(),
            &offset.to_be_bytes(),
            &length.to_be_bytes(),
            payload,
        ];
        self.stream.write_all(&message.concat()).await.unwrap();
    }

    /// Returns the error field and the cookie of the next reply.
    pub async fn receive_reply(&mut self) -> (u32, u64) {
        assert_eq!(self.stream.read_u32().await.unwrap(), wire::SIMPLE_REPLY_MAGIC);
        (self.stream.read_u32().await.unwrap(), self.stream.read_u64().await.unwrap())
    }

    /// Sends a request whose reply must be the next one, and returns its data or its error field.
    pub async fn call(
        &mut self,
        command: u16,
        flags: u16,
        offset: u64,
        length: u32,
        payload: &[u8],
    ) -> Result<Vec<u8>, u32> {
        self.send_request(command, flags, offset, length, payload).await;
        let (error, cookie) = self.receive_reply().await;
        assert_eq!(cookie, self.cookie);
        match (error, command) {
            (0, command::READ) => Ok(self.receive_bytes(length as usize).await),
            (0, _) => Ok(Vec::new()),
            _ => Err(error),
        }
    }

    pub async fn read(&mut self, offset: u64, length: u32) -> Result<Vec<u8>, u32> {
        self.call(command::READ, 0, offset, length, &[]).await
    }

    pub async fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), u32> {
        self.call(command::WRITE, 0, offset, data.len() as u32, data).await.map(drop)
    }

    pub async fn receive_bytes(&mut self, byte_count: usize) -> Vec<u8> {
        let mut bytes = vec![0; byte_count];
        self.stream.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    /// Asserts that the server closes the connection without sending anything more.
    pub async fn expect_closed(mut self) {
        let result = self.stream.read_u8().await;
        assert!(result.is_err(), "expected the end of the stream, got {result:?}");
    }
}
