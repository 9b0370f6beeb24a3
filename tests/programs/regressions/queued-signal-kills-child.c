// Expected to fail.
// Known issue (answer, rare): A child being forked can die of a signal for its threaded parent alone, if another process sent that by anything but a `kill` inside the job.
// As parents-signal-kills-child, with a SIGTERM that comes by `sigqueue`.
// $ roam run
#include <signal.h>

#define kill(pid, signal) sigqueue(pid, SIGTERM, (union sigval){0})
#include "parents-signal-kills-child.c"
