# Open hangs and deaths that no trial has shown

Each keeps its line in `tests/cases/unshown.txt`. A few passes prove no cure.

| bug | what was tried | runs |
|---|---|---|
| K2, a flood of stops in a replay | SIGSTOP and SIGCONT with pauses of 1 ms and of 50 µs, during a short replay of one thread. It was recovered at once | 2 |
| K5, the end of a wide pool | 2,000 workers on three nodes of one core gave their result after 45 s, and had ended 9 s later. 4,800 were not tried | 1 |
| K14, the keeper's read of `/proc/PID` | The process of `hung-server-job` was told to move before and after its server hung, and was given shared memory. An exec closed a file on a hung server, also on Linux 6.12. The job's shell always went on | 7 |
| K22, a silent daemon | Fifty busy jobs on a host with a tenth of a core. Its slowest answer to `roam nodes` took 0.2 s | 1 |
| K25, one user's growing jobs | Three and twelve jobs filled 500 MB each in huge pages, on a host of 1 GB with a guest of 400 MB, while its daemon stood still for 2 s. Nobody was killed | 2 |
| K27, growth into an arrival's room | A guest was told to take 750 MB of a host of 1 GB, 0 to 3.5 s after the loss of a sibling of 400 MB that was then replayed there. Nobody was killed. A trial with a template sent none; `confirm_template` checks for that room | 4 |
| A held process that outgrows its siblings | Two processes spun until a third had loaded 1 or 1.6 GB of a home of 2 GB. Each trial was over within 10 s. `largest-growers-wait` shows the form in which they do not all fit | 3 |
| Ctrl-C misses a shell's child | Ctrl-C came 3 s after `xargs` began to start 100 to 800 shells. Processes survived once under roam, with 600. Natively they did in five runs, that one among them | 9 |
