//! The parts of a process that last less long than it does. Each is dropped whole, so nothing has to be reset by hand.

use std::collections::BTreeSet;
use std::sync::Arc;

use roam_image::cpu_timers::Delays;
use roam_protocol::{NodeId, Pid};
use tokio::time::Instant;

use super::moving::deputy::Deputy;
use super::moving::urgency::Urgency;
use super::serving::late_handlers::SpentHandlers;
use super::stops::baseline::Faulting;
use super::stops::masks::Masks;
use super::stops::recipients::Passing;
use crate::memory::family::Member;
use crate::memory::sharing::Sharing;
use crate::record::Record;
use crate::recovery::inputs::OwedInputs;
use crate::trace::portals::Portals;
use crate::trace::views::Views;

/// What the Linux process at home is. `attach` makes it a deputy, and `detach` or an exec makes it native.
pub enum Role {
    /// It runs its program.
    Native(Native),
    /// It has the stub: from the start of a move that takes it from home, until it is back.
    Deputy(Box<Deputy>),
}

#[derive(Default)]
pub struct Native {
    /// The end that it last asked for its heap to have.
    pub last_brk: u64,
    /// See `await_mappings`.
    pub next_mappings_look: Option<Instant>,
    /// Set while it is held in a ptrace stop.
    pub next_look_while_held: Option<Instant>,
}

/// What lasts until the next exec, wherever the process runs.
#[derive(Default)]
pub struct Program {
    pub family: Member,
    pub sharing: Sharing,
    pub views: Views,
    pub portals: Portals,
    /// It has asked for the AMX registers. A body never gets them, and comes home when it faults for their lack.
    pub wants_tiles: bool,
    pub faulting: Option<Faulting>,
    pub masks: Masks,
    pub spent_handlers: SpentHandlers,
    pub passing: Vec<Passing>,
    /// Those that it has called home, and waits for once it is there itself.
    pub awaited: Vec<Arc<Record>>,
    pub owed_inputs: OwedInputs,
}

/// What one move leaves for the next.
#[derive(Default)]
pub struct PastMoves {
    /// The hosts to which a move with an inheritance has failed, since the last that succeeded.
    pub failed_to_inherit: BTreeSet<NodeId>,
    pub urgency: Urgency,
    /// Since the last that succeeded: see `Process::runner_for_waits`.
    pub has_tried_homes_runner: bool,
    /// Of its CPU timers, as it last came home.
    pub timer_delays: Delays,
}

impl Default for Role {
    fn default() -> Self {
        Self::Native(Native::default())
    }
}

impl Role {
    pub fn is_native(&self) -> bool {
        matches!(self, Self::Native(_))
    }

    pub fn is_deputy(&self) -> bool {
        matches!(self, Self::Deputy(_))
    }

    pub fn native(&self) -> Option<&Native> {
        if let Self::Native(native) = self { Some(native) } else { None }
    }

    pub fn native_mut(&mut self) -> Option<&mut Native> {
        if let Self::Native(native) = self { Some(native) } else { None }
    }

    pub fn deputy(&self) -> Option<&Deputy> {
        if let Self::Deputy(deputy) = self { Some(deputy) } else { None }
    }

    pub fn deputy_mut(&mut self) -> Option<&mut Deputy> {
        if let Self::Deputy(deputy) = self { Some(deputy) } else { None }
    }

    /// The role in which a child of the process is born.
    pub fn fork(&self) -> Self {
        self.deputy().map_or_else(Self::default, |deputy| Self::Deputy(Box::new(deputy.fork())))
    }
}

impl Program {
    /// What a child of the process starts with.
    pub fn fork(&mut self, parent: Pid, child: Pid) -> Self {
        Self {
            family: self.family.fork(),
            views: self.views.clone(),
            portals: self.portals.fork(parent, child),
            wants_tiles: self.wants_tiles,
            faulting: self.faulting,
            ..Self::default()
        }
    }
}
