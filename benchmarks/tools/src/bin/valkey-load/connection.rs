//! One TCP or TLS connection to a Valkey server, with the part of its protocol that the load uses.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// The name in the certificate that `valkey_cluster.py` creates for all servers.
const SERVER_NAME: &str = "valkey";
const READ_BUFFER_BYTES: usize = 64 << 10;
const MAX_VALUE_BYTES: usize = 1 << 20;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

#[derive(Debug, PartialEq, Eq)]
pub enum Reply {
    Ok,
    Null,
    Integer(u32),
    Value(Vec<u8>),
}

pub struct Connection(BufReader<Box<dyn Stream>>);

impl Connection {
    pub async fn connect(address: &str, tls: Option<&TlsConnector>) -> anyhow::Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        let stream: Box<dyn Stream> = match tls {
            None => Box::new(socket),
            Some(tls) => {
                let name = SERVER_NAME.try_into()?;
                Box::new(tls.connect_with(name, socket, |session| session.set_buffer_limit(None)).await?)
            }
        };
        Ok(Self(BufReader::with_capacity(READ_BUFFER_BYTES, stream)))
    }

    pub async fn send_commands(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.0.write_all(bytes).await?;
        self.0.flush().await
    }

    pub async fn read_reply(&mut self) -> anyhow::Result<Reply> {
        let mut line = String::new();
        self.0.read_line(&mut line).await?;
        Ok(match line.trim_end().split_at_checked(1).context("the server closed the connection")? {
            ("+", "OK") => Reply::Ok,
            ("$", "-1") => Reply::Null,
            (":", number) => Reply::Integer(number.parse()?),
            ("$", length) => {
                let length: usize = length.parse()?;
                ensure!(length <= MAX_VALUE_BYTES, "a value has {length} bytes, over {MAX_VALUE_BYTES}");
                let mut value = vec![0; length + "\r\n".len()];
                self.0.read_exact(&mut value).await?;
                value.truncate(length);
                Reply::Value(value)
            }
            _ => bail!("unexpected reply {line:?}"),
        })
    }
}

/// Returns a RESP array of bulk strings.
pub fn encode_command(arguments: &[&[u8]]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(arguments.iter().map(|argument| argument.len() + 16).sum());
    write!(bytes, "*{}\r\n", arguments.len()).expect("writing to a Vec cannot fail");
    for argument in arguments {
        write!(bytes, "${}\r\n", argument.len()).expect("writing to a Vec cannot fail");
        bytes.extend_from_slice(argument);
        bytes.extend_from_slice(b"\r\n");
    }
    bytes
}

pub fn create_tls_connector(certificate_path: &Path) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    let certificate = CertificateDer::from_pem_file(certificate_path);
    roots.add(certificate.with_context(|| format!("cannot read {}", certificate_path.display()))?)?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder =
        rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into())
}
