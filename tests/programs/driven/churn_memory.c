// Eight processes that hold the locks on their memory most of the time, and make a call now and then.
#include "check.h"

static void *churn(void *unused UNUSED) {
    char *memory = memset(map_anonymous(4 * MB), 1, 4 * MB);
    for (int turn = 0;; turn++) OK(mprotect(memory, 4 * MB, turn % 2 ? READ_WRITE : PROT_READ));
    return NULL;
}

int main(void) {
    for (int generation = 0; generation < 3; generation++) OK(fork());
    start_thread(churn, 0);
    dprintf(STDOUT_FILENO, "ready %d\n", getpid());
    while (true) sleep_for(50 * MS), put(STDERR_FILENO, ".");
}
