# A resumed call borrows bytes below the stack

**Open.**

## How it shows
While a call that was woken in vain goes on waiting at home, another thread finds up to 80 changed bytes below a stack with less than 208 to spare.

## Cause
The keeper puts the arguments of the resumed call there.

## What was tried
They are now put back afterwards, which mended [the rest of tiny-stack](bug-tiny-stack.md). A page of roam's own for them has not been built.

## Test
`tests/cases/borrowed-stack`, which is expected to fail.
