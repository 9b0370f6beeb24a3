//! Mappings that the body makes before its deputy does.

use std::ops::Range;

use roam_abi::cpu::{PAGE, USER_END};
use roam_abi::table::exact::{MAP_HINTS, is_plain_map};
use roam_image::memory::pages;
use roam_image::script::{Script, is_error};
use roam_os::seccomp::Notice;
use roam_protocol::Pid;
use roam_protocol::deferred::Deferred;

use crate::body::Body;
use crate::body::calls::mappings::FIXED;
use crate::body::calls::view::Lookup;

const SHARED: u64 = libc::MAP_SHARED as u64;

impl Body {
    /// Gives the call's result. Whatever fails here is left to the ordinary way.
    pub async fn defer_map(&mut self, tid: Pid, notice: &Notice) -> anyhow::Result<Lookup<i64>> {
        let [address, len, protection, flags, descriptor, offset] = notice.args;
        let (descriptor, flags) = (descriptor as i32, flags & !MAP_HINTS);
        let is_plain = is_plain_map(&notice.args) && !self.is_roams(address, len) && self.may_defer();
        let may_replace = flags & FIXED == 0 || self.is_all_private(pages(address, len));
        let opened = self.deferring.opened.get(&descriptor).filter(|_| is_plain && may_replace);
        let requested = opened.map(|opened| opened.file.grant.clone()).unwrap_or_default();
        let Some((leases, file)) = requested.get().and_then(|it| Some((&it.leases, it.file.as_ref()?.lease))) else {
            return Ok(Lookup::Unknown);
        };
        let id = match self.copy_in_view(tid, notice, file) {
            Lookup::Known((id, may_share)) if may_share || flags & SHARED == 0 => id,
            Lookup::Stalled => return Ok(Lookup::Stalled),
            _ => return Ok(Lookup::Unknown),
        };
        self.park(tid).await?;
        let (tracee, session) = (self.tracee(tid)?, self.session.clone());
        let Ok(copy) = self.await_home(session.open_file(id)).await? else { return Ok(Lookup::Unknown) };
        if flags & FIXED != 0 {
            self.remove_patches_in(tid, pages(address, len)).await?;
        }
        if !session.may_rely_on(leases) {
            return Ok(Lookup::Unknown);
        }
        // From here on home keeps the file.
        self.begin_queue()?;
        let args = [address, len, protection, flags, copy.descriptor() as u64, offset];
        let result = Script::one(&tracee, libc::SYS_mmap, &args).await?;
        if is_error(result) {
            return Ok(Lookup::Unknown);
        } else if self.is_roams(result as u64, len) {
            Script::one(&tracee, libc::SYS_munmap, &[result as u64, len]).await?;
            return Ok(Lookup::Unknown);
        }
        self.note_new_copy(pages(result as u64, len));
        let (range, deferring) = (pages(result as u64, len), &mut self.deferring);
        if !deferring.mapped_leases.ends_with(leases) {
            deferring.mapped_leases.extend(leases);
        }
        self.defer(Deferred::Map { descriptor, file, range, protection, flags: flags & !FIXED, offset })?;
        Ok(Lookup::Known(result))
    }

    /// Returns false if the deputy has to unmap the range first. Otherwise the body must do so at once.
    pub fn defer_unmap(&mut self, range: Range<u64>) -> std::io::Result<bool> {
        let is_sound = range.start.is_multiple_of(PAGE) && !range.is_empty() && range.end <= USER_END;
        if !is_sound || !self.may_defer() || !self.is_all_private(range.clone()) {
            return Ok(false);
        }
        self.defer(Deferred::Unmap(range)).map(|()| true)
    }

    fn is_all_private(&self, range: Range<u64>) -> bool {
        self.regions.overlapping(range).all(|region| !region.shared)
    }
}
