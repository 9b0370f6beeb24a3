//! Closes the seams that moves have left in the way of a body's `mremap`: see `roam_image::seams`.

use roam_image::{script, seams};
use roam_protocol::Pid;

use crate::body::Body;

impl Body {
    /// For a thread that is entering `mremap`. Returns true if it has dealt with the call.
    pub async fn remap_across_seams(&mut self, tid: Pid, args: [u64; 6]) -> anyhow::Result<bool> {
        let tracee = self.tracee(tid)?;
        if let Some(precopy) = self.departure.as_ref().and_then(|departure| departure.precopy.as_ref()) {
            precopy.before_remap(&tracee, args)?;
        }
        let in_the_way = || seams::in_the_way(&tracee, args, true);
        if in_the_way().is_none() {
            return Ok(false);
        }
        self.park_all().await?;
        // Until then another thread could change the mappings.
        if let Some(parts) = in_the_way() {
            seams::close(&tracee, parts, async |nr, args| script::call_in_stub(&tracee, nr, args).await).await?;
        }
        self.allocate(tid).await?;
        self.release_all().await.map(|()| true)
    }
}
