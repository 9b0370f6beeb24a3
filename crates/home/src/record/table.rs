//! The job's living processes.

use std::collections::BTreeMap;
use std::sync::Arc;

use roam_os::locked::Locked;
use roam_protocol::Pid;

use super::{Lineage, Record};

#[derive(Default)]
pub struct Processes(Locked<BTreeMap<Pid, Arc<Record>>>);

impl Processes {
    pub fn add(&self, pid: Pid, parent: Option<Pid>) -> Arc<Record> {
        let lineage = Lineage::below(parent.and_then(|parent| self.get(parent)).as_ref().map(|it| &it.lineage));
        let record = Arc::new(Record::new(pid, parent, lineage));
        self.0.borrow_mut().insert(pid, record.clone());
        record
    }

    pub fn get(&self, pid: Pid) -> Option<Arc<Record>> {
        self.0.borrow().get(&pid).cloned()
    }

    /// False once it has ended, even if another process has its PID.
    pub fn has(&self, record: &Arc<Record>) -> bool {
        self.get(record.pid).is_some_and(|listed| Arc::ptr_eq(&listed, record))
    }

    pub fn remove(&self, record: &Arc<Record>) {
        if self.has(record) {
            self.0.borrow_mut().remove(&record.pid);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn count(&self) -> usize {
        self.0.borrow().len()
    }

    /// In the order of their PIDs.
    pub fn all(&self) -> Vec<Arc<Record>> {
        self.0.borrow().values().cloned().collect()
    }
}
