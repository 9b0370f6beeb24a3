# A host's users could read guests' command lines

## How it showed
`ps` on a host showed the arguments of every guest to anyone who was logged in there.

## Cause
A body was given all of its process's bounds, and Linux lets everyone read the memory between those of the arguments.

## Fix
A body's arguments are said to end where they begin. The runner remembers the true end, hands it to children, and puts it back into each image. The process's own `/proc/self/cmdline` comes from home, as before.

## Test
`tests/cases/guests-arguments`.

## Cost
`ps` on a host shows only a guest's name, in brackets, to root as well.

## Attacks
Another user read every `cmdline` and `environ` on the host without a pause, while guests arrived, forked, exec'd and set long titles, under `--on`, `--shuffle` and `--recover`. He saw nothing, and the titles were right at home.
By reading, a replay arrives by the same code. The look for a new title had relied on the end of the arguments, and now always takes in the environment, up to a page.
