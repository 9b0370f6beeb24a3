//! What the machine that runs the tests may lack.

use std::fs::OpenOptions;
use std::io::Write;
use std::path::Path;
use std::{env, thread};

/// Gives back `has_it`. A test that then returns early passes, and its output is hidden. So its name is also added to the
/// file `$ROAM_NOT_RUN`, which `make test` prints.
pub fn machine_has(what: &str, has_it: bool) -> bool {
    if !has_it {
        let line = format!("NOT RUN {}: this machine lacks {what}\n", thread::current().name().unwrap_or("a test"));
        print!("{line}");
        if let Some(path) = env::var_os("ROAM_NOT_RUN") {
            let file = OpenOptions::new().create(true).append(true).open(path);
            file.and_then(|mut file| file.write_all(line.as_bytes())).expect("add to the list of tests not run");
        }
    }
    has_it
}

pub fn machine_has_fuse() -> bool {
    machine_has("FUSE", Path::new("/dev/fuse").exists())
}
