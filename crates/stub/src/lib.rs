//! Freestanding code that is mapped into deputies and bodies.
#![allow(unsafe_code)]
