//! The tests that drive the `roam` binary in a lab: one program, so that it is linked once, and a module per topic.

mod administration;
mod bad_input;
mod blocking_calls;
mod clocks;
mod cpython;
mod debian_programs;
mod drafts;
mod enrolment;
mod families;
mod host_loss;
mod lab;
mod membership;
mod mixed_cpus;
mod moves;
mod placement;
mod random_calls;
mod real_programs;
mod sandbox;
mod security;
mod self_views;
mod shared_memory;
mod small_programs;
mod split;
mod stress_ng;
mod terminal;
mod watching;
