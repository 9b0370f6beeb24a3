/* Two threads race for ever, and have no effect. A third waits in the call that the argument names: after two seconds, or at once if
   there is a second argument. */
#include <immintrin.h>

#include "../programs/check.h"

static void *race(void *unused) {
    for (unsigned int draw = 0;; burn_cpu(MS)) {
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
    return strcmp(words[1], "open") ? pause() : open(words[1], O_RDONLY);
}
