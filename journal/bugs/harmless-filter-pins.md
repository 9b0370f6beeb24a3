# A filter that no ordinary move touches keeps a job at home

**Found by** a model testing the fix for [a death in a move](filter-kills-in-move.md). That fix brought it in.

**How it showed.** Under a filter that kills for `setrlimit`, as systemd's `SystemCallFilter=~@resources` does, a shell was refused a move. Before, it went away and came back. Filters that kill for `unshare` or `mlock2` do the same. One that only refuses these calls lets the job spread.

**Cause.** `trace/inherited_filter.rs` tries every call that the keeper might ever make in a process, and one fatal verdict pins the whole job. Most processes never need these three.

**Fix.** The keeper sets limits by `prlimit64`, as the C library does, and tries that call instead. systemd always allows it.

**Test.** `tests/cases/harmless-filter-pins`.

**What is left.** A filter that kills for `unshare` or `mlock2` still keeps the job at home (`tests/cases/unshare-filter-pins`, which is expected to fail). That is better than a job that dies.
