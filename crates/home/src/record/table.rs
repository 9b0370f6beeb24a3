//! The job's living processes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use roam_protocol::Pid;

use super::Record;

#[derive(Default)]
pub struct Processes(RefCell<BTreeMap<Pid, Rc<Record>>>);

impl Processes {
    pub fn add(&self, pid: Pid, parent: Option<Pid>) -> Rc<Record> {
        let record = Rc::new(Record::new(pid, parent));
        self.0.borrow_mut().insert(pid, record.clone());
        record
    }

    pub fn get(&self, pid: Pid) -> Option<Rc<Record>> {
        self.0.borrow().get(&pid).cloned()
    }

    /// False once it has ended, even if another process has its PID.
    pub fn has(&self, record: &Rc<Record>) -> bool {
        self.get(record.pid).is_some_and(|listed| Rc::ptr_eq(&listed, record))
    }

    pub fn remove(&self, record: &Rc<Record>) {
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
    pub fn all(&self) -> Vec<Rc<Record>> {
        self.0.borrow().values().cloned().collect()
    }
}
