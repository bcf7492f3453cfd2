//! Constants and framing from the NBD specification (`doc/proto.md` of NetworkBlockDevice/nbd).
//! All integers are big-endian.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt};

pub const GREETING_MAGIC: u64 = u64::from_be_bytes(*b"NBDMAGIC");
pub const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
pub const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
pub const REQUEST_MAGIC: u32 = 0x2560_9513;
pub const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;

/// The longest read or write. Clients that do not ask for the limit assume this value.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;

pub mod handshake_flag {
    pub const FIXED_NEWSTYLE: u16 = 1 << 0;
    pub const NO_ZEROES: u16 = 1 << 1;
}

pub mod export_flag {
    pub const HAS_FLAGS: u16 = 1 << 0;
    pub const SEND_FLUSH: u16 = 1 << 2;
    pub const SEND_FUA: u16 = 1 << 3;
    pub const SEND_TRIM: u16 = 1 << 5;
    pub const SEND_WRITE_ZEROES: u16 = 1 << 6;
    pub const CAN_MULTI_CONN: u16 = 1 << 8;
}

pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
}

pub mod option_reply {
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const ERR_UNSUP: u32 = (1 << 31) + 1;
    pub const ERR_INVALID: u32 = (1 << 31) + 3;
    pub const ERR_UNKNOWN: u32 = (1 << 31) + 6;
    pub const ERR_TOO_BIG: u32 = (1 << 31) + 9;
}

pub mod info {
    pub const EXPORT: u16 = 0;
    pub const BLOCK_SIZE: u16 = 3;
}

pub mod command {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISCONNECT: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const TRIM: u16 = 4;
    pub const WRITE_ZEROES: u16 = 6;
}

pub mod command_flag {
    pub const FUA: u16 = 1 << 0;
    pub const NO_HOLE: u16 = 1 << 1;
}

/// The error field of a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCode {
    Io = 5,
    Invalid = 22,
    NoSpace = 28,
    Shutdown = 108,
}

/// The header of a request. A write's `length` bytes follow it.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub flags: u16,
    pub command: u16,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

/// Reads one request header. After a wrong magic number the framing is lost, so that is an error.
pub async fn read_request(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Request> {
    let magic = reader.read_u32().await?;
    if magic != REQUEST_MAGIC {
        return Err(create_violation(format!("request magic is {magic:#x}, expected {REQUEST_MAGIC:#x}")));
    }
    Ok(Request {
        flags: reader.read_u16().await?,
        command: reader.read_u16().await?,
        cookie: reader.read_u64().await?,
        offset: reader.read_u64().await?,
        length: reader.read_u32().await?,
    })
}

/// Encodes the header of a simple reply. A successful read's data follows it.
pub fn encode_reply_header(cookie: u64, error: Option<ErrorCode>) -> [u8; 16] {
    let mut header = [0; 16];
    header[..4].copy_from_slice(&SIMPLE_REPLY_MAGIC.to_be_bytes());
    header[4..8].copy_from_slice(&error.map_or(0, |code| code as u32).to_be_bytes());
    header[8..].copy_from_slice(&cookie.to_be_bytes());
    header
}

/// Reads a payload into memory that it does not zero first.
pub async fn read_bytes(reader: &mut (impl AsyncRead + Unpin), byte_count: u32) -> io::Result<Vec<u8>> {
    let (mut data, mut reader) = (Vec::with_capacity(byte_count as usize), reader.take(byte_count.into()));
    while reader.limit() > 0 {
        if reader.read_buf(&mut data).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(data)
}

/// Consumes the data of a refused message without storing it, which keeps the stream in step.
pub async fn skip_bytes(reader: &mut (impl AsyncRead + Unpin), byte_count: u32) -> io::Result<()> {
    let skipped_count = tokio::io::copy(&mut reader.take(byte_count.into()), &mut tokio::io::sink()).await?;
    if skipped_count == u64::from(byte_count) { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

/// Creates the error for a protocol violation that ends the connection.
pub fn create_violation(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
