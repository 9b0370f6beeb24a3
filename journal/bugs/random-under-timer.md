# A long getrandom never ends under a timer

Found by a model testing the core.

## How it showed
On a host, a getrandom that takes longer than the period of a timer never returns. Natively each signal ends the call with the
bytes that it has, and the program asks for the rest. On a host the call begins again from its first byte after each handler.

It failed 4 runs of 4. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: `settle` (`host/src/body/parking.rs`) winds a short `getrandom` back to its start at every stop, also at one for a handler. There it should return its count.

## Fix
A stop for a handler or a CPU timer leaves the short count as the result. Any other stop still makes the call again. It costs nothing.

`tests/cases/random-under-timer` shows it.
