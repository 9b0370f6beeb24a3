/* Prints its PID, waits for the file `go`, sets a handler as its argument says, and computes until `end` is there.
     again    for one use, and sets itself again. A timer ticks every 50 ms. `large` is the same with 300 MB of memory
     loop     for one use, for SIGUSR1. The main loop sets it again
     nested   leaves its signal unblocked. A timer ticks every 4 ms, and the stack has 512 KB */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <unistd.h>

static volatile sig_atomic_t handled, is_spent;
static struct sigaction action;
char *memory;

static void on_signal(int number) {
    if (action.sa_flags == (SA_RESETHAND | SA_NODEFER)) sigaction(number, &action, NULL);
    handled = 1, is_spent = action.sa_flags == SA_RESETHAND;
}

int main(int count, char **words) {
    int is_loop = !strcmp(words[1], "loop"), is_nested = !strcmp(words[1], "nested"), number = is_loop ? SIGUSR1 : SIGALRM;
    struct timeval period = {0, is_loop ? 0 : is_nested ? 4000 : 50000};
    if (!strcmp(words[1], "large")) memory = memset(malloc(300 << 20), 1, 300 << 20);
    setrlimit(RLIMIT_STACK, &(struct rlimit){512 << 10, 512 << 10});
    dprintf(1, "%d\n", getpid());
    while (access("go", F_OK)) usleep(20000);
    action.sa_handler = on_signal;
    action.sa_flags = (is_nested ? 0 : SA_RESETHAND) | (is_loop ? 0 : SA_NODEFER);
    sigaction(number, &action, NULL);
    dprintf(1, "ready\n");
    setitimer(ITIMER_REAL, &(struct itimerval){period, period}, NULL);
    while (access("end", F_OK))
        for (volatile long step = 0; step < 20000000; step++)
            if (is_spent) is_spent = 0, sigaction(number, &action, NULL);
    return !handled;
}
