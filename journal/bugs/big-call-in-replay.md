# A replay's large call overfilled its host

Found by a model that read [the fix of large calls](big-call-kills.md).

## How it showed
A guest of 350 MB had written 240 MB with one call. It was replayed on a host of 512 MB, whose kernel killed it.

## Cause
A replay asked for room for the process alone, but its runner has a copy of each call's data too.

## Fix
The data of a call or a reply of over 16 MB is added to the next size that the host reports, and so to the peak for which a replay seeks room (`Record::note_carried`).

## Test
`tests/cases/big-call-in-replay`.

## Cost
Such a replay has fewer hosts to choose from.

## What is left
Several jobs that make such calls at one moment still count on the same free memory of a host (`tests/cases/big-calls-at-once`). That is by reading: 8 runs with 6 to 12 jobs killed nobody.
