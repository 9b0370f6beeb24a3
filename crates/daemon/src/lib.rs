//! One node: membership, reservations, and the start of keepers and runners.
