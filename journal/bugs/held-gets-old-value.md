# A held process got an old signal's value

## How it showed
The outside check met it in the storm of seed 9262. A model checking a record of requests against the promises then made it repeat: a held newborn was sent the value 1, which it ignored or took by `sigwaitinfo`. Its later handler got 1 again in place of 2.

## Cause
A signal that was put aside is sent again by the keeper, which kept the first details in a list until the copy's stop. A copy that is discarded or waited for makes no stop, so its entry matched the next signal from that sender.

## Fix
The list is gone. The copy has the sender's own details, and its true code travels under a secret mark in a word of `siginfo_t` that such signals do not use (`as_resent`). So it is restored on a host too.

## Test
`tests/cases/held-gets-old-value`.

## Cost
One more ptrace request for each signal. A copy that `sigwait` or a signalfd takes has the code `SI_QUEUE`, as before.
