//! An authenticated [`ControlChannel`] that lasts. It is asynchronous, so that one thread serves all of a daemon's.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::{
    ChannelError, ControlChannel, append_chunk, decrypt_chunk, encode_frame, encrypt_chunk, iter_chunks,
};

/// Fits the messages of an idle host. A controller has one buffer per host.
const READ_BUFFER_BYTES: usize = 512;

/// It has no deadline. A cancelled call may have transferred part of a message, so the caller must then drop it.
pub(crate) struct SessionChannel {
    stream: BufReader<TcpStream>,
    session: snow::TransportState,
}

impl SessionChannel {
    /// Call it on the runtime that will serve the channel.
    pub fn new(channel: ControlChannel) -> Result<Self, ChannelError> {
        // The listener's thread may still hold the original.
        let stream = channel.stream.stream.try_clone()?;
        stream.set_nonblocking(true)?;
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, TcpStream::from_std(stream)?);
        Ok(Self { stream, session: channel.session })
    }

    /// Sends all frames in one write, which wakes the peer once.
    pub async fn send_json(&mut self, message: &impl Serialize) -> Result<(), ChannelError> {
        let mut frames = Vec::new();
        for chunk in iter_chunks(&serde_json::to_vec(message)?) {
            frames.extend(encode_frame(&encrypt_chunk(&mut self.session, chunk)?));
        }
        Ok(self.stream.write_all(&frames).await?)
    }

    pub async fn receive_json_up_to<T: DeserializeOwned>(
        &mut self,
        max_bytes: usize,
    ) -> Result<T, ChannelError> {
        let mut message = Vec::new();
        while !append_chunk(&mut message, &self.receive_chunk().await?, max_bytes)? {}
        Ok(serde_json::from_slice(&message)?)
    }

    async fn receive_chunk(&mut self) -> Result<Vec<u8>, ChannelError> {
        let mut body = vec![0; self.stream.read_u16().await?.into()];
        self.stream.read_exact(&mut body).await?;
        decrypt_chunk(&mut self.session, &body)
    }
}
