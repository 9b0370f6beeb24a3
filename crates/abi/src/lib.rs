//! Kernel layouts and the call table: data only.
