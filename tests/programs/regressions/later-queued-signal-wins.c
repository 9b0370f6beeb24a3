// Expected to fail.
// Known issue (answer, plain use): A signal that closely follows a fatal one can take its place, unless both come by `kill` from another process of the same job.
// As later-signal-wins, with `sigqueue` in place of `kill`.
// $ roam run
#include <signal.h>

#define kill(pid, signal) sigqueue(pid, signal, (union sigval){0})
#include "later-signal-wins.c"
