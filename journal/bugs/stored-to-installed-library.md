# A store to a library under `/usr`, or to an executable file without BPF, showed late or never

**Found by** a model testing the fix for [unseen stores](stores-unseen.md).

**Cause.** Opens of installed software are not watched, so its writers were counted only four times a second. Without BPF, programs and libraries [are taken to have no writer](unspread-without-bpf.md), and were looked at only after an open.

**Fix.** Before each reply their counts of writers are read [all at once](library-changed-on-server.md). Without BPF their times are compared instead.

**Cost.** Some 25 µs for each call home of a Python with numpy, together with [the look at locks](told-before-event.md). Without BPF, a `statx` for each mapped file.

**Tests.** `tests/cases/stored-to-installed-library`, and the last two rounds of `stored-without-bpf`.

**Open.** On tmpfs a store may change no time, so without BPF only the bytes would show it (`stored-to-tmpfs-code-without-bpf`).
