# A crashed home's frozen bodies stay on hosts for 16 hours

Known since [rejoining](../rejoining.md) was built. Still open.

A host keeps the bodies of a job with `--recover` for a night, since its home may be suspended. Home now [announces a suspend](long-suspend.md), so an unannounced silence could get less.
That was considered and not built: a home without systemd, or a paused virtual machine, would find its bodies and an hour later its images gone. Memory that an owner can have back at any time is the lesser harm.
Ending only the bodies, and keeping the images, would still cost such a home each process that cannot be replayed.

`tests/cases/crashed-home-leaves-bodies` shows it, and is expected to fail.
