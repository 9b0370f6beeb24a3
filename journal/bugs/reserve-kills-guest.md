# Raising the reserve killed guests

## How it showed
On cgroup v2, a reload that raised `reserve` killed a guest of 80 MB, though two nodes had room for it.

## Cause
The new daemon at once wrote the guests' lower hard limit. On v1 a limit below the usage is refused. On v2 the kernel kills until it is met.

## Fix
No hard limit falls to less than 32 MB above what its cgroup uses. It follows the guests down as they leave or go to the disk, and never rises for that (`daemon/src/guests.rs`).

## Test
`tests/cases/reserve-kills-guest`, which runs on cgroup v2. It has passed five times in five.

## Cost
A few more files are read whenever a limit falls. Until guests have left, the limits can add up to more than the new total.

## Attacks
A second reader only read this fix, and found nothing. Another checked the case's margin: it takes 63 to 66 s of the 150 s that it has, and took 84 s on an overloaded machine. Only the guest's death makes it fail.
