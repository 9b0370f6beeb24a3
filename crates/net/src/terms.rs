//! Until when the certificates of the nodes at the far ends of a process's links are good.
//!
//! A link may outlast the certificate with which it was made. So once that is due, the process has its daemon look at the
//! other node's present one. A link whose term has not been extended in this way ends with it.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use parking_lot::Mutex;
use roam_protocol::NodeId;

use crate::charter::{Fingerprint, Holder};
use crate::enrolment::Term;

/// One for all the links to a node.
pub(crate) type SharedTerm = Mutex<Term>;

#[derive(Default)]
pub(crate) struct Terms(Mutex<HashMap<Fingerprint, (NodeId, Weak<SharedTerm>)>>);

impl Terms {
    /// `None` if the certificate never expires.
    pub fn follow(&self, holder: &Holder) -> Option<Arc<SharedTerm>> {
        let term = holder.term.clone()?;
        self.extend(holder.fingerprint, term.expires);
        let mut all = self.0.lock();
        all.retain(|_, (_, term)| term.strong_count() > 0);
        let known = all.get(&holder.fingerprint).and_then(|(_, term)| term.upgrade());
        let shared = known.unwrap_or_else(|| Arc::new(Mutex::new(term)));
        all.insert(holder.fingerprint, (holder.node.clone(), Arc::downgrade(&shared)));
        Some(shared)
    }

    pub fn extend(&self, holder: Fingerprint, expires: SystemTime) {
        if let Some(term) = self.0.lock().get(&holder).and_then(|(_, term)| term.upgrade()) {
            let mut term = term.lock();
            term.expires = term.expires.max(expires);
        }
    }

    /// The nodes that should have a newer certificate by now.
    pub fn due(&self) -> Vec<NodeId> {
        let is_due = |term: &Weak<SharedTerm>| term.upgrade().is_some_and(|term| term.lock().is_due());
        self.0.lock().values().filter(|(_, term)| is_due(term)).map(|(node, _)| node.clone()).collect()
    }
}
