//! Which protocol this program speaks. Processes that differ in it exchange no work, on one node or between two.
//!
//! A little is the same in every protocol, so that they can say so and still heed revocations: a knock, the exchanges
//! of enrolment, the seal's envelope, and the greeting on the daemon's socket.

use std::fmt;
use std::str::FromStr;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

static OWN: OnceLock<Protocol> = OnceLock::new();

/// Written as eight hexadecimal digits. There is no order among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Protocol(pub [u8; 4]);

impl Protocol {
    pub fn own() -> Protocol {
        OWN.get().copied().unwrap_or_default()
    }

    /// To be called first of all. Only the build of the whole program knows it.
    pub fn speak(self) {
        OWN.set(self).expect("a program speaks one protocol");
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", u32::from_be_bytes(self.0))
    }
}

impl FromStr for Protocol {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Protocol, Self::Err> {
        u32::from_str_radix(text, 16).map(|number| Protocol(number.to_be_bytes()))
    }
}
