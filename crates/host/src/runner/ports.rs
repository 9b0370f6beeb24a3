//! Which node may read or fill which body's memory just now. The page transport's thread looks here.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};

use roam_net::pages::{Memory, MemoryAccess};
use roam_protocol::link::Transfer;
use roam_protocol::{Epoch, NodeId};
use tokio::sync::oneshot;

#[derive(Default)]
pub struct Ports(Mutex<HashMap<Epoch, Port>>);

struct Port {
    peer: NodeId,
    memory: Arc<Memory>,
    /// Only a port for incoming pages has this.
    filled: Option<oneshot::Sender<u64>>,
}

impl Ports {
    /// The receiver yields the bytes that came.
    pub fn expect(&self, epoch: Epoch, peer: NodeId, memory: Memory) -> oneshot::Receiver<u64> {
        let (filled, receiver) = oneshot::channel();
        self.lock().insert(epoch, Port { peer, memory: Arc::new(memory), filled: Some(filled) });
        receiver
    }

    pub fn offer(&self, epoch: Epoch, peer: NodeId, memory: Arc<Memory>) {
        self.lock().insert(epoch, Port { peer, memory, filled: None });
    }

    pub fn close(&self, epoch: Epoch) {
        self.lock().remove(&epoch);
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Epoch, Port>> {
        self.0.lock().expect("never poisoned")
    }
}

impl MemoryAccess for Ports {
    fn memory(&self, transfer: &Transfer, peer: &NodeId) -> Option<Arc<Memory>> {
        let (Transfer::Put(epoch) | Transfer::Get(epoch)) = transfer;
        let ports = self.lock();
        let port = ports.get(epoch)?;
        (port.peer == *peer && port.filled.is_some() == matches!(transfer, Transfer::Put(_)))
            .then(|| port.memory.clone())
    }

    /// The port closes, so that nothing can be written into a body that may start at any moment.
    fn filled(&self, epoch: Epoch, bytes: u64) {
        if let Some(filled) = self.lock().remove(&epoch).and_then(|port| port.filled) {
            let _ = filled.send(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_is_for_one_node_one_direction_and_one_filling() {
        let memory = || Memory::new(std::fs::File::open("/dev/null").unwrap(), Vec::new());
        let (ports, named, other) = (Ports::default(), NodeId("n1".into()), NodeId("n2".into()));
        let _filled = ports.expect(Epoch(1), named.clone(), memory());
        ports.offer(Epoch(2), named.clone(), Arc::new(memory()));
        let open_to = |node| {
            let transfers = [1, 2, 3].map(|epoch| [Transfer::Put(Epoch(epoch)), Transfer::Get(Epoch(epoch))]);
            transfers.map(|pair| pair.map(|transfer| ports.memory(&transfer, node).is_some()))
        };
        assert_eq!(open_to(&named), [[true, false], [false, true], [false, false]]);
        assert_eq!(open_to(&other), [[false; 2]; 3]);
        ports.filled(Epoch(1), 0);
        assert_eq!(open_to(&named)[0], [false; 2]);
    }
}
