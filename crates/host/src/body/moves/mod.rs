//! A host's two parts in a move. Home directs both, and alone says which copy lives.

mod arrival;
mod departure;
mod seams;
pub mod stale;

pub use self::arrival::build;
pub(super) use self::departure::Departure;
