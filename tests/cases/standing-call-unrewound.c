/* Two threads race for ever, and have no effect. A third waits in the call that the argument names: after two seconds, or at once if
   there is a second argument. After that wait it prints for how many seconds they have computed. */
#include <immintrin.h>

#include "../programs/check.h"

static _Atomic long computed;

// A recovery has the CPU clocks jump over the work that was lost, which must not count.
static void work(void) {
    long began = now(CLOCK_THREAD_CPUTIME_ID);
    burn_cpu(MS);
    long spent = now(CLOCK_THREAD_CPUTIME_ID) - began;
    if (spent < SECOND / 2) computed += spent;
}

static void *race(void *unused) {
    for (unsigned int draw = 0;; work()) {
        _rdrand32_step(&draw);
        if (draw % 8 == 0) access(draw & 8 ? "/" : "/etc", F_OK);
    }
    return unused;
}

int main(int count, char **words) {
    OK(mkfifo(words[1], 0600));
    dprintf(STDOUT_FILENO, "%d\n", getpid());
    start_thread(race, 0), start_thread(race, 0);
    sleep(count > 2 ? 0 : 2);
    if (!strcmp(words[1], "pause")) pause();
    else if (!strcmp(words[1], "open")) OK(open(words[1], O_RDONLY));
    else while (access("end", F_OK)) usleep(100000);
    return printf("%ld\n", computed / SECOND) < 0;
}
