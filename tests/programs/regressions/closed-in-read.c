// A blocked read keeps its file, even if another thread gives the number to another. Instead, one that an ignored signal or a move
// had woken looked the number up again, and took the other file's bytes.
//
// $ roam run
// $ roam run --on n1
//
// One thread reads a pipe. Another replaces the descriptor, wakes it in vain, and writes to both pipes.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int first[2], second[2];
static _Atomic pid_t reader_tid;
static char got = '?';

static void *receive(void *unused) {
    reader_tid = gettid();
    return (void *)read(first[0], &got, 1);
}

static int is_asleep_in_read(void) {
    char path[64], line[32] = "";
    sprintf(path, "/proc/self/task/%d/syscall", reader_tid);
    FILE *file = fopen(path, "r");
    if (file && !fgets(line, sizeof line, file)) exit(2);
    if (file) fclose(file);
    return line[0] == '0' + SYS_read && line[1] == ' ';
}

int main(void) {
    pthread_t reader;
    if (pipe(first) || pipe(second) || dup(first[0]) < 0 || pthread_create(&reader, NULL, receive, NULL)) return 2;
    for (int tries = 0; tries < 1000 && !is_asleep_in_read(); tries++) usleep(10000);
    dup2(second[0], first[0]);
    pthread_kill(reader, SIGWINCH);
    usleep(200000);
    if (write(second[1], "2", 1) != 1 || write(first[1], "1", 1) != 1) return 2;
    pthread_join(reader, NULL);
    printf("a read of pipe 1 got the byte of pipe %c\n", got);
    return got != '1';
}
