# One home and 500 separate cores

## The question
At `6ea925e`, three of six ordinary jobs kept only 3 to 21 of 480 separate cores at work. The keeper now has a tracing thread for each core, programs start on their hosts, and input is relayed.
The lab shows each of those rates alone, with guests that sleep. It has 24 cores that can compute, so it cannot show whether a whole job fills 500, how soon, or what limits it then.

**Does each kind of job get 90% of 504 cores within 20 s from a home with eight, and where does the rest go?** 63 machines with eight cores, like the desktops of the target, are the fewest that answer it.
