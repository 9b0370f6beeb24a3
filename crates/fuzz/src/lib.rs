//! Feeds arbitrary bytes to everything in roam that reads what another machine, a user or a guest has written.
//!
//! A target decodes its input as the real code does, and passes the result to the real code that acts on it, as far as
//! that needs no traced process. It must not panic, hang or allocate without bound. `make fuzz` searches for inputs by
//! coverage; `make test` runs a fixed series of them, and those kept in `inputs`.

mod daemon;
mod guest;
mod links;
mod memory;
mod strangers;

use std::alloc::System;

use fastrand::Rng;
use serde::de::DeserializeOwned;

/// An input of a few kilobytes may ask for the largest call's buffers a few times over, and for no more.
#[global_allocator]
static ALLOCATOR: cap::Cap<System> = cap::Cap::new(System, 1 << 30);

/// Returns `None` if the input did not get past the decoder.
pub type Target = fn(&[u8]) -> Option<()>;

pub const TARGETS: [(&str, Target); 12] = [
    ("to_host", links::to_host),
    ("to_home", links::to_home),
    ("pages", links::pages),
    ("image", links::image),
    ("relay", links::relay),
    ("views", links::views),
    ("call", guest::call),
    ("instruction", guest::instruction),
    ("vdso", guest::vdso),
    ("daemon", daemon::messages),
    ("seal", strangers::seal),
    ("enrolment", strangers::enrolment),
];

/// Mostly small numbers, which postcard takes for variants and lengths, with the extremes among them.
pub fn likely_input(random: &mut Rng) -> Vec<u8> {
    const HUGE: [u8; 10] = [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1];
    let (mut input, len, zeros) = (Vec::new(), random.usize(..1000), random.u8(..90));
    while input.len() < len {
        match random.u8(..100) {
            roll if roll < zeros && input.len() > 4 => input.push(0),
            0..96 => input.push(random.u8(..1 << (1 + input.len() % 3))),
            96..99 => input.push(random.u8(..)),
            _ => input.extend(&HUGE[random.usize(..2) * 5..]),
        }
    }
    input
}

/// Decodes the next value of the input.
fn take<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    thread_local! {
        static RUNTIME: tokio::runtime::Runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().build().expect("a runtime");
    }
    RUNTIME.with(|runtime| runtime.block_on(work))
}
