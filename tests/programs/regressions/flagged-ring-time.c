// Expected to fail.
// Known issue (answer, rare): CPU time used away is missing from linked, flagged or registered `io_uring` reads of `/proc`, and from a SIGCHLD read through a ring or an inherited signalfd.
// As ring-read-time, for a read with a flag.
// $ roam run --on n1
#define READ_FLAGS RWF_SYNC
#include "ring-read-time.c"
