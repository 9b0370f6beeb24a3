// Expected to fail.
// Known issue (answer, rare): A resumed timed wait borrows 64 bytes below the red zone.
// As borrowed-stack, with more sleepers than the vDSO's padding has room for.
// $ roam run
#define SLEEPERS 100
#define WAKER SIGCONT
#include "borrowed-stack.c"
