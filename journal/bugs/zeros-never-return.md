# A guest that had read many zeros never came home from an older host

## How it showed
On Linux 6.1, a guest of 32 MB read 600 MB that it had never written, and then made a call that works only at home. Beside another job there, its return was begun and refused four times a second, without end.

## Cause
The fix for [grown-in-return](grown-in-return.md) asks for room for all the pages that a freeze finds. Before Linux 6.7 those include the page of zeros, wherever it is mapped, and the host's reports do not.
So each report said that the process fitted, and each freeze that it did not. Pages in a host's swap would do the same.

## Fix
A return is refused only once for a size (`confirm_size` in `home/src/process/moving/steps.rs`). Every report that comes after that was made after the freeze, and so shows any real growth.

## Test
`tests/cases/zeros-never-return`, whose host is made to lack what Linux 6.7 brought. The first program was run again on 6.1, in an emulated machine, and came home after one refusal.

## Attacks
A second reader only read this fix. On an older host, a guest that has been refused for its zeros is not checked again below that size, until it has been home. So if that return is called off, and the guest later
fills those pages just before its next, they come without room having been sought.

## Cost
What a guest has in its host's swap is not asked for, as it was not before that fix.
