# A vfork child stayed held after its parent's death

A storm of faults left a child of `posix_spawn` that never ran again, under a dead parent that `roam ps` listed as held.

A vfork child is looked after with its parent, and so is held with it. At the parent's end placement forgets the process, and so never ordered the release. The keeper now ends the hold itself (`on_ended` in `process/life/deaths.rs`).
Until its exec the child then runs without a slot, which is short.

`tests/cases/vfork-orphan-held` failed without that.
