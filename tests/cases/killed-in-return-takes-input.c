// Says its PID, and then takes lines from its input. It is small enough to be frozen for a whole move.
// Its argument may give it a `handler` for SIGTERM, or a second `thread`.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

static char ballast[160 << 10];

static void *idle(void *nothing) {
    while (pause()) {}
    return nothing;
}

int main(int count, char **words) {
    char line[16];
    if (count > 1 && !strcmp(words[1], "handler")) signal(SIGTERM, _exit);
    if (count > 1 && !strcmp(words[1], "thread")) pthread_create(&(pthread_t){0}, NULL, idle, NULL);
    if (getrandom(ballast, sizeof ballast, 0) < 0) return 2;
    printf("%d\n", getpid());
    fflush(stdout);
    while (read(0, line, sizeof line) > 0) {}
    return 0;
}
