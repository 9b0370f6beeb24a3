# Held processes that would together fill their home get next to no turns

**Open.**

## How it shows
Servers that each grow before they are ready stay held, and a script that waits for all of them waits for minutes.

## Cause
What they take in their turns stays at home, so turns end long before that is full.

## What was tried
[The fix of growers-wait](bug-growers-wait.md) lets a queue grow if home has room for all of it. Nothing was tried for a larger one.

## Test
`tests/cases/large-growers-wait`, which is expected to fail.
