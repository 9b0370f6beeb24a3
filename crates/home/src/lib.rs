//! The keeper, and the deputies that it drives.
