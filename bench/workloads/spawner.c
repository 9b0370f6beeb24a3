// `spawner LAUNCHERS PROGRAM ARGUMENTS...` starts `PROGRAM ARGUMENTS... INDEX` over and over, with its output in `results`.
//
// Each launcher prints its PID. For each order of ORDER_BYTES on the input, `AT_ONCE MS`, it keeps so many children going for
// so long, waits for them, and prints how many there were.
#include <spawn.h>
#include <string.h>
#include <time.h>

#include "work.h"

enum { ORDER_BYTES = 32 };

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void obey_orders(char **words, char *last_word, long index, long stride) {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_adddup2(&actions, open_results(), STDOUT_FILENO);
    setlinebuf(stdout);
    printf("%d\n", getpid());
    for (char order[ORDER_BYTES + 1] = ""; read(STDIN_FILENO, order, ORDER_BYTES) == ORDER_BYTES;) {
        long at_once, ms, running = 0, started = 0;
        if (sscanf(order, "%ld %ld", &at_once, &ms) != 2) errx(2, "expected AT_ONCE MS");
        for (long end = now_ms() + ms; now_ms() < end; index += stride, running++, started++) {
            if (running == at_once) reap(), running--;
            sprintf(last_word, "%ld", index);
            int error = posix_spawn(NULL, words[0], &actions, NULL, words, environ);
            if (error) errx(1, "run %s: %s", words[0], strerror(error));
        }
        while (running-- > 0) reap();
        printf("%ld\n", started);
    }
}

int main(int argc, char **argv) {
    if (argc < 3) errx(2, "expected LAUNCHERS PROGRAM ARGUMENTS...");
    long launchers = atol(argv[1]);
    char index[24];
    memmove(argv + 1, argv + 2, (argc - 2) * sizeof *argv);
    argv[argc - 1] = index;
    obey_orders(argv + 1, index, fork_children((Size){.processes = launchers, .at_once = launchers}), launchers);
}
