//! The `roam` binary.

fn main() {}
