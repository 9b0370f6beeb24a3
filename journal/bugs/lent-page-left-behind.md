# A page that is lent to a pipe stays behind in a move

Found by a model testing the core.

## How it showed
A process lends a page to a pipe by `vmsplice`, is moved, and changes the page. Natively the reader gets the new byte. After the move it gets the old one.

It failed 3 runs of 3. The same program is right without roam, and under roam at home; the case checks both.

## Cause
By reading: the call table has `vmsplice` made at home, but nothing keeps the process there while the pipe holds its pages. The pipe keeps the old frame, and the body has a copy.

## Fix
`vmsplice` now pins the process until its next exec. Nothing tells when the last pipe or socket has let go of a page. So such a process no longer spreads, and each such call stops for the keeper.

`tests/cases/lent-page-left-behind` shows it.
