// flooded-link read|write CHILDREN: prints its children's PIDs. From when the file `go` is there until `enough` is, each child makes that
// call: as writes of 2 MB by many threads, or as reads of 250 MB by one. Then it says how many children did not exit.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

#ifndef WRITERS
#define WRITERS 128
#define WRITTEN_BYTES 2000000
#endif

static pthread_barrier_t start;
static char bytes[250 << 20];
static int zero, reads;

static void await(const char *file) {
    while (access(file, F_OK) != 0) usleep(100000);
}

static void *flood(void *unused) {
    pthread_barrier_wait(&start);
    while (reads ? read(zero, bytes, sizeof bytes) : write(zero, bytes, WRITTEN_BYTES)) continue;
    return unused;
}

static void child(void) {
    pthread_t thread;
    int threads = reads ? 1 : WRITERS;
    pthread_barrier_init(&start, NULL, threads + 1);
    for (int index = 0; index < threads; index++) pthread_create(&thread, NULL, flood, NULL);
    await("go");
    pthread_barrier_wait(&start);
    await("enough");
    _exit(0);
}

int main(int count, char **words) {
    zero = open("/dev/zero", O_RDWR), reads = !strcmp(words[1], "read");
    for (int index = 0; index < atoi(words[2]); index++) {
        pid_t pid = fork();
        if (pid == 0) child();
        dprintf(STDOUT_FILENO, "%d ", pid);
    }
    dprintf(STDOUT_FILENO, "\n");
    int status, lost = 0;
    while (wait(&status) > 0) lost += status != 0;
    dprintf(STDOUT_FILENO, "lost %d\n", lost);
}
