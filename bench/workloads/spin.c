// spin N [CALLS]: N processes that compute until they are killed. Each rewrites a byte of a file CALLS times a CPU second.
#include <err.h>
#include <fcntl.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { TRIAL_TURNS = 2000000 };

// One copy, so that the trial times the loop that is used.
__attribute__((noinline)) static void compute(unsigned long turns) {
    for (volatile unsigned long turn = 0; turn < turns; turn++) continue;
}

static double turns_per_second(void) {
    clock_t start = clock();
    compute(TRIAL_TURNS);
    return (double)TRIAL_TURNS * CLOCKS_PER_SEC / (clock() - start);
}

int main(int count, char **words) {
    int processes = count > 1 ? atoi(words[1]) : 1, calls = count > 2 ? atoi(words[2]) : 0;
    unsigned long turns = calls ? (unsigned long)(turns_per_second() / calls) : -1UL;
    int file = calls ? open("calls", O_WRONLY | O_CREAT, 0644) : -1;
    while (--processes > 0 && fork() != 0) continue;
    for (;;) {
        compute(turns);
        if (pwrite(file, "", 1, processes) != 1) err(1, "write");
    }
}
