# A waiter that is sent home gets only a guest's memory there

Found by a model testing [calls that stand](../standing-calls.md), which caused it.

## How it showed
A guest had a thread in the open of a named pipe when its only host shut down. It then grew, on a home of 1 GB.

| home's settings | size | at 1505b09d | now |
|---|---|---|---|
| `reserve = "512M"` | 700 MB | it ends well | it is killed, and ends by SIGPWR |
| the defaults | 800 MB | it ends well | it ends well |
| the defaults | 900 MB | it ends well | it had not ended after 40 s |

## Cause
By reading: `runner_for_waits` puts it under home's own runner for as long as the wait lasts. There it has the limits of a guest, and nothing makes it a process again when it meets them.

## What was tried
Bringing it home for real once its runner pauses it. A return on one machine needs its memory twice, so both rows then ended by SIGPWR.
The change that brought this stays, since without it a shutdown loses a waiter's messages and bytes, which is worse.

## State
Open. `tests/cases/waiter-killed-at-home` shows it, and is expected to fail.
