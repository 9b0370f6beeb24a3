//! Messages on a byte stream: a 32-bit length, then that many bytes of postcard.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub const HEADER_BYTES: usize = 4;

/// The message with its length in front.
pub fn encode<T: Serialize>(message: &T) -> io::Result<Vec<u8>> {
    let mut frame = Vec::with_capacity(128);
    frame.extend([0; HEADER_BYTES]);
    let mut frame = postcard::to_io(message, frame).map_err(io::Error::other)?;
    let length = u32::try_from(frame.len() - HEADER_BYTES).map_err(io::Error::other)?;
    frame[..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

/// The length that a header announces, if it is within the limit.
pub fn length(header: [u8; HEADER_BYTES], limit_bytes: usize) -> io::Result<usize> {
    match u32::from_le_bytes(header) as usize {
        length if length <= limit_bytes => Ok(length),
        length => Err(invalid(format!("a message of {length} bytes is over the limit of {limit_bytes}"))),
    }
}

/// Decodes what follows the header.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body).map_err(|error| invalid(format!("a message is malformed: {error}")))
}

/// Writes one message and flushes it.
pub async fn write<T: Serialize>(writer: &mut (impl AsyncWrite + Unpin), message: &T) -> io::Result<()> {
    let frame = encode(message)?;
    writer.write_all(&frame).await?;
    writer.flush().await
}

/// Reads one message. If this is cancelled, the stream is left in the middle of it.
pub async fn read<T: DeserializeOwned>(reader: &mut (impl AsyncRead + Unpin), limit_bytes: usize) -> io::Result<T> {
    let mut header = [0; HEADER_BYTES];
    reader.read_exact(&mut header).await?;
    let mut body = vec![0; length(header, limit_bytes)?];
    reader.read_exact(&mut body).await?;
    decode(&body)
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn oversized_and_truncated_messages_are_errors() {
        let frame = encode(&"twelve bytes").unwrap();
        assert_eq!(read::<String>(&mut &frame[..], 13).await.unwrap(), "twelve bytes");
        assert_eq!(read::<String>(&mut &frame[..], 12).await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(read::<String>(&mut &frame[..9], 13).await.unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
