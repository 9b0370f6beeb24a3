# A suspend of 30 s killed guests that were writing

Found by a model testing assumptions about the kernel.

## How it showed
SIGPWR, "the link to n1 broke", on Linux 6.15 or later.

## Cause
Home's window had closed. Linux gives up after 15 unanswered probes whatever `TCP_USER_TIMEOUT` says, and roam's `TCP_RTO_MAX_MS` made that 15 s.

## Fix
After four unanswered probes the runner lifts that cap to 120 s, until one is answered. Home now sends a probe after a second of silence on every link, which tells the host that the window is open again.

## Test
`tests/cases/suspend-in-large-write`.

## Cost
Two system calls twice a second for each link.

## What was rejected, and what is left
Lifting the cap whenever the lease has lapsed was rejected unbuilt: it would slow retransmissions too, so that a cut of 6 s would become a loss.
