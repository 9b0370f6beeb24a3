# A rewinding dropped bytes that another had written into its pipe

Found by the model that wrote [the rewinding](../cause-racing-threads.md).

## How it showed
After `echo bytes >/proc/PID/fd/4` and a rewinding, the pipe was empty and the process went on.

## Cause
A pipe counted as the process's own if it had neither a child nor a socket, and was emptied.

## Fix
From each image on, inotify reports opens and closes of those pipes. Before a rewinding the keeper also searches the user's processes for a holder. Either refuses it. The search alone would miss a visitor who has left, and the watch one who came before the image.

## Test
`tests/cases/rewound-reached-pipe`.

## Cost, and what is left
A watch for each such pipe, and up to half a second for each rewinding. Neither finds one who came by `pidfd_getfd`, nor a holder from before the image who is root, or beyond the search's 1,024 descriptors for each process and 65,536 in all. See [rewound-taken-pipe](rewound-taken-pipe.md).
