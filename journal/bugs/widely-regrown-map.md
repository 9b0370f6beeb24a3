# Changed pages of a large private mapping outlived a truncation

## How it showed
As in [partly-regrown-map](partly-regrown-map.md), with a mapping of 4 MB.

## Cause
Such a mapping has a mark in only one page of every sixteen, so the keeper knew only roughly how short the file had been.

## Fix
The job's filter shows `truncate` and `ftruncate`. Before such a call returns, the keeper notes the length of each changed local file of which a body has a copy. A return drops the pages past the least length that was noted.

## Test
`tests/programs/regressions/widely-regrown-map.c`.

## Cost
Two stops for each such call, at home and away.

## What is left
A truncation by a process outside the job is still known only from the marks (`tests/cases/regrown-from-outside`). inotify and fanotify tell of it afterwards, without the length, when the file may have grown again.
A read lease would hold the truncation up, but none is granted while the file is open for writing, which it is in that case. What remains is a mark in every page, which keeps the mapping's whole size at home,
or to keep at home every process with a large writable private mapping, such as the data of many libraries. The marks are also all that tells if a second process regrows the file before the first one's call has returned.

## Attacks
Other processes of the job cut the file three times, by descriptor and by path, and regrew it in between. Just the 302 changed pages that natively survive did so, away, shuffled and under `--recover`.
