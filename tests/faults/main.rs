//! Faults at the named points of a move, a fork and an exec. These tests run the binary of `make faulty`.

mod cases;
mod evidence;
mod fault;
mod kin;
mod matrix;
mod races;
mod rejoining_matrix;
mod stale_pids;
mod traitors;

use std::fs;

use roam_tests::{Node, PATIENCE, faulty_binary, roam_binary, wait_until};

/// A fault point, armed for one process. See the crate `roam-faults`.
struct Hold<'lab> {
    node: Node<'lab>,
    file: String,
}

impl<'lab> Hold<'lab> {
    fn arm(node: Node<'lab>, point: &str, pid: i32) -> Self {
        node.write(&format!("{point}.{pid}"), "");
        Self { node, file: format!("{point}.{pid}.held") }
    }

    #[track_caller]
    fn wait(&self) {
        let what = format!("{} on {}", self.file, self.node.name());
        wait_until(&what, PATIENCE, || self.is_reached());
    }

    fn is_reached(&self) -> bool {
        self.node.home().join(&self.file).exists()
    }

    fn release(&self) {
        fs::remove_file(self.node.home().join(&self.file)).expect("release a fault point");
    }
}

#[test]
fn the_released_binary_has_no_fault_points_and_no_planted_bugs() {
    for switch in ["ROAM_FAULT_POINTS", "ROAM_PLANTED_BUG"] {
        let has_it = |binary| String::from_utf8_lossy(&fs::read(binary).expect("read a binary")).contains(switch);
        assert!(has_it(faulty_binary()) && !has_it(roam_binary()), "{switch}");
    }
}
