# A guest that was larger than its home came there for a call

Found by a model testing memory.

## How it showed
A guest of 700 MB made a call that works only at home, which has 500 MB. Home's kernel killed a process, which could have been any.

## Cause
If no wait could make room, the process came at once.

## Fix
When it is frozen for the return, its pages are counted. If they are more than all of home's memory and swap, none is sent. It ends by SIGPWR, and `roam events` and its terminal say why. Without roam it could not have grown so far.

To let it wait was rejected: nothing could end that wait.

## Test
`tests/cases/needed-home-too-small`.

## A stale report
The case later failed 7 of 24 runs at 1505b09d. The count of pages is believed only as far as the host's last report agrees, since older kernels count zeros that were only read. A guest that had grown from under 500 MB since then came home all the same.
Its host now reports before it passes on a call that needs home. Another thread can still grow between that and the freeze.

## Cost
None for a process that could have arrived.

## What is left
One that would fit an empty home still comes in the end, although other programs have that memory. [Needless returns](needless-return-kills.md) still end their process, now with a reason.

`tests/cases/return-beside-other-programs` shows what is still open: a guest comes within seconds to a home that another user's program has filled.
