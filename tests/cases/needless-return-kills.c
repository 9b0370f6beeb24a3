/* needless-return-kills MEGABYTES DEED FILE: grows to that size, and then does something that needs no return home. */
#include <fcntl.h>
#include <pthread.h>
#include <spawn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { STEP = 10 << 20, FILE_BYTES = 2 << 20 };
static char *nothing[] = {"/bin/true", NULL};

static void *spawn(void *unused) {
    for (pid_t child; !posix_spawn(&child, nothing[0], NULL, NULL, nothing, environ);) waitpid(child, NULL, 0);
    return unused;
}

static void *spawn_slowly(void *unused) {
    if (!vfork()) sleep(5), _exit(0);
    return unused;
}

int main(int count, char **words) {
    for (int megabytes = 0; megabytes < atoi(words[1]); megabytes += 10, usleep(20000))
        memset(mmap(NULL, STEP, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, STEP);
    if (!strcmp(words[2], "exec")) {
        pthread_t thread;
        for (int i = 0; i < 4; i++) pthread_create(&thread, NULL, spawn, NULL);
        sleep(1), execv(nothing[0], nothing);
    }
    if (!strcmp(words[2], "slow")) {
        pthread_t thread;
        pthread_create(&thread, NULL, spawn_slowly, NULL);
        sleep(1), execv(nothing[0], nothing);
    }
    int file = open(words[3], O_RDONLY);
    char *mapped = mmap(NULL, FILE_BYTES, PROT_READ, MAP_PRIVATE, file, 0);
    if (!strcmp(words[2], "refused")) mmap(mapped, FILE_BYTES, PROT_WRITE, MAP_SHARED | MAP_FIXED, file, 0);
    if (close(file) || munmap(mapped, FILE_BYTES)) return 2;
    if (!strcmp(words[2], "delete")) unlink(words[3]);
    sleep(2);
}
