//! The programs and scripts that tests run, built when first asked for.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;

use crate::{Job, Launch, Node};

/// A program of `tests/programs`, or a file of `tests/scripts` if the name has an extension.
#[track_caller]
pub fn program(name: &str) -> PathBuf {
    static BUILT: Once = Once::new();
    let tests = Path::new(env!("CARGO_MANIFEST_DIR"));
    if name.contains('.') {
        return tests.join("scripts").join(name);
    }
    BUILT.call_once(|| {
        // Under a lock, because each test may be a process of its own.
        let mut make = Command::new("flock");
        make.current_dir(tests.join("programs")).args([".", "make", "--silent", "--jobs=4"]).env_remove("MAKEFLAGS");
        Launch::new(make).finish().ok();
    });
    tests.join("../target/programs").join(name)
}

impl Node<'_> {
    /// Installs the test program that `command` names, starts it under roam, and waits for its `ready PID` line.
    #[track_caller]
    pub fn start_program(&self, options: &str, command: &str) -> (Job, i32) {
        let name = command.split(' ').next().unwrap_or(command);
        if !self.home().join(name).exists() {
            self.install(&program(name));
        }
        let job = self.run(options, command);
        let pid = job.ready();
        (job, pid)
    }
}

impl Job {
    /// Waits for a line `ready PID`, and returns the PID.
    #[track_caller]
    pub fn ready(&self) -> i32 {
        self.line_starting("ready ")["ready ".len()..].trim().parse().expect("a PID")
    }

    /// Has a `hold_memory` check its memory.
    #[track_caller]
    pub fn assert_intact(&self) {
        self.send("check\n");
        assert_eq!(self.next_line(), "intact");
    }
}
