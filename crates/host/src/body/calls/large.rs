//! Copies the data of large calls in pieces. A runner that is short of CPU time would otherwise be silent for longer than its lease.

use roam_image::window::Window;
use roam_protocol::Pid;
use roam_protocol::link::Request;
use roam_protocol::marshal::{Memory, Outputs, PIECE_BYTES, Packet, Receipt};
use roam_protocol::replay::Digest;
use tokio::task::{spawn_blocking, yield_now};

use crate::body::Body;
use crate::body::thread::Unfinished;

impl Body {
    /// Completes a packet, and sends it. The body does nothing else meanwhile, and no other body's call is taken up.
    pub(in crate::body) async fn copy_inputs(&mut self, tid: Pid, mut packet: Packet) -> anyhow::Result<()> {
        let (tracee, mut outcome) = (self.tracee(tid)?, Ok(()));
        self.session.backlog.copying.update(|calls| calls + 1);
        while outcome.is_ok() && packet.lacks_inputs() {
            yield_now().await;
            outcome = packet.read_more(&Window { thread: &tracee, regions: None });
        }
        let (nr, mut request) = (packet.nr(), Request::Packet(packet));
        if outcome.is_ok() && self.log.is_on() {
            request = self.digest(tid, request).await;
        }
        self.session.backlog.copying.update(|calls| calls - 1);
        self.session.slots.borrow().values().for_each(|slot| slot.wakeup.notify_one());
        anyhow::ensure!(!tracee.has_final_status(), "it has died");
        match outcome {
            Ok(()) => self.submit(tid, request),
            Err(which) => self.refuse(tid, nr, which),
        }
    }

    /// Takes its digest on another thread.
    async fn digest(&mut self, tid: Pid, request: Request) -> Request {
        let digested = spawn_blocking(move || (Digest::of_request(&request), request));
        let (digest, request) = digested.await.expect("a digest cannot fail");
        if let Some(Unfinished::AtHome(call)) = self.threads.get_mut(&tid).and_then(|it| it.unfinished.as_mut()) {
            call.digest = Some(digest);
        }
        request
    }

    pub(in crate::body) fn known_digest(&self, tid: Pid) -> Option<Digest> {
        self.threads.get(&tid)?.call()?.digest
    }
}

/// As `Receipt::unpack`.
pub async fn unpack(receipt: &Receipt, outputs: &Outputs, memory: &impl Memory) -> bool {
    if outputs.size() <= PIECE_BYTES {
        return receipt.unpack(outputs, memory);
    }
    let (Some(pieces), mut unbroken_bytes) = (receipt.pieces(outputs), 0) else { return false };
    for (start, bytes) in pieces {
        for (address, piece) in (start..).step_by(PIECE_BYTES).zip(bytes.chunks(PIECE_BYTES)) {
            if memory.write(address, piece) < piece.len() {
                return false;
            }
            unbroken_bytes += piece.len();
            if unbroken_bytes >= PIECE_BYTES {
                unbroken_bytes = 0;
                yield_now().await;
            }
        }
    }
    true
}
