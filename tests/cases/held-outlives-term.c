// Each of twenty children waits for a file order.PID, and then makes deed.PID.
#include <fcntl.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
    for (int child = 0; child < 20; child++) {
        if (fork()) continue;
        char order[30], deed[30];
        sprintf(order, "order.%d", getpid()), sprintf(deed, "deed.%d", getpid());
        while (access(order, F_OK))
            for (volatile int i = 0; i < 200000; i++) {}
        return creat(deed, 0644) < 0;
    }
    while (wait(NULL) > 0) {}
}
