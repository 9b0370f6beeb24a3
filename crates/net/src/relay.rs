//! One host feeding another from a stock that may itself still be filling. Each piece is its length, then its bytes.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use roam_protocol::link::FILE_PIECE_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::link::Stream;
use crate::stock::Stock;

/// A feeder that is itself waiting says so this often, so that only the host next to a dead one turns to home.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);
/// Short, since giving a feeder up costs only some of home's link.
pub(crate) const SILENCE: Duration = Duration::from_secs(3);
/// A feeder may be alive but cut off from its own source, and a process is frozen meanwhile.
const FAMINE: Duration = Duration::from_secs(6);

/// Gives up when `gentle` is set: the node's owner needs it, and home can do the feeding.
pub(crate) async fn feed(mut to: Stream, stock: &Stock, mut offset: u64, gentle: &AtomicBool) -> io::Result<()> {
    while offset < stock.id.len && !gentle.load(Ordering::Relaxed) {
        let _ = tokio::time::timeout(SIGN_OF_LIFE, stock.wait_for(offset)).await;
        let piece = stock.piece(offset)?;
        offset += piece.len() as u64;
        let send = async {
            to.write_u32_le(piece.len() as u32).await?;
            to.write_all(&piece).await?;
            to.flush().await
        };
        tokio::time::timeout(2 * SILENCE, send).await??;
        tokio::task::yield_now().await;
    }
    to.shutdown().await
}

pub async fn draw(mut from: impl AsyncReadExt + Unpin, stock: &Stock) -> io::Result<()> {
    let (mut piece, mut fed) = (Vec::new(), Instant::now());
    while stock.filled() < stock.id.len {
        let receive = async {
            let len = u64::from(from.read_u32_le().await?);
            piece.resize((len <= FILE_PIECE_BYTES).then_some(len as usize).ok_or(io::ErrorKind::InvalidData)?, 0);
            from.read_exact(&mut piece).await
        };
        tokio::time::timeout(SILENCE, receive).await??;
        if !piece.is_empty() {
            stock.append(stock.filled(), &piece)?;
            fed = Instant::now();
        } else if fed.elapsed() > FAMINE {
            return Err(io::ErrorKind::TimedOut.into());
        }
    }
    Ok(())
}
