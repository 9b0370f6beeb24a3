// A threaded process execs while it is away, just as another of its threads has mapped a file. The keeper looks for that
// mapping in the thread that the exec has ended, takes its absence for a fault, and kills the new program.
//
// $ roam run --on n1
//
// For 30 s, sixteen programs exec themselves again and again, while other threads of theirs map and unmap a file, as
// loading a library or reading a table does. Exits 0 if none of them is killed.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { PROGRAMS = 16 };

static void *map_often(void *name) {
    for (int file = open(name, O_RDONLY | O_CLOEXEC);;)
        munmap(mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0), 4096);
    return name;
}

int main(int count, char **words) {
    pthread_t thread;
    pid_t programs[PROGRAMS];
    int status;
    char end[32];
    time_t start = time(NULL);
    if (count > 1) {
        if (start >= atol(words[1]))
            return 0;
        for (int threads = 0; threads < 4; threads++)
            pthread_create(&thread, NULL, map_often, words[0]);
        usleep(2000);
        execv(words[0], words);
        return 2;
    }
    sprintf(end, "%ld", start + 30);
    for (int at = 0; at < PROGRAMS; at++)
        if ((programs[at] = fork()) == 0)
            _exit(execl(words[0], words[0], end, NULL));
    while (wait(&status) > 0)
        if (status) {
            printf("after %ld s, a program ended with status %#x\n", time(NULL) - start, status);
            for (int at = 0; at < PROGRAMS; at++)
                kill(programs[at], SIGKILL);
            return 1;
        }
    puts("no program was killed");
    return 0;
}
