//! Putting a paused body's memory on the host's disk, and bringing it back.
//!
//! Each chunk is written to a file that has no name, and is then replaced by a private mapping of that file. So the memory
//! still reads and writes as before, and a reply, a signal frame or a move needs no special care. But the program could tell
//! the difference, by `madvise` or `mremap`, so it runs only to see a signal or a lost child, and only as far as its first such call.
//!
//! A mapping goes from its end downwards, and keeps its first page. It comes back by growing that page with `mremap`, and
//! so has all its flags again, and no seam.
//!
//! Under strict overcommit the kernel may refuse any new mapping. There the old one stays until the new one exists.
//!
//! After a fork two bodies map the file, so neither may change it. Each goes on with a new one, by way of which the old chunks come back.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::sync::Arc;

use anyhow::{Context, ensure};
use roam_abi::cpu::PAGE;
use roam_image::guard_regions;
use roam_image::memory::{self, span};
use roam_image::script::{self, Script};
use roam_os::disk::DiskFile;
use roam_os::maps::{self, Region};
use roam_os::overcommit::Policy;
use roam_os::tracee::Tracee;
use roam_protocol::ranges::{self, Ranges};

use super::Body;
use super::calls::Outstanding;
use crate::session::{BodyHandle, OnDisk, Session, Waking};
use crate::transfer::open_for_guests;

/// The body's task does about this much between two orders.
const STEP_BYTES: u64 = 16 << 20;
/// A mapping grows back by this much at a time, since the kernel refuses a single request for more than the machine has.
const GROWTH_BYTES: u64 = 512 << 20;
/// A mapping with less memory than this stays as it is.
const LEAST_BYTES: u64 = 64 << 10;
/// Stacks that grow by themselves, and memory that the program has locked, or that a fork or the kernel may wipe.
const STAYING_FLAGS: [&str; 4] = ["gd", "lo", "wf", "dp"];

/// Runs of pages, by their addresses.
type Carried = Vec<(u64, Vec<u8>)>;

pub(super) struct PageFile {
    session: Rc<Session>,
    /// What it is counted under, among its user's files.
    name: String,
    /// Made when it is first needed.
    file: Option<Arc<DiskFile>>,
    /// All that can go, in the order in which it does. The first `on_disk` have gone.
    chunks: Vec<Chunk>,
    on_disk: usize,
    /// So many of those map a file from before a fork.
    inherited: usize,
    /// Not if a child is to lack some of this memory, since a chunk does not have its mapping's flags.
    pub may_fork: bool,
    /// The body's size before any had.
    whole_bytes: u64,
    /// The end of the heap, if that is among the chunks.
    pub heap_end: Option<u64>,
    /// Whether the host has strict overcommit.
    is_strict: bool,
}

#[derive(Clone)]
struct Chunk {
    span: Range<u64>,
    /// Where `span` begins in the file.
    offset: u64,
    /// The pages that have contents. The rest is zeros, and a hole in the file.
    pages: Ranges,
    protection: i32,
}

impl PageFile {
    fn new(session: &Rc<Session>, name: String, body: &Tracee, whole_bytes: u64) -> anyhow::Result<Self> {
        let (pagemap, mut chunks, mut offset) = (body.task()?.pagemap()?, Vec::new(), 0);
        let (mut heap_end, mut may_fork, is_strict) = (None, true, Policy::read().is_strict);
        let can_go = |region: &Region| {
            region.inode == 0 && region.has_own_pages && !STAYING_FLAGS.iter().any(|flag| region.has_flag(flag))
        };
        // Guard regions would go with their mapping, so each stretch between them counts as one of its own.
        let (regions, guard_regions) = (memory::regions(body)?, guard_regions::of(body)?);
        let stretches = |region: &Region| ranges::subtract(std::slice::from_ref(&region.range), &guard_regions);
        for (region, stretch) in
            regions.iter().filter(|it| can_go(it)).flat_map(|region| std::iter::repeat(region).zip(stretches(region)))
        {
            let movable = stretch.start + PAGE..stretch.end;
            let pages = maps::own_pages(&pagemap, movable.clone(), true)?;
            // A chunk is then committed twice for a moment, holes and all.
            let counted = if is_strict && region.has_flag("ac") { std::slice::from_ref(&movable) } else { &pages };
            for span in
                divide(movable.clone(), counted).into_iter().rev().filter(|_| ranges::bytes(&pages) >= LEAST_BYTES)
            {
                let pages = ranges::intersect(std::slice::from_ref(&span), &pages);
                let next_offset = offset + (span.end - span.start);
                chunks.push(Chunk { span, offset, pages, protection: region.protection });
                (offset, may_fork) = (next_offset, may_fork && !region.has_flag("dc"));
                heap_end = heap_end.max((region.name == "[heap]").then_some(region.range.end));
            }
        }
        let (session, file) = (session.clone(), None);
        Ok(Self { session, name, file, chunks, on_disk: 0, inherited: 0, may_fork, whole_bytes, heap_end, is_strict })
    }

    /// The body has forked. Returns the child's page file, and has the child wait like its parent.
    pub fn fork(&mut self, child: &BodyHandle) -> Self {
        (self.file, self.inherited) = (None, self.on_disk);
        let (session, name, chunks) = (self.session.clone(), name_for(child), self.chunks.clone());
        session.files.shrink_page_file(&name, bytes_of(&chunks[..self.on_disk]));
        child.on_disk.set(self.on_disk());
        child.end_paging();
        child.ask_to_wake(Waking::ForHandler);
        Self { session, name, file: None, chunks, ..*self }
    }

    async fn file(&mut self) -> anyhow::Result<Arc<DiskFile>> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        Ok(self.file.insert(Arc::new(self.session.files.create_page_file().await?)).clone())
    }

    /// Makes the body's `regions` what they were before it was paged out.
    pub fn restore_regions(&self, regions: &mut Vec<Region>) {
        let mut spans: Ranges = self.chunks[..self.on_disk].iter().map(|chunk| chunk.span.clone()).collect();
        spans.sort_by_key(|span| span.start);
        regions.dedup_by(|region, before| {
            let is_chunk = !ranges::intersect(std::slice::from_ref(&region.range), &spans).is_empty();
            if is_chunk {
                (before.range.end, before.has_own_pages) = (region.range.end, true);
            }
            is_chunk
        });
    }

    /// The pages that are on the disk. They can be read from the body all the same.
    pub fn pages(&self) -> Ranges {
        let mut pages: Ranges = self.chunks[..self.on_disk].iter().flat_map(|chunk| chunk.pages.clone()).collect();
        pages.sort_by_key(|range| range.start);
        pages
    }

    /// Whether the range has part of a chunk, or of the page from which one is grown back.
    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.chunks.iter().any(|chunk| memory::overlaps(&(chunk.span.start - PAGE..chunk.span.end), range))
    }

    fn on_disk(&self) -> Option<OnDisk> {
        let bytes = bytes_of(&self.chunks[..self.on_disk]);
        (self.on_disk > 0).then_some(OnDisk { bytes, whole_bytes: self.whole_bytes })
    }

    /// Writes to the file the pages that it lacks of these chunks, and waits until the disk has them.
    async fn save(&mut self, body: &Tracee, step: Range<usize>) -> anyhow::Result<()> {
        let (task, mut parts) = (body.task()?, Vec::new());
        let (pagemap, memory, file) = (task.pagemap()?, task.memory()?, self.file().await?);
        for (index, chunk) in self.chunks.iter_mut().enumerate().take(step.end).skip(step.start) {
            let pages = maps::own_pages(&pagemap, chunk.span.clone(), index >= self.on_disk)?;
            chunk.pages = ranges::union(&chunk.pages, &pages);
            let pages = if index < self.inherited { &chunk.pages } else { &pages };
            parts
                .extend(pages.iter().map(|pages| (pages.start, chunk.offset_of(pages.start), pages.end - pages.start)));
        }
        let write = move || {
            copy(&memory, &file, parts)?;
            file.sync_data()?;
            Ok::<_, io::Error>(rustix::fs::fadvise(&**file, 0, None, rustix::fs::Advice::DontNeed)?)
        };
        Ok(tokio::task::spawn_blocking(write).await??)
    }

    /// Fills these chunks, which are anonymous and empty.
    async fn load(&mut self, body: &Tracee, step: Range<usize>) -> anyhow::Result<()> {
        let (memory, file, mut parts) = (body.task()?.memory()?, self.file().await?, Vec::new());
        for chunk in &self.chunks[step.clone()] {
            parts.extend(
                chunk.pages.iter().map(|pages| (chunk.offset_of(pages.start), pages.start, pages.end - pages.start)),
            );
        }
        let len = self.chunks[step.start].offset;
        Ok(tokio::task::spawn_blocking(move || copy(&file, &memory, parts).and_then(|()| file.set_len(len))).await??)
    }

    /// Like `save`, for a disk that takes no more: the runner's memory holds all the pages of these chunks.
    async fn carry(&self, body: &Tracee, step: Range<usize>) -> anyhow::Result<Carried> {
        let (task, mut pages) = (body.task()?, Ranges::new());
        let (pagemap, memory) = (task.pagemap()?, task.memory()?);
        for chunk in &self.chunks[step] {
            pages.extend(ranges::union(&chunk.pages, &maps::own_pages(&pagemap, chunk.span.clone(), false)?));
        }
        let room_bytes = self.session.most_call_bytes.get().max(2 * STEP_BYTES);
        ensure!(ranges::bytes(&pages) <= room_bytes, "its host lacks the memory");
        let read = move |run: Range<u64>| {
            let mut bytes = vec![0; (run.end - run.start) as usize];
            memory.read_exact_at(&mut bytes, run.start).map(|()| (run.start, bytes))
        };
        Ok(tokio::task::spawn_blocking(move || pages.into_iter().map(read).collect::<io::Result<_>>()).await??)
    }

    /// Like `load`, after `carry`.
    async fn put_down(&self, body: &Tracee, step: Range<usize>, carried: Carried) -> anyhow::Result<()> {
        let (memory, file, len) = (body.task()?.memory()?, self.file.clone(), self.chunks[step.start].offset);
        let write = move || {
            carried.into_iter().try_for_each(|(address, bytes)| memory.write_all_at(&bytes, address))?;
            // That only frees room, and a failing disk may refuse it too.
            file.inspect(|file| _ = file.set_len(len));
            io::Result::Ok(())
        };
        Ok(tokio::task::spawn_blocking(write).await??)
    }
}

impl Drop for PageFile {
    fn drop(&mut self) {
        self.session.files.shrink_page_file(&self.name, 0);
    }
}

impl Chunk {
    fn offset_of(&self, address: u64) -> u64 {
        self.offset + (address - self.span.start)
    }

    /// Replaces the memory with a mapping of the file. Returns whether the kernel has let that be made.
    async fn map_file(&self, body: &Tracee, descriptor: i32, is_strict: bool) -> io::Result<bool> {
        let ([start, len], protection) = (span(&self.span), (self.protection & !libc::PROT_EXEC) as u64);
        let (address, fixed) = if is_strict { (0, 0) } else { (start, libc::MAP_FIXED) };
        let flags = (libc::MAP_PRIVATE | libc::MAP_NORESERVE | fixed) as u64;
        let args = [address, len, protection, flags, descriptor as u64, self.offset];
        let mapped = Script::one(body, libc::SYS_mmap, &args).await?;
        if script::is_error(mapped) || !is_strict {
            return Ok(!script::is_error(mapped));
        }
        let is_in_place = relocate(body, mapped as u64, start, len).await?;
        if !is_in_place {
            Script::one(body, libc::SYS_munmap, &[mapped as u64, len]).await?;
        }
        Ok(is_in_place)
    }

    /// The arguments of the calls of `mremap` that grow the mapping below over the chunk's place.
    fn growth(&self) -> impl Iterator<Item = [u64; 4]> {
        let Range { start, end } = self.span;
        (start..end)
            .step_by(GROWTH_BYTES as usize)
            .map(move |at| [at - PAGE, PAGE, (end - at).min(GROWTH_BYTES) + PAGE, 0])
    }

    /// Replaces the mapping of the file with empty memory, or puts it back if the kernel refuses that. Returns which.
    async fn try_to_map_memory(&self, body: &Tracee) -> anyhow::Result<bool> {
        let ([start, len], flags) = (span(&self.span), (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u64);
        let aside = Script::one(body, libc::SYS_mmap, &[0, len, libc::PROT_NONE as u64, flags, u64::MAX, 0]).await?;
        if script::is_error(aside) {
            return Ok(false);
        }
        let is_aside = relocate(body, start, aside as u64, len).await?;
        let mut has_grown = is_aside;
        for args in self.growth() {
            has_grown = has_grown && !script::is_error(Script::one(body, libc::SYS_mremap, &args).await?);
        }
        if is_aside && !has_grown {
            ensure!(relocate(body, aside as u64, start, len).await?, "its host unmapped some of its memory");
        } else {
            Script::one(body, libc::SYS_munmap, &[aside as u64, len]).await?;
        }
        Ok(has_grown)
    }
}

impl Body {
    /// Whether there is memory to write to the disk or to read from it. Neither is done across a change of the mappings,
    /// and nothing comes back under a move that is reading it.
    pub(super) fn has_paging_to_do(&self) -> bool {
        let is_settled =
            || !self.threads.values().any(|thread| thread.call().is_some_and(Outstanding::changes_mappings));
        match self.handle.is_paging_out() {
            true => is_settled(),
            false => self.page_file.is_some() && self.handle.pause_length().is_none() && self.departure.is_none(),
        }
    }

    /// Does one step of that, on a parked body. An error means that memory is lost.
    pub(super) async fn page(&mut self) -> anyhow::Result<()> {
        let runner = self.session.runner.clone();
        // Another process may have lowered them to less than it has.
        self.lift_limits()?;
        let outcome = if self.handle.is_paging_out() { self.page_out().await } else { self.page_in().await };
        self.apply_limits()?;
        let on_disk = self.page_file.as_ref().and_then(PageFile::on_disk);
        self.page_file.take_if(|_| on_disk.is_none());
        self.handle.on_disk.set(on_disk);
        if let Err(refusal) = outcome? {
            tracing::info!(pid = %self.pid, home = %runner.spec.home, "a guest cannot use the disk: {refusal:#}");
            self.handle.end_paging();
        }
        Ok(())
    }

    /// The inner error leaves the body unharmed.
    async fn page_out(&mut self) -> anyhow::Result<anyhow::Result<()>> {
        let (body, session) = (self.tracee(self.pid)?, self.session.clone());
        let (step, descriptor) = match self.prepare_page_out(&body).await {
            Ok(Some(prepared)) => prepared,
            Ok(None) => {
                self.handle.end_paging();
                return Ok(Ok(()));
            }
            Err(refusal) => return Ok(Err(refusal)),
        };
        let page_file = self.page_file.as_mut().context("no page file")?;
        // One at a time, since the chunks on the disk must be the first ones.
        let mut outcome = Ok(());
        for chunk in &page_file.chunks[step] {
            if !session.runner.watchdog.hurry(chunk.map_file(&body, descriptor, page_file.is_strict)).await? {
                ensure!(self.regions.at(chunk.span.start).is_some(), "its host unmapped some of its memory");
                outcome = Err(anyhow::anyhow!("its host refuses another mapping"));
                break;
            }
            page_file.on_disk += 1;
        }
        Script::one(&body, libc::SYS_close, &[descriptor as u64]).await?;
        Ok(outcome)
    }

    /// Saves the next chunks, if any are left, and opens the file in the sandbox.
    async fn prepare_page_out(&mut self, body: &Tracee) -> anyhow::Result<Option<(Range<usize>, i32)>> {
        let (session, name) = (&self.session, name_for(&self.handle));
        let page_file = match &mut self.page_file {
            Some(page_file) => page_file,
            none => none.insert(PageFile::new(session, name, body, self.handle.bytes())?),
        };
        let step = page_file.on_disk..page_file.on_disk + step_len(page_file.chunks[page_file.on_disk..].iter());
        if step.is_empty() {
            return Ok(None);
        }
        let [all_bytes, new_bytes] = [0..step.end, step.clone()].map(|chunks| bytes_of(&page_file.chunks[chunks]));
        let file = page_file.file().await?;
        session.files.grow_page_file(&page_file.name, all_bytes, new_bytes).await?;
        let last = &page_file.chunks[step.end - 1];
        let (start, end) = (page_file.chunks[step.start].offset, last.offset_of(last.span.end));
        let extend = move || {
            // An earlier attempt may have left pages there.
            file.set_len(start)?;
            file.set_len(end)?;
            open_for_guests(&file)
        };
        let read_only = tokio::task::spawn_blocking(extend).await??;
        page_file.save(body, step.clone()).await?;
        Ok(Some((step, session.runner.watchdog.hurry(session.sandbox.pass_in(&read_only)).await?)))
    }

    async fn page_in(&mut self) -> anyhow::Result<anyhow::Result<()>> {
        let (body, session) = (self.tracee(self.pid)?, self.session.clone());
        let page_file = self.page_file.as_mut().context("no page file")?;
        let step = page_file.on_disk - step_len(page_file.chunks[..page_file.on_disk].iter().rev())..page_file.on_disk;
        // Replies and signal frames have been written to private copies of some pages.
        let mut carried = None;
        if let Err(refusal) = page_file.save(&body, step.clone()).await {
            let Ok(pages) = page_file.carry(&body, step.clone()).await else { return Ok(Err(refusal)) };
            carried = Some(pages);
        }
        let (chunks, watchdog) = (page_file.chunks[step.clone()].iter().rev(), &session.runner.watchdog);
        // The setting may have changed since the memory went.
        let step = if Policy::read().is_strict {
            let mut start = step.end;
            for chunk in chunks {
                if !watchdog.hurry_in(&body, chunk.try_to_map_memory(&body)).await? {
                    break;
                }
                start -= 1;
            }
            start..step.end
        } else {
            let mut script = Script::default();
            for chunk in chunks {
                script.call(libc::SYS_munmap, &span(&chunk.span));
                chunk.growth().for_each(|args| _ = script.call(libc::SYS_mremap, &args));
            }
            watchdog.hurry_script(script, &body).await?;
            step
        };
        if step.is_empty() {
            return Ok(Err(anyhow::anyhow!("its host refuses to commit its memory")));
        }
        let filled = match carried {
            Some(carried) => page_file.put_down(&body, step.clone(), carried).await,
            None => page_file.load(&body, step.clone()).await,
        };
        filled.context("reading its memory from the disk")?;
        (page_file.on_disk, page_file.inherited) = (step.start, page_file.inherited.min(step.start));
        session.files.shrink_page_file(&page_file.name, bytes_of(&page_file.chunks[..step.start]));
        Ok(Ok(()))
    }
}

/// Moves a mapping over whatever is at `to`, which commits nothing. Returns whether the kernel has let it.
async fn relocate(body: &Tracee, from: u64, to: u64, len: u64) -> io::Result<bool> {
    let flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as u64;
    Ok(!script::is_error(Script::one(body, libc::SYS_mremap, &[from, len, len, flags, to]).await?))
}

fn name_for(body: &BodyHandle) -> String {
    format!("pages-{}-{}", std::process::id(), body.epoch.0)
}

/// Cuts `whole` into spans that each have [`STEP_BYTES`] of `pages` at most.
fn divide(whole: Range<u64>, pages: &[Range<u64>]) -> Ranges {
    let (mut spans, mut start, mut room) = (Ranges::new(), whole.start, STEP_BYTES);
    for mut run in pages.iter().cloned() {
        while run.end - run.start > room {
            run.start += room;
            spans.push(start..run.start);
            (start, room) = (run.start, STEP_BYTES);
        }
        room -= run.end - run.start;
    }
    spans.push(start..whole.end);
    spans
}

/// How many of these chunks make one step.
fn step_len<'a>(chunks: impl Iterator<Item = &'a Chunk>) -> usize {
    let mut bytes = 0;
    chunks
        .take_while(|chunk| {
            let before = bytes;
            bytes += ranges::bytes(&chunk.pages);
            before < STEP_BYTES
        })
        .count()
}

fn bytes_of(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| ranges::bytes(&chunk.pages)).sum()
}

/// Each part is an offset in `from`, one in `to`, and a length.
fn copy(from: &File, to: &File, parts: Vec<(u64, u64, u64)>) -> io::Result<()> {
    const PIECE_BYTES: u64 = 256 << 10;
    let mut buffer = vec![0; PIECE_BYTES as usize];
    for (source, target, len) in parts {
        for done in (0..len).step_by(PIECE_BYTES as usize) {
            let piece = &mut buffer[..(len - done).min(PIECE_BYTES) as usize];
            from.read_exact_at(piece, source + done)?;
            to.write_all_at(piece, target + done)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_cover_a_mapping_and_none_has_more_than_a_step_of_pages() {
        let (whole, step) = (PAGE..100 * STEP_BYTES, STEP_BYTES);
        let pages = [step..2 * step, 5 * step..7 * step + PAGE, 50 * step..51 * step];
        let spans = divide(whole.clone(), &pages);
        assert_eq!(ranges::union(&spans, &[]), [whole]);
        let sizes = spans.iter().map(|span| ranges::bytes(&ranges::intersect(std::slice::from_ref(span), &pages)));
        assert_eq!(sizes.collect::<Vec<_>>(), [step, step, step, step, PAGE]);
    }
}
