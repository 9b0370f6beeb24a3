//! libFuzzer, on the target that `$ROAM_FUZZ_TARGET` names.
#![no_main]

use std::sync::LazyLock;

use roam_fuzz::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let wanted = std::env::var("ROAM_FUZZ_TARGET").unwrap_or_default();
    let Some((_, target)) = TARGETS.into_iter().find(|(name, _)| *name == wanted) else {
        println!("{}", TARGETS.map(|(name, _)| name).join("\n"));
        std::process::exit(2);
    };
    target
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    TARGET(input);
});
