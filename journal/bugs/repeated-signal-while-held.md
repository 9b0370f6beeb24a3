# A held program did not act on a second SIGUSR1

Found by a model writing tests for the known issues.

**How it showed.** On a full home, a held Python program did not end at its second SIGUSR1, though it did at a second SIGINT.

**Cause.** Any repeated signal but the four [requests to end](slow-ctrl-c.md) was taken for a timer's, so only its handler ran. Python's sets a flag.

**Fix.** A signal that came by `kill` counts as a request too: three in a row each let the process run until it has taken 2 MB.
The first attempt did so only from the second on. Then one run of two missed the first, which ended the hold only until the next sample.

**Test.** `tests/cases/repeated-signal-while-held`.

**Cost.** Each such signal can take 2 MB of a full home, for each process.

**What is left.** Nothing tells a main loop that acts on a flag from one that grows, so there has to be a last signal: `tests/cases/fourth-signal-while-held`.
