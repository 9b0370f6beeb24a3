//! Compiles the clients, which the checker carries inside itself.

use std::env;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=clients");
    let folder = env::var("OUT_DIR").expect("cargo sets OUT_DIR");
    for name in ["witness", "overseer", "hog"] {
        let mut cc = Command::new("cc");
        cc.args(["-O2", "-std=gnu11", "-Wall", "-Wextra", "-Werror", "-D_GNU_SOURCE", "-pthread", "-o"]);
        cc.args([format!("{folder}/{name}"), format!("clients/{name}.c")]);
        assert!(cc.status().expect("run cc").success(), "clients/{name}.c does not compile");
    }
}
