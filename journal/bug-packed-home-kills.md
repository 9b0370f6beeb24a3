# A fix has made kills on a packed home more frequent

**Open, and a regression.**

## How it shows
In [the outside check](outside-check.md)'s packed runs with `--recover`, several jobs together want more than their home of 1,200 MB has. The kernel kills some of their processes there.
Seeds from 6007 in steps of 8 were run once with each program, on five cores each:

| at | runs with a kill | breaches of P4 |
|---|---|---|
| ae7be01 | 2 of 12 | 3 |
| 7c291ba | 2 of 9 | 3 |
| d331cdc | 6 of 9 | 20 |
| 840664f | 7 of 12 | 22 |
| 840664f without 0e69801 | 6 of 12 | 14 |

One run at d331cdc also broke P5, twice. Its record was not read.

## Cause
Not known. It came between 7c291ba and d331cdc. The likeliest commit is fcd5773, which [grants more kinds of growth](bug-late-sampled-growth.md); 59bcf02, 3fd6a8f and d331cdc also concern memory.
One guess is that more processes are now held for 10 s, after which they keep no margin to home's last memory (`Pledge::is_overdue`).

## What was tried
Only this search. No commit has been undone, since none has been singled out, and each of the four mends a kill or a hang of its own.

## Test
None of its own yet. `tests/cases/unseen-growth` shows the kind of growth that the records have, but it failed before these commits too.
