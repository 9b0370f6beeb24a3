//! How a machine becomes a member of a cluster, and how it stops being one.
//!
//! The first machine keeps the [`Authority`]. It is needed to invite, to admit, to renew and to revoke, and for nothing else.

mod application;
mod authority;
mod comparing;
pub(crate) mod credentials;
mod invitations;
mod joining;
mod renewal;
mod token;

pub use application::Application;
pub use authority::{Authority, check_name};
pub use comparing::{Compared, Receipt, answer_comparison, compare};
pub use credentials::{is_member, seeds};
pub use joining::{Welcome, admit, confirm_membership, has_joined, join};
pub use renewal::{Term, grant_renewal, renew};
pub use token::Token;
