//! Bytes that a body needs from other nodes, and that are named by their hash: the files that it maps or reads, and the memory that
//! it shares with its family.

mod fetcher;
mod files;
mod holdings;
mod images;
mod input;
mod templates;

pub use self::fetcher::{Fetcher, Hint};
pub use self::files::{MappedFiles, open_for_guests};
pub use self::images::Images;
pub use self::input::{Claim, Draft, Inputs, Reader};
pub use self::templates::{Template, Templates};
