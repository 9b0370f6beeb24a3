# `statm` shows a guest without its memory, to a reader inside its job

Found by a model testing real programs, at 06973583. 1505b09d has it too. Still open; no fix has been tried.

## How it shows
A parent at home reads `/proc/PID/statm` of its worker of 208 MB. It finds 53,251 resident pages while that is at home, and 9 once it is away. `status` and `smaps_rollup` are right in both places.
psutil's `memory_info` reads `statm`, so a launcher that records or limits its workers' memory by it gets wrong figures and no error. That breaks B13. `docs/compatibility.md` leaves the file out of those that are right for a reader at home, and [leads.md](../leads.md) had it as a guess.

## Cause
The keeper can make the text (`View::Statm`), but for a reader at home it replaces only the views that `View::has_counters` names. The kernel's own text describes the emptied deputy.

## Test
`tests/cases/statm-lacks-guest`, which is expected to fail. It failed 8 of 8 runs, and 2 of 2 at 1505b09d. It passed 2 of 2 with `CONTROL=1`, which leaves the worker at home.
