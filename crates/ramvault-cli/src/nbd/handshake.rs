//! Fixed newstyle negotiation of the one export, whose name is empty.

use std::io;

use ramvault::SECTOR_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::wire::{self, create_violation, export_flag, handshake_flag, info, option, option_reply};

/// Holds the longest export name that the specification allows, 4,096 bytes, and its info requests.
const MAX_OPTION_BYTES: u32 = 8192;

const HANDSHAKE_FLAGS: u16 = handshake_flag::FIXED_NEWSTYLE | handshake_flag::NO_ZEROES;

/// Every write is committed before its reply and all connections share one volume, so flush, FUA and
/// multiple connections need no further work.
const EXPORT_FLAGS: u16 = export_flag::HAS_FLAGS
    | export_flag::SEND_FLUSH
    | export_flag::SEND_FUA
    | export_flag::SEND_TRIM
    | export_flag::SEND_WRITE_ZEROES
    | export_flag::CAN_MULTI_CONN;

pub enum Outcome {
    Transmission,
    Aborted,
}

/// Greets the client and answers its options until it selects the export of `size` bytes, or aborts.
pub async fn negotiate_export(stream: &mut UnixStream, size: u64) -> io::Result<Outcome> {
    stream.write_u64(wire::GREETING_MAGIC).await?;
    stream.write_u64(wire::OPTION_MAGIC).await?;
    stream.write_u16(HANDSHAKE_FLAGS).await?;
    let client_flags = stream.read_u32().await?;
    if client_flags & !u32::from(HANDSHAKE_FLAGS) != 0 {
        return Err(create_violation(format!("client flags {client_flags:#x} include an unknown flag")));
    }
    let export = [&size.to_be_bytes()[..], &EXPORT_FLAGS.to_be_bytes()].concat();

    loop {
        let (code, data) = read_option(stream).await?;
        match (code, data.as_deref()) {
            (option::EXPORT_NAME, Some([])) => {
                stream.write_all(&export).await?;
                if client_flags & u32::from(handshake_flag::NO_ZEROES) == 0 {
                    stream.write_all(&[0; 124]).await?;
                }
                return Ok(Outcome::Transmission);
            }
            // This option has no error reply.
            (option::EXPORT_NAME, _) => return Err(create_violation(UNKNOWN_EXPORT.to_owned())),
            (option::ABORT, _) => {
                // The client need not wait for this acknowledgment, so sending it may fail.
                let _ = send_reply(stream, code, option_reply::ACK, &[]).await;
                return Ok(Outcome::Aborted);
            }
            (option::LIST, Some([])) => {
                send_reply(stream, code, option_reply::SERVER, &0_u32.to_be_bytes()).await?;
                send_reply(stream, code, option_reply::ACK, &[]).await?;
            }
            (option::LIST, _) => {
                send_reply(stream, code, option_reply::ERR_INVALID, b"NBD_OPT_LIST takes no data").await?;
            }
            (option::INFO | option::GO, data) => match validate_info_request(data) {
                Ok(()) => {
                    send_export_info(stream, code, &export).await?;
                    if code == option::GO {
                        return Ok(Outcome::Transmission);
                    }
                }
                Err((reply, message)) => send_reply(stream, code, reply, message.as_bytes()).await?,
            },
            _ => send_reply(stream, code, option_reply::ERR_UNSUP, &[]).await?,
        }
    }
}

const UNKNOWN_EXPORT: &str = "unknown export name: the only export has the empty name";

/// Reads an option's code and data. Data over `MAX_OPTION_BYTES` is skipped and returned as `None`.
async fn read_option(stream: &mut UnixStream) -> io::Result<(u32, Option<Vec<u8>>)> {
    let magic = stream.read_u64().await?;
    if magic != wire::OPTION_MAGIC {
        let expected = wire::OPTION_MAGIC;
        return Err(create_violation(format!("option magic is {magic:#x}, expected {expected:#x}")));
    }
    let code = stream.read_u32().await?;
    let length = stream.read_u32().await?;
    if length > MAX_OPTION_BYTES {
        wire::skip_bytes(stream, length).await?;
        return Ok((code, None));
    }
    let mut data = vec![0; length as usize];
    stream.read_exact(&mut data).await?;
    Ok((code, Some(data)))
}

/// Checks the data of `NBD_OPT_INFO` or `NBD_OPT_GO`. The error is a reply type and its message.
fn validate_info_request(data: Option<&[u8]>) -> Result<(), (u32, String)> {
    let too_big = || (option_reply::ERR_TOO_BIG, format!("option data is over {MAX_OPTION_BYTES} bytes"));
    let data = data.ok_or_else(too_big)?;
    match parse_export_name(data) {
        Some([]) => Ok(()),
        Some(_) => Err((option_reply::ERR_UNKNOWN, UNKNOWN_EXPORT.to_owned())),
        None => Err((option_reply::ERR_INVALID, format!("malformed option data of {} bytes", data.len()))),
    }
}

/// Parses (name length, name, request count, requests). The server's answer ignores the requests.
fn parse_export_name(data: &[u8]) -> Option<&[u8]> {
    let (name_length, rest) = data.split_first_chunk()?;
    let (name, rest) = rest.split_at_checked(u32::from_be_bytes(*name_length) as usize)?;
    let (request_count, requests) = rest.split_first_chunk()?;
    (requests.len() == 2 * usize::from(u16::from_be_bytes(*request_count))).then_some(name)
}

async fn send_export_info(stream: &mut UnixStream, code: u32, export: &[u8]) -> io::Result<()> {
    // Minimum, preferred and maximum.
    let block_sizes = [1, SECTOR_BYTES as u32, wire::MAX_PAYLOAD_BYTES].map(u32::to_be_bytes);
    for (info_type, data) in [(info::EXPORT, export), (info::BLOCK_SIZE, block_sizes.as_flattened())] {
        send_reply(stream, code, option_reply::INFO, &[&info_type.to_be_bytes(), data].concat()).await?;
    }
    send_reply(stream, code, option_reply::ACK, &[]).await
}

async fn send_reply(stream: &mut UnixStream, code: u32, reply_type: u32, data: &[u8]) -> io::Result<()> {
    let fields = [code, reply_type, data.len() as u32].map(u32::to_be_bytes);
    stream.write_all(&[&wire::OPTION_REPLY_MAGIC.to_be_bytes(), fields.as_flattened(), data].concat()).await
}
