# A rewound process went on with a rewritten library

Found by a model mending [rewound-other-mapping](rewound-other-mapping.md).

## How it showed
A file that was mapped as code was overwritten in place after a rewinding. The process ended with status 0 and the newer bytes.

## Cause
Code and files under `/usr` were not owed, since a look at hundreds of them before each call costs too much.

## Fix
They are owed through the watches that their copies already have. Only one whose watch has ended is compared with its hash, and looked at from then on.

## Test
`tests/cases/rewound-other-library`.

## Cost, and what is left
The keeper holds those files until the process ends or execs. At home the change is noticed at the next call that a filter shows, as it does all writes of a process with threads.
