# Held processes that would together fill their home get next to no turns

## How it shows
Servers that each grow before they are ready stay held, and a script that waits for all of them waits for minutes.

## Cause
What they take in their turns stays at home. [A queue that stands still](growers-wait.md) may grow if home has room for all of it, but that was judged by the job's present grant, which on a home of one core is half of what is free.

## Fix
It is judged by all that the job could have at home. Each turn still needs 16 MB that are granted, so turns leave a fifth of home free.

## Test
`tests/cases/large-growers-wait`.

## Cost
A queue that stands still can fill four fifths of its home. Running processes that then outgrow their siblings wait for a host.

## What is left
A queue that is larger than that, or whose size no sibling has shown, waits for cores. One of 5 GB or more first waits for a minute. Part of that was [mended later](largest-growers-wait.md).

## Attacks
A second engineer ran other servers on the same two nodes of 2 GB, once each. No process was killed in any run.

| servers | outcome |
|---|---|
| twelve of 100 MB, in huge pages | all were ready after 25 s |
| three of 100 MB and nine of 140 MB | all were ready after 22 s |
| three of 100 MB and nine of 300 MB, which is more than home has | four were ready after 70 s |
| two jobs of twelve of 100 MB, which is more than home has | seven were ready after 70 s |

The last two are what is left above: the host had memory for the rest, but no core.
