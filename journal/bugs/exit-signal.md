# A threaded child with an unusual exit signal killed its whole job

## How it showed
A program made a child by `clone` with SIGUSR1 as its exit signal, and the child started threads. When it ended, the keeper died without a word, and the job with the status 137.
It did so under `timeout roam run`, but not under a plain `roam run`.

## Cause
If a leader ends before its last thread, Linux sends the leader's exit signal to whoever waits for it first, and that is the tracer. The signal becomes SIGCHLD unless the receiver has
as many `exec`s behind it as the parent had. That check is meant for a parent that has since run another program, and between two unrelated processes it holds by chance.

## Fix
In part. The keeper ignores every signal but SIGCHLD, SIGTERM, SIGSEGV and SIGBUS. It still learns of the end, from the last thread's SIGCHLD.

Those three, SIGKILL and SIGSTOP were mended later: see [exit-signal-kills](exit-signal-kills.md).

## Test
`tests/cases/exit-signal`.

## Cost
Root has to end a keeper by SIGTERM or SIGKILL.

## Attacks
None found anything.

Tried: a job's processes ignore no signal (`SigIgn` is 0, as natively). A job went on after root had sent its keeper SIGHUP, SIGINT, SIGQUIT, SIGALRM, SIGIO, SIGPWR, SIGTSTP, SIGXFSZ and SIGRTMIN.
SIGTERM still ends the keeper, and the job with 137.

Only read: the keeper starts no program, since the job descends from `roam run` and the daemon starts the runners. Its only children are [proxies](private-mount.md), which block every signal and end by SIGKILL.
It has no use for a signal but SIGCHLD: a lease's is SIGURG, which it ignored before. The daemon, the lab and the tests were searched for other signals to a keeper, and none was found. A panic still ends it, since `abort` restores the default.
