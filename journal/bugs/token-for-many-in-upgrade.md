# A token for many machines admits one while the first machine awaits its upgrade from 0.1.0

Found by a model testing the operator's tools, at 1505b09d. Still open; no fix has been tried.

## How it shows
The first machine has the new package, and a job keeps its daemon at 0.1.0. `roam invite --machines 2` says that the token is for two. The second is told that it has been used already.

It breaks E1.

## Cause
`roam invite` works on the files, and is not handed over to the old program. The old daemon does not read `spare_uses`, and marks the token as used.

## Test
None, since it takes the program of 0.1.0. It showed with 3 of 3 tokens. Without the job the daemon switched, and each token admitted two.
