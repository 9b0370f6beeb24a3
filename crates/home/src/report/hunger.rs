//! Notices, from the periodic reports alone, that a job seems to have wanted more cores than it got for a minute.

use roam_os::locked::Locked;
use roam_protocol::listing::{JobRow, JobState};

const LONG_SECONDS: f64 = 60.0;
/// A job that gets this part of a core for each of its processes is content.
const ENOUGH: f64 = 0.8;

#[derive(Default)]
pub struct Hunger(Locked<State>);

#[derive(Default)]
struct State {
    /// The job's age at its last report, and at the last in which it was content.
    seconds: f64,
    content_seconds: f64,
    is_told: bool,
}

impl Hunger {
    pub fn note(&self, JobRow { progress, state, .. }: &JobRow) {
        let (mut own, wanted) = (self.0.borrow_mut(), progress.working + progress.moving + progress.held);
        own.seconds = progress.seconds;
        if *state != JobState::Running || progress.held == 0 && progress.cores >= ENOUGH * wanted as f64 {
            own.content_seconds = progress.seconds;
        }
    }

    /// True only once, unless it is reset.
    pub fn is_due(&self) -> bool {
        let mut own = self.0.borrow_mut();
        own.seconds >= own.content_seconds + LONG_SECONDS && !std::mem::replace(&mut own.is_told, true)
    }

    /// A closer look has found that its processes were only asleep.
    pub fn reset(&self) {
        let mut own = self.0.borrow_mut();
        (own.content_seconds, own.is_told) = (own.seconds, false);
    }
}
