//! The tests that drive the `roam` binary in a lab: one program, so that it is linked once, and a module per topic.
