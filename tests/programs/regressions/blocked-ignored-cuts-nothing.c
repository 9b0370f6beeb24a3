// Expected to fail.
// Known issue (answer, rare): An ignored signal that one thread blocks never cuts another thread's call short, as natively it does.
// Linux queues an ignored signal that the named thread blocks, and wakes another thread to take it.
// $ roam run
#include "../check.h"
#include <sys/epoll.h>

static atomic_int result = 1;

static void *await_nothing(void *unused) {
    struct epoll_event event;
    result = epoll_wait(OK(epoll_create1(0)), &event, 1, 2000);
    return unused;
}

int main(void) {
    start_thread(await_nothing, 0);
    change_mask(SIG_BLOCK, SIGURG);
    for (; result == 1; usleep(100000)) OK(kill(getpid(), SIGURG));
    printf("the other thread's wait gave %d\n", result);
    return result != -1;
}
