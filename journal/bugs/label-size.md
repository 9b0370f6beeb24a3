# Asking one security module for a label's size failed away

## How it showed
[A sweep of all calls with odd arguments](../outside-check.md#at-a224000) got EFAULT from `lsm_get_self_attr` away, and another answer natively.

## Cause
The call table sent as much of the buffer as its size said. With `LSM_FLAG_SINGLE` the kernel first reads a header from it, even if that size is 0, as it is when a program asks how much room it needs.

## Fix
With any flag, the call is made at home.

## Test
`tests/programs/regressions/label-size.c`.

## Cost
A trip home for a call that is rare.

## Attacks
A second reader made 116 calls with five sets of flags, four sizes and null buffers: this one, and eight others that take a size or read one from a header. Away, with and without `--recover`, all results and buffers were the native ones.
