# A child dies of a signal that was sent to its threaded parent during the fork

Found by a model testing the core.

**Cause, by reading.** `Process::adopt` passes a fatal signal on to a child whose fork it may have prevented, even if that fork was complete.

**Open,** and no fix has been tried. `tests/cases/parents-signal-kills-child` shows it.
