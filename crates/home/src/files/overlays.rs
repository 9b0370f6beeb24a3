//! On overlayfs, the first write to a file of a lower layer goes to a new copy. An earlier mapping keeps the old one, but
//! the keeper can open only the new, and no status tells which a mapping has. So their bytes are compared.

use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use roam_abi::cpu::PAGE;
use roam_os::maps;
use roam_os::tracee::Tracee;
use roam_protocol::ranges;

use super::mapped::Mapped;

/// Whether the pages of `part` that the thread has not changed are those of the file from `offset` on.
pub async fn shows_file(file: &Mapped, thread: &Tracee, part: Range<u64>, offset: u64) -> io::Result<bool> {
    let (task, start, len) = (thread.task()?, part.start, part.end - part.start);
    let (memory, own) = (task.memory()?, maps::own_pages(&task.pagemap()?, part.clone(), false)?);
    let comparing = file.with_open(move |opened| {
        // Not `metadata`, which asks for the time of birth too. Some builds of libfuse never answer that.
        let end = rustix::fs::fstat(&opened)?.st_size as u64;
        for range in ranges::subtract(&[part], &own) {
            for address in range.step_by(PAGE as usize) {
                let (at, [mut seen, mut stored]) = (offset + (address - start), [[0; PAGE as usize]; 2]);
                // A page past the end of the mapping's file cannot be read.
                let is_there = memory.read_exact_at(&mut seen, address).is_ok();
                opened.read_exact_at(&mut stored[..end.saturating_sub(at).min(PAGE) as usize], at)?;
                if is_there != (at < end) || seen != stored {
                    return Ok(false);
                } else if !is_there {
                    break;
                }
            }
        }
        Ok(true)
    });
    file.server.unless_stalled(len, comparing).await
}
