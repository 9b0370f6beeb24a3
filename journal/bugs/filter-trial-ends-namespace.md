# The trial of a filter uses up a new namespace for PIDs

**Found by** a model testing the fix for [a death in a move](filter-kills-in-move.md). That fix brought it in.

**How it showed.** Under a harmless seccomp filter, `unshare --pid roam run sh -c ...` said "Cannot fork". Before, the shell could fork once, as it can natively.

**Cause.** `seccomp::would_let_through` makes a child. That is the first process of the new namespace, which admits no other once it has ended.

**Fix.** No child is tried if it would be born in another PID namespace. Such a job stays at home. Such a job stays at home anyway, so it needs no trial.

**Test.** `tests/cases/filter-trial-ends-namespace`.
