//! Capture and rebuild of a process, one file for each kind of state.
