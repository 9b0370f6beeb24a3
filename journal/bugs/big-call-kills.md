# A large write or read killed a guest on a host with little free memory

## How it showed
A guest of 300 MB on a host of 512 MB wrote 150 MB with one call. The host's kernel killed it, and home reported that the host had been silent for 7 s. It was found by running `no-changing-places` at half its sizes,
and happens with cgroup v1 and v2 alike.

## Cause
A call of up to 255 MB is carried whole. Its data lies twice in the runner: in its message, and in the batch that is sent or received. No grant covers that memory. The owner's reserve does on a desktop of 4 GB or more, if the owner is not using it.

## Fix
The daemon tells each runner how much memory its guests have, and the node has free (`Terms::node_bytes`). A call of over 16 MB that is larger than a third of what the guests leave of that is made at home,
like one that is too large for any host (`Body::may_carry`). That is decided before anything is copied. A replay does whichever the log shows.

## Test
`tests/cases/big-call-kills`. It also passed its one run with cgroup v2, in an emulated machine. A guest that waited for a full home with such a call was recovered on a larger host, in one run by hand.

## Cost
On such a host the process comes home for the call, also for a read into a large buffer that would have returned little. The terms have a new field, so the protocol between a daemon and its runners has changed.

## What is left
Several jobs that make such calls at the same moment count on the same free memory.

## Attacks
The case fails at `a224000`. A `writev` or `readv` of 200 MB in a hundred pieces goes home too. A guest that is larger than its home was now killed there, for calls that used to work. [That is mended](big-call-small-home.md).

A replay on a small host [is mended](big-call-in-replay.md).
