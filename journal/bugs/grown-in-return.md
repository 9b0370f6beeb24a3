# A guest that had just grown overfilled its home when it returned

## How it showed
In a packed run of [the outside check](../outside-check.md), a guest of 93 MB was given room at home, and was reported to have 185 MB a tenth of a second later. Both of home's jobs held all their growers in time.
But the copy went on, and the kernel killed the process.

## Cause
Room was [confirmed once](packed-home-kills.md), for the size in the host's last report.

## Fix
When a recalled process is first frozen, the keeper knows how many pages it really has, and asks again (`confirm_size` in `home/src/process/moving/steps.rs`).
If those do not fit, the move is given up before any page has gone, and the process waits for room.

## Test
`tests/cases/grown-in-return` failed in 5 runs of 10 before, and in none of 20 after. The packed runs were repeated with this fix, at 2e0262c: of seeds 6047, 6071, 6079 and 6087 with `--recover`, none had a kill.

## Cost
One vain freeze for such a process.

## What is left
What a process adds while it is being copied is not asked for. A thread that went on to take 500 MB then caused no kill in three tries, most likely since one that writes faster than the link is made to rest.
Nor is a return that placement orders checked a second time.

## Tried against the fix
A second engineer looked for a process whose freeze always shows more than its host reports, and found one: it [never came home](zeros-never-return.md). That is mended.

## On cgroup v2
In an emulated machine, the case passed its one run, at half the sizes.
