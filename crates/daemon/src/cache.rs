//! The daemon's small part in the cache of mapped files, which the runners fill and empty.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

/// Makes the folder. Earlier versions kept every file directly in it, private ones too, so those are removed.
pub fn prepare(folder: &Path) -> Result<()> {
    let entries = fs::create_dir_all(folder).and_then(|()| fs::read_dir(folder));
    for path in entries.with_context(|| format!("making {}", folder.display()))?.flatten().map(|entry| entry.path()) {
        let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
        if stem.len() == 64 && stem.iter().all(u8::is_ascii_hexdigit) {
            let _ = fs::remove_file(path);
        }
    }
    Ok(())
}
