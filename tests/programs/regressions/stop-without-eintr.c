// A stop and a SIGCONT end an `epoll_wait` with EINTR.
// $ roam run
// $ roam run --on n1
#include "../check.h"
#include <sys/epoll.h>

int main(void) {
    struct epoll_event event;
    pid_t child = IN_CHILD(_exit(epoll_wait(OK(epoll_create1(0)), &event, 1, 3000) != -1));
    int status;
    do {
        sleep_for(300 * MS);
        OK(kill(child, SIGSTOP));
        EQ(waitpid(child, &status, WUNTRACED), child);
    } while (WIFSTOPPED(status) && kill(child, SIGCONT) == 0);
    puts(status ? "the wait went on after its stops" : "the wait gave EINTR");
    return status != 0;
}
