# A line in a shared log ended a rewound process

**Found by** a model reviewing a7a189b0, which had brought it.

**How it showed.** A process was rewound past its first `printf`, and another had appended to the same output file. It ended by SIGPWR.

**Cause.** glibc calls `fstat` to size a stream's buffer, and the length in that answer was owed.

**Fix.** That call is recognized by the code that it returns to (`marshal::stdio`). It is not owed, and settles nothing that is.
To exempt all of standard output, or all descriptors for writing, would be shorter. But a program that uses its output's length could then get a wrong result.

**Cost.** Under `--recover`, a host reads the guest's memory twice more for each `fstat` or `newfstatat` that goes home.

**Left.** The same call from another runtime, or from a glibc that was compiled to other instructions, is still owed. That is the death of [rewound-after-log-grew](rewound-after-log-grew.md).

**Test.** `tests/cases/rewound-shared-output`, on a host, at home, and beside the program's own `fstat`.
