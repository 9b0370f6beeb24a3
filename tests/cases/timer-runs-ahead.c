// Computes under a periodic CPU timer, and prints its signals as a percentage of the periods that the CPU clock shows.
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>

enum { PERIOD_US = 10000, SIGNALS = 200 };

static volatile sig_atomic_t signals;

static void count(int signal) { signals++; }

int main(void) {
    signal(SIGVTALRM, count);
    clock_t start = clock();
    setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value.tv_usec = PERIOD_US, .it_interval.tv_usec = PERIOD_US}, NULL);
    while (signals < SIGNALS) continue;
    printf("%ld\n", 100L * SIGNALS * PERIOD_US / (clock() - start));
}
