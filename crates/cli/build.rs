//! Names the protocol of this build, by a digest of all that two of roam's processes must agree on.
//!
//! Messages do not describe themselves, so one of another layout would be misread, not refused. A number that is raised
//! by hand would be forgotten some day.

use std::fs;
use std::path::{Path, PathBuf};

/// Raise this when a message keeps its layout and changes its meaning.
const MEANING: u8 = 2;
/// All the code in these counts: the call table, the stub and the marshalling.
const AGREED_CODE: [&str; 3] = ["../abi/src", "../stub/src", "../protocol/src/marshal"];
/// In these, only the types that can be sent.
const MESSAGES: [&str; 5] = ["../protocol/src", "../net/src", "../daemon/src", "../home/src", "../host/src"];

fn main() {
    let mut digest = blake3::Hasher::new();
    digest.update(&[MEANING]);
    for folder in AGREED_CODE.iter().chain(&MESSAGES) {
        println!("cargo::rerun-if-changed={folder}");
        for file in sources(Path::new(folder)) {
            let text = fs::read_to_string(file).expect("a source file");
            let mut counts = AGREED_CODE.contains(folder);
            for line in text.lines().take_while(|line| *line != "#[cfg(test)]") {
                counts |= line.starts_with("#[derive(") && line.contains("Serialize");
                if counts && !line.trim_start().starts_with("//") {
                    digest.update(line.trim().as_bytes());
                }
                // As rustfmt lays out the end of a type.
                let ends_type = !line.starts_with(' ') && line.ends_with(['}', ';']);
                counts &= AGREED_CODE.contains(folder) || !ends_type;
            }
        }
    }
    println!("cargo::rustc-env=ROAM_PROTOCOL={}", &digest.finalize().to_hex()[..8]);
}

fn sources(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else {
        let is_source = path.extension().is_some_and(|kind| kind == "rs" || kind == "s") && !path.ends_with("tests.rs");
        return is_source.then(|| path.to_owned()).into_iter().collect();
    };
    let mut files: Vec<_> = entries.flatten().flat_map(|entry| sources(&entry.path())).collect();
    files.sort();
    files
}
