# A purge leaves the folders that the settings name

Found by a model testing the operator's tools, at 93e5b235. It breaks M18.

## How it shows
With `identity`, `state` or `cache` set, the node's key, the jobs' records and the cache outlast `apt-get purge`, which says nothing of them.

## Cause
`packaging/debian/postrm` knows only the default paths, and dpkg has removed the settings before it runs.

## Fix
None yet. Such a folder [may hold other things](shared-folder-loses-files.md).

## Test
`tests/cases/purge-leaves-named-folders`, which is expected to fail. It passes with `CONTROL=1`.
