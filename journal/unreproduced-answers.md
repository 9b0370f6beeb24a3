# Wrong answers that no test shows yet

| bug | what was tried |
|---|---|
| A write returns before its SIGIO from `F_NOTIFY` | A guest made 1,000 writes of a byte in a watched folder, once in `/tmp` and once with `O_APPEND` in `/home`. Each handler came first. A home without BPF was not tried |
| K72 | `killed-but-stores` with a first thread that has exited: no store in 30 kills. An older kernel and a home without BPF were not tried |
| K90 | A parent read `/proc/PID/statm` of its child of 100 MB on a host. In the one run the case never got as far as the loss. The file may have shown under 50 MB already; that was not checked |
