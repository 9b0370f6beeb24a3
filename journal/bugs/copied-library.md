# A program that reads code of the C library finds a patch there

**Mended: see [cause-readable-patches](../cause-readable-patches.md).** What follows is from before that.

## How it showed
Away, after a thousand calls of `getuid`, two bytes of that function differed. A copy that is made then, as a library for hooking makes one, jumps to nowhere.

## Cause
Frequent calls are [answered inside the process](../in-process.md) by patching their `syscall` instruction, and code can be read.

## Attempts
- **A patch that survives being copied** does not exist. A relative jump leads elsewhere in a copy, and an absolute one leads nowhere once the process has moved.
- **Making the code unreadable**, and taking the patches out at the first fault, needs protection keys. Without them, x86-64 can read whatever it can execute. Many desktop CPUs have none, nor does the machine on which the tests run.
  A hardware watchpoint stops a thread only after it has read, and covers eight bytes.
- **Not patching the C library** was built, and the case then passed. But that brought back the bug in `tests/cases/cpu-time-cost`: 3.44 times the native time away, against 1.04 to 1.08 with patches and a limit of 1.10.
  Ordinary programs meet that one: Quantum ESPRESSO was 2.4 times slower away.
  The [other ways to answer a call](../in-process.md#getting-control-without-a-trip) all stop the thread, or change code too. So the patches were kept.

## Test
`tests/cases/copied-library`.
