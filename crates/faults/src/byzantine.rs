//! Turns a node against its cluster, to show that the others come to no harm.
//!
//! A test writes one of these files into the node's `$ROAM_FAULT_POINTS`. Keepers and runners that start later obey it.

use std::fs;
use std::ops::Range;
use std::sync::{LazyLock, Mutex};

use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{ARMED, FOLDER};

/// Messages of these sizes are mostly images, which have far more in them to get wrong.
const IMAGE_BYTES: Range<usize> = 1000..30_000;
const TRIES: usize = 50;

fn switch(name: &str) -> Option<u64> {
    let path = FOLDER.as_ref()?.join(name);
    roam_os::credentials::as_node(|| fs::read_to_string(path)).ok()?.trim().parse().ok()
}

/// Passes a message on. With a seed in the file `garbler`, some are repeated, and some changed into others that decode.
#[inline]
pub fn garble<T: Serialize + DeserializeOwned>(message: T, mut send: impl FnMut(T)) {
    static RANDOM: LazyLock<Option<Mutex<Rng>>> = LazyLock::new(|| Some(Rng::with_seed(switch("garbler")?).into()));
    if ARMED && let Some(random) = &*RANDOM {
        let (mut random, bytes) =
            (random.lock().expect("never poisoned"), postcard::to_stdvec(&message).expect("data"));
        if random.u8(..if IMAGE_BYTES.contains(&bytes.len()) { 4 } else { 40 }) == 0
            && let Some(changed) = (0..TRIES).find_map(|_| postcard::from_bytes(&change(&bytes, &mut random)).ok())
        {
            send(changed);
            if random.u8(..4) != 0 {
                return;
            }
        }
    }
    send(message);
}

/// Replaces one of the numbers that postcard has written.
fn change(bytes: &[u8], random: &mut Rng) -> Vec<u8> {
    let mut numbers: Vec<Vec<u8>> = bytes.split_inclusive(|byte| *byte < 0x80).map(<[u8]>::to_vec).collect();
    // Most of an image's zeros are unused registers.
    let places: Vec<_> = (0..numbers.len()).filter(|at| numbers[*at] != [0] || random.u8(..16) == 0).collect();
    if let Some(at) = random.choice(places) {
        let old: u64 = postcard::from_bytes(&numbers[at]).unwrap_or(0);
        let choices =
            [0, random.u64(..12), old.wrapping_add(1), old ^ 1 << random.u8(..64), 1 << 31, 1 << 47, u64::MAX];
        numbers[at] = postcard::to_stdvec(&random.choice(choices).unwrap_or(0)).expect("a number");
    }
    numbers.concat()
}

/// The epochs that a runner claims to have been given: all below the number in the file `usurper`.
#[inline]
pub fn usurped_epochs() -> Range<u64> {
    0..if ARMED { switch("usurper").unwrap_or(0) } else { 0 }
}

/// How often a runner asks for each piece of a file: once, or the number in the file `glutton`.
#[inline]
pub fn helpings() -> u64 {
    if ARMED { switch("glutton").unwrap_or(1) } else { 1 }
}
