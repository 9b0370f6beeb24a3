//! What the kernel knows of an open file on an overlay, and tells no system call. See `counter`.

use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::LazyLock;

use super::counter::{Field, Last, load, run};

type Program = LazyLock<io::Result<OwnedFd>>;

const INODE: Field = ("file", "f_inode");
const PRIVATE: Field = ("file", "private_data");

/// For a file of an overlay that has just been opened: whether the layer's own file is on a disk or in an image, and has no writer.
/// The overlay does not count a writer that has only a mapping left.
pub fn is_layers_file_at_rest(file: BorrowedFd) -> bool {
    /// Before Linux 6.13 an overlay's file pointed straight to the layer's.
    fn below(rest: &[Field], last: Last) -> io::Result<OwnedFd> {
        load(&[&[PRIVATE, ("ovl_file", "realfile"), INODE], rest].concat(), last)
            .or_else(|_| load(&[&[PRIVATE, INODE], rest].concat(), last))
    }
    static KIND: Program = LazyLock::new(|| below(&[("inode", "i_sb"), ("super_block", "s_magic")], Last::Number));
    static WRITERS: Program = LazyLock::new(|| below(&[("inode", "i_writecount")], Last::Counter));
    let is_known = |kind| kind != libc::TMPFS_MAGIC && super::COUNTING.contains(&kind) || super::IMAGES.contains(&kind);
    run(&KIND, file).is_ok_and(|kind| is_known(i64::from(kind as u32)))
        && run(&WRITERS, file).is_ok_and(|count| count <= 0)
}
